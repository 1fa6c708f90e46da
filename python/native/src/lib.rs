//! `hashfold._native`: blocking bindings to the Rust client. `hashfold/_native.pyi` has the types.
//!
//! Graphs are held as [`Definitions`], and replies cross the boundary as the HTTP API's JSON
//! records, so the Python package contains no hashing or encoding of its own.

mod commit;
mod definitions;
mod export;
mod job_queries;
mod listing;
mod paged_map;
mod planner;
mod refs;
mod shares;
mod storage;

use bytes::Bytes;
use definitions::Definitions;
use hashfold_client::api::{
    Answer, AnswerRecord, ErrorCode, JobOptions, JobReport, JobReportRecord,
};
use hashfold_client::graph_file::Retention;
use hashfold_client::{
    Client, ClientError, ClientOptions, ClusterDirectory, Progress, hash_paths, resolve_files,
};
use hashfold_model::{Graph, Hash, Kind};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use std::collections::HashMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Runtime;

pyo3::import_exception!(hashfold.errors, ForbiddenError);
pyo3::import_exception!(hashfold.errors, InvalidInputError);
pyo3::import_exception!(hashfold.errors, UnavailableError);
pyo3::import_exception!(hashfold.errors, UnknownObjectsError);

const KERNELS: &[u8] = include_bytes!("../../../procedures/modules/arrays.wasm");
const EXTENDED_KERNELS: &[u8] = include_bytes!("../../../procedures/modules/arrays_extended.wasm");
/// How often a blocked call reports progress and handles signals.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn convert_error(error: ClientError) -> PyErr {
    match error.is_retryable() {
        true => UnavailableError::new_err(error.to_string()),
        false if error.get_code() == Some(ErrorCode::Forbidden) => {
            ForbiddenError::new_err(error.to_string())
        }
        false if error.get_code() == Some(ErrorCode::UnknownObjects) => {
            UnknownObjectsError::new_err(error.to_string())
        }
        false => InvalidInputError::new_err(error.to_string()),
    }
}

fn parse_identifier<T: FromStr<Err: Display>>(text: &str) -> PyResult<T> {
    text.parse().map_err(|error| InvalidInputError::new_err(format!("{text:?}: {error}")))
}

fn parse_hashes(texts: &[String]) -> PyResult<Vec<Hash>> {
    texts.iter().map(|text| parse_identifier(text)).collect()
}

fn encode_json(value: impl serde::Serialize) -> String {
    serde_json::to_string(&value).expect("API records have string keys")
}

fn encode_answers(answers: &[Answer]) -> String {
    encode_json(answers.iter().map(AnswerRecord::from).collect::<Vec<_>>())
}

/// The JSON form of the report, and its small results by their hashes.
type EncodedReport = (String, HashMap<String, Vec<u8>>);

fn encode_report(JobReport { status, outputs, small_results }: JobReport) -> EncodedReport {
    let outputs = outputs.iter().map(AnswerRecord::from).collect();
    let pair_with_hash = |bytes: Bytes| (Kind::Blob.hash_bytes(&bytes).to_string(), bytes.into());
    let small_results = small_results.into_iter().map(pair_with_hash).collect();
    (encode_json(JobReportRecord { status, outputs }), small_results)
}

/// Uploaded bytes, bytes to upload, finished steps and all steps.
#[derive(Default)]
struct Counters([AtomicU64; 4]);

impl Counters {
    fn record_progress(&self, progress: Progress<'_>) {
        let [uploaded_bytes, upload_bytes, finished_steps, steps] = &self.0;
        match progress {
            Progress::Uploaded { byte_count } => _ = uploaded_bytes.fetch_add(byte_count, Relaxed),
            Progress::UploadStarted { total_bytes } => {
                _ = upload_bytes.fetch_add(total_bytes, Relaxed)
            }
            Progress::Job(status) => {
                finished_steps.store(status.finished_step_count, Relaxed);
                steps.store(status.step_count, Relaxed);
            }
            _ => {}
        }
    }
}

