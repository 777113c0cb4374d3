//! Certificates and handovers while the validators change.

use cistern_cometbft::ChainBuilder;
use cistern_ledger::*;

use crate::{FIRST_HEIGHT, append_block, build_genesis, convert_chain, verify_chain};

/// Returns the records of a chain whose block 1 changes the powers from 60, 30 and 10 to `next_powers`.
fn build_chain(next_powers: &[u64]) -> (ChainBuilder, Vec<Record>) {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[60, 30, 10]);
    for next_powers in [None, Some(next_powers), None] {
        append_block(&mut builder, 0, next_powers);
    }
    let records = convert_chain(&builder);
    (builder, records)
}

#[test]
fn only_a_move_of_over_a_sixth_of_the_power_is_a_handover() {
    for (next_powers, is_handover) in
        [([60, 30, 10, 20], false), ([60, 30, 10, 21], true), ([6, 3, 1, 0], false)]
    {
        let (builder, records) = build_chain(&next_powers);
        let ledger = build_genesis(&builder).ledger;
        assert_eq!(ledger.get_handover(&records[1].header).is_some(), is_handover);
        assert_eq!(records[1].certificate.is_some(), is_handover);
        let validators =
            ledger.list_validators(&verify_chain(&builder, &records).unwrap().get_end_cursor().validators);
        let total_power: u64 = validators.iter().map(|validator| validator.voting_power).sum();
        assert_eq!(total_power, next_powers.iter().sum::<u64>());
    }
}

#[test]
fn proof_needs_no_header_between_the_handover_and_its_block() {
    let (builder, records) = build_chain(&[60, 30, 10, 20]);
    let ledger = build_genesis(&builder).ledger;
    let headers = [0, 2].map(|height| (records[height].header.clone(), records[height].certificate.clone()));
    let mut proof = encode_proof_prefix(&*ledger, &headers);
    write_record(&*ledger, &records[2], &mut proof);
    assert_eq!(verify_proof(&*ledger, proof.into()), Ok(records[2].clone()));
}

/// The smallest validator declares a set that it controls, as changes to the trusted one.
#[test]
fn commit_of_a_set_that_is_far_from_the_trusted_one_is_refused() {
    let (builder, _) = build_chain(&[60, 30, 10]);
    let ledger = build_genesis(&builder).ledger;
    let mut fork = ChainBuilder::new(FIRST_HEIGHT, &[0, 0, 10]);
    append_block(&mut fork, 0, None);
    let Record { header, certificate, .. } = convert_chain(&fork).remove(0);
    let certificate = certificate.unwrap();
    let removals = [[0; 10], [1, 0, 0, 0, 0, 0, 0, 0, 0, 0]].concat();
    let forged = [&certificate.0[..4], &20u32.to_le_bytes(), &removals, &certificate.0[8..]].concat();
    assert_eq!(
        ledger.verify_certificate(&ledger.get_initial_validators(), &header, &Certificate(forged.into())),
        Err(QuorumError::NoQuorum { validator_indices: vec![0] })
    );
}

#[test]
fn commit_needs_over_two_thirds_of_the_power() {
    const VOTE_BYTES: usize = 77;
    for (powers, is_valid) in
        [([40, 21, 29], true), ([40, 20, 30], true), ([30, 30, 30], false), ([31, 30, 29], true)]
    {
        let mut builder = ChainBuilder::new(FIRST_HEIGHT, &powers);
        append_block(&mut builder, 0, None);
        let mut records = convert_chain(&builder);
        let certificate = records[0].certificate.take().unwrap().0;
        // The last vote becomes absent.
        records[0].certificate =
            Some(Certificate([&certificate[..certificate.len() - VOTE_BYTES], &[1]].concat().into()));
        assert_eq!(verify_chain(&builder, &records).is_ok(), is_valid, "{powers:?}");
    }
}

/// The id does not cover the transition, so only the state of the chain can refuse another.
#[test]
fn other_transition_of_a_certified_header_is_a_lie() {
    let (builder, mut records) = build_chain(&[60, 30, 11]);
    let compact = &mut records[1].header.compact;
    let power_offset = compact.len() - 8;
    compact[power_offset] += 1;
    let error = verify_chain(&builder, &records).unwrap_err();
    assert!(
        error.is_proven_lie() && error.to_string().contains("not the one to next_validators_hash"),
        "{error}"
    );
}

#[test]
fn proof_authenticates_the_changes_of_its_block() {
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &[60, 30, 10]);
    for next_powers in [[60, 30, 10], [61, 30, 10], [61, 30, 11], [61, 30, 11]] {
        append_block(&mut builder, 0, Some(&next_powers));
    }
    let (ledger, mut records) = (build_genesis(&builder).ledger, convert_chain(&builder));
    let verify_block = |records: &[Record], heights: &[usize]| {
        let get_prefix =
            |&height: &usize| (records[height].header.clone(), records[height].certificate.clone());
        let mut proof = encode_proof_prefix(&*ledger, &Vec::from_iter(heights.iter().map(get_prefix)));
        write_record(&*ledger, &records[2], &mut proof);
        verify_proof(&*ledger, proof.into()).is_ok()
    };
    assert!(verify_block(&records, &[0, 1, 2, 3]) && !verify_block(&records, &[0, 2, 3]));
    let compact = &mut records[2].header.compact;
    let power_offset = compact.len() - 8;
    compact[power_offset] += 1;
    assert!(!verify_block(&records, &[0, 1, 2, 3]) && !verify_block(&records, &[0, 2, 3]));
}

/// The id does not cover the transition, so a link that hides a handover still ends at the pin.
#[test]
fn link_that_hides_a_handover_below_the_pin_is_refused() {
    let (mut builder, _) = build_chain(&[60, 30, 10, 21]);
    append_block(&mut builder, 0, None);
    let (records, mut file) = (convert_chain(&builder), builder.get_genesis_file().clone());
    file.pin = Some(format!("{}:{}", FIRST_HEIGHT + 2, records[2].header.id));
    let ledger = file.build_genesis().unwrap().ledger;
    let verify_block = |handover: &[u8]| {
        let mut proof = encode_pin_link_start(&records[0].header, 4);
        let compact = |height: usize| &records[height].header.compact[..];
        proof.extend([compact(0), handover, compact(2), compact(3)].concat());
        let prefixes =
            [0, 1, 3].map(|height| (records[height].header.clone(), records[height].certificate.clone()));
        proof.extend(encode_proof_prefix(&*ledger, &prefixes));
        write_record(&*ledger, &records[3], &mut proof);
        verify_proof(&*ledger, proof.into()).map(drop)
    };
    let handover = &records[1].header.compact[..];
    assert_eq!(verify_block(handover), Ok(()));
    // The section of the tag and four validators becomes one of changes.
    let start = &handover[..handover.len() - (4 + 1 + 4 * 40)];
    let error = verify_block(&[start, &11u32.to_le_bytes(), &[0; 11]].concat()).unwrap_err();
    assert!(error.to_string().contains("not the one to next_validators_hash"), "{error}");
}
