//! `cistern peers` and `cistern census`.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::coverage::{run_command, start_holders};
use crate::support::{TestChain, Workspace, wait_until};

const VERSION: &str = env!("CARGO_PKG_VERSION");

#[test]
fn peers_lists_each_connection_with_its_version_and_slice() {
    let workspace = Workspace::new(140);
    let nodes = start_holders(&workspace, 2, "");
    let peer = wait_until(|| {
        let peer = nodes[1].get_json("/v1/peers").1["peers"].get(0)?.clone();
        (peer["header_height"] == 139).then_some(peer)
    });
    let key = nodes[0].get_status()["node_key"].take();
    assert_eq!(
        [&peer["key"], &peer["version"], &peer["slice_id"], &peer["slice_epoch_count"]],
        [&key, &json!(VERSION), &json!(0), &json!(1)]
    );
    let table = run_command(&workspace, &format!("peers --api {}", nodes[1].api_address), 0, "");
    let cells = Vec::from_iter(table.lines().nth(1).unwrap().split_whitespace());
    assert_eq!([cells[1], cells[3], cells[4], cells[6]], [&key.as_str().unwrap()[..12], VERSION, "0", "139"]);
}

#[test]
fn census_counts_the_nodes_that_answer_and_the_holders_of_each_id() {
    let workspace = Workspace::new(140);
    let mut nodes = start_holders(&workspace, 4, "");
    let census = format!("census --genesis genesis.toml --peer {}", nodes[0].listen_address);
    let take_census =
        || serde_json::from_str::<Value>(&run_command(&workspace, &format!("{census} --json"), 0, ""));
    let report = take_census().unwrap();
    assert_eq!(report["version_counts"], json!({ VERSION: 4 }));
    let slices = Value::from_iter((0..4).map(|slice_id| json!({ "slice_id": slice_id, "holder_count": 1 })));
    assert_eq!([&report["slices"], &report["subnet_count"]], [&slices, &json!(1)]);
    let table = run_command(&workspace, &census, 0, "");
    assert!(
        table.contains("4 holders claim 4 of 1024 ids") && table.ends_with("0        1020\n1        4\n"),
        "{table}"
    );

    nodes[3].stop(Signal::KILL);
    let metrics = run_command(&workspace, &format!("{census} --metrics"), 0, "");
    assert!(metrics.contains("cistern_census_dialable_nodes 3\n"), "{metrics}");
    assert!(
        metrics.contains("slice_holders{slice_id=\"2\"} 1\n") && !metrics.contains("slice_id=\"3\""),
        "{metrics}"
    );
}

#[test]
fn census_names_the_cause_if_no_seed_answers() {
    let workspace = Workspace::new(140);
    let mut nodes = start_holders(&workspace, 1, "");
    let census = format!("census --peer {} --genesis", nodes[0].listen_address);
    workspace.write_genesis("other.toml", &TestChain::new(1, 0));
    run_command(&workspace, &format!("{census} other.toml"), 3, "differs");
    nodes[0].stop(Signal::KILL);
    run_command(&workspace, &format!("{census} genesis.toml"), 3, "refused");
    run_command(&workspace, "census --genesis genesis.toml", 2, "needs --peer");
}
