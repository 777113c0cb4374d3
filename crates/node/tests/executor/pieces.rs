//! Large bodies as pieces: verification, forwarding, assembly and serving from the store.

use std::sync::atomic::Ordering;

use cistern_protocol::{ClientGroup, Job, JobError, Outcome, PieceMask, Refusal, Request, RequestId};

use crate::chain::Chain;
use crate::harness::{Harness, SOURCE};

/// Four whole pieces and a short one.
const BODY_BYTES: u32 = (256 << 10) + 1000;
const PIECE_COUNT: u8 = 5;

/// Returns a node with the body at height 0, and one with only its header.
fn start_nodes() -> (Harness, Harness) {
    let chain = Chain::generate_single_block(BODY_BYTES);
    let (mut server, mut client) = (Harness::new(&chain.genesis), Harness::new(&chain.genesis));
    server.submit_blocks(chain.encode_stream(0..1)).unwrap();
    client.append_headers(0, chain.encode_headers(0..1)).unwrap();
    (server, client)
}

fn serve_piece(harness: &mut Harness, index: u8) -> Result<Vec<u8>, Refusal> {
    harness.serve_request(Request::BodyPiece { height: 0, index })
}

fn store_piece(harness: &mut Harness, index: u8, payload: &[u8]) -> Result<PieceMask, JobError> {
    match harness.run_job(Job::StorePiece {
        is_buffered: false,
        source: SOURCE,
        height: 0,
        index,
        payload: payload.to_vec().into(),
    }) {
        Outcome::PieceStored { source: SOURCE, result, .. } => result,
        outcome => panic!("unexpected {outcome:?}"),
    }
}

#[test]
fn pieces_are_served_on_arrival_and_the_last_one_stores_the_body() {
    let (mut server, mut client) = start_nodes();
    for (index, expected_pieces) in [(4, 0b10000), (0, 0b10001), (2, 0b10101), (3, 0b11101), (1, 0)] {
        assert!(client.inventory.raw_heights.is_empty());
        assert_eq!(serve_piece(&mut client, index), Err(Refusal::Unavailable));
        let payload = serve_piece(&mut server, index).unwrap();
        for _ in 0..2 {
            assert_eq!(store_piece(&mut client, index, &payload), Ok(expected_pieces));
        }
        assert_eq!(serve_piece(&mut client, index), Ok(payload));
    }
    let request = Request::Bodies { heights: 0..1 };
    assert_eq!(client.serve_request(request.clone()).unwrap(), server.serve_request(request).unwrap());
}

#[test]
fn false_piece_is_a_lie_and_is_not_served() {
    let (mut server, mut client) = start_nodes();
    let valid = serve_piece(&mut server, 1).unwrap();
    let flip_bit = |offset: usize| [&valid[..offset], &[valid[offset] ^ 1], &valid[offset + 1..]].concat();
    for payload in [
        flip_bit(0),
        flip_bit(valid.len() - 1),
        valid[..valid.len() - 32].to_vec(),
        [&valid[..], &[0]].concat(),
        Vec::new(),
        serve_piece(&mut server, 2).unwrap(),
    ] {
        assert!(matches!(store_piece(&mut client, 1, &payload), Err(JobError::Lie(_))));
        assert_eq!(serve_piece(&mut client, 1), Err(Refusal::Unavailable));
    }
}

#[test]
fn failed_write_keeps_the_other_pieces_until_they_are_discarded() {
    for (is_discarded, expected_pieces) in [(false, 0), (true, 1)] {
        let (mut server, mut client) = start_nodes();
        client.file_system.is_full.store(true, Ordering::SeqCst);
        for index in 1..PIECE_COUNT {
            store_piece(&mut client, index, &serve_piece(&mut server, index).unwrap()).unwrap();
        }
        let payload = serve_piece(&mut server, 0).unwrap();
        assert!(matches!(store_piece(&mut client, 0, &payload), Err(JobError::Local(_))));
        client.file_system.is_full.store(false, Ordering::SeqCst);
        if is_discarded {
            client.executor.run_job(Job::DiscardPieces(0));
        }
        assert_eq!(store_piece(&mut client, 0, &payload), Ok(expected_pieces));
        assert_eq!(client.inventory.raw_heights.is_empty(), is_discarded);
    }
}

#[test]
fn damaged_piece_is_not_served_with_a_cached_proof() {
    let (mut server, _) = start_nodes();
    let payloads = Vec::from_iter((0..PIECE_COUNT).map(|index| serve_piece(&mut server, index).unwrap()));
    server.damage_file("raw");
    for (index, expected) in (0..).zip(payloads) {
        assert!(serve_piece(&mut server, index).ok().is_none_or(|payload| payload == expected));
    }
    assert!(server.inventory.raw_heights.is_empty());
}

#[test]
fn piece_outside_the_chain_or_the_body_is_refused() {
    let (mut server, _) = start_nodes();
    serve_piece(&mut server, 0).unwrap();
    for (height, index) in [(0, PIECE_COUNT), (0, u8::MAX), (1, 0), (u64::MAX, 0)] {
        assert_eq!(server.serve_request(Request::BodyPiece { height, index }), Err(Refusal::Unavailable));
    }
}

#[test]
fn newest_body_is_served_from_memory_except_to_a_leaving_client() {
    let (mut server, mut client) = start_nodes();
    let payloads = Vec::from_iter((0..PIECE_COUNT).map(|index| serve_piece(&mut server, index).unwrap()));
    for (index, payload) in (0..).zip(&payloads) {
        store_piece(&mut client, index, payload).unwrap();
    }
    client.damage_file("raw");
    for (index, payload) in (0..).zip(&payloads) {
        assert_eq!(serve_piece(&mut client, index).as_ref(), Ok(payload));
    }
    for index in 0..PIECE_COUNT {
        client.run_job(Job::Serve {
            connection: SOURCE,
            group: ClientGroup::from_ip([127, 0, 0, 1].into()),
            id: RequestId(1),
            request: Request::BodyPiece { height: 0, index },
            is_client_leaving: true,
        });
    }
    assert!(client.inventory.raw_heights.is_empty());
    assert_eq!(serve_piece(&mut client, 0), Err(Refusal::Unavailable));
}

#[test]
fn false_piece_of_a_partial_body_is_a_lie_and_is_not_served() {
    let (mut server, mut client) = start_nodes();
    store_piece(&mut client, 0, &serve_piece(&mut server, 0).unwrap()).unwrap();
    let mut payload = serve_piece(&mut server, 1).unwrap();
    payload[0] ^= 1;
    assert!(matches!(store_piece(&mut client, 1, &payload), Err(JobError::Lie(_))));
    assert_eq!(serve_piece(&mut client, 1), Err(Refusal::Unavailable));
}
