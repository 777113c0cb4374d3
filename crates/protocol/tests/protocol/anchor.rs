//! Header sync below an anchor.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use cistern_protocol::*;

use crate::common::*;

const PIN_HEIGHT: u64 = 20_000;
const TIP_HEIGHT: u64 = 20_100;

/// A peer with its tip, the most headers in its responses, and its delay in steps.
struct Source {
    tip_height: u64,
    max_header_count: u64,
    delay_steps: u32,
}

const HONEST_SOURCE: Source =
    Source { tip_height: TIP_HEIGHT, max_header_count: MAX_HEADERS_PER_REQUEST, delay_steps: 2 };

/// Applies headers as the store does. Each has a certificate.
struct StoreModel {
    next_height: u64,
    anchor_heights: BTreeSet<u64>,
}

impl StoreModel {
    fn get_inventory(&self) -> Inventory {
        Inventory {
            anchor_height: self.anchor_heights.range(self.next_height..).next().copied(),
            ..Inventory::default()
        }
    }

    fn append_headers(&mut self, heights: Range<u64>) {
        let linked_end = match self.anchor_heights.range(heights.clone()).next_back() {
            _ if heights.end > PIN_HEIGHT => heights.end,
            Some(height) => height + 1,
            None => return,
        };
        let checkpoints =
            (heights.start..linked_end.min(PIN_HEIGHT)).filter(|height| height.is_multiple_of(256));
        self.anchor_heights.extend(checkpoints.chain([heights.start.min(PIN_HEIGHT) - 1]));
        if heights.start <= self.next_height {
            self.next_height = self.next_height.max(linked_end);
        }
    }
}

fn create_tip(height: u64) -> Option<Tip> {
    Some(Tip { height, id: BLOCK_ID, timestamp_ms: height })
}

/// Syncs to the tip. Returns the elapsed time, and the number of headers that each source has sent.
fn sync_headers(sources: &[Source]) -> (Duration, Vec<u64>) {
    let mut store = StoreModel { next_height: 1, anchor_heights: [PIN_HEIGHT].into() };
    let mut protocol =
        create_protocol(Config { block_interval_ms: 1, ..create_config() }, 1, store.get_inventory());
    let (mut events, mut responses, mut header_counts) =
        (VecDeque::new(), Vec::new(), vec![0; sources.len()]);
    for (index, source) in (1..).zip(sources) {
        events.extend(list_peer_handshake_events(index, false));
        let tip = create_tip(source.tip_height);
        events.push_back(receive_announcement(index, Announcement { tip, ..Announcement::default() }));
    }
    for step in 0..1200 {
        let now = Now { unix_ms: 1 << 20, ..get_clocks(step * STEP) };
        events.extend(responses.extract_if(.., |(due_step, _)| *due_step <= step).map(|entry| entry.1));
        loop {
            events.drain(..).for_each(|event| protocol.handle_event(now, event));
            match protocol.poll_action(now) {
                None => break,
                Some(Action::Request { connection, id, request: Request::Headers { heights }, .. }) => {
                    let (index, start) = (connection.0 as usize - 1, heights.start);
                    let Source { tip_height, max_header_count, delay_steps } = sources[index];
                    let header_count = (heights.end.min(tip_height + 1) - start).min(max_header_count);
                    header_counts[index] += header_count;
                    let message = Message::Data { id, payload: vec![0; header_count as usize].into() };
                    responses.push((step + delay_steps, Event::Received { connection, message }));
                }
                Some(Action::Run(Job::AppendHeaders { source, first_height, payload })) => {
                    store.append_headers(first_height..first_height + payload.len() as u64);
                    let outcomes = [
                        Outcome::ChainChanged { tip: create_tip(store.next_height - 1), sealed: Vec::new() },
                        Outcome::InventoryChanged(store.get_inventory()),
                        Outcome::HeadersAppended { source, result: Ok(()) },
                    ];
                    events.extend(outcomes.map(Event::Outcome));
                }
                Some(_) => {}
            }
        }
        if store.next_height > TIP_HEIGHT {
            return (now.monotonic, header_counts);
        }
    }
    panic!(
        "next_height is {}, and anchor_height is {:?}",
        store.next_height,
        store.get_inventory().anchor_height
    );
}

#[test]
fn headers_below_an_anchor_are_fetched_at_most_twice() {
    let (_, header_counts) =
        sync_headers(&[HONEST_SOURCE, Source { tip_height: 200, delay_steps: 1, ..HONEST_SOURCE }]);
    assert!(header_counts.iter().sum::<u64>() <= 2 * TIP_HEIGHT, "{header_counts:?}");
}

#[test]
fn faster_peers_that_truncate_their_responses_do_not_stall_the_descent() {
    let create_liar = || Source { max_header_count: 1, delay_steps: 1, ..HONEST_SOURCE };
    let (elapsed, _) = sync_headers(&[create_liar(), create_liar(), HONEST_SOURCE]);
    let (honest_elapsed, _) = sync_headers(&[HONEST_SOURCE]);
    assert!(elapsed < 2 * honest_elapsed, "{elapsed:?}, and {honest_elapsed:?} without liars");
}

#[test]
fn headers_link_although_no_response_holds_an_interval() {
    sync_headers(&[Source { max_header_count: 200, delay_steps: 1, ..HONEST_SOURCE }]);
}
