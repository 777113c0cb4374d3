//! Claims of a tip below the local one.

use std::time::Duration;

use cistern_ledger::BlockId;
use cistern_protocol::*;

use crate::common::*;

/// A peer claims a new tip with `id` at each step of 5 s, and answers every request with true headers. Returns the
/// numbers of comparisons and of header requests.
fn count_checks(id: BlockId) -> (u32, u32) {
    let inventory = Inventory { slice_epochs: std::iter::once(0..200).collect(), ..Inventory::default() };
    let mut protocol = create_protocol(create_config(), 200, inventory);
    for event in list_handshake_events(false) {
        protocol.handle_event(get_clocks(Duration::ZERO), event);
    }
    let (mut comparison_count, mut request_count) = (0, 0);
    for step in 0..100 {
        let (now, tip) = (get_clocks(STEP * step), Some(Tip { height: step.into(), id, timestamp_ms: 0 }));
        protocol.handle_event(now, receive_announcement(1, Announcement { tip, ..Announcement::default() }));
        while let Some(action) = protocol.poll_action(now) {
            let event = match action {
                Action::Run(Job::CompareTip { source, tip }) => {
                    comparison_count += 1;
                    Event::Outcome(Outcome::TipCompared { source, tip, is_different: tip.id != BLOCK_ID })
                }
                Action::Request { connection, id, request: Request::Headers { .. }, .. } => {
                    request_count += 1;
                    assert!(protocol.get_status(now).is_checking_tips);
                    Event::Received { connection, message: Message::Data { id, payload: vec![0].into() } }
                }
                Action::Run(Job::AppendHeaders { source, .. }) => {
                    Event::Outcome(Outcome::HeadersAppended { source, result: Ok(()) })
                }
                _ => continue,
            };
            protocol.handle_event(now, event);
        }
        assert!(!protocol.get_status(now).is_checking_tips);
    }
    (comparison_count, request_count)
}

#[test]
fn true_claims_cost_one_comparison_a_second_and_no_request() {
    assert_eq!(count_checks(BLOCK_ID), (5, 0));
}

#[test]
fn false_claims_cost_one_response_for_a_connection() {
    assert_eq!(count_checks(BlockId([4; 32])), (1, 1));
}
