//! When the coverage alarm is raised.

use std::ops::Range;
use std::time::Duration;

use cistern_protocol::coverage::{CoverageStatus, CoverageVerdict};
use cistern_protocol::{Announcement, DialFailure, Event, Inventory, StreamId};

use super::network::Behavior::{self, *};
use super::network::*;
use super::reached_peers::add_advertised_peer;
use crate::common::{STEP, create_stored_state, list_peer_handshake_events, receive_announcement};

fn create_importer() -> Network {
    Network::new(1, create_inventory(0..0))
}

#[test]
fn the_only_holder_of_an_imported_history_raises_the_alarm_until_it_is_saved() {
    let mut network = create_importer();
    let alarm = network.run_for(12).get_status().coverage.coverage_alarm;
    assert!(alarm.is_some_and(|alarm| alarm.starts_with("epoch 0 has 0 distinct slices on dialable nodes")));
    network.protocol.request_audit(None);
    let status = network.add_holders(0..10, Honest).run_for(10).get_status();
    assert_eq!((status.coverage.coverage_alarm, status.saved_height), (None, Some(1)));
}

#[test]
fn verdict_counts_the_own_slice_only_of_a_dialable_node() {
    for (is_dialable, expected) in [(false, CoverageVerdict::AtRisk), (true, CoverageVerdict::Safe)] {
        let mut network = create_importer();
        assert_eq!(network.get_status().coverage.coverage_verdict, CoverageVerdict::NotChecked);
        network.add_holders(0..MIN_SAVED_SLICES - 1, Honest);
        for event in list_peer_handshake_events(200, !is_dialable) {
            network.protocol.handle_event(crate::common::get_clocks(Duration::ZERO), event);
        }
        network.protocol.request_audit(None);
        let coverage = network.run_for(60).get_status().coverage;
        assert_eq!(coverage.coverage_verdict, expected, "{coverage:?}");
    }
}

#[test]
fn one_private_subnet_saves_an_epoch_only_with_a_raised_cap_and_the_alarms_name_it() {
    for (max_holders_per_subnet, raw_heights) in [(1, 0..0), (12, 0..0), (1, 0..2), (12, 0..2)] {
        let mut network = Network::with_config(1, create_inventory(raw_heights.clone()), |config| {
            config.max_holders_per_subnet = max_holders_per_subnet
        });
        for slice in 0..12 {
            network.add_peer(slice.into(), Honest, Some([10, 0, 0, slice % 4].into()), true, false);
        }
        network.edit_announcements(|announcement| {
            announcement.tip = create_stored_state(1, Default::default()).tip
        });
        network.protocol.request_audit(None);
        let status = network.run_for(20).get_status();
        let alarms = [status.coverage.coverage_alarm, status.tail_alarm];
        if max_holders_per_subnet == 1 {
            let alarm = alarms[usize::from(!raw_heights.is_empty())].as_deref().unwrap_or_default();
            assert!(alarm.contains("--max-holders-per-subnet"), "{raw_heights:?}: {alarms:?}");
            assert!(status.saved_height.is_none() && network.pruned_epochs.is_empty());
        } else {
            assert_eq!((alarms, status.saved_height), ([None, None], Some(1)));
        }
    }
}

#[test]
fn late_responses_count_in_an_audit() {
    let mut network = create_importer();
    network.protocol.request_audit(None);
    network.add_holders(0..5, Honest).add_holders(5..10, Late(Duration::from_secs(4)));
    let status = network.run_for(30).get_status();
    assert_eq!((status.coverage.coverage_alarm, status.saved_height), (None, Some(1)));
}

#[test]
fn holders_that_do_not_answer_neither_raise_the_alarm_nor_save_an_epoch() {
    for behavior in [Busy, Silent] {
        let mut network = create_importer();
        network.protocol.request_audit(None);
        let status = network.add_holders(0..5, Honest).add_holders(5..9, behavior).run_for(19).get_status();
        let coverage = status.coverage;
        assert!(coverage.live_slice_count.is_some(), "{coverage:?}");
        assert_eq!(
            (coverage.coverage_alarm, coverage.coverage_margin, status.saved_height),
            (None, None, None)
        );
    }
}

