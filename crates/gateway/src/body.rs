//! Reads request bodies within limits of size, memory and idle time.

use crate::GatewayState;
use crate::error::{ApiError, Result};
use axum::body::Body;
use axum::{extract::Request, http::header::EXPECT};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use hashfold_client::api::ErrorCode;
use hashfold_model::{Hash, TenantId};
use hashfold_node::Reservation;
use hashfold_replication::StoreError;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::{io, time::Duration};

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_JSON_BYTES: usize = 8 << 20;
/// What a decoded item of a list takes besides its text.
const JSON_ITEM_BYTES: usize = 64;

/// Discards the rest of a refused request's body for a while. Closing the connection at once
/// would reset it, and the client would see a failed node instead of the refusal.
struct DrainedBody {
    body: Body,
    is_finished: bool,
    /// With `Expect: 100-continue`, the client sends nothing until the body is polled.
    is_in_transit: bool,
}

impl http_body::Body for DrainedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.is_in_transit = true;
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.is_finished = !matches!(frame, Some(Ok(_)));
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        if self.is_in_transit
            && !self.is_finished
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut body = std::mem::take(&mut self.body);
            let drain = async move { while let Some(Ok(_)) = body.frame().await {} };
            runtime.spawn(tokio::time::timeout(DRAIN_TIMEOUT, drain));
        }
    }
}

pub fn drain_when_dropped(request: Request) -> Request {
    if request.body().is_end_stream() {
        return request;
    }
    let is_in_transit = !request.headers().contains_key(EXPECT);
    request.map(|body| Body::new(DrainedBody { body, is_finished: false, is_in_transit }))
}

pub fn check_size(size: u64, limit_bytes: u64) -> io::Result<()> {
    (size <= limit_bytes).then_some(()).ok_or_else(|| {
        let message = format!("the request body exceeds the limit of {limit_bytes} bytes");
        io::Error::new(io::ErrorKind::FileTooLarge, message)
    })
}

/// The body's chunks. It fails as soon as the declared or received size exceeds `limit_bytes`,
/// and if it ends before `min_bytes`.
pub fn stream_body(
    body: Body,
    min_bytes: u64,
    limit_bytes: u64,
) -> impl Stream<Item = io::Result<Bytes>> + Send {
    futures::stream::try_unfold((body, 0), move |(mut body, size)| async move {
        check_size(body.size_hint().lower().saturating_add(size), limit_bytes)?;
        let Some(frame) = tokio::time::timeout(IDLE_TIMEOUT, body.frame()).await? else {
            if size < min_bytes {
                let message = format!("the body ends after {size} of {min_bytes} bytes");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
            return Ok(None);
        };
        let chunk = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
        let size = size + chunk.len() as u64;
        check_size(size, limit_bytes)?;
        Ok(Some((chunk, (body, size))))
    })
}

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        StoreError::Body(error).into()
    }
}

impl GatewayState {
    /// Keep the reservation for as long as the bytes, or what is decoded from them.
    pub async fn read_body(
        &self,
        tenant: TenantId,
        body: Body,
        limit_bytes: usize,
    ) -> Result<(Bytes, Reservation)> {
        let declared_bytes = body.size_hint().lower();
        check_size(declared_bytes, limit_bytes as u64)?;
        let mut reservation = self.buffer_budget.create_reservation(tenant);
        // Pages that are never written cost nothing, so only received bytes are reserved.
        let mut bytes = Vec::with_capacity(declared_bytes as usize);
        let mut chunks = pin!(stream_body(body, 0, limit_bytes as u64));
        while let Some(chunk) = chunks.try_next().await? {
            self.grow_buffer(&mut reservation, (bytes.len() + chunk.len()) as u64)?;
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes.into(), reservation))
    }

    /// Ignores `Content-Type`, which curl does not set to JSON by default. The decoded value counts
    /// among the request's reads until the request ends.
    pub async fn read_json<T: DeserializeOwned>(&self, tenant: TenantId, body: Body) -> Result<T> {
        let (bytes, _reservation) = self.read_body(tenant, body, MAX_JSON_BYTES).await?;
        let item_count = bytes.iter().filter(|byte| **byte == b',').count();
        let size_bytes = bytes.len() + JSON_ITEM_BYTES * item_count;
        self.node.reserve_read_memory(Hash::default(), size_bytes as u64).await;
        serde_json::from_slice(&bytes).map_err(|error| {
            let message = format!("invalid JSON body: {:.400}", error.to_string());
            ApiError::new(ErrorCode::InvalidInput, message)
        })
    }
}
