//! Which peers a joiner asks for unsealed bodies while it rebuilds an epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_protocol::*;
use rangemap::RangeSet;

use crate::common::*;

const PIECE_BYTES: u64 = 64 << 10;
const ALL_PIECES: PieceMask = (1 << 5) - 1;
/// Block 0 is the only sealed epoch.
const BLOCK_COUNT: u64 = 61;
const HOLDER_COUNT: u8 = 20;
const OTHER_PEER: u8 = HOLDER_COUNT + 1;

/// A node with headers and nothing else. Its peers answer every request for a piece at the next step, and none for a droplet.
struct Joiner {
    protocol: Protocol,
    elapsed: Duration,
    events: Vec<Event>,
    inventory: Inventory,
    partial_bodies: BTreeMap<u64, PieceMask>,
    droplet_sources: BTreeSet<ConnectionId>,
    piece_count: usize,
}

impl Joiner {
    /// Returns a joiner that has requested droplets from loaded holders, which offer no body yet.
    fn new() -> Self {
        let mut stored = create_stored_state(1, Inventory::default());
        (stored.slice, stored.tip.as_mut().unwrap().height) = (Some(900), BLOCK_COUNT - 1);
        let config = Config { is_full_rebuild: true, ..create_config() };
        let protocol = Protocol::new(get_clocks(Duration::ZERO), config, stored);
        let (elapsed, events, inventory, partial_bodies, droplet_sources, piece_count) = Default::default();
        let mut joiner =
            Self { protocol, elapsed, events, inventory, partial_bodies, droplet_sources, piece_count };
        for index in 1..=HOLDER_COUNT {
            joiner.add_peer(index, true, announce_slice(index));
        }
        joiner.run_steps(10);
        assert!(!joiner.droplet_sources.is_empty());
        joiner
    }

    fn add_peer(&mut self, index: u8, is_outbound: bool, announcement: Announcement) {
        self.events.extend(list_peer_handshake_events(index, is_outbound));
        self.events.push(receive_announcement(index, announcement));
    }

    fn run_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            self.elapsed += STEP / 10;
            let now = get_clocks(self.elapsed);
            self.events.drain(..).for_each(|event| self.protocol.handle_event(now, event));
            while let Some(action) = self.protocol.poll_action(now) {
                self.execute_action(action);
            }
        }
    }

    fn execute_action(&mut self, action: Action) {
        let outcome = match action {
            Action::Request { connection, request: Request::Droplet { .. }, .. } => {
                self.droplet_sources.insert(connection);
                return;
            }
            Action::Request { connection, id, request: Request::BodyPiece { .. }, .. } => {
                self.piece_count += 1;
                let message = Message::Data { id, payload: vec![0; PIECE_BYTES as usize].into() };
                return self.events.push(Event::Received { connection, message });
            }
            Action::Run(Job::OpenDecoder { epoch, .. }) => {
                let decoder = OpenedDecoder { symbol_bytes: 256 << 10, known_symbols: Vec::new() };
                Outcome::DecoderOpened { epoch, result: Ok(decoder) }
            }
            Action::Run(Job::LoadBodyLengths(heights)) => Outcome::BodyLengthsLoaded {
                first_height: heights.start,
                result: Ok(heights.map(|_| u64::from(ALL_PIECES.count_ones()) * PIECE_BYTES).collect()),
            },
            Action::Run(Job::StorePiece { source, height, index, .. }) => {
                let pieces = self.partial_bodies.entry(height).or_default();
                *pieces |= 1 << index;
                if *pieces == ALL_PIECES {
                    *pieces = 0;
                    self.inventory.raw_heights.insert(height..height + 1);
                    self.events.push(Event::Outcome(Outcome::InventoryChanged(self.inventory.clone())));
                }
                Outcome::PieceStored { source, height, index, result: Ok(*pieces) }
            }
            _ => return,
        };
        self.events.push(Event::Outcome(outcome));
    }
}

fn announce_load(load: Load) -> Announcement {
    Announcement { load, clock_unix_ms: 1, ..Announcement::default() }
}

fn announce_slice(index: u8) -> Announcement {
    Announcement {
        slice: index.into(),
        slice_epochs: RangeSet::from_iter(Some(0..1)),
        ..announce_load(Load::Serving)
    }
}

fn add_tail(announcement: Announcement) -> Announcement {
    Announcement { raw_heights: RangeSet::from_iter(Some(1..BLOCK_COUNT)), ..announcement }
}

#[test]
fn loaded_peer_supplies_bodies_only_if_it_has_dialed_and_owes_no_droplet() {
    for (is_outbound, has_slice) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut joiner = Joiner::new();
        let announcement = if has_slice { announce_slice(OTHER_PEER) } else { announce_load(Load::Serving) };
        joiner.add_peer(OTHER_PEER, is_outbound, announcement.clone());
        joiner.run_steps(60);
        assert_eq!(joiner.droplet_sources.contains(&ConnectionId(OTHER_PEER.into())), has_slice);
        joiner.events.push(receive_announcement(OTHER_PEER, add_tail(announcement)));
        joiner.run_steps(40);
        assert_eq!(joiner.piece_count > 0, !is_outbound && !has_slice, "{is_outbound}, {has_slice}");
    }
}

#[test]
fn newest_bodies_come_only_from_an_idle_peer() {
    for (load, end_height) in
        [(Load::Serving, BLOCK_COUNT - 7), (Load::Syncing, BLOCK_COUNT - 7), (Load::Idle, BLOCK_COUNT)]
    {
        let mut joiner = Joiner::new();
        joiner.add_peer(OTHER_PEER, false, add_tail(announce_load(load)));
        joiner.run_steps(400);
        assert_eq!(joiner.inventory.raw_heights, RangeSet::from_iter(Some(1..end_height)), "{load:?}");
    }
}

#[test]
fn read_of_an_unsealed_block_uses_a_loaded_peer() {
    let mut joiner = Joiner::new();
    joiner.add_peer(OTHER_PEER, true, add_tail(announce_load(Load::Serving)));
    joiner.events.push(Event::StreamOpened { stream: StreamId(1), heights: BLOCK_COUNT - 1..BLOCK_COUNT });
    joiner.run_steps(400);
    assert!(joiner.inventory.raw_heights.contains(&(BLOCK_COUNT - 1)));
}