#[test]
fn false_droplets_in_an_audit_raise_the_alarm() {
    let mut network = create_importer();
    network.protocol.request_audit(None);
    let status = network.add_holders(0..5, Honest).add_holders(5..10, Corrupt).run_for(15).get_status();
    assert!(status.coverage.coverage_alarm.is_some() && status.saved_height.is_none(), "{status:?}");
    assert_eq!(status.coverage.coverage_margin, Some(-1));
}

#[test]
fn failed_dials_raise_the_alarm_unless_a_saturated_link_explains_them() {
    for (dial_failure, slow_holder_count, is_alarm_expected) in [
        (DialFailure::HandshakeTimeout, 0, false),
        (DialFailure::ConnectTimeout, 5, false),
        (DialFailure::ConnectTimeout, 4, true),
        (DialFailure::Rejected, 5, true),
    ] {
        let mut network = create_importer();
        network.dial_failure = Some(dial_failure);
        network.protocol.request_audit(None);
        network.add_holders(0..slow_holder_count, Honest).delay_messages(Duration::from_secs(2));
        network.add_holders(slow_holder_count..5, Honest).add_records(10..15);
        let status = network.run_for(19).get_status();
        assert!(status.coverage.audit_count > 0 && status.saved_height.is_none(), "{status:?}");
        assert_eq!(
            status.coverage.coverage_alarm.is_some(),
            is_alarm_expected,
            "{dial_failure:?}, {slow_holder_count}"
        );
    }
}

#[test]
fn hosts_that_never_complete_a_handshake_raise_the_alarm() {
    let mut network = create_importer();
    network.dial_failure = Some(DialFailure::HandshakeTimeout);
    network.add_holders(0..1, Honest).add_records(10..20).run_for(700).protocol.request_audit(None);
    let status = network.run_for(20).get_status();
    assert!(status.coverage.coverage_alarm.is_some(), "{:?}", status.coverage);
}

#[test]
fn early_audits_yield_to_loaded_holders_and_the_periodic_audit_does_not() {
    let mut network = Network::with_config(1, create_inventory(0..0), |config| {
        config.coverage.audit_interval = Duration::from_secs(400);
    });
    let status = network.add_holders(0..12, Loaded).run_for(19).get_status();
    let coverage = status.coverage;
    assert_eq!((coverage.coverage_alarm, coverage.live_slice_count, status.saved_height), (None, None, None));
    assert!((1..=12 * coverage.audit_count).contains(&(network.requests.len() as u64)));
    let status = network.run_for(200).get_status();
    assert_eq!((status.coverage.coverage_alarm, status.saved_height), (None, Some(1)));
}

#[test]
fn holders_that_never_answer_raise_the_alarm_in_the_third_audit() {
    for behavior in [Busy, Dripping] {
        let inventory = Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) };
        let mut network = Network::new(1, inventory);
        network.answers_pings = true;
        network.add_holders(0..5, Honest).add_holders(5..9, behavior);
        for audit_count in 1..=3 {
            network.protocol.request_audit(None);
            let coverage = network.run_for(90).get_status().coverage;
            assert_eq!(
                (coverage.audit_count, coverage.coverage_alarm.is_some()),
                (audit_count, audit_count == 3),
                "{behavior:?}"
            );
        }
        network.add_holders(9..12, Honest).protocol.request_audit(None);
        assert_eq!(network.run_for(90).get_status().coverage.coverage_alarm, None);
    }
}

#[test]
fn the_alarm_ends_soon_after_the_network_has_grown() {
    let mut network = create_importer();
    network.answers_pings = true;
    network.add_holders(0..7, Honest).protocol.request_audit(None);
    let status = network.run_for(120).get_status();
    assert!(status.coverage.coverage_alarm.is_some() && status.saved_height.is_some(), "{status:?}");
    assert_eq!(status.coverage.audit_count, 1);
    network.add_holders(7..10, Honest).add_records(0..10).dial_failure = None;
    assert_eq!(network.run_for(300).get_status().coverage.coverage_alarm, None);
}

