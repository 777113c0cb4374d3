//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use cistern_protocol::memory::SocketBufferLimits;
use libc::c_int;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::receive_buffer::{get_retained_bytes, prepare_buffer};
use super::socket_option::set_integer_option;

/// The kernel ends a connection whose peer acknowledges or accepts nothing for this long.
const SEND_STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Listens on `address`. An unspecified IPv6 address also accepts IPv4.
pub(super) fn bind_listener(address: SocketAddr, limits: &SocketBufferLimits) -> io::Result<TcpListener> {
    let socket = create_socket(address, limits)?;
    // A restarted node must not wait for its old connections to leave TIME_WAIT.
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    let listener = socket.listen(limits.backlog_count)?;
    // A simultaneous open shares the port. The option is set after `bind`, so a second node on the port still fails.
    SockRef::from(&listener).set_reuse_port(true)?;
    Ok(listener)
}

/// Connects to `address`, from the IP of `listen_address` if that is a specific one of the same family, and from its
/// port if `is_simultaneous`.
pub(super) async fn connect(
    address: SocketAddr,
    listen_address: SocketAddr,
    is_simultaneous: bool,
    limits: &SocketBufferLimits,
) -> io::Result<TcpStream> {
    let socket = create_socket(address, limits)?;
    let source_ip =
        Some(listen_address.ip()).filter(|ip| !ip.is_unspecified() && ip.is_ipv4() == address.is_ipv4());
    if is_simultaneous {
        let wildcard_ip =
            if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(true)?;
        socket.bind((source_ip.unwrap_or(wildcard_ip), listen_address.port()).into())?;
    } else if let Some(source_ip) = source_ip {
        bind_source_ip(&socket, source_ip, libc::IP_BIND_ADDRESS_NO_PORT)?;
    }
    socket.connect(address).await
}

/// Leaves the choice of the port to `connect`, which shares one port among destinations. A port that `bind` chooses
/// is lost to every `connect` on the host until it leaves TIME_WAIT, so many nodes on one host would use up all.
/// Some kernels and emulators lack `no_port_option`, and the dial works without it.
fn bind_source_ip(socket: &TcpSocket, ip: IpAddr, no_port_option: c_int) -> io::Result<()> {
    if let Err(error) = set_integer_option(socket, libc::IPPROTO_IP, no_port_option, 1) {
        tracing::debug!("cannot set IP_BIND_ADDRESS_NO_PORT: {error}");
    }
    socket.bind((ip, 0).into())
}

pub(super) fn configure_stream(stream: &TcpStream, max_unsent_bytes: u32) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(max_unsent_bytes)?;
    socket.set_tcp_user_timeout(Some(SEND_STALL_TIMEOUT))
}

fn create_socket(address: SocketAddr, limits: &SocketBufferLimits) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    prepare_buffer(&socket, get_retained_bytes(limits));
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn listening_port_is_shared_with_a_simultaneous_open_but_not_with_a_second_listener() {
        let limits = &SocketBufferLimits::new(0, 1);
        let [local, remote] = [(); 2].map(|()| bind_listener(([127, 0, 0, 2], 0).into(), limits).unwrap());
        let listen_address = local.local_addr().unwrap();
        let _stream = connect(remote.local_addr().unwrap(), listen_address, true, limits).await.unwrap();
        assert_eq!(remote.accept().await.unwrap().1, listen_address);
        assert_eq!(bind_listener(listen_address, limits).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        drop(local);
        bind_listener(listen_address, limits).unwrap();
    }

    #[test]
    fn source_ip_reserves_no_port() {
        let socket = TcpSocket::new_v4().unwrap();
        bind_source_ip(&socket, [127, 0, 0, 2].into(), libc::IP_BIND_ADDRESS_NO_PORT).unwrap();
        assert_eq!(socket.local_addr().unwrap(), ([127, 0, 0, 2], 0).into());
    }

    #[test]
    fn source_ip_is_bound_if_the_kernel_lacks_the_option() {
        let socket = TcpSocket::new_v4().unwrap();
        bind_source_ip(&socket, [127, 0, 0, 2].into(), c_int::MAX).unwrap();
        assert_eq!(socket.local_addr().unwrap().ip(), Ipv4Addr::new(127, 0, 0, 2));
    }
}
