//! Manifests: a signed commitment to every droplet of an epoch, as a Merkle tree of two levels.
//!
//! ```text
//! droplet hash = BLAKE3(payload)
//! slice hash   = BLAKE3 keyed by the epoch's last block id (u32 slice id | 12 droplet hashes), first 16 bytes
//! root         = BLAKE3(slice hashes)
//! ```
//!
//! A copied droplet becomes a [`VerifiedDroplet`] only along [`VerifiedManifest`] → [`SliceVerifier`].

use std::ops::Deref;

use cistern_ledger::{Genesis, QuorumError, ValidatorSignature, ValidatorState};
use serde::{Deserialize, Serialize};

use crate::bulk::hash_striped;
use crate::statement::{Digest, PublicKey};
use crate::{
    Buffer, BufferPool, DropletGraph, DropletId, EpochSummary, SLICE_DROPLET_COUNT, SliceId, VerifiedDroplet,
    VerifiedSymbol,
};

/// The length of a slice hash. Its key commits to the epoch's contents, so not even a block's author can
/// search for collisions, and a forgery needs a second preimage: 2^128 work, as for an ed25519 signature.
pub const SLICE_HASH_BYTES: usize = 16;

/// The length of the result of [`hash_droplets`] for one slice.
pub const DROPLET_HASHES_BYTES: usize = SLICE_DROPLET_COUNT as usize * blake3::OUT_LEN;

/// The limit on an encoded [`Manifest`].
pub const MAX_MANIFEST_BYTES: u64 = 256 << 10;

/// The slices that [`compute_slice_hashes`] encodes at once. Their dense droplets take 50 MiB on each thread.
const BATCH_SLICE_COUNT: usize = 1024;

const DIGEST_CONTEXT: &str = "cistern manifest digest v1";

/// Why a manifest, a list of droplet hashes or a droplet is false.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ManifestError {
    #[error("the manifest is malformed")]
    Malformed,
    #[error("the manifest has no signature")]
    Unsigned,
    #[error("the manifest has {byte_count} bytes of slice hashes; expected {expected_count}")]
    InvalidLength { byte_count: usize, expected_count: usize },
    #[error("validator_height is {validator_height}, before the epoch's last height of {last_height}")]
    EarlyValidators { validator_height: u64, last_height: u64 },
    #[error("the manifest is not validly signed: {0}")]
    Quorum(#[from] QuorumError),
    #[error("the manifest keys have attested another manifest")]
    Unattested,
    #[error("the droplet hashes of slice {slice} do not match the manifest")]
    FalseHashes { slice: SliceId },
    #[error("the droplet ({droplet}) does not match the manifest")]
    FalseDroplet { droplet: DropletId },
}

/// [`compute_slice_hashes`] was not given every symbol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a manifest needs every symbol of its epoch, and {missing_count} are missing")]
pub struct IncompleteEpochError {
    /// The number of missing symbols.
    pub missing_count: usize,
}

/// What a validator asserts about an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    /// The signers are the validators that certify this height. It is the epoch's last height or a later
    /// one, so that today's validators can sign history whose own validators have retired.
    pub validator_height: u64,
    /// The Merkle root.
    pub root: [u8; 32],
}

impl Commitment {
    /// Returns the digest that validators sign.
    ///
    /// It covers all that the droplets depend on, so the signed statement is true whichever chain or epoch
    /// boundaries the signer was given.
    pub fn compute_digest(&self, genesis: &Genesis, epoch: &EpochSummary) -> Result<[u8; 32], ManifestError> {
        let (validator_height, last_height) = (self.validator_height, epoch.last_height);
        if validator_height < last_height {
            return Err(ManifestError::EarlyValidators { validator_height, last_height });
        }
        let (symbol_count, slice_count) = (genesis.coding.symbol_count, genesis.coding.slice_count);
        let mut hasher = blake3::Hasher::new_derive_key(DIGEST_CONTEXT);
        for value in
            [symbol_count.into(), slice_count.into(), epoch.first_height, last_height, validator_height]
        {
            hasher.update(&value.to_le_bytes());
        }
        Ok(hasher.update(&epoch.last_block_id.0).update(&self.root).finalize().into())
    }
}

