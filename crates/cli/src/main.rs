//! The `cistern` command.

use std::process::ExitCode;

fn main() -> ExitCode {
    cistern_cli::run(std::env::args_os(), cistern_node::NodeHooks::default())
}
