//! A node's HTTP API. `docs/http-api.md` describes it, and `/v1/openapi.json` lists its routes.
//!
//! The gateway keeps no durable state, so any node answers any request. Every route that is not
//! explicitly public passes through `authentication::authenticate_request`, and every call into
//! the node names the caller's tenant.

mod authentication;
mod body;
mod buckets;
mod dashboard;
mod error;
mod extract;
mod health_survey;
mod isolation;
mod job_ids;
mod limits;
mod memory;
mod metrics;
mod routes;
mod stalled_body;
mod storage_quota;

pub use buckets::{BucketEndpoint, S3Provider};
pub use limits::GatewayOptions;
pub use routes::describe_api;

use hashfold_audit::Signer;
use hashfold_node::{Node, RequestBudget};
use limits::RateLimiter;
use std::sync::Arc;

struct GatewayState {
    node: Node,
    signer: Signer,
    options: GatewayOptions,
    buffer_budget: RequestBudget,
    /// Limits the requests that append to the control log, which every node stores.
    write_limiter: RateLimiter,
    /// Parsing a large graph file uses every core, and a multiple of its size in memory.
    parser_permits: Arc<tokio::sync::Semaphore>,
    buckets: buckets::BucketService,
    health_survey: health_survey::HealthSurvey,
    metrics: metrics::Metrics,
}

type Gateway = Arc<GatewayState>;

pub fn create_router(node: Node, signer: Signer, options: GatewayOptions) -> axum::Router {
    let gateway = Arc::new(GatewayState {
        node,
        signer,
        buffer_budget: RequestBudget::default(),
        write_limiter: RateLimiter::new(options.max_submissions_per_second),
        parser_permits: Arc::new(tokio::sync::Semaphore::new(1)),
        buckets: buckets::BucketService::new(options.bucket_endpoints.clone()),
        health_survey: Default::default(),
        metrics: Default::default(),
        options,
    });
    routes::create_router(gateway)
}

impl GatewayState {
    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.node.tasks().run_blocking(work).await
    }
}
