//! How many droplets wait for decoders that are slower than the link.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_protocol::*;
use rangemap::RangeSet;

use crate::common::*;

const SYMBOL_BYTES: u64 = 256 << 10;
/// The droplets in a full queue of one decoder, and in the least window of the link.
const QUEUE_COUNT: usize = 32;

/// Returns the droplets that each epoch's decoder gets if none of them finishes a job.
fn count_decode_jobs(parallel_decoder_count: u64) -> Vec<usize> {
    let config = Config { parallel_decoder_count, is_full_rebuild: true, ..create_config() };
    let stored = StoredState { slice: Some(900), ..create_stored_state(8, Inventory::default()) };
    let mut node = Protocol::new(get_clocks(Duration::ZERO), config, stored);
    let (mut events, mut counts) = (Vec::new(), BTreeMap::<u64, usize>::new());
    for index in 1..=200 {
        let slice_epochs = RangeSet::from_iter(Some(0..8));
        let announcement =
            Announcement { slice: index.into(), slice_epochs, clock_unix_ms: 1, ..Announcement::default() };
        events.extend(list_peer_handshake_events(index, true));
        events.push(receive_announcement(index, announcement));
    }
    for step in 1..=40 {
        let now = get_clocks(STEP * step);
        loop {
            events.drain(..).for_each(|event| node.handle_event(now, event));
            match node.poll_action(now) {
                Some(Action::Run(Job::OpenDecoder { epoch, .. })) => {
                    let result = Ok(OpenedDecoder { symbol_bytes: SYMBOL_BYTES, known_symbols: Vec::new() });
                    events.push(Event::Outcome(Outcome::DecoderOpened { epoch, result }));
                }
                Some(Action::Request { connection, id, request: Request::Droplet { .. }, .. }) => {
                    let message = Message::Data { id, payload: vec![0; SYMBOL_BYTES as usize].into() };
                    events.push(Event::Received { connection, message });
                }
                Some(Action::Run(Job::Decode { epoch, .. })) => *counts.entry(epoch).or_default() += 1,
                Some(_) => {}
                None => break,
            }
        }
    }
    counts.into_values().collect()
}

#[test]
fn later_epochs_get_droplets_while_the_first_decoder_is_busy_only_if_they_have_cores() {
    for decoder_count in [1, 3] {
        let counts = count_decode_jobs(decoder_count as u64);
        let expected_counts = decoder_count * QUEUE_COUNT..=(decoder_count + 1) * QUEUE_COUNT + 1;
        assert!(expected_counts.contains(&counts.iter().sum()), "{decoder_count} decoders got {counts:?}");
        assert!(counts.iter().all(|&count| count <= 2 * QUEUE_COUNT + 1), "{counts:?}");
    }
}
