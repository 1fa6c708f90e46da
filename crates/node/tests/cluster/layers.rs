//! Each module of the crate imports only the modules of earlier layers, as in `ARCHITECTURE.md`.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: &[&[&str]] = &[
    &["logging", "options", "processor"],
    &["types"],
    &["rpc"],
    &["component", "services"],
    &["faults"],
    &["maintenance"],
    &["storage"],
    &["billing"],
    &["coordinator"],
    &["reviewer"],
    &["worker"],
    &["retention"],
    &["jobs"],
    &["facade", "lib"],
];

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|modules| modules.contains(&module))
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

/// The paths in `source` that lead to a later layer than that of `file`, which is relative to `src`.
/// The re-exports of the crate's root belong to the last layer.
fn list_upward_imports(file: &Path, source: &str) -> Vec<String> {
    let module_path = file.with_extension("");
    let module = module_path.iter().next().unwrap().to_str().unwrap();
    let layer = find_layer(module).unwrap_or_else(|| panic!("LAYERS lacks the module {module}"));
    let depth = module_path.iter().filter(|segment| *segment != "mod").count();
    let mut imports = Vec::new();
    for line in source.lines().filter(|line| !line.trim_start().starts_with("//")) {
        // An indented `super` may be in an inline module.
        let line = line
            .strip_prefix("use ")
            .map_or(line.to_owned(), |path| path.replace(&"super::".repeat(depth), "crate::"));
        for path in line.split("crate::").skip(1) {
            let name = path.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap();
            if find_layer(name).unwrap_or(LAYERS.len() - 1) > layer {
                imports.push(format!("{}: crate::{path}", file.display()));
            }
        }
    }
    imports
}

#[test]
fn no_module_imports_a_later_layer() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut imports = Vec::new();
    for path in list_files(&source_directory) {
        let source = fs::read_to_string(&path).unwrap();
        imports.extend(list_upward_imports(path.strip_prefix(&source_directory).unwrap(), &source));
    }
    assert!(imports.is_empty(), "upward imports: {imports:#?}");
}

#[test]
fn upward_imports_are_found_in_each_spelling() {
    let count_imports = |file, source| list_upward_imports(Path::new(file), source).len();
    assert_eq!(count_imports("storage/restore.rs", "use crate::types::JobError;"), 0);
    assert_eq!(count_imports("storage/restore.rs", "use crate::jobs::Jobs;"), 1);
    assert_eq!(count_imports("storage/restore.rs", "use crate::{Jobs, Node};"), 1);
    assert_eq!(count_imports("storage/mod.rs", "use super::jobs::Jobs;"), 1);
}
