//! Decides when an archive reads an epoch, and which slices it encodes in that *pass*. See `journal/archive.md`.
//!
//! A pass reads 85 times as many bytes as one slice has, so it also encodes the slices of all clients that are about to
//! reach its epoch. Client groups take turns to choose the epoch, and each must download to earn further turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cistern_code::{SLICE_DROPLET_COUNT, SliceId};

use crate::address::ClientGroup;
use crate::wire::manifest_job::CopyId;

/// The debt that a pass adds to the group that chose its epoch. Debt falls in real time.
const PASS_DEBT: Duration = Duration::from_secs(10);
/// Each droplet repays this much. A third of a slice repays a pass, since other holders may supply the rest.
const DROPLET_CREDIT: Duration = Duration::from_millis(2500);
/// A group with more debt gets no turn. A new client needs three passes: two open copies and one epoch of read-ahead.
const MAX_DEBT: Duration = Duration::from_secs(20);
const MAX_PENDING_COUNT: usize = 3;
/// How long a slice waits for its clients, and a client counts as active. It exceeds their longest backoff.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A pass serves the clients that are at most this many epochs before it, if memory allows.
const MAX_DISTANCE: usize = 64;

struct Client {
    /// The copy that it opened last.
    position: CopyId,
    /// The slices that it needs and that are not encoded, most urgent first.
    pending: VecDeque<CopyId>,
    requested_at: Duration,
    /// When it last had a turn, or arrived.
    turn_at: Duration,
    debt_ends_at: Duration,
}

pub(super) struct CachedSlice<Payload> {
    payload: Payload,
    /// The droplets that its clients have yet to download.
    unsent_count: u32,
    encoded_at: Duration,
}

impl<Payload> CachedSlice<Payload> {
    fn is_awaited(&self, now: Duration) -> bool {
        self.unsent_count > 0 && now < self.encoded_at + IDLE_TIMEOUT
    }
}

/// One read of an epoch.
#[derive(Debug)]
pub struct Pass {
    /// The epoch's index.
    pub epoch: u64,
    /// The slices to encode, each with its number of clients.
    pub client_counts: BTreeMap<SliceId, u32>,
}

/// The clients of an archive, and the encoded slices that wait for them. It has no I/O and no clock.
pub struct PassSchedule<Payload> {
    clients: BTreeMap<ClientGroup, Client>,
    pub(super) slices: BTreeMap<CopyId, CachedSlice<Payload>>,
    max_slice_count: usize,
    max_pass_slice_count: usize,
}

impl<Payload: Clone> PassSchedule<Payload> {
    /// Memory holds `max_slice_count` slices, of which one pass encodes at most `max_pass_slice_count`.
    pub fn new(max_slice_count: usize, max_pass_slice_count: usize) -> Self {
        Self { clients: BTreeMap::new(), slices: BTreeMap::new(), max_slice_count, max_pass_slice_count }
    }

    /// Takes a request for the droplet hashes of `id`, which opens a copy. `next_epoch` is read ahead.
    pub fn request_hashes(
        &mut self,
        now: Duration,
        group: ClientGroup,
        id: CopyId,
        next_epoch: u64,
    ) -> Option<Payload> {
        self.record_need(now, group, id).position = id;
        self.record_need(now, group, CopyId { epoch: next_epoch, ..id });
        Some(self.slices.get(&id)?.payload.clone())
    }

    /// Takes a request for one droplet of `id`.
    pub fn request_droplet(&mut self, now: Duration, group: ClientGroup, id: CopyId) -> Option<Payload> {
        self.record_need(now, group, id);
        let (slice, client) = (self.slices.get_mut(&id)?, self.clients.get_mut(&group)?);
        slice.unsent_count = slice.unsent_count.saturating_sub(1);
        client.debt_ends_at = client.debt_ends_at.saturating_sub(DROPLET_CREDIT);
        Some(slice.payload.clone())
    }

