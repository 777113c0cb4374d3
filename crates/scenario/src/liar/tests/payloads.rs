//! False payloads, and the triggers and filters that select them.

use super::*;

#[test]
fn corrupt_changes_every_response_at_both_ends_and_in_length() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "corrupt" }"#);
    let droplet = DropletId { slice: 0, slot: 0 };
    for request in [
        create_request(0, 0, 0),
        Request::Bodies { heights: 0..1 },
        Request::BodyPiece { height: 0, index: 0 },
        Request::DropletRange { epoch: 0, droplet, range: 0..4096 },
    ] {
        let payloads: Vec<_> = (0..200)
            .map(|_| get_result(serve_request(&mut session, request.clone(), &PAYLOAD)).unwrap())
            .collect();
        assert!(payloads.iter().all(|payload| *payload != PAYLOAD));
        assert!(payloads.iter().any(|payload| payload.len() > PAYLOAD.len()));
        assert!(payloads.iter().any(|payload| payload.len() < PAYLOAD.len()));
        let offsets: BTreeSet<_> =
            payloads.iter().filter_map(|bytes| bytes.iter().position(|&byte| byte != 0)).collect();
        assert!([0..512, 1024..3072, 4095..4096].into_iter().all(|range| offsets.range(range).count() > 0));
    }
    assert!(is_served_truly(&mut session, Request::Headers { heights: 0..1 }));
}

#[test]
fn rate_is_fraction_of_affected_requests() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "corrupt", rate = 0.3 }"#);
    let lie_count = (0..1000).filter(|_| !is_served_truly(&mut session, create_request(0, 0, 0))).count();
    assert!((250..350).contains(&lie_count), "{lie_count}");
}

#[test]
fn behavior_waits_for_each_trigger() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "corrupt", after_bytes = "8 KiB" }"#);
    assert_eq!([(); 3].map(|()| is_served_truly(&mut session, create_request(0, 0, 0))), [true, true, false]);

    let behavior = r#"{ kind = "corrupt", after_s = 1000, after_progress = 0.5 }"#;
    for (elapsed_s, progress, is_true) in [(0, 0.9, true), (2000, 0.4, true), (2000, 0.5, false)] {
        run.publish_progress(elapsed_s, progress);
        assert_eq!(is_served_truly(&mut run.start_session(1, behavior), create_request(0, 0, 0)), is_true);
    }
}

