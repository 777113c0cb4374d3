//! The life of a connection: admission, the exchange of hellos, duplicates and closing.

use std::net::SocketAddr;
use std::time::Duration;

use super::connections::Connection;
use super::entry::Source;
use super::maintenance::HELLO_TIMEOUT;
use super::status::PeerReport;
use super::{PeerChange, PeerInfo, Peering, add_jitter, send_message};
use crate::address::{Scope, Subnet, canonicalize_address};
use crate::wire::event::{Action, Actions, DialFailure};
use crate::wire::ids::{ConnectionId, Now, PeerKey};
use crate::wire::peering_message::{
    DRAIN_CAPABILITY, FORK_EVIDENCE_CAPABILITY, Hello, INBOUND_LEASES_CAPABILITY, INTRODUCTIONS_CAPABILITY,
    MANIFEST_KEYS_CAPABILITY, PROTOCOL_VERSIONS, PeeringMessage, RAW_WINDOW_CAPABILITY,
    SLICE_INTRODUCTIONS_CAPABILITY, STANDING_REQUESTS_CAPABILITY, TEMPORARY_PEER_FLAG,
    TEMPORARY_PEERS_CAPABILITY,
};
use crate::wire::record::PeerRecord;

/// The redial delay after a connection ended with no reason given.
const LOST_REDIAL_DELAY: Duration = Duration::from_secs(1);

/// The redial delay after either side closed a connection on purpose.
const CLOSED_REDIAL_DELAY: Duration = Duration::from_secs(8);

/// The redial delay of a second address of a connected peer.
const ALIAS_REDIAL_DELAY: Duration = Duration::from_secs(60);
const OWN_ADDRESS_REDIAL_DELAY: Duration = Duration::from_secs(3600);

/// Two connections in opposite directions that open within this time are a simultaneous dial.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(30);

const OWN_KEY_REASON: &str = "has the key of this node; unless that address leads to this node, one data directory is \
                              a copy of the other: stop the copy and delete its identity.key";

const MAX_DROP_REPORT_COUNT: usize = 16;
const MAX_REASON_CHARS: usize = 300;

impl Peering {
    pub(crate) fn handle_connected(
        &mut self,
        now: Now,
        id: ConnectionId,
        key: PeerKey,
        address: SocketAddr,
        is_outbound: bool,
        actions: &mut Actions,
    ) {
        let (now, address) = (now.monotonic, canonicalize_address(address));
        let mut source = Source::Inbound;
        let introducer =
            (!is_outbound).then(|| self.introductions.finish_attempt(now, key, address)).flatten();
        if is_outbound {
            source = self.dialer.finish_dial(address).unwrap_or(source);
            self.dialer.gossip_success_count += usize::from(source.is_gossip());
            self.finish_dial_back(address, Some(key));
        } else if let Some((existing_id, existing)) = self
            .connections
            .find_joined(key)
            .filter(|(_, peer)| introducer.is_none() && !peer.info.is_introduced)
        {
            self.reachability.note_second_connection(now, existing_id, existing);
        }
        let is_visit = is_outbound && self.tour.visits.contains_key(&address);
        let connection =
            Connection { source, is_visit, ..Connection::new(now, key, address, is_outbound, introducer) };
        self.start_handshake(id, connection, actions);
    }

    pub(crate) fn handle_introduced_opened(
        &mut self,
        now: Now,
        id: ConnectionId,
        key: PeerKey,
        address: SocketAddr,
        actions: &mut Actions,
    ) {
        match self.introductions.finish_attempt(now.monotonic, key, address) {
            None => actions.push(Action::Disconnect(id)),
            introducer => self.start_handshake(
                id,
                Connection::new(now.monotonic, key, address, false, introducer),
                actions,
            ),
        }
    }

