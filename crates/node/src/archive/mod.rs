//! The block streams from which `cistern node --archive` serves bodies and any slice. It only reads them.

mod files;
mod header_cache;
mod index;
mod memory;
mod scan;
mod timeout;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use cistern_code::statement::Topic;
use cistern_code::{Buffer, BufferPool, EpochSummary};
use cistern_ledger::Header;
use cistern_protocol::Inventory;
use cistern_store::{Store, StoreError};
use parking_lot::Mutex;
use rangemap::RangeSet;

pub(crate) use self::files::ArchiveFault;
use self::files::ArchiveFiles;
use self::header_cache::HeaderCache;
use self::memory::ArchiveMemory;
pub(crate) use self::timeout::{LONG_READ_TIMEOUT, SHORT_READ_TIMEOUT};
use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::import::ImportError;

/// An indexed archive.
pub struct Archive {
    pub(crate) files: Arc<ArchiveFiles>,
    pub(crate) memory: ArchiveMemory,
    /// The sealed epochs that the files have whole, and their heights.
    epochs: RangeSet<u64>,
    heights: RangeSet<u64>,
    /// The sealed epochs that the files should have whole, and do not.
    missing_epochs: RangeSet<u64>,
    /// The epochs that are not offered until a read of the fault's height succeeds, with their heights.
    faults: Mutex<BTreeMap<u64, (Range<u64>, ArchiveFault)>>,
    signing_pool: BufferPool,
    header_cache: HeaderCache,
}

impl Archive {
    /// Imports what `store` lacks of `config.archive_paths`. Returns `None` if there are no such paths.
    pub(crate) fn open(config: &NodeConfig, store: &Arc<Store>) -> Result<Option<Arc<Self>>, NodeError> {
        if config.archive_paths.is_empty() {
            return Ok(None);
        }
        // A limit that is too low must not be found only after an import of hours.
        ArchiveMemory::new(config, 0)?;
        let index = scan::index_archive(config, store).map_err(|error| match error {
            ImportError::Store(error) => NodeError::Store(error),
            ImportError::Halted(error) => NodeError::Fork(error),
            error => NodeError::Archive(error.into()),
        })?;
        let whole_epochs = (index.iter_heights()).filter_map(|heights| {
            store.find_epoch(heights.start).filter(|epoch| epoch.get_heights() == heights)
        });
        let (epochs, heights): (RangeSet<u64>, _) =
            whole_epochs.map(|epoch| (epoch.index..epoch.index + 1, epoch.get_heights())).unzip();
        let memory = ArchiveMemory::new(config, index.count_memory_bytes())?;
        tracing::info!(
            "serving {} sealed epochs from the archive, with memory for {} encoded slices",
            epochs.iter().map(|epochs| epochs.end - epochs.start).sum::<u64>(),
            memory.slice_count
        );
        if config.genesis.get_declarations().manifests.is_none() && store.get_manifest_epochs().is_empty() {
            tracing::warn!(
                "the genesis file has no [manifests] keys, so each new node downloads all history"
            );
        }
        let (ledger, paths) = (config.genesis.ledger.clone(), config.archive_paths.clone());
        let files = ArchiveFiles::new(ledger, paths, index, store.get_pending_calls().clone());
        let missing_epochs = list_missing_epochs(config, store, &files.list_heights(), &epochs);
        Ok(Some(Arc::new(Self {
            files,
            memory,
            epochs,
            heights,
            missing_epochs,
            faults: Mutex::default(),
            signing_pool: BufferPool::for_single_buffer(),
            header_cache: HeaderCache::default(),
        })))
    }

    pub(crate) fn offers_epoch(&self, epoch: u64) -> bool {
        self.epochs.contains(&epoch) && !self.faults.lock().contains_key(&epoch)
    }

    pub(crate) fn has_height(&self, height: u64) -> bool {
        self.heights.contains(&height)
    }

    /// Returns the stored header at `height`.
    pub(crate) fn load_header(&self, store: &Store, height: u64) -> Result<Header, StoreError> {
        let heights = self.heights.get(&height).cloned().unwrap_or(height..height + 1);
        self.header_cache.load_header(height, &heights, |heights| store.read_headers(heights))
    }

