//! The order of the modules.

#[path = "../../protocol/tests/layers/order.rs"]
mod order;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use order::{list_files, parse_identifier};

/// Returns the paths, relative to `src`, that `source` names through `crate`, `super` or `self`.
fn list_imports(module: &Path, source: &str) -> Vec<PathBuf> {
    let lines = source.lines().take_while(|&line| line != "mod tests {");
    let code = String::from_iter(lines.map(|line| line.split("//").next().unwrap()));
    let mut imports = Vec::new();
    for (keyword, base) in
        [("crate::", Path::new("")), ("super::", module.parent().unwrap()), ("self::", module)]
    {
        for mut text in code.split(keyword).skip(1) {
            let mut path = base.to_owned();
            while let Some(rest) = text[parse_identifier(text).len()..].strip_prefix("::") {
                path.push(parse_identifier(text));
                text = rest;
            }
            let names =
                text.strip_prefix('{').map_or(parse_identifier(text), |list| list.split('}').next().unwrap());
            imports.extend(names.split(',').map(|name| path.join(parse_identifier(name.trim()))));
        }
    }
    imports
}

/// A file may use the items of the modules that contain it.
#[test]
fn files_form_no_import_cycle() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut sources = BTreeMap::new();
    for file in list_files(source_directory.clone())
        .into_iter()
        .filter(|file| file.extension() == Some("rs".as_ref()))
    {
        let path = file.strip_prefix(&source_directory).unwrap().with_extension("");
        let module = if path.ends_with("mod") { path.parent().unwrap().to_owned() } else { path };
        sources.insert(module, fs::read_to_string(file).unwrap());
    }
    let find_module =
        |path: PathBuf| path.ancestors().find(|path| sources.contains_key(*path)).map(Path::to_owned);
    let mut graph = BTreeMap::from_iter(sources.iter().map(|(module, source)| {
        let imports = list_imports(module, source).into_iter().filter_map(find_module);
        (module.clone(), BTreeSet::from_iter(imports.filter(|import| !module.starts_with(import))))
    }));
    assert!(graph[Path::new("executor/chain")].contains(Path::new("executor/context")));
    // Only files in a cycle, or between two, both import a remaining file and are imported by one.
    while let Some(module) = graph.keys().find(|&module| {
        graph[module].iter().all(|import| !graph.contains_key(import))
            || graph.values().all(|imports| !imports.contains(module))
    }) {
        graph.remove(&module.clone());
    }
    assert!(graph.is_empty(), "these files import each other: {:?}", graph.keys());
}