#[test]
fn holders_with_one_failed_dial_count_toward_the_growth_that_ends_an_alarm() {
    let mut network = create_importer();
    network.answers_pings = true;
    network.add_holders(0..7, Honest).protocol.request_audit(None);
    assert!(network.run_for(120).get_status().coverage.coverage_alarm.is_some());
    network.dial_failure = Some(DialFailure::HandshakeTimeout);
    // Eight known slices start an audit. The node dials the first two addresses only while it has under 10 peers.
    network.add_holders(7..8, Honest).add_records(20..22);
    let is_failure = |event: &Event| matches!(event, Event::DialFailed { .. });
    assert!((0..10_000).any(|_| network.run_steps(STEP).events.iter().any(is_failure)));
    network.add_holders(8..11, Honest).run_for(30).add_holders(11..12, Honest).add_records(22..28);
    assert_eq!(network.run_for(300).get_status().coverage.coverage_alarm, None);
}

#[test]
fn postponed_audit_of_a_grown_network_is_repeated_although_dials_have_failed() {
    let mut network = create_importer();
    network.answers_pings = true;
    network.add_holders(0..7, Honest).protocol.request_audit(None);
    network.run_for(120).behaviors.values_mut().for_each(|behavior| *behavior = Loaded);
    network.add_holders(7..10, Loaded).add_records(0..10);
    let coverage = network.run_for(300).get_status().coverage;
    assert!(coverage.audit_count > 1 && coverage.coverage_alarm.is_some(), "{coverage:?}");
    network.dial_failure = Some(DialFailure::HandshakeTimeout);
    network.events.extend(network.behaviors.keys().map(|&connection| Event::Disconnected(connection)));
    network.run_for(2).add_holders(0..10, Honest);
    assert_eq!(network.run_for(60).get_status().coverage.coverage_alarm, None);
}

#[test]
fn audits_that_a_slow_link_cannot_finish_raise_no_alarm() {
    let inventory = Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) };
    let mut network = Network::with_config(1, inventory, |config| config.coding.min_saved_slices = 40);
    network.answers_pings = true;
    for audit_count in 1..=3 {
        // The node closes its surplus connections after each audit.
        let first_slice = 60 * audit_count as u32;
        let coverage = run_audit(network.add_holders(first_slice..first_slice + 60, Slow));
        assert_eq!(coverage.audit_count, audit_count);
        // Only the first audit has the shortest timeout.
        assert_eq!(coverage.live_slice_count.map(|count| count < 40), Some(audit_count == 1), "{coverage:?}");
        assert_eq!(coverage.coverage_alarm, None);
    }
}

fn run_audit(network: &mut Network) -> CoverageStatus {
    network.protocol.request_audit(None);
    while network.run_for(20).get_status().coverage.is_auditing {}
    network.get_status().coverage
}

/// A node with one saved epoch, which audits only on request.
fn create_auditor(min_saved_slices: u32) -> Network {
    let inventory = Inventory { saved_epochs: create_set(0..1), ..create_inventory(0..0) };
    let mut network = Network::with_config(1, inventory, |config| {
        config.coding.min_saved_slices = min_saved_slices;
        config.peering.idle_outbound_count = 2 * min_saved_slices as usize;
        config.coverage.audit_interval = Duration::from_hours(1000);
        // A node with a stale tip replaces its peers.
        config.block_interval_ms = 3_600_000;
    });
    network.answers_pings = true;
    network
}

#[test]
fn late_holders_do_not_hide_the_alarm_of_an_epoch_that_is_still_saved() {
    for behavior in [Busy, Dripping] {
        let mut network = create_auditor(MIN_SAVED_SLICES);
        network.add_holders(0..7, Honest).add_holders(7..10, behavior);
        for audit_count in 1..=3 {
            network.protocol.request_audit(None);
            let coverage = network.run_for(90).get_status().coverage;
            assert_eq!(
                (coverage.audit_count, coverage.live_slice_count, coverage.coverage_alarm.is_some()),
                (audit_count, Some(7), audit_count == 3),
                "{behavior:?}"
            );
        }
    }
}

#[test]
fn late_holders_raise_the_alarm_on_a_link_that_cannot_finish_an_audit() {
    let mut network = create_auditor(100);
    network.add_holders(0..95, Slow).add_holders(95..140, Dripping).run_for(1).step =
        Duration::from_millis(500);
    let alarms = [(); 6].map(|()| run_audit(&mut network).coverage_alarm);
    assert!(alarms[5].is_some(), "{alarms:?}");
}

