//! The workload of `cistern-node`'s transport benchmark on tokio-rustls, with one task per connection.
//!
//! It lost to the node's own record layer (journal/transport.md).
//!
//! `cargo run --release -p buffered-tls --example buffered-tls -- [READ_BUFFER_BYTES]`; the default of 1 leaves reads to rustls.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::thread;
use std::time::{Duration, Instant};

use cistern_code::{Buffer, BufferPool};
use cistern_node::internal::TlsEndpoint;
use rustix::time::{ClockId, clock_gettime};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector};

const SERVER_COUNT: usize = 3;
const CONNECTIONS_PER_SERVER: usize = 90;
const PAYLOAD_BYTES: usize = 257 << 10;
const WARMUP_BYTES: usize = 1_000_000_000;
const MEASURED_BYTES: usize = 5_000_000_000;
const RETAINED_BYTES: usize = 512 << 20;

fn main() -> io::Result<()> {
    let read_buffer_bytes =
        std::env::args().nth(1).map_or(Ok(1), |text| text.parse()).map_err(io::Error::other)?;
    let (mut addresses, mut servers) = (Vec::new(), Vec::new());
    for _ in 0..SERVER_COUNT {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        addresses.push(listener.local_addr()?);
        servers.push(thread::spawn(|| run_on_this_thread(run_server(listener))));
    }
    let (wall_time, cpu_time) = run_on_this_thread(run_client(&addresses, read_buffer_bytes))?;
    let server_cpu_time: io::Result<Duration> =
        servers.into_iter().map(|server| server.join().expect("a server panicked")).sum();

    let measured_gb = MEASURED_BYTES as f64 / 1e9;
    println!(
        "{:.2} GB/s, receive {:.3} CPU s/GB, serve {:.3} CPU s/GB",
        measured_gb / wall_time.as_secs_f64(),
        cpu_time.as_secs_f64() / measured_gb,
        server_cpu_time?.as_secs_f64() / (measured_gb + WARMUP_BYTES as f64 / 1e9),
    );
    Ok(())
}

fn run_on_this_thread<Output>(future: impl Future<Output = io::Result<Output>>) -> io::Result<Output> {
    tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(future)
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Serves its share of the connections until the client leaves, and returns the thread's CPU time.
async fn run_server(listener: std::net::TcpListener) -> io::Result<Duration> {
    let listener = TcpListener::from_std(listener)?;
    let acceptor = TlsAcceptor::from(TlsEndpoint::new(&[1; 32]).map_err(io::Error::other)?.server);
    let pool = BufferPool::new();
    let mut connections = JoinSet::new();
    for _ in 0..CONNECTIONS_PER_SERVER {
        connections.spawn(serve_payloads(listener.accept().await?.0, acceptor.clone(), pool.clone()));
    }
    connections.join_all().await;
    Ok(get_thread_cpu_time())
}

async fn serve_payloads(stream: TcpStream, acceptor: TlsAcceptor, pool: BufferPool) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut stream = acceptor.accept(stream).await?;
    loop {
        stream.read_u8().await?;
        stream.write_all(&pool.take(PAYLOAD_BYTES)).await?;
        stream.flush().await?;
    }
}

/// Keeps one request outstanding on each connection, and returns the wall and CPU time after the warmup.
async fn run_client(addresses: &[SocketAddr], read_buffer_bytes: usize) -> io::Result<(Duration, Duration)> {
    let connector = TlsConnector::from(TlsEndpoint::new(&[2; 32]).map_err(io::Error::other)?.client);
    let pool = BufferPool::new();
    let mut streams = Vec::new();
    for &address in addresses.iter().cycle().take(SERVER_COUNT * CONNECTIONS_PER_SERVER) {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream = BufReader::with_capacity(read_buffer_bytes, stream);
        streams.push(connector.connect(ServerName::from(address.ip()), stream).await?);
    }
    let (sender, mut payloads) = mpsc::channel(streams.len());
    for stream in streams {
        tokio::spawn(fetch_payloads(stream, pool.clone(), sender.clone()));
    }
    drop(sender);

    let mut retained = VecDeque::new();
    let mut start = (Instant::now(), get_thread_cpu_time());
    for received_bytes in (0..WARMUP_BYTES + MEASURED_BYTES).step_by(PAYLOAD_BYTES) {
        if received_bytes < WARMUP_BYTES {
            start = (Instant::now(), get_thread_cpu_time());
        }
        retained.push_front(payloads.recv().await.ok_or(io::ErrorKind::ConnectionAborted)?);
        retained.truncate(RETAINED_BYTES / PAYLOAD_BYTES);
    }
    Ok((start.0.elapsed(), get_thread_cpu_time() - start.1))
}

async fn fetch_payloads(
    mut stream: tokio_rustls::client::TlsStream<BufReader<TcpStream>>,
    pool: BufferPool,
    payloads: mpsc::Sender<Buffer>,
) -> io::Result<()> {
    loop {
        stream.write_u8(0).await?;
        stream.flush().await?;
        let mut payload = pool.take(PAYLOAD_BYTES);
        stream.read_exact(&mut payload).await?;
        payloads.send(payload).await.map_err(io::Error::other)?;
    }
}
