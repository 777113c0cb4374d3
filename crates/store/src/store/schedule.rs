//! Compares the stored certificates with the chain's schedule.

use cistern_code::certificates::{HeightMask, get_interval_heights};

use super::Store;
use crate::error::Result;

impl Store {
    /// Returns the stored headers of `interval` that require a certificate which its summary lacks. They may include
    /// handovers, whose certificates are part of the header chain.
    pub fn list_unlisted_heights(&self, interval: u64) -> HeightMask {
        // Read first, since a header's certificate is stored no later than the header.
        let (next_height, heights) = (self.get_next_height(), get_interval_heights(interval));
        let held_heights = self.get_interval_summary(interval).get_held_heights();
        let declarations = self.genesis.get_declarations();
        (heights.start + 1..heights.end.min(next_height))
            .filter(|&height| !held_heights.contains(height) && declarations.requires_certificate(height))
            .collect()
    }

    /// Returns the first stored header of `interval` that requires a certificate which is held neither raw nor coded.
    pub fn find_missing_certificate(&self, interval: u64) -> Result<Option<u64>> {
        let (unlisted_heights, heights) =
            (self.list_unlisted_heights(interval), get_interval_heights(interval));
        let Some(first_height) = unlisted_heights.find_next_height(heights.start) else { return Ok(None) };
        let certificates =
            self.headers.read_certificates(first_height..heights.end.min(self.get_next_height()))?;
        let chain_heights = certificates.iter().map(|entry| entry.0).collect();
        Ok((unlisted_heights - chain_heights).find_next_height(first_height))
    }

    /// Returns the end of the blocks that the directory held when it was migrated from an earlier release.
    pub fn get_inherited_next_height(&self) -> u64 {
        self.inspect_superblock(|superblock| superblock.inherited_next_height)
    }
}
