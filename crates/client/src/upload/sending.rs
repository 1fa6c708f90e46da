//! Sends the requests of an upload.
//!
//! A node syncs and records an object after its last byte has arrived. The next requests use the link
//! meanwhile, so more requests are open than are sending.

use super::batches::{Batch, is_streamed, read_source};
use super::progress::{Attempt, UploadProgress};
use crate::client::{run_blocking, run_concurrently};
use crate::connection::{AttemptError, Body, MAX_SMALL_BODY_BYTES, Request, read_body};
use crate::{Client, ClientError, Progress, Result};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use hashfold_model::{Handle, Map};
use http_body_util::BodyExt;
use hyper::Method;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::sync::Semaphore;

pub const MAX_REQUEST_COUNT: usize = 96;
/// Only these requests have buffers in the client.
const MAX_SENDING_COUNT: usize = 16;
/// Limits the requests to one node by the memory that it needs for them.
const NODE_PERMIT_COUNT: usize = 48;
/// For a frame or a large blob. A small stream takes one permit.
const BUFFERED_REQUEST_PERMIT_COUNT: u32 = 3;
const MAX_SMALL_STREAM_BYTES: u64 = 8 << 20;
const STREAM_CHUNK_BYTES: u64 = 1 << 20;
const READ_AHEAD_CHUNK_COUNT: usize = 3;
/// A frame is passed on in slices, so that its progress is visible.
const FRAME_SLICE_BYTES: usize = 256 << 10;
/// Asking a node whether it still lags costs little.
const REFUSAL_AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);
/// Finding that out by waiting costs several times a request's duration.
const CANCELLATION_AVOIDANCE_PERIOD: Duration = Duration::from_secs(20);

/// What the requests of one upload share.
struct Upload {
    client: Client,
    query: String,
    sending_permits: Arc<Semaphore>,
    progress: Arc<UploadProgress>,
}

/// What the attempts of one request share.
struct BatchRequest {
    upload: Arc<Upload>,
    batch: Batch,
    reported_bytes: AtomicU64,
    /// The HTTP library reports a failed body as a failed connection.
    read_error: Mutex<Option<ClientError>>,
}

enum AttemptOutcome {
    Stored,
    /// The node is far slower than the others, and is avoided for this long.
    Lagging(Duration),
}

impl Client {
    /// At most `request_count` requests are open at a time.
    pub(super) async fn send_batches(
        &self,
        batches: Vec<Batch>,
        query: &str,
        request_count: usize,
    ) -> Result<()> {
        let upload = Arc::new(Upload {
            client: self.clone(),
            query: query.into(),
            sending_permits: Arc::new(Semaphore::new(MAX_SENDING_COUNT)),
            progress: Arc::default(),
        });
        let mut node_permits = Map::<Option<String>, Arc<Semaphore>>::default();
        let requests = batches.into_iter().map(|batch| {
            let permits = node_permits.entry(batch.holder_urls.first().cloned());
            let permits = permits.or_insert_with(|| Semaphore::new(NODE_PERMIT_COUNT).into());
            let (reported_bytes, read_error) = Default::default();
            let request =
                BatchRequest { upload: upload.clone(), batch, reported_bytes, read_error };
            Arc::new(request).store_objects(permits.clone())
        });
        run_concurrently(requests.collect(), request_count).await.map(drop)
    }
}

impl BatchRequest {
    fn is_streamed(&self) -> bool {
        is_streamed(&self.batch.objects[0].0)
    }

    async fn store_objects(self: Arc<Self>, node_permits: Arc<Semaphore>) -> Result<()> {
        let is_small_stream = self.is_streamed() && self.batch.byte_count <= MAX_SMALL_STREAM_BYTES;
        let permit_count = if is_small_stream { 1 } else { BUFFERED_REQUEST_PERMIT_COUNT };
        let _permits = node_permits.acquire_many(permit_count).await;
        self.send_request().await.map_err(|error| self.batch.explain_error(error))?;
        self.report_sent_bytes(self.batch.byte_count);
        run_blocking(move || self.batch.check_versions()).await
    }

    fn create_request(&self) -> Request {
        let ((object, position), query) = (&self.batch.objects[0], &self.upload.query);
        let Handle { hash, size, .. } = object.handle;
        if self.is_streamed() {
            let path = format!("/v1/objects?hash={hash}&size={size}&position={position}&{query}");
            Request::new_json(Method::PUT, path)
        } else {
            Request::new_binary(Method::POST, format!("/v1/objects/upload?{query}"), Bytes::new())
        }
    }

