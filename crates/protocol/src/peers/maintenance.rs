//! Periodic work: keepalive, trimming, seed resolution and saving the address book.

use std::time::Duration;

use super::{Peering, send_message};
use crate::wire::event::{Action, Actions};
use crate::wire::job::Job;
use crate::wire::peering_message::PeeringMessage;

/// The interval starts short, so that a new node saves its book early, and doubles to its limit.
const MIN_TICK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) const HELLO_TIMEOUT: Duration = Duration::from_secs(15);
const PING_DELAY: Duration = Duration::from_secs(20);

/// Measured from the ping, so that a pause of this process alone does not end its connections.
const PING_TIMEOUT: Duration = Duration::from_secs(20);

/// Connections beyond the target stay this long, because the demand often rises again.
const TRIM_DELAY: Duration = Duration::from_secs(10);

const BAN_EXPIRY_INTERVAL: Duration = Duration::from_secs(300);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// An unchanged book is saved again after this long, since the last write may have failed.
const REPEATED_SAVE_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_URGENT_RESOLVE_INTERVAL: Duration = Duration::from_secs(30);
const IDLE_RESOLVE_INTERVAL: Duration = Duration::from_secs(1800);

#[derive(Debug)]
pub(super) struct Maintenance {
    pub next_tick_at: Duration,
    tick_interval: Duration,
    surplus_since: Option<Duration>,
    /// No surplus connection is closed before this time.
    pub retain_until: Duration,
    next_ban_expiry_at: Duration,
    next_save_at: Duration,
    repeat_save_at: Duration,
    save_interval: Duration,
    last_resolve_at: Option<Duration>,
    urgent_resolve_interval: Duration,
}

impl Maintenance {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            next_tick_at: now,
            tick_interval: MIN_TICK_INTERVAL,
            surplus_since: None,
            retain_until: now,
            next_ban_expiry_at: now + BAN_EXPIRY_INTERVAL,
            next_save_at: now,
            repeat_save_at: Duration::MAX,
            save_interval: MIN_TICK_INTERVAL,
            last_resolve_at: None,
            urgent_resolve_interval: MIN_TICK_INTERVAL,
        }
    }
}

impl Peering {
    pub(super) fn run_maintenance(&mut self, now: Duration, actions: &mut Actions) {
        let state = &mut self.maintenance;
        state.next_tick_at = now + state.tick_interval;
        state.tick_interval = (state.tick_interval * 2).min(MAX_TICK_INTERVAL);
        if now >= state.next_ban_expiry_at {
            state.next_ban_expiry_at = now + BAN_EXPIRY_INTERVAL;
            self.book.expire_bans(now, &self.bans);
        }
        self.check_liveness(now, actions);
        self.trim_surplus(now, actions);
        self.check_dialability(now, actions);
        self.resolve_seeds(now, actions);
        self.save_book(now, actions);
    }

    fn check_liveness(&mut self, now: Duration, actions: &mut Actions) {
        let mut expired = Vec::new();
        for (id, connection) in self.connections.iter_mut() {
            if !connection.is_joined {
                if now >= connection.opened_at + HELLO_TIMEOUT {
                    expired.push((id, format!("no hello within {HELLO_TIMEOUT:?}")));
                }
            } else if let Some(ping_sent_at) = connection.ping_sent_at {
                if now >= ping_sent_at + PING_TIMEOUT {
                    expired.push((id, format!("no response to a ping within {PING_TIMEOUT:?}")));
                }
            } else if now >= connection.last_activity_at + PING_DELAY {
                connection.ping_sent_at = Some(now);
                send_message(actions, id, PeeringMessage::Ping);
            }
        }
        for (id, reason) in expired {
            self.close_connection(now, id, &reason, actions);
        }
    }

    fn trim_surplus(&mut self, now: Duration, actions: &mut Actions) {
        let target_count = self.get_target_count();
        if self.get_outbound_count() <= target_count || now < self.maintenance.retain_until {
            self.maintenance.surplus_since = None;
        } else if now >= *self.maintenance.surplus_since.get_or_insert(now) + TRIM_DELAY {
            self.maintenance.surplus_since = None;
            for id in self.connections.select_surplus(now, target_count) {
                self.close_connection(now, id, "over the outbound connection target", actions);
            }
        }
    }

    fn resolve_seeds(&mut self, now: Duration, actions: &mut Actions) {
        // A missing or wrong answer is corrected soon, also while the address book supplies the peers.
        let is_urgent = self.is_urgent()
            || !self.unresolved_seeds.is_empty()
            || (self.last_seed_error.is_some() && !self.book.has_reached_seed());
        let state = &mut self.maintenance;
        let interval = if is_urgent { state.urgent_resolve_interval } else { IDLE_RESOLVE_INTERVAL };
        if state.last_resolve_at.is_none_or(|resolved_at| now >= resolved_at + interval) {
            state.last_resolve_at = Some(now);
            state.urgent_resolve_interval =
                (state.urgent_resolve_interval * 2).min(MAX_URGENT_RESOLVE_INTERVAL);
            actions.push(Action::ResolveSeeds);
        }
    }

    fn save_book(&mut self, now: Duration, actions: &mut Actions) {
        let state = &mut self.maintenance;
        if (self.book.is_dirty && now >= state.next_save_at) || now >= state.repeat_save_at {
            state.repeat_save_at = now + REPEATED_SAVE_INTERVAL;
            self.book.is_dirty = false;
            state.save_interval = (state.save_interval * 4).min(MAX_SAVE_INTERVAL);
            state.next_save_at = now + state.save_interval;
            actions.run_job(Job::SaveAddressBook(self.book.encode(&mut self.random)));
        }
    }

    /// Returns the job that saves the changes since the last save, if there are any.
    pub(crate) fn take_unsaved_book(&mut self) -> Option<Job> {
        std::mem::take(&mut self.book.is_dirty)
            .then(|| Job::SaveAddressBook(self.book.encode(&mut self.random)))
    }
}
