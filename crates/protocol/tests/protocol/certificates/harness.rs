//! One state machine with scripted holders of one interval.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, IntervalSummary};
use cistern_ledger::Certificate;
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;

use crate::common::*;

const EPOCH_COUNT: u64 = 300;
pub const MIN_SAVED_SLICES: u8 = 110;
/// Longer than a survey, and shorter than the time for which a delivery waits.
pub const RUN_TIME: Duration = Duration::from_secs(20);

/// The `variant` of certificates that fail verification.
pub const FORGED_VARIANT: u8 = 100;
/// The block of the stream.
pub const READ_HEIGHT: u64 = 9;

/// `variant` stands for the quorum that signed.
pub fn create_bundle(certificate_count: u64, variant: u8) -> CertificateBundle {
    let entries = (1..=certificate_count).map(|height| (height, Certificate(vec![variant; 8].into())));
    CertificateBundle::encode(entries.collect())
}

/// How a peer answers requests.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Honest,
    Silent,
    Refusing,
    Busy,
    /// It sends its index, and then no certificate.
    Empty,
    /// Each response adds a certificate, and none of the stream.
    Gradual,
}

#[derive(Clone, Default)]
pub struct ScriptedPeer {
    pub report: IntervalReport,
    pub behavior: Behavior,
    /// By default each peer has a subnet of its own.
    pub shared_subnet: Option<u8>,
    pub is_inbound: bool,
    pub load: Load,
}

impl ScriptedPeer {
    fn get_summary(&self) -> IntervalSummary {
        let coded_heights =
            self.report.shards.values().fold(HeightMask::default(), |mask, shard| mask | shard.heights);
        IntervalSummary { raw_heights: self.report.raw_heights, coded_heights, excess_bytes: 0 }
    }
}

pub fn list_holders(shards: impl Iterator<Item = CertificateShard>) -> Vec<ScriptedPeer> {
    let reports = shards
        .map(|shard| IntervalReport { shards: [(shard.compute_root(), shard)].into(), ..Default::default() });
    reports.map(|report| ScriptedPeer { report, ..Default::default() }).collect()
}

pub fn list_distinct_holders(bundle: &CertificateBundle, count: u8) -> Vec<ScriptedPeer> {
    list_holders((0..count).map(|index| bundle.create_shard(index.into())))
}

pub struct Harness {
    pub protocol: Protocol,
    pub peers: Vec<ScriptedPeer>,
    pub events: VecDeque<Event>,
    now: Duration,
    /// The root of each decoded bundle, and whether it pruned.
    pub decoded_bundles: Vec<([u8; 32], bool)>,
    /// The requests for shards, and the heights of each request for raw certificates.
    pub shard_request_count: usize,
    pub requested_heights: Vec<HeightMask>,
    summary: IntervalSummary,
    pub dial_failure: DialFailure,
    pub announced_load: Load,
    pub has_delivered: bool,
    pub has_delivered_certificate: bool,
    pub is_unavailable: bool,
}

impl Harness {
    pub fn new(summary: IntervalSummary, has_raw_bodies: bool, peers: &[Vec<ScriptedPeer>]) -> Self {
        let (mut config, peers) = (create_config(), peers.concat());
        config.coding.min_saved_slices = MIN_SAVED_SLICES.into();
        config.peering.idle_outbound_count = 255;
        let slice_epochs = [0..EPOCH_COUNT; 1].into();
        let raw_heights = has_raw_bodies.then_some(0..EPOCH_COUNT).into_iter().collect();
        let inventory = Inventory { slice_epochs, raw_heights, ..Inventory::default() };
        let mut events = VecDeque::from([create_outcome(CertificateOutcome::Changed(vec![(0, summary)]))]);
        events.push_back(Event::SeedsResolved(vec![get_address(1000)].into()));
        for (index, peer) in (1..).zip(&peers) {
            let announcement = Announcement {
                slice: u32::from(index) - 1,
                slice_epochs: inventory.slice_epochs.clone(),
                certificate_weight: peer.get_summary().compute_weight(0).into(),
                clock_unix_ms: 1,
                load: peer.load,
                ..Announcement::default()
            };
            let mut handshake_events = list_peer_handshake_events(index, !peer.is_inbound);
            if let Event::Connected { address, .. } = &mut handshake_events[0] {
                address.set_ip(
                    peer.shared_subnet.map_or([127, 1, index, 1], |subnet| [127, 2, subnet, 1]).into(),
                );
            }
            events.extend(handshake_events);
            events.push_back(receive_announcement(index, announcement));
        }
        let protocol = create_protocol(config, EPOCH_COUNT, inventory);
        Self {
            protocol,
            peers,
            events,
            now: Duration::ZERO,
            decoded_bundles: Vec::new(),
            shard_request_count: 0,
            requested_heights: Vec::new(),
            summary,
            dial_failure: DialFailure::Rejected,
            announced_load: Load::Idle,
            has_delivered: false,
            has_delivered_certificate: false,
            is_unavailable: false,
        }
    }

