//! Which peers are asked for the pieces of large bodies, who is offered them, and how many stay in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cistern_protocol::*;

use crate::common::*;

const PIECE_BYTES: u64 = 64 << 10;
const BODY_BYTES: u64 = 32 * PIECE_BYTES;
const ALL_PIECES: PieceMask = (1 << 32) - 1;

/// A node that has headers and no bodies. Its peers answer every request for a piece at the next step.
struct Follower {
    protocol: Protocol,
    elapsed: Duration,
    events: VecDeque<Event>,
    inventory: Inventory,
    partial_bodies: BTreeMap<u64, PieceMask>,
    /// The peer of each request.
    sources: Vec<u64>,
    offered_peers: BTreeSet<u64>,
    max_piece_bytes: u64,
}

impl Follower {
    fn new(block_count: u64, split_alignment: Option<u64>) -> Self {
        Self::with_decode_budget(block_count, split_alignment, 0)
    }

    fn with_decode_budget(block_count: u64, split_alignment: Option<u64>, decode_budget_bytes: u64) -> Self {
        let tip = Some(Tip { height: block_count - 1, id: BLOCK_ID, timestamp_ms: 0 });
        let config = Config { split_alignment, decode_budget_bytes, ..create_config() };
        let protocol =
            Protocol::new(get_clocks(Duration::ZERO), config, StoredState { tip, ..StoredState::default() });
        let (elapsed, events, inventory, partial_bodies, sources, offered_peers) = Default::default();
        let max_piece_bytes = (32 << 20) + BODY_BYTES + decode_budget_bytes / 4;
        Self { protocol, elapsed, events, inventory, partial_bodies, sources, offered_peers, max_piece_bytes }
    }

    fn add_peer(&mut self, index: u8, announcement: Announcement) {
        self.events.extend(list_peer_handshake_events(index, true));
        self.events.push_back(receive_announcement(index, announcement));
    }

    fn run_for(&mut self, duration_s: u64) {
        let end = self.elapsed + Duration::from_secs(duration_s);
        while self.elapsed < end {
            self.elapsed += STEP;
            let now = get_clocks(self.elapsed);
            self.events.drain(..).for_each(|event| self.protocol.handle_event(now, event));
            while let Some(action) = self.protocol.poll_action(now) {
                self.execute_action(action);
            }
            let piece_count: u32 = self.partial_bodies.values().map(|pieces| pieces.count_ones()).sum();
            assert!(
                u64::from(piece_count) * PIECE_BYTES <= self.max_piece_bytes,
                "{piece_count} pieces are held"
            );
        }
    }

    fn execute_action(&mut self, action: Action) {
        let event = match action {
            Action::Request {
                connection,
                id,
                request: Request::BodyPiece { .. } | Request::Bodies { .. },
                ..
            } => {
                self.sources.push(connection.0);
                Event::Received {
                    connection,
                    message: Message::Data { id, payload: vec![0; PIECE_BYTES as usize].into() },
                }
            }
            Action::Send { connection, message: Message::Control(Control::Pieces { .. }) } => {
                self.offered_peers.insert(connection.0);
                return;
            }
            Action::Run(Job::LoadBodyLengths(heights)) => Event::Outcome(Outcome::BodyLengthsLoaded {
                first_height: heights.start,
                result: Ok(heights.map(|_| BODY_BYTES).collect()),
            }),
            Action::Run(Job::StoreBodies { source, heights, .. }) => {
                self.store_body(heights.start);
                Event::Outcome(Outcome::BodiesStored { source, heights, result: Ok(()) })
            }
            Action::Run(Job::StorePiece { source, height, index, .. }) => {
                let pieces = self.partial_bodies.entry(height).or_default();
                *pieces |= 1 << index;
                if *pieces == ALL_PIECES {
                    self.store_body(height);
                }
                let result = Ok(self.partial_bodies.get(&height).copied().unwrap_or(0));
                Event::Outcome(Outcome::PieceStored { source, height, index, result })
            }
            Action::Run(Job::DiscardPieces(height)) => {
                self.partial_bodies.remove(&height);
                return;
            }
            Action::Run(Job::OpenDecoder { epoch, .. }) => panic!("the node rebuilds epoch {epoch}"),
            _ => return,
        };
        self.events.push_back(event);
    }

