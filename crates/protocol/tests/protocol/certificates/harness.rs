//! One state machine with scripted holders of one interval.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, CertificateShard, HeightMask, IntervalSummary};
use cistern_ledger::Certificate;
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::*;

use crate::common::*;

pub const EPOCH_COUNT: u64 = 300;
pub const MIN_SAVED_SLICES: u8 = 110;
/// Longer than a fetch of shards, and shorter than the time for which a delivery waits.
pub const RUN_TIME: Duration = Duration::from_secs(20);

/// The `variant` of certificates that fail verification.
pub const FORGED_VARIANT: u8 = 100;
/// The block of the stream.
pub const READ_HEIGHT: u64 = 9;
/// The size of a certificate of 100 validators.
const CERTIFICATE_BYTES: u64 = 4400;
/// 32 kbit/s.
const SLOW_BYTES_PER_S: u64 = 4000;
const TRICKLE_INTERVAL: Duration = Duration::from_secs(12);
const DRIP_TIME: Duration = Duration::from_secs(1000);

/// Without a schedule, every block needs a certificate.
pub fn create_config() -> Config {
    Config { certificate_schedule: None, ..crate::common::create_config() }
}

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
    /// It sends certificates at `SLOW_BYTES_PER_S`.
    Slow,
    /// Whatever is requested, each response takes `TRICKLE_INTERVAL` and adds one certificate above `READ_HEIGHT`.
    Trickling,
    /// It sends most of a response with certificates at once, and the rest in `DRIP_TIME`.
    Dripping,
}

#[derive(Clone, Default)]
pub struct ScriptedPeer {
    pub report: IntervalReport,
    pub behavior: Behavior,
    /// By default each peer has a subnet of its own.
    pub shared_subnet: Option<u8>,
    pub is_inbound: bool,
    pub capabilities: u64,
    /// Whether its hello lacks `TEMPORARY_PEERS_CAPABILITY`.
    pub is_previous_release: bool,
    /// Whether it claims to be an archive of all epochs.
    pub is_archive: bool,
    pub load: Load,
    pub tip: Option<Tip>,
    /// A response with shards takes this long, of which the first bytes arrive at once.
    pub shard_latency: Duration,
    /// Its index, in place of its `report`.
    pub index_claims: Option<Vec<IntervalClaim>>,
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

/// A response whose bytes arrive at a constant rate.
struct Transfer {
    connection: ConnectionId,
    id: RequestId,
    byte_count: u64,
    prompt_bytes: u64,
    times: Range<Duration>,
}

pub struct Harness {
    pub protocol: Protocol,
    pub peers: Vec<ScriptedPeer>,
    pub events: VecDeque<Event>,
    now: Duration,
    transfers: Vec<Transfer>,
    /// Responses of `Behavior::Honest` peers take this long.
    pub honest_latency: Duration,
    pub handover_heights: HeightMask,
    /// If set, it collects the outcomes of `FindHandovers` jobs instead of `events`.
    pub delayed_lookups: Option<Vec<Event>>,
    pub description: IntervalDescription,
    /// Whether a `Recover` job gets an outcome.
    pub finishes_recoveries: bool,
    /// The stream of each delivery, and the heights that it must write with a certificate.
    pub deliveries: Vec<(StreamId, Vec<u64>)>,
    /// The root of each decoded bundle, and whether it pruned.
    pub decoded_bundles: Vec<([u8; 32], bool)>,
    /// The heights of decoded bundles whose certificates were stored raw.
    pub merged_heights: HeightMask,
    /// The requests for shards, and the heights of each request for raw certificates.
    pub shard_request_count: usize,
    pub requested_heights: Vec<HeightMask>,
    summary: IntervalSummary,
    pub dial_failure: DialFailure,
    pub announced_load: Load,
    pub announcements: Vec<Announcement>,
    /// The index of every peer, in place of its `report`. No peer supplies a certificate after the first interval.
    pub index_claims: Option<Vec<IntervalClaim>>,
    pub index_request_count: usize,
    pub requested_intervals: Vec<u64>,
    /// The first interval of each request for shards.
    pub surveyed_intervals: Vec<u64>,
    pub has_delivered: bool,
    pub has_delivered_certificate: bool,
    pub is_unavailable: bool,
    pub unavailable_heights: Vec<u64>,
}

impl Harness {
    pub fn new(summary: IntervalSummary, has_raw_bodies: bool, peers: &[Vec<ScriptedPeer>]) -> Self {
        Self::with_config(create_config(), summary, has_raw_bodies, peers)
    }

