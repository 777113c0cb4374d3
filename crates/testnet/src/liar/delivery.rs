//! Sends the messages of a [`Session`] with the timing that it chose.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cistern_node::internal::{ByteStream, MessageHook, MessageSender, WrappedConnection};
use cistern_protocol::Message;
use cistern_scenario::liar::{Delivery, Session, Timing};
use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// The time between two writes of a drip, which is how often the receiver's transport reports progress.
const DRIP_INTERVAL: Duration = Duration::from_millis(50);
/// An upper bound on the frame headers and TLS overhead that a short payload is sent with.
const FRAMING_BYTES: usize = 128;

/// A restriction on the writes to a [`PacedStream`].
#[derive(Clone, Copy, Debug, Default)]
enum Pace {
    #[default]
    Unlimited,
    Drip {
        step_bytes: usize,
    },
    /// Becomes a drip of single bytes after `remaining_bytes`.
    DripTail {
        remaining_bytes: usize,
    },
    Truncate {
        remaining_bytes: usize,
    },
}

/// Applies the behaviors of `session` to the connection that runs on `stream`.
pub fn wrap_session(session: Session, stream: Box<dyn ByteStream>) -> WrappedConnection {
    let pace = Arc::<Mutex<Pace>>::default();
    let stream = Box::new(PacedStream::new(stream, pace.clone()));
    let hook = SessionHook { session, pace, payload_lock: Arc::default() };
    WrappedConnection { stream, message_hook: Some(Box::new(hook)) }
}

struct SessionHook {
    session: Session,
    pace: Arc<Mutex<Pace>>,
    /// Held while a payload is written, so that each pace applies to the payload that it was chosen for.
    payload_lock: Arc<tokio::sync::Mutex<()>>,
}

impl SessionHook {
    fn send_delivery(
        &self,
        Delivery { messages, timing }: Delivery,
        sender: &MessageSender,
    ) -> BoxFuture<'static, ()> {
        let payload_bytes = messages.iter().find_map(|message| match message {
            Message::Data { payload, .. } => Some(payload.len()),
            Message::Control(_) => None,
        });
        let sender = sender.clone();
        let send_messages = move || join_all(messages.into_iter().map(|message| sender.send(message)));
        if payload_bytes.is_none() && timing == Timing::Immediate {
            // Queueing them now keeps control messages in the node's order.
            drop(send_messages());
            return Box::pin(async {});
        }
        let (pace, payload_lock) = (self.pace.clone(), self.payload_lock.clone());
        Box::pin(async move {
            if let Timing::Delay(delay) = timing {
                sleep(delay).await;
            }
            let _guard = payload_lock.lock().await;
            *pace.lock() = Pace::from_timing(timing, payload_bytes.unwrap_or(0));
            send_messages().await;
            *pace.lock() = Pace::Unlimited;
        })
    }
}

impl MessageHook for SessionHook {
    fn observe_inbound(&mut self, message: &Message, sender: &MessageSender) {
        for delivery in self.session.handle_inbound(message) {
            tokio::spawn(self.send_delivery(delivery, sender));
        }
    }

    fn intercept_outbound(&mut self, message: Message, sender: &MessageSender) -> BoxFuture<'static, ()> {
        let delivery = self.session.handle_outbound(message);
        self.send_delivery(delivery, sender)
    }
}

impl Pace {
    fn from_timing(timing: Timing, payload_bytes: usize) -> Self {
        match timing {
            Timing::Immediate | Timing::Delay(_) => Self::Unlimited,
            Timing::Drip(duration) => {
                let step_count = duration.div_duration_f64(DRIP_INTERVAL) as usize;
                Self::Drip { step_bytes: (payload_bytes + FRAMING_BYTES).div_ceil(step_count.max(1)) }
            }
            Timing::DripTail(tail_bytes) => {
                Self::DripTail { remaining_bytes: payload_bytes.saturating_sub(tail_bytes as usize) }
            }
            // The framing takes some of these bytes, so the payload's end is never sent.
            Timing::Truncate => Self::Truncate { remaining_bytes: payload_bytes },
        }
    }
}

/// A stream whose writes follow a [`Pace`].
struct PacedStream {
    stream: Box<dyn ByteStream>,
    pace: Arc<Mutex<Pace>>,
    next_step: Pin<Box<Sleep>>,
    /// The bytes that the current step of a drip still allows.
    step_remaining_bytes: usize,
}

impl PacedStream {
    fn new(stream: Box<dyn ByteStream>, pace: Arc<Mutex<Pace>>) -> Self {
        Self { stream, pace, next_step: Box::pin(sleep(Duration::ZERO)), step_remaining_bytes: 0 }
    }
}

impl AsyncWrite for PacedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { stream, pace, next_step, step_remaining_bytes } = self.get_mut();
        let pace = &mut *pace.lock();
        if matches!(pace, Pace::DripTail { remaining_bytes: 0 }) {
            *pace = Pace::Drip { step_bytes: 1 };
        }
        let allowed_bytes = match pace {
            Pace::Unlimited => return Pin::new(stream).poll_write(context, bytes),
            // No waker is needed: the connection ends through its reading side.
            Pace::Truncate { remaining_bytes: 0 } => return Poll::Pending,
            Pace::Truncate { remaining_bytes } | Pace::DripTail { remaining_bytes } => remaining_bytes,
            Pace::Drip { step_bytes } => {
                if *step_remaining_bytes == 0 {
                    ready!(next_step.as_mut().poll(context));
                    next_step.as_mut().reset(Instant::now() + DRIP_INTERVAL);
                    *step_remaining_bytes = *step_bytes;
                }
                step_remaining_bytes
            }
        };
        let written_bytes =
            ready!(Pin::new(stream).poll_write(context, &bytes[..bytes.len().min(*allowed_bytes)]))?;
        *allowed_bytes -= written_bytes;
        Poll::Ready(Ok(written_bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl AsyncRead for PacedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::timeout;

    use super::*;

    const PAYLOAD: [u8; 4096] = [0; 4096];

    fn open_paced_stream(timing: Timing) -> (PacedStream, tokio::io::DuplexStream) {
        let (stream, peer) = tokio::io::duplex(2 * PAYLOAD.len());
        (PacedStream::new(Box::new(stream), Arc::new(Pace::from_timing(timing, PAYLOAD.len()).into())), peer)
    }

    #[tokio::test(start_paused = true)]
    async fn drip_ends_just_before_its_duration() {
        let (mut stream, _peer) = open_paced_stream(Timing::Drip(Duration::from_secs(2)));
        let start = Instant::now();
        stream.write_all(&PAYLOAD).await.unwrap();
        assert!((1850..2000).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_tail_drips() {
        let (mut stream, _peer) = open_paced_stream(Timing::DripTail(40));
        let start = Instant::now();
        stream.write_all(&PAYLOAD).await.unwrap();
        assert!((1900..2100).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn truncated_payload_never_ends() {
        let (mut stream, mut peer) = open_paced_stream(Timing::Truncate);
        let framed_payload = [&[0; 26], &PAYLOAD[..]].concat();
        assert!(timeout(Duration::from_secs(3600), stream.write_all(&framed_payload)).await.is_err());
        assert_eq!(peer.read(&mut [0; 8192]).await.unwrap(), PAYLOAD.len());
    }
}