    fn start_handshake(&mut self, id: ConnectionId, mut connection: Connection, actions: &mut Actions) {
        if !self.admit_successor_key(&mut connection, actions) {
            return actions.push(Action::Disconnect(id));
        }
        let PeerInfo { key, address, is_outbound, is_introduced, .. } = connection.info;
        let Connection { opened_at: now, is_visit, .. } = connection;
        if !self.admit_key(now, key, address, is_outbound) {
            return actions.push(Action::Disconnect(id));
        }
        self.connections.insert(id, connection);
        let is_seed = is_outbound && self.book.get_seeds().contains(&address);
        let hello = Hello {
            versions: PROTOCOL_VERSIONS,
            genesis_values: self.config.genesis_values.clone(),
            slice: self.slice,
            // The peer would confirm a record by a dial.
            record: self.reachability.get_record_for(address.ip()).filter(|_| !is_visit).cloned(),
            observed_ip: address.ip(),
            query: is_seed.then(|| self.start_query(now, id)),
            capabilities: INTRODUCTIONS_CAPABILITY
                | SLICE_INTRODUCTIONS_CAPABILITY
                | FORK_EVIDENCE_CAPABILITY
                | INBOUND_LEASES_CAPABILITY
                | STANDING_REQUESTS_CAPABILITY
                | MANIFEST_KEYS_CAPABILITY
                | super::PAGE_CLAIMS_CAPABILITY
                | RAW_WINDOW_CAPABILITY
                | TEMPORARY_PEERS_CAPABILITY
                | if self.is_leaving { DRAIN_CAPABILITY | TEMPORARY_PEER_FLAG } else { 0 }
                | super::POOLED_DROPLETS_CAPABILITY
                | super::DROPLET_SAMPLES_CAPABILITY
                | if is_introduced { super::INTRODUCED_PEER_FLAG } else { 0 }
                | if self.config.has_storage_role { super::STORAGE_ROLE_FLAG } else { 0 }
                | if self.config.is_temporary || self.is_upload_paused() { TEMPORARY_PEER_FLAG } else { 0 },
            release: self.config.release,
        };
        send_message(actions, id, PeeringMessage::Hello(Box::new(hello)));
        if !is_outbound {
            self.limit_inbound_handshakes(now, id, actions);
        }
    }

    pub(crate) fn handle_dial_failed(
        &mut self,
        now: Now,
        address: SocketAddr,
        kind: DialFailure,
        cause: String,
    ) {
        let address = canonicalize_address(address);
        self.dialer.finish_dial(address);
        self.finish_dial_back(address, None);
        self.record_dial_failure(now.monotonic, address, kind, &cause);
    }

    pub(crate) fn handle_disconnected(&mut self, now: Now, id: ConnectionId) {
        self.remove_connection(now.monotonic, id, None);
    }