    fn store_body(&mut self, height: u64) {
        self.partial_bodies.remove(&height);
        self.inventory.raw_heights.insert(height..height + 1);
        self.events.push_back(Event::Outcome(Outcome::InventoryChanged(self.inventory.clone())));
    }

    fn count_requests(&self, peer_index: u64) -> usize {
        self.sources.iter().filter(|&&source| source == peer_index).count()
    }
}

fn announce_bodies(heights: std::ops::Range<u64>, load: Load) -> Announcement {
    Announcement { raw_heights: [heights].into(), load, ..Announcement::default() }
}

#[test]
fn body_comes_from_several_peers_and_is_offered_only_to_subscribers_that_lack_it() {
    let mut node = Follower::new(1, Some(1024));
    for index in 1..=3 {
        node.add_peer(index, Announcement { is_subscribed: true, ..announce_bodies(0..1, Load::Idle) });
    }
    node.add_peer(4, Announcement { is_subscribed: true, ..Announcement::default() });
    node.add_peer(5, Announcement::default());
    node.run_for(2);
    assert!(node.inventory.raw_heights.contains(&0));
    assert_eq!(node.sources.len(), 32);
    assert!((1..=3).all(|index| node.count_requests(index) > 0));
    assert_eq!(node.offered_peers, [4].into());
}

#[test]
fn subscriber_that_is_far_behind_is_offered_no_piece() {
    let mut node = Follower::new(1, Some(1024));
    node.add_peer(1, announce_bodies(0..1, Load::Idle));
    node.add_peer(2, Announcement { is_subscribed: true, ..Announcement::default() });
    node.add_peer(3, Announcement { is_subscribed: true, load: Load::Syncing, ..Announcement::default() });
    node.run_for(2);
    assert_eq!(node.offered_peers, [2].into());
}

#[test]
fn body_with_a_flat_hash_is_requested_whole() {
    let mut node = Follower::new(1, None);
    node.add_peer(1, announce_bodies(0..1, Load::Idle));
    node.run_for(2);
    assert!(node.inventory.raw_heights.contains(&0));
    assert_eq!(node.sources, [1]);
}

#[test]
fn syncing_peer_supplies_only_the_body_that_no_other_peer_has() {
    let mut node = Follower::new(100, Some(1024));
    node.add_peer(1, announce_bodies(0..99, Load::Serving));
    node.run_for(1);
    node.add_peer(2, announce_bodies(0..100, Load::Syncing));
    node.run_for(60);
    assert_eq!(node.inventory.raw_heights.get(&0), Some(&(0..100)));
    assert_eq!(node.count_requests(2), 32);
}

#[test]
fn bodies_that_nobody_completes_take_bounded_memory_and_are_evicted() {
    let mut node = Follower::new(33, Some(1024));
    node.add_peer(1, Announcement::default());
    node.events
        .extend((0..32).map(|height| receive_control(Control::Pieces { height, pieces: ALL_PIECES - 1 })));
    node.run_for(20);
    assert!((16..=18).contains(&node.partial_bodies.len()));
    node.events.push_back(Event::Disconnected(LIAR));
    node.add_peer(2, announce_bodies(32..33, Load::Idle));
    node.run_for(35);
    assert!(node.inventory.raw_heights.contains(&32));
    assert!(node.partial_bodies.is_empty());
}

#[test]
fn old_bodies_that_nobody_completes_take_at_most_a_quarter_of_the_decode_budget() {
    let mut node = Follower::with_decode_budget(33, Some(1024), 64 << 20);
    node.add_peer(1, Announcement::default());
    node.events
        .extend((0..32).map(|height| receive_control(Control::Pieces { height, pieces: ALL_PIECES - 1 })));
    node.run_for(20);
    assert!((22..=26).contains(&node.partial_bodies.len()), "{}", node.partial_bodies.len());
}

