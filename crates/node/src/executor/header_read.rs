//! Reads one certified header for a client.

use cistern_ledger::Header;
use tokio::sync::oneshot;

use super::Executor;
use crate::stream_request::{StreamError, StreamRequest};

impl Executor {
    pub(crate) fn read_header(&self, height: u64, reply: oneshot::Sender<Result<Header, StreamError>>) {
        self.context.spawn_task(&self.serve_worker, move |context| {
            let request =
                StreamRequest { from_height: height, until_height: Some(height), should_follow: false };
            _ = reply.send(request.get_heights(&context.store).and_then(|heights| {
                let headers = context.finish_job(context.store.read_headers(heights));
                headers.ok().and_then(|mut headers| headers.pop()).ok_or(StreamError::Unavailable { height })
            }));
        });
    }
}
