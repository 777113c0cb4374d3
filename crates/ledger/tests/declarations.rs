//! The declarations of a genesis file.

use cistern_ledger::{CertificateSchedule, Genesis, GenesisFile, ScheduleBuilder, ScheduleRange};

const TEXT: &str = include_str!("vectors/genesis.toml");
const KEY: &str = "0c51c67faa93d3fd677edc222df5d8346af23f780df3cb3a5f8dca3537b8cddd";
const SCHEDULE: &str = "certificates.schedule = [
    { from_height = 0, interval = 4, exceptions = [8] },
    { from_height = 14, bitmap = '0502' },
    { from_height = 24, interval = 100 },
]";

fn list_required_heights(declarations: &str, end_height: u64) -> Vec<u64> {
    let genesis = Genesis::parse(&format!("{declarations}\n{TEXT}")).unwrap();
    (0..end_height).filter(|&height| genesis.get_declarations().requires_certificate(height)).collect()
}

#[test]
fn schedule_selects_its_heights_and_the_checkpoints() {
    assert_eq!(list_required_heights("", 3), [0, 1, 2]);
    assert_eq!(list_required_heights("certificates.interval = 200", 401), [0, 200, 256, 400]);
    assert_eq!(list_required_heights(SCHEDULE, 301), [0, 4, 12, 14, 16, 23, 100, 200, 256, 300]);
}

#[test]
fn declarations_survive_serialization_and_stay_out_of_the_handshake() {
    let text = format!("pin = '7:{KEY}'\nmanifests.keys = ['{KEY}']\n{SCHEDULE}\n{TEXT}");
    let genesis = Genesis::parse(&text).unwrap();
    assert_eq!(genesis.describe(), Genesis::parse(TEXT).unwrap().describe());
    assert_eq!(genesis.get_declarations().pin.unwrap().to_string(), format!("7:{KEY}"));
    let written_text = toml::from_str::<GenesisFile>(&text).unwrap().to_toml();
    assert_eq!(Genesis::parse(&written_text).unwrap().get_declarations(), genesis.get_declarations());
}

#[test]
fn invalid_declarations_name_their_cause() {
    for (declarations, expected) in [
        ("pin = '7'".to_owned(), "expected HEIGHT:ID"),
        (format!("pin = '{}:{}'", u64::MAX, "ab".repeat(32)), "a height below 2^63"),
        ("certificates = {}".into(), "either interval or schedule"),
        ("certificates.interval = 0".into(), "interval is 0"),
        ("certificates.schedule = []".into(), "from_height = 0"),
        (SCHEDULE.replace("0502", "05"), "bitmap has 1 bytes; expected 2"),
        (SCHEDULE.replace("[8]", "[16]"), "exception 16"),
        (SCHEDULE.replace("= 24", "= 14"), "below that of the next range"),
        (SCHEDULE.replace("interval = 100", "bitmap = '00'"), "the last range needs an interval"),
        ("manifests.keys = []".into(), "has 0 keys"),
        ("manifests.keys = ['00']".into(), "keys[0] is not"),
        (format!("manifests.keys = ['{KEY}', '{KEY}']"), "keys[1] duplicates"),
        (format!("manifests = {{ keys = ['{KEY}'], threshold = 2 }}"), "threshold is 2"),
    ] {
        let message = Genesis::parse(&format!("{declarations}\n{TEXT}")).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

proptest::proptest! {
    #[test]
    fn derived_schedule_has_exactly_the_certificates_of_the_chain(
        phases in proptest::collection::vec((1..900_usize, 1..20_usize, 2..400_usize), 1..6),
    ) {
        let flags = Vec::from_iter(phases.into_iter().flat_map(|(block_count, interval, flip_interval)| {
            (0..block_count).map(move |index| (index % interval == 0) != (index % flip_interval == 1))
        }));
        let builder = ScheduleBuilder::from_iter(flags.iter().copied());
        let schedule = builder.build_schedule(ScheduleRange { interval: Some(3), ..Default::default() });
        for height in 0..flags.len() + 10 {
            let expected = height % 256 == 0 || flags.get(height).copied().unwrap_or(height % 3 == 0);
            assert_eq!(schedule.requires_certificate(height as u64), expected, "height {height}");
        }
    }
}

#[test]
fn only_a_rule_without_recent_exceptions_is_continued() {
    for interval in [1, 7, 100] {
        let builder = ScheduleBuilder::from_iter((0..100_000).map(|height| height % interval == 0));
        let schedule = builder.build_schedule(builder.infer_future_range().unwrap());
        assert_eq!(schedule, CertificateSchedule::from_interval(interval).unwrap());
    }
    let builder = ScheduleBuilder::from_iter((0..100_000).map(|height| height % 997 != 5));
    assert_eq!(builder.infer_future_range(), None);
}
