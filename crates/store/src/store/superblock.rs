//! The calls of [`Store`] for its superblock.

use cistern_ledger::{BlockPin, ChainCursor};

use super::Store;
use crate::error::Result;
use crate::superblock::Superblock;

impl Store {
    /// Returns whether a slice may come from `import`. Earlier releases did not record that.
    pub fn may_have_imported(&self) -> bool {
        self.inspect_superblock(|superblock| superblock.has_imported || superblock.inherited_next_height > 0)
    }

    /// Passes the superblock to `inspect`, which must not call the store. It uses only memory.
    pub fn inspect_superblock<T>(&self, inspect: impl FnOnce(&Superblock) -> T) -> T {
        self.superblock.inspect(inspect)
    }

    /// Applies `update` atomically and durably. It needs no free space, except on a copy-on-write file system.
    pub fn update_superblock(&self, update: impl FnOnce(&mut Superblock)) -> Result<()> {
        self.directory.check_writable()?;
        self.superblock.update(update)
    }
}

impl Superblock {
    /// `cursor` follows a durable header.
    pub(super) fn advance_tip(&mut self, cursor: &ChainCursor) {
        if cursor.next_height > self.durable_tip.map_or(0, |tip| tip.height) {
            self.durable_tip = Some(BlockPin { height: cursor.next_height - 1, id: cursor.parent_id });
        }
        self.required_header_count = self.required_header_count.max(cursor.next_height);
    }
}
