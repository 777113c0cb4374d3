//! The heights of a chain that have a certificate.

use serde::{Deserialize, Serialize};

use crate::CHECKPOINT_INTERVAL;

/// The rule for the heights from `from_height` to the next range. It has either `interval` or `bitmap`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRange {
    /// The first height of the range.
    pub from_height: u64,
    /// Each multiple of this, plus `offset`, has a certificate.
    pub interval: Option<u64>,
    /// Below `interval`. Default: 0.
    pub offset: Option<u64>,
    /// The heights on the interval that have no certificate, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exceptions: Vec<u64>,
    /// One bit for each height of the range, least significant first. A genesis file has it in hexadecimal.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "hex")]
    pub bitmap: Vec<u8>,
}

impl ScheduleRange {
    pub(super) fn is_on_interval(&self, height: u64) -> bool {
        self.interval.is_some_and(|interval| height % interval == self.offset.unwrap_or(0))
    }

    fn contains_height(&self, height: u64) -> bool {
        let offset = height - self.from_height;
        match self.interval {
            Some(_) => self.is_on_interval(height) && self.exceptions.binary_search(&height).is_err(),
            None => self.bitmap[(offset / 8) as usize] >> (offset % 8) & 1 == 1,
        }
    }

    /// `end_height` is the start of the next range, if there is one.
    fn validate_range(&self, end_height: Option<u64>) -> Result<(), String> {
        let heights = self.from_height..end_height.unwrap_or(u64::MAX);
        match self.interval {
            _ if heights.is_empty() => Err("from_height must be below that of the next range".into()),
            Some(0) => Err("interval is 0; expected at least 1".into()),
            Some(interval) if self.offset >= Some(interval) => {
                Err(format!("offset must be below interval {interval}"))
            }
            Some(_) if !self.bitmap.is_empty() => Err("expected either interval or bitmap".into()),
            Some(_) if !self.exceptions.is_sorted() => Err("exceptions are not in ascending order".into()),
            Some(interval) => {
                let is_invalid = |height: &&u64| !heights.contains(height) || !self.is_on_interval(**height);
                self.exceptions.iter().find(is_invalid).map_or(Ok(()), |height| {
                    Err(format!("exception {height} is not on interval {interval} within the range"))
                })
            }
            None if end_height.is_none() => Err("the last range needs an interval".into()),
            None if !self.exceptions.is_empty() || self.offset.is_some() => {
                Err("exceptions and offset need an interval".into())
            }
            None => match (self.bitmap.len() as u64, (heights.end - heights.start).div_ceil(8)) {
                (length, expected) if length == expected => Ok(()),
                (length, expected) => Err(format!("bitmap has {length} bytes; expected {expected}")),
            },
        }
    }
}

/// A `[certificates]` table is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ScheduleError {
    #[error("[certificates] needs either interval or schedule")]
    AmbiguousTable,
    #[error("certificates.schedule must start with from_height = 0")]
    MissingStart,
    #[error("certificates from height {from_height}: {reason}")]
    InvalidRange { from_height: u64, reason: String },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CertificatesTable {
    interval: Option<u64>,
    schedule: Option<Vec<ScheduleRange>>,
}

/// The heights that have a certificate. It serializes as the `[certificates]` table of a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "CertificatesTable", into = "CertificatesTable")]
pub struct CertificateSchedule {
    ranges: Vec<ScheduleRange>,
}

impl CertificateSchedule {
    /// Returns the schedule of a chain that certifies each multiple of `interval`.
    pub fn from_interval(interval: u64) -> Result<Self, ScheduleError> {
        Self::from_ranges(vec![ScheduleRange { interval: Some(interval), ..Default::default() }])
    }

    /// Validates `ranges`, which must start at height 0 and ascend.
    pub fn from_ranges(ranges: Vec<ScheduleRange>) -> Result<Self, ScheduleError> {
        if ranges.first().is_none_or(|range| range.from_height != 0) {
            return Err(ScheduleError::MissingStart);
        }
        for (index, range) in ranges.iter().enumerate() {
            range
                .validate_range(ranges.get(index + 1).map(|next| next.from_height))
                .map_err(|reason| ScheduleError::InvalidRange { from_height: range.from_height, reason })?;
        }
        Ok(Self { ranges })
    }

    /// Returns whether the block at `height` has a certificate. Checkpoints always do, and so do handovers, which
    /// only their headers show.
    pub fn requires_certificate(&self, height: u64) -> bool {
        let index = self.ranges.partition_point(|range| range.from_height <= height) - 1;
        height.is_multiple_of(CHECKPOINT_INTERVAL) || self.ranges[index].contains_height(height)
    }
}

impl TryFrom<CertificatesTable> for CertificateSchedule {
    type Error = ScheduleError;

    fn try_from(table: CertificatesTable) -> Result<Self, ScheduleError> {
        match (table.interval, table.schedule) {
            (Some(interval), None) => Self::from_interval(interval),
            (None, Some(ranges)) => Self::from_ranges(ranges),
            _ => Err(ScheduleError::AmbiguousTable),
        }
    }
}

impl From<CertificateSchedule> for CertificatesTable {
    fn from(CertificateSchedule { ranges }: CertificateSchedule) -> Self {
        match &ranges[..] {
            [range] if range.exceptions.is_empty() && range.offset.is_none() => {
                Self { interval: range.interval, schedule: None }
            }
            _ => Self { interval: None, schedule: Some(ranges) },
        }
    }
}
