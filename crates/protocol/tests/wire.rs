//! Pins the frame format, and checks the decoder's limits.

use cistern_code::statement::{PageId, Refutation, SignedIndices, Topic, Version};
use cistern_code::{BufferPool, Commitment, DropletId};
use cistern_ledger::{BlockId, Certificate, HeaderBatch, ValidatorSignature};
use cistern_protocol::peers::{
    ForkEvidence, Hello, HolderRequest, Introduction, IntroductionRequest, MAX_PEERING_MESSAGE_BYTES,
    PeerRecord, PeeringMessage, Query, RecordFilter, StandingRequest,
};
use cistern_protocol::wire::{self, FrameDecoder, MAX_CONTROL_BYTES, WireError};
use cistern_protocol::{
    Announcement, Control, JoinState, KeyClaims, Load, MAX_ANNOUNCED_RANGES, ManifestSignature, Message,
    PeerKey, Refusal, Request, RequestId, StatementClaim, StatementRequest, SymbolOffer, Tip,
};
use ed25519_dalek::SigningKey;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const ID: RequestId = RequestId(7);
const MAX_PAYLOAD_BYTES: u64 = 4;
const DATA_START: &str = "01 10000000 0700000000000000 0400000000000000";
const HELLO_BODY: &str = "00 00 0103 01 0161 0162 05 00 007f000001 00 01";
/// A record's key, address, slice, sequence number and signature.
const RECORD: &str = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c 007f000001f239 05 09 \
    66e69cdebed24cbfdd2f1ab6c91549215e38bc6c84977617e208fe0375bc8731 \
    43482ef7dd72c80c36a611bae31ec421fe4ba115dcec3a9edf838a072694900a";

fn parse_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

