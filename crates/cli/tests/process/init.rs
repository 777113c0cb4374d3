//! `cistern init-network`.

use std::os::unix::fs::PermissionsExt;

use cistern_ledger::ValidatorKey;

use crate::support::{RunningNode, Workspace, run_expecting};

#[test]
fn writes_private_keys_and_a_genesis_that_a_node_accepts() {
    let workspace = Workspace::new(0);
    run_expecting(
        &mut workspace.create_command("init-network net --network payments --validator-count 3"),
        0,
        "",
    );
    let genesis: toml::Table = toml::from_slice(&workspace.read_file("net/genesis.toml")).unwrap();
    let validators = genesis["validators"].as_array().unwrap();
    assert_eq!(validators.len(), 3);
    for (index, public_key) in validators.iter().enumerate() {
        let name = format!("net/validator-{index}.key");
        assert_eq!(workspace.get_path(&name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let secret = hex::FromHex::from_hex(workspace.read_file(&name).trim_ascii()).unwrap();
        assert_eq!(
            public_key.as_str().unwrap(),
            hex::encode(ValidatorKey::from_secret(&secret).get_public_key())
        );
    }
    let node =
        RunningNode::start(workspace.create_node_command("node --genesis net/genesis.toml --data-dir data"));
    assert_eq!(node.get_status()["ready"], false);
}

#[test]
fn existing_file_is_never_overwritten() {
    let workspace = Workspace::new(0);
    workspace.write_file("net/validator-2.key", "old key");
    run_expecting(
        &mut workspace.create_command("init-network net --network payments"),
        1,
        "validator-2.key already exists",
    );
    assert_eq!(workspace.read_file("net/validator-2.key"), b"old key");
    assert_eq!(workspace.get_path("net").read_dir().unwrap().count(), 1);
}

#[test]
fn invalid_parameters_write_nothing() {
    let workspace = Workspace::new(0);
    for (flags, cause) in [
        ("--validator-count 0", "validators has 0 keys"),
        ("--epoch-bytes 1KiB", "epoch_bytes is 1024"),
        ("--epoch-bytes 5MiB --max-block-bytes 16KB", "a node stores 1.64% of history"),
        ("--max-block-bytes 5GB", "--max-block-bytes is 5000000000"),
        ("--ledger other", "unknown ledger"),
    ] {
        run_expecting(
            &mut workspace.create_command(&format!("init-network net --network payments {flags}")),
            2,
            cause,
        );
    }
    assert!(!workspace.get_path("net").exists());
}
