//! Reads one certified header for a client.

use cistern_ledger::Header;
use tokio::sync::oneshot;

use super::Executor;
use crate::stream_request::{StreamError, StreamRequest};

impl Executor {
    /// Like a delivery, it first makes the header durable.
    pub(crate) fn read_header(&self, height: u64, reply: oneshot::Sender<Result<Header, StreamError>>) {
        let store = &self.context.store;
        // The requests of peers must not wait for an `fsync`.
        let needs_sync = (store.get_durable_header_count()..store.get_next_height()).contains(&height);
        self.context.spawn_task(
            if needs_sync { &self.state_worker } else { &self.serve_worker },
            move |context| {
                let request =
                    StreamRequest { from_height: height, until_height: Some(height), should_follow: false };
                _ = reply.send(request.get_heights(&context.store).and_then(|heights| {
                    let result = context.store.read_headers(heights);
                    let headers = context.finish_job(
                        result.and_then(|headers| context.store.sync_header(height).map(|()| headers)),
                    );
                    headers
                        .ok()
                        .and_then(|mut headers| headers.pop())
                        .ok_or(StreamError::Unavailable { height })
                }));
            },
        );
    }
}
