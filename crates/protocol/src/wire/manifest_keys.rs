//! The messages, jobs and outcomes of manifest keys. The messages need [`MANIFEST_KEYS_CAPABILITY`].
//!
//! [`MANIFEST_KEYS_CAPABILITY`]: super::peering_message::MANIFEST_KEYS_CAPABILITY

use cistern_code::statement::{
    PAGE_LENGTH, PageId, PublicKey, Refutation, SignedIndices, StatementIndex, Topic, Version,
};
use cistern_code::{Buffer, SliceId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::ids::ConnectionId;
use super::job::{BlockOrigin, Inventory, JobError, LocalError};
use super::message::Request;

/// The ranges that are claimed for one key and topic. The claims of 64 keys then fit in a control frame.
const MAX_SIGNED_RANGES: usize = 32;
/// Bounds the memory of a [`PageClaim`]. This many pages of bundle roots cover 2^29 blocks.
pub(crate) const MAX_CLAIMED_PAGES: usize = 8192;

/// What a node claims to hold that rests on manifest keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyClaims {
    /// The statements that the sender holds.
    pub statements: Vec<StatementClaim>,
    /// The epochs for which it answers [`Request::SliceHashes`].
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    pub manifest_epochs: RangeSet<u64>,
    /// Its slices of the epochs below this may be copies that only the keys vouch for.
    pub copied_epoch_end: u64,
    /// Whether it holds a certificate shard whose signatures it has not verified.
    pub has_shard_copy: bool,
    /// The keys that it has disabled.
    pub reports: Vec<(PublicKey, Refutation)>,
}

/// The statements of one key and topic that a node claims to hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementClaim {
    /// The signer.
    pub key: PublicKey,
    /// The topic.
    pub topic: Topic,
    /// The entries.
    #[serde(with = "WireIndices")]
    pub signed: SignedIndices,
}

/// The pages whose entries a [`StatementClaim`] omits, because they have too many ranges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageClaim {
    /// The signer.
    pub key: PublicKey,
    /// The page of the first count.
    pub first_page: PageId,
    /// That of the [`StatementClaim`].
    pub generation: u64,
    /// The number of entries of each consecutive page.
    pub entry_counts: Vec<u16>,
}

impl PageClaim {
    /// Returns the claims that complete those of [`KeyClaims::new`].
    pub(crate) fn list_claims(index: &StatementIndex) -> Vec<Self> {
        let create_claim = |key: PublicKey, topic| {
            let signed =
                index.get_signed(&key, topic).filter(|signed| signed.indices.len() > MAX_SIGNED_RANGES)?;
            let first_page =
                PageId::from_index(topic, signed.indices.iter().nth(MAX_SIGNED_RANGES - 1)?.start);
            let numbers = first_page.number..=PageId::from_index(topic, signed.indices.last()?.start).number;
            let entry_counts = (numbers.take(MAX_CLAIMED_PAGES))
                .map(|number| signed.get_version(PageId { topic, number }).entry_count as u16)
                .collect();
            Some(Self { key, first_page, generation: signed.generation, entry_counts })
        };
        index
            .iter_keys()
            .flat_map(|&key| Topic::ALL.map(|topic| create_claim(key, topic)))
            .flatten()
            .collect()
    }

    /// Returns the page and the version of the count at `offset`.
    pub(crate) fn get_page(&self, offset: usize) -> Option<(PageId, Version)> {
        let entry_count = u64::from(*self.entry_counts.get(offset)?).min(PAGE_LENGTH);
        let page = PageId { number: self.first_page.number.checked_add(offset as u32)?, ..self.first_page };
        Some((page, Version { generation: self.generation, entry_count }))
    }

    /// Whether it applies to `claim`. The sender replaces it only while it has one.
    pub(crate) fn completes_claim(&self, claim: &StatementClaim) -> bool {
        (self.key, self.first_page.topic, self.generation)
            == (claim.key, claim.topic, claim.signed.generation)
            && claim.signed.indices.len() == MAX_SIGNED_RANGES
    }

