//! The declarations of a genesis file.

use cistern_ledger::{Genesis, GenesisFile};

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
