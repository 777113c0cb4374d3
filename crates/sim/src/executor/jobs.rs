//! The effect of each job on the simulated store and decoders.

use std::ops::Range;

use cistern_code::{BufferPool, DecodeEvent, Decoder, DropletId, SliceId, SourceId};
use cistern_protocol::{
    BlockOrigin, CopyId, Inventory, Job, JobError, LocalError, OpenedDecoder, Outcome, PieceMask, Refusal,
    Request, Sample,
};
use cistern_scenario::checks::ViolationKind;
use rand::RngExt;
use rangemap::RangeSet;

use super::Executor;
use super::pool::{append_proof, verify_proof};
use crate::certificates::execute_certificate_job;
use crate::counters::{Counter, Counters};
use crate::observer::Observer;
use crate::payload::Payload;
use crate::store::Store;
use crate::world::World;

/// How long a client waits after a local fault of the server.
const LOCAL_FAULT_RETRY_MS: u32 = 1000;

pub struct JobContext<'a> {
    pub world: &'a World,
    pub now_ns: u64,
    pub store: &'a mut Store,
    pub counters: &'a mut Counters,
    pub observer: &'a mut Observer,
}

impl Executor {
    pub(super) fn execute_job(&mut self, context: &mut JobContext, job: Job) -> Option<Outcome> {
        let chain = &context.world.chain;
        let is_failing = self.rng.random_bool(context.world.options.disk_error_rate);
        let disk = if is_failing { Err(LocalError("simulated disk error".to_owned())) } else { Ok(()) };
        Some(match job {
            Job::AppendHeaders { source, first_height, payload } => {
                let result = disk.map_err(JobError::Local);
                let result = result
                    .and_then(|()| append_headers(context, first_height, Payload::from_buffer(&payload)));
                Outcome::HeadersAppended { source, result }
            }
            Job::CompareTip { source, tip } => Outcome::TipCompared {
                source,
                tip,
                is_different: chain.get_tip(tip.height + 1).is_some_and(|held| held.id != tip.id),
            },
            Job::LoadBodyLengths(heights) => {
                let lengths = heights.clone().map(|height| chain.blocks.get_body_bytes(height..height + 1));
                Outcome::BodyLengthsLoaded {
                    first_height: heights.start,
                    result: disk.map(|()| lengths.collect()),
                }
            }
            Job::StoreBodies { source, heights, payload, is_buffered } => {
                let result = disk.map_err(JobError::Local);
                let result = result.and_then(|()| {
                    store_bodies(context, &heights, Payload::from_buffer(&payload), is_buffered)
                });
                Outcome::BodiesStored { source, heights, result }
            }
            Job::VerifyBody { source, height, payload } => {
                let heights = height..height + 1;
                let result = verify_bodies(context, &heights, Payload::from_buffer(&payload));
                Outcome::BodiesStored { source, heights, result }
            }
            Job::StorePiece { source, height, index, payload, is_buffered } => {
                let result = disk.map_err(JobError::Local);
                let result = result.and_then(|()| {
                    self.store_piece(context, height, index, Payload::from_buffer(&payload), is_buffered)
                });
                Outcome::PieceStored { source, height, index, result }
            }
            Job::DiscardBufferedBodies(heights) => {
                heights
                    .into_iter()
                    .for_each(|heights| context.store.inventory.buffered_heights.remove(heights));
                return None;
            }
            Job::DiscardPieces(height) => {
                self.partial_bodies.remove(&height);
                return None;
            }
            Job::OpenDecoder { epoch, .. } | Job::OpenDiskDecoder { epoch, .. } => {
                let symbols = chain.get_epoch(epoch);
                let result = disk.map(|()| {
                    let mut decoder =
                        Decoder::new(symbols.get_graph().clone(), symbols.clone(), &BufferPool::new());
                    let raw_heights = &context.store.inventory.raw_heights;
                    let known_symbols = symbols.list_raw_symbols(raw_heights);
                    known_symbols
                        .iter()
                        .for_each(|&index| _ = decoder.add_symbol(symbols.create_verified_symbol(index)));
                    self.decoders.insert(epoch, decoder);
                    OpenedDecoder { symbol_bytes: symbols.get_real_symbol_bytes(), known_symbols }
                });
                Outcome::DecoderOpened { epoch, result }
            }
            Job::Decode { epoch, droplet, source, payload } => {
                let events =
                    self.decode_droplet(context, epoch, droplet, source.0, Payload::from_buffer(&payload));
                Outcome::Decoded { epoch, droplet, source, events }
            }
            Job::DecodeProven { epoch, droplet, source, payload } => {
                let result = disk.map_err(JobError::Local);
                let result = result
                    .and_then(|()| verify_proof(context, epoch, droplet, Payload::from_buffer(&payload)));
                let result = result.map(|payload| {
                    self.proven_sources.insert((epoch, droplet, source.0));
                    self.decode_droplet(context, epoch, droplet, source.0, payload)
                });
                Outcome::ProvenDecoded { epoch, droplet, source, result }
            }
            Job::AddRawSymbols(epoch) => {
                let (symbols, mut events) = (chain.get_epoch(epoch), Vec::new());
                for index in symbols.list_raw_symbols(&context.store.inventory.raw_heights) {
                    if let Some(decoder) = self.decoders.get_mut(&epoch).filter(|_| !is_failing)
                        && decoder.get_symbol(index).is_none()
                    {
                        let droplet_events = decoder.add_symbol(symbols.create_verified_symbol(index));
                        self.record_decode_events(context, epoch, &droplet_events);
                        events.push(DecodeEvent::Resolved { symbol: index, origin: None });
                        events.extend(droplet_events);
                    }
                }
                Outcome::RawSymbolsAdded { epoch, events }
            }
            Job::Solve { epoch, offers } => {
                context.counters[Counter::SolveCount] += 1;
                let result =
                    self.decoders.get_mut(&epoch).map(|decoder| decoder.solve(&offers)).unwrap_or_default();
                self.record_decode_events(context, epoch, &result.events);
                Outcome::Solved { epoch, result: Ok(result) }
            }
            Job::CloseDecoder(epoch) => {
                self.decoders.remove(&epoch);
                self.proven_sources.retain(|source| source.0 != epoch);
                Outcome::DecoderClosed(epoch)
            }
            Job::StoreSlice { epoch, slice, origin } => {
                let heights = chain.summaries[epoch as usize].get_heights();
                let result = disk.and_then(|()| self.find_bodies(context, &heights, origin));
                let result = result.map(|()| {
                    context.store.inventory.verified_epochs.insert(epoch..epoch + 1);
                    store_slice(context, epoch, slice);
                    context.store.record_encoded_slice(chain, CopyId { epoch, slice });
                });
                Outcome::SliceStored { epoch, result }
            }
            Job::Deliver { stream, heights, origin, .. } => {
                let result = disk.and_then(|()| self.find_bodies(context, &heights, origin));
                let next_height = if result.is_ok() { heights.end } else { heights.start };
                if let Some(height) = context.store.certificates.find_missing_height(chain, &heights) {
                    let message = format!("delivered height {height} without its scheduled certificate");
                    context.observer.record_finding(ViolationKind::WrongBlock, message);
                }
                context.observer.record_delivery(
                    context.world,
                    context.now_ns,
                    stream,
                    heights.start..next_height,
                );
                Outcome::Delivered { stream, next_height, result }
            }
            Job::Read(job) => Outcome::Read(self.execute_read_job(context, job, disk)?),
            Job::LoadSymbolSize(epoch) => Outcome::SymbolSizeLoaded {
                epoch,
                result: disk.map(|()| chain.get_epoch(epoch).get_real_symbol_bytes()),
            },
            Job::CheckSamples { epoch, origin, samples } => {
                let symbols = chain.get_epoch(epoch);
                let result =
                    disk.and_then(|()| self.find_bodies(context, &symbols.summary.get_heights(), origin));
                let check_sample = |Sample { source, droplet, range, has_hashes, payload }| {
                    let expected = match has_hashes {
                        true => symbols.encode_hashed_sample(droplet, range.start),
                        false => Some(symbols.encode_sample(droplet, &range)),
                    };
                    (source, Some(Payload::from_buffer(&payload)) == expected)
                };
                Outcome::SamplesChecked {
                    epoch,
                    result: result.map(|()| samples.into_iter().map(check_sample).collect()),
                }
            }
            Job::MarkSaved(epochs) => {
                disk.ok()?;
                context.observer.unchecked_saved_epochs.extend(epochs.clone());
                context.store.inventory.saved_epochs.insert(epochs);
                return None;
            }
            Job::StoreRepairDroplets { epoch, droplets, uses_cache } => {
                let graph = chain.get_epoch(epoch).get_graph();
                let mut symbols = droplets.iter().flat_map(|&droplet| graph.get_neighbors(droplet));
                let decoder = self.decoders.get(&epoch);
                let is_known = |symbol| match uses_cache {
                    true => self.cached_symbols.contains(&(epoch, symbol)),
                    false => decoder.is_some_and(|decoder| decoder.get_symbol(symbol).is_some()),
                };
                let result = match symbols.find(|&symbol| !is_known(symbol)) {
                    Some(symbol) => {
                        panic!("a repair droplet needs symbol {symbol} of epoch {epoch}, which is unknown")
                    }
                    None => disk,
                };
                let result = result.map(|()| context.store.add_repair_droplets(chain, epoch, droplets));
                Outcome::RepairDropletsStored { epoch, result }
            }
            Job::StoreDecodedBodies(epoch) => {
                let heights = chain.summaries[epoch as usize].get_heights();
                let result =
                    disk.and_then(|()| self.find_bodies(context, &heights, BlockOrigin::Decoder(epoch)));
                let result = result.map(|()| context.store.inventory.raw_heights.insert(heights));
                Outcome::DecodedBodiesStored { epoch, result }
            }
            Job::Discard(epoch) => {
                let heights = chain.summaries[epoch as usize].get_heights();
                Outcome::Pruned {
                    epoch,
                    result: disk.map(|()| context.store.inventory.raw_heights.remove(heights)),
                }
            }
            Job::Prune(proof) => Outcome::Pruned {
                epoch: proof.get_epoch(),
                result: disk.and_then(|()| prune_epoch(context, proof.get_epoch())),
            },
            Job::Serve { connection, id, request, group, .. } => {
                let result = match disk {
                    Ok(()) if let Some(result) = self.archive.serve_request(context, group, &request) => {
                        result
                    }
                    Ok(())
                        if let Request::Droplet { epoch, droplet } = request
                            && let Some(symbol) = droplet.get_symbol() =>
                    {
                        let symbol = self.decoders.get(&epoch).and_then(|decoder| decoder.get_symbol(symbol));
                        (symbol.map(|_| chain.get_epoch(epoch).encode_droplet(droplet)))
                            .ok_or(Refusal::Busy { retry_after_ms: 0 })
                    }
                    Ok(()) if let Request::ProvenDroplet { epoch, droplet, is_forwarded: true } = request => {
                        let is_proven = |source| self.proven_sources.contains(&(epoch, droplet, source));
                        let payload = (self.decoders.get(&epoch))
                            .and_then(|decoder| decoder.find_retained_payload(droplet, is_proven));
                        let byte_count = chain.get_epoch(epoch).get_real_symbol_bytes();
                        (payload.map(|payload| {
                            append_proof(Payload { byte_count, ..Payload::from_buffer(payload) })
                        }))
                        .ok_or(Refusal::Busy { retry_after_ms: 0 })
                    }
                    Ok(())
                        if let Request::BodyPiece { height, index } = request
                            && let Some(pieces) = self.partial_bodies.get(&height)
                            && pieces.unbounded_shr(index.into()) & 1 == 1 =>
                    {
                        chain.encode_piece(height, index).ok_or(Refusal::Unavailable)
                    }
                    Ok(()) => context.store.read_response(chain, &request).ok_or(Refusal::Unavailable),
                    Err(_) => Err(Refusal::Busy { retry_after_ms: LOCAL_FAULT_RETRY_MS }),
                };
                Outcome::Served { connection, id, result: result.map(Payload::to_buffer) }
            }
            Job::Drain(..) => unreachable!("simulated nodes do not drain"),
            Job::ResumeScan => unreachable!("simulated nodes have no output file"),
            Job::Certificate(job) => {
                Outcome::Certificate(execute_certificate_job(chain, &mut context.store.certificates, job))
            }
            Job::Manifest(job) => Outcome::Manifest(self.copies.execute_job(context, job, disk)?),
            Job::Key(job) => Outcome::Key(self.execute_key_job(context, job, disk)),
            Job::SaveClockOrigin(origin_unix_ms) => {
                disk.ok()?;
                context.store.clock_origin_unix_ms = origin_unix_ms;
                return None;
            }
            Job::SaveCoverageAlarm(bytes) => {
                disk.ok()?;
                context.store.coverage_alarm = bytes;
                return None;
            }
            Job::SaveAddressBook(bytes) => {
                disk.ok()?;
                context.store.address_book = bytes;
                return None;
            }
        })
    }

