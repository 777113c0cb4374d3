//! The calls of [`Store`] for the statements of manifest keys.
//!
//! ```text
//! slices/<n>.statements   record: each key's newest statement of page n / 8 of topic n % 8; from n % 8 = 4 on,
//!                         the superseded statements of file n - 4, which earlier releases must not read
//! blobs/disabled-keys     | the keys that have signed a false manifest, each with its refutation |
//! ```
//!
//! Crash behavior: each file is replaced atomically. A damaged page counts as empty, so the node fetches it again.

use std::collections::BTreeMap;
use std::sync::Arc;

use cistern_code::statement::{
    Digest, PageId, PageStorage, PublicKey, Refutation, Statement, StatementIndex, Topic, VerifiedStatement,
    is_superseded,
};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::{Store, read_blob_value};
use crate::directory::Directory;
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format;

const DISABLED_KEYS_BLOB: &str = "disabled-keys";
/// Leaves file indices for further topics.
const FILES_PER_PAGE_NUMBER: u64 = 8;
const SUPERSEDED_FILE_OFFSET: u64 = 4;

#[derive(Default)]
pub(super) struct Statements {
    /// Never locked during I/O.
    index: RwLock<Arc<StatementIndex>>,
    /// Its lock serializes the changes of `index`. It has keys that the genesis file no longer lists.
    disabled_keys: Mutex<BTreeMap<PublicKey, Refutation>>,
}

struct PageFiles<'a>(&'a Directory);

fn get_file_id(page: PageId, offset: u64) -> FileId {
    FileId::new(
        FileKind::Statements,
        u64::from(page.number) * FILES_PER_PAGE_NUMBER + page.topic as u64 + offset,
    )
}

impl PageFiles<'_> {
    /// A damaged file counts as empty.
    fn read_file(&self, id: &FileId) -> Result<Vec<Statement>> {
        let statements = catch_damage(self.0.read_record(id))?;
        Ok(statements.inspect_err(|damage| tracing::warn!("{damage}")).unwrap_or(None).unwrap_or_default())
    }

    /// Returns the superseded statements of `page`, followed by `newest`.
    fn prepend_superseded(&self, page: PageId, newest: Vec<Statement>) -> Result<Vec<Statement>> {
        let mut statements = self.read_file(&get_file_id(page, SUPERSEDED_FILE_OFFSET))?;
        // A crash between the two writes leaves a statement in both files.
        statements.retain(|held| !newest.contains(held) && newest.iter().any(|other| other.key == held.key));
        statements.extend(newest);
        Ok(statements)
    }
}

impl PageStorage for PageFiles<'_> {
    type Error = StoreError;

    fn list_pages(&self) -> Vec<PageId> {
        let parse_index = |index: u64| {
            let topic = *Topic::ALL.get((index % FILES_PER_PAGE_NUMBER) as usize)?;
            Some(PageId { topic, number: (index / FILES_PER_PAGE_NUMBER).try_into().ok()? })
        };
        self.0.list_indices(FileKind::Statements).into_iter().filter_map(parse_index).collect()
    }

    fn read_page(&self, page: PageId) -> Result<Vec<Statement>> {
        self.prepend_superseded(page, self.read_file(&get_file_id(page, 0))?)
    }

    fn write_page(&mut self, page: PageId, statements: &[Statement]) -> Result<()> {
        let [superseded, newest] = [true, false].map(|is_selected| {
            let positions =
                (0..statements.len()).filter(|&position| is_superseded(statements, position) == is_selected);
            Vec::from_iter(positions.map(|position| statements[position].clone()))
        });
        let superseded_id = get_file_id(page, SUPERSEDED_FILE_OFFSET);
        if superseded != self.read_file(&superseded_id)? {
            self.0.write_record(&superseded_id, &superseded)?;
        }
        self.0.write_record(&get_file_id(page, 0), &newest)
    }
}

impl Store {
    pub(super) fn load_statements(&self) -> Result<()> {
        *self.statements.disabled_keys.lock() = read_blob_value(&self.directory, DISABLED_KEYS_BLOB)?;
        self.reload_statement_index()
    }

