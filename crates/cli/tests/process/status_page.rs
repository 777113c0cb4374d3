//! The status page in a real browser, and the alarms that it shares with the log and `cistern status`.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::coverage::{run_command, start_holders};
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

/// Serves the page of `node`. Status number `index` is that of `node` with the fields of `create_fields(index)`. The
/// coverage report and the drain's status take the same fields, for the `index` of the latest status.
fn serve_statuses(node: &RunningNode, create_fields: fn(u64) -> Value) -> SocketAddr {
    let files = [
        ("/", "text/html"),
        ("/status.js", "text/javascript"),
        ("/status.css", "text/css"),
        ("/v1/status", "application/json"),
        ("/v1/coverage", "application/json"),
        ("/v1/drain", "application/json"),
    ];
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let files = files.map(|(path, content_type)| {
        let response = agent.get(format!("http://{}{path}", node.api_address)).call().unwrap();
        (path, content_type, response.into_body().read_to_vec().unwrap())
    });
    let state = Arc::new((files, AtomicU64::new(0)));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let state = state.clone();
            // The browser opens connections on which it sends nothing.
            thread::spawn(move || {
                let (files, status_count) = &*state;
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let path = request.first()?.split(' ').nth(1)?;
                let (_, content_type, mut body) = files.iter().find(|file| file.0 == path)?.clone();
                if let Ok(Value::Object(mut fields)) = serde_json::from_slice(&body) {
                    let index = match path {
                        "/v1/status" => status_count.fetch_add(1, Ordering::Relaxed),
                        _ => status_count.load(Ordering::Relaxed).saturating_sub(1),
                    };
                    fields.append(create_fields(index).as_object_mut()?);
                    body = serde_json::to_vec(&fields).unwrap();
                }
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

/// The fields of a node with no alarm, whose audit has found `verdict`, `live_slice_count` and `margin`.
fn create_audit_fields(verdict: &str, live_slice_count: u32, margin: Option<i64>) -> Value {
    let audit = json!({
        "epoch": 0, "finished_unix_ms": 0, "has_reached_target": false,
        "claimed_holder_count": 300, "failed_holder_count": 0, "busy_holder_count": 300 - live_slice_count,
    });
    let row = json!({
        "last_epoch": 0, "epoch": 0, "is_sampled": true, "is_raw": false,
        "live_slice_count": live_slice_count, "rarest_symbol_holder_count": 1, "margin": margin,
    });
    json!({
        "connected_peer_count": 9, "tail_alarm": null, "storage_alarm": null, "coverage_alarm": null, "is_dialable": true,
        "coverage_verdict": verdict, "live_slice_count": live_slice_count, "coverage_margin": margin,
        "audit": audit, "rows": [row],
    })
}

fn create_safe_fields(mut other_fields: Value) -> Value {
    let mut fields = create_audit_fields("safe", 260, Some(60));
    fields.as_object_mut().unwrap().append(other_fields.as_object_mut().unwrap());
    fields
}

#[test]
fn browser_shows_nothing_as_safe_that_is_not() {
    const GREEN_BANNER: &str = r#"data-state="ready""#;
    const GREEN_BAR: &str = r#"data-level="good" style"#;
    const AMBER_BAR: &str = r#"data-level="warning" style"#;
    const RED_BAR: &str = r#"data-level="bad" style"#;
    let workspace = Workspace::new(BLOCK_COUNT);
    let node = start_lone_node(&workspace);
    // The fields, the texts that the page must have, and those that it must not have.
    type Case = (fn(u64) -> Value, &'static [&'static str], &'static [&'static str]);
    let cases: [Case; 11] = [
        (|_| create_safe_fields(json!({})), &[GREEN_BANNER, ">Safe<", GREEN_BAR], &["<li>"]),
        (
            |_| create_audit_fields("not_checked", 2, None),
            &[">Inconclusive<", "298 did not answer", RED_BAR],
            &[GREEN_BANNER, AMBER_BAR],
        ),
        (
            |_| create_audit_fields("at_risk", 150, Some(-50)),
            &[">Ready, but history is at risk<", r#"data-state="fault""#, ">At risk<", "Add nodes", RED_BAR],
            &[GREEN_BANNER],
        ),
        // A restart without `--archive`, which changes none of the counts.
        (
            |index| match index {
                0..2 => json!({"uploaded_bytes": 9000}),
                _ => create_safe_fields(json!({"uploaded_bytes": 0})),
            },
            &[GREEN_BAR],
            &[r#"data-level="raw" style"#],
        ),
        (
            |_| create_safe_fields(json!({"is_leaving": true, "missing": ["<b> lacks epoch 2"]})),
            &[">Draining<", "Not drained: &lt;b&gt; lacks epoch 2"],
            &[GREEN_BANNER],
        ),
        (
            |_| create_safe_fields(json!({"is_leaving": true, "is_drained": true})),
            &[">Drained<"],
            &["Draining"],
        ),
        (
            |_| json!({"role": "reader", "acting_role": "reader"}),
            &["read on demand", r#"id="coverage" hidden"#],
            &["100% of", "Slice id", "Epochs encoded"],
        ),
        (
            |_| {
                let seeds =
                    json!([{"seed": "a:1", "reason": "no such host"}, {"seed": "b:1", "reason": "<b>"}]);
                create_safe_fields(json!({"unresolved_seeds": seeds, "last_seed_error": "a:1: no such host"}))
            },
            &["a:1 does not resolve: no such host. Check --peer", "b:1 does not resolve: &lt;b&gt;"],
            &[GREEN_BANNER, "A seed has failed"],
        ),
        (
            |_| create_safe_fields(json!({"last_seed_error": "wrong chain"})),
            &["wrong chain. Check --peer and the genesis file"],
            &[GREEN_BANNER],
        ),
        // The slices of this join are complete, and it has downloaded a quarter of its bytes.
        (
            |_| {
                let plan =
                    json!({"method": "slice", "reason": "", "download_bytes": 3000, "time_left_s": 44});
                json!({"ready": false, "join_plan": plan, "remaining_bytes": 0, "verified_bytes": 1000})
            },
            &[">25% of", r#"value="0.25""#],
            &[],
        ),
        (
            |_| {
                let plan = json!({"method": "slice", "reason": "", "download_bytes": 0, "time_left_s": null});
                json!({"ready": false, "join_plan": plan, "remaining_bytes": 0})
            },
            &[">Catching up<"],
            &["100% of"],
        ),
    ];
    for (create_fields, expected_texts, excluded_texts) in cases {
        let Some((document, _)) = render_page(&workspace, serve_statuses(&node, create_fields), 4500) else {
            return eprintln!("skipped: chromium is not on PATH");
        };
        for text in expected_texts {
            assert!(document.contains(text), "expected `{text}` in: {document}");
        }
        for text in excluded_texts.iter().chain(&["undefined", "NaN"]) {
            assert!(!document.contains(text), "expected no `{text}` in: {document}");
        }
    }
}

#[test]
fn browser_shows_the_alarm_of_an_audit_before_a_restart() {
    let workspace = Workspace::new(140);
    let mut node = start_holders(&workspace, 1, "").remove(0);
    run_command(&workspace, &format!("coverage --api {} --audit", node.api_address), 0, "");
    let alarm = node.get_status()["coverage_alarm"].as_str().unwrap().to_owned();
    assert_eq!(node.stop(Signal::TERM), Some(0));
    // A storage node runs no census after its start, which would raise an alarm of its own.
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data0 --role storage"));
    let status = node.get_status();
    assert_eq!((&status["coverage_verdict"], &status["audit_count"]), (&json!("at_risk"), &json!(0)));
    assert!(run_command(&workspace, &format!("coverage --api {}", node.api_address), 0, "").contains(&alarm));
    let Some((document, _)) = render_page(&workspace, node.api_address, 2500) else {
        return eprintln!("skipped: chromium is not on PATH");
    };
    for expected in [&alarm, ">At risk<", "No audit since the start"] {
        assert!(document.contains(expected), "expected `{expected}` in: {document}");
    }
}