#[test]
fn behavior_affects_only_requests_that_match_its_filter() {
    let run = Run::new();
    run.publish_progress(0, 0.5);
    let create_bodies = |height| Request::Bodies { heights: height..height + 1 };
    let create_piece = |height| Request::BodyPiece { height, index: 0 };
    for (filter, affected, spared) in [
        ("epochs = [1]", create_request(1, 0, 0), create_request(2, 0, 0)),
        ("epochs = [1]", create_bodies(19), create_bodies(20)),
        ("epochs = [1]", create_piece(19), create_piece(20)),
        (r#"droplets = ["degree_one"]"#, create_request(0, 0, 0), create_bodies(0)),
        (r#"droplets = ["soliton"]"#, create_request(0, 0, 9), create_request(0, 0, 10)),
        (r#"droplets = ["dense"]"#, create_request(0, 0, 11), create_request(0, 0, 12)),
        (r#"droplets = ["repair"]"#, create_request(0, 0, 12), create_request(0, 0, 11)),
        (r#"droplets = ["blocking"]"#, create_request(2, 0, 0), create_request(3, 0, 0)),
        (r#"requests = ["headers"]"#, Request::Headers { heights: 0..1 }, create_request(0, 0, 0)),
    ] {
        let mut session = run.start_session(1, &format!(r#"{{ kind = "corrupt", {filter} }}"#));
        assert!(!is_served_truly(&mut session, affected), "{filter}");
        assert!(is_served_truly(&mut session, spared), "{filter}");
    }
}

#[test]
fn cancelling_errors_are_equal_across_nodes() {
    let run = Run::new();
    let [first, second] = [1, 2].map(|seed| {
        let mut session = run.start_session(seed, r#"{ kind = "collude", mode = "cancel" }"#);
        get_result(serve_request(&mut session, create_request(0, seed as u32, 3), &PAYLOAD)).unwrap()
    });
    assert!(first == second && first != PAYLOAD);
}

#[test]
fn false_epoch_droplet_is_xor_of_other_nodes_false_symbols() {
    let (run, graph) = (Run::new(), create_graph());
    let fetch_droplet = |slice, slot| {
        let mut session = run.start_session(slice as u64, r#"{ kind = "collude", mode = "false_epoch" }"#);
        get_result(serve_request(&mut session, create_request(0, slice, slot), &PAYLOAD)).unwrap()
    };
    let dense_neighbors = graph.get_neighbors(DropletId { slice: 100, slot: 10 });
    let mut parity = fetch_droplet(100, 10);
    assert!(parity != PAYLOAD);
    for slice in 0..SYMBOL_COUNT.into() {
        if dense_neighbors.contains(&graph.get_neighbors(DropletId { slice, slot: 0 })[0]) {
            cistern_code::xor_into(&mut parity, &[&fetch_droplet(slice, 0)]);
        }
    }
    assert!(parity == PAYLOAD);
}

#[test]
fn stopping_set_attack_withholds_exactly_singletons_and_falsifies_the_rest() {
    let (run, graph) = (Run::new(), create_graph());
    let behaviors = r#"{ kind = "withhold", mode = "false_holdings", droplets = ["peelable"] },
                       { kind = "collude", droplets = ["unpeelable"] }"#;
    let mut session = run.start_session(1, behaviors);
    let mut peel = PeelGraph::new(SYMBOL_COUNT);
    HONEST_SLICES
        .flat_map(DropletId::list_slice)
        .for_each(|id| _ = peel.add_droplet(&graph.get_neighbors(id)));
    peel.plan_peel(None, |_| Some(0)).steps.iter().for_each(|step| peel.mark_known(step.symbol, drop));

    let mut degrees = BTreeSet::new();
    for droplet in (10..40).flat_map(DropletId::list_slice) {
        let degree =
            graph.get_neighbors(droplet).iter().filter(|&&symbol| !peel.is_known(symbol)).count().min(2);
        let result =
            get_result(serve_request(&mut session, Request::Droplet { epoch: 0, droplet }, &PAYLOAD));
        let expected = [Ok(true), Err(Refusal::Unavailable), Ok(false)][degree];
        assert_eq!(result.map(|payload| payload == PAYLOAD), expected, "{droplet}");
        degrees.insert(degree);
    }
    assert_eq!(degrees.len(), 3);
}

#[test]
fn mislabel_serves_another_droplet_once_it_has_one() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "mislabel" }"#);
    assert_eq!(get_result(serve_request(&mut session, create_request(0, 0, 1), &[1; 8])), Ok(vec![1; 8]));
    assert_eq!(get_result(serve_request(&mut session, create_request(0, 0, 2), &[2; 8])), Ok(vec![1; 8]));
}

#[test]
fn duplicate_repeats_a_response_or_an_earlier_payload() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "duplicate" }"#);
    serve_request(&mut session, create_request(0, 0, 0), &[0]);
    let mut message_counts = BTreeSet::new();
    for slot in 1..20 {
        let delivery = serve_request(&mut session, create_request(0, 0, slot), &[slot as u8]);
        message_counts.insert(delivery.messages.len());
        assert!(delivery.messages.len() == 2 || get_result(delivery).unwrap()[0] < slot as u8);
    }
    assert_eq!(message_counts, [1, 2].into());
}

#[test]
fn only_complete_true_payloads_are_logged() {
    for (behavior, expected_bytes) in [
        ("kind = 'corrupt'", 0),
        ("kind = 'stall', mode = 'silence'", 0),
        ("kind = 'stall', mode = 'truncate'", 0),
        ("kind = 'withhold', mode = 'false_holdings'", 0),
        ("kind = 'stall', mode = 'drip'", PAYLOAD.len() as u64),
        ("kind = 'corrupt', after_s = 5", PAYLOAD.len() as u64),
    ] {
        let run = Run::new();
        serve_request(
            &mut run.start_session(1, &format!("{{ {behavior} }}")),
            create_request(0, 0, 0),
            &PAYLOAD,
        );
        let link_log = run.0.link_log.lock();
        let true_bytes: u64 = link_log.0.values().flat_map(|history| history.true_bytes.values()).sum();
        assert_eq!(true_bytes, expected_bytes, "{behavior}");
    }
}

#[test]
fn a_download_is_logged_with_its_time_while_a_joiner_lacks_history() {
    let run = Run::new();
    let mut session = run.start_session(1, "{ kind = 'corrupt' }");
    for (elapsed_s, progress) in [(7, 0.5), (9, 1.0)] {
        run.publish_progress(elapsed_s, progress);
        session.handle_inbound(&Message::Data { id: RequestId(7), payload: vec![0; 300].into() });
    }
    let sender = get_address(VICTIM_INDEX).ip();
    let expected = crate::link_log::RelayPayload { sender, time_s: 7.0, byte_count: 300 };
    assert_eq!(run.0.link_log.lock().0[&get_address(3)].relay_payloads, [expected]);
}
