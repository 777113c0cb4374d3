//! Log output on standard error.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::MultiProgress;
use tracing::callsite::Identifier;
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::writer::OptionalWriter;

use crate::stderr;

/// The rate limit of one log statement.
struct CallsiteLimit {
    /// When the full burst is available again.
    refilled_at: Instant,
    suppressed_count: u64,
}

impl CallsiteLimit {
    /// Admits one line and returns how many were suppressed before it, or suppresses it and returns `None`.
    fn admit_line(&mut self, now: Instant, level: Level, is_queue_full: bool) -> Option<u64> {
        let (burst_count, interval) = match level {
            Level::ERROR | Level::WARN => (10, Duration::from_secs(60)),
            Level::INFO => (500, Duration::from_secs(5)),
            _ => (1, Duration::ZERO),
        };
        if is_queue_full || self.refilled_at > now + interval * (burst_count - 1) {
            self.suppressed_count += 1;
            return None;
        }
        self.refilled_at = self.refilled_at.max(now) + interval;
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

/// Limits each log statement separately, so that a repeated fault neither fills a disk nor hides other lines.
struct LogSink {
    progress_bars: MultiProgress,
    limits: Mutex<HashMap<Identifier, CallsiteLimit>>,
}

impl<'a> MakeWriter<'a> for LogSink {
    type Writer = OptionalWriter<LineWriter<'a>>;

    fn make_writer(&'a self) -> Self::Writer {
        OptionalWriter::some(LineWriter { progress_bars: &self.progress_bars, suppressed_count: 0 })
    }

    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> Self::Writer {
        let mut limits = self.limits.lock().expect("no holder of the lock panics");
        let now = Instant::now();
        let limit = limits
            .entry(metadata.callsite())
            .or_insert(CallsiteLimit { refilled_at: now, suppressed_count: 0 });
        let suppressed_count = limit.admit_line(now, *metadata.level(), stderr::is_queue_full());
        suppressed_count
            .map(|suppressed_count| LineWriter { progress_bars: &self.progress_bars, suppressed_count })
            .into()
    }
}

/// Takes one line in one `write`. It erases the progress bars, which their next update draws below the line.
struct LineWriter<'a> {
    progress_bars: &'a MultiProgress,
    suppressed_count: u64,
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let suffix = match self.suppressed_count {
            0 => "\n".to_owned(),
            count => format!(" ({count} similar lines were suppressed)\n"),
        };
        let progress_bars = self.progress_bars.clone();
        let text = crate::heights::convert_text(&String::from_utf8_lossy(line.trim_ascii_end())) + &suffix;
        stderr::queue_task(move || {
            // `MultiProgress::suspend` would panic on a write error.
            _ = progress_bars.clear();
            _ = io::stderr().write_all(text.as_bytes());
        });
        Ok(line.len())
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
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::builder().with_default_directive(level.into()).from_env_lossy())
        .with_target(verbosity > 0)
        .with_writer(LogSink { progress_bars: progress_bars.clone(), limits: Mutex::default() });
    let subscriber = if io::stderr().is_terminal() { subscriber } else { subscriber.with_ansi(false) };
    // A program that calls `run` may have installed its own subscriber, which then stays.
    let _ = subscriber.try_init();
    progress_bars
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_error_is_logged_once_a_minute_after_a_burst() {
        let start_time = Instant::now();
        let mut limit = CallsiteLimit { refilled_at: start_time, suppressed_count: 0 };
        let times = (0..=1200).map(|index| start_time + Duration::from_millis(100 * index));
        let suppressed_counts: Vec<_> =
            times.filter_map(|now| limit.admit_line(now, Level::ERROR, false)).collect();
        assert_eq!(suppressed_counts, [&[0; 10][..], &[590, 599]].concat());
    }

    #[test]
    fn debug_lines_are_suppressed_only_while_the_queue_is_full() {
        let now = Instant::now();
        let mut limit = CallsiteLimit { refilled_at: now, suppressed_count: 0 };
        let results = [false, false, true, false].map(|is_full| limit.admit_line(now, Level::DEBUG, is_full));
        assert_eq!(results, [Some(0), Some(0), None, Some(1)]);
    }
}
