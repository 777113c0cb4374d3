//! This node's own address and record, and dial-backs in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::config::PeeringConfig;
use super::connections::Connection;
use super::port_selection::PortSelection;
use super::{Peering, send_message};
use crate::address::{Scope, Subnet, canonicalize_address};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, Now, PeerKey};
use crate::wire::peering_message::PeeringMessage;
use crate::wire::record::PeerRecord;
use crate::witnesses::{Votes, draw_by_subnet};

/// The failed dial-backs after which a node stops advertising its address.
const FAILED_DIAL_BACK_LIMIT: u32 = 3;
pub(super) const MIN_DIAL_BACK_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const MAX_DIAL_BACK_INTERVAL: Duration = Duration::from_secs(300);
/// A dialable node asks for dial-backs again after this long with no inbound connection.
const DIALABLE_LIFETIME: Duration = Duration::from_secs(900);

/// The least time between two reachability checks for one connection.
const REACHABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(15);

/// An inbound connection does not show which port its peer has dialed, so only a dial-back tests an advertised port.
#[derive(Debug, Default)]
struct UnconfirmedPort {
    failed_dial_back_count: u32,
    /// Until this time, an inbound connection confirms the advertised IP address.
    ip_confirmed_until: Duration,
    /// From this time on, the peer that was asked last serves another dial-back.
    retry_at: Duration,
}

#[derive(Debug)]
pub(super) struct Reachability {
    /// The address that the operator chose, which no observation changes.
    fixed_address: Option<SocketAddr>,
    /// Whether the record is advertised even though dial-backs fail.
    is_advertising_forced: bool,
    record: Option<PeerRecord>,
    /// The record for the peers of the other address family than that of `record`. No dial-back tests it.
    second_record: Option<PeerRecord>,
    pub ports: PortSelection,
    /// The local addresses of this host's routes to the seeds. They apply if peers may observe only a proxy.
    pub source_ips: Vec<IpAddr>,
    /// The external address that the gateway reports. It applies if peers observe only a proxy.
    gateway_ip: Option<IpAddr>,
    /// An observed address that peers could not dial, and that may thus belong to their proxy.
    failed_ip: Option<IpAddr>,
    /// The peer that was last asked to dial `failed_ip` again.
    retest_peer: Option<ConnectionId>,
    /// Whether the record may be out of date.
    pub is_update_due: bool,
    /// Whether, at the last update, a peer observed another IP address of the same scope and family than a record's.
    is_address_contested: bool,
    /// Whether the connected peers lack the current record.
    is_broadcast_due: bool,
    pub is_dialable: Option<bool>,
    failure_count: u32,
    /// Set until a dial-back has reached the port that the operator advertises.
    unconfirmed_port: Option<UnconfirmedPort>,
    /// The peers whose results are outstanding. A dial to a firewall fails only at its timeout.
    dial_back_peers: BTreeSet<ConnectionId>,
    dial_back_interval: Duration,
    next_dial_back_at: Duration,
    /// For each address being dialed back, the peer that asked and its key.
    served_dial_backs: BTreeMap<SocketAddr, (ConnectionId, PeerKey)>,
    unsent_results: Vec<(ConnectionId, bool)>,
}

impl Reachability {
    pub(super) fn new(config: &PeeringConfig) -> Self {
        let listen = config.listen.filter(|address| !address.ip().is_unspecified());
        let fixed_address = config.advertise.or(listen).map(|mut address| {
            if address.port() == 0 {
                address.set_port(config.listen.map_or(0, |listen| listen.port()));
            }
            canonicalize_address(address)
        });
        Self {
            fixed_address,
            is_advertising_forced: config.advertise.is_some(),
            record: None,
            second_record: None,
            ports: PortSelection::new(config.listen.map_or(0, |listen| listen.port())),
            source_ips: Vec::new(),
            gateway_ip: None,
            failed_ip: None,
            retest_peer: None,
            is_update_due: true,
            is_address_contested: false,
            is_broadcast_due: false,
            is_dialable: config.listen.is_none().then_some(false),
            failure_count: 0,
            unconfirmed_port: config.advertise.map(|_| UnconfirmedPort::default()),
            dial_back_peers: BTreeSet::new(),
            dial_back_interval: MIN_DIAL_BACK_INTERVAL,
            next_dial_back_at: Duration::ZERO,
            served_dial_backs: BTreeMap::new(),
            unsent_results: Vec::new(),
        }
    }

