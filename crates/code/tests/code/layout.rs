use crate::fixture::{TestEpoch, build_chain, generate_body};
use bytes::Bytes;
use cistern_code::{
    BufferPool, CodingError, DropletId, DropletSampler, EpochLayout, EpochSealer, LayoutError, SymbolBuilder,
    SymbolVerifier, get_max_symbol_bytes, validate_coding,
};
use cistern_ledger::{ChainParameters, CodingParameters, reference::ChainBuilder};
use proptest::prelude::*;
use proptest::sample::Index;
use std::sync::{Arc, Mutex};

/// Empty, tiny, chunk-sized and huge bodies. Few seeds, so that bodies repeat; seed 0 is all zeros.
fn generate_epochs() -> impl Strategy<Value = (bool, u16, Vec<(u64, usize)>)> {
    let length =
        || prop_oneof![4 => 1..40_usize, 2 => Just(1024), 3 => 1000..5000_usize, 1 => 60_000..400_000_usize];
    let blocks = prop::collection::vec((0..3_u64, prop_oneof![1 => Just(0), 4 => length()]), 0..40);
    let symbol_count = prop_oneof![4 => 1..70_u16, 1 => Just(1024)];
    (any::<bool>(), symbol_count, blocks, length()).prop_map(
        |(is_flat, symbol_count, mut blocks, last_length)| {
            blocks.push((1, last_length));
            // A flat hash makes every symbol as large as the largest body.
            (is_flat, if is_flat { symbol_count.min(70) } else { symbol_count }, blocks)
        },
    )
}

fn build_epoch((is_flat, symbol_count, blocks): (bool, u16, Vec<(u64, usize)>)) -> TestEpoch {
    let build_body =
        |(seed, length)| if seed == 0 { vec![0; length].into() } else { generate_body(seed, length) };
    TestEpoch::new(is_flat, symbol_count, blocks.into_iter().map(build_body).collect())
}

proptest! {
    #[test]
    fn symbols_verify_alone_and_reproduce_the_bodies(parameters in generate_epochs()) {
        let TestEpoch { genesis, bodies, layout, symbols } = build_epoch(parameters);
        prop_assert_eq!(symbols.len(), usize::from(genesis.coding.symbol_count));
        for (index, symbol) in (0..).zip(&symbols) {
            prop_assert_eq!(symbol.get_index(), index);
            prop_assert!(layout.verify_symbol(index, symbol));
        }
        for (height, body) in (0..).zip(&bodies) {
            let slices = layout.get_body_slices(height, |index| symbols.get(usize::from(index))).unwrap();
            prop_assert_eq!(&slices.concat(), body);
            let range = layout.get_symbol_range(height);
            if !body.is_empty() {
                prop_assert!(layout.get_prefix_end_height(range.end - 1) <= height);
                prop_assert!(layout.get_prefix_end_height(range.end) > height);
            }
        }
        let body_bytes = bodies.iter().map(|body| body.len() as u64).sum();
        prop_assert!(layout.get_symbol_bytes() as u64 <= get_max_symbol_bytes(&genesis, body_bytes));
    }

    #[test]
    fn any_change_to_a_symbol_is_refused(parameters in generate_epochs(), symbol: Index, position: Index, bit in 0..8) {
        let TestEpoch { layout, symbols, .. } = build_epoch(parameters);
        let symbol = symbol.get(&symbols);
        // Proofs and padding are at the end of a symbol.
        let tail_position = symbol.len() - 1 - position.index(symbol.len().min(1500));
        for position in [position.index(symbol.len()), tail_position, symbol.len() - 1] {
            let mut changed = symbol.to_vec();
            changed[position] ^= 1_u8 << bit;
            prop_assert!(!layout.verify_symbol(symbol.get_index(), &changed));
        }
        prop_assert!(!layout.verify_symbol(symbol.get_index(), &[symbol, &[0][..]].concat()));
        prop_assert!(!layout.verify_symbol(symbol.get_index(), &symbol[..symbol.len() - 1]));
        prop_assert!(!layout.verify_symbol(layout.get_symbol_count(), symbol));
    }

    #[test]
    fn reversed_and_repeated_bodies_give_the_same_symbols_and_samples(parameters in generate_epochs(), ends: [Index; 2]) {
        let epoch = build_epoch(parameters);
        let [first, second] = ends.map(|end| end.index(epoch.layout.get_symbol_bytes() + 1));
        let range = first.min(second)..first.max(second);
        let droplets = [0, 3, 11].map(|slot| DropletId { slice: 5, slot });
        let mut sampler = DropletSampler::new(epoch.layout.clone(), droplets.map(|droplet| (droplet, range.clone()))).unwrap();
        let (mut builder, mut symbols) = (SymbolBuilder::new(epoch.layout.clone(), &BufferPool::new()), Vec::new());
        for (height, body) in epoch.bodies.iter().enumerate().rev().flat_map(|entry| [entry; 2]) {
            builder.add_body(height as u64, body, |symbol| symbols.push(symbol)).unwrap();
            sampler.add_body(height as u64, body).unwrap();
        }
        builder.finish(|symbol| symbols.push(symbol)).unwrap();
        symbols.sort_by_key(|symbol| symbol.get_index());
        prop_assert!(symbols.iter().map(|symbol| &symbol[..]).eq(epoch.symbols.iter().map(|symbol| &symbol[..])));
        let expected = droplets.map(|droplet| epoch.compute_droplet(droplet)[range.clone()].to_vec());
        prop_assert_eq!(sampler.finish().unwrap(), expected);
    }
}

