//! Routes each event to the component that it concerns.

use cistern_code::Buffer;

use super::Protocol;
use crate::fetch::{PendingRequest, Requester};
use crate::history::certificates::Certificates;
use crate::peers::PeerChange;
use crate::state::forks;
use crate::state::holders::record_holdings;
use crate::state::repair_lists::store_repair_list;
use crate::wire::event::Event;
use crate::wire::ids::{ConnectionId, Now, RequestId};
use crate::wire::job::{JobError, Outcome};
use crate::wire::message::{ARCHIVE_SLICE, Announcement, Control, Load, Message, Refusal, Request};

impl Protocol {
    /// Takes one event. Its actions come from [`poll_action`](Self::poll_action).
    pub fn handle_event(&mut self, now: Now, event: Event) {
        let context = &mut self.context;
        context.now = now;
        match event {
            // Progress changes no decision before the next deadline check.
            Event::DataProgress { connection, id, received_bytes } => {
                context.peering.note_activity(now, connection);
                return context.requests.record_progress(
                    now.monotonic,
                    &mut context.peers,
                    connection,
                    id,
                    received_bytes,
                );
            }
            Event::DataStarted { connection, id, payload_bytes } => {
                let excess_connections = context.requests.record_start(connection, id, payload_bytes);
                if excess_connections.is_empty() {
                    return;
                }
                for connection in excess_connections {
                    let reason = "unfinished responses exceed the memory limit";
                    context.peering.drop_peer(now, connection, reason, &mut context.actions);
                }
            }
            Event::ClockSynchronized { max_error_ms } => {
                return self.readiness.handle_synchronized_clock(context, max_error_ms);
            }
            Event::SeedsResolved(resolution) => context.peering.handle_seeds(resolution),
            Event::Connected { connection, key, address, is_outbound } => {
                context.peering.handle_connected(
                    now,
                    connection,
                    key,
                    address,
                    is_outbound,
                    &mut context.actions,
                );
            }
            Event::IntroducedOpened { connection, key, address } => {
                context.peering.handle_introduced_opened(now, connection, key, address, &mut context.actions)
            }
            Event::DialFailed { address, kind, cause } => {
                context.peering.handle_dial_failed(now, address, kind, cause)
            }
            Event::Disconnected(connection) => context.peering.handle_disconnected(now, connection),
            // Echoes are frequent, and concern no other component.
            Event::Received {
                connection,
                message: Message::Control(control @ (Control::Echo { .. } | Control::EchoReply { .. })),
            } => return self.handle_control(connection, control),
            Event::Received { connection, message: Message::Control(control) } => {
                self.handle_control(connection, control)
            }
            Event::Received { connection, message: Message::Data { id, payload } } => {
                self.handle_data(connection, id, payload)
            }
            Event::SendProgress { connection, id, sent_bytes } => {
                return self.serving.handle_send_progress(now.monotonic, (connection, id), sent_bytes);
            }
            Event::DataSent { connection, id } => {
                return self.serving.handle_sent(now.monotonic, (connection, id), &mut context.actions);
            }
            Event::Outcome(outcome) => self.handle_outcome(outcome),
            Event::StreamOpened { stream, heights } => {
                self.streams.open(stream, heights);
                self.are_needs_outdated = true;
            }
            Event::StreamClosed(stream) => {
                self.streams.close(stream);
                self.are_needs_outdated = true;
            }
        }
        self.apply_peer_changes();
        self.is_pass_due = true;
    }