#[test]
fn a_requested_audit_that_a_stream_interrupts_is_repeated() {
    let mut network = create_auditor(MIN_SAVED_SLICES);
    network.add_holders(0..5, Late(Duration::from_secs(1))).protocol.request_audit(None);
    assert!(network.run_for(1).get_status().coverage.is_auditing);
    let stream = StreamId(1);
    network.events.push(Event::StreamOpened { stream, heights: 0..u64::MAX });
    assert_eq!(network.run_for(1).get_status().coverage.audit_count, 1);
    network.events.push(Event::StreamClosed(stream));
    let coverage = network.run_for(90).get_status().coverage;
    assert_eq!((coverage.audit_count, coverage.live_slice_count), (2, Some(5)));
}

#[test]
fn audit_starts_although_failing_streams_leave_no_pause() {
    let mut network = create_auditor(MIN_SAVED_SLICES);
    network.add_holders(0..1, Busy).add_holders(1..2, WithholdsEpoch(0));
    for index in 1..=40 {
        network.events.push(Event::StreamOpened { stream: StreamId(index), heights: 0..BLOCKS_PER_EPOCH });
        network.events.extend((index > 1).then(|| Event::StreamClosed(StreamId(index - 1))));
        network.run_for(3);
        if index == 1 {
            network.protocol.request_audit(None);
        }
    }
    let status = network.get_status();
    assert_eq!((status.coverage.coverage_verdict, status.saved_height), (CoverageVerdict::AtRisk, None));
}

#[test]
fn connected_holders_count_toward_the_audit_that_ends_an_alarm() {
    let mut network = create_auditor(MIN_SAVED_SLICES);
    network.add_holders(0..2, Honest).protocol.request_audit(None);
    assert!(network.run_for(90).get_status().coverage.coverage_alarm.is_some());
    (2..12).for_each(|slice| _ = add_advertised_peer(&mut network, 100 + slice, slice));
    assert_eq!(network.run_for(90).get_status().coverage.coverage_alarm, None);
}

#[test]
fn liars_that_prolong_an_audit_to_its_timeout_do_not_reset_the_shortfall() {
    let mut network = create_auditor(40);
    network.add_holders(0..39, Honest).add_holders(39..50, Busy).run_for(1).step = Duration::from_millis(250);
    for _ in 0..2 {
        assert_eq!(run_audit(&mut network).coverage_alarm, None);
    }
    network.protocol.request_audit(None);
    for slice in 50..74 {
        assert!(
            network.add_holders(slice..slice + 1, Dripping).run_for(37).get_status().coverage.is_auditing
        );
    }
    assert_eq!(network.run_for(30).get_status().coverage.audit_count, 3);
    assert!(run_audit(&mut network).coverage_alarm.is_some());
}

#[test]
fn an_audit_of_a_raw_epoch_raises_no_alarm_once_that_epoch_is_pruned() {
    let mut network = Network::new(1, create_inventory(0..2));
    network.answers_pings = true;
    assert_eq!(run_audit(network.add_holders(0..4, Honest)).audit_count, 1);
    assert_eq!(network.add_holders(4..10, Honest).run_for(5).pruned_epochs, [0]);
    let coverage = network.get_status().coverage;
    assert_eq!((coverage.coverage_alarm, coverage.coverage_margin), (None, None));
}

/// Returns a node that audits epoch 0 of 2, while only 3 of its 10 holders have announced epoch 1.
fn start_audit_after_seal(raw_heights: Range<u64>) -> Network {
    let inventory = Inventory { slice_epochs: create_set(0..2), ..create_inventory(raw_heights) };
    let mut network = Network::new(2, inventory);
    network.add_holders(0..10, Late(Duration::from_secs(1))).edit_announcements(|announcement| {
        announcement.tip = create_stored_state(4, Inventory::default()).tip;
        announcement.slice_epochs = create_set(0..if announcement.slice < 3 { 2 } else { 1 });
    });
    network.protocol.request_audit(Some(0));
    assert!(network.run_for(1).get_status().coverage.is_auditing);
    network
}

fn finish_audit(network: &mut Network) -> CoverageStatus {
    let mut statuses = (0..30).map(|_| network.run_for(1).get_status().coverage);
    statuses.find(|status| status.audit_count == 1).expect("the audit ends within 30 s")
}

