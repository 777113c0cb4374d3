//! Following the chain: headers, raw bodies and their relay, announcements, needed epochs and readiness.

mod anchor;
pub(crate) mod announce;
mod assignment;
mod bodies;
mod body_budget;
mod body_lengths;
mod header_hold;
pub(crate) mod headers;
mod load;
pub(crate) mod needs;
mod offer_probe;
mod partial_bodies;
mod range_pages;
pub(crate) mod raw_budget;
mod read_buffer;
pub(crate) mod readiness;
mod scarce_bodies;
mod window_fetch;

pub(crate) use assignment::{Claims, find_offer};
pub(crate) use bodies::BodyFetcher;
pub(crate) use load::LoadMonitor;
