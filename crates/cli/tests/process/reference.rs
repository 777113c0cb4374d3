//! The generated part of `docs/cli.md`, and shell completions.

use std::fs;

use crate::support::{create_command, run_expecting};

const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/cli.md");
const MARKER: &str = "<!-- The rest is generated: UPDATE_DOCS=1 cargo test -p cistern-cli reference -->\n";

fn read_output(arguments: &str) -> String {
    String::from_utf8(run_expecting(create_command(arguments).env("COLUMNS", "110"), 0, "")).unwrap()
}

fn generate_reference() -> String {
    let overview = read_output("--help");
    let command_lines = overview.lines().skip_while(|&line| line != "Commands:").skip(1);
    let names = command_lines.map_while(|line| line.split_whitespace().next()).filter(|&name| name != "help");
    let sections = names.map(|name| {
        format!("\n## `cistern {name}`\n\n```text\n{}```\n", read_output(&format!("{name} --help")))
    });
    format!("\n## `cistern`\n\n```text\n{overview}```\n{}", sections.collect::<String>())
}

#[test]
fn reference_page_matches_the_help_text() {
    let page = fs::read_to_string(PAGE_PATH).unwrap();
    let (introduction, _) = page.split_once(MARKER).unwrap();
    let expected = format!("{introduction}{MARKER}{}", generate_reference());
    if std::env::var_os("UPDATE_DOCS").is_some() {
        fs::write(PAGE_PATH, &expected).unwrap();
    }
    assert!(fs::read_to_string(PAGE_PATH).unwrap() == expected, "docs/cli.md is out of date. {MARKER}");
}

#[test]
fn completions_list_the_flags() {
    for shell in ["bash", "fish", "zsh"] {
        assert!(read_output(&format!("completions {shell}")).contains("until-height"), "{shell}");
    }
}
