//! What a joiner forwards of the droplets that its decoder retains.

use cistern_code::{DropletId, Manifest, SLICE_HASH_BYTES, VerifiedManifest, hash_droplets};
use cistern_ledger::ChainParameters;
use cistern_ledger::reference::ChainBuilder;
use cistern_protocol::{Job, Outcome, Refusal, Request};

use crate::chain::Chain;
use crate::harness::{Harness, SOURCE};

const SLICE: u32 = 7;

/// Stores a certified manifest of epoch 0, which has `droplet_hashes` for `SLICE`.
fn write_manifest(harness: &Harness, chain: &Chain, droplet_hashes: &[u8]) {
    let (genesis, summary) = (&chain.genesis, chain.epochs[0]);
    let mut hasher = blake3::Hasher::new_keyed(&summary.last_block_id.0);
    let hash = hasher.update(&SLICE.to_le_bytes()).update(droplet_hashes).finalize();
    let slice_hashes = hash.as_bytes()[..SLICE_HASH_BYTES].repeat(genesis.coding.slice_count as usize);
    let mut manifest = Manifest::new_unsigned(&summary, slice_hashes);
    let digest = manifest.compute_commitment().compute_digest(genesis, &summary).unwrap();
    let builder = ChainBuilder::new(&ChainParameters { seed: 0, ..Default::default() }).unwrap();
    for (index, key) in (0..).zip(builder.get_keys()) {
        manifest.add_signature(key.sign_manifest(genesis.ledger.get_chain_id(), index, &digest));
    }
    let validators = harness.store.read_cursor(manifest.validator_height).unwrap().validators;
    let manifest = VerifiedManifest::verify(genesis, summary, &validators, manifest).unwrap();
    harness.store.write_manifest(&manifest).unwrap();
}

#[test]
fn unverified_copy_from_the_sender_of_a_proven_droplet_is_not_forwarded() {
    let chain = Chain::new();
    let (droplets, payloads): (Vec<_>, Vec<_>) =
        chain.encode_droplets(0, DropletId::list_slice(SLICE)).into_iter().unzip();
    let (epoch, droplet, hashes) = (0, droplets[11], hash_droplets(&payloads));
    let response = [&payloads[11][..], &hashes].concat();
    for has_false_copy in [false, true] {
        let mut harness = Harness::with_headers(&chain);
        write_manifest(&harness, &chain, &hashes);
        harness.run_job(Job::OpenDecoder { epoch, slice: None });
        if has_false_copy {
            let payload = vec![1; payloads[11].len()].into();
            harness.run_job(Job::Decode { epoch, droplet, source: SOURCE, payload });
        }
        let payload = response.clone().into();
        let outcome = harness.run_job(Job::DecodeProven { epoch, droplet, source: SOURCE, payload });
        assert!(matches!(outcome, Outcome::ProvenDecoded { result: Ok(_), .. }), "unexpected {outcome:?}");
        let expected =
            if has_false_copy { Err(Refusal::Busy { retry_after_ms: 0 }) } else { Ok(response.clone()) };
        let result = harness.serve_request(Request::ProvenDroplet { epoch, droplet, is_forwarded: true });
        assert!(result == expected, "has_false_copy {has_false_copy}");
    }
}
