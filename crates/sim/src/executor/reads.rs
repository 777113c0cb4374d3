//! The simulated cache of historic reads, which records only which symbols it holds.

use cistern_protocol::{CopyId, LocalError, ReadJob, ReadOutcome, ReadStep, Request, SymbolMap};

use super::{Executor, JobContext};
use crate::counters::Counter;
use crate::payload::Payload;

impl Executor {
    pub(super) fn execute_read_job(
        &mut self,
        context: &mut JobContext,
        job: ReadJob,
        disk: Result<(), LocalError>,
    ) -> Option<ReadOutcome> {
        match job {
            ReadJob::Open(epoch) => {
                let map = SymbolMap::new(&context.world.chain.get_epoch(epoch).layout);
                return Some(ReadOutcome::Opened { epoch, result: disk.map(|()| map) });
            }
            ReadJob::Resolve { step, payload } => {
                let payload = payload.map(|payload| Payload::from_buffer(&payload));
                let result = disk.and_then(|()| self.resolve_symbol(context, step, payload));
                return Some(ReadOutcome::Resolved { step, result });
            }
            ReadJob::Spill { .. } => {}
            ReadJob::Evict { epoch, symbol } => _ = self.cached_symbols.remove(&(epoch, symbol)),
            ReadJob::Close(epoch) => self.cached_symbols.retain(|key| key.0 != epoch),
        }
        None
    }

    fn resolve_symbol(
        &mut self,
        context: &mut JobContext,
        ReadStep { epoch, droplet, symbol, source }: ReadStep,
        payload: Option<Payload>,
    ) -> Result<bool, LocalError> {
        let chain = &context.world.chain;
        let symbols = chain.get_epoch(epoch);
        for neighbor in symbols.get_graph().get_neighbors(droplet) {
            let is_cached = self.cached_symbols.contains(&(epoch, neighbor));
            assert!(is_cached || neighbor == symbol, "symbol {neighbor} of epoch {epoch} is not cached");
        }
        let payload = payload
            .or_else(|| context.store.read_response(chain, &Request::Droplet { epoch, droplet }))
            .ok_or_else(|| LocalError(format!("epoch {epoch} has no slice")))?;
        let is_correct = payload == symbols.encode_droplet(droplet);
        context.counters[if is_correct { Counter::ResolvingBytes } else { Counter::LieBytes }] +=
            payload.byte_count;
        if is_correct {
            self.cached_symbols.insert((epoch, symbol));
        } else if source.is_none() {
            context.store.refute_manifest(chain, CopyId { epoch, slice: droplet.slice });
        }
        Ok(is_correct)
    }
}
