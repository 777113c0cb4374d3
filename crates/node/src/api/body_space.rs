//! The disk space of request bodies. It is granted by the banker's algorithm, so partial bodies cannot deadlock, and
//! bodies whose declared lengths fit together never wait for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::budget::Budget;

const MAX_FILE_COUNT: u32 = 64;

pub(super) struct BodySpace {
    total_bytes: u64,
    /// One unit for each file. Its waiters include the bodies that wait for bytes.
    files: Budget,
    claims: Mutex<FxHashMap<u64, Claim>>,
    next_id: AtomicU64,
    claim_reduced: Notify,
}

#[derive(Clone, Copy)]
struct Claim {
    held_bytes: u64,
    max_bytes: u64,
}

/// The space of one body, until it is dropped.
pub(super) struct BodyReservation {
    space: Arc<BodySpace>,
    id: u64,
    max_bytes: u64,
    _file: OwnedSemaphorePermit,
}

impl BodySpace {
    pub(super) fn new(total_bytes: u64) -> Self {
        Self {
            total_bytes,
            files: Budget::new(MAX_FILE_COUNT.into(), MAX_FILE_COUNT),
            claims: Mutex::default(),
            next_id: AtomicU64::default(),
            claim_reduced: Notify::new(),
        }
    }

    /// Waits for a file, and returns an empty reservation that can grow to `max_bytes`, at most `total_bytes`.
    pub(super) async fn reserve_file(self: &Arc<Self>, max_bytes: u64) -> BodyReservation {
        let file = self.files.reserve_bytes(1).await;
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        BodyReservation { space: self.clone(), id, max_bytes, _file: file }
    }

    /// See [`Budget::wait_for_contention`].
    pub(super) async fn wait_for_contention(&self, min_hold_time: Duration) {
        self.files.wait_for_contention(min_hold_time).await;
    }

    /// Sets the claim of `id` and returns true, if all bodies can then still finish in some order.
    fn try_set_claim(&self, id: u64, claim: Claim) -> bool {
        let mut claims = self.claims.lock();
        let other_claims = claims.iter().filter(|entry| *entry.0 != id).map(|entry| *entry.1);
        let mut ordered_claims = Vec::from_iter(other_claims.chain([claim]));
        ordered_claims.sort_unstable_by_key(|claim| claim.max_bytes - claim.held_bytes);
        // Each body must fit whole beside the bytes that are held by those that finish after it.
        let mut later_bytes = 0;
        for claim in ordered_claims.iter().rev() {
            if claim.max_bytes > self.total_bytes - later_bytes {
                return false;
            }
            later_bytes += claim.held_bytes;
        }
        claims.insert(id, claim);
        true
    }
}

impl BodyReservation {
    /// Waits until the reservation covers `byte_count`, which is at most its `max_bytes`.
    pub(super) async fn reserve_bytes(&self, byte_count: u64) {
        let claim = Claim { held_bytes: byte_count, max_bytes: self.max_bytes };
        let mut waiter = None;
        loop {
            let claim_reduced = self.space.claim_reduced.notified();
            if self.space.try_set_claim(self.id, claim) {
                return;
            }
            waiter.get_or_insert_with(|| self.space.files.register_waiter());
            claim_reduced.await;
        }
    }

    /// Gives up the bytes that are not reserved yet, at the end of a body without a declared length.
    pub(super) fn release_unused_claim(&self) {
        self.space.claims.lock().entry(self.id).and_modify(|claim| claim.max_bytes = claim.held_bytes);
        self.space.claim_reduced.notify_waiters();
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.space.claims.lock().remove(&self.id);
        self.space.claim_reduced.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    fn reserve_files<const COUNT: usize>(lengths: [u64; COUNT]) -> [BodyReservation; COUNT] {
        let space = Arc::new(BodySpace::new(32));
        lengths.map(|max_bytes| space.reserve_file(max_bytes).now_or_never().unwrap())
    }

    fn is_granted(reservation: &BodyReservation, byte_count: u64) -> bool {
        reservation.reserve_bytes(byte_count).now_or_never().is_some()
    }

    #[test]
    fn bodies_whose_lengths_fit_together_never_wait() {
        let reservations = reserve_files([10, 10, 12]);
        for byte_count in 1..=12 {
            assert!(reservations.iter().all(|body| is_granted(body, byte_count.min(body.max_bytes))));
        }
    }

    #[test]
    fn grant_that_could_deadlock_waits_until_another_body_ends() {
        let [first, second, third] = reserve_files([16; 3]);
        assert!(is_granted(&first, 10) && is_granted(&second, 10) && is_granted(&third, 6));
        let mut grant = pin!(third.reserve_bytes(7));
        assert!(grant.as_mut().now_or_never().is_none());
        first.release_unused_claim();
        assert!(grant.now_or_never().is_some());

        let mut grant = pin!(third.reserve_bytes(13));
        assert!(grant.as_mut().now_or_never().is_none());
        drop(first);
        assert!(grant.now_or_never().is_some());
    }
}
