//! The standard ledger, and the conformance of all built-in ledgers.

use std::num::NonZeroU64;

use bytes::Bytes;
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::*;

const HANDOVER_INTERVAL: NonZeroU64 = NonZeroU64::new(3).unwrap();
const BODY_LENGTHS: [usize; 7] = [0, 1, 1024, 1025, 5000, 70_000, 3];

fn create_builder() -> ChainBuilder {
    ChainBuilder::with_handovers(&ChainParameters::default(), Some(HANDOVER_INTERVAL)).unwrap()
}

fn build_records(mut append_block: impl FnMut(u64, Bytes, bool) -> Record) -> Vec<Record> {
    let build_record = |(height, body_length): (u64, usize)| {
        append_block(height * 5000, (0..body_length).map(|index| (index % 251) as u8).collect(), height == 6)
    };
    (0..).zip(BODY_LENGTHS).map(build_record).collect()
}

fn build_chain() -> (ChainBuilder, Vec<Record>) {
    let mut builder = create_builder();
    let records = build_records(|timestamp_ms, body, is_certified| {
        builder.append_block(timestamp_ms, body, is_certified)
    });
    (builder, records)
}

fn verify_chain(builder: &ChainBuilder, records: &[Record]) -> Result<VerifiedHeaders, ChainError> {
    let ledger = &*builder.get_genesis().ledger;
    verify_records(ledger, &ChainCursor::new(ledger), records, |_| None)
}

#[test]
fn built_in_ledgers_conform() {
    let parameters = ChainParameters::default();
    for mut builder in [create_builder(), ChainBuilder::new(&parameters).unwrap()] {
        let records =
            build_records(|time_ms, body, is_certified| builder.append_block(time_ms, body, is_certified));
        assert_eq!(conformance::check_ledger(&*builder.get_genesis().ledger, &records), Ok(()));
    }
    let mut builder = rotating::ChainBuilder::new(&parameters, HANDOVER_INTERVAL).unwrap();
    let records =
        build_records(|time_ms, body, is_certified| builder.append_block(time_ms, body, is_certified));
    assert_eq!(conformance::check_ledger(&*builder.get_genesis().ledger, &records), Ok(()));
}

/// Computes the ids from the formulas of `docs/ledger-formats.md`.
#[test]
fn ids_follow_the_documented_format() {
    let (builder, records) = build_chain();
    let encode_keys =
        |height| Vec::from_iter(builder.derive_keys(height).iter().flat_map(ValidatorKey::get_public_key));
    let fields =
        hex::decode(concat!("ff00", "06000000", "746573742d30", "8813000000000000", "80841e00", "0400"))
            .unwrap();
    let chain_id = blake3::hash(&[&b"cistern/standard-chain/v1"[..], &fields, &encode_keys(0)].concat());
    assert_eq!(records[0].header.parent_id.0, *chain_id.as_bytes());

    let fields = hex::decode(concat!("0200000000000000", "1027000000000000", "00040000")).unwrap();
    let body_hash = blake3::hash(&records[2].body);
    let header =
        [&fields[..], &records[1].header.id.0, body_hash.as_bytes(), &[4, 0], &encode_keys(3), &[0]].concat();
    assert_eq!(records[2].header.id.0, *blake3::hash(&header).as_bytes());
    let mut stream = Vec::new();
    write_record(&*builder.get_genesis().ledger, &records[2], &mut stream);
    assert_eq!(stream, [&header[..], &records[2].certificate.as_ref().unwrap().0, &records[2].body].concat());
}

#[test]
fn handover_replaces_the_validators() {
    let (builder, mut records) = build_chain();
    let ledger = &*builder.get_genesis().ledger;
    let validators =
        ledger.list_validators(&verify_chain(&builder, &records).unwrap().get_end_cursor().validators);
    let is_retained =
        |(validator, key): (&Validator, &ValidatorKey)| validator.public_key == key.get_public_key();
    assert_eq!(
        Vec::from_iter(validators.iter().zip(builder.get_keys()).map(is_retained)),
        [false, false, true, true]
    );

    let retired_keys = builder.derive_keys(5);
    records[6].certificate =
        Some(ValidatorKey::certify_block(&retired_keys, ledger.get_chain_id(), records[6].header.id));
    let reason = QuorumError::InvalidSignature { validator_index: 1 };
    assert_eq!(verify_chain(&builder, &records), Err(ChainError::InvalidCertificate { height: 6, reason }));
    records[2].certificate = None;
    assert_eq!(verify_chain(&builder, &records), Err(ChainError::MissingCertificate { height: 2 }));
}