    pub(crate) fn offers_statement(&self, request: &StatementRequest) -> bool {
        let offset = request.page.number.checked_sub(self.first_page.number);
        offset.and_then(|offset| self.get_page(offset as usize)).is_some_and(|(page, version)| {
            (self.key, page) == (request.key, request.page)
                && version.entry_count > 0
                && version > request.held_version
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "SignedIndices")]
struct WireIndices {
    generation: u64,
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    indices: RangeSet<u64>,
}

impl KeyClaims {
    /// Keeps only what excuses the sender's data. The statements of another branch would look like those of a stolen key.
    pub(crate) fn withdraw_offers(&mut self) {
        (self.statements, self.manifest_epochs, self.reports) = Default::default();
    }

    /// The statements and the refuted manifest of a disabled key stay on offer, since a peer needs them to check the
    /// report. The caller limits the ranges of `manifest_epochs`.
    pub(crate) fn new(inventory: &Inventory, has_shard_copy: bool) -> Self {
        let index = &inventory.statements;
        let create_claim = |key: PublicKey, topic| {
            let signed =
                index.get_signed(&key, topic).filter(|signed| **signed != SignedIndices::default())?;
            let indices = signed
                .indices
                .iter()
                .take(MAX_SIGNED_RANGES - 1)
                .chain(signed.indices.last())
                .cloned()
                .collect();
            Some(StatementClaim {
                key,
                topic,
                signed: SignedIndices { generation: signed.generation, indices },
            })
        };
        let statements = index.iter_keys().flat_map(|&key| Topic::ALL.map(|topic| create_claim(key, topic)));
        let reports = Vec::from_iter(index.get_disabled_keys().clone());
        let refuted_epochs = reports.iter().map(|(_, refuted)| refuted.epoch..refuted.epoch + 1).collect();
        Self {
            statements: statements.flatten().collect(),
            has_shard_copy,
            manifest_epochs: &inventory.key_manifest_epochs | &refuted_epochs,
            copied_epoch_end: inventory.key_copy_epochs.last().map_or(0, |epochs| epochs.end),
            reports,
        }
    }

    /// Whether the sender claims a statement that answers `request`.
    pub(crate) fn offers_statement(&self, request: &StatementRequest) -> bool {
        self.statements.iter().any(|claim| claim.offers_statement(request))
    }
}

impl StatementClaim {
    pub(crate) fn offers_statement(
        &self,
        &StatementRequest { key, page, held_version }: &StatementRequest,
    ) -> bool {
        let version = self.signed.get_version(page);
        (self.key, self.topic) == (key, page.topic)
            && version > held_version
            && (version.entry_count > 0 || page.number == 0 && self.signed.indices.is_empty())
    }
}

/// Asks for one key's statement of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StatementRequest {
    /// The signer. A node asks only for the keys of its own genesis file, so it never meets an unknown one.
    pub key: PublicKey,
    /// The page.
    pub page: PageId,
    /// The version that the response must exceed to be of use.
    pub held_version: Version,
}

/// Work on what manifest keys have signed. These jobs may run in any order.
#[derive(Debug)]
#[expect(missing_docs, reason = "`source` sent `payload`, and the other fields name what was requested")]
pub enum KeyJob {
    /// Verify and store the response to a [`Request::Statement`]. Gives [`KeyOutcome::Stored`].
    StoreStatement { source: ConnectionId, request: Box<StatementRequest>, payload: Buffer },
    /// Verify and store the response to a [`Request::SliceHashes`]. Gives [`KeyOutcome::Stored`].
    StoreSliceHashes { source: ConnectionId, epoch: u64, payload: Buffer },
    /// Encode `slice` from the whole epoch in `origin`, and disable the keys if their manifest differs. Gives
    /// [`KeyOutcome::ManifestChecked`].
    CheckManifest { epoch: u64, slice: SliceId, origin: BlockOrigin },
}

/// The result of a [`KeyJob`]. Fields repeat those of the job.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are documented on `KeyJob`")]
pub enum KeyOutcome {
    /// The result is false for a response that is of no use and no lie: an old statement, or slice hashes that other
    /// keys may have attested.
    Stored { source: ConnectionId, request: Request, result: Result<bool, JobError> },
    /// The result is true if the slice confirms an attested manifest.
    ManifestChecked { epoch: u64, slice: SliceId, result: Result<bool, LocalError> },
}
