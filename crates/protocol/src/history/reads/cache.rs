//! The index of the executor's symbol cache, which evicts the least recently used symbol first.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::SymbolIndex;

use crate::wire::event::Actions;
use crate::wire::job::Job;
use crate::wire::read_job::{ReadJob, SymbolMap};

/// The memory that an open epoch's layout takes for each block, and for each symbol boundary.
const LAYOUT_BYTES_PER_BLOCK: u64 = 256;
const LAYOUT_BASE_BYTES: u64 = 16 << 10;

/// One symbol of one epoch.
pub(crate) type SymbolKey = (u64, SymbolIndex);

#[derive(Debug, Default)]
pub(super) struct SymbolCache {
    /// The open epochs; `None` until the executor has computed the layout.
    maps: BTreeMap<u64, Option<SymbolMap>>,
    /// The sequence number of each symbol's last use.
    symbols: BTreeMap<SymbolKey, u64>,
    use_order: BTreeMap<u64, SymbolKey>,
    next_sequence: u64,
    /// The symbols of jobs that have no outcome yet. A second job could outlast the symbol's eviction.
    pub(super) resolving: BTreeSet<SymbolKey>,
    byte_count: u64,
}

impl SymbolCache {
    pub(super) fn get_map(&self, epoch: u64) -> Option<&SymbolMap> {
        self.maps.get(&epoch)?.as_ref()
    }

    pub(super) fn contains(&self, key: SymbolKey) -> bool {
        self.symbols.contains_key(&key)
    }

    pub(super) fn open_epoch(&mut self, epoch: u64, actions: &mut Actions) {
        self.maps.entry(epoch).or_insert_with(|| {
            actions.run_job(Job::Read(ReadJob::Open(epoch)));
            None
        });
    }

    /// `map` is `None` if the epoch could not be opened.
    pub(super) fn handle_opened(&mut self, epoch: u64, map: Option<SymbolMap>) {
        match map {
            Some(map) => {
                self.byte_count += get_layout_bytes(&map);
                self.maps.insert(epoch, Some(map));
            }
            None => _ = self.maps.remove(&epoch),
        }
    }

    /// Adds a symbol of an open epoch, or marks it as the most recently used.
    pub(super) fn touch_symbol(&mut self, key: SymbolKey) {
        match self.symbols.insert(key, self.next_sequence) {
            Some(previous_sequence) => _ = self.use_order.remove(&previous_sequence),
            None => self.byte_count += self.get_symbol_bytes(key.0),
        }
        self.use_order.insert(self.next_sequence, key);
        self.next_sequence += 1;
    }

    pub(super) fn get_symbol_bytes(&self, epoch: u64) -> u64 {
        self.get_map(epoch).map_or(0, |map| map.symbol_bytes)
    }

    /// Evicts symbols that are not `pinned` until at most `limit_bytes` remain, if that is possible.
    pub(super) fn evict_symbols(
        &mut self,
        limit_bytes: u64,
        pinned: &BTreeSet<SymbolKey>,
        actions: &mut Actions,
    ) {
        while self.byte_count > limit_bytes
            && let Some((&sequence, &key)) = self.use_order.iter().find(|(_, key)| !pinned.contains(key))
        {
            self.use_order.remove(&sequence);
            self.symbols.remove(&key);
            self.byte_count -= self.get_symbol_bytes(key.0);
            actions.run_job(Job::Read(ReadJob::Evict { epoch: key.0, symbol: key.1 }));
        }
    }

    /// Closes the epochs that have no symbol, unless `is_needed`.
    pub(super) fn close_empty_epochs(&mut self, is_needed: impl Fn(u64) -> bool, actions: &mut Actions) {
        self.maps.retain(|&epoch, map| {
            let keys = (epoch, 0)..=(epoch, SymbolIndex::MAX);
            let is_empty = self.symbols.range(keys.clone()).next().is_none()
                && self.resolving.range(keys).next().is_none();
            let Some(map) = map.as_ref().filter(|_| is_empty && !is_needed(epoch)) else { return true };
            self.byte_count -= get_layout_bytes(map);
            actions.run_job(Job::Read(ReadJob::Close(epoch)));
            false
        });
    }
}

fn get_layout_bytes(map: &SymbolMap) -> u64 {
    LAYOUT_BASE_BYTES + LAYOUT_BYTES_PER_BLOCK * map.block_symbols.len() as u64
}
