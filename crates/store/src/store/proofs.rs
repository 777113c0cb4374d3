//! The calls of [`Store`] that select the headers of a proof.

use std::ops::Range;

use cistern_ledger::{
    CHECKPOINT_INTERVAL, Certificate, Header, ValidatorState, allows_handovers, get_pin_link_heights,
};

use super::Store;
use crate::error::{Result, StoreError};

type HeaderVisitor<'a> = dyn FnMut(Header, Option<Certificate>) + 'a;

impl Store {
    /// Returns the heights of the link between `height` and the pin of the genesis file.
    pub fn read_pin_link_heights(&self, height: u64) -> Result<Range<u64>> {
        let mut heights = get_pin_link_heights(&*self.genesis.ledger, height);
        if let Some(pin_height) = self.find_pin_below(height) {
            heights.start = self.find_last_handover(pin_height + 1)?.unwrap_or(0);
        }
        Ok(heights)
    }

    /// Returns the height of the pin, if the proof of `height` must show the validators since then.
    fn find_pin_below(&self, height: u64) -> Option<u64> {
        let ledger = &*self.genesis.ledger;
        get_pin_link_heights(ledger, height)
            .next()
            .filter(|&start| start < height && allows_handovers(ledger))
    }

    fn find_last_handover(&self, mut end_height: u64) -> Result<Option<u64>> {
        while let Some(last_height) = end_height.checked_sub(1) {
            let heights =
                last_height.saturating_sub(1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL..end_height;
            end_height = heights.start;
            let headers = self.read_headers(heights)?;
            if let Some(header) =
                headers.iter().rfind(|header| self.genesis.ledger.get_handover(header).is_some())
            {
                return Ok(Some(header.height));
            }
        }
        Ok(None)
    }

    /// Returns the headers that prove the block at `height`, for [`cistern_ledger::encode_proof_prefix`].
    pub fn read_proof_headers(&self, height: u64) -> Result<Vec<(Header, Option<Certificate>)>> {
        let mut proof = Vec::new();
        self.visit_proof_headers(height, &mut |header, certificate| proof.push((header, certificate)))?;
        Ok(proof)
    }

    /// Passes the result of [`read_proof_headers`](Self::read_proof_headers) to `on_header`, one header at a time.
    pub fn visit_proof_headers(&self, height: u64, on_header: &mut HeaderVisitor) -> Result<()> {
        let next_height = self.get_next_height();
        if height >= next_height {
            return Err(StoreError::UnknownHeight { height, next_height });
        }
        let ledger = &*self.genesis.ledger;
        let mut validators = ledger.get_initial_validators();
        let linked_heights = self.find_pin_below(height).map_or(height, |pin_height| pin_height + 1)..height;
        self.collect_handovers(0..linked_heights.start, &mut validators, on_header)?;
        // Above the pin, a proof needs each change, also one that a later handover reverts.
        for start in linked_heights.step_by(CHECKPOINT_INTERVAL as usize) {
            self.visit_handovers(start..height.min(start + CHECKPOINT_INTERVAL), &mut validators, on_header)?;
        }
        if ledger.verify_transition(&validators, &self.headers.read_cached_header(height)?).is_err() {
            let start_height = self.find_last_handover(height)?.map_or(0, |height| height + 1);
            self.read_headers(start_height..height)?.into_iter().for_each(|header| on_header(header, None));
        }
        let (certified_height, certificate) = self.read_next_certificate(height)?;
        for header in self.read_headers(height..certified_height + 1)? {
            let certificate = (header.height == certified_height).then(|| certificate.clone());
            on_header(header, certificate);
        }
        Ok(())
    }

    /// Returns the first held certificate from the stored `height` on.
    fn read_next_certificate(&self, height: u64) -> Result<(u64, Certificate)> {
        loop {
            let next_height = self.get_next_height();
            let end_height = next_height.min(height.next_multiple_of(CHECKPOINT_INTERVAL) + 1);
            match self.read_certificates(height..end_height)?.into_iter().next() {
                Some(entry) => return Ok(entry),
                // An append has made the certificate of the former tip optional.
                None if self.get_next_height() != next_height => {}
                None => return Err(StoreError::UnknownHeight { height, next_height }),
            }
        }
    }

    /// Bisects `heights`. A range that ends with the validators that it starts with needs no handover.
    fn collect_handovers(
        &self,
        heights: Range<u64>,
        validators: &mut ValidatorState,
        on_header: &mut HeaderVisitor,
    ) -> Result<()> {
        if self.read_cursor(heights.start)?.validators == self.read_cursor(heights.end)?.validators {
            return Ok(());
        }
        if heights.end - heights.start <= CHECKPOINT_INTERVAL {
            return self.visit_handovers(heights, validators, on_header);
        }
        let middle = heights.start.midpoint(heights.end);
        self.collect_handovers(heights.start..middle, validators, on_header)?;
        self.collect_handovers(middle..heights.end, validators, on_header)
    }

    /// Visits the handovers among `heights` that change `validators`, which are those of the last visited one.
    fn visit_handovers(
        &self,
        heights: Range<u64>,
        validators: &mut ValidatorState,
        on_header: &mut HeaderVisitor,
    ) -> Result<()> {
        let mut certificates = self.headers.read_certificates(heights.clone())?.into_iter();
        for header in self.read_headers(heights)? {
            if let Some(next) = self.genesis.ledger.get_handover(&header).filter(|next| next != validators) {
                let certificate = certificates.find(|entry| entry.0 == header.height).map(|entry| entry.1);
                *validators = next;
                on_header(header, certificate);
            }
        }
        Ok(())
    }
}
