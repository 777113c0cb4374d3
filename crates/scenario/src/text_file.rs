//! Reads a small text file that the user names.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Reads the file at `path`, and refuses one above 1 MiB.
pub fn read_text_file(path: &Path) -> Result<String> {
    let read_text = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file is longer than {MAX_FILE_BYTES} bytes");
        Ok(String::from_utf8(bytes)?)
    };
    read_text().with_context(|| format!("cannot read {}", path.display()))
}
