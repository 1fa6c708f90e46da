//! Writes a large blob to a destination that cannot be undone, such as a pipe.
//!
//! A blob's hash can be checked only after its last byte. A blob that is too large for memory is
//! therefore read twice: once to verify it and hash its segments, and once to write those that match.

use crate::client::run_blocking;
use crate::{Client, ClientError, LargeBlob, Result};
use std::io::{self, Write};
use std::path::Path;

const MAX_BUFFERED_BYTES: u64 = 64 << 20;
const SEGMENT_BYTES: usize = 4 << 20;

/// Passes on whole segments, and the shorter last one when it is flushed.
struct SegmentWriter<F> {
    segment: Vec<u8>,
    consume_segment: F,
}

impl<F: FnMut(&[u8]) -> io::Result<()>> SegmentWriter<F> {
    fn new(consume_segment: F) -> Self {
        Self { segment: Vec::with_capacity(SEGMENT_BYTES), consume_segment }
    }
}

impl<F: FnMut(&[u8]) -> io::Result<()>> Write for SegmentWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(SEGMENT_BYTES - self.segment.len());
        self.segment.extend_from_slice(&bytes[..length]);
        if self.segment.len() == SEGMENT_BYTES {
            self.flush()?;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.segment.is_empty() {
            (self.consume_segment)(&self.segment)?;
            self.segment.clear();
        }
        Ok(())
    }
}

impl Client {
    /// After an error, `writer` has received a prefix of the blob.
    pub(crate) async fn write_verified_bytes(
        &self,
        blob: LargeBlob,
        mut writer: impl Write + Send + 'static,
        name: &Path,
    ) -> Result<()> {
        if blob.size <= MAX_BUFFERED_BYTES {
            let buffer = Vec::with_capacity(blob.size as usize);
            let bytes = self.stream_download(blob, buffer, name).await?;
            let writing =
                run_blocking(move || writer.write_all(&bytes).and_then(|()| writer.flush()));
            return writing.await.map_err(|error| ClientError::from_write_error(name, error));
        }
        let (sender, segment_hashes) = std::sync::mpsc::channel();
        let hash_segment =
            move |bytes: &[u8]| sender.send(blake3::hash(bytes)).map_err(io::Error::other);
        self.stream_download(blob.clone(), SegmentWriter::new(hash_segment), name).await?;
        let mut is_matching = true;
        // From the first mismatch, nothing is written, and the download fails with its cause.
        let write_segment = move |bytes: &[u8]| {
            is_matching &= segment_hashes.try_recv() == Ok(blake3::hash(bytes));
            if is_matching { writer.write_all(bytes).and_then(|()| writer.flush()) } else { Ok(()) }
        };
        self.stream_download(blob, SegmentWriter::new(write_segment), name).await.map(drop)
    }
}
