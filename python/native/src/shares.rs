//! Bindings for `hashfold.shares`.

use crate::{Connection, encode_json, parse_identifier};
use pyo3::prelude::*;
use std::time::Duration;

#[pyclass(frozen)]
pub struct ShareConnection(Py<Connection>);

#[pymethods]
impl ShareConnection {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        Self(connection)
    }

    fn share_job(
        &self,
        python: Python<'_>,
        job: &str,
        recipient: &str,
        expire_after: Option<Duration>,
    ) -> PyResult<String> {
        let job = parse_identifier(job)?;
        self.0.get().run_request(python, None, async |client| {
            client.share_job(job, recipient, expire_after).await.map(encode_json)
        })
    }

    fn unshare_job(&self, python: Python<'_>, job: &str, recipient: &str) -> PyResult<bool> {
        let job = parse_identifier(job)?;
        self.0.get().run_request(python, None, async |client| {
            Ok(client.unshare_job(job, recipient).await?.was_shared)
        })
    }

    fn list_shares(&self, python: Python<'_>) -> PyResult<String> {
        self.0.get().run_request(python, None, async |client| {
            Ok(encode_json(client.list_shares().await?.shares))
        })
    }
}
