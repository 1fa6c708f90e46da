//! Streams one large blob. Receiving, hashing and writing each run on their own threads.

use crate::client::{join_task, run_blocking};
use crate::connection::{AttemptError, Request};
use crate::{Client, ClientError, Progress, Result};
use bytes::Bytes;
use hashfold_model::Hash;
use http_body_util::BodyExt;
use hyper::Method;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use tokio::sync::mpsc;

const QUEUED_CHUNK_COUNT: usize = 16;
const RANGE_BYTES: u64 = 4 << 20;
const CONCURRENT_RANGE_COUNT: usize = 6;

#[derive(Clone)]
pub struct LargeBlob {
    pub hash: Hash,
    pub size: u64,
    pub(crate) holder_urls: Vec<String>,
}

impl Client {
    /// Errors call `writer` by `name`. After an error, the written bytes must be discarded.
    pub async fn stream_download<W: Write + Send + 'static>(
        &self,
        blob: LargeBlob,
        mut writer: W,
        name: &Path,
    ) -> Result<W> {
        let (sender, mut received_chunks) = mpsc::channel::<Bytes>(QUEUED_CHUNK_COUNT);
        let (hashed_sender, mut hashed_chunks) = mpsc::channel::<Bytes>(QUEUED_CHUNK_COUNT);
        let hashing = run_blocking(move || {
            let mut hasher = blake3::Hasher::new();
            while let Some(chunk) = received_chunks.blocking_recv()
                && hashed_sender.blocking_send(chunk.clone()).is_ok()
            {
                hasher.update(&chunk);
            }
            Hash::from(hasher.finalize())
        });
        let writing = run_blocking(move || {
            while let Some(chunk) = hashed_chunks.blocking_recv() {
                writer.write_all(&chunk)?;
            }
            writer.flush()?;
            io::Result::Ok(writer)
        });
        let (written, hash, received) =
            tokio::join!(writing, hashing, self.receive_blob(&blob, sender));
        let writer = written.map_err(|error| ClientError::from_write_error(name, error))?;
        received?;
        if hash != blob.hash {
            let message = format!("the bytes received for object {} have hash {hash}", blob.hash);
            return Err(ClientError::Unavailable(message));
        }
        Ok(writer)
    }

    /// Sends the chunks in order, and stops early if the receiver is closed. It reads ranges from
    /// all holders at once. Any other node gets one request, which it serves with read-ahead.
    async fn receive_blob(&self, blob: &LargeBlob, sender: mpsc::Sender<Bytes>) -> Result<()> {
        if blob.holder_urls.is_empty() {
            return self.receive_range(blob, 0..blob.size, sender).await;
        }
        let start_range = |index: u64| {
            let (client, mut blob) = (self.clone(), blob.clone());
            let first_holder = index as usize % blob.holder_urls.len();
            blob.holder_urls.rotate_left(first_holder);
            let range = index * RANGE_BYTES..blob.size.min((index + 1) * RANGE_BYTES);
            // The channel has room for the whole range, however it is split into frames.
            let (sender, chunks) = mpsc::channel(RANGE_BYTES as usize);
            (tokio::spawn(async move { client.receive_range(&blob, range, sender).await }), chunks)
        };
        let mut unstarted = (0..blob.size.div_ceil(RANGE_BYTES)).map(start_range);
        let mut started: VecDeque<_> = unstarted.by_ref().take(CONCURRENT_RANGE_COUNT).collect();
        while let Some((task, mut chunks)) = started.pop_front() {
            while let Some(chunk) = chunks.recv().await {
                if sender.send(chunk).await.is_err() {
                    return Ok(());
                }
            }
            join_task(task.await).await?;
            started.extend(unstarted.next());
        }
        Ok(())
    }

    /// Resumes on another node after a failure. It stops early if the receiver is closed.
    async fn receive_range(
        &self,
        blob: &LargeBlob,
        range: Range<u64>,
        sender: mpsc::Sender<Bytes>,
    ) -> Result<()> {
        let mut retries = self.connection.start_retries(&blob.holder_urls, true);
        let mut offset = range.start;
        while offset < range.end && !sender.is_closed() {
            let (endpoint, start) = (retries.select_endpoint(), offset);
            let path =
                format!("/v1/objects/{}?offset={offset}&length={}", blob.hash, range.end - offset);
            let request = Request::new_binary(Method::GET, path, Bytes::new());
            let attempt = async {
                let body = request.create_body();
                let mut response = self.connection.send_request(&endpoint, &request, body).await?;
                while let Some(frame) = response.frame().await {
                    let chunk =
                        frame.map_err(AttemptError::from_cause)?.into_data().unwrap_or_default();
                    let byte_count = chunk.len() as u64;
                    if offset + byte_count > range.end {
                        return Err(AttemptError::from_message("the response is too long"));
                    }
                    if sender.send(chunk).await.is_err() {
                        return Ok(());
                    }
                    offset += byte_count;
                    self.report_progress(Progress::Downloaded { byte_count });
                }
                match offset < range.end {
                    true => Err(AttemptError::from_message("the response is truncated")),
                    false => Ok(()),
                }
            };
            let result = retries.run_attempt(&endpoint, attempt).await;
            if offset == start {
                result?;
            } else {
                retries.reset_timeout();
            }
        }
        Ok(())
    }
}
