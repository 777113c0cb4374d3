//! What each consumer has under way, from a request to its verdict, and when it must state its needs again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::deadlines::NeedKey;
use super::peer::{Peer, Peers};
use super::pending::{Lateness, PendingRequest, Requester};
use super::requests::Requests;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// When each consumer is polled, by [`Requester`].
#[derive(Debug, Default)]
pub(crate) struct PollSchedule {
    is_due: [bool; Requester::COUNT],
    paused_until: [Duration; Requester::COUNT],
}

impl PollSchedule {
    pub(crate) fn schedule_poll(&mut self, requester: Requester) {
        self.is_due[requester as usize] = true;
    }

    pub(crate) fn schedule_all_polls(&mut self) {
        self.is_due.fill(true);
    }

    /// Polls `requester` no earlier than `resume_at`.
    pub(crate) fn pause_polls(&mut self, requester: Requester, resume_at: Duration) {
        self.paused_until[requester as usize] = self.paused_until[requester as usize].max(resume_at);
    }

    /// Returns whether `requester` must state its needs now.
    pub(crate) fn take_poll(&mut self, now: Duration, requester: Requester) -> bool {
        now >= self.paused_until[requester as usize] && std::mem::take(&mut self.is_due[requester as usize])
    }
}

/// Two indices of the pending requests and the responses that are being verified.
#[derive(Debug, Default)]
pub(super) struct ClaimIndex {
    by_source: BTreeSet<(Requester, ConnectionId, RequestId)>,
    /// Each tick looks up the need of every late request, and a stalled link makes thousands late at once.
    by_need: BTreeSet<(Requester, Option<NeedKey>, ConnectionId, RequestId)>,
}

impl ClaimIndex {
    pub(super) fn insert(&mut self, claim: &PendingRequest) {
        self.by_source.insert((claim.requester, claim.connection, claim.id));
        self.by_need.insert((
            claim.requester,
            NeedKey::from_request(&claim.request),
            claim.connection,
            claim.id,
        ));
    }

    pub(super) fn remove(&mut self, claim: &PendingRequest) {
        self.by_source.remove(&(claim.requester, claim.connection, claim.id));
        self.by_need.remove(&(
            claim.requester,
            NeedKey::from_request(&claim.request),
            claim.connection,
            claim.id,
        ));
    }
}

impl Requests {
    /// Polls the consumers whose choices a tick's new estimates can change. The others wait for a review.
    pub(crate) fn schedule_active_polls(&mut self) {
        let requesters = self.pending.values().map(|pending| pending.requester);
        requesters
            .chain([Requester::Bodies, Requester::Reads])
            .for_each(|requester| self.polls.schedule_poll(requester));
    }

    /// The requests of `requester` that are still expected to succeed, and its responses that are being verified.
    pub(crate) fn iter_claims(&self, requester: Requester) -> impl Iterator<Item = &PendingRequest> {
        self.iter_source_claims(requester, ConnectionId(0)..=ConnectionId(u64::MAX))
    }

    /// The claims of `requester` at `sources`.
    pub(crate) fn iter_source_claims(
        &self,
        requester: Requester,
        sources: RangeInclusive<ConnectionId>,
    ) -> impl Iterator<Item = &PendingRequest> {
        let keys =
            (requester, *sources.start(), RequestId(0))..=(requester, *sources.end(), RequestId(u64::MAX));
        self.claim_index.by_source.range(keys).filter_map(|&(.., id)| self.get_claim(id))
    }

    /// Returns `None` if the indexed request `id` is cancelled.
    fn get_claim(&self, id: RequestId) -> Option<&PendingRequest> {
        Some(self.get(id).unwrap_or_else(|| &self.verifying[&id])).filter(|claim| !claim.is_cancelled)
    }