    /// The record to give to peers.
    pub(super) fn get_record(&self) -> Option<&PeerRecord> {
        self.record.as_ref().filter(|_| {
            self.is_advertising_forced || self.is_dialable != Some(false) || self.has_substitute_address()
        })
    }

    /// Like [`Self::get_record`], for the peer at `ip`, which must not learn an address of a narrower scope.
    pub(super) fn get_record_for(&self, ip: IpAddr) -> Option<&PeerRecord> {
        let second_record =
            self.second_record.as_ref().filter(|record| record.address.is_ipv4() == ip.is_ipv4());
        (second_record.into_iter().chain(self.get_record()))
            .find(|record| Scope::from_ip(record.address.ip()) >= Scope::from_ip(ip))
    }

    /// The address in this node's record, even while that is withheld.
    pub(super) fn get_address(&self) -> Option<SocketAddr> {
        self.record.as_ref().map(|record| record.address)
    }

    /// Whether the peer of `connection` sees this node at the IP address of its record.
    fn is_record_observed(&self, connection: &Connection) -> bool {
        self.get_address().is_some_and(|address| connection.observed_ip == Some(address.ip()))
    }

    /// Whether the peer of `connection` has the address family of the record, and no narrower scope.
    fn is_in_record_network(&self, connection: &Connection) -> bool {
        let ip = connection.info.address.ip();
        self.get_address().is_some_and(|address| {
            address.is_ipv4() == ip.is_ipv4() && Scope::from_ip(ip) >= Scope::from_ip(address.ip())
        })
    }

    /// Returns `observed_ip`, or a public source address once the dial-backs to `observed_ip` have failed.
    fn replace_failed_ip(&mut self, observed_ip: IpAddr) -> IpAddr {
        let is_public = |ip| Scope::from_ip(ip) == Some(Scope::Public);
        let is_substitute = |ip: &IpAddr| is_public(*ip) && ip.is_ipv4() == observed_ip.is_ipv4();
        let source_ip = (self.source_ips.iter().copied().find(is_substitute))
            .filter(|_| is_public(observed_ip) && !self.source_ips.contains(&observed_ip));
        let Some(source_ip) = source_ip else { return observed_ip };
        if self.is_dialable == Some(false)
            && self.get_address().is_some_and(|address| address.ip() == observed_ip)
        {
            self.failed_ip = Some(observed_ip);
        }
        if self.failed_ip == Some(observed_ip) { source_ip } else { observed_ip }
    }

    /// Whether the record has a source address instead of `failed_ip`.
    fn has_substitute_address(&self) -> bool {
        self.failed_ip.is_some()
            && self.get_address().is_some_and(|address| self.source_ips.contains(&address.ip()))
    }

    /// Like `is_dialable`, but unknown while a dial-back to an unconfirmed port has no answer. Release 0.1.0 never answers
    /// one on its outbound connection.
    pub(super) fn get_reported_dialability(&self) -> Option<bool> {
        let is_port_untested = self.unconfirmed_port.is_some() && !self.dial_back_peers.is_empty();
        self.is_dialable.filter(|&is_dialable| !(is_dialable && is_port_untested))
    }

    /// Whether a dial-back from the peer of `connection` tests `failed_ip`, whose port may have opened since.
    fn is_failed_ip_retested(&self, connection: &Connection) -> bool {
        self.has_substitute_address()
            && self.is_dialable == Some(false)
            && connection.observed_ip == self.failed_ip
    }