#[test]
fn every_byte_of_every_symbol_is_covered() {
    let TestEpoch { layout, symbols, .. } = TestEpoch::from_lengths(8, &[0, 3, 5000, 0, 0, 1024, 7, 4097]);
    for symbol in &symbols {
        for position in 0..symbol.len() {
            let mut changed = symbol.to_vec();
            changed[position] ^= 0x80;
            assert!(
                !layout.verify_symbol(symbol.get_index(), &changed),
                "symbol {}, byte {position}",
                symbol.get_index()
            );
        }
    }
}

#[test]
fn the_largest_symbol_count_works() {
    let TestEpoch { layout, symbols, bodies, .. } =
        TestEpoch::from_lengths(u16::MAX, &[1; u16::MAX as usize]);
    assert_eq!(layout.get_symbol_range(65_534), 65_534..65_535);
    assert_eq!(symbols[65_534][..], bodies[65_534]);
    assert!(layout.verify_symbol(65_534, &symbols[65_534]));
}

#[test]
fn default_epochs_have_under_half_a_percent_of_overhead() {
    for block_bytes in [2_000_000_u32, 1_999_001, 1_000_000, 600_000, 16_384] {
        let mut chain = ChainBuilder::new(&ChainParameters::default()).unwrap();
        let block_count = (256_u64 << 20).div_ceil(block_bytes.into());
        let headers = (0..block_count)
            .map(|height| chain.append_header(height * 5000, block_bytes, &[0; 32]))
            .collect();
        let symbol_bytes = EpochLayout::new(chain.get_genesis(), headers).unwrap().get_symbol_bytes();
        let ratio = symbol_bytes as f64 * 1024.0 / (block_count as f64 * f64::from(block_bytes));
        assert!(ratio < 1.005, "blocks of {block_bytes} bytes: ratio {ratio}");
    }
}

#[test]
fn sealer_finds_the_same_epochs_after_a_resume() {
    let bodies: Vec<Bytes> = [60, 0, 40, 0, 350, 99, 1, 5].map(|length| generate_body(1, length)).into();
    let coding = CodingParameters { epoch_bytes: 100, ..CodingParameters::default() };
    let (genesis, headers) = build_chain(false, coding, &bodies);
    let mut sealer = EpochSealer::new(&coding, None);
    let epochs: Vec<_> = headers.iter().filter_map(|header| sealer.push_header(header)).collect();
    let summaries: Vec<_> =
        epochs.iter().map(|epoch| (epoch.index, epoch.get_heights(), epoch.body_bytes)).collect();
    assert_eq!(summaries, [(0, 0..3, 100), (1, 3..5, 350), (2, 5..7, 100)]);
    assert_eq!((sealer.get_open_heights(), sealer.get_open_body_bytes()), (7..8, 5));

    let mut resumed = EpochSealer::new(&coding, Some(&epochs[0]));
    assert!(
        headers[3..].iter().filter_map(|header| resumed.push_header(header)).eq(epochs[1..].iter().copied())
    );
    assert_eq!(resumed, sealer);

    assert_eq!(EpochLayout::new(&genesis, headers[3..5].to_vec()).unwrap().get_heights(), 3..5);
    for range in [0..0, 0..2, 0..4] {
        assert!(matches!(
            EpochLayout::new(&genesis, headers[range].to_vec()),
            Err(LayoutError::NotAnEpoch { .. })
        ));
    }
    let with_gap = vec![headers[0].clone(), headers[2].clone()];
    assert!(matches!(EpochLayout::new(&genesis, with_gap), Err(LayoutError::NotConsecutive { height: 2 })));
}

#[test]
fn wrong_and_missing_bodies_are_refused() {
    let epoch = TestEpoch::from_lengths(4, &[3000, 3000]);
    let mut builder = SymbolBuilder::new(epoch.layout.clone(), &BufferPool::new());
    for body in [&epoch.bodies[1][..], &epoch.bodies[0][1..], &[&epoch.bodies[0][..], &[0]].concat()] {
        assert!(matches!(
            builder.add_body(0, body, |_| panic!("a wrong body gave a symbol")),
            Err(LayoutError::Body(_))
        ));
    }
    assert!(matches!(builder.add_body(2, &[], drop), Err(LayoutError::HeightOutsideEpoch { height: 2, .. })));
    builder.add_body(0, &epoch.bodies[0], drop).unwrap();
    assert!(matches!(builder.finish(drop), Err(LayoutError::MissingBody { height: 1 })));

    let request = (DropletId { slice: 0, slot: 0 }, 0..epoch.layout.get_symbol_bytes() + 1);
    assert!(matches!(DropletSampler::new(epoch.layout, [request]), Err(LayoutError::InvalidSample { .. })));
}

