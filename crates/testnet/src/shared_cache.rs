//! A node's view of the state that the runner publishes.

use std::sync::Arc;
use std::time::Duration;

use cistern_scenario::shared::{SharedDirectory, SharedState};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node acts on a change of published state within this time.
pub const MAX_STATE_AGE: Duration = Duration::from_millis(50);

/// Rereads a file when it is used and its copy is old, so that an idle node needs no timer.
pub struct SharedCache<State> {
    directory: SharedDirectory,
    /// The last value, and the time of the last attempt to read it.
    cached: Mutex<(Arc<State>, Option<Instant>)>,
}

impl<State: SharedState + Default> SharedCache<State> {
    /// Creates a cache that has not read the file yet.
    pub fn new(directory: SharedDirectory) -> Self {
        Self { directory, cached: Mutex::default() }
    }

    /// Returns the published value. If the file is unreadable, it logs that and returns the last value.
    pub fn get_state(&self) -> Arc<State> {
        let (state, read_at) = &mut *self.cached.lock();
        if read_at.is_none_or(|read_at| read_at.elapsed() >= MAX_STATE_AGE) {
            *read_at = Some(Instant::now());
            match self.directory.read() {
                Ok(new_state) => *state = Arc::new(new_state),
                Err(error) => tracing::warn!("cannot read {}: {error}", State::FILE_NAME),
            }
        }
        state.clone()
    }
}
