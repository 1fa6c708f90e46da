//! A client, which calls random nodes as the HTTP gateway does and tells the checker every reply.

mod closures;
mod jobs;
mod load;
mod objects;
mod quota;
mod removals;

pub use jobs::UNKNOWN_INPUT_PREFIX;
pub use load::Load;
pub use quota::{QUOTA_TENANT, UploadHistory};
pub use removals::Deletion;

use crate::cluster::Cluster;
use crate::random::Random;
use hashfold_control::Command;
use hashfold_node::Node;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY_MS: u64 = 1000;

/// The last error of a request that did not succeed.
pub type Result<T, E = String> = std::result::Result<T, E>;

pub struct Client {
    cluster: Arc<Cluster>,
    random: Random,
    /// How long one operation retries.
    pub retry_timeout: Duration,
}

pub fn describe_error(error: impl std::fmt::Debug) -> String {
    format!("{error:?}")
}

impl Client {
    pub fn new(cluster: Arc<Cluster>, seed: u64, retry_timeout: Duration) -> Self {
        Self { cluster, random: Random::new(seed), retry_timeout }
    }

    pub fn advance_time(&self) -> u64 {
        self.cluster.checker.advance_time()
    }

    /// Runs `request` inside random nodes until it succeeds.
    pub async fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        request: impl Fn(Node) -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.retry_timeout;
        let mut error = "no node is ready".to_owned();
        loop {
            let mut nodes = self.cluster.list_running_nodes();
            // Only submissions to the same node wait for one another.
            if self.cluster.settings.is_overloaded && self.random.draw_bool(0.75) {
                nodes.truncate(1);
            }
            if let Some(node) = self.random.choose_item(&nodes) {
                let (tasks, handling) = (node.tasks().clone(), request(node.clone()));
                let running_request = self.cluster.running_requests.clone();
                let reply = tasks.spawn_with_result(async move {
                    let _running_request = running_request;
                    node.control().is_ready().then_some(())?;
                    timeout(REQUEST_TIMEOUT, handling).await.ok()
                });
                match timeout(REQUEST_TIMEOUT, reply).await {
                    Ok(Some(Some(Ok(value)))) => return Ok(value),
                    Ok(Some(Some(Err(reason)))) => error = reason,
                    // The node is not ready, or stopped.
                    Ok(_) => {}
                    Err(_) => error = "the request timed out".into(),
                }
            }
            tracing::debug!(error, "a request failed");
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(self.random.draw_duration(MAX_RETRY_DELAY_MS)).await;
        }
    }

    pub async fn propose(&mut self, command: Command) -> Result<()> {
        self.call(|node| {
            let command = command.clone();
            async move { node.control().propose(command).await.map(drop).map_err(describe_error) }
        })
        .await
    }
}
