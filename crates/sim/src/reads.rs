//! Issues the scenario's `[reads]` between steps. The simulated executor delivers only verified blocks.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::time::Duration;

use cistern_protocol::{Event, StreamId};
use cistern_scenario::read_workload::{PlannedRead, plan_reads};
use cistern_scenario::report::{ReadSample, ReadsReport};
use cistern_scenario::spec::ReadsSpec;

use crate::counters::Counter;
use crate::node::Node;
use crate::world::{NodeIndex, World};

pub struct Reader {
    planned: Peekable<Box<dyn Iterator<Item = PlannedRead>>>,
    members: Vec<NodeIndex>,
    deadline: Duration,
    pending: BTreeMap<StreamId, ReadSample>,
    finished: Vec<ReadSample>,
    last_stream: StreamId,
}

impl Reader {
    pub fn new(world: &World, spec: &ReadsSpec, seed: u64) -> Self {
        let members: Vec<_> =
            (0..world.plans.len()).filter(|&index| world.plans[index].group.name == spec.group).collect();
        let planned: Box<dyn Iterator<Item = _>> =
            Box::new(plan_reads(spec, seed, members.len(), world.chain.blocks.get_initial_block_count()));
        Self {
            planned: planned.peekable(),
            members,
            deadline: Duration::from_secs_f64(spec.deadline_s),
            pending: BTreeMap::new(),
            finished: Vec::new(),
            last_stream: StreamId::OUTPUT,
        }
    }

    pub fn has_pending_reads(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Starts the reads that are due, on the nodes that are up.
    pub fn start_reads(&mut self, world: &World, nodes: &mut [Node], now_ns: u64) {
        let now = Duration::from_nanos(now_ns - world.start_ns);
        while let Some(read) = self.planned.next_if(|read| read.start_time <= now) {
            let node = &mut nodes[self.members[read.node_index]];
            if !node.is_up() {
                continue;
            }
            self.last_stream.0 += 1;
            let (stream, heights) = (self.last_stream, read.height..read.height + 1);
            node.transport.events.push_back(Event::StreamOpened { stream, heights });
            node.request_batch(world, now_ns);
            let (read, downloaded_bytes) =
                (PlannedRead { start_time: now, ..read }, Some(node.counters[Counter::DownloadedBytes]));
            self.pending.insert(
                stream,
                ReadSample { read, end_time: now + self.deadline, is_answered: false, downloaded_bytes },
            );
        }
    }

    /// Ends the reads that were delivered or have reached their deadline.
    pub fn finish_reads(&mut self, world: &World, nodes: &mut [Node], now_ns: u64) {
        let get_time = |time_ns| Duration::from_nanos(time_ns - world.start_ns);
        self.pending.retain(|&stream, sample| {
            let node = &mut nodes[self.members[sample.read.node_index]];
            if let Some(delivered_ns) = node.observer.read_deliveries_ns.remove(&stream) {
                (sample.end_time, sample.is_answered) = (get_time(delivered_ns), true);
            } else if get_time(now_ns) < sample.end_time {
                return true;
            }
            if node.is_running() {
                node.transport.events.push_back(Event::StreamClosed(stream));
            }
            self.finished.push(sample.clone());
            false
        });
    }

    pub fn build_report(self, world: &World) -> ReadsReport {
        ReadsReport::measure(&world.chain.blocks, self.finished)
    }
}
