//! Decoding with payloads outside memory.

use crate::adversary::{Attack, Errors, Rebuild, SYMBOL_COUNT, Selection};
use cistern_code::{Buffer, BufferPool, SpillStorage, SpilledPayload};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const ATTACK: Attack = Attack {
    honest_count: 120,
    liar_count: 80,
    hidden_liar_count: 0,
    selection: Selection::StoppingSet(2000),
    errors: Errors::Independent,
    reports_suspicion: false,
};

/// Each payload holds a reference to it, so the reference count tells how many exist.
struct TestStorage {
    access_count: AtomicUsize,
    failing_access: usize,
}

impl TestStorage {
    fn begin_access(&self) -> io::Result<()> {
        match self.access_count.fetch_add(1, Ordering::Relaxed) == self.failing_access {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

struct TestPayload(Arc<TestStorage>, Vec<u8>);

impl SpillStorage for TestStorage {
    fn write_payload(self: Arc<Self>, payload: &[u8]) -> io::Result<Arc<dyn SpilledPayload>> {
        self.begin_access()?;
        Ok(Arc::new(TestPayload(self, payload.to_vec())))
    }
}

impl SpilledPayload for TestPayload {
    fn read_payload(&self, pool: &BufferPool) -> io::Result<Buffer> {
        self.0.begin_access().map(|()| pool.take_copy(&self.1))
    }
}

fn run_rebuild(max_resident_count: usize, failing_access: usize) -> (Rebuild, Arc<TestStorage>) {
    let storage = Arc::new(TestStorage { access_count: 0.into(), failing_access });
    let mut rebuild = Rebuild::new(ATTACK, 0);
    rebuild.decoder.set_spill_storage(storage.clone(), max_resident_count);
    rebuild.run_with(Rebuild::solve_with_decoder);
    (rebuild, storage)
}

#[test]
fn stalled_epoch_is_solved_with_any_number_of_resident_payloads() {
    for max_resident_count in [0, 300, 1000] {
        let (rebuild, storage) = run_rebuild(max_resident_count, usize::MAX);
        assert!(rebuild.decoder.is_complete());
        assert_eq!(rebuild.rejected, rebuild.corrupt_sources);
        for (index, expected) in (0..).zip(&rebuild.epoch.symbols) {
            let symbol = rebuild.decoder.get_known_symbol(index).unwrap().load_symbol(&BufferPool::new());
            assert!(symbol.unwrap()[..] == expected[..]);
        }
        let resident_count = (0..SYMBOL_COUNT).filter_map(|index| rebuild.decoder.get_symbol(index)).count();
        assert_eq!(resident_count, max_resident_count);
        assert_eq!(Arc::strong_count(&storage) - 2, usize::from(SYMBOL_COUNT) - resident_count);
    }
}

#[test]
fn storage_failure_is_reported_and_blames_no_honest_source() {
    let access_count = run_rebuild(0, usize::MAX).1.access_count.load(Ordering::Relaxed);
    for failing_access in (0..access_count).step_by(access_count / 8 + 1) {
        let (rebuild, _) = run_rebuild(0, failing_access);
        assert_eq!(rebuild.decoder.get_failure().unwrap().kind(), io::ErrorKind::StorageFull);
        assert!(rebuild.rejected.is_subset(&rebuild.corrupt_sources), "access {failing_access}");
    }
}
