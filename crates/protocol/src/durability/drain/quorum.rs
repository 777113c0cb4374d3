//! Whether the peers that have passed a default drain include an honest one.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::visits::Visit;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::state::node::NodeState;
use crate::wire::ids::PeerKey;
use crate::witnesses::{Answer, Votes};

/// Whether so many drawn peers agree that one of them is honest. `salt` draws those that have dialed this node.
///
/// Liars choose to dial, so such a peer counts only as dissent, unless the node has dialed every other address.
pub(super) fn is_draw_conclusive(
    node: &NodeState,
    peering: &Peering,
    answers: &[(&Peer, bool)],
    visits: &BTreeMap<PeerKey, Visit>,
    salt: u64,
) -> bool {
    let max_hash = (peering.get_draw_probability() * u64::MAX as f64) as u64;
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let is_exhausted = peering.has_finished_discovery() && peering.iter_undialed_records().next().is_none();
    let is_counted = |peer: &Peer, agrees: bool| {
        peer.info.is_outbound
            || is_exhausted
            || !agrees && hasher.hash_one((salt, peer.info.subnet)) <= max_hash
    };
    // The absent witnesses include the peers without an announcement.
    let drawn = answers
        .iter()
        .filter(|&&(peer, agrees)| is_counted(peer, agrees) && peering.is_permanent(peer.info.key));
    let mut answers = Vec::from_iter(
        drawn.map(|&(peer, agrees)| (peer.info.address.ip(), Answer::new(agrees, peer.connected_at))),
    );
    answers.extend(visits.values().map(|visit| (visit.ip, Answer::new(true, visit.drawn_at))));
    answers.extend(peering.list_absent_witnesses(|key| visits.contains_key(&key)));
    peering.iter_draw_prefixes(node.now).any(|draw_times| {
        Votes::count_draw(node.config.max_holders_per_subnet, &answers, &draw_times).is_conclusive()
    })
}

/// Whether more of all known peers agree than can be liars, and most of those that would fetch bodies.
///
/// A peer declares its own role, so the `storage` nodes stay in the first total.
pub(super) fn is_majority_of_network(
    node: &NodeState,
    peering: &Peering,
    answers: &[(&Peer, bool)],
    visits: &BTreeMap<PeerKey, Visit>,
) -> bool {
    let count_votes = |is_counted: fn(&Peer) -> bool| {
        let connected = answers.iter().filter(|&&(peer, agrees)| agrees || is_counted(peer));
        // The peers that remain during an outage may all lie, so a failed dial removes no voter.
        let absent = (peering.iter_absent_records().filter(|record| !visits.contains_key(&record.key)))
            .map(|record| (record.address.ip(), false))
            .chain(visits.values().map(|visit| (visit.ip, true)));
        let known =
            Vec::from_iter(connected.map(|&(peer, agrees)| (peer.info.address.ip(), agrees)).chain(absent));
        Votes::count_answers(node.config.max_holders_per_subnet, known.into_iter())
    };
    count_votes(|_| true).exceeds_liar_fraction() && count_votes(|peer| !peer.has_storage_role).is_majority()
}
