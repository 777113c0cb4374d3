//! The results of the RPC's methods. Parameters and results have the chain's heights, and all else those of the node.

use std::sync::Arc;

use axum::BoxError;
use base64::prelude::{BASE64_STANDARD, Engine};
use cistern_ledger::Header;
use cistern_node::api::Connection;
use cistern_node::{HeaderChain, NodeHandle};
use prost::Message;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use super::block_reader::BlockReader;
use super::limits::Limits;
use super::priorities::PriorityCache;
use super::writer::{PIECE_BYTES, ResponseWriter};
use super::{Parameters, RpcError};
use crate::certificate::decode_certificate;
use crate::header::decode_header;
use crate::json::{encode_validator, encode_value};
use crate::ledger::CometLedger;
use crate::proto::{self, Block, Commit};
use crate::transition::Validators;
use crate::validators::Validator;

const DEFAULT_PAGE_LENGTH: u64 = 30;
const MAX_PAGE_LENGTH: u64 = 100;
/// The release whose responses these are. Clients select their dialect by it.
const COMETBFT_VERSION: &str = "0.38.0";

pub(super) struct Methods {
    pub(super) node: NodeHandle,
    pub(super) ledger: Arc<CometLedger>,
    pub(super) limits: Limits,
    pub(super) priorities: Arc<Mutex<PriorityCache>>,
}

/// The result of a call.
pub(super) enum Reply {
    Value(Value),
    /// A block that the node has loaded. Its text is written as the client reads it.
    Block(Box<(Header, BlockReader)>),
}

async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
) -> Result<T, RpcError> {
    tokio::task::spawn_blocking(task).await?
}

impl Methods {
    pub(super) async fn call_method(
        &self,
        connection: &Connection,
        method: &str,
        parameters: &Parameters,
    ) -> Result<Reply, RpcError> {
        let _guard = connection.create_guard();
        self.limits.admit_call().await?;
        // These may wait for peers or for a replay of all headers, and must leave connections for the others.
        let _reader_guard = matches!(method, "block" | "commit" | "validators")
            .then(|| {
                connection
                    .try_create_reader_guard()
                    .ok_or(RpcError::Overloaded("the limit of concurrent calls is reached"))
            })
            .transpose()?;
        let result = match method {
            "block" => {
                let header = self.read_header(self.select_height(parameters, 0)?).await?;
                let reader = self.open_block(header.height).await?;
                return Ok(Reply::Block(Box::new((header, reader))));
            }
            "header" => {
                json!({ "header": encode_value(&self.complete_header(&self.read_header(self.select_height(parameters, 0)?).await?).await?)? })
            }
            "commit" => self.get_commit(self.select_height(parameters, 0)?).await?,
            // The last header fixes the validators of the next block.
            "validators" => self.get_validators(self.select_height(parameters, 1)?, parameters).await?,
            "status" => self.get_status().await?,
            _ => return Err(RpcError::UnknownMethod),
        };
        Ok(Reply::Value(result))
    }

    /// Returns the parameter `height`, or else the highest one, which is `extra_count` above the tip.
    fn select_height(&self, parameters: &Parameters, extra_count: u64) -> Result<u64, RpcError> {
        let first_height = self.ledger.first_height;
        let max_height = first_height + self.node.get_header_chain().get_next_height()? + extra_count - 1;
        let height = parameters.get_number("height")?;
        if height.is_none_or(|height| height > max_height) {
            self.node.get_header_chain().check_tip()?;
        }
        match height.unwrap_or(max_height) {
            0 if max_height > 0 => Err(RpcError::Refused("height must be greater than 0, but got 0".into())),
            _ if max_height < first_height => Err(RpcError::Refused("the node has no block yet".into())),
            height if height > max_height => Err(RpcError::Refused(format!(
                "height {height} must be less than or equal to the current blockchain height {max_height}"
            ))),
            height => (height.checked_sub(first_height)).ok_or_else(|| {
                RpcError::Refused(format!(
                    "height {height} is not available, lowest height is {first_height}"
                ))
            }),
        }
    }

