//! Log output on standard error.

use std::io::{self, IsTerminal, Write};

use indicatif::MultiProgress;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Writes log lines above the progress bars, so that neither overwrites the other.
struct LogWriter(MultiProgress);

impl Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A closed standard error must not stop the node, and there is nowhere to report it.
        let _ = self.0.suspend(|| io::stderr().write_all(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Installs the log subscriber and returns the container for progress bars. `RUST_LOG` overrides `verbosity`.
pub(crate) fn start_logging(verbosity: u8) -> MultiProgress {
    let level = match verbosity {
        0 => LevelFilter::INFO,
        1 => LevelFilter::DEBUG,
        _ => LevelFilter::TRACE,
    };
    let progress_bars = MultiProgress::new();
    let log_progress_bars = progress_bars.clone();
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::builder().with_default_directive(level.into()).from_env_lossy())
        .with_target(verbosity > 0)
        .with_writer(move || LogWriter(log_progress_bars.clone()));
    let subscriber = if io::stderr().is_terminal() { subscriber } else { subscriber.with_ansi(false) };
    // A program that calls `run` may have installed its own subscriber, which then stays.
    let _ = subscriber.try_init();
    progress_bars
}