#[test]
fn handover_to_an_invalid_set_is_refused() {
    let builder = create_builder();
    let hand_over = |next_keys: &[[u8; 32]]| {
        let header = reference::build_header(0, builder.get_cursor().parent_id, 0, 0, &[0; 32]);
        let header = standard::extend_header(header, next_keys, &[]);
        let record =
            Record { certificate: Some(builder.certify_header(&header)), header, body: Bytes::new() };
        verify_chain(&builder, &[record]).map(drop).map_err(|error| error.to_string())
    };
    let key = builder.get_keys()[0].get_public_key();
    assert_eq!(hand_over(&[key]), Ok(()));
    assert!(hand_over(&[key, key]).unwrap_err().contains("validators[1] duplicates validators[0]"));
    assert!(
        hand_over(&[key, [0; 32]]).unwrap_err().contains("validators[1] is not a valid ed25519 public key")
    );
    assert!(hand_over(&[key; 256]).unwrap_err().contains("key_count 256 exceeds max_validator_count 255"));
}

#[test]
fn validator_limit_is_a_value_of_the_standard_ledger() {
    let parse_limit = |builder: ChainBuilder, limit: u16| {
        Genesis::parse(&format!("max_validator_count = {limit}\n{}", builder.get_genesis_text()))
            .map(|genesis| genesis.ledger.get_chain_id())
            .map_err(|error| error.to_string())
    };
    let chain_id = create_builder().get_genesis().ledger.get_chain_id();
    assert_eq!(parse_limit(create_builder(), 255), Ok(chain_id));
    assert_ne!(parse_limit(create_builder(), 4).unwrap(), chain_id);
    assert_eq!(parse_limit(create_builder(), 3).unwrap_err(), "validators has 4 keys; expected 1 to 3");
    let reference = ChainBuilder::new(&ChainParameters::default()).unwrap();
    assert!(parse_limit(reference, 255).unwrap_err().contains("only the standard ledger"));
}

/// Returns a chain of 12 validators, one of which changes after each block.
fn build_changing_chain() -> (ChainBuilder, Vec<Record>) {
    let parameters = ChainParameters { validator_count: 12, ..Default::default() };
    let mut builder = ChainBuilder::with_replacements(&parameters, NonZeroU64::MIN).unwrap();
    let records = build_records(|time_ms, body, _| builder.append_block(time_ms, body, true));
    (builder, records)
}

#[test]
fn replacements_change_a_sixth_of_the_validators_without_a_handover() {
    let (builder, mut records) = build_changing_chain();
    let ledger = &*builder.get_genesis().ledger;
    assert_eq!(conformance::check_ledger(ledger, &records), Ok(()));
    let handovers = records.iter().filter(|record| ledger.get_handover(&record.header).is_some());
    assert_eq!(Vec::from_iter(handovers.map(|record| record.header.height)), [0, 3, 6]);
    let keys = builder.derive_keys(3);
    let suffix = [&[2, 1, 0][..], &keys[1].get_public_key(), &[2, 0], &keys[2].get_public_key()].concat();
    assert!(records[3].header.compact.ends_with(&suffix));

    [1, 2, 4].into_iter().for_each(|height| records[height].certificate = None);
    let state = verify_chain(&builder, &records[..6]).unwrap().get_end_cursor().validators.clone();
    let expected_keys = Vec::from_iter(builder.derive_keys(5).iter().map(ValidatorKey::get_public_key));
    assert!(ledger.list_validators(&state).iter().map(|validator| &validator.public_key).eq(&expected_keys));
    assert_eq!(ledger.find_validator(&state, &expected_keys[4]), Some(4));

    let prefixes =
        [0, 3, 5].map(|height| (records[height].header.clone(), records[height].certificate.clone()));
    let mut proof = encode_proof_prefix(ledger, &prefixes);
    write_record(ledger, &records[5], &mut proof);
    assert_eq!(verify_proof(ledger, proof.into()), Ok(records[5].clone()));

    let retired_keys = builder.derive_keys(4);
    records[5].certificate =
        Some(ValidatorKey::certify_block(&retired_keys, ledger.get_chain_id(), records[5].header.id));
    let reason = QuorumError::InvalidSignature { validator_index: 4 };
    assert_eq!(verify_chain(&builder, &records), Err(ChainError::InvalidCertificate { height: 5, reason }));
}

