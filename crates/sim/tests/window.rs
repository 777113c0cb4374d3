//! Networks whose history leaves room for a raw window of about ten epochs.

use cistern_scenario::spec::Scenario;
use cistern_sim::report::SimulationReport;
use cistern_sim::{Counter, Options, run_simulation};

const LEDGER: &str = "
[ledger]
history_bytes = '420 MB'
epoch_bytes = '100 KB'
block_bytes = '25 KB'
block_interval_ms = 1000
symbol_count = 16
";

fn run_network(text: &str) -> SimulationReport {
    // After the run, each node must have pruned all that its window has no room for.
    let options = Options { tick_ms: Some(5.0), heal_timeout_s: Some(30.0), ..Options::default() };
    let report = run_simulation(&Scenario::parse(text).unwrap(), &options).unwrap();
    assert!(report.has_passed(), "{report}");
    report
}

#[test]
fn returning_nodes_decode_no_droplet_beside_a_third_of_liars() {
    let report = run_network(&format!(
        "timeout_s = 30
        {LEDGER}
        min_saved_slices = 8
        [[group]]
        name = 'honest'
        count = 16
        state = 'stored'
        [[group]]
        name = 'poisoner'
        count = 4
        state = 'stored'
        behaviors = [{{ kind = 'corrupt' }}]
        [[group]]
        name = 'staller'
        count = 4
        state = 'stored'
        behaviors = [{{ kind = 'stall', mode = 'silence' }}]
        [[group]]
        name = 'returning'
        count = 4
        state = {{ behind = '400 KB' }}
        inbound = false"
    ));
    let counters = &report.profiles["returning"].counters;
    assert_eq!(
        [Counter::ResolvingBytes, Counter::DuplicateBytes].map(|counter| counters[counter]),
        [0.0; 2],
        "{report}"
    );
    // The gap displaces four epochs from the window. The proof of each takes one droplet of 6.3 KB from each of the 20
    // holders that answer, at most.
    assert!(counters[Counter::DropletBytes] <= 4.0 * 20.0 * 6300.0, "{report}");
}

#[test]
fn one_tour_proves_several_epochs() {
    let report = run_network(&format!(
        "timeout_s = 60
        duration_s = 60
        {LEDGER}
        min_saved_slices = 75
        [[group]]
        name = 'dialable'
        count = 90
        state = 'stored'
        [[group]]
        name = 'undialable'
        count = 1
        state = 'stored'
        inbound = false"
    ));
    assert!((33..=64).contains(&report.profiles["undialable"].max_socket_count), "{report}");
    // A tour for each of the 15 seals would take 65 dials.
    assert!(report.profiles["undialable"].counters[Counter::DialCount] < 15.0 * 65.0 / 2.0, "{report}");
}
