//! An HTTP transport with TCP keepalive, which `ureq` lacks. A block stream may be idle for any time, so only the
//! kernel's probes tell an idle node from a host that has lost power.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

const PROBE_COUNT: u32 = 3;
/// Linux counts the interval in whole seconds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);

/// Opens connections that fail once the remote host has not answered for about `timeout`.
#[derive(Debug)]
pub(crate) struct KeepaliveConnector {
    pub(crate) timeout: Duration,
}

impl KeepaliveConnector {
    /// Tries `addresses` in order, each for its share of `timeout`.
    fn connect_stream(&self, addresses: &[SocketAddr]) -> io::Result<TcpStream> {
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in addresses {
            result = result
                .or_else(|_| TcpStream::connect_timeout(address, self.timeout / addresses.len() as u32));
        }
        let stream = result?;
        let interval = (self.timeout / (PROBE_COUNT + 1)).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        let keepalive =
            TcpKeepalive::new().with_time(interval).with_interval(interval).with_retries(PROBE_COUNT);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        Ok(stream)
    }
}

impl Connector for KeepaliveConnector {
    type Out = KeepaliveTransport;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Self::Out>, ureq::Error> {
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(KeepaliveTransport { stream: self.connect_stream(&details.addrs)?, buffers }))
    }
}

/// Carries one request.
#[derive(Debug)]
pub(crate) struct KeepaliveTransport {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Transport for KeepaliveTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, byte_count: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.set_write_timeout(timeout.not_zero().map(|duration| *duration))?;
        self.stream
            .write_all(&self.buffers.output()[..byte_count])
            .map_err(|error| convert_error(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.set_read_timeout(timeout.not_zero().map(|duration| *duration))?;
        let byte_count = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                // A read with a timeout is interrupted when a stopped process continues.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => break result.map_err(|error| convert_error(error, timeout))?,
            }
        };
        self.buffers.input_appended(byte_count);
        Ok(byte_count > 0)
    }

    fn is_open(&mut self) -> bool {
        false
    }
}

fn convert_error(error: io::Error, timeout: NextTimeout) -> ureq::Error {
    if error.kind() == io::ErrorKind::WouldBlock {
        ureq::Error::Timeout(timeout.reason)
    } else {
        error.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_of_a_silent_host_end_within_the_timeout() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let connector = KeepaliveConnector { timeout: Duration::from_secs(120) };
        let stream = connector.connect_stream(&[listener.local_addr().unwrap()]).unwrap();
        let socket = SockRef::from(&stream);
        let probe_time = socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert!(socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap() + probe_time, connector.timeout);
    }
}
