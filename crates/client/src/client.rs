//! The client's handle and options.

use crate::api::{JobStatus, binary};
use crate::base_cache::BaseCache;
use crate::buckets::WriteFence;
use crate::cache_directory::find_cache_directory;
use crate::connection::{Connection, Request};
use crate::{ClientError, Result};
use hyper::Method;
use serde::{Serialize, de::DeserializeOwned};
use std::{path::PathBuf, sync::Arc, time::Duration};

const MIN_POLL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct ClientOptions {
    /// The URLs of any nodes.
    pub endpoints: Vec<String>,
    pub token: String,
    /// Verifies `https` endpoints. Without it, the system's certificates do.
    pub ca_certificate_pem: Option<String>,
    /// How long a request is retried after its first failure.
    pub retry_timeout: Duration,
    /// Keeps the last large graphs, so that the next ones are sent as their changes.
    pub cache_directory: Option<PathBuf>,
}

impl ClientOptions {
    pub fn new(endpoints: Vec<String>, token: String) -> Self {
        Self {
            endpoints,
            token,
            ca_certificate_pem: None,
            retry_timeout: Duration::from_secs(30),
            cache_directory: find_cache_directory("graphs"),
        }
    }
}

/// Byte counts are increments.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    Hashed {
        byte_count: u64,
    },
    UploadStarted {
        total_bytes: u64,
    },
    Uploaded {
        byte_count: u64,
    },
    Downloaded {
        byte_count: u64,
    },
    /// The status of a job that is still unfinished.
    Job(&'a JobStatus),
}

type ProgressCallback = Arc<dyn Fn(Progress<'_>) + Send + Sync>;

/// A connection to a cluster. Its methods need a Tokio runtime, and retry on other nodes.
#[derive(Clone)]
pub struct Client {
    pub(crate) connection: Arc<Connection>,
    pub(crate) base_cache: Option<BaseCache>,
    pub(crate) write_fence: Arc<WriteFence>,
    progress_callback: Option<ProgressCallback>,
    /// The longest time for which a node holds a request for an unfinished job.
    pub(crate) poll_timeout: Duration,
    /// See [`Self::for_job_inputs`].
    pub(crate) sends_inputs: bool,
}

impl Client {
    /// Makes no request.
    pub fn new(options: ClientOptions) -> Result<Self> {
        let connection = Arc::new(Connection::new(&options)?);
        let base_cache = options.cache_directory.map(|path| BaseCache::new(path, &options.token));
        Ok(Self {
            connection,
            base_cache,
            write_fence: Arc::default(),
            progress_callback: None,
            sends_inputs: false,
            // Only a reply restarts the retry timeout, so a longer poll would use it up on healthy nodes.
            poll_timeout: (options.retry_timeout / 10).clamp(MIN_POLL_TIMEOUT, MAX_POLL_TIMEOUT),
        })
    }

    /// A handle on the same connections that calls `callback` from any thread. It reports a job's
    /// status every `interval`, and still returns as soon as the job finishes.
    pub fn with_progress(
        &self,
        interval: Duration,
        callback: impl Fn(Progress<'_>) + Send + Sync + 'static,
    ) -> Self {
        Self { progress_callback: Some(Arc::new(callback)), poll_timeout: interval, ..self.clone() }
    }

    pub(crate) fn report_progress(&self, progress: Progress<'_>) {
        if let Some(callback) = &self.progress_callback {
            callback(progress);
        }
    }

    /// Whether the node at `endpoint` serves clients now. It makes one attempt.
    pub async fn is_ready(&self, endpoint: &str) -> bool {
        self.connection.probe_path(endpoint, "/v1/ready", Duration::from_secs(2)).await
    }

    pub(crate) async fn call<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let decode = |body: bytes::Bytes| match request.is_binary {
            true => binary::decode_value(&body),
            false => serde_json::from_slice(&body).map_err(|error| error.to_string()),
        };
        self.connection.call(request, &[], decode).await
    }

    /// Requests any JSON route. `path` includes the query string.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(&Request::new_json(Method::GET, path)).await
    }

    pub(crate) async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let body = serde_json::to_vec(body)
            .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        self.call(&Request { body: body.into(), ..Request::new_json(method, path) }).await
    }
}

/// Runs `work` outside the async workers, and propagates its panic.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(work).await).await
}

pub(crate) async fn join_task<T>(result: Result<T, tokio::task::JoinError>) -> T {
    match result.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(payload)) => std::panic::resume_unwind(payload),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Runs `futures` as tasks, at most `concurrency` at once, and returns their values in order of
/// completion. The first error cancels the rest.
pub(crate) async fn run_concurrently<T: Send + 'static>(
    futures: Vec<impl Future<Output = Result<T>> + Send + 'static>,
    concurrency: usize,
) -> Result<Vec<T>> {
    let mut values = Vec::with_capacity(futures.len());
    let mut futures = futures.into_iter();
    let mut tasks: tokio::task::JoinSet<_> = futures.by_ref().take(concurrency).collect();
    while let Some(result) = tasks.join_next().await {
        values.push(join_task(result).await?);
        tasks.extend(futures.next());
    }
    Ok(values)
}