#[test]
fn an_audit_counts_the_epochs_that_holders_announce_while_it_runs() {
    for has_announced in [true, false] {
        let mut network = start_audit_after_seal(0..0);
        for slice in (3..10).filter(|_| has_announced) {
            let tip = create_stored_state(4, Inventory::default()).tip;
            let announcement =
                Announcement { tip, slice, slice_epochs: create_set(0..2), ..Announcement::default() };
            network.events.push(receive_announcement(slice as u8 + 1, announcement));
        }
        let alarm = finish_audit(&mut network).coverage_alarm;
        assert_eq!(alarm.is_none(), has_announced, "{alarm:?}");
    }
}

#[test]
fn an_audit_raises_no_alarm_for_another_epoch_that_is_pruned_while_it_runs() {
    let mut network = start_audit_after_seal(2..4);
    network.inventory.raw_heights.clear();
    network.inventory.saved_epochs.insert(1..2);
    network.publish_inventory();
    assert_eq!(finish_audit(&mut network).coverage_alarm, None);
}

#[test]
fn claims_neither_end_the_verdict_at_risk_nor_restore_the_saved_height() {
    let get_result = |network: &Network| {
        let status = network.get_status();
        (status.coverage.coverage_verdict, status.saved_height)
    };
    for behavior in [Silent, Busy] {
        let mut network = create_auditor(MIN_SAVED_SLICES);
        run_audit(network.add_holders(0..5, Honest));
        assert_eq!(get_result(&network), (CoverageVerdict::AtRisk, None));
        run_audit(network.add_holders(5..8, behavior));
        assert_eq!(get_result(&network), (CoverageVerdict::AtRisk, None), "{behavior:?}");
        assert_eq!(
            get_result(network.restart_node().run_for(1)),
            (CoverageVerdict::AtRisk, None),
            "{behavior:?}"
        );
        run_audit(network.add_holders(10..16, Honest).add_holders(16..19, behavior));
        assert_eq!(get_result(&network), (CoverageVerdict::Safe, Some(BLOCKS_PER_EPOCH - 1)), "{behavior:?}");
    }
}

#[test]
fn only_verified_holders_end_an_alarm() {
    for behavior in [Busy, Dripping] {
        let mut network = create_auditor(MIN_SAVED_SLICES);
        network.add_holders(0..5, Honest).add_holders(5..9, WithholdsEpoch(0));
        assert!(run_audit(&mut network).coverage_alarm.is_some());
        let liars = network.behaviors.values_mut().filter(|behavior| **behavior != Honest);
        liars.for_each(|liar| *liar = behavior);
        for _ in 0..4 {
            let coverage = run_audit(&mut network);
            assert!(coverage.coverage_alarm.is_some(), "{behavior:?}: {coverage:?}");
        }
        // The liars remain, and cannot keep the alarm of a network that has grown.
        let coverage = run_audit(network.add_holders(9..12, Honest));
        assert_eq!((coverage.coverage_alarm, coverage.live_slice_count), (None, Some(8)), "{behavior:?}");
    }
}

/// Returns a node with one good audit of 12 holders, of which the last `count` then have `behavior`.
fn stall_holders(count: usize, behavior: Behavior) -> Network {
    let mut network = create_auditor(MIN_SAVED_SLICES);
    let coverage = run_audit(network.add_holders(0..12, Honest));
    assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::Safe, None));
    network.behaviors.values_mut().rev().take(count).for_each(|holder| *holder = behavior);
    network
}

#[test]
fn audits_that_most_holders_do_not_answer_end_the_safe_verdict_and_start_no_repair() {
    for behavior in [Busy, Dripping] {
        let mut network = stall_holders(9, behavior);
        for expected in [CoverageVerdict::NotChecked, CoverageVerdict::NotChecked, CoverageVerdict::AtRisk] {
            let coverage = run_audit(network.run_for(90));
            assert_eq!(
                (coverage.coverage_verdict, coverage.coverage_alarm.is_some(), coverage.live_slice_count),
                (expected, expected == CoverageVerdict::AtRisk, Some(3)),
                "{behavior:?}"
            );
        }
        assert_eq!(network.run_for(300).repair_count, 0, "{behavior:?}");
        let coverage = run_audit(network.add_holders(12..18, Honest));
        assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::Safe, None));
    }
    // Holders that are proven to be lost do start one.
    let mut network = stall_holders(9, Corrupt);
    run_audit(&mut network);
    assert_eq!(network.run_for(300).repair_count, 1);
}

