//! Writes the genesis file and a block stream of a CometBFT test chain, whose last block has the current time.
//!
//! ```text
//! cargo run --release -p cistern-cometbft --example generate_cometbft_chain -- genesis.toml 11000 34000 2048 > chain.blocks
//! ```
//!
//! The numbers are the blocks, the bytes of transactions in each, and `symbol_count`. The chain has 150 validators, whose commit
//! adds 16 KB to a block. Every second block adds 1% to the power of one of them.

use std::error::Error;
use std::io::{Write, stdout};
use std::time::UNIX_EPOCH;

use cistern_cometbft::{ChainBuilder, Converter};
use cistern_ledger::CodingParameters;
use rand::Rng;

const FIRST_HEIGHT: u64 = 1;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, genesis_path, block_count, byte_count, symbol_count] = &Vec::from_iter(std::env::args())[..]
    else {
        return Err("expected the arguments GENESIS_FILE BLOCK_COUNT TRANSACTION_BYTES SYMBOL_COUNT".into());
    };
    let (last_height, mut transaction): (u64, _) = (block_count.parse()?, vec![0; byte_count.parse()?]);
    let mut powers = Vec::from_iter((1..=150).map(|rank| 1_000_000_000 / rank));
    let mut builder = ChainBuilder::new(FIRST_HEIGHT, &powers);
    let mut file = builder.get_genesis_file().clone();
    file.coding = CodingParameters {
        epoch_bytes: 512 << 20,
        ..CodingParameters::with_symbol_count(symbol_count.parse()?)
    };
    std::fs::write(genesis_path, file.to_toml())?;
    let (mut converter, mut records) = (Converter::start(&builder, FIRST_HEIGHT, FIRST_HEIGHT)?, Vec::new());
    let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    for height in FIRST_HEIGHT..=last_height {
        rand::rng().fill_bytes(&mut transaction);
        let index = (height / 2 * 7) as usize % powers.len();
        let next_powers = height.is_multiple_of(2).then(|| {
            powers[index] += powers[index] / 100;
            &powers[..]
        });
        let timestamp_ms = now_ms.saturating_sub((last_height - height) * file.block_interval_ms);
        builder.append_block(timestamp_ms, vec![transaction.clone()], next_powers);
        // Each call certifies its last block, so it ends at a checkpoint.
        if height == last_height || Converter::get_checkpoint(FIRST_HEIGHT, height + 1) == Some(height) {
            converter.write_records(&builder, height + 1, (usize::MAX, false), &mut records)?;
            stdout().write_all(&std::mem::take(&mut records))?;
            builder.prune_blocks(height + 1);
        }
    }
    Ok(())
}
