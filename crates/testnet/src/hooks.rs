//! Runs the code of `cistern node` with the link, clock and behaviors of a [`NodeProfile`].

use std::ffi::OsString;
use std::io;
use std::iter::once;
use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::Arc;

use cistern_node::NodeHooks;
use cistern_node::internal::{ConnectionHook, RemoteEndpoint, WrappedConnection};
use cistern_scenario::liar::{Liar, LiarEnvironment};
use cistern_scenario::profile::NodeProfile;
use tokio::net::TcpStream;

use crate::liar::{ProcessEnvironment, wrap_session};
use crate::minting::SliceHider;
use crate::shaping::Shaper;

/// Runs `cistern` with `arguments` until it stops. A liar that reidentifies starts again after each ban.
pub fn run_node(arguments: &[OsString], profile: &NodeProfile) -> io::Result<ExitCode> {
    // An undialable node passes its messages through a liar without behaviors, which logs what it sends.
    let run_state = if profile.behaviors.is_empty() && profile.inbound {
        None
    } else {
        Some(Arc::new(ProcessEnvironment::open(&profile.shared_directory)?))
    };
    let liar = run_state.clone().map(|run_state| Liar::new(profile, run_state));
    let mut extra_arguments = Vec::new();
    loop {
        let all_arguments = once("cistern".into()).chain(arguments.iter().cloned()).chain(extra_arguments);
        let exit_code =
            cistern_cli::run(all_arguments, create_hooks(profile, liar.clone(), run_state.clone()));
        let Some(victims) = liar.as_ref().and_then(|liar| liar.identity.take_restart()) else {
            return Ok(exit_code);
        };
        // The victims avoid the address for a while, so the new identity dials them.
        extra_arguments = victims.iter().map(|address| format!("--peer={address}").into()).collect();
    }
}

fn create_hooks(
    profile: &NodeProfile,
    liar: Option<Arc<Liar>>,
    run_state: Option<Arc<ProcessEnvironment>>,
) -> NodeHooks {
    let mut hooks =
        NodeHooks { clock_offset_ms: (profile.clock_offset_s * 1000.0) as i64, ..NodeHooks::default() };
    if let Some(liar) = liar.clone() {
        hooks.secret_key = liar.identity.get_secret_key();
        hooks.on_start =
            Some(Arc::new(move |handle| liar.identity.set_stop_callback(move || handle.shutdown())));
    }
    let shaper = profile.is_shaped().then(|| Shaper::new(profile));
    if shaper.is_some() || liar.is_some() || !profile.is_minting {
        hooks.connection_hook =
            Some(Arc::new(Environment { profile: profile.clone(), run_state, shaper, liar }));
    }
    hooks
}

/// What lies between a node and its sockets.
struct Environment {
    profile: NodeProfile,
    run_state: Option<Arc<ProcessEnvironment>>,
    shaper: Option<Arc<Shaper>>,
    liar: Option<Arc<Liar>>,
}

impl Environment {
    /// Only a simultaneous open comes from the listen address of a node.
    fn is_hole_punched(&self, source: SocketAddr) -> bool {
        let addresses = self.run_state.as_ref().map(|run_state| run_state.get_addresses());
        addresses.is_some_and(|list| list.honest.contains(&source) || list.liars.contains(&source))
            && self.profile.can_punch_hole(source)
    }
}

impl ConnectionHook for Environment {
    fn wrap_connection(&self, socket: TcpStream, remote: RemoteEndpoint) -> io::Result<WrappedConnection> {
        if !remote.is_outbound && !self.profile.inbound && !self.is_hole_punched(remote.address) {
            return Err(io::Error::new(
                io::ErrorKind::ConnectionRefused,
                "the node's group has inbound = false",
            ));
        }
        let remote_ip = remote.address.ip();
        let stream = match &self.shaper {
            Some(shaper) => shaper.shape_socket(socket, remote_ip)?,
            None => Box::new(socket),
        };
        let mut connection = match &self.liar {
            Some(liar) => wrap_session(liar.start_session(remote_ip), stream),
            None => WrappedConnection { stream, message_hook: None },
        };
        if !self.profile.is_minting {
            connection.message_hook = Some(Box::new(SliceHider(connection.message_hook.take())));
        }
        Ok(connection)
    }
}
