//! Sends a graph, or only its difference from the graph of an earlier job.

use crate::api::{ErrorCode, JobOptions, JobReport, Milestone, validate_label};
use crate::base_cache::{
    BaseCache, Bindings, Entry, FileKey, Sketch, StagedEntry, Summary, remove_entry,
};
use crate::buckets::resolve_path;
use crate::client::{join_task, run_blocking};
use crate::connection::{MAX_SMALL_BODY_BYTES, Request};
use crate::graph_file::{DataLine, FileLayout, Retention};
use crate::{Client, ClientError, Result, validate_output_names};
use bytes::Bytes;
use hashfold_model::{Graph, GraphDelta, JobId, Kind, MIN_BASE_STEP_COUNT};
use hyper::Method;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::task::{JoinHandle, spawn_blocking};

/// No smaller file has `MIN_BASE_STEP_COUNT` steps.
const MIN_BASE_FILE_BYTES: usize = 16 * MIN_BASE_STEP_COUNT;

/// The graph file that a submission comes from.
#[derive(Clone)]
pub struct SourceFile {
    pub bytes: Bytes,
    pub retention: Retention,
}

/// One job. The client chooses its ID, so that every attempt to start it is the same job.
pub struct Submission<'a> {
    client: &'a Client,
    job: JobId,
    milestone: Milestone,
    /// The options, as part of a query string.
    parameters: String,
}

/// A delta, with the job and the cache entry of its base.
struct Changes {
    base: JobId,
    head_path: PathBuf,
    delta: Bytes,
}

/// An entry that is being written beside the request.
type Staging = JoinHandle<io::Result<StagedEntry>>;

impl SourceFile {
    fn get_key(&self) -> FileKey {
        FileKey { size: self.bytes.len(), retention: self.retention }
    }
}

impl Changes {
    fn new(entry: &Entry, delta: &GraphDelta) -> Self {
        let (base, head_path) = (entry.summary.job, entry.path.clone());
        Self { base, head_path, delta: delta.encode().into() }
    }
}

impl Client {
    /// Makes no request. The submission waits until its job reaches `milestone`.
    pub fn create_submission(
        &self,
        options: &JobOptions,
        milestone: Milestone,
    ) -> Result<Submission<'_>> {
        let JobOptions { execute_twice, budget, expire_after, label } = options;
        label.as_deref().map(validate_label).transpose().map_err(ClientError::InvalidInput)?;
        let expire_after_ms =
            expire_after.map(|duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX));
        let parameters = (
            ("execute_twice", execute_twice),
            ("budget", budget),
            ("expire_after_ms", expire_after_ms),
            ("label", label),
        );
        let parameters = serde_urlencoded::to_string(parameters).expect("every value is a scalar");
        Ok(Submission { client: self, job: JobId(rand::random()), milestone, parameters })
    }
}

