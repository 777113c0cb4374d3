//! Keeps the address book, each source and each subnet within their limits.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::Random;
use super::book::AddressBook;
use super::config::PeeringConfig;
use super::entry::Source;
use crate::address::Subnet;

const LIMIT_BUCKET_COUNT: usize = 1024;

impl AddressBook {
    /// Whether single insertions have grown the book enough to pay for [`Self::enforce_limits`].
    pub(super) fn is_pruning_due(&self) -> bool {
        self.len() > self.pruned_length + self.pruned_length / 32 + 8
    }

    /// Evicts entries until the book, each source and each subnet are within their limits.
    ///
    /// Seeds and up to half a book of reached addresses stay, whatever peers report and however long an
    /// outage lasts. Of the others, failed addresses go first, then those of the largest source.
    pub(super) fn enforce_limits(&mut self, config: &PeeringConfig, random: &mut Random) {
        if self.may_exceed_limits(config) {
            self.evict_entries(config, random);
        }
        self.pruned_length = self.len();
    }

    /// Counts into a fixed number of buckets. A collision only causes a needless [`Self::evict_entries`].
    fn may_exceed_limits(&self, config: &PeeringConfig) -> bool {
        let mut counts = [[0_u32; LIMIT_BUCKET_COUNT]; 2];
        let mut increment_count = |table: usize, subnet: Subnet| {
            let count = &mut counts[table][FxBuildHasher.hash_one(subnet) as usize % LIMIT_BUCKET_COUNT];
            *count += 1;
            *count as usize
        };
        self.len() > config.max_address_count
            || self.iter().any(|(address, entry)| {
                increment_count(0, Subnet::from_ip(address.ip())) > config.get_subnet_limit(address.ip())
                    || match entry.source {
                        Source::Gossip(source) => {
                            increment_count(1, source) > config.max_addresses_per_source
                        }
                        _ => false,
                    }
            })
    }

    fn evict_entries(&mut self, config: &PeeringConfig, random: &mut Random) {
        let mut ranked: Vec<_> = self
            .iter()
            .filter(|(address, _)| !self.get_seeds().contains(address))
            .map(|(address, entry)| (entry.source, entry.failure_count, entry.draw_rank(random), address))
            .collect();
        ranked.sort_unstable();
        let mut ordered = Vec::with_capacity(ranked.len());
        for group in ranked.chunk_by(|left, right| left.0 == right.0) {
            for (index, &(source, failure_count, rank, address)) in group.iter().enumerate() {
                if source.is_gossip() && index >= config.max_addresses_per_source {
                    self.remove_entry(address);
                } else {
                    let is_protected = source == Source::Reached && index < config.max_address_count / 2;
                    ordered.push((!is_protected, failure_count > 0, index, rank, address));
                }
            }
        }
        ordered.sort_unstable();
        let mut subnet_counts = BTreeMap::<Subnet, usize>::new();
        let mut kept_count = self.get_seeds().len();
        for (.., address) in ordered {
            let subnet_count = subnet_counts.entry(Subnet::from_ip(address.ip())).or_default();
            if kept_count < config.max_address_count && *subnet_count < config.get_subnet_limit(address.ip())
            {
                *subnet_count += 1;
                kept_count += 1;
            } else {
                self.remove_entry(address);
            }
        }
    }
}
