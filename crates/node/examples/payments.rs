//! Embeds a node, and replays the payments in its blocks into account balances.
//!
//! ```text
//! cargo run --release -p cistern-node --example payments
//! ```
//!
//! It runs two nodes on loopback. The ledger feeds blocks to the first. The second starts empty, gets the chain
//! from the first, and streams it to the application. `docs/integrating.md` explains each step.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, Genesis, RecordParser, write_record};
use cistern_node::{Node, NodeConfig, NodeHandle, NodeHooks};
use futures_util::TryStreamExt;

const BLOCK_COUNT: u64 = 100;
const ACCOUNT_COUNT: u32 = 4;

/// A block's body is a sequence of these. Cistern does not interpret it.
struct Payment {
    payer: u32,
    payee: u32,
    amount: u32,
}

impl Payment {
    const BYTE_COUNT: usize = 12;

    fn encode(&self, body: &mut Vec<u8>) {
        [self.payer, self.payee, self.amount].into_iter().for_each(|field| body.put_u32_le(field));
    }

    fn decode(mut bytes: &[u8]) -> Self {
        Self { payer: bytes.get_u32_le(), payee: bytes.get_u32_le(), amount: bytes.get_u32_le() }
    }
}

/// The application's state. A real one stores both fields in one transaction, and so resumes exactly.
#[derive(Debug, Default, PartialEq)]
struct Accounts {
    balances: BTreeMap<u32, i64>,
    next_height: u64,
}

impl Accounts {
    fn apply_block(&mut self, body: &[u8]) -> Result<()> {
        let (payments, remainder) = body.as_chunks::<{ Payment::BYTE_COUNT }>();
        ensure!(remainder.is_empty(), "block {} ends inside a payment", self.next_height);
        for payment in payments.iter().map(|bytes| Payment::decode(bytes)) {
            *self.balances.entry(payment.payer).or_default() -= i64::from(payment.amount);
            *self.balances.entry(payment.payee).or_default() += i64::from(payment.amount);
        }
        self.next_height += 1;
        Ok(())
    }
}

/// Applies the blocks through `until_height`, waiting for those that the node does not know yet.
async fn replay_payments(node: &NodeHandle, accounts: &mut Accounts, until_height: u64) -> Result<()> {
    let mut stream = node.open_stream(accounts.next_height, Some(until_height), true).await?;
    let mut parser = RecordParser::new(node.get_genesis().ledger.clone());
    while let Some(piece) = stream.try_next().await? {
        parser.push_bytes(&piece);
        while let Some(record) = parser.pop_record()? {
            accounts.apply_block(&record.body)?;
        }
    }
    Ok(parser.finish()?)
}

/// Stands in for the ledger's consensus: in block `h`, account `h mod 4` pays `h` to the next account.
fn produce_blocks(builder: &mut ChainBuilder) -> Result<Bytes> {
    let ledger = builder.get_genesis().ledger.clone();
    let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut records = Vec::new();
    for height in 0..BLOCK_COUNT {
        let amount = height as u32;
        let mut body = Vec::new();
        Payment { payer: amount % ACCOUNT_COUNT, payee: (amount + 1) % ACCOUNT_COUNT, amount }
            .encode(&mut body);
        let timestamp_ms = now_ms - (BLOCK_COUNT - height) * ledger.get_block_interval_ms();
        write_record(&*ledger, &builder.append_block(timestamp_ms, body.into(), true), &mut records);
    }
    Ok(records.into())
}

async fn start_node(genesis: &Genesis, data_directory: &Path, seeds: Vec<String>) -> Result<Node> {
    let config = NodeConfig {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        seeds,
        ..NodeConfig::new(genesis.clone(), data_directory)
    };
    Node::start(config, NodeHooks::default()).await.context("cannot start a node")
}

async fn compute_balances() -> Result<Accounts> {
    let directory = tempfile::tempdir()?;
    let mut builder = ChainBuilder::new(&ChainParameters::default())?;
    let genesis = builder.get_genesis().clone();

    let origin = start_node(&genesis, &directory.path().join("origin"), Vec::new()).await?;
    origin.get_handle().submit_blocks(produce_blocks(&mut builder)?).await?;
    let seeds = vec![origin.get_handle().get_listen_address().to_string()];

    // The application stops halfway, and continues at its next height after a restart.
    let mut accounts = Accounts::default();
    for until_height in [BLOCK_COUNT / 2, BLOCK_COUNT - 1] {
        let replica = start_node(&genesis, &directory.path().join("replica"), seeds.clone()).await?;
        replay_payments(&replica.get_handle(), &mut accounts, until_height).await?;
        replica.get_handle().shutdown();
        replica.wait().await?;
    }
    origin.get_handle().shutdown();
    origin.wait().await?;
    Ok(accounts)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let accounts = compute_balances().await?;
    println!("balances after {} blocks: {:?}", accounts.next_height, accounts.balances);
    Ok(())
}

#[tokio::test]
async fn replay_applies_every_payment_once() {
    let balances = BTreeMap::from([(0, 75), (1, -25), (2, -25), (3, -25)]);
    assert_eq!(compute_balances().await.unwrap(), Accounts { balances, next_height: BLOCK_COUNT });
}
