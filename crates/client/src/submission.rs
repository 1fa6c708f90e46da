//! Sends a graph, or only its difference from the graph of an earlier job.

use crate::api::{ErrorCode, JobOptions, JobReport, Milestone, validate_label};
use crate::base_cache::{
    BaseCache, Bindings, Entry, FileKey, Sketch, StagedEntry, Summary, remove_entry,
};
use crate::buckets::resolve_path;
use crate::client::{join_task, run_blocking};
use crate::connection::{MAX_SMALL_BODY_BYTES, Request};
use crate::graph_file::{
    DataLine, FileLayout, GraphFile, MAX_FILE_BYTES, MIN_PREFIXED_FILE_BYTES, Retention,
    read_prefix,
};
use crate::{Client, ClientError, LocalObject, Result, Source, validate_output_names};
use bytes::Bytes;
use hashfold_model::{Graph, GraphDelta, Hash, JobId, Kind, MIN_BASE_STEP_COUNT, Set, Tree};
use hyper::Method;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::task::{JoinHandle, spawn_blocking};

/// No smaller file has `MIN_BASE_STEP_COUNT` steps.
const MIN_BASE_FILE_BYTES: usize = 16 * MIN_BASE_STEP_COUNT;
/// A smaller file is read sooner than a request is answered.
const MIN_ANNOUNCED_FILE_BYTES: usize = 8 << 20;
/// The parser waits for the announcement, which is not worth a retry.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Hashing more files takes longer than parsing, and would be repeated if the base is gone.
const MAX_UNPARSED_FILE_COUNT: usize = 64;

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
    /// No option limits or changes how steps execute.
    allows_prefix: bool,
    /// Files that are probably stored. They are uploaded if necessary before a whole graph is sent.
    deferred_objects: Vec<LocalObject>,
}

/// A delta, with the job and the cache entry of its base.
struct Changes {
    base: JobId,
    head_path: PathBuf,
    delta: Bytes,
}

/// An entry that is being written beside the request.
type Staging = JoinHandle<io::Result<StagedEntry>>;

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
        let JobOptions { execute_twice, budget, expire_after, label, priority, attachments } =
            options;
        label.as_deref().map(validate_label).transpose().map_err(ClientError::InvalidInput)?;
        let expire_after_ms =
            expire_after.map(|duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX));
        let parameters = (
            ("execute_twice", execute_twice),
            ("budget", budget),
            ("expire_after_ms", expire_after_ms),
            ("label", label),
            ("priority", priority.as_str()),
            ("attachments", attachments.map(|hash| hash.to_string())),
        );
        let parameters = serde_urlencoded::to_string(parameters).expect("every value is a scalar");
        let allows_prefix = !execute_twice && budget.is_none();
        Ok(Submission {
            client: self,
            job: JobId(rand::random()),
            milestone,
            parameters,
            allows_prefix,
            deferred_objects: Vec::new(),
        })
    }
}