    fn decode_droplet(
        &mut self,
        context: &mut JobContext,
        epoch: u64,
        droplet: DropletId,
        source: SourceId,
        Payload { byte_count, content }: Payload,
    ) -> Vec<DecodeEvent> {
        let has_true_length = byte_count == context.world.chain.get_epoch(epoch).get_real_symbol_bytes();
        let bytes = if has_true_length { content.to_le_bytes().to_vec() } else { Vec::new() };
        let events =
            self.decoders.get_mut(&epoch).map(|decoder| decoder.add_droplet(droplet, source, bytes.into()));
        let events = events.unwrap_or_default();
        self.record_decode_events(context, epoch, &events);
        events
    }

    fn store_piece(
        &mut self,
        context: &mut JobContext,
        height: u64,
        index: u8,
        payload: Payload,
        is_buffered: bool,
    ) -> Result<PieceMask, JobError> {
        assert!(height < context.store.header_count, "the body at height {height} has no stored header");
        let (chain, raw_heights) =
            (&context.world.chain, select_heights(&mut context.store.inventory, is_buffered));
        if payload != chain.encode_piece(height, index).expect("the protocol uses the same layout") {
            context.counters[Counter::LieBytes] += payload.byte_count;
            return Err(JobError::Lie(format!("false piece {index} of height {height}")));
        }
        let pieces = self.partial_bodies.entry(height).or_default();
        if raw_heights.contains(&height) || *pieces >> index & 1 == 1 {
            context.counters[Counter::DuplicateBytes] += payload.byte_count;
        }
        *pieces |= 1 << index;
        if !raw_heights.contains(&height)
            && Some(*pieces) != chain.get_piece_layout(height).map(|layout| layout.get_full_mask())
        {
            return Ok(*pieces);
        }
        self.partial_bodies.remove(&height);
        raw_heights.insert(height..height + 1);
        Ok(0)
    }

