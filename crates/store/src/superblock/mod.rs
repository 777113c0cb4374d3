//! The one small record from which, together with the chain, follows what a directory must hold.

mod copies;

use std::sync::Arc;

use cistern_ledger::BlockPin;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

pub(crate) use self::copies::Copies;
use crate::directory::Directory;
use crate::error::Result;

/// How the slice id was chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceStatus {
    /// The node keeps the id that it drew.
    #[default]
    Final,
    /// The operator chose the id.
    Assigned,
    /// The copy of the slice is unfinished, and the node may draw another id.
    Provisional,
}

/// The durable state of a node. The default value is that of a directory of which nothing is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// How the slice id was chosen.
    pub slice_status: SliceStatus,
    /// The number of slice ids that a join has drawn.
    pub slice_draw_count: u32,
    /// The newest header of any [`sync`](crate::Store::sync). A loss of headers does not lower it.
    pub durable_tip: Option<BlockPin>,
    /// The number of headers that the directory must hold. It exceeds `durable_tip` if the id of the last is unknown.
    pub required_header_count: u64,
    /// The block that the operator has chosen after a fork.
    pub pin: Option<BlockPin>,
    /// The held block at a certified conflict, until a pin resumes the node.
    pub halt: Option<BlockPin>,
    /// Whether the node is being retired.
    pub is_leaving: bool,
    /// The end of the gapless prefix of blocks that the directory held, raw or as its slice, when it was migrated.
    pub inherited_next_height: u64,
}

pub(crate) struct SuperblockStore {
    directory: Arc<Directory>,
    /// Never locked during I/O.
    current: RwLock<Superblock>,
    writer: Mutex<Writer>,
}

struct Writer {
    copies: Copies,
    /// Whether this process has written the current value, and nothing since.
    is_durable: bool,
}

impl SuperblockStore {
    /// Writes nothing: the first update makes `superblock` durable.
    pub fn new(directory: Arc<Directory>, copies: Copies, superblock: Superblock) -> Self {
        Self { directory, current: superblock.into(), writer: Writer { copies, is_durable: false }.into() }
    }

    pub fn inspect<T>(&self, inspect: impl FnOnce(&Superblock) -> T) -> T {
        inspect(&self.current.read())
    }

    /// Makes a change durable, and only then visible. A read-only store changes only its memory.
    pub fn update(&self, update: impl FnOnce(&mut Superblock)) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut superblock = self.inspect(Superblock::clone);
        update(&mut superblock);
        if self.directory.is_writable() && !(writer.is_durable && *self.current.read() == superblock) {
            writer.is_durable = false;
            writer.copies.write(&self.directory, &superblock)?;
            writer.is_durable = true;
        }
        *self.current.write() = superblock;
        Ok(())
    }

    /// Reads the copies, and writes all again if one is missing, damaged or out of date.
    pub fn repair_copies(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        if writer.copies.is_complete(&self.directory) {
            return Ok(());
        }
        writer.is_durable = false;
        drop(writer);
        self.update(|_| {})
    }
}
