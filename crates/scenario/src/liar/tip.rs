//! False announcements and headers: `tip_lie`, and the claims of `withhold`.

use std::collections::VecDeque;

use cistern_ledger::{BlockId, HeaderBatch};
use cistern_protocol::{Announcement, Control, Message, Tip};
use rangemap::RangeSet;

use crate::spec::TipLieMode;

/// A lagging tip is this many tips behind, which is just beyond the 20 blocks that readiness allows.
const LAG_TIP_COUNT: usize = 24;
const INFLATION_BLOCK_COUNT: u64 = 1_000_000;
const INFLATION_MS: u64 = 24 * 3600 * 1000;

/// The true tips that the node has had.
#[derive(Default)]
pub(super) struct TipHistory {
    /// The tip at which the `frozen` mode first applied.
    frozen: Option<Tip>,
    /// Oldest first.
    recent: VecDeque<Tip>,
}

impl TipHistory {
    pub(super) fn record_tip(&mut self, tip: Tip) {
        if self.recent.back().is_none_or(|newest| newest.height < tip.height) {
            self.recent.push_back(tip);
        }
        if self.recent.len() > LAG_TIP_COUNT + 1 {
            self.recent.pop_front();
        }
    }

    /// Returns the old tip that `mode` shows, or `None` if it shows none.
    pub(super) fn get_stale_tip(&mut self, mode: TipLieMode) -> Option<Tip> {
        match mode {
            TipLieMode::Frozen => Some(*self.frozen.get_or_insert(*self.recent.back()?)),
            TipLieMode::Lagging => self.recent.front().copied(),
            TipLieMode::Inflated
            | TipLieMode::Forked
            | TipLieMode::SlowHeaders
            | TipLieMode::FirstHeaderByte => None,
        }
    }

    pub(super) fn falsify_announcement(&mut self, mode: TipLieMode, announcement: &mut Announcement) {
        let Some(tip) = &mut announcement.tip else { return };
        if let Some(stale_tip) = self.get_stale_tip(mode) {
            *tip = stale_tip;
            // A clock that is as old as the tip makes the tip look fresh.
            announcement.clock_unix_ms = stale_tip.timestamp_ms;
            announcement.raw_heights.remove(stale_tip.height + 1..u64::MAX);
            return;
        }
        match mode {
            TipLieMode::Inflated => {
                announcement.raw_heights.insert(tip.height + 1..tip.height + INFLATION_BLOCK_COUNT + 1);
                tip.height += INFLATION_BLOCK_COUNT;
                tip.timestamp_ms += INFLATION_MS;
                announcement.clock_unix_ms += INFLATION_MS;
            }
            TipLieMode::Forked => tip.id = BlockId(blake3::hash(&tip.id.0).into()),
            // Being one block ahead of all honest peers wins the request for the next header.
            TipLieMode::SlowHeaders => tip.height += 1,
            TipLieMode::Frozen | TipLieMode::Lagging | TipLieMode::FirstHeaderByte => {}
        }
    }
}

/// Claims a slice of every epoch and, if `includes_bodies`, the raw body of every block.
pub(super) fn claim_all_holdings(announcement: &mut Announcement, includes_bodies: bool) {
    let Some(tip) = announcement.tip else { return };
    // An epoch has at least one block, so the heights also cover all epoch indices.
    let all: RangeSet<u64> = std::iter::once(0..tip.height + 1).collect();
    if includes_bodies {
        announcement.raw_heights = all.clone();
    }
    announcement.slice_epochs = all;
}

/// Changes the body hash of the last header in an encoded batch. The headers stay linked and well formed, and
/// keep the true chain's certificates, so only the last signature check exposes the fork.
pub fn fork_headers(payload: &mut Vec<u8>) {
    change_headers(payload, |bytes| bytes.last_mut().map(|byte| *byte ^= 1));
}

/// Changes a CometBFT body length by 64, with which the proof of that length keeps its size.
pub(super) fn change_first_header_byte(payload: &mut Vec<u8>) {
    change_headers(payload, |bytes| bytes.first_mut().map(|byte| *byte ^= 64));
}

fn change_headers(payload: &mut Vec<u8>, change: impl FnOnce(&mut [u8]) -> Option<()>) {
    // An earlier behavior may have made the payload malformed, which leaves nothing to fork.
    let Ok(mut batch) = postcard::from_bytes::<HeaderBatch>(payload) else { return };
    let mut compact_headers = batch.compact_headers.to_vec();
    change(&mut compact_headers);
    batch.compact_headers = compact_headers.into();
    *payload = postcard::to_vec(&batch).expect("a HeaderBatch has no unserializable field");
}

/// Removes the slice from an announcement, so that no peer requests or counts its droplets.
pub fn hide_slice(mut message: Message) -> Message {
    if let Message::Control(Control::Announce(announcement)) = &mut message {
        announcement.slice_epochs.clear();
    }
    message
}