    /// Fails as the real executor does if `origin` lacks a body of `heights`.
    pub fn find_bodies(
        &self,
        context: &JobContext,
        heights: &Range<u64>,
        origin: BlockOrigin,
    ) -> Result<(), LocalError> {
        let is_held = match origin {
            BlockOrigin::Raw => {
                context.store.has_bodies(heights)
                    || context.store.inventory.buffered_heights.gaps(heights).next().is_none()
            }
            BlockOrigin::Cache(epoch) => {
                let layout = &context.world.chain.get_epoch(epoch).layout;
                let mut symbols = heights.clone().flat_map(|height| layout.get_symbol_range(height));
                symbols.all(|symbol| self.cached_symbols.contains(&(epoch, symbol)))
            }
            BlockOrigin::Decoder(epoch) => self.decoders.get(&epoch).is_some_and(|decoder| {
                let layout = &context.world.chain.get_epoch(epoch).layout;
                heights.clone().all(|height| {
                    layout.get_heights().contains(&height)
                        && layout.get_symbol_range(height).all(|symbol| decoder.get_symbol(symbol).is_some())
                })
            }),
        };
        if is_held {
            Ok(())
        } else {
            Err(LocalError(format!("{origin:?} lacks a body of heights {heights:?}")))
        }
    }

