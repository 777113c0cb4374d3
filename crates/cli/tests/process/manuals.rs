//! The commands in the task pages of `docs/`.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use crate::support::{RunningNode, Workspace, create_command, run_expecting};

const BLOCK_COUNT: u64 = 100;
const TASK_PAGES: [&str; 10] = [
    "certificates",
    "integrating",
    "manifests",
    "monitoring",
    "operating",
    "reading",
    "recovering",
    "retiring",
    "starting-a-network",
    "upgrading",
];

fn read_manual(name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(name)).unwrap()
}

/// Returns the `sh` code blocks of `text`, with continued lines joined.
fn list_scripts(text: &str) -> impl Iterator<Item = String> {
    text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap().replace("\\\n", " "))
}

#[test]
fn every_documented_command_has_valid_arguments() {
    let text = TASK_PAGES.map(|name| read_manual(&format!("{name}.md"))).concat();
    let scripts: String = list_scripts(&text).collect();
    let commands: Vec<_> = scripts.lines().filter_map(|line| line.trim().strip_prefix("cistern ")).collect();
    assert!(commands.len() > 10, "{commands:?}");
    for command in commands {
        let arguments = command.split(['|', '>', '&', '#']).next().unwrap();
        // The arguments before `--help` are parsed, and nothing runs.
        run_expecting(&mut create_command(&format!("{arguments} --help")), 0, "");
    }
}

#[test]
fn documented_metrics_are_those_that_a_node_serves() {
    let manual = read_manual("http-api.md");
    let section = manual.split("\n## ").find(|section| section.starts_with("Metrics")).unwrap();
    let names = section.split_once("\n- ").unwrap().1.split('`').skip(1).step_by(2);
    let expected = BTreeSet::from_iter(names.filter(|&name| name != "version").map(str::to_owned));
    let workspace = Workspace::new(0);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let metrics = String::from_utf8(node.get_bytes("/metrics")).unwrap();
    let actual = metrics.lines().filter_map(|line| {
        Some(match line.strip_prefix("# TYPE cistern_")?.split_once(' ')? {
            (name, "counter") => format!("{name}_total"),
            (name, "info") => format!("{name}_info"),
            (name, _) => name.to_owned(),
        })
    });
    assert_eq!(BTreeSet::from_iter(actual), expected);
}

#[test]
fn walkthrough_reaches_a_ready_node_and_reads_blocks() {
    let workspace = Workspace::new(BLOCK_COUNT);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..BLOCK_COUNT));
    let manual = read_manual("integrating.md");
    let section = manual.split("\n## ").find(|section| section.starts_with("Two nodes")).unwrap();
    // The first script generates the chain. The others get an address that no other process uses.
    let script =
        list_scripts(section).skip(1).collect::<String>().replace("127.0.0.1", &workspace.ip.to_string());
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_cistern")).parent().unwrap();
    let mut command = Command::new("timeout");
    command.args([
        "60",
        "bash",
        "-ec",
        &format!("trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n{script}"),
    ]);
    command
        .env("CISTERN_PORT_MAPPING", "false")
        .env("PATH", format!("{}:{}", binary_directory.display(), env::var("PATH").unwrap()));
    run_expecting(command.env("no_proxy", "*").current_dir(workspace.get_path("")), 0, "");
    workspace.chain.assert_stream(&workspace.read_file("block.record"), 42..43);
    workspace.chain.assert_stream(&workspace.read_file("part.blocks"), 10..20);
}

#[test]
fn version_is_that_of_the_first_changelog_section() {
    let changelog = read_manual("../CHANGELOG.md");
    let version = changelog.lines().find_map(|line| line.strip_prefix("## ")).unwrap();
    let output = create_command("--version").output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), format!("cistern {version}\n"));
}
