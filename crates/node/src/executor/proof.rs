//! Encodes proofs one header at a time, since a proof grows with the handovers.

use std::io::{self, BufWriter, Seek, SeekFrom, Write};

use cistern_ledger::{CHECKPOINT_INTERVAL, encode_pin_link_start, encode_proof_start};
use cistern_protocol::LocalError;
use tempfile::SpooledTempFile;
use tokio::sync::oneshot;

use super::Executor;
use super::context::Context;

/// The bytes that precede the record in a proof.
pub(crate) struct ProofPrefix {
    /// Positioned at its start.
    pub(crate) file: SpooledTempFile,
    pub(crate) byte_count: usize,
}

impl Executor {
    /// Writes the proof prefix of `height` to the empty `file`, unless `reply` is closed before its turn.
    pub(crate) fn read_proof_prefix(
        &self,
        height: u64,
        file: SpooledTempFile,
        reply: oneshot::Sender<Result<ProofPrefix, LocalError>>,
    ) {
        self.context.spawn_task(&self.proof_worker, move |context| {
            if !reply.is_closed() {
                _ = reply.send(write_proof_prefix(context, height, file));
            }
        });
    }
}

fn write_proof_prefix(
    context: &Context,
    height: u64,
    file: SpooledTempFile,
) -> Result<ProofPrefix, LocalError> {
    let (mut writer, mut header_count, mut last_height) = (BufWriter::new(file), 0, height);
    let pending_calls = context.store.get_pending_calls();
    let link_bytes = write_pin_link(context, height, &mut writer)?;
    let mut write_result = writer.write_all(&encode_proof_start(0));
    context.finish_job(context.store.visit_proof_headers(height, &mut |header, certificate| {
        if write_result.is_ok() {
            let mut prefix = Vec::new();
            context.genesis.ledger.write_record_prefix(&header, certificate.as_ref(), &mut prefix);
            write_result = pending_calls.run_call("write", || writer.write_all(&prefix));
            (header_count, last_height) = (header_count + 1, header.height);
        }
    }))?;
    context.finish_job(context.store.sync_header(last_height))?;
    (write_result
        .and_then(|()| pending_calls.run_call("write", || finish_prefix(writer, link_bytes, header_count))))
    .map_err(describe_write_error)
}

fn describe_write_error(error: io::Error) -> LocalError {
    LocalError(format!("cannot buffer the proof in the data directory: {error}"))
}

/// Writes the headers that link `height` and the pin of the genesis file, and returns the number of bytes.
fn write_pin_link(context: &Context, height: u64, writer: &mut impl Write) -> Result<u64, LocalError> {
    let (heights, mut byte_count) = (context.finish_job(context.store.read_pin_link_heights(height))?, 0);
    for start in heights.clone().step_by(CHECKPOINT_INTERVAL as usize) {
        let result = context.store.read_headers(start..heights.end.min(start + CHECKPOINT_INTERVAL));
        let (headers, mut bytes) = (result.or_else(|error| context.finish_job(Err(error)))?, Vec::new());
        if start == heights.start {
            bytes = encode_pin_link_start(&headers[0], (heights.end - start) as u32);
        }
        headers.iter().for_each(|header| bytes.extend_from_slice(&header.compact));
        context
            .store
            .get_pending_calls()
            .run_call("write", || writer.write_all(&bytes))
            .map_err(describe_write_error)?;
        byte_count += bytes.len() as u64;
    }
    Ok(byte_count)
}

fn finish_prefix(
    writer: BufWriter<SpooledTempFile>,
    link_bytes: u64,
    header_count: u32,
) -> io::Result<ProofPrefix> {
    let mut file = writer.into_inner()?;
    let byte_count = file.stream_position()? as usize;
    file.seek(SeekFrom::Start(link_bytes))?;
    file.write_all(&encode_proof_start(header_count))?;
    file.rewind()?;
    Ok(ProofPrefix { file, byte_count })
}
