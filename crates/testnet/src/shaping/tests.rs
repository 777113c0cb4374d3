//! These run on tokio's virtual clock, so their times do not depend on the machine.

use std::collections::BTreeSet;

use cistern_scenario::shared::SharedDirectory;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const LOCAL_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 1, 0, 1));
const REMOTE_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 2, 0, 1));
const SOCKET_BUFFER_BYTES: usize = 64 << 10;
const SECOND: Duration = Duration::from_secs(1);
/// The whole rate, with room for the rounding of a division.
const MAX_FRACTION: f64 = 1.0 + 1e-9;

/// The time and size of each read.
type ReadLog = Arc<Mutex<Vec<(Instant, usize)>>>;

fn create_profile() -> NodeProfile {
    NodeProfile::new((LOCAL_IP, 1).into(), SharedDirectory(Default::default()))
}

fn create_faulty_shaper() -> (Arc<Shaper>, SharedDirectory, TempDir) {
    let directory = TempDir::new().unwrap();
    let shared_directory = SharedDirectory(directory.path().to_owned());
    shared_directory.write(&LinkFaults::default()).unwrap();
    let profile = NodeProfile { has_link_faults: true, shared_directory, ..create_profile() };
    (Shaper::new(&profile), profile.shared_directory, directory)
}

/// Returns the node's end and the peer's end of a new connection.
fn open_connection(shaper: &Arc<Shaper>, remote_ip: IpAddr) -> (Box<dyn ByteStream>, DuplexStream) {
    let (socket, peer) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
    let (reader, writer) = tokio::io::split(socket);
    (shaper.shape_stream(reader, writer, remote_ip), peer)
}

/// Writes without end to `writer`, and logs what `reader` gets.
fn start_transfer(mut writer: impl ByteStream, mut reader: impl ByteStream) -> ReadLog {
    tokio::spawn(async move { while writer.write_all(&[0; 1 << 16]).await.is_ok() {} });
    let log = ReadLog::default();
    let task_log = log.clone();
    tokio::spawn(async move {
        let mut buffer = vec![0; MIN_WRITE_BYTES];
        while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
            task_log.lock().push((Instant::now(), byte_count));
        }
    });
    log
}

/// Returns the bytes per second from the first read after `start` to the first one at least `duration` later.
/// Bytes arrive a turn at a time, so an interval that ends between reads would count a turn too few or too many.
fn measure_rate(logs: &[ReadLog], start: Instant, duration: Duration) -> f64 {
    let reads: Vec<(Instant, usize)> = logs.iter().flat_map(|log| log.lock().clone()).collect();
    let find_read =
        |from: Instant| reads.iter().map(|read| read.0).filter(|time| *time >= from).min().unwrap();
    let first = find_read(start);
    let last = find_read(first + duration);
    let byte_count: usize =
        reads.iter().filter(|read| first < read.0 && read.0 <= last).map(|read| read.1).sum();
    byte_count as f64 / (last - first).as_secs_f64()
}

/// Returns how many bytes `writer` accepts before it blocks for a second.
async fn write_until_blocked(writer: &mut impl ByteStream) -> usize {
    let mut written_bytes = 0;
    while let Ok(result) = timeout(SECOND, writer.write(&[0; 4096])).await {
        written_bytes += result.unwrap();
    }
    written_bytes
}

