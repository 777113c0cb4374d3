//! Routes each event to the component that it concerns.

use std::ops::Range;

use cistern_code::Buffer;

use super::Protocol;
use crate::fetch::{PendingRequest, Requester};
use crate::history::certificates::Certificates;
use crate::history::manifests::StatementSync;
use crate::peers::PeerChange;
use crate::serve::Standing;
use crate::state::forks;
use crate::state::repair_lists::store_repair_list;
use crate::wire::certificate_job::CertificateOutcome;
use crate::wire::event::Event;
use crate::wire::ids::{ConnectionId, Now, RequestId};
use crate::wire::job::{JobError, Outcome};
use crate::wire::message::{Control, Load, Message, Refusal, Request};

impl Protocol {
    /// Takes one event. Its actions come from [`poll_action`](Self::poll_action).
    pub fn handle_event(&mut self, now: Now, event: Event) {
        let Self { node, peering, fetcher, actions, .. } = self;
        node.now = now;
        match event {
            // Progress changes no decision before the next deadline check.
            Event::DataProgress { connection, id, received_bytes } => {
                peering.note_activity(now, connection);
                if fetcher.requests.get(id).is_some_and(|pending| self.rebuild.handle_progress(pending)) {
                    self.schedule.request_droplets();
                }
                return fetcher.requests.record_progress(
                    now.monotonic,
                    &mut fetcher.peers,
                    connection,
                    id,
                    received_bytes,
                );
            }
            Event::DataStarted { connection, id, payload_bytes } => {
                let excess_connections = fetcher.requests.record_start(connection, id, payload_bytes);
                if excess_connections.is_empty() {
                    return;
                }
                for connection in excess_connections {
                    let reason = "unfinished responses exceed the memory limit";
                    peering.drop_peer(now, connection, reason, actions);
                }
            }
            Event::ClockSynchronized { max_error_ms } => {
                return self.readiness.handle_synchronized_clock(node, peering, actions, max_error_ms);
            }
            Event::SeedsResolved(resolution) => peering.handle_seeds(resolution),
            Event::Connected { connection, key, address, is_outbound } => {
                peering.handle_connected(now, connection, key, address, is_outbound, actions);
            }
            Event::IntroducedOpened { connection, key, address } => {
                peering.handle_introduced_opened(now, connection, key, address, actions)
            }
            Event::DialFailed { address, kind, cause } => {
                let is_loss = peering.has_reached_node(now, address);
                peering.handle_dial_failed(now, address, kind, cause);
                if is_loss {
                    self.coverage.record_loss(node, peering, fetcher, actions);
                    self.coverage.departures.record_sample(now.monotonic);
                }
            }
            Event::Disconnected(connection) => {
                if fetcher.peers.get(connection).is_some_and(|peer| peer.is_dialed_holder()) {
                    self.coverage.record_loss(node, peering, fetcher, actions);
                }
                peering.handle_disconnected(now, connection)
            }
            // These are frequent, and schedule a pass only if they concern another component.
            Event::Received {
                connection,
                message:
                    Message::Control(
                        control @ (Control::Echo { .. }
                        | Control::EchoReply { .. }
                        | Control::Request { .. }
                        | Control::Cancel { .. }
                        | Control::Announce(_)),
                    ),
            } => {
                self.handle_control(connection, control);
                return self.apply_peer_changes();
            }
            Event::Outcome(outcome @ Outcome::Served { .. }) => return self.handle_outcome(outcome),
            Event::Received { connection, message: Message::Control(control) } => {
                self.handle_control(connection, control)
            }
            Event::Received { connection, message: Message::Data { id, payload } } => {
                let is_droplet =
                    fetcher.requests.get(id).is_some_and(|pending| pending.requester == Requester::Rebuild);
                self.handle_data(connection, id, payload);
                if is_droplet {
                    return self.schedule.request_droplets();
                }
            }
            // Only the last droplet of an epoch, or a false one, concerns another component.
            Event::Outcome(outcome @ Outcome::Decoded { epoch, .. }) => {
                self.schedule.request_review();
                self.handle_outcome(outcome);
                if !self.rebuild.is_complete(epoch) {
                    self.schedule.request_droplets();
                    return self.apply_peer_changes();
                }
            }
            Event::SendProgress { connection, id, sent_bytes } => {
                return self.serving.handle_send_progress(now.monotonic, (connection, id), sent_bytes);
            }
            Event::DataSent { connection, id } => {
                return self.serving.handle_sent(now.monotonic, (connection, id), actions);
            }
            Event::Outcome(outcome) => {
                if !is_routine(&outcome) {
                    self.schedule.request_review();
                }
                self.handle_outcome(outcome)
            }
            Event::StreamOpened { stream, heights } => {
                self.streams.open(stream, heights);
                self.schedule.invalidate_needs();
            }
            Event::StreamClosed(stream) => {
                self.streams.close(stream);
                self.schedule.invalidate_needs();
            }
        }
        self.apply_peer_changes();
        self.schedule.request_pass();
    }

