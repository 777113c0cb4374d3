//! `cistern sign-manifests`.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use cistern_code::BufferPool;
use cistern_ledger::{Genesis, RecordParser, ValidatorKey};
use cistern_node::internal::{EpochCollector, RawEpoch};
use cistern_node::manifests::{ManifestProgress, ManifestSubmission};
use serde::Deserialize;

use crate::client::ClientOptions;
use crate::genesis::read_genesis;
use crate::keys::read_secret_key;
use crate::options::is_standard_stream;
use crate::paths::create_path_parser;

const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug, clap::Args)]
pub(crate) struct SignOptions {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    genesis: PathBuf,

    /// A validator's secret key, as `init-network` writes it. Repeat it to sign for several validators
    #[arg(long = "key", value_name = "FILE", required = true, value_parser = create_path_parser())]
    keys: Vec<PathBuf>,

    /// Skip the epochs before this one. Epochs that have a manifest are always skipped
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from_epoch: u64,

    /// Sign the epochs that end before this height as a validator of this height, because their own validators
    /// have retired. All signers must give the same value
    #[arg(long, value_name = "HEIGHT", default_value_t = 0, hide_default_value = true)]
    validator_height: u64,

    /// Keep signing the node's epochs as they are sealed
    #[arg(long, conflicts_with = "inputs")]
    follow: bool,

    #[command(flatten)]
    client: ClientOptions,

    /// Block streams in chain order, or `-` for standard input [default: the node's blocks]
    #[arg(value_name = "FILE")]
    inputs: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct SubmitReply {
    certified: bool,
}

struct Signer<'a> {
    options: &'a SignOptions,
    genesis: Genesis,
    keys: Vec<ValidatorKey>,
    progress: ManifestProgress,
    collector: EpochCollector,
    pool: BufferPool,
    signed_count: u64,
}

pub(crate) fn sign_manifests(options: &SignOptions) -> Result<()> {
    let genesis = read_genesis(&options.genesis)?;
    let keys = options
        .keys
        .iter()
        .map(|path| Ok(ValidatorKey::from_secret(&read_secret_key(path, "validator")?)))
        .collect::<Result<_>>()?;
    let progress: ManifestProgress =
        serde_json::from_slice(&options.client.fetch(&format!("/v1/manifests?from={}", options.from_epoch))?)
            .context("the response is not that of a Cistern node")?;
    let collector = EpochCollector::new(&genesis, progress.previous_epoch.as_ref())?;
    let first_height = collector.get_next_height();
    let node_query = match progress.sealed_height {
        _ if !options.inputs.is_empty() => None,
        _ if options.follow => Some("follow=true".to_owned()),
        sealed_height => {
            sealed_height.filter(|&height| height >= first_height).map(|height| format!("until={height}"))
        }
    };
    let mut signer =
        Signer { options, genesis, keys, progress, collector, pool: BufferPool::new(), signed_count: 0 };
    if let Some(query) = node_query {
        let stream = options.client.open_stream(&format!("/v1/blocks?from={first_height}&{query}"))?;
        signer.sign_stream(stream).context("the node's block stream")?;
        if options.follow {
            bail!("the node's block stream has ended");
        }
    }
    for path in &options.inputs {
        let result = match is_standard_stream(path) {
            true => signer.sign_stream(io::stdin().lock()),
            false => File::open(path).map_err(Into::into).and_then(|file| signer.sign_stream(file)),
        };
        result.with_context(|| path.display().to_string())?;
    }
    while let Some(epoch) = signer.collector.pop_epoch() {
        signer.sign_with_context(epoch)?;
    }
    tracing::info!("signed {} epochs", signer.signed_count);
    Ok(())
}

impl Signer<'_> {
    fn sign_stream(&mut self, mut stream: impl Read) -> Result<()> {
        let mut parser = RecordParser::new(self.genesis.ledger.clone());
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        while let byte_count @ 1.. = stream.read(&mut buffer)? {
            parser.push_bytes(&buffer[..byte_count]);
            while let Some(record) = parser.pop_record()? {
                // A node returns only final blocks, but a file can end with abandoned ones.
                if self.options.inputs.is_empty() {
                    self.collector
                        .push_record(record)?
                        .map_or(Ok(()), |epoch| self.sign_with_context(epoch))?;
                    continue;
                }
                self.collector.append_record(record)?;
                while let Some(epoch) = self.collector.pop_final_epoch() {
                    self.sign_with_context(epoch)?;
                }
            }
        }
        Ok(parser.finish()?)
    }

    /// Like [`sign_epoch`](Self::sign_epoch), with an error that names the epoch.
    fn sign_with_context(&mut self, epoch: RawEpoch) -> Result<()> {
        let index = epoch.get_summary().index;
        self.sign_epoch(epoch).with_context(|| format!("cannot sign epoch {index}"))
    }

    fn sign_epoch(&mut self, epoch: RawEpoch) -> Result<()> {
        let (summary, options) = (epoch.get_summary(), self.options);
        let is_certified =
            self.progress.certified_epochs.iter().any(|&(start, end)| (start..end).contains(&summary.index));
        if is_certified || summary.index < options.from_epoch {
            return Ok(());
        }
        let start_time = Instant::now();
        let slice_hashes = epoch.compute_slice_hashes(&self.genesis, &self.pool)?;
        let submission = ManifestSubmission::sign(
            &self.genesis,
            &summary,
            slice_hashes,
            options.validator_height,
            &self.keys,
        );
        let reply: SubmitReply = options.client.post_json("/v1/manifests", &submission)?;
        self.signed_count += 1;
        let state = if reply.certified { "it has a quorum" } else { "it needs more signatures" };
        tracing::info!("signed epoch {} in {:.1?}; {state}", summary.index, start_time.elapsed());
        Ok(())
    }
}
