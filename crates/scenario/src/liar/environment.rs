//! What a liar knows about its run, which real processes and the simulator supply differently.

use std::net::SocketAddr;
use std::sync::Arc;

use cistern_protocol::Request;

use super::CertificateForgery;
use crate::link_log::LinkRecord;
use crate::shared::{AddressList, CodingState, RunProgress};

/// The clock, the published state and the payload encoding of a run.
pub trait LiarEnvironment: Send + Sync {
    /// Returns the true time.
    fn get_unix_ms(&self) -> u64;

    /// Returns the addresses of the run. The `honest` and `liars` lists are sorted.
    fn get_addresses(&self) -> Arc<AddressList>;

    /// Returns the inputs of behavior triggers.
    fn get_progress(&self) -> Arc<RunProgress>;

    /// Returns the inputs of the droplet graphs.
    fn get_coding_state(&self) -> Arc<CodingState>;

    /// Returns the length on the wire of a true payload.
    fn get_wire_bytes(&self, payload: &[u8]) -> u64;

    /// Adds `record` to the link log of the node at `address`.
    fn record_link(&self, address: SocketAddr, record: LinkRecord);

    /// Changes a header batch into one of an uncertified fork.
    fn fork_headers(&self, payload: &mut Vec<u8>);

    /// Replaces the response to a `request` for a certificate index or for shards.
    fn forge_certificates(&self, forgery: CertificateForgery, request: &Request, payload: &mut Vec<u8>) {
        *payload = forgery.encode_response(request);
    }
}
