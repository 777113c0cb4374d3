//! The status page in a real browser, and the alarms that it shares with the log and `cistern status`.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use serde_json::{Value, json};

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

/// Returns the document after the page's script has run for `virtual_time_ms`, and the browser's log; `None` if there is no browser.
fn render_page(
    workspace: &Workspace,
    address: impl std::fmt::Display,
    virtual_time_ms: u64,
) -> Option<(String, String)> {
    let mut command = Command::new("chromium");
    command.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
    command.args(["--disable-background-networking", "--disable-component-update", "--no-proxy-server"]);
    command.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    command.arg(format!("--user-data-dir={}", workspace.get_path("browser").display()));
    // Chromium's sandbox does not start as root.
    command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    command.args([
        "--enable-logging=stderr",
        &format!("--virtual-time-budget={virtual_time_ms}"),
        "--dump-dom",
    ]);
    let output = match command.arg(format!("http://{address}/")).output() {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        result => result.unwrap(),
    };
    Some((String::from_utf8(output.stdout).unwrap(), String::from_utf8_lossy(&output.stderr).into_owned()))
}

#[test]
fn browser_renders_the_state_of_the_node() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_lone_node(&workspace);
    let Some((document, log)) = render_page(&workspace, node.api_address, 2500) else {
        return eprintln!("skipped: chromium is not on PATH");
    };
    let node_key = node.get_status()["node_key"].as_str().unwrap().to_owned();
    for expected in [
        "<title>Ready, with an alarm - Cistern</title>",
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

/// Serves the page of `node`. Status number `index` is that of `node` with the fields of `create_fields(index)`.
fn serve_statuses(node: &RunningNode, create_fields: fn(u64) -> Value) -> SocketAddr {
    let files = [
        ("/", "text/html"),
        ("/status.js", "text/javascript"),
        ("/status.css", "text/css"),
        ("/v1/coverage", "application/json"),
    ];
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let files = files.map(|(path, content_type)| {
        let response = agent.get(format!("http://{}{path}", node.api_address)).call().unwrap();
        (path, content_type, response.into_body().read_to_vec().unwrap())
    });
    let state = Arc::new((files, node.get_status(), AtomicU64::new(0)));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let state = state.clone();
            // The browser opens connections on which it sends nothing.
            thread::spawn(move || {
                let (files, status, status_count) = &*state;
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let (content_type, body) = match request.first()?.split(' ').nth(1)? {
                    "/v1/status" => {
                        let mut status = status.as_object()?.clone();
                        status.append(
                            create_fields(status_count.fetch_add(1, Ordering::Relaxed)).as_object_mut()?,
                        );
                        ("application/json", serde_json::to_vec(&status).unwrap())
                    }
                    path => files.iter().find(|file| file.0 == path).map(|file| (file.1, file.2.clone()))?,
                };
                let head =
                    format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nConnection: close\r\n\r\n");
                stream.write_all(&[head.as_bytes(), &body].concat()).ok()
            });
        }
    });
    address
}

fn create_join_fields(time_left_s: Option<u64>) -> Value {
    let plan =
        json!({"method": "slice", "reason": "<b>", "download_bytes": 1000, "time_left_s": time_left_s});
    json!({"ready": false, "not_ready_reason": "joining", "join_plan": plan})
}

#[test]
fn browser_shows_true_figures_during_joins_and_faults() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_lone_node(&workspace);
    // The page polls each second, so the last status is number 15.
    type CreateFields = fn(u64) -> Value;
    let cases: [(CreateFields, &str); 7] = [
        (|_| create_join_fields(Some(300)), "Time left</dt><dd>5 min"),
        (|_| create_join_fields(Some(13_000)), "Time left</dt><dd>3.6 h"),
        (|_| create_join_fields(None), "Time left</dt><dd>unknown"),
        (|_| create_join_fields(None), "Plan</dt><dd>slice: &lt;b&gt;"),
        // A restart after which the node has downloaded more than before.
        (
            |index| json!({"downloaded_bytes": index, "uploaded_bytes": if index < 12 { 9000 } else { 0 }}),
            "Upload</dt><dd>0 B/s",
        ),
        (|_| json!({"local_error": "disk full"}), "<title>Ready, with a fault - Cistern"),
        (|_| json!({"live_slice_count": 400, "coverage_margin": null}), "400 live slices, margin unknown"),
    ];
    for (create_fields, expected) in cases {
        let Some((document, _)) = render_page(&workspace, serve_statuses(&node, create_fields), 15_500)
        else {
            return eprintln!("skipped: chromium is not on PATH");
        };
        assert!(document.contains(expected), "expected `{expected}` in: {document}");
    }
}
