//! Jobs, lookups and billing.

use crate::api::binary::{MAX_HASH_COUNT, decode_value, encode_hashes};
use crate::api::{
    Answer, AnswerStatus, FaultRecord, JobOptions, JobQuery, JobReport, JobState, JobStatus,
    JobUsage, Milestone, Timeline,
};
use crate::connection::Request;
use crate::{Client, Progress, Result};
use bytes::Bytes;
use hashfold_model::{Graph, Hash, JobId, Kind};
use hyper::Method;
use std::time::Duration;

impl Milestone {
    pub(crate) fn format_query(self, timeout: Duration) -> String {
        let name = match self {
            Self::Accepted => "accepted",
            Self::Finished => "finished",
        };
        format!("wait={name}&timeout_ms={}", timeout.as_millis())
    }

    fn ends_wait(self, status: &JobStatus) -> bool {
        match self {
            // A cancelled job has no outputs, and is never accepted afterwards.
            Self::Accepted => status.is_accepted || status.state == JobState::Cancelled,
            Self::Finished => status.state.is_finished(),
        }
    }
}

impl Client {
    /// Submits `graph`, whose objects must be stored, and waits until it is finished.
    pub async fn run_graph(&self, graph: &Graph, options: &JobOptions) -> Result<JobReport> {
        self.create_submission(options, Milestone::Finished)?.send_graph(graph, None).await
    }

    /// Submits `graph`, whose objects must be stored, and waits until it is accepted.
    pub async fn submit_graph(&self, graph: &Graph, options: &JobOptions) -> Result<JobStatus> {
        let submission = self.create_submission(options, Milestone::Accepted)?;
        Ok(submission.send_graph(graph, None).await?.status)
    }

    /// Waits until `job` is finished.
    pub async fn wait_for_report(&self, job: JobId) -> Result<JobReport> {
        let request = self.create_report_request(job, Milestone::Finished);
        self.poll_job(self.call(&request).await?, Milestone::Finished).await
    }

    /// Like [`Self::get_blob`], but without a request if `report` includes the bytes.
    pub async fn get_result_bytes(&self, report: &JobReport, hash: Hash) -> Result<Bytes> {
        match report.small_results.iter().find(|bytes| Kind::Blob.hash_bytes(bytes) == hash) {
            Some(bytes) => Ok(bytes.clone()),
            None => self.get_blob(hash).await,
        }
    }

    fn create_report_request(&self, job: JobId, milestone: Milestone) -> Request {
        let path = format!("/v1/jobs/{job}/report?{}", milestone.format_query(self.poll_timeout));
        Request::new_binary(Method::GET, path, Bytes::new())
    }

    /// Long-polls the job of `report` until it reaches `milestone`.
    pub(crate) async fn poll_job(
        &self,
        mut report: JobReport,
        milestone: Milestone,
    ) -> Result<JobReport> {
        while !milestone.ends_wait(&report.status) {
            self.report_progress(Progress::Job(&report.status));
            report = self.call(&self.create_report_request(report.status.job, milestone)).await?;
        }
        Ok(report)
    }

    pub async fn get_job_status(&self, job: JobId) -> Result<JobStatus> {
        self.get_json(&format!("/v1/jobs/{job}")).await
    }

    /// Where the job's slot time went, so far or in total.
    pub async fn get_job_timeline(&self, job: JobId) -> Result<Timeline> {
        self.get_json(&format!("/v1/jobs/{job}/timeline")).await
    }

    /// Returns the final status, which is not `cancelled` if the job had already finished.
    pub async fn cancel_job(&self, job: JobId) -> Result<JobStatus> {
        self.call(&Request::new_json(Method::POST, format!("/v1/jobs/{job}/cancel"))).await
    }

    /// One page of jobs, newest first.
    pub async fn list_jobs(&self, query: &JobQuery) -> Result<Vec<JobStatus>> {
        self.get_json(&query.format_path("/v1/jobs")).await
    }

    /// The bill of every job that meets the conditions of `query`, newest first.
    pub async fn get_usage(&self, mut query: JobQuery) -> Result<Vec<JobUsage>> {
        const PAGE_LENGTH: usize = 200;
        let mut usage = Vec::new();
        query.limit = Some(PAGE_LENGTH);
        loop {
            let page: Vec<JobUsage> = self.get_json(&query.format_path("/v1/usage")).await?;
            (query.before, query.skip) =
                (page.get(PAGE_LENGTH - 1).and_then(|job| job.ordinal), None);
            usage.extend(page);
            if query.before.is_none() {
                return Ok(usage);
            }
        }
    }

    /// Finds results that were returned before, in the order of `computations`. It runs nothing.
    pub async fn lookup_results(&self, computations: &[Hash]) -> Result<Vec<Answer>> {
        let mut answers = Vec::with_capacity(computations.len());
        for batch in computations.chunks(MAX_HASH_COUNT) {
            let request = Request::new_binary(Method::POST, "/v1/lookups", encode_hashes(batch));
            let decode = |body: Bytes| match decode_value::<Vec<AnswerStatus>>(&body)? {
                statuses if statuses.len() == batch.len() => Ok(statuses),
                statuses => Err(format!("{} answers for {} hashes", statuses.len(), batch.len())),
            };
            let statuses = self.connection.call(&request, &[], decode).await?;
            let pairs = batch.iter().zip(statuses);
            answers.extend(pairs.map(|(&computation, status)| Answer {
                name: None,
                computation,
                status,
            }));
        }
        Ok(answers)
    }

    /// Returns the result of any step of an earlier graph.
    pub async fn evaluate_step(&self, computation: Hash) -> Result<Answer> {
        let path = format!("/v1/computations/{computation}/evaluate");
        self.call(&Request::new_binary(Method::POST, path, Bytes::new())).await
    }

    /// Executes a step again on another node, and compares the outcomes.
    pub async fn verify_step(&self, computation: Hash, covers_ancestry: bool) -> Result<Answer> {
        let path = format!("/v1/computations/{computation}/verify?ancestry={covers_ancestry}");
        self.call(&Request::new_binary(Method::POST, path, Bytes::new())).await
    }

    pub async fn list_faults(&self) -> Result<Vec<FaultRecord>> {
        self.get_json("/v1/faults").await
    }
}
