//! When certificates are pruned, recovered and waited for, with scripted holders of one interval.

use std::collections::VecDeque;
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, IntervalSummary};
use cistern_ledger::Certificate;
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;

use crate::common::*;

const EPOCH_COUNT: u64 = 300;
const MIN_SAVED_SLICES: u8 = 110;
/// Longer than a survey, and shorter than the time for which a delivery waits.
const RUN_TIME: Duration = Duration::from_secs(20);

/// `variant` stands for the quorum that signed.
fn create_bundle(certificate_count: u64, variant: u8) -> CertificateBundle {
    let entries = (1..=certificate_count).map(|height| (height, Certificate(vec![variant; 8].into())));
    CertificateBundle::encode(entries.collect())
}

#[derive(Clone, Default)]
struct ScriptedPeer {
    report: IntervalReport,
    /// Whether it claims certificates beyond those of the node, and answers no request.
    is_stalling: bool,
}

fn list_holders(shards: impl Iterator<Item = CertificateShard>) -> Vec<ScriptedPeer> {
    let reports = shards
        .map(|shard| IntervalReport { shards: [(shard.compute_root(), shard)].into(), ..Default::default() });
    reports.map(|report| ScriptedPeer { report, is_stalling: false }).collect()
}

fn list_distinct_holders(bundle: &CertificateBundle, count: u8) -> Vec<ScriptedPeer> {
    list_holders((0..count).map(|index| bundle.create_shard(index.into())))
}

struct Harness {
    protocol: Protocol,
    peers: Vec<ScriptedPeer>,
    events: VecDeque<Event>,
    now: Duration,
    /// The root of each decoded bundle, and whether it pruned.
    decoded_bundles: Vec<([u8; 32], bool)>,
    has_delivered: bool,
    is_unavailable: bool,
}

impl Harness {
    fn new(summary: IntervalSummary, has_raw_bodies: bool, peers: &[Vec<ScriptedPeer>]) -> Self {
        let (mut config, peers) = (create_config(), peers.concat());
        (config.coding.min_saved_slices, config.max_holders_per_subnet) = (MIN_SAVED_SLICES.into(), 255);
        config.peering.idle_outbound_count = 255;
        let slice_epochs = [0..EPOCH_COUNT; 1].into();
        let raw_heights = has_raw_bodies.then_some(0..EPOCH_COUNT).into_iter().collect();
        let inventory = Inventory { slice_epochs, raw_heights, ..Inventory::default() };
        let mut events = VecDeque::from([create_outcome(CertificateOutcome::Changed(vec![(0, summary)]))]);
        for (index, peer) in (1..).zip(&peers) {
            let announcement = Announcement {
                slice: u32::from(index) - 1,
                slice_epochs: inventory.slice_epochs.clone(),
                certificate_weight: if peer.is_stalling { u64::MAX } else { 0 },
                ..Announcement::default()
            };
            events.extend(list_peer_handshake_events(index, true));
            events.push_back(receive_announcement(index, announcement));
        }
        let protocol = create_protocol(config, EPOCH_COUNT, inventory);
        Self {
            protocol,
            peers,
            events,
            now: Duration::ZERO,
            decoded_bundles: Vec::new(),
            has_delivered: false,
            is_unavailable: false,
        }
    }

    fn open_stream(mut self) -> Self {
        self.events.push_back(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 9..10 });
        self
    }

    fn run_for(&mut self, duration: Duration) -> &Self {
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

    fn run_action(&mut self, action: Action) -> Option<Event> {
        let get_peer = |connection: ConnectionId| &self.peers[connection.0 as usize - 1];
        let (connection, message) = match action {
            Action::Request { connection, .. } if get_peer(connection).is_stalling => return None,
            Action::Request { connection, id, request: Request::CertificateShards { .. }, .. } => {
                (connection, Message::Data { id, payload: vec![0].into() })
            }
            Action::Request { connection, id, .. } => {
                (connection, Message::Control(Control::Refuse { id, refusal: Refusal::Unavailable }))
            }
            Action::Send {
                connection,
                message: Message::Control(Control::Peering(PeeringMessage::Ping)),
            } => (connection, Message::Control(Control::Peering(PeeringMessage::Pong))),
            Action::Send { message: Message::Control(Control::Announce(announcement)), .. } => {
                assert_ne!(announcement.certificate_weight, 0, "every tested node holds certificates");
                return None;
            }
            Action::Run(Job::Certificate(CertificateJob::CheckShards {
                source, id, sample_offset, ..
            })) => {
                assert!(
                    sample_offset <= Some(22),
                    "the sample at {sample_offset:?} is past every tested archive"
                );
                let result = Ok(vec![get_peer(source).report.clone()]);
                return Some(create_outcome(CertificateOutcome::ShardsChecked { source, id, result }));
            }
            Action::Run(Job::Certificate(CertificateJob::Recover { interval, shard_sets })) => {
                let bundle = CertificateBundle::decode(interval, &shard_sets[0].shards).unwrap();
                self.decoded_bundles.push((bundle.get_root(), shard_sets[0].should_prune));
                let outcome = CertificateOutcome::Recovered {
                    interval,
                    liars: Vec::new(),
                    result: Ok(bundle.certificates),
                };
                return (!shard_sets[0].should_prune).then(|| create_outcome(outcome));
            }
            action => {
                self.has_delivered |= matches!(action, Action::Run(Job::Deliver { .. }));
                self.is_unavailable |= matches!(action, Action::ReportUnavailable { .. });
                return None;
            }
        };
        Some(Event::Received { connection, message })
    }
}

