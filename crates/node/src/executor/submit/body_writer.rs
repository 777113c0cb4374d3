//! Writes the bodies of one group of records while the next group is read and hashed (`journal/fast-path.md`).

use std::sync::mpsc;

use cistern_ledger::VerifiedBody;
use cistern_protocol::memory::has_submit_reserve;
use cistern_store::{Store, StoreError};

use super::SubmitError;
use crate::executor::block_error::BlockError;
use crate::executor::context::Context;
use crate::worker::Worker;

pub(super) struct BodyWriter<'a> {
    context: &'a Context,
    worker: Worker,
    pending_result: Option<mpsc::Receiver<Result<(), StoreError>>>,
}

/// Returns after all writes of `run` have ended. A failed write precedes any error of a later group.
pub(super) fn run_with_writer<T>(
    context: &Context,
    run: impl FnOnce(&mut BodyWriter) -> Result<T, SubmitError>,
) -> Result<T, SubmitError> {
    let mut writer = BodyWriter { context, worker: Worker::new("body", 1), pending_result: None };
    let result = run(&mut writer);
    let write_result = writer.finish_writes();
    writer.worker.join();
    write_result.and(result)
}

impl BodyWriter<'_> {
    /// Returns before `bodies` are written if `may_defer`, which needs them to fit in `MAX_RETAINED_BYTES`.
    pub(super) fn write_bodies(
        &mut self,
        bodies: Vec<VerifiedBody>,
        may_defer: bool,
    ) -> Result<(), SubmitError> {
        self.finish_writes()?;
        let write_all = move |store: &Store| bodies.into_iter().try_for_each(|body| store.write_body(&body));
        if !may_defer
            || !has_submit_reserve(self.context.options.decode_budget_bytes)
            || self.worker.ensure_thread().is_err()
        {
            return Ok(write_all(&self.context.store).map_err(BlockError::from)?);
        }
        let (store, (sender, receiver)) = (self.context.store.clone(), mpsc::channel());
        self.worker.push_task(move || _ = sender.send(write_all(&store)));
        self.pending_result = Some(receiver);
        Ok(())
    }

    pub(super) fn finish_writes(&mut self) -> Result<(), SubmitError> {
        let Some(receiver) = self.pending_result.take() else { return Ok(()) };
        Ok(receiver.recv().expect("the task sends its result").map_err(BlockError::from)?)
    }
}