    fn record_decode_events(&mut self, context: &mut JobContext, epoch: u64, events: &[DecodeEvent]) {
        let symbol_bytes = context.world.chain.get_epoch(epoch).get_real_symbol_bytes();
        for event in events {
            if let DecodeEvent::Resolved { origin: Some((droplet, _)), .. } = *event {
                let degree = context.world.chain.get_epoch(epoch).get_graph().get_neighbors(droplet).len();
                context.counters[Counter::CombinedBytes] += symbol_bytes * degree as u64;
            }
            let counter = match event {
                DecodeEvent::Resolved { .. } => Counter::ResolvingBytes,
                DecodeEvent::Redundant { .. } => Counter::DuplicateBytes,
                DecodeEvent::Rejected { .. } => Counter::LieBytes,
                DecodeEvent::Retained { .. } => continue,
            };
            context.counters[counter] += symbol_bytes;
        }
        if self.decoders.get(&epoch).is_some_and(Decoder::is_complete) {
            context.store.inventory.verified_epochs.insert(epoch..epoch + 1);
        }
    }
}

fn append_headers(context: &mut JobContext, first_height: u64, payload: Payload) -> Result<(), JobError> {
    let header_count = context.store.header_count;
    assert!(
        first_height <= header_count,
        "headers from {first_height} do not follow the {header_count} stored"
    );
    let Some((end_height, certified_heights)) = context.world.chain.verify_headers(first_height, payload)
    else {
        context.counters[Counter::LieBytes] += payload.byte_count;
        return Err(JobError::Lie(format!("false headers from height {first_height}")));
    };
    context.store.append_headers(first_height..end_height);
    context.store.certificates.add_heights(certified_heights);
    Ok(())
}

