//! The compact header.
//!
//! ```text
//! compact = length proof | u32 length | protobuf Header | u32 length | transition
//! id      = SHA-256(0 | protobuf BlockID)
//! ```
//!
//! A `BlockID` is the header's hash and the root of the block's parts. Commits and the next header name both. An id is the
//! leaf hash of `last_block_id` in the next header's Merkle tree, so only the first header includes that field.

use bytes::{Buf, BufMut};
use cistern_ledger::{BlockId, Header};
use prost::Message;

use crate::merkle::{self, Hash};
use crate::parts::PartSet;
use crate::proto;

/// CometBFT allows 626 bytes with a 32-byte `app_hash`, which some applications exceed.
pub(crate) const MAX_HEADER_BYTES: usize = 1024;

/// The sections of a compact header.
pub(crate) struct CompactFields<'a> {
    pub(crate) parts: PartSet,
    pub(crate) header_bytes: &'a [u8],
    pub(crate) transition: &'a [u8],
}

pub(crate) fn take_section<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = bytes.try_get_u32_le().ok()?;
    bytes.split_off(..length as usize)
}

pub(crate) fn put_section(output: &mut Vec<u8>, section: &[u8]) {
    output.put_u32_le(section.len() as u32);
    output.put_slice(section);
}

impl<'a> CompactFields<'a> {
    /// Removes a compact header from the start of `bytes`. Returns `None` if it is truncated.
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        Some(Self {
            parts: PartSet::take_proof(bytes)?,
            header_bytes: take_section(bytes)?,
            transition: take_section(bytes)?,
        })
    }

    /// # Panics
    ///
    /// If `header` is not from this ledger.
    pub(crate) fn from_header(header: &'a Header) -> Self {
        Self::take(&mut &header.compact[..]).expect("expand_header has parsed the header")
    }

    /// Returns `None` unless the header is in the encoding that CometBFT writes.
    pub(crate) fn parse_header(&self) -> Option<proto::Header> {
        let header = proto::Header::decode(self.header_bytes).ok()?;
        // A missing message would have the hash of an empty one.
        let is_complete = header.version.is_some()
            && header.time.is_some()
            && header.last_block_id.as_ref().is_none_or(|id| id.part_set_header.is_some());
        (is_complete && header.encode_to_vec() == self.header_bytes).then_some(header)
    }
}

/// Returns CometBFT's header and `BlockID` of `header`, which must be from this ledger. Only the first header has its
/// `last_block_id`.
pub(crate) fn decode_header(header: &Header) -> (proto::Header, proto::BlockId) {
    let fields = CompactFields::from_header(header);
    let proto_header = fields.parse_header().expect("expand_header has parsed the header");
    let block_id = build_block_id(&proto_header, header.parent_id, &fields.parts);
    (proto_header, block_id)
}

/// `parent_id` stands for `last_block_id` if `header` lacks that.
pub(crate) fn build_block_id(header: &proto::Header, parent_id: BlockId, parts: &PartSet) -> proto::BlockId {
    proto::BlockId { hash: hash_header(header, parent_id).into(), part_set_header: Some(parts.to_proto()) }
}

pub(crate) fn hash_block_id(block_id: &proto::BlockId) -> BlockId {
    BlockId(merkle::hash_leaf(&block_id.encode_to_vec()))
}

/// The leaves are the fields as messages; prost encodes a scalar as its protobuf wrapper type, as CometBFT does.
fn hash_header(header: &proto::Header, parent_id: BlockId) -> Hash {
    merkle::compute_root(&[
        hash_field(&header.version.unwrap_or_default()),
        hash_field(&header.chain_id),
        hash_field(&header.height),
        hash_field(&header.time.unwrap_or_default()),
        header.last_block_id.as_ref().map_or(parent_id, hash_block_id).0,
        hash_field(&header.last_commit_hash),
        hash_field(&header.data_hash),
        hash_field(&header.validators_hash),
        hash_field(&header.next_validators_hash),
        hash_field(&header.consensus_hash),
        hash_field(&header.app_hash),
        hash_field(&header.last_results_hash),
        hash_field(&header.evidence_hash),
        hash_field(&header.proposer_address),
    ])
}

fn hash_field(field: &impl Message) -> Hash {
    merkle::hash_leaf(&field.encode_to_vec())
}

/// Returns `None` for a time before 1970.
pub(crate) fn get_timestamp_ms(header: &proto::Header) -> Option<u64> {
    let time = header.time?;
    u64::try_from(time.seconds)
        .ok()?
        .checked_mul(1000)?
        .checked_add(u64::try_from(time.nanos).ok()? / 1_000_000)
}
