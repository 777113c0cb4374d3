//! Repeats the requests that fail, so that one failure does not discard the result of the others.

use std::time::{Duration, Instant};

use cistern_cometbft::proto::{Block, BlockId, Commit, Header};
use cistern_cometbft::{RpcClient, Source, SourceError, ValidatorSet};

use crate::commands::status::escape_control_characters;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A request is given up once it has failed for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// The delay before the next attempt, which doubles with each failure.
#[derive(Default)]
pub(super) struct Backoff {
    delay: Duration,
    failing_since: Option<Instant>,
}

impl Backoff {
    /// Logs `cause` and sleeps. Returns the time since the first failure.
    pub(super) fn wait_after_failure(&mut self, cause: &str) -> Duration {
        self.delay = (self.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        tracing::warn!("{}; retrying in {:?}", escape_control_characters(cause), self.delay);
        let failing_since = *self.failing_since.get_or_insert_with(Instant::now);
        std::thread::sleep(self.delay);
        failing_since.elapsed()
    }
}

/// Repeats each request that is [unavailable](SourceError::Unavailable), for up to [`RETRY_TIMEOUT`].
pub(super) struct RetryingSource<'a>(pub(super) &'a RpcClient);

fn retry_request<T>(request: impl Fn() -> Result<T, SourceError>) -> Result<T, SourceError> {
    let mut backoff = Backoff::default();
    loop {
        match request() {
            Err(SourceError::Unavailable(cause)) if backoff.wait_after_failure(&cause) < RETRY_TIMEOUT => {}
            result => return result,
        }
    }
}

impl Source for RetryingSource<'_> {
    fn fetch_block(&self, height: u64) -> Result<(BlockId, Block), SourceError> {
        retry_request(|| self.0.fetch_block(height))
    }

    fn fetch_commit(&self, height: u64) -> Result<(Header, Commit), SourceError> {
        retry_request(|| self.0.fetch_commit(height))
    }

    fn fetch_validators(&self, height: u64) -> Result<ValidatorSet, SourceError> {
        retry_request(|| self.0.fetch_validators(height))
    }
}
