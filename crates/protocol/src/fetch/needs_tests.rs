//! Which source a need goes to, and when it goes to a second one.

use std::time::Duration;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::tests::{Client, DROPLET, REQUEST_BYTES};
use super::{Engine, Need, Priority, Requester};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

fn create_need(epoch: u64, priority: Priority) -> Need {
    Need::new(Requester::Manifests, priority, Request::Manifest { epoch }, REQUEST_BYTES)
}

/// Every peer has sent one response at its rate. Those of `proven_indices` were verified.
fn create_measured_client(uplinks_bytes_per_s: &[f64], proven_indices: &[u64]) -> Client {
    let mut client = Client::new(f64::INFINITY, uplinks_bytes_per_s.to_vec());
    (0..uplinks_bytes_per_s.len())
        .for_each(|index| _ = client.send_request(index, Requester::Reads, DROPLET));
    while !client.requests.is_empty() {
        client.advance_time(Duration::from_millis(100));
    }
    for &index in proven_indices {
        (0..100).for_each(|_| client.peers.get_mut(ConnectionId(index)).unwrap().record_verified_response());
    }
    client
}

impl Client {
    /// Returns the index of the peer to which `operation` has sent a request.
    fn run_engine(&mut self, operation: impl FnOnce(&mut Engine) -> Option<RequestId>) -> Option<u64> {
        let (rng, actions) = (&mut Xoshiro256PlusPlus::seed_from_u64(0), &mut Actions::default());
        let Self { now, peers, requests, .. } = self;
        let id = operation(&mut Engine { now: *now, peers, requests, rng, actions })?;
        Some(self.requests.get(id)?.connection.0)
    }

    fn fetch_among(&mut self, need: Need, indices: &[u64]) -> Option<u64> {
        let sources = Vec::from_iter(indices.iter().copied().map(ConnectionId));
        self.run_engine(|engine| engine.fetch_among(need, &sources))
    }
}

#[test]
fn slow_source_is_asked_only_if_it_meets_the_deadline_or_is_the_only_one() {
    for (due_bytes, indices, expected) in
        [(0, &[0, 1][..], None), (100 * REQUEST_BYTES, &[0, 1], Some(1)), (0, &[1], Some(1))]
    {
        let mut client = create_measured_client(&[1e6, 1e5], &[0, 1]);
        assert_eq!(client.fetch_among(create_need(0, Priority::Bulk), &[0, 1]), Some(0));
        assert_eq!(
            client.fetch_among(Need { due_bytes, ..create_need(1, Priority::Bulk) }, indices),
            expected
        );
    }
}

#[test]
fn unproven_source_keeps_no_need_from_a_slower_one() {
    let mut client = create_measured_client(&[1e6, 1e5], &[1]);
    let sources = [0, 1].map(|epoch| client.fetch_among(create_need(epoch, Priority::Bulk), &[0, 1]));
    assert_eq!(sources, [Some(0), Some(1)]);
}

#[test]
fn slow_request_is_hedged_only_past_its_deadline_however_slow_the_median_peer_is() {
    for (due_bytes, expected) in [(0, Some(0)), (100 * REQUEST_BYTES, None)] {
        let mut client = create_measured_client(&[1e6, 5e4, 5e4], &[0, 1, 2]);
        let need = Need { due_bytes, ..create_need(0, Priority::Bulk) };
        assert_eq!(client.fetch_among(need.clone(), &[1]), Some(1));
        assert_eq!(client.fetch_among(need.clone(), &[1, 2]), None);
        assert_eq!(client.fetch_among(need, &[0, 1, 2]), expected);
    }
}

#[test]
fn late_request_is_not_hedged_at_its_own_peer() {
    let (mut client, need) = (create_measured_client(&[1e6, 1e6], &[]), create_need(0, Priority::Bulk));
    (0..100).for_each(|_| client.peers.get_mut(ConnectionId(0)).unwrap().record_verified_response());
    assert_eq!(client.fetch_among(need.clone(), &[0]), Some(0));
    // The peer's backlog is estimated anew at each check, and a response can meanwhile have cleared it.
    client.requests.pending.values_mut().for_each(|pending| pending.finish_at_s += 100.0);
    client.peers.get_mut(ConnectionId(0)).unwrap().free_at_s = 0.0;
    assert_eq!(client.fetch_among(need.clone(), &[0]), None);
    assert_eq!(client.fetch_among(need, &[0, 1]), Some(1));
}

#[test]
fn full_window_admits_only_a_bounded_number_of_urgent_needs() {
    let mut client = Client::new(1e6, vec![1e6; 200]);
    (0..100).for_each(|index| _ = client.send_request(index, Requester::Rebuild, DROPLET));
    let request_counts = [Priority::Background, Priority::Bulk, Priority::Urgent].map(|priority| {
        let fetch = |index| {
            client.run_engine(|engine| engine.fetch_from(create_need(0, priority), ConnectionId(index)))
        };
        (100..200).filter_map(fetch).count()
    });
    assert_eq!(request_counts, [0, 0, 32]);
}

#[test]
fn need_is_requested_again_only_after_its_verdict() {
    let (mut client, need) = (Client::new(1e6, vec![1e6; 2]), create_need(0, Priority::Bulk));
    let id = client.send_request(0, need.requester, need.request.clone());
    let Client { now, peers, requests, .. } = &mut client;
    let pending =
        requests.take_answered(*now, peers, ConnectionId(0), id, 1, &mut Actions::default()).unwrap();
    assert!(requests.start_verification(peers, &pending) && requests.polls.take_poll(*now, need.requester));
    assert_eq!(client.fetch_among(need.clone(), &[1]), None);
    client.requests.end_verification(&mut client.peers, (need.requester, ConnectionId(0)), &need.request);
    assert!(client.requests.polls.take_poll(client.now, need.requester));
    assert_eq!(client.fetch_among(need, &[1]), Some(1));
}

#[test]
fn response_within_the_estimated_round_trip_does_not_change_the_service_time() {
    let (mut client, source) = (create_measured_client(&[1e5], &[0]), ConnectionId(0));
    let expected = client.peers.get(source).unwrap().speed;
    let id = client.send_request(0, Requester::Reads, DROPLET);
    let now = client.now + Duration::from_secs_f64(expected.round_trip_s / 2.0);
    let Client { peers, requests, .. } = &mut client;
    requests.take_answered(now, peers, source, id, REQUEST_BYTES, &mut Actions::default()).unwrap();
    assert_eq!(peers.get(source).unwrap().speed.seconds_per_byte, expected.seconds_per_byte);
}

#[test]
fn new_key_at_a_lying_address_is_a_last_resort_until_verified_bytes_outweigh_the_lies() {
    for (verified_bytes, indices, expected) in
        [(0, &[0, 1][..], None), (0, &[1], Some(1)), (400 * REQUEST_BYTES, &[0, 1], Some(1))]
    {
        let mut client = create_measured_client(&[1e6, 1e6], &[0]);
        let info = client.peers.get(ConnectionId(1)).unwrap().info.clone();
        client.peers.insert(client.now, ConnectionId(1), info, 1);
        client.peers.record_false_response(ConnectionId(1), REQUEST_BYTES);
        client.peers.verified_bytes = verified_bytes;
        assert_eq!(client.fetch_among(create_need(0, Priority::Bulk), &[0, 1]), Some(0));
        let need = Need { due_bytes: 100 * REQUEST_BYTES, ..create_need(1, Priority::Bulk) };
        assert_eq!(client.fetch_among(need, indices), expected);
    }
}
