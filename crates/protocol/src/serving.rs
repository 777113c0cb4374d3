//! Admission and scheduling of the requests of peers.
#![allow(unused)]
use crate::event::Actions;
use crate::ids::{ConnectionId, Now, RequestId};
use crate::message::{Refusal, Request};
use crate::peering::PeerInfo;
use cistern_code::Buffer;
use std::time::Duration;
pub(crate) struct ServeQueue;
impl ServeQueue {
    pub(crate) fn new() -> Self {
        Self
    }
    pub(crate) fn handle_request(
        &mut self,
        now: Now,
        connection: ConnectionId,
        peer: &PeerInfo,
        id: RequestId,
        request: Request,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn handle_cancel(&mut self, connection: ConnectionId, id: RequestId, actions: &mut Actions) {}
    pub(crate) fn handle_served(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: RequestId,
        result: Result<Buffer, Refusal>,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn handle_sent(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: RequestId,
        actions: &mut Actions,
    ) {
    }
    pub(crate) fn handle_left(&mut self, now: Now, connection: ConnectionId, actions: &mut Actions) {}
    pub(crate) fn poll(&mut self, now: Now, actions: &mut Actions) {}
    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}
