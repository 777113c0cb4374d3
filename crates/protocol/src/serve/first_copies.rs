//! The first copies of each body and piece of which this node may be the only source (`journal/backlog-relay.md`).
//!
//! Copies that share a full uplink all end late, and none can be cancelled. So they start in rounds, each with twice as
//! many as the one before. Meanwhile the first recipients offer the data, and the other clients retract their requests.
//! The rounds of each body run once, which bounds the delay that recipients cause by withholding it.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::class::ClassifiedRequest;
use super::responses::ResponseKey;
use crate::address::ClientGroup;
use crate::wire::message::Request;
use crate::wire::piece::PieceMask;

const ROUND_COUNT: u32 = 4;
/// A round lasts this many times as long as the first copy, so that its recipient can pass it on.
const ROUND_DURATION_FACTOR: u32 = 2;
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
/// It also ends after this many blocks, so that on a fast chain it costs no follower its readiness.
const MAX_ROUND_BLOCK_COUNT: u64 = 4;
/// Bounds the first copies with rounds, and the ranges of sent positions. Past it, copies are not delayed.
const MAX_ENTRY_COUNT: usize = 256;

#[derive(Debug)]
struct FirstCopy {
    key: ResponseKey,
    positions: Range<u128>,
    started_at: Duration,
    /// The chain's next height at `started_at`.
    next_height: u64,
    /// `None` while it is under way.
    duration: Option<Duration>,
    round_index: u32,
    /// The recipients of this copy and of later ones. A client's repeated requests take no turn from others.
    groups: Vec<ClientGroup>,
}

impl FirstCopy {
    fn overlaps(&self, positions: &Range<u128>) -> bool {
        self.positions.start < positions.end && positions.start < self.positions.end
    }
}

#[derive(Debug)]
pub(super) struct FirstCopies {
    /// No peer has supplied a body from this height on.
    pub(super) first_height: u64,
    sent_positions: RangeSet<u128>,
    /// Those whose rounds have not ended.
    copies: Vec<FirstCopy>,
}

impl FirstCopies {
    pub(super) fn new() -> Self {
        Self { first_height: u64::MAX, sent_positions: RangeSet::new(), copies: Vec::new() }
    }

    pub(super) fn record_start(
        &mut self,
        now: Duration,
        key: ResponseKey,
        classified: &ClassifiedRequest,
        next_height: u64,
    ) {
        let Some(positions) = get_positions(&classified.request) else { return };
        for copy in self.copies.iter_mut().filter(|copy| copy.overlaps(&positions)) {
            if copy.groups.len() < 1 << ROUND_COUNT && !copy.groups.contains(&classified.group) {
                copy.groups.push(classified.group);
            }
        }
        let positions = positions.start.max(get_position(self.first_height))
            ..positions.end.min(get_position(next_height));
        if positions.is_empty() {
            return;
        }
        let copies = self.sent_positions.gaps(&positions).map(|positions| FirstCopy {
            key,
            positions,
            started_at: now,
            next_height,
            duration: None,
            round_index: 0,
            groups: vec![classified.group],
        });
        self.copies.extend(copies.take(MAX_ENTRY_COUNT - self.copies.len()));
        self.sent_positions.insert(positions);
        if self.sent_positions.len() > MAX_ENTRY_COUNT
            && let Some(second) = self.sent_positions.iter().nth(1)
        {
            self.sent_positions.insert(0..second.start);
        }
    }

    /// Advances the rounds. `is_under_way` tells whether a response has yet to reach its client.
    pub(super) fn update_rounds(
        &mut self,
        now: Duration,
        next_height: u64,
        is_under_way: impl Fn(&ResponseKey) -> bool,
    ) {
        self.copies.retain_mut(|copy| {
            let age = now - copy.started_at;
            copy.duration = copy.duration.or((!is_under_way(&copy.key)).then_some(age));
            let round_duration = copy.duration.map_or(MAX_ROUND_DURATION, |duration| {
                (ROUND_DURATION_FACTOR * duration).min(MAX_ROUND_DURATION)
            });
            let round_index = (0..ROUND_COUNT).find(|index| {
                age < (index + 1) * round_duration
                    && next_height < copy.next_height + u64::from(index + 1) * MAX_ROUND_BLOCK_COUNT
            });
            round_index.inspect(|&index| copy.round_index = index).is_some()
        });
    }

    /// Whether `request` must wait for a later round.
    pub(super) fn delays_request(&self, request: &Request) -> bool {
        get_positions(request).is_some_and(|positions| {
            self.copies
                .iter()
                .any(|copy| copy.overlaps(&positions) && copy.groups.len() >= 1 << copy.round_index)
        })
    }
}

/// The position of the first piece of the body at `height`, in an order of all possible pieces.
fn get_position(height: u64) -> u128 {
    u128::from(height) * u128::from(PieceMask::BITS)
}

fn get_positions(request: &Request) -> Option<Range<u128>> {
    match *request {
        Request::Bodies { ref heights } => Some(get_position(heights.start)..get_position(heights.end)),
        Request::BodyPiece { height, index } => {
            let position = get_position(height) + u128::from(index);
            Some(position..position + 1)
        }
        _ => None,
    }
}
