//! Runs an embedded node and its API as in `docs/integrating.md`, until the node stops or standard input closes.
//!
//! Usage: `embedded_api GENESIS_FILE DATA_DIRECTORY LISTEN_ADDRESS API_ADDRESS [SEED_ADDRESS]...`

use cistern_ledger::Genesis;
use cistern_node::api::{ApiConfig, serve_api};
use cistern_node::{Node, NodeConfig, NodeHooks};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [genesis_path, data_directory, listen_address, api_address, seeds @ ..] = &arguments[..] else {
        anyhow::bail!("expected at least 4 arguments, got {}", arguments.len());
    };
    let genesis = Genesis::parse(&std::fs::read_to_string(genesis_path)?)?;
    let mut config = NodeConfig::new(genesis, data_directory);
    config.listen = listen_address.parse()?;
    config.seeds = seeds.to_vec();
    let node = Node::start(config, NodeHooks::default()).await?;
    let handle = node.get_handle();
    let listener = tokio::net::TcpListener::bind(api_address).await?;
    tokio::spawn(serve_api(listener, handle.clone(), ApiConfig::default()));
    std::thread::spawn(move || {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        handle.shutdown();
    });
    Ok(node.wait().await?)
}
