//! Tests of the store through its public interface.

mod bodies;
mod certificates;
mod chain;
mod compatibility;
mod concurrency;
mod damage;
mod dead_bytes;
mod directories;
mod faults;
mod forks;
mod formats;
mod headers;
mod losses;
mod media_errors;
mod memory_file_system;
mod migration;
mod mounts;
mod pins;
mod records;
mod slices;
mod superblock;
mod torn_sectors;
mod upgrades;
mod workload;
