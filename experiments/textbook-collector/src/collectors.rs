//! Two ways to collect an epoch. Both use the product's verified peeling decoder.

use crate::network::{Network, Peer};
use cistern_code::{DecodeEvent, DropletId, PeelGraph, SLICE_DROPLET_COUNT, SourceId};

/// What it took to rebuild the epoch.
pub struct Usage {
    pub droplet_count: usize,
    pub peer_count: usize,
}

/// The secure fountain collector (Kadhe, Chung and Ramchandran, arXiv 1906.12140): downloads every droplet
/// of each peer that it meets until peeling completes. Returns `None` if the peers run out.
pub fn collect_textbook(network: &Network, peers: &[Peer]) -> Option<Usage> {
    let mut decoder = network.create_decoder();
    let last_peer = peers.iter().position(|&peer| {
        for droplet in DropletId::list_slice(peer.slice) {
            decoder.add_droplet(droplet, peer.slice.into(), network.serve_droplet(peer, droplet.slot));
        }
        decoder.is_complete()
    })?;
    Some(Usage { droplet_count: (last_peer + 1) * SLICE_DROPLET_COUNT as usize, peer_count: last_peer + 1 })
}

/// Downloads only the droplets of a planned peel, drops a peer at its first lie, and meets another peer
/// only when the plan is empty. Returns `None` if the peers run out.
pub fn collect_planned(network: &Network, peers: &[Peer]) -> Option<Usage> {
    let mut decoder = network.create_decoder();
    let mut graph = PeelGraph::new(network.layout.get_symbol_count());
    let mut is_banned: Vec<bool> = Vec::new();
    let mut droplet_count = 0;
    let get_peer_index = |droplet: u32| (droplet / SLICE_DROPLET_COUNT) as usize;
    while !decoder.is_complete() {
        let get_cost = |droplet| {
            (!is_banned[get_peer_index(droplet)]).then_some(graph.get_neighbors(droplet).len() as u32)
        };
        let plan = graph.plan_peel(None, get_cost);
        if plan.steps.is_empty() {
            for droplet in DropletId::list_slice(peers.get(is_banned.len())?.slice) {
                graph.add_droplet(&network.layout.get_graph().get_neighbors(droplet));
            }
            is_banned.push(false);
        }
        for step in plan.steps {
            let (peer, slot) = (peers[get_peer_index(step.droplet)], step.droplet % SLICE_DROPLET_COUNT);
            droplet_count += 1;
            let events = decoder.add_droplet(
                DropletId { slice: peer.slice, slot },
                SourceId::from(peer.slice),
                network.serve_droplet(peer, slot),
            );
            if let [DecodeEvent::Rejected { .. }] = events[..] {
                is_banned[get_peer_index(step.droplet)] = true;
                break;
            }
            graph.mark_known(step.symbol, |_| {});
        }
    }
    Some(Usage { droplet_count, peer_count: is_banned.len() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn a_planned_fetch_needs_the_same_peers_and_wastes_one_droplet_per_liar() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let network = Network::new(8 << 20, &mut rng).unwrap();
        let peers = network.draw_peers(1.0 / 3.0, &mut rng);
        let (textbook, planned) =
            (collect_textbook(&network, &peers).unwrap(), collect_planned(&network, &peers).unwrap());
        assert_eq!(planned.peer_count, textbook.peer_count);
        let liar_count = peers[..planned.peer_count].iter().filter(|peer| peer.is_liar).count();
        assert!((1024..=1024 + liar_count).contains(&planned.droplet_count));
    }
}
