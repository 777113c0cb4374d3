//! What a peer on an abandoned branch can still supply: the blocks below the fork.

use std::time::Duration;

use cistern_ledger::CHECKPOINT_INTERVAL;

use crate::wire::message::Announcement;

#[derive(Debug, Default)]
pub(crate) struct CommonPrefix {
    /// The peer has shown that its blocks below this height are the local ones.
    pub(crate) end_height: u64,
    /// The fork is at or below this height. It is `None` unless a pin excludes the peer's branch.
    pub(crate) max_end_height: Option<u64>,
    /// The height of the header that is under way, and when it is requested again.
    pub(crate) probe: Option<(u64, Duration)>,
    /// Whether the peer lacks a certificate just below the fork, so that a batch of those headers ends on its branch.
    pub(crate) lacks_last_certificate: bool,
    pub(crate) false_response_count: u32,
    /// The requests that were sent before the fork was known get up to this many false responses without a lie.
    pub(crate) max_false_response_count: u32,
    /// The peer's announcement before its restriction, and the ends of the heights and the epochs that it was restricted to.
    pub(crate) full_announcement: Option<Box<(Announcement, [u64; 2])>>,
}

impl CommonPrefix {
    /// A fork excuses false data, so only this bounds what a liar can waste.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.false_response_count > self.max_false_response_count
    }

    /// The end of the heights whose data the peer is asked for.
    pub(crate) fn get_usable_end(&self) -> u64 {
        if self.is_exhausted() { 0 } else { self.end_height }
    }

    /// The same for headers, which come in batches that end with a certificate.
    pub(crate) fn get_header_end(&self) -> u64 {
        match self.get_usable_end().checked_sub(1) {
            Some(height) if self.lacks_last_certificate => height - height % CHECKPOINT_INTERVAL + 1,
            _ => self.get_usable_end(),
        }
    }
}
