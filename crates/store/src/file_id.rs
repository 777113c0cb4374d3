//! The names of the files in a data directory.
//!
//! ```text
//! format                     the genesis to which the directory belongs      record
//! identity.key               the node's secret key                           record
//! superblock, .1, .2         the node's state, and what it must hold         record
//! <n>.sectors                copies of the sectors that writes may destroy   frames
//! blobs/<name>               the node's own state, such as the address book  record
//! headers/<pack>.pack        closed header segments                          frame log
//! headers/epochs             epoch summaries                                 frame log
//! headers/tip                the open header segment                         record
//! headers/<n>.certificates   the optional certificates of interval n         record
//! headers/certificate-summaries   a cache of what those files hold           record
//! headers/<n>.partial        the restored start of damaged segment n         record
//! raw/<epoch>.log            raw bodies                                      frame log
//! raw/<epoch>.complete       the log holds the whole epoch durably           empty
//! slices/<epoch>.slice       droplets                                        slice file
//! slices/<epoch>.repair      repair droplets                                 slice file
//! slices/<epoch>.manifest    the certified manifest                          record
//! slices/<epoch>.draft       a manifest that collects signatures             record
//! slices/<epoch>.hashes      a manifest for the manifest keys                record
//! slices/<n>.statements      a page of the manifest keys' statements         record
//! ```
//!
//! After a media error a file has further generations, `<name>.1` and so on: the continuations of a frame log,
//! or the unreadable predecessors of a record. The generations of a draft are further drafts of its epoch.

/// The suffix of a file that is not yet renamed to its final name.
pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
pub(crate) const SUBDIRECTORIES: [&str; 4] = ["blobs", "headers", "raw", "slices"];

/// The discriminants are part of the format. Only the migration uses `State`, `StateReserve`, `HoldingsCopy` and
/// `RollbackMarker`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileKind {
    Format = 0,
    Identity = 1,
    State = 2,
    Blob = 3,
    HeaderPack = 4,
    EpochLog = 5,
    HeaderTip = 6,
    RawLog = 7,
    RawMarker = 8,
    Slice = 9,
    Manifest = 10,
    ManifestDraft = 11,
    Repair = 12,
    Certificates = 13,
    CertificateSummaries = 14,
    PartialSegment = 15,
    HoldingsCopy = 16,
    StateReserve = 17,
    RollbackMarker = 18,
    Superblock = 19,
    KeyManifest = 20,
    Statements = 21,
    SectorBackup = 22,
}

impl FileKind {
    pub const ALL: [Self; 23] = [
        Self::Format,
        Self::Identity,
        Self::State,
        Self::Blob,
        Self::HeaderPack,
        Self::EpochLog,
        Self::HeaderTip,
        Self::RawLog,
        Self::RawMarker,
        Self::Slice,
        Self::Manifest,
        Self::ManifestDraft,
        Self::Repair,
        Self::Certificates,
        Self::CertificateSummaries,
        Self::PartialSegment,
        Self::HoldingsCopy,
        Self::StateReserve,
        Self::RollbackMarker,
        Self::Superblock,
        Self::KeyManifest,
        Self::Statements,
        Self::SectorBackup,
    ];

    /// The records that identify a directory. Every release accepts any of them in place of a lost `format`, so
    /// each carries the version of the directory.
    pub const IDENTIFYING: [Self; 5] =
        [Self::Format, Self::Identity, Self::Superblock, Self::State, Self::HeaderTip];

    /// Returns the subdirectory, and the file name or, after a dot, the extension of numbered files.
    fn get_location(self) -> (&'static str, &'static str) {
        match self {
            Self::Format => ("", "format"),
            Self::Identity => ("", "identity.key"),
            Self::Superblock => ("", "superblock"),
            Self::State => ("", "state"),
            Self::SectorBackup => ("", ".sectors"),
            Self::Blob => ("blobs", ""),
            Self::HeaderPack => ("headers", ".pack"),
            Self::EpochLog => ("headers", "epochs"),
            Self::HeaderTip => ("headers", "tip"),
            Self::RawLog => ("raw", ".log"),
            Self::RawMarker => ("raw", ".complete"),
            Self::Slice => ("slices", ".slice"),
            Self::Manifest => ("slices", ".manifest"),
            Self::ManifestDraft => ("slices", ".draft"),
            Self::KeyManifest => ("slices", ".hashes"),
            Self::Statements => ("slices", ".statements"),
            Self::Repair => ("slices", ".repair"),
            Self::Certificates => ("headers", ".certificates"),
            Self::CertificateSummaries => ("headers", "certificate-summaries"),
            Self::PartialSegment => ("headers", ".partial"),
            Self::HoldingsCopy => ("", "holdings"),
            Self::StateReserve => ("", "state.reserve"),
            Self::RollbackMarker => ("blobs", "no-rollback.tmp"),
        }
    }

    pub fn get_subdirectory(self) -> &'static str {
        self.get_location().0
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct FileId {
    pub kind: FileKind,
    /// 0 for a kind with a single file.
    pub index: u64,
    pub generation: u32,
    /// The name of generation 0.
    pub name: String,
}

impl FileId {
    pub fn new(kind: FileKind, index: u64) -> Self {
        let name = match kind.get_location().1 {
            extension if extension.starts_with('.') => format!("{index:010}{extension}"),
            name => name.to_owned(),
        };
        Self { kind, index, generation: 0, name }
    }

    pub fn with_generation(&self, generation: u32) -> Self {
        Self { generation, ..self.clone() }
    }

    pub fn get_file_name(&self) -> String {
        if self.generation == 0 { self.name.clone() } else { format!("{}.{}", self.name, self.generation) }
    }

    /// Returns `None` if `name` is not a valid blob name.
    pub fn from_blob_name(name: &str) -> Option<Self> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        (!name.is_empty() && name.bytes().all(is_allowed)).then(|| Self {
            kind: FileKind::Blob,
            index: crc_fast::crc64_nvme(name.as_bytes()),
            generation: 0,
            name: name.to_owned(),
        })
    }

    /// Returns `None` for a file that the store did not name.
    pub fn parse(subdirectory: &str, name: &str) -> Option<Self> {
        if let Some((base_name, suffix)) = name.rsplit_once('.')
            && let Ok(generation) = suffix.parse::<u16>()
        {
            let id = Self::parse(subdirectory, base_name)?.with_generation(generation.into());
            return (id.get_file_name() == name).then_some(id);
        }
        if subdirectory == FileKind::Blob.get_subdirectory() {
            let marker_id = Self::from(FileKind::RollbackMarker);
            return if name == marker_id.name { Some(marker_id) } else { Self::from_blob_name(name) };
        }
        let index = name.split_once('.').and_then(|(stem, _)| stem.parse().ok()).unwrap_or(0);
        let kinds = FileKind::ALL.into_iter().filter(|kind| kind.get_subdirectory() == subdirectory);
        kinds.map(|kind| Self::new(kind, index)).find(|id| id.name == name && index < u64::MAX)
    }
}

impl From<FileKind> for FileId {
    fn from(kind: FileKind) -> Self {
        Self::new(kind, 0)
    }
}
