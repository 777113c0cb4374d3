//! Detects certified forks, and decides which of them halt a node. See `journal/pinned-block.md`.

mod certifiers;
mod halt;

use cistern_ledger::{BlockId, BlockPin, ChainError, HeaderBatch, HeightOffset, Ledger, allows_handovers};
use cistern_protocol::peers::ForkEvidence;
use cistern_store::{Store, StoreError};

pub(crate) use self::certifiers::{Certifiers, find_probe_height};
use self::certifiers::{Signers, is_within_trusting_period, list_term_ends};
pub use self::halt::{ClearedHalt, ForkError, clear_halt};
pub(crate) use self::halt::{check_directory, find_misjudged_fork, prepare_directory};

/// What certified conflicting headers show about their branch and the pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Branch {
    /// It descends from the pin, or there is no pin.
    New,
    /// It lacks this pin.
    Excluded(BlockPin),
    /// Its header at the height of this pin would decide.
    Undecided(BlockPin),
}

/// Received headers that differ from the held chain.
#[derive(Debug, thiserror::Error)]
#[error("{conflict}")]
pub struct Fork {
    pub(crate) conflict: ChainError,
    pub(crate) certifiers: Certifiers,
    /// [`Branch::New`] if the certifiers are unknown.
    pub(crate) branch: Branch,
    /// The held headers from the conflict to the next certificate, for the peers of the other branch.
    pub(crate) held_headers: Option<ForkEvidence>,
    /// The lowest held block that the other branch is known to lack.
    held_block: BlockPin,
    /// Both branches are known to have the blocks below this height.
    pub(crate) common_end_height: u64,
    /// The conflict, and the record prefixes of both chains in hexadecimal from there to the next certificate.
    evidence: String,
}

impl Fork {
    /// Compares the unverified `batch` with the blocks that `store` knows, which include its anchors.
    pub(crate) fn find(
        ledger: &dyn Ledger,
        store: &Store,
        batch: &HeaderBatch,
    ) -> Result<Option<Self>, StoreError> {
        let Ok(headers) = batch.expand_headers(ledger) else { return Ok(None) };
        let get_received_id = |height: u64| -> BlockId {
            height.checked_sub(batch.first_height).map_or(batch.parent_id, |index| headers[index as usize].id)
        };
        let is_conflict = |block: &BlockPin| block.id != get_received_id(block.height);
        let read_known_block = |height: u64| store.read_known_blocks(height..height + 1).ok()?.pop();
        let find_conflict = |height| read_known_block(height).filter(is_conflict);
        let heights = batch.first_height.saturating_sub(1)..batch.get_heights().end;
        let known_blocks = store.read_known_blocks(heights.clone())?;
        let Some(mut conflict) = known_blocks.iter().copied().rfind(is_conflict) else { return Ok(None) };
        // An id commits to all ancestors, so each header after a differing one differs too.
        let end_height = known_blocks.iter().copied().find(is_conflict).unwrap_or(conflict).height;
        let index = Vec::from_iter(heights.start..end_height)
            .partition_point(|&height| find_conflict(height).is_none());
        let held_block = find_conflict(heights.start + index as u64).unwrap_or(conflict);

        let tip_cursor = store.get_cursor();
        let find_tip_signers =
            |height| Signers::verify(ledger, batch, &headers, &tip_cursor.validators, height);
        let judge_term =
            |signers: &Signers, height| match is_within_trusting_period(ledger, store, signers, height) {
                true => Certifiers::Trusted,
                false => Certifiers::Retired,
            };
        // Below an anchor, the validators of the stored tip may have retired long ago.
        let judge_tip = |signers: &Signers| match allows_handovers(ledger)
            && store.get_anchored_heights().contains(&tip_cursor.next_height)
        {
            true => judge_term(signers, tip_cursor.next_height),
            false => Certifiers::Trusted,
        };
        let mut certifiers = Certifiers::Unknown;
        if let Some(signers) = find_tip_signers(conflict.height) {
            certifiers = judge_tip(&signers);
        } else if allows_handovers(ledger) {
            let height = held_block.height.max(batch.first_height);
            let term_ends = list_term_ends(
                ledger,
                &headers[(height - batch.first_height) as usize..],
                &tip_cursor.validators,
            );
            let certified_conflict =
                (term_ends.into_iter().filter_map(|header| find_conflict(header.height)))
                    .find_map(|block| Some((block, find_tip_signers(block.height)?)));
            if let Some((block, signers)) = certified_conflict {
                (conflict, certifiers) = (block, judge_tip(&signers));
            } else if heights.contains(&height)
                && let Some(block) = find_conflict(height)
            {
                conflict = block;
                // The branches share their validators only up to the first certificate after they part.
                if let Ok(cursor) = store.read_cursor(height)
                    && let Some(signers) =
                        Signers::verify(ledger, batch, &headers, &cursor.validators, height)
                {
                    let is_current = signers.is_quorum_of(ledger, &tip_cursor.validators);
                    certifiers = if is_current { judge_tip(&signers) } else { judge_term(&signers, height) };
                }
            }
        }
        // The other branch descends from each block below its first differing one.
        let has_held_parent = || {
            held_block.height > heights.start
                && read_known_block(held_block.height - 1).is_some_and(|block| !is_conflict(&block))
        };
        let has_held_block_from =
            |height| known_blocks.iter().any(|block| block.height >= height && !is_conflict(block));
        let branch = match store.get_highest_pin().filter(|_| certifiers != Certifiers::Unknown) {
            Some(pin) if held_block.height <= pin.height => Branch::Excluded(pin),
            Some(pin) if !has_held_block_from(pin.height) && !has_held_parent() => Branch::Undecided(pin),
            _ => Branch::New,
        };

        let common_end_height = match has_held_parent() {
            true => held_block.height,
            false => {
                known_blocks.iter().rfind(|block| !is_conflict(block)).map_or(0, |block| block.height + 1)
            }
        };

        let BlockPin { height, id: held_id } = conflict;
        let held_batch = store.read_header_batch(height..height + 1).ok().flatten();
        let batches = held_batch.iter().map(|batch| ("held", batch)).chain([("received", batch)]);
        Ok(Some(Self {
            conflict: ChainError::Conflict { height, held_id, received_id: get_received_id(height) },
            certifiers,
            branch,
            held_headers: held_batch.as_ref().and_then(|batch| {
                Some(ForkEvidence {
                    first_height: batch.first_height,
                    payload: postcard::to_vec(batch).ok()?,
                })
            }),
            held_block,
            common_end_height,
            evidence: std::iter::once(describe_conflict(ledger, conflict, get_received_id(height)))
                .chain(batches.map(|(label, batch)| format_prefixes(ledger, label, batch, height)))
                .collect(),
        }))
    }

