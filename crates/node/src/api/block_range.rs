//! Sends the blocks of a range to a client, from a stream of the node or through the cache of reads.

use std::ops::Range;
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt, stream};
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::connections::Connection;
use crate::error::NodeStopped;
use crate::handle::NodeHandle;
use crate::handle::block_stream::BlockStream;
use crate::handle::single_read::{LoadedRecord, STREAM_STALL_TIME};
use crate::read_cache::{ReadCache, StreamWriter};
use crate::stream_request::StreamError;

/// The time that aborted streams get to close.
const STREAM_CLOSE_TIME: Duration = Duration::from_millis(100);

pub(super) async fn send_pieces(
    node: &NodeHandle,
    connection: &Connection,
    pieces: impl Stream<Item = Result<Bytes, StreamError>>,
    sender: &mpsc::Sender<Bytes>,
) -> Result<(), BoxError> {
    let (mut pieces, contention) = (std::pin::pin!(pieces), &node.read_limits.stream_contention);
    loop {
        let piece = tokio::select! {
            piece = pieces.try_next() => piece?,
            error = wait_for_replacement(connection, contention, None) => return Err(error),
        };
        let Some(piece) = piece else { return Ok(()) };
        tokio::select! {
            biased;
            result = sender.send(piece) => result?,
            error = wait_for_replacement(connection, contention, Some(connection.read_running_time())) => return Err(error),
        }
    }
}

/// Fetches each run of uncached blocks with one stream, since single reads would each wait for their own search.
pub(super) async fn send_cached_range(
    node: &NodeHandle,
    connection: &Connection,
    mut heights: Range<u64>,
    sender: &mpsc::Sender<Bytes>,
) -> Result<(), BoxError> {
    let cache = node.read_cache.as_ref().expect("the caller has checked for a cache");
    while !heights.is_empty() {
        let end_height = find_uncached_end(node, cache, heights.clone()).await?;
        if end_height > heights.start + 1
            && let Ok(pieces) = node.open_stream(heights.start, Some(end_height - 1), false).await
        {
            let writer = StreamWriter::new(cache.clone(), node.genesis.ledger.clone());
            let pieces = stream::try_unfold((pieces, writer), async |(mut pieces, mut writer)| {
                let Some(piece) = pieces.try_next().await? else { return Ok(None) };
                let task = spawn_blocking(move || {
                    writer.write_piece(&piece);
                    (piece, (pieces, writer))
                });
                task.await.map(Some).map_err(|_| StreamError::from(NodeStopped))
            });
            send_pieces(node, connection, pieces, sender).await?;
            heights.start = end_height;
        } else {
            let record = LoadedRecord::load(node.clone(), heights.start).await?;
            record.send_bytes(sender, || connection.record_activity()).await?;
            heights.start += 1;
        }
    }
    Ok(())
}

/// Returns the end of the prefix of `heights` that a stream must fetch from peers.
async fn find_uncached_end(
    node: &NodeHandle,
    cache: &ReadCache,
    heights: Range<u64>,
) -> Result<u64, StreamError> {
    for height in heights.clone() {
        let info = node.load_body_info(height).await?;
        if info.is_stored
            || info.byte_count > cache.max_streamed_body_bytes
            || cache.contains(node.read_header(height).await?.id)
        {
            return Ok(height);
        }
    }
    Ok(heights.end)
}

/// At the limit on streams, it aborts the stalled ones and tries again.
pub(super) async fn open_stream(
    node: &NodeHandle,
    from: u64,
    until: Option<u64>,
    follow: bool,
) -> Result<BlockStream, StreamError> {
    match node.open_stream(from, until, follow).await {
        Err(StreamError::LimitReached { .. }) => {
            node.read_limits.stream_contention.notify_waiters();
            sleep(STREAM_CLOSE_TIME).await;
            node.open_stream(from, until, follow).await
        }
        result => result,
    }
}

/// Returns once `contention` is notified while the client has accepted nothing for `STREAM_STALL_TIME`. The duration
/// of a send depends on the sizes of pieces and buffers, so `blocked_at` counts only if the kernel reports nothing.
async fn wait_for_replacement(
    connection: &Connection,
    contention: &Notify,
    blocked_at: Option<Duration>,
) -> BoxError {
    loop {
        contention.notified().await;
        let blocked_time = blocked_at.map(|time| connection.read_running_time() - time);
        let stall_time = connection.read_send_stall_time().or(blocked_time);
        if stall_time >= Some(STREAM_STALL_TIME) {
            return "the client does not read, and another request needs its resources".into();
        }
    }
}
