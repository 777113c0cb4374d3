//! Quorum rules of certificates and manifests.

mod common;

use bytes::Bytes;
use cistern_ledger::{
    Certificate, ChainId, ChainParameters, QuorumError, ValidatorSignature, ValidatorState,
    reference::ChainBuilder,
};
use common::{HANDOVER_INTERVAL, build_chains, create_reference_builder, create_rotating_builder};

const DIGEST: [u8; 32] = [9; 32];

#[test]
fn quorum_is_over_two_thirds() {
    for (validator_count, quorum_size) in [(1, 1), (2, 2), (3, 3), (4, 3), (6, 5), (7, 5), (100, 67)] {
        let builder = ChainBuilder::new(&ChainParameters { validator_count, ..Default::default() }).unwrap();
        let (ledger, validators) = (&builder.get_genesis().ledger, &builder.get_cursor().validators);
        let indices: Vec<u16> = (0..quorum_size).collect();
        assert!(ledger.is_quorum(validators, &indices));
        assert!(!ledger.is_quorum(validators, &indices[1..]));
    }
}

#[test]
fn certificate_needs_distinct_ascending_signers() {
    let mut builder = create_reference_builder();
    let record = builder.append_block(0, Bytes::new(), true);
    let certificate = record.certificate.unwrap().0;
    let verify_bytes = |bytes: Vec<u8>| {
        let ledger = &builder.get_genesis().ledger;
        ledger.verify_certificate(
            &builder.get_cursor().validators,
            &record.header,
            &Certificate(bytes.into()),
        )
    };
    for validator_indices in [vec![], vec![0, 1], vec![0, 1, 1], vec![0, 2, 1]] {
        let mut bytes = (validator_indices.len() as u16).to_le_bytes().to_vec();
        bytes.extend(
            validator_indices.iter().flat_map(|&index| &certificate[2 + 66 * usize::from(index)..][..66]),
        );
        assert_eq!(verify_bytes(bytes), Err(QuorumError::NoQuorum { validator_indices }));
    }
    for bytes in [vec![], certificate[..199].to_vec(), [&certificate[..], &[0]].concat()] {
        let byte_count = bytes.len();
        assert_eq!(verify_bytes(bytes), Err(QuorumError::MalformedCertificate { byte_count }));
    }
}

#[test]
fn manifest_needs_a_quorum_of_the_validators_in_force() {
    let key_sets = [
        create_reference_builder().get_keys().to_vec(),
        create_rotating_builder().derive_keys(HANDOVER_INTERVAL),
    ];
    for (chain, keys) in build_chains(HANDOVER_INTERVAL, None).iter().zip(key_sets) {
        let (ledger, validators) = (&chain.ledger, &chain.build_cursor(chain.records.len()).validators);
        let sign_digest =
            |index: u16| keys[usize::from(index)].sign_manifest(ledger.get_chain_id(), index, &DIGEST);
        let verify_indices = |indices: &[u16]| {
            let signatures: Vec<_> = indices.iter().copied().map(sign_digest).collect();
            ledger.verify_manifest_quorum(validators, &DIGEST, &signatures)
        };
        assert_eq!(ledger.find_validator(validators, &keys[2].get_public_key()), Some(2));
        assert_eq!(verify_indices(&[0, 2, 3]), Ok(()));
        assert!(matches!(verify_indices(&[0, 2]), Err(QuorumError::NoQuorum { .. })));
        assert!(matches!(verify_indices(&[0, 2, 2]), Err(QuorumError::NoQuorum { .. })));

        let invalid = Err(QuorumError::InvalidSignature { validator_index: 0 });
        assert_eq!(ledger.verify_manifest_quorum(validators, &[0; 32], &[0, 1, 2].map(sign_digest)), invalid);
        let other_chain_signature = keys[0].sign_manifest(ChainId([1; 32]), 0, &DIGEST);
        assert_eq!(ledger.verify_manifest_signature(validators, &DIGEST, &other_chain_signature), invalid);
        assert_eq!(
            ledger.verify_manifest_signature(
                validators,
                &DIGEST,
                &ValidatorSignature { validator_index: 4, ..sign_digest(0) }
            ),
            Err(QuorumError::UnknownValidator { validator_index: 4, validator_count: 4 })
        );
    }
}

#[test]
fn retired_validator_cannot_sign_a_manifest() {
    let [_, chain] = build_chains(HANDOVER_INTERVAL, None);
    let key = &create_rotating_builder().derive_keys(0)[0];
    let signature = key.sign_manifest(chain.ledger.get_chain_id(), 0, &DIGEST);
    let verify_with = |validators| chain.ledger.verify_manifest_signature(&validators, &DIGEST, &signature);
    assert_eq!(verify_with(chain.build_cursor(99).validators), Ok(()));
    assert_eq!(
        verify_with(chain.build_cursor(100).validators),
        Err(QuorumError::InvalidSignature { validator_index: 0 })
    );
    assert_eq!(verify_with(ValidatorState::default()), Err(QuorumError::MalformedValidatorState));
}

#[test]
fn block_signature_is_not_a_manifest_signature() {
    let mut builder = create_reference_builder();
    let record = builder.append_block(0, Bytes::new(), true);
    let signature =
        ValidatorSignature { validator_index: 0, signature: record.certificate.unwrap().0.slice(4..68) };
    let (ledger, validators) = (&builder.get_genesis().ledger, &builder.get_cursor().validators);
    let result = ledger.verify_manifest_signature(validators, &record.header.id.0, &signature);
    assert_eq!(result, Err(QuorumError::InvalidSignature { validator_index: 0 }));
}
