//! The memory that the index of small bodies takes. It replaces the allocator, so it is a separate program.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use cistern_code::BufferPool;

use crate::chain::{Chain, build_parameters};
use crate::memory_file_system::MemoryFileSystem;

#[expect(dead_code, reason = "shared with the other tests")]
#[path = "store/chain.rs"]
mod chain;
#[expect(dead_code, reason = "shared with the other tests")]
#[path = "store/memory_file_system/mod.rs"]
mod memory_file_system;

const EPOCH_BLOCK_COUNT: u64 = 32_768;
const BODY_BYTES: u64 = 16;

thread_local! {
    /// The bytes that this thread has allocated and not freed, and their peak.
    static HEAP_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn add_heap_bytes(byte_count: isize) {
    let (current_bytes, peak_bytes) = HEAP_BYTES.get();
    HEAP_BYTES.set((current_bytes + byte_count, peak_bytes.max(current_bytes + byte_count)));
}

#[expect(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: both methods pass their arguments to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_heap_bytes(layout.size() as isize);
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_heap_bytes(-(layout.size() as isize));
        // SAFETY: the caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Stores `epoch_count` epochs in the order of `heights`, and returns the peak memory of opening their logs again.
fn measure_index_bytes(epoch_count: u64, heights: impl Iterator<Item = u64>) -> u64 {
    let parameters = build_parameters(BODY_BYTES * EPOCH_BLOCK_COUNT, 4);
    let chain =
        Chain::with_parameters(&parameters, epoch_count * EPOCH_BLOCK_COUNT, BODY_BYTES as usize, 256);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, heights);
    store.sync().unwrap();
    chain.assert_bodies_match(&store);
    drop(store);

    let (store, pool) = (chain.open_store(&file_system), BufferPool::new());
    HEAP_BYTES.set((0, 0));
    for epoch in &chain.epochs {
        store.read_body(epoch.first_height, &pool).unwrap().unwrap();
    }
    let peak_bytes = HEAP_BYTES.get().1 as u64;
    chain.assert_bodies_match(&store);
    peak_bytes
}

#[test]
fn index_takes_few_bytes_for_each_small_body_in_any_order() {
    let ascending_bytes = measure_index_bytes(1, 0..EPOCH_BLOCK_COUNT);
    let descending_bytes = measure_index_bytes(1, (0..EPOCH_BLOCK_COUNT).rev());
    assert!(ascending_bytes < 12 * EPOCH_BLOCK_COUNT, "{ascending_bytes}");
    assert!(descending_bytes < 16 * EPOCH_BLOCK_COUNT, "{descending_bytes}");
}

#[test]
#[should_panic(expected = "known issue: each open raw epoch has an index")]
fn index_memory_does_not_grow_with_the_raw_epochs() {
    let byte_counts = [1, 4].map(|count| measure_index_bytes(count, 0..count * EPOCH_BLOCK_COUNT));
    assert!(
        byte_counts[1] < 2 * byte_counts[0],
        "known issue: each open raw epoch has an index: {byte_counts:?}"
    );
}

#[test]
fn scrub_memory_does_not_grow_with_the_certificates_of_an_epoch() {
    let byte_counts = [1024, 8192].map(|block_count| {
        let file_system = MemoryFileSystem::default();
        let store = Chain::new(block_count, block_count).open_with_headers(&file_system);
        HEAP_BYTES.set((0, 0));
        store.scrub_epoch(0).unwrap();
        HEAP_BYTES.get().1
    });
    assert!(byte_counts[1] < 2 * byte_counts[0], "{byte_counts:?}");
}
