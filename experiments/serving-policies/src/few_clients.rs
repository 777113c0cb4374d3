//! Serves a few clients at a time, each for as long as it keeps requesting.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_protocol::{Admission, ConnectionId};

/// More clients than this are admitted only while no request waits, so that the uplink does not idle.
const ADMITTED_COUNT: usize = 3;
/// A client loses its admission after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_millis(700);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The admitted clients, each with the time of its last request.
#[derive(Debug, Default)]
pub struct FewClients(BTreeMap<ConnectionId, Duration>);

impl Admission for FewClients {
    fn check_request(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        is_established: bool,
        queued_count: usize,
    ) -> Option<Duration> {
        self.0.retain(|_, requested_at| now < *requested_at + IDLE_TIMEOUT);
        let is_full = self.0.len() >= ADMITTED_COUNT && queued_count > 0;
        // Returning nodes do not wait for the newcomers that were admitted before them.
        if is_full && !is_established && !self.0.contains_key(&connection) {
            return Some(RETRY_DELAY);
        }
        self.0.insert(connection, now);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_further_client_waits_until_an_admitted_one_is_idle() {
        let mut admission = FewClients::default();
        let mut check = |now, index| admission.check_request(now, ConnectionId(index), false, 1);
        assert_eq!(
            [0, 1, 2, 3, 0].map(|index| check(Duration::ZERO, index)),
            [None, None, None, Some(RETRY_DELAY), None]
        );
        assert_eq!(check(IDLE_TIMEOUT, 3), None);
    }
}
