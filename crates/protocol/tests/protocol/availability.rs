//! A block is unavailable only if the node requests it, and a search finds no peers that supply it.

use std::ops::Range;
use std::time::Duration;

use crate::common::*;
use cistern_code::SolveResult;
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;
use rangemap::RangeSet;

const EPOCH_BYTES: u64 = 256 << 20;
const EPOCHS: Range<u64> = 0..40;
/// Enough distinct slices to rebuild an epoch.
const HOLDER_COUNT: u8 = 120;

/// A node that rebuilds `EPOCHS`. Its consumers never finish a delivery, and its peers refuse every request.
struct Joiner {
    node: Protocol,
    elapsed: Duration,
    events: Vec<Event>,
    inventory: Inventory,
    /// The epochs whose decoders are complete as soon as they open.
    complete_epochs: Range<u64>,
    refusal: Refusal,
    reported_streams: Vec<StreamId>,
    announced_load: Load,
}

impl Joiner {
    fn new(decode_budget_bytes: u64, complete_epochs: Range<u64>) -> Self {
        let config = Config { decode_budget_bytes, is_full_rebuild: true, ..create_config() };
        let stored =
            StoredState { slice: Some(200), ..create_stored_state(EPOCHS.end, Inventory::default()) };
        Self {
            node: Protocol::new(get_clocks(Duration::ZERO), config, stored),
            elapsed: Duration::ZERO,
            events: vec![Event::StreamOpened { stream: StreamId::OUTPUT, heights: EPOCHS }],
            inventory: Inventory::default(),
            complete_epochs,
            refusal: Refusal::Busy { retry_after_ms: 2000 },
            reported_streams: Vec::new(),
            announced_load: Load::Idle,
        }
    }

    fn connect_holders(&mut self, holder_count: u8) {
        for index in 1..=holder_count {
            let announcement = Announcement {
                slice: u32::from(index) - 1,
                slice_epochs: RangeSet::from_iter([EPOCHS]),
                clock_unix_ms: 1,
                ..Announcement::default()
            };
            self.events.extend(list_peer_handshake_events(index, true));
            self.events.push(receive_announcement(index, announcement));
        }
    }

    /// Runs until the status has an `unavailable_height`, or for `timeout_s`.
    fn wait_for_unavailable_height(&mut self, timeout_s: u64) -> Option<u64> {
        let deadline = self.elapsed + Duration::from_secs(timeout_s);
        while self.elapsed < deadline {
            self.elapsed += STEP;
            let now = get_clocks(self.elapsed);
            loop {
                self.events.drain(..).for_each(|event| self.node.handle_event(now, event));
                let Some(action) = self.node.poll_action(now) else { break };
                self.execute_action(action);
            }
            if let Some(height) = self.node.get_status(now).unavailable_height {
                return Some(height);
            }
        }
        None
    }

    fn execute_action(&mut self, action: Action) {
        let (connection, reply) = match action {
            Action::Run(job) => return self.execute_job(job),
            Action::ReportUnavailable { stream, .. } => return self.reported_streams.push(stream),
            Action::Send { message: Message::Control(Control::Announce(announcement)), .. } => {
                return self.announced_load = announcement.load;
            }
            Action::Request { connection, id, .. } => {
                (connection, Control::Refuse { id, refusal: self.refusal })
            }
            Action::Send {
                connection,
                message: Message::Control(Control::Peering(PeeringMessage::Ping)),
            } => (connection, Control::Peering(PeeringMessage::Pong)),
            _ => return,
        };
        self.events.push(Event::Received { connection, message: Message::Control(reply) });
    }

    fn execute_job(&mut self, job: Job) {
        let outcome = match job {
            Job::OpenDecoder { epoch, .. } => {
                let known_symbols = (0..1024).filter(|_| self.complete_epochs.contains(&epoch)).collect();
                let decoder = OpenedDecoder { symbol_bytes: EPOCH_BYTES / 1024, known_symbols };
                Outcome::DecoderOpened { epoch, result: Ok(decoder) }
            }
            Job::CloseDecoder(epoch) => Outcome::DecoderClosed(epoch),
            Job::Solve { epoch, .. } => Outcome::Solved { epoch, result: Ok(SolveResult::default()) },
            Job::StoreSlice { epoch, .. } => {
                self.inventory.slice_epochs.insert(epoch..epoch + 1);
                self.inventory.verified_epochs.insert(epoch..epoch + 1);
                self.events.push(Event::Outcome(Outcome::InventoryChanged(self.inventory.clone())));
                Outcome::SliceStored { epoch, result: Ok(()) }
            }
            _ => return,
        };
        self.events.push(Event::Outcome(outcome));
    }
}

#[test]
fn paused_consumer_makes_no_block_unavailable_at_any_memory_limit() {
    for budget_percent in [50, 100, 101, 150, 400] {
        let mut joiner = Joiner::new(EPOCH_BYTES * budget_percent / 100, 0..(budget_percent / 100).max(1));
        joiner.connect_holders(HOLDER_COUNT);
        assert_eq!(joiner.wait_for_unavailable_height(120), None, "budget_percent {budget_percent}");
        assert_eq!(joiner.reported_streams, []);
    }
}

#[test]
fn busy_holders_delay_the_report_for_a_bounded_time() {
    let mut joiner = Joiner::new(EPOCH_BYTES, 0..0);
    joiner.connect_holders(HOLDER_COUNT);
    assert_eq!(joiner.wait_for_unavailable_height(30), None);
    assert_eq!(joiner.wait_for_unavailable_height(60), Some(0));
}

#[test]
fn false_claims_delay_the_report_for_a_bounded_time() {
    let mut joiner = Joiner { refusal: Refusal::Unavailable, ..Joiner::new(EPOCH_BYTES, 0..0) };
    joiner.connect_holders(HOLDER_COUNT);
    assert_eq!(joiner.wait_for_unavailable_height(90), Some(0));
}

#[test]
fn report_waits_for_the_first_dial_of_each_address() {
    let (mut joiner, address) = (Joiner::new(EPOCH_BYTES, 0..0), get_address(999));
    joiner.events.push(Event::SeedsResolved(vec![address].into()));
    assert_eq!(joiner.wait_for_unavailable_height(15), None);
    joiner.events.push(Event::DialFailed {
        address,
        kind: DialFailure::ConnectTimeout,
        cause: "timed out".to_owned(),
    });
    assert_eq!(joiner.wait_for_unavailable_height(10), Some(0));
}

#[test]
fn block_with_no_holder_and_no_untried_address_is_reported_promptly() {
    let mut joiner = Joiner::new(EPOCH_BYTES, 0..0);
    assert_eq!(joiner.wait_for_unavailable_height(10), Some(0));
    assert_eq!(joiner.reported_streams, [StreamId::OUTPUT]);
}

#[test]
fn node_that_lacks_only_unavailable_epochs_does_not_announce_syncing() {
    let mut joiner = Joiner::new(EPOCH_BYTES, 0..0);
    // Only a node that lacks blocks far below its tip announces `Syncing`.
    let tip = Some(Tip { height: 1000, id: BLOCK_ID, timestamp_ms: 0 });
    joiner.events.push(Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    joiner.wait_for_unavailable_height(1);
    joiner.connect_holders(8);
    joiner.wait_for_unavailable_height(1);
    assert_eq!(joiner.announced_load, Load::Syncing);
    while joiner.elapsed < Duration::from_secs(90) {
        joiner.wait_for_unavailable_height(1);
    }
    assert_eq!(joiner.announced_load, Load::Idle);
}
