//! Peers on another certified branch: the evidence of a halt, and branches that the operator has cleared.

use std::time::Duration;

use cistern_ledger::BlockId;
use cistern_protocol::peers::{FORK_EVIDENCE_CAPABILITY, ForkEvidence, PeeringMessage};
use cistern_protocol::*;

use crate::common::*;

const CLEARED_HEIGHT: u64 = 20;

/// A node with 200 blocks, and a peer that claims another block at height 190.
struct Pair {
    protocol: Protocol,
    now: Now,
    answers_requests: bool,
    requested_heights: Vec<u64>,
    sent_evidence: Vec<ForkEvidence>,
    is_halted: bool,
}

impl Pair {
    fn new(capabilities: u64) -> Self {
        let mut pair = Self::connect_peer(capabilities);
        pair.announce_tip(190);
        pair
    }

    fn connect_peer(capabilities: u64) -> Self {
        let inventory = Inventory { slice_epochs: std::iter::once(0..200).collect(), ..Inventory::default() };
        let (mut protocol, now) =
            (create_protocol(create_config(), 200, inventory), get_clocks(Duration::ZERO));
        for mut event in list_handshake_events(false) {
            if let Event::Received {
                message: Message::Control(Control::Peering(PeeringMessage::Hello(hello))),
                ..
            } = &mut event
            {
                hello.capabilities = capabilities;
            }
            protocol.handle_event(now, event);
        }
        Self {
            protocol,
            now,
            answers_requests: true,
            requested_heights: Vec::new(),
            sent_evidence: Vec::new(),
            is_halted: false,
        }
    }

    fn announce_tip(&mut self, height: u64) {
        let tip = Some(Tip { height, id: BlockId([4; 32]), timestamp_ms: 0 });
        self.protocol
            .handle_event(self.now, receive_announcement(1, Announcement { tip, ..Announcement::default() }));
    }

    fn receive_evidence(&mut self, first_height: u64) {
        let message = PeeringMessage::ForkEvidence(Box::new(create_evidence(first_height)));
        self.protocol.handle_event(self.now, receive_control(Control::Peering(message)));
    }

    /// Runs for a second. `get_verdict` gives the result for the peer's headers from a height on.
    fn run_steps(&mut self, get_verdict: impl Fn(u64) -> Result<(), JobError>) {
        for _ in 0..20 {
            self.now = get_clocks(self.now.monotonic + STEP);
            while let Some(action) = self.protocol.poll_action(self.now) {
                if let Some(event) = self.execute_action(action, &get_verdict) {
                    self.protocol.handle_event(self.now, event);
                }
            }
        }
    }

    /// Runs until the next request for headers, and returns its response without delivering it.
    fn hold_next_response(&mut self, get_verdict: impl Fn(u64) -> Result<(), JobError>) -> Option<Event> {
        loop {
            let action = self.protocol.poll_action(self.now)?;
            match self.execute_action(action, &get_verdict) {
                Some(event @ Event::Received { .. }) => return Some(event),
                Some(event) => self.protocol.handle_event(self.now, event),
                None => {}
            }
        }
    }

    /// Delivers each response after `delay_s`, until the node halts or 10 minutes have passed.
    fn run_slow_search(&mut self, delay_s: u64, get_verdict: impl Fn(u64) -> Result<(), JobError>) {
        while !self.is_halted && self.now.monotonic < Duration::from_secs(600) {
            let Some(response) = self.hold_next_response(&get_verdict) else {
                self.now = get_clocks(self.now.monotonic + STEP);
                continue;
            };
            (0..delay_s).for_each(|_| self.run_steps(&get_verdict));
            self.protocol.handle_event(self.now, response);
        }
    }

