use crate::fixture::TestEpoch;
use cistern_code::{BufferPool, DegreeClass, DropletId, SliceEncoder, xor_into};
use proptest::prelude::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Up to 4 slices take the streamed path, and more take the bulk path.
    #[test]
    fn droplets_match_the_bytewise_xor(symbol_count in 1..130_u16, body_bytes in 1..1_500_000_usize, slice_count in 0..9_u32) {
        let epoch = TestEpoch::from_lengths(symbol_count, &[body_bytes]);
        let mut droplets: Vec<DropletId> = (0..slice_count).flat_map(DropletId::list_slice).collect();
        droplets.push(DropletId::new_repair(1, 0, DegreeClass::Dense, 0));
        // Recycled buffers hold stale bytes.
        let pool = BufferPool::new();
        pool.take(8 << 20).fill(0xff);
        let mut encoder = SliceEncoder::new(epoch.layout.get_graph(), droplets.clone(), &pool);
        epoch.symbols.iter().rev().chain(&epoch.symbols).for_each(|symbol| encoder.add_symbol(symbol));
        let encoded = encoder.finish().unwrap();
        prop_assert!(encoded.iter().map(|droplet| droplet.get_id()).eq(droplets));
        prop_assert!(encoded.iter().all(|droplet| droplet[..] == epoch.compute_droplet(droplet.get_id())));
    }

    #[test]
    fn xor_handles_any_length_and_source_count(length in 0..1000_usize, bytes in prop::collection::vec(any::<u8>(), 1020), source_count in 0..20_usize) {
        let sources: Vec<&[u8]> = (1..=source_count).map(|offset| &bytes[offset..]).collect();
        let mut target = bytes[..length].to_vec();
        xor_into(&mut target, &sources);
        let expected = (0..length).map(|index| bytes[index..=index + source_count].iter().fold(0, |sum, byte| sum ^ byte));
        prop_assert!(expected.eq(target));
    }
}

#[test]
fn only_the_neighbors_are_required() {
    let epoch = TestEpoch::from_lengths(200, &[300_000]);
    let graph = epoch.layout.get_graph();
    for droplet_count in [1, 60] {
        let droplets = (0..droplet_count).map(|slice| DropletId { slice, slot: 0 });
        let encode_without = |skipped_count| {
            let mut encoder = SliceEncoder::new(graph, droplets.clone(), &BufferPool::new());
            let neighbors = droplets.clone().flat_map(|droplet| graph.get_neighbors(droplet));
            neighbors
                .skip(skipped_count)
                .for_each(|index| encoder.add_symbol(&epoch.symbols[usize::from(index)]));
            encoder.finish()
        };
        assert!(
            encode_without(0)
                .unwrap()
                .iter()
                .all(|droplet| droplet[..] == epoch.compute_droplet(droplet.get_id()))
        );
        assert_eq!(encode_without(1).unwrap_err().droplet, DropletId { slice: 0, slot: 0 });
    }
}
