//! The pin and the halt of a directory, which its superblock records, and the pins that its headers are linked to.
//!
//! ```text
//! blobs/linked-pins   the pins that the chain through the durable tip was found to contain
//! blobs/pin-ancestor  the blocks that can be the tip after a crash, and the pins that were found to descend from them
//! blobs/pin-conflict  a pin above the tip, and a held block that was found not to be its ancestor
//! ```
//!
//! A pin whose header is damaged or lost cannot be checked again, so only that blob keeps the node in service.

use cistern_ledger::{BlockPin, CHECKPOINT_INTERVAL, Header};

use super::{Store, read_blob_value};
use crate::error::{Result, StoreError, catch_damage};
use crate::format;

const LINKED_PINS_BLOB: &str = "linked-pins";
const PIN_ANCESTOR_BLOB: &str = "pin-ancestor";
const PIN_CONFLICT_BLOB: &str = "pin-conflict";

/// This many anchors above the tip are recorded in advance, so that most appends write no record.
const MAX_RECORDED_ANCHOR_COUNT: usize = 256;

impl Store {
    /// Returns the newest block whose header was ever synced.
    pub(super) fn get_durable_tip(&self) -> Option<BlockPin> {
        self.inspect_superblock(|superblock| superblock.durable_tip)
    }

    /// Returns the pin of the directory. The genesis file can have another.
    pub fn get_pin(&self) -> Option<BlockPin> {
        self.inspect_superblock(|superblock| superblock.pin)
    }

    /// Replaces the pin and ends a halt, atomically and durably.
    pub fn set_pin(&self, pin: BlockPin) -> Result<()> {
        let is_held = self.get_halt() == Some(pin);
        self.update_superblock(|superblock| (superblock.pin, superblock.halt) = (Some(pin), None))?;
        self.mark_pins_linked(is_held.then_some(pin));
        self.link_stored_pins();
        self.record_linked_pins();
        Ok(())
    }

    /// Returns the held block at the conflict that has halted the directory.
    pub fn get_halt(&self) -> Option<BlockPin> {
        self.inspect_superblock(|superblock| superblock.halt)
    }

    /// Halts the directory durably, because a certified header conflicts with `held_block`.
    pub fn record_halt(&self, held_block: BlockPin) -> Result<()> {
        self.update_superblock(|superblock| superblock.halt = Some(held_block))
    }

    pub(super) fn iter_pins(&self) -> impl Iterator<Item = BlockPin> {
        self.genesis.get_declarations().pin.into_iter().chain(self.get_pin())
    }

    /// Returns the higher of the pin of the genesis file and that of the directory.
    pub fn get_highest_pin(&self) -> Option<BlockPin> {
        self.iter_pins().max_by_key(|pin| pin.height)
    }

    /// Returns the highest pin that is not known to be on one chain with the stored headers: it is above the tip, or its header
    /// is damaged and was never checked. Nothing that the store holds may be delivered or served until an append has linked it.
    pub fn find_unlinked_pin(&self) -> Option<BlockPin> {
        self.list_unlinked_pins().into_iter().max_by_key(|pin| pin.height)
    }

    /// Returns an unlinked pin at or below the tip. Until its header is restored, the tip may be on an abandoned branch.
    pub fn find_unchecked_pin(&self) -> Option<BlockPin> {
        self.list_unlinked_pins().into_iter().find(|pin| pin.height < self.get_next_height())
    }

    fn list_unlinked_pins(&self) -> Vec<BlockPin> {
        Vec::from_iter(self.iter_pins().filter(|pin| !self.hash_links.lock().linked_pins.contains(pin)))
    }

    /// Returns the unlinked pins above the tip if new headers up to `end_height` can have linked to no lower anchor.
    pub(super) fn list_pins_linked_by(&self, end_height: u64) -> Vec<BlockPin> {
        let (mut pins, next_height) = (self.list_unlinked_pins(), self.get_next_height());
        pins.retain(|pin| {
            (next_height + 1..=pin.height).contains(&end_height)
                && self
                    .iter_declared_blocks()
                    .all(|block| !(end_height - 1..pin.height).contains(&block.height))
        });
        pins
    }

    pub(super) fn mark_pins_linked(&self, pins: impl IntoIterator<Item = BlockPin>) {
        self.hash_links.lock().linked_pins.extend(pins);
    }

    /// Links the pins that equal an intact header or the durable tip. After a failed read, the next call tries again.
    pub(super) fn link_stored_pins(&self) {
        let is_held = |pin: &BlockPin| {
            self.get_durable_tip() == Some(*pin)
                || !self.get_damaged_header_heights().contains(&pin.height)
                    && self.read_block_id(pin.height).is_ok_and(|id| id == Some(pin.id))
        };
        self.mark_pins_linked(Vec::from_iter(self.list_unlinked_pins().into_iter().filter(is_held)));
    }

    pub(super) fn load_linked_pins(&self) -> Result<()> {
        let mut pins: Vec<BlockPin> = read_blob_value(&self.directory, LINKED_PINS_BLOB)?;
        pins.retain(|pin| self.is_below_durable_end(pin));
        let mut hash_links = self.hash_links.lock();
        (hash_links.linked_pins, hash_links.recorded_pins) = (pins.clone(), pins);
        Ok(())
    }

    fn get_tip(&self) -> Option<BlockPin> {
        let cursor = self.get_cursor();
        cursor.next_height.checked_sub(1).map(|height| BlockPin { height, id: cursor.parent_id })
    }

    /// Removes each record of pins whose bytes are proven wrong, since no later write may replace it.
    pub(super) fn remove_damaged_pin_records(&self) {
        for name in [LINKED_PINS_BLOB, PIN_ANCESTOR_BLOB, PIN_CONFLICT_BLOB] {
            if let Err(error) = self.node_state.scrub_blob(name) {
                tracing::warn!("{error}");
            }
        }
    }

