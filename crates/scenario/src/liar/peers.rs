//! False peer records: `peer_lie`. Every address in them is in the run's [`AddressList`].

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};

use cistern_code::SliceId;
use cistern_protocol::peers::{MAX_RECORDS_PER_MESSAGE, PeerRecord};
use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngExt};

use crate::random::derive_rng;
use crate::shared::AddressList;
use crate::spec::PeerLieMode;

/// Made-up peers claim slice ids below this, which is the default `slice_count`.
const MADE_UP_SLICE_COUNT: SliceId = 1024;
/// The fraction of made-up records that put a false key on an honest node's address.
const HONEST_ADDRESS_FRACTION: f64 = 0.25;

pub(super) struct FalsePeers {
    addresses: Arc<AddressList>,
    own_address: SocketAddr,
    seed: u64,
    /// Whether the node has a `peer_lie` behavior, the only one that needs `observed`.
    is_observing: bool,
    /// The last record that the node has seen for each address of the run.
    observed: Mutex<BTreeMap<SocketAddr, Arc<PeerRecord>>>,
    /// Signed at first use, with one new key each.
    made_up: OnceLock<Vec<Arc<PeerRecord>>>,
}

impl FalsePeers {
    pub(super) fn new(
        addresses: Arc<AddressList>,
        own_address: SocketAddr,
        seed: u64,
        is_observing: bool,
    ) -> Self {
        Self {
            addresses,
            own_address,
            seed,
            is_observing,
            observed: Mutex::default(),
            made_up: OnceLock::new(),
        }
    }

    /// Returns the listen address of the honest node that connects from `source`.
    pub(super) fn find_honest_address(&self, source: IpAddr) -> Option<SocketAddr> {
        self.addresses.honest.iter().copied().find(|address| address.ip() == source)
    }

    pub(super) fn observe_records(&self, records: &[Arc<PeerRecord>]) {
        if !self.is_observing {
            return;
        }
        let members = records.iter().filter(|record| self.is_honest(record) || self.is_liar(record));
        self.observed.lock().extend(members.map(|record| (record.address, record.clone())));
    }

    /// Returns the answer to a query for at most `max_count` records.
    pub(super) fn list_records(
        &self,
        mode: PeerLieMode,
        max_count: usize,
        rng: &mut impl Rng,
    ) -> Vec<Arc<PeerRecord>> {
        let max_count = max_count.min(MAX_RECORDS_PER_MESSAGE);
        let observed = self.observed.lock();
        match mode {
            PeerLieMode::OnlyLiars => {
                observed.values().filter(|record| self.is_liar(record)).cloned().sample(rng, max_count)
            }
            PeerLieMode::MadeUp => self
                .made_up
                .get_or_init(|| self.sign_made_up_records())
                .sample(rng, max_count)
                .cloned()
                .collect(),
            PeerLieMode::Impersonate => {
                let victims =
                    observed.values().filter(|record| self.is_honest(record)).sample(rng, max_count);
                victims.into_iter().map(|victim| Arc::new(self.forge_record(victim, rng))).collect()
            }
        }
    }

    /// Returns an honest node's genuine record, for a hello.
    pub(super) fn choose_victim(&self, rng: &mut impl Rng) -> Option<PeerRecord> {
        self.observed
            .lock()
            .values()
            .filter(|record| self.is_honest(record))
            .choose(rng)
            .map(|record| PeerRecord::clone(record))
    }

    /// Keeps the key and the signature of `victim`, and claims to replace its record for good.
    fn forge_record(&self, victim: &PeerRecord, rng: &mut impl Rng) -> PeerRecord {
        let unused_address = self.addresses.unused.choose(rng).copied().unwrap_or(self.own_address);
        let address = [self.own_address, unused_address, victim.address][rng.random_range(..3_usize)];
        let slice = rng.random_range(..MADE_UP_SLICE_COUNT);
        PeerRecord { address, slice, sequence: u64::MAX, ..victim.clone() }
    }

    fn sign_made_up_records(&self) -> Vec<Arc<PeerRecord>> {
        let mut rng = derive_rng(self.seed, "made-up peers", 0);
        let sign_record = |_| {
            let is_honest = rng.random_bool(HONEST_ADDRESS_FRACTION);
            let address =
                if is_honest { &self.addresses.honest } else { &self.addresses.unused }.choose(&mut rng)?;
            let key = SigningKey::from_bytes(&rng.random());
            Some(PeerRecord::sign(&key, *address, rng.random_range(..MADE_UP_SLICE_COUNT), u64::MAX))
        };
        (0..MAX_RECORDS_PER_MESSAGE).filter_map(sign_record).map(Arc::new).collect()
    }

    fn is_honest(&self, record: &PeerRecord) -> bool {
        self.addresses.honest.binary_search(&record.address).is_ok()
    }

    fn is_liar(&self, record: &PeerRecord) -> bool {
        self.addresses.liars.binary_search(&record.address).is_ok()
    }
}