    /// Like `is_dialable`, but already false once a second dial-back has been due with no inbound connection.
    pub(super) fn estimate_dialability(&self) -> Option<bool> {
        self.is_dialable.or((self.dial_back_interval > 2 * MIN_DIAL_BACK_INTERVAL).then_some(false))
    }

    /// Takes the IP address that an inbound peer has dialed. Only that of the record proves the node dialable.
    pub(super) fn note_dialed_ip(&mut self, now: Duration, ip: IpAddr) {
        if self.get_address().is_some_and(|address| address.ip() == ip.to_canonical()) {
            self.note_inbound(now);
        }
    }

    /// Takes an inbound connection from the peer of `existing`. A dial-back, like any second connection, ends before
    /// the hello that would name the dialed address, so that is inferred from `existing`.
    pub(super) fn note_second_connection(&mut self, now: Duration, id: ConnectionId, existing: &Connection) {
        self.unconfirmed_port.take_if(|_| self.dial_back_peers.contains(&id));
        // A peer that does not observe a substitute address may have dialed `failed_ip`.
        if self.is_record_observed(existing)
            || self.is_in_record_network(existing) && !self.has_substitute_address()
        {
            self.note_inbound(now);
        }
    }

    /// A connection to the address of the record proves that it can be dialed, so a claim of success is not needed.
    fn note_inbound(&mut self, now: Duration) {
        if let Some(port) = &mut self.unconfirmed_port {
            (port.ip_confirmed_until, self.failure_count) =
                (now + DIALABLE_LIFETIME, port.failed_dial_back_count);
            // The port may have opened since the last dial-back.
            self.next_dial_back_at = self.next_dial_back_at.min(port.retry_at);
            if self.failure_count >= FAILED_DIAL_BACK_LIMIT {
                return;
            }
        } else {
            self.restart_dial_backs(now + DIALABLE_LIFETIME);
        }
        if self.is_dialable.replace(true) == Some(false) {
            self.is_broadcast_due = true;
            self.is_update_due = true;
        }
    }

    fn restart_dial_backs(&mut self, next_dial_back_at: Duration) {
        self.failure_count = 0;
        self.dial_back_peers.clear();
        (self.dial_back_interval, self.next_dial_back_at) = (MIN_DIAL_BACK_INTERVAL, next_dial_back_at);
    }

    pub(super) fn note_observed_ip(&mut self, ip: IpAddr) {
        let is_current = self.iter_record_ips().any(|record_ip| record_ip == ip.to_canonical());
        self.is_update_due |= self.get_fixed_address().is_none() && !is_current;
    }

    /// A peer that has left no longer votes, which may change the result of a contested election.
    pub(super) fn note_departure(&mut self) {
        self.is_update_due |= self.is_address_contested;
    }

    fn is_rival_ip(&self, ip: IpAddr) -> bool {
        self.iter_record_ips().any(|record_ip| record_ip != ip && get_network(record_ip) == get_network(ip))
    }

    fn iter_record_ips(&self) -> impl Iterator<Item = IpAddr> {
        self.record.iter().chain(&self.second_record).map(|record| record.address.ip())
    }

    /// A mapping leads to a specific listening address from the one that peers observe.
    fn get_fixed_address(&self) -> Option<SocketAddr> {
        self.fixed_address.filter(|_| self.is_advertising_forced || self.ports.get_mapped_port().is_none())
    }

    /// The address at which peers that observe `ip` reach `listen`.
    fn get_external_address(&self, ip: IpAddr, listen: SocketAddr) -> SocketAddr {
        SocketAddr::new(ip, if ip.is_ipv4() { self.ports.get_selected_port() } else { listen.port() })
    }

    /// The addresses that peers are told to dial, at most one of each family.
    pub(super) fn list_advertised_addresses(&self) -> Vec<SocketAddr> {
        self.get_record().into_iter().chain(&self.second_record).map(|record| record.address).collect()
    }

