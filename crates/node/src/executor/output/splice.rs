//! Passes the pages of symbols to a pipe by reference, which saves a copy (`journal/fast-path.md`).
//!
//! A reader may `splice` those pages onward and hold them for any time, so an empty pipe does not show that
//! they are free. Only frozen symbols are passed: the node never writes to their pages again.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::VerifiedSymbol;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

/// A shorter piece is copied, which is cheaper than the two system calls that splicing it takes.
const MIN_SPLICED_BYTES: usize = 32 << 10;

const HUGE_PAGE_SETTING_PATH: &str = "/sys/kernel/mm/transparent_hugepage/enabled";

/// One of the buffers that make up a record.
pub(in crate::executor) struct OutputPiece {
    pub(in crate::executor) bytes: Bytes,
    /// Whether the pages of `bytes` never change, even after it is dropped.
    is_frozen: bool,
}

impl OutputPiece {
    /// Shares `range` of `symbol`, and freezes the symbol if `may_freeze` and splicing it would pay.
    pub(in crate::executor) fn from_symbol(
        symbol: &VerifiedSymbol,
        range: Range<usize>,
        may_freeze: bool,
    ) -> Self {
        let is_frozen = may_freeze && range.len() >= MIN_SPLICED_BYTES && symbol.freeze_pages();
        Self { bytes: Bytes::from_owner(symbol.clone()).slice(range), is_frozen }
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.is_frozen
    }
}

impl From<Bytes> for OutputPiece {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, is_frozen: false }
    }
}

/// The write end of a pipe that accepts `vmsplice`.
pub(super) struct SplicePipe(Arc<File>);

impl SplicePipe {
    /// Returns `None` for any other descriptor, under a seccomp filter that denies `vmsplice`, and without
    /// huge pages: replacing spliced 4 KiB pages costs three times as much as the copy.
    pub(super) fn new(file: &Arc<File>) -> Option<Self> {
        let is_write_end = file.metadata().ok()?.file_type().is_fifo()
            && fcntl_getfl(file).ok()? & OFlags::RWMODE != OFlags::RDONLY;
        let has_huge_pages = !fs::read_to_string(HUGE_PAGE_SETTING_PATH).ok()?.contains("[never]");
        (is_write_end && has_huge_pages).then(|| Self(file.clone())).filter(|pipe| pipe.splice(&[]).is_ok())
    }

    /// Appends a prefix of `slices` to the pipe, and returns its length. They must be of frozen pieces.
    #[expect(unsafe_code, reason = "vmsplice has no safe wrapper")]
    pub(super) fn splice(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let slices: Vec<IoSliceRaw> = slices.iter().map(|slice| IoSliceRaw::from_slice(slice)).collect();
        // SAFETY: `new` checked that the descriptor is writable, so the kernel only reads `slices`.
        Ok(unsafe { vmsplice(&self.0, &slices, SpliceFlags::empty()) }?)
    }
}
