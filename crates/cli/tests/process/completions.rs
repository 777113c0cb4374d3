//! Shell completions.

use crate::support::{create_command, run_expecting};

#[test]
fn completions_list_the_flags() {
    for shell in ["bash", "fish", "zsh"] {
        let script = run_expecting(&mut create_command(&format!("completions {shell}")), 0, "");
        assert!(String::from_utf8(script).unwrap().contains("until-height"), "{shell}");
    }
}
