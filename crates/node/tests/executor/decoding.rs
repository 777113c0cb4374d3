//! Decoders, the node's slice, and pruning.

use std::sync::atomic::Ordering;
use std::thread;

use cistern_code::{DecodeEvent, DegreeClass, DropletGraph, DropletId, Offer};
use cistern_node::internal::create_channel_sink;
use cistern_protocol::{
    BlockOrigin, ConnectionId, Holder, Job, Outcome, ReadJob, ReadOutcome, ReadStep, Refusal, Request,
    Response, Sample, SavedRule, StreamId,
};

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::{Harness, SOURCE};

pub(crate) fn create_prune_job() -> Job {
    let coding = cistern_ledger::CodingParameters { min_saved_slices: 1, ..Default::default() };
    let rule = SavedRule { coding, max_holders_per_subnet: 1 };
    let holder = Holder { slice: 0, ip: [127, 0, 0, 1].into(), response: Response::Verified };
    Job::Prune(rule.prove_saved(0, &[holder]).unwrap())
}

#[test]
fn decoded_epoch_is_delivered_and_encoded_in_memory_and_in_a_scratch_file() {
    for (chain, budget_bytes) in [(Chain::new(), u64::MAX), (Chain::generate_rotating(), 1 << 20)] {
        let mut harness = Harness::with_budget(&chain.genesis, budget_bytes);
        harness.append_headers(0, chain.encode_headers(0..BLOCK_COUNT)).unwrap();
        harness.decode_epoch(&chain, 1, Some(9));
        harness.store_slice(1, 9, BlockOrigin::Decoder(1)).unwrap();
        chain.assert_slice(&harness.store, 1, 9);
        assert!(
            harness.inventory.slice_epochs.contains(&1) && harness.inventory.verified_epochs.contains(&1)
        );

        let (sink, receiver) = create_channel_sink();
        let consumer = thread::spawn(move || {
            std::iter::from_fn(|| receiver.recv_blocking().ok()).flatten().collect::<Vec<u8>>()
        });
        harness.executor.add_stream(StreamId::OUTPUT, sink);
        let heights = chain.epochs[1].get_heights();
        // Deliveries of 1, 2 and 3 blocks start and end at empty bodies too.
        let mut start = heights.start;
        while start < heights.end {
            let end = heights.end.min(start + 1 + start % 3);
            assert_eq!(harness.deliver_blocks(start..end, BlockOrigin::Decoder(1)), (end, Ok(())));
            start = end;
        }
        harness.executor.remove_stream(StreamId::OUTPUT);
        chain.assert_stream(&consumer.join().unwrap(), heights);
    }
}

#[test]
fn epoch_of_small_blocks_is_decoded_and_its_unreadable_headers_blame_no_source() {
    let chain = Chain::generate_with_small_blocks();
    let mut harness = Harness::new(&chain.genesis);
    for end in (1..=chain.records.len() as u64).step_by(256) {
        let start = end.saturating_sub(256);
        harness.append_headers(start, chain.encode_headers(start..end)).unwrap();
    }
    harness.decode_epoch(&chain, 0, Some(9));
    harness.store_slice(0, 9, BlockOrigin::Decoder(0)).unwrap();
    chain.assert_slice(&harness.store, 0, 9);

    harness.run_job(Job::OpenDecoder { epoch: 0, slice: None });
    harness.run_job(Job::Read(ReadJob::Open(0)));
    harness.damage_file("headers");
    let (mut has_decoder_failed, mut read_results) = (false, Vec::new());
    for (symbol, (droplet, payload)) in
        (0..).zip(chain.encode_droplets(0, (0..1024).map(DropletId::new_symbol)))
    {
        let mut outcome = harness.run_job(Job::Decode {
            epoch: 0,
            droplet,
            source: SOURCE,
            payload: payload.clone().into(),
        });
        if let Outcome::DecoderFailed(..) = outcome {
            (has_decoder_failed, outcome) = (true, harness.wait_for_outcome());
        }
        let Outcome::Decoded { events, .. } = outcome else { panic!("unexpected {outcome:?}") };
        assert!(!events.iter().any(|event| matches!(event, DecodeEvent::Rejected { .. })), "{events:?}");

        let step = ReadStep { epoch: 0, droplet, symbol, source: Some(SOURCE) };
        let outcome = harness.run_job(Job::Read(ReadJob::Resolve { step, payload: Some(payload.into()) }));
        let Outcome::Read(ReadOutcome::Resolved { result, .. }) = outcome else {
            panic!("unexpected {outcome:?}")
        };
        read_results.push(result.ok());
    }
    assert!(has_decoder_failed);
    assert!(read_results.contains(&None) && !read_results.contains(&Some(false)));
}

