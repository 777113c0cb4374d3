//! The shards of blocks that the manifest keys have signed as archived.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_code::statement::{MemoryPages, PageId, SignedIndices, Statement, StatementIndex, Topic};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, Declarations, ManifestsTable};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;

use super::harness::*;

fn get_public_key() -> [u8; 32] {
    SigningKey::from_bytes(&[5; 32]).verifying_key().to_bytes()
}

/// Returns a node whose keys have signed the blocks of the first interval as archived, and its root.
fn create_volunteer(summary: IntervalSummary, peers: &[Vec<ScriptedPeer>]) -> Harness {
    let key = get_public_key();
    let table = ManifestsTable { keys: vec![hex::encode(key)], threshold: None };
    let declarations = Declarations { manifests: Some(table.try_into().unwrap()), ..Declarations::default() };
    let builder = ChainBuilder::new(&ChainParameters { declarations, ..Default::default() }).unwrap();
    let pages =
        MemoryPages::from_iter([(Topic::Archived, 255), (Topic::BundleRoot, 0)].map(|(topic, last)| {
            let (page, entries) =
                (PageId::from_index(topic, 0), (0..=last).map(|index| (index, [1; 32])).collect());
            (page, vec![Statement { key, page, generation: 0, entries, signature: Default::default() }])
        }));
    let statements = Arc::new(StatementIndex::load(builder.get_genesis(), BTreeMap::new(), &pages).unwrap());
    let inventory =
        Inventory { slice_epochs: [0..EPOCH_COUNT; 1].into(), statements, ..Inventory::default() };
    let mut config = create_config();
    // The archived epochs are not saved, and the tip stays fresh.
    config.block_interval_ms = 1 << 40;
    let mut harness = Harness::with_config(config, summary, false, peers);
    harness.events.push_front(Event::Outcome(Outcome::InventoryChanged(inventory)));
    harness
}

fn create_raw_holder(raw_heights: HeightMask) -> ScriptedPeer {
    ScriptedPeer { report: IntervalReport { raw_heights, ..Default::default() }, ..Default::default() }
}

#[test]
fn archived_shard_is_restored_raw_unless_the_archive_shows_its_certificates() {
    let bundle = create_bundle(20, 0);
    let raw_holder = create_raw_holder(bundle.get_heights());
    for (archive, expected_count) in [
        (Some(raw_holder.clone()), 0),
        (Some(ScriptedPeer { behavior: Behavior::Busy, ..raw_holder.clone() }), 20),
        (Some(ScriptedPeer::default()), 20),
        (None, 20),
    ] {
        let archives = Vec::from_iter(archive.map(|peer| ScriptedPeer { is_archive: true, ..peer }));
        let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
        let mut harness = create_volunteer(
            summary,
            &[list_distinct_holders(&bundle, 5), vec![raw_holder.clone()], archives],
        );
        harness.description.held_roots.push(bundle.get_root());
        let status = harness.run_for(4 * RUN_TIME).get_status();
        assert!(harness.shard_request_count > 0);
        assert_eq!(status.certificates.raw_certificate_count, expected_count);
    }
}

#[test]
fn busy_peer_that_claims_to_be_an_archive_delays_certificates_for_ten_minutes() {
    let archive = ScriptedPeer { is_archive: true, behavior: Behavior::Busy, ..Default::default() };
    let summary = IntervalSummary { raw_heights: HeightMask::from_iter([300]), ..Default::default() };
    let raw_holder = create_raw_holder((1..=20).collect());
    let mut harness = create_volunteer(IntervalSummary::default(), &[vec![archive, raw_holder]]);
    harness.events.push_front(create_outcome(CertificateOutcome::Changed(vec![(1, summary)])));
    let signed = SignedIndices { generation: 0, indices: [0..1; 1].into() };
    let statements = vec![StatementClaim { key: get_public_key(), topic: Topic::BundleRoot, signed }];
    let claims = Control::KeyClaims(Box::new(KeyClaims { statements, ..KeyClaims::default() }));
    harness
        .events
        .push_back(Event::Received { connection: ConnectionId(1), message: Message::Control(claims) });
    assert_eq!(harness.run_for(Duration::from_mins(9)).requested_heights, []);
    assert!(harness.run_for(Duration::from_mins(2)).get_status().certificates.raw_certificate_count >= 20);
}
