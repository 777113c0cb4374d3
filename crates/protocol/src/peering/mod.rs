//! Handshake, peer exchange, dialing and bans.

use serde::{Deserialize, Serialize};

/// The handshake and peer exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeeringMessage {}

/// Identity, addresses and connection limits.
#[derive(Clone, Debug)]
pub struct PeeringConfig {}

/// Connections, bans and reachability.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeeringStatus {}
