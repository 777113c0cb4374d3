//! The decoder that an audit opens, outside any rebuild.

use cistern_code::Buffer;

use crate::fetch::PendingRequest;
use crate::state::context::Context;
use crate::wire::job::Job;
use crate::wire::message::Request;

/// Counts the outcomes that the decoder still owes. They precede those of a later decoder of the same epoch.
#[derive(Debug, Default)]
pub(super) struct PartialDecoder {
    epoch: u64,
    is_opening: bool,
    decode_count: u32,
    /// `None` unless the decoder is open.
    symbol_bytes: Option<u64>,
    is_in_use: bool,
}

impl PartialDecoder {
    /// Whether the decoder is closed and owes no outcome, so that it can be opened.
    pub(super) fn is_idle(&self) -> bool {
        !self.is_in_use && !self.is_opening && self.decode_count == 0
    }

    pub(super) fn get_symbol_bytes(&self) -> Option<u64> {
        self.symbol_bytes
    }

    pub(super) fn expects_opened(&self, epoch: u64) -> bool {
        self.is_opening && self.epoch == epoch
    }

    pub(super) fn expects_decoded(&self, epoch: u64) -> bool {
        self.decode_count > 0 && self.epoch == epoch
    }

    pub(super) fn open(&mut self, context: &mut Context, epoch: u64) {
        context.actions.run_job(Job::OpenDecoder { epoch, slice: None, uses_raw_bodies: false });
        *self = Self { epoch, is_opening: true, is_in_use: true, ..Self::default() };
    }

    /// `symbol_bytes` is `None` if the job failed.
    pub(super) fn handle_opened(&mut self, symbol_bytes: Option<u64>) {
        self.is_opening = false;
        self.symbol_bytes = symbol_bytes.filter(|_| self.is_in_use);
    }

    pub(super) fn decode_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        if let Request::Droplet { epoch, droplet } = pending.request {
            context.actions.run_job(Job::Decode { epoch, droplet, source: pending.connection, payload });
            self.decode_count += 1;
        }
    }

    pub(super) fn handle_decoded(&mut self) {
        self.decode_count -= 1;
    }

    pub(super) fn close(&mut self, context: &mut Context) {
        context.actions.run_job(Job::CloseDecoder(self.epoch));
        (self.is_in_use, self.symbol_bytes) = (false, None);
    }
}
