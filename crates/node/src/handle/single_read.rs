//! Reads of one block, for the API and for the library. Their records share a memory budget.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cistern_ledger::{BlockId, Parsed};
use futures_util::TryStreamExt;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, SharedReservation};
use crate::handle::NodeHandle;
use crate::handle::block_stream::BlockStream;
use crate::read_cache::ReadCache;
use crate::read_spool::{ReadSpool, SpooledPieces};
use crate::stream_request::{BodyInfo, MAX_READ_COUNT, StreamError, StreamRequest};

/// Reads of one block reserve at most one part in this many of the memory limit. Fetched blocks are mostly in the
/// cache of historic reads, which has a budget already.
const STORED_READ_MEMORY_DIVISOR: u64 = 32;
const FETCHED_READ_MEMORY_DIVISOR: u64 = 16;
/// The reads of the node's limit that are reserved for stored blocks. Neither budget can then exceed that limit.
const STORED_READ_COUNT: usize = MAX_READ_COUNT / 4;
/// The size of the pieces of a body.
const PIECE_BYTES: usize = 32 << 10;

/// While other reads wait for memory, a record stays in memory for its client for this long.
const MIN_RECORD_HOLD_TIME: Duration = Duration::from_millis(50);
/// The same for a stored record, while nothing shows that the client reads. It suffices to fill the socket's buffer.
const FIRST_RECORD_HOLD_TIME: Duration = Duration::from_millis(2);
/// The node's buffers and a default receive buffer take less than this from a client that never reads.
const MAX_UNREAD_BYTES: usize = 512 << 10;
/// A record leaves memory if its client takes nothing for this long.
const READ_STALL_TIME: Duration = Duration::from_millis(250);
/// A stream whose client has read nothing for this long is aborted when another request needs its resources.
pub(crate) const STREAM_STALL_TIME: Duration = Duration::from_secs(10);
/// A stored block without a certificate that takes longer than this is assumed to wait for peers.
const CERTIFICATE_WAIT_TIME: Duration = Duration::from_millis(250);
/// The time between the checks of a read that waits for its header.
const HEADER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What all reads of a node share.
pub(crate) struct ReadLimits {
    /// Separate budgets, so that a read from the disk never waits for one from peers.
    stored_budget: Budget,
    fetched_budget: Budget,
    /// The part of `fetched_budget` that stored blocks may take while they wait for a certificate.
    certificate_budget: Budget,
    spool: Arc<ReadSpool>,
    /// The open reads of the library. Those of the API are bounded by its connections.
    library_slots: Arc<Semaphore>,
    /// Aborts the API's stalled streams when the limit on streams refuses one, or when a read waits for long.
    pub(crate) stream_contention: Notify,
}

impl ReadLimits {
    pub(crate) fn new(memory_limit_bytes: u64) -> Self {
        let create_budget =
            |divisor, read_count| Budget::new(memory_limit_bytes / divisor, read_count as u32);
        Self {
            stored_budget: create_budget(STORED_READ_MEMORY_DIVISOR, STORED_READ_COUNT),
            fetched_budget: create_budget(FETCHED_READ_MEMORY_DIVISOR, MAX_READ_COUNT - STORED_READ_COUNT),
            certificate_budget: create_budget(STORED_READ_MEMORY_DIVISOR, STORED_READ_COUNT),
            spool: Arc::default(),
            library_slots: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            stream_contention: Notify::new(),
        }
    }
}

/// Opens the library's stream of the block at `height`. Its timers run on the node's runtime, not on the consumer's.
pub(crate) async fn open_read(
    node: &NodeHandle,
    height: u64,
    should_follow: bool,
) -> Result<BlockStream, StreamError> {
    match node.load_body_info(height).await {
        Err(error) if !should_follow || matches!(error, StreamError::Stopped(_)) => return Err(error),
        _ => {}
    }
    let slot = (node.read_limits.library_slots.clone().try_acquire_owned())
        .map_err(|_| StreamError::LimitReached { max_count: MAX_READ_COUNT, kind: "reads" })?;
    let ((sender, pieces), (result_sender, result)) = (mpsc::channel(1), oneshot::channel());
    let record = LoadedRecord::wait_for_record(node.clone(), height);
    node.runtime.spawn(async move {
        let result = tokio::select! {
            result = async { record.await?.send_bytes(&sender, || {}).await } => result,
            () = sender.closed() => Ok(()),
        };
        drop(slot);
        _ = result_sender.send(result);
    });
    Ok(BlockStream::from_read(pieces, result))
}

/// One whole record, and its share of the read budget.
pub(crate) struct LoadedRecord {
    node: NodeHandle,
    pub(crate) height: u64,
    pieces: Vec<Bytes>,
    pub(crate) body_bytes: usize,
    /// The time that the load took, unless the body is stored.
    fetch_time: Option<Duration>,
    budget: Budget,
    /// A thread that works on the record has it too, since a cancellation does not stop that thread.
    reservation: SharedReservation,
}

