//! `GET /v1/blocks/{height}/proof`. A proof grows with the handovers, so it waits for its client in an unnamed file.

use std::io::{self, Read};
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use bytes::Bytes;
use cistern_store::PendingCalls;
use tempfile::SpooledTempFile;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::connections::Connection;
use super::error::ApiError;
use super::read::{OCTET_STREAM, RecordRequest, spawn_body};
use super::upload::run_file_operation;
use super::{BUFFER_BYTES, Limits};
use crate::executor::ProofPrefix;
use crate::handle::NodeHandle;
use crate::handle::single_read::{LoadedRecord, STREAM_STALL_TIME};

pub(super) const MAX_FILE_COUNT: u32 = 64;

/// The part of a proof that precedes its record.
struct BufferedProof {
    file: SpooledTempFile,
    byte_count: usize,
    pending_calls: Arc<PendingCalls>,
    /// `None` if the proof fits in one buffer, and so stays in memory.
    reservation: Option<OwnedSemaphorePermit>,
}

impl BufferedProof {
    async fn load(node: &NodeHandle, limits: &Limits, height: u64) -> Result<Self, ApiError> {
        let _guard = limits.proof_lock.lock().await;
        let file = tempfile::spooled_tempfile_in(BUFFER_BYTES, &node.data_directory);
        let ProofPrefix { file, byte_count } = (node.write_proof_prefix(height, file).await)
            .map_err(|error| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error))?;
        let reservation = match byte_count > BUFFER_BYTES {
            true => Some(limits.proof_budget.reserve_bytes(byte_count as u64).await),
            false => None,
        };
        Ok(Self { file, byte_count, pending_calls: node.pending_calls.clone(), reservation })
    }

    async fn send_bytes(self, sender: &mpsc::Sender<Bytes>, connection: &Connection) -> Result<(), BoxError> {
        let Self { mut file, byte_count, pending_calls, reservation: _reservation } = self;
        for offset in (0..byte_count).step_by(BUFFER_BYTES) {
            let mut buffer = vec![0; BUFFER_BYTES.min(byte_count - offset)];
            (file, buffer) = run_file_operation(&pending_calls, move || {
                file.read_exact(&mut buffer).map(|()| (file, buffer))
            })
            .await?;
            sender.send(buffer.into()).await?;
            connection.record_activity();
        }
        Ok(())
    }
}

pub(super) async fn get_proof(
    State(node): State<NodeHandle>,
    Extension(limits): Extension<Arc<Limits>>,
    request: RecordRequest,
) -> Result<impl IntoResponse, ApiError> {
    let RecordRequest { record, connection, .. } = request;
    let (height, record_prefix, body_bytes) = (record.height, record.copy_prefix(), record.body_bytes);
    // The record is loaded again after the proof, so that it does not hold memory that other reads need.
    drop(record);
    let proof = BufferedProof::load(&node, &limits, height).await?;
    let byte_count = proof.byte_count + record_prefix.len() + body_bytes;
    let body = spawn_body(async move |sender| {
        let has_file = proof.reservation.is_some();
        tokio::select! {
            result = proof.send_bytes(&sender, &connection) => result?,
            () = limits.proof_budget.wait_for_contention(STREAM_STALL_TIME), if has_file => {
                return Err(io::Error::other("other proofs need the disk space of this one").into());
            }
        }
        sender.send(record_prefix).await?;
        let record = {
            let _guard = connection.create_guard();
            LoadedRecord::load(node, height).await?
        };
        Ok(record.send_body(&sender, || connection.record_activity()).await?)
    });
    Ok((OCTET_STREAM, [(CONTENT_LENGTH, byte_count)], body))
}
