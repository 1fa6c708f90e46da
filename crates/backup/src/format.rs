//! The files of a backup. Only the hint is ever changed, and only those that a manifest reaches count.

use bytes::Bytes;
use hashfold_control::{HistoryPoint, TableRows};
use hashfold_model::{Handle, Hash};
use hashfold_replication::ExportedRecord;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u8 = 1;
pub const MANIFEST_DIRECTORY: &str = "manifests/";
/// The file with the sequence number of a recent manifest, from which a listing finds the last one.
pub const HINT_NAME: &str = "manifest-hint";
/// The size of each part of a large blob but the last.
pub const PART_BYTES: u64 = 8 << 20;

pub type FileId = u128;

/// With all earlier manifests, a complete backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The hash of the previous manifest. The default for the first.
    pub previous_hash: Hash,
    /// The only cluster that may append the next manifest, apart from a take-over.
    pub cluster_id: u64,
    pub log_point: HistoryPoint,
    /// The control state after that entry.
    pub state: Bytes,
    /// The backup has everything that was confirmed before this time.
    pub complete_through_ms: u64,
    /// The files with this manifest's pages, which `last_page` follows.
    pub page_ids: Vec<FileId>,
    pub last_page: Page,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Page {
    /// The rows of all earlier pages are void, since the log has lost some of their entries.
    pub clears_control_rows: bool,
    /// Each replaces the earlier row with its key.
    pub control_rows: TableRows,
    /// Each is merged with the other versions of its record.
    pub records: Vec<ExportedRecord>,
    pub segments: Vec<Segment>,
}

/// Objects whose bytes are in the bucket.
#[derive(Clone, Serialize, Deserialize)]
pub enum Segment {
    /// One file with a list of the objects' bytes.
    Batch { id: FileId, handles: Vec<Handle> },
    /// One file for each [`PART_BYTES`].
    Blob { id: FileId, handle: Handle },
}

impl Page {
    pub fn is_empty(&self) -> bool {
        !self.clears_control_rows
            && self.control_rows.is_empty()
            && self.records.is_empty()
            && self.segments.is_empty()
    }
}

impl Segment {
    pub fn get_handles(&self) -> &[Handle] {
        match self {
            Self::Batch { handles, .. } => handles,
            Self::Blob { handle, .. } => std::slice::from_ref(handle),
        }
    }
}

/// Sequence numbers start at 1.
pub fn format_manifest_name(sequence_number: u64) -> String {
    format!("{MANIFEST_DIRECTORY}{sequence_number:012}")
}

pub fn format_page_name(id: FileId) -> String {
    format!("pages/{id:032x}")
}

/// The file lists the catalog's keys for `manifest_count` manifests, of which the last has `hash`. Only
/// the writer reads it, and does without a missing one.
pub fn format_summary_name(hash: Hash, manifest_count: u64) -> String {
    format!("summaries/{hash}-{manifest_count}")
}

pub fn format_part_name(id: FileId, part_index: u64) -> String {
    format!("objects/{id:032x}-{part_index}")
}
