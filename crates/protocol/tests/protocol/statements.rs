//! How statements reach a node, and how long it waits for an archive that they declare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::statement::{MemoryPages, PageId, Statement, StatementIndex, Topic, VerifiedStatement};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, Declarations, Genesis, ManifestsTable};
use cistern_protocol::peers::{MANIFEST_KEYS_CAPABILITY, PAGE_CLAIMS_CAPABILITY};
use cistern_protocol::*;
use ed25519_dalek::{Signer, SigningKey};
use rangemap::RangeSet;

use crate::common::*;

const EPOCH_COUNT: u64 = 55_000;
const CAPABILITIES: u64 = MANIFEST_KEYS_CAPABILITY | PAGE_CLAIMS_CAPABILITY;
const STEP: Duration = Duration::from_millis(100);

fn create_key(key_index: u8) -> SigningKey {
    SigningKey::from_bytes(&[key_index; 32])
}

/// The statements of a node whose genesis file has three keys.
struct Replica {
    genesis: Genesis,
    index: StatementIndex,
    pages: MemoryPages,
}

impl Replica {
    fn new() -> Self {
        let keys = (0..3).map(|key_index| hex::encode(create_key(key_index).verifying_key())).collect();
        let manifests = Some(ManifestsTable { keys, threshold: None }.try_into().unwrap());
        let declarations = Declarations { manifests, ..Declarations::default() };
        let builder = ChainBuilder::new(&ChainParameters { declarations, ..Default::default() }).unwrap();
        let (genesis, pages) = (builder.get_genesis().clone(), MemoryPages::new());
        Self { index: StatementIndex::load(&genesis, BTreeMap::new(), &pages).unwrap(), genesis, pages }
    }

    fn insert_statement(&mut self, statement: Statement) -> bool {
        let statement = VerifiedStatement::verify(&self.genesis, statement).unwrap();
        self.index.insert(&statement, &mut self.pages).unwrap()
    }

    /// Signs `indices` with the digest `[value; 32]`, and an empty first page if there are none.
    fn sign_entries(
        &mut self,
        key_index: u8,
        topic: Topic,
        generation: u64,
        indices: &RangeSet<u64>,
        value: u8,
    ) {
        let mut pages = BTreeMap::from([(PageId::from_index(topic, 0), BTreeMap::new())]);
        for index in indices.iter().cloned().flatten() {
            pages.entry(PageId::from_index(topic, index)).or_default().insert(index as u8, [value; 32]);
        }
        for (page, entries) in pages {
            let (secret, chain_id) = (create_key(key_index), self.genesis.ledger.get_chain_id());
            let key = secret.verifying_key().to_bytes();
            let mut statement = Statement { key, page, generation, entries, signature: Default::default() };
            statement.signature = secret.sign(&statement.build_message(chain_id)).to_bytes().to_vec().into();
            self.insert_statement(statement);
        }
    }

    fn attest_entries(&mut self, topic: Topic, generation: u64, indices: &RangeSet<u64>) {
        (0..2).for_each(|key_index| self.sign_entries(key_index, topic, generation, indices, 1));
    }

    fn create_inventory(&self, inventory: &Inventory) -> Inventory {
        Inventory { statements: Arc::new(self.index.clone()), ..inventory.clone() }
    }
}

fn create_node(inventory: Inventory) -> Protocol {
    let config = Config { block_interval_ms: 1 << 40, ..create_config() };
    let stored = StoredState { slice: Some(0), ..create_stored_state(EPOCH_COUNT, inventory) };
    Protocol::new(get_clocks(Duration::ZERO), config, stored)
}

fn list_connection_events(capabilities: u64) -> Vec<Event> {
    let mut events = list_handshake_events(false);
    set_capabilities(&mut events, capabilities);
    events
}

fn create_stored_inventory() -> Inventory {
    let epochs = RangeSet::from([0..EPOCH_COUNT; 1]);
    Inventory { slice_epochs: epochs.clone(), saved_epochs: epochs, ..Inventory::default() }
}

/// Returns what a node with `inventory` tells a new peer that has `capabilities`, other than the handshake.
fn list_claims(inventory: Inventory, capabilities: u64) -> Vec<Control> {
    let (mut node, now) = (create_node(inventory), get_clocks(Duration::ZERO));
    list_connection_events(capabilities).into_iter().for_each(|event| node.handle_event(now, event));
    let controls = std::iter::from_fn(|| node.poll_action(now)).filter_map(|action| match action {
        Action::Send { message: Message::Control(control), .. } => Some(control),
        _ => None,
    });
    controls.filter(|control| !matches!(control, Control::Peering(_))).collect()
}

