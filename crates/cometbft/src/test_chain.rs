//! Generates signed CometBFT chains for tests. Their keys are not secret, and no application has executed them.

use std::collections::{BTreeMap, HashMap};

use bytes::Buf;
use cistern_ledger::CodingParameters;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use sha2::{Digest, Sha256};
use tendermint_proto::google::protobuf::Timestamp;
use tendermint_proto::v0_38::version::Consensus;

use crate::certificate::{create_absent_vote, encode_vote};
use crate::convert::{Source, SourceError, compute_block_id};
use crate::genesis::{GenesisFile, GenesisValidator, LEDGER_NAME};
use crate::proto::{
    Block, BlockId, BlockIdFlag, Commit, CommitSig, Data, EvidenceList, Header, PartSetHeader,
};
use crate::validators::{Validator, ValidatorSet};

const NETWORK: &str = "test-1";

/// Appends blocks to a chain, and is their [`Source`]. A clone continues as a fork.
#[derive(Clone, Debug)]
pub struct ChainBuilder {
    genesis_file: GenesisFile,
    keys: HashMap<[u8; 32], SigningKey>,
    /// Each set, by the first height that it signs.
    sets: BTreeMap<u64, ValidatorSet>,
    blocks: BTreeMap<u64, (Block, Commit)>,
    last_commit: Commit,
}

impl ChainBuilder {
    /// Creates an empty chain. `powers[n]` is the power of the validator with key number `n`, and may be 0.
    pub fn new(first_height: u64, powers: &[u64]) -> Self {
        let genesis_file = GenesisFile {
            ledger: LEDGER_NAME.to_owned(),
            network: NETWORK.to_owned(),
            first_height,
            block_interval_ms: 5000,
            max_block_bytes: 2_500_000,
            max_validator_count: 200,
            pin: None,
            trusting_period_s: None,
            coding: CodingParameters::default(),
            manifests: None,
            validators: Vec::new(),
        };
        let block_id = Some(BlockId { hash: Vec::new(), part_set_header: Some(PartSetHeader::default()) });
        let last_commit = Commit { block_id, ..Default::default() };
        let mut builder = Self {
            genesis_file,
            keys: HashMap::new(),
            sets: BTreeMap::new(),
            blocks: BTreeMap::new(),
            last_commit,
        };
        builder.add_set(first_height, powers);
        let describe_validator = |validator: &Validator| GenesisValidator {
            public_key: validator.public_key,
            voting_power: validator.power,
            proposer_priority: 0,
        };
        builder.genesis_file.validators =
            builder.get_set(first_height).get_validators().iter().map(describe_validator).collect();
        builder
    }

    /// Returns the chain's genesis file.
    pub fn get_genesis_file(&self) -> &GenesisFile {
        &self.genesis_file
    }

    /// Returns the height of the next block.
    pub fn get_next_height(&self) -> u64 {
        (self.last_commit.height as u64 + 1).max(self.genesis_file.first_height)
    }