#[test]
fn an_empty_body_with_a_wrong_hash_is_refused() {
    let coding = CodingParameters { epoch_bytes: 1, ..CodingParameters::default() };
    let mut chain = ChainBuilder::new(&ChainParameters { coding, ..ChainParameters::default() }).unwrap();
    let headers = vec![chain.append_header(0, 0, &[7; 32]), chain.append_header(5000, 1, &[7; 32])];
    assert!(matches!(EpochLayout::new(chain.get_genesis(), headers), Err(LayoutError::Body(_))));
}

#[test]
fn coding_parameters_that_break_a_guarantee_are_refused() {
    let validate =
        |is_flat, coding| validate_coding(&build_chain(is_flat, coding, &[vec![0; 2_000_000].into()]).0);
    let default = CodingParameters::default();
    assert_eq!(validate(false, default), Ok(()));
    assert_eq!(validate(false, CodingParameters { min_saved_slices: 3, ..default }), Ok(()));
    assert!(matches!(
        validate(false, CodingParameters { symbol_count: 800, ..default }),
        Err(CodingError::TooFewSymbols { .. })
    ));
    assert!(matches!(
        validate(false, CodingParameters { epoch_bytes: u64::MAX, ..default }),
        Err(CodingError::SymbolTooLarge { .. })
    ));
    let few_slices = CodingParameters { slice_count: 256, ..default };
    assert!(matches!(validate(false, few_slices), Err(CodingError::TooManyDuplicates { .. })));
    assert_eq!(validate(false, CodingParameters { min_saved_slices: 257, ..few_slices }), Ok(()));
    for (coding, expected_key) in [
        (CodingParameters { slice_count: 199, ..default }, "slice_count"),
        (CodingParameters { symbol_count: 2048, ..default }, "min_saved_slices"),
    ] {
        assert!(
            matches!(validate(false, coding), Err(CodingError::TooFewSlices { key, .. }) if key == expected_key)
        );
    }
    for is_flat in [false, true] {
        let Err(CodingError::EpochTooSmall { minimum, .. }) =
            validate(is_flat, CodingParameters { epoch_bytes: 1, ..default })
        else {
            panic!("an epoch of one byte was accepted");
        };
        assert_eq!(validate(is_flat, CodingParameters { epoch_bytes: minimum, ..default }), Ok(()));
        assert!(validate(is_flat, CodingParameters { epoch_bytes: minimum - 1, ..default }).is_err());
    }
}

#[test]
fn layout_with_a_header_reader_has_the_same_symbols_and_reports_a_failed_or_false_read() {
    let lengths = Vec::from_iter((1..=2500).map(|index| index % 7 * 20));
    let TestEpoch { genesis, bodies, layout, symbols } = TestEpoch::from_lengths(16, &lengths);
    let headers =
        Vec::from_iter(layout.get_heights().map(|height| layout.load_header(height).unwrap().into_owned()));
    let mut other_headers = headers.clone();
    other_headers[1023].id = headers[0].id;
    for fault in [Err("media error".to_owned()), Ok(other_headers)] {
        let stored_headers = Arc::new(Mutex::new(Ok(headers.clone())));
        let source = stored_headers.clone();
        let read_headers = move |heights: std::ops::Range<u64>| {
            source
                .lock()
                .unwrap()
                .clone()
                .map(|headers| headers[heights.start as usize..heights.end as usize].to_vec())
        };
        let layout =
            Arc::new(EpochLayout::with_header_reader(&genesis, 0..2500, Box::new(read_headers)).unwrap());
        let (mut builder, mut built_symbols) =
            (SymbolBuilder::new(layout.clone(), &BufferPool::new()), Vec::new());
        for (height, body) in (0..).zip(&bodies) {
            builder.add_body(height, body, |symbol| built_symbols.push(symbol)).unwrap();
        }
        builder.finish(|symbol| built_symbols.push(symbol)).unwrap();
        assert!(built_symbols.iter().map(|symbol| &symbol[..]).eq(symbols.iter().map(|symbol| &symbol[..])));
        assert!(symbols.iter().all(|symbol| layout.verify_symbol(symbol.get_index(), symbol)));
        layout.check_headers().unwrap();

        *stored_headers.lock().unwrap() = fault;
        assert!(!layout.verify_symbol(0, &symbols[0]));
        assert!(matches!(layout.check_headers(), Err(LayoutError::UnreadableHeaders(_))));
    }
}