    pub(super) fn apply_peer_changes(&mut self) {
        while let Some(change) = self.context.peering.poll_change() {
            self.is_pass_due = true;
            let context = &mut self.context;
            match change {
                PeerChange::Joined(connection, info) => {
                    let address_lie_count = context.peering.get_lie_count(info.address.ip())
                        + context.blame.count_drops(context.get_time(), info.address.ip());
                    context.peers.insert(context.get_time(), connection, info, address_lie_count);
                    if let Some(peer) = context.peers.get_mut(connection) {
                        peer.is_temporary = context.peering.is_temporary(connection);
                    }
                    self.announcer.handle_joined(context, connection);
                }
                PeerChange::Left(connection) => {
                    forks::handle_left(context, connection);
                    let unanswered = context.requests.take_all(&mut context.peers, connection);
                    context.peers.remove(connection);
                    self.announcer.handle_left(context, connection);
                    context.repair_lists.remove_peer(connection);
                    self.serving.handle_left(context.get_time(), connection, &mut context.actions);
                    self.rebuild.update_holder(context, connection);
                    unanswered.iter().for_each(|pending| self.handle_failure(pending, false));
                }
            }
        }
    }

    fn handle_control(&mut self, connection: ConnectionId, control: Control) {
        let context = &mut self.context;
        let now = context.now;
        if !matches!(control, Control::Peering(_)) {
            context.peering.note_activity(now, connection);
        }
        match control {
            Control::Peering(message) => {
                context.peering.handle_message(now, connection, message, &mut context.actions)
            }
            Control::Announce(announcement) => self.handle_announcement(connection, *announcement),
            Control::Request { id, .. } if self.drain.as_ref().is_some_and(|drain| drain.is_challenging) => {
                let refusal = Refusal::Busy { retry_after_ms: 1000 };
                context.actions.send_control(connection, Control::Refuse { id, refusal })
            }
            Control::Request { id, request } => {
                self.rebuild.note_request(&request);
                // After a seal every node dials hundreds of holders, which must not evict a joiner.
                if matches!(request, Request::Droplet { .. }) && !id.is_background() {
                    context.peering.note_client(connection);
                }
                if let Some(peer) = context.peers.get(connection) {
                    self.serving.handle_request(
                        now.monotonic,
                        (connection, &peer.info),
                        id,
                        request,
                        &mut context.actions,
                    );
                }
            }
            Control::Signature(signature) => {
                self.manifests.gossip.handle_signature(context, connection, *signature)
            }
            Control::KeyClaims(claims) => {
                self.manifests.statements.handle_claims(context, connection, *claims)
            }
            Control::Echo { id } => context.actions.send_control(
                connection,
                Control::EchoReply {
                    id,
                    received_at_ms: (now.monotonic - self.started_at).as_millis() as u64,
                },
            ),
            Control::EchoReply { id, received_at_ms } => self.serving.handle_echo_reply(
                now.monotonic,
                (connection, id),
                received_at_ms,
                &mut context.actions,
            ),
            Control::Symbols(offer) => self.rebuild.handle_offer(context, connection, &offer),
            Control::Pieces { height, pieces } => {
                if let Some(peer) = context.peers.get_mut(connection) {
                    peer.piece_offers.insert(height, pieces);
                    context.requests.polls.schedule_poll(Requester::Bodies);
                }
            }
            Control::Cancel { id } => self.serving.handle_cancel(connection, id, &mut context.actions),
            Control::Refuse { id, refusal } => {
                let peers = &mut context.peers;
                if let Some(pending) =
                    context.requests.take_refused(now.monotonic, peers, connection, id, refusal)
                {
                    self.handle_failure(&pending, refusal == Refusal::Unavailable);
                }
            }
        }
    }

    fn handle_announcement(&mut self, connection: ConnectionId, mut announcement: Announcement) {
        let context = &mut self.context;
        let Some(peer) = context.peers.get_mut(connection) else { return };
        let is_dropped = context.blame.is_dropped(context.now.monotonic, peer.info.key);
        if announcement.slice == ARCHIVE_SLICE && !is_dropped {
            announcement.archived_epochs = std::mem::take(&mut announcement.slice_epochs);
        } else if announcement.slice >= context.config.coding.slice_count || is_dropped {
            announcement.slice_epochs.clear();
        }
        if !peer.info.is_introduced {
            self.readiness.handle_announcement(
                context.now,
                &context.peering,
                &peer.info,
                announcement.clock_unix_ms,
            );
        }
        peer.piece_offers.remove_complete(&announcement.raw_heights);
        peer.announcement = announcement;
        record_holdings(context, connection);
        self.announcer.handle_announcement(context, connection);
        forks::check_tip(context, connection);
        context.requests.polls.schedule_all_polls();
        self.rebuild.update_holder(context, connection);
        self.manifests.join.handle_announcement(context);
    }

