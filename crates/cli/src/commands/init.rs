//! `cistern init-network`.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use cistern_ledger::{
    CertificateSchedule, CodingParameters, GenesisFile, ManifestKeys, ManifestsTable, ValidatorKey,
};
use rand::TryRng;
use rand::rngs::SysRng;

use super::write_output;
use crate::UsageError;
use crate::paths::create_path_parser;
use crate::units::Size;

const PUBLIC_FILE_MODE: u32 = 0o644;
const SECRET_FILE_MODE: u32 = 0o600;

#[derive(Debug, clap::Args)]
pub(crate) struct InitOptions {
    /// Where to write genesis.toml, validator-N.key and manifest-N.key; created if missing. No file is overwritten
    #[arg(value_name = "DIRECTORY", value_parser = create_path_parser())]
    output_directory: PathBuf,

    /// The network's name
    #[arg(long, value_name = "NAME")]
    network: String,

    /// The block format: `standard`, `reference` (its validators never change) or `rotating`
    #[arg(long, value_name = "NAME", default_value = cistern_ledger::standard::LEDGER_NAME)]
    ledger: String,

    /// The number of validators. A certificate needs over two thirds of them
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    validator_count: u16,

    /// The most validators that a handover of the standard ledger may name [default: 255, or --validator-count if it is more]
    #[arg(long, value_name = "COUNT")]
    max_validator_count: Option<u16>,

    /// Let the standard ledger replace up to a sixth of its validators without a handover, whose certificate every node keeps. Off by
    /// default, since half of the keys can then forge a chain instead of two thirds. Use it only if frequent handovers exceed the
    /// storage cap (journal/cometbft.md)
    #[arg(long)]
    allow_key_replacements: bool,

    /// The number of manifest keys. A manifest needs a majority of them; with 0, only validators can sign one
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(..=ManifestKeys::MAX_KEY_COUNT as i64))]
    manifest_key_count: u16,

    /// The least time between two blocks
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 5000)]
    block_interval_ms: u64,

    /// Each height that is a multiple of this has a certificate
    #[arg(long, value_name = "BLOCKS", default_value_t = 1)]
    certificate_interval: u64,

    /// The largest block body
    #[arg(long, value_name = "SIZE", default_value = "2MB")]
    max_block_bytes: Size,

    /// The body bytes at which an epoch is sealed [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    epoch_bytes: Option<Size>,

    /// The symbols of an epoch. More leave more of the 1.5% storage cap for headers, and need nodes in proportion
    #[arg(long, value_name = "COUNT", default_value_t = CodingParameters::default().symbol_count)]
    symbol_count: u16,
}

#[derive(Debug, clap::Args)]
pub(crate) struct KeyOptions {
    /// Where to write the secret key. It is never overwritten
    #[arg(value_name = "FILE", value_parser = create_path_parser())]
    path: PathBuf,
}

/// A file to create: its path, permission bits and text.
struct NewFile {
    path: PathBuf,
    mode: u32,
    text: String,
}

impl NewFile {
    fn from_key(path: PathBuf, key: &ValidatorKey) -> Self {
        Self { path, mode: SECRET_FILE_MODE, text: format!("{}\n", hex::encode(key.get_secret())) }
    }
}

pub(crate) fn write_key_file(KeyOptions { path }: &KeyOptions) -> Result<()> {
    let key = generate_key()?;
    write_new_file(&NewFile::from_key(path.clone(), &key))
        .and_then(|()| sync_directory(&path.with_file_name(".")))
        .with_context(|| format!("cannot create {}", path.display()))?;
    write_output(format!("{}\n", hex::encode(key.get_public_key())).as_bytes())
}

pub(crate) fn init_network(options: &InitOptions) -> Result<()> {
    let generate_keys = |count: u16| (0..count).map(|_| generate_key()).collect::<Result<Vec<_>>>();
    let keys = generate_keys(options.validator_count)?;
    let mut manifest_keys = generate_keys(options.manifest_key_count)?;
    let mut genesis_file =
        create_genesis_file(options, &keys).map_err(|error| UsageError(error.to_string()))?;
    if !manifest_keys.is_empty() {
        if let Err(error) = cistern_code::check_manifest_size(&genesis_file.build_genesis()?) {
            tracing::warn!("the network gets no manifest keys, so each join downloads all history: {error}");
            manifest_keys.clear();
        } else {
            let keys = manifest_keys.iter().map(|key| hex::encode(key.get_public_key())).collect();
            genesis_file.manifests = Some(ManifestsTable { keys, threshold: None }.try_into()?);
        }
    }
    let (directory, mut files) = (&options.output_directory, Vec::new());
    for (role, keys) in [("validator", &keys), ("manifest", &manifest_keys)] {
        let create_file =
            |(index, key)| NewFile::from_key(directory.join(format!("{role}-{index}.key")), key);
        files.extend(keys.iter().enumerate().map(create_file));
    }
    // The genesis file is last, so that it never exists without its keys.
    files.push(NewFile {
        path: directory.join("genesis.toml"),
        mode: PUBLIC_FILE_MODE,
        text: genesis_file.to_toml(),
    });
    if let Some(file) = files.iter().rfind(|file| file.path.symlink_metadata().is_ok()) {
        bail!("{} already exists, and is never overwritten; name another directory", file.path.display());
    }
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    for file in &files {
        write_new_file(file).with_context(|| format!("cannot write {}", file.path.display()))?;
    }
    sync_directory(directory).with_context(|| format!("cannot sync {}", directory.display()))?;
    let listing: String = files.iter().map(|file| format!("{}\n", file.path.display())).collect();
    write_output(listing.as_bytes())
}

fn generate_key() -> Result<ValidatorKey> {
    let mut secret = [0; 32];
    SysRng.try_fill_bytes(&mut secret).context("cannot read the system's random number generator")?;
    Ok(ValidatorKey::from_secret(&secret))
}

fn create_genesis_file(options: &InitOptions, keys: &[ValidatorKey]) -> Result<GenesisFile> {
    let defaults = CodingParameters::with_symbol_count(options.symbol_count);
    let max_block_bytes = options.max_block_bytes.byte_count;
    let file = GenesisFile {
        ledger: options.ledger.clone(),
        network: options.network.clone(),
        block_interval_ms: options.block_interval_ms,
        max_block_bytes: u32::try_from(max_block_bytes).with_context(|| {
            format!("--max-block-bytes is {max_block_bytes}; expected at most {}", u32::MAX)
        })?,
        validators: keys.iter().map(|key| hex::encode(key.get_public_key())).collect(),
        coding: CodingParameters {
            epoch_bytes: options.epoch_bytes.map_or(defaults.epoch_bytes, |size| size.byte_count),
            ..defaults
        },
        max_validator_count: options.max_validator_count,
        allow_key_replacements: options.allow_key_replacements,
        pin: None,
        trusting_period_s: None,
        certificates: Some(CertificateSchedule::from_interval(options.certificate_interval)?),
        manifests: None,
    };
    let genesis = file.build_genesis()?;
    cistern_code::validate_coding(&genesis)?;
    cistern_code::check_storage_cap(&genesis, max_block_bytes)?;
    if let Err(error) = cistern_code::check_storage_cap(&genesis, cistern_code::MIN_MEAN_BLOCK_BYTES) {
        tracing::warn!("{error}");
    }
    Ok(file)
}

fn write_new_file(file: &NewFile) -> io::Result<()> {
    let mut output = OpenOptions::new().write(true).create_new(true).mode(file.mode).open(&file.path)?;
    output.write_all(file.text.as_bytes())?;
    output.sync_all()
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