    /// Returns the reason if the peer is refused.
    pub(super) fn handle_hello(
        &mut self,
        now: Duration,
        id: ConnectionId,
        hello: Hello,
        actions: &mut Actions,
    ) -> Result<(), String> {
        if let Err(mismatch) = check_compatibility(&hello, &self.config.genesis_values) {
            let mismatch = sanitize_reason(&mismatch);
            // Incompatible peers keep retrying, so only a new mismatch is logged.
            if self.last_mismatch.as_ref() != Some(&mismatch) {
                tracing::warn!("refused a peer: {mismatch}");
                self.last_mismatch = Some(mismatch.clone());
            }
            return Err(mismatch);
        }
        if hello.capabilities & super::INTRODUCED_PEER_FLAG != 0 {
            self.mark_introduced(now, id);
        }
        let Some(PeerInfo { key, address, is_outbound, is_introduced, .. }) =
            self.connections.get(id).map(|found| found.info.clone())
        else {
            return Ok(());
        };
        if !is_outbound && !is_introduced {
            self.reachability.note_dialed_ip(now, hello.observed_ip);
        }
        if let Some((existing_id, existing)) = self.connections.find_joined(key) {
            // After a simultaneous dial, both sides keep the connection that the lower key opened. In
            // every other case the peer dialed again because it lost the existing connection. An introduced
            // connection gives way to any other.
            let is_simultaneous = existing.info.is_outbound != is_outbound
                && !existing.info.is_introduced
                && now < existing.opened_at + SIMULTANEOUS_DIAL_WINDOW;
            if is_introduced || (is_simultaneous && is_outbound != (self.key < key)) {
                self.admit_key(now, key, address, is_outbound);
                return Err("duplicate connection".to_owned());
            }
            let reason = if existing.info.address.ip() == address.ip() {
                "duplicate connection"
            } else {
                "duplicate connection from another IP address; a copied data directory needs a new identity.key"
            };
            self.close_connection(now, existing_id, reason, actions);
        }

        if !is_outbound && let Err(reason) = self.acquire_inbound_slot(now, id, hello.capabilities, actions) {
            // A full seed still hands out addresses.
            hello.query.into_iter().for_each(|query| self.answer_query(now, id, query, actions));
            return Err(reason);
        }
        if self.connections.get_joined_count() == 0 {
            self.exchange.restart(now);
        }
        let connection = self.connections.mark_joined(id);
        let elapsed = now - connection.opened_at;
        if is_outbound {
            self.typical_rtt = Some(self.typical_rtt.map_or(elapsed, |rtt| (rtt * 7 + elapsed) / 8));
        }
        // The dialer's hello follows its last TLS message at once, so the listener measures nothing.
        connection.info.handshake_rtt =
            if is_outbound { elapsed } else { elapsed.max(self.typical_rtt.unwrap_or_default()) };
        connection.info.slice = hello.slice;
        connection.capabilities = hello.capabilities;
        connection.release = hello.release;
        connection.observed_ip = (!is_introduced).then_some(hello.observed_ip.to_canonical());
        if let Some(entry) = self.book.get(address).filter(|_| is_outbound) {
            connection.introductions.backoff = entry.introduction_backoff;
        }
        connection.accepts_fork_evidence = hello.capabilities & FORK_EVIDENCE_CAPABILITY != 0;
        connection.introductions.is_supported = hello.capabilities & INTRODUCTIONS_CAPABILITY != 0;
        self.changes.push_back(PeerChange::Joined(id, connection.info.clone()));
        if is_introduced {
            self.record_introduced_peer(now, id);
        }
        if is_outbound && self.book.get_seeds().contains(&address) {
            self.last_seed_error = None;
        }
        if !is_outbound && !is_introduced {
            self.book.note_inbound_peer(address);
        }
        self.review_replaced_holder(now, id, hello.record.as_ref());
        self.accept_own_record(now, id, hello.record);
        self.reachability.note_observed_ip(hello.observed_ip);
        self.send_own_evidence(id, actions);
        if let Some(query) = hello.query {
            self.answer_query(now, id, query, actions);
        }
        Ok(())
    }

    /// Stores what the peer on `id` says about itself, unless it was introduced. The transport has authenticated it.
    pub(super) fn accept_own_record(&mut self, now: Duration, id: ConnectionId, record: Option<PeerRecord>) {
        let Some(connection) = self.connections.get_mut(id).filter(|found| !found.info.is_introduced) else {
            return;
        };
        let PeerInfo { key, subnet, is_outbound, .. } = connection.info;
        connection.record = record.filter(|record| {
            record.key == key && record.address.port() != 0 && Scope::from_ip(record.address.ip()).is_some()
        });
        let previous_length = self.book.len();
        let listen_address = connection.get_listen_address();
        if let Some(address) = listen_address {
            let source = if is_outbound { Source::Reached } else { Source::Inbound };
            self.book.insert_confirmed(address, connection.record.as_ref(), source);
            if !is_outbound && !self.book.has_reached(address, key) {
                self.dialer.queue_confirmation(id);
            }
        }
        if let Some(record) = &connection.record {
            connection.info.slice = record.slice;
            connection.is_dialable |=
                Subnet::from_ip(record.address.ip()) == subnet && self.book.has_reached(record.address, key);
            if listen_address != Some(record.address) {
                self.book.insert_reported([record.clone()], subnet);
                self.dialer.request_round();
            }
        }
        self.note_growth(now, self.book.len() - previous_length);
        if self.book.is_pruning_due() {
            self.book.enforce_limits(&self.config, &mut self.random);
        }
    }