    pub(super) fn handle_dial_back_result(&mut self, id: ConnectionId, is_reached: bool) {
        self.is_update_due |= self.ports.handle_result(id, is_reached);
        // A second connection does not show this, since that peer may also dial the substitute address.
        if self.retest_peer.take_if(|peer| *peer == id).is_some() && is_reached {
            (self.failed_ip, self.is_update_due) = (None, true);
        }
        if !self.dial_back_peers.remove(&id) {
            return;
        }
        if is_reached {
            // A peer that is connected to the advertised address answers without a new connection.
            if let Some(port) = self.unconfirmed_port.take()
                && let Some(inbound_time) = port.ip_confirmed_until.checked_sub(DIALABLE_LIFETIME)
            {
                self.note_inbound(inbound_time);
            }
        } else {
            self.unconfirmed_port.iter_mut().for_each(|port| port.failed_dial_back_count += 1);
            self.record_failure();
        }
    }

    fn record_failure(&mut self) {
        self.failure_count += 1;
        if self.failure_count >= FAILED_DIAL_BACK_LIMIT && self.is_dialable.replace(false) != Some(false) {
            self.is_update_due = true;
            let cause = match self.get_address() {
                Some(address) => format!("peers cannot dial this node at {address}"),
                None => "no peer observes an address on which this node listens".to_owned(),
            };
            tracing::info!(
                "{cause}, so it serves only on the connections that it opens; forward the port, or set --advertise \
                 to the address that peers can dial"
            );
        }
    }

    pub(super) fn send_results(&mut self, actions: &mut Actions) {
        for (id, is_reached) in self.unsent_results.drain(..) {
            send_message(actions, id, PeeringMessage::DialBackResult(is_reached));
        }
    }
}

impl Peering {
    /// Confirms by a dial of this node's own that the connected peer with `key` is dialable.
    pub(crate) fn request_dial(&mut self, now: Now, key: PeerKey) {
        if let Some((id, connection)) = self.connections.find_joined(key)
            && !connection.is_dialable
            && let Some(address) = connection.record.as_ref().map(|record| record.address)
            && Subnet::from_ip(address.ip()) == connection.info.subnet
        {
            self.start_reachability_check(now.monotonic, id, address);
        }
    }

    /// Signs a new record if the address or the slice changed, and sends it to the connected peers.
    pub(super) fn update_own_record(&mut self, now: Now, actions: &mut Actions) {
        self.reachability.is_update_due = false;
        let Some(listen) = self.config.listen else { return };
        let fixed_address = self.reachability.get_fixed_address();
        let observed_address = || {
            // The IPv6 wildcard address accepts both families.
            let observed_ip = self.elect_observed_ip(now.monotonic, |ip| listen.is_ipv6() || ip.is_ipv4())?;
            let ip = self.reachability.replace_failed_ip(observed_ip);
            Some(self.reachability.get_external_address(ip, listen))
        };
        let Some(address) = fixed_address.or_else(observed_address) else { return };
        if fixed_address.is_none() && listen.is_ipv6() {
            self.update_second_record(now, listen, address);
        }
        let state = &mut self.reachability;
        let previous = state.record.as_ref().map(|record| (record.address, record.slice, record.sequence));
        if previous.is_none_or(|previous| (previous.0, previous.1) != (address, self.slice)) {
            let sequence = previous.map_or(now.unix_ms, |previous| now.unix_ms.max(previous.2 + 1));
            state.record = Some(PeerRecord::sign(&self.config.signing_key, address, self.slice, sequence));
            state.is_broadcast_due = true;
        }
        let mut observed_ips = self.connections.iter_joined().filter_map(|(_, peer)| peer.observed_ip);
        state.is_address_contested = fixed_address.is_none() && observed_ips.any(|ip| state.is_rival_ip(ip));
        // A substitute address counts as undialable until a peer connects to it.
        let is_substituted =
            state.has_substitute_address() && previous.map(|previous| previous.0.ip()) == state.failed_ip;
        if is_substituted {
            // Other nodes behind the same proxy replace their records at about this time.
            self.exchange.restart(now.monotonic);
        } else if previous.is_none_or(|previous| previous.0 != address) {
            state.is_dialable = None;
            state.restart_dial_backs(now.monotonic);
            state.ports.restart_tests();
            let mut inbound = self.connections.iter().filter(|(_, connection)| !connection.info.is_outbound);
            if inbound.any(|(_, connection)| state.is_record_observed(connection)) {
                state.note_inbound(now.monotonic);
            }
        }
        if std::mem::take(&mut state.is_broadcast_due) {
            for (id, connection) in self.connections.iter() {
                if let Some(record) = state.get_record_for(connection.info.address.ip()) {
                    send_message(actions, id, PeeringMessage::OwnRecord(Box::new(record.clone())));
                }
            }
        }
    }

