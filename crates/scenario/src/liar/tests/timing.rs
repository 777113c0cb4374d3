//! Stalls and greedy requests.

use super::*;

#[test]
fn each_stall_mode_holds_the_response_back() {
    let run = Run::new();
    let serve_stalled = |mode| {
        let mut session = run.start_session(1, &format!(r#"{{ kind = "stall", mode = "{mode}" }}"#));
        serve_request(&mut session, create_request(0, 0, 0), &PAYLOAD)
    };
    assert!(serve_stalled("silence").messages.is_empty());
    assert_eq!(serve_stalled("drip").timing, Timing::Drip(Duration::from_millis(900)));
    assert_eq!(serve_stalled("delay").timing, Timing::Delay(Duration::from_millis(450)));
    assert_eq!(serve_stalled("truncate").timing, Timing::Truncate);
    assert_eq!(get_result(serve_stalled("busy")), Err(Refusal::Busy { retry_after_ms: 0 }));
}

#[test]
fn drip_slows_down_until_the_client_cancels() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "stall", mode = "drip" }"#);
    let get_timing = |session: &mut Session| serve_request(session, create_request(0, 0, 0), &PAYLOAD).timing;
    let first_timing = get_timing(&mut session);
    assert_eq!(get_timing(&mut session), Timing::Drip(Duration::from_millis(1125)));
    session.handle_inbound(&Message::Control(Control::Cancel { id: RequestId(7) }));
    assert_eq!(get_timing(&mut session), first_timing);
}

#[test]
fn behaviors_compose_on_one_response() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "corrupt" }, { kind = "stall", mode = "drip" }"#);
    let delivery = serve_request(&mut session, create_request(0, 0, 0), &PAYLOAD);
    assert!(matches!(delivery.timing, Timing::Drip(_)));
    assert!(get_result(delivery).unwrap() != PAYLOAD);
}

#[test]
fn greedy_keeps_its_window_full_of_announced_droplets() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "greedy" }"#);
    let mut list_requests = |control| -> Vec<RequestId> {
        let messages =
            session.handle_inbound(&Message::Control(control)).into_iter().flat_map(|sent| sent.messages);
        let get_id = |message| match message {
            Message::Control(Control::Request { id, request: Request::Droplet { epoch: 0..2, droplet } })
                if droplet.slice == 5 =>
            {
                id
            }
            message => panic!("expected a request for an announced droplet, got {message:?}"),
        };
        messages.map(get_id).collect()
    };
    let ids = list_requests(Control::Announce(Box::new(create_announcement(40))));
    assert_eq!(ids.iter().collect::<BTreeSet<_>>().len(), greedy::MAX_OUTSTANDING_COUNT);
    assert!(list_requests(Control::Peering(PeeringMessage::Ping)).is_empty());
    let refusal = Refusal::Busy { retry_after_ms: 10_000 };
    assert_eq!(list_requests(Control::Refuse { id: ids[0], refusal }).len(), 1);
}

#[test]
fn await_cancel_refuses_a_request_once_when_it_is_cancelled() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "stall", mode = "await_cancel" }"#);
    assert!(serve_request(&mut session, create_request(0, 0, 0), &PAYLOAD).messages.is_empty());
    let cancellation = Message::Control(Control::Cancel { id: RequestId(7) });
    assert_eq!(get_result(session.handle_inbound(&cancellation).remove(0)), Err(Refusal::Cancelled));
    assert!(session.handle_inbound(&cancellation).is_empty());
}
