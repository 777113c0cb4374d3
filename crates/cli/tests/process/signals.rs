//! Signals, and a standard error that blocks or fails.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Resource, Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Action, tcflow};

use crate::support::{Process, RunningNode, Workspace, wait_until};

/// Returns the master and the terminal of a new pseudoterminal.
fn open_terminal() -> (File, File) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let master = openpt(flags).unwrap();
    unlockpt(&master).unwrap();
    let terminal = ioctl_tiocgptpeer(&master, flags).unwrap();
    (master.into(), terminal.into())
}

/// Starts a seed with no blocks, and a rebuild of 10 blocks whose standard error is `terminal`.
fn start_rebuild(workspace: &Workspace, terminal: File) -> (RunningNode, Process) {
    let seed = RunningNode::start(workspace.create_node_command("node --data-dir seed"));
    let arguments =
        format!("rebuild --data-dir data --output blocks --until-height 9 --peer {}", seed.listen_address);
    let mut command = workspace.create_node_command(&arguments);
    command.env("TERM", "xterm");
    (seed, Process::spawn(command, Some(terminal)))
}

fn assert_rebuild_finishes(workspace: &Workspace, seed: &RunningNode, mut rebuild: Process) {
    assert_eq!(seed.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    assert_eq!(rebuild.wait_for_exit(), Some(0));
    workspace.chain.assert_stream(&workspace.read_file("blocks"), 0..10);
}

#[test]
fn rebuild_finishes_while_standard_error_blocks() {
    let (workspace, (_master, terminal)) = (Workspace::new(10), open_terminal());
    tcflow(&terminal, Action::OOff).unwrap();
    let (seed, rebuild) = start_rebuild(&workspace, terminal);
    assert_rebuild_finishes(&workspace, &seed, rebuild);
}

#[test]
fn rebuild_finishes_after_its_terminal_is_closed() {
    let (workspace, (mut master, terminal)) = (Workspace::new(10), open_terminal());
    let (seed, rebuild) = start_rebuild(&workspace, terminal);
    // The progress bar ends with the heights.
    let (mut output, mut buffer) = (Vec::new(), [0; 4096]);
    while !String::from_utf8_lossy(&output).contains("dropped, height") {
        let byte_count = master.read(&mut buffer).unwrap();
        output.extend(&buffer[..byte_count]);
    }
    drop(master);
    rebuild.send_signal(Signal::HUP);
    assert_rebuild_finishes(&workspace, &seed, rebuild);
}

#[test]
fn commands_stop_on_a_signal_as_pid_1() {
    let create_unshare_command = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--kill-child"]);
        command
    };
    // Containers and some distributions deny user namespaces.
    if !create_unshare_command().arg("true").status().is_ok_and(|status| status.success()) {
        assert!(std::env::var_os("CI").is_none(), "CI must permit `unshare --map-root-user --pid`");
        return eprintln!("skipped: unshare cannot create a PID namespace");
    }
    let workspace = Workspace::new(1);
    for (command, directory, signal, expected_code) in [
        (workspace.create_command("import - --genesis genesis.toml"), "terminated", Signal::TERM, 143),
        (workspace.create_command("import - --genesis genesis.toml"), "interrupted", Signal::INT, 130),
        (workspace.create_node_command("node"), "node", Signal::TERM, 0),
    ] {
        let mut unshare = create_unshare_command();
        unshare.arg(command.get_program()).args(command.get_args()).args(["--data-dir", directory]);
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(&workspace.chain.encode_records(0..1)[..100]).unwrap();
        unshare.current_dir(workspace.get_path("")).stdin(Stdio::from(reader));
        let mut process = Process::spawn(unshare, None);
        wait_until(|| workspace.get_path(directory).exists().then_some(()));
        let children =
            fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.child.id())).unwrap();
        kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), signal).unwrap();
        assert_eq!(process.wait_for_exit(), Some(expected_code));
    }
}

#[test]
fn log_file_at_the_size_limit_does_not_stop_a_node() {
    let workspace = Workspace::new(0);
    let mut node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    node.set_soft_limit(Resource::Fsize, Some(1));
    assert_eq!(node.stop(Signal::TERM), Some(0));
}

/// The pause exceeds the timeouts of a request's head and of its body.
#[test]
fn pause_of_the_node_fails_no_request_of_a_client() {
    let workspace = Workspace::new(10);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let records = workspace.chain.encode_records(0..10);
    let head =
        format!("POST /v1/blocks HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", records.len());
    let request = [head.as_bytes(), &records].concat();
    let mut clients = [10, head.len() + 10].map(|sent_bytes| {
        let mut stream = TcpStream::connect(node.api_address).unwrap();
        stream.write_all(&request[..sent_bytes]).unwrap();
        (stream, sent_bytes)
    });
    node.get_status();
    node.send_signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(31));
    node.send_signal(Signal::CONT);
    node.get_status();
    let status_lines = clients.each_mut().map(|(stream, sent_bytes)| {
        let mut status_line = [b' '; 12];
        _ = stream.write_all(&request[*sent_bytes..]);
        _ = stream.read_exact(&mut status_line);
        String::from_utf8_lossy(&status_line).into_owned()
    });
    assert_eq!(status_lines, ["HTTP/1.1 200"; 2]);
}