#[test]
fn decoder_starts_with_the_symbols_of_raw_bodies() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let heights = chain.epochs[1].get_heights();
    let raw_heights = heights.start..heights.start.midpoint(heights.end);
    harness.store_bodies(raw_heights.clone(), chain.concatenate_bodies(raw_heights)).unwrap();

    let outcome = harness.run_job(Job::OpenDecoder { epoch: 1, slice: None });
    let Outcome::DecoderOpened { result: Ok(decoder), .. } = outcome else {
        panic!("unexpected {outcome:?}")
    };
    let known_count = decoder.known_symbols.len() as u16;
    assert!((300..700).contains(&known_count), "{known_count} symbols from half of the blocks");
    assert_eq!(decoder.known_symbols, Vec::from_iter(0..known_count));

    assert!(matches!(harness.run_job(Job::CloseDecoder(1)), Outcome::DecoderClosed(1)));
    harness.decode_epoch(&chain, 1, Some(9));
    harness.store_slice(1, 9, BlockOrigin::Decoder(1)).unwrap();
    chain.assert_slice(&harness.store, 1, 9);
}

#[test]
fn open_decoder_takes_the_symbols_of_bodies_that_are_stored_later() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let heights = chain.epochs[1].get_heights();
    harness.run_job(Job::OpenDecoder { epoch: 1, slice: Some(9) });
    let mut symbols = Vec::new();
    // Most symbols at the ends of a body need a body of another round.
    for remainder in [2, 0, 1] {
        for height in heights.clone().filter(|height| height % 3 == remainder) {
            harness.store_bodies(height..height + 1, chain.concatenate_bodies(height..height + 1)).unwrap();
        }
        let outcome = harness.run_job(Job::AddRawSymbols(1));
        let Outcome::RawSymbolsAdded { events, .. } = outcome else { panic!("unexpected {outcome:?}") };
        assert!(!events.is_empty());
        symbols.extend(events.into_iter().map(|event| match event {
            DecodeEvent::Resolved { symbol, origin: None } => symbol,
            event => panic!("unexpected {event:?}"),
        }));
    }
    symbols.sort_unstable();
    let filled_count = symbols.len() as u16;
    assert_eq!(symbols, Vec::from_iter(0..filled_count));
    // The others are padding.
    for (droplet, payload) in chain.encode_droplets(1, (filled_count..1024).map(DropletId::new_symbol)) {
        assert!(payload.iter().all(|&byte| byte == 0));
        harness.run_job(Job::Decode { epoch: 1, droplet, source: SOURCE, payload: payload.into() });
    }
    harness.store_slice(1, 9, BlockOrigin::Decoder(1)).unwrap();
    chain.assert_slice(&harness.store, 1, 9);
}

#[test]
fn missing_raw_bodies_are_restored_from_a_decoder() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let heights = chain.epochs[1].get_heights();
    harness.decode_epoch(&chain, 1, None);
    let raw_heights = heights.start + 1..heights.start + 3;
    harness.store_bodies(raw_heights.clone(), chain.concatenate_bodies(raw_heights)).unwrap();
    let outcome = harness.run_job(Job::StoreDecodedBodies(1));
    assert!(matches!(outcome, Outcome::DecodedBodiesStored { result: Ok(()), .. }), "{outcome:?}");
    for height in heights {
        let body = harness.serve_request(Request::Bodies { heights: height..height + 1 }).unwrap();
        assert_eq!(body[..], chain.concatenate_bodies(height..height + 1)[..]);
    }
}

