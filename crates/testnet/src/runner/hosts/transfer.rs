//! Measures plain TCP transfers between the machines of a run, as the limit for a node's download.

use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::get_unix_ms;
use socket2::{Domain, Socket, Type};

use super::placement::HostList;

const PORT: u16 = 7599;
const BUFFER_BYTES: usize = 256 << 10;
const MAX_DURATION_S: u64 = 60;
/// Connection setup and slow start precede the measurement.
const WARM_UP_MS: u64 = 3000;
/// The longest time for which a thread ignores the end of the measurement.
const IO_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One machine's part in a measurement.
#[derive(Clone, Debug)]
pub struct TransferOptions {
    /// All machines. No other address is dialed or served.
    pub hosts: HostList,
    /// This machine's index in `hosts`.
    pub host_index: usize,
    /// The indices of the machines that download.
    pub receivers: RangeInclusive<usize>,
    /// The indices of the machines that upload.
    pub senders: RangeInclusive<usize>,
    /// The number of senders, evenly spaced, that each receiver downloads from.
    pub connection_count: usize,
    /// When the receivers connect.
    pub start_unix_s: u64,
    /// The length of the measurement, at most 60.
    pub duration_s: u64,
}

/// Serves the receivers until the end of the measurement. On a receiver, returns its download rate in Mbit/s.
pub fn measure_transfer(options: &TransferOptions) -> Result<Option<f64>> {
    let TransferOptions { hosts, host_index, duration_s, .. } = options;
    let (ips, own_ip) = (hosts.get_addresses(), hosts.get_address(*host_index)?);
    ensure!(
        (1..=MAX_DURATION_S).contains(duration_s),
        "--duration-s is {duration_s}, expected 1 to {MAX_DURATION_S}"
    );
    let sender_ips = select_senders(options)?;
    let start_unix_ms = options.start_unix_s.saturating_mul(1000);
    ensure!(get_unix_ms() < start_unix_ms, "--start-time {} is in the past", options.start_unix_s);
    let end_unix_ms = start_unix_ms.saturating_add(WARM_UP_MS + duration_s * 1000);
    let listener = TcpListener::bind((own_ip, PORT)).with_context(|| format!("cannot listen on {own_ip}"))?;
    listener.set_nonblocking(true)?;

    thread::scope(|scope| {
        let downloads: Vec<_> = (sender_ips.iter())
            .map(|&sender_ip| {
                scope.spawn(move || receive_bytes(own_ip, sender_ip, start_unix_ms, end_unix_ms))
            })
            .collect();
        while get_unix_ms() < end_unix_ms {
            match listener.accept() {
                Ok((stream, address)) if ips.contains(&address.ip()) => {
                    scope.spawn(move || send_bytes(stream, end_unix_ms));
                }
                _ => thread::sleep(POLL_INTERVAL),
            }
        }
        let byte_counts =
            downloads.into_iter().map(|thread| thread.join().expect("a download does not panic"));
        let byte_count = byte_counts.sum::<Result<u64>>()?;
        Ok((!sender_ips.is_empty()).then(|| byte_count as f64 * 8e-6 / *duration_s as f64))
    })
}

/// Returns the machines that this one downloads from. Consecutive receivers start at consecutive senders, so
/// the senders get equal loads.
fn select_senders(options: &TransferOptions) -> Result<Vec<IpAddr>> {
    let TransferOptions { hosts, host_index, receivers, senders, connection_count, .. } = options;
    if !receivers.contains(host_index) {
        return Ok(Vec::new());
    }
    let indices = senders.clone().filter(|index| index != host_index);
    let ips: Vec<_> = indices.map(|index| hosts.get_address(index)).collect::<Result<_>>()?;
    ensure!(
        (1..=ips.len()).contains(connection_count),
        "--connections is {connection_count}, expected 1 to {}",
        ips.len()
    );
    let get_ip = |index| ips[(host_index + index * ips.len() / connection_count) % ips.len()];
    Ok((0..*connection_count).map(get_ip).collect())
}

/// An error only ends this transfer, and is visible in the receiver's rate.
fn send_bytes(mut stream: TcpStream, end_unix_ms: u64) -> std::io::Result<()> {
    stream.set_write_timeout(Some(IO_TIMEOUT))?;
    let buffer = vec![0x5a; BUFFER_BYTES];
    while get_unix_ms() < end_unix_ms {
        match stream.write(&buffer) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the bytes that arrived between the warm-up and the end.
fn receive_bytes(own_ip: IpAddr, sender_ip: IpAddr, start_unix_ms: u64, end_unix_ms: u64) -> Result<u64> {
    thread::sleep(Duration::from_millis(start_unix_ms.saturating_sub(get_unix_ms())));
    let address = SocketAddr::new(sender_ip, PORT);
    let mut socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.bind(&SocketAddr::new(own_ip, 0).into())?;
    socket
        .connect_timeout(&address.into(), Duration::from_millis(end_unix_ms - start_unix_ms))
        .with_context(|| format!("cannot connect to {address}"))?;
    socket.set_read_timeout(Some(IO_TIMEOUT))?;
    let (mut buffer, mut total_bytes) = (vec![0; BUFFER_BYTES], 0);
    loop {
        let result = socket.read(&mut buffer);
        let now_unix_ms = get_unix_ms();
        match result {
            _ if now_unix_ms >= end_unix_ms => return Ok(total_bytes),
            // The sender's clock may be slightly ahead.
            Ok(0) => return Ok(total_bytes),
            Ok(byte_count) if now_unix_ms >= start_unix_ms + WARM_UP_MS => total_bytes += byte_count as u64,
            Err(error) if error.kind() != ErrorKind::WouldBlock => {
                return Err(error).with_context(|| format!("cannot read from {address}"));
            }
            _ => {}
        }
    }
}
