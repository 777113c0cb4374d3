//! The decode budget when decoders close late, and when the order of epochs changes.

use std::ops::Range;
use std::time::Duration;

use crate::common::*;
use cistern_protocol::*;
use rangemap::RangeSet;

const EPOCH_BYTES: u64 = 256 << 20;

/// A node with 8 epochs and no peers, whose decoders open with a given part of their symbols.
struct ScriptedNode {
    node: Protocol,
    elapsed: Duration,
    opened_epochs: Vec<u64>,
    closed_epochs: Vec<u64>,
}

impl ScriptedNode {
    fn new(decode_budget_bytes: u64, slice_epochs: Range<u64>) -> Self {
        let config = Config { decode_budget_bytes, is_full_rebuild: true, ..create_config() };
        let held = RangeSet::from_iter([slice_epochs]);
        let inventory =
            Inventory { slice_epochs: held.clone(), verified_epochs: held, ..Inventory::default() };
        let (elapsed, opened_epochs, closed_epochs) = Default::default();
        Self { node: create_protocol(config, 8, inventory), elapsed, opened_epochs, closed_epochs }
    }

    /// Applies `event`, and runs for 20 steps. It answers only `OpenDecoder`.
    fn run_after(&mut self, event: Event, known_count: u16) {
        let mut events = vec![event];
        for _ in 0..20 {
            self.elapsed += STEP;
            let now = get_clocks(self.elapsed);
            events.drain(..).for_each(|event| self.node.handle_event(now, event));
            while let Some(action) = self.node.poll_action(now) {
                match action {
                    Action::Run(Job::OpenDecoder { epoch, .. }) => {
                        self.opened_epochs.push(epoch);
                        let known_symbols = (0..known_count).collect();
                        let result = Ok(OpenedDecoder { symbol_bytes: EPOCH_BYTES / 1024, known_symbols });
                        events.push(Event::Outcome(Outcome::DecoderOpened { epoch, result }));
                    }
                    Action::Run(Job::CloseDecoder(epoch)) => self.closed_epochs.push(epoch),
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn the_next_epoch_waits_until_a_closed_decoder_is_freed() {
    let mut node = ScriptedNode::new(EPOCH_BYTES, 0..8);
    node.run_after(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..2 }, 1024);
    let delivered = Outcome::Delivered { stream: StreamId::OUTPUT, next_height: 1, result: Ok(()) };
    node.run_after(Event::Outcome(delivered), 0);
    assert_eq!((&node.opened_epochs, &node.closed_epochs), (&vec![0], &vec![0]));
    node.run_after(Event::Outcome(Outcome::DecoderClosed(0)), 0);
    assert_eq!(node.opened_epochs, [0, 1]);
}

#[test]
fn a_new_first_epoch_displaces_only_an_epoch_that_leaves_it_no_room() {
    for (known_count, expected_closed_epochs) in [(500, vec![]), (900, vec![7])] {
        let mut node = ScriptedNode::new(EPOCH_BYTES * 3 / 2, 0..7);
        node.run_after(Event::StreamClosed(StreamId(1)), known_count);
        assert_eq!(node.opened_epochs, [7]);
        node.run_after(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..1 }, 0);
        assert_eq!(node.closed_epochs, expected_closed_epochs);
    }
}

#[test]
fn stalled_consumers_take_the_memory_of_the_lookahead() {
    let mut node = ScriptedNode::new(2 * EPOCH_BYTES, 0..8);
    node.run_after(Event::StreamOpened { stream: StreamId::OUTPUT, heights: 0..8 }, 1024);
    assert_eq!((&node.opened_epochs, &node.closed_epochs), (&vec![0, 1], &vec![]));
    for index in 1..=8 {
        node.run_after(Event::StreamOpened { stream: StreamId(index), heights: 0..1 }, 1024);
    }
    assert_eq!(node.closed_epochs, [1]);
}

#[test]
fn submission_overlaps_its_steps_only_within_a_reserve() {
    let builder = cistern_ledger::reference::ChainBuilder::new(&Default::default()).unwrap();
    let budgets = Vec::from_iter(
        (64..2048).map(|limit_mib| memory::MemoryBudget::new(limit_mib << 20, builder.get_genesis())),
    );
    assert!(budgets.is_sorted_by_key(|budget| memory::has_submit_reserve(budget.decode_bytes)));
    assert_eq!((budgets[0].submit_bytes, budgets[960].submit_bytes), (0, 6 << 20));
    for budget in budgets.iter().filter(|budget| memory::has_submit_reserve(budget.decode_bytes)) {
        assert_eq!(budget.submit_bytes, 6 << 20, "{budget:?}");
    }
}
