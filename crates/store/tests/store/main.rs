//! Tests of the store through its public interface.

mod bodies;
mod chain;
mod concurrency;
mod damage;
mod directories;
mod faults;
mod formats;
mod headers;
mod memory_file_system;
mod slices;
mod workload;
