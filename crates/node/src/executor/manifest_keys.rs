//! Stores what manifest keys have signed, and checks their manifests against whole epochs.

use cistern_code::statement::{Statement, VerifiedStatement};
use cistern_code::{DropletId, SliceId, VerifiedDroplet, hash_droplets};
use cistern_protocol::{BlockOrigin, JobError, KeyJob, KeyOutcome, Outcome, Request, StatementRequest};

use super::Executor;
use super::context::{Context, HostError};
use super::slices::encode_raw_epoch;

impl Executor {
    pub(super) fn run_key_job(&self, job: KeyJob) {
        match job {
            KeyJob::StoreStatement { source, request, payload } => {
                self.spawn_job(&self.state_worker, move |context| {
                    let result = store_statement(context, &request, &payload);
                    Outcome::Key(KeyOutcome::Stored { source, request: Request::Statement(request), result })
                })
            }
            KeyJob::StoreSliceHashes { source, epoch, payload } => {
                self.spawn_job(&self.copy_worker, move |context| {
                    let result =
                        context.finish_job(context.store.write_key_manifest(epoch, payload.to_vec()));
                    let (request, result) = (Request::SliceHashes { epoch }, result.map_err(JobError::Local));
                    Outcome::Key(KeyOutcome::Stored { source, request, result })
                })
            }
            KeyJob::CheckManifest { epoch, slice, origin: BlockOrigin::Raw } => self
                .spawn_job(&self.slice_worker, move |context| {
                    check_manifest(context, epoch, slice, encode_raw_epoch(context, epoch, slice))
                }),
            KeyJob::CheckManifest { epoch, slice, .. } => {
                self.spawn_symbol_job(epoch, move |context, symbols| {
                    let ids = DropletId::list_slice(slice);
                    check_manifest(
                        context,
                        epoch,
                        slice,
                        symbols.and_then(|symbols| symbols.encode_droplets(ids, &context.pool)),
                    )
                })
            }
        }
    }
}

fn store_statement(context: &Context, request: &StatementRequest, payload: &[u8]) -> Result<bool, JobError> {
    let statement =
        Statement::parse(payload).and_then(|parsed| VerifiedStatement::verify(&context.genesis, parsed));
    let statement = statement.map_err(|error| JobError::Lie(error.to_string()))?;
    if (statement.get_statement().key, statement.get_statement().page) != (request.key, request.page) {
        return Err(JobError::Lie("the statement is not of the requested key and page".to_owned()));
    }
    context.finish_job(context.store.write_statement(&statement)).map_err(JobError::Local)
}

fn check_manifest(
    context: &Context,
    epoch: u64,
    slice: SliceId,
    droplets: Result<Vec<VerifiedDroplet>, HostError>,
) -> Outcome {
    let result = droplets.and_then(|droplets| {
        Ok(context.store.check_key_manifest(epoch, slice, &hash_droplets(&droplets))?)
    });
    Outcome::Key(KeyOutcome::ManifestChecked { epoch, slice, result: context.finish_job(result) })
}
