//! Tests whole nodes that run in this process and connect over loopback.

mod archive;
mod harness;
mod lifecycle;
mod manifest_keys;
mod manifests;
mod reads;
mod restore;
mod sync;