/// Connects a node with `replica` to one with `source` for a minute, and returns the number of its requests for statements.
fn fetch_statements(replica: &mut Replica, source: &Replica) -> usize {
    fetch_changing_statements(replica, source, None)
}

/// The same with a peer that changes to `next_source` after 55 s.
fn fetch_changing_statements<'a>(
    replica: &mut Replica,
    mut source: &'a Replica,
    mut next_source: Option<&'a Replica>,
) -> usize {
    let (inventory, mut request_count) = (create_stored_inventory(), 0);
    let mut node = create_node(replica.create_inventory(&inventory));
    let mut events = list_connection_events(CAPABILITIES);
    events.extend(
        list_claims(source.create_inventory(&inventory), CAPABILITIES).into_iter().map(receive_control),
    );
    let mut elapsed = Duration::ZERO;
    while elapsed < Duration::from_secs(60) {
        if let Some(next) = next_source.take_if(|_| elapsed >= Duration::from_secs(55)) {
            source = next;
            events.extend(
                list_claims(source.create_inventory(&inventory), CAPABILITIES)
                    .into_iter()
                    .map(receive_control),
            );
        }
        elapsed += if events.is_empty() { STEP } else { Duration::from_millis(1) };
        let now = get_clocks(elapsed);
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            match action {
                Action::Request { connection, id, request: Request::Statement(request), .. } => {
                    request_count += 1;
                    let statements = source.pages.get(&request.page).map_or(&[][..], Vec::as_slice);
                    let statement =
                        source.index.select_statement(statements, &request.key, request.held_version);
                    let message = match statement {
                        Some(statement) => Message::Data { id, payload: statement.encode().into() },
                        None => Message::Control(Control::Refuse { id, refusal: Refusal::Unavailable }),
                    };
                    events.push(Event::Received { connection, message });
                }
                Action::Request { id, .. } => events.push(receive_control(Control::Refuse {
                    id,
                    refusal: Refusal::Busy { retry_after_ms: 0 },
                })),
                Action::Run(Job::Key(KeyJob::StoreStatement { source, request, payload })) => {
                    let result = Ok(replica.insert_statement(Statement::parse(&payload).unwrap()));
                    let outcome = KeyOutcome::Stored { source, request: Request::Statement(request), result };
                    events.push(Event::Outcome(Outcome::InventoryChanged(
                        replica.create_inventory(&inventory),
                    )));
                    events.push(Event::Outcome(Outcome::Key(outcome)));
                }
                _ => {}
            }
        }
    }
    request_count
}

#[test]
fn every_page_of_fragmented_statements_is_fetched_once() {
    let (mut source, mut replica) = (Replica::new(), Replica::new());
    // Some pages are empty, and the others have 128 ranges each.
    let indices =
        (0..EPOCH_COUNT).step_by(2).filter(|index| index / 256 % 5 != 3).map(|index| index..index + 1);
    let indices = RangeSet::from_iter(indices);
    source.attest_entries(Topic::Manifest, 0, &indices);
    assert_eq!(fetch_statements(&mut replica, &source), 2 * source.pages.len());
    assert!(*replica.index.get_attested(Topic::Manifest) == indices);

    let indices = &indices | &RangeSet::from([20_001..20_002; 1]);
    source.attest_entries(Topic::Manifest, 0, &indices);
    assert_eq!(fetch_statements(&mut replica, &source), 2);
    assert!(*replica.index.get_attested(Topic::Manifest) == indices);

    let claims = list_claims(source.create_inventory(&create_stored_inventory()), MANIFEST_KEYS_CAPABILITY);
    assert!(!claims.iter().any(|control| matches!(control, Control::PageClaim(_))));
}

#[test]
fn node_that_first_hears_a_stolen_key_fetches_the_statements_that_it_has_superseded() {
    let (epochs, no_epochs) = (RangeSet::from([0..600; 1]), RangeSet::new());
    let further_epochs = RangeSet::from([0..768; 1]);
    for (generation, false_epochs) in
        [(u64::MAX, &no_epochs), (1, &epochs), (0, &epochs), (0, &further_epochs)]
    {
        let (mut source, mut replica) = (Replica::new(), Replica::new());
        source.attest_entries(Topic::Archived, 0, &epochs);
        for target in [&mut source, &mut replica] {
            target.sign_entries(0, Topic::Archived, generation, false_epochs, 2);
        }
        assert!(fetch_statements(&mut replica, &source) < 20);
        for target in [&source, &replica] {
            assert_eq!(*target.index.get_attested(Topic::Archived), epochs, "generation {generation}");
        }
    }
}

