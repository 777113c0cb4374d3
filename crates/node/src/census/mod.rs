//! A crawl of the network. It dials every address that a node names, and records what each node says of itself.
//!
//! Nothing here is a proof: versions and slices are claims, and a liar can sign records of nodes that do not exist.

mod crawl;
mod report;

pub use self::crawl::{CensusConfig, CensusProgress, take_census};
pub use self::report::{Census, CensusNode, SliceHolders};