impl Submission<'_> {
    /// Like [`Client::upload_files`] for a job's inputs. It leaves the files of the latest large graph
    /// to [`Self::send_graph`], which need not ask for them while that graph's job keeps them.
    pub async fn upload_files(
        &mut self,
        file: &mut GraphFile<'_>,
        directory: &Path,
    ) -> Result<Vec<Hash>> {
        let uploader = self.client.for_job_inputs();
        let (hashes, mut objects) = uploader.hash_files(file, directory).await?;
        discard_unused_objects(file, &mut objects);
        self.deferred_objects.clear();
        if let Some(cache) =
            self.client.base_cache.as_ref().filter(|_| hashes.len() > MAX_UNPARSED_FILE_COUNT)
        {
            let known = cache.list_entries().first().and_then(Entry::read_bindings);
            let known: Set<Hash> =
                known.into_iter().flat_map(|bindings| bindings.objects).collect();
            // A new tree may have any of them as an entry.
            if objects.iter().all(|object| object.handle.kind == Kind::Blob) {
                self.deferred_objects =
                    objects.extract_if(.., |object| known.contains(&object.handle.hash)).collect();
            }
        }
        uploader.store_objects(objects, false, Some(file)).await?;
        Ok(hashes)
    }

    /// Submits `graph`, whose objects must be stored. With the file that it was built from, the next
    /// such file may be submitted by [`Self::send_changed_inputs`].
    pub async fn send_graph(
        &self,
        graph: &Graph,
        source: Option<(SourceFile, Vec<DataLine>)>,
    ) -> Result<JobReport> {
        let cache = self.client.base_cache.clone();
        let Some(cache) = cache.filter(|_| graph.step_count() >= MIN_BASE_STEP_COUNT) else {
            return self.wait_for_job(self.post_graph(graph.encode().into()).await?, None).await;
        };
        let (job, graph) = (self.job, graph.clone());
        let (own_cache, own_graph) = (cache.clone(), graph.clone());
        let comparing = run_blocking(move || compare_with_cache(&own_cache, &own_graph));
        let own_graph = graph.clone();
        let (changes, description) =
            tokio::join!(comparing, run_blocking(move || Bytes::from(own_graph.encode())));
        let own_description = description.clone();
        let stage_entry = move || {
            let (summary, bindings) = describe_graph(job, &graph, &own_description, source);
            cache.stage_entry(&summary, &bindings, Some(&own_description))
        };
        let Some(changes) = changes.filter(|changes| 2 * changes.delta.len() < description.len())
        else {
            // The reply comes once a large job has started, and the entry must not delay that.
            let report = self.post_graph(description).await?;
            return self.wait_for_job(report, Some(spawn_blocking(stage_entry))).await;
        };
        let staging = spawn_blocking(stage_entry);
        let report = match self.post_changes(&changes).await? {
            Some(report) => report,
            None => self.post_graph(description).await?,
        };
        self.wait_for_job(report, Some(staging)).await
    }

    /// Submits the graph file at `path` without parsing it, and uploads its changed files, whose paths
    /// are relative to `directory`. Returns `None` unless it differs from an earlier file only in its
    /// inputs, and the cluster accepts those. With `requires_path_names`, it also returns `None` unless
    /// `validate_output_names` accepts the outputs.
    pub async fn send_changed_inputs(
        &self,
        path: &Path,
        retention: Retention,
        directory: &Path,
        requires_path_names: bool,
    ) -> Result<Option<JobReport>> {
        let cache = self.client.base_cache.clone();
        let Some((cache, (file, size))) = cache.zip(open_large_file(path, MIN_BASE_FILE_BYTES))
        else {
            return Ok(None);
        };
        let own_cache = cache.clone();
        let match_entry = move |entry: Entry| {
            let Summary { file_key, has_path_names, .. } = entry.summary;
            (file_key == Some(FileKey { size, retention })
                && (has_path_names || !requires_path_names))
                .then_some(())?;
            let Bindings { objects, layout } = entry.read_bindings()?;
            let layout = layout.filter(|layout| layout.files.len() <= MAX_UNPARSED_FILE_COUNT)?;
            let changes = layout.compare_values(&file, size, &objects)?;
            Some((entry, objects, layout, changes))
        };
        let matching = move || own_cache.list_entries().into_iter().find_map(match_entry);
        let Some((entry, objects, layout, mut changes)) = run_blocking(matching).await else {
            return Ok(None);
        };

        let paths = layout.files.iter().map(|(path, _)| resolve_path(directory, path)).collect();
        let uploader = self.client.for_job_inputs();
        let mut uploads = Vec::new();
        for ((_, object), path) in
            layout.files.iter().zip(uploader.hash_or_ingest_paths(paths, false, None).await?)
        {
            // The parser names the line of the error.
            let Ok(path) = path else { return Ok(None) };
            if let Some(object) =
                object.filter(|index| objects[*index as usize] != path.handle.hash)
            {
                changes.push((object, path.handle.hash));
                uploads.extend(path.objects);
            }
        }
        let Some(objects) = layout.apply_changes(objects, &changes) else { return Ok(None) };
        if !uploads.is_empty() {
            uploader.upload_objects(uploads).await?;
        }

        let changes = Changes::new(&entry, &GraphDelta::from_bindings(changes));
        let job = self.job;
        let staging = spawn_blocking(move || {
            let sketch = entry.summary.sketch.with_objects(&objects);
            let summary = Summary { job, sketch, ..entry.summary };
            cache.stage_entry(&summary, &Bindings { objects, layout: Some(layout) }, None)
        });
        let Some(report) = self.post_changes(&changes).await? else { return Ok(None) };
        self.wait_for_job(report, Some(staging)).await.map(Some)
    }

    /// Lets the cluster prepare for the large graph file at `path`, and compile the procedures of its
    /// first steps, while the caller reads all of it. A failure costs only time.
    pub async fn send_prefix(&self, path: &Path) {
        let Some((file, size)) = open_large_file(path, MIN_ANNOUNCED_FILE_BYTES) else { return };
        let post_prefix = async |query: String, body: Bytes| {
            let path = format!("/v1/jobs/{}/prefix{query}", self.job);
            let request = Request::new_binary(Method::POST, path, body);
            self.client.connection.call(&request, &[], |_| Ok(())).await.ok();
        };
        let has_prefix = self.allows_prefix && size >= MIN_PREFIXED_FILE_BYTES;
        let reading =
            run_blocking(move || has_prefix.then(|| read_prefix(&file))?.map(|g| g.encode()));
        let announcing = post_prefix(format!("?file_bytes={size}"), Bytes::new());
        let announcing = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, announcing);
        if let (Some(body), Ok(())) = tokio::join!(reading, announcing) {
            post_prefix(String::new(), body.into()).await;
        }
    }

    /// Returns `None` if the whole graph must be sent.
    async fn post_changes(&self, changes: &Changes) -> Result<Option<JobReport>> {
        match self.post_body(changes.delta.clone(), Some(changes.base)).await {
            Err(ClientError::Rejected(body))
                if matches!(body.code, ErrorCode::NotFound | ErrorCode::InvalidInput) =>
            {
                remove_entry(&changes.head_path);
                Ok(None)
            }
            // The whole submission uploads a removed file again, or names the line of an unknown hash.
            Err(ClientError::Rejected(body)) if body.code == ErrorCode::UnknownObjects => Ok(None),
            result => result.map(Some),
        }
    }

    async fn post_graph(&self, description: Bytes) -> Result<JobReport> {
        if !self.deferred_objects.is_empty() {
            self.client.for_job_inputs().upload_objects(self.deferred_objects.clone()).await?;
        }
        self.post_body(description, None).await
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

/// Discards the objects that no step reaches through a `file` or `hash` line. The description omits
/// them, so no release would remove them. Each tree of `objects` must follow its entries.
fn discard_unused_objects(file: &GraphFile<'_>, objects: &mut Vec<LocalObject>) {
    if objects.iter().all(|object| object.consumer.is_some()) {
        return;
    }
    let mut used_hashes = Set::from_iter(file.list_consumed_hashes());
    for LocalObject { handle, source, .. } in objects.iter().rev() {
        if let (Kind::Tree, Source::Memory(bytes)) = (handle.kind, source)
            && used_hashes.contains(&handle.hash)
        {
            let tree = Tree::decode(bytes).expect("the client has encoded the tree");
            used_hashes.extend(tree.entries().iter().map(|entry| entry.handle.hash));
        }
    }
    objects.retain(|object| object.consumer.is_some() || used_hashes.contains(&object.handle.hash));
}

/// Returns the file with its size. A pipe can be read only once, so it is left to the parser.
fn open_large_file(path: &Path, min_bytes: usize) -> Option<(File, usize)> {
    path.metadata()
        .ok()
        .filter(|metadata| metadata.is_file() && metadata.len() >= min_bytes as u64)?;
    let file = File::open(path).ok()?;
    let size = file.metadata().ok()?.len() as usize;
    (size <= MAX_FILE_BYTES).then_some((file, size))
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
    let outputs = graph.labels().iterate_outputs();
    let summary = Summary {
        job,
        description_hash: Kind::Blob.hash_bytes(description),
        sketch: Sketch::new(graph),
        file_key: source
            .as_ref()
            .map(|(source, _)| FileKey { size: source.bytes.len(), retention: source.retention }),
        has_path_names: validate_output_names(outputs.map(|label| label.name)).is_ok(),
    };
    let objects = graph.objects().to_vec();
    let layout =
        source.and_then(|(file, lines)| FileLayout::new(&file.bytes, &lines, objects.len()));
    (summary, Bindings { objects, layout })
}
