use cistern_code::{Buffer, BufferPool, SymbolIndex, SymbolVerifier, VerifiedSymbol};
use proptest::prelude::*;
use proptest::sample::Index;

const MIB: usize = 1 << 20;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn live_buffers_keep_their_contents(
        operations in prop::collection::vec((0..400_000_usize, any::<Option<Index>>(), any::<bool>()), 1..60),
    ) {
        let pool = BufferPool::new();
        let mut buffers: Vec<(u8, Buffer)> = Vec::new();
        for (tag, (byte_count, dropped, releases)) in (1..).zip(operations) {
            let mut buffer = pool.take(byte_count);
            prop_assert_eq!(buffer.len(), byte_count);
            buffer.fill(tag);
            buffers.push((tag, buffer));
            if let Some(dropped) = dropped {
                buffers.swap_remove(dropped.index(buffers.len()));
            }
            if releases {
                pool.release_idle();
            }
        }
        drop(pool);
        prop_assert!(buffers.iter().all(|(tag, buffer)| buffer.iter().all(|byte| byte == tag)));
    }
}

#[test]
fn memory_is_reused_across_symbol_sizes_and_released() {
    let pool = BufferPool::new();
    let mut previous_epoch: Vec<Buffer> = Vec::new();
    for symbol_bytes in [262_900, 264_700, 263_100, 300_000, 262_200, 280_000] {
        // One epoch is freed in a scattered order while the next one fills.
        let replace_buffer = |index: usize| {
            if !previous_epoch.is_empty() {
                previous_epoch.swap_remove(index * 37 % previous_epoch.len());
            }
            pool.take(symbol_bytes)
        };
        previous_epoch = (0..1024).map(replace_buffer).collect();
        assert!(pool.get_mapped_bytes() <= 1024 * 300_000 * 3 / 2, "{pool:?} at {symbol_bytes} bytes");
    }
    drop(previous_epoch);
    assert_eq!(pool.take(100 * MIB).len(), 100 * MIB);
    pool.release_idle();
    assert_eq!(pool.get_mapped_bytes(), 0);
}

struct LengthVerifier(usize);

impl SymbolVerifier for LengthVerifier {
    fn get_symbol_bytes(&self) -> usize {
        self.0
    }

    fn verify_symbol(&self, _index: SymbolIndex, _bytes: &[u8]) -> bool {
        true
    }
}

#[test]
fn frozen_range_is_not_reused_and_only_partitions_freeze() {
    let create_symbol =
        |buffer: Buffer| VerifiedSymbol::verify(&LengthVerifier(buffer.len()), 0, buffer).unwrap();
    let pool = BufferPool::new();
    let partition = pool.select_partition(1);
    let (symbol, _neighbor) = (create_symbol(partition.take(MIB)), partition.take(MIB));
    let address = symbol.as_ptr();
    assert!(symbol.freeze_pages());
    drop(symbol);
    assert_ne!(partition.take(MIB).as_ptr(), address);

    assert!(!create_symbol(pool.take(MIB)).freeze_pages());
    assert!(!create_symbol(vec![0; MIB].into()).freeze_pages());
}

#[test]
fn empty_slab_passes_to_another_partition_with_new_pages_if_it_was_frozen() {
    let pool = BufferPool::with_epoch_bytes(64 << 20);
    drop(pool.select_partition(1).take_copy(&[7; MIB]));
    let symbol = VerifiedSymbol::verify(&LengthVerifier(MIB), 0, pool.select_partition(2).take(MIB)).unwrap();
    assert!(symbol[0] == 7 && symbol.freeze_pages());
    drop(symbol);
    let buffer = pool.select_partition(3).take(MIB);
    assert_eq!((buffer[0], pool.get_mapped_bytes()), (0, 2 * MIB));
    let _other_buffer = pool.select_partition(4).take(MIB);
    assert_eq!(pool.get_mapped_bytes(), 4 * MIB);
}

#[test]
fn growth_beyond_the_resident_limit_releases_unused_memory() {
    let pool = BufferPool::new().with_resident_limit(10 << 20);
    let fill_pool = || Vec::from_iter((0..10).map(|_| pool.take_copy(&[7; MIB])));
    let mut buffers = fill_pool();
    // One buffer stays in each slab, so another partition cannot reuse any.
    let mut index = 0..;
    buffers.retain(|_| index.next().unwrap() % 2 == 0);
    assert_eq!(pool.take(MIB)[0], 7, "unused pages stay within the limit");
    let symbols = pool.select_partition(1).take(5 * MIB);
    assert!(Vec::from_iter((0..5).map(|_| pool.take(MIB))).iter().all(|buffer| buffer[0] == 0));
    assert!(buffers.iter().all(|buffer| buffer.iter().all(|&byte| byte == 7)));

    drop((buffers, symbols));
    (6..10).for_each(|size_mib| drop(pool.take(size_mib * MIB)));
    assert_eq!(pool.get_mapped_bytes(), 9 * MIB);
    pool.set_reserved_bytes(2 << 20);
    assert_eq!(pool.get_mapped_bytes(), 0);
}
