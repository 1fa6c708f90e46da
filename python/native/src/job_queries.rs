//! Bindings for `hashfold.job_queries`.

use crate::{Connection, InvalidInputError, encode_json, parse_identifier};
use pyo3::prelude::*;

#[pyclass(frozen)]
pub struct JobQueryConnection(Py<Connection>);

#[pymethods]
impl JobQueryConnection {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        Self(connection)
    }

    fn list_jobs(&self, python: Python<'_>, query_json: &str) -> PyResult<String> {
        let query = serde_json::from_str(query_json)
            .map_err(|error| InvalidInputError::new_err(error.to_string()))?;
        self.0.get().run_request(python, None, async |client| {
            client.list_jobs(&query).await.map(encode_json)
        })
    }

    fn list_tenant_usage(
        &self,
        python: Python<'_>,
        since_ms: Option<u64>,
        until_ms: Option<u64>,
    ) -> PyResult<String> {
        let period = hashfold_client::api::UsagePeriod { since_ms, until_ms };
        self.0.get().run_request(python, None, async |client| {
            client.list_tenant_usage(period).await.map(encode_json)
        })
    }

    fn compare_outputs(&self, python: Python<'_>, first: &str, second: &str) -> PyResult<String> {
        let (first, second) = (parse_identifier(first)?, parse_identifier(second)?);
        self.0.get().run_request(python, None, async |client| {
            client.compare_outputs(first, second).await.map(encode_json)
        })
    }
}
