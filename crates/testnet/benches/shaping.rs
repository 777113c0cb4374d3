//! Measures the accuracy and the CPU time of the link shaper on loopback sockets.
//!
//! `cargo bench -p cistern-testnet --bench shaping`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cistern_node::internal::ByteStream;
use cistern_scenario::profile::NodeProfile;
use cistern_scenario::shared::SharedDirectory;
use cistern_testnet::shaping::Shaper;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const WARMUP: Duration = Duration::from_secs(2);
const MEASUREMENT: Duration = Duration::from_secs(4);

/// The sender's uplink and the receiver's downlink in Mbit/s, the receiver's RTT in ms, and the connections.
type Case = (Option<f64>, Option<f64>, f64, usize);

const CASES: [Case; 7] = [
    (Some(2.0), None, 0.0, 1),
    (Some(12.0), None, 100.0, 3),
    (Some(300.0), None, 0.0, 3),
    (None, Some(250.0), 0.0, 200),
    (Some(1000.0), Some(100.0), 20.0, 1),
    (None, Some(1000.0), 180.0, 1),
    (None, Some(10_000.0), 0.0, 16),
];

#[derive(Default)]
struct Counters {
    written_bytes: AtomicU64,
    read_bytes: AtomicU64,
}

fn main() {
    for case in CASES {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(run_case(case));
    }
}

async fn run_case(case @ (uplink_mbit, downlink_mbit, rtt_ms, connection_count): Case) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let profile = NodeProfile::new(address, SharedDirectory(Default::default()));
    let sender = Shaper::new(&NodeProfile { uplink_mbit, ..profile.clone() });
    let receiver = Shaper::new(&NodeProfile { downlink_mbit, rtt_ms, ..profile });
    let counters: Vec<Arc<Counters>> = (0..connection_count).map(|_| Arc::default()).collect();
    for counters in &counters {
        let socket = TcpStream::connect(address).await.unwrap();
        // As in a node.
        socket.set_nodelay(true).unwrap();
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(64 << 10).unwrap();
        let writer = sender.shape_socket(socket, address.ip()).unwrap();
        let reader = receiver.shape_socket(listener.accept().await.unwrap().0, address.ip()).unwrap();
        tokio::spawn(transfer_bytes(writer, reader, counters.clone()));
    }
    let list_read_bytes = || counters.iter().map(|counters| counters.read_bytes.load(Ordering::Relaxed));

    tokio::time::sleep(WARMUP).await;
    let (start, start_cpu_s, start_bytes) =
        (Instant::now(), get_cpu_s(), list_read_bytes().collect::<Vec<_>>());
    tokio::time::sleep(MEASUREMENT).await;
    let shares: Vec<u64> = list_read_bytes().zip(start_bytes).map(|(end, start)| end - start).collect();
    let (elapsed_s, total_bytes) = (start.elapsed().as_secs_f64(), shares.iter().sum::<u64>() as f64);
    let limit_mbit = uplink_mbit.into_iter().chain(downlink_mbit).fold(f64::INFINITY, f64::min);
    let written_bytes: u64 =
        counters.iter().map(|counters| counters.written_bytes.load(Ordering::Relaxed)).sum();
    println!(
        "{case:?}: {:.1}% of the rate, least/most share {:.2}, {} KiB in transit a connection, {:.1}% of a core",
        100.0 * total_bytes * 8e-6 / elapsed_s / limit_mbit,
        *shares.iter().min().unwrap() as f64 / *shares.iter().max().unwrap() as f64,
        (written_bytes - list_read_bytes().sum::<u64>()) / connection_count as u64 / 1024,
        100.0 * (get_cpu_s() - start_cpu_s) / elapsed_s,
    );
}

async fn transfer_bytes(
    mut writer: Box<dyn ByteStream>,
    mut reader: Box<dyn ByteStream>,
    counters: Arc<Counters>,
) {
    let (output, mut input) = (vec![0; 256 << 10], vec![0; 256 << 10]);
    loop {
        tokio::select! {
            result = writer.write(&output) => counters.written_bytes.fetch_add(result.unwrap() as u64, Ordering::Relaxed),
            result = reader.read(&mut input) => counters.read_bytes.fetch_add(result.unwrap() as u64, Ordering::Relaxed),
        };
    }
}

fn get_cpu_s() -> f64 {
    procfs::process::Process::myself().unwrap().schedstat().unwrap().sum_exec_runtime as f64 / 1e9
}
