//! Ends requests that a node cannot finish because it has lost the cluster.

use crate::Gateway;
use crate::authentication::require_readiness;
use crate::error::{ApiError, Result};
use axum::extract::{Request, State};
use axum::{middleware::Next, response::Response};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Their total duration exceeds that of an election.
const MAX_FAILED_CHECK_COUNT: usize = 20;

/// A request for a computation waits for a job or a check without a timeout. The client would wait
/// too, since the node still answers its probes.
pub async fn end_isolated_request(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if !request.uri().path().starts_with("/v1/computations/") {
        return Ok(next.run(request).await);
    }
    tokio::select! {
        biased;
        response = next.run(request) => Ok(response),
        error = wait_for_isolation(&gateway) => Err(error),
    }
}

async fn wait_for_isolation(gateway: &Gateway) -> ApiError {
    let mut failed_count = 0;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        match require_readiness(gateway) {
            Ok(()) => failed_count = 0,
            Err(error) if failed_count == MAX_FAILED_CHECK_COUNT => return error,
            Err(_) => failed_count += 1,
        }
    }
}
