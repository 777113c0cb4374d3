//! Manifests, and the path from one to a verified droplet.

use std::num::NonZeroU64;

use cistern_code::{
    BufferPool, DropletId, EpochSummary, Manifest, ManifestError, SLICE_HASH_BYTES, VerifiedManifest,
    check_manifest_size, compute_slice_hashes,
};
use cistern_ledger::{
    BlockId, ChainParameters, CodingParameters, Genesis, ValidatorKey, ValidatorState, reference, rotating,
};

use crate::fixture::TestEpoch;

const SLICE: u32 = 1023;

fn sign_manifest(genesis: &Genesis, epoch: &EpochSummary, manifest: &mut Manifest, keys: &[ValidatorKey]) {
    let digest = manifest.compute_commitment().compute_digest(genesis, epoch).unwrap();
    manifest.signatures.clear();
    for (index, key) in keys.iter().enumerate().rev() {
        assert!(manifest.add_signature(key.sign_manifest(
            genesis.ledger.get_chain_id(),
            index as u16,
            &digest
        )));
    }
}

struct SignedEpoch {
    epoch: TestEpoch,
    summary: EpochSummary,
    manifest: Manifest,
}

impl SignedEpoch {
    fn new() -> Self {
        let epoch = TestEpoch::from_lengths(32, &[30_000, 0, 20_000]);
        let last_block_id = epoch.layout.load_header(2).unwrap().id;
        let summary =
            EpochSummary { index: 0, first_height: 0, last_height: 2, body_bytes: 50_000, last_block_id };
        let slice_hashes =
            compute_slice_hashes(&epoch.genesis, &summary, &epoch.symbols, &BufferPool::new()).unwrap();
        let mut manifest = Manifest { validator_height: 2, slice_hashes, signatures: Vec::new() };
        let builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
        sign_manifest(&epoch.genesis, &summary, &mut manifest, &builder.get_keys()[..3]);
        Self { epoch, summary, manifest }
    }

    fn verify_manifest(
        &self,
        summary: EpochSummary,
        manifest: Manifest,
    ) -> Result<VerifiedManifest, ManifestError> {
        VerifiedManifest::verify(&self.epoch.genesis, summary, &ValidatorState::default(), manifest)
    }

    /// Follows `docs/manifests.md`, independently of the encoder.
    fn hash_droplets(&self, slice: u32) -> Vec<u8> {
        let hash_droplet = |droplet| *blake3::hash(&self.epoch.compute_droplet(droplet)).as_bytes();
        DropletId::list_slice(slice).flat_map(hash_droplet).collect()
    }
}

#[test]
fn manifest_has_the_documented_format() {
    let signed = SignedEpoch::new();
    let SignedEpoch { epoch, summary, manifest } = &signed;
    for (slice, hash) in (0..).zip(manifest.slice_hashes.chunks(SLICE_HASH_BYTES)).step_by(93) {
        let input = [&u32::to_le_bytes(slice)[..], &signed.hash_droplets(slice)].concat();
        assert_eq!(hash, &blake3::keyed_hash(&summary.last_block_id.0, &input).as_bytes()[..16]);
    }
    let (integers, root) = ([32, 1024, 0, 2, 2].map(u64::to_le_bytes), blake3::hash(&manifest.slice_hashes));
    let input = [integers.as_flattened(), &summary.last_block_id.0, root.as_bytes()].concat();
    let digest = blake3::derive_key("cistern manifest digest v1", &input);
    assert_eq!(manifest.compute_commitment().compute_digest(&epoch.genesis, summary), Ok(digest));
    assert_eq!(Manifest::parse(&manifest.encode()).as_ref(), Ok(manifest));
}