#[test]
fn only_the_verified_symbols_of_an_open_decoder_are_served() {
    let chain = Chain::new();
    let mut server = Harness::with_headers(&chain);
    let heights = chain.epochs[1].get_heights();
    let raw_heights = heights.start..heights.start.midpoint(heights.end);
    server.store_bodies(raw_heights.clone(), chain.concatenate_bodies(raw_heights)).unwrap();
    server.run_job(Job::OpenDecoder { epoch: 1, slice: None });
    let create_request = |symbol| Request::Droplet { epoch: 1, droplet: DropletId::new_symbol(symbol) };
    let payload = server.serve_request(create_request(5)).unwrap();
    for unknown_symbol in [1000, u16::MAX] {
        assert!(matches!(server.serve_request(create_request(unknown_symbol)), Err(Refusal::Busy { .. })));
    }
    server.run_job(Job::CloseDecoder(1));
    assert!(matches!(server.serve_request(create_request(5)), Err(Refusal::Busy { .. })));

    let mut client = Harness::with_headers(&chain);
    client.run_job(Job::OpenDecoder { epoch: 1, slice: None });
    let job = Job::Decode {
        epoch: 1,
        droplet: DropletId::new_symbol(5),
        source: ConnectionId(1),
        payload: payload.to_vec().into(),
    };
    let Outcome::Decoded { events, .. } = client.run_job(job) else { panic!("expected Outcome::Decoded") };
    assert!(matches!(events[..], [DecodeEvent::Resolved { symbol: 5, .. }]), "{events:?}");
}

#[test]
fn slice_is_encoded_again_after_a_full_disk_and_after_a_redraw() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    harness.decode_epoch(&chain, 0, Some(3));
    harness.decode_epoch(&chain, 1, Some(4));
    harness.file_system.is_full.store(true, Ordering::SeqCst);
    harness.store_slice(1, 4, BlockOrigin::Decoder(1)).unwrap_err();
    assert!(harness.inventory.slice_epochs.is_empty());

    harness.file_system.is_full.store(false, Ordering::SeqCst);
    for epoch in [0, 1] {
        harness.store_slice(epoch, 4, BlockOrigin::Decoder(epoch)).unwrap();
        chain.assert_slice(&harness.store, epoch, 4);
    }
}

#[test]
fn shutdown_cancels_the_queued_runs_of_the_solver() {
    const JOB_COUNT: usize = 100;
    let mut harness = Harness::with_headers(&Chain::new());
    harness.run_job(Job::OpenDecoder { epoch: 0, slice: None });
    // Each job has new sources, so that each run plans the whole epoch.
    let create_job = |index: usize| {
        let source = index as u64;
        let droplets = (0..100).flat_map(DropletId::list_slice);
        Job::Solve {
            epoch: 0,
            offers: droplets.map(|droplet| Offer { droplet, source, suspicion: 0 }).collect(),
        }
    };
    Vec::from_iter((0..JOB_COUNT).map(create_job)).into_iter().for_each(|job| harness.executor.run_job(job));
    harness.executor.shutdown();
    let last_outcome = (0..JOB_COUNT).map(|_| harness.wait_for_outcome()).last();
    let Some(Outcome::Solved { result: Ok(result), .. }) = last_outcome else {
        panic!("unexpected {last_outcome:?}")
    };
    assert_eq!(result.needed.len(), 0);
}

#[test]
fn solver_needs_a_scratch_file_only_for_droplets_beyond_its_memory() {
    let mut harness = Harness::with_headers(&Chain::new());
    harness.run_job(Job::OpenDecoder { epoch: 0, slice: None });
    let create_offer = |droplet: DropletId| Offer { droplet, source: droplet.slice.into(), suspicion: 0 };
    let offers: Vec<Offer> = (0..100).flat_map(DropletId::list_slice).map(create_offer).collect();
    let solve = |harness: &mut Harness| match harness.run_job(Job::Solve { epoch: 0, offers: offers.clone() })
    {
        Outcome::Solved { result, .. } => result,
        outcome => panic!("unexpected {outcome:?}"),
    };
    std::fs::remove_dir(harness.scratch_directory.path()).unwrap();
    assert!(!solve(&mut harness).unwrap().needed.is_empty());

    let Outcome::SymbolSizeLoaded { result: Ok(symbol_bytes), .. } = harness.run_job(Job::LoadSymbolSize(0))
    else {
        panic!("epoch 0 is sealed")
    };
    // The same dense droplet adds no rank, so the solver still needs a whole plan.
    let add_droplets = |harness: &mut Harness, sources: std::ops::Range<u64>| {
        let outcomes = sources.map(ConnectionId).map(|source| {
            let (droplet, payload) =
                (DropletId { slice: 0, slot: 11 }, vec![0; symbol_bytes as usize].into());
            harness.run_job(Job::Decode { epoch: 0, droplet, source, payload })
        });
        outcomes.for_each(|outcome| assert!(matches!(outcome, Outcome::Decoded { .. }), "{outcome:?}"));
    };
    add_droplets(&mut harness, 1000..1100);
    assert!(solve(&mut harness).unwrap_err().0.starts_with("cannot use the scratch file in"));
    std::fs::create_dir(harness.scratch_directory.path()).unwrap();
    solve(&mut harness).unwrap();
    add_droplets(&mut harness, 1100..2600);
    // The protocol restarts such a decoder, so the solver takes no space for it and blames no disk.
    std::fs::remove_dir(harness.scratch_directory.path()).unwrap();
    assert!(!solve(&mut harness).unwrap().needed.is_empty());
}