    async fn send_request(self: &Arc<Self>) -> Result<()> {
        let Upload { client: Client { connection, .. }, sending_permits, progress, .. } =
            &*self.upload;
        let is_transfer = self.batch.byte_count > MAX_SMALL_BODY_BYTES as u64;
        let mut retries = connection.start_retries(&self.batch.holder_urls, is_transfer);
        // A request is rerouted once at most, so it cannot circle among loaded nodes.
        let (mut request, mut is_rerouted) = (self.create_request(), false);
        loop {
            let permit = sending_permits.clone().acquire_owned().await;
            let (size_bytes, chunks) = self.create_chunks().await?;
            is_rerouted = is_rerouted || retries.skip_lagging_holder();
            let endpoint = retries.select_endpoint();
            request.is_reroutable = !is_rerouted && retries.has_other_holder(&endpoint);
            let attempt = async {
                let guard = progress.start_attempt(endpoint.url(), size_bytes, permit.ok());
                let attempt = guard.attempt.clone();
                let body = MeteredBody { chunks, remaining_bytes: size_bytes, attempt };
                let exchange = async {
                    let body: Body = body.boxed_unsync();
                    let response = connection.send_request(&endpoint, &request, body).await;
                    let read_error = self.read_error.lock().take();
                    match read_error {
                        Some(error) => Err(AttemptError::Client(error)),
                        None => read_body(response?).await,
                    }
                };
                tokio::select! {
                    biased;
                    result = exchange => match result {
                        Err(AttemptError::Client(ClientError::Overloaded { .. }))
                            if request.is_reroutable =>
                        {
                            Ok(AttemptOutcome::Lagging(REFUSAL_AVOIDANCE_PERIOD))
                        }
                        Err(error) => Err(error),
                        Ok(_) => {
                            guard.attempt.record_completion();
                            Ok(AttemptOutcome::Stored)
                        }
                    },
                    () = guard.attempt.wait_until_lagging(), if request.is_reroutable => {
                        Ok(AttemptOutcome::Lagging(CANCELLATION_AVOIDANCE_PERIOD))
                    }
                }
            };
            match retries.run_attempt(&endpoint, attempt).await? {
                Some(AttemptOutcome::Stored) => return Ok(()),
                Some(AttemptOutcome::Lagging(duration)) => {
                    retries.record_lag(&endpoint, duration);
                    is_rerouted = true;
                }
                None => {}
            }
        }
    }

    /// Returns the body's size and its bytes. Each attempt reads them again, so that a request that
    /// awaits its reply has no buffer.
    async fn create_chunks(
        self: &Arc<Self>,
    ) -> Result<(u64, BoxStream<'static, io::Result<Bytes>>)> {
        let (request, size_bytes) = (self.clone(), self.batch.byte_count);
        if !self.is_streamed() {
            let frame = run_blocking(move || request.batch.encode_frame()).await?;
            let slices = frame.chunks(FRAME_SLICE_BYTES).map(|slice| Ok(frame.slice_ref(slice)));
            return Ok((frame.len() as u64, stream::iter(Vec::from_iter(slices)).boxed()));
        }
        let offsets = (0..size_bytes).step_by(STREAM_CHUNK_BYTES as usize);
        let reads = stream::iter(offsets).map(move |offset| {
            let request = request.clone();
            run_blocking(move || request.read_chunk(offset))
        });
        Ok((size_bytes, reads.buffered(READ_AHEAD_CHUNK_COUNT).boxed()))
    }

    fn read_chunk(&self, offset: u64) -> io::Result<Bytes> {
        let (blob, _) = &self.batch.objects[0];
        let length = STREAM_CHUNK_BYTES.min(blob.handle.size - offset);
        let mut chunk = Vec::with_capacity(length as usize);
        if let Err(error) = read_source(&blob.source, offset, length, &mut chunk) {
            *self.read_error.lock() = Some(error);
            return Err(io::Error::other("the file could not be read"));
        }
        self.report_sent_bytes(offset + length);
        Ok(chunk.into())
    }

    /// Reports each byte before `end_offset` once, however many attempts send it.
    fn report_sent_bytes(&self, end_offset: u64) {
        let reported_bytes = self.reported_bytes.fetch_max(end_offset, Relaxed);
        let byte_count = end_offset.saturating_sub(reported_bytes);
        self.upload.client.report_progress(Progress::Uploaded { byte_count });
    }
}

/// Tells `attempt` how many bytes the HTTP library has taken.
struct MeteredBody {
    chunks: BoxStream<'static, io::Result<Bytes>>,
    remaining_bytes: u64,
    attempt: Arc<Attempt>,
}

impl hyper::body::Body for MeteredBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        // The node has answered early, and would only discard the rest.
        if self.attempt.has_ended() {
            return Poll::Ready(Some(Err(io::ErrorKind::Interrupted.into())));
        }
        let chunk = ready!(self.chunks.poll_next_unpin(context));
        if let Some(Ok(bytes)) = &chunk {
            self.remaining_bytes -= bytes.len() as u64;
            self.attempt.record_sent_bytes(bytes.len() as u64);
        }
        Poll::Ready(chunk.map(|result| result.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_bytes == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes)
    }
}
