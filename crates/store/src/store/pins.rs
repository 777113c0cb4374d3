//! The pin and the halt of a directory, which its superblock records.

use cistern_ledger::BlockPin;

use super::Store;
use crate::error::{Result, StoreError, catch_damage};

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
        self.update_superblock(|superblock| (superblock.pin, superblock.halt) = (Some(pin), None))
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

    /// Fails with [`StoreError::PinConflict`] if the store has another block at the height of a pin.
    pub fn check_pins(&self) -> Result<()> {
        self.iter_pins().try_for_each(|pin| self.check_pin(pin))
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
