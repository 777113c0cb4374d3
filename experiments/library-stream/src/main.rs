//! Reads every stored block of a data directory through the library, and prints the number of bytes.
//!
//! `cargo run --release -p library-stream --example library-stream -- GENESIS DATA_DIRECTORY`

use anyhow::bail;
use cistern_ledger::Genesis;
use cistern_node::{Node, NodeConfig, NodeHooks};
use futures_util::TryStreamExt;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let [_, genesis_path, data_directory] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected the arguments GENESIS DATA_DIRECTORY");
    };
    let genesis = Genesis::parse(&std::fs::read_to_string(genesis_path)?)?;
    let config = NodeConfig { listen: "127.0.0.1:0".parse()?, ..NodeConfig::new(genesis, data_directory) };
    let node = Node::start(config, NodeHooks::default()).await?;
    let (mut stream, mut byte_count) = (node.get_handle().open_stream(0, None, false).await?, 0);
    while let Some(piece) = stream.try_next().await? {
        byte_count += piece.len();
    }
    println!("{byte_count}");
    node.get_handle().shutdown();
    Ok(node.wait().await?)
}
