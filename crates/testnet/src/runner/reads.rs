//! Issues the scenario's `[reads]`, and checks every answer against the true ledger.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::{Distribution, Exp, Zipf};

use super::api::ApiClient;
use super::network::Network;
use super::node::Node;
use super::stop::StopFlag;
use crate::checker::{OutputProgress, ViolationKind, check_output};
use crate::random::derive_rng;
use crate::report::{ReadSample, ReadsReport};
use crate::scenario::ReadsSpec;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Reads blocks of history at Poisson times until `stop` is set, and waits for the last answers.
pub fn issue_reads(network: &Network, spec: &ReadsSpec, seed: u64, stop: &StopFlag) -> ReadsReport {
    let mut rng = derive_rng(seed, "reads", 0);
    let nodes: Vec<&Node> = network.list_group(&spec.group).collect();
    // Popular blocks are spread over all epochs.
    let mut ranked_heights: Vec<u64> = (0..network.chain.get_initial_block_count().max(1)).collect();
    ranked_heights.shuffle(&mut rng);
    let ranks =
        Zipf::new(ranked_heights.len() as f64, spec.zipf_exponent).expect("the scenario is validated");
    let gaps_s = Exp::new(spec.rate_per_s).expect("the scenario is validated");
    let client = &ApiClient::with_timeout(Duration::from_secs_f64(spec.deadline_s));
    let (mut requested, mut next_time) = (BTreeSet::new(), Instant::now());
    let samples = thread::scope(|scope| {
        let mut readers = Vec::new();
        while !stop.is_set() {
            if Instant::now() < next_time {
                thread::sleep(STOP_POLL_INTERVAL);
                continue;
            }
            let start_time = next_time;
            next_time += Duration::from_secs_f64(gaps_s.sample(&mut rng));
            let height = ranked_heights[ranks.sample(&mut rng) as usize - 1];
            let Some(&node) = nodes.choose(&mut rng).filter(|node| node.is_up()) else { continue };
            let is_first = requested.insert((&node.plan.name, height));
            readers
                .push(scope.spawn(move || read_block(network, client, node, height, is_first, start_time)));
        }
        readers.into_iter().map(|reader| reader.join().expect("a reader does not panic")).collect()
    });
    ReadsReport::measure(samples)
}

fn read_block(
    network: &Network,
    client: &ApiClient,
    node: &Node,
    height: u64,
    is_first: bool,
    start_time: Instant,
) -> ReadSample {
    let (chain, name, address) = (&network.chain, &node.plan.name, node.plan.get_api_address());
    let downloaded_bytes = client.fetch_status(address).ok().map(|status| status.downloaded_bytes);
    let record = client.fetch_block(address, height);
    let end_time = Instant::now();
    if let Ok(record) = &record {
        let progress = OutputProgress::new(height..height + 1);
        let result = check_output(chain, &progress, &record[..]).and_then(|()| {
            let message = || format!("the answer for block {height} is not exactly its record");
            let is_exact = progress.get_next_height() == height + 1
                && record.starts_with(&height.to_le_bytes())
                && record.len() as u64 <= chain.get_record_bytes(height..height + 1);
            is_exact.then_some(()).ok_or_else(|| ViolationKind::WrongBlock.describe(message()))
        });
        network.violations.record_result(name, result);
    }
    ReadSample {
        node: name.clone(),
        start_time,
        end_time,
        is_answered: record.is_ok(),
        first_read_bytes: is_first.then(|| chain.get_body_bytes(height..height + 1)),
        downloaded_bytes,
    }
}
