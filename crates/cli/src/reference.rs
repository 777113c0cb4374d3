//! Generates the list of commands and options in `docs/cli.md`, and tests that the page is up to date.

use std::collections::HashSet;
use std::fs;

use clap::{Arg, CommandFactory};

use crate::Arguments;

const PAGE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/cli.md");
const MARKER: &str = "<!-- The rest is generated: UPDATE_DOCS=1 cargo test -p cistern-cli reference -->\n";

fn format_argument(argument: &Arg) -> String {
    let help = argument.get_help().unwrap_or_else(|| panic!("{argument} has no help text"));
    let mut item = format!("- `{argument}`: {help}");
    if argument.is_required_set() && !argument.is_positional() {
        item += " [required]";
    }
    if let [default] = argument.get_default_values()
        && argument.get_action().takes_values()
        && !argument.is_hide_default_value_set()
    {
        item += &format!(" [default: {}]", default.display());
    }
    let values: Vec<_> =
        argument.get_possible_values().iter().map(|value| value.get_name().to_owned()).collect();
    if !values.is_empty() && values != ["true", "false"] {
        item += &format!(" [{}]", values.join(", "));
    }
    item + "\n"
}

/// Describes each option under the first command that has it. Later commands only name it.
fn generate_reference() -> String {
    let mut root = Arguments::command().disable_help_flag(true).disable_help_subcommand(true);
    root.build();
    let mut page = String::new();
    let mut listed_items = HashSet::new();
    let mut previous_command: Option<(&str, Vec<String>)> = None;
    let commands = root.get_subcommands().flat_map(|command| match command.has_subcommands() {
        true => command.get_subcommands().collect(),
        false => vec![command],
    });
    for command in commands {
        let name = command.get_bin_name().unwrap().trim_start_matches("cistern ");
        page += &format!("\n## `{name}`\n\n{}.\n", command.get_about().unwrap());
        let arguments = command.get_arguments().filter(|argument| !argument.is_global_set());
        let (new, shared): (Vec<_>, Vec<_>) =
            arguments.partition(|argument| listed_items.insert(format_argument(argument)));
        let new_items: Vec<_> = new.into_iter().map(format_argument).collect();
        let shared_items: Vec<_> = shared.iter().copied().map(format_argument).collect();
        match previous_command {
            _ if shared.is_empty() => {}
            Some((name, items)) if items == shared_items => {
                page += &format!("Also takes every option of `{name}`.\n")
            }
            _ => {
                let flags: Vec<_> =
                    shared.iter().map(|argument| format!("`--{}`", argument.get_long().unwrap())).collect();
                page += &format!("Also takes {}.\n", flags.join(", "));
            }
        }
        if !new_items.is_empty() {
            page += &format!("\n{}", new_items.concat());
        }
        previous_command = Some((name, new_items));
    }
    page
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