/// The tenth round starts after 51 s. A peer that had failed them all would not be asked for its new statement.
#[test]
fn honest_answers_to_a_dispute_do_not_back_off_the_peer() {
    // The disputed key has the first page, and lacks the second.
    for epoch in [0, 300] {
        let create_replica = || {
            let mut replica = Replica::new();
            replica.sign_entries(0, Topic::Archived, 0, &RangeSet::from([epoch..epoch + 1; 1]), 1);
            replica.sign_entries(1, Topic::Archived, 1, &RangeSet::new(), 1);
            replica
        };
        let (mut replica, source) = (create_replica(), create_replica());
        assert_eq!(replica.index.iter_disputes().count(), 1);
        let (mut next_source, epochs) = (create_replica(), RangeSet::from([0..1; 1]));
        next_source.attest_entries(Topic::Manifest, 0, &epochs);
        assert!(fetch_changing_statements(&mut replica, &source, Some(&next_source)) >= 10);
        assert_eq!(*replica.index.get_attested(Topic::Manifest), epochs, "epoch {epoch}");
    }
}

/// Runs a joiner that holds `replica`, beside one peer with another slice, and replaces its statements by those of
/// `next_replica` after 5 s. Returns when it first rebuilds or audits an epoch.
fn find_first_rebuild_time(replica: &Replica, next_replica: &Replica, timeout: Duration) -> Option<Duration> {
    find_first_fetch_time(replica, next_replica, &RangeSet::new(), timeout)
}

/// The same with a peer that keeps `raw_heights`. A request for bodies counts too.
fn find_first_fetch_time(
    replica: &Replica,
    next_replica: &Replica,
    raw_heights: &RangeSet<u64>,
    timeout: Duration,
) -> Option<Duration> {
    let epochs = RangeSet::from([0..EPOCH_COUNT; 1]);
    let inventory = Inventory { manifest_epochs: epochs.clone(), ..Inventory::default() };
    let mut node = create_node(replica.create_inventory(&inventory));
    let mut events = list_connection_events(CAPABILITIES);
    for elapsed in (0..timeout.as_secs()).map(Duration::from_secs) {
        let now = get_clocks(elapsed);
        let announcement = Announcement {
            slice: 1,
            slice_epochs: epochs.clone(),
            raw_heights: raw_heights.clone(),
            ..Announcement::default()
        };
        events.push(receive_control(Control::Announce(Box::new(announcement))));
        if elapsed == Duration::from_secs(5) {
            events.push(Event::Outcome(Outcome::InventoryChanged(next_replica.create_inventory(&inventory))));
        }
        events.drain(..).for_each(|event| node.handle_event(now, event));
        while let Some(action) = node.poll_action(now) {
            match action {
                Action::Run(Job::OpenDecoder { .. })
                | Action::Request { request: Request::Bodies { .. } | Request::BodyPiece { .. }, .. } => {
                    return Some(elapsed);
                }
                Action::Request { id, .. } => events.push(receive_control(Control::Refuse {
                    id,
                    refusal: Refusal::Busy { retry_after_ms: 0 },
                })),
                _ => {}
            }
        }
        if node.get_status(now).join_plan.is_some_and(|plan| plan.reason.contains("not known to be saved")) {
            return Some(elapsed);
        }
    }
    None
}

fn create_archived_replica() -> Replica {
    let mut replica = Replica::new();
    replica.attest_entries(Topic::Archived, 0, &RangeSet::from([0..EPOCH_COUNT; 1]));
    replica
}

#[test]
fn joiner_without_a_droplet_does_not_wait_for_a_retracted_archive() {
    let mut retracted = create_archived_replica();
    retracted.attest_entries(Topic::Archived, 1, &RangeSet::new());
    assert!(
        find_first_rebuild_time(&create_archived_replica(), &retracted, Duration::from_secs(60)).is_some()
    );
}

#[test]
fn joiner_audits_history_once_an_archive_that_never_retracts_is_absent_for_ten_minutes() {
    let replica = create_archived_replica();
    let elapsed = find_first_rebuild_time(&replica, &replica, Duration::from_mins(12));
    assert!(elapsed >= Some(Duration::from_mins(10)), "{elapsed:?}");
}

#[test]
fn joiner_does_not_wait_for_an_absent_archive_if_its_peers_keep_history_raw() {
    let (replica, raw_heights) = (create_archived_replica(), RangeSet::from([0..EPOCH_COUNT; 1]));
    let elapsed = find_first_fetch_time(&replica, &replica, &raw_heights, Duration::from_mins(2));
    assert!(elapsed >= Some(Duration::from_secs(10)), "{elapsed:?}");
}

/// Returns `inventory` with a statement that all history is archived.
pub fn declare_archive(inventory: &Inventory) -> Inventory {
    create_archived_replica().create_inventory(inventory)
}
