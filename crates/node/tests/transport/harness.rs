//! Transports and raw peers for the tests.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use cistern_code::{Buffer, BufferPool};
use cistern_node::internal::{SocketLimits, TlsEndpoint, Transport, TransportConfig};
use cistern_protocol::memory::SocketBufferLimits;
use cistern_protocol::{ConnectionId, Control, Event, Message, Request, RequestId, wire};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Ends a test that hangs. No test depends on it otherwise.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub const REQUEST: Request = Request::Bodies { heights: 0..1 };

/// The first connection of every transport.
pub const CONNECTION: ConnectionId = ConnectionId(0);

pub fn create_config(key_byte: u8) -> TransportConfig {
    TransportConfig {
        listen: (Ipv4Addr::new(127, 0, 0, key_byte), 0).into(),
        secret_key: [key_byte; 32],
        socket_limits: SocketLimits::from_descriptor_limit(1024),
        buffer_limits: SocketBufferLimits::new(40 << 20, 2000),
        upload_limit: None,
        download_limit: None,
        connection_hook: None,
    }
}

/// Returns bytes that differ by offset and include zeros, which TLS also uses as padding.
pub fn create_payload(byte_count: usize) -> Buffer {
    (0..byte_count).map(|offset| (offset % 251) as u8).collect::<Vec<_>>().into()
}

pub fn create_data(id: u64, byte_count: usize) -> Message {
    Message::Data { id: RequestId(id), payload: create_payload(byte_count) }
}

pub fn create_cancel(id: u64) -> Message {
    Message::Control(Control::Cancel { id: RequestId(id) })
}

pub fn encode_cancel(id: u64) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode_control(&Control::Cancel { id: RequestId(id) }, &mut frame).unwrap();
    frame
}

/// A transport with the events that a test has not taken yet.
pub struct Endpoint {
    pub transport: Transport,
    pub events: VecDeque<Event>,
}

impl Endpoint {
    pub fn bind(config: &TransportConfig) -> Self {
        Self { transport: Transport::bind(config, BufferPool::new()).unwrap(), events: VecDeque::new() }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.transport.get_listen_address()
    }

    /// Returns the next event other than `DataStarted`, `DataProgress` and `SendProgress`.
    pub async fn receive_event(&mut self) -> Event {
        run_with_timeout(async {
            loop {
                match self.events.pop_front() {
                    Some(
                        Event::DataStarted { .. } | Event::DataProgress { .. } | Event::SendProgress { .. },
                    ) => {}
                    Some(event) => return event,
                    None => self.run_batch().await,
                }
            }
        })
        .await
    }

    pub async fn receive_message(&mut self) -> Message {
        match self.receive_event().await {
            Event::Received { message, .. } => message,
            event => panic!("expected a message, got {event:?}"),
        }
    }

    pub async fn expect_disconnection(&mut self) {
        let event = self.receive_event().await;
        assert!(matches!(event, Event::Disconnected(_)), "{event:?}");
    }

    /// Keeps this transport working until `future` completes.
    pub async fn run_during<Output>(&mut self, future: impl Future<Output = Output>) -> Output {
        let run_batches = async {
            loop {
                self.run_batch().await;
            }
        };
        tokio::select! {
            output = run_with_timeout(future) => output,
            () = run_batches => unreachable!(),
        }
    }

    pub async fn run_batch(&mut self) {
        yield_now().await;
        self.events.extend(poll_fn(|context| self.transport.poll_events(context)).await);
    }

    /// Does the I/O that is possible without waiting.
    pub async fn run_ready_batch(&mut self) {
        yield_now().await;
        if let Poll::Ready(events) = poll_fn(|context| Poll::Ready(self.transport.poll_events(context))).await
        {
            self.events.extend(events);
        }
    }

    /// Connects a peer that runs rustls's own record layer, and takes the `Connected` event.
    pub async fn connect_raw_peer(&mut self) -> TlsStream<TcpStream> {
        let stream =
            self.run_during(connect_tls(self.get_address(), TlsEndpoint::new(&[9; 32]).unwrap().client));
        let stream = stream.await.unwrap();
        assert!(matches!(self.receive_event().await, Event::Connected { .. }));
        stream
    }
}

pub async fn connect_tls(
    address: SocketAddr,
    config: Arc<rustls::ClientConfig>,
) -> std::io::Result<TlsStream<TcpStream>> {
    TlsConnector::from(config)
        .connect(ServerName::from(address.ip()), TcpStream::connect(address).await?)
        .await
}

/// Returns a client and a server that are connected, with their `Connected` events taken.
pub async fn connect_pair(client: &TransportConfig, server: &TransportConfig) -> (Endpoint, Endpoint) {
    let (mut client, mut server) = (Endpoint::bind(client), Endpoint::bind(server));
    client.transport.dial(server.get_address());
    let events = tokio::join!(client.receive_event(), server.receive_event());
    assert!(matches!(events, (Event::Connected { .. }, Event::Connected { .. })), "{events:?}");
    (client, server)
}

/// Sends a request from `client` and takes it from `server`.
pub async fn deliver_request(
    client: &mut Endpoint,
    server: &mut Endpoint,
    id: u64,
    max_payload_bytes: usize,
) {
    client.transport.send_request(CONNECTION, RequestId(id), REQUEST, max_payload_bytes as u64);
    let message = client.run_during(server.receive_message()).await;
    assert!(matches!(message, Message::Control(Control::Request { id: received, .. }) if received.0 == id));
}

pub fn assert_data(message: &Message, expected_id: u64, expected_bytes: usize) {
    let Message::Data { id, payload } = message else { panic!("expected data, got {message:?}") };
    assert_eq!(id.0, expected_id);
    assert!(
        payload[..] == create_payload(expected_bytes)[..],
        "the payload of {expected_bytes} bytes differs"
    );
}

async fn run_with_timeout<Output>(future: impl Future<Output = Output>) -> Output {
    timeout(TEST_TIMEOUT, future).await.expect("the test hangs")
}