    async fn read_chain<T: Send + 'static>(
        &self,
        read: impl FnOnce(&HeaderChain) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let chain = self.node.get_header_chain().clone();
        run_blocking(move || read(&chain)).await
    }

    async fn read_header(&self, height: u64) -> Result<Header, RpcError> {
        Ok(self.node.read_header(height).await?)
    }

    /// Returns CometBFT's form of `header`, whose `last_block_id` follows from its parent.
    async fn complete_header(&self, header: &Header) -> Result<proto::Header, RpcError> {
        let mut proto_header = decode_header(header).0;
        if let Some(parent_height) = header.height.checked_sub(1) {
            proto_header.last_block_id = Some(decode_header(&self.read_header(parent_height).await?).1);
        }
        Ok(proto_header)
    }

    /// Reads the body from the disk or from peers, within the node's budgets for reads.
    async fn open_block(&self, height: u64) -> Result<BlockReader, RpcError> {
        Ok(BlockReader::open(&*self.ledger, self.node.open_stream(height, Some(height), false).await?)
            .await?)
    }

    /// Writes the result of `block`, whose transactions precede the other fields.
    pub(super) async fn write_block(
        &self,
        header: &Header,
        mut reader: BlockReader,
        writer: &mut ResponseWriter,
    ) -> Result<(), BoxError> {
        writer.text += &format!(
            r#"{{"block_id":{},"block":{{"data":{{"txs":["#,
            encode_value(&decode_header(header).1)?
        );
        let mut separator = "\"";
        while let Some(byte_count) = reader.find_transaction().await? {
            writer.text += std::mem::replace(&mut separator, ",\"");
            for offset in (0..byte_count).step_by(PIECE_BYTES) {
                let bytes = reader.take_bytes(PIECE_BYTES.min(byte_count - offset)).await?;
                BASE64_STANDARD.encode_string(bytes, &mut writer.text);
                writer.send_full_piece().await?;
            }
            writer.text.push('"');
            writer.send_full_piece().await?;
        }
        let _permit = self.limits.admit_conversion().await;
        let encode_other_fields = move || {
            let block = encode_value(&Block::decode(&reader.other_fields[..])?)?;
            let fields =
                ["header", "evidence", "last_commit"].map(|name| format!(r#""{name}":{}"#, block[name]));
            Ok::<_, BoxError>(fields.join(","))
        };
        writer.text += &format!("]}},{}}}}}", tokio::task::spawn_blocking(encode_other_fields).await??);
        Ok(())
    }

    async fn read_last_commit(&self, height: u64) -> Result<Commit, RpcError> {
        let mut reader = self.open_block(height).await?;
        while let Some(byte_count) = reader.find_transaction().await? {
            for offset in (0..byte_count).step_by(PIECE_BYTES) {
                reader.take_bytes(PIECE_BYTES.min(byte_count - offset)).await?;
            }
        }
        let _permit = self.limits.admit_conversion().await;
        run_blocking(move || Ok(Block::decode(&reader.other_fields[..])?.last_commit.unwrap_or_default()))
            .await
    }

    async fn get_commit(&self, height: u64) -> Result<Value, RpcError> {
        let header = self.read_header(height).await?;
        let proto_header = self.complete_header(&header).await?;
        let tip_commit = self.read_chain(move |chain| read_tip_commit(chain, &header)).await?;
        let is_canonical = tip_commit.is_none();
        let commit = match tip_commit {
            Some(commit) => commit,
            None => self.read_last_commit(height + 1).await?,
        };
        let signed_header =
            json!({ "header": encode_value(&proto_header)?, "commit": encode_value(&commit)? });
        Ok(json!({ "signed_header": signed_header, "canonical": is_canonical }))
    }

    async fn get_validators(&self, height: u64, parameters: &Parameters) -> Result<Value, RpcError> {
        let page_length =
            parameters.get_number("per_page")?.filter(|&length| length > 0).unwrap_or(DEFAULT_PAGE_LENGTH);
        let (page, page_length) =
            (parameters.get_number("page")?.unwrap_or(1), page_length.min(MAX_PAGE_LENGTH));
        // Other calls take the lock between the steps of a long replay, and share its snapshots.
        let (set, priorities) = loop {
            let (mut cache, ledger) = (self.priorities.clone().lock_owned().await, self.ledger.clone());
            let step_height = cache.find_step_height(height);
            let result =
                self.read_chain(move |chain| cache.compute_priorities(&ledger, chain, step_height)).await?;
            if step_height == height {
                break result;
            }
        };
        let page_count = (priorities.len() as u64).div_ceil(page_length);
        if !(1..=page_count).contains(&page) {
            return Err(RpcError::Refused(format!(
                "page should be within [1, {page_count}] range, given {page}"
            )));
        }
        let entries = set.get_validators().iter().zip(&priorities).skip(((page - 1) * page_length) as usize);
        let validators = Vec::from_iter(
            entries
                .take(page_length as usize)
                .map(|(validator, &priority)| encode_validator(validator, priority)),
        );
        Ok(json!({
            "block_height": (self.ledger.first_height + height).to_string(),
            "count": validators.len().to_string(),
            "total": priorities.len().to_string(),
            "validators": validators,
        }))
    }

    async fn get_status(&self) -> Result<Value, RpcError> {
        let status = self.node.get_status().await?;
        let (mut sync_info, mut version) = (json!({ "catching_up": !status.protocol.ready }), None);
        let latest_height = status.protocol.header_height;
        for (name, height) in [("earliest", latest_height.map(|_| 0)), ("latest", latest_height)] {
            let (header, block_id) = match height {
                Some(height) => decode_header(&self.read_header(height).await?),
                None => Default::default(),
            };
            sync_info[format!("{name}_block_hash")] = hex::encode_upper(block_id.hash).into();
            sync_info[format!("{name}_app_hash")] = hex::encode_upper(header.app_hash).into();
            sync_info[format!("{name}_block_height")] = header.height.to_string().into();
            sync_info[format!("{name}_block_time")] = encode_value(&header.time.unwrap_or_default())?;
            version = header.version;
        }
        let (node_key, version) = (status.protocol.peering.node_key, version.unwrap_or_default());
        let identity = Validator { public_key: hex::FromHex::from_hex(node_key)?, power: 0 };
        let mut validator_info = encode_validator(&identity, 0);
        validator_info.as_object_mut().and_then(|fields| fields.remove("proposer_priority"));
        let node_info = json!({
            "protocol_version": { "p2p": "0", "block": version.block.to_string(), "app": version.app.to_string() },
            "id": hex::encode(identity.compute_address()),
            // The node has no CometBFT listener, and CosmJS refuses an empty address.
            "listen_addr": "tcp://0.0.0.0:0",
            "network": self.ledger.network,
            "version": COMETBFT_VERSION,
            "channels": "",
            "moniker": "cistern",
            "other": { "tx_index": "off", "rpc_address": "" },
        });
        Ok(json!({ "node_info": node_info, "sync_info": sync_info, "validator_info": validator_info }))
    }
}

/// Returns the commit that certifies `header`, if that is the tip. Any other block has its commit in its child.
fn read_tip_commit(chain: &HeaderChain, header: &Header) -> Result<Option<Commit>, RpcError> {
    let is_tip = || Ok::<_, RpcError>(chain.get_next_height()? == header.height + 1);
    // The tip's certificate may be dropped once the tip advances.
    let Some(certificate) = is_tip()?.then(|| chain.read_certificate(header.height)).transpose()?.flatten()
    else {
        return Ok(None);
    };
    let validators = Validators::from_state(&chain.read_validators(header.height)?);
    Ok(validators
        .and_then(|validators| decode_certificate(&validators.trusted, header, &certificate))
        .map(|(_, commit)| commit))
}