impl LoadedRecord {
    pub(crate) async fn load(node: NodeHandle, height: u64) -> Result<Self, StreamError> {
        let (info, limits) = (node.load_body_info(height).await?, &node.read_limits);
        let _certificate_reservation = if info.is_stored {
            let budget = &limits.stored_budget;
            let reservation = budget.reserve_bytes(info.byte_count).await;
            tokio::select! {
                biased;
                result = Self::load_reserved(node.clone(), height, info, budget.clone(), reservation) => return result,
                () = budget.wait_for_contention(CERTIFICATE_WAIT_TIME), if info.needs_certificate => {}
            }
            Some(limits.certificate_budget.reserve_bytes(info.byte_count).await)
        } else {
            None
        };
        let cache = match node.read_cache.clone().filter(|_| !info.is_stored) {
            Some(cache) => Some((cache, node.read_header(height).await?.id)),
            None => None,
        };
        if let Some(record) = Self::load_cached(node.clone(), height, info, cache.clone()).await {
            return Ok(record);
        }
        let reservation = limits.fetched_budget.reserve_bytes(info.byte_count).await;
        // The reads that held the budget may have fetched this block.
        if let Some(record) = Self::load_cached(node.clone(), height, info, cache.clone()).await {
            return Ok(record);
        }
        let record =
            Self::load_reserved(node.clone(), height, info, limits.fetched_budget.clone(), reservation)
                .await?;
        if let Some((cache, id)) = cache {
            let (pieces, reservation) = (record.pieces.clone(), record.reservation.clone());
            _ = spawn_blocking(move || {
                cache.write_record(id, &pieces);
                drop((pieces, reservation));
            })
            .await;
        }
        Ok(record)
    }

    async fn load_cached(
        node: NodeHandle,
        height: u64,
        info: BodyInfo,
        cache: Option<(Arc<ReadCache>, BlockId)>,
    ) -> Option<Self> {
        let (cache, id) = cache.filter(|(cache, id)| cache.contains(*id))?;
        let (budget, genesis) = (node.read_limits.stored_budget.clone(), node.genesis.clone());
        let reservation = budget.reserve_bytes(info.byte_count).await;
        // An earlier run may have had another schedule, or `--allow-missing-certificates`.
        let has_required_certificate = move |record: &[u8]| {
            !genesis.get_declarations().requires_certificate(height)
                || matches!(genesis.ledger.parse_record_prefix(record), Ok(Parsed::Complete(prefix)) if prefix.certificate.is_some())
        };
        let read_record =
            move || Some((cache.read_record(id, has_required_certificate)?, Arc::new(reservation)));
        let (record, reservation) = spawn_blocking(read_record).await.ok()??;
        let body_bytes = info.byte_count as usize;
        Some(Self { node, height, pieces: vec![record], body_bytes, fetch_time: None, budget, reservation })
    }

    async fn load_reserved(
        node: NodeHandle,
        height: u64,
        BodyInfo { byte_count, is_stored, .. }: BodyInfo,
        budget: Budget,
        reservation: OwnedSemaphorePermit,
    ) -> Result<Self, StreamError> {
        let limits = &node.read_limits;
        let start_time = Instant::now();
        let request = StreamRequest { from_height: height, until_height: Some(height), should_follow: false };
        let reservation = Arc::new(reservation);
        let mut collect = node.open_driver_stream(request, Some(reservation.clone())).await?.try_collect();
        let pieces = loop {
            match timeout(STREAM_STALL_TIME, &mut collect).await {
                Ok(pieces) => break pieces?,
                // Under a low limit, stalled streams can hold the memory that the rebuild of its epoch needs.
                Err(_) => limits.stream_contention.notify_waiters(),
            }
        };
        Ok(Self {
            node,
            height,
            pieces,
            body_bytes: byte_count as usize,
            fetch_time: (!is_stored).then(|| start_time.elapsed()),
            budget,
            reservation,
        })
    }

