//! Turns the blocks of a CometBFT node into records. All heights here are the chain's own.

use std::ops::Range;
use std::thread;

use cistern_ledger::CHECKPOINT_INTERVAL;
use prost::Message;

use crate::certificate::encode_certificate;
use crate::header::{CompactFields, build_block_id, hash_block_id, put_section};
use crate::ledger::write_prefix;
use crate::parts::{PartSet, hash_parts, prove_length};
use crate::proto::{Block, BlockId, Commit, Header};
use crate::transition::{HANDOVER_TAG, Validators};
use crate::validators::ValidatorSet;

/// The blocks that are requested at once.
const CONCURRENT_REQUEST_COUNT: usize = 8;

/// Why a [`Source`] did not supply a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum SourceError {
    /// A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    #[error(
        "the source has pruned height {height}; its lowest height is {lowest_height}, so use an archive node"
    )]
    Pruned { height: u64, lowest_height: u64 },
    #[error("{0}")]
    Unsupported(String),
}

/// A CometBFT node. Nothing that it returns is trusted, since a Cistern node verifies the records.
pub trait Source: Sync {
    /// Returns the block at `height`, and the id that the source states for it.
    fn fetch_block(&self, height: u64) -> Result<(BlockId, Block), SourceError>;

    /// Returns the header and a commit of the block at `height`.
    fn fetch_commit(&self, height: u64) -> Result<(Header, Commit), SourceError>;

    /// Returns the validators that sign the block at `height`.
    fn fetch_validators(&self, height: u64) -> Result<ValidatorSet, SourceError>;
}

/// A block in the form that its id commits to.
struct EncodedBlock {
    id: BlockId,
    header: Header,
    length_proof: Vec<u8>,
    body: Vec<u8>,
}

impl EncodedBlock {
    fn new(block: &Block) -> Option<Self> {
        let (header, body) = (block.header.clone()?, block.encode_to_vec());
        let length_proof = prove_length(&body, &hash_parts(&body));
        let id =
            build_block_id(&header, get_parent_id(&header), &PartSet::take_proof(&mut &length_proof[..])?);
        Some(Self { id, header, length_proof, body })
    }

    fn fetch(source: &dyn Source, height: u64) -> Result<Self, SourceError> {
        let (id, block) = source.fetch_block(height)?;
        Self::new(&block).filter(|block| block.id == id && block.header.height as u64 == height).ok_or_else(|| {
            SourceError::Unsupported(format!(
                "block {height} does not encode to its own hash and part-set root; the chain's fork of CometBFT has \
                 another block format, or the source is faulty"
            ))
        })
    }
}

fn get_parent_id(header: &Header) -> cistern_ledger::BlockId {
    hash_block_id(&header.last_block_id.clone().unwrap_or_default())
}

/// Returns the hash and the part-set header of `block`, or `None` if it has no header.
pub fn compute_block_id(block: &Block) -> Option<BlockId> {
    EncodedBlock::new(block).map(|block| block.id)
}

/// Writes consecutive records. After an error it continues at the block that failed.
#[derive(Clone, Debug)]
pub struct Converter {
    first_height: u64,
    next_height: u64,
    validators: Validators,
}

impl Converter {
    /// Starts at `next_height` of a chain whose genesis file has `first_height`. It reads the headers since the last checkpoint.
    pub fn start(source: &dyn Source, first_height: u64, next_height: u64) -> Result<Self, SourceError> {
        let start_height =
            Self::get_checkpoint(first_height, next_height).map_or(first_height, |height| height + 1);
        let validators = Validators::new(source.fetch_validators(start_height)?);
        let mut converter = Self { first_height, next_height: start_height, validators };
        for height in start_height..next_height {
            (_, converter.validators) = converter.find_transition(source, &source.fetch_commit(height)?.0)?;
            converter.next_height += 1;
        }
        Ok(converter)
    }

    /// Like [`start`](Self::start), from the `compact_headers` that a Cistern node has for the heights from the last
    /// [checkpoint](Self::get_checkpoint) on. Returns `None` if they are not such headers.
    pub fn resume(first_height: u64, next_height: u64, compact_headers: &[Vec<u8>]) -> Option<Self> {
        let mut transitions =
            compact_headers.iter().map(|bytes| Some(CompactFields::take(&mut &bytes[..])?.transition));
        let set = ValidatorSet::parse(transitions.next()??.strip_prefix(&[HANDOVER_TAG])?)?;
        let validators = transitions
            .try_fold(Validators::new(set), |state, transition| state.apply_transition(transition?))?;
        Some(Self { first_height, next_height, validators })
    }

