use crate::fixture::{TestEpoch, generate_body};
use cistern_code::{BufferPool, DecodeEvent, Decoder, DropletId, SliceEncoder};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use std::collections::BTreeMap;

fn create_decoder(epoch: &TestEpoch) -> Decoder {
    Decoder::new(epoch.layout.get_graph().clone(), epoch.layout.clone(), &BufferPool::new())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn exactly_the_wrong_payloads_are_rejected(is_flat: bool, symbol_count in 1..60_u16, seed: u64) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let bodies = (0..30).map(|_| generate_body(rng.random_range(0..3), rng.random_range(1..6000))).collect();
        let epoch = TestEpoch::new(is_flat, symbol_count, bodies);
        let mut decoder = create_decoder(&epoch);
        decoder.set_encoder(SliceEncoder::new(epoch.layout.get_graph(), DropletId::list_slice(999), &BufferPool::new()));
        // Each droplet comes from source 0, which is honest, and from source 1, which lies.
        let droplets = (0..symbol_count.into()).flat_map(DropletId::list_slice);
        let mut arrivals: Vec<_> = droplets.flat_map(|droplet| [(droplet, 0), (droplet, 1)]).collect();
        arrivals.shuffle(&mut rng);
        let mut is_accepted = BTreeMap::new();
        for &(droplet, source) in &arrivals {
            let mut payload = epoch.compute_droplet(droplet);
            let position = rng.random_range(0..payload.len());
            match (source, rng.random_range(0..4)) {
                (0, _) => {}
                (_, 0) => payload.push(0),
                (_, 1) => payload.truncate(position),
                (_, 2) => *payload.last_mut().unwrap() ^= 1,
                _ => payload[position] ^= 1,
            }
            let events = match rng.random() {
                true => decoder.add_droplet(droplet, source, payload.into()),
                false => decoder.add_droplet_copy(droplet, source, &payload),
            };
            for event in events {
                let (origin, verdict) = match event {
                    DecodeEvent::Resolved { origin, .. } => (origin.unwrap(), true),
                    DecodeEvent::Redundant { droplet, source } => ((droplet, source), true),
                    DecodeEvent::Rejected { droplet, source } => ((droplet, source), false),
                    DecodeEvent::Retained { .. } => continue,
                };
                prop_assert_eq!(is_accepted.insert(origin, verdict), None);
            }
        }
        prop_assert_eq!(is_accepted, arrivals.into_iter().map(|origin| (origin, origin.1 == 0)).collect::<BTreeMap<_, _>>());
        prop_assert_eq!((decoder.get_unknown_count(), decoder.get_retained_count()), (0, 0));
        prop_assert!(epoch.symbols.iter().all(|symbol| decoder.get_symbol(symbol.get_index()).unwrap()[..] == symbol[..]));
        let slice = decoder.take_encoder().unwrap().finish().unwrap();
        prop_assert!(slice.iter().all(|droplet| droplet[..] == epoch.compute_droplet(droplet.get_id())));
    }
}

#[test]
fn a_droplet_becomes_its_symbol_without_a_copy() {
    let epoch = TestEpoch::from_lengths(4, &[9000]);
    let (mut decoder, droplet) = (create_decoder(&epoch), DropletId { slice: 0, slot: 0 });
    let payload = epoch.compute_droplet(droplet);
    let address = payload.as_ptr();
    let [DecodeEvent::Resolved { symbol, origin }] = decoder.add_droplet(droplet, 7, payload.into())[..]
    else {
        panic!("a plain copy did not resolve its symbol");
    };
    assert_eq!((origin, decoder.get_symbol(symbol).unwrap().as_ptr()), (Some((droplet, 7)), address));
}

#[test]
fn symbols_from_raw_bodies_peel_retained_droplets() {
    let epoch = TestEpoch::from_lengths(40, &[90_000]);
    let (mut decoder, droplet) = (create_decoder(&epoch), DropletId { slice: 0, slot: 10 });
    let events = decoder.add_droplet(droplet, 7, epoch.compute_droplet(droplet).into());
    assert_eq!(events, [DecodeEvent::Retained { droplet, source: 7 }]);
    let neighbors = epoch.layout.get_graph().get_neighbors(droplet);
    let events: Vec<_> = neighbors[1..]
        .iter()
        .flat_map(|&index| decoder.add_symbol(epoch.symbols[usize::from(index)].clone()))
        .collect();
    assert_eq!(events, [DecodeEvent::Resolved { symbol: neighbors[0], origin: Some((droplet, 7)) }]);
}