    /// Appends a block that all but the last of four or more validators sign. `next_powers` sign the blocks after it.
    /// Returns the length of its body.
    pub fn append_block(&mut self, timestamp_ms: u64, txs: Vec<Vec<u8>>, next_powers: Option<&[u64]>) -> u64 {
        let height = self.get_next_height();
        if let Some(powers) = next_powers {
            self.add_set(height + 1, powers);
        }
        // As on a busy chain, four hashes, the proposer and the nanoseconds of each time are unpredictable.
        let derive_hash = |name: &str| {
            Sha256::new().chain_update(name).chain_update(height.to_le_bytes()).finalize().to_vec()
        };
        let derive_number = |name: &str| (&derive_hash(name)[..]).get_u32() % 1_000_000;
        let set = self.get_set(height);
        let proposer = set.get_validators()[derive_number("proposer") as usize % set.get_validators().len()];
        let time = Some(Timestamp {
            seconds: (timestamp_ms / 1000) as i64,
            nanos: (timestamp_ms % 1000) as i32 * 1_000_000 + derive_number("time") as i32,
        });
        let header = Header {
            version: Some(Consensus { block: 11, app: 0 }),
            chain_id: NETWORK.to_owned(),
            height: height as i64,
            time,
            last_block_id: self.last_commit.block_id.clone(),
            validators_hash: set.compute_hash().into(),
            next_validators_hash: self.get_set(height + 1).compute_hash().into(),
            proposer_address: proposer.compute_address().into(),
            last_commit_hash: derive_hash("commit"),
            data_hash: derive_hash("data"),
            consensus_hash: Sha256::digest(NETWORK).to_vec(),
            app_hash: derive_hash("app"),
            last_results_hash: derive_hash("results"),
            evidence_hash: Sha256::digest([]).to_vec(),
        };
        let (data, evidence) = (Some(Data { txs }), Some(EvidenceList::default()));
        let block =
            Block { header: Some(header), data, evidence, last_commit: Some(self.last_commit.clone()) };
        let mut commit =
            Commit { height: height as i64, block_id: compute_block_id(&block), ..Default::default() };
        let sign_vote = |validator: &Validator| {
            let nanos = derive_number(&hex::encode(validator.public_key)) as i32 * 997;
            let vote = CommitSig {
                block_id_flag: BlockIdFlag::Commit.into(),
                validator_address: validator.compute_address().into(),
                timestamp: time.map(|time| Timestamp { nanos, ..time }),
                signature: Vec::new(),
            };
            let signature = self.keys[&validator.public_key].sign(&encode_vote(NETWORK, &commit, &vote));
            CommitSig { signature: signature.to_bytes().into(), ..vote }
        };
        commit.signatures = set.get_validators().iter().map(sign_vote).collect();
        if let [_, _, _, .., last_vote] = &mut commit.signatures[..] {
            *last_vote = create_absent_vote();
        }
        let body_length = prost::Message::encoded_len(&block) as u64;
        self.blocks.insert(height, (block, commit.clone()));
        self.last_commit = commit;
        body_length
    }

    /// Removes the blocks below `height`.
    pub fn prune_blocks(&mut self, height: u64) {
        self.blocks = self.blocks.split_off(&height);
    }

    fn add_set(&mut self, height: u64, powers: &[u64]) {
        let create_validator = |(number, &power): (usize, &u64)| {
            let key = SigningKey::from(<[u8; 32]>::from(Sha256::digest((number as u64).to_le_bytes())));
            let public_key = VerificationKeyBytes::from(&key).into();
            self.keys.insert(public_key, key);
            Validator { public_key, power }
        };
        let validators =
            powers.iter().enumerate().filter(|(_, power)| **power > 0).map(create_validator).collect();
        self.sets.insert(height, ValidatorSet::new(validators).expect("a power is positive"));
    }

    fn get_set(&self, height: u64) -> &ValidatorSet {
        self.sets.range(..=height).next_back().expect("the height is not below the first").1
    }

    fn get_block(&self, height: u64) -> Result<&(Block, Commit), SourceError> {
        self.blocks.get(&height).ok_or_else(|| match self.blocks.first_key_value() {
            Some((&lowest_height, _)) if height < lowest_height => {
                SourceError::Pruned { height, lowest_height }
            }
            _ => SourceError::Unavailable(format!("height {height} is above the tip")),
        })
    }
}

impl Source for ChainBuilder {
    fn fetch_block(&self, height: u64) -> Result<(BlockId, Block), SourceError> {
        self.get_block(height)
            .map(|(block, commit)| (commit.block_id.clone().unwrap_or_default(), block.clone()))
    }

    fn fetch_commit(&self, height: u64) -> Result<(Header, Commit), SourceError> {
        self.get_block(height)
            .map(|(block, commit)| (block.header.clone().unwrap_or_default(), commit.clone()))
    }

    fn fetch_validators(&self, height: u64) -> Result<ValidatorSet, SourceError> {
        Ok(self.get_set(height).clone())
    }
}
