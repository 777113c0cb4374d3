//! Measures the CPU time of receiving and of serving droplets over loopback connections.
//!
//! `cargo bench -p cistern-node --bench transport -- [CONNECTION_COUNT] [PAYLOAD_BYTES] [SERVER_COUNT] [SEGMENT_BYTES]`
//!
//! With `SEGMENT_BYTES`, servers write no more at a time, so that payloads arrive in pieces as from a network.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, Instant};

use cistern_code::BufferPool;
use cistern_node::internal::{
    ConnectionHook, RemoteEndpoint, SocketLimits, Transport, TransportConfig, WrappedConnection,
};
use cistern_protocol::memory::SocketBufferLimits;
use cistern_protocol::{Control, Event, Message, Request, RequestId};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::task::{coop, yield_now};

const WARMUP_BYTES: usize = 1_000_000_000;
const MEASURED_BYTES: usize = 5_000_000_000;

/// The client keeps this much, as a decoder does, so that payloads arrive in memory that is not cached.
const RETAINED_BYTES: usize = 512 << 20;

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let connection_count = arguments.next().unwrap_or(270);
    let payload_bytes = arguments.next().unwrap_or(257 << 10);
    let server_count = arguments.next().unwrap_or(3).min(connection_count);
    let hook =
        arguments.next().map(|segment_bytes| Arc::new(Segmenter(segment_bytes)) as Arc<dyn ConnectionHook>);

    let (address_sender, addresses) = mpsc::channel();
    let servers: Vec<_> = (0..server_count)
        .map(|_| (address_sender.clone(), hook.clone()))
        .map(|(sender, hook)| {
            thread::spawn(move || run_on_this_thread(run_server(payload_bytes, hook, sender)))
        })
        .collect();
    let addresses: Vec<_> = addresses.iter().take(server_count).collect();
    let dialed = addresses.into_iter().cycle().take(connection_count);
    let (wall_time, cpu_time) = run_on_this_thread(run_client(dialed, payload_bytes));
    let server_cpu_time: Duration = servers.into_iter().map(|server| server.join().unwrap()).sum();

    let measured_gb = MEASURED_BYTES as f64 / 1e9;
    println!(
        "{:.2} GB/s, receive {:.3} CPU s/GB, serve {:.3} CPU s/GB",
        measured_gb / wall_time.as_secs_f64(),
        cpu_time.as_secs_f64() / measured_gb,
        server_cpu_time.as_secs_f64() / (measured_gb + WARMUP_BYTES as f64 / 1e9),
    );
}

fn run_on_this_thread<Output: Send + 'static>(
    future: impl Future<Output = Output> + Send + 'static,
) -> Output {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(runtime.spawn(coop::unconstrained(future))).unwrap()
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn bind_transport(pool: BufferPool, connection_hook: Option<Arc<dyn ConnectionHook>>) -> Transport {
    let config = TransportConfig {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        secret_key: rand::random(),
        socket_limits: SocketLimits::acquire(),
        buffer_limits: SocketBufferLimits {
            headroom_bytes: 256 << 20,
            ..SocketBufferLimits::new(1 << 30, 2000)
        },
        upload_limit: None,
        download_limit: None,
        connection_hook,
    };
    let mut transport = Transport::bind(&config, pool).unwrap();
    // Only the time of the polling thread is measured.
    transport.set_io_threads(0, 0);
    transport
}

async fn receive_events(transport: &mut Transport) -> Vec<Event> {
    yield_now().await;
    poll_fn(|context| transport.poll_events(context)).await
}

/// Answers every request until the client leaves, and returns the thread's CPU time.
async fn run_server(
    payload_bytes: usize,
    hook: Option<Arc<dyn ConnectionHook>>,
    address_sender: mpsc::Sender<SocketAddr>,
) -> Duration {
    let pool = BufferPool::new();
    let mut transport = bind_transport(pool.clone(), hook);
    address_sender.send(transport.get_listen_address()).unwrap();
    loop {
        for event in receive_events(&mut transport).await {
            match event {
                Event::Received { connection, message: Message::Control(Control::Request { id, .. }) } => {
                    let mut payload = pool.take(payload_bytes);
                    payload[payload_bytes - 1] = id.0 as u8;
                    transport.send_message(connection, Message::Data { id, payload });
                }
                Event::Disconnected(_) => return get_thread_cpu_time(),
                _ => {}
            }
        }
    }
}

/// Keeps one request outstanding on each connection, and returns the wall and CPU time after the warmup.
async fn run_client(
    addresses: impl Iterator<Item = SocketAddr>,
    payload_bytes: usize,
) -> (Duration, Duration) {
    let mut transport = bind_transport(BufferPool::new(), None);
    addresses.for_each(|address| transport.dial(address));
    let mut retained = VecDeque::new();
    let (mut request_count, mut received_bytes) = (0, 0);
    let mut start = (Instant::now(), get_thread_cpu_time());
    while received_bytes < WARMUP_BYTES + MEASURED_BYTES {
        if received_bytes < WARMUP_BYTES {
            start = (Instant::now(), get_thread_cpu_time());
        }
        for event in receive_events(&mut transport).await {
            let connection = match event {
                Event::Connected { connection, .. } => connection,
                Event::Received { connection, message: Message::Data { id, payload } } => {
                    assert_eq!(payload[payload_bytes - 1], id.0 as u8);
                    received_bytes += payload.len();
                    retained.push_front(payload);
                    retained.truncate(RETAINED_BYTES / payload_bytes);
                    connection
                }
                Event::DataStarted { .. } | Event::DataProgress { .. } => continue,
                event => panic!("unexpected {event:?}"),
            };
            request_count += 1;
            let request = Request::Bodies { heights: 0..1 };
            transport.send_request(connection, RequestId(request_count), request, payload_bytes as u64);
            transport.add_reservation(connection, RequestId(request_count), payload_bytes as u64);
        }
    }
    (start.0.elapsed(), get_thread_cpu_time() - start.1)
}

/// Limits each write to this many bytes.
struct Segmenter(usize);

impl ConnectionHook for Segmenter {
    fn wrap_connection(&self, stream: TcpStream, _remote: RemoteEndpoint) -> io::Result<WrappedConnection> {
        let (reader, writer) = stream.into_split();
        let stream = tokio::io::join(reader, SegmentWriter { writer, segment_bytes: self.0 });
        Ok(WrappedConnection { stream: Box::new(stream), message_hook: None })
    }
}

struct SegmentWriter {
    writer: OwnedWriteHalf,
    segment_bytes: usize,
}

impl AsyncWrite for SegmentWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let segment = &bytes[..bytes.len().min(self.segment_bytes)];
        Pin::new(&mut self.writer).poll_write(context, segment)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
