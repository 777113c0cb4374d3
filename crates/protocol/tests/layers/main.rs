//! The order of the modules, and the check of that order.

mod order;

use std::path::Path;

use order::find_violations;

#[test]
fn upward_and_hidden_imports_are_violations() {
    for (path, line, is_violation) in [
        ("fetch/peer.rs", "use crate::wire::ids::Now;", false),
        ("fetch/peer.rs", "use super::speed::Speed;", false),
        ("fetch/peer.rs", "/// See [`crate::Protocol`].", false),
        ("fetch/peer.rs", "use crate::state::node::NodeState;", true),
        ("fetch/peer.rs", "use crate::{state, wire};", true),
        ("fetch/peer.rs", "fn poll(config: &crate::Config) {}", true),
        ("fetch/peer.rs", "use super::super::state;", true),
        ("fetch/mod.rs", "use super::state;", true),
        ("saved_rule.rs", "use super::wire;", true),
    ] {
        assert_eq!(!find_violations(Path::new(path), line).is_empty(), is_violation, "{path}: {line}");
    }
}