    /// Tells the peer `reason` and disconnects.
    pub(super) fn close_connection(
        &mut self,
        now: Duration,
        id: ConnectionId,
        reason: &str,
        actions: &mut Actions,
    ) {
        let reason = sanitize_reason(reason);
        if self.remove_connection(now, id, Some(&reason)) {
            send_message(actions, id, PeeringMessage::Goodbye(reason));
            actions.push(Action::Disconnect(id));
        }
    }

    /// Returns whether the connection was open. `reason` is `None` if neither side gave one.
    pub(super) fn remove_connection(
        &mut self,
        now: Duration,
        id: ConnectionId,
        reason: Option<&str>,
    ) -> bool {
        let Some(connection) = self.connections.remove(id) else { return false };
        let PeerInfo { key, address, is_outbound, .. } = connection.info;
        if !self.bans.contains(key) {
            self.introductions.handle_closed(&connection);
        }
        self.dialer.unconfirmed_peers.remove(&id);
        if connection.is_joined {
            self.changes.push_back(PeerChange::Left(id));
            self.reachability.note_departure();
        } else if is_outbound {
            // The peer's timeout for the hello may expire before this node's.
            let is_slow = now >= connection.opened_at + HELLO_TIMEOUT / 2;
            let kind = if is_slow { DialFailure::HandshakeTimeout } else { DialFailure::Rejected };
            self.record_dial_failure(now, address, kind, reason.unwrap_or("closed during the handshake"));
        }
        if let Some(listen_address) = connection.get_listen_address() {
            // A node that a full seed has refused, or evicted before answering, may know no other address.
            let needs_addresses = connection.is_joined
                && (connection.queries.requested_count.is_some()
                    || now < connection.opened_at + LOST_REDIAL_DELAY / 2)
                && self.connections.get_joined_count() == 0;
            let delay =
                if reason.is_some() && !needs_addresses { CLOSED_REDIAL_DELAY } else { LOST_REDIAL_DELAY };
            let is_silent = is_outbound && connection.holdings.is_none() && self.witness_draw.is_awaited(now);
            self.book.is_dirty |= connection.holdings.is_some_and(|holdings| holdings.is_leaving);
            self.book.update_entry(listen_address, |entry| {
                if connection.is_joined {
                    entry.reached_at = Some(connection.last_activity_at);
                    entry.silent_at = is_silent.then_some(now);
                    entry.has_storage_role = connection.capabilities & super::STORAGE_ROLE_FLAG != 0;
                }
                entry.defer_dial(now + add_jitter(delay, &mut self.random));
                if is_outbound && connection.is_joined {
                    entry.introduction_backoff = connection.introductions.backoff;
                }
                if let Some(holdings) = connection.holdings
                    && entry.record.as_deref() == connection.record.as_ref()
                {
                    entry.last_holdings = Some(Box::new((holdings, connection.last_activity_at)));
                }
            });
        }
        if let Some(reason) = reason {
            tracing::debug!(%key, %address, reason, "closed a connection");
            self.report_drop(key, address, reason);
        }
        self.dialer.request_round();
        true
    }

    fn report_drop(&mut self, key: PeerKey, address: SocketAddr, reason: &str) {
        if self.dropped_peers.len() == MAX_DROP_REPORT_COUNT {
            self.dropped_peers.pop_front();
        }
        self.dropped_peers.push_back(PeerReport { key: key.to_string(), address, reason: reason.to_owned() });
    }