    fn record_need(&mut self, now: Duration, group: ClientGroup, id: CopyId) -> &mut Client {
        let client = self.clients.entry(group).or_insert(Client {
            position: id,
            pending: VecDeque::new(),
            requested_at: now,
            turn_at: now,
            debt_ends_at: now,
        });
        client.requested_at = now;
        if !self.slices.contains_key(&id)
            && !client.pending.contains(&id)
            && client.pending.len() < MAX_PENDING_COUNT
        {
            client.pending.push_back(id);
        }
        client
    }

    /// Returns the next pass, and frees its memory. It must end in [`finish_pass`](Self::finish_pass) before the next call.
    pub fn start_pass(&mut self, now: Duration) -> Option<Pass> {
        self.clients.retain(|_, client| now < client.debt_ends_at.max(client.requested_at + IDLE_TIMEOUT));
        let (&group, first) = (self.clients.iter())
            .filter(|(_, client)| !client.pending.is_empty() && client.debt_ends_at <= now + MAX_DEBT)
            .min_by_key(|(_, client)| client.turn_at)?;
        let (epoch, slices) = (first.pending[0].epoch, self.list_near_slices(group, first.pending[0]));
        let awaited_count = self.slices.values().filter(|slice| slice.is_awaited(now)).count();
        let free_count = self.max_slice_count - awaited_count;
        // While the uplink is the limit, a pass for each slice that becomes free would only add reads.
        if free_count < slices.len().min(self.max_pass_slice_count).min(self.max_slice_count.div_ceil(2)) {
            return None;
        }
        let mut client_counts = BTreeMap::new();
        for slice in slices.into_iter().take(free_count.min(self.max_pass_slice_count)) {
            *client_counts.entry(slice).or_default() += 1;
        }
        self.evict_slices(
            now,
            (self.slices.len() + client_counts.len()).saturating_sub(self.max_slice_count),
        );
        let client = self.clients.get_mut(&group)?;
        (client.turn_at, client.debt_ends_at) = (now, client.debt_ends_at.max(now) + PASS_DEBT);
        Some(Pass { epoch, client_counts })
    }

    /// Returns the slice of `id`, and then that of each other group which will need its epoch, nearest first.
    fn list_near_slices(&self, first_group: ClientGroup, id: CopyId) -> Vec<SliceId> {
        let max_distance = (self.max_slice_count / self.clients.len()).clamp(1, MAX_DISTANCE) as u64;
        let others = self.clients.iter().filter(|(group, _)| **group != first_group);
        let mut near = Vec::from_iter(others.filter_map(|(_, client)| {
            let (distance, slice) = match client.pending.iter().find(|pending| pending.epoch == id.epoch) {
                Some(pending) => (0, pending.slice),
                None => (id.epoch.checked_sub(client.position.epoch + 1)? + 1, client.position.slice),
            };
            let is_needed = distance <= max_distance && !self.slices.contains_key(&CopyId { slice, ..id });
            is_needed.then_some((distance, client.turn_at, slice))
        }));
        near.sort_unstable();
        std::iter::once(id.slice).chain(near.into_iter().map(|(.., slice)| slice)).collect()
    }

    fn evict_slices(&mut self, now: Duration, count: usize) {
        let mut ranked = Vec::from_iter(
            (self.slices.iter())
                .map(|(&id, slice)| (slice.is_awaited(now), slice.unsent_count > 0, slice.encoded_at, id)),
        );
        ranked.sort_unstable();
        ranked.iter().take(count).for_each(|(.., id)| _ = self.slices.remove(id));
    }

    /// Takes the slices of `pass` in the order of their ids. A failed pass has none.
    pub fn finish_pass(&mut self, now: Duration, pass: &Pass, payloads: Vec<Payload>) {
        for client in self.clients.values_mut() {
            client.pending.retain(|id| id.epoch != pass.epoch || !pass.client_counts.contains_key(&id.slice));
        }
        for ((&slice, client_count), payload) in pass.client_counts.iter().zip(payloads) {
            let cached =
                CachedSlice { payload, unsent_count: client_count * SLICE_DROPLET_COUNT, encoded_at: now };
            self.slices.insert(CopyId { epoch: pass.epoch, slice }, cached);
        }
    }
}
