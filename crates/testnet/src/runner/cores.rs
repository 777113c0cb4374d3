//! Assigns processor cores to the nodes of groups that set `cores`.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Hands out the cores that this process may use, in rotation.
pub struct CoreAllocator {
    cores: Vec<usize>,
    allocated_count: usize,
}

impl CoreAllocator {
    /// `run_index` selects the first core, so that concurrent runs tend to pin to different cores.
    pub fn new(run_index: usize) -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let mut cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let rotation = 2 * run_index % cores.len();
        cores.rotate_left(rotation);
        Ok(Self { cores, allocated_count: 0 })
    }

    /// Returns `count` cores, which are shared with another node only once all have been handed out.
    pub fn allocate_cores(&mut self, count: usize) -> Vec<usize> {
        let count = count.min(self.cores.len());
        let cores = self.cores.iter().cycle().skip(self.allocated_count).take(count).copied().collect();
        self.allocated_count += count;
        cores
    }

    /// Returns the cores for the checker and for unpinned nodes: the unallocated ones or, if there are fewer
    /// of those than allocated ones, all.
    pub fn get_shared_cores(&self) -> &[usize] {
        let is_separable = 2 * self.allocated_count <= self.cores.len();
        if is_separable { &self.cores[self.allocated_count..] } else { &self.cores }
    }
}

/// Restricts the calling thread, and the threads and processes that it starts later, to `cores`.
pub fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