#[test]
fn only_the_true_droplet_of_a_slot_verifies() {
    let signed = SignedEpoch::new();
    let manifest = signed.verify_manifest(signed.summary, signed.manifest.clone()).unwrap();
    let hashes = signed.hash_droplets(SLICE);
    for (slice, hashes) in
        [(SLICE - 1, &hashes[..]), (SLICE + 1, &hashes), (SLICE, &hashes[1..]), (SLICE, &[])]
    {
        assert_eq!(manifest.verify_slice(slice, hashes).err(), Some(ManifestError::FalseHashes { slice }));
    }
    let verifier = manifest.verify_slice(SLICE, &hashes).unwrap();
    for droplet in DropletId::list_slice(SLICE) {
        let payload = signed.epoch.compute_droplet(droplet);
        let verified = verifier.verify_droplet(droplet.slot, payload.clone().into()).unwrap();
        assert!(verified.get_id() == droplet && *verified == *payload);
        let mut flipped = payload.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for false_payload in [flipped, payload[1..].to_vec(), Vec::new()] {
            let result = verifier.verify_droplet(droplet.slot, false_payload.into());
            assert_eq!(result.err(), Some(ManifestError::FalseDroplet { droplet }));
        }
        assert!(verifier.verify_droplet(droplet.slot + 12, payload.into()).is_err());
    }
}

#[test]
fn manifest_is_bound_to_its_quorum_its_hashes_and_its_epoch() {
    let signed = SignedEpoch::new();
    let edits: [fn(&mut EpochSummary, &mut Manifest); 8] = [
        |_, manifest| _ = manifest.signatures.pop(),
        |_, manifest| manifest.signatures[1] = manifest.signatures[0].clone(),
        |_, manifest| manifest.slice_hashes[5] ^= 1,
        |_, manifest| manifest.slice_hashes.push(0),
        |_, manifest| manifest.validator_height = 1,
        |_, manifest| manifest.validator_height = 3,
        |summary, _| summary.first_height = 1,
        |summary, _| summary.last_block_id = BlockId([0; 32]),
    ];
    for (index, edit) in edits.iter().enumerate() {
        let (mut summary, mut manifest) = (signed.summary, signed.manifest.clone());
        edit(&mut summary, &mut manifest);
        assert!(signed.verify_manifest(summary, manifest).is_err(), "edit {index} was accepted");
    }
    let bytes = signed.manifest.encode();
    for malformed in [&bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[0xff; 32]] {
        assert_eq!(Manifest::parse(malformed), Err(ManifestError::Malformed));
    }
}

#[test]
fn later_validators_can_sign_an_earlier_epoch() {
    let mut chain =
        rotating::ChainBuilder::new(&ChainParameters::default(), NonZeroU64::new(4).unwrap()).unwrap();
    let headers: Vec<_> =
        (0..5).map(|height| chain.append_block(height * 5000, vec![1].into(), true).header).collect();
    let (genesis, validators) = (chain.get_genesis(), &chain.get_cursor().validators);
    let summary = EpochSummary {
        index: 0,
        first_height: 0,
        last_height: 1,
        body_bytes: 2,
        last_block_id: headers[1].id,
    };
    let mut manifest = Manifest {
        validator_height: 4,
        slice_hashes: vec![0; 1024 * SLICE_HASH_BYTES],
        signatures: Vec::new(),
    };
    for (key_height, is_valid) in [(1, false), (4, true)] {
        sign_manifest(genesis, &summary, &mut manifest, &chain.derive_keys(key_height));
        assert_eq!(
            VerifiedManifest::verify(genesis, summary, validators, manifest.clone()).is_ok(),
            is_valid
        );
    }
}

#[test]
fn manifests_need_room_under_the_storage_cap() {
    let check_size = |epoch_bytes, slice_count| {
        let coding = CodingParameters { epoch_bytes, slice_count, ..CodingParameters::default() };
        check_manifest_size(
            reference::ChainBuilder::new(&ChainParameters { coding, ..Default::default() })
                .unwrap()
                .get_genesis(),
        )
    };
    assert_eq!(check_size(256 << 20, 1024), Ok(16_384 + 350 + 4096));
    assert!(check_size(32 << 20, 1024).is_ok());
    assert!(check_size(8 << 20, 1024).is_err());
    assert!(check_size(256 << 20, 1 << 20).is_err());
}
