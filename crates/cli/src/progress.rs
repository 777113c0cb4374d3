//! Progress reports on standard error: a bar on a terminal, and a periodic log line elsewhere.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cistern_protocol::{JoinMethod, JoinPlan};
use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};

use crate::stderr;
use crate::units::format_bytes;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const RATE_WINDOW: Duration = Duration::from_secs(10);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The state of a transfer at one instant.
pub(crate) struct Progress {
    /// The bytes handled since the process started, from which the rate is computed.
    pub(crate) processed_bytes: u64,
    /// The bytes that are still to do, if known.
    pub(crate) remaining_bytes: Option<u64>,
    /// The size of the whole transfer, including what an earlier process did.
    pub(crate) total_bytes: u64,
    /// The plan of a join, which has the time left. Without one, that follows from `remaining_bytes`.
    pub(crate) join_plan: Option<JoinPlan>,
    /// Text for the end of the line.
    pub(crate) detail: String,
}

/// Shows the progress of one transfer, and clears the bar when dropped.
pub(crate) struct ProgressReporter {
    /// `None` unless standard error is a terminal. Its methods and its drop may block, so they run as queued tasks.
    bar: Option<ProgressBar>,
    /// Instants and `processed_bytes` within `RATE_WINDOW`, oldest first. It is never empty.
    samples: VecDeque<(Instant, u64)>,
    next_sample_time: Instant,
    next_log_time: Instant,
}

impl ProgressReporter {
    pub(crate) fn new(progress_bars: &MultiProgress) -> Self {
        let style = ProgressStyle::with_template("{wide_bar}\n{msg}").expect("the template is valid");
        let bar =
            (!ProgressDrawTarget::stderr().is_hidden()).then(|| ProgressBar::hidden().with_style(style));
        if let Some(bar) = bar.clone() {
            let progress_bars = progress_bars.clone();
            stderr::queue_task(move || _ = progress_bars.add(bar));
        }
        let now = Instant::now();
        Self {
            bar,
            samples: VecDeque::from([(now, 0)]),
            next_sample_time: now,
            next_log_time: now + LOG_INTERVAL,
        }
    }

