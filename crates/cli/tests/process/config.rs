//! Flags and the configuration file.

use crate::support::{RunningNode, Workspace, run_expecting};

const EXAMPLE_CONFIG: &str = include_str!("../../../../packaging/cistern.toml");

#[test]
fn file_supplies_settings_and_flags_override_it() {
    let workspace = Workspace::new(0);
    workspace.write_file(
        "etc/cistern.toml",
        r#"
        genesis = "../genesis.toml"
        data_dir = "data"
        listen = "127.0.0.1:0"
        api = "127.0.0.1:0"
        api_hosts = ["node.example"]
        slice_id = 7
        memory_limit = "512 MiB"
        upload_limit = "20 Mbit/s"
        download_limit = 1_000_000
        "#,
    );
    let node = RunningNode::start(workspace.create_command("node --config etc/cistern.toml"));
    assert_eq!(node.get_status()["slice_id"], 7);
    assert!(workspace.get_path("etc/data").is_dir(), "a path is relative to the file");

    let node = RunningNode::start(
        workspace.create_command("node --slice-id 9 --config etc/cistern.toml --data-dir new"),
    );
    assert_eq!(node.get_status()["slice_id"], 9);
    assert_eq!(node.send_request("GET", "/v1/status", &[("host", "node.example")], ()).status(), 200);
    assert!(workspace.get_path("new").is_dir());
}

#[test]
fn tilde_is_the_home_directory_unless_a_directory_of_that_name_has_the_path() {
    let workspace = Workspace::new(0);
    let create_command = |arguments: &str| {
        let mut command =
            workspace.create_command(&format!("node --listen 127.0.0.1:0 --api 127.0.0.1:0 {arguments}"));
        command.env("HOME", workspace.get_path(""));
        command
    };
    workspace.write_file("etc/a.toml", "genesis = '~/genesis.toml'\ndata_dir = '~/a'\noutput = '~/a.blocks'");
    for arguments in ["--config etc/a.toml", "--config=~/etc/a.toml --data-dir=~/b --output=~/b.blocks"] {
        RunningNode::start(create_command(arguments));
    }
    assert!(["a", "a.blocks", "b", "b.blocks"].iter().all(|name| workspace.get_path(name).exists()));
    assert!(["~", "etc/~"].iter().all(|name| !workspace.get_path(name).exists()));

    run_expecting(&mut create_command("--config etc/a.toml --data-dir=~user/a"), 2, "only `~/` is expanded");
    std::fs::create_dir_all(workspace.get_path("etc/~/a")).unwrap();
    run_expecting(&mut create_command("--config etc/a.toml"), 2, "exists in a directory named `~`");
}

#[test]
fn commands_without_a_data_directory_expand_a_tilde() {
    let workspace = Workspace::new(0);
    for (arguments, expected_name) in [
        ("verify-proof --genesis=~/missing.toml proof", "missing.toml"),
        ("sign-manifests --genesis=~/missing.toml --key=key", "missing.toml"),
        ("sign-manifests --genesis=genesis.toml --key=~/missing.key", "missing.key"),
    ] {
        let mut command = workspace.create_command(arguments);
        command.env("HOME", workspace.get_path(""));
        run_expecting(&mut command, 1, workspace.get_path(expected_name).to_str().unwrap());
    }
}

#[test]
fn invalid_file_is_a_usage_error() {
    let workspace = Workspace::new(0);
    let mut command = workspace.create_node_command("node --data-dir data --config cistern.toml");
    run_expecting(&mut command, 2, "cannot read the config file cistern.toml");
    for (text, cause) in [
        ("memory_limt = \"1 GiB\"", "unknown field `memory_limt`"),
        ("\nupload_limit = \"20 Mb/s\"", "line 2"),
        ("memory_limit = \"1,5 GB\"", "found `1,5 GB`"),
        ("listen = 7410", "socket address"),
    ] {
        workspace.write_file("cistern.toml", text);
        run_expecting(&mut command, 2, cause);
    }
}

#[test]
fn invalid_flags_are_a_usage_error() {
    let workspace = Workspace::new(0);
    for (arguments, cause) in [
        ("node", "--data-dir is required"),
        ("node --data-dir data --from-height 5", "needs --output"),
        ("node --data-dir data --upload-limit 20M", "Mbit/s"),
        ("node --data-dir data --memory-limit 512", "512"),
        ("node --data-dir data --peer localhost", "localhost"),
        ("node --data-dir data --allow-scope lan", "`private`"),
        ("node --data-dir data --until-height 5", "--until-height"),
        ("rebuild --data-dir data --output - --from-height 6 --until-height 5", "is below --from-height 6"),
    ] {
        run_expecting(&mut workspace.create_node_command(arguments), 2, cause);
    }
    assert!(!workspace.get_path("data").exists());
}

/// `verify` parses the whole file and opens no socket, so the example's addresses are not used.
#[test]
fn example_file_has_every_flag_and_parses_with_all_keys_set() {
    let workspace = Workspace::new(0);
    let lines = EXAMPLE_CONFIG.lines().filter(|line| !line.starts_with("# "));
    let text: String = lines.map(|line| format!("{}\n", line.trim_start_matches('#'))).collect();
    workspace.write_file("cistern.toml", &text);
    let mut command =
        workspace.create_command("verify --config cistern.toml --genesis genesis.toml --data-dir data");
    run_expecting(&mut command, 1, "not a Cistern data directory");

    let help = String::from_utf8(run_expecting(&mut workspace.create_command("node -h"), 0, "")).unwrap();
    let flags = help.lines().filter_map(|line| line.strip_prefix("      --")?.split([' ', '[']).next());
    for key in flags.filter(|&flag| flag != "config").map(|flag| flag.replace('-', "_")) {
        assert!(text.contains(&format!("\n{key} = ")) || text.contains(&format!("\n{key}s = ")), "{key}");
    }
}
