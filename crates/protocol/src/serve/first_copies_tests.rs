//! Many clients ask one source for the same body.

use std::collections::BTreeSet;
use std::time::Duration;

use super::tests::{MAX_UNSENT_BYTES, STANDING, create_peer, poll_server};
use super::*;
use crate::wire::message::MAX_BODY_BATCH_BYTES;

const CLIENT_COUNT: u64 = 40;
const NEXT_HEIGHT: u64 = 100;
const STEP: Duration = Duration::from_millis(50);
/// Bodies of this size need no slot.
const SMALL_BODY_BYTES: u64 = 4096;

/// A server whose sockets take each response after `send_duration`. No client echoes one.
struct Source {
    server: ServeQueue,
    actions: Actions,
    now: Duration,
    body_bytes: u64,
    send_duration: Duration,
    /// By how much each of the uplink's echoes is delayed.
    queue_delay: Duration,
    unsent: Vec<(Duration, ResponseKey)>,
    served_clients: BTreeSet<u64>,
    next_id: u64,
}

impl Source {
    /// It has served one body of `body_bytes`, and has measured its uplink.
    fn new(first_unsupplied_height: u64, body_bytes: u64, is_uplink_full: bool) -> Self {
        let mut source = Self {
            server: ServeQueue::new(MAX_UNSENT_BYTES),
            actions: Actions::default(),
            now: Duration::ZERO,
            body_bytes,
            send_duration: Duration::ZERO,
            queue_delay: Duration::ZERO,
            unsent: Vec::new(),
            served_clients: BTreeSet::new(),
            next_id: 0,
        };
        source.server.set_chain(NEXT_HEIGHT, 0, Load::Idle);
        source.server.set_first_unsupplied_height(first_unsupplied_height);
        source.request_bodies(CLIENT_COUNT, NEXT_HEIGHT - 20..NEXT_HEIGHT - 19);
        source.run_for(10.0);
        source.queue_delay = if is_uplink_full { Duration::from_millis(100) } else { Duration::ZERO };
        source.run_for(20.0);
        source.served_clients.clear();
        source
    }

    fn request_bodies(&mut self, client_index: u64, heights: std::ops::Range<u64>) {
        let (connection, id) = (ConnectionId(client_index), RequestId(self.next_id));
        self.next_id += 1;
        let client = (connection, &create_peer(connection), STANDING);
        self.server.handle_request(self.now, client, id, Request::Bodies { heights }, &mut self.actions);
    }

    fn request_tip_from_all(&mut self) {
        (0..CLIENT_COUNT).for_each(|index| self.request_bodies(index, NEXT_HEIGHT - 1..NEXT_HEIGHT));
    }

    /// Returns the number of clients that have been served.
    fn run_for(&mut self, duration_s: f64) -> usize {
        let end = self.now + Duration::from_secs_f64(duration_s);
        while self.now < end {
            let Self { server, actions, now, .. } = self;
            for (_, key) in self.unsent.extract_if(.., |(sent_at, _)| *sent_at <= *now) {
                server.handle_sent(*now, key, actions);
            }
            poll_server(server, *now, CLIENT_COUNT, actions);
            while let Some(action) = actions.pop() {
                match action {
                    Action::Run(Job::Serve {
                        connection, id, request: Request::Bodies { heights }, ..
                    }) => {
                        let payload = vec![0; ((heights.end - heights.start) * self.body_bytes) as usize];
                        server.handle_served(*now, (connection, id), Ok(payload.into()), actions);
                        self.served_clients.insert(connection.0);
                        // Only the first recipient is slow.
                        let duration = std::mem::take(&mut self.send_duration);
                        self.unsent.push((*now + duration, (connection, id)));
                    }
                    Action::Send { connection, message: Message::Control(Control::Echo { id }) }
                        if id == REFLECTOR_ECHO_ID =>
                    {
                        let received_at_ms = (*now + self.queue_delay).as_millis() as u64;
                        server.handle_echo_reply(*now, (connection, id), received_at_ms, actions);
                    }
                    _ => {}
                }
            }
            *now += STEP;
        }
        self.served_clients.len()
    }
}

#[test]
fn copies_of_a_scarce_body_double_in_each_round_on_a_full_uplink() {
    let mut source = Source::new(0, SMALL_BODY_BYTES, true);
    source.send_duration = Duration::from_millis(500);
    source.request_tip_from_all();
    assert_eq!([0.9, 1.0, 1.0, 1.0, 2.0].map(|duration_s| source.run_for(duration_s)), [1, 2, 4, 8, 40]);
}

#[test]
fn copies_do_not_wait_on_an_idle_uplink_or_for_a_body_that_peers_have() {
    for (first_unsupplied_height, is_uplink_full) in [(0, false), (NEXT_HEIGHT, true)] {
        let mut source = Source::new(first_unsupplied_height, SMALL_BODY_BYTES, is_uplink_full);
        source.send_duration = Duration::from_millis(500);
        source.request_tip_from_all();
        assert_eq!(source.run_for(2.0), 40);
    }
}

