use super::history::MS_PER_DAY;
use super::*;

const FIRST_DAY: u64 = 20_000;
const LIMIT_BYTES: u64 = 1600 << 20;

fn create_now(uptime_day_count: u64, day: u64) -> Now {
    Now { monotonic: Duration::from_millis(uptime_day_count * MS_PER_DAY), unix_ms: day * MS_PER_DAY }
}

/// Returns whether the node is paused, if that has changed.
fn update_meter(meter: &mut UploadMeter, now: Now, is_confirmed: bool, total_mib: u64) -> Option<bool> {
    meter.add_uploads(now, total_mib << 20);
    if is_confirmed {
        meter.confirm_time(now);
    }
    meter.review_state(meter.compute_quota(now))
}

fn create_meter() -> UploadMeter {
    UploadMeter::new(UploadHistory::default(), LIMIT_BYTES)
}

fn restart_meter(meter: &UploadMeter) -> UploadMeter {
    UploadMeter::new(meter.create_final_record(), LIMIT_BYTES)
}

#[test]
fn uploads_count_until_31_whole_days_have_passed() {
    for is_confirmed in [false, true] {
        let mut meter = create_meter();
        let mut update =
            |day, mib| update_meter(&mut meter, create_now(day, FIRST_DAY + day), is_confirmed, mib);
        assert_eq!(update(0, 1000), None);
        assert_eq!(update(10, 1499), None);
        assert_eq!(update(10, 1500), Some(true));
        assert_eq!(update(31, 1510), None);
        assert_eq!(update(32, 1510), Some(false));
        assert_eq!(meter.monthly_bytes, 510 << 20);
    }
}

#[test]
fn clock_that_jumps_and_returns_erases_no_upload() {
    let mut meter = create_meter();
    let mut update = |day, mib| update_meter(&mut meter, create_now(0, FIRST_DAY + day), true, mib);
    assert_eq!(update(5, 1500), Some(true));
    assert_eq!(update(4000, 1500), Some(false));
    assert_eq!(update(4, 1500), Some(true));
}

#[test]
fn start_with_a_wrong_date_forgets_neither_earlier_uploads_nor_its_own() {
    for (wrong_day, is_confirmed) in
        [(0, false), (0, true), (FIRST_DAY - 40, false), (FIRST_DAY + 4000, false)]
    {
        let mut meter = create_meter();
        update_meter(&mut meter, create_now(0, FIRST_DAY), true, 1000);
        let mut meter = restart_meter(&meter);
        assert_eq!(update_meter(&mut meter, create_now(0, wrong_day), is_confirmed, 500), Some(true));
        let mut meter = restart_meter(&meter);
        assert_eq!(update_meter(&mut meter, create_now(0, FIRST_DAY + 20), true, 0), Some(true));
        assert_eq!(update_meter(&mut meter, create_now(20, FIRST_DAY + 40), true, 0), Some(false));
        assert_eq!(meter.monthly_bytes, 500 << 20);
    }
}

#[test]
fn offline_node_reaches_peers_that_confirm_the_time_of_a_long_stop() {
    let (mut meter, now) = (create_meter(), create_now(0, FIRST_DAY));
    update_meter(&mut meter, now, true, 1596);
    assert_eq!((meter.state, meter.compute_quota(now).traffic_end), (State::Offline, 1596 << 20));
    let (mut meter, now) = (restart_meter(&meter), create_now(0, FIRST_DAY + 32));
    assert_eq!(update_meter(&mut meter, now, false, 0), Some(true));
    assert_eq!(meter.compute_quota(now).traffic_end, 2 << 20);
    assert_eq!(meter.compute_quota(create_now(0, FIRST_DAY + 2)).traffic_end, 0);
    update_meter(&mut meter, now, false, 2);
    assert_eq!((meter.state, meter.compute_quota(now).traffic_end), (State::Offline, 2 << 20));
    assert_eq!(update_meter(&mut meter, now, true, 2), Some(false));
}

#[test]
fn node_beyond_its_limit_after_a_kill_reaches_peers_that_confirm_the_date() {
    let (mut meter, now) = (create_meter(), create_now(0, FIRST_DAY));
    update_meter(&mut meter, now, true, 1596);
    let meter = UploadMeter::new(meter.start_save(now).unwrap(), LIMIT_BYTES);
    assert!(meter.monthly_bytes > LIMIT_BYTES);
    assert_eq!(meter.compute_quota(create_now(0, FIRST_DAY + 32)).traffic_end, 2 << 20);
}

#[test]
fn payloads_end_at_the_saved_count_and_at_15_16_of_any_limit() {
    for limit_bytes in [3_000_000, LIMIT_BYTES] {
        let (mut meter, now) =
            (UploadMeter::new(UploadHistory::default(), limit_bytes), create_now(0, FIRST_DAY));
        let mut saved_bytes = 0;
        while meter.review_state(meter.compute_quota(now)).is_none() {
            let history = meter.start_save(now).unwrap();
            assert!(meter.compute_quota(now).payloads_end <= saved_bytes);
            saved_bytes = history.sum_monthly_bytes();
            meter.finish_save(now, true);
            meter.add_uploads(now, meter.compute_quota(now).payloads_end);
        }
        assert_eq!(meter.monthly_bytes, limit_bytes / 16 * 15);
        assert!((meter.monthly_bytes..limit_bytes).contains(&saved_bytes));
        assert!((meter.monthly_bytes + 1..limit_bytes).contains(&meter.compute_quota(now).traffic_end));
    }
}

#[test]
fn node_is_paused_while_it_cannot_save_its_count() {
    let (mut meter, mut now) = (create_meter(), create_now(0, FIRST_DAY));
    for is_saved in [false, true] {
        meter.start_save(now).unwrap();
        meter.finish_save(now, is_saved);
        assert_eq!(update_meter(&mut meter, now, false, 0), Some(!is_saved));
        assert_eq!(meter.start_save(now), None);
        now.monotonic += SAVE_RETRY_DELAY;
    }
}
