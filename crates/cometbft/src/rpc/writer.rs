//! Sends the text of a response in pieces.

use std::time::Duration;

use axum::BoxError;
use axum::body::Body;
use bytes::Bytes;
use cistern_node::api::{Connection, run_with_client_timeout, spawn_body};
use tokio::sync::mpsc;

/// A multiple of 3, so that each piece of a transaction has its own base64.
pub(super) const PIECE_BYTES: usize = 24 << 10;
/// A response holds one of the node's reads, so it is aborted if its client takes nothing for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ResponseWriter {
    /// `None` if the whole text is collected.
    client: Option<(mpsc::Sender<Bytes>, Connection)>,
    pub(super) text: String,
}

impl ResponseWriter {
    /// Returns a body with the text that `write` leaves in its writer. It is sent meanwhile if `is_streamed`.
    pub(super) async fn create_body<Write>(
        connection: Connection,
        is_streamed: bool,
        write: impl FnOnce(Self) -> Write,
    ) -> Body
    where
        Write: Future<Output = Result<Self, BoxError>> + Send + 'static,
    {
        if !is_streamed {
            return write(Self::default()).await.expect("only a block or a sender can fail").text.into();
        }
        spawn_body(|sender| {
            let result = write(Self { client: Some((sender, connection)), text: String::new() });
            async { result.await?.send_text().await }
        })
    }

    /// Sends the text so far, if it fills a piece.
    pub(super) async fn send_full_piece(&mut self) -> Result<(), BoxError> {
        if self.text.len() >= PIECE_BYTES { self.send_text().await } else { Ok(()) }
    }

    async fn send_text(&mut self) -> Result<(), BoxError> {
        let Some((sender, connection)) = &self.client else { return Ok(()) };
        let result =
            run_with_client_timeout(SEND_TIMEOUT, sender.send(std::mem::take(&mut self.text).into())).await;
        connection.record_activity();
        Ok(result.ok_or_else(|| format!("the client has read nothing for {SEND_TIMEOUT:?}"))??)
    }
}
