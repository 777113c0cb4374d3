//! Any bytes from a peer pass through the frame decoder and the state machine without a panic or an overflow.
#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::{BufferPool, EpochSummary};
use cistern_fuzz::CHAINS;
use cistern_ledger::BlockId;
use cistern_protocol::peers::{Hello, PROTOCOL_VERSIONS, PeeringConfig, PeeringMessage};
use cistern_protocol::wire::FrameDecoder;
use cistern_protocol::{
    Action, Config, ConnectionId, Control, Event, Message, Now, PeerKey, Protocol, StoredState, Tip,
};

const CONNECTION: ConnectionId = ConnectionId(0);

/// Returns a node that lacks its one sealed epoch, and has completed the handshake with one peer.
fn create_protocol(now: Now) -> Protocol {
    let (genesis, address) = (&CHAINS[0].genesis, SocketAddr::from(([127, 0, 0, 1], 7410)));
    let config = Config {
        chain_id: genesis.ledger.get_chain_id(),
        block_interval_ms: genesis.ledger.get_block_interval_ms(),
        coding: genesis.coding,
        peering: PeeringConfig::new([1; 32], Vec::new(), Some(address)),
        sync_heights: 0..u64::MAX,
        has_seeds: false,
        is_full_rebuild: false,
        role: Default::default(),
        trusts_clock: false,
        certificate_schedule: None,
        join: Default::default(),
        allows_missing_certificates: false,
        compact_header_bytes: 44,
        split_alignment: Some(1024),
        read_budget_bytes: 1 << 20,
        decode_budget_bytes: 1 << 30,
        parallel_decoder_count: 1,
        payload_limits: cistern_protocol::memory::PayloadLimits::new(2 << 30),
        max_holders_per_subnet: 1,
        coverage: Default::default(),
        random_seed: [2; 32],
    };
    let (id, body_bytes) = (BlockId([3; 32]), genesis.coding.epoch_bytes);
    let stored = StoredState {
        tip: Some(Tip { height: 100, id, timestamp_ms: now.unix_ms }),
        epochs: vec![EpochSummary {
            index: 0,
            first_height: 0,
            last_height: 90,
            body_bytes,
            last_block_id: id,
        }],
        ..StoredState::default()
    };
    let mut protocol = Protocol::new(now, config, stored);
    let key = PeerKey([4; 32]);
    protocol.handle_event(now, Event::Connected { connection: CONNECTION, key, address, is_outbound: false });
    let hello = Hello {
        versions: PROTOCOL_VERSIONS,
        genesis_values: Vec::new(),
        slice: 0,
        record: None,
        observed_ip: address.ip(),
        query: None,
        capabilities: cistern_protocol::peers::INTRODUCTIONS_CAPABILITY,
        release: None,
    };
    let message = Message::Control(Control::Peering(PeeringMessage::Hello(Box::new(hello))));
    protocol.handle_event(now, Event::Received { connection: CONNECTION, message });
    protocol
}

// Each frame is a delay, a kind and a body. Kinds above 2 stand for bytes with no frame header.
libfuzzer_sys::fuzz_target!(|frames: Vec<(u8, u8, &[u8])>| {
    let mut now = Now { monotonic: Duration::ZERO, unix_ms: 1 << 40 };
    let (mut protocol, mut decoder) = (create_protocol(now), FrameDecoder::new(BufferPool::new()));
    for (delay, kind, body) in frames {
        now.monotonic += Duration::from_millis(u64::from(delay).pow(2));
        let header = [&[kind % 4][..], &(body.len() as u32).to_le_bytes()].concat();
        let frame = if kind % 4 == 3 { body.to_vec() } else { [&header, body].concat() };
        let mut input = &frame[..];
        while !input.is_empty() {
            let Ok(message) = decoder.decode_next(&mut input) else { return };
            if let Some(message) = message {
                protocol.handle_event(now, Event::Received { connection: CONNECTION, message });
            }
        }
        while let Some(action) = protocol.poll_action(now) {
            if let Action::Request { id, max_payload_bytes, .. } = action {
                decoder.expect_response(id, max_payload_bytes);
            }
        }
        protocol.get_status(now);
    }
});