#[test]
fn epoch_that_is_decoded_without_a_slice_is_recorded_as_verified() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    harness.decode_epoch(&chain, 2, None);
    harness.wait_until(|harness| !harness.inventory.verified_epochs.is_empty());
    assert_eq!(Vec::from_iter(harness.store.get_verified_epochs().into_iter().flatten()), [2]);
}

#[test]
fn jobs_that_cannot_run_still_get_their_outcome() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    let outcome = harness.run_job(Job::OpenDecoder { epoch: 99, slice: None });
    assert!(matches!(outcome, Outcome::DecoderOpened { epoch: 99, result: Err(_) }));
    let droplet = DropletId { slice: 0, slot: 0 };
    let create_job = |epoch| Job::Decode { epoch, droplet, source: SOURCE, payload: vec![1; 10].into() };
    assert!(matches!(harness.run_job(create_job(99)), Outcome::Decoded { events, .. } if events.is_empty()));
    assert!(matches!(harness.run_job(Job::Solve { epoch: 99, offers: Vec::new() }), Outcome::Solved { .. }));
    assert!(matches!(harness.run_job(create_prune_job()), Outcome::Pruned { result: Err(_), .. }));
    assert!(matches!(harness.deliver_blocks(0..5, BlockOrigin::Raw), (0, Err(_))));

    harness.run_job(Job::OpenDecoder { epoch: 0, slice: Some(1) });
    let expected_events = [DecodeEvent::Rejected { droplet, source: SOURCE.0 }];
    assert!(
        matches!(harness.run_job(create_job(0)), Outcome::Decoded { events, .. } if events == expected_events)
    );
    harness.executor.add_stream(StreamId::OUTPUT, create_channel_sink().0);
    for origin in [BlockOrigin::Raw, BlockOrigin::Decoder(0)] {
        harness.store_slice(0, 1, origin).unwrap_err();
        assert!(matches!(harness.deliver_blocks(0..5, origin), (0, Err(_))));
    }
    assert!(harness.inventory.verified_epochs.is_empty());
}

#[test]
fn raw_epoch_is_encoded_sampled_and_pruned() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    chain.assert_slice(&harness.store, 0, 6);

    let (droplet, payload) = chain.encode_droplets(0, [DropletId { slice: 6, slot: 11 }]).remove(0);
    let outcome = harness.run_job(Job::LoadSymbolSize(0));
    assert!(
        matches!(outcome, Outcome::SymbolSizeLoaded { result: Ok(size), .. } if size == payload.len() as u64)
    );
    let served = harness.serve_request(Request::DropletRange { epoch: 0, droplet, range: 100..164 }).unwrap();
    let responses = [served, payload[101..165].to_vec(), payload[100..163].to_vec()];
    let create_sample = |(source, response): (u64, Vec<u8>)| Sample {
        source: ConnectionId(source),
        droplet,
        range: 100..164,
        has_hashes: false,
        payload: response.into(),
    };
    let mut decoding_harness = Harness::with_headers(&chain);
    decoding_harness.decode_epoch(&chain, 0, None);
    for (harness, origin) in
        [(&mut harness, BlockOrigin::Raw), (&mut decoding_harness, BlockOrigin::Decoder(0))]
    {
        let samples = (0..).zip(responses.clone()).map(create_sample).collect();
        let outcome = harness.run_job(Job::CheckSamples { epoch: 0, origin, samples });
        let expected = [(ConnectionId(0), true), (ConnectionId(1), false), (ConnectionId(2), false)];
        assert!(
            matches!(outcome, Outcome::SamplesChecked { result: Ok(verdicts), .. } if verdicts == expected)
        );
    }

    harness.executor.run_job(Job::MarkSaved(0..1));
    harness.wait_until(|harness| harness.inventory.saved_epochs.contains(&0));
    assert!(matches!(harness.run_job(create_prune_job()), Outcome::Pruned { result: Ok(()), .. }));
    assert_eq!(harness.inventory.raw_heights.first(), Some(&(chain.epochs[1].first_height..BLOCK_COUNT)));
}