fn verify_bodies(context: &mut JobContext, heights: &Range<u64>, payload: Payload) -> Result<(), JobError> {
    assert!(heights.end <= context.store.header_count, "the bodies of {heights:?} have no stored headers");
    if payload != context.world.chain.encode_bodies(heights) {
        context.counters[Counter::LieBytes] += payload.byte_count;
        return Err(JobError::Lie(format!("false bodies of heights {heights:?}")));
    }
    Ok(())
}

fn select_heights(inventory: &mut Inventory, is_buffered: bool) -> &mut RangeSet<u64> {
    if is_buffered { &mut inventory.buffered_heights } else { &mut inventory.raw_heights }
}

fn store_bodies(
    context: &mut JobContext,
    heights: &Range<u64>,
    payload: Payload,
    is_buffered: bool,
) -> Result<(), JobError> {
    verify_bodies(context, heights, payload)?;
    if context.store.has_bodies(heights) {
        context.counters[Counter::DuplicateBytes] += payload.byte_count;
    }
    select_heights(&mut context.store.inventory, is_buffered).insert(heights.clone());
    Ok(())
}

pub fn store_slice(context: &mut JobContext, epoch: u64, slice: SliceId) {
    let store = &mut *context.store;
    if store.slice != Some(slice) && !store.inventory.slice_epochs.is_empty() {
        let message = format!("stored slice {slice} of epoch {epoch} beside slice {:?}", store.slice);
        context.observer.record_finding(ViolationKind::WrongStoredData, message);
    }
    store.slice = Some(slice);
    store.inventory.slice_epochs.insert(epoch..epoch + 1);
    store.inventory.repair_epochs.remove(epoch..epoch + 1);
    store.repair_droplets.remove(&epoch);
}

fn prune_epoch(context: &mut JobContext, epoch: u64) -> Result<(), LocalError> {
    if context.store.has_bodies(&context.world.chain.summaries[epoch as usize].get_heights()) {
        context.store.inventory.verified_epochs.insert(epoch..epoch + 1);
    }
    let inventory = &mut context.store.inventory;
    if !inventory.slice_epochs.contains(&epoch) {
        return Err(LocalError(format!("epoch {epoch} has no slice")));
    }
    context.observer.unchecked_saved_epochs.push(epoch);
    if !inventory.archived_epochs.contains(&epoch) {
        inventory.raw_heights.remove(context.world.chain.summaries[epoch as usize].get_heights());
    }
    Ok(())
}
