//! Holds back the replacements of damaged headers until they link to an id that the store still knows. Their
//! certificates prove nothing if the validators have retired since, or if the store has data of another branch. See
//! `journal/fork-halt.md`.

use cistern_ledger::{ChainCursor, Ledger, VerifiedHeaders};
use cistern_store::{Store, StoreError};
use parking_lot::Mutex;

/// Consecutive batches from the first damaged height: at most one epoch and one batch. Only the chain worker
/// changes them.
#[derive(Default)]
pub(super) struct PendingHeaders(Mutex<Vec<VerifiedHeaders>>);

impl PendingHeaders {
    /// Returns the cursor after the pending headers, if they start at `intact_next_height`.
    pub(super) fn get_end_cursor(&self, intact_next_height: u64) -> Option<ChainCursor> {
        let batches = self.0.lock();
        let (first, last) = (batches.first()?, batches.last()?);
        (first.get_heights().start == intact_next_height).then(|| last.get_end_cursor().clone())
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    fn has_conflict(&self, store: &Store, headers: &VerifiedHeaders) -> Result<bool, StoreError> {
        // Other threads read the pending headers, so the lock is not held during I/O.
        let get_batch = |index: usize| self.0.lock().get(index).cloned();
        for batch in (0..).map_while(get_batch) {
            if store.has_conflicting_data(&batch)? {
                return Ok(true);
            }
        }
        store.has_conflicting_data(headers)
    }

    /// Stores the pending headers that `headers` confirm. Returns `headers` if they are confirmed too, and else
    /// keeps them pending. They must follow the pending ones, and match every id that `store` knows.
    pub(super) fn confirm_headers(
        &self,
        ledger: &dyn Ledger,
        store: &Store,
        headers: VerifiedHeaders,
    ) -> Result<Option<VerifiedHeaders>, StoreError> {
        let Some((last_header, last_entry)) =
            headers.get_headers().last().zip(headers.get_certificates().last())
        else {
            return Ok(self.0.lock().is_empty().then_some(headers));
        };
        let (heights, validators) = (headers.get_heights(), store.get_cursor().validators);
        let is_confirmed = !store.get_damaged_header_heights().contains(&heights.end)
            || ledger.verify_certificate(&validators, last_header, &last_entry.certificate).is_ok()
                && !self.has_conflict(store, &headers)?;
        if is_confirmed
            || store.find_epoch(heights.start).is_some_and(|epoch| epoch.last_height < heights.end)
        {
            let ancestors = std::mem::take(&mut *self.0.lock());
            ancestors.iter().try_for_each(|batch| store.append_headers(batch).map(drop))?;
        }
        if is_confirmed {
            return Ok(Some(headers));
        }
        self.0.lock().push(headers);
        Ok(None)
    }
}