    /// Cancels the requests of `requester` that `is_obsolete` accepts.
    pub(crate) fn cancel_claims(
        &mut self,
        requester: Requester,
        is_obsolete: impl Fn(&PendingRequest) -> bool,
        actions: &mut Actions,
    ) {
        let ids = self.iter_claims(requester).filter(|claim| is_obsolete(claim)).map(|claim| claim.id);
        Vec::from_iter(ids).into_iter().for_each(|id| self.cancel(id, actions));
    }

    /// The claims of `requester` for the same need as `request`.
    pub(crate) fn iter_need_claims(
        &self,
        requester: Requester,
        request: &Request,
    ) -> impl Iterator<Item = &PendingRequest> {
        let key = NeedKey::from_request(request);
        let keys = (requester, key, ConnectionId(0), RequestId(0))
            ..=(requester, key, ConnectionId(u64::MAX), RequestId(u64::MAX));
        self.claim_index.by_need.range(keys).filter_map(|&(.., id)| self.get_claim(id))
    }

    pub(super) fn is_need_expired(&mut self, requester: Requester, request: &Request) -> bool {
        self.needs.get_mut(requester, request).is_some_and(|record| record.is_expired)
    }

    /// Makes the next request for the need of `request` go to a drawn source, preferably outside the group of `peer`.
    pub(crate) fn expire_need(
        &mut self,
        now: Duration,
        requester: Requester,
        request: &Request,
        peer: Option<&Peer>,
    ) {
        if let Some(record) = self.needs.renew(now.as_secs_f64(), requester, request) {
            record.is_expired = true;
            peer.inspect(|peer| record.record_request(peer.group));
        }
    }

    /// Lets the next source be drawn at once, if `refused` was the last request of its need that could end in time.
    pub(super) fn end_draw_delay(&mut self, refused: &PendingRequest) {
        let (requester, request) = (refused.requester, &refused.request);
        if self.iter_need_claims(requester, request).all(|claim| claim.is_expired)
            && let Some(record) = self.needs.get_mut(requester, request).filter(|record| record.is_expired)
        {
            record.started_at_s = f64::NEG_INFINITY;
        }
    }

    /// Ends the deadline of a need whose response is verified, and cancels its other requests.
    pub(crate) fn finish_need(&mut self, requester: Requester, request: &Request, actions: &mut Actions) {
        if self.needs.remove(requester, request).is_some_and(|record| record.is_expired) {
            let ids = Vec::from_iter(self.iter_need_claims(requester, request).map(|claim| claim.id));
            ids.into_iter().for_each(|id| self.cancel(id, actions));
        }
    }

    /// Keeps the answered request `pending` as a claim, and counts it against its sender's trust window, until
    /// [`Self::end_verification`]. Returns false if it was hedged and the other response is being verified.
    pub(crate) fn start_verification(&mut self, peers: &mut Peers, pending: &PendingRequest) -> bool {
        let is_copy = |other: &PendingRequest| {
            (other.requester, &other.request) == (pending.requester, &pending.request)
        };
        if pending.due_bytes.is_some() && self.verifying.values().any(is_copy) {
            return false;
        }
        peers.get_mut(pending.connection).into_iter().for_each(Peer::start_verification);
        let claim = PendingRequest {
            lateness: Lateness::OnTime,
            is_expired: false,
            load_bytes: 0.0,
            is_cancelled: false,
            ..pending.clone()
        };
        self.claim_index.insert(&claim);
        self.verifying.insert(claim.id, claim);
        true
    }

    /// Returns the size of the response.
    pub(crate) fn end_verification(
        &mut self,
        peers: &mut Peers,
        (requester, source): (Requester, ConnectionId),
        request: &Request,
    ) -> u64 {
        let is_match = |_: &RequestId, claim: &mut PendingRequest| {
            (claim.requester, claim.connection, &claim.request) == (requester, source, request)
        };
        let (_, claim) = self.verifying.extract_if(.., is_match).next().expect("each job has one outcome");
        peers.get_mut(source).into_iter().for_each(Peer::end_verification);
        self.claim_index.remove(&claim);
        self.polls.schedule_poll(requester);
        claim.received_bytes
    }
}