    /// Signs the record for the other family than that of `first_address`, once peers of that family observe this node.
    fn update_second_record(&mut self, now: Now, listen: SocketAddr, first_address: SocketAddr) {
        let ip = self.elect_observed_ip(now.monotonic, |ip| ip.is_ipv4() != first_address.is_ipv4());
        let state = &mut self.reachability;
        let address = ip.map(|ip| state.get_external_address(ip, listen));
        let previous = state.second_record.as_ref();
        if previous.map(|record| (record.address, record.slice))
            != address.map(|address| (address, self.slice))
        {
            let sequence = previous.map_or(now.unix_ms, |record| now.unix_ms.max(record.sequence + 1));
            state.second_record = address
                .map(|address| PeerRecord::sign(&self.config.signing_key, address, self.slice, sequence));
            state.is_broadcast_due = true;
        }
    }

    /// A new mapping may open a port whose dial-backs have failed, so they start again.
    pub(crate) fn set_mapped_port(&mut self, now: Now, port: Option<u16>) {
        if self.reachability.ports.get_mapped_port() != port {
            self.reachability.ports.set_mapped_port(port, self.reachability.is_dialable == Some(true));
            self.reachability.is_update_due = true;
            self.recheck_dialability(now);
        }
    }

    pub(crate) fn set_gateway_ip(&mut self, ip: Option<IpAddr>) {
        self.reachability.is_update_due |= std::mem::replace(&mut self.reachability.gateway_ip, ip) != ip;
    }

    pub(crate) fn recheck_dialability(&mut self, now: Now) {
        self.reachability.restart_dial_backs(now.monotonic);
        self.reachability.ports.restart_tests();
    }

