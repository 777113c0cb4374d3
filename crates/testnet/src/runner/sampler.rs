//! Samples the status and the disk use of honest nodes while they run.

use std::thread;
use std::time::{Duration, Instant};

use cistern_scenario::checks::{MAX_READY_LAG, StatusSample, check_readiness, check_recovery};
use cistern_scenario::outcome::ReadyObservation;
use rangemap::RangeSet;

use super::api::ApiClient;
use super::network::Network;
use super::node::Node;
use super::stop::StopFlag;
use crate::checker::{check_disk_use, measure_directory};

/// For a joiner that may become ready at any moment; the resolution of `ready_s`.
const FAST_PERIOD: Duration = Duration::from_millis(20);
const JOINER_PERIOD: Duration = Duration::from_millis(200);
const READY_PERIOD: Duration = Duration::from_secs(1);
/// Stretches the periods in a large network, to at most 100 requests a second from each thread.
const PERIOD_PER_NODE: Duration = Duration::from_millis(10);
const DISK_PERIOD: Duration = Duration::from_secs(2);
const IDLE_INTERVAL: Duration = Duration::from_millis(5);

/// Samples `nodes` in turn until `stop` is set.
pub fn sample_nodes(network: &Network, nodes: &[&Node], stop: &StopFlag) {
    let client = ApiClient::new();
    let min_period = PERIOD_PER_NODE * nodes.len() as u32;
    let mut sample_times = vec![(Instant::now(), Instant::now()); nodes.len()];
    while !stop.is_set() {
        for (node, (status_time, disk_time)) in nodes.iter().zip(&mut sample_times) {
            if stop.is_set() || status_time.elapsed() < get_period(network, node, min_period) {
                continue;
            }
            sample_status(network, &client, node);
            *status_time = Instant::now();
            if disk_time.elapsed() >= DISK_PERIOD {
                // Old tails and later epochs are checked exactly at the end.
                let (chain, used_bytes) =
                    (&network.chain, measure_directory(&node.plan.get_data_directory()));
                let check_cap = |old_tails| {
                    check_disk_use(chain, used_bytes, chain.get_history_block_count(), &old_tails)
                };
                // Listing the old tails visits every node.
                let result = check_cap(RangeSet::new()).or_else(|_| check_cap(network.list_old_tails(node)));
                network.violations.record_result(&node.plan.name, result);
                *disk_time = Instant::now();
            }
        }
        thread::sleep(IDLE_INTERVAL);
    }
}

fn get_period(network: &Network, node: &Node, min_period: Duration) -> Duration {
    if node.state.lock().first_ready.is_some() {
        return READY_PERIOD.max(min_period);
    }
    let is_near_tip = |next_height: u64| next_height + MAX_READY_LAG >= network.chain.get_block_count();
    match node.progress.get() {
        Some(progress) if is_near_tip(progress.get_next_height()) => FAST_PERIOD,
        _ => JOINER_PERIOD.max(min_period),
    }
}

/// Requests, checks and records the status of `node`, if it answers.
pub fn sample_status(network: &Network, client: &ApiClient, node: &Node) {
    let start_count = match &*node.state.lock() {
        state if state.is_responsive() => state.start_count,
        _ => return,
    };
    let count_before = network.chain.get_block_count();
    let status = match client.fetch_status(node.plan.get_api_address()) {
        Ok(status) => status,
        Err(ureq::Error::Json(error)) if error.is_data() => {
            eprintln!("warning: {} has an invalid /v1/status: {error}", node.plan.name);
            return;
        }
        // The node is starting, or an event has stopped it during the request.
        Err(_) => return,
    };
    let result = check_readiness(&status, count_before, network.chain.get_block_count());
    network.violations.record_result(&node.plan.name, result);
    if node.is_up() {
        let unimpaired_s = node.state.lock().last_recovery.map_or(0.0, |time| time.elapsed().as_secs_f64());
        let result = check_recovery(&status, unimpaired_s, node.plan.group.recovery_timeout_s);
        network.violations.record_result(&node.plan.name, result);
    }
    record_status(network, node, start_count, status);
}

fn record_status(network: &Network, node: &Node, start_count: u32, status: StatusSample) {
    let state = &mut *node.state.lock();
    let run_s = network.start_time.get().map_or(0.0, |start_time| start_time.elapsed().as_secs_f64());
    state.coverage.record_status(&status.coverage, run_s);
    state.keys.insert(status.node_key.clone());
    state.bans.extend(status.banned_peers.iter().map(|peer| (peer.key.clone(), peer.reason.clone())));
    let Some(running) = state.running.as_mut().filter(|_| state.start_count == start_count) else { return };

    let delivered_count = status.get_delivered_count();
    running.claimed_delivered_count = running.claimed_delivered_count.max(delivered_count);
    running.totals.downloaded_bytes = status.downloaded_bytes;
    running.totals.uploaded_bytes = status.uploaded_bytes;
    if let Some(progress) = node.progress.get().filter(|_| !node.plan.has_output()) {
        progress.advance_to(&network.chain, delivered_count);
    }
    if let Some(first_start) = state.first_start.filter(|_| status.ready && state.first_ready.is_none()) {
        let elapsed = first_start.elapsed();
        running.update_resource_use();
        state.first_ready = Some(ReadyObservation { elapsed, delivered_count, totals: state.get_totals() });
    }
    state.last_status = Some(status);
}
