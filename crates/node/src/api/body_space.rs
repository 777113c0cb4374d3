//! The disk space of request bodies. It is granted by the banker's algorithm, so partial bodies cannot deadlock, and
//! bodies whose declared lengths fit together never wait for it.
//!
//! The body of a slow client is preemptible: it claims only the bytes that it holds, and is refused once the space is
//! full. So no body is refused while all that have arrived fit together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};

use crate::budget::Budget;
use crate::running_time::sleep_running_time;

const MAX_FILE_COUNT: u32 = 64;
/// A client that keeps this rate is not slow, however long its body takes. The free space always covers the remainder of
/// one body, so another body waits for such a client for at most its own length at this rate.
const MIN_CLIENT_BYTES_PER_S: f64 = 1e6;

pub(super) struct BodySpace {
    total_bytes: u64,
    /// One unit for each file. Its waiters include the bodies that wait because the space is full.
    files: Budget,
    claims: Mutex<FxHashMap<u64, Claim>>,
    next_id: AtomicU64,
    /// Notified when a claim is reduced, and when a body starts to wait for a full space.
    state_changed: Notify,
    /// Has a receiver for each body without a declared length that waits for space.
    chunked_waiters: watch::Sender<()>,
}

#[derive(Clone, Copy)]
struct Claim {
    held_bytes: u64,
    max_bytes: u64,
}

#[derive(PartialEq, Eq)]
enum Denial {
    /// The bytes do not fit beside those that are held.
    Full,
    /// They fit, but the bodies could then deadlock.
    Unsafe,
}

/// The space of one body, until it is dropped.
pub(super) struct BodyReservation {
    space: Arc<BodySpace>,
    id: u64,
    max_bytes: u64,
    is_preemptible: AtomicBool,
    _file: OwnedSemaphorePermit,
}

impl BodySpace {
    pub(super) fn new(total_bytes: u64) -> Self {
        Self {
            total_bytes,
            files: Budget::new(MAX_FILE_COUNT.into(), MAX_FILE_COUNT),
            claims: Mutex::default(),
            next_id: AtomicU64::default(),
            state_changed: Notify::new(),
            chunked_waiters: watch::Sender::new(()),
        }
    }

    /// Waits for a file, and returns an empty reservation that can grow to `max_bytes`, at most `total_bytes`.
    pub(super) async fn reserve_file(self: &Arc<Self>, max_bytes: u64) -> BodyReservation {
        let file = self.files.reserve_bytes(1).await;
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        BodyReservation {
            space: self.clone(),
            id,
            max_bytes,
            is_preemptible: AtomicBool::default(),
            _file: file,
        }
    }

    /// Counts the caller as a waiting body without a declared length, until the result is dropped.
    pub(super) fn register_chunked_waiter(&self) -> watch::Receiver<()> {
        self.chunked_waiters.subscribe()
    }

    /// Returns what remains of a client's `lag`, the time spent waiting for it, after it has sent `byte_count` bytes.
    /// Bytes do not count while all files are in use, since the wait for a file would have no bound. Nor do they while a
    /// body without a declared length waits: it claims the whole limit, and would wait for another body's end.
    pub(super) fn compute_client_lag(&self, lag: Duration, byte_count: usize) -> Duration {
        if self.files.is_exhausted() || self.chunked_waiters.receiver_count() > 0 {
            return lag;
        }
        lag.saturating_sub(Duration::from_secs_f64(byte_count as f64 / MIN_CLIENT_BYTES_PER_S))
    }

    /// Sets the claim of `id`, if all bodies can then still finish in some order.
    fn try_set_claim(&self, id: u64, claim: Claim) -> Result<(), Denial> {
        let mut claims = self.claims.lock();
        let other_claims = claims.iter().filter(|entry| *entry.0 != id).map(|entry| *entry.1);
        let mut ordered_claims = Vec::from_iter(other_claims.chain([claim]));
        if ordered_claims.iter().map(|claim| claim.held_bytes).sum::<u64>() > self.total_bytes {
            return Err(Denial::Full);
        }
        ordered_claims.sort_unstable_by_key(|claim| claim.max_bytes - claim.held_bytes);
        // Each body must fit whole beside the bytes that are held by those that finish after it.
        let mut later_bytes = 0;
        for claim in ordered_claims.iter().rev() {
            if claim.max_bytes > self.total_bytes - later_bytes {
                return Err(Denial::Unsafe);
            }
            later_bytes += claim.held_bytes;
        }
        claims.insert(id, claim);
        Ok(())
    }
}

