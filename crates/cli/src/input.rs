//! Reads files and responses into memory, each up to a limit.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use bytesize::ByteSize;

pub(crate) fn check_size(byte_count: u64, max_size: ByteSize) -> io::Result<()> {
    if byte_count <= max_size.as_u64() {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::FileTooLarge, format!("it exceeds the limit of {max_size}")))
}

/// Stops at the first byte beyond `max_size`, since a pipe, a device or a socket may have no end.
pub(crate) fn read_bytes(source: impl Read, max_size: ByteSize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    check_size(source.take(max_size.as_u64() + 1).read_to_end(&mut bytes)? as u64, max_size)?;
    Ok(bytes)
}

pub(crate) fn read_text_file(path: &Path, max_size: ByteSize) -> io::Result<String> {
    io::read_to_string(&read_bytes(File::open(path)?, max_size)?[..])
}
