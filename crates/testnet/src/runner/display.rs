//! Shows the progress of a run on standard error.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};

/// Without a terminal, the bar is hidden and its text is logged at this interval.
const LOG_INTERVAL: Duration = Duration::from_secs(2);
const STEP_COUNT: f64 = 1000.0;

/// The state of the honest joiners, summed.
#[derive(Default)]
pub struct JoinerSummary {
    /// The number of joiners.
    pub count: usize,
    /// The number that have been ready.
    pub ready_count: usize,
    /// The mean delivered fraction.
    pub progress: f64,
    /// The body bytes delivered.
    pub delivered_bytes: u64,
    /// The open connections.
    pub peer_count: u64,
    /// The bans.
    pub banned_count: u64,
}

/// A progress bar for one phase of a run.
pub struct ProgressDisplay {
    bar: ProgressBar,
    phase: &'static str,
    last_log_time: Instant,
}

impl ProgressDisplay {
    /// Shows an empty bar.
    pub fn new(phase: &'static str) -> Self {
        let style = ProgressStyle::with_template("{prefix:>10} [{bar:24}] {percent:>3}% {wide_msg}")
            .expect("the template is valid")
            .progress_chars("=> ");
        let bar = ProgressBar::new(STEP_COUNT as u64).with_style(style).with_prefix(phase);
        Self { bar, phase, last_log_time: Instant::now() }
    }

    /// Shows `fraction`, from 0 to 1, and `message`.
    pub fn show_progress(&mut self, fraction: f64, message: String) {
        if self.bar.is_hidden() && self.last_log_time.elapsed() >= LOG_INTERVAL {
            eprintln!("{:>10} {:3.0}%  {message}", self.phase, fraction * 100.0);
            self.last_log_time = Instant::now();
        }
        self.bar.set_position((fraction * STEP_COUNT) as u64);
        self.bar.set_message(message);
    }

    /// Shows the joiners at `now_s`, when `live_block_count` blocks have been produced.
    pub fn show_joiners(&mut self, now_s: f64, joiners: &JoinerSummary, live_block_count: u64) {
        let JoinerSummary { count, ready_count, peer_count, banned_count, .. } = joiners;
        if *count == 0 {
            return self.show_progress(1.0, format!("{now_s:.1} s, {live_block_count} new blocks"));
        }
        let message = format!(
            "{now_s:.1} s, {}, {peer_count} peers, {banned_count} banned, {live_block_count} new blocks, \
             {ready_count}/{count} ready",
            ByteSize(joiners.delivered_bytes).display().si()
        );
        self.show_progress(joiners.progress, message);
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
