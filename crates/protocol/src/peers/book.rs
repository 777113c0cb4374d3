//! The bounded, persistent address book.
//!
//! It is indexed by address, not by key: a dial reveals the true key at an address, so a record with a false
//! key cannot hide an honest node. Signatures are therefore checked lazily, only when a reported record is
//! about to be dialed or would replace another.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::SliceId;
use indexmap::IndexMap;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Random;
use super::bans::BanList;
use super::config::PeeringConfig;
use super::entry::{Entry, Source};
use super::scopes::AllowedScopes;
use super::tally::BookTally;
use crate::address::{Scope, Subnet, canonicalize_address};
use crate::wire::ids::PeerKey;
use crate::wire::peering_message::Query;
use crate::wire::record::{PeerRecord, RecordFilter};

const SAVED_FORMAT_VERSION: u8 = 1;

/// At most 170 bytes each, so the file and its replacement together stay under 1 MiB.
const MAX_SAVED_COUNT: usize = 2560;

/// Bounds the signature checks that one response can cause.
const MAX_REPLACEMENTS_PER_RESPONSE: usize = 16;

/// The stored form, encoded with `postcard`. Backoff state is not stored.
#[derive(Default, Serialize, Deserialize)]
struct SavedBook {
    version: u8,
    seed_scopes: BTreeSet<Scope>,
    entries: Vec<(SocketAddr, Source, Option<Arc<PeerRecord>>)>,
}

impl SavedBook {
    fn parse(saved: &[u8]) -> Option<Self> {
        postcard::from_bytes_exact::<Self>(saved).ok().filter(|saved| saved.version == SAVED_FORMAT_VERSION)
    }
}

/// Returns whether `address_book` is a valid stored book whose node has never completed a handshake with a seed.
pub fn is_seedless_book(address_book: &[u8]) -> bool {
    SavedBook::parse(address_book).is_some_and(|saved| saved.seed_scopes.is_empty())
}

#[derive(Debug)]
pub(super) struct AddressBook {
    /// Contiguous, since each query scans it. Its order does not depend on its random hasher.
    entries: IndexMap<SocketAddr, Entry>,
    /// That of the allowed addresses.
    tally: BookTally,
    verify_record: fn(&PeerRecord) -> bool,
    seeds: BTreeSet<SocketAddr>,
    scopes: AllowedScopes,
    /// The length after the limits were last enforced.
    pub pruned_length: usize,
    /// A higher sequence number is future-dated, and ranks below the others: its signer's clock may have been fast.
    pub max_current_sequence: u64,
    /// Whether the stored form is out of date.
    pub is_dirty: bool,
}

impl AddressBook {
    /// `saved` is the result of [`Self::encode`]; anything else gives an empty book.
    pub(super) fn load(saved: &[u8], config: &PeeringConfig) -> Self {
        let saved = SavedBook::parse(saved).unwrap_or_default();
        let entries = saved.entries.into_iter().take(config.max_address_count).enumerate();
        let entries: IndexMap<_, _> = entries
            .map(|(index, (address, source, record))| {
                let mut entry = Entry::new(record, source);
                entry.response_index = index as u16;
                (address, entry)
            })
            .collect();
        let mut book = Self {
            pruned_length: entries.len(),
            tally: BookTally::default(),
            scopes: AllowedScopes::new(config, &saved.seed_scopes, collect_reached_scopes(entries.iter())),
            entries,
            verify_record: config.verify_record,
            seeds: BTreeSet::new(),
            max_current_sequence: u64::MAX,
            is_dirty: false,
        };
        book.tally = book.compute_tally();
        book
    }