fn create_control_frame(body: &str) -> Vec<u8> {
    let body = parse_hex(body);
    [&[0][..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

fn encode_control(control: &Control) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode_control(control, &mut frame).unwrap();
    frame
}

/// Decodes `bytes` in pieces of `piece_bytes`, with request `ID` outstanding.
fn decode_pieces(bytes: &[u8], piece_bytes: usize) -> Result<Vec<Message>, WireError> {
    let mut decoder = FrameDecoder::new(BufferPool::new());
    decoder.expect_response(ID, MAX_PAYLOAD_BYTES);
    let mut messages = Vec::new();
    for mut piece in bytes.chunks(piece_bytes) {
        while let Some(message) = decoder.decode_next(&mut piece)? {
            messages.push(message);
        }
    }
    Ok(messages)
}

fn create_vectors() -> Vec<(Control, &'static str)> {
    let hello = Hello {
        versions: 1..=3,
        genesis_values: vec![("a".into(), "b".into())],
        slice: 5,
        record: None,
        observed_ip: [127, 0, 0, 1].into(),
        query: None,
        capabilities: 1,
        release: None,
    };
    let announcement = Announcement {
        clock_unix_ms: 1,
        slice: 5,
        slice_epochs: [0..2, 4..9].into(),
        ..Announcement::default()
    };
    let droplet = DropletId { slice: 300, slot: 11 };
    let create_announcement =
        |join_state| Control::Announce(Box::new(Announcement { join_state, ..Announcement::default() }));
    let create_request = |request| Control::Request { id: ID, request };
    vec![
        (Control::Peering(PeeringMessage::Hello(Box::new(hello))), HELLO_BODY),
        (Control::Peering(PeeringMessage::Goodbye("x".into())), "00 01 0178"),
        (Control::Announce(Box::new(announcement)), "01 01 00 05 02 0002 0409 00 00 00 00 00 00"),
        (create_announcement(JoinState::Joining), "01 00 00 00 00 00 00 00 00 00 00 01"),
        (create_announcement(JoinState::Provisional), "01 00 00 00 00 00 00 00 00 00 00 03"),
        (create_announcement(JoinState::Joined), "01 00 00 00 00 00 00 00 00 00 00 02"),
        (create_request(Request::Headers { heights: 0..256 }), "02 07 00 00 8002"),
        (create_request(Request::Bodies { heights: 1..2 }), "02 07 01 01 02"),
        (create_request(Request::Droplet { epoch: 2, droplet }), "02 07 02 02 ac02 0b"),
        (
            create_request(Request::DropletRange { epoch: 2, droplet, range: 1..9 }),
            "02 07 03 02 ac02 0b 01 09",
        ),
        (create_request(Request::RepairList { epoch: 2 }), "02 07 06 02"),
        (create_request(Request::Manifest { epoch: 2 }), "02 07 04 02"),
        (create_request(Request::DropletHashes { epoch: 2, slice: 300 }), "02 07 05 02 ac02"),
        (create_request(Request::CertificateIndex { intervals: 1..2 }), "02 07 07 01 02"),
        (
            create_request(Request::Certificates { interval: 1, heights: [257, 511].into_iter().collect() }),
            "02 07 08 01 0200000000000000000000000000000000000000000000000000000000000080",
        ),
        (
            create_request(Request::CertificateShards { intervals: 1..2, sample_offset: Some(9) }),
            "02 07 09 01 02 0109",
        ),
        (create_request(Request::BodyPiece { height: 300, index: 5 }), "02 07 0a ac02 05"),
        (Control::Pieces { height: 300, pieces: 0x81 }, "09 ac02 8101"),
        (create_request(Request::DropletSample { epoch: 2, droplet, offset: 5 }), "02 07 0d 02 ac02 0b 05"),
        (create_request(Request::ArchivedShard { interval: 2, slice: 300 }), "02 07 0e 02 ac02"),
        (create_request(Request::SliceHashes { epoch: 2 }), "02 07 0c 02"),
        (Control::Cancel { id: ID }, "03 07"),
        (Control::Refuse { id: ID, refusal: Refusal::Unavailable }, "04 07 01"),
        (Control::Refuse { id: ID, refusal: Refusal::Cancelled }, "04 07 02"),
        (Control::Refuse { id: ID, refusal: Refusal::Busy { retry_after_ms: 100 } }, "04 07 00 64"),
        (Control::Echo { id: ID }, "06 07"),
        (Control::EchoReply { id: ID, received_at_ms: 300 }, "07 07 ac02"),
        (
            create_request(Request::ProvenDroplet { epoch: 2, droplet, is_forwarded: true }),
            "02 07 0f 02 ac02 0b 01",
        ),
        (
            Control::Droplets(cistern_protocol::DropletOffer {
                epoch: 2,
                droplets: vec![droplet],
                arriving: vec![],
            }),
            "0c 02 01 ac02 0b 00",
        ),
        (Control::Symbols(SymbolOffer { epoch: 2, bitmap: vec![0x81, 0] }), "08 02 02 8100"),
        (
            create_request(Request::Droplet { epoch: 2, droplet: DropletId::new_symbol(3) }),
            "02 07 02 02 ffffffff0f 0f",
        ),
    ]
}

fn list_vectors() -> impl Iterator<Item = (Control, String)> {
    let vectors = create_vectors().into_iter().map(|(control, body)| (control, body.to_owned()));
    vectors.chain(create_peering_vectors()).chain(create_hash_vectors())
}

fn create_peering_vectors() -> Vec<(Control, String)> {
    let introduction = Box::new(Introduction {
        key: PeerKey([0xaa; 32]),
        address: ([127, 0, 0, 1], 7410).into(),
        is_dialable: true,
    });
    let introduction_body = format!("{} 00 7f000001 f239 01", "aa".repeat(32));
    let record = PeerRecord::sign(&SigningKey::from_bytes(&[1; 32]), ([127, 0, 0, 1], 7410).into(), 5, 9);
    let query = Query { max_count: 300, slice: Some(5), known: RecordFilter::default() };
    let vectors = [
        (PeeringMessage::Query(query), "00 02 ac02 0105 00 00".to_owned()),
        (PeeringMessage::Records(vec![record.clone().into()]), format!("00 03 01 {RECORD}")),
        (PeeringMessage::OwnRecord(Box::new(record)), format!("00 04 {RECORD}")),
        (
            PeeringMessage::ForkEvidence(Box::new(ForkEvidence { first_height: 300, payload: vec![7, 8] })),
            "00 0b ac02 02 0708".to_owned(),
        ),
        (PeeringMessage::Ping, "00 05".to_owned()),
        (PeeringMessage::Pong, "00 06".to_owned()),
        (PeeringMessage::DialBack(7410), "00 07 f239".to_owned()),
        (PeeringMessage::DialBackResult(true), "00 08 01".to_owned()),
        (
            PeeringMessage::RequestHolder(HolderRequest { slice: 300, port: 7410, is_dialable: false }),
            "00 0c ac02 f239 00".to_owned(),
        ),
        (PeeringMessage::HolderIntroduction(None), "00 0d 00".to_owned()),
        (
            PeeringMessage::StandingRequest(Some(StandingRequest {
                port: 7410,
                is_dialable: true,
                known_keys: vec![[1, 2]],
            })),
            "00 0e 01 f239 01 01 0102".to_owned(),
        ),
        (PeeringMessage::UplinkOffer(None), "00 0f 00".to_owned()),
        (PeeringMessage::UplinkIntroduction(introduction.clone()), format!("00 10 {introduction_body}")),
        (PeeringMessage::JoinerIntroduction(introduction.clone()), format!("00 11 {introduction_body}")),
        (
            PeeringMessage::RequestIntroduction(IntroductionRequest {
                port: 7410,
                is_dialable: false,
                is_seeking: true,
            }),
            "00 09 f239 00 01".to_owned(),
        ),
        (PeeringMessage::Introduction(introduction), format!("00 0a {introduction_body}")),
    ];
    vectors.map(|(message, body)| (Control::Peering(message), body)).into()
}

fn create_hash_vectors() -> Vec<(Control, String)> {
    let signature = ManifestSignature {
        epoch: 2,
        commitment: Commitment { validator_height: 9, root: [0xaa; 32] },
        signature: ValidatorSignature { validator_index: 3, signature: vec![0xbb].into() },
    };
    let announcement = Announcement {
        tip: Some(Tip { height: 9, id: BlockId([0xaa; 32]), timestamp_ms: 300 }),
        raw_heights: Some(1..2).into_iter().collect(),
        is_subscribed: true,
        manifest_epochs: Some(3..4).into_iter().collect(),
        load: Load::Syncing,
        repair_epochs: Some(5..6).into_iter().collect(),
        certificate_weight: 300,
        ..Announcement::default()
    };
    let hash = "aa".repeat(32);
    let (key, topic) = ([0xaa; 32], Topic::Archived);
    let signed = SignedIndices { generation: 2, indices: Some(3..4).into_iter().collect() };
    let claims = KeyClaims {
        statements: vec![StatementClaim { key, topic, signed }],
        manifest_epochs: Some(5..6).into_iter().collect(),
        copied_epoch_end: 7,
        has_shard_copy: true,
        reports: vec![(key, Refutation { epoch: 8, slice: 300 })],
    };
    let held_version = Version { generation: 2, entry_count: 3 };
    let request = StatementRequest { key, page: PageId { topic, number: 300 }, held_version };
    vec![
        (
            Control::KeyClaims(Box::new(claims)),
            format!("0a 01 {hash} 01 02 010304 010506 07 01 01 {hash} 08 ac02"),
        ),
        (
            Control::Request { id: ID, request: Request::Statement(Box::new(request)) },
            format!("02 07 0b {hash} 01 ac02 02 03"),
        ),
        (
            Control::PageClaim(Box::new(cistern_protocol::PageClaim {
                key,
                first_page: PageId { topic, number: 300 },
                generation: 2,
                entry_counts: vec![0, 256],
            })),
            format!("0d {hash} 01 ac02 02 02 00 8002"),
        ),
        (Control::RawWindow([3..300; 1].into()), "0b 01 03 ac02".to_owned()),
        (Control::Signature(Box::new(signature)), format!("05 02 09 {hash} 03 01bb")),
        (
            Control::Announce(Box::new(announcement)),
            format!("01 00 01 09 {hash} ac02 00 00 010102 01 010304 010506 ac02 02"),
        ),
    ]
}

#[test]
fn header_batch_matches_its_vector() {
    let batch = HeaderBatch {
        first_height: 300,
        parent_id: BlockId([0xaa; 32]),
        header_count: 1,
        compact_headers: vec![0xbb, 0xcc].into(),
        certificates: vec![(300, Certificate(vec![0xdd].into()))],
    };
    let payload = parse_hex(&format!("ac02 {} 01 02bbcc 01 ac02 01dd", "aa".repeat(32)));
    assert_eq!(postcard::to_vec(&batch).unwrap(), payload);
    assert_eq!(postcard::from_bytes_exact::<HeaderBatch>(&payload).unwrap(), batch);
}

#[test]
fn control_frames_match_their_vectors() {
    for (control, body) in list_vectors() {
        let frame = create_control_frame(&body);
        assert_eq!(hex::encode(encode_control(&control)), hex::encode(&frame), "{control:?}");
        let [Message::Control(decoded)] = &decode_pieces(&frame, 1).unwrap()[..] else {
            panic!("{control:?}")
        };
        assert_eq!(encode_control(decoded), frame);
    }
}

#[test]
fn hello_of_a_later_version_with_more_fields_is_readable() {
    let messages = decode_pieces(&create_control_frame(&format!("{HELLO_BODY} ffffff")), 100).unwrap();
    let [Message::Control(Control::Peering(PeeringMessage::Hello(hello)))] = &messages[..] else { panic!() };
    assert_eq!(hello.versions, 1..=3);
}

#[test]
fn hello_may_end_with_the_release() {
    for (suffix, expected) in [("", None), (" 01 00 03 ac02", Some("0.3.300".to_owned()))] {
        let messages = decode_pieces(&create_control_frame(&format!("{HELLO_BODY}{suffix}")), 100).unwrap();
        let [Message::Control(Control::Peering(PeeringMessage::Hello(hello)))] = &messages[..] else {
            panic!()
        };
        assert_eq!(hello.release.map(|release| release.to_string()), expected);
    }
}

#[test]
fn hello_that_ends_before_the_capabilities_has_none() {
    let messages =
        decode_pieces(&create_control_frame(HELLO_BODY.strip_suffix(" 01").unwrap()), 100).unwrap();
    let [Message::Control(Control::Peering(PeeringMessage::Hello(hello)))] = &messages[..] else { panic!() };
    assert_eq!((hello.slice, hello.capabilities), (5, 0));
}

#[test]
fn control_frame_passes_between_data_parts_at_any_piece_size() {
    let mut bytes = Vec::new();
    wire::encode_data_start(ID, 4, &mut bytes);
    wire::encode_data_part_header(1, &mut bytes);
    bytes.push(0xaa);
    wire::encode_control(&Control::Cancel { id: RequestId(9) }, &mut bytes).unwrap();
    wire::encode_data_part_header(3, &mut bytes);
    bytes.extend([0xbb, 0xcc, 0xdd]);
    assert_eq!(bytes, parse_hex(&format!("{DATA_START} 02 01000000 aa 00 02000000 0309 02 03000000 bbccdd")));

    for piece_bytes in 1..=bytes.len() {
        let messages = decode_pieces(&bytes, piece_bytes).unwrap();
        let [Message::Control(Control::Cancel { .. }), Message::Data { id: ID, payload }] = &messages[..]
        else {
            panic!("{messages:?}");
        };
        assert_eq!(payload[..], [0xaa, 0xbb, 0xcc, 0xdd]);
    }
}

#[test]
fn empty_payload_has_no_parts() {
    let messages = decode_pieces(&parse_hex("01 10000000 0700000000000000 0000000000000000"), 100).unwrap();
    assert!(matches!(&messages[..], [Message::Data { id: ID, payload }] if payload.is_empty()));
}

#[test]
fn invalid_frames_are_refused_before_their_body() {
    let refusal = "00 03000000 040701";
    let cases = [
        ("09 00000000".to_owned(), "unknown frame kind 9"),
        ("00 00000000".to_owned(), "has length 0"),
        ("00 ffffffff".to_owned(), "has length 4294967295"),
        ("00 01000000 7f".to_owned(), "malformed control frame"),
        ("01 11000000".to_owned(), "has length 17"),
        ("02 01000000".to_owned(), "outside 1..=0"),
        ("01 10000000 0800000000000000 0100000000000000".to_owned(), "request 8, which is not outstanding"),
        ("01 10000000 0700000000000000 0500000000000000".to_owned(), "5 bytes, above the limit of 4"),
        (format!("{DATA_START} 02 05000000"), "outside 1..=4"),
        (format!("{DATA_START} {DATA_START}"), "before the one for request 7 ended"),
        (format!("{DATA_START} {refusal}"), "not outstanding"),
        (format!("{refusal} {DATA_START}"), "not outstanding"),
    ];
    for (bytes, expected_error) in cases {
        let error = decode_pieces(&parse_hex(&bytes), 100).unwrap_err().to_string();
        assert!(error.contains(expected_error), "{bytes}: {error}");
    }
}

#[test]
fn announcement_with_empty_reversed_or_too_many_ranges_is_refused() {
    let raw_heights = (0..=MAX_ANNOUNCED_RANGES as u64).map(|index| 2 * index..2 * index + 1).collect();
    let too_many = Control::Announce(Box::new(Announcement { raw_heights, ..Announcement::default() }));
    let empty = create_control_frame("01 01 00 05 01 0202 00 00");
    let reversed = create_control_frame("01 01 00 05 00 01 0902 00");
    for frame in [empty, reversed, encode_control(&too_many)] {
        assert!(matches!(decode_pieces(&frame, 100), Err(WireError::MalformedControl(_))));
    }
}

#[test]
fn encoder_refuses_only_what_a_decoder_would() {
    let create_goodbye = |length| Control::Peering(PeeringMessage::Goodbye("x".repeat(length)));
    assert!(decode_pieces(&encode_control(&create_goodbye(MAX_PEERING_MESSAGE_BYTES)), 1000).is_ok());
    let mut output = Vec::new();
    assert!(wire::encode_control(&create_goodbye(MAX_CONTROL_BYTES), &mut output).is_err());
    assert!(output.is_empty());
}

#[test]
fn mutated_frames_decode_alike_in_one_piece_and_in_many() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut frames: Vec<_> = list_vectors().map(|(control, _)| encode_control(&control)).collect();
    frames.push(parse_hex(&format!("{DATA_START} 02 04000000 aabbccdd")));
    for frame in frames.iter().cycle().take(20_000) {
        let mut frame = frame.clone();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..frame.len());
            frame[index] = random.random::<u8>() >> random.random_range(0..8);
        }
        let count_messages = |piece_bytes| decode_pieces(&frame, piece_bytes).map(|messages| messages.len());
        assert_eq!(count_messages(1), count_messages(frame.len()), "{}", hex::encode(&frame));
    }
}
