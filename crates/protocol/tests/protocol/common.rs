//! A state machine with a chain of sealed epochs, and the events of a scripted peer.

use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::EpochSummary;
use cistern_ledger::{BlockId, CHECKPOINT_INTERVAL, CertificateSchedule, ChainId, CodingParameters};
use cistern_protocol::peers::{Hello, PROTOCOL_VERSIONS, PeeringConfig, PeeringMessage};
use cistern_protocol::*;

pub const LIAR: ConnectionId = ConnectionId(1);
pub const STEP: Duration = Duration::from_millis(50);
pub const BLOCK_ID: BlockId = BlockId([3; 32]);

pub fn create_config() -> Config {
    Config {
        coverage: Default::default(),
        chain_id: ChainId([0; 32]),
        block_interval_ms: 60_000,
        coding: CodingParameters::default(),
        peering: PeeringConfig::new([1; 32], Vec::new(), Some(get_address(0))),
        sync_heights: 0..u64::MAX,
        has_seeds: true,
        role: Default::default(),
        trusts_clock: true,
        is_full_rebuild: false,
        certificate_schedule: CertificateSchedule::from_interval(CHECKPOINT_INTERVAL).ok(),
        join: Default::default(),
        allows_missing_certificates: false,
        decode_budget_bytes: u64::MAX,
        parallel_decoder_count: 1,
        compact_header_bytes: 44,
        split_alignment: Some(1024),
        read_budget_bytes: 0,
        payload_limits: memory::PayloadLimits::new(2 << 30),
        max_holders_per_subnet: 1,
        random_seed: [2; 32],
    }
}

pub fn create_protocol(config: Config, epoch_count: u64, inventory: Inventory) -> Protocol {
    Protocol::new(get_clocks(Duration::ZERO), config, create_stored_state(epoch_count, inventory))
}

/// Each epoch is one block, whose height is the epoch's index.
pub fn create_stored_state(epoch_count: u64, inventory: Inventory) -> StoredState {
    let create_epoch = |index| EpochSummary {
        index,
        first_height: index,
        last_height: index,
        body_bytes: 256 << 20,
        last_block_id: BLOCK_ID,
    };
    StoredState {
        tip: Some(Tip { height: epoch_count - 1, id: BLOCK_ID, timestamp_ms: 0 }),
        epochs: (0..epoch_count).map(create_epoch).collect(),
        inventory,
        ..StoredState::default()
    }
}

/// Runs a job of the symbol cache, for epochs with no readable block. A payload is correct if it starts with 0.
pub fn execute_read_job(job: ReadJob, symbol_bytes: u64) -> Option<Outcome> {
    Some(Outcome::Read(match job {
        ReadJob::Open(epoch) => {
            let map = SymbolMap { symbol_bytes, first_height: 0, block_symbols: Vec::new() };
            ReadOutcome::Opened { epoch, result: Ok(map) }
        }
        ReadJob::Resolve { step, payload } => {
            ReadOutcome::Resolved { step, result: Ok(payload.is_none_or(|payload| payload[0] == 0)) }
        }
        ReadJob::Spill { .. } | ReadJob::Evict { .. } | ReadJob::Close(_) => return None,
    }))
}

pub fn get_address(index: u16) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + index).into()
}

pub fn get_clocks(elapsed: Duration) -> Now {
    Now { monotonic: elapsed, unix_ms: elapsed.as_millis() as u64 }
}

pub fn receive_control(control: Control) -> Event {
    Event::Received { connection: LIAR, message: Message::Control(control) }
}

pub fn list_handshake_events(is_outbound: bool) -> Vec<Event> {
    list_peer_handshake_events(1, is_outbound)
}

/// The peer has the connection id `index` and the slice `index - 1`.
pub fn list_peer_handshake_events(index: u8, is_outbound: bool) -> Vec<Event> {
    let (address, connection) = (get_address(index.into()), ConnectionId(index.into()));
    let hello = Hello {
        versions: PROTOCOL_VERSIONS,
        genesis_values: Vec::new(),
        slice: u32::from(index) - 1,
        record: None,
        observed_ip: address.ip(),
        query: None,
        capabilities: peers::TEMPORARY_PEERS_CAPABILITY,
        release: None,
    };
    vec![
        Event::Connected { connection, key: PeerKey([index + 8; 32]), address, is_outbound },
        Event::Received {
            connection,
            message: Message::Control(Control::Peering(PeeringMessage::Hello(Box::new(hello)))),
        },
    ]
}

/// Sets `capabilities` in every hello among `events`.
pub fn set_capabilities(events: &mut [Event], capabilities: u64) {
    for event in events {
        if let Event::Received {
            message: Message::Control(Control::Peering(PeeringMessage::Hello(hello))),
            ..
        } = event
        {
            hello.capabilities = capabilities;
        }
    }
}

pub fn receive_announcement(peer_index: u8, announcement: Announcement) -> Event {
    let message = Message::Control(Control::Announce(Box::new(announcement)));
    Event::Received { connection: ConnectionId(peer_index.into()), message }
}
