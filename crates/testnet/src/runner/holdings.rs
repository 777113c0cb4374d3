//! Polls the file names in every data directory, and checks each prune.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use cistern_scenario::checks::{DurabilityMonitor, Holdings};
use cistern_store::Store;
use rangemap::RangeSet;

use super::network::Network;
use super::node::Node;
use super::stop::StopFlag;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Stretches the interval in a large network, so that polling takes about a tenth of a core at most.
const IDLE_TIME_FACTOR: u32 = 9;

/// Checks prunes until `stop` is set.
pub fn watch_holdings(network: &Network, stop: &StopFlag) {
    let Some(monitor) = &network.durability else { return };
    let start_time = Instant::now();
    loop {
        let (is_last_poll, now) = (stop.is_set(), start_time.elapsed());
        poll_holdings(network, &mut monitor.lock(), now);
        if is_last_poll {
            return;
        }
        thread::sleep(POLL_INTERVAL.max((start_time.elapsed() - now) * IDLE_TIME_FACTOR));
    }
}

/// Lists all raw files before any slice, so that a prune is never seen without the slices that preceded it.
fn poll_holdings(network: &Network, monitor: &mut DurabilityMonitor, now: Duration) {
    let raw_holdings: Vec<Holdings> = network.nodes.iter().map(read_raw_holdings).collect();
    for (index, (node, mut holdings)) in network.nodes.iter().zip(raw_holdings).enumerate() {
        let (directory, previous) = (node.plan.get_data_directory(), monitor.get_holdings(index));
        let [slice_epochs] = list_epochs(&directory.join("slices"), ["slice"]);
        holdings.slice = node.plan.slice_id.unwrap_or(previous.slice);
        let may_have_new_id =
            previous.slice_epochs.is_empty() || previous.disk_fault_count != holdings.disk_fault_count;
        if may_have_new_id && node.plan.slice_id.is_none() && !slice_epochs.is_empty() {
            match Store::open_read_only(&directory, network.chain.get_genesis()) {
                Ok(store) => holdings.slice = store.get_slice_id(),
                // The node has removed a file meanwhile, and the next poll opens the store again.
                Err(_) if holdings.is_responsive => return,
                Err(_) => {}
            }
        }
        // An event during the listing must not look like the node's own action.
        if node.state.lock().disk_fault_count == holdings.disk_fault_count {
            monitor.record_holdings(index, now, Holdings { slice_epochs, ..holdings });
        }
    }
    for (index, finding) in monitor.check_prunes(&network.chain, now) {
        network.violations.record_result(&network.nodes[index].plan.name, Err(finding));
    }
}

fn read_raw_holdings(node: &Node) -> Holdings {
    let (is_responsive, disk_fault_count) = {
        let state = node.state.lock();
        (state.is_responsive(), state.disk_fault_count)
    };
    let [raw_epochs, complete_raw_epochs] =
        list_epochs(&node.plan.get_data_directory().join("raw"), ["log", "complete"]);
    Holdings { is_responsive, disk_fault_count, raw_epochs, complete_raw_epochs, ..Holdings::default() }
}

/// Returns the epochs of the files `EPOCH.EXTENSION` for each of `extensions`. A missing `directory` has none.
fn list_epochs<const N: usize>(directory: &Path, extensions: [&str; N]) -> [RangeSet<u64>; N] {
    let names: Vec<_> =
        fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.file_name()).collect();
    extensions.map(|extension| {
        let stems = names.iter().filter_map(|name| name.to_str()?.strip_suffix(extension)?.strip_suffix('.'));
        stems.filter_map(|stem| stem.parse().ok()).map(|epoch: u64| epoch..epoch + 1).collect()
    })
}
