//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use libc::c_int;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Holds the connections of a mass join while handshakes are at their cap. The kernel may lower it.
const LISTEN_BACKLOG: u32 = 4096;

/// The kernel takes no more from the node while this much is unsent. A payload thus counts as sent at about
/// the link's pace, and a control frame waits behind little data.
const MAX_UNSENT_BYTES: u32 = 64 << 10;

/// The kernel ends a connection whose peer acknowledges or accepts nothing for this long.
const SEND_STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Listens on `address`. An unspecified IPv6 address also accepts IPv4.
pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    // A restarted node must not wait for its old connections to leave TIME_WAIT.
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to `address`, from `listen_ip` if that is a specific address of the same family.
pub(super) async fn connect(address: SocketAddr, listen_ip: IpAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if !listen_ip.is_unspecified() && listen_ip.is_ipv4() == address.is_ipv4() {
        bind_source_ip(&socket, listen_ip)?;
    }
    socket.connect(address).await
}

/// Leaves the choice of the port to `connect`, which shares one port among destinations. A port that `bind` chooses
/// is lost to every `connect` on the host until it leaves TIME_WAIT, so many nodes on one host would use up all.
fn bind_source_ip(socket: &TcpSocket, ip: IpAddr) -> io::Result<()> {
    set_integer_option(socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
    socket.bind((ip, 0).into())
}

#[expect(unsafe_code, reason = "neither socket2 nor rustix has SO_RCVLOWAT or IP_BIND_ADDRESS_NO_PORT")]
pub(super) fn set_integer_option(
    socket: impl AsFd,
    level: c_int,
    name: c_int,
    value: c_int,
) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads only the `length` bytes of `value`.
    let result = unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, pointer, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(super) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_user_timeout(Some(SEND_STALL_TIMEOUT))
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_ip_reserves_no_port() {
        let socket = TcpSocket::new_v4().unwrap();
        bind_source_ip(&socket, [127, 0, 0, 2].into()).unwrap();
        assert_eq!(socket.local_addr().unwrap(), ([127, 0, 0, 2], 0).into());
    }
}
