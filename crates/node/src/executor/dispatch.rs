//! Routes each job to its worker and reports its outcome.

use std::ops::Range;
use std::sync::Arc;

use cistern_code::{Buffer, DropletId, SliceId, SolveResult, VerifiedDroplet};
use cistern_protocol::{
    BlockOrigin, ConnectionId, Job, JobError, LocalError, Outcome, Refusal, Request, StreamId,
};

use super::block_error::BlockError;
use super::chain;
use super::context::COVERAGE_ALARM_BLOB;
use super::context::{Context, HostError};
use super::decoding::{DecodedSymbols, DecoderTable, EpochDecoder};
use super::delivery::BodySource;
use super::reads::SymbolCache;
use super::{Executor, pieces, serve, slices};
use crate::seeds::ADDRESS_BOOK_BLOB;
use crate::worker::Worker;

impl Executor {
    /// Queues `job`. Its outcome arrives as a [`Report`](super::Report).
    pub fn run_job(&self, job: Job) {
        match job {
            Job::AppendHeaders { source, first_height, payload } => {
                self.spawn_job(&self.chain_worker, move |context| {
                    let result =
                        finish_peer_job(context, chain::append_headers(context, first_height, &payload));
                    Outcome::HeadersAppended { source, result }
                })
            }
            Job::CompareTip { source, tip } => self.spawn_job(&self.serve_worker, move |context| {
                let held_id = context.finish_job(context.store.read_block_id(tip.height)).unwrap_or(None);
                Outcome::TipCompared { source, tip, is_different: held_id.is_some_and(|id| id != tip.id) }
            }),
            Job::LoadBodyLengths(heights) => self.spawn_job(&self.chain_worker, move |context| {
                let result = context.finish_job(chain::load_body_lengths(context, heights.clone()));
                Outcome::BodyLengthsLoaded { first_height: heights.start, result }
            }),
            Job::StoreBodies { source, heights, payload, is_buffered } => {
                self.spawn_job(&self.chain_worker, move |context| {
                    let result = finish_peer_job(
                        context,
                        chain::store_bodies(context, heights.clone(), payload, is_buffered),
                    );
                    Outcome::BodiesStored { source, heights, result }
                })
            }
            Job::VerifyBody { source, height, payload } => {
                self.spawn_job(&self.chain_worker, move |context| {
                    let result = finish_peer_job(context, chain::verify_body(context, height, payload));
                    Outcome::BodiesStored { source, heights: height..height + 1, result }
                })
            }
            Job::StorePiece { source, height, index, payload, is_buffered } => {
                self.store_piece(source, height, index, payload, is_buffered)
            }
            Job::DiscardBufferedBodies(heights) => {
                self.context.spawn_task(&self.chain_worker, move |context| {
                    context.read_buffer.discard_bodies(&heights);
                    context.publish_changes();
                })
            }
            Job::DiscardPieces(height) => self
                .context
                .spawn_task(&self.chain_worker, move |context| context.pieces.discard_pieces(height)),
            Job::OpenDecoder { epoch, slice } => self.open_decoder(epoch, slice, false),
            Job::OpenDiskDecoder { epoch, slice } => self.open_decoder(epoch, slice, true),
            Job::Decode { epoch, droplet, source, payload } => {
                self.spawn_decoder_job(epoch, move |context, decoders| {
                    let events = decoders
                        .get_mut(&epoch)
                        .map(|decoder| decoder.add_droplet(droplet, source.0, &payload));
                    report_decoder_failure(context, decoders, epoch);
                    Outcome::Decoded { epoch, droplet, source, events: events.unwrap_or_default() }
                })
            }
            Job::DecodeProven { epoch, droplet, source, payload } => {
                self.spawn_decoder_job(epoch, move |context, decoders| {
                    let result = decoders.get_mut(&epoch).map_or(Ok(Vec::new()), |decoder| {
                        let payload =
                            decoder.proofs.verify_response(context, (epoch, droplet), source, &payload)?;
                        Ok(decoder.add_droplet(droplet, source.0, payload))
                    });
                    report_decoder_failure(context, decoders, epoch);
                    Outcome::ProvenDecoded { epoch, droplet, source, result }
                })
            }
            Job::AddRawSymbols(epoch) => self.spawn_decoder_job(epoch, move |context, decoders| {
                let mut events = Vec::new();
                if let Some(decoder) = decoders.get_mut(&epoch) {
                    // Droplets replace a body that is damaged, or was pruned meanwhile.
                    _ = context.finish_job(decoder.add_raw_symbols(context, epoch, &mut events));
                }
                report_decoder_failure(context, decoders, epoch);
                Outcome::RawSymbolsAdded { epoch, events }
            }),
            Job::Solve { epoch, offers } => self.spawn_decoder_job(epoch, move |context, decoders| {
                let result = decoders.get_mut(&epoch).map(|decoder| decoder.solve(context, &offers));
                let result = result.unwrap_or_else(|| Ok(SolveResult::default()));
                Outcome::Solved { epoch, result: context.finish_job(result) }
            }),
            Job::CloseDecoder(epoch) => self.spawn_decoder_job(epoch, move |_, decoders| {
                decoders.remove(&epoch);
                Outcome::DecoderClosed(epoch)
            }),
            Job::StoreSlice { epoch, slice, origin } => self.store_slice(epoch, slice, origin),
            Job::StoreRepairDroplets { epoch, droplets, uses_cache } => {
                self.store_repair_droplets(epoch, droplets, uses_cache)
            }
            Job::Deliver { stream, heights, origin, certified_heights } => {
                self.deliver_blocks(stream, heights, origin, certified_heights)
            }
            Job::ResumeScan => {
                self.streams.lock().get(&StreamId::OUTPUT).into_iter().for_each(|stream| stream.resume_scan())
            }
            Job::Read(job) => self.spawn_cache_task(move |context, cache| {
                if let Some(outcome) = cache.run_job(context, job) {
                    context.report_outcome(Outcome::Read(outcome));
                }
            }),
            Job::LoadSymbolSize(epoch) => self.spawn_job(&self.slice_worker, move |context| {
                let result = context.load_layout(epoch).map(|layout| layout.get_symbol_bytes() as u64);
                Outcome::SymbolSizeLoaded { epoch, result: context.finish_job(result) }
            }),
            Job::CheckSamples { epoch, origin: BlockOrigin::Decoder(_), samples } => {
                self.spawn_symbol_job(epoch, move |context, symbols| {
                    let result = symbols.and_then(|symbols| symbols.check_samples(context, &samples));
                    Outcome::SamplesChecked { epoch, result: context.finish_job(result) }
                })
            }
            Job::CheckSamples { epoch, samples, .. } => self.spawn_job(&self.slice_worker, move |context| {
                let result = context.finish_job(slices::check_samples(context, epoch, &samples));
                Outcome::SamplesChecked { epoch, result }
            }),
            Job::MarkSaved(epochs) => self.context.spawn_task(&self.state_worker, move |context| {
                context.finish_background_task(
                    "marking epochs as saved",
                    context.store.mark_epochs_saved(epochs),
                );
            }),
            Job::Discard(epoch) => self.spawn_job(&self.slice_worker, move |context| Outcome::Pruned {
                epoch,
                result: context.finish_job(context.store.discard_epoch(epoch)),
            }),
            Job::Prune(proof) => self.spawn_job(&self.slice_worker, move |context| Outcome::Pruned {
                epoch: proof.get_epoch(),
                result: context.finish_job(slices::prune_epoch(context, proof)),
            }),
            Job::StoreDecodedBodies(epoch) => self.spawn_symbol_job(epoch, move |context, symbols| {
                let result = symbols.and_then(|symbols| symbols.store_missing_bodies(context));
                Outcome::DecodedBodiesStored { epoch, result: context.finish_job(result) }
            }),
            Job::Serve { connection, id, request: Request::Droplet { epoch, droplet }, .. }
                if let Some(symbol) = droplet.get_symbol() =>
            {
                self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
                    let symbol = decoders.get(&epoch).and_then(|decoder| decoder.get_symbol(symbol));
                    let result = serve::copy_symbol(context, symbol);
                    context.report_outcome(Outcome::Served { connection, id, result });
                })
            }
            Job::Serve {
                connection,
                id,
                request: Request::ProvenDroplet { epoch, droplet, is_forwarded: true },
                ..
            } => self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
                // An offered droplet is missing if it was peeled since. `Unavailable` would make this node a suspect.
                let proven = decoders.get(&epoch).and_then(|decoder| decoder.find_pooled_droplet(droplet));
                let result = proven
                    .map(|proven| proven.encode(&context.pool))
                    .ok_or(Refusal::Busy { retry_after_ms: 0 });
                context.report_outcome(Outcome::Served { connection, id, result });
            }),
            Job::Serve { connection, id, request, group, is_client_leaving } => {
                let archive = self.context.archive.as_ref();
                let result = archive.and_then(|server| server.serve_request(&self.context, group, &request));
                match result.or_else(|| {
                    serve::read_cached_response(&self.context, &request, is_client_leaving).map(Ok)
                }) {
                    Some(result) => self.context.report_outcome(Outcome::Served { connection, id, result }),
                    None => self.spawn_job(&self.serve_worker, move |context| Outcome::Served {
                        connection,
                        id,
                        result: serve::serve_request(context, request, is_client_leaving),
                    }),
                }
            }
            Job::Certificate(job) => self.run_certificate_job(job),
            Job::Drain(source, job) => self.run_drain_job(source, job),
            Job::Manifest(job) => self.run_manifest_job(job),
            Job::Key(job) => self.run_key_job(job),
            Job::SaveClockOrigin(origin_unix_ms) => {
                self.context.spawn_task(&self.state_worker, move |context| {
                    if let Err(error) = crate::clock::save_clock_origin(&context.store, origin_unix_ms) {
                        tracing::debug!("cannot save the confirmation of the clock: {error}");
                    }
                })
            }
            Job::SaveCoverageAlarm(bytes) => self.save_blob(COVERAGE_ALARM_BLOB, bytes),
            Job::SaveAddressBook(bytes) => self.context.spawn_task(&self.state_worker, move |context| {
                context.finish_background_task(
                    "saving the address book",
                    context.store.write_blob(ADDRESS_BOOK_BLOB, &bytes),
                );
            }),
        }
    }

    pub(super) fn spawn_job(&self, worker: &Worker, job: impl FnOnce(&Context) -> Outcome + Send + 'static) {
        self.context.spawn_task(worker, |context| context.report_outcome(job(context)));
    }

    fn store_piece(&self, source: ConnectionId, height: u64, index: u8, payload: Buffer, is_buffered: bool) {
        let create_outcome = move |result| Outcome::PieceStored { source, height, index, result };
        // With an idle worker, the outcomes keep the order of the jobs.
        if self.chain_worker.is_idle() && pieces::is_piece_inline(&self.context, height, index, &payload) {
            let result = pieces::store_piece(&self.context, height, index, payload, is_buffered);
            return self.context.report_outcome(create_outcome(result.map_err(JobError::from)));
        }
        self.spawn_job(&self.chain_worker, move |context| {
            create_outcome(match pieces::store_piece(context, height, index, payload, is_buffered) {
                // The store is unchanged until the last piece.
                Ok(held_pieces @ 1..) => Ok(held_pieces),
                result => finish_peer_job(context, result),
            })
        })
    }

    fn spawn_decoder_job(
        &self,
        epoch: u64,
        job: impl FnOnce(&Context, &mut DecoderTable) -> Outcome + Send + 'static,
    ) {
        let state_worker = Arc::clone(&self.state_worker);
        self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
            context.report_outcome(job(context, decoders));
            if decoders.get(&epoch).is_some_and(EpochDecoder::needs_verified_mark) {
                context.spawn_task(&state_worker, move |context| {
                    let result = context.store.mark_epochs_verified(epoch..epoch + 1);
                    context.finish_background_task("marking an epoch as verified", result);
                });
            }
        });
    }

    fn open_decoder(&self, epoch: u64, slice: Option<SliceId>, is_on_disk: bool) {
        self.spawn_decoder_job(epoch, move |context, decoders| {
            let result = EpochDecoder::open(context, epoch, slice, is_on_disk).and_then(|mut decoder| {
                match decoder.add_raw_symbols(context, epoch, &mut Vec::new()) {
                    // Droplets replace a body that was pruned meanwhile.
                    Ok(()) | Err(HostError::MissingBody { .. }) => {}
                    Err(error) => return Err(error),
                }
                Ok(decoders.entry(epoch).insert_entry(decoder).get().describe_state())
            });
            Outcome::DecoderOpened { epoch, result: context.finish_job(result) }
        });
    }

    fn store_slice(&self, epoch: u64, slice: SliceId, origin: BlockOrigin) {
        if origin == BlockOrigin::Raw {
            return self.context.spawn_task(&self.slice_worker, move |context| {
                finish_slice(context, epoch, slice, slices::encode_raw_epoch(context, epoch, slice));
            });
        }
        let slice_worker = Arc::clone(&self.slice_worker);
        self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
            let source = get_decoder(decoders, epoch).map(|decoder| decoder.take_slice(slice));
            context.spawn_task(&slice_worker, move |context| {
                finish_slice(
                    context,
                    epoch,
                    slice,
                    source.and_then(|source| source.encode_slice(slice, &context.pool)),
                );
            });
        });
    }

    fn store_repair_droplets(&self, epoch: u64, droplets: Vec<DropletId>, uses_cache: bool) {
        self.spawn_neighbor_job(epoch, droplets.clone(), uses_cache, move |context, symbols| {
            let result =
                symbols.and_then(|symbols| slices::store_repair_droplets(context, epoch, droplets, &symbols));
            Outcome::RepairDropletsStored { epoch, result: context.finish_job(result) }
        });
    }

    /// Runs `job` on the slice worker, with the symbols of `ids` from the read cache if `uses_cache`, or else from the decoder.
    pub(super) fn spawn_neighbor_job(
        &self,
        epoch: u64,
        ids: Vec<DropletId>,
        uses_cache: bool,
        job: impl FnOnce(&Context, Result<DecodedSymbols, HostError>) -> Outcome + Send + 'static,
    ) {
        if !uses_cache {
            return self.spawn_symbol_job(epoch, job);
        }
        let slice_worker = Arc::clone(&self.slice_worker);
        self.spawn_cache_task(move |context, cache| {
            let symbols = cache.share_neighbors(epoch, &ids);
            context.spawn_task(&slice_worker, move |context| context.report_outcome(job(context, symbols)));
        });
    }

    /// Runs `job` on the slice worker, with the symbols that the decoder of `epoch` has now.
    pub(super) fn spawn_symbol_job(
        &self,
        epoch: u64,
        job: impl FnOnce(&Context, Result<DecodedSymbols, HostError>) -> Outcome + Send + 'static,
    ) {
        let slice_worker = Arc::clone(&self.slice_worker);
        self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
            let symbols = get_decoder(decoders, epoch).map(|decoder| decoder.share_all_symbols());
            context.spawn_task(&slice_worker, move |context| context.report_outcome(job(context, symbols)));
        });
    }

    fn deliver_blocks(
        &self,
        id: StreamId,
        heights: Range<u64>,
        origin: BlockOrigin,
        certified_heights: Vec<u64>,
    ) {
        let next_height = heights.start;
        let create_failure =
            move |cause| Outcome::Delivered { stream: id, next_height, result: Err(LocalError(cause)) };
        let Some(stream) = self.streams.lock().get(&id).cloned() else {
            return self.context.report_outcome(create_failure(format!("stream {} is not open", id.0)));
        };
        let deliver = move |context: &Arc<Context>, heights, symbols: Result<_, HostError>| match symbols {
            Ok(symbols) => stream.deliver_blocks(context, heights, symbols, certified_heights),
            Err(error) => context.report_outcome(create_failure(error.to_string())),
        };
        match origin {
            BlockOrigin::Raw => deliver(&self.context, heights, Ok(BodySource::Store)),
            BlockOrigin::Decoder(epoch) => {
                self.decode_workers.spawn_task(&self.context, epoch, move |context, decoders| {
                    let symbols = get_decoder(decoders, epoch).map(|decoder| decoder.share_bodies(&heights));
                    deliver(context, heights, symbols.map(BodySource::Symbols));
                })
            }
            BlockOrigin::Cache(epoch) => self.spawn_cache_task(move |context, cache| {
                let symbols = cache.share_bodies(epoch, heights.clone());
                deliver(context, heights, symbols.map(BodySource::Symbols));
            }),
        }
    }

    fn spawn_cache_task(&self, task: impl FnOnce(&Arc<Context>, &mut SymbolCache) + Send + 'static) {
        let cache = Arc::clone(&self.symbol_cache);
        self.context.spawn_task(&self.read_worker, move |context| task(context, &mut cache.lock()));
    }
}

