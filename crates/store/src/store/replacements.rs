//! Compares the replacements of damaged headers with what the store still has of their blocks. After a fork, a certificate
//! does not show that they are ancestors of the intact headers that follow.

use cistern_code::certificates::get_interval;
use cistern_ledger::{Header, VerifiedHeaders};

use super::Store;
use crate::error::{Result, catch_damage};

impl Store {
    /// Returns whether a recorded block id, a certificate or a raw body of this store belongs to another branch than
    /// `headers`. It reads no stored header, and compares no epoch id.
    pub fn has_conflicting_data(&self, headers: &VerifiedHeaders) -> Result<bool> {
        let blocks = headers.get_headers();
        let Some(last_header) = blocks.last() else { return Ok(false) };
        if self.has_other_recent_id(blocks) || self.has_other_bundle_id(blocks)? {
            return Ok(true);
        }
        let unproven_height = match self.verify_last_certificate(headers)? {
            Some((_, false)) => return Ok(true),
            Some((height, true)) => height + 1,
            None => 0,
        };
        // The caller compares the ids of the earlier epochs.
        let epoch = self.headers.find_epoch_index(last_header.height);
        let is_unproven = |header: &&Header| {
            header.height >= unproven_height && self.headers.find_epoch_index(header.height) == epoch
        };
        for header in blocks.iter().rev().take_while(is_unproven) {
            if let Ok(Some(body)) = catch_damage(self.raw.read_unauthenticated_body(header.height))?
                && self.genesis.ledger.verify_body(header, &body).is_err()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the last height of `headers` that has a stored optional certificate, and whether that certifies its header.
    /// An id commits to all ancestors, so the earlier certificates add nothing.
    fn verify_last_certificate(&self, headers: &VerifiedHeaders) -> Result<Option<(u64, bool)>> {
        let (ledger, heights) = (&*self.genesis.ledger, headers.get_heights());
        for interval in (get_interval(heights.start)..=get_interval(heights.end - 1)).rev() {
            let Ok(record) = catch_damage(self.headers.certificates.read_record(interval))? else { continue };
            let Some((&height, certificate)) = record.certificates.range(heights.clone()).next_back() else {
                continue;
            };
            let (ancestors, rest) = headers.get_headers().split_at((height - heights.start) as usize);
            let mut cursor = headers.get_start_cursor().clone();
            ancestors.iter().for_each(|header| cursor.advance(ledger, header));
            return Ok(Some((
                height,
                ledger.verify_certificate(&cursor.validators, &rest[0], certificate).is_ok(),
            )));
        }
        Ok(None)
    }
}