#[test]
fn sample_of_a_copy_is_false_if_any_bit_of_its_slice_is() {
    let chain = Chain::new();
    let (droplet, offset) = (DropletId { slice: 6, slot: 3 }, 100);
    let droplets = chain.encode_droplets(0, DropletId::list_slice(droplet.slice));
    let true_slice = Vec::from_iter(droplets.iter().map(|(_, payload)| payload.to_vec()));
    let mut forged_slice = true_slice.clone();
    *forged_slice[11].last_mut().unwrap() ^= 1;
    let chunk = cistern_code::DropletSample::new(true_slice[0].len() as u64, offset).unwrap();
    let encode_sample = |hashed_slice: &[Vec<u8>], slot: usize| {
        chunk.encode(&cistern_code::hash_droplets(hashed_slice), &true_slice[slot])
    };
    let responses = [
        encode_sample(&true_slice, 3),
        encode_sample(&forged_slice, 3),
        encode_sample(&true_slice, 4),
        vec![0],
    ];
    let create_sample = |(source, response): (u64, Vec<u8>)| Sample {
        source: ConnectionId(source),
        droplet,
        range: offset..offset + 1,
        has_hashes: true,
        payload: response.into(),
    };
    let mut decoding_harness = Harness::with_headers(&chain);
    decoding_harness.decode_epoch(&chain, 0, None);
    for (mut harness, origin) in
        [(Harness::with_blocks(&chain), BlockOrigin::Raw), (decoding_harness, BlockOrigin::Decoder(0))]
    {
        let samples = (0..).zip(responses.clone()).map(create_sample).collect();
        let outcome = harness.run_job(Job::CheckSamples { epoch: 0, origin, samples });
        let Outcome::SamplesChecked { result: Ok(verdicts), .. } = outcome else { panic!("{outcome:?}") };
        assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| verdict.1)), [true, false, false, false]);
    }
}

#[test]
fn prune_before_a_repeated_encoding_of_a_held_slice_is_no_error() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    harness.store.prune_epoch(0).unwrap();
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    chain.assert_slice(&harness.store, 0, 6);
}

#[test]
fn serving_does_not_wait_for_a_sync() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    let (droplet, expected) = chain.encode_droplets(0, [DropletId { slice: 6, slot: 1 }]).remove(0);
    let file_system = harness.file_system.clone();
    let sync_guard = file_system.sync_lock.write();
    harness.executor.run_job(Job::StoreSlice { epoch: 1, slice: 6, origin: BlockOrigin::Raw });
    harness.executor.run_job(Job::MarkSaved(0..1));
    for _ in 0..100 {
        assert!(harness.serve_request(Request::Droplet { epoch: 0, droplet }).unwrap() == expected);
    }
    drop(sync_guard);
    assert!(matches!(harness.wait_for_outcome(), Outcome::SliceStored { result: Ok(()), .. }));
}

#[test]
fn damage_that_a_read_finds_leaves_the_inventory_before_the_outcome() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    harness.damage_file("slices");
    let refusal = DropletId::list_slice(6)
        .find_map(|droplet| harness.serve_request(Request::Droplet { epoch: 0, droplet }).err());
    assert_eq!(refusal, Some(Refusal::Unavailable));
    assert!(harness.inventory.slice_epochs.is_empty());

    harness.damage_file("raw");
    let failure_count =
        (0..3).filter(|&epoch| harness.store_slice(epoch, 6, BlockOrigin::Raw).is_err()).count();
    let lost_heights: Vec<_> = harness.inventory.raw_heights.gaps(&(0..BLOCK_COUNT)).collect();
    assert_eq!((failure_count, lost_heights.len()), (1, 1));
}

#[test]
fn scrub_finds_damage_that_nobody_reads() {
    let chain = Chain::new();
    let mut harness = Harness::new(&chain.genesis);
    harness.submit_blocks(chain.encode_stream(0..20)).unwrap();
    harness.damage_file("raw");
    harness.wait_until(|harness| harness.inventory.raw_heights.gaps(&(0..20)).next().is_some());
}

