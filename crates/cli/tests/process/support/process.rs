use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use tempfile::NamedTempFile;

/// Only a failing test waits this long.
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);

/// Prepares `cistern` with `arguments`, which are split at spaces.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cistern"));
    command.args(arguments.split_whitespace()).env_remove("RUST_LOG").stdin(Stdio::null());
    command.env("CISTERN_PORT_MAPPING", "false");
    command
}

/// Runs `command`, asserts its exit code and that standard error contains `cause`, and returns standard output.
#[track_caller]
pub fn run_expecting(command: &mut Command, exit_code: i32, cause: &str) -> Vec<u8> {
    let output = command.output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{log}");
    assert!(log.contains(cause), "expected `{cause}` in: {log}");
    assert!(!log.contains('\u{1b}'), "an escape sequence was written to a pipe: {log}");
    output.stdout
}

#[track_caller]
pub fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "the condition was not met within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Kills the process when dropped, and prints its log if the test has failed.
pub struct Process {
    pub child: Child,
    log_file: NamedTempFile,
}

impl Process {
    /// Standard error goes to `terminal`, or else to the log file.
    pub fn spawn(mut command: Command, terminal: Option<fs::File>) -> Self {
        let log_file = NamedTempFile::new().unwrap();
        let child = command.stderr(terminal.unwrap_or_else(|| log_file.reopen().unwrap())).spawn().unwrap();
        Self { child, log_file }
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until(|| self.child.try_wait().unwrap()).code()
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.log_file.path()).unwrap()
    }

    fn find_logged_address(&mut self, prefix: &str) -> Option<SocketAddr> {
        let has_exited = self.child.try_wait().unwrap().is_some();
        let log = self.read_log();
        let line =
            log.split_inclusive('\n').find(|line| line.contains("node started") && line.ends_with('\n'));
        assert!(line.is_some() || !has_exited, "the node exited at its start");
        line?.split_whitespace().find_map(|word| word.strip_prefix(prefix)?.parse().ok())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("log of the node:\n{}", self.read_log());
        }
    }
}

/// A `cistern node` or `cistern rebuild` process that has logged its addresses.
pub struct RunningNode {
    pub listen_address: SocketAddr,
    pub api_address: SocketAddr,
    process: Process,
}

impl RunningNode {
    pub fn start(command: Command) -> Self {
        let mut process = Process::spawn(command, None);
        let listen_address = wait_until(|| process.find_logged_address("listen="));
        let api_address = wait_until(|| process.find_logged_address("api="));
        Self { listen_address, api_address, process }
    }

    pub fn read_log(&self) -> String {
        self.process.read_log()
    }

    /// Changes a soft limit of the running process, and returns the previous one. `None` is no limit.
    pub fn set_soft_limit(&self, resource: Resource, limit: Option<u64>) -> Option<u64> {
        let limits = Rlimit { current: limit, ..getrlimit(resource) };
        prlimit(Some(Pid::from_child(&self.process.child)), resource, limits).unwrap().current
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.child.id()
    }

    pub fn read_peak_memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.child.id())).unwrap();
        let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        kibibytes.unwrap().parse::<u64>().unwrap() << 10
    }

    pub fn send_signal(&self, signal: Signal) {
        self.process.send_signal(signal);
    }

    /// Sends `signal` and returns the exit code.
    pub fn stop(&mut self, signal: Signal) -> Option<i32> {
        self.process.send_signal(signal);
        self.wait_for_exit()
    }

    pub fn wait_for_exit(&mut self) -> Option<i32> {
        self.process.wait_for_exit()
    }
}