    /// Like [`load`](Self::load), but waits until `height` has a certified header.
    pub(crate) async fn wait_for_record(node: NodeHandle, height: u64) -> Result<Self, StreamError> {
        while let Err(StreamError::AboveTip { .. }) = node.load_body_info(height).await {
            sleep(HEADER_POLL_INTERVAL).await;
        }
        Self::load(node, height).await
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    /// Returns a copy, because a slice in the connection's buffer would keep the whole record in memory.
    fn copy_bytes(&self, mut offset: usize, byte_count: usize) -> Bytes {
        let mut bytes = Vec::with_capacity(byte_count);
        for piece in &self.pieces {
            let suffix = piece.get(offset..).unwrap_or_default();
            bytes.extend_from_slice(&suffix[..suffix.len().min(byte_count - bytes.len())]);
            offset = offset.saturating_sub(piece.len());
        }
        bytes.into()
    }

    /// Returns all that precedes the body. A later load may have another certificate.
    pub(crate) fn copy_prefix(&self) -> Bytes {
        self.copy_bytes(0, self.count_bytes() - self.body_bytes)
    }

    /// Sends the whole record. See [`send_body`](Self::send_body).
    pub(crate) async fn send_bytes(
        self,
        sender: &mpsc::Sender<Bytes>,
        on_progress: impl Fn(),
    ) -> Result<(), StreamError> {
        _ = sender.send(self.copy_prefix()).await;
        self.send_body(sender, on_progress).await
    }

    /// If the client stalls or other reads need the memory, the record is dropped, and loaded again when the client
    /// continues. The rest of a fetched body waits on disk instead, if that works. It ends early if `sender` has no receiver.
    pub(crate) async fn send_body(
        mut self,
        sender: &mpsc::Sender<Bytes>,
        on_progress: impl Fn(),
    ) -> Result<(), StreamError> {
        let (node, height) = (self.node.clone(), self.height);
        let (body_bytes, mut sent_bytes) = (self.body_bytes, 0);
        loop {
            // The hold time is chosen again at `MAX_UNREAD_BYTES`, so a fast client needs no second load.
            for end_offset in [MAX_UNREAD_BYTES.min(body_bytes), body_bytes] {
                let hold_time = get_hold_time(self.fetch_time, sent_bytes < MAX_UNREAD_BYTES);
                tokio::select! {
                    biased;
                    () = self.send_range(sender, &on_progress, &mut sent_bytes, end_offset) => {}
                    () = self.budget.wait_for_contention(hold_time) => {}
                }
                if sent_bytes < end_offset {
                    break;
                }
            }
            if let Some(pieces) = self.release_memory(sent_bytes).await {
                send_spooled_pieces(pieces, sender, &on_progress, &mut sent_bytes).await;
            }
            if sent_bytes == body_bytes || sender.reserve().await.is_err() {
                return Ok(());
            }
            self = Self::load(node.clone(), height).await?;
        }
    }

    /// Drops the record. Returns its body from `offset` on, if that was fetched and the spool takes it.
    async fn release_memory(self, offset: usize) -> Option<SpooledPieces> {
        let (byte_count, end) = (self.body_bytes - offset, self.count_bytes());
        if byte_count == 0 || self.fetch_time.is_none() {
            return None;
        }
        let write_pieces = move || {
            let pieces =
                (end - byte_count..end).step_by(PIECE_BYTES).map(|start| self.copy_bytes(start, PIECE_BYTES));
            self.node.read_limits.spool.clone().write_pieces(
                &self.node.data_directory,
                byte_count as u64,
                pieces,
            )
        };
        let result = spawn_blocking(write_pieces).await.ok()?;
        result.inspect_err(|error| tracing::debug!(%error, "cannot spool a fetched body")).ok()
    }

    /// Sends the body from `offset` to `end_offset`, and advances `offset`, until the client stalls.
    async fn send_range(
        &self,
        sender: &mpsc::Sender<Bytes>,
        on_progress: impl Fn(),
        offset: &mut usize,
        end_offset: usize,
    ) {
        while *offset < end_offset
            && let Ok(Ok(slot)) = timeout(READ_STALL_TIME, sender.reserve()).await
        {
            let byte_count = PIECE_BYTES.min(end_offset - *offset);
            slot.send(self.copy_bytes(self.count_bytes() - self.body_bytes + *offset, byte_count));
            *offset += byte_count;
            on_progress();
        }
    }
}

/// Sends `pieces` and advances `offset`, until they end, one is unreadable or `sender` has no receiver.
async fn send_spooled_pieces(
    mut pieces: SpooledPieces,
    sender: &mpsc::Sender<Bytes>,
    on_progress: impl Fn(),
    offset: &mut usize,
) {
    while let Ok(slot) = sender.reserve().await
        && let Ok((Some(Ok(piece)), rest)) = spawn_blocking(move || (pieces.next(), pieces)).await
    {
        (pieces, *offset) = (rest, *offset + piece.len());
        slot.send(piece);
        on_progress();
    }
}

/// Returns how long a record stays in memory while other reads wait. Another load of a fetched record may download it
/// again, so it stays for at least its `fetch_time`.
fn get_hold_time(fetch_time: Option<Duration>, may_be_unread: bool) -> Duration {
    match fetch_time {
        Some(fetch_time) => fetch_time.max(MIN_RECORD_HOLD_TIME),
        None if may_be_unread => FIRST_RECORD_HOLD_TIME,
        None => MIN_RECORD_HOLD_TIME,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetched_record_is_held_for_at_least_its_fetch_time() {
        let fetch_time = Duration::from_millis(700);
        for may_be_unread in [true, false] {
            assert_eq!(get_hold_time(Some(fetch_time), may_be_unread), fetch_time);
            assert_eq!(get_hold_time(Some(Duration::ZERO), may_be_unread), MIN_RECORD_HOLD_TIME);
        }
        assert_eq!(get_hold_time(None, true), FIRST_RECORD_HOLD_TIME);
    }
}