fn create_outcome(outcome: CertificateOutcome) -> Event {
    Event::Outcome(Outcome::Certificate(outcome))
}

#[test]
fn raw_certificates_are_pruned_only_for_a_bundle_that_survives_any_40_percent_loss() {
    let (bundle, other) = (create_bundle(20, 0), create_bundle(20, 1));
    let summary = IntervalSummary {
        raw_heights: bundle.get_heights(),
        coded_heights: bundle.get_heights(),
        excess_bytes: 1 << 20,
    };
    let list_prunes = |peers: &[Vec<ScriptedPeer>]| {
        Harness::new(summary, false, peers).run_for(RUN_TIME).decoded_bundles.clone()
    };
    let (holders, liars) =
        (list_distinct_holders(&bundle, MIN_SAVED_SLICES), list_distinct_holders(&other, 73));
    assert_eq!(list_prunes(&[holders.clone(), liars.clone()]), [(bundle.get_root(), true)]);
    assert_eq!(list_prunes(&[holders[1..].to_vec(), liars]), [], "too few holders");
    assert_eq!(list_prunes(&[holders, vec![ScriptedPeer::default(); 110]]), [], "no majority");
    let repeated_shards = (0..120).map(|index| bundle.create_shard(index % 100));
    assert_eq!(list_prunes(&[list_holders(repeated_shards)]), [], "too few distinct shards");
}

#[test]
fn block_is_unavailable_without_a_bundle_that_has_all_pruned_heights() {
    let (bundle, subset) = (create_bundle(20, 0), create_bundle(5, 0));
    let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
    let create_harness = |holder_count| {
        let peers = [list_distinct_holders(&subset, 150), list_distinct_holders(&bundle, holder_count)];
        Harness::new(summary, true, &peers).open_stream()
    };
    assert!(create_harness(64).run_for(RUN_TIME).has_delivered);
    let mut harness = create_harness(63);
    assert!(!harness.run_for(RUN_TIME).is_unavailable);
    assert!(harness.run_for(RUN_TIME).is_unavailable);
    assert!(!harness.run_for(3 * RUN_TIME).has_delivered && harness.decoded_bundles.is_empty());
}

#[test]
fn claims_of_over_40_percent_of_peers_delay_a_delivery_and_those_of_a_majority_prevent_it() {
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
    for claim_count in [4, 5, 6] {
        let peers = Vec::from_iter(
            (0..10).map(|index| ScriptedPeer { is_stalling: index < claim_count, ..Default::default() }),
        );
        let mut harness = Harness::new(summary, true, &[peers]).open_stream();
        assert_eq!(harness.run_for(2 * STEP).has_delivered, claim_count == 4);
        harness.run_for(3 * RUN_TIME);
        assert_eq!((harness.has_delivered, harness.is_unavailable), (claim_count < 6, claim_count == 6));
    }
}

#[test]
fn archived_certificate_is_saved_only_if_enough_peers_hold_it_raw_or_coded() {
    let bundle = create_bundle(20, 0);
    let cases = [(20, 0, None), (21, 0, Some(21)), (21, 109, Some(21)), (21, 110, None), (22, 110, Some(21))];
    for (last_height, raw_holder_count, expected_height) in cases {
        let mut peers = list_distinct_holders(&bundle, 120);
        peers[..raw_holder_count]
            .iter_mut()
            .for_each(|peer| peer.report.raw_heights = HeightMask::from_iter([21]));
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
        let mut harness = Harness::new(summary, false, &[peers]);
        harness.protocol.challenge_archived_epoch(0);
        harness.protocol.challenge_archived_certificates([(0, (1..=last_height).collect())].into());
        assert_eq!(harness.run_for(RUN_TIME).protocol.find_unsaved_archived_certificate(), expected_height);
    }
}