    /// Returns the last checkpoint below `next_height`, if there is one.
    pub fn get_checkpoint(first_height: u64, next_height: u64) -> Option<u64> {
        let index = next_height.checked_sub(first_height + 1)?;
        Some(first_height + index - index % CHECKPOINT_INTERVAL)
    }

    /// Returns the height of the next record.
    pub fn get_next_height(&self) -> u64 {
        self.next_height
    }

    /// Appends records to `output`, below `end_height` and until it has `min_byte_count` bytes. Those of handovers have
    /// certificates, as has the one before `end_height`, and the last if `certifies_last` is set.
    pub fn write_records(
        &mut self,
        source: &dyn Source,
        end_height: u64,
        (min_byte_count, certifies_last): (usize, bool),
        output: &mut Vec<u8>,
    ) -> Result<(), SourceError> {
        while self.next_height < end_height {
            let heights =
                self.next_height..end_height.min(self.next_height + CONCURRENT_REQUEST_COUNT as u64);
            let blocks = fetch_blocks(source, heights.clone())?;
            let is_full =
                output.len() + blocks.iter().map(|block| block.body.len()).sum::<usize>() >= min_byte_count;
            let is_end_certified = heights.end == end_height || is_full && certifies_last;
            for block in blocks {
                self.write_record(
                    source,
                    block,
                    is_end_certified && self.next_height + 1 == heights.end,
                    output,
                )?;
            }
            if is_full {
                break;
            }
        }
        Ok(())
    }

    fn write_record(
        &mut self,
        source: &dyn Source,
        mut block: EncodedBlock,
        is_certified: bool,
        output: &mut Vec<u8>,
    ) -> Result<(), SourceError> {
        let (transition, next_validators) = self.find_transition(source, &block.header)?;
        let commit = (is_certified || transition[0] == HANDOVER_TAG)
            .then(|| source.fetch_commit(self.next_height))
            .transpose()?;
        let Validators { trusted, present } = &self.validators;
        let certificate = commit.map(|(_, commit)| encode_certificate(trusted, present, &commit));
        let parent_id = block.header.last_block_id.take_if(|_| self.next_height > self.first_height);
        let mut compact = block.length_proof;
        put_section(&mut compact, &block.header.encode_to_vec());
        put_section(&mut compact, &transition);
        write_prefix(&compact, parent_id.as_ref().map(hash_block_id), certificate.as_ref(), output);
        output.extend_from_slice(&block.body);
        (self.next_height, self.validators) = (self.next_height + 1, next_validators);
        Ok(())
    }

    /// Returns the transition of `header`, which is that of `next_height`, and the validators after it.
    fn find_transition(
        &self,
        source: &dyn Source,
        header: &Header,
    ) -> Result<(Vec<u8>, Validators), SourceError> {
        let next = match header.next_validators_hash == header.validators_hash {
            true => self.validators.present.clone(),
            false => source.fetch_validators(self.next_height + 1)?,
        };
        if header.next_validators_hash != next.compute_hash() {
            return Err(SourceError::Unsupported(format!(
                "the source's validators do not match next_validators_hash of block {}",
                self.next_height
            )));
        }
        let transition = self.validators.encode_transition(self.next_height - self.first_height, &next);
        let validators =
            self.validators.apply_transition(&transition).expect("the transition leads to a valid set");
        Ok((transition, validators))
    }
}

fn fetch_blocks(source: &dyn Source, heights: Range<u64>) -> Result<Vec<EncodedBlock>, SourceError> {
    map_concurrently(heights, thread::Builder::new, |height| EncodedBlock::fetch(source, height))
        .into_iter()
        .collect()
}

/// Calls `fetch` for each of `heights` on a thread of its own, or on the calling one if that thread cannot start.
fn map_concurrently<T: Send>(
    heights: Range<u64>,
    create_builder: fn() -> thread::Builder,
    fetch: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let fetch = &fetch;
    thread::scope(|scope| {
        let spawn_fetch =
            |height| create_builder().spawn_scoped(scope, move || fetch(height)).map_err(|_| height);
        (Vec::from_iter(heights.map(spawn_fetch)).into_iter())
            .map(|thread| thread.map_or_else(fetch, |thread| thread.join().expect("a fetch does not panic")))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_without_a_thread_are_fetched_by_the_caller() {
        let create_failing_builder = || thread::Builder::new().stack_size(1 << 60);
        let results =
            map_concurrently(3..6, create_failing_builder, |height| (height, thread::current().id()));
        assert_eq!(results, [3, 4, 5].map(|height| (height, thread::current().id())));
    }
}