    pub fn open_stream(mut self) -> Self {
        self.events.push_back(Event::StreamOpened {
            stream: StreamId::OUTPUT,
            heights: READ_HEIGHT..READ_HEIGHT + 1,
        });
        self
    }

    pub fn run_for(&mut self, duration: Duration) -> &Self {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            let clocks = get_clocks(self.now);
            self.events.drain(..).for_each(|event| self.protocol.handle_event(clocks, event));
            while let Some(action) = self.protocol.poll_action(clocks) {
                let event = self.run_action(action);
                self.events.extend(event);
            }
        }
        self
    }

    fn verify_response(&mut self, peer: ScriptedPeer, request: &Request) -> CertificateResponse {
        let claimed = peer.get_summary();
        if let Request::Certificates { heights, .. } = request {
            self.requested_heights.push(*heights);
        }
        match *request {
            Request::CertificateIndex { .. } => CertificateResponse::Index(vec![IntervalClaim {
                weight: claimed.compute_weight(0),
                has_raw: !claimed.raw_heights.is_empty(),
                has_pruned: !claimed.get_pruned_heights().is_empty(),
            }]),
            Request::CertificateShards { sample_offset, .. } => {
                assert!(
                    sample_offset <= Some(22),
                    "the sample at {sample_offset:?} is past every tested archive"
                );
                self.shard_request_count += 1;
                CertificateResponse::Shards(vec![peer.report])
            }
            _ if peer.behavior == Behavior::Gradual => CertificateResponse::Stored { has_changed: true },
            _ if peer.behavior == Behavior::Empty => CertificateResponse::Stored { has_changed: false },
            _ => {
                let has_changed = !(claimed.raw_heights - self.summary.raw_heights).is_empty();
                self.summary.raw_heights = self.summary.raw_heights | claimed.raw_heights;
                self.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, self.summary)])));
                CertificateResponse::Stored { has_changed }
            }
        }
    }

    fn run_action(&mut self, action: Action) -> Option<Event> {
        let get_peer = |connection: ConnectionId| &self.peers[connection.0 as usize - 1];
        let (connection, message) = match action {
            Action::Request { connection, id, .. } => {
                let create_refusal = |refusal| Message::Control(Control::Refuse { id, refusal });
                let message = match get_peer(connection).behavior {
                    Behavior::Silent => return None,
                    Behavior::Refusing => create_refusal(Refusal::Unavailable),
                    Behavior::Busy => create_refusal(Refusal::Busy { retry_after_ms: 0 }),
                    _ => Message::Data { id, payload: vec![0].into() },
                };
                (connection, message)
            }
            Action::Dial(address) => {
                return Some(Event::DialFailed { address, kind: self.dial_failure, cause: String::new() });
            }
            Action::Send {
                connection,
                message: Message::Control(Control::Peering(PeeringMessage::Ping)),
            } => (connection, Message::Control(Control::Peering(PeeringMessage::Pong))),
            Action::Send { message: Message::Control(Control::Announce(announcement)), .. } => {
                assert_ne!(announcement.certificate_weight, 0, "every tested node holds certificates");
                self.announced_load = announcement.load;
                return None;
            }
            Action::Run(Job::Certificate(CertificateJob::Verify { source, request, .. })) => {
                let result = Ok(self.verify_response(get_peer(source).clone(), &request));
                return Some(create_outcome(CertificateOutcome::Verified { source, request, result }));
            }
            Action::Run(Job::Certificate(CertificateJob::Recover { interval, shard_sets })) => {
                let (mut liars, mut certificates) = (Vec::new(), BTreeMap::new());
                for shard_set in &shard_sets {
                    let bundle = CertificateBundle::decode(interval, &shard_set.shards).unwrap();
                    if bundle.certificates[&1].0[0] >= FORGED_VARIANT {
                        liars.extend(&shard_set.sources);
                    } else {
                        self.decoded_bundles.push((bundle.get_root(), shard_set.should_prune));
                        certificates.extend(bundle.certificates);
                    }
                }
                let outcome = CertificateOutcome::Recovered { interval, liars, result: Ok(certificates) };
                return (!shard_sets[0].should_prune).then(|| create_outcome(outcome));
            }
            Action::Run(Job::Deliver { certified_heights, .. }) => {
                (self.has_delivered, self.has_delivered_certificate) =
                    (true, certified_heights == [READ_HEIGHT]);
                return None;
            }
            action => {
                self.is_unavailable |= matches!(action, Action::ReportUnavailable { .. });
                return None;
            }
        };
        Some(Event::Received { connection, message })
    }
}

pub fn create_outcome(outcome: CertificateOutcome) -> Event {
    Event::Outcome(Outcome::Certificate(outcome))
}