    pub fn with_config(
        config: Config,
        summary: IntervalSummary,
        has_raw_bodies: bool,
        peers: &[Vec<ScriptedPeer>],
    ) -> Self {
        Self::with_epoch_count(EPOCH_COUNT, config, summary, has_raw_bodies, peers)
    }

    pub fn with_epoch_count(
        epoch_count: u64,
        mut config: Config,
        summary: IntervalSummary,
        has_raw_bodies: bool,
        peers: &[Vec<ScriptedPeer>],
    ) -> Self {
        let peers = peers.concat();
        config.coding.min_saved_slices = MIN_SAVED_SLICES.into();
        config.peering.idle_outbound_count = 255;
        let slice_epochs = [0..epoch_count; 1].into();
        let raw_heights = has_raw_bodies.then_some(0..epoch_count).into_iter().collect();
        let inventory = Inventory { slice_epochs, raw_heights, ..Inventory::default() };
        let mut events = VecDeque::from([create_outcome(CertificateOutcome::Changed(vec![(0, summary)]))]);
        events.push_back(Event::SeedsResolved(vec![get_address(1000)].into()));
        for (index, peer) in (1..).zip(&peers) {
            let announcement = Announcement {
                slice: if peer.is_archive { ARCHIVE_SLICE } else { u32::from(index) - 1 },
                slice_epochs: inventory.slice_epochs.clone(),
                certificate_weight: peer.get_summary().compute_weight(0).into(),
                clock_unix_ms: 1,
                load: peer.load,
                tip: peer.tip,
                ..Announcement::default()
            };
            let mut handshake_events = list_peer_handshake_events(index, !peer.is_inbound);
            if let Event::Connected { address, .. } = &mut handshake_events[0] {
                address.set_ip(
                    peer.shared_subnet.map_or([127, 1, index, 1], |subnet| [127, 2, subnet, 1]).into(),
                );
            }
            let release_capabilities =
                if peer.is_previous_release { 0 } else { peers::TEMPORARY_PEERS_CAPABILITY };
            crate::common::set_capabilities(&mut handshake_events, peer.capabilities | release_capabilities);
            events.extend(handshake_events);
            events.push_back(receive_announcement(index, announcement));
        }
        let mut protocol = create_protocol(config, epoch_count, inventory);
        // No test has the certificates of the second interval.
        let outcome = CertificateOutcome::MissingChanged { first_height: Some(257) };
        protocol.handle_event(get_clocks(Duration::ZERO), create_outcome(outcome));
        Self {
            protocol,
            peers,
            events,
            now: Duration::ZERO,
            transfers: Vec::new(),
            honest_latency: Duration::ZERO,
            handover_heights: HeightMask::default(),
            delayed_lookups: None,
            description: IntervalDescription {
                bundle_bytes: 255 * CERTIFICATE_BYTES,
                held_roots: Vec::new(),
            },
            finishes_recoveries: true,
            deliveries: Vec::new(),
            decoded_bundles: Vec::new(),
            merged_heights: HeightMask::default(),
            shard_request_count: 0,
            requested_heights: Vec::new(),
            summary,
            dial_failure: DialFailure::Rejected,
            announced_load: Load::Idle,
            announcements: Vec::new(),
            index_claims: None,
            index_request_count: 0,
            requested_intervals: Vec::new(),
            surveyed_intervals: Vec::new(),
            has_delivered: false,
            has_delivered_certificate: false,
            is_unavailable: false,
            unavailable_heights: Vec::new(),
        }
    }

    pub fn open_stream(mut self) -> Self {
        self.events.push_back(Event::StreamOpened {
            stream: StreamId::OUTPUT,
            heights: READ_HEIGHT..READ_HEIGHT + 1,
        });
        self
    }

