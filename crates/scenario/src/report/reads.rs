//! The measurements of `[reads]`.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Percentiles;
use crate::chain::TrueChain;
use crate::read_workload::PlannedRead;

/// One request of `GET /v1/blocks/{height}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSample {
    /// The request. Latency runs from its planned start, so that a delay of the runner counts too.
    pub read: PlannedRead,
    /// On the run's clock.
    pub end_time: Duration,
    /// Whether the block arrived by the deadline.
    pub is_answered: bool,
    /// The node's counter just before the request.
    pub downloaded_bytes: Option<u64>,
}

/// The measurements of all reads of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadsReport {
    /// The number of reads.
    pub count: usize,
    /// The reads that were the first of their block on their node.
    pub first_count: usize,
    /// The reads that got an error, or no answer by the deadline.
    pub failed_count: usize,
    /// The latency of all reads. A failed one counts with the time until it failed.
    pub latency_s: Option<Percentiles>,
    /// The latency of first reads.
    pub first_latency_s: Option<Percentiles>,
    /// For first reads that overlap no other on their node: all bytes that the node received until its next
    /// read started, over the block's bytes.
    pub first_download_ratio: Option<Percentiles>,
    /// All bytes that the nodes received, over the bytes of first reads, overlapping ones included.
    pub mean_download_ratio: Option<f64>,
}

impl ReadsReport {
    /// Summarizes `samples`, which are in any order.
    pub fn measure(chain: &TrueChain, mut samples: Vec<ReadSample>) -> Self {
        samples.sort_by_key(|sample| (sample.read.node_index, sample.read.start_time));
        let (mut ratios, mut downloaded_bytes, mut first_bytes) = (Vec::new(), 0, 0);
        for node_samples in samples.chunk_by(|left, right| left.read.node_index == right.read.node_index) {
            let mut busy_until = node_samples[0].read.start_time;
            for [sample, next] in node_samples.array_windows() {
                let is_isolated =
                    busy_until <= sample.read.start_time && sample.end_time <= next.read.start_time;
                busy_until = busy_until.max(sample.end_time);
                // A restart resets the counter.
                let counters = next.downloaded_bytes.zip(sample.downloaded_bytes);
                let Some(byte_count) = counters.and_then(|(after, before)| after.checked_sub(before)) else {
                    continue;
                };
                let PlannedRead { height, is_first, .. } = sample.read;
                let body_bytes = if is_first { chain.get_body_bytes(height..height + 1) } else { 0 };
                (downloaded_bytes, first_bytes) = (downloaded_bytes + byte_count, first_bytes + body_bytes);
                if is_isolated && body_bytes > 0 {
                    ratios.push(byte_count as f64 / body_bytes as f64);
                }
            }
        }
        let get_latency_s = |sample: &ReadSample| (sample.end_time - sample.read.start_time).as_secs_f64();
        let first_samples = samples.iter().filter(|sample| sample.read.is_first);
        Self {
            count: samples.len(),
            first_count: first_samples.clone().count(),
            failed_count: samples.iter().filter(|sample| !sample.is_answered).count(),
            latency_s: Percentiles::compute(samples.iter().map(get_latency_s)),
            first_latency_s: Percentiles::compute(first_samples.map(get_latency_s)),
            first_download_ratio: Percentiles::compute(ratios),
            mean_download_ratio: (first_bytes > 0).then(|| downloaded_bytes as f64 / first_bytes as f64),
        }
    }
}

impl Display for ReadsReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { count, first_count, failed_count, .. } = self;
        writeln!(formatter, "reads: {count}, {first_count} of them first reads, {failed_count} failed")?;
        for (label, unit, percentiles) in [
            ("latency", " s", self.latency_s),
            ("first reads", " s", self.first_latency_s),
            ("download ratio", "", self.first_download_ratio),
        ] {
            if let Some(Percentiles { p50, p99, max, .. }) = percentiles {
                writeln!(
                    formatter,
                    "  {label:<16}p50 {p50:.2}{unit}, p99 {p99:.2}{unit}, max {max:.2}{unit}"
                )?;
            }
        }
        self.mean_download_ratio
            .map_or(Ok(()), |ratio| writeln!(formatter, "  {:<16}{ratio:.2}", "mean ratio"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn download_ratio_counts_only_first_reads_that_overlap_no_other() {
        let spec = toml::from_str("tail_bytes = 1000\nblock_bytes = 100\nblock_interval_ms = 1000").unwrap();
        let create_sample = |(start_s, end_s, downloaded_bytes)| ReadSample {
            read: PlannedRead {
                start_time: Duration::from_secs(start_s),
                node_index: 0,
                height: start_s,
                is_first: true,
            },
            end_time: Duration::from_secs(end_s),
            is_answered: true,
            downloaded_bytes: Some(downloaded_bytes),
        };
        let samples = [(0, 1, 0), (2, 5, 150), (3, 4, 160), (6, 7, 900)].map(create_sample);
        let report = ReadsReport::measure(&TrueChain::generate(0, &spec).unwrap(), samples.into());
        assert_eq!(report.first_download_ratio, Some(Percentiles { p50: 1.5, p90: 1.5, p99: 1.5, max: 1.5 }));
        assert_eq!(report.mean_download_ratio, Some(3.0));
    }
}
