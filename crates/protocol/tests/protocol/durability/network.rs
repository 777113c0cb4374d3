//! One state machine with scripted peers, and an executor that tracks only what is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{CertificateBundle, IntervalSummary};
use cistern_code::{
    DecodeEvent, DegreeClass, DropletGraph, DropletId, SLICE_DROPLET_COUNT, SolveResult, SymbolIndex,
};
use cistern_protocol::peers::{
    DROPLET_SAMPLES_CAPABILITY, MANIFEST_KEYS_CAPABILITY, PeerRecord, PeeringMessage, STORAGE_ROLE_FLAG,
    TEMPORARY_PEERS_CAPABILITY,
};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;
use rangemap::RangeSet;

use super::reached_peers::add_advertised_peer;
use crate::common::*;

pub const MIN_SAVED_SLICES: u32 = 6;
pub const BLOCKS_PER_EPOCH: u64 = 2;
pub const SYMBOL_BYTES: u64 = 1024;
const SYMBOL_COUNT: u16 = 16;

/// How a peer answers a request. A correct payload has only zeros.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    Corrupt,
    /// It refuses the droplets of this epoch, and answers the other requests.
    WithholdsEpoch(u64),
    Busy,
    /// It refuses background requests as busy, and answers the others.
    Loaded,
    Silent,
    /// It answers correctly after this delay.
    Late(Duration),
    /// It sends four bytes of a response each second, and never the last.
    Dripping,
    /// It does the same, and then sends the last.
    Slow,
    /// It serves droplets, and refuses bodies.
    WithholdsBodies,
    /// It has copied a slice that differs in a few bits, which show only in the droplet hashes.
    ForgedCopy,
    /// It answers a request for a whole droplet with that behavior, and all others honestly.
    OnlySamples(&'static Behavior),
    /// It answers a request for a repair droplet with that behavior, and all others honestly.
    OnlySlice(&'static Behavior),
    /// It answers a request for shards or certificates with that behavior, and all others honestly.
    OnlyDroplets(&'static Behavior),
    /// It has certificates raw, and no shard.
    RawCertificates,
}

pub struct Network {
    pub protocol: Protocol,
    pub inventory: Inventory,
    pub behaviors: BTreeMap<ConnectionId, Behavior>,
    pub requests: Vec<Request>,
    pub pruned_epochs: Vec<u64>,
    /// The stream of each delivery. None ends.
    pub delivering_streams: Vec<StreamId>,
    /// The number of later prunes that fail.
    pub prune_failure_count: u32,
    pub is_slice_write_failing: bool,
    /// Whether each epoch whose bodies are stored lowers `inventory.spare_epoch_count`.
    pub is_disk_limited: bool,
    pub disconnect_count: u32,
    pub spilled_symbol_count: u32,
    /// The jobs that store repair droplets. None ends.
    pub repair_count: u32,
    /// The epoch of each decoder that was opened in memory.
    pub opened_epochs: Vec<u64>,
    /// The epochs for which a decoder on disk was requested. None opens.
    pub disk_epochs: Vec<u64>,
    /// The last one that the node sent to any peer.
    pub last_announcement: Announcement,
    /// Otherwise the node drops a peer that has sent nothing for 40 s.
    pub answers_pings: bool,
    /// Whether each list of repair droplets has one. Otherwise it is empty.
    pub lists_repairs: bool,
    /// How long a check of samples takes.
    pub check_delay: Duration,
    /// How long a prune, or the discard of buffered bodies, waits for its worker.
    pub prune_delay: Duration,
    /// When each check of samples with droplet hashes started.
    pub hashing_times: Vec<Duration>,
    /// The changes of the slice id that the node has requested. None ends.
    pub slice_choices: Vec<SliceChoice>,
    /// The slice of each check of a manifest.
    pub checked_slices: Vec<u32>,
    /// The time between two polls of the node.
    pub step: Duration,
    pub events: Vec<Event>,
    pub last_window: Option<RangeSet<u64>>,
    /// The slice and the behavior of the holders that accept a dial, by the index of their record.
    pub listeners: BTreeMap<u8, (u8, Behavior)>,
    /// The indices of those that have no free inbound slot.
    pub full_listeners: BTreeSet<u8>,
    /// The indices of those that have the storage role.
    pub storage_listeners: BTreeSet<u8>,
    /// The index of the one that also offers all epochs raw.
    pub raw_listener: Option<u8>,
    /// The indices of those that have accepted a dial.
    pub dialed_listeners: BTreeSet<u8>,
    /// Whether all of them announce the node's tip and its bodies, and no slice.
    pub has_tail_on_listeners: bool,
    /// The dials that those have accepted, the connections of them that are open, and the most at any time.
    pub dial_count: u32,
    pub socket_count: usize,
    pub max_socket_count: usize,
    /// How every other dial ends. With `None` it stays in progress.
    pub dial_failure: Option<DialFailure>,
    pub dial_delay: Duration,
    /// Every peer that sends a correct payload holds the shard of this bundle whose index is its connection id.
    pub bundle: Option<CertificateBundle>,
    /// How each decoded bundle was to be retained.
    pub bundle_retentions: Vec<BundleRetention>,
    /// The answer to the next query for addresses.
    records: Vec<PeerRecord>,
    config: Config,
    /// The chain at the start, and the address book that was saved last.
    pub stored: StoredState,
    epoch_count: u64,
    pub elapsed: Duration,
    delayed_events: Vec<(Duration, Event)>,
    /// A delayed prune, and the checks of samples that its worker runs after it.
    delayed_jobs: Vec<(Duration, Job)>,
    known_symbols: BTreeMap<u64, BTreeSet<SymbolIndex>>,
}

pub fn create_set(range: Range<u64>) -> RangeSet<u64> {
    RangeSet::from_iter(Some(range).filter(|range| !range.is_empty()))
}

/// The slice of epoch 0, and the bodies of `raw_heights`.
pub fn create_inventory(raw_heights: Range<u64>) -> Inventory {
    Inventory { slice_epochs: create_set(0..1), raw_heights: create_set(raw_heights), ..Inventory::default() }
}

impl Network {
    pub fn new(epoch_count: u64, inventory: Inventory) -> Self {
        Self::with_config(epoch_count, inventory, |_| {})
    }

    pub fn with_config(
        epoch_count: u64,
        inventory: Inventory,
        change_config: impl FnOnce(&mut Config),
    ) -> Self {
        let mut config = create_config();
        (config.coding.symbol_count, config.coding.min_saved_slices) = (SYMBOL_COUNT, MIN_SAVED_SLICES);
        config.coding.epoch_bytes = SYMBOL_BYTES * u64::from(SYMBOL_COUNT);
        change_config(&mut config);
        let mut stored = create_stored_state(epoch_count * BLOCKS_PER_EPOCH, inventory.clone());
        stored.epochs.truncate(epoch_count as usize);
        for epoch in &mut stored.epochs {
            epoch.first_height *= BLOCKS_PER_EPOCH;
            epoch.last_height = epoch.first_height + BLOCKS_PER_EPOCH - 1;
            epoch.body_bytes = config.coding.epoch_bytes;
        }
        Self {
            protocol: Protocol::new(get_clocks(Duration::ZERO), config.clone(), stored.clone()),
            config,
            stored,
            inventory,
            behaviors: BTreeMap::new(),
            requests: Vec::new(),
            pruned_epochs: Vec::new(),
            delivering_streams: Vec::new(),
            prune_failure_count: 0,
            is_slice_write_failing: false,
            is_disk_limited: false,
            disconnect_count: 0,
            spilled_symbol_count: 0,
            repair_count: 0,
            opened_epochs: Vec::new(),
            disk_epochs: Vec::new(),
            last_announcement: Announcement::default(),
            answers_pings: false,
            lists_repairs: false,
            check_delay: Duration::ZERO,
            prune_delay: Duration::ZERO,
            delayed_jobs: Vec::new(),
            hashing_times: Vec::new(),
            slice_choices: Vec::new(),
            checked_slices: Vec::new(),
            step: STEP,
            events: Vec::new(),
            last_window: None,
            listeners: BTreeMap::new(),
            full_listeners: BTreeSet::new(),
            storage_listeners: BTreeSet::new(),
            raw_listener: None,
            dialed_listeners: BTreeSet::new(),
            has_tail_on_listeners: false,
            dial_count: 0,
            socket_count: 0,
            max_socket_count: 0,
            dial_failure: None,
            dial_delay: Duration::ZERO,
            bundle: None,
            bundle_retentions: Vec::new(),
            records: Vec::new(),
            epoch_count,
            elapsed: Duration::ZERO,
            delayed_events: Vec::new(),
            known_symbols: BTreeMap::new(),
        }
    }

    /// Stops the node in an orderly way, and starts it without a connection.
    pub fn restart_node(&mut self) -> &mut Self {
        self.protocol.take_unsaved_address_book().map(|job| self.execute_job(job));
        let stored = StoredState { inventory: self.inventory.clone(), ..self.stored.clone() };
        self.protocol = Protocol::new(get_clocks(self.elapsed), self.config.clone(), stored);
        (self.events, self.delayed_events) = Default::default();
        self
    }

    /// Connects a holder of `slice` of all epochs. With no `ip` it has a loopback subnet of its own.
    pub fn add_peer(
        &mut self,
        slice: u32,
        behavior: Behavior,
        ip: Option<IpAddr>,
        is_outbound: bool,
        offers_raw: bool,
    ) -> ConnectionId {
        let connection = ConnectionId(self.behaviors.len() as u64 + 1);
        // The index repeats only for listeners, which have their own keys and addresses.
        let index = (self.behaviors.len() % 247) as u8 + 1;
        let mut events = list_peer_handshake_events(index, is_outbound);
        for event in &mut events {
            if let Event::Connected { connection: id, .. } | Event::Received { connection: id, .. } = event {
                *id = connection;
            }
        }
        set_capabilities(&mut events, TEMPORARY_PEERS_CAPABILITY);
        if let Event::Connected { address, .. } = &mut events[0] {
            address.set_ip(ip.unwrap_or([127, 1, index, 1].into()));
        }
        let announcement = Announcement {
            slice,
            slice_epochs: create_set(0..self.epoch_count),
            raw_heights: create_set(0..u64::from(offers_raw) * self.epoch_count * BLOCKS_PER_EPOCH),
            ..Announcement::default()
        };
        let message = Message::Control(Control::Announce(Box::new(announcement)));
        self.events.extend(events.into_iter().chain([Event::Received { connection, message }]));
        self.behaviors.insert(connection, behavior);
        connection
    }

    /// Connects holders that declare their slices of all epochs to be copies under manifest keys.
    pub fn add_copiers(&mut self, slices: Range<u32>, behavior: Behavior) -> &mut Self {
        for slice in slices {
            let first_index = self.events.len();
            let connection = self.add_peer(slice, behavior, None, true, false);
            let capabilities =
                TEMPORARY_PEERS_CAPABILITY | MANIFEST_KEYS_CAPABILITY | DROPLET_SAMPLES_CAPABILITY;
            set_capabilities(&mut self.events[first_index..], capabilities);
            let claims = KeyClaims { copied_epoch_end: self.epoch_count, ..KeyClaims::default() };
            let message = Message::Control(Control::KeyClaims(Box::new(claims)));
            self.events.insert(self.events.len() - 1, Event::Received { connection, message });
        }
        self
    }

    pub fn add_holders(&mut self, slices: Range<u32>, behavior: Behavior) -> &mut Self {
        slices.for_each(|slice| _ = self.add_peer(slice, behavior, None, true, false));
        self
    }

    pub fn add_raw_holders(&mut self, slices: Range<u32>, behavior: Behavior) -> &mut Self {
        slices.for_each(|slice| _ = self.add_peer(slice, behavior, None, true, true));
        self
    }

    /// Lets peers report the address of one holder of each of `slices`.
    pub fn add_records(&mut self, slices: Range<u8>) -> &mut Self {
        self.records.extend(slices.map(|slice| {
            PeerRecord::sign(
                &SigningKey::from_bytes(&[slice; 32]),
                ([127, 2, slice, 1], 1000).into(),
                slice.into(),
                0,
            )
        }));
        self
    }

    /// Delays the hellos and announcements that the node has not received yet.
    pub fn delay_messages(&mut self, delay: Duration) -> &mut Self {
        let messages = self.events.extract_if(.., |event| matches!(event, Event::Received { .. }));
        self.delayed_events.extend(messages.map(|event| (self.elapsed + delay, event)));
        self
    }

    /// Changes the announcements that the node has not received yet.
    pub fn edit_announcements(&mut self, edit: impl Fn(&mut Announcement)) {
        for event in &mut self.events {
            if let Event::Received { message: Message::Control(Control::Announce(announcement)), .. } = event
            {
                edit(announcement);
            }
        }
    }

    /// The outcome that reports the chain with which the node has started.
    pub fn describe_chain(&self) -> Outcome {
        Outcome::ChainChanged { tip: self.stored.tip, sealed: self.stored.epochs.clone() }
    }

    pub fn count_droplet_requests(&self) -> usize {
        self.requests.iter().filter(|request| matches!(request, Request::Droplet { .. })).count()
    }

    pub fn get_status(&self) -> Status {
        self.protocol.get_status(get_clocks(self.elapsed))
    }

    pub fn publish_inventory(&mut self) {
        self.inventory
            .raw_heights
            .iter()
            .for_each(|heights| self.inventory.lost_heights.remove(heights.clone()));
        self.events.push(Event::Outcome(Outcome::InventoryChanged(self.inventory.clone())));
    }

    pub fn run_for(&mut self, duration_s: u64) -> &mut Self {
        self.run_steps(Duration::from_secs(duration_s))
    }

    pub fn run_steps(&mut self, duration: Duration) -> &mut Self {
        let end = self.elapsed + duration;
        while self.elapsed < end {
            let now = get_clocks(self.elapsed);
            if self.delayed_jobs.first().is_some_and(|(due_at, _)| *due_at <= self.elapsed) {
                std::mem::take(&mut self.delayed_jobs).into_iter().for_each(|(_, job)| self.finish_job(job));
            }
            let due_events = self.delayed_events.extract_if(.., |(due_at, _)| *due_at <= now.monotonic);
            for event in self.events.drain(..).chain(due_events.map(|(_, event)| event)) {
                self.protocol.handle_event(now, event);
            }
            while let Some(action) = self.protocol.poll_action(now) {
                match action {
                    Action::Request { connection, id, request, .. } => {
                        self.answer_request(connection, id, request)
                    }
                    Action::Run(job @ (Job::Prune(_) | Job::DiscardBufferedBodies(_)))
                        if !self.prune_delay.is_zero() =>
                    {
                        self.delayed_jobs.push((self.elapsed + self.prune_delay, job))
                    }
                    Action::Run(job @ Job::CheckSamples { .. }) if !self.delayed_jobs.is_empty() => {
                        self.delayed_jobs.push((self.elapsed, job))
                    }
                    Action::Run(job) => self.finish_job(job),
                    Action::Dial(SocketAddr::V4(address))
                        if let [127, 2, index, 1] = address.ip().octets()
                            && let Some(&(slice, behavior)) = self.listeners.get(&index) =>
                    {
                        let connection = add_advertised_peer(self, index, slice);
                        if self.has_tail_on_listeners {
                            let (tip, heights) = (self.stored.tip, self.inventory.raw_heights.clone());
                            self.edit_announcements(|announcement| {
                                (announcement.tip, announcement.raw_heights) = (tip, heights.clone());
                                announcement.slice_epochs.clear();
                            });
                        }
                        if self.full_listeners.contains(&index) {
                            let goodbye = PeeringMessage::Goodbye("no inbound slot is free".into());
                            let message = Message::Control(Control::Peering(goodbye));
                            // It takes the place of the announcement.
                            *self.events.last_mut().unwrap() = Event::Received { connection, message };
                        }
                        self.dialed_listeners.insert(index);
                        if self.storage_listeners.contains(&index) {
                            let first_index = self.events.len() - 3;
                            let capabilities = TEMPORARY_PEERS_CAPABILITY | STORAGE_ROLE_FLAG;
                            set_capabilities(&mut self.events[first_index..], capabilities);
                        }
                        self.behaviors.insert(connection, behavior);
                        (self.dial_count, self.socket_count) = (self.dial_count + 1, self.socket_count + 1);
                        self.max_socket_count = self.max_socket_count.max(self.socket_count);
                    }
                    Action::Dial(address) => {
                        let event = self.dial_failure.map(|kind| Event::DialFailed {
                            address,
                            kind,
                            cause: String::new(),
                        });
                        match self.dial_delay {
                            Duration::ZERO => self.events.extend(event),
                            delay => {
                                self.delayed_events.extend(event.map(|event| (self.elapsed + delay, event)))
                            }
                        }
                    }
                    Action::Send {
                        connection,
                        message: Message::Control(Control::Peering(PeeringMessage::Query(_))),
                    } if !self.records.is_empty() || !self.listeners.is_empty() => {
                        let records =
                            PeeringMessage::Records(self.records.drain(..).map(Into::into).collect());
                        self.events.push(Event::Received {
                            connection,
                            message: Message::Control(Control::Peering(records)),
                        });
                    }
                    Action::Send {
                        connection,
                        message: Message::Control(Control::Peering(PeeringMessage::Ping)),
                    } if self.answers_pings => {
                        let message = Message::Control(Control::Peering(PeeringMessage::Pong));
                        self.events.push(Event::Received { connection, message });
                    }
                    Action::Send { message: Message::Control(Control::Announce(announcement)), .. } => {
                        self.last_announcement = *announcement
                    }
                    Action::Send { message: Message::Control(Control::RawWindow(heights)), .. } => {
                        self.last_window = Some(heights)
                    }
                    Action::Disconnect(_) => {
                        self.disconnect_count += 1;
                        self.socket_count = self.socket_count.saturating_sub(1);
                    }
                    _ => {}
                }
            }
            self.elapsed += self.step;
        }
        self
    }

    fn finish_job(&mut self, job: Job) {
        let outcome = self.execute_job(job);
        self.publish_inventory();
        self.events.extend(outcome.map(Event::Outcome));
    }

    fn answer_request(&mut self, connection: ConnectionId, id: RequestId, request: Request) {
        let create_data = |byte| Message::Data { id, payload: vec![byte; SYMBOL_BYTES as usize].into() };
        let create_refusal = |refusal| Message::Control(Control::Refuse { id, refusal });
        let behavior = match self.behaviors[&connection] {
            Behavior::OnlySamples(&behavior) if matches!(request, Request::Droplet { .. }) => behavior,
            Behavior::OnlySlice(&behavior) if matches!(request, Request::Droplet { droplet, .. } if droplet.slot >= SLICE_DROPLET_COUNT) => {
                behavior
            }
            Behavior::OnlyDroplets(&behavior)
                if matches!(request, Request::CertificateShards { .. } | Request::Certificates { .. }) =>
            {
                behavior
            }
            behavior => behavior,
        };
        if matches!(behavior, Behavior::Dripping | Behavior::Slow) {
            self.delayed_events.extend((1..SYMBOL_BYTES).map(|received_bytes| {
                let due_at = self.elapsed + STEP + Duration::from_millis(250 * (received_bytes - 1));
                (due_at, Event::DataProgress { connection, id, received_bytes })
            }));
        }
        let (delay, message) = match (behavior, &request) {
            (Behavior::Silent | Behavior::Dripping, _) => (Duration::from_hours(1), create_data(0)),
            (Behavior::Slow, _) => (Duration::from_millis(250 * SYMBOL_BYTES), create_data(0)),
            (Behavior::Late(delay), _) => (delay, create_data(0)),
            (Behavior::Corrupt, _) => (STEP, create_data(1)),
            (Behavior::ForgedCopy, _) => {
                (STEP, create_data(matches!(request, Request::DropletSample { .. }).into()))
            }
            (Behavior::RawCertificates, _) => {
                (STEP, create_data(matches!(request, Request::CertificateShards { .. }).into()))
            }
            (_, Request::RepairList { .. }) if self.lists_repairs => {
                let droplet = DropletId::new_repair(0, 0, DegreeClass::Soliton, 0);
                (STEP, Message::Data { id, payload: encode_repair_list([droplet]).into() })
            }
            (Behavior::Busy, _) => (STEP, create_refusal(Refusal::Busy { retry_after_ms: 0 })),
            (Behavior::Loaded, _) if id.is_background() => {
                (STEP, create_refusal(Refusal::Busy { retry_after_ms: 2000 }))
            }
            (Behavior::WithholdsBodies, Request::Bodies { .. }) => {
                (STEP, create_refusal(Refusal::Unavailable))
            }
            (
                Behavior::WithholdsEpoch(withheld_epoch),
                &Request::Droplet { epoch, .. } | &Request::DropletRange { epoch, .. },
            ) if epoch == withheld_epoch => (STEP, create_refusal(Refusal::Unavailable)),
            (
                Behavior::Honest
                | Behavior::Loaded
                | Behavior::WithholdsBodies
                | Behavior::WithholdsEpoch(_)
                | Behavior::OnlySamples(_)
                | Behavior::OnlySlice(_)
                | Behavior::OnlyDroplets(_),
                _,
            ) => (STEP, create_data(0)),
        };
        self.delayed_events.push((self.elapsed + delay, Event::Received { connection, message }));
        self.requests.push(request);
    }

    fn execute_job(&mut self, job: Job) -> Option<Outcome> {
        let get_heights = |epoch| epoch * BLOCKS_PER_EPOCH..(epoch + 1) * BLOCKS_PER_EPOCH;
        Some(match job {
            Job::LoadSymbolSize(epoch) => Outcome::SymbolSizeLoaded { epoch, result: Ok(SYMBOL_BYTES) },
            Job::CheckSamples { epoch, origin: BlockOrigin::Raw, .. }
                if self.pruned_epochs.contains(&epoch)
                    && !self.inventory.raw_heights.overlaps(&get_heights(epoch)) =>
            {
                Outcome::SamplesChecked {
                    epoch,
                    result: Err(LocalError("the raw body is not stored".into())),
                }
            }
            Job::CheckSamples { epoch, samples, .. } => {
                if samples.iter().any(|sample| sample.has_hashes) {
                    self.hashing_times.push(self.elapsed);
                }
                let verdicts = samples.iter().map(|sample| (sample.source, sample.payload[0] == 0));
                let outcome = Outcome::SamplesChecked { epoch, result: Ok(verdicts.collect()) };
                self.delayed_events.push((self.elapsed + self.check_delay, Event::Outcome(outcome)));
                return None;
            }
            Job::Key(KeyJob::CheckManifest { slice, .. }) => {
                self.checked_slices.push(slice);
                return None;
            }
            Job::SaveCoverageAlarm(alarm) => {
                self.stored.coverage_alarm = alarm;
                return None;
            }
            Job::SaveAddressBook(address_book) => {
                self.stored.address_book = address_book;
                return None;
            }
            Job::Drain(source, job) => {
                let result = Ok(match job {
                    DrainJob::Plan(heights) => DrainResult::Planned(
                        heights.clone(),
                        vec![(Request::Bodies { heights }, SYMBOL_BYTES)],
                    ),
                    DrainJob::PlanSlice(epoch) => {
                        let requests = DropletId::list_slice(self.get_status().slice_id)
                            .map(|droplet| (Request::Droplet { epoch, droplet }, SYMBOL_BYTES));
                        DrainResult::PlannedSlice(epoch, requests.collect())
                    }
                    DrainJob::PlanRepairs { epoch, droplets, .. } => DrainResult::PlannedRepairs(
                        epoch,
                        droplets.into_iter().map(|droplet| (droplet, SYMBOL_BYTES, Vec::new())).collect(),
                    ),
                    DrainJob::CheckShards(interval, payload) => DrainResult::CheckedShards(
                        interval,
                        (payload[0] != 0).then_some(1).into_iter().collect(),
                    ),
                    DrainJob::Check(request, payload) | DrainJob::CheckHash(request, payload, _) => {
                        DrainResult::Checked(request, payload[0] == 0)
                    }
                });
                Outcome::Drain(DrainOutcome { source, result })
            }
            Job::Manifest(ManifestJob::SetSlice(choice)) => {
                self.slice_choices.push(choice);
                return None;
            }
            Job::CompareTip { source, tip } => {
                Outcome::TipCompared { source, tip, is_different: tip.id != BLOCK_ID }
            }
            Job::MarkSaved(epochs) => {
                self.inventory
                    .lost_heights
                    .remove(get_heights(epochs.start).start..get_heights(epochs.end).start);
                self.inventory.saved_epochs.insert(epochs);
                return None;
            }
            Job::Prune(proof) if self.prune_failure_count > 0 => {
                self.prune_failure_count -= 1;
                Outcome::Pruned { epoch: proof.get_epoch(), result: Err(LocalError("disk error".into())) }
            }
            Job::Prune(proof) => {
                self.pruned_epochs.push(proof.get_epoch());
                self.inventory.raw_heights.remove(get_heights(proof.get_epoch()));
                Outcome::Pruned { epoch: proof.get_epoch(), result: Ok(()) }
            }
            Job::StoreDecodedBodies(epoch) => {
                assert_eq!(self.known_symbols[&epoch].len(), usize::from(SYMBOL_COUNT));
                self.inventory.raw_heights.insert(get_heights(epoch));
                Outcome::DecodedBodiesStored { epoch, result: Ok(()) }
            }
            Job::LoadBodyLengths(heights) => Outcome::BodyLengthsLoaded {
                first_height: heights.start,
                result: Ok(vec![1; heights.count()]),
            },
            Job::VerifyBody { source, height, payload } => {
                let result = if payload[0] == 0 { Ok(()) } else { Err(JobError::Lie("false body".into())) };
                Outcome::BodiesStored { source, heights: height..height + 1, result }
            }
            Job::StoreBodies { source, heights, is_buffered: true, .. } => {
                self.inventory.buffered_heights.insert(heights.clone());
                Outcome::BodiesStored { source, heights, result: Ok(()) }
            }
            Job::Deliver { stream, .. } => {
                self.delivering_streams.push(stream);
                return None;
            }
            Job::DiscardBufferedBodies(heights) => {
                heights.into_iter().for_each(|heights| self.inventory.buffered_heights.remove(heights));
                return None;
            }
            Job::StoreBodies { source, heights, .. } => {
                if self.is_disk_limited
                    && let Some(count) = &mut self.inventory.spare_epoch_count
                {
                    *count = count
                        .saturating_sub(heights.end / BLOCKS_PER_EPOCH - heights.start / BLOCKS_PER_EPOCH);
                }
                self.inventory.raw_heights.insert(heights.clone());
                Outcome::BodiesStored { source, heights, result: Ok(()) }
            }
            Job::StoreSlice { epoch, .. } if self.is_slice_write_failing => {
                Outcome::SliceStored { epoch, result: Err(LocalError("disk error".into())) }
            }
            Job::StoreSlice { epoch, .. } => {
                self.inventory.slice_epochs.insert(epoch..epoch + 1);
                Outcome::SliceStored { epoch, result: Ok(()) }
            }
            Job::Read(ReadJob::Spill { .. }) => {
                self.spilled_symbol_count += 1;
                return None;
            }
            Job::StoreRepairDroplets { .. } => {
                self.repair_count += 1;
                return None;
            }
            Job::OpenDiskDecoder { epoch, .. } => {
                self.disk_epochs.push(epoch);
                return None;
            }
            Job::Certificate(job) => Outcome::Certificate(self.execute_certificate_job(job)?),
            Job::Read(ReadJob::Open(epoch)) => {
                let block_symbols = vec![0..SYMBOL_COUNT / 2, SYMBOL_COUNT / 2..SYMBOL_COUNT];
                let map = SymbolMap {
                    symbol_bytes: SYMBOL_BYTES,
                    first_height: epoch * BLOCKS_PER_EPOCH,
                    block_symbols,
                };
                Outcome::Read(ReadOutcome::Opened { epoch, result: Ok(map) })
            }
            Job::Read(job) => return execute_read_job(job, SYMBOL_BYTES),
            job => return self.execute_decoder_job(job),
        })
    }

    fn execute_certificate_job(&mut self, job: CertificateJob) -> Option<CertificateOutcome> {
        let bundle = self.bundle.as_ref()?;
        Some(match job {
            CertificateJob::Describe(interval) => {
                let description =
                    IntervalDescription { bundle_bytes: SYMBOL_BYTES, held_roots: vec![bundle.get_root()] };
                CertificateOutcome::Described { interval, description }
            }
            CertificateJob::Verify {
                source,
                request: request @ Request::CertificateShards { .. },
                payload,
            } => {
                let shard =
                    (payload[0] == 0).then(|| (bundle.get_root(), bundle.create_shard(source.0 as u16)));
                let report = IntervalReport { shards: shard.into_iter().collect(), ..Default::default() };
                CertificateOutcome::Verified {
                    source,
                    request,
                    result: Ok(CertificateResponse::Shards(vec![report])),
                }
            }
            CertificateJob::Recover { interval, shard_sets } => {
                self.bundle_retentions.extend(shard_sets.iter().map(|shard_set| shard_set.retention));
                let summary = IntervalSummary { coded_heights: bundle.get_heights(), ..Default::default() };
                let change = CertificateOutcome::Changed(vec![(interval, summary)]);
                self.events.push(Event::Outcome(Outcome::Certificate(change)));
                CertificateOutcome::Recovered {
                    interval,
                    valid_roots: vec![bundle.get_root()],
                    liars: Vec::new(),
                    result: Ok(bundle.certificates.clone()),
                }
            }
            _ => return None,
        })
    }

    fn execute_decoder_job(&mut self, job: Job) -> Option<Outcome> {
        Some(match job {
            Job::OpenDecoder { epoch, .. } => {
                self.opened_epochs.push(epoch);
                self.known_symbols.insert(epoch, BTreeSet::new());
                let decoder = OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: Vec::new() };
                Outcome::DecoderOpened { epoch, result: Ok(decoder) }
            }
            Job::Decode { epoch, droplet, source, payload } => {
                let known_symbols = self.known_symbols.get_mut(&epoch)?;
                let graph = DropletGraph::new(create_config().chain_id, BLOCK_ID, SYMBOL_COUNT);
                let mut symbols = graph.get_neighbors(droplet).into_iter();
                let event = if payload[0] != 0 {
                    DecodeEvent::Rejected { droplet, source: source.0 }
                } else if let Some(symbol) = symbols.find(|&symbol| known_symbols.insert(symbol)) {
                    DecodeEvent::Resolved { symbol, origin: Some((droplet, source.0)) }
                } else {
                    DecodeEvent::Redundant { droplet, source: source.0 }
                };
                Outcome::Decoded { epoch, droplet, source, events: vec![event] }
            }
            Job::AddRawSymbols(epoch) => {
                // Each body fills an equal part of the symbols.
                let get_height = |symbol| {
                    epoch * BLOCKS_PER_EPOCH + u64::from(symbol) * BLOCKS_PER_EPOCH / u64::from(SYMBOL_COUNT)
                };
                let known_symbols = self.known_symbols.get_mut(&epoch)?;
                let symbols = (0..SYMBOL_COUNT).filter(|&symbol| {
                    self.inventory.raw_heights.contains(&get_height(symbol)) && known_symbols.insert(symbol)
                });
                let events = symbols.map(|symbol| DecodeEvent::Resolved { symbol, origin: None }).collect();
                Outcome::RawSymbolsAdded { epoch, events }
            }
            Job::Solve { epoch, .. } => Outcome::Solved { epoch, result: Ok(SolveResult::default()) },
            Job::CloseDecoder(epoch) => Outcome::DecoderClosed(epoch),
            _ => return None,
        })
    }
}