#[test]
fn requests_with_extreme_numbers_are_refused() {
    let mut harness = Harness::with_blocks(&Chain::new());
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    let droplet = DropletId { slice: 6, slot: 0 };
    for number in [1 << 32, 1 << 63, u64::MAX - 1, u64::MAX] {
        let mut requests = vec![
            Request::Droplet { epoch: number, droplet },
            Request::Droplet { epoch: 0, droplet: DropletId { slice: u32::MAX, slot: u32::MAX } },
            Request::Manifest { epoch: number },
            Request::DropletHashes { epoch: number, slice: 6 },
        ];
        for (start, end) in [(0, number), (number - 1, number), (number - 2, number), (number, 0)] {
            requests.push(Request::Headers { heights: start..end });
            requests.push(Request::Bodies { heights: start..end });
            requests.push(Request::DropletRange { epoch: 0, droplet, range: start..end });
        }
        for request in requests {
            assert_eq!(harness.serve_request(request.clone()), Err(Refusal::Unavailable), "{request:?}");
        }
    }
}

#[test]
fn stalled_consumer_does_not_keep_a_closed_epoch_in_memory() {
    let chain = Chain::generate_with_large_symbols();
    let mut harness = Harness::with_headers(&chain);
    harness.decode_epoch(&chain, 0, None);
    let (sink, receiver) = create_channel_sink();
    harness.executor.add_stream(StreamId(1), sink);
    let heights = chain.epochs[0].get_heights();
    harness.executor.run_job(Job::Deliver {
        stream: StreamId(1),
        heights,
        origin: BlockOrigin::Decoder(0),
        certified_heights: Vec::new(),
    });
    receiver.recv_blocking().unwrap();

    harness.run_job(Job::CloseDecoder(0));
    harness.pool.release_idle();
    let mapped_bytes = harness.pool.get_mapped_bytes() as u64;
    assert!(mapped_bytes < chain.epochs[0].body_bytes, "the pool still maps {mapped_bytes} bytes");
}

#[test]
fn repair_droplets_are_encoded_from_cached_symbols() {
    let chain = Chain::generate_with_large_epoch();
    let mut harness = Harness::new(&chain.genesis);
    harness.submit_blocks(chain.encode_stream(0..chain.records.len() as u64)).unwrap();
    harness.store_slice(0, 9, BlockOrigin::Raw).unwrap();
    let droplet = DropletId::new_repair(9, 5, DegreeClass::One, 0);
    let create_job = || Job::StoreRepairDroplets { epoch: 0, droplets: vec![droplet], uses_cache: true };
    harness.run_job(Job::Read(ReadJob::Open(0)));
    let outcome = harness.run_job(create_job());
    assert!(matches!(outcome, Outcome::RepairDropletsStored { result: Err(_), .. }), "{outcome:?}");

    let (_, expected) = chain.encode_droplets(0, [droplet]).remove(0);
    let step = ReadStep { epoch: 0, droplet, symbol: 5, source: Some(SOURCE) };
    let outcome =
        harness.run_job(Job::Read(ReadJob::Resolve { step, payload: Some(expected.clone().into()) }));
    assert!(matches!(outcome, Outcome::Read(ReadOutcome::Resolved { result: Ok(true), .. })), "{outcome:?}");
    let outcome = harness.run_job(create_job());
    assert!(matches!(outcome, Outcome::RepairDropletsStored { result: Ok(1), .. }), "{outcome:?}");
    assert!(harness.serve_request(Request::Droplet { epoch: 0, droplet }) == Ok(expected));
}