/// The unverified manifest of one epoch, as it is sent and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// See [`Commitment::validator_height`].
    pub validator_height: u64,
    /// [`SLICE_HASH_BYTES`] for each slice id.
    pub slice_hashes: Vec<u8>,
    /// In ascending order of validator index. A draft has fewer than a quorum.
    pub signatures: Vec<ValidatorSignature>,
}

impl Manifest {
    /// Returns the manifest of `epoch` as manifest keys attest it.
    pub fn new_unsigned(epoch: &EpochSummary, slice_hashes: Vec<u8>) -> Self {
        Self { validator_height: epoch.last_height, slice_hashes, signatures: Vec::new() }
    }

    /// Returns the first slice whose hash differs in `other`.
    pub fn find_different_slice(&self, other: &Self) -> Option<SliceId> {
        let mut pairs =
            self.slice_hashes.chunks(SLICE_HASH_BYTES).zip(other.slice_hashes.chunks(SLICE_HASH_BYTES));
        pairs.position(|(left, right)| left != right).map(|slice| slice as SliceId)
    }

    /// Parses the result of [`encode`](Self::encode).
    pub fn parse(bytes: &[u8]) -> Result<Self, ManifestError> {
        postcard::from_bytes_exact(bytes).map_err(|_| ManifestError::Malformed)
    }

    /// Returns the wire form.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("these fields always serialize")
    }

    /// Hashes the slice hashes.
    pub fn compute_commitment(&self) -> Commitment {
        Commitment { validator_height: self.validator_height, root: blake3::hash(&self.slice_hashes).into() }
    }

    /// Checks that there is one hash for each slice id.
    pub fn check_length(&self, genesis: &Genesis) -> Result<(), ManifestError> {
        let byte_count = self.slice_hashes.len();
        let expected_count = genesis.coding.slice_count as usize * SLICE_HASH_BYTES;
        (byte_count == expected_count)
            .then_some(())
            .ok_or(ManifestError::InvalidLength { byte_count, expected_count })
    }

    /// Returns whether this manifest has the hash of `slice` of `epoch`, given the result of [`hash_droplets`].
    pub fn has_slice_hash(&self, epoch: &EpochSummary, slice: SliceId, droplet_hashes: &[u8]) -> bool {
        self.slice_hashes.as_chunks().0.get(slice as usize) == Some(&hash_slice(epoch, slice, droplet_hashes))
    }

    /// Adds `signature` in index order, and returns false if its validator has signed already.
    pub fn add_signature(&mut self, signature: ValidatorSignature) -> bool {
        let search =
            self.signatures.binary_search_by_key(&signature.validator_index, |held| held.validator_index);
        search.inspect_err(|&index| self.signatures.insert(index, signature)).is_err()
    }
}

/// A manifest that a quorum of validators, or a threshold of manifest keys, has signed for one epoch.
#[derive(Clone, Debug)]
pub struct VerifiedManifest {
    epoch: EpochSummary,
    manifest: Manifest,
    keys: Vec<PublicKey>,
}

impl VerifiedManifest {
    /// Checks `manifest` for `epoch`. `validators` are those that certify `manifest.validator_height`.
    pub fn verify(
        genesis: &Genesis,
        epoch: EpochSummary,
        validators: &ValidatorState,
        manifest: Manifest,
    ) -> Result<Self, ManifestError> {
        manifest.check_length(genesis)?;
        let digest = manifest.compute_commitment().compute_digest(genesis, &epoch)?;
        genesis.ledger.verify_manifest_quorum(validators, &digest, &manifest.signatures)?;
        Ok(Self { epoch, manifest, keys: Vec::new() })
    }

    /// Checks that `slice_hashes` give the `digest` that the manifest `keys` have attested for `epoch`.
    pub fn verify_attested(
        genesis: &Genesis,
        epoch: EpochSummary,
        (digest, keys): (Digest, Vec<PublicKey>),
        slice_hashes: Vec<u8>,
    ) -> Result<Self, ManifestError> {
        let manifest = Manifest::new_unsigned(&epoch, slice_hashes);
        manifest.check_length(genesis)?;
        let is_attested =
            !keys.is_empty() && manifest.compute_commitment().compute_digest(genesis, &epoch)? == digest;
        is_attested.then_some(Self { epoch, manifest, keys }).ok_or(ManifestError::Unattested)
    }

