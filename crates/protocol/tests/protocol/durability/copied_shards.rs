//! Blame for certificate shards that their sender may have copied under a signed root.

use cistern_code::certificates::{HeightMask, IntervalSummary};
use cistern_code::statement::{SignedIndices, Topic};
use cistern_protocol::*;

use super::network::create_set;
use crate::certificates::harness::*;

#[test]
fn sender_of_a_false_shard_is_banned_only_if_it_claims_neither_a_copy_nor_a_signed_bundle_root() {
    for (topic, has_shard_copy, has_departed, expected_ban_count) in [
        (Topic::Manifest, false, false, 64),
        (Topic::Manifest, false, true, 64),
        (Topic::Manifest, true, false, 0),
        (Topic::BundleRoot, false, false, 0),
        (Topic::BundleRoot, false, true, 0),
    ] {
        let senders = list_distinct_holders(&create_bundle(20, FORGED_VARIANT), 64);
        let summary = IntervalSummary { raw_heights: HeightMask::from_iter([1]), ..Default::default() };
        let mut harness = Harness::new(summary, true, &[senders]);
        let connections = Vec::from_iter((1..=64).map(ConnectionId));
        // The node's genesis file lacks this key.
        let signed = SignedIndices { generation: 0, indices: create_set(0..1) };
        let statements = vec![StatementClaim { key: [7; 32], topic, signed }];
        let claims = Box::new(KeyClaims { statements, has_shard_copy, ..KeyClaims::default() });
        harness.events.extend(connections.iter().map(|&connection| Event::Received {
            connection,
            message: Message::Control(Control::KeyClaims(claims.clone())),
        }));
        harness.finishes_recoveries = false;
        harness.open_read(StreamId(1), READ_HEIGHT).run_for(RUN_TIME / 4);
        assert!(harness.shard_request_count >= connections.len());
        harness.events.extend(connections.iter().copied().filter(|_| has_departed).map(Event::Disconnected));
        harness.events.push_back(create_outcome(CertificateOutcome::Recovered {
            valid_roots: Vec::new(),
            interval: 0,
            liars: connections,
            result: Ok(Default::default()),
        }));
        let status = harness.run_for(RUN_TIME / 20).get_status().peering;
        assert_eq!(status.banned_peer_count, expected_ban_count, "{topic:?}, has_departed {has_departed}");
        assert_eq!(status.connected_peer_count, 0, "{topic:?}");
    }
}
