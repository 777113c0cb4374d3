//! Pins the storage format. A change to any value here makes every stored droplet undecodable.

use crate::fixture::{TestEpoch, generate_body};
use cistern_code::{DegreeClass, DropletGraph, DropletId};
use cistern_ledger::{BlockId, ChainId};

const BODY_LENGTHS: [usize; 8] = [0, 3, 5000, 0, 1024, 7, 20_000, 4097];

fn build_graph(symbol_count: u16) -> DropletGraph {
    DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), symbol_count)
}

/// Returns the first 16 hexadecimal digits of the BLAKE3 hash of the concatenated `parts`.
fn compute_digest(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part.as_ref());
    }
    hasher.finalize().to_hex()[..16].to_owned()
}

#[test]
fn neighbors_match_the_examples_in_the_docs() {
    let graph = build_graph(1024);
    let list_neighbors = |slot| graph.get_neighbors(DropletId { slice: 7, slot });
    assert_eq!(
        [0, 1, 2].map(list_neighbors),
        [vec![21], vec![434, 513], vec![79, 233, 504, 823, 928, 979, 1005]]
    );
    assert_eq!((list_neighbors(10).len(), &list_neighbors(10)[..6]), (506, &[0, 1, 5, 6, 9, 13][..]));
    assert_eq!(DropletId::new_repair(7, 500, DegreeClass::Soliton, 1).slot, 262_656);
    assert_eq!(list_neighbors(262_656), [250, 439, 464, 500, 776, 818, 952, 956, 970]);
}

#[test]
fn graphs_match_their_digests() {
    let compute_graph_digest = |symbol_count| {
        let graph = build_graph(symbol_count);
        let droplets = (0..200).flat_map(|slice| {
            (0..13).chain([65_999, 131_100, u32::MAX]).map(move |slot| DropletId { slice, slot })
        });
        compute_digest(droplets.flat_map(|droplet| graph.get_neighbors(droplet)).map(u16::to_le_bytes))
    };
    assert_eq!(
        [1, 37, 1000, 1024, 4096].map(compute_graph_digest),
        ["a21aab4265a97391", "ee8ff1fffff940b8", "137714d76d0731e5", "64eef8bf5a1f6898", "3fd98308cba1ade4"]
    );
}

#[test]
fn layouts_match_their_digests() {
    let describe_layout = |(is_flat, symbol_count)| {
        let bodies = (0..).zip(BODY_LENGTHS).map(|(seed, length)| generate_body(seed, length)).collect();
        let epoch = TestEpoch::new(is_flat, symbol_count, bodies);
        format!("{} {}", epoch.layout.get_symbol_bytes(), compute_digest(&epoch.symbols))
    };
    assert_eq!(
        [(false, 1), (false, 8), (false, 1024), (true, 4)].map(describe_layout),
        [
            "30131 7c623ba3e16e8fd5",
            "4192 df9a150e1d480eef",
            "1184 3747bdcb8dad8366",
            "20000 ba3b0c2d51e42ec2"
        ]
    );
}
