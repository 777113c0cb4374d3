//! Checks that each top-level module imports only the modules that `lib.rs` lists below it. `cistern-node` runs it too.

use std::fs;
use std::path::{Path, PathBuf};

/// The first column of the table in the crate's module comment, highest layer first.
fn list_layers() -> Vec<&'static str> {
    let rows = include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/src/lib.rs"))
        .lines()
        .filter_map(|line| line.strip_prefix("//! | `"));
    rows.map(parse_identifier).collect()
}

pub fn parse_identifier(text: &str) -> &str {
    text.split(|character: char| !character.is_alphanumeric() && character != '_').next().unwrap()
}

pub fn list_files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| list_files(entry.unwrap().path())).collect()
}

/// Returns the lines of `source` that name a higher layer, or that hide the layer behind the crate's root:
/// `crate::Name`, `crate::{..}` or a chain of `super`. `path` is relative to `src`.
pub fn find_violations<'a>(path: &Path, source: &'a str) -> Vec<&'a str> {
    let (layers, module) = (list_layers(), parse_identifier(path.to_str().unwrap()));
    let index = layers.iter().position(|&layer| layer == module);
    let allowed_layers = &layers[index.unwrap_or_else(|| panic!("lib.rs does not list module `{module}`"))..];
    let mut module_depth = path.iter().count() - usize::from(path.ends_with("mod.rs"));
    let mut violations = Vec::new();
    for line in source.lines().map(str::trim).filter(|line| !line.starts_with("//")) {
        module_depth += usize::from(line == "mod tests {");
        let mut imports = line.split("crate::").skip(1).map(parse_identifier);
        if imports.any(|layer| !allowed_layers.contains(&layer))
            || line.contains(&"super::".repeat(module_depth))
        {
            violations.push(line);
        }
    }
    violations
}

#[test]
fn modules_import_only_lower_layers() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for file in list_files(source_directory.clone()) {
        let path = file.strip_prefix(&source_directory).unwrap();
        if path != Path::new("lib.rs") && path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(&file).unwrap();
            let violations = find_violations(path, &source);
            assert!(violations.is_empty(), "{path:?} violates the layer order in lib.rs: {violations:#?}");
        }
    }
}
