//! The choice of addresses to dial.
//!
//! Dials are shared fairly among the sources of addresses, in proportion to how often each source's addresses
//! answered. A liar that reports only liars gets one source's share, and one that reports made-up peers loses
//! its share as the dials fail.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;

use super::Random;
use super::book::AddressBook;
use super::entry::{Entry, Source};
use crate::address::Subnet;

/// A round examines about this many addresses, or `ADDRESSES_PER_DIAL` for each dial, however large the book is.
const MIN_SAMPLE_COUNT: usize = 512;
const ADDRESSES_PER_DIAL: usize = 8;
/// The delay after which another sample may find what this one has missed.
const RESAMPLE_DELAY: Duration = Duration::from_millis(250);

/// The dials and connections that exist already.
#[derive(Default)]
pub(super) struct Usage {
    addresses: HashSet<SocketAddr>,
    outbound_subnets: HashSet<Subnet>,
    sources: BTreeMap<Source, SourceUsage>,
}

#[derive(Clone, Copy, Default)]
struct SourceUsage {
    joined_count: u32,
    pending_count: u32,
}

impl Usage {
    pub(super) fn add_inbound(&mut self, listen_address: SocketAddr) {
        self.addresses.insert(listen_address);
    }

    pub(super) fn add_outbound(&mut self, address: SocketAddr, source: Source, is_joined: bool) {
        self.addresses.insert(address);
        self.outbound_subnets.insert(Subnet::from_ip(address.ip()));
        let usage = self.sources.entry(source).or_default();
        usage.joined_count += u32::from(is_joined);
        usage.pending_count += u32::from(!is_joined);
    }

    pub(super) fn contains(&self, address: SocketAddr) -> bool {
        self.addresses.contains(&address)
    }
}

/// The addresses that may be dialed now.
pub(super) struct Candidates<'a> {
    pub due: Vec<(SocketAddr, &'a Entry)>,
    /// When the first of the other addresses becomes due.
    pub next_due_at: Duration,
    /// The estimated number of addresses of each source whose last dial failed.
    failed_counts: BTreeMap<Source, u32>,
    /// The addresses of the book that each examined one stands for.
    step: usize,
}

impl Candidates<'_> {
    /// The estimated number of due addresses in the whole book whose last dial did not fail.
    pub(super) fn count_unfailed(&self) -> usize {
        self.step * self.due.iter().filter(|(_, entry)| entry.failure_count == 0).count()
    }
}

pub(super) fn find_candidates<'a>(
    now: Duration,
    book: &'a AddressBook,
    usage: &Usage,
    is_urgent: bool,
    dial_count: usize,
    random: &mut Random,
) -> Candidates<'a> {
    let step = (book.len() / MIN_SAMPLE_COUNT.max(ADDRESSES_PER_DIAL.saturating_mul(dial_count))).max(1);
    let (offset, next_due_at) =
        if step > 1 { (random.random_range(..step), now + RESAMPLE_DELAY) } else { (0, Duration::MAX) };
    let mut candidates = Candidates { due: Vec::new(), next_due_at, failed_counts: BTreeMap::new(), step };
    for (address, entry) in book.iter_sample(offset, step) {
        if entry.failure_count > 0 {
            *candidates.failed_counts.entry(entry.source).or_default() += step as u32;
        }
        if !book.is_allowed(address) || usage.contains(address) {
            continue;
        }
        match entry.get_next_dial_time(is_urgent) {
            due_at if due_at <= now => candidates.due.push((address, entry)),
            due_at => candidates.next_due_at = candidates.next_due_at.min(due_at),
        }
    }
    candidates
}

/// Orders the due `candidates` from the best address to dial to the worst.
pub(super) fn rank_candidates(
    candidates: &Candidates,
    mut usage: Usage,
    random: &mut Random,
) -> Vec<SocketAddr> {
    let mut ranked: Vec<_> = (candidates.due.iter())
        .map(|&(address, entry)| {
            // One address of each subnet comes first, however many keys it has.
            let is_subnet_used = !usage.outbound_subnets.insert(Subnet::from_ip(address.ip()));
            (
                entry.source,
                (entry.ban_count, entry.failure_count, is_subnet_used, entry.draw_rank(random)),
                address,
            )
        })
        .collect();
    ranked.sort_unstable();
    let groups = ranked.chunk_by(|left, right| left.0 == right.0);
    let group_count = groups.clone().count();
    let mut scheduled = Vec::with_capacity(ranked.len());
    for group in groups {
        let source = group[0].0;
        let SourceUsage { joined_count, pending_count } =
            usage.sources.get(&source).copied().unwrap_or_default();
        let failed_count = candidates.failed_counts.get(&source).copied().unwrap_or(0);
        // Reached addresses weigh as much as all other sources together.
        let share = if source == Source::Reached { (group_count - 1).max(1) as f64 } else { 1.0 };
        let weight = share * f64::from(joined_count + 1) / f64::from(joined_count + failed_count + 1);
        let offset = f64::from(joined_count + pending_count) + random.random::<f64>();
        scheduled
            .extend(group.iter().enumerate().map(|(index, item)| ((offset + index as f64) / weight, item.2)));
    }
    scheduled.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    scheduled.into_iter().map(|(_, address)| address).collect()
}
