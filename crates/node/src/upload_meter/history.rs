//! The uploads of each day, and their stored form.
//!
//! ```text
//! blobs/uploads, blobs/uploads-copy   | the bytes of each day since the Unix epoch | clock_ms | undated_bytes |
//! ```
//!
//! The days are those of a clock of its own, since the wall clock may be wrong. That advances while the node runs, and
//! is set only to a confirmed time. An earlier release reads and writes only the first field of `uploads`.

use std::collections::BTreeMap;

use cistern_store::{Store, StoreError};

use crate::executor::Executor;

const BLOB: &str = "uploads";
/// It is read if the other is torn or damaged.
const COPY_BLOB: &str = "uploads-copy";
pub(super) const MS_PER_DAY: u64 = 86_400_000;
/// With today, these cover any 31 days.
const PAST_DAY_COUNT: u64 = 31;
/// More days are kept than counted, so that a clock that jumps forward and back erases none.
const MAX_STORED_DAY_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct UploadHistory {
    daily_bytes: BTreeMap<u64, u64>,
    clock_ms: u64,
    /// The uploads since the clock was last confirmed, which may be later than their days show.
    undated_bytes: u64,
}

impl UploadHistory {
    pub(super) fn load(store: &Store) -> Self {
        let read_blob = |name| {
            let result = store.read_blob(name);
            Self::decode(
                &result
                    .inspect_err(|error| tracing::warn!("cannot read earlier uploads: {error}"))
                    .ok()??,
            )
        };
        read_blob(BLOB).or_else(|| read_blob(COPY_BLOB)).unwrap_or_default()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let daily_bytes: BTreeMap<u64, u64> = postcard::from_bytes(bytes).ok()?;
        let last_day = daily_bytes.last_key_value().map_or(0, |(&day, _)| day);
        let (daily_bytes, clock_ms, undated_bytes) =
            postcard::from_bytes(bytes).unwrap_or((daily_bytes, last_day.saturating_mul(MS_PER_DAY), 0));
        Some(Self { daily_bytes, clock_ms, undated_bytes })
    }

    /// Calls `reply` with whether the history is durable.
    pub(crate) fn save(self, executor: &Executor, reply: impl FnOnce(bool) + Send + 'static) {
        executor.save_state(BLOB, move |store| self.write_blobs(store), reply);
    }

    /// A full disk refuses the new file of an atomic replacement, but not an overwrite.
    fn write_blobs(&self, store: &Store) -> Result<(), StoreError> {
        let fields = (&self.daily_bytes, self.clock_ms, self.undated_bytes);
        let bytes = postcard::to_vec(&fields).expect("integers always serialize");
        let Err(error) = store.write_blob(BLOB, &bytes) else {
            _ = store.write_blob(COPY_BLOB, &bytes);
            return Ok(());
        };
        _ = store.overwrite_blob(COPY_BLOB, &bytes);
        store.overwrite_blob(BLOB, &bytes).map_err(|_| error)
    }

    pub(super) fn get_today(&self) -> u64 {
        self.clock_ms / MS_PER_DAY
    }

    pub(super) fn sum_monthly_bytes(&self) -> u64 {
        self.sum_bytes_at(self.clock_ms)
    }

    /// Returns the uploads that would count at `unix_ms`.
    pub(super) fn sum_bytes_at(&self, unix_ms: u64) -> u64 {
        let first_day = (unix_ms / MS_PER_DAY).saturating_sub(PAST_DAY_COUNT);
        self.daily_bytes.range(first_day..).map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn advance_clock(&mut self, elapsed_ms: u64) {
        self.clock_ms += elapsed_ms;
    }

    pub(super) fn add_bytes(&mut self, byte_count: u64) {
        if byte_count > 0 {
            *self.daily_bytes.entry(self.get_today()).or_default() += byte_count;
            self.undated_bytes += byte_count;
        }
        while self.daily_bytes.len() > MAX_STORED_DAY_COUNT {
            self.daily_bytes.pop_first();
        }
    }

    /// Sets the clock, and moves the uploads whose day is unknown or wrong to the new day.
    pub(super) fn confirm_time(&mut self, unix_ms: u64) {
        let (today, mut moved_bytes) = (unix_ms / MS_PER_DAY, 0);
        // A date long before every upload is wrong, whoever confirms it.
        if self.daily_bytes.first_key_value().is_some_and(|(&day, _)| day > today + PAST_DAY_COUNT) {
            return;
        }
        if today > self.get_today() {
            let first_day = self.get_today().saturating_sub(PAST_DAY_COUNT);
            for (_, bytes) in self.daily_bytes.range_mut(first_day..).rev() {
                let byte_count = (self.undated_bytes - moved_bytes).min(*bytes);
                (*bytes, moved_bytes) = (*bytes - byte_count, moved_bytes + byte_count);
            }
            self.daily_bytes.retain(|_, bytes| *bytes > 0);
        }
        moved_bytes += self.daily_bytes.split_off(&(today + PAST_DAY_COUNT + 1)).values().sum::<u64>();
        self.clock_ms = unix_ms;
        self.add_bytes(moved_bytes);
        self.undated_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_blob_loses_no_upload() {
        let directory = tempfile::tempdir().unwrap();
        let builder = cistern_ledger::reference::ChainBuilder::new(&Default::default()).unwrap();
        let (store, mut history) =
            (Store::open(&directory, builder.get_genesis()).unwrap(), UploadHistory::default());
        for byte_count in [5, 7] {
            history.add_bytes(byte_count);
            history.write_blobs(&store).unwrap();
        }
        std::fs::write(directory.path().join("blobs").join(BLOB), "damaged").unwrap();
        assert_eq!(UploadHistory::load(&store).sum_monthly_bytes(), 12);
    }

    #[test]
    fn blob_of_an_earlier_release_is_read_and_that_release_reads_a_new_one() {
        let daily_bytes = BTreeMap::from([(20_000_u64, 5_u64), (20_020, 7)]);
        let history = UploadHistory::decode(&postcard::to_vec(&daily_bytes).unwrap()).unwrap();
        assert_eq!((history.get_today(), history.sum_monthly_bytes()), (20_020, 12));
        let bytes = postcard::to_vec(&(&daily_bytes, 1_u64, 2_u64)).unwrap();
        assert_eq!(postcard::from_bytes::<BTreeMap<u64, u64>>(&bytes).unwrap(), daily_bytes);
    }
}