    /// Asks one peer for a dial-back, at growing intervals, until an inbound connection arrives.
    ///
    /// A dial-back goes to the address that the peer observes, so it tests the record only if that is the record's. If
    /// the peers observe another address, or the node has no record, that counts as a failure.
    pub(super) fn check_dialability(&mut self, now: Duration, actions: &mut Actions) {
        let has_two_ports = self.reachability.ports.has_two_ports()
            && self.reachability.get_address().is_some_and(|address| address.is_ipv4());
        let is_due = now >= self.reachability.next_dial_back_at;
        let is_port_test_due = has_two_ports && self.reachability.ports.is_test_due(now);
        if !is_due && !is_port_test_due {
            return;
        }
        let is_record_confirmed = self.is_record_confirmed(now);
        let state = &mut self.reachability;
        let iter_outbound =
            || self.connections.iter_joined().filter(|(_, connection)| connection.info.is_outbound);
        // A seed may have only inbound peers, and a sole outbound peer may lie.
        let asks_inbound = state.unconfirmed_port.as_ref().is_some_and(|port| {
            port.failed_dial_back_count > 0
                || !iter_outbound().any(|(_, connection)| state.is_record_observed(connection))
        });
        let observers = (self.connections.iter_joined())
            .filter(|(_, connection)| {
                (connection.info.is_outbound || asks_inbound)
                    && (state.is_record_observed(connection) || state.is_failed_ip_retested(connection))
            })
            .map(|(id, connection)| (connection.info.subnet, id));
        let is_ip_confirmed =
            state.unconfirmed_port.as_ref().is_some_and(|port| now < port.ip_confirmed_until);
        // Each request doubles the interval. The peer that was asked last would ignore it, or repeat its failure.
        let get_serving_time =
            |id: &ConnectionId| self.connections.get(*id).map(|peer| peer.serves_dial_back_at);
        if let Some(address) = state.get_address()
            && let Some(id) =
                draw_by_subnet(observers, &mut self.random).into_iter().min_by_key(get_serving_time)
        {
            // A result does not name its port, so a peer must not have requests for both.
            if has_two_ports && get_serving_time(&id) > Some(now) {
                return;
            }
            let port = if has_two_ports { state.ports.start_test(now) } else { address.port() };
            send_message(actions, id, PeeringMessage::DialBack(port));
            if address.is_ipv4() {
                state.ports.note_request(id, port, |id| self.connections.get(id).is_some());
            }
            if let Some(peer) = self.connections.get_mut(id).filter(|peer| now >= peer.serves_dial_back_at) {
                peer.serves_dial_back_at = now + REACHABILITY_CHECK_INTERVAL;
            }
            if !is_due || port != address.port() {
                state.dial_back_peers.remove(&id);
                state.next_dial_back_at = state.next_dial_back_at.max(now + MIN_DIAL_BACK_INTERVAL);
                return;
            }
            state.dial_back_peers.retain(|id| self.connections.get(*id).is_some());
            state.dial_back_peers.insert(id);
            if self.connections.get(id).is_some_and(|connection| state.is_failed_ip_retested(connection)) {
                state.retest_peer = Some(id);
            }
            if let Some(port) = &mut state.unconfirmed_port {
                port.retry_at = now + REACHABILITY_CHECK_INTERVAL + MIN_DIAL_BACK_INTERVAL;
            }
        } else if is_due
            && !is_ip_confirmed
            && !is_record_confirmed
            && iter_outbound().any(|(_, connection)| {
                state.record.is_none()
                    || (state.is_in_record_network(connection) && !is_behind_proxy(connection))
            })
        {
            state.record_failure();
        } else {
            return;
        }
        state.next_dial_back_at = now + state.dial_back_interval;
        state.dial_back_interval = (state.dial_back_interval * 2).min(MAX_DIAL_BACK_INTERVAL);
    }

    /// Whether a drawn peer observes the address of the record, or enough other peers to outrank the outbound ones.
    fn is_record_confirmed(&self, now: Duration) -> bool {
        let state = &self.reachability;
        let is_elected =
            |ip: IpAddr| self.find_observed_ip(now, |other| other.is_ipv4() == ip.is_ipv4()) == Some(ip);
        (self.connections.iter_joined())
            .any(|(_, peer)| peer.get_draw_time(now).is_some() && state.is_record_observed(peer))
            || self.get_outbound_count() > 0
                && state.get_address().is_some_and(|address| is_elected(address.ip()))
    }

    /// The peer names only the port, so it cannot direct a dial at another host.
    pub(super) fn handle_dial_back(&mut self, now: Duration, id: ConnectionId, port: u16) {
        let Some(info) = self.connections.get(id).map(|connection| connection.info.clone()) else { return };
        let address = SocketAddr::new(info.address.ip(), port);
        if info.is_outbound && info.address == address {
            self.reachability.unsent_results.push((id, true));
        } else if self.start_reachability_check(now, id, address) {
            self.reachability.served_dial_backs.insert(address, (id, info.key));
        }
    }

    /// Answers the dial-back that waits for `address`, at which a dial found `found_key`.
    pub(super) fn finish_dial_back(&mut self, address: SocketAddr, found_key: Option<PeerKey>) {
        if let Some((id, key)) = self.reachability.served_dial_backs.remove(&address) {
            self.reachability.unsent_results.push((id, found_key == Some(key)));
        }
    }

    /// Returns whether `address` will be dialed.
    fn start_reachability_check(&mut self, now: Duration, id: ConnectionId, address: SocketAddr) -> bool {
        let Some(connection) = self.connections.get_mut(id) else { return false };
        let is_started = now >= connection.next_reachability_check_at
            && self.book.is_allowed(address)
            && self.dialer.queue_dial_back(address, self.config.max_inbound_count);
        if is_started {
            connection.next_reachability_check_at = now + REACHABILITY_CHECK_INTERVAL;
        }
        is_started
    }