    pub(super) fn apply_peer_changes(&mut self) {
        while let Some(change) = self.peering.poll_change() {
            self.schedule.request_pass();
            self.schedule.request_review();
            let Self { node, peering, fetcher, actions, .. } = self;
            match change {
                PeerChange::Joined(connection, info) => {
                    self.serving.handle_joined(&info);
                    let address_lie_count = peering.get_lie_count(info.address.ip())
                        + fetcher.blame.count_drops(node.get_time(), info.address.ip());
                    fetcher.peers.insert(node.get_time(), connection, info, address_lie_count);
                    if let Some(peer) = fetcher.peers.get_mut(connection) {
                        fetcher.rotation.handle_joined(peer);
                        peer.is_temporary = peering.is_temporary(connection);
                        peer.has_pool_capability =
                            peering.has_capability(connection, crate::peers::POOLED_DROPLETS_CAPABILITY);
                        peer.has_storage_role =
                            peering.has_capability(connection, crate::peers::STORAGE_ROLE_FLAG);
                    }
                    if peering.has_replaced_holder(connection) {
                        self.coverage.record_loss(node, peering, fetcher, actions);
                        self.coverage.departures.record_sample(node.get_time());
                    }
                    self.announcer.handle_joined(node, peering, fetcher, actions, connection);
                }
                PeerChange::Left(connection) => {
                    forks::handle_left(node, peering, fetcher, actions, connection);
                    self.certificates.handle_left(node, peering, fetcher, connection);
                    if let Some((drain, peer)) = self.drain.as_ref().zip(fetcher.peers.get(connection))
                        && self.peer_need.has_large_target()
                    {
                        drain.handle_left(node, peering, connection, peer);
                    }
                    if let Some(peer) = fetcher.peers.get(connection) {
                        fetcher.rotation.handle_left(peer);
                        if peer.is_dialed_holder() {
                            self.coverage.departures.record_sample(node.get_time());
                        }
                    }
                    let unanswered = fetcher.requests.take_all(&mut fetcher.peers, connection);
                    fetcher.peers.remove(connection);
                    self.announcer.handle_left(node, peering, fetcher, actions, connection);
                    fetcher.repair_lists.remove_peer(connection);
                    self.serving.handle_left(node.get_time(), connection, actions);
                    self.rebuild.update_holder(fetcher, connection);
                    unanswered.iter().for_each(|pending| self.handle_failure(pending, false));
                }
            }
        }
    }

