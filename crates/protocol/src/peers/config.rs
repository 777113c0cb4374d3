//! The settings of peer discovery.

use std::net::{IpAddr, SocketAddr};

use ed25519_dalek::SigningKey;

use crate::address::Scope;
use crate::wire::peering_message::Release;
use crate::wire::record::PeerRecord;

/// Identity, addresses and connection limits.
///
/// The default limits use at most 2,880 descriptors, which leaves a reserve under a limit of 4,096.
#[derive(Clone, Debug)]
pub struct PeeringConfig {
    /// The key that the transport authenticates. It also signs the node's record.
    pub signing_key: SigningKey,
    /// The result of `Genesis::describe`. A peer whose values differ is refused.
    pub genesis_values: Vec<(String, String)>,
    /// The bound listening address, with its real port. `None` if the node accepts no connections.
    pub listen: Option<SocketAddr>,
    /// The address that peers should dial. Default: a specific `listen`, else the IP that peers observe.
    pub advertise: Option<SocketAddr>,
    /// Whether the process exits by design, so that peers must not count it as a holder. Default: false.
    pub is_temporary: bool,
    /// Whether the hello has `STORAGE_ROLE_FLAG`. Default: false.
    pub has_storage_role: bool,
    /// The release that the hello names. Default: none.
    pub release: Option<Release>,
    /// Scopes that may be dialed besides those of the seeds, `listen` and `advertise`. Default: none.
    pub allowed_scopes: Vec<Scope>,
    /// The outbound connections that a node keeps while it fetches no history. Default: 10.
    pub idle_outbound_count: usize,
    /// The limit on outbound connections, dials in progress included. Only a long rebuild on a fast link uses over
    /// 400. Default: 2,560.
    pub max_outbound_count: usize,
    /// The limit on inbound and introduced connections. Default: 320.
    pub max_inbound_count: usize,
    /// The capacity of the address book, at about 330 bytes of memory an address. Default: 4,096.
    pub max_address_count: usize,
    /// The limit on unconfirmed addresses that the peers of one subnet can add. Default: 1,024.
    pub max_addresses_per_source: usize,
    /// The limit on addresses, and on inbound connections, in one public subnet. Default: 32.
    pub max_peers_per_public_subnet: usize,
    /// The same limit for a loopback or private subnet, where one site runs many nodes. Default: 1,024.
    pub max_peers_per_local_subnet: usize,
    /// [`PeerRecord::has_valid_signature`], which a driver of many nodes may memoize.
    pub verify_record: fn(&PeerRecord) -> bool,
}

impl PeeringConfig {
    /// Creates the default settings for the node with the ed25519 key `secret_key`.
    pub fn new(
        secret_key: [u8; 32],
        genesis_values: Vec<(String, String)>,
        listen: Option<SocketAddr>,
    ) -> Self {
        Self {
            signing_key: SigningKey::from_bytes(&secret_key),
            genesis_values,
            listen,
            advertise: None,
            is_temporary: false,
            has_storage_role: false,
            release: None,
            allowed_scopes: Vec::new(),
            idle_outbound_count: 10,
            max_outbound_count: 2560,
            max_inbound_count: 320,
            max_address_count: 4096,
            max_addresses_per_source: 1024,
            max_peers_per_public_subnet: 32,
            max_peers_per_local_subnet: 1024,
            verify_record: PeerRecord::has_valid_signature,
        }
    }

    /// Lowers both limits to a sum of at most `connection_count`, of which inbound connections keep two fifths.
    pub fn limit_connections(&mut self, connection_count: usize) {
        self.max_inbound_count = self.max_inbound_count.min(connection_count * 2 / 5);
        self.max_outbound_count = self.max_outbound_count.min(connection_count - self.max_inbound_count);
    }

    /// The limit on addresses, and on inbound connections, in the subnet of `ip`.
    pub fn get_subnet_limit(&self, ip: IpAddr) -> usize {
        match Scope::from_ip(ip) {
            Some(Scope::Public) => self.max_peers_per_public_subnet,
            _ => self.max_peers_per_local_subnet,
        }
    }
}