    fn reload_statement_index(&self) -> Result<()> {
        let disabled_keys = self.statements.disabled_keys.lock();
        let index = StatementIndex::load(&self.genesis, disabled_keys.clone(), &PageFiles(&self.directory))?;
        *self.statements.index.write() = Arc::new(index);
        Ok(())
    }

    /// Returns what the manifest keys have signed.
    pub fn get_statement_index(&self) -> Arc<StatementIndex> {
        self.statements.index.read().clone()
    }

    /// Like [`StatementIndex::insert`], and durable.
    pub fn write_statement(&self, statement: &VerifiedStatement) -> Result<bool> {
        let guard = self.statements.disabled_keys.lock();
        let (page, mut pages) = (statement.get_statement().page, PageFiles(&self.directory));
        let mut index = StatementIndex::clone(&self.get_statement_index());
        let previous_entries = index.find_attested(&pages.read_page(page)?);
        if !index.insert(statement, &mut pages)? {
            return Ok(false);
        }
        let new_epochs = (index.find_attested(&pages.read_page(page)?).into_iter())
            .filter(|(epoch, digest)| {
                page.topic == Topic::Manifest && previous_entries.get(epoch) != Some(digest)
            })
            .map(|(epoch, _)| epoch..epoch + 1)
            .collect();
        *self.statements.index.write() = Arc::new(index);
        drop(guard);
        self.verify_key_manifests(&new_epochs);
        Ok(true)
    }

    /// Returns the statements of `page`. Those of a file that is damaged or gone leave the index.
    pub fn read_statements(&self, page: PageId) -> Result<Vec<Statement>> {
        let index = self.get_statement_index();
        let result = self.directory.read_record(&get_file_id(page, 0));
        let is_indexed = (index.iter_keys().filter_map(|key| index.get_signed(key, page.topic)))
            .any(|signed| signed.indices.overlaps(&page.get_indices()));
        if is_indexed && matches!(result, Ok(None) | Err(StoreError::Damaged(_))) {
            self.reload_statement_index()?;
        }
        PageFiles(&self.directory).prepend_superseded(page, result?.unwrap_or_default())
    }

    pub(crate) fn list_statement_pages(&self) -> Vec<PageId> {
        PageFiles(&self.directory).list_pages()
    }

    /// Returns the attested entries of `page`, by index.
    pub fn read_attested_page(&self, page: PageId) -> Result<BTreeMap<u64, Digest>> {
        let statements = self.read_statements(page)?;
        Ok(self.get_statement_index().find_attested(&statements))
    }

    /// Returns the digest that a threshold of enabled keys has signed for `index`.
    pub fn read_attested_digest(&self, topic: Topic, index: u64) -> Result<Option<Digest>> {
        Ok(self.read_attestation(topic, index)?.map(|(digest, _)| digest))
    }

    pub(super) fn read_attestation(
        &self,
        topic: Topic,
        index: u64,
    ) -> Result<Option<(Digest, Vec<PublicKey>)>> {
        let statements = self.read_statements(PageId::from_index(topic, index))?;
        Ok(self.get_statement_index().find_attestation(&statements, index))
    }

    /// See [`StatementIndex::prepare_statements`].
    pub fn prepare_statements(
        &self,
        signer: (PublicKey, Topic),
        entries: &BTreeMap<u64, Digest>,
        retracted_indices: &RangeSet<u64>,
    ) -> Result<Vec<Statement>> {
        self.get_statement_index().prepare_statements(
            signer,
            entries,
            retracted_indices,
            &PageFiles(&self.directory),
        )
    }

    /// Stops counting the statements of `keys`, also if the record of that cannot be written.
    pub(super) fn disable_keys(&self, keys: &[PublicKey], refutation: Refutation) -> Result<()> {
        let mut disabled_keys = self.statements.disabled_keys.lock();
        keys.iter().for_each(|&key| _ = disabled_keys.entry(key).or_insert(refutation));
        let result = self.write_blob(DISABLED_KEYS_BLOB, &format::encode_value(&*disabled_keys));
        drop(disabled_keys);
        self.reload_statement_index().and(result)
    }
}
