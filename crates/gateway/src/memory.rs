//! Reserves the memory of requests. One that finds none waits, and then gets status 429.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::{Gateway, GatewayState};
use axum::extract::{Request, State};
use axum::{body::Body, middleware::Next, response::Response};
use bytes::Bytes;
use hashfold_client::api::ErrorCode;
use hashfold_model::{SharedLimit, TenantId};
use hashfold_node::{MEMORY_WAIT_TIMEOUT, Reservation};
use http_body::Body as _;
use http_body_util::BodyExt;
use std::sync::Arc;

/// A smaller body is outside the budget, so that transfers cannot starve lookups and small jobs.
const UNMETERED_BYTES: u64 = 64 << 10;

fn create_overload_error() -> ApiError {
    let message = "the node's memory for the tenant's request and response bodies is in use";
    ApiError::new(ErrorCode::Overloaded, message)
}

struct ReservedBytes<T> {
    bytes: Bytes,
    _memory: Arc<T>,
}

impl<T> AsRef<[u8]> for ReservedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The length of a body that is in memory. Its size hint does not survive [`attach_memory`].
#[derive(Clone)]
struct BufferedLength(u64);

/// Keeps `memory` until the connection has written or dropped every frame of `response`.
pub fn attach_memory<T: Send + Sync + 'static>(response: Response, memory: T) -> Response {
    let (memory, length) = (Arc::new(memory), response.body().size_hint().exact());
    let wrap_bytes =
        move |bytes| Bytes::from_owner(ReservedBytes { bytes, _memory: memory.clone() });
    let mut response =
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&wrap_bytes))));
    if let Some(length) = length {
        response.headers_mut().insert(axum::http::header::CONTENT_LENGTH, length.into());
        response.extensions_mut().insert(BufferedLength(length));
    }
    response
}

/// Counts the descriptions, reports and objects that a route loads.
pub async fn count_read_memory(
    State(gateway): State<Gateway>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response> {
    let measure_response = |response: &Response| match response.extensions().get() {
        Some(BufferedLength(length)) => *length,
        None => response.body().size_hint().lower(),
    };
    let result = gateway.node.run_request(caller.tenant, next.run(request), measure_response).await;
    match result {
        Ok((response, Some(memory))) => Ok(attach_memory(response, memory)),
        Ok((response, None)) => Ok(response),
        Err(_) => {
            let message =
                "the node's memory for the tenant's reads of graphs, reports and objects is in use";
            Err(ApiError::new(ErrorCode::Overloaded, message))
        }
    }
}

impl GatewayState {
    fn get_buffer_limit(&self) -> SharedLimit {
        let tenant_count = self.node.control().count_tenants();
        SharedLimit { capacity: self.options.buffer_budget_bytes, tenant_count }
    }

    /// Waits until a transfer may buffer `size_bytes`.
    pub async fn wait_for_buffer(&self, tenant: TenantId, size_bytes: u64) -> Reservation {
        let budget = &self.buffer_budget;
        if size_bytes <= UNMETERED_BYTES {
            return budget.create_reservation(tenant);
        }
        let try_reserve = || budget.try_reserve(tenant, size_bytes, self.get_buffer_limit());
        budget.wait_for_memory(try_reserve).await
    }

    /// Like [`Self::wait_for_buffer`], with a timeout.
    pub async fn reserve_buffer(&self, tenant: TenantId, size_bytes: u64) -> Result<Reservation> {
        let waiting = self.wait_for_buffer(tenant, size_bytes);
        tokio::time::timeout(MEMORY_WAIT_TIMEOUT, waiting)
            .await
            .map_err(|_| create_overload_error())
    }

    /// Refuses instead of waiting, since partly received bodies could wait for each other forever.
    pub fn grow_buffer(&self, reservation: &mut Reservation, size_bytes: u64) -> Result<()> {
        let is_reserved = size_bytes <= UNMETERED_BYTES
            || reservation.try_grow(size_bytes, self.get_buffer_limit());
        is_reserved.then_some(()).ok_or_else(create_overload_error)
    }
}
