//! The two methods that lost. Both download every offer and then work by linear algebra alone.
//!
//! A row holds the whole 2,048-bit payload. With real payloads it would hold a linear fingerprint.

use crate::adversary::{Rebuild, SYMBOL_BYTES, SYMBOL_COUNT, get_droplet_index};
use cistern_code::{DecodeEvent, Offer, SymbolIndex, VerifiedSymbol};
use fixedbitset::FixedBitSet;
use rand::prelude::*;
use std::collections::BTreeMap;

/// A row is `neighbors | payload | droplets that were summed`.
const PAYLOAD_START: usize = SYMBOL_COUNT as usize;
const MEMBERS_START: usize = PAYLOAD_START + 8 * SYMBOL_BYTES;
const MAX_INFORMATION_SETS: usize = 200;

/// The droplets downloaded so far.
#[derive(Default)]
pub struct Downloads(Vec<(Offer, Vec<u8>)>);

impl Downloads {
    /// Syndrome decoding (Metzner and Kapturowski): if the errors are linearly independent, a parity check
    /// holds only if all its droplets are correct. Solves from the droplets of the checks that hold.
    pub fn solve_by_syndromes(&mut self, rebuild: &mut Rebuild) -> bool {
        let rows = self.download_rows(rebuild);
        let (_, checks) = reduce_rows(rows.iter().map(|(_, row)| row), MEMBERS_START);
        let is_correct = |index: usize| checks.iter().any(|check| check.contains(MEMBERS_START + index));
        add_solution(
            rebuild,
            rows.iter().enumerate().filter(|(index, _)| is_correct(*index)).map(|(_, (_, row))| row),
        )
    }

    /// Information set decoding: Gaussian elimination over the sources in random order, unsuspected first.
    pub fn solve_by_information_sets(&mut self, rebuild: &mut Rebuild) -> bool {
        let mut rows = self.download_rows(rebuild);
        (0..MAX_INFORMATION_SETS).any(|_| {
            let ranks: BTreeMap<_, u64> =
                rows.iter().map(|(offer, _)| (offer.source, rebuild.rng.random())).collect();
            rows.sort_by_key(|(offer, _)| (offer.suspicion, ranks[&offer.source]));
            add_solution(rebuild, rows.iter().map(|(_, row)| row))
        })
    }

    /// Returns a row for each droplet of a source that is not rejected, with the known symbols XORed out.
    fn download_rows(&mut self, rebuild: &mut Rebuild) -> Vec<(Offer, FixedBitSet)> {
        let offers = rebuild.list_offers();
        rebuild.solver_fetch_count += usize::from(!offers.is_empty());
        for offer in offers {
            self.0.extend(rebuild.fetch_droplet(offer.droplet, offer.source).map(|payload| (offer, payload)));
        }
        self.0.retain(|(offer, _)| !rebuild.rejected.contains(&offer.source));
        let build_row = |(index, (offer, payload)): (usize, &(Offer, Vec<u8>))| {
            let (mut row, mut payload) =
                (FixedBitSet::with_capacity(MEMBERS_START + self.0.len()), payload.clone());
            for &neighbor in rebuild.peel_graph.get_neighbors(get_droplet_index(offer.droplet, offer.source))
            {
                match rebuild.decoder.get_symbol(neighbor) {
                    Some(symbol) => cistern_code::xor_into(&mut payload, &[symbol]),
                    None => row.insert(neighbor.into()),
                }
            }
            row.extend(
                (0..8 * SYMBOL_BYTES)
                    .filter(|bit| payload[bit / 8] >> (bit % 8) & 1 == 1)
                    .map(|bit| PAYLOAD_START + bit),
            );
            row.insert(MEMBERS_START + index);
            (*offer, row)
        };
        self.0.iter().enumerate().map(build_row).collect()
    }
}

/// Gauss-Jordan elimination on the first `column_count` columns. Returns the rows by pivot, and the rows
/// that became zero in those columns.
fn reduce_rows<'a>(
    rows: impl Iterator<Item = &'a FixedBitSet>,
    column_count: usize,
) -> (Vec<(usize, FixedBitSet)>, Vec<FixedBitSet>) {
    let (mut basis, mut dependent_rows) = (Vec::<(usize, FixedBitSet)>::new(), Vec::new());
    for original in rows {
        let mut row = original.clone();
        basis.iter().filter(|(pivot, _)| original.contains(*pivot)).for_each(|(_, other)| row ^= other);
        match row.minimum().filter(|&pivot| pivot < column_count) {
            Some(pivot) => {
                basis
                    .iter_mut()
                    .filter(|(_, other)| other.contains(pivot))
                    .for_each(|(_, other)| *other ^= &row);
                basis.push((pivot, row));
            }
            None => dependent_rows.push(row),
        }
    }
    (basis, dependent_rows)
}

/// Verifies each symbol that `rows` determine. Returns whether any was correct.
fn add_solution<'a>(rebuild: &mut Rebuild, rows: impl Iterator<Item = &'a FixedBitSet>) -> bool {
    let unknown_count = rebuild.decoder.get_unknown_count();
    for (pivot, row) in reduce_rows(rows, PAYLOAD_START).0 {
        let symbol = pivot as SymbolIndex;
        if row.count_ones(..PAYLOAD_START) > 1 || rebuild.decoder.get_symbol(symbol).is_some() {
            continue;
        }
        let read_byte =
            |byte: usize| (0..8).map(|bit| u8::from(row[PAYLOAD_START + 8 * byte + bit]) << bit).sum();
        let payload: Vec<u8> = (0..SYMBOL_BYTES).map(read_byte).collect();
        if let Ok(verified) = VerifiedSymbol::verify(&*rebuild.epoch, symbol, payload.into()) {
            let mut events = rebuild.decoder.add_symbol(verified);
            events.push(DecodeEvent::Resolved { symbol, origin: None });
            rebuild.handle_events(&events);
        }
    }
    rebuild.decoder.get_unknown_count() < unknown_count
}
