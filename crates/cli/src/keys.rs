//! Reads the files of secret keys.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde::{Deserialize, Deserializer};

use crate::input::read_text_file;

const MAX_KEY_FILE_SIZE: ByteSize = ByteSize::kib(4);

/// The error names the key's `role`, and never quotes the file, which may be a secret.
pub(crate) fn read_secret_key(path: &Path, role: &str) -> Result<[u8; 32]> {
    let text = read_text_file(path, MAX_KEY_FILE_SIZE)
        .with_context(|| format!("cannot read the key file {}", path.display()))?;
    (hex::FromHex::from_hex(text.trim()).ok())
        .with_context(|| format!("{} is not a {role} key; expected 64 hexadecimal digits", path.display()))
}

/// Reads one path, or an array of them.
pub(crate) fn deserialize_key_paths<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<PathBuf>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected the path of a key file, or an array of such paths")]
    enum Paths {
        One(PathBuf),
        Many(Vec<PathBuf>),
    }
    Ok(match Paths::deserialize(deserializer)? {
        Paths::One(path) => vec![path],
        Paths::Many(paths) => paths,
    })
}