#[test]
fn invalid_replacements_are_refused_although_their_keys_sign() {
    let (builder, _) = build_changing_chain();
    let ledger = &*builder.get_genesis().ledger;
    let new_key = |number| ValidatorKey::from_secret(&[number; 32]);
    for (replacements, is_valid) in [
        (vec![(0, new_key(1)), (5, new_key(2))], true),
        (vec![(0, new_key(1)), (5, new_key(2)), (6, new_key(3))], false),
        (vec![(5, new_key(1)), (0, new_key(2))], false),
        (vec![(0, new_key(1)), (0, new_key(2))], false),
        (vec![(0, new_key(1)), (5, new_key(1))], false),
        (vec![(0, builder.get_keys()[1].clone())], false),
        (vec![(12, new_key(1))], false),
    ] {
        let mut keys = builder.get_keys().to_vec();
        for (index, key) in replacements.iter().filter(|entry| entry.0 < 12) {
            keys[usize::from(*index)] = key.clone();
        }
        let entries = Vec::from_iter(replacements.iter().map(|(index, key)| (*index, key.get_public_key())));
        let header = reference::build_header(0, BlockId(ledger.get_chain_id().0), 0, 0, &[0; 32]);
        let header = standard::extend_header(header, &[], &entries);
        let certificate = ValidatorKey::certify_block(&keys, ledger.get_chain_id(), header.id);
        let validators = ledger.get_initial_validators();
        assert_eq!(ledger.verify_transition(&validators, &header).is_ok(), is_valid, "{entries:?}");
        assert_eq!(
            ledger.verify_certificate(&validators, &header, &certificate).is_ok(),
            is_valid,
            "{entries:?}"
        );
    }
}

#[test]
fn replacement_is_refused_unless_the_genesis_file_allows_it() {
    let parameters = ChainParameters { validator_count: 12, ..Default::default() };
    let builder = ChainBuilder::with_handovers(&parameters, Some(HANDOVER_INTERVAL)).unwrap();
    let allow_replacements = |text: &str| Genesis::parse(&format!("allow_key_replacements = true\n{text}"));
    let default_ledger = &builder.get_genesis().ledger;
    let opt_in_ledger = &allow_replacements(builder.get_genesis_text()).unwrap().ledger;
    assert_ne!(default_ledger.get_chain_id(), opt_in_ledger.get_chain_id());

    let mut keys = builder.get_keys().to_vec();
    keys[5] = ValidatorKey::from_secret(&[1; 32]);
    for (ledger, is_valid) in [(default_ledger, false), (opt_in_ledger, true)] {
        let header = reference::build_header(0, BlockId(ledger.get_chain_id().0), 0, 0, &[0; 32]);
        let header = standard::extend_header(header, &[], &[(5, keys[5].get_public_key())]);
        let certificate = ValidatorKey::certify_block(&keys, ledger.get_chain_id(), header.id);
        let validators = ledger.get_initial_validators();
        assert_eq!(ledger.verify_certificate(&validators, &header, &certificate).is_ok(), is_valid);
        let mut prefix = Vec::new();
        ledger.write_record_prefix(&header, Some(&certificate), &mut prefix);
        for error in [
            ledger.parse_record_prefix(&prefix).err(),
            ledger.expand_header(0, header.parent_id, &header.compact).err(),
            ledger.verify_transition(&validators, &header).err(),
        ] {
            let names_key =
                error.map(|error| error.to_string().contains("does not set allow_key_replacements"));
            assert_eq!(names_key, (!is_valid).then_some(true));
        }
    }

    let error = allow_replacements(ChainBuilder::new(&parameters).unwrap().get_genesis_text()).unwrap_err();
    assert_eq!(error.to_string(), "allow_key_replacements is set, but only the standard ledger has that key");
}
