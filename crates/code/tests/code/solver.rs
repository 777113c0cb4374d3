use crate::adversary::{Attack, Errors, Rebuild, SYMBOL_COUNT, Selection};
use crate::fixture::TestEpoch;
use cistern_code::{BufferPool, Decoder, DropletId, Offer, SolveResult};

const SWAP_COUNT: usize = 2000;
const HONEST_NETWORK: Attack = Attack {
    honest_count: 120,
    liar_count: 0,
    hidden_liar_count: 0,
    selection: Selection::Random,
    errors: Errors::Independent,
    reports_suspicion: true,
};
const ALL_ERRORS: [Errors; 5] = [
    Errors::Independent,
    Errors::Identical,
    Errors::LowRank(32),
    Errors::FalseEpoch(1),
    Errors::FalseEpoch(1024),
];

/// Checks that peeling stalls, that the solver completes the epoch, and that blame is exact.
fn check_rebuild(attack: Attack, seed: u64, max_download_ratio: f64) {
    let mut rebuild = Rebuild::new(attack, seed);
    assert!(!rebuild.run_with(|_| false), "{attack:?}, seed {seed}: peeling did not stall");
    assert!(rebuild.run_with(Rebuild::solve_with_decoder), "{attack:?}, seed {seed}: not rebuilt");
    assert!(
        (0..)
            .zip(&rebuild.epoch.symbols)
            .all(|(index, symbol)| rebuild.decoder.get_symbol(index).unwrap()[..] == symbol[..])
    );
    assert_eq!(rebuild.rejected, rebuild.corrupt_sources, "{attack:?}, seed {seed}");
    let download_ratio = rebuild.download_count as f64 / f64::from(SYMBOL_COUNT);
    assert!(download_ratio <= max_download_ratio, "{attack:?}, seed {seed}: download ratio {download_ratio}");
}

#[test]
fn honest_slices_near_the_rank_threshold_rebuild_without_waste() {
    for (seed, honest_count) in (0..).zip([90, 95, 100, 105]) {
        check_rebuild(Attack { honest_count, ..HONEST_NETWORK }, seed, 1.03);
    }
}

#[test]
fn a_stalled_epoch_without_lies_takes_one_fetch_and_no_redundant_droplet() {
    for (seed, honest_count) in (0..).zip([90, 100]) {
        let mut rebuild = Rebuild::new(Attack { honest_count, ..HONEST_NETWORK }, seed);
        assert!(rebuild.run_with(Rebuild::solve_with_decoder));
        assert_eq!((rebuild.solver_fetch_count, rebuild.download_count), (1, SYMBOL_COUNT.into()));
    }
}

#[test]
fn liars_that_withhold_a_stopping_set_and_collude_are_overcome() {
    for (seed, errors) in (0..).zip(ALL_ERRORS) {
        check_rebuild(
            Attack {
                liar_count: 80,
                selection: Selection::StoppingSet(SWAP_COUNT),
                errors,
                ..HONEST_NETWORK
            },
            seed,
            1.1,
        );
    }
}

#[test]
fn liars_that_hold_the_rarest_symbols_are_overcome() {
    for (seed, errors) in (0..).zip(ALL_ERRORS) {
        check_rebuild(
            Attack { liar_count: 80, selection: Selection::RarestSymbols, errors, ..HONEST_NETWORK },
            seed,
            1.3,
        );
    }
}

#[test]
fn liars_that_evade_suspicion_are_overcome() {
    for selection in [Selection::StoppingSet(SWAP_COUNT), Selection::RarestSymbols] {
        for (seed, errors) in (10..).zip(ALL_ERRORS) {
            check_rebuild(
                Attack { liar_count: 80, selection, errors, reports_suspicion: false, ..HONEST_NETWORK },
                seed,
                1.3,
            );
        }
    }
}

/// With these seeds and independent errors, the search fails without its parity checks.
#[test]
fn hidden_liars_in_a_stall_without_short_combinations_are_overcome() {
    for (seed, errors) in [(1, Errors::Independent), (8, Errors::LowRank(32)), (19, Errors::LowRank(12))] {
        let selection = Selection::StoppingSet(20_000);
        check_rebuild(
            Attack { liar_count: 70, hidden_liar_count: 10, selection, errors, ..HONEST_NETWORK },
            seed,
            1.3,
        );
    }
}

/// With this seed the droplets that the first combinations fetch do not suffice to separate the liars.
#[test]
fn a_search_that_keeps_failing_fetches_more_droplets() {
    let (selection, errors) = (Selection::StoppingSet(60_000), Errors::LowRank(16));
    check_rebuild(
        Attack { liar_count: 65, hidden_liar_count: 15, selection, errors, ..HONEST_NETWORK },
        11,
        1.3,
    );
}

#[test]
fn too_few_slices_exhaust_the_solver_and_blame_nobody() {
    let mut rebuild = Rebuild::new(Attack { honest_count: 70, ..HONEST_NETWORK }, 0);
    assert!(!rebuild.run_with(Rebuild::solve_with_decoder));
    assert!(rebuild.rejected.is_empty());
    assert!(rebuild.download_count <= usize::from(SYMBOL_COUNT) - rebuild.decoder.get_unknown_count() + 10);
}

#[test]
fn offers_that_never_arrive_exhaust_the_solver_until_they_do() {
    let epoch = TestEpoch::from_lengths(40, &[90_000]);
    let mut decoder =
        Decoder::new(epoch.layout.get_graph().clone(), epoch.layout.clone(), &BufferPool::new());
    // Only dense droplets, so nothing peels.
    let list_offers = |slice| {
        [10, 11].map(|slot| Offer { droplet: DropletId { slice, slot }, source: slice.into(), suspicion: 0 })
    };
    let offers: Vec<Offer> = (0..30).flat_map(list_offers).collect();
    assert!((0..100).any(|_| decoder.solve(&offers) == SolveResult::default()));
    while !decoder.is_complete() {
        let result = decoder.solve(&offers);
        assert_ne!(result, SolveResult::default());
        for (droplet, source) in result.needed {
            decoder.add_droplet(droplet, source, epoch.compute_droplet(droplet).into());
        }
    }
}
