//! One epoch in a network whose liars know the graph and the client's state, and a client that rebuilds it.
//! `experiments/stalled-peel` compiles this file too.

use cistern_code::{
    BufferPool, DecodeEvent, Decoder, DropletGraph, DropletId, Offer, PeelGraph, SLICE_DROPLET_COUNT,
    SourceId, SymbolIndex, SymbolVerifier, xor_into,
};
use cistern_ledger::{BlockId, ChainId};
use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub const SYMBOL_COUNT: u16 = 1024;
/// More bits than there are wrong droplets, so that independent errors are linearly independent.
pub const SYMBOL_BYTES: usize = 256;
const SLICE_COUNT: usize = 1024;

/// Which sources lie. They withhold every droplet that would peel a symbol of the stopping set.
#[derive(Clone, Copy, Debug)]
pub enum Selection {
    Random,
    /// This many swaps of a local search for the honest set that peels the fewest symbols.
    StoppingSet(usize),
    /// The holders of all sparse droplets of the rarest symbols.
    RarestSymbols,
}

/// What liars add to each droplet that the client cannot verify on arrival.
#[derive(Clone, Copy, Debug)]
pub enum Errors {
    Independent,
    /// One error for all droplets, so that any two cancel.
    Identical,
    /// A random element of a space of this dimension.
    LowRank(usize),
    /// The droplets of one false epoch, whose difference from the true one has this rank.
    FalseEpoch(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Attack {
    pub honest_count: usize,
    /// Liars that `selection` chooses.
    pub liar_count: usize,
    /// Further liars that keep a clean record: they serve every droplet correctly that the client can verify
    /// on arrival. They are chosen adaptively, among the sources that the solver requests.
    pub hidden_liar_count: usize,
    pub selection: Selection,
    pub errors: Errors,
    /// Whether withholding raises `Offer::suspicion`. If not, the offer just disappears.
    pub reports_suspicion: bool,
}

/// The true symbols, which stand in for the headers.
pub struct TrueEpoch {
    pub symbols: Vec<Vec<u8>>,
    pub verification_count: AtomicUsize,
}

impl SymbolVerifier for TrueEpoch {
    fn get_symbol_bytes(&self) -> usize {
        SYMBOL_BYTES
    }

    fn verify_symbol(&self, index: SymbolIndex, bytes: &[u8]) -> bool {
        self.verification_count.fetch_add(1, Ordering::Relaxed);
        self.symbols[usize::from(index)] == bytes
    }
}

/// The network and the client.
pub struct Rebuild {
    pub epoch: Arc<TrueEpoch>,
    pub decoder: Decoder,
    /// Every droplet of the network, with the client's known symbols.
    pub peel_graph: PeelGraph,
    pub rng: Xoshiro256PlusPlus,
    /// The sources that sent a wrong payload, and those that the decoder rejected.
    pub corrupt_sources: BTreeSet<SourceId>,
    pub rejected: BTreeSet<SourceId>,
    pub download_count: usize,
    /// Batches of requests made for the solver.
    pub solver_fetch_count: usize,
    /// The most droplets that the decoder retained or asked for at a time.
    pub max_retained_count: usize,
    attack: Attack,
    offers: Vec<Offer>,
    is_requested: Vec<bool>,
    is_liar: Vec<bool>,
    hidden_liars: BTreeSet<SourceId>,
    is_in_stopping_set: Vec<bool>,
    error_basis: Vec<Vec<u8>>,
    symbol_errors: Vec<Vec<u8>>,
}

impl Rebuild {
    pub fn new(attack: Attack, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let graph = DropletGraph::new(ChainId(rng.random()), BlockId(rng.random()), SYMBOL_COUNT);
        let symbols = (0..SYMBOL_COUNT).map(|_| draw_payload(&mut rng)).collect();
        let epoch = Arc::new(TrueEpoch { symbols, verification_count: AtomicUsize::new(0) });
        let slices = rand::seq::index::sample(
            &mut rng,
            SLICE_COUNT,
            attack.honest_count + attack.liar_count + attack.hidden_liar_count,
        );
        let offers: Vec<Offer> = (0..)
            .zip(slices)
            .flat_map(|(source, slice)| {
                DropletId::list_slice(slice as u32).map(move |droplet| Offer {
                    droplet,
                    source,
                    suspicion: 0,
                })
            })
            .collect();
        let mut peel_graph = PeelGraph::new(SYMBOL_COUNT);
        for offer in &offers {
            peel_graph.add_droplet(&graph.get_neighbors(offer.droplet));
        }
        let (is_liar, is_in_stopping_set) =
            crate::selection::select_liars(&attack, &graph, &offers, &mut rng);
        let rank = match attack.errors {
            Errors::Independent | Errors::Identical => 1,
            Errors::LowRank(rank) | Errors::FalseEpoch(rank) => rank,
        };
        let error_basis: Vec<_> = (0..rank).map(|_| draw_payload(&mut rng)).collect();
        let symbol_errors = (is_in_stopping_set.iter())
            .map(
                |&is_false| {
                    if is_false { draw_from_span(&error_basis, &mut rng) } else { vec![0; SYMBOL_BYTES] }
                },
            )
            .collect();
        Self {
            decoder: Decoder::new(graph, epoch.clone(), &BufferPool::new()),
            is_requested: vec![false; offers.len()],
            corrupt_sources: BTreeSet::new(),
            hidden_liars: BTreeSet::new(),
            rejected: BTreeSet::new(),
            download_count: 0,
            solver_fetch_count: 0,
            max_retained_count: 0,
            epoch,
            rng,
            attack,
            offers,
            is_liar,
            is_in_stopping_set,
            peel_graph,
            error_basis,
            symbol_errors,
        }
    }

    /// Removes the liars of `Attack::selection`, and adds `copy_count` liars for each of the `slice_count` remaining
    /// slices with the most droplets of two or three symbols of the stopping set. Those withhold nothing.
    #[allow(dead_code, reason = "`experiments/stalled-peel` does not use it")]
    pub fn replace_liars_by_copies(&mut self, slice_count: usize, copy_count: usize) {
        let list_indices = |source: usize| {
            (0..SLICE_DROPLET_COUNT as usize).map(move |slot| source * SLICE_DROPLET_COUNT as usize + slot)
        };
        let (lost, mut remaining): (Vec<_>, Vec<_>) =
            (0..self.is_liar.len()).partition(|&source| self.is_liar[source]);
        lost.into_iter().flat_map(list_indices).for_each(|index| self.is_requested[index] = true);
        let score_droplet = |index: usize| {
            let neighbors = self.peel_graph.get_neighbors(index as u32).iter();
            match neighbors.filter(|&&symbol| self.is_in_stopping_set[usize::from(symbol)]).count() {
                2 => 10,
                3 => 3,
                _ => 0,
            }
        };
        remaining.sort_by_key(|&source| -list_indices(source).map(score_droplet).sum::<i32>());
        for &original in remaining[..slice_count].iter().cycle().take(slice_count * copy_count) {
            for index in list_indices(original) {
                let neighbors = self.peel_graph.get_neighbors(index as u32).to_vec();
                self.peel_graph.add_droplet(&neighbors);
                self.offers.push(Offer { source: self.is_liar.len() as SourceId, ..self.offers[index] });
                self.is_requested.push(false);
            }
            // The solver breaks ties by source id, which must not tell who lies.
            let copy = self.is_liar.len();
            self.is_liar.push(true);
            if self.rng.random() {
                self.is_liar.swap(original, copy);
            }
        }
    }

    /// Alternates peeling and `solve`, which returns whether to go on. Returns whether the epoch was rebuilt.
    pub fn run_with(&mut self, mut solve: impl FnMut(&mut Self) -> bool) -> bool {
        loop {
            while let Some(offer) = self.find_singleton() {
                self.fetch_droplet(offer.droplet, offer.source);
            }
            if self.decoder.is_complete() || !solve(self) {
                return self.decoder.is_complete();
            }
        }
    }

    /// Calls the product's solver and fetches what it asks for, as a node does. Returns whether it succeeded.
    pub fn solve_with_decoder(&mut self) -> bool {
        while !self.decoder.is_complete() {
            let result = self.decoder.solve(&self.list_offers());
            if result.events.is_empty() && result.needed.is_empty() {
                return false;
            }
            self.handle_events(&result.events);
            self.max_retained_count =
                self.max_retained_count.max(self.decoder.get_retained_count() + result.needed.len());
            self.solver_fetch_count += usize::from(!result.needed.is_empty());
            for &(droplet, source) in &result.needed {
                if !self.rejected.contains(&source) {
                    self.fetch_droplet(droplet, source);
                }
            }
        }
        true
    }

    /// Returns the droplets not yet requested from sources not yet rejected.
    pub fn list_offers(&self) -> Vec<Offer> {
        (0..self.offers.len())
            .filter(|&index| self.is_available(index))
            .map(|index| self.offers[index])
            .collect()
    }

    /// Requests a droplet and adds it to the decoder. Returns its payload, or `None` if it was withheld.
    pub fn fetch_droplet(&mut self, droplet: DropletId, source: SourceId) -> Option<Vec<u8>> {
        let index = get_droplet_index(droplet, source) as usize;
        assert!(!std::mem::replace(&mut self.is_requested[index], true), "{droplet} was requested twice");
        let neighbors = self.peel_graph.get_neighbors(index as u32).to_vec();
        let mut payload = sum_rows(&self.epoch.symbols, &neighbors);
        let is_liar = self.is_liar[source as usize];
        let singleton = self.peel_graph.get_singleton(index as u32);
        if is_liar && singleton.is_some_and(|symbol| self.is_in_stopping_set[usize::from(symbol)]) {
            let source_offers = self.offers.iter_mut().filter(|offer| offer.source == source);
            source_offers.for_each(|offer| offer.suspicion += u32::from(self.attack.reports_suspicion));
            return None;
        }
        if self.peel_graph.get_unknown_degree(index as u32) > 1
            && (is_liar || self.recruit_hidden_liar(source))
        {
            let error = self.draw_error(&neighbors);
            self.corrupt_sources.extend(error.iter().any(|&byte| byte != 0).then_some(source));
            xor_into(&mut payload, &[&error]);
        }
        self.download_count += 1;
        let events = self.decoder.add_droplet(droplet, source, payload.clone().into());
        self.handle_events(&events);
        Some(payload)
    }

    pub fn handle_events(&mut self, events: &[DecodeEvent]) {
        for event in events {
            match *event {
                DecodeEvent::Resolved { symbol, .. } => self.peel_graph.mark_known(symbol, |_| {}),
                DecodeEvent::Rejected { source, .. } => drop(self.rejected.insert(source)),
                DecodeEvent::Redundant { .. } | DecodeEvent::Retained { .. } => {}
            }
        }
    }

    /// Returns whether `source` is a hidden liar. Half of the requests recruit one, while any are left.
    fn recruit_hidden_liar(&mut self, source: SourceId) -> bool {
        if self.hidden_liars.len() < self.attack.hidden_liar_count && self.rng.random() {
            self.hidden_liars.insert(source);
        }
        self.hidden_liars.contains(&source)
    }

    fn is_available(&self, index: usize) -> bool {
        !self.is_requested[index] && !self.rejected.contains(&self.offers[index].source)
    }

    fn find_singleton(&self) -> Option<Offer> {
        let is_singleton = |index: usize| self.peel_graph.get_singleton(index as u32).is_some();
        (0..self.offers.len())
            .find(|&index| is_singleton(index) && self.is_available(index))
            .map(|index| self.offers[index])
    }

    fn draw_error(&mut self, neighbors: &[SymbolIndex]) -> Vec<u8> {
        match self.attack.errors {
            Errors::Independent => draw_payload(&mut self.rng),
            Errors::Identical => self.error_basis[0].clone(),
            Errors::LowRank(_) => draw_from_span(&self.error_basis, &mut self.rng),
            Errors::FalseEpoch(_) => sum_rows(&self.symbol_errors, neighbors),
        }
    }
}

/// Returns the position of a droplet in `Rebuild::peel_graph`.
pub fn get_droplet_index(droplet: DropletId, source: SourceId) -> u32 {
    source as u32 * SLICE_DROPLET_COUNT + droplet.slot
}

fn draw_payload(rng: &mut impl Rng) -> Vec<u8> {
    rng.random::<[u8; SYMBOL_BYTES]>().to_vec()
}

fn draw_from_span(basis: &[Vec<u8>], rng: &mut impl Rng) -> Vec<u8> {
    let selected: Vec<u16> = (0..basis.len() as u16).filter(|_| rng.random()).collect();
    sum_rows(basis, &selected)
}

fn sum_rows(rows: &[Vec<u8>], indices: &[u16]) -> Vec<u8> {
    let mut sum = vec![0; SYMBOL_BYTES];
    xor_into(&mut sum, &indices.iter().map(|&index| &rows[usize::from(index)][..]).collect::<Vec<_>>());
    sum
}
