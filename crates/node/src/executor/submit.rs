//! Accepts certified records from the ledger.

use bytes::Bytes;
use cistern_ledger::{
    ChainError, ChainVerifier, FormatError, HeaderBatch, Ledger, Parsed, Record, VerifiedBody, parse_record,
};
use cistern_protocol::{JobError, LocalError};
use cistern_store::Store;

use super::chain::{BlockError, verify_headers};
use super::context::{Context, HostError};

/// Why submitted blocks were not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The first record does not follow a stored header.
    #[error("the first record has height {first_height}, but the next height is {next_height}")]
    Gap {
        /// The height of the first record.
        first_height: u64,
        /// The height that the node expects.
        next_height: u64,
    },
    /// A record is malformed or fails verification.
    #[error("{0}")]
    Invalid(String),
    /// The last record has no certificate.
    #[error("the last record, at height {height}, has no certificate")]
    Uncertified {
        /// The height of the last record.
        height: u64,
    },
    /// A certified record conflicts with a stored header. The executor also reports [`Report::Fatal`].
    #[error("{0}")]
    Conflict(String),
    /// The records may be correct, and can be submitted again.
    #[error(transparent)]
    Local(#[from] LocalError),
}

impl From<BlockError> for SubmitError {
    fn from(error: BlockError) -> Self {
        match error {
            BlockError::Chain(ChainError::Gap { first_height, next_height }) => {
                Self::Gap { first_height, next_height }
            }
            BlockError::Chain(ChainError::UncertifiedEnd { height }) => Self::Uncertified { height },
            error => match JobError::from(error) {
                JobError::Lie(cause) => Self::Invalid(cause),
                JobError::Conflict(cause) => Self::Conflict(cause),
                JobError::Local(cause) => Self::Local(cause),
            },
        }
    }
}

/// Durably stores the block stream `bytes`, and returns the next height. An invalid stream stores nothing.
pub(super) fn submit_blocks(context: &Context, bytes: Bytes) -> Result<u64, SubmitError> {
    let result = store_records(context, bytes).map_err(SubmitError::from);
    // Peers can fetch the blocks while this node syncs them.
    context.publish_changes();
    if let Err(SubmitError::Conflict(cause)) = &result {
        context.report_fatal(cause.clone());
    }
    context.finish_job(sync_bodies(&context.store, &result?))?;
    Ok(context.store.get_next_height())
}

/// Returns the bodies, which are not synced yet.
fn store_records(context: &Context, bytes: Bytes) -> Result<Vec<VerifiedBody>, BlockError> {
    let ledger = &*context.genesis.ledger;
    let records = parse_records(ledger, bytes)?;
    let headers = verify_headers(context, &HeaderBatch::from_records(&records)?)?;
    let held_count = records.partition_point(|record| record.header.height < headers.get_heights().start);
    verify_repeats(context, &records[..held_count])?;
    let verify_body = |record: Record| VerifiedBody::verify(ledger, &record.header, record.body);
    let bodies: Vec<VerifiedBody> = records.into_iter().map(verify_body).collect::<Result<_, _>>()?;
    context.store.append_headers(&headers)?;
    list_missing_bodies(&context.store, &bodies).try_for_each(|body| context.store.write_body(body))?;
    Ok(bodies)
}

/// Checks the certificates of `records`, whose headers are stored. They are not kept, but a 200 must not tell the
/// ledger that a false one is valid.
fn verify_repeats(context: &Context, records: &[Record]) -> Result<(), BlockError> {
    let Some(first) = records.first() else { return Ok(()) };
    let mut verifier = ChainVerifier::new(context.store.read_cursor(first.header.height)?);
    for Record { header, certificate, .. } in records {
        verifier.push_header(&*context.genesis.ledger, header.clone(), certificate.clone())?;
    }
    Ok(())
}

fn parse_records(ledger: &dyn Ledger, mut bytes: Bytes) -> Result<Vec<Record>, BlockError> {
    let (total_bytes, mut records) = (bytes.len(), Vec::new());
    while !bytes.is_empty() {
        let Parsed::Complete(record) = parse_record(ledger, &mut bytes).map_err(ChainError::from)? else {
            let (offset, byte_count) = ((total_bytes - bytes.len()) as u64, bytes.len());
            return Err(ChainError::from(FormatError::TruncatedRecord { offset, byte_count }).into());
        };
        records.push(record);
    }
    Ok(records)
}

/// A failed sync in another thread drops unsynced bodies, so they are looked up again afterwards.
fn sync_bodies(store: &Store, bodies: &[VerifiedBody]) -> Result<(), HostError> {
    store.sync()?;
    let lost_body = list_missing_bodies(store, bodies).next();
    lost_body.map_or(Ok(()), |body| Err(HostError::MissingBody { height: body.get_height() }))
}

/// Lists the bodies that are neither stored raw nor in an epoch that the network has saved.
fn list_missing_bodies<'a>(
    store: &Store,
    bodies: &'a [VerifiedBody],
) -> impl Iterator<Item = &'a VerifiedBody> {
    let (raw_heights, saved_epochs) = (store.get_raw_heights(), store.get_saved_epochs());
    bodies.iter().filter(move |body| {
        let is_saved =
            store.find_epoch(body.get_height()).is_some_and(|epoch| saved_epochs.contains(&epoch.index));
        !is_saved && !raw_heights.contains(&body.get_height())
    })
}
