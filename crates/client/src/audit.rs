//! Receipts, descriptions and provenance.

use crate::api::{
    DifferenceRecord, OutputComparison, ReceiptKey, SourceRecord, UsePage, UseRecord,
};
use crate::connection::Request;
use crate::{Client, Result};
use bytes::Bytes;
use hashfold_model::{Graph, Hash, JobId, Set};
use hyper::Method;

/// The node decodes the graph of each job of a page.
const USE_PAGE_LENGTH: u64 = 20;

impl Client {
    pub async fn get_receipt_key(&self) -> Result<ReceiptKey> {
        self.get_json("/v1/receipt-key").await
    }

    /// The DSSE envelope for a step that has a value. The step's inputs become downloadable.
    pub async fn create_receipt(&self, computation: Hash) -> Result<serde_json::Value> {
        let path = format!("/v1/computations/{computation}/receipt");
        self.call(&Request::new_json(Method::POST, path)).await
    }

    /// The graph of a step and every step that it names.
    pub async fn get_ancestry(&self, computation: Hash) -> Result<Graph> {
        let path = format!("/v1/computations/{computation}/ancestry");
        let request = Request::new_binary(Method::GET, path, Bytes::new());
        let decode = |body: Bytes| Graph::decode(&body).map_err(|error| error.to_string());
        self.connection.call(&request, &[], decode).await
    }

    pub async fn list_sources(&self, computation: Hash) -> Result<Vec<SourceRecord>> {
        self.get_json(&format!("/v1/computations/{computation}/sources")).await
    }

    /// The outputs of all of the tenant's jobs that depend on `object`, newest job first, with the
    /// number of released jobs, which cannot be searched.
    pub async fn list_uses(&self, object: Hash) -> Result<(Vec<UseRecord>, usize)> {
        let (mut uses, mut skip_count, mut released_jobs) = (Vec::new(), 0, Set::default());
        // A job that is submitted meanwhile shifts the pages.
        let mut listed_jobs = Set::default();
        loop {
            let path =
                format!("/v1/objects/{object}/uses?skip={skip_count}&limit={USE_PAGE_LENGTH}");
            let mut page: UsePage = self.get_json(&path).await?;
            if page.searched_job_count == 0 {
                return Ok((uses, released_jobs.len()));
            }
            skip_count += page.searched_job_count;
            released_jobs.extend(page.released_jobs);
            page.uses.retain(|record| !listed_jobs.contains(&record.job));
            listed_jobs.extend(page.uses.iter().map(|record| record.job));
            uses.append(&mut page.uses);
        }
    }

    pub async fn compare_outputs(
        &self,
        first: JobId,
        second: JobId,
    ) -> Result<Vec<OutputComparison>> {
        self.get_json(&format!("/v1/jobs/{first}/comparison/{second}")).await
    }

    pub async fn list_differences(
        &self,
        first: JobId,
        second: JobId,
    ) -> Result<Vec<DifferenceRecord>> {
        self.get_json(&format!("/v1/jobs/{first}/differences/{second}")).await
    }
}