    fn handle_data(&mut self, connection: ConnectionId, id: RequestId, payload: Buffer) {
        let context = &mut self.context;
        context.peering.note_activity(context.now, connection);
        let (now, payload_bytes) = (context.get_time(), payload.len() as u64);
        let Some(pending) = context.requests.take_answered(
            now,
            &mut context.peers,
            connection,
            id,
            payload_bytes,
            &mut context.actions,
        ) else {
            return;
        };
        match (pending.requester, pending.request.clone()) {
            (_, Request::Headers { heights }) => {
                self.headers.handle_response(context, connection, heights, payload)
            }
            (Requester::Bodies, _) => self.bodies.handle_response(context, &pending, payload),
            (Requester::Certificates, _) => Certificates::handle_response(context, &pending, payload),
            (Requester::Reads, _) => self.reads.handle_response(&pending, Some(payload)),
            (Requester::Manifests | Requester::Statements, _) => {
                self.manifests.handle_response(context, &pending, payload)
            }
            (Requester::RepairLists, _) => {
                store_repair_list(context, &pending, &payload);
                self.rebuild.update_holder(context, connection);
            }
            (Requester::Audit, _) => {
                self.coverage.handle_response(context, &mut self.reads, &pending, payload)
            }
            (Requester::Drain, _) => {
                if let Some(drain) = &mut self.drain {
                    drain.handle_response(context, &pending, Some(payload));
                }
            }
            (Requester::Saving, _) => self.saver.handle_response(context, &pending, payload),
            _ => self.rebuild.handle_response(context, &pending, payload),
        }
    }