    fn execute_action(
        &mut self,
        action: Action,
        get_verdict: impl Fn(u64) -> Result<(), JobError>,
    ) -> Option<Event> {
        match action {
            Action::Run(Job::CompareTip { source, tip }) => {
                return Some(Event::Outcome(Outcome::TipCompared { source, tip, is_different: true }));
            }
            Action::Run(Job::AppendHeaders { source, first_height, .. }) => {
                return Some(Event::Outcome(Outcome::HeadersAppended {
                    source,
                    result: get_verdict(first_height),
                }));
            }
            Action::Request { connection, id, request: Request::Headers { heights }, .. }
                if self.answers_requests =>
            {
                self.requested_heights.push(heights.start);
                return Some(Event::Received {
                    connection,
                    message: Message::Data { id, payload: vec![0].into() },
                });
            }
            Action::Send {
                message: Message::Control(Control::Peering(PeeringMessage::ForkEvidence(evidence))),
                ..
            } => self.sent_evidence.push(*evidence),
            Action::Halt(_) => self.is_halted = true,
            _ => {}
        }
        None
    }

    fn count_banned_peers(&self) -> usize {
        self.protocol.get_status(self.now).peering.banned_peer_count
    }
}

fn create_evidence(first_height: u64) -> ForkEvidence {
    ForkEvidence { first_height, payload: vec![0] }
}

fn report_conflict(_height: u64) -> Result<(), JobError> {
    Err(JobError::Conflict("fork".into()))
}

fn report_undecided_branch() -> Result<(), JobError> {
    Err(JobError::ClearedConflict { probe_height: Some(CLEARED_HEIGHT), common_end_height: 0 })
}

fn report_uncertified_branch(held_headers: Option<ForkEvidence>) -> Result<(), JobError> {
    Err(JobError::UncertifiedConflict {
        reason: "unknown validators".into(),
        held_headers: held_headers.map(Box::new),
        probe_height: u64::MAX,
    })
}

/// The verdict at `height` on a branch that hands over in its first block, for which it is `fork_result`.
fn judge_branch(height: u64, fork_height: u64, fork_result: Result<(), JobError>) -> Result<(), JobError> {
    match height.cmp(&fork_height) {
        std::cmp::Ordering::Less => Ok(()),
        std::cmp::Ordering::Equal => fork_result,
        std::cmp::Ordering::Greater => report_uncertified_branch(None),
    }
}

#[test]
fn search_finds_each_fork_before_a_handover() {
    for fork_height in 0..190 {
        let mut pair = Pair::new(0);
        pair.run_steps(|height| judge_branch(height, fork_height, report_conflict(height)));
        assert!(
            pair.is_halted && pair.count_banned_peers() == 0,
            "{fork_height}: {:?}",
            pair.requested_heights
        );
    }
}

#[test]
fn each_matching_header_of_a_slow_search_postpones_the_ban() {
    for delay_s in 1..10 {
        let mut pair = Pair::new(0);
        pair.run_slow_search(delay_s, |height| judge_branch(height, 189, report_conflict(height)));
        assert!(
            pair.is_halted && pair.count_banned_peers() == 0,
            "delay_s {delay_s}: {:?}",
            pair.requested_heights
        );
    }
}

#[test]
fn search_that_reaches_a_cleared_branch_ends_without_a_ban() {
    let mut pair = Pair::new(0);
    pair.run_steps(|height| match height {
        ..100 => Ok(()),
        100..190 => report_undecided_branch(),
        _ => report_uncertified_branch(None),
    });
    assert!(!pair.protocol.get_status(pair.now).is_comparing_branches);
    assert!(!pair.is_halted && pair.count_banned_peers() == 0, "{:?}", pair.requested_heights);
}

#[test]
fn search_requests_the_height_that_the_verdict_names_first() {
    let mut pair = Pair::new(0);
    pair.run_steps(|height| match height {
        170 => report_conflict(height),
        _ => Err(JobError::UncertifiedConflict {
            reason: String::new(),
            held_headers: None,
            probe_height: 170,
        }),
    });
    assert!(pair.is_halted && pair.requested_heights == [190, 170], "{:?}", pair.requested_heights);
}

#[test]
fn search_that_finds_no_certified_fork_ends_in_a_ban() {
    for fork_height in 0..190 {
        let mut pair = Pair::new(0);
        pair.run_steps(|height| judge_branch(height, fork_height, report_uncertified_branch(None)));
        assert!(!pair.is_halted && pair.count_banned_peers() == 1, "{fork_height}");
        assert!(pair.requested_heights.len() <= 9, "{:?}", pair.requested_heights);
    }
}