    /// Calls `get_progress` and shows the result, at most once per `SAMPLE_INTERVAL`.
    pub(crate) fn update(&mut self, get_progress: impl FnOnce() -> Progress) {
        let now = Instant::now();
        if now < self.next_sample_time {
            return;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        let progress = get_progress();
        let line = format_progress(&progress, self.measure_bytes_per_s(now, progress.processed_bytes));
        if let Some(bar) = self.bar.clone().filter(|_| !stderr::is_queue_full()) {
            stderr::queue_task(move || {
                let remaining_bytes = progress.remaining_bytes.unwrap_or(progress.total_bytes);
                // A bar of length 0 is drawn full.
                bar.set_length(progress.total_bytes.max(1));
                bar.set_position(progress.total_bytes.saturating_sub(remaining_bytes));
                bar.set_message(crate::heights::convert_text(&line));
            });
        } else if now >= self.next_log_time {
            self.next_log_time = now + LOG_INTERVAL;
            tracing::info!("{line}");
        }
    }

    fn measure_bytes_per_s(&mut self, now: Instant, processed_bytes: u64) -> u64 {
        let (start_time, start_bytes) = self.samples[0];
        self.samples.retain(|(time, _)| now - *time < RATE_WINDOW);
        self.samples.push_back((now, processed_bytes));
        let elapsed = (now - start_time).max(SAMPLE_INTERVAL);
        (processed_bytes.saturating_sub(start_bytes) as f64 / elapsed.as_secs_f64()) as u64
    }
}

impl Drop for ProgressReporter {
    fn drop(&mut self) {
        if let Some(bar) = self.bar.take() {
            stderr::queue_task(move || bar.finish_and_clear());
        }
    }
}

fn format_progress(progress: &Progress, bytes_per_s: u64) -> String {
    let mut parts = vec![match progress.remaining_bytes {
        Some(remaining_bytes) if progress.total_bytes > 0 => {
            let done_bytes = u128::from(progress.total_bytes.saturating_sub(remaining_bytes));
            let percent = done_bytes * 100 / u128::from(progress.total_bytes);
            format!("{percent}% of {}", format_bytes(progress.total_bytes))
        }
        _ => format_bytes(progress.processed_bytes),
    }];
    parts.push(format!("{}/s", format_bytes(bytes_per_s)));
    let time_left_s = match (&progress.join_plan, progress.remaining_bytes) {
        (Some(plan), _) => plan.time_left_s,
        (None, Some(remaining_bytes @ 1..)) if bytes_per_s > 0 => Some(remaining_bytes.div_ceil(bytes_per_s)),
        (None, _) => None,
    };
    parts.extend(time_left_s.map(|time_left_s| format!("{} left", format_time_left(time_left_s))));
    parts.push(progress.detail.clone());
    parts.join(", ")
}

/// Formats a time as `formatDuration` of the status page does.
pub(crate) fn format_time_left(time_left_s: u64) -> String {
    match time_left_s {
        ..90 => format!("{time_left_s} s"),
        90..5400 => format!("{} min", (time_left_s + 30) / 60),
        5400..172_800 => format!("{:.1} h", time_left_s as f64 / 3600.0),
        _ => format!("{:.1} days", time_left_s as f64 / 86_400.0),
    }
}

pub(crate) fn format_plan(plan: &JoinPlan) -> String {
    let action = match plan.method {
        JoinMethod::Slice => "copy one slice",
        JoinMethod::Rebuild => "rebuild history",
        JoinMethod::Wait => "wait",
    };
    let time_left = plan.time_left_s.map_or("time left unknown".to_owned(), |time_left_s| {
        format!("{} left at {}/s", format_time_left(time_left_s), format_bytes(plan.bytes_per_s))
    });
    format!(
        "{action}, because {}; download {}, keep {}; {time_left}; free disk space {}",
        plan.reason,
        format_bytes(plan.download_bytes),
        format_bytes(plan.kept_bytes),
        plan.free_disk_bytes.map_or("unknown".to_owned(), format_bytes),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_progress(remaining_bytes: Option<u64>) -> Progress {
        let detail = "9 peers".to_owned();
        Progress {
            processed_bytes: 1_000_000,
            remaining_bytes,
            total_bytes: 4_000_000_000,
            join_plan: None,
            detail,
        }
    }

    #[test]
    fn line_has_fraction_rate_and_time_left() {
        let line = format_progress(&create_progress(Some(3_000_000_000)), 10_000_000);
        assert_eq!(line, "25% of 4.0 GB, 10.0 MB/s, 5 min left, 9 peers");
    }

    #[test]
    fn line_of_a_join_has_only_the_time_left_of_its_plan() {
        let format_join = |time_left_s, bytes_per_s| {
            let plan = JoinPlan {
                method: JoinMethod::Rebuild,
                reason: String::new(),
                download_bytes: 3_000_000_000,
                kept_bytes: 0,
                free_disk_bytes: None,
                bytes_per_s: 0,
                time_left_s,
            };
            let progress = Progress { join_plan: Some(plan), ..create_progress(Some(3_000_000_000)) };
            format_progress(&progress, bytes_per_s)
        };
        assert_eq!(format_join(Some(42), 0), "25% of 4.0 GB, 0 B/s, 42 s left, 9 peers");
        assert_eq!(format_join(None, 2_000), "25% of 4.0 GB, 2.0 kB/s, 9 peers");
    }

    #[test]
    fn line_omits_time_left_when_it_is_unknown() {
        assert_eq!(
            format_progress(&create_progress(Some(3_000_000_000)), 0),
            "25% of 4.0 GB, 0 B/s, 9 peers"
        );
        assert_eq!(format_progress(&create_progress(None), 2_000), "1.0 MB, 2.0 kB/s, 9 peers");
    }
}