    fn handle_failure(&mut self, pending: &PendingRequest, is_unavailable: bool) {
        match pending.requester {
            Requester::ForkCheck => forks::handle_refusal(&mut self.context, pending.connection),
            Requester::Reads => self.reads.handle_response(pending, None),
            Requester::Rebuild => {
                self.rebuild.withdraw_offer(pending);
                self.rebuild.handle_failure(pending, is_unavailable)
            }
            Requester::Drain => self
                .drain
                .iter_mut()
                .for_each(|drain| drain.handle_response(&mut self.context, pending, None)),
            Requester::Audit => self.coverage.handle_failure(pending, is_unavailable),
            Requester::RepairLists if is_unavailable => store_repair_list(&mut self.context, pending, &[]),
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
        let context = &mut self.context;
        let timed_out_connections =
            context.requests.check_deadlines(context.now.monotonic, &mut context.peers, &mut context.actions);
        context.get_engine().hedge_late_requests();
        forks::check_all_tips(context);
        for connection in timed_out_connections {
            context.peering.drop_peer(context.now, connection, "a request timed out", &mut context.actions);
        }
        self.apply_peer_changes();
    }

    fn handle_outcome(&mut self, outcome: Outcome) {
        let context = &mut self.context;
        match outcome {
            Outcome::ChainChanged { tip, sealed } => {
                if let Some(tip) = tip {
                    self.readiness.observe_certified_timestamp(context.now, tip.timestamp_ms);
                }
                let first_height = context.local.get_next_height();
                context.local.set_tip(tip, sealed);
                if self.headers.is_checking_tips(context) {
                    self.certificates
                        .handle_fetched_headers(context, first_height..context.local.get_next_height());
                }
                // No announcement may have the new tip without this load.
                if self.certificates.is_catching_up(context) {
                    self.announcer.set_load(context, Load::Syncing);
                }
                forks::check_all_tips(context);
                self.announcer.refresh(context);
                self.are_needs_outdated = true;
            }
            Outcome::InventoryChanged(inventory) => {
                self.manifests.checker.handle_inventory(context, &mut self.reads, &inventory);
                self.announcer.set_tested_epochs(self.manifests.checker.list_tested_epochs());
                context.local.set_inventory(inventory);
                self.announcer.refresh(context);
                self.are_needs_outdated = true;
            }
            Outcome::OutputChecked(needs) => {
                self.streams.set_output_needs(needs);
                self.are_needs_outdated = true;
            }
            Outcome::Delivered { stream, next_height, result } => {
                self.streams.handle_delivered(context, stream, next_height, result);
                self.are_needs_outdated = true;
            }
            Outcome::HeadersAppended { source, result } => {
                // A peer with a longer branch may not have been told this tip, and needs it to halt too.
                if matches!(result, Err(JobError::Conflict(_))) && context.peers.get(source).is_some() {
                    self.announcer.send_announcement(context, source);
                }
                if self.headers.handle_appended(context, source, result) {
                    self.announcer.handle_new_header(context, source);
                }
            }
            Outcome::TipCompared { source, tip, is_different } => {
                forks::handle_comparison(context, source, tip, is_different)
            }
            Outcome::BodyLengthsLoaded { first_height, result } => {
                self.bodies.handle_lengths(context, first_height, result)
            }
            Outcome::BodiesStored { source, heights, result } => {
                self.bodies.handle_stored(context, source, &Request::Bodies { heights }, result.map(|()| 0))
            }
            Outcome::PieceStored { source, height, index, result } => {
                self.bodies.handle_stored(context, source, &Request::BodyPiece { height, index }, result)
            }
            Outcome::RepairDropletsStored { epoch, result } => {
                self.coverage.repairer.handle_stored(context, epoch, result)
            }
            Outcome::DecoderOpened { epoch, result } => self.rebuild.handle_opened(context, epoch, result),
            Outcome::Decoded { epoch, droplet, source, events } => {
                self.rebuild.handle_decoded(context, epoch, (source, droplet), &events);
            }
            Outcome::Solved { epoch, result } => self.rebuild.handle_solved(context, epoch, result),
            Outcome::LocalFault(error) => _ = context.record_local_error(error),
            Outcome::DecoderFailed(epoch, error) => {
                self.rebuild.handle_decoder_failure(context, epoch, error)
            }
            Outcome::DecoderClosed(epoch) => self.rebuild.handle_closed(epoch),
            Outcome::Read(outcome) => {
                self.coverage.handle_read_outcome(context, &outcome);
                self.manifests.checker.handle_read_outcome(context, &mut self.reads, &outcome);
                self.reads.handle_outcome(context, outcome);
            }
            Outcome::SliceStored { epoch, result } => self.slices.handle_stored(context, epoch, result),
            Outcome::Pruned { epoch, result } => self.pruner.handle_pruned(context, epoch, result),
            Outcome::DecodedBodiesStored { result, .. } => self.pruner.handle_result(context, result),
            Outcome::SymbolSizeLoaded { result, .. } => self.saver.handle_symbol_size(context, result),
            Outcome::SamplesChecked { result, .. } => self.saver.handle_checked(context, result),
            Outcome::Key(outcome) => self.manifests.handle_key_outcome(context, outcome),
            Outcome::Manifest(outcome) => {
                let choice = (context.slice, context.slice_draw_count);
                self.manifests.handle_outcome(context, &mut self.slices, outcome);
                if choice != (context.slice, context.slice_draw_count) {
                    self.announcer.refresh(context);
                }
            }
            Outcome::Certificate(outcome) => {
                // The report at the start must precede the first announcement.
                let is_first_report = context.local.certificates.total_weight == 0;
                self.certificates.handle_outcome(context, outcome);
                if is_first_report {
                    self.announcer.refresh_certificates(context);
                }
            }
            Outcome::Drain(outcome) => {
                if let Some(drain) = &mut self.drain {
                    drain.handle_outcome(context, outcome);
                }
            }
            Outcome::Served { connection, id, result } => {
                self.serving.handle_served(
                    context.get_time(),
                    (connection, id),
                    result,
                    &mut context.actions,
                );
            }
        }
    }
}