    pub fn open_read(&mut self, stream: StreamId, height: u64) -> &mut Self {
        self.events.push_back(Event::StreamOpened { stream, heights: height..height + 1 });
        self
    }

    /// The responses that are under way.
    pub fn count_transfers(&self) -> usize {
        self.transfers.len()
    }

    pub fn get_status(&self) -> Status {
        self.protocol.get_status(get_clocks(self.now))
    }

    /// Queues the response to a request for the certificates of `heights`, unless it takes no time.
    fn start_transfer(&mut self, connection: ConnectionId, id: RequestId, heights: HeightMask) -> Option<()> {
        let peer = &self.peers[connection.0 as usize - 1];
        let byte_count =
            u64::from((heights - !peer.report.raw_heights).count_heights()) * CERTIFICATE_BYTES + 1;
        let (duration, byte_count, prompt_bytes) = match peer.behavior {
            Behavior::Honest if !self.honest_latency.is_zero() => (self.honest_latency, byte_count, 0),
            Behavior::Slow => (Duration::from_millis(byte_count * 1000 / SLOW_BYTES_PER_S), byte_count, 0),
            Behavior::Trickling => (TRICKLE_INTERVAL, CERTIFICATE_BYTES, 0),
            Behavior::Dripping => (DRIP_TIME, 1 << 16, 60_000),
            _ => return None,
        };
        let earlier_transfers = self.transfers.iter().filter(|transfer| transfer.connection == connection);
        let start = earlier_transfers.map(|transfer| transfer.times.end).max().unwrap_or(self.now);
        self.transfers.push(Transfer {
            connection,
            id,
            byte_count,
            prompt_bytes,
            times: start..start + duration,
        });
        Some(())
    }

    fn advance_transfers(&mut self) {
        let started_transfers = self.transfers.iter().filter(|transfer| transfer.times.start < self.now);
        for &Transfer { connection, id, byte_count, prompt_bytes, ref times } in started_transfers {
            self.events.push_back(if times.end <= self.now {
                let payload = vec![0; byte_count as usize].into();
                Event::Received { connection, message: Message::Data { id, payload } }
            } else {
                let fraction = (self.now - times.start).div_duration_f64(times.end - times.start);
                let received_bytes = prompt_bytes + ((byte_count - prompt_bytes) as f64 * fraction) as u64;
                Event::DataProgress { connection, id, received_bytes }
            });
        }
        self.transfers.retain(|transfer| transfer.times.end > self.now || transfer.times.start >= self.now);
    }

