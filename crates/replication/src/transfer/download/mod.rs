//! The one download of each large blob on this node (docs/internals/downloads.md).
//!
//! A [`BlobReader`] declares the chunks that it needs and expects. The [`table`] requests them in the
//! order of their priority, each once however many readers there are. A [`request`] takes its chunk
//! from one of the blob's [`sources`], or from [`peers`] that a [`tracker`] names.

mod peers;
mod prediction;
mod reader;
mod request;
mod server;
mod sources;
mod table;
mod tracker;
mod whole;

pub use prediction::ReadPredictor;
pub use reader::{BlobReader, Caching, ChunkWait};
pub(super) use server::register_handlers;

use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct DownloadState {
    table: Mutex<table::DownloadTable>,
    tracker: Mutex<tracker::Tracker>,
    recent_readers: Mutex<server::RecentReaders>,
}