#[tokio::test(start_paused = true)]
async fn saturated_link_carries_its_rate_in_equal_shares() {
    for (mbit, connection_count, is_uplink) in
        [(0.5, 1, true), (12.0, 1, true), (12.0, 5, true), (100.0, 1, false), (250.0, 30, false)]
    {
        let (uplink_mbit, downlink_mbit) = (is_uplink.then_some(mbit), (!is_uplink).then_some(mbit));
        let shaper = Shaper::new(&NodeProfile { uplink_mbit, downlink_mbit, ..create_profile() });
        let start = Instant::now();
        let logs: Vec<_> = (0..connection_count)
            .map(|_| open_connection(&shaper, REMOTE_IP))
            .map(
                |(node, peer)| {
                    if is_uplink { start_transfer(node, peer) } else { start_transfer(peer, node) }
                },
            )
            .collect();
        sleep(5 * SECOND).await;

        let rate = mbit * BYTES_PER_S_PER_MBIT;
        for offset_ms in (0..3000).step_by(37) {
            let fraction = measure_rate(&logs, start + Duration::from_millis(offset_ms), SECOND) / rate;
            assert!(
                (0.99..=MAX_FRACTION).contains(&fraction),
                "{fraction} of {mbit} Mbit/s from {offset_ms} ms"
            );
        }
        for log in logs.chunks(1) {
            let share = measure_rate(log, start + SECOND, 3 * SECOND) * f64::from(connection_count) / rate;
            assert!((0.97..1.03).contains(&share), "a connection got {share} of its share of {mbit} Mbit/s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_link_allows_no_burst() {
    let shaper = Shaper::new(&NodeProfile { uplink_mbit: Some(8.0), ..create_profile() });
    let (mut node, mut peer) = open_connection(&shaper, REMOTE_IP);
    for _ in 0..2 {
        sleep(5 * SECOND).await;
        let start = Instant::now();
        node.write_all(&[0; 50_000]).await.unwrap();
        peer.read_exact(&mut [0; 50_000]).await.unwrap();
        assert!((50..=51).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn small_message_passes_between_turns() {
    let shaper = Shaper::new(&NodeProfile { uplink_mbit: Some(8.0), ..create_profile() });
    let (busy_node, busy_peer) = open_connection(&shaper, REMOTE_IP);
    start_transfer(busy_node, busy_peer);
    let (mut node, mut peer) = open_connection(&shaper, REMOTE_IP);
    sleep(Duration::from_millis(10)).await;
    let start = Instant::now();
    node.write_all(&[0; 100]).await.unwrap();
    peer.read_exact(&mut [0; 100]).await.unwrap();
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn small_messages_do_not_exceed_the_rate() {
    let shaper = Shaper::new(&NodeProfile { uplink_mbit: Some(8.0), ..create_profile() });
    let (mut node, mut peer) = open_connection(&shaper, REMOTE_IP);
    let start = Instant::now();
    for _ in 0..5000 {
        node.write_all(&[0; 100]).await.unwrap();
        peer.read_exact(&mut [0; 100]).await.unwrap();
    }
    assert!((499..=501).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn round_trip_takes_rtt_and_first_one_includes_tcp_handshake() {
    let (mut node, mut peer) =
        open_connection(&Shaper::new(&NodeProfile { rtt_ms: 80.0, ..create_profile() }), REMOTE_IP);
    for expected_ms in [160, 80, 80] {
        let start = Instant::now();
        peer.write_u8(1).await.unwrap();
        let byte = node.read_u8().await.unwrap();
        node.write_u8(byte).await.unwrap();
        assert_eq!((peer.read_u8().await.unwrap(), start.elapsed().as_millis()), (1, expected_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn rtt_does_not_limit_throughput() {
    let shaper = Shaper::new(&NodeProfile { rtt_ms: 200.0, downlink_mbit: Some(400.0), ..create_profile() });
    let (node, peer) = open_connection(&shaper, REMOTE_IP);
    let (start, log) = (Instant::now(), start_transfer(peer, node));
    sleep(5 * SECOND).await;
    let fraction = measure_rate(&[log], start + 2 * SECOND, 2 * SECOND) / (400.0 * BYTES_PER_S_PER_MBIT);
    assert!(fraction >= 0.99, "{fraction}");
}

#[tokio::test(start_paused = true)]
async fn blocked_connection_buffers_little_and_leaves_link_to_others() {
    let shaper = Shaper::new(&NodeProfile { uplink_mbit: Some(8.0), rtt_ms: 50.0, ..create_profile() });
    let (mut blocked_node, mut blocked_peer) = open_connection(&shaper, REMOTE_IP);
    assert!(write_until_blocked(&mut blocked_node).await <= SOCKET_BUFFER_BYTES + 2 * MIN_WRITE_BYTES);
    assert!(write_until_blocked(&mut blocked_peer).await < 1 << 20);

    let (node, peer) = open_connection(&shaper, REMOTE_IP);
    let (start, log) = (Instant::now(), start_transfer(node, peer));
    sleep(3 * SECOND).await;
    assert!(measure_rate(&[log], start, 2 * SECOND) >= 0.99e6);
}

#[tokio::test(start_paused = true)]
async fn throttle_applies_to_both_directions_until_undone() {
    let (shaper, shared_directory, _directory) = create_faulty_shaper();
    let throttle = |mbit| LinkFaults { throttles_mbit: [(LOCAL_IP, mbit)].into(), ..Default::default() };
    shared_directory.write(&throttle(8.0)).unwrap();
    let (sending, receiving) = (open_connection(&shaper, REMOTE_IP), open_connection(&shaper, REMOTE_IP));
    let logs = [start_transfer(sending.0, sending.1), start_transfer(receiving.1, receiving.0)];
    for mbit in [8.0, 0.8, 16.0] {
        shared_directory.write(&throttle(mbit)).unwrap();
        let start = Instant::now() + 2 * SECOND;
        sleep(4 * SECOND).await;
        for log in logs.chunks(1) {
            let fraction = measure_rate(log, start, SECOND) / (mbit * BYTES_PER_S_PER_MBIT);
            assert!((0.99..=MAX_FRACTION).contains(&fraction), "{fraction} of {mbit} Mbit/s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partition_hides_bytes_and_close_until_it_heals() {
    let (shaper, shared_directory, _directory) = create_faulty_shaper();
    let neighbor_ip = "127.3.0.1".parse().unwrap();
    let partitions = vec![BTreeSet::from([LOCAL_IP, neighbor_ip])];
    shared_directory.write(&LinkFaults { partitions, ..Default::default() }).unwrap();

    let (mut node, mut neighbor) = open_connection(&shaper, neighbor_ip);
    node.write_u8(1).await.unwrap();
    assert_eq!(neighbor.read_u8().await.unwrap(), 1);

    let (mut node, mut peer) = open_connection(&shaper, REMOTE_IP);
    let (closing_node, mut closed_peer) = open_connection(&shaper, REMOTE_IP);
    drop(closing_node);
    node.write_u8(2).await.unwrap();
    peer.write_u8(3).await.unwrap();
    assert!(timeout(5 * SECOND, node.read_u8()).await.is_err());
    assert!(timeout(5 * SECOND, peer.read_u8()).await.is_err());
    assert!(timeout(5 * SECOND, closed_peer.read_u8()).await.is_err());

    shared_directory.write(&LinkFaults::default()).unwrap();
    assert_eq!((peer.read_u8().await.unwrap(), node.read_u8().await.unwrap()), (2, 3));
    assert_eq!(closed_peer.read_u8().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn bytes_written_before_drop_cross_two_shaped_sockets_intact() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let server = listener.accept().await.unwrap().0;
    let profile =
        NodeProfile { uplink_mbit: Some(400.0), downlink_mbit: Some(200.0), rtt_ms: 5.0, ..create_profile() };
    let [mut sender, mut receiver] =
        [client, server].map(|socket| Shaper::new(&profile).shape_socket(socket, REMOTE_IP).unwrap());
    let expected: Vec<u8> = (0..3_000_000_u32).map(|index| (index % 251) as u8).collect();
    let mut received = Vec::new();
    let send = async {
        sender.write_all(&expected).await.unwrap();
        drop(sender);
    };
    tokio::join!(send, receiver.read_to_end(&mut received)).1.unwrap();
    assert!(received == expected);
}
