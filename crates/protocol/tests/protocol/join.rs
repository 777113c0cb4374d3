//! What one lying peer can and cannot make a slice joiner do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::common::*;
use cistern_code::SliceId;
use cistern_protocol::peers::{Hello, PROTOCOL_VERSIONS, PeerRecord, PeeringMessage};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;

#[derive(Clone, Copy, Default)]
struct Lies {
    claims_manifest: bool,
    /// It claims the joiner's slice, whichever that is, and never sends it.
    claims_slice: bool,
    /// It answers each query for holders with a new record.
    makes_up_holders: bool,
    /// It reports holders of the ids below this one, which accept dials. They are no lie.
    reported_id_count: u32,
    /// The holders of the last this many of those ids have left, and dials to them fail.
    departed_id_count: u32,
    /// Those dials stay in progress instead.
    drops_packets: bool,
}

/// What the joiner did until it started to rebuild its one epoch.
#[derive(Debug, Default)]
struct Trace {
    elapsed: Duration,
    slices: BTreeSet<SliceId>,
    first_slice: Option<SliceId>,
    final_slice: SliceId,
    requests: Vec<Request>,
}

/// More distinct ids than a joiner avoids.
const LARGE_NETWORK: Lies = Lies {
    claims_manifest: false,
    claims_slice: false,
    makes_up_holders: false,
    reported_id_count: 400,
    departed_id_count: 0,
    drops_packets: false,
};

fn create_joiner(has_manifest: bool, seed: u8) -> Protocol {
    let manifest_epochs = has_manifest.then_some(0..1).into_iter().collect();
    create_protocol(
        Config { random_seed: [seed; 32], ..create_config() },
        1,
        Inventory { manifest_epochs, ..Inventory::default() },
    )
}

fn run_joiner(has_manifest: bool, lies: Lies) -> Trace {
    run_seeded_joiner(has_manifest, lies, 2)
}

fn create_record(slice: SliceId) -> PeerRecord {
    let [_, _, high, low] = slice.to_be_bytes();
    let mut secret = [high; 32];
    secret[0] = low;
    PeerRecord::sign(&SigningKey::from_bytes(&secret), ([127, 10 + high, low, 1], 1000).into(), slice, 0)
}

/// The handshake and the announcement of the dialed owner of `record`. It announces no epoch.
fn list_holder_events(connection: ConnectionId, record: &PeerRecord) -> [Event; 3] {
    let hello = Hello {
        versions: PROTOCOL_VERSIONS,
        genesis_values: Vec::new(),
        slice: record.slice,
        record: Some(record.clone()),
        observed_ip: get_address(0).ip(),
        query: None,
        capabilities: 0,
        release: None,
    };
    let receive = |control| Event::Received { connection, message: Message::Control(control) };
    [
        Event::Connected { connection, key: record.key, address: record.address, is_outbound: true },
        receive(Control::Peering(PeeringMessage::Hello(Box::new(hello)))),
        receive(Control::Announce(Box::new(Announcement { slice: record.slice, ..Announcement::default() }))),
    ]
}