/// A graph whose files are stored.
#[pyclass(frozen)]
struct UploadedGraph {
    graph: Graph,
    /// By the paths of its `file` lines.
    #[pyo3(get)]
    file_hashes: HashMap<String, String>,
}

#[pyclass(frozen)]
struct Connection {
    client: Client,
    runtime: Runtime,
}

impl Connection {
    fn open(options: ClientOptions) -> PyResult<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let client = runtime.block_on(async { Client::new(options) }).map_err(convert_error)?;
        Ok(Self { client, runtime })
    }

    /// Runs `request` without the GIL. An exception from a signal handler or from `on_progress`,
    /// which receives the [`Counters`], abandons it.
    fn run_request<T: Send, F: Future<Output = Result<T, ClientError>> + Send>(
        &self,
        python: Python<'_>,
        on_progress: Option<Bound<'_, PyAny>>,
        request: impl FnOnce(Client) -> F,
    ) -> PyResult<T> {
        let counters = Arc::new(Counters::default());
        let shared = counters.clone();
        let mut future = Box::pin(request(match on_progress {
            Some(_) => {
                self.client.with_progress(POLL_INTERVAL, move |item| shared.record_progress(item))
            }
            None => self.client.clone(),
        }));
        loop {
            let poll = async { tokio::time::timeout(POLL_INTERVAL, &mut future).await };
            if let Ok(result) = python.detach(|| self.runtime.block_on(poll)) {
                return result.map_err(convert_error);
            }
            python.check_signals()?;
            if let Some(callback) = &on_progress {
                let [uploaded_bytes, upload_bytes, finished_steps, steps] =
                    counters.0.each_ref().map(|counter| counter.load(Relaxed));
                callback.call1((uploaded_bytes, upload_bytes, finished_steps, steps))?;
            }
        }
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        endpoints: Vec<String>,
        token: String,
        ca_certificate_pem: Option<String>,
    ) -> PyResult<Self> {
        Self::open(ClientOptions { ca_certificate_pem, ..ClientOptions::new(endpoints, token) })
    }

    #[staticmethod]
    fn open_directory(path: PathBuf, token: Option<String>) -> PyResult<Self> {
        let options = ClusterDirectory::open(&path)
            .and_then(|directory| {
                directory.validate_endpoints().and(directory.get_client_options())
            })
            .map_err(|error| InvalidInputError::new_err(format!("{}: {error}", path.display())))?;
        Self::open(ClientOptions { token: token.unwrap_or(options.token), ..options })
    }

    fn upload_graph(
        &self,
        python: Python<'_>,
        definitions: &Definitions,
        blobs: Vec<PyBackedBytes>,
        on_progress: Option<Bound<'_, PyAny>>,
    ) -> PyResult<UploadedGraph> {
        self.run_request(python, on_progress, async |client| {
            let (client, names) = (client.for_job_inputs(), definitions.list_names());
            let mut file = definitions.assemble_file(&names)?;
            client.store_blobs(blobs.into_iter().map(Bytes::from_owner).collect(), false).await?;
            let paths: Vec<String> =
                file.list_files().iter().map(|file| file.path.into()).collect();
            let hashes = client.upload_files(&mut file, Path::new("")).await?;
            let file_hashes = paths.into_iter().zip(hashes.iter().map(Hash::to_string)).collect();
            Ok(UploadedGraph { graph: file.into_graph(Retention::Outputs)?, file_hashes })
        })
    }

    fn submit_graph(
        &self,
        python: Python<'_>,
        graph: &UploadedGraph,
        waits_for_end: bool,
        options: (bool, Option<u64>, Option<std::time::Duration>, Option<String>, String),
        attachments: Vec<PathBuf>,
        on_progress: Option<Bound<'_, PyAny>>,
    ) -> PyResult<EncodedReport> {
        let (execute_twice, budget, expire_after, label, priority) = options;
        let priority =
            priority.parse().map_err(pyo3::exceptions::PyValueError::new_err::<String>)?;
        self.run_request(python, on_progress, async |client| {
            let attachments = client.store_attachments(&attachments).await?;
            let options =
                JobOptions { execute_twice, budget, expire_after, label, priority, attachments };
            Ok(encode_report(match waits_for_end {
                true => client.run_graph(&graph.graph, &options).await?,
                false => JobReport {
                    status: client.submit_graph(&graph.graph, &options).await?,
                    outputs: vec![],
                    small_results: vec![],
                },
            }))
        })
    }

    /// `sizes` are those of the `hash` lines that a submission would store.
    fn estimate_graph(
        &self,
        python: Python<'_>,
        definitions: &Definitions,
        sizes: HashMap<String, u64>,
    ) -> PyResult<String> {
        let parse_entry = |(hash, size): (&String, &u64)| Ok((parse_identifier(hash)?, *size));
        let sizes = sizes.iter().map(parse_entry).collect::<PyResult<_>>()?;
        self.run_request(python, None, async |client| {
            let names = definitions.list_names();
            let mut file = definitions.assemble_file(&names)?;
            let paths: Vec<PathBuf> =
                file.list_files().iter().map(|file| file.path.into()).collect();
            let (_, objects) = resolve_files(&mut file, hash_paths(&paths, &|_| {}))?;
            client.estimate_graph(&file.into_graph(Retention::Outputs)?, &objects, &sizes).await
        })
        .map(encode_json)
    }

    fn wait_for_report(
        &self,
        python: Python<'_>,
        job: &str,
        on_progress: Option<Bound<'_, PyAny>>,
    ) -> PyResult<EncodedReport> {
        let job = parse_identifier(job)?;
        self.run_request(python, on_progress, async |client| client.wait_for_report(job).await)
            .map(encode_report)
    }

    fn get_job_status(&self, python: Python<'_>, job: &str) -> PyResult<String> {
        let job = parse_identifier(job)?;
        self.run_request(python, None, async |client| client.get_job_status(job).await)
            .map(encode_json)
    }

    fn get_cluster_status(&self, python: Python<'_>) -> PyResult<String> {
        self.run_request(python, None, async |client| client.get_cluster_status().await)
            .map(encode_json)
    }

    fn cancel_job(&self, python: Python<'_>, job: &str) -> PyResult<String> {
        let job = parse_identifier(job)?;
        self.run_request(python, None, async |client| client.cancel_job(job).await).map(encode_json)
    }

    fn release_job(&self, python: Python<'_>, job: &str) -> PyResult<u64> {
        let job = parse_identifier(job)?;
        self.run_request(python, None, async |client| {
            Ok(client.release_job(job).await?.removed_bytes)
        })
    }

    fn delete_objects(
        &self,
        python: Python<'_>,
        hashes: Vec<String>,
        is_recursive: bool,
    ) -> PyResult<String> {
        let hashes = parse_hashes(&hashes)?;
        self.run_request(python, None, async |client| {
            client.delete_objects(&hashes, is_recursive).await
        })
        .map(encode_json)
    }

    fn lookup_results(&self, python: Python<'_>, computations: Vec<String>) -> PyResult<String> {
        let hashes = parse_hashes(&computations)?;
        Ok(encode_answers(
            &self.run_request(python, None, async |client| client.lookup_results(&hashes).await)?,
        ))
    }

    fn get_check_warning(&self, python: Python<'_>) -> PyResult<Option<&'static str>> {
        self.run_request(python, None, async |client| Ok(client.get_check_warning().await))
    }

    fn verify_step(
        &self,
        python: Python<'_>,
        computation: &str,
        covers_ancestry: bool,
    ) -> PyResult<String> {
        let hash = parse_identifier(computation)?;
        let request = async |client: Client| client.verify_step(hash, covers_ancestry).await;
        Ok(encode_json(AnswerRecord::from(&self.run_request(python, None, request)?)))
    }

    fn put_paths(
        &self,
        python: Python<'_>,
        paths: Vec<PathBuf>,
        is_input: bool,
    ) -> PyResult<Vec<String>> {
        let handles = self.run_request(python, None, async |client| match is_input {
            true => client.for_job_inputs().store_paths(&paths, false).await,
            false => client.put_paths(&paths).await,
        })?;
        Ok(handles.iter().map(|handle| handle.hash.to_string()).collect())
    }

    fn protect_objects(&self, python: Python<'_>, hashes: Vec<String>) -> PyResult<()> {
        let hashes = parse_hashes(&hashes)?;
        self.run_request(python, None, async |client| client.protect_objects(&hashes).await)
    }

    fn find_missing_objects(
        &self,
        python: Python<'_>,
        hashes: Vec<String>,
        counts_inputs: bool,
    ) -> PyResult<Vec<String>> {
        let hashes = parse_hashes(&hashes)?;
        let missing = self.run_request(python, None, async |client| {
            let client = if counts_inputs { client.for_job_inputs() } else { client };
            client.find_missing_objects(&hashes).await
        })?;
        Ok(missing.iter().map(Hash::to_string).collect())
    }

    fn get_blobs<'py>(
        &self,
        python: Python<'py>,
        hashes: Vec<String>,
    ) -> PyResult<Vec<Bound<'py, PyBytes>>> {
        let hashes = parse_hashes(&hashes)?;
        let objects =
            self.run_request(python, None, async |client| client.get_objects(&hashes).await)?;
        let convert_object = |object: hashfold_model::Object| match object.handle() {
            handle if handle.kind == Kind::Blob => Ok(PyBytes::new(python, object.bytes())),
            handle => {
                Err(InvalidInputError::new_err(format!("object {} is not a blob", handle.hash)))
            }
        };
        objects.into_iter().map(convert_object).collect()
    }

    fn download_object(&self, python: Python<'_>, hash: &str, path: PathBuf) -> PyResult<()> {
        let hash = parse_identifier(hash)?;
        self.run_request(python, None, async |client| client.download(hash, &path).await)
    }
}