    pub fn run_for(&mut self, duration: Duration) -> &Self {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            let clocks = get_clocks(self.now);
            self.advance_transfers();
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
        self.index_request_count += usize::from(matches!(request, Request::CertificateIndex { .. }));
        if let Request::Certificates { heights, .. } = request {
            self.requested_heights.push(*heights);
        }
        match *request {
            Request::CertificateIndex { .. }
                if let Some(claims) = peer.index_claims.as_ref().or(self.index_claims.as_ref()) =>
            {
                CertificateResponse::Index(claims.clone())
            }
            Request::Certificates { interval: interval @ 1.., .. } => {
                self.requested_intervals.push(interval);
                CertificateResponse::Stored { has_changed: false }
            }
            Request::CertificateIndex { .. } => CertificateResponse::Index(vec![IntervalClaim {
                weight: claimed.compute_weight(0),
                has_raw: !claimed.raw_heights.is_empty(),
                has_pruned: !claimed.get_pruned_heights().is_empty(),
            }]),
            Request::CertificateShards { ref intervals, sample_offset } => {
                assert!(
                    sample_offset <= Some(22),
                    "the sample at {sample_offset:?} is past every tested archive"
                );
                self.shard_request_count += 1;
                self.surveyed_intervals.push(intervals.start);
                CertificateResponse::Shards(vec![peer.report])
            }
            _ if peer.behavior == Behavior::Empty => CertificateResponse::Stored { has_changed: false },
            Request::Certificates { heights, .. } => {
                let new_heights = claimed.raw_heights - self.summary.raw_heights;
                let sent_heights = match peer.behavior {
                    Behavior::Trickling => {
                        new_heights.find_next_height(READ_HEIGHT + 1).into_iter().collect()
                    }
                    _ => new_heights - !heights,
                };
                let has_changed = !sent_heights.is_empty();
                self.summary.raw_heights = self.summary.raw_heights | sent_heights;
                self.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(0, self.summary)])));
                CertificateResponse::Stored { has_changed }
            }
            _ => unreachable!("{request:?} is not about certificates"),
        }
    }

    fn run_action(&mut self, action: Action) -> Option<Event> {
        if let Action::Request { connection, id, request: Request::Certificates { heights, .. }, .. } = action
            && self.start_transfer(connection, id, heights).is_some()
        {
            return None;
        }
        if let Action::Request { connection, id, request: Request::CertificateShards { .. }, .. } = action
            && let latency = self.peers[connection.0 as usize - 1].shard_latency
            && !latency.is_zero()
        {
            let times = self.now..self.now + latency;
            self.transfers.push(Transfer {
                connection,
                id,
                byte_count: 200_000,
                prompt_bytes: 20_000,
                times,
            });
            return None;
        }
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
                self.announcements.push(*announcement);
                return None;
            }
            Action::Run(Job::Certificate(CertificateJob::Verify { source, request, .. })) => {
                let result = Ok(self.verify_response(get_peer(source).clone(), &request));
                return Some(create_outcome(CertificateOutcome::Verified { source, request, result }));
            }
            Action::Run(Job::Certificate(CertificateJob::Recover { interval, shard_sets }))
                if self.finishes_recoveries =>
            {
                let (mut valid_roots, mut liars, mut certificates) =
                    (Vec::new(), Vec::new(), BTreeMap::new());
                for shard_set in &shard_sets {
                    let bundle = CertificateBundle::decode(interval, &shard_set.shards).unwrap();
                    if bundle.certificates[&1].0[0] >= FORGED_VARIANT {
                        liars.extend(&shard_set.sources);
                    } else {
                        self.decoded_bundles
                            .push((bundle.get_root(), shard_set.retention == BundleRetention::Shard));
                        if shard_set.retention == BundleRetention::Raw {
                            self.merged_heights = self.merged_heights | bundle.get_heights();
                            self.summary.raw_heights = self.summary.raw_heights | bundle.get_heights();
                            self.summary.excess_bytes += 1;
                            self.events.push_back(create_outcome(CertificateOutcome::Changed(vec![(
                                0,
                                self.summary,
                            )])));
                        }
                        valid_roots.push(bundle.get_root());
                        certificates.extend(bundle.certificates);
                    }
                }
                let outcome =
                    CertificateOutcome::Recovered { interval, valid_roots, liars, result: Ok(certificates) };
                return (shard_sets[0].retention != BundleRetention::Shard).then(|| create_outcome(outcome));
            }
            Action::Run(Job::Certificate(CertificateJob::Describe(interval))) => {
                let description = self.description.clone();
                return Some(create_outcome(CertificateOutcome::Described { interval, description }));
            }
            Action::Run(Job::Certificate(CertificateJob::FindHandovers(checked_heights))) => {
                let heights = checked_heights
                    .clone()
                    .filter(|&height| self.handover_heights.contains(height))
                    .collect();
                let outcome = create_outcome(CertificateOutcome::Handovers { checked_heights, heights });
                if let Some(outcomes) = &mut self.delayed_lookups {
                    outcomes.push(outcome);
                    return None;
                }
                return Some(outcome);
            }
            Action::Run(Job::Deliver { stream, certified_heights, .. }) => {
                (self.has_delivered, self.has_delivered_certificate) =
                    (true, certified_heights == [READ_HEIGHT]);
                self.deliveries.push((stream, certified_heights));
                return None;
            }
            Action::ReportUnavailable { height, .. } => {
                self.is_unavailable = true;
                self.unavailable_heights.push(height);
                return None;
            }
            _ => return None,
        };
        Some(Event::Received { connection, message })
    }
}

pub fn create_outcome(outcome: CertificateOutcome) -> Event {
    Event::Outcome(Outcome::Certificate(outcome))
}
