//! One established connection.

use std::io;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cistern_code::BufferPool;
use cistern_protocol::peers::PeeringMessage;
use cistern_protocol::{ConnectionId, Control, Event, Message, RequestId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use super::hooks::{ByteStream, WrappedConnection};
use super::interceptor::Interceptor;
use super::reader::{Reader, get_socket};
use super::receive_buffer::ReceiveBuffer;
use super::tls::Session;
use super::writer::{Completion, Writer};
use super::{ConnectionError, SharedIo};

/// The least time between two `Event::DataProgress`, or two `Event::SendProgress`, of a connection.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

/// How long a closing connection waits for the peer to take its last records and close too.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// What a closing connection reads under a download limit. It covers the peer's close_notify.
const MAX_LIMITED_DISCARD_BYTES: usize = 128;

/// A turn that reads less does not pay for the handover to another thread.
const MIN_BULK_BYTES: u64 = 64 << 10;

/// What the protocol asks of a connection.
pub(super) enum Call {
    Send(Message),
    /// With the largest payload.
    ExpectResponse(RequestId, u64),
    /// With the reserved bytes.
    AddReservation(RequestId, u64),
    Disconnect,
}

pub(super) struct Connection {
    pub(super) id: ConnectionId,
    stream: Box<dyn ByteStream>,
    reader: Reader,
    receive_buffer: ReceiveBuffer,
    writer: Writer,
    interceptor: Option<Interceptor>,
    /// Gives the connection a turn.
    waker: Waker,
    next_progress_time: Instant,
    /// The request of the last `Event::DataStarted`.
    started_id: Option<RequestId>,
    next_send_progress_time: Instant,
}

impl Connection {
    pub(super) fn new(
        id: ConnectionId,
        wrapped: WrappedConnection,
        session: Session,
        pool: BufferPool,
        receive_buffer: ReceiveBuffer,
        waker: Waker,
    ) -> Self {
        waker.wake_by_ref();
        Self {
            id,
            stream: wrapped.stream,
            reader: Reader::new(session.receive_key, session.received_bytes, pool),
            receive_buffer,
            writer: Writer::new(session.send_key),
            interceptor: wrapped.message_hook.map(|hook| Interceptor::new(hook, session.peer)),
            waker,
            next_progress_time: Instant::now(),
            started_id: None,
            next_send_progress_time: Instant::now(),
        }
    }

    pub(super) fn expect_response(&mut self, id: RequestId, max_payload_bytes: u64) {
        self.reader.decoder.expect_response(id, max_payload_bytes);
    }

    pub(super) fn add_reservation(&mut self, id: RequestId, byte_count: u64) {
        self.receive_buffer.reservations.push((id, byte_count));
    }

    /// Returns whether the next turn probably reads a large payload from a plain socket.
    pub(super) fn has_bulk_input(&self) -> bool {
        let (decoder, context) = (&self.reader.decoder, &mut Context::from_waker(&self.waker));
        decoder.count_outstanding_bytes().max(decoder.get_missing_payload_bytes() as u64) >= MIN_BULK_BYTES
            && !self.reader.is_paused()
            && get_socket(&*self.stream).is_some_and(|socket| socket.poll_read_ready(context).is_ready())
    }

    pub(super) fn schedule_turn(&self) {
        self.waker.wake_by_ref();
    }

    pub(super) fn count_control_bytes(&self) -> u64 {
        self.writer.count_control_bytes() as u64
    }

    pub(super) fn queue_message(&mut self, message: Message) -> Result<(), ConnectionError> {
        self.receive_buffer.expects_records |=
            matches!(message, Message::Control(Control::Peering(PeeringMessage::Query { .. })));
        if let Some(interceptor) = &mut self.interceptor {
            interceptor.intercept_outbound(message);
            return Ok(());
        }
        let completion =
            if let Message::Data { id, .. } = message { Some(Completion::DataSent(id)) } else { None };
        self.writer.queue_message(message, completion)
    }

    /// Reads once and writes once, and returns the bytes transferred. The connection gets another turn when
    /// it can make progress.
    pub(super) fn run_turn(
        &mut self,
        shared: &mut SharedIo,
        events: &mut Vec<Event>,
    ) -> Result<usize, ConnectionError> {
        // Reading comes first: a peer's last messages, which say why it closed, outlive a write error.
        Ok(self.read_once(shared, events)? + self.write_once(shared, events)?)
    }

    /// Writes once, ahead of the connection's turn. An error recurs in that turn.
    pub(super) fn flush_queue(
        &mut self,
        shared: &mut SharedIo,
        events: &mut Vec<Event>,
    ) -> Result<(), ConnectionError> {
        match self.write_once(shared, events) {
            Err(ConnectionError::Io(_)) => self.waker.wake_by_ref(),
            result => _ = result?,
        }
        Ok(())
    }

    /// Returns a future that sends the queued control frames and closes the stream.
    pub(super) fn close(
        mut self,
        shared: &mut SharedIo,
    ) -> Result<impl Future<Output = ()> + use<>, ConnectionError> {
        if let Some(interceptor) = &mut self.interceptor {
            let context = &mut Context::from_waker(Waker::noop());
            interceptor.run_hook(context, &mut self.writer, &mut self.reader.decoder, drop)?;
        }
        let final_records = self.writer.seal_final_records(shared)?;
        let (mut stream, receive_buffer) = (self.stream, self.receive_buffer);
        let counters = shared.counters.clone();
        let max_discarded_bytes = shared.download_limit.reserve_bytes(MAX_LIMITED_DISCARD_BYTES);
        let linger = async move {
            let _receive_buffer = receive_buffer;
            stream.write_all(&final_records).await?;
            stream.shutdown().await?;
            // Closing a socket with unread bytes resets it, which discards the records not delivered yet.
            let (mut discarded, mut stream) = ([0; 4096], stream.take(max_discarded_bytes));
            while let read_bytes @ 1.. = stream.read(&mut discarded).await? {
                counters.add_downloaded(read_bytes);
            }
            if stream.limit() == 0 {
                // The end of the input is out of reach, so the last records get all of `LINGER_TIMEOUT`.
                std::future::pending::<()>().await;
            }
            io::Result::Ok(())
        };
        // The connection has ended for the protocol, so no one needs the result.
        Ok(async move { _ = timeout(LINGER_TIMEOUT, linger).await })
    }

    fn read_once(
        &mut self,
        shared: &mut SharedIo,
        events: &mut Vec<Event>,
    ) -> Result<usize, ConnectionError> {
        let context = &mut Context::from_waker(&self.waker);
        let handle_message = |message| {
            self.receive_buffer.expects_records &=
                !matches!(message, Message::Control(Control::Peering(PeeringMessage::Records { .. })));
            if self.interceptor.as_mut().is_none_or(|interceptor| interceptor.observe_inbound(&message)) {
                events.push(Event::Received { connection: self.id, message });
            }
        };
        let Poll::Ready(read_bytes) =
            self.reader.poll_read(context, &mut *self.stream, shared, handle_message)?
        else {
            return Ok(0);
        };
        self.waker.wake_by_ref();
        if let Some((id, received_bytes)) = self.reader.decoder.get_progress()
            && self.interceptor.as_ref().is_none_or(|interceptor| !interceptor.is_own_request(id))
        {
            if self.started_id.replace(id) != Some(id) {
                let payload_bytes = received_bytes + self.reader.decoder.get_missing_payload_bytes() as u64;
                events.push(Event::DataStarted { connection: self.id, id, payload_bytes });
            }
            let now = Instant::now();
            if now >= self.next_progress_time {
                self.next_progress_time = now + PROGRESS_INTERVAL;
                events.push(Event::DataProgress { connection: self.id, id, received_bytes });
            }
        }
        Ok(read_bytes)
    }

    fn write_once(
        &mut self,
        shared: &mut SharedIo,
        events: &mut Vec<Event>,
    ) -> Result<usize, ConnectionError> {
        let context = &mut Context::from_waker(&self.waker);
        let mut handle_completion = |completion| {
            if let Completion::DataSent(id) = completion {
                events.push(Event::DataSent { connection: self.id, id });
            }
        };
        if let Some(interceptor) = &mut self.interceptor {
            interceptor.run_hook(
                context,
                &mut self.writer,
                &mut self.reader.decoder,
                &mut handle_completion,
            )?;
        }
        match get_socket(&*self.stream) {
            Some(socket) => {
                self.receive_buffer.resize_buffer(socket, &shared.receive_budget, &self.reader.decoder)?
            }
            None => self.receive_buffer.reservations.clear(),
        }
        match self.writer.poll_write(context, &mut *self.stream, shared, handle_completion)? {
            Poll::Ready(written_bytes @ 1..) => {
                self.waker.wake_by_ref();
                if let Some((id, sent_bytes)) = self.writer.get_progress()
                    && let now = Instant::now()
                    && now >= self.next_send_progress_time
                {
                    self.next_send_progress_time = now + PROGRESS_INTERVAL;
                    events.push(Event::SendProgress { connection: self.id, id, sent_bytes });
                }
                Ok(written_bytes)
            }
            _ => Ok(0),
        }
    }
}
