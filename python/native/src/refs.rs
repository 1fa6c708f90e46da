//! Bindings for `hashfold.refs`. Every reply is a JSON list of records.

use crate::{Connection, encode_json, parse_identifier};
use hashfold_model::{Handle, Kind};
use pyo3::prelude::*;
use std::path::PathBuf;

#[pyclass(frozen)]
pub struct RefConnection(Py<Connection>);

#[pymethods]
impl RefConnection {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        Self(connection)
    }

    fn set_ref(
        &self,
        python: Python<'_>,
        name: &str,
        hash: &str,
        if_version: Option<u64>,
    ) -> PyResult<String> {
        let hash = parse_identifier(hash)?;
        self.0.get().run_request(python, None, async |client| {
            Ok(encode_json([client.set_ref(name, hash, if_version).await?]))
        })
    }

    fn get_ref(&self, python: Python<'_>, selector: &str) -> PyResult<String> {
        self.0.get().run_request(python, None, async |client| {
            Ok(encode_json([client.get_ref(selector).await?]))
        })
    }

    fn list_versions(&self, python: Python<'_>, name: &str) -> PyResult<String> {
        let connection = self.0.get();
        connection
            .run_request(python, None, async |c| c.list_ref_versions(name).await)
            .map(encode_json)
    }

    fn list_refs(&self, python: Python<'_>) -> PyResult<String> {
        self.0
            .get()
            .run_request(python, None, async |client| client.list_refs().await)
            .map(encode_json)
    }

    fn delete_ref(&self, python: Python<'_>, selector: &str) -> PyResult<String> {
        let connection = self.0.get();
        connection
            .run_request(python, None, async |c| c.delete_ref(selector).await)
            .map(encode_json)
    }

    /// Stores the tree of a named local `file` and of `trees`, each with its name, size and hash.
    /// Nothing becomes an upload, so the tree goes with the last ref that names it.
    fn store_tree(
        &self,
        python: Python<'_>,
        file: (String, PathBuf),
        trees: Vec<(String, u64, String)>,
    ) -> PyResult<String> {
        let entries = trees.into_iter().map(|(name, size, hash)| {
            Ok((name, Handle { kind: Kind::Tree, size, hash: parse_identifier(&hash)? }))
        });
        let mut entries = entries.collect::<PyResult<Vec<_>>>()?;
        self.0.get().run_request(python, None, async |client| {
            let client = client.for_job_inputs();
            entries.push((file.0, client.store_paths(&[file.1], true).await?[0]));
            Ok(client.put_tree(&entries).await?.hash.to_string())
        })
    }
}
