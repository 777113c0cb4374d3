//! The work that events cause on a node that follows the tip, with few and with many peers.

use std::collections::VecDeque;
use std::time::Duration;

use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;
use rangemap::RangeSet;

use crate::common::*;

const BLOCK_INTERVAL: Duration = Duration::from_secs(5);
const PEER_COUNTS: [u16; 2] = [16, 1600];

/// A node with one saved epoch, whose peers and executor answer at once.
struct Follower {
    node: Protocol,
    elapsed: Duration,
    inventory: Inventory,
    /// What every peer holds.
    announcement: Announcement,
    peer_count: u16,
}

impl Follower {
    fn new(peer_count: u16) -> Self {
        let epochs = RangeSet::from_iter(Some(0..1));
        let inventory =
            Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs.clone(), ..Inventory::default() };
        let stored = create_stored_state(1, inventory.clone());
        let announcement = Announcement { tip: stored.tip, slice_epochs: epochs, ..Announcement::default() };
        let mut config = Config { block_interval_ms: BLOCK_INTERVAL.as_millis() as u64, ..create_config() };
        config.peering.max_inbound_count = peer_count.into();
        let node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
        let mut follower = Self { node, elapsed: STEP, inventory, announcement, peer_count };
        for index in 1..=peer_count {
            let (connection, [high, low], mut key) =
                (get_connection(index), index.to_be_bytes(), PeerKey([9; 32]));
            key.0[..2].copy_from_slice(&[high, low]);
            let address = ([127, 1 + high, low, 1], 1000).into();
            follower.send_event(Event::Connected { connection, key, address, is_outbound: false });
            let Some(Event::Received { message, .. }) = list_handshake_events(false).pop() else {
                panic!("the handshake ends with a message")
            };
            follower.send_event(Event::Received { connection, message });
            follower.send_announcement(index);
        }
        follower.run_for(BLOCK_INTERVAL);
        follower
    }

    fn send_announcement(&mut self, index: u16) {
        let announcement =
            Announcement { clock_unix_ms: get_clocks(self.elapsed).unix_ms, ..self.announcement.clone() };
        self.send_event(create_control(get_connection(index), Control::Announce(Box::new(announcement))));
    }

    fn send_event(&mut self, event: Event) {
        self.node.handle_event(get_clocks(self.elapsed), event);
        self.run_actions();
    }

    /// Runs one pass after each event, which is the most that a driver can cause.
    fn run_actions(&mut self) {
        let (now, mut events) = (get_clocks(self.elapsed), VecDeque::new());
        loop {
            while let Some(action) = self.node.poll_action(now) {
                events.extend(self.execute_action(action));
            }
            let Some(event) = events.pop_front() else { return };
            self.node.handle_event(now, event);
        }
    }

    fn execute_action(&mut self, action: Action) -> Vec<Event> {
        let outcomes = match action {
            Action::Request { connection, id, .. } => {
                return vec![Event::Received {
                    connection,
                    message: Message::Data { id, payload: vec![0].into() },
                }];
            }
            Action::Send {
                connection,
                message: Message::Control(Control::Peering(PeeringMessage::Ping)),
            } => {
                return vec![create_control(connection, Control::Peering(PeeringMessage::Pong))];
            }
            Action::Run(Job::AppendHeaders { source, .. }) => vec![
                Outcome::ChainChanged { tip: self.announcement.tip, sealed: Vec::new() },
                Outcome::HeadersAppended { source, result: Ok(()) },
            ],
            Action::Run(Job::LoadBodyLengths(heights)) => {
                vec![Outcome::BodyLengthsLoaded {
                    first_height: heights.start,
                    result: Ok(vec![1; heights.count()]),
                }]
            }
            Action::Run(Job::StoreBodies { source, heights, .. }) => {
                self.inventory.raw_heights.insert(heights.clone());
                vec![
                    Outcome::InventoryChanged(self.inventory.clone()),
                    Outcome::BodiesStored { source, heights, result: Ok(()) },
                ]
            }
            Action::Run(Job::Serve { connection, id, .. }) => {
                vec![Outcome::Served { connection, id, result: Err(Refusal::Unavailable) }]
            }
            Action::Run(job @ Job::CompareTip { .. }) => panic!("a recent tip causes {job:?}"),
            _ => Vec::new(),
        };
        outcomes.into_iter().map(Event::Outcome).collect()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.elapsed + duration;
        while self.node.get_next_timeout() <= end {
            self.elapsed = self.elapsed.max(self.node.get_next_timeout());
            self.run_actions();
        }
        self.elapsed = end;
    }

    /// Lets one peer announce a new block, and all others the one before.
    fn add_block(&mut self) {
        let previous = self.announcement.clone();
        let (height, timestamp_ms) = (previous.tip.unwrap().height + 1, get_clocks(self.elapsed).unix_ms);
        self.announcement.tip = Some(Tip { height, id: BLOCK_ID, timestamp_ms });
        self.announcement.raw_heights.insert(height..height + 1);
        self.send_announcement(1);
        assert_eq!(self.node.get_status(get_clocks(self.elapsed)).held_height, Some(height));
        let current = std::mem::replace(&mut self.announcement, previous);
        (2..=self.peer_count).for_each(|index| self.send_announcement(index));
        self.announcement = current;
    }

    fn follow_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.add_block();
            self.run_for(BLOCK_INTERVAL);
        }
    }

    fn measure_work(&mut self, operation: impl FnOnce(&mut Self)) -> WorkCounts {
        let before = self.node.get_work_counts();
        operation(self);
        let after = self.node.get_work_counts();
        WorkCounts {
            pass_count: after.pass_count - before.pass_count,
            tick_count: after.tick_count - before.tick_count,
            review_count: after.review_count - before.review_count,
        }
    }
}

