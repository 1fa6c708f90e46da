//! Lists the files under a local directory, such as the millions of chunks of a Zarr array.

use hashfold_client::commit::list_output_names;
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::PyList;
use std::ffi::{OsStr, OsString};
use std::num::NonZero;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

/// A thread takes at least this many entries of a directory.
const MIN_ENTRIES_PER_THREAD: usize = 1024;
const MAX_THREAD_COUNT: usize = 8;

/// Files in two allocations, whose memory the process gets back from a listing thread.
#[derive(Default)]
struct Files {
    /// Each file's path and then its version, each followed by a zero byte.
    text: Vec<u8>,
    sizes: Vec<u64>,
}

type ListingError = (io::Error, PathBuf);

/// As `format_file_version` in `python/hashfold/graph.py`.
fn format_version(metadata: &fs::Metadata) -> String {
    let [modified, changed] =
        [(metadata.mtime(), metadata.mtime_nsec()), (metadata.ctime(), metadata.ctime_nsec())].map(
            |(seconds, nanoseconds)| i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds),
        );
    format!("{}:{}:{modified}:{changed}", metadata.ino(), metadata.size())
}

fn collect_entries(
    directory: &Path,
    names: &[OsString],
    thread_count: usize,
    files: &mut Files,
) -> Result<(), ListingError> {
    names.iter().try_for_each(|name| collect_files(directory.join(name), thread_count, files))
}

/// Starts its own threads, since those of a pool would be missing in a forked process.
fn collect_files(
    path: PathBuf,
    thread_count: usize,
    files: &mut Files,
) -> Result<(), ListingError> {
    let metadata = fs::metadata(&path).map_err(|error| (error, path.clone()))?;
    if !metadata.is_dir() {
        for field in [path.as_os_str().as_bytes(), format_version(&metadata).as_bytes()] {
            files.text.extend_from_slice(field);
            files.text.push(0);
        }
        files.sizes.push(metadata.size());
        return Ok(());
    }
    let names = list_output_names(&path).map_err(|error| (error.cause, error.path))?;
    let batch_length = names.len().div_ceil(thread_count).max(MIN_ENTRIES_PER_THREAD);
    if names.len() <= batch_length {
        return collect_entries(&path, &names, thread_count, files);
    }
    let collect_batch = |names| {
        let mut files = Files::default();
        collect_entries(&path, names, 1, &mut files).map(|()| files)
    };
    thread::scope(|scope| {
        let batches = names.chunks(batch_length);
        let threads =
            Vec::from_iter(batches.map(|names| scope.spawn(move || collect_batch(names))));
        for thread in threads {
            let batch = thread.join().expect("listing does not panic")?;
            files.text.extend(batch.text);
            files.sizes.extend(batch.sizes);
        }
        Ok(())
    })
}

/// The paths, sizes and versions of all files under `path`, in the order of their components.
/// Follows symbolic links, and fails if any entry cannot be read.
#[pyfunction]
pub fn list_local_files(python: Python<'_>, path: PathBuf) -> PyResult<[Bound<'_, PyList>; 3]> {
    let thread_count =
        thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREAD_COUNT);
    let mut files = Files::default();
    python.detach(|| collect_files(path, thread_count, &mut files)).map_err(|(error, path)| {
        PyOSError::new_err((error.raw_os_error(), error.to_string(), path.into_os_string()))
    })?;
    let (paths, versions) = (PyList::empty(python), PyList::empty(python));
    let mut fields = files.text.split(|byte| *byte == 0);
    while let (Some(path), Some(version)) = (fields.next(), fields.next()) {
        paths.append(OsStr::from_bytes(path))?;
        versions.append(OsStr::from_bytes(version))?;
    }
    Ok([paths, PyList::new(python, files.sizes)?, versions])
}
