//! The default memory limit, which follows the machine and the process's cgroup.

use cistern_protocol::memory::{DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES};
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// More memory does not make a rebuild at 10 Gbit/s faster.
const MAX_DEFAULT_LIMIT_BYTES: u64 = 4 << 30;

/// The memory that this process can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachineMemory {
    /// `None` if `/proc/meminfo` is hidden.
    total_bytes: Option<u64>,
    /// The lowest limit of the process's cgroup and its ancestors.
    cgroup_bytes: Option<u64>,
}

impl MachineMemory {
    /// Reads the sizes from the operating system.
    pub fn read() -> Self {
        let Ok(mut system) = System::new() else { return Self { total_bytes: None, cgroup_bytes: None } };
        let pid = Pid::from_u32(std::process::id());
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        let details = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
        // `System::cgroup_limits` reads only the root cgroup, and so misses the `MemoryMax=` of a systemd unit.
        let limits = system.process(pid).and_then(|process| process.cgroup_limits());
        Self {
            total_bytes: Some(system.total_memory()).filter(|&byte_count| byte_count > 0),
            cgroup_bytes: limits.map(|limits| limits.total_memory),
        }
    }

    /// Returns half of the machine's memory up to 1 GiB, or a quarter up to 4 GiB if that is more, and at most three
    /// quarters of the cgroup's limit, which also pays for the page cache.
    pub fn compute_default_limit(&self) -> u64 {
        let machine_bytes = self.total_bytes.map_or(DEFAULT_MEMORY_LIMIT_BYTES, |total_bytes| {
            (total_bytes / 4)
                .clamp((total_bytes / 2).min(DEFAULT_MEMORY_LIMIT_BYTES), MAX_DEFAULT_LIMIT_BYTES)
        });
        let cgroup_bytes = self.cgroup_bytes.map_or(u64::MAX, |byte_count| byte_count / 4 * 3);
        machine_bytes.min(cgroup_bytes).max(MIN_MEMORY_LIMIT_BYTES)
    }

    /// Returns the default for a network that needs `min_limit_bytes`. It is lower only if the process cannot have
    /// that much.
    pub(crate) fn compute_node_limit(&self, min_limit_bytes: u64) -> u64 {
        let limit_bytes = self.compute_default_limit().max(min_limit_bytes);
        [self.total_bytes, self.cgroup_bytes].into_iter().flatten().fold(limit_bytes, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_limit_follows_the_machine_the_cgroup_and_the_network() {
        for (total_mib, cgroup_mib, min_mib, expected_mib) in [
            (None, None, 64, 1024),
            (Some(512), None, 64, 256),
            (Some(3000), None, 64, 1024),
            (Some(8192), None, 64, 2048),
            (Some(131_072), None, 64, 4096),
            (Some(131_072), Some(400), 64, 300),
            (Some(131_072), Some(400), 350, 350),
            (Some(131_072), Some(400), 500, 400),
            (Some(131_072), Some(48), 64, 48),
        ] {
            let [total_bytes, cgroup_bytes] = [total_mib, cgroup_mib].map(|size| size.map(|mib| mib << 20));
            let memory = MachineMemory { total_bytes, cgroup_bytes };
            assert_eq!(memory.compute_node_limit(min_mib << 20) >> 20, expected_mib, "{memory:?}");
        }
    }

    #[test]
    fn total_is_that_of_meminfo_in_bytes() {
        let total_kib = MachineMemory::read().total_bytes.unwrap() / 1024;
        let meminfo = std::fs::read_to_string("/proc/meminfo").unwrap();
        assert!(meminfo.lines().next().unwrap().ends_with(&format!(" {total_kib} kB")));
    }
}
