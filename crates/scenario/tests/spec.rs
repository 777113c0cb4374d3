//! The scenario schema accepts the shipped files and refuses mistakes by name.

use std::fs;

use bytesize::ByteSize;
use cistern_scenario::spec::{BehaviorKind, InitialState, Scenario, StallMode};

const BASE: &str = r#"
timeout_s = 10
[ledger]
block_interval_ms = 100
[[group]]
name = "honest"
count = 3
state = "stored"
[[group]]
name = "second"
count = 2
state = { behind = "70 MB" }
"#;

#[test]
fn shipped_scenarios_parse() {
    let mut file_count = 0;
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            let result = Scenario::parse(&fs::read_to_string(&path).unwrap());
            assert!(result.is_ok(), "{}: {}", path.display(), result.unwrap_err());
            file_count += 1;
        }
    }
    assert!(file_count >= 6);
}

#[test]
fn behaviors_and_states_keep_their_values() {
    let text = format!(r#"{BASE}behaviors = [{{ kind = "stall", mode = "drip", after_bytes = "1 MB" }}]"#);
    let group = &Scenario::parse(&text).unwrap().groups[1];
    assert_eq!(group.state, InitialState::Behind(ByteSize::mb(70)));
    assert_eq!(group.behaviors[0].kind, BehaviorKind::Stall { mode: Some(StallMode::Drip) });
    assert_eq!(group.behaviors[0].after_bytes.get_max(), ByteSize::mb(1));
}

#[test]
fn invalid_scenarios_name_the_cause() {
    for (suffix, expected_message) in [
        ("uplink = 5", "unknown field `uplink`"),
        (r#"behaviors = [{ kind = "corrupt", after = 1 }]"#, "unknown field `after`"),
        (r#"behaviors = [{ kind = "stall", mode = "frozen" }]"#, "unknown variant `frozen`"),
        (r#"behaviors = [{ kind = "corrupt", rate = 2 }]"#, "rate is 2"),
        ("seed_peers = { honest = 1, liars = 1 }", "the scenario has 0 liars"),
        ("[[event]]\naction = 'kill'\ngroup = 'honest'", "exactly one of at_s and at_progress"),
        ("[[event]]\nat_s = 1\naction = 'kill'\ngroup = 'other'", "no group is named \"other\""),
        ("[[event]]\nat_s = 1\naction = 'kill'\ngroup = 'honest'\ncount = 4", "has 3 nodes"),
        ("[[group]]\nname = 'honest'\ncount = 1\nstate = 'empty'", "two groups are named"),
        ("[[group]]\nname = '../x'\ncount = 1\nstate = 'empty'", "name must consist of"),
    ] {
        let message = Scenario::parse(&format!("{BASE}{suffix}")).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{suffix}: {message}");
    }
}

#[test]
fn an_endless_file_is_refused() {
    let message = format!("{:#}", Scenario::read_file("/dev/zero".as_ref()).unwrap_err());
    assert!(message.contains("longer than 1048576 bytes"), "{message}");
}
