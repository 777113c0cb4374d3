//! A test network's changes to a node.

use std::sync::Arc;

use crate::handle::NodeHandle;
use crate::transport::hooks::ConnectionHook;

/// The test network's changes to a node's environment. Applications pass the default, which changes nothing.
#[derive(Clone, Default)]
pub struct NodeHooks {
    /// Added to every reading of the wall clock.
    #[doc(hidden)]
    pub clock_offset_ms: i64,
    /// An ed25519 secret key to use instead of the stored one. It is not written to the store.
    #[doc(hidden)]
    pub secret_key: Option<[u8; 32]>,
    /// Sees every TCP connection before its TLS handshake.
    #[doc(hidden)]
    pub connection_hook: Option<Arc<dyn ConnectionHook>>,
    /// Called with the handle once the node has started. After [`NodeHandle::shutdown`] and
    /// [`crate::Node::wait`], the same process can start a node on the same directory and port.
    #[doc(hidden)]
    pub on_start: Option<Arc<dyn Fn(NodeHandle) + Send + Sync>>,
}
