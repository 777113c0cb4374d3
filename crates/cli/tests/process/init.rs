//! `cistern init-network`.

use std::os::unix::fs::PermissionsExt;

use cistern_ledger::ValidatorKey;

use crate::support::{RunningNode, Workspace, run_expecting, wait_until};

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
    assert_eq!(genesis["ledger"].as_str(), Some("standard"));
    assert_eq!(node.get_status()["validators"][2]["public_key"].as_str(), validators[2].as_str());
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

#[test]
fn a_node_signs_only_with_a_manifest_key_of_its_genesis_file() {
    let workspace = Workspace::new(0);
    run_expecting(&mut workspace.create_command("init-network net --network payments"), 0, "");
    let public_key = run_expecting(&mut workspace.create_command("generate-key other.key"), 0, "");
    let secret = workspace.read_file("other.key");
    run_expecting(&mut workspace.create_command("generate-key other.key"), 1, "File exists");
    assert_eq!(workspace.read_file("other.key"), secret);
    for name in ["other.key", "net/manifest-0.key"] {
        assert_eq!(workspace.get_path(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    let create_command =
        |flags: &str| workspace.create_node_command(&format!("node --data-dir data {flags}"));
    let unknown_key = format!("{} is not in manifests.keys", String::from_utf8(public_key).unwrap().trim());
    for (flags, exit_code, cause) in [
        ("--genesis net/genesis.toml --manifest-key other.key", 2, &*unknown_key),
        ("--genesis net/genesis.toml --manifest-key net/genesis.toml", 1, "is not a manifest key"),
        ("--genesis net/genesis.toml --signer-command true --memory-limit 256MiB", 2, "set --memory-limit"),
        ("--genesis genesis.toml --manifest-key other.key", 2, "needs a [manifests] table"),
    ] {
        run_expecting(&mut create_command(flags), exit_code, cause);
    }
    assert!(!workspace.get_path("data").exists());

    workspace.write_file("net/cistern.toml", "manifest_key = 'manifest-0.key'");
    for (signer_command, cause) in
        [("false", "failed with exit status: 1"), ("true", "did not print a signature")]
    {
        let flags =
            format!("--genesis net/genesis.toml --config net/cistern.toml --signer-command {signer_command}");
        let mut node = RunningNode::start(create_command(&flags));
        wait_until(|| node.read_log().contains(cause).then_some(()));
        assert_eq!(node.stop(rustix::process::Signal::TERM), Some(0));
    }
}
