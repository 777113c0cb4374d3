//! Produces live blocks on time and hands them to honest nodes.

use std::thread;
use std::time::Duration;

use cistern_scenario::chain::{TrueChain, get_unix_ms};
use cistern_scenario::random::derive_rng;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::api::{ApiClient, SubmitReply};
use super::network::Network;
use super::node::Node;
use super::stop::StopFlag;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A request has more than one block only while it is smaller than this.
const MAX_BATCH_BYTES: usize = 4 << 20;

/// Appends a block at `start_unix_ms` and then at every block interval, until `stop` is set.
///
/// No request blocks this thread, so the true tip advances whatever the nodes do.
pub fn produce_blocks(chain: &TrueChain, start_unix_ms: u64, stop: &StopFlag) {
    while !stop.is_set() {
        append_due_blocks(chain, start_unix_ms);
        thread::sleep(POLL_INTERVAL);
    }
}

/// Appends the live blocks whose time has come. They depend only on the seed and on `start_unix_ms`.
pub fn append_due_blocks(chain: &TrueChain, start_unix_ms: u64) {
    let interval_ms = chain.get_genesis().ledger.get_block_interval_ms();
    loop {
        let timestamp_ms =
            start_unix_ms + (chain.get_block_count() - chain.get_initial_block_count()) * interval_ms;
        if timestamp_ms > get_unix_ms() {
            return;
        }
        chain.append_live_block(timestamp_ms);
    }
}

/// Posts every live block to a random honest node that is up, until `stop` is set.
pub fn submit_blocks(network: &Network, seed: u64, submitter_index: u64, stop: &StopFlag) {
    let (chain, client) = (&network.chain, ApiClient::new());
    let mut rng = derive_rng(seed, "submitter", submitter_index);
    let mut next_height = chain.get_initial_block_count();
    while !stop.is_set() {
        if next_height == chain.get_block_count() {
            thread::sleep(POLL_INTERVAL);
            continue;
        }
        match submit_block(network, &client, next_height, &mut rng) {
            Some(end_height) => next_height = end_height,
            None => thread::sleep(RETRY_INTERVAL),
        }
    }
}

/// Posts the block at `height` to a random honest node that is up, and returns the end of the accepted blocks.
pub fn submit_block(network: &Network, client: &ApiClient, height: u64, rng: &mut impl Rng) -> Option<u64> {
    let target = network.list_honest_nodes().filter(|node| can_receive_blocks(node)).choose(rng)?;
    submit_range(&network.chain, client, target, height)
}

/// A joiner gets no block from the ledger before it is ready, since that would bypass what the run measures.
fn can_receive_blocks(node: &Node) -> bool {
    node.is_up()
        && node.plan.group.takes_posts()
        && (!node.plan.group.is_joiner() || node.state.lock().first_ready.is_some())
}

/// Posts blocks until `target` has accepted the one at `height`, and returns the end of the accepted blocks.
fn submit_range(chain: &TrueChain, client: &ApiClient, target: &Node, height: u64) -> Option<u64> {
    let mut start_height = height;
    let mut has_seen_gap = false;
    loop {
        let (mut records, mut end_height) = (Vec::new(), start_height);
        while end_height < chain.get_block_count() && records.len() < MAX_BATCH_BYTES {
            chain.write_record(end_height, &mut records);
            end_height += 1;
        }
        let reply = client.submit_blocks(target.plan.get_api_address(), &records).ok()?;
        if matches!(reply, SubmitReply::Accepted) {
            target.state.lock().acknowledged_heights.insert(start_height..end_height);
        }
        match reply {
            SubmitReply::Accepted if end_height > height => return Some(end_height),
            SubmitReply::Accepted => start_height = end_height,
            // Only live blocks are ever posted: history has no archive.
            SubmitReply::Gap { next_height }
                if !has_seen_gap && (chain.get_initial_block_count()..height).contains(&next_height) =>
            {
                (start_height, has_seen_gap) = (next_height, true);
            }
            SubmitReply::Gap { .. } => return None,
            SubmitReply::Refused(reason) => {
                eprintln!(
                    "warning: {} refused blocks {start_height}..{end_height}: {reason}",
                    target.plan.name
                );
                return None;
            }
        }
    }
}
