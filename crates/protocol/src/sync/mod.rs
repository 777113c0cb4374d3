//! Fetching and relaying raw bodies.

mod assignment;
mod bodies;
mod body_lengths;
mod load;
mod partial_bodies;

pub(crate) use assignment::find_offer;
pub(crate) use bodies::BodyFetcher;
pub(crate) use load::LoadMonitor;