    /// Returns the manifest keys that have signed it. A manifest of the validators has none.
    pub fn get_keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// Returns the epoch's index.
    pub fn get_epoch(&self) -> u64 {
        self.epoch.index
    }

    /// Returns the manifest itself.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Checks that `droplet_hashes` is the result of [`hash_droplets`] for `slice`.
    pub fn verify_slice(
        &self,
        slice: SliceId,
        droplet_hashes: &[u8],
    ) -> Result<SliceVerifier, ManifestError> {
        match droplet_hashes.try_into() {
            Ok(hashes) if self.manifest.has_slice_hash(&self.epoch, slice, droplet_hashes) => {
                Ok(SliceVerifier { slice, droplet_hashes: hashes })
            }
            _ => Err(ManifestError::FalseHashes { slice }),
        }
    }
}

/// The verified droplet hashes of one slice of one epoch.
#[derive(Clone, Debug)]
pub struct SliceVerifier {
    slice: SliceId,
    droplet_hashes: [u8; DROPLET_HASHES_BYTES],
}

impl SliceVerifier {
    /// Checks that `payload` is the droplet in `slot`.
    pub fn verify_droplet(&self, slot: u32, payload: Buffer) -> Result<VerifiedDroplet, ManifestError> {
        let droplet = DropletId { slice: self.slice, slot };
        match self.droplet_hashes.as_chunks().0.get(slot as usize) {
            Some(expected) if blake3::hash(&payload) == *expected => {
                Ok(VerifiedDroplet::new(droplet, payload))
            }
            _ => Err(ManifestError::FalseDroplet { droplet }),
        }
    }
}

/// Returns the concatenated hashes of `droplets`, which are one slice in slot order.
pub fn hash_droplets(droplets: &[impl Deref<Target = [u8]>]) -> Vec<u8> {
    droplets.iter().flat_map(|droplet| *blake3::hash(droplet).as_bytes()).collect()
}

pub(crate) fn hash_slice(
    epoch: &EpochSummary,
    slice: SliceId,
    droplet_hashes: &[u8],
) -> [u8; SLICE_HASH_BYTES] {
    let mut hasher = blake3::Hasher::new_keyed(&epoch.last_block_id.0);
    let mut hash = [0; SLICE_HASH_BYTES];
    hasher.update(&slice.to_le_bytes()).update(droplet_hashes).finalize_xof().fill(&mut hash);
    hash
}

/// Encodes every slice of `epoch` from all of its `symbols`, and returns [`Manifest::slice_hashes`].
pub fn compute_slice_hashes(
    genesis: &Genesis,
    epoch: &EpochSummary,
    symbols: &[VerifiedSymbol],
    pool: &BufferPool,
) -> Result<Vec<u8>, IncompleteEpochError> {
    let graph =
        DropletGraph::new(genesis.ledger.get_chain_id(), epoch.last_block_id, genesis.coding.symbol_count);
    let mut sources = vec![None; graph.get_symbol_count().into()];
    symbols.iter().for_each(|symbol| sources[usize::from(symbol.get_index())] = Some(&symbol[..]));
    let missing_count = sources.iter().filter(|source| source.is_none()).count();
    let sources: Vec<&[u8]> =
        sources.into_iter().collect::<Option<_>>().ok_or(IncompleteEpochError { missing_count })?;
    let mut slice_hashes = Vec::new();
    for batch in Vec::from_iter(0..genesis.coding.slice_count).chunks(BATCH_SLICE_COUNT) {
        let droplets = batch.iter().copied().flat_map(DropletId::list_slice);
        let rows: Vec<_> = droplets.map(|droplet| graph.get_neighbors(droplet)).collect();
        let hashes = hash_striped(&sources, &Vec::from_iter(rows.iter().map(Vec::as_slice)), pool);
        for (droplet_hashes, &slice) in hashes.as_flattened().chunks(DROPLET_HASHES_BYTES).zip(batch) {
            slice_hashes.extend(hash_slice(epoch, slice, droplet_hashes));
        }
    }
    Ok(slice_hashes)
}