#[test]
fn peer_that_withholds_a_header_of_the_search_or_leaves_is_banned() {
    for (disconnects, expected_delay_s) in [(false, 10), (true, 0)] {
        let mut pair = Pair { answers_requests: false, ..Pair::new(FORK_EVIDENCE_CAPABILITY) };
        pair.receive_evidence(190);
        pair.run_steps(|_| report_uncertified_branch(None));
        if disconnects {
            pair.protocol.handle_event(pair.now, Event::Disconnected(LIAR));
        }
        for _ in 0..expected_delay_s {
            assert_eq!(pair.count_banned_peers(), 0);
            pair.run_steps(|_| report_uncertified_branch(None));
        }
        assert!(!pair.is_halted && pair.count_banned_peers() == 1, "{disconnects}");
    }
}

#[test]
fn evidence_that_waits_behind_a_rejected_response_is_verified() {
    let mut pair = Pair::new(FORK_EVIDENCE_CAPABILITY);
    let get_verdict = |height| judge_branch(height, 50, report_conflict(height));
    let verdict = loop {
        let action = pair.protocol.poll_action(pair.now).expect("expected a request for height 190");
        match pair.execute_action(action, get_verdict) {
            Some(event @ Event::Outcome(Outcome::HeadersAppended { .. })) => break event,
            Some(event) => pair.protocol.handle_event(pair.now, event),
            None => {}
        }
    };
    pair.receive_evidence(50);
    pair.protocol.handle_event(pair.now, Event::Disconnected(LIAR));
    pair.run_steps(get_verdict);
    pair.protocol.handle_event(pair.now, verdict);
    pair.run_steps(get_verdict);
    assert!(pair.is_halted);
}

#[test]
fn evidence_of_retired_validators_does_not_end_the_search() {
    let mut pair = Pair::new(FORK_EVIDENCE_CAPABILITY);
    pair.receive_evidence(40);
    pair.run_steps(|height| match height {
        40 => report_uncertified_branch(Some(create_evidence(40))),
        _ => judge_branch(height, 100, report_conflict(height)),
    });
    assert!(pair.is_halted, "{:?}", pair.requested_heights);
}

#[test]
fn peer_of_retired_validators_gets_the_held_headers_before_its_ban() {
    for (sends_evidence, expected_delay_s) in [(false, 10), (true, 1)] {
        let mut pair = Pair::new(FORK_EVIDENCE_CAPABILITY);
        let get_verdict =
            |height| judge_branch(height, 50, report_uncertified_branch(Some(create_evidence(50))));
        pair.run_steps(get_verdict);
        assert_eq!(pair.sent_evidence, [create_evidence(50)]);
        if sends_evidence {
            pair.receive_evidence(50);
        }
        for _ in 0..expected_delay_s {
            assert_eq!(pair.count_banned_peers(), 0);
            pair.run_steps(get_verdict);
        }
        assert!(!pair.is_halted && pair.count_banned_peers() == 1, "{sends_evidence}");
    }
}

#[test]
fn evidence_halts_a_node_whose_request_has_no_response() {
    let mut pair = Pair { answers_requests: false, ..Pair::new(FORK_EVIDENCE_CAPABILITY) };
    pair.run_steps(report_conflict);
    assert!(!pair.is_halted && pair.protocol.get_status(pair.now).is_comparing_branches);
    pair.receive_evidence(190);
    pair.run_steps(report_conflict);
    assert!(pair.is_halted && !pair.protocol.has_conflicting_peer());
}

#[test]
fn only_the_first_evidence_of_a_connection_is_verified_and_only_up_to_the_tip() {
    let mut pair = Pair { answers_requests: false, ..Pair::new(FORK_EVIDENCE_CAPABILITY) };
    [u64::MAX, 190].into_iter().for_each(|height| pair.receive_evidence(height));
    pair.run_steps(report_conflict);
    assert!(!pair.is_halted);
}

