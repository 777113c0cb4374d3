//! The status page in a real browser, and the alarms that it shares with the log and `cistern status`.

use std::io::ErrorKind;
use std::process::Command;

use crate::support::{RunningNode, Workspace, create_command, run_expecting, wait_until};

/// Three sealed epochs, which a node without peers cannot save.
const BLOCK_COUNT: u64 = 390;
const TAIL_ALARM: &str = "3 sealed epochs are kept raw";

fn start_lone_node(workspace: &Workspace) -> RunningNode {
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..BLOCK_COUNT)).0, 200);
    wait_until(|| (node.get_status()["slice_epoch_count"] == 3).then_some(()));
    node
}

/// Returns the document after the page's script has run, and the browser's log; `None` if there is no browser.
fn render_page(workspace: &Workspace, node: &RunningNode) -> Option<(String, String)> {
    let mut command = Command::new("chromium");
    command.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
    command.args(["--disable-background-networking", "--disable-component-update", "--no-proxy-server"]);
    command.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    command.arg(format!("--user-data-dir={}", workspace.get_path("browser").display()));
    // Chromium's sandbox does not start as root.
    command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    command.args(["--enable-logging=stderr", "--virtual-time-budget=2500", "--dump-dom"]);
    let output = match command.arg(format!("http://{}/", node.api_address)).output() {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        result => result.unwrap(),
    };
    Some((String::from_utf8(output.stdout).unwrap(), String::from_utf8_lossy(&output.stderr).into_owned()))
}

#[test]
fn browser_renders_the_state_of_the_node() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_lone_node(&workspace);
    let Some((document, log)) = render_page(&workspace, &node) else {
        return eprintln!("skipped: chromium is not on PATH");
    };
    let node_key = node.get_status()["node_key"].as_str().unwrap().to_owned();
    for expected in [
        "<title>Ready - Cistern</title>",
        &node_key[..12],
        "<dd>389</dd>",
        "No peer is connected",
        TAIL_ALARM,
    ] {
        assert!(document.contains(expected), "expected `{expected}` in: {document}\n{log}");
    }
    assert!(!document.contains("undefined") && !document.contains("NaN"), "{document}");
    assert!(!log.contains(":CONSOLE"), "the page logged an error: {log}");
}

#[test]
fn growing_tail_raises_an_alarm_in_the_log_and_the_status() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_lone_node(&workspace);
    wait_until(|| node.read_log().contains(&format!("tail alarm: {TAIL_ALARM}")).then_some(()));
    let summary = run_expecting(&mut create_command(&format!("status --api {}", node.api_address)), 0, "");
    assert!(String::from_utf8(summary).unwrap().contains(TAIL_ALARM));
}
