//! The measurements of `[reads]`.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::Percentiles;

/// One request of `GET /v1/blocks/{height}`.
#[derive(Clone, Debug)]
pub(crate) struct ReadSample {
    pub node: String,
    /// When the request was due, so that a delay of the runner counts too.
    pub start_time: Instant,
    pub end_time: Instant,
    pub is_answered: bool,
    /// The body's size, if this node was not asked for the block before.
    pub first_read_bytes: Option<u64>,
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
    pub(crate) fn measure(mut samples: Vec<ReadSample>) -> Self {
        samples.sort_by(|left, right| (&left.node, left.start_time).cmp(&(&right.node, right.start_time)));
        let (mut ratios, mut downloaded_bytes, mut first_bytes) = (Vec::new(), 0, 0);
        for node_samples in samples.chunk_by(|left, right| left.node == right.node) {
            let mut busy_until = node_samples[0].start_time;
            for [sample, next] in node_samples.array_windows() {
                let is_isolated = busy_until <= sample.start_time && sample.end_time <= next.start_time;
                busy_until = busy_until.max(sample.end_time);
                // A restart resets the counter.
                let counters = next.downloaded_bytes.zip(sample.downloaded_bytes);
                let Some(byte_count) = counters.and_then(|(after, before)| after.checked_sub(before)) else {
                    continue;
                };
                let body_bytes = sample.first_read_bytes.unwrap_or(0);
                (downloaded_bytes, first_bytes) = (downloaded_bytes + byte_count, first_bytes + body_bytes);
                if is_isolated && body_bytes > 0 {
                    ratios.push(byte_count as f64 / body_bytes as f64);
                }
            }
        }
        let get_latency_s = |sample: &ReadSample| (sample.end_time - sample.start_time).as_secs_f64();
        let first_samples = samples.iter().filter(|sample| sample.first_read_bytes.is_some());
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
            if let Some(Percentiles { p50, p99, max }) = percentiles {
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
    use std::time::Duration;

    use super::*;

    #[test]
    fn download_ratio_counts_only_first_reads_that_overlap_no_other() {
        let origin = Instant::now();
        let create_sample = |start_s, end_s, downloaded_bytes| ReadSample {
            node: "reader.0".to_owned(),
            start_time: origin + Duration::from_secs(start_s),
            end_time: origin + Duration::from_secs(end_s),
            is_answered: true,
            first_read_bytes: Some(100),
            downloaded_bytes: Some(downloaded_bytes),
        };
        let samples = [(0, 1, 0), (2, 5, 150), (3, 4, 160), (6, 7, 900)];
        let report =
            ReadsReport::measure(samples.map(|(start, end, bytes)| create_sample(start, end, bytes)).into());
        assert_eq!(report.first_download_ratio, Some(Percentiles { p50: 1.5, p99: 1.5, max: 1.5 }));
        assert_eq!(report.mean_download_ratio, Some(3.0));
    }
}
