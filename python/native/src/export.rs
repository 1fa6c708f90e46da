//! Runs the client library's export, with the requests that `hashfold.arrays.output.export` sends.

use hashfold_client::{Export, ExportError, ExportTarget};
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

/// An object with the methods of [`ExportTarget`], which block.
struct PythonTarget<'py>(Bound<'py, PyAny>);

impl ExportTarget for PythonTarget<'_> {
    type Error = PyErr;

    async fn list_keys(&self, prefix: &str) -> PyResult<Vec<String>> {
        self.0.call_method1("list_keys", (prefix,))?.extract()
    }

    async fn find_object(&self, keys: &[String]) -> PyResult<Option<String>> {
        self.0.call_method1("find_object", (keys,))?.extract()
    }

    async fn create_object(&self, key: &str, text: &str) -> PyResult<bool> {
        self.0.call_method1("create_object", (key, text))?.extract()
    }

    async fn write_files(&self, names: &[&str]) -> PyResult<()> {
        self.0.call_method1("write_files", (names,)).map(drop)
    }
}

/// Returns the cause of a refusal, or `None` once the tree is written.
#[pyfunction]
pub fn export_tree(
    target: Bound<'_, PyAny>,
    prefix: &str,
    files: BTreeMap<String, String>,
) -> PyResult<Option<String>> {
    let (export, target) = (Export::new(prefix, files), PythonTarget(target));
    let writing = std::pin::pin!(export.write_tree(&target));
    match writing.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Ok(())) => Ok(None),
        Poll::Ready(Err(ExportError::Refused(cause))) => Ok(Some(cause.to_string())),
        Poll::Ready(Err(ExportError::Target(error))) => Err(error),
        Poll::Pending => unreachable!("an export awaits only its target"),
    }
}
