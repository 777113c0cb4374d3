//! An epoch is sealed while joiners fetch it as the raw tail.

use cistern_scenario::spec::Scenario;
use cistern_sim::{Counter, Options, run_simulation};

/// The seal is at 10 s, when the joiners have a third of the epoch. The holders are too few to save it.
const NETWORK: &str = r#"
timeout_s = 200
group = [
    { name = "honest", count = 16, state = "stored", uplink_mbit = 3, rtt_ms = 30 },
    { name = "newcomer", count = 6, state = "empty", inbound = false, uplink_mbit = 1, rtt_ms = 10 },
]
[ledger]
tail_bytes = "15 MB"
epoch_bytes = "16 MB"
block_bytes = "100 KB"
block_interval_ms = 1000
symbol_count = 64
"#;

#[test]
fn joiners_download_no_byte_twice_when_the_tail_is_sealed() {
    let options = Options { tick_ms: Some(5.0), ..Options::default() };
    let report = run_simulation(&Scenario::parse(NETWORK).unwrap(), &options).unwrap();
    assert!(report.has_passed(), "{report}");
    assert_eq!(report.profiles["newcomer"].counters[Counter::DropletBytes], 0.0, "{report}");
    assert!(report.summary.groups["newcomer"].download_ratio.unwrap().max < 1.1, "{report}");
}
