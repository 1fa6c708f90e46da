//! The manifests and pages of format 1. A chain may continue them in the current format.

use super::{FileId, Manifest, Page, PageSource, SavedRound, SavedState, Segment};
use bytes::Bytes;
use hashfold_control::{HistoryPoint, TableRows};
use hashfold_model::{Handle, Hash};
use hashfold_replication::ExportedRecord;
use serde::Deserialize;

/// Nothing reads its files any more, and a prune deletes them.
pub const SUMMARY_DIRECTORY: &str = "summaries/";

#[derive(Deserialize)]
pub struct ManifestV1 {
    previous_hash: Hash,
    cluster_id: u64,
    log_point: HistoryPoint,
    state: Bytes,
    complete_through_ms: u64,
    page_ids: Vec<u128>,
    last_page: PageV1,
}

#[derive(Deserialize)]
pub struct PageV1 {
    clears_control_rows: bool,
    control_rows: TableRows,
    records: Vec<ExportedRecord>,
    segments: Vec<SegmentV1>,
}

#[derive(Deserialize)]
enum SegmentV1 {
    Batch { id: u128, handles: Vec<Handle> },
    Blob { id: u128, handle: Handle },
}

fn convert_id(id: u128) -> FileId {
    FileId { generation: 0, id }
}

impl From<ManifestV1> for Manifest {
    fn from(manifest: ManifestV1) -> Self {
        let ManifestV1 { previous_hash, cluster_id, log_point, complete_through_ms, .. } = manifest;
        let files = manifest.page_ids.into_iter().map(convert_id).map(PageSource::File);
        let state = SavedState::Whole(manifest.state);
        Self {
            previous_hash,
            cluster_id,
            // So the first manifest of a take-over is a fence.
            writer_id: cluster_id,
            written_at_ms: complete_through_ms,
            generation: 0,
            base: None,
            round: Some(SavedRound { log_point, state, complete_through_ms, lacks_objects: true }),
            pages: files.chain([PageSource::Inline(manifest.last_page.into())]).collect(),
        }
    }
}

impl From<PageV1> for Page {
    fn from(PageV1 { clears_control_rows, control_rows, records, segments }: PageV1) -> Self {
        let convert_segment = |segment| match segment {
            SegmentV1::Batch { id, handles } => Segment::Batch { file: convert_id(id), handles },
            SegmentV1::Blob { id, handle } => {
                Segment::Blob { file: convert_id(id), handle, chunk_hashes: Bytes::new() }
            }
        };
        let segments = segments.into_iter().map(convert_segment).collect();
        Self { clears_control_rows, control_rows, records, segments }
    }
}