    /// Returns the observed IP address, or else the current one, or else this host's or its gateway's address toward
    /// peers behind a proxy.
    fn elect_observed_ip(&self, now: Duration, is_accepted: impl Fn(&IpAddr) -> bool) -> Option<IpAddr> {
        let find_source_ip = || {
            let proxied =
                self.connections.iter_joined().filter(|(_, connection)| is_behind_proxy(connection));
            let scope = proxied.map(|(_, connection)| Scope::from_ip(connection.info.address.ip())).max()?;
            let mut source_ips =
                self.reachability.source_ips.iter().copied().chain(self.reachability.gateway_ip);
            source_ips.find(|ip| is_accepted(ip) && Scope::from_ip(*ip) == scope)
        };
        let current_ip = self.reachability.iter_record_ips().find(&is_accepted);
        self.find_observed_ip(now, &is_accepted).or(current_ip).or_else(find_source_ip)
    }

    /// Returns the IP address that peers in the most subnets observe, in the widest scope that has one.
    /// Peers that this node drew outrank the others, IPv4 outranks IPv6, which fewer peers can dial, and a tie keeps the current address.
    ///
    /// Undialable peers are never drawn, so the few drawn peers of a seed may all lie. Those yield to 60% of all peers.
    fn find_observed_ip(&self, now: Duration, is_accepted: impl Fn(&IpAddr) -> bool) -> Option<IpAddr> {
        let observations = Vec::from_iter(self.connections.iter_joined().filter_map(|(_, connection)| {
            let scope = Scope::from_ip(connection.info.address.ip());
            let is_valid = |ip: &IpAddr| is_accepted(ip) && scope.is_some() && Scope::from_ip(*ip) == scope;
            Some((connection.observed_ip.filter(is_valid)?, connection))
        }));
        let mut voters = BTreeMap::<IpAddr, BTreeSet<(bool, Subnet)>>::new();
        for (ip, connection) in &observations {
            let is_drawn = connection.get_draw_time(now).is_some();
            voters.entry(*ip).or_default().insert((is_drawn, connection.info.subnet));
        }
        let current_ip = self.reachability.iter_record_ips().find(&is_accepted);
        let count_drawn = |ip: &IpAddr| voters[ip].iter().filter(|(is_drawn, _)| *is_drawn).count();
        let elected_ip = *voters.keys().max_by_key(|&ip| {
            (
                count_drawn(ip) > 0,
                get_network(*ip),
                count_drawn(ip),
                voters[ip].len(),
                Some(*ip) == current_ip,
            )
        })?;
        // No number of inbound peers outranks most of a full set of outbound ones.
        if 2 * count_drawn(&elected_ip) > self.config.idle_outbound_count {
            return Some(elected_ip);
        }
        let is_rival = |ip: &IpAddr| get_network(*ip) == get_network(elected_ip);
        let common_ip = *voters.keys().filter(|ip| is_rival(ip)).max_by_key(|&ip| voters[ip].len())?;
        let answers = (observations.iter().filter(|(ip, _)| is_rival(ip)))
            .map(|(ip, connection)| (connection.info.address.ip(), *ip != common_ip));
        Some(if Votes::count_answers(1, answers).exceeds_liar_fraction() { elected_ip } else { common_ip })
    }
}

/// Returns the scope of `ip`, and whether it is IPv4.
fn get_network(ip: IpAddr) -> (Option<Scope>, bool) {
    (Scope::from_ip(ip), ip.is_ipv4())
}

/// Whether the peer observes an address of a narrower scope than its own, which is that of its proxy.
fn is_behind_proxy(connection: &Connection) -> bool {
    connection.observed_ip.is_some_and(|ip| Scope::from_ip(ip) < Scope::from_ip(connection.info.address.ip()))
}
