//! Commands that pass the results of other steps on without reading them.

use anyhow::{Context, Result, ensure};
use hashfold_guest::{create_tree, find_argument, find_input, list_argument_paths, set_result};

/// The result is the tree of the step's arguments under `/in`.
pub fn collect_arguments() -> Result<()> {
    let paths = list_argument_paths();
    let find_entry = |path| Some((str::strip_prefix(path, "/in/")?, find_argument(path)?));
    let entries: Vec<_> = paths.iter().filter_map(|path| find_entry(path.as_str())).collect();
    set_result(create_tree(&entries));
    Ok(())
}

/// The result is argument 0, which a user's module wrote, if that has `expected_size` bytes.
pub fn check_size(expected_size: u64) -> Result<()> {
    let blob = find_input("0").context("argument 0 is missing")?;
    ensure!(
        blob.size() == expected_size,
        "the module wrote {} bytes, but its outputs' dtypes and shapes need {expected_size}",
        blob.size()
    );
    set_result(blob);
    Ok(())
}