fn run_seeded_joiner(has_manifest: bool, lies: Lies, seed: u8) -> Trace {
    let (mut joiner, mut trace, mut made_up_count) = (create_joiner(has_manifest, seed), Trace::default(), 0);
    let mut unreported_slices = 0..lies.reported_id_count;
    let live_records = (0..lies.reported_id_count - lies.departed_id_count).map(create_record);
    let live_records = BTreeMap::from_iter(live_records.map(|record| (record.address, record)));
    let mut connection_count = 1;
    let mut events = list_handshake_events(false);
    loop {
        let now = get_clocks(trace.elapsed);
        let slice = joiner.get_status(now).slice_id;
        trace.slices.insert(slice);
        trace.first_slice.get_or_insert(slice);
        trace.final_slice = slice;
        events.push(receive_control(Control::Announce(Box::new(Announcement {
            slice: if lies.claims_slice { slice } else { slice ^ 1 },
            slice_epochs: std::iter::once(0..1).collect(),
            manifest_epochs: lies.claims_manifest.then_some(0..1).into_iter().collect(),
            ..Announcement::default()
        }))));
        events.drain(..).for_each(|event| joiner.handle_event(now, event));
        while let Some(action) = joiner.poll_action(now) {
            match action {
                Action::Run(Job::OpenDecoder { .. }) => {
                    assert_eq!(
                        joiner.get_status(now).peering.banned_peer_count,
                        0,
                        "a claim is no proven lie"
                    );
                    return trace;
                }
                Action::Run(Job::Manifest(ManifestJob::SetSlice(_))) => {
                    events.push(Event::Outcome(Outcome::Manifest(ManifestOutcome::SliceSet(Ok(())))))
                }
                Action::Dial(address) if live_records.contains_key(&address) => {
                    connection_count += 1;
                    events
                        .extend(list_holder_events(ConnectionId(connection_count), &live_records[&address]));
                }
                Action::Dial(address) if lies.drops_packets && address.ip() != get_address(0).ip() => {}
                Action::Dial(address) => events.push(Event::DialFailed {
                    address,
                    kind: DialFailure::Rejected,
                    cause: "refused".to_owned(),
                }),
                Action::Request { id, request, .. } => {
                    trace.requests.push(request);
                    events.push(receive_control(Control::Refuse {
                        id,
                        refusal: Refusal::Busy { retry_after_ms: 0 },
                    }));
                }
                Action::Send {
                    connection: LIAR,
                    message: Message::Control(Control::Peering(PeeringMessage::Query(query))),
                } => {
                    let records = query.slice.filter(|_| lies.makes_up_holders).map(|slice| {
                        made_up_count += 1;
                        PeerRecord::sign(
                            &SigningKey::from_bytes(&[4; 32]),
                            get_address(1 + made_up_count),
                            slice,
                            0,
                        )
                    });
                    let reported_count = if query.slice.is_none() { query.max_count.into() } else { 0 };
                    let reported = unreported_slices.by_ref().take(reported_count).map(create_record);
                    events.push(receive_control(Control::Peering(PeeringMessage::Records(
                        records.into_iter().chain(reported).map(Into::into).collect(),
                    ))));
                }
                _ => {}
            }
        }
        trace.elapsed += STEP;
        assert!(trace.elapsed < Duration::from_secs(120), "the joiner never rebuilds: {trace:?}");
    }
}

#[test]
fn with_no_manifest_a_joiner_rebuilds_promptly_and_requests_nothing_else() {
    let trace = run_joiner(false, Lies::default());
    assert!(trace.elapsed < Duration::from_secs(2) && trace.requests.is_empty(), "{trace:?}");
}

#[test]
fn a_false_claim_of_a_manifest_delays_the_rebuild_for_a_bounded_time() {
    let trace = run_joiner(false, Lies { claims_manifest: true, ..Lies::default() });
    assert!(trace.requests.contains(&Request::Manifest { epoch: 0 }));
    assert!((3..15).contains(&trace.elapsed.as_secs()), "{trace:?}");
}

#[test]
fn the_first_id_is_minted_after_three_draws_with_no_holder_in_a_large_network() {
    for seed in 0..4 {
        let trace = run_seeded_joiner(true, LARGE_NETWORK, seed);
        assert_eq!((trace.slices.len(), Some(trace.final_slice)), (3, trace.first_slice));
    }
}

#[test]
fn a_joiner_mints_an_unheld_id_in_a_small_network() {
    let lies = Lies { reported_id_count: 180, ..Lies::default() };
    for seed in 0..40 {
        let trace = run_seeded_joiner(true, lies, seed);
        assert!(trace.final_slice >= lies.reported_id_count, "seed {seed}: {trace:?}");
    }
}

#[test]
fn a_peer_that_claims_every_id_gets_the_same_draws_as_no_claim() {
    let trace = run_joiner(true, Lies { claims_slice: true, ..Lies::default() });
    assert!(trace.requests.iter().any(|request| matches!(request, Request::DropletHashes { .. })));
    assert_eq!(trace.slices, run_joiner(true, Lies::default()).slices);
}

#[test]
fn made_up_holders_do_not_drive_a_joiner_from_its_id() {
    let trace = run_joiner(true, Lies { makes_up_holders: true, ..LARGE_NETWORK });
    assert_eq!(Some(trace.final_slice), trace.first_slice);
    assert_eq!(trace.slices, run_joiner(true, LARGE_NETWORK).slices);
    let trace = run_joiner(true, Lies { makes_up_holders: true, ..Lies::default() });
    assert_eq!(trace.slices, run_joiner(true, Lies::default()).slices);
}

#[test]
fn a_joiner_mints_an_unheld_id_in_a_small_network_with_fast_turnover() {
    for seed in 0..40 {
        let drops_packets = seed % 2 == 0;
        let lies = Lies { reported_id_count: 400, departed_id_count: 200, drops_packets, ..Lies::default() };
        let trace = run_seeded_joiner(true, lies, seed);
        assert!(trace.final_slice >= 200, "seed {seed}: {trace:?}");
    }
}