impl BodyReservation {
    /// Waits until the reservation covers `byte_count`, which is at most its `max_bytes`. Returns false if it is
    /// preemptible, the space is full, and another body waits too.
    pub(super) async fn reserve_bytes(&self, byte_count: u64) -> bool {
        let (space, is_preemptible) = (&self.space, self.is_preemptible.load(Ordering::Relaxed));
        let max_bytes = if is_preemptible { byte_count } else { self.max_bytes };
        let mut waiter = None;
        loop {
            let state_changed = space.state_changed.notified();
            let Err(denial) = space.try_set_claim(self.id, Claim { held_bytes: byte_count, max_bytes })
            else {
                return true;
            };
            if denial == Denial::Unsafe {
                waiter = None;
            } else if is_preemptible && space.files.count_waiters() > usize::from(waiter.is_some()) {
                return false;
            } else if waiter.is_none() {
                waiter = Some(space.files.register_waiter());
                space.state_changed.notify_waiters();
            }
            state_changed.await;
        }
    }

    /// Makes the body preemptible after `min_hold_time`, and returns once another body needs its space.
    pub(super) async fn wait_for_preemption(&self, min_hold_time: Duration) {
        if !min_hold_time.is_zero() {
            sleep_running_time(min_hold_time).await;
        }
        if !self.is_preemptible.swap(true, Ordering::Relaxed) {
            self.release_unused_claim();
        }
        self.space.files.wait_for_contention(Duration::ZERO).await;
    }

    /// Gives up the bytes that are not reserved yet, at the end of a body without a declared length.
    pub(super) fn release_unused_claim(&self) {
        self.space.claims.lock().entry(self.id).and_modify(|claim| claim.max_bytes = claim.held_bytes);
        self.space.state_changed.notify_waiters();
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.space.claims.lock().remove(&self.id);
        self.space.state_changed.notify_waiters();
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
        reservation.reserve_bytes(byte_count).now_or_never() == Some(true)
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

    /// Returns the lag after 10 s in which a client sends `bytes_per_s`, beside `FILE_COUNT` open files.
    fn measure_lag_s<const FILE_COUNT: usize>(bytes_per_s: usize) -> u64 {
        let space = &reserve_files([1; FILE_COUNT])[0].space;
        let read_buffer = |lag, _| space.compute_client_lag(lag + Duration::from_secs(1), bytes_per_s);
        (0..10).fold(Duration::ZERO, read_buffer).as_secs()
    }

    #[test]
    fn client_lags_only_below_the_minimum_rate_or_while_all_files_are_in_use() {
        assert_eq!([3_000_000, 1_000_000, 500_000, 0].map(measure_lag_s::<4>), [0, 0, 5, 10]);
        assert_eq!(measure_lag_s::<{ MAX_FILE_COUNT as usize }>(3_000_000), 10);
    }

    fn is_preempted(reservation: &BodyReservation) -> bool {
        let has_waiter = reservation.space.files.count_waiters() > 0;
        _ = reservation.wait_for_preemption(Duration::ZERO).now_or_never();
        has_waiter
    }

    #[tokio::test]
    async fn slow_bodies_of_unknown_length_that_fit_together_are_not_preempted() {
        let [first, second, third] = reserve_files([16; 3]);
        assert!(is_granted(&first, 10) && is_granted(&second, 10));
        let mut grant = pin!(third.reserve_bytes(12));
        assert!(grant.as_mut().now_or_never().is_none());
        assert!(!is_preempted(&first));
        assert_eq!(grant.now_or_never(), Some(true));
    }

    #[tokio::test]
    async fn preemptible_body_is_refused_instead_of_a_deadlock() {
        let [slow, first, second] = reserve_files([16; 3]);
        assert!(!is_preempted(&slow));
        assert!(is_granted(&slow, 12) && is_granted(&first, 10) && is_granted(&second, 10));
        let mut fast_grant = pin!(first.reserve_bytes(11));
        {
            let mut slow_grant = pin!(slow.reserve_bytes(13));
            assert!(slow_grant.as_mut().now_or_never().is_none());
            assert!(fast_grant.as_mut().now_or_never().is_none());
            assert_eq!(slow_grant.now_or_never(), Some(false));
        }
        drop(slow);
        assert_eq!(fast_grant.now_or_never(), Some(true));
    }
}
