//! Reporting the blocks that peers or this host cannot supply.

use std::time::Duration;

use crate::history::availability::{FetchState, has_potential_source, is_claimed};
use crate::protocol::Protocol;
use crate::sync::Claims;
use crate::wire::event::Action;

impl Protocol {
    pub(super) fn review_availability(&mut self) {
        self.watch_unavailable_blocks();
        self.streams.report_local_faults(
            &self.node,
            &self.fetcher,
            &mut self.actions,
            &mut self.rebuild,
            &mut self.reads,
        );
        self.refuse_unrepairable_output();
    }

    /// The scan of an output file cannot tell whether more headers will follow.
    fn refuse_unrepairable_output(&mut self) {
        if let Some(cause) = self.streams.get_output_refusal(self.node.local.get_next_height())
            && !self.headers.is_checking_tips(&self.node, &self.fetcher)
            && !self.is_tip_stale()
        {
            self.actions.push(Action::Halt(cause.to_owned()));
        }
    }

    fn watch_unavailable_blocks(&mut self) {
        let (node, peering, fetcher) = (&self.node, &self.peering, &self.fetcher);
        let (rebuild, needs, bodies) = (&self.rebuild, &self.needs, &self.bodies);
        let deferred_epochs = self.manifests.join.get_deferred_epochs();
        let unavailable_epochs = self.postponement.get_unavailable_epochs().clone();
        let get_fetch_state = |height: u64| {
            let (local, now) = (&node.local, node.get_time());
            let epoch = local.find_epoch(height);
            let coded_index = needs.coded_epochs.iter().position(|&coded_epoch| coded_epoch == epoch);
            if height >= local.get_next_height()
                || local.find_deliverable_heights(height).is_some()
                || node.slice_backlog.contains(epoch)
                || rebuild.is_complete(epoch)
                || (coded_index.is_none() && deferred_epochs.contains(&epoch))
            {
                return FetchState::Idle;
            }
            if needs.window.epochs.contains(&epoch)
                || needs.reads.ranges.iter().any(|heights| heights.start == height)
            {
                return FetchState::Active;
            }
            if needs.reserve_blocked_epochs.contains(&epoch) {
                return FetchState::Idle;
            }
            if coded_index.is_none() && needs.preemption.postponed_epochs.contains(&epoch)
                || unavailable_epochs.contains(&epoch) && !is_claimed(node, fetcher, height)
            {
                let has_potential_source = has_potential_source(node, peering, fetcher, height);
                return FetchState::Stalled { stall_time: Duration::MAX, has_potential_source };
            }
            // A rebuild that shares its memory with earlier epochs may be unable to finish before them.
            let has_memory = coded_index.is_some_and(|index| {
                let epochs = needs.coded_epochs[..=index].iter().filter_map(|&epoch| local.get_epoch(epoch));
                index == 0
                    || rebuild.is_on_disk(epoch)
                    || epochs.map(|epoch| epoch.body_bytes).sum::<u64>() <= node.config.decode_budget_bytes
            });
            let is_raw = epoch == local.get_epoch_count()
                || (coded_index.is_none() && needs.raw_epochs.contains(&epoch));
            let is_requested = (has_memory || is_raw) && fetcher.get_local_error(now).is_none();
            // The search for another epoch's holders also shows whether this block has any.
            let is_searched =
                is_requested || (rebuild.has_stalled_epoch() && !is_claimed(node, fetcher, height));
            let has_unused_offer = fetcher.peers.iter().any(|(_, peer)| {
                peer.announcement.raw_heights.contains(&height)
                    && peer.is_responsive(now)
                    && !peer.is_suspect()
            });
            let stall_time =
                if has_memory { rebuild.get_stall_time(now, epoch) } else { Some(Duration::MAX) };
            let is_body_requested = Claims::new(fetcher).contains(height)
                || bodies
                    .probe
                    .find_requested_height(fetcher)
                    .is_some_and(|height| local.find_epoch(height) == epoch);
            let piece_age = bodies.get_piece_age(now, height);
            match stall_time {
                _ if !is_searched && !is_body_requested => FetchState::Idle,
                None => FetchState::Active,
                Some(_) if has_unused_offer && !is_body_requested && !fetcher.requests.has_capacity() => {
                    FetchState::Active
                }
                Some(stall_time) if has_unused_offer || is_body_requested => FetchState::new_offered(
                    node,
                    fetcher,
                    |heights| bodies.count_pieces(heights),
                    height,
                    stall_time,
                ),
                Some(stall_time) => FetchState::new_stalled(
                    node,
                    fetcher,
                    stall_time.min(piece_age.unwrap_or(Duration::MAX)),
                    piece_age.is_some() || has_potential_source(node, peering, fetcher, height),
                ),
            }
        };
        // Only a stream needs a block above `sync_heights`.
        let get_sync_state = |height: u64| {
            if height < node.local.sync_heights.end { get_fetch_state(height) } else { FetchState::Idle }
        };
        let height = self.node.local.get_first_missing_height();
        self.missing_watch.update(self.node.get_time(), height, get_sync_state(height));
        self.postponement.watch_next_epoch(&self.node, get_sync_state);
        self.streams.report_unavailable(&self.node, &mut self.actions, get_fetch_state);
    }
}
