//! Fetching sealed epochs, their slices and certificates, and delivering blocks to consumers.

pub(crate) mod admission;
pub(crate) mod archive_search;
pub(crate) mod availability;
pub(crate) mod certificates;
mod fault_watch;
pub(crate) mod manifests;
pub(crate) mod reads;
pub(crate) mod rebuild;
pub(crate) mod slices;
pub(crate) mod streams;
