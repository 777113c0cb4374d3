//! Derives the halt and the pin from the files of fork evidence, if the superblock lacks them: it was lost, or an earlier
//! release wrote the directory.

use std::io;

use cistern_ledger::{BlockPin, HeightOffset};

use super::Store;
use crate::error::{Result, map_io_error};
use crate::file_system::OpenMode;

/// The evidence of a halt, in the root of a data directory. It gets a numeric extension when the halt ends.
pub const FORK_EVIDENCE_FILE_NAME: &str = "fork-evidence";
/// Exceeds the length of a [`cistern_ledger::ChainError::Conflict`] message, which is the first line.
const MAX_LINE_BYTES: u64 = 256;

impl Store {
    pub(super) fn adopt_fork_evidence(&self) -> Result<()> {
        let (root, mut names) = (&self.directory.root, Vec::new());
        (self.directory.file_system.list_directory(root, &mut |name, _| names.push(name.to_owned())))
            .map_err(map_io_error("list", root))?;
        let (mut halt, mut pins) = (None, Vec::new());
        for name in names {
            let read_block = || self.read_held_block(&name).map_err(map_io_error("read", &root.join(&name)));
            match name.split_once('.') {
                None if name == FORK_EVIDENCE_FILE_NAME => halt = read_block()?,
                Some((FORK_EVIDENCE_FILE_NAME, time)) if time.parse::<u64>().is_ok() => {
                    pins.extend(read_block()?)
                }
                _ => {}
            }
        }
        // An earlier release may have lost the held chain since, and followed another.
        let is_held = |block: &BlockPin| self.check_pin(*block).is_ok();
        let pin = self.get_pin().or_else(|| pins.into_iter().filter(is_held).max_by_key(|pin| pin.height));
        let halt = self.get_halt().or(halt.filter(is_held));
        if (pin, halt) == (self.get_pin(), self.get_halt()) {
            return Ok(());
        }
        self.update_superblock(|superblock| (superblock.pin, superblock.halt) = (pin, halt))
    }

    /// Returns `None` if a full disk has left the file without text.
    fn read_held_block(&self, name: &str) -> io::Result<Option<BlockPin>> {
        let file = self.directory.file_system.open_file(&self.directory.root.join(name), OpenMode::Read)?;
        let mut bytes = vec![0; file.get_length()?.min(MAX_LINE_BYTES) as usize];
        file.read_bytes(0, &mut bytes)?;
        Ok(parse_held_block(
            &String::from_utf8_lossy(&bytes),
            HeightOffset::from_ledger(&*self.genesis.ledger),
        ))
    }
}

/// Parses "conflicting certified headers at height HEIGHT: held ID, received ID", or the same with "chain height #HEIGHT".
fn parse_held_block(text: &str, offset: HeightOffset) -> Option<BlockPin> {
    let (offset, suffix) = match text.split_once(" at chain height #") {
        Some((_, suffix)) => (offset, suffix),
        None => (HeightOffset(0), text.split_once(" at height ")?.1),
    };
    let (height, ids) = suffix.split_once(": held ")?;
    let block: BlockPin = format!("{height}:{}", ids.split_once(',')?.0).parse().ok()?;
    Some(BlockPin { height: offset.to_height(block.height).ok()?, ..block })
}