#[test]
fn evidence_above_the_tip_waits_for_header_sync_after_its_sender_has_left() {
    let mut pair = Pair { answers_requests: false, ..Pair::new(FORK_EVIDENCE_CAPABILITY) };
    pair.receive_evidence(300);
    pair.protocol.handle_event(pair.now, Event::Disconnected(LIAR));
    pair.run_steps(report_conflict);
    assert!(!pair.is_halted);
    let tip = Some(Tip { height: 400, id: BLOCK_ID, timestamp_ms: 0 });
    pair.protocol.handle_event(pair.now, Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    pair.run_steps(report_conflict);
    assert!(pair.is_halted);
}

#[test]
fn halted_node_sends_evidence_and_waits_for_that_of_the_peer() {
    for (capabilities, expected) in [(FORK_EVIDENCE_CAPABILITY, vec![create_evidence(190)]), (0, Vec::new())]
    {
        let mut pair = Pair::new(capabilities);
        pair.run_steps(report_conflict);
        pair.protocol.send_fork_evidence(&create_evidence(190));
        pair.run_steps(report_conflict);
        assert_eq!(pair.sent_evidence, expected);
        assert!(pair.protocol.has_conflicting_peer());
        pair.receive_evidence(190);
        pair.run_steps(report_conflict);
        assert!(!pair.protocol.has_conflicting_peer());
    }
}

#[test]
fn peer_of_a_cleared_branch_gets_no_ban_and_no_further_request() {
    let mut pair = Pair::new(0);
    let get_verdict = |height| match height {
        CLEARED_HEIGHT => Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 }),
        _ => report_undecided_branch(),
    };
    pair.run_steps(get_verdict);
    pair.announce_tip(203);
    pair.run_steps(get_verdict);
    assert_eq!(pair.requested_heights, [190, CLEARED_HEIGHT]);
    assert!(!pair.is_halted && pair.count_banned_peers() == 0);
}

#[test]
fn peer_of_a_cleared_branch_offers_only_the_epochs_below_the_fork() {
    for fork_height in 0..190 {
        let mut pair = Pair::connect_peer(0);
        let announcement = Announcement {
            tip: Some(Tip { height: 190, id: BlockId([4; 32]), timestamp_ms: 0 }),
            slice_epochs: std::iter::once(0..190).collect(),
            ..Announcement::default()
        };
        pair.protocol.handle_event(pair.now, receive_announcement(1, announcement));
        pair.run_steps(|height| match height.cmp(&fork_height) {
            std::cmp::Ordering::Less => Ok(()),
            std::cmp::Ordering::Equal => {
                Err(JobError::ClearedConflict { probe_height: None, common_end_height: fork_height })
            }
            _ if height == 190 => Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 }),
            _ => report_uncertified_branch(None),
        });
        assert_eq!(pair.protocol.list_peers(pair.now)[0].slice_epoch_count, fork_height);
        assert!(pair.requested_heights.len() <= 16, "{:?}", pair.requested_heights);
        assert!(!pair.is_halted && pair.count_banned_peers() == 0);
    }
}

#[test]
fn probe_of_a_cleared_branch_follows_the_anchor() {
    let mut pair = Pair::connect_peer(0);
    let set_anchor = |pair: &mut Pair, height| {
        let inventory = Inventory { anchor_height: Some(height), ..Inventory::default() };
        pair.protocol.handle_event(pair.now, Event::Outcome(Outcome::InventoryChanged(inventory)));
    };
    let get_verdict = |_| Err(JobError::ClearedConflict { probe_height: None, common_end_height: 0 });
    set_anchor(&mut pair, 305);
    let announcement = Announcement {
        tip: Some(Tip { height: 309, id: BlockId([4; 32]), timestamp_ms: 0 }),
        raw_heights: std::iter::once(0..310).collect(),
        ..Announcement::default()
    };
    pair.protocol.handle_event(pair.now, receive_announcement(1, announcement));
    let response = loop {
        let response = pair.hold_next_response(get_verdict).expect("expected a request for height 305");
        if pair.requested_heights.ends_with(&[305]) {
            break response;
        }
        pair.protocol.handle_event(pair.now, response);
    };
    set_anchor(&mut pair, 250);
    pair.protocol.handle_event(pair.now, response);
    pair.run_steps(get_verdict);
    assert!(pair.requested_heights.contains(&250), "{:?}", pair.requested_heights);
}

