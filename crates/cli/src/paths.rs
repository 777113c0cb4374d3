//! Paths that start with `~`. No shell expands it in a configuration file, in a service unit or after `--flag=`.

use std::path::{Path, PathBuf};

use clap::builder::{PathBufValueParser, TypedValueParser};

use crate::UsageError;

/// Returns `path` relative to `base_directory`, or to the home directory if its first component is `~`.
pub(crate) fn resolve_path(base_directory: &Path, path: &Path) -> Result<PathBuf, UsageError> {
    let literal_path = base_directory.join(path);
    if !path.as_os_str().as_encoded_bytes().starts_with(b"~") {
        return Ok(literal_path);
    }
    let cause = match (path.strip_prefix("~"), literal_path.exists()) {
        (Err(_), true) => return Ok(literal_path),
        (Err(_), false) => "only `~/` is expanded",
        // Earlier releases created a directory named `~`, which may hold the node's data.
        (Ok(_), true) => "it also exists in a directory named `~`",
        (Ok(relative_path), false) => match std::env::home_dir().filter(|home| home.is_absolute()) {
            Some(home_directory) => return Ok(home_directory.join(relative_path)),
            None => "the home directory is unknown",
        },
    };
    let path = path.display();
    Err(UsageError(format!(
        "cannot expand the path {path}: {cause}; use an absolute path, or ./{path} for that name"
    )))
}

/// Parses the path of a flag with [`resolve_path`].
pub(crate) fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| resolve_path(Path::new(""), &path))
}
