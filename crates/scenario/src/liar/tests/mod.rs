//! Drives sessions with the messages of a node and its peer.

mod claims;
mod payloads;
mod timing;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::{DropletGraph, DropletId, EpochSummary, PeelGraph};
use cistern_ledger::{BlockId, ChainId, HeaderBatch};
use cistern_protocol::peers::{PeerRecord, PeeringMessage, Query};
use cistern_protocol::{Announcement, Control, Message, Refusal, Request, RequestId, Tip};
use ed25519_dalek::SigningKey;

use super::delivery::{Delivery, Timing};
use super::*;
use crate::link_log::{LinkLog, LinkRecord};
use crate::shared::{AddressList, CodingState, RunProgress, SharedDirectory};
use crate::spec::BehaviorSpec;

const NOW_UNIX_MS: u64 = 1_700_000_000_000;
const SYMBOL_COUNT: u16 = 64;
const PAYLOAD: [u8; 4096] = [0; 4096];
const VICTIM_INDEX: u8 = 1;
const ACCOMPLICE_INDEX: u8 = 2;
/// Too few for peeling to complete.
const HONEST_SLICES: std::ops::Range<u32> = 0..4;

fn get_address(index: u8) -> SocketAddr {
    ([127, index, 0, 1], 17_600).into()
}

fn create_graph() -> DropletGraph {
    DropletGraph::new(ChainId([1; 32]), BlockId([2; 32]), SYMBOL_COUNT)
}

/// The published state of a run with four epochs, which all have the same graph.
struct Environment {
    addresses: Arc<AddressList>,
    link_log: Mutex<LinkLog>,
    coding: Arc<CodingState>,
    progress: Mutex<Arc<RunProgress>>,
}

impl LiarEnvironment for Environment {
    fn get_unix_ms(&self) -> u64 {
        NOW_UNIX_MS
    }

    fn get_addresses(&self) -> Arc<AddressList> {
        self.addresses.clone()
    }

    fn get_progress(&self) -> Arc<RunProgress> {
        self.progress.lock().clone()
    }

    fn get_coding_state(&self) -> Arc<CodingState> {
        self.coding.clone()
    }

    fn get_wire_bytes(&self, payload: &[u8]) -> u64 {
        payload.len() as u64
    }

    fn record_link(&self, address: SocketAddr, record: LinkRecord) {
        self.link_log.lock().add_record(address, record);
    }

    fn fork_headers(&self, payload: &mut Vec<u8>) {
        fork_headers(payload);
    }
}

struct Run(Arc<Environment>);

impl Run {
    fn new() -> Self {
        let addresses = AddressList {
            honest: vec![get_address(VICTIM_INDEX)],
            liars: vec![get_address(ACCOMPLICE_INDEX), get_address(3)],
            unused: (4..20).map(get_address).collect(),
        };
        let create_epoch = |index| EpochSummary {
            index,
            first_height: index * 10,
            last_height: index * 10 + 9,
            body_bytes: 1,
            last_block_id: BlockId([2; 32]),
        };
        let coding = CodingState {
            chain_id: Some(ChainId([1; 32])),
            symbol_count: SYMBOL_COUNT,
            epochs: (0..4).map(create_epoch).collect(),
            honest_slices: HONEST_SLICES.collect(),
        };
        let run = Self(Arc::new(Environment {
            addresses: addresses.into(),
            coding: coding.into(),
            progress: Mutex::default(),
            link_log: Mutex::default(),
        }));
        run.publish_progress(0, 0.0);
        run
    }

    fn publish_progress(&self, elapsed_s: u64, progress: f64) {
        let joiners = [(get_address(VICTIM_INDEX).ip(), progress)].into();
        let start_unix_ms = Some(NOW_UNIX_MS - elapsed_s * 1000);
        *self.0.progress.lock() = Arc::new(RunProgress { start_unix_ms, joiners });
    }

    /// Connects a new liar to the victim. `behaviors` holds TOML inline tables.
    fn start_session(&self, seed: u64, behaviors: &str) -> Session {
        let table: std::collections::BTreeMap<String, Vec<BehaviorSpec>> =
            toml::from_str(&format!("behaviors = [{behaviors}]")).unwrap();
        let behaviors =
            table["behaviors"].iter().map(|spec| spec.sample(&mut derive_rng(0, "", 0))).collect();
        let profile =
            NodeProfile { seed, behaviors, ..NodeProfile::new(get_address(3), SharedDirectory("".into())) };
        Liar::new(&profile, self.0.clone()).start_session(get_address(VICTIM_INDEX).ip())
    }
}

fn create_request(epoch: u64, slice: u32, slot: u32) -> Request {
    Request::Droplet { epoch, droplet: DropletId { slice, slot } }
}

fn serve_request(session: &mut Session, request: Request, payload: &[u8]) -> Delivery {
    let id = RequestId(7);
    session.handle_inbound(&Message::Control(Control::Request { id, request }));
    session.handle_outbound(Message::Data { id, payload: payload.to_vec().into() })
}

fn get_result(delivery: Delivery) -> Result<Vec<u8>, Refusal> {
    match &delivery.messages[..] {
        [Message::Data { payload, .. }] => Ok(payload.to_vec()),
        [Message::Control(Control::Refuse { refusal, .. })] => Err(*refusal),
        messages => panic!("expected one response, got {messages:?}"),
    }
}

fn is_served_truly(session: &mut Session, request: Request) -> bool {
    get_result(serve_request(session, request, &PAYLOAD)).is_ok_and(|payload| payload == PAYLOAD)
}

fn create_announcement(height: u64) -> Announcement {
    Announcement {
        clock_unix_ms: height * 1000 + 5,
        tip: Some(Tip { height, id: BlockId([height as u8; 32]), timestamp_ms: height * 1000 }),
        slice: 5,
        slice_epochs: std::iter::once(0..2).collect(),
        raw_heights: std::iter::once(30..height + 1).collect(),
        ..Announcement::default()
    }
}

fn announce_height(session: &mut Session, height: u64) -> Announcement {
    let message = Message::Control(Control::Announce(Box::new(create_announcement(height))));
    match session.handle_outbound(message).messages.pop() {
        Some(Message::Control(Control::Announce(announcement))) => *announcement,
        message => panic!("expected an announcement, got {message:?}"),
    }
}

fn create_record(index: u8) -> PeerRecord {
    PeerRecord::sign(&SigningKey::from_bytes(&[index; 32]), get_address(index), 0, 1)
}

/// The node's true answer lists the victim, an accomplice and an address outside the run.
fn query_records(session: &mut Session) -> Vec<PeerRecord> {
    let wrap_message = |message| Message::Control(Control::Peering(message));
    let query = Query { max_count: 100, slice: None, known: Default::default() };
    session.handle_inbound(&wrap_message(PeeringMessage::Query(query)));
    let records = [VICTIM_INDEX, ACCOMPLICE_INDEX, 99].map(create_record).map(Arc::new).into();
    match session.handle_outbound(wrap_message(PeeringMessage::Records(records))).messages.pop() {
        Some(Message::Control(Control::Peering(PeeringMessage::Records(records)))) => {
            records.into_iter().map(Arc::unwrap_or_clone).collect()
        }
        message => panic!("expected records, got {message:?}"),
    }
}
