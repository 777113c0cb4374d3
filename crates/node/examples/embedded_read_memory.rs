//! Reads of one block through the library must keep the process within `memory_limit_bytes`.
//!
//! `checks/regressions/embedded_read_memory.py` runs it.
//! 100 consumers each open a stream of one 2 MB block, and pause for 3 s.
//! With `CISTERN_CONTROL=1` each finishes before the next starts. It exits 1 if the process exceeds the limit.

use std::process::ExitCode;
use std::time::Duration;

use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, write_record};
use cistern_node::{Node, NodeConfig, NodeHooks};
use futures_util::TryStreamExt;

const READ_COUNT: u64 = 100;
const MEMORY_LIMIT_MIB: u64 = 64;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<ExitCode> {
    let is_control = std::env::var("CISTERN_CONTROL").is_ok_and(|value| value == "1");
    let directory = tempfile::tempdir()?;
    let mut builder = ChainBuilder::new(&ChainParameters::default())?;
    let genesis = builder.get_genesis().clone();
    let config = NodeConfig {
        listen: "127.0.0.1:0".parse()?,
        memory_limit_bytes: MEMORY_LIMIT_MIB << 20,
        ..NodeConfig::new(genesis.clone(), directory.path())
    };
    let node = Node::start(config, NodeHooks::default()).await?;
    let handle = node.get_handle();
    for height in 0..READ_COUNT {
        let mut records = Vec::new();
        let record = builder.append_block(height * 100_000, vec![7; 2_000_000].into(), true);
        write_record(&*genesis.ledger, &record, &mut records);
        handle.submit_blocks(records.into()).await?;
    }
    let mut streams = Vec::new();
    for height in 0..READ_COUNT {
        let Ok(mut stream) = handle.open_stream(height, Some(height), false).await else { break };
        while is_control && stream.try_next().await?.is_some() {}
        streams.push(stream);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    let peak_mib = peak_kib.unwrap_or_default().parse::<u64>()? >> 10;
    println!("peak_mib={peak_mib} with {} reads, under a limit of {MEMORY_LIMIT_MIB}", streams.len());
    Ok(ExitCode::from(u8::from(peak_mib > MEMORY_LIMIT_MIB)))
}