    fn handle_control(&mut self, connection: ConnectionId, control: Control) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let now = node.now;
        if !matches!(control, Control::Peering(_)) {
            peering.note_activity(now, connection);
        }
        match control {
            Control::Peering(message) => peering.handle_message(now, connection, message, actions),
            Control::Announce(announcement) => self.handle_announcement(connection, *announcement),
            Control::Request { id, .. } if peering.is_upload_paused() => {
                let refusal = Refusal::Busy { retry_after_ms: 60_000 };
                actions.send_control(connection, Control::Refuse { id, refusal })
            }
            Control::Request { id, .. } if self.drain.as_ref().is_some_and(|drain| drain.is_challenging) => {
                let refusal = Refusal::Busy { retry_after_ms: 1000 };
                actions.send_control(connection, Control::Refuse { id, refusal })
            }
            Control::Request { id, request } => {
                self.rebuild.note_request(node.get_time(), &request);
                // No tick would send the next offer of symbols.
                if !self.rebuild.is_active() && self.rebuild.iter_complete_epochs().next().is_some() {
                    self.schedule.request_droplets();
                }
                // The announced load follows the competition for the uplink.
                if matches!(request, Request::Droplet { .. } | Request::ProvenDroplet { .. })
                    || self.serving.has_bulk_backlog()
                {
                    self.schedule.request_review();
                }
                // After a seal every node dials hundreds of holders, which must not evict a joiner.
                let is_syncing = fetcher.peers.get(connection).is_some_and(|peer| peer.is_syncing());
                let is_history = match request {
                    Request::Droplet { .. } | Request::ProvenDroplet { .. } => true,
                    Request::BodyPiece { height, .. }
                    | Request::Bodies { heights: Range { start: height, .. } } => {
                        !node.local.is_new_height(height)
                    }
                    _ => false,
                };
                if (is_syncing || is_history) && !id.is_background() {
                    peering.note_client(connection);
                }
                if let Some(peer) = fetcher.peers.get(connection) {
                    self.serving.handle_request(
                        now.monotonic,
                        (connection, &peer.info, Standing::new(now.monotonic, peer, &request)),
                        id,
                        request,
                        actions,
                    );
                }
            }
            Control::Signature(signature) => {
                self.manifests.gossip.handle_signature(node, fetcher, actions, connection, *signature)
            }
            Control::KeyClaims(claims) => {
                self.manifests.statements.handle_claims(node, fetcher, connection, *claims);
                fetcher.requests.polls.schedule_poll(Requester::Statements);
                fetcher.requests.polls.schedule_poll(Requester::Manifests);
                self.schedule.request_review();
            }
            Control::PageClaim(claim) => StatementSync::handle_page_claim(node, fetcher, connection, *claim),
            Control::Echo { id } => actions.send_control(
                connection,
                Control::EchoReply {
                    id,
                    received_at_ms: (now.monotonic - self.started_at).as_millis() as u64,
                },
            ),
            Control::EchoReply { id, received_at_ms } => {
                self.serving.handle_echo_reply(now.monotonic, (connection, id), received_at_ms, actions)
            }
            Control::Symbols(offer) => self.rebuild.handle_offer(fetcher, connection, &offer),
            Control::Droplets(offer) => self.rebuild.handle_droplet_offer(node, fetcher, connection, offer),
            Control::RawWindow(heights) => {
                if let Some(peer) = fetcher.peers.get_mut(connection) {
                    peer.window_heights = heights;
                }
            }
            Control::Pieces { height, pieces } => {
                if let Some(peer) = fetcher.peers.get_mut(connection) {
                    peer.piece_offers.insert(height, pieces);
                    fetcher.requests.polls.schedule_poll(Requester::Bodies);
                }
            }
            Control::Cancel { id } => self.serving.handle_cancel(connection, id, actions),
            Control::Refuse { id, refusal } => {
                let peers = &mut fetcher.peers;
                if let Some(pending) =
                    fetcher.requests.take_refused(now.monotonic, peers, connection, id, refusal)
                {
                    self.handle_failure(&pending, refusal == Refusal::Unavailable);
                }
            }
        }
    }

    fn handle_data(&mut self, connection: ConnectionId, id: RequestId, payload: Buffer) {
        let Self { node, peering, fetcher, actions, .. } = self;
        peering.note_activity(node.now, connection);
        let (now, payload_bytes) = (node.get_time(), payload.len() as u64);
        let Some(pending) =
            fetcher.requests.take_answered(now, &mut fetcher.peers, connection, id, payload_bytes, actions)
        else {
            return;
        };
        match (pending.requester, pending.request.clone()) {
            (_, Request::Headers { heights }) => {
                self.headers.handle_response(node, fetcher, connection, heights, payload)
            }
            (Requester::Bodies, _) => self.bodies.handle_response(node, fetcher, actions, &pending, payload),
            (Requester::Certificates, _) => {
                Certificates::handle_response(fetcher, actions, &pending, payload)
            }
            (Requester::Reads, _) => self.reads.handle_response(&pending, Some(payload)),
            (Requester::Manifests | Requester::Statements, _) => {
                self.manifests.handle_response(node, fetcher, actions, &pending, payload)
            }
            (Requester::RepairLists, _) => {
                store_repair_list(fetcher, &pending, &payload);
                self.rebuild.update_holder(fetcher, connection);
            }
            (Requester::Audit, _) => {
                self.coverage.handle_response(actions, &mut self.reads, &pending, payload)
            }
            (Requester::Drain, _) => {
                if let Some(drain) = &mut self.drain {
                    drain.handle_response(node, actions, &pending, Some(payload));
                }
            }
            (Requester::Saving, _) => self.saver.handle_response(node, peering, fetcher, &pending, payload),
            _ => self.rebuild.handle_response(fetcher, actions, &pending, payload),
        }
    }

    fn handle_failure(&mut self, pending: &PendingRequest, is_unavailable: bool) {
        self.schedule.request_review();
        match pending.requester {
            Requester::ForkCheck => forks::handle_refusal(&self.node, &mut self.fetcher, pending.connection),
            Requester::Reads => self.reads.handle_response(pending, None),
            Requester::Rebuild => {
                self.rebuild.withdraw_offer(pending);
                self.rebuild.handle_failure(pending, is_unavailable)
            }
            Requester::Drain => self
                .drain
                .iter_mut()
                .for_each(|drain| drain.handle_response(&self.node, &mut self.actions, pending, None)),
            Requester::Audit => self.coverage.handle_failure(pending, is_unavailable),
            Requester::RepairLists if is_unavailable => store_repair_list(&mut self.fetcher, pending, &[]),
            Requester::Headers
            | Requester::Bodies
            | Requester::Certificates
            | Requester::Saving
            | Requester::Manifests
            | Requester::Statements
            | Requester::RepairLists => {}
        }
    }

    pub(super) fn check_deadlines(&mut self) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let timed_out_connections =
            fetcher.requests.check_deadlines(node.now.monotonic, &mut fetcher.peers, actions);
        fetcher.get_engine(node, actions).hedge_late_requests();
        fetcher.requests.schedule_active_polls();
        for connection in timed_out_connections {
            peering.drop_peer(node.now, connection, "a request timed out", actions);
        }
        self.apply_peer_changes();
    }

    fn handle_outcome(&mut self, outcome: Outcome) {
        let Self { node, peering, fetcher, actions, .. } = self;
        match outcome {
            Outcome::ChainChanged { tip, sealed } => {
                if let Some(tip) = tip {
                    self.readiness.observe_certified_timestamp(node.now, tip.timestamp_ms);
                }
                let first_height = node.local.get_next_height();
                node.local.set_tip(tip, sealed);
                if self.headers.is_checking_tips(node, fetcher) {
                    self.certificates.handle_fetched_headers(
                        node,
                        fetcher,
                        first_height..node.local.get_next_height(),
                    );
                }
                // No announcement may have the new tip without this load.
                if self.certificates.is_catching_up(node) {
                    self.announcer.set_load(node, Load::Syncing);
                }
                self.announcer.refresh(node);
                self.schedule.invalidate_needs();
            }
            Outcome::InventoryChanged(inventory) => {
                self.manifests.checker.handle_inventory(node, peering, fetcher, &mut self.reads, &inventory);
                self.announcer.set_withheld_epochs(self.manifests.list_withheld_epochs(node));
                node.record_retractions(&inventory);
                node.local.set_inventory(inventory);
                self.announcer.refresh(node);
                self.schedule.invalidate_needs();
            }
            Outcome::OutputChecked(needs) => {
                self.streams.set_output_needs(needs);
                self.schedule.invalidate_needs();
            }
            Outcome::Delivered { stream, next_height, result } => {
                self.streams.handle_delivered(node, fetcher, stream, next_height, result);
                self.schedule.invalidate_needs();
            }
            Outcome::HeadersAppended { source, result } => {
                // A peer with a longer branch may not have been told this tip, and needs it to halt too.
                if matches!(result, Err(JobError::Conflict(_))) && fetcher.peers.get(source).is_some() {
                    self.announcer.send_announcement(node, peering, actions, source);
                }
                if self.headers.handle_appended(node, peering, fetcher, actions, source, result) {
                    self.announcer.handle_new_header(node, peering, fetcher, actions, source);
                }
                self.update_restriction(source);
            }
            Outcome::TipCompared { source, tip, is_different } => {
                forks::handle_comparison(node, fetcher, actions, source, tip, is_different)
            }
            Outcome::BodyLengthsLoaded { first_height, result } => {
                result.iter().for_each(|lengths| self.announcer.header_hold.record_body_lengths(lengths));
                self.bodies.handle_lengths(node, fetcher, first_height, result)
            }
            Outcome::BodiesStored { source, heights, result } => self.bodies.handle_stored(
                node,
                peering,
                fetcher,
                actions,
                source,
                &Request::Bodies { heights },
                result.map(|()| 0),
            ),
            Outcome::PieceStored { source, height, index, result } => self.bodies.handle_stored(
                node,
                peering,
                fetcher,
                actions,
                source,
                &Request::BodyPiece { height, index },
                result,
            ),
            Outcome::RepairDropletsStored { epoch, result } => {
                self.coverage.repairer.handle_stored(node, fetcher, epoch, result)
            }
            Outcome::DecoderOpened { epoch, result } => {
                self.rebuild.handle_opened(node, fetcher, epoch, result)
            }
            Outcome::Decoded { epoch, droplet, source, events } => {
                self.rebuild.handle_decoded(
                    node,
                    peering,
                    fetcher,
                    actions,
                    epoch,
                    (source, droplet),
                    &events,
                );
            }
            Outcome::ProvenDecoded { epoch, droplet, source, result } => {
                let source = (source, droplet);
                let events =
                    self.rebuild.handle_proof(node, peering, fetcher, actions, epoch, source, result);
                self.rebuild.handle_decoded(node, peering, fetcher, actions, epoch, source, &events);
            }
            Outcome::RawSymbolsAdded { epoch, events } => {
                self.rebuild.handle_raw_symbols(node, peering, fetcher, actions, epoch, &events)
            }
            Outcome::Solved { epoch, result } => {
                self.rebuild.handle_solved(node, peering, fetcher, actions, epoch, result)
            }
            Outcome::LocalFault(error) => _ = fetcher.record_local_error(node, error),
            Outcome::DecoderFailed(epoch, error) => {
                self.rebuild.handle_decoder_failure(node, fetcher, actions, epoch, error)
            }
            Outcome::DecoderClosed(epoch) => self.rebuild.handle_closed(epoch),
            Outcome::Read(outcome) => {
                self.coverage.handle_read_outcome(node, peering, fetcher, actions, &outcome);
                self.manifests.checker.handle_read_outcome(
                    node,
                    peering,
                    fetcher,
                    actions,
                    &mut self.reads,
                    &outcome,
                );
                self.reads.handle_outcome(node, peering, fetcher, actions, outcome);
            }
            Outcome::SliceStored { epoch, result } => self.slices.handle_stored(node, fetcher, epoch, result),
            Outcome::Pruned { epoch, result } => self.pruner.handle_pruned(node, fetcher, epoch, result),
            Outcome::DecodedBodiesStored { result, .. } => self.pruner.handle_result(node, fetcher, result),
            Outcome::SymbolSizeLoaded { epoch, result } => {
                self.saver.handle_symbol_size(node, fetcher, epoch, result)
            }
            Outcome::SamplesChecked { epoch, result } => {
                self.saver.handle_checked(node, peering, fetcher, actions, epoch, result)
            }
            Outcome::Key(outcome) => {
                self.manifests.handle_key_outcome(node, peering, fetcher, actions, outcome)
            }
            Outcome::Manifest(outcome) => {
                let choice = (node.slice, node.slice_draw_count);
                self.manifests.handle_outcome(node, peering, fetcher, actions, &mut self.slices, outcome);
                if choice != (node.slice, node.slice_draw_count) {
                    self.announcer.refresh(node);
                }
            }
            Outcome::Certificate(outcome) => {
                // The report at the start must precede the first announcement.
                let is_first_report = node.local.certificates.total_weight == 0;
                self.certificates.handle_outcome(node, peering, fetcher, actions, outcome);
                if is_first_report {
                    self.announcer.refresh_certificates(node);
                }
            }
            Outcome::Drain(outcome) => {
                if let Some(drain) = &mut self.drain {
                    drain.handle_outcome(node, peering, fetcher, outcome);
                }
            }
            Outcome::Served { connection, id, result } => {
                self.serving.handle_served(node.get_time(), (connection, id), result, actions);
            }
        }
    }
}

/// Whether `outcome` is a successful step of following the tip, which starts no timer.
fn is_routine(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome::ChainChanged { .. }
            | Outcome::InventoryChanged(_)
            | Outcome::Certificate(CertificateOutcome::Changed(_))
            | Outcome::TipCompared { is_different: false, .. }
            | Outcome::HeadersAppended { result: Ok(_), .. }
            | Outcome::BodyLengthsLoaded { result: Ok(_), .. }
            | Outcome::BodiesStored { result: Ok(_), .. }
            | Outcome::PieceStored { result: Ok(_), .. }
            | Outcome::Delivered { result: Ok(_), .. }
    )
}
