//! `cistern census`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cistern_ledger::HeightOffset;
use cistern_node::census::{Census, CensusConfig, take_census};

use super::status::escape_control_characters;
use super::write_output;
use crate::Unavailable;
use crate::options::NetworkSelection;
use crate::table::format_table;

const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub(crate) struct CensusOptions {
    #[command(flatten)]
    network: NetworkSelection,

    /// Write the totals, the holders of each id and every node as JSON
    #[arg(long)]
    json: bool,

    /// Write the totals as Prometheus metrics, such as for the textfile collector
    #[arg(long, conflicts_with = "json")]
    metrics: bool,

    /// Write what was found, and exit with code 3, if addresses remain after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    timeout_s: u32,
}

pub(crate) fn run_census(options: CensusOptions) -> Result<()> {
    let node = options.network.load_options()?.create_client_config(Path::new(""))?;
    let offset = HeightOffset::from_ledger(&*node.genesis.ledger);
    let config = CensusConfig { node, timeout: Duration::from_secs(options.timeout_s.into()) };
    let mut logged_at = Instant::now();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut census = runtime.block_on(take_census(config, |progress| {
        if logged_at.elapsed() >= LOG_INTERVAL {
            logged_at = Instant::now();
            tracing::info!("{} of {} addresses remain", progress.remaining_count, progress.address_count);
        }
    }))?;
    for height in census.nodes.iter_mut().flat_map(|node| &mut node.header_height) {
        *height = offset.to_chain_height(*height);
    }
    let cause = escape_control_characters(census.last_error.as_deref().unwrap_or("no response"));
    ensure!(census.dialable_node_count > 0, Unavailable(format!("no seed answered: {cause}")));
    let text = match (options.json, options.metrics) {
        (true, _) => serde_json::to_string(&census)? + "\n",
        (_, true) => census.encode_metrics(),
        _ => format_census(&census),
    };
    write_output(text.as_bytes())?;
    let unvisited_count = census.unvisited_address_count;
    ensure!(
        unvisited_count == 0,
        Unavailable(format!("the crawl is incomplete: {unvisited_count} addresses remain (see --timeout-s)"))
    );
    Ok(())
}

fn format_census(census: &Census) -> String {
    let Census { dialable_node_count, undialable_node_count, subnet_count, max_subnet_node_count, .. } =
        census;
    let Census { holder_count, distinct_slice_count, slice_count, min_saved_slices, .. } = census;
    let versions = census.version_counts.iter().map(|(version, count)| [version.clone(), count.to_string()]);
    let ids = census
        .count_ids_by_holders()
        .into_iter()
        .map(|row| <[_; 2]>::from(row).map(|count| count.to_string()));
    format!(
        "nodes    {dialable_node_count} dialable; {undialable_node_count} more have an address, and did not answer\n\
         subnets  {subnet_count}, with up to {max_subnet_node_count} dialable nodes each\n\
         slices   {holder_count} holders claim {distinct_slice_count} of {slice_count} ids; \
         the 60% guarantee needs at least {min_saved_slices}\n\n{}\n{}",
        format_table(["version", "nodes"], versions),
        format_table(["holders", "ids"], ids),
    )
}
