//! Tests of the executor, the output and the import, on real threads and files.

mod blocks;
mod certificate_memory;
mod certificates;
mod chain;
mod cleared_fork;
mod decoding;
mod fork;
mod genesis_pin;
mod harness;
mod import;
mod output;
mod pieces;
mod pool;
mod restoration;
mod resume;
mod schedule;
mod submit;
