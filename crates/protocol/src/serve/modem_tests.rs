//! A server whose sockets drain at once into the first-in first-out queue of a modem, in virtual time.

use std::cell::Cell;
use std::collections::VecDeque;

use super::tests::{DROPLET, MAX_UNSENT_BYTES, STANDING, create_peer, poll_server};
use super::*;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;

const RESPONSE_BYTES: usize = 32 << 10;
const CLIENT_COUNT: u64 = 31;
const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);
const MAX_QUEUE_TIME: Duration = Duration::from_millis(500);
/// A client's standing, the number of its outstanding requests, and the time from a response to its next request.
const CLIENT: (Standing, u64, Duration) = (STANDING, 16, Duration::ZERO);

/// Serves clients with 16 outstanding requests each for 20 s, through an uplink that is busy until `free_at`.
/// Returns the used fraction of the uplink and its longest queue in the last 10 s.
fn run_uplink(
    bytes_per_s: f64,
    free_at: Duration,
    is_replying: impl Fn(ConnectionId) -> bool,
) -> (f64, Duration) {
    serve_requests(bytes_per_s, free_at, is_replying, |_, _| DROPLET, |_| CLIENT)
}

/// `create_request` takes a client and the number of its earlier requests.
fn serve_requests(
    bytes_per_s: f64,
    mut free_at: Duration,
    is_replying: impl Fn(ConnectionId) -> bool,
    create_request: impl Fn(ConnectionId, u64) -> Request,
    describe_client: impl Fn(ConnectionId) -> (Standing, u64, Duration),
) -> (f64, Duration) {
    let (mut server, actions) = (ServeQueue::new(MAX_UNSENT_BYTES), &mut Actions::default());
    server.set_chain(MAX_NEW_BLOCK_COUNT, 0, Load::Idle);
    let mut request_counts = vec![0..; CLIENT_COUNT as usize];
    // Each entry is a request, or the reply to an echo.
    let mut arrivals: VecDeque<_> = (0..16 * CLIENT_COUNT)
        .filter(|index| index / CLIENT_COUNT < describe_client(ConnectionId(index % CLIENT_COUNT)).1)
        .map(|index| (Duration::ZERO, ConnectionId(index % CLIENT_COUNT), None))
        .collect();
    let (mut max_queue_time, mut sent_bytes, mut next_id) = (Duration::ZERO, 0, 0);
    for now in (0..20_000).map(Duration::from_millis) {
        while let Some((_, connection, echo_id)) = arrivals.pop_front_if(|arrival| arrival.0 <= now) {
            next_id += 1;
            match echo_id {
                Some(id) => server.handle_echo_reply(now, (connection, id), now.as_millis() as u64, actions),
                None => {
                    let id = RequestId::new(next_id, false);
                    let request =
                        create_request(connection, request_counts[connection.0 as usize].next().unwrap());
                    server.handle_request(
                        now,
                        (connection, &create_peer(connection), describe_client(connection).0),
                        id,
                        request,
                        actions,
                    )
                }
            }
        }
        poll_server(&mut server, now, CLIENT_COUNT, actions);
        free_at = free_at.max(now);
        while let Some(action) = actions.pop() {
            match action {
                Action::Run(Job::Serve { connection, id, .. }) => {
                    server.handle_served(now, (connection, id), Ok(vec![0; RESPONSE_BYTES].into()), actions)
                }
                Action::Send { connection, message: Message::Data { id, .. } } => {
                    sent_bytes += RESPONSE_BYTES;
                    free_at += Duration::from_secs_f64(RESPONSE_BYTES as f64 / bytes_per_s);
                    arrivals.push_back((
                        free_at + ROUND_TRIP_TIME + describe_client(connection).2,
                        connection,
                        None,
                    ));
                    server.handle_sent(now, (connection, id), actions);
                }
                Action::Send { connection, message: Message::Control(Control::Echo { id }) } => {
                    let reply = (free_at + ROUND_TRIP_TIME, connection, Some(id));
                    arrivals.extend(is_replying(connection).then_some(reply));
                }
                other => panic!("unexpected action {other:?}"),
            }
        }
        arrivals.make_contiguous().sort_by_key(|arrival| arrival.0);
        if now.as_secs() >= 10 {
            max_queue_time = max_queue_time.max(free_at - now);
        }
    }
    (sent_bytes as f64 / bytes_per_s / 20.0, max_queue_time)
}

#[test]
fn window_fills_any_uplink_with_a_short_queue() {
    let results = [300e3, 3e6, 100e6].map(|bytes_per_s| run_uplink(bytes_per_s, Duration::ZERO, |_| true));
    for (utilization, max_queue_time) in results {
        assert!(utilization > 0.95 && max_queue_time < MAX_QUEUE_TIME, "{results:?}");
    }
}

#[test]
fn many_clients_get_fewer_echoes_than_half_of_their_responses() {
    let (bytes_per_s, echo_count) = (3e6, Cell::new(0.0));
    let (utilization, _) = run_uplink(bytes_per_s, Duration::ZERO, |_| {
        echo_count.set(echo_count.get() + 1.0);
        true
    });
    let response_count = utilization * bytes_per_s * 20.0 / RESPONSE_BYTES as f64;
    assert!(utilization > 0.95 && echo_count.get() < response_count / 2.0, "{utilization}, {echo_count:?}");
}

#[test]
fn new_pieces_fill_any_uplink_with_a_short_queue() {
    let create_piece = |_, count| Request::BodyPiece { height: count / 64, index: (count % 64) as u8 };
    let results = [300e3, 3e6, 10e6]
        .map(|bytes_per_s| serve_requests(bytes_per_s, Duration::ZERO, |_| true, create_piece, |_| CLIENT));
    for (utilization, max_queue_time) in results {
        assert!(utilization > 0.95 && max_queue_time < MAX_QUEUE_TIME, "{results:?}");
    }
}

#[test]
fn queue_that_is_longer_than_the_timeout_drains() {
    let (utilization, max_queue_time) = run_uplink(300e3, Duration::from_secs(2), |_| true);
    assert!(utilization > 0.8 && max_queue_time < MAX_QUEUE_TIME, "{utilization}, {max_queue_time:?}");
}

#[test]
fn clients_that_do_not_reply_do_not_close_the_window() {
    let (third_silent, _) = run_uplink(3e6, Duration::ZERO, |connection| connection.0 % 3 != 0);
    let (all_silent, _) = run_uplink(3e6, Duration::ZERO, |_| false);
    assert!(third_silent > 0.9 && all_silent > 0.7, "utilizations {third_silent} and {all_silent}");
}

#[test]
fn greedy_clients_do_not_fill_the_slots_between_the_requests_of_a_joiner() {
    let count_joiner_requests = |greedy_request_count| {
        let joiner_request_count = Cell::new(0);
        let describe_client = |connection: ConnectionId| match connection.0 {
            0 => (STANDING, 1, ROUND_TRIP_TIME),
            _ => (Standing { stores_data: true, ..STANDING }, greedy_request_count, Duration::ZERO),
        };
        let create_request = |connection: ConnectionId, _| {
            joiner_request_count.update(|count| count + u32::from(connection.0 == 0));
            DROPLET
        };
        serve_requests(100e3, Duration::ZERO, |_| true, create_request, describe_client);
        f64::from(joiner_request_count.get())
    };
    let counts = [0, 16].map(count_joiner_requests);
    // The queue of the slow start takes the first half of the run.
    assert!(counts[1] > 0.45 * counts[0], "{counts:?}");
}
