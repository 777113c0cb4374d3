//! Claims of a tip below the local one, and false data that a fork may explain.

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

#[derive(Clone)]
enum HeaderReply {
    Verdict(Result<(), JobError>),
    Refusal,
    Disconnect,
}

/// A peer that is ahead sends a false body, and answers the request for a held header with `reply`. Returns the time
/// until its ban, or `None` if the node halts instead.
fn measure_ban_delay(reply: HeaderReply) -> Option<Duration> {
    let stored = StoredState { epochs: Vec::new(), ..create_stored_state(5, Inventory::default()) };
    let mut protocol = Protocol::new(get_clocks(Duration::ZERO), create_config(), stored);
    let announce_tip = |height| {
        let (tip, raw_heights) =
            (Some(Tip { height, id: BLOCK_ID, timestamp_ms: 0 }), std::iter::once(0..5).collect());
        receive_announcement(1, Announcement { tip, raw_heights, ..Announcement::default() })
    };
    for event in list_handshake_events(false).into_iter().chain([announce_tip(4)]) {
        protocol.handle_event(get_clocks(Duration::ZERO), event);
    }
    let mut lied_at = None;
    for now in (0..300).map(|step| get_clocks(STEP * step)) {
        while let Some(action) = protocol.poll_action(now) {
            let send_data = |id| Event::Received {
                connection: LIAR,
                message: Message::Data { id, payload: vec![0].into() },
            };
            let send_refusal = |id| receive_control(Control::Refuse { id, refusal: Refusal::Unavailable });
            let event = match (action, reply.clone()) {
                (Action::Request { id, request: Request::Headers { heights }, .. }, reply) => match reply {
                    HeaderReply::Verdict(_) if heights == (4..5) => send_data(id),
                    HeaderReply::Disconnect if heights == (4..5) => Event::Disconnected(LIAR),
                    _ => send_refusal(id),
                },
                (Action::Request { id, request: Request::Bodies { .. }, .. }, _) => {
                    protocol.handle_event(now, announce_tip(600));
                    send_data(id)
                }
                (Action::Run(Job::LoadBodyLengths(heights)), _) => {
                    Event::Outcome(Outcome::BodyLengthsLoaded {
                        first_height: heights.start,
                        result: Ok(heights.map(|_| 100).collect()),
                    })
                }
                (Action::Run(Job::StoreBodies { source, heights, .. }), _) => {
                    assert_eq!(lied_at.replace(now.monotonic), None, "the peer got a request after its lie");
                    Event::Outcome(Outcome::BodiesStored {
                        source,
                        heights,
                        result: Err(JobError::Lie("false body".into())),
                    })
                }
                (Action::Run(Job::AppendHeaders { source, .. }), HeaderReply::Verdict(result)) => {
                    Event::Outcome(Outcome::HeadersAppended { source, result })
                }
                (Action::Halt(_), _) if protocol.get_status(now).peering.banned_peer_count == 0 => {
                    return None;
                }
                _ => continue,
            };
            protocol.handle_event(now, event);
        }
        let status = protocol.get_status(now);
        if status.peering.banned_peer_count > 0 {
            return Some(now.monotonic - lied_at.unwrap());
        }
        assert!(lied_at.is_none() || status.is_checking_tips);
    }
    panic!("neither a ban nor a halt followed the lie at {lied_at:?}");
}

#[test]
fn false_body_earns_a_ban_unless_a_certified_fork_explains_it() {
    assert_eq!(measure_ban_delay(HeaderReply::Verdict(Err(JobError::Conflict("fork".into())))), None);
    assert!(measure_ban_delay(HeaderReply::Verdict(Ok(()))).unwrap() <= STEP);
    assert!(measure_ban_delay(HeaderReply::Disconnect).unwrap() <= STEP);
    assert_eq!(measure_ban_delay(HeaderReply::Refusal).unwrap().as_secs(), 10);
}