    /// Whether trusted validators certified the fork, and it descends from the pin.
    pub(crate) fn must_halt(&self) -> bool {
        self.certifiers == Certifiers::Trusted && self.branch == Branch::New
    }

    /// Returns the pin if the branch lacks it, and `store` lacks the headers that name the validators of the conflict. An
    /// honest peer of an abandoned branch and a liar then send the same.
    pub(crate) fn find_contradicted_pin(&self, ledger: &dyn Ledger, store: &Store) -> Option<BlockPin> {
        let pin = store.get_highest_pin().filter(|_| allows_handovers(ledger))?;
        (store.get_next_height()..=pin.height).contains(&self.held_block.height).then_some(pin)
    }

    /// Whether retired validators certified the fork at or above `start_height`.
    pub(crate) fn has_retired_certifiers_from(&self, start_height: Option<u64>) -> bool {
        self.certifiers == Certifiers::Retired
            && self.get_conflict_height().zip(start_height).is_some_and(|(height, start)| height >= start)
    }

    fn get_conflict_height(&self) -> Option<u64> {
        match self.conflict {
            ChainError::Conflict { height, .. } => Some(height),
            _ => None,
        }
    }
}

/// Returns the first line of the evidence. Release 0.3.0 would misread a chain height, so those have another label.
fn describe_conflict(ledger: &dyn Ledger, held: BlockPin, received_id: BlockId) -> String {
    let height = match HeightOffset::from_ledger(ledger) {
        HeightOffset(0) => format!("height {}", held.height),
        offset => format!("chain height #{}", offset.to_chain_height(held.height)),
    };
    format!("conflicting certified headers at {height}: held {}, received {received_id}\n", held.id)
}

/// Returns one line for each header of `batch` from `first_height` through the next certified one.
fn format_prefixes(ledger: &dyn Ledger, label: &str, batch: &HeaderBatch, first_height: u64) -> String {
    let mut lines = String::new();
    for header in batch.expand_headers(ledger).iter().flatten().filter(|header| header.height >= first_height)
    {
        let certificate = batch.certificates.iter().find(|entry| entry.0 == header.height);
        let mut prefix = Vec::new();
        ledger.write_record_prefix(header, certificate.map(|entry| &entry.1), &mut prefix);
        let height = HeightOffset::from_ledger(ledger).to_chain_height(header.height);
        lines += &format!("{label} {height} {}\n", hex::encode(prefix));
        if certificate.is_some() {
            break;
        }
    }
    lines
}
