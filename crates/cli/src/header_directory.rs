//! The temporary data directory of a command that only syncs headers.

use std::path::Path;

use anyhow::{Context, Result};
use cistern_store::FORK_EVIDENCE_FILE_NAME;
use tempfile::TempDir;

/// Dropping it removes the directory, unless that has the evidence of a fork, whose path an error or the log has named.
pub(crate) struct HeaderDirectory(TempDir);

impl HeaderDirectory {
    pub(crate) fn create() -> Result<Self> {
        tempfile::tempdir().map(Self).context("cannot create a temporary directory for the headers")
    }

    pub(crate) fn get_path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for HeaderDirectory {
    fn drop(&mut self) {
        let path = self.get_path().join(FORK_EVIDENCE_FILE_NAME);
        self.0.disable_cleanup(path.exists() || path.with_extension("retired").exists());
    }
}