#[test]
fn pieces_are_aligned_and_cover_the_body() {
    for (body_bytes, alignment) in
        [(262_145, 1024), (2_000_000, 1024), (4 << 20, 1024), ((1 << 32) - 1, 100_000)]
    {
        let layout = PieceLayout::new(body_bytes, Some(alignment)).unwrap();
        let end = layout.iter_ranges().fold(0, |start, range| {
            assert!(range.start == start && start % alignment == 0);
            range.end
        });
        assert_eq!(
            (end, layout.iter_ranges().count()),
            (body_bytes, layout.get_full_mask().count_ones() as usize)
        );
    }
    assert_eq!(PieceLayout::new(MAX_BODY_BATCH_BYTES, Some(1024)), None);
    assert_eq!(PieceLayout::new(1 << 20, Some(1 << 20)), None);
}

#[test]
fn last_body_of_an_epoch_is_relayed_with_no_rebuild_while_pieces_arrive() {
    let mut node = Follower::new(10, Some(1024));
    node.inventory.raw_heights.insert(0..9);
    let mut stored = create_stored_state(1, node.inventory.clone());
    (stored.epochs[0].last_height, stored.tip.as_mut().unwrap().height) = (9, 9);
    node.protocol = Protocol::new(get_clocks(Duration::ZERO), create_config(), stored);
    node.add_peer(1, announce_bodies(0..9, Load::Idle));
    for piece_count in 1..=32 {
        node.events.push_back(receive_control(Control::Pieces { height: 9, pieces: (1 << piece_count) - 1 }));
        node.run_for(1);
    }
    assert!(node.inventory.raw_heights.contains(&9));
}

#[test]
fn pieces_of_a_closed_stream_do_not_delay_the_next_read() {
    let mut node = Follower::new(33, Some(1024));
    let mut config = Config { split_alignment: Some(1024), role: Role::Reader, ..create_config() };
    config.payload_limits.body_bytes = BODY_BYTES / 2;
    let tip = Some(Tip { height: 32, id: BLOCK_ID, timestamp_ms: 0 });
    node.protocol =
        Protocol::new(get_clocks(Duration::ZERO), config, StoredState { tip, ..StoredState::default() });
    node.add_peer(1, Announcement::default());
    node.events.push_back(receive_control(Control::Pieces { height: 0, pieces: ALL_PIECES - 1 }));
    node.events.push_back(Event::StreamOpened { stream: StreamId(1), heights: 0..1 });
    node.run_for(3);
    assert_eq!(node.partial_bodies, [(0, ALL_PIECES - 1)].into());

    node.events.push_back(Event::StreamClosed(StreamId(1)));
    node.add_peer(2, announce_bodies(32..33, Load::Idle));
    node.run_for(2);
    assert_eq!(node.partial_bodies.len(), 1, "pieces stay while no other body needs the budget");
    node.events.push_back(Event::StreamOpened { stream: StreamId(2), heights: 32..33 });
    node.run_for(4);
    assert!(node.inventory.raw_heights.contains(&32));
}

#[test]
fn body_that_fills_the_budget_is_completed_before_a_lower_one_that_is_offered_later() {
    let mut node = Follower::new(2, Some(1024));
    let mut config = Config { split_alignment: Some(1024), ..create_config() };
    config.payload_limits.body_bytes = BODY_BYTES / 2;
    let tip = Some(Tip { height: 1, id: BLOCK_ID, timestamp_ms: 0 });
    node.protocol =
        Protocol::new(get_clocks(Duration::ZERO), config, StoredState { tip, ..StoredState::default() });
    node.add_peer(1, Announcement::default());
    node.events.push_back(receive_control(Control::Pieces { height: 1, pieces: ALL_PIECES - 1 }));
    node.run_for(3);
    assert_eq!(node.partial_bodies, [(1, ALL_PIECES - 1)].into());

    node.add_peer(2, announce_bodies(0..2, Load::Idle));
    node.run_for(4);
    assert!((0..2).all(|height| node.inventory.raw_heights.contains(&height)));
}
