//! The socket options that no library wraps.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use libc::c_int;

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