#[pyfunction]
fn hash_blob(contents: &[u8]) -> String {
    Kind::Blob.hash_bytes(contents).to_string()
}

/// Hashes a file of any size in bounded memory.
#[pyfunction]
fn hash_file(python: Python<'_>, path: PathBuf) -> PyResult<String> {
    let hashed = python.detach(|| hashfold_client::hash_paths(&[path], &|_| {}).remove(0));
    Ok(hashed.map_err(convert_error)?.handle.hash.to_string())
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("EXTENDED_KERNELS", PyBytes::new(module.py(), EXTENDED_KERNELS))?;
    module.add("KERNELS", PyBytes::new(module.py(), KERNELS))?;
    module.add("PENDING_NAME_PREFIX", hashfold_client::api::PENDING_NAME_PREFIX)?;
    module.add("CLAIM_DIRECTORY", hashfold_client::CLAIM_DIRECTORY)?;
    module.add_function(wrap_pyfunction!(export::export_tree, module)?)?;
    commit::add_bindings(module)?;
    module.add_class::<Connection>()?;
    module.add_class::<storage::BucketConnection>()?;
    module.add_class::<storage::TreeConnection>()?;
    module.add_class::<refs::RefConnection>()?;
    module.add_class::<shares::ShareConnection>()?;
    module.add_class::<job_queries::JobQueryConnection>()?;
    module.add_class::<UploadedGraph>()?;
    module.add_class::<Definitions>()?;
    module.add_class::<planner::Invocations>()?;
    module.add_function(wrap_pyfunction!(listing::list_local_files, module)?)?;
    module.add_function(wrap_pyfunction!(planner::plan_steps, module)?)?;
    module.add_function(wrap_pyfunction!(planner::call_with_stack, module)?)?;
    module.add_function(wrap_pyfunction!(hash_file, module)?)?;
    module.add_function(wrap_pyfunction!(hash_blob, module)?)
}
