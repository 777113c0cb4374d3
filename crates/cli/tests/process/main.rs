//! Runs the `cistern` binary as an operator does, on loopback ports and temporary directories.

mod api;
mod archive;
mod census;
mod certificate_schedule;
mod certificates;
mod cometbft;
mod compatibility;
mod completions;
mod config;
mod coverage;
mod damage;
mod disks;
mod drain;
mod failures;
mod fork;
mod init;
mod limits;
mod manuals;
mod network;
mod rebuild;
mod resources;
mod sign;
mod signals;
mod status_page;
mod storage;
mod support;
