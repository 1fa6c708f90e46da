//! Bindings to the commit routine of local outputs. Its system errors become `OSError`.

use hashfold_client::FileVersion;
use hashfold_client::commit::{self, Commit, CommitError, MergePolicy, Preconditions};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use std::collections::HashMap;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Mutex;

pyo3::import_exception!(hashfold.errors, ConcurrentWriteError);

/// The fields of a [`FileVersion`].
type VersionTuple = (u64, u64, (i64, i64));

fn convert_error(error: CommitError) -> PyErr {
    if error.is_concurrent_change() {
        return ConcurrentWriteError::new_err(error.to_string());
    }
    match error.cause.raw_os_error() {
        Some(number) => {
            PyOSError::new_err((number, error.cause.to_string(), error.path.into_os_string()))
        }
        None => PyOSError::new_err(error.to_string()),
    }
}

/// Owns a lock or a directory, until it is closed or collected.
#[pyclass(frozen)]
struct Guard {
    resource: Mutex<Option<Box<dyn Send>>>,
    process_id: u32,
}

impl Guard {
    fn new(resource: impl Send + 'static) -> Self {
        Self { resource: Mutex::new(Some(Box::new(resource))), process_id: std::process::id() }
    }

    fn release_resource(&self) {
        let resource = self.resource.lock().expect("its holders do not panic").take();
        // A forked process must not release what its parent uses.
        if self.process_id != std::process::id() {
            std::mem::forget(resource);
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.release_resource();
    }
}

#[pymethods]
impl Guard {
    fn close(&self, python: Python<'_>) {
        python.detach(|| self.release_resource());
    }
}

#[pyfunction]
fn create_staging_directory(python: Python<'_>, target: PathBuf) -> PyResult<(PathBuf, Guard)> {
    let staging =
        python.detach(|| commit::StagingDirectory::create(&target)).map_err(convert_error)?;
    Ok((staging.get_staged_path(), Guard::new(staging)))
}

#[pyfunction]
fn lock_output(python: Python<'_>, path: PathBuf) -> PyResult<Guard> {
    loop {
        match python.detach(|| commit::OutputLock::acquire(&path)) {
            Err(error) if error.cause.kind() == ErrorKind::Interrupted => python.check_signals()?,
            result => return result.map(Guard::new).map_err(convert_error),
        }
    }
}

#[pyfunction]
fn commit_outputs(
    python: Python<'_>,
    outputs: Vec<(PathBuf, PathBuf)>,
    replaced_paths: Vec<PathBuf>,
    metadata_paths: Vec<PathBuf>,
    expected_versions: HashMap<PathBuf, Option<VersionTuple>>,
) -> PyResult<Guard> {
    let policies = replaced_paths.into_iter().map(|path| (path, MergePolicy::Remove)).collect();
    let convert_tuple = |(inode, size_bytes, modified)| FileVersion { inode, size_bytes, modified };
    let versions =
        expected_versions.into_iter().map(|(path, item)| (path, item.map(convert_tuple)));
    let preconditions = Preconditions { versions: versions.collect() };
    let commit = Commit { outputs, policies, metadata_paths, preconditions };
    python.detach(|| commit.publish()).map(Guard::new).map_err(convert_error)
}

#[pyfunction]
fn link_tree(python: Python<'_>, source: PathBuf, target: PathBuf) -> PyResult<()> {
    python.detach(|| commit::StagingDirectory::link_tree(&source, &target)).map_err(convert_error)
}

#[pyfunction]
fn resolve_output(python: Python<'_>, path: PathBuf) -> PyResult<PathBuf> {
    python.detach(|| commit::resolve_output(&path)).map_err(convert_error)
}

#[pyfunction]
fn list_output_names(python: Python<'_>, directory: PathBuf) -> PyResult<Vec<OsString>> {
    python.detach(|| commit::list_output_names(&directory)).map_err(convert_error)
}

#[pyfunction]
fn is_absent_entry(path: PathBuf) -> bool {
    commit::is_absent_entry(&path)
}

pub fn add_bindings(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Guard>()?;
    module.add_function(wrap_pyfunction!(commit_outputs, module)?)?;
    module.add_function(wrap_pyfunction!(create_staging_directory, module)?)?;
    module.add_function(wrap_pyfunction!(is_absent_entry, module)?)?;
    module.add_function(wrap_pyfunction!(link_tree, module)?)?;
    module.add_function(wrap_pyfunction!(list_output_names, module)?)?;
    module.add_function(wrap_pyfunction!(lock_output, module)?)?;
    module.add_function(wrap_pyfunction!(resolve_output, module)?)
}