fn get_decoder(decoders: &mut DecoderTable, epoch: u64) -> Result<&mut EpochDecoder, HostError> {
    decoders.get_mut(&epoch).ok_or(HostError::MissingDecoder { epoch })
}

fn finish_peer_job<T>(context: &Context, result: Result<T, BlockError>) -> Result<T, JobError> {
    context.publish_changes();
    Ok(result?)
}

fn report_decoder_failure(context: &Context, decoders: &DecoderTable, epoch: u64) {
    if let Some(Err(error)) = decoders.get(&epoch).map(EpochDecoder::check_scratch) {
        context.report_outcome(Outcome::DecoderFailed(epoch, LocalError(error.to_string())));
    }
}

fn finish_slice(
    context: &Context,
    epoch: u64,
    slice: SliceId,
    droplets: Result<Vec<VerifiedDroplet>, HostError>,
) {
    let result = match droplets {
        // A prune has overtaken the check of a held slice.
        Err(HostError::MissingBody { .. }) if context.store.get_slice_epochs().contains(&epoch) => Ok(()),
        droplets => droplets
            .and_then(|droplets| Ok(crate::encoding::store_slice(&context.store, epoch, slice, &droplets)?)),
    };
    context.report_outcome(Outcome::SliceStored { epoch, result: context.finish_job(result) });
}