#[test]
fn spilled_symbols_verify_a_droplet_and_their_damage_blames_no_source() {
    let chain = Chain::new();
    let mut harness = Harness::with_headers(&chain);
    harness.run_job(Job::Read(ReadJob::Open(1)));
    let resolve_symbol = |harness: &mut Harness, droplet, symbol| {
        let payload = Some(chain.encode_droplets(1, [droplet]).remove(0).1.into());
        let step = ReadStep { epoch: 1, droplet, symbol, source: Some(SOURCE) };
        match harness.run_job(Job::Read(ReadJob::Resolve { step, payload })) {
            Outcome::Read(ReadOutcome::Resolved { result, .. }) => result.ok(),
            outcome => panic!("unexpected {outcome:?}"),
        }
    };
    let droplet = DropletId::list_slice(9).last().unwrap();
    let graph = DropletGraph::new(chain.genesis.ledger.get_chain_id(), chain.epochs[1].last_block_id, 1024);
    let neighbors = graph.get_neighbors(droplet);
    for &symbol in &neighbors[1..] {
        assert_eq!(resolve_symbol(&mut harness, DropletId::new_symbol(symbol), symbol), Some(true));
        if symbol % 2 == 0 {
            harness.executor.run_job(Job::Read(ReadJob::Spill { epoch: 1, symbol }));
        }
    }
    assert_eq!(resolve_symbol(&mut harness, droplet, neighbors[0]), Some(true));

    let mut descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    let scratch_path = descriptors.find(|path| {
        path.read_link().is_ok_and(|target| target.starts_with(harness.scratch_directory.path()))
    });
    std::fs::write(scratch_path.unwrap(), "").unwrap();
    assert_eq!(resolve_symbol(&mut harness, droplet, neighbors[0]), None);
}

/// Caches and spills every symbol of an epoch, and returns whether that took under half of its size in memory.
fn spill_epoch(is_scratch_writable: bool) -> bool {
    let chain = Chain::generate_with_large_epoch();
    let mut harness = Harness::new(&chain.genesis);
    harness.append_headers(0, chain.encode_headers(0..chain.records.len() as u64)).unwrap();
    if !is_scratch_writable {
        std::fs::remove_dir(harness.scratch_directory.path()).unwrap();
    }
    harness.run_job(Job::Read(ReadJob::Open(0)));
    let initial_bytes = harness.pool.get_mapped_bytes();
    let droplets = chain.encode_droplets(0, (0..1024).map(DropletId::new_symbol));
    for (symbol, (droplet, payload)) in (0..).zip(droplets) {
        let step = ReadStep { epoch: 0, droplet, symbol, source: Some(SOURCE) };
        let payload = Some(harness.pool.take_copy(&payload));
        let outcome = harness.run_job(Job::Read(ReadJob::Resolve { step, payload }));
        assert!(
            matches!(outcome, Outcome::Read(ReadOutcome::Resolved { result: Ok(true), .. })),
            "{outcome:?}"
        );
        harness.executor.run_job(Job::Read(ReadJob::Spill { epoch: 0, symbol }));
    }
    (harness.pool.get_mapped_bytes().saturating_sub(initial_bytes) as u64) < chain.epochs[0].body_bytes / 2
}

#[test]
fn spilled_symbols_free_their_memory() {
    assert!(spill_epoch(true));
}

#[test]
#[should_panic(expected = "known issue: audited symbols stay in memory")]
fn audited_symbols_stay_within_the_memory_without_a_scratch_file() {
    assert!(spill_epoch(false), "known issue: audited symbols stay in memory");
}

#[test]
fn raw_epochs_are_pruned_on_a_full_disk() {
    let mut harness = Harness::with_blocks(&Chain::new());
    harness.store_slice(0, 6, BlockOrigin::Raw).unwrap();
    harness.file_system.is_full.store(true, Ordering::SeqCst);
    let outcome = harness.run_job(create_prune_job());
    assert!(matches!(outcome, Outcome::Pruned { result: Ok(()), .. }), "{outcome:?}");
    assert!(harness.inventory.saved_epochs.contains(&0) && !harness.inventory.raw_heights.contains(&0));
}

#[test]
fn decoder_fails_when_a_delivery_cannot_read_its_scratch_file() {
    let chain = Chain::new();
    let mut harness = Harness::with_budget(&chain.genesis, 1 << 20);
    harness.append_headers(0, chain.encode_headers(0..BLOCK_COUNT)).unwrap();
    harness.decode_epoch(&chain, 1, Some(9));
    let mut descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let scratch_path = descriptors.find(|path| {
        path.read_link().is_ok_and(|target| target.starts_with(harness.scratch_directory.path()))
    });
    std::fs::write(scratch_path.unwrap(), "").unwrap();

    let (sink, _receiver) = create_channel_sink();
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    let (heights, origin) = (chain.epochs[1].get_heights(), BlockOrigin::Decoder(1));
    let outcome = harness.run_job(Job::Deliver {
        stream: StreamId::OUTPUT,
        heights,
        origin,
        certified_heights: Vec::new(),
    });
    assert!(matches!(outcome, Outcome::DecoderFailed(1, _)), "{outcome:?}");
    harness.wait_for_delivery().1.unwrap_err();
}