    /// Adds the epochs without a fault to the inventory of the store.
    pub(crate) fn extend_inventory(&self, inventory: &mut Inventory) {
        let mut heights = self.heights.clone();
        inventory.archived_epochs = self.epochs.clone();
        for (&epoch, (faulty_heights, _)) in self.faults.lock().iter() {
            inventory.archived_epochs.remove(epoch..epoch + 1);
            heights.remove(faulty_heights.clone());
        }
        inventory.raw_heights.extend(heights);
    }

    /// Withdraws the offer of the epoch of `fault`, so that peers continue with the others.
    pub(crate) fn record_fault(&self, store: &Store, fault: ArchiveFault) {
        if let Some(epoch) = store.find_epoch(fault.height) {
            self.faults.lock().entry(epoch.index).or_insert_with(|| {
                tracing::error!("{fault}");
                (epoch.get_heights(), fault)
            });
        }
    }

    /// Describes the first epoch that cannot be read, or else the first missing one that `store` has neither raw nor saved.
    pub(crate) fn describe_first_fault(&self, store: &Store) -> Option<String> {
        if let Some((_, fault)) = self.faults.lock().values().next() {
            return Some(fault.to_string());
        }
        let (saved_epochs, raw_heights) = (store.get_saved_epochs(), store.get_raw_heights());
        let epoch = (self.missing_epochs.iter().flat_map(|epochs| saved_epochs.gaps(epochs)).flatten())
            .filter_map(|epoch| store.get_epoch(epoch))
            .find(|epoch| raw_heights.gaps(&epoch.get_heights()).next().is_some())?;
        Some(format!(
            "the archive files lack heights {:?} of the unsaved epoch {}, or are not in chain order; restart the node \
             with all of them",
            epoch.get_heights(),
            epoch.index
        ))
    }

    /// Ends the faults whose height `is_readable` accepts.
    pub(crate) fn recheck_faults(&self, is_readable: impl Fn(u64) -> bool) {
        let faults =
            Vec::from_iter(self.faults.lock().iter().map(|(&epoch, (_, fault))| (epoch, fault.height)));
        for (epoch, _) in faults.into_iter().filter(|&(_, height)| is_readable(height)) {
            self.faults.lock().remove(&epoch);
            tracing::info!("the archive supplies epoch {epoch} again");
        }
    }
}

/// Returns the epochs other than `whole_epochs` that lie between the first and the last of `heights`, or that a signing node
/// holds as archived. The stored headers of an earlier start hide such a gap from the import.
fn list_missing_epochs(
    config: &NodeConfig,
    store: &Store,
    heights: &RangeSet<u64>,
    whole_epochs: &RangeSet<u64>,
) -> RangeSet<u64> {
    let span = heights.first().zip(heights.last()).map_or(0..0, |(first, last)| first.start..last.end);
    let statements = store.get_statement_index();
    let is_expected = |epoch: &EpochSummary| {
        span.contains(&epoch.first_height) && span.contains(&epoch.last_height)
            || !config.manifest_signers.is_empty()
                && statements.get_attested(Topic::Archived).contains(&epoch.index)
    };
    (whole_epochs.gaps(&(0..store.get_epoch_count())).flatten())
        .filter_map(|epoch| store.get_epoch(epoch).filter(is_expected))
        .map(|epoch| epoch.index..epoch.index + 1)
        .collect()
}

/// The epochs of an archive.
pub(crate) trait EpochSource: Send + Sync {
    /// Returns the epochs that the store has sealed and that are wholly in the archive. They may grow.
    fn get_epochs(&self) -> RangeSet<u64>;

    /// Returns whether `get_epochs` is final.
    fn is_indexed(&self) -> bool;

    /// Returns the unverified body at `height`.
    fn read_body(&self, height: u64) -> io::Result<Buffer>;
}

impl EpochSource for Archive {
    fn get_epochs(&self) -> RangeSet<u64> {
        self.epochs.clone()
    }

    fn is_indexed(&self) -> bool {
        true
    }

    fn read_body(&self, height: u64) -> io::Result<Buffer> {
        self.files.read_unchecked_body(height, &self.signing_pool).map_err(io::Error::other)
    }
}

impl fmt::Debug for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Archive").field("epochs", &self.epochs).finish_non_exhaustive()
    }
}