#[test]
fn search_finds_each_fork_after_a_cleared_one() {
    for fork_height in CLEARED_HEIGHT..190 {
        let mut pair = Pair::new(0);
        pair.run_steps(|height| match height.cmp(&fork_height) {
            std::cmp::Ordering::Less => Ok(()),
            std::cmp::Ordering::Equal => report_conflict(height),
            std::cmp::Ordering::Greater => report_undecided_branch(),
        });
        assert!(pair.is_halted && pair.requested_heights.len() <= 10, "{:?}", pair.requested_heights);
    }
}

#[test]
fn search_continues_if_evidence_is_verified_while_a_response_waits() {
    let mut pair = Pair::new(FORK_EVIDENCE_CAPABILITY);
    let get_verdict = |height| match height {
        CLEARED_HEIGHT => report_conflict(height),
        _ => report_undecided_branch(),
    };
    let response = loop {
        let action = pair.protocol.poll_action(pair.now).expect("expected a request for CLEARED_HEIGHT");
        match pair.execute_action(action, get_verdict) {
            Some(event) if pair.requested_heights.contains(&CLEARED_HEIGHT) => break event,
            Some(event) => pair.protocol.handle_event(pair.now, event),
            None => {}
        }
    };
    pair.receive_evidence(190);
    let evidence_job = std::iter::from_fn(|| pair.protocol.poll_action(pair.now))
        .find(|action| matches!(action, Action::Run(Job::AppendHeaders { first_height: 190, .. })))
        .unwrap();
    pair.protocol.handle_event(pair.now, response);
    let verdict = pair.execute_action(evidence_job, get_verdict).unwrap();
    pair.protocol.handle_event(pair.now, verdict);
    pair.run_steps(get_verdict);
    assert!(pair.is_halted, "{:?}", pair.requested_heights);
}

#[test]
fn peer_that_mixes_a_cleared_branch_with_the_held_one_halts_nothing() {
    let mut pair = Pair::new(0);
    pair.run_steps(|height| if height < 100 { Ok(()) } else { report_undecided_branch() });
    assert!(!pair.is_halted && !pair.protocol.get_status(pair.now).is_comparing_branches);
    assert!(pair.requested_heights.len() <= 10, "{:?}", pair.requested_heights);
}

#[test]
fn longer_branch_is_being_compared_until_a_tip_of_its_peer_has_matched() {
    for has_matched in [false, true] {
        let mut pair = Pair { answers_requests: false, ..Pair::connect_peer(0) };
        if has_matched {
            let tip = Some(Tip { height: 199, id: BLOCK_ID, timestamp_ms: 0 });
            let event = receive_announcement(1, Announcement { tip, ..Announcement::default() });
            pair.protocol.handle_event(pair.now, event);
        }
        pair.announce_tip(202);
        for elapsed_s in 1..=10 {
            pair.run_steps(report_conflict);
            assert_eq!(
                pair.protocol.get_status(pair.now).is_comparing_branches,
                !has_matched,
                "after {elapsed_s} s"
            );
        }
    }
}

#[test]
fn first_tip_of_a_peer_with_an_overdue_request_is_compared() {
    let mut pair = Pair { answers_requests: false, ..Pair::connect_peer(0) };
    pair.announce_tip(202);
    (0..10).for_each(|_| pair.run_steps(report_conflict));
    let tip = Some(Tip { height: 204, id: BLOCK_ID, timestamp_ms: 0 });
    pair.protocol.handle_event(pair.now, Event::Outcome(Outcome::ChainChanged { tip, sealed: Vec::new() }));
    pair.run_steps(report_conflict);
    assert!(pair.protocol.get_status(pair.now).is_comparing_branches);
}

#[test]
fn local_fault_does_not_end_the_comparison_with_a_peer() {
    let mut pair = Pair::new(0);
    pair.run_steps(|_| Err(JobError::Local(LocalError("EMFILE".into()))));
    assert!(pair.requested_heights.len() <= 2, "{:?}", pair.requested_heights);
    (0..3).for_each(|_| pair.run_steps(report_conflict));
    assert!(pair.is_halted);
}