fn get_connection(index: u16) -> ConnectionId {
    ConnectionId(index.into())
}

fn create_control(connection: ConnectionId, control: Control) -> Event {
    Event::Received { connection, message: Message::Control(control) }
}

#[test]
fn block_causes_two_reviews_and_one_tick_with_any_number_of_peers() {
    for peer_count in PEER_COUNTS {
        let mut follower = Follower::new(peer_count);
        follower.follow_blocks(3);
        let work = follower.measure_work(|follower| follower.follow_blocks(10));
        assert_eq!((work.review_count, work.tick_count), (20, 10), "{peer_count} peers: {work:?}");
        // Each peer is told five times in these 50 s, and each round of 24 announcements is a pass.
        assert!(work.pass_count <= 150 + 5 * u64::from(peer_count) / 24, "{peer_count} peers: {work:?}");
    }
}

#[test]
fn requests_echoes_and_announcements_without_new_data_cause_no_pass() {
    for peer_count in PEER_COUNTS {
        let mut follower = Follower::new(peer_count);
        follower.follow_blocks(3);
        let work = follower.measure_work(|follower| {
            for index in 1..=peer_count {
                let (id, request) = (RequestId(2), Request::Headers { heights: 0..1 });
                follower.send_announcement(index);
                for control in
                    [Control::Echo { id }, Control::Request { id, request }, Control::Cancel { id }]
                {
                    follower.send_event(create_control(get_connection(index), control));
                }
            }
        });
        assert_eq!(work, WorkCounts::default(), "{peer_count} peers");
    }
}

#[test]
#[ignore = "prints times; see docs/performance.md"]
fn measure_event_time() {
    const EVENT_COUNT: u32 = 160_000;
    let (id, request) = (RequestId(2), Request::Headers { heights: 0..1 });
    for peer_count in PEER_COUNTS {
        let mut follower = Follower::new(peer_count);
        follower.follow_blocks(3);
        let controls = [
            ("announcement", None),
            ("echo", Some(Control::Echo { id })),
            ("request", Some(Control::Request { id, request: request.clone() })),
            ("pass", Some(Control::Peering(PeeringMessage::Pong))),
        ];
        for (name, control) in controls {
            let start = std::time::Instant::now();
            for index in (1..=peer_count).cycle().take(EVENT_COUNT as usize) {
                match control.clone() {
                    Some(control) => follower.send_event(create_control(get_connection(index), control)),
                    None => follower.send_announcement(index),
                }
            }
            println!("{peer_count} peers, {name}: {:?}", start.elapsed() / EVENT_COUNT);
        }
        let start = std::time::Instant::now();
        follower.follow_blocks(20);
        println!("{peer_count} peers, block: {:?}", start.elapsed() / 20);
    }
}
