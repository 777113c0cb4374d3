//! Runs the testnet's liars on symbolic payloads and in virtual time.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cistern_code::Buffer;
use cistern_protocol::Request;
use cistern_scenario::liar::{CertificateForgery, LiarEnvironment};
use cistern_scenario::link_log::{LinkLog, LinkRecord};
use cistern_scenario::shared::{AddressList, CodingState, RunProgress};
use parking_lot::{Mutex, RwLock};

use crate::certificates::encode_forgery;
use crate::payload::{CONTENT_BYTES, Payload};

/// A liar sees a payload as its content followed by its real length.
const COMPACT_BYTES: usize = CONTENT_BYTES + size_of::<u64>();

/// What the testnet's runner would publish. Only `link_log`, which holds sums, changes while nodes run.
pub struct SimulatedEnvironment {
    addresses: Arc<AddressList>,
    pub link_log: Mutex<LinkLog>,
    pub unix_ms: AtomicU64,
    pub progress: RwLock<Arc<RunProgress>>,
    pub coding_state: RwLock<Arc<CodingState>>,
}

impl SimulatedEnvironment {
    pub fn new(addresses: AddressList) -> Self {
        Self {
            addresses: Arc::new(addresses),
            link_log: Mutex::default(),
            unix_ms: AtomicU64::new(0),
            progress: RwLock::default(),
            coding_state: RwLock::default(),
        }
    }
}

impl LiarEnvironment for SimulatedEnvironment {
    fn get_unix_ms(&self) -> u64 {
        self.unix_ms.load(Ordering::Relaxed)
    }

    fn get_addresses(&self) -> Arc<AddressList> {
        self.addresses.clone()
    }

    fn get_progress(&self) -> Arc<RunProgress> {
        self.progress.read().clone()
    }

    fn get_coding_state(&self) -> Arc<CodingState> {
        self.coding_state.read().clone()
    }

    fn get_wire_bytes(&self, payload: &[u8]) -> u64 {
        payload.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }

    fn record_link(&self, address: SocketAddr, record: LinkRecord) {
        self.link_log.lock().add_record(address, record);
    }

    fn forge_certificates(&self, forgery: CertificateForgery, _: &Request, payload: &mut Vec<u8>) {
        payload
            .iter_mut()
            .zip(encode_forgery(forgery).to_le_bytes())
            .for_each(|(byte, forged)| *byte = forged);
    }

    fn fork_headers(&self, payload: &mut Vec<u8>) {
        if let Some(authenticator_byte) = payload.get_mut(CONTENT_BYTES - 1) {
            *authenticator_byte ^= 1;
        }
    }
}

/// Returns the form in which a liar changes `payload`.
pub fn compact_payload(payload: Payload) -> Buffer {
    [&payload.content.to_le_bytes()[..], &payload.byte_count.to_le_bytes()].concat().into()
}

/// Applies to `original` what a liar did to its compact form. The map is linear, so errors that cancel in the
/// compact form also cancel in the result.
pub fn expand_payload(original: Payload, changed: &[u8]) -> Payload {
    let compact = compact_payload(original);
    let errors = compact.iter().zip(changed).map(|(before, after)| u128::from(before ^ after));
    let error =
        errors.enumerate().fold(0, |sum, (offset, byte)| sum ^ byte << (8 * (offset % CONTENT_BYTES)));
    let byte_count = (original.byte_count + changed.len() as u64).saturating_sub(COMPACT_BYTES as u64);
    Payload::new(byte_count, original.content ^ error)
}