    /// Reports a dial to `address` that found this node's key, unless `address` is known to be this node's.
    fn report_own_key(&mut self, address: SocketAddr) {
        let is_own_address = self.reachability.get_address() == Some(address)
            || self.config.listen.is_some_and(|listen| {
                let is_local = listen.ip() == address.ip()
                    || (listen.ip().is_unspecified()
                        && (address.ip().is_loopback()
                            || self.reachability.source_ips.contains(&address.ip())));
                is_local && listen.port() == address.port()
            });
        if !is_own_address {
            tracing::warn!("{address} {OWN_KEY_REASON}");
            self.report_drop(self.key, address, OWN_KEY_REASON);
        }
    }

    /// Returns whether a new connection to `key` needs a handshake. If not, it delays a redial of `address`.
    fn admit_key(&mut self, now: Duration, key: PeerKey, address: SocketAddr, is_outbound: bool) -> bool {
        if !is_outbound {
            return key != self.key && !self.bans.contains(key);
        }
        if self.book.get_seeds().contains(&address) {
            self.seed_keys.insert(address, key);
        }
        let mut redial_delay = OWN_ADDRESS_REDIAL_DELAY;
        if self.bans.contains(key) {
            self.book.update_entry(address, |entry| entry.record_ban(now));
            return false;
        } else if key != self.key {
            let existing = self
                .connections
                .find_joined(key)
                .filter(|(_, found)| !found.info.is_introduced)
                .map(|(id, _)| id);
            let Some(existing) = existing.and_then(|id| self.connections.get_mut(id)) else { return true };
            existing.is_dialable |= existing.info.subnet == Subnet::from_ip(address.ip());
            // The hello of a visit has no record.
            if existing.record.is_none() {
                let entry = self.book.get(address).filter(|entry| entry.is_authentic);
                let record = entry.and_then(|entry| entry.record.as_deref());
                existing.record =
                    record.filter(|record| record.key == key && record.address == address).cloned();
            }
            self.book.insert_confirmed(address, existing.record.as_ref(), Source::Reached);
            let is_alias = existing.get_listen_address() != Some(address);
            redial_delay = if is_alias { ALIAS_REDIAL_DELAY } else { Duration::ZERO };
        } else {
            self.report_own_key(address);
        }
        self.book.update_entry(address, |entry| entry.defer_dial(now + redial_delay));
        false
    }

    fn record_dial_failure(&mut self, now: Duration, address: SocketAddr, kind: DialFailure, cause: &str) {
        self.book.update_entry(address, |entry| entry.record_failure(now, kind, &mut self.random));
        if self.book.get_seeds().contains(&address) {
            self.last_seed_error = Some((address, cause.to_owned()));
        }
    }
}

/// Returns a description of the first difference that keeps this node from working with the sender.
pub fn check_compatibility(hello: &Hello, genesis_values: &[(String, String)]) -> Result<(), String> {
    let (local, remote) = (PROTOCOL_VERSIONS, &hello.versions);
    if local.start().max(remote.start()) > local.end().min(remote.end()) {
        return Err(format!("no common protocol version: {local:?} at this node, {remote:?} at its peer"));
    }
    let remote_values = &hello.genesis_values;
    if let Some((name, _)) = genesis_values
        .iter()
        .find(|pair| !remote_values.contains(pair))
        .or_else(|| remote_values.iter().find(|pair| !genesis_values.contains(pair)))
    {
        let [local, remote] = [genesis_values, remote_values]
            .map(|values| values.iter().find(|pair| pair.0 == *name).map_or("unset", |pair| &pair.1));
        return Err(format!(
            "genesis value {name} differs: {local:.80} at this node, {remote:.80} at its peer"
        ));
    }
    Ok(())
}

/// Bounds text that may come from a peer, and keeps it from injecting lines or escapes into a log.
pub(super) fn sanitize_reason(reason: &str) -> String {
    let characters = reason.chars().take(MAX_REASON_CHARS);
    characters
        .map(|character| if character.is_control() { char::REPLACEMENT_CHARACTER } else { character })
        .collect()
}