impl Submission<'_> {
    /// Submits `graph`, whose objects must be stored. With the file that it was built from, the next
    /// such file may be submitted by [`Self::send_changed_inputs`].
    pub async fn send_graph(
        &self,
        graph: &Graph,
        source: Option<(SourceFile, Vec<DataLine>)>,
    ) -> Result<JobReport> {
        let cache = self.client.base_cache.clone();
        let Some(cache) = cache.filter(|_| graph.step_count() >= MIN_BASE_STEP_COUNT) else {
            return self
                .wait_for_job(self.post_body(graph.encode().into(), None).await?, None)
                .await;
        };
        let (job, graph) = (self.job, graph.clone());
        let (own_cache, own_graph) = (cache.clone(), graph.clone());
        let comparing = run_blocking(move || compare_with_cache(&own_cache, &own_graph));
        let own_graph = graph.clone();
        let (changes, description) =
            tokio::join!(comparing, run_blocking(move || Bytes::from(own_graph.encode())));
        let own_description = description.clone();
        let staging = spawn_blocking(move || {
            let (summary, bindings) = describe_graph(job, &graph, &own_description, source);
            cache.stage_entry(&summary, &bindings, Some(&own_description))
        });
        let mut report = None;
        if let Some(changes) = changes.filter(|changes| 2 * changes.delta.len() < description.len())
        {
            report = self.post_changes(&changes).await?;
        }
        let report = match report {
            Some(report) => report,
            None => self.post_body(description, None).await?,
        };
        self.wait_for_job(report, Some(staging)).await
    }

    /// Submits `source` without parsing it, and uploads its changed files, whose paths are relative
    /// to `directory`. Returns `None` unless it differs from an earlier file only in its inputs, and
    /// the cluster still has that one's graph. With `requires_path_names`, it also returns `None`
    /// unless `validate_output_names` accepts the outputs.
    pub async fn send_changed_inputs(
        &self,
        source: &SourceFile,
        directory: &Path,
        requires_path_names: bool,
    ) -> Result<Option<JobReport>> {
        let cache = self.client.base_cache.clone();
        let Some(cache) = cache.filter(|_| source.bytes.len() >= MIN_BASE_FILE_BYTES) else {
            return Ok(None);
        };
        let (own_cache, source) = (cache.clone(), source.clone());
        let match_entry = move |entry: Entry| {
            let Summary { file_key, has_path_names, .. } = entry.summary;
            (file_key == Some(source.get_key()) && (has_path_names || !requires_path_names))
                .then_some(())?;
            let Bindings { objects, layout } = entry.read_bindings()?;
            let changes = layout.as_ref()?.compare_values(&source.bytes, &objects)?;
            Some((entry, objects, layout?, changes))
        };
        let matching = move || own_cache.list_entries().into_iter().find_map(match_entry);
        let Some((entry, objects, layout, mut changes)) = run_blocking(matching).await else {
            return Ok(None);
        };

        let paths = layout.files.iter().map(|(path, _)| resolve_path(directory, path)).collect();
        let uploader = self.client.for_job_inputs();
        let mut uploads = Vec::new();
        for ((_, object), path) in
            layout.files.iter().zip(uploader.hash_or_ingest_paths(paths, false).await?)
        {
            // The parser names the line of the error.
            let Ok(path) = path else { return Ok(None) };
            if object.is_none_or(|object| objects[object as usize] != path.handle.hash) {
                changes.extend(object.map(|object| (object, path.handle.hash)));
                uploads.extend(path.objects);
            }
        }
        let Some(objects) = layout.apply_changes(objects, &changes) else { return Ok(None) };
        if !uploads.is_empty() {
            uploader.upload_objects(uploads).await?;
        }

        let changes = Changes::new(&entry, &GraphDelta::from_bindings(changes));
        let (job, has_files) = (self.job, !layout.files.is_empty());
        let staging = spawn_blocking(move || {
            let sketch = entry.summary.sketch.with_objects(&objects);
            let summary = Summary { job, sketch, ..entry.summary };
            cache.stage_entry(&summary, &Bindings { objects, layout: Some(layout) }, None)
        });
        match self.post_changes(&changes).await {
            Ok(Some(report)) => self.wait_for_job(report, Some(staging)).await.map(Some),
            // A deletion or a release has removed a file, which the caller then uploads again.
            Err(ClientError::Rejected(body))
                if body.code == ErrorCode::UnknownObjects && has_files =>
            {
                Ok(None)
            }
            other => other,
        }
    }

    /// Returns `None` if the cluster cannot use the base.
    async fn post_changes(&self, changes: &Changes) -> Result<Option<JobReport>> {
        match self.post_body(changes.delta.clone(), Some(changes.base)).await {
            Err(ClientError::Rejected(body))
                if matches!(body.code, ErrorCode::NotFound | ErrorCode::InvalidInput) =>
            {
                remove_entry(&changes.head_path);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    async fn post_body(&self, body: Bytes, base: Option<JobId>) -> Result<JobReport> {
        // A large graph is awaited by a second request, which detects a silent node sooner and is
        // cheap to repeat.
        let is_large = body.len() > MAX_SMALL_BODY_BYTES;
        let timeout = if is_large { Duration::ZERO } else { self.client.poll_timeout };
        let (job, wait, parameters) =
            (self.job, self.milestone.format_query(timeout), &self.parameters);
        let base = base.map_or_else(String::new, |base| format!("&base={base}"));
        let path = format!("/v1/jobs?job={job}&{wait}&{parameters}{base}");
        self.client.call(&Request::new_binary(Method::POST, path, body)).await
    }

    /// `report` is the reply to the submission.
    async fn wait_for_job(&self, report: JobReport, staging: Option<Staging>) -> Result<JobReport> {
        // An auditor's submission starts no job.
        let staging = staging.filter(|_| report.status.job == self.job);
        let committing = async {
            // Without the entry, the next submission only takes longer.
            join_task(staging?.await).await.and_then(StagedEntry::commit).ok()
        };
        tokio::join!(self.client.poll_job(report, self.milestone), committing).0
    }
}

fn compare_with_cache(cache: &BaseCache, graph: &Graph) -> Option<Changes> {
    let entry = cache.find_similar_entry(graph)?;
    Some(Changes::new(&entry, &GraphDelta::compare_graphs(&entry.read_graph()?, graph)))
}

fn describe_graph(
    job: JobId,
    graph: &Graph,
    description: &[u8],
    source: Option<(SourceFile, Vec<DataLine>)>,
) -> (Summary, Bindings) {
    let outputs = graph.labels().iter().filter(|label| label.is_output);
    let summary = Summary {
        job,
        description_hash: Kind::Blob.hash_bytes(description),
        sketch: Sketch::new(graph),
        file_key: source.as_ref().map(|(source, _)| source.get_key()),
        has_path_names: validate_output_names(outputs.map(|label| &*label.name)).is_ok(),
    };
    let objects = graph.objects().to_vec();
    let layout =
        source.and_then(|(file, lines)| FileLayout::new(&file.bytes, &lines, objects.len()));
    (summary, Bindings { objects, layout })
}