#[test]
fn host_that_never_reads_and_repeats_its_request_delays_other_clients_by_one_round() {
    for (request_delay_s, wait_s) in [(0.1, 2.0), (2.5, 0.1)] {
        let mut source = Source::new(0, SMALL_BODY_BYTES, true);
        source.send_duration = Duration::from_secs(3600);
        // Connections whose indices differ by 256 have the same address.
        (0..8).for_each(|index| source.request_bodies(100 + 256 * index, NEXT_HEIGHT - 1..NEXT_HEIGHT));
        source.run_for(request_delay_s);
        source.request_tip_from_all();
        source.run_for(wait_s);
        assert!(source.served_clients.iter().any(|&index| index < CLIENT_COUNT), "{request_delay_s}");
        source.run_for(8.0);
        assert!((0..CLIENT_COUNT).all(|index| source.served_clients.contains(&index)));
    }
}

#[test]
fn full_batches_of_new_bodies_wait_for_slots() {
    let mut source = Source::new(NEXT_HEIGHT, MAX_BODY_BATCH_BYTES / 4, true);
    for index in 0..CLIENT_COUNT {
        source.request_bodies(index, NEXT_HEIGHT - 4..NEXT_HEIGHT);
        source.run_for(0.05);
    }
    assert!(source.served_clients.len() <= 3, "{:?}", source.served_clients);
}

#[test]
fn round_ends_after_four_blocks() {
    let mut source = Source::new(0, SMALL_BODY_BYTES, true);
    source.send_duration = Duration::from_secs(3600);
    source.request_tip_from_all();
    assert_eq!(source.run_for(0.2), 1);
    source.server.set_chain(NEXT_HEIGHT + 4, 0, Load::Idle);
    assert_eq!(source.run_for(0.2), 2);
}

/// One host reads an old body on two connections, and delays each echo twice as long as the last.
fn delay_echoes(source: &mut Source, mut run_interval: impl FnMut(&mut Source)) {
    for (index, interval_count) in [1, 1, 1, 1, 1, 2, 4, 8, 16].into_iter().enumerate() {
        let key = (ConnectionId(100 + 256 * (index as u64 % 2)), RequestId(source.next_id));
        source.request_bodies(key.0.0, 0..1);
        (0..interval_count).for_each(|_| run_interval(source));
        source.server.handle_echo_reply(source.now, key, 0, &mut source.actions);
    }
}

#[test]
fn late_echoes_of_one_host_start_no_rounds() {
    let mut source = Source::new(0, SMALL_BODY_BYTES, false);
    delay_echoes(&mut source, |source| _ = source.run_for(0.3));
    source.run_for(0.2);
    source.served_clients.clear();
    source.send_duration = Duration::from_secs(3600);
    source.request_tip_from_all();
    assert_eq!(source.run_for(1.5), 40);
}

#[test]
fn late_echoes_of_one_host_do_not_lengthen_its_hold_on_slots_while_followers_are_prompt() {
    let (mut source, mut next_height) = (Source::new(0, 64 << 10, false), NEXT_HEIGHT);
    delay_echoes(&mut source, |source| {
        next_height += 1;
        source.server.set_chain(next_height, 0, Load::Idle);
        let key = (ConnectionId(0), RequestId(source.next_id));
        source.request_bodies(0, next_height - 1..next_height);
        source.run_for(0.1);
        source.server.handle_echo_reply(source.now, key, 0, &mut source.actions);
        source.run_for(0.4);
    });
    assert_eq!(source.server.responses.get_stall_timeout(), Duration::from_secs(2));
}

#[test]
fn continuous_late_echoes_of_one_host_do_not_close_the_slots() {
    const ECHO_DELAY_STEP_COUNT: usize = 160;
    let (mut source, mut next_height) = (Source::new(0, 64 << 10, false), NEXT_HEIGHT);
    let mut late_keys = std::collections::VecDeque::new();
    let initial_bytes = source.server.slots.get_byte_count();
    for step_index in 0..1200 {
        let keys = source.server.responses.entries.keys().copied();
        for key in Vec::from_iter(keys.filter(|key| key.0 == ConnectionId(0))) {
            source.server.handle_echo_reply(source.now, key, 0, &mut source.actions);
        }
        if step_index % 10 == 0 {
            next_height += 1;
            source.server.set_chain(next_height, 0, Load::Idle);
            source.request_bodies(0, next_height - 1..next_height);
        }
        let client_index = 100 + 256 * (step_index % 16);
        source.request_bodies(client_index, 0..1);
        source.run_for(STEP.as_secs_f64());
        let responses = source.server.responses.entries.iter();
        let new_responses =
            responses.filter(|(key, response)| key.0.0 > 0 && response.started_at + STEP == source.now);
        late_keys.push_back(Vec::from_iter(new_responses.map(|(&key, _)| key)));
        for key in late_keys.drain(..late_keys.len().saturating_sub(ECHO_DELAY_STEP_COUNT)).flatten() {
            source.server.handle_echo_reply(source.now, key, 0, &mut source.actions);
        }
        assert!(source.server.responses.get_stall_timeout().as_secs() <= 4, "at step {step_index}");
    }
    assert!(source.server.slots.get_byte_count() >= initial_bytes, "{:?}", source.server.slots);
}
