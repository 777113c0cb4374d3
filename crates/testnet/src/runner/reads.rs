//! Issues the scenario's `[reads]`, and checks every answer against the true ledger.

use std::thread;
use std::time::{Duration, Instant};

use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{Finding, ViolationKind};
use cistern_scenario::plan::NodePlan;
use cistern_scenario::read_workload::{PlannedRead, plan_reads};
use cistern_scenario::report::ReadSample;
use cistern_scenario::spec::ReadsSpec;

use super::api::ApiClient;
use super::network::Network;
use super::node::Node;
use super::stop::StopFlag;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Reads blocks from this machine's nodes that are up until `stop` is set, and waits for the last answers.
///
/// Every machine plans the reads of the whole group. Those before `first_time` on the run's clock are skipped.
pub fn issue_reads(
    network: &Network,
    spec: &ReadsSpec,
    seed: u64,
    first_time: Duration,
    stop: &StopFlag,
) -> Vec<ReadSample> {
    let mut plans =
        Vec::from_iter(network.list_plans().filter(|plan| plan.group.is_selected_by(&spec.group)));
    if network.uses_host_addresses {
        plans.sort_by_key(|plan| &plan.name);
    }
    let find_node =
        |plan: &&NodePlan| network.list_group(&spec.group).find(|node| node.plan.name == plan.name);
    let nodes = Vec::from_iter(plans.iter().map(find_node));
    let client = &ApiClient::with_timeout(Duration::from_secs_f64(spec.deadline_s));
    let origin = Instant::now() - first_time;
    let reads = plan_reads(spec, seed, nodes.len(), network.chain.get_initial_block_count());
    thread::scope(|scope| {
        let mut readers = Vec::new();
        for read in reads.skip_while(|read| read.start_time < first_time) {
            while origin.elapsed() < read.start_time && !stop.is_set() {
                thread::sleep(STOP_POLL_INTERVAL);
            }
            if stop.is_set() {
                break;
            } else if let Some(node) = nodes[read.node_index].filter(|node| node.is_up()) {
                readers.push(scope.spawn(move || read_block(network, client, node, read, origin)));
            }
        }
        readers.into_iter().map(|reader| reader.join().expect("a reader does not panic")).collect()
    })
}

fn read_block(
    network: &Network,
    client: &ApiClient,
    node: &Node,
    read: PlannedRead,
    origin: Instant,
) -> ReadSample {
    let address = node.plan.get_api_address();
    let downloaded_bytes = client.fetch_status(address).ok().map(|status| status.downloaded_bytes);
    let record = client.fetch_block(address, read.height);
    let end_time = origin.elapsed();
    match &record {
        Ok(record) => network
            .violations
            .record_result(&node.plan.name, check_record(&network.chain, read.height, record)),
        Err(error) => eprintln!("warning: {} failed to read block {}: {error}", node.plan.name, read.height),
    }
    ReadSample { read, end_time, is_answered: record.is_ok(), downloaded_bytes }
}

fn check_record(chain: &TrueChain, height: u64, record: &[u8]) -> Result<(), Finding> {
    let mut expected = Vec::new();
    chain.write_record(height, &mut expected);
    if record == expected {
        return Ok(());
    }
    Err(ViolationKind::WrongBlock.describe(format!("the answer for block {height} is not its true record")))
}