    fn read_pin_ancestors(&self) -> Result<(Vec<BlockPin>, Vec<BlockPin>)> {
        read_blob_value(&self.directory, PIN_ANCESTOR_BLOB)
    }

    /// Links the pins that an earlier process found to descend from the present tip.
    pub(super) fn load_pin_ancestors(&self) -> Result<()> {
        let (ancestors, pins) = self.read_pin_ancestors()?;
        // A lost tip may be on another branch.
        if self.get_tip().is_some_and(|tip| ancestors.contains(&tip))
            && self.get_durable_tip().is_none_or(|tip| tip.height < self.get_next_height())
        {
            self.mark_pins_linked(pins);
        }
        Ok(())
    }

    /// Records the linked pins above the durable tip, so that a restart does not withhold the blocks below them.
    ///
    /// Call it before `new_headers` are written, which link `new_pins`. A crash can end the chain at any of their checkpoints.
    pub(super) fn record_pin_ancestors(&self, new_headers: &[Header], new_pins: &[BlockPin]) -> Result<()> {
        let _guard = self.pin_ancestor_lock.lock();
        let unlinked_pins = self.list_unlinked_pins();
        let pins = Vec::from_iter(self.iter_pins().filter(|pin| {
            !self.is_below_durable_end(pin) && (new_pins.contains(pin) || !unlinked_pins.contains(pin))
        }));
        if pins.is_empty() {
            return Ok(());
        }
        let checkpoints =
            new_headers.iter().filter(|header| header.height.is_multiple_of(CHECKPOINT_INTERVAL));
        let new_tips = (checkpoints.chain(new_headers.last()))
            .map(|header| BlockPin { height: header.height, id: header.id });
        let mut ancestors = Vec::from_iter(self.get_tip().into_iter().chain(new_tips));
        let (recorded_ancestors, recorded_pins) = self.read_pin_ancestors()?;
        if recorded_pins == pins && ancestors.iter().all(|block| recorded_ancestors.contains(block)) {
            return Ok(());
        }
        // The new record omits the blocks below the tip.
        self.headers.sync()?;
        let end_height = ancestors.last().map_or(0, |block| block.height + 1);
        ancestors.extend(self.list_proven_ancestors(end_height, MAX_RECORDED_ANCHOR_COUNT));
        self.write_blob(PIN_ANCESTOR_BLOB, &format::encode_value(&(ancestors, pins)))
    }

    /// Only the durable tip keeps the directory on the branch of a recorded pin.
    fn is_below_durable_end(&self, pin: &BlockPin) -> bool {
        self.get_durable_tip().is_some_and(|tip| pin.height <= tip.height)
    }

    /// Records the linked pins whose headers are durable. After a failed write, the next call tries again.
    pub(super) fn record_linked_pins(&self) {
        let (unlinked_pins, recorded_pins) =
            (self.list_unlinked_pins(), self.hash_links.lock().recorded_pins.clone());
        let is_durable = |pin: &BlockPin| {
            recorded_pins.contains(pin)
                || pin.height < self.get_next_height() && self.is_below_durable_end(pin)
        };
        let pins =
            Vec::from_iter(self.iter_pins().filter(|pin| !unlinked_pins.contains(pin) && is_durable(pin)));
        if self.directory.is_writable() && pins.iter().any(|pin| !recorded_pins.contains(pin)) {
            match self.write_blob(LINKED_PINS_BLOB, &format::encode_value(&pins)) {
                Ok(()) => self.hash_links.lock().recorded_pins = pins,
                Err(error) => tracing::debug!(%error, "cannot record the linked pins"),
            }
        }
    }

    /// Fails with [`StoreError::PinConflict`] if the store has another block at the height of a pin, or one that is
    /// recorded not to be its ancestor.
    pub fn check_pins(&self) -> Result<()> {
        self.iter_pins().try_for_each(|pin| self.check_pin(pin))?;
        let pins = self.list_unlinked_pins();
        if !pins.is_empty()
            && let Some((pin, held)) =
                read_blob_value::<Option<(BlockPin, BlockPin)>>(&self.directory, PIN_CONFLICT_BLOB)?
            && pins.contains(&pin)
            && catch_damage(self.read_known_blocks(held.height..held.height + 1))?
                .is_ok_and(|blocks| blocks.contains(&held))
        {
            return Err(self.describe_pin_conflict(pin, held));
        }
        Ok(())
    }

    /// Records that hash links lead from `pin` to another block than `held`, so that later commands need no peer to know it.
    /// With two unlinked pins, the links may come from either.
    pub(super) fn record_pin_conflict(&self, pin: BlockPin, held: BlockPin) {
        if self.directory.is_writable()
            && self.list_unlinked_pins().iter().all(|&other| other == pin)
            && let Err(error) = self.write_blob(PIN_CONFLICT_BLOB, &format::encode_value(&Some((pin, held))))
        {
            tracing::debug!(%error, "cannot record the conflict with the pin");
        }
    }

    /// Like [`check_pins`](Self::check_pins), for a `pin` that need not be stored.
    pub fn check_pin(&self, pin: BlockPin) -> Result<()> {
        let blocks = catch_damage(self.read_known_blocks(pin.height..pin.height.saturating_add(1)))?;
        let held = blocks.into_iter().flatten().find(|block| *block != pin);
        held.map_or(Ok(()), |held| Err(self.describe_pin_conflict(pin, held)))
    }

    pub(super) fn describe_pin_conflict(&self, pin: BlockPin, held: BlockPin) -> StoreError {
        StoreError::PinConflict { directory: self.directory.root.clone(), pin: pin.into(), held: held.into() }
    }
}