    pub(super) fn encode(&self, random: &mut Random) -> Vec<u8> {
        // The stored form cannot say that a peer is leaving, and a drain would wait for it after a restart.
        let mut entries = Vec::from_iter(self.iter().filter(|(address, entry)| {
            entry.ban_count == 0
                && entry.source != Source::Seed
                && (!entry.is_leaving() || self.seeds.contains(address))
        }));
        entries.sort_by_cached_key(|(_, entry)| {
            (entry.source != Source::Reached, entry.failure_count, entry.draw_rank(random))
        });
        let entries = entries.into_iter().take(MAX_SAVED_COUNT);
        let saved = SavedBook {
            version: SAVED_FORMAT_VERSION,
            seed_scopes: self.scopes.confirmed.clone(),
            entries: entries.map(|(address, entry)| (address, entry.source, entry.record.clone())).collect(),
        };
        postcard::to_vec(&saved).expect("these fields always serialize")
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (SocketAddr, &Entry)> {
        self.entries.iter().map(|(address, entry)| (*address, entry))
    }

    pub(super) fn get(&self, address: SocketAddr) -> Option<&Entry> {
        self.entries.get(&address)
    }

    /// Returns every `step`th entry from `offset` on.
    pub(super) fn iter_sample(
        &self,
        offset: usize,
        step: usize,
    ) -> impl Iterator<Item = (SocketAddr, &Entry)> {
        let indices = (offset..self.len()).step_by(step);
        indices.filter_map(|index| self.entries.get_index(index)).map(|(address, entry)| (*address, entry))
    }

    /// Returns `None` if the book lacks `address`.
    pub(super) fn update_entry<T>(
        &mut self,
        address: SocketAddr,
        update: impl FnOnce(&mut Entry) -> T,
    ) -> Option<T> {
        let change = i32::from(self.is_allowed(address));
        let entry = self.entries.get_mut(&address)?;
        self.tally.count_entry(entry, -change);
        let result = update(entry);
        self.tally.count_entry(entry, change);
        Some(result)
    }

    /// The book must lack `address`.
    fn insert_entry(&mut self, address: SocketAddr, entry: Entry) {
        self.tally.count_entry(&entry, self.is_allowed(address).into());
        self.entries.insert(address, entry);
    }

    pub(super) fn remove_entry(&mut self, address: SocketAddr) {
        if let Some(entry) = self.entries.swap_remove(&address) {
            self.tally.count_entry(&entry, -i32::from(self.is_allowed(address)));
        }
    }

    pub(super) fn get_tally(&self) -> &BookTally {
        &self.tally
    }

    pub(super) fn compute_tally(&self) -> BookTally {
        let mut tally = BookTally::default();
        self.iter().for_each(|(address, entry)| tally.count_entry(entry, self.is_allowed(address).into()));
        tally
    }

    pub(super) fn get_seeds(&self) -> &BTreeSet<SocketAddr> {
        &self.seeds
    }

    pub(super) fn set_seeds(&mut self, seeds: BTreeSet<SocketAddr>) {
        self.entries.retain(|address, entry| entry.source != Source::Seed || seeds.contains(address));
        for &address in &seeds {
            let entry = self.entries.entry(address).or_insert_with(|| Entry::new(None, Source::Seed));
            if entry.source.is_gossip() {
                *entry = Entry::new(None, Source::Seed);
            }
        }
        self.seeds = seeds;
        self.confirm_seed_scopes();
    }

    /// Whether the latest dial to some current seed completed a handshake.
    pub(super) fn has_reached_seed(&self) -> bool {
        self.iter_seed_entries().any(|(_, entry)| entry.source == Source::Reached && entry.failure_count == 0)
    }

    fn iter_seed_entries(&self) -> impl Iterator<Item = (&SocketAddr, &Entry)> {
        self.seeds.iter().filter_map(|address| self.entries.get_key_value(address))
    }

    fn confirm_seed_scopes(&mut self) {
        self.is_dirty |= self.scopes.confirm_scopes(collect_reached_scopes(self.iter_seed_entries()));
        self.tally = self.compute_tally();
    }

    /// Notes that a compatible peer connected from `address`.
    pub(super) fn note_inbound_peer(&mut self, address: SocketAddr) {
        if Scope::from_ip(address.ip()).is_some_and(|scope| self.scopes.fallback.insert(scope)) {
            self.tally = self.compute_tally();
        }
    }

    /// Whether the operator's seeds or settings permit a dial to `address`.
    pub(super) fn is_allowed(&self, address: SocketAddr) -> bool {
        let is_in_scope = Scope::from_ip(address.ip()).is_some_and(|scope| self.scopes.contains(scope));
        (is_in_scope && address.port() != 0) || self.seeds.contains(&address)
    }

    /// Whether this node has itself dialed `key` at `address`.
    pub(super) fn has_reached(&self, address: SocketAddr, key: PeerKey) -> bool {
        self.get(address).is_some_and(|entry| {
            entry.source == Source::Reached && entry.record.as_ref().is_some_and(|record| record.key == key)
        })
    }

    pub(super) fn has_reached_slice(&self, slice: SliceId) -> bool {
        let reached = self.entries.values().filter(|entry| entry.source == Source::Reached);
        reached
            .filter(|entry| entry.failure_count == 0 && entry.ban_count == 0)
            .any(|entry| entry.record.as_ref().is_some_and(|record| record.slice == slice))
    }

    /// Records a connection to the owner of `address`, who supplied `record`. `source` is not gossip.
    pub(super) fn insert_confirmed(
        &mut self,
        address: SocketAddr,
        record: Option<&PeerRecord>,
        source: Source,
    ) {
        let record = record.filter(|record| record.address == address);
        let is_reached = record.is_some_and(|record| self.has_reached(address, record.key));
        let source = if is_reached { Source::Reached } else { source };
        if !self.entries.contains_key(&address) {
            self.insert_entry(address, Entry::new(None, Source::Inbound));
        }
        let has_changed = self.update_entry(address, |entry| {
            let has_changed = entry.source != source || entry.record.as_deref() != record;
            entry.last_holdings.take_if(|_| entry.record.as_deref() != record);
            (entry.record, entry.source) = (record.cloned().map(Arc::new), source);
            (entry.is_authentic, entry.is_attempted, entry.failure_count) = (true, true, 0);
            has_changed
        });
        self.is_dirty |= has_changed == Some(true);
        if self.seeds.contains(&address) {
            self.confirm_seed_scopes();
        }
    }

    /// Adds the records that a peer in `reporter` sent. Call [`Self::enforce_limits`] afterwards.
    pub(super) fn insert_reported(
        &mut self,
        records: impl IntoIterator<Item = impl Into<Arc<PeerRecord>>>,
        reporter: Subnet,
    ) {
        let mut replacement_count = 0;
        for (index, record) in records.into_iter().map(Into::into).enumerate() {
            let address = record.address;
            if !self.is_allowed(address) || address != canonicalize_address(address) {
                continue;
            }
            match self.entries.get(&address) {
                None => {
                    let mut entry = Entry::new(Some(record), Source::Gossip(reporter));
                    entry.response_index = index as u16;
                    self.insert_entry(address, entry);
                    self.is_dirty = true;
                }
                Some(entry)
                    if replacement_count < MAX_REPLACEMENTS_PER_RESPONSE
                        && is_replacement(entry, &record, self.max_current_sequence) =>
                {
                    replacement_count += 1;
                    if (self.verify_record)(&record) {
                        self.update_entry(address, |entry| {
                            // A newer record of the same key shows that its owner has restarted.
                            if entry
                                .record
                                .as_ref()
                                .is_some_and(|old| old.key == record.key && entry.is_authentic)
                            {
                                entry.failure_count = 0;
                            }
                            (entry.record, entry.last_holdings) = (Some(record), None);
                            entry.is_authentic = true;
                        });
                    }
                }
                Some(_) => {}
            }
        }
    }

    /// Lets a claimant of a searched slice replace a reported record of another slice at its address.
    ///
    /// Anyone can sign a record for any address, and only a dial shows which key is there. A made-up record would else
    /// keep the search from that dial.
    pub(super) fn replace_untried_record(&mut self, record: &Arc<PeerRecord>) {
        if let Some(entry) = self.entries.get(&record.address)
            && entry.source.is_gossip()
            && !entry.is_attempted
            && entry.record.as_ref().is_some_and(|old| old.key != record.key && old.slice != record.slice)
            && (self.verify_record)(record)
        {
            self.update_entry(record.address, |entry| {
                (entry.record, entry.is_authentic) = (Some(record.clone()), true)
            });
        }
    }

    /// Checks the record at `address` unless that was done, and removes it if it is forged.
    pub(super) fn authenticate(&mut self, address: SocketAddr) -> bool {
        let Some(entry) = self.entries.get_mut(&address) else { return false };
        entry.is_authentic = entry.is_authentic || entry.record.as_deref().is_some_and(self.verify_record);
        let is_authentic = entry.is_authentic;
        if !is_authentic {
            self.remove_entry(address);
        }
        is_authentic
    }

    /// Resets expired ban counts. An entry that still has a banned key is removed, so that it is not gossiped.
    pub(super) fn expire_bans(&mut self, now: Duration, bans: &BanList) {
        self.entries.retain(|address, entry| {
            if !entry.has_expired_ban(now) {
                return true;
            }
            (entry.ban_count, self.is_dirty) = (0, true);
            entry.record.take_if(|record| bans.contains(record.key)).is_none() || self.seeds.contains(address)
        });
        self.tally = self.compute_tally();
    }

    pub(super) fn build_filter(&self, random: &mut Random) -> RecordFilter {
        let mut filter = RecordFilter::new(random.next_u64(), self.len());
        self.entries
            .values()
            .filter_map(|entry| entry.record.as_ref())
            .for_each(|record| filter.insert(record));
        filter
    }

    /// Answers `query` for the peer with `key`, omitting addresses of a narrower scope than the peer's.
    ///
    /// An address that only its owner has named is withheld until a dial-back has reached it, so those of undialable
    /// nodes never spread. So is that of a leaving peer. Reported ones fill at most half of a response. A query for a slice gets all kinds.
    pub(super) fn select_records(
        &self,
        query: &Query,
        key: PeerKey,
        scope: Option<Scope>,
        random: &mut Random,
    ) -> Vec<Arc<PeerRecord>> {
        let usable = self.entries.values().filter(|entry| entry.failure_count == 0 && entry.ban_count == 0);
        let mut selected: Vec<_> = usable
            .filter_map(|entry| Some((entry, entry.record.as_ref()?)))
            .filter(|(_, record)| record.key != key && Scope::from_ip(record.address.ip()) >= scope)
            .filter(|(entry, record)| match query.slice {
                Some(slice) => slice == record.slice,
                None => {
                    !entry.is_leaving()
                        && (entry.source != Source::Inbound || !self.is_allowed(record.address))
                }
            })
            .filter(|(_, record)| !query.known.contains(record))
            .map(|(entry, record)| (entry.source != Source::Reached, entry.draw_rank(random), record))
            .collect();
        selected.sort_unstable_by_key(|&(is_unconfirmed, rank, _)| (is_unconfirmed, rank));
        let max_count = usize::from(query.max_count);
        let unconfirmed_count = if query.slice.is_some() { max_count } else { max_count.div_ceil(2) };
        selected.truncate(max_count.min(selected.partition_point(|item| !item.0) + unconfirmed_count));
        selected.into_iter().map(|(.., record)| record.clone()).collect()
    }
}

fn collect_reached_scopes<'a>(entries: impl Iterator<Item = (&'a SocketAddr, &'a Entry)>) -> BTreeSet<Scope> {
    let reached = entries.filter(|(_, entry)| entry.source == Source::Reached);
    reached.filter_map(|(address, _)| Scope::from_ip(address.ip())).collect()
}

/// Whether `record` should replace that of `entry`, provided that its signature is valid.
fn is_replacement(entry: &Entry, record: &PeerRecord, max_current_sequence: u64) -> bool {
    let get_rank = |record: &PeerRecord| (record.sequence <= max_current_sequence, record.sequence);
    match &entry.record {
        Some(old) if **old == *record => false,
        Some(_) if !entry.is_authentic => true,
        Some(old) => old.key == record.key && get_rank(old) < get_rank(record),
        None => false,
    }
}
