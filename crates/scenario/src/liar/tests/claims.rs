//! False holdings, tips, peers and identities.

use super::*;

#[test]
fn withholder_claims_everything_and_answers_at_most_audits() {
    let run = Run::new();
    let sample = Request::DropletRange { epoch: 0, droplet: DropletId { slice: 0, slot: 4 }, range: 0..4096 };
    let requests =
        [sample, create_request(0, 0, 0), create_request(0, 0, 4), Request::Bodies { heights: 0..1 }];
    for (mode, expected) in [("false_holdings", [false; 4]), ("audit_only", [true, true, false, false])] {
        let mut session = run.start_session(1, &format!(r#"{{ kind = "withhold", mode = "{mode}" }}"#));
        let announcement = announce_height(&mut session, 40);
        assert!(announcement.slice_epochs.contains(&3) && announcement.raw_heights.contains(&0));
        assert_eq!(requests.clone().map(|request| is_served_truly(&mut session, request)), expected);
    }
}

#[test]
fn false_claim_is_announced_when_its_trigger_passes() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "tip_lie", mode = "inflated", after_bytes = 1 }"#);
    assert_eq!(announce_height(&mut session, 40), create_announcement(40));
    serve_request(&mut session, create_request(0, 0, 0), &PAYLOAD);
    let ping = Message::Control(Control::Peering(PeeringMessage::Ping));
    let deliveries = session.handle_inbound(&ping);
    assert!(matches!(
        &deliveries[0].messages[..],
        [Message::Control(Control::Announce(announcement))] if announcement.tip.unwrap().height == 1_000_040
    ));
    assert!(session.handle_inbound(&ping).is_empty());
}

#[test]
fn stale_tip_comes_with_a_matching_clock_and_no_newer_data() {
    let run = Run::new();
    for (mode, expected_height) in [("frozen", 40), ("lagging", 76)] {
        let mut session = run.start_session(1, &format!(r#"{{ kind = "tip_lie", mode = "{mode}" }}"#));
        (40..100).for_each(|height| _ = announce_height(&mut session, height));
        let expected =
            Announcement { clock_unix_ms: expected_height * 1000, ..create_announcement(expected_height) };
        assert_eq!(announce_height(&mut session, 100), expected);
        assert!(is_served_truly(&mut session, Request::Headers { heights: 0..expected_height + 1 }));
        assert!(!is_served_truly(&mut session, Request::Headers { heights: 0..expected_height + 2 }));
    }
}

#[test]
fn fork_differs_from_the_true_batch_only_in_its_last_header() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "tip_lie", mode = "forked" }"#);
    let tip = announce_height(&mut session, 40).tip.unwrap();
    assert!(tip.height == 40 && tip.id != create_announcement(40).tip.unwrap().id);
    let encode_batch = |compact_headers: &'static [u8]| {
        let (parent_id, compact_headers) = (BlockId([0; 32]), compact_headers.into());
        let batch = HeaderBatch {
            first_height: 0,
            parent_id,
            header_count: 2,
            compact_headers,
            certificates: vec![],
        };
        postcard::to_vec(&batch).unwrap()
    };
    let delivery = serve_request(&mut session, Request::Headers { heights: 0..2 }, &encode_batch(&[4, 4]));
    assert_eq!(get_result(delivery), Ok(encode_batch(&[4, 5])));
}

#[test]
fn slow_headers_attracts_header_requests_and_drips_only_those() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "tip_lie", mode = "slow_headers" }"#);
    assert_eq!(announce_height(&mut session, 40).tip.unwrap().height, 41);
    let timing = serve_request(&mut session, Request::Headers { heights: 0..2 }, &PAYLOAD).timing;
    assert!(matches!(timing, Timing::Drip(_)));
    assert_eq!(serve_request(&mut session, create_request(0, 0, 0), &PAYLOAD).timing, Timing::Immediate);
}

#[test]
fn false_peer_records_name_only_addresses_of_the_run() {
    let run = Run::new();
    let [only_liars, made_up, impersonated] = ["only_liars", "made_up", "impersonate"].map(|mode| {
        query_records(&mut run.start_session(1, &format!(r#"{{ kind = "peer_lie", mode = "{mode}" }}"#)))
    });
    assert_eq!(only_liars, [create_record(ACCOMPLICE_INDEX)]);
    assert_eq!(made_up.iter().map(|record| record.key).collect::<BTreeSet<_>>().len(), 100);
    assert!(made_up.iter().all(PeerRecord::has_valid_signature));
    assert!(matches!(&impersonated[..], [record] if record.key == create_record(VICTIM_INDEX).key));
    assert!(!impersonated[0].has_valid_signature());
    let addresses: Vec<_> = (1..20).map(get_address).collect();
    assert!(made_up.iter().chain(&impersonated).all(|record| addresses.contains(&record.address)));
}

#[test]
fn only_a_ban_changes_the_identity() {
    let run = Run::new();
    let mut session = run.start_session(1, r#"{ kind = "reidentify" }"#);
    let liar = session.liar.clone();
    let mut keys = BTreeSet::from([liar.identity.get_secret_key()]);
    for (reason, is_ban) in
        [("duplicate connection", false), ("banned: a lie", true), ("banned: a lie", true)]
    {
        session
            .handle_inbound(&Message::Control(Control::Peering(PeeringMessage::Goodbye(reason.to_owned()))));
        assert_eq!(liar.identity.take_restart(), is_ban.then(|| [get_address(VICTIM_INDEX)].into()));
        assert_eq!(keys.insert(liar.identity.get_secret_key()), is_ban);
    }
}
