//! Selects the advertised IPv4 port, if the gateway has mapped another one than the listening port.
//!
//! Either may be the only open one, and an inbound connection does not show which its peer has dialed. So dial-backs
//! test the selected port, and after a failure the other one. Only a success changes the selection, and only while the
//! selected port is unconfirmed. The tests repeat, which corrects a false result.

use std::collections::BTreeMap;
use std::time::Duration;

use super::reachability::{MAX_DIAL_BACK_INTERVAL, MIN_DIAL_BACK_INTERVAL};
use crate::wire::ids::ConnectionId;

#[derive(Debug, Default)]
pub(super) struct PortSelection {
    listen_port: u16,
    /// The external IPv4 port that the gateway forwards to the listening port.
    mapped_port: Option<u16>,
    prefers_listen_port: bool,
    /// The last result for the selected port.
    is_selected_port_open: Option<bool>,
    /// Whether the next test is of the port that is not selected.
    tests_other_port: bool,
    /// The port of the last request to each peer whose result is outstanding.
    requested_ports: BTreeMap<ConnectionId, u16>,
    last_test_at: Duration,
    test_interval: Duration,
}

impl PortSelection {
    pub(super) fn new(listen_port: u16) -> Self {
        Self { listen_port, ..Self::default() }
    }

    pub(super) fn get_mapped_port(&self) -> Option<u16> {
        self.mapped_port
    }

    /// A node that `is_dialable` without a mapping keeps its port.
    pub(super) fn set_mapped_port(&mut self, port: Option<u16>, is_dialable: bool) {
        self.prefers_listen_port = match self.mapped_port {
            None => is_dialable,
            // That mapping may have been all that opened the listening port.
            Some(previous_port) => self.prefers_listen_port && previous_port != self.listen_port,
        };
        self.mapped_port = port;
    }

    pub(super) fn has_two_ports(&self) -> bool {
        self.mapped_port.is_some_and(|port| port != self.listen_port)
    }

    pub(super) fn get_selected_port(&self) -> u16 {
        self.get_port(self.prefers_listen_port)
    }

    fn get_port(&self, is_listen_port: bool) -> u16 {
        self.mapped_port.filter(|_| !is_listen_port).unwrap_or(self.listen_port)
    }

    pub(super) fn restart_tests(&mut self) {
        (self.is_selected_port_open, self.tests_other_port) = (None, false);
        self.test_interval = Duration::ZERO;
    }

    pub(super) fn is_test_due(&self, now: Duration) -> bool {
        now >= self.last_test_at + self.test_interval
    }

    /// Returns the port that the next dial-back must test.
    pub(super) fn start_test(&mut self, now: Duration) -> u16 {
        self.last_test_at = now;
        self.test_interval = (2 * self.test_interval).clamp(MIN_DIAL_BACK_INTERVAL, MAX_DIAL_BACK_INTERVAL);
        let port = self.get_port(self.prefers_listen_port != self.tests_other_port);
        self.tests_other_port = !self.tests_other_port && self.is_selected_port_open == Some(false);
        port
    }

    pub(super) fn note_request(
        &mut self,
        id: ConnectionId,
        port: u16,
        is_open: impl Fn(ConnectionId) -> bool,
    ) {
        self.requested_ports.retain(|&id, _| is_open(id));
        self.requested_ports.insert(id, port);
    }

    /// Returns whether the selected port has changed.
    pub(super) fn handle_result(&mut self, id: ConnectionId, is_reached: bool) -> bool {
        let Some(port) = self.requested_ports.remove(&id) else { return false };
        if port != self.get_selected_port() {
            let is_changed = is_reached
                && self.is_selected_port_open != Some(true)
                && port == self.get_port(!self.prefers_listen_port);
            if is_changed {
                self.prefers_listen_port = !self.prefers_listen_port;
                self.restart_tests();
            }
            return is_changed;
        }
        let previous_result = self.is_selected_port_open.replace(is_reached);
        if is_reached {
            (self.tests_other_port, self.test_interval) = (false, MAX_DIAL_BACK_INTERVAL);
        } else if previous_result != Some(false) {
            (self.tests_other_port, self.test_interval) = (true, Duration::ZERO);
        }
        false
    }
}
