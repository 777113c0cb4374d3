//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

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
        socket.bind((listen_ip, 0).into())?;
    }
    socket.connect(address).await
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