#[test]
fn answered_and_unanswered_audits_add_up_to_an_alarm() {
    let mut network = stall_holders(7, Busy);
    for (audit_index, corrupt_count) in [0, 0, 3].into_iter().enumerate() {
        // With those banned, the holders that pass outnumber the busy ones.
        network.behaviors.values_mut().rev().take(corrupt_count).for_each(|holder| *holder = Corrupt);
        network.protocol.request_audit(None);
        let coverage = network.run_for(100).get_status().coverage;
        let is_reported =
            (coverage.coverage_verdict == CoverageVerdict::AtRisk, coverage.coverage_alarm.is_some());
        assert_eq!(is_reported, (audit_index == 2, audit_index == 2));
    }
}

#[test]
fn alarm_of_a_thin_margin_does_not_keep_the_verdict_safe() {
    let mut network = create_auditor(MIN_SAVED_SLICES);
    let coverage = run_audit(network.add_holders(0..7, Honest));
    assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm.is_some()), (CoverageVerdict::Safe, true));
    network.behaviors.values_mut().skip(1).for_each(|holder| *holder = Busy);
    assert_eq!(run_audit(&mut network).coverage_verdict, CoverageVerdict::NotChecked);
}

#[test]
fn alarm_outlasts_restarts_until_an_audit_ends_it() {
    // Holders that are lost, holders that do not answer, and a thin margin.
    for (count, behavior, expected) in [
        (9, Corrupt, CoverageVerdict::AtRisk),
        (9, Busy, CoverageVerdict::AtRisk),
        (5, Corrupt, CoverageVerdict::NotChecked),
    ] {
        let mut network = stall_holders(count, behavior);
        let [.., coverage] = [(); 3].map(|()| run_audit(network.run_for(90)));
        assert!(coverage.coverage_alarm.is_some(), "{count} {behavior:?}");
        let saved_height = network.get_status().saved_height;
        for _ in 0..2 {
            let status = network.restart_node().run_for(200).get_status();
            assert_eq!(
                (status.coverage.coverage_verdict, &status.coverage.coverage_alarm, status.saved_height),
                (expected, &coverage.coverage_alarm, saved_height),
                "{count} {behavior:?}"
            );
        }
        // No audit is requested: the known peers claim enough slices.
        (20..32).for_each(|slice| _ = add_advertised_peer(&mut network, 100 + slice, slice));
        let coverage = network.run_for(90).get_status().coverage;
        assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::Safe, None));
        assert_eq!(network.restart_node().get_status().coverage.coverage_alarm, None);
    }
}

#[test]
fn retries_of_a_stalled_stream_neither_keep_the_verdict_safe_nor_prevent_the_alarm() {
    let inventory =
        Inventory { slice_epochs: create_set(0..2), saved_epochs: create_set(0..2), ..Inventory::default() };
    let mut network = Network::with_config(2, inventory, |config| config.block_interval_ms = 3_600_000);
    network.answers_pings = true;
    assert_eq!(run_audit(network.add_holders(0..12, Honest)).coverage_verdict, CoverageVerdict::Safe);
    network.behaviors.values_mut().for_each(|holder| *holder = Busy);
    let mut verdicts = Vec::new();
    for index in 0..100 {
        if !network.get_status().coverage.is_auditing {
            network.protocol.request_audit(Some(0));
        }
        let stream = StreamId(index);
        network.run_for(1).events.push(Event::StreamOpened { stream, heights: BLOCKS_PER_EPOCH..u64::MAX });
        network.run_for(4).events.push(Event::StreamClosed(stream));
        verdicts.push(network.get_status().coverage.coverage_verdict);
    }
    verdicts.dedup();
    assert_eq!(verdicts, [CoverageVerdict::NotChecked, CoverageVerdict::AtRisk]);
}

#[test]
fn verdict_and_alarm_of_quick_audits_change_together() {
    let mut network = stall_holders(9, Busy);
    for _ in 0..3 {
        run_audit(&mut network);
    }
    let coverage = network.run_for(200).get_status().coverage;
    assert_eq!((coverage.coverage_verdict, coverage.coverage_alarm), (CoverageVerdict::NotChecked, None));
    let coverage = run_audit(&mut network);
    assert_eq!(
        (coverage.coverage_verdict, coverage.coverage_alarm.is_some()),
        (CoverageVerdict::AtRisk, true)
    );
}
