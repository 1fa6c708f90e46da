//! The files of a backup, and their names. `docs/internals/backups.md` describes the format.

pub mod version_1;

use bytes::Bytes;
use hashfold_control::{HistoryPoint, TableRows};
use hashfold_model::{Handle, Hash};
use hashfold_replication::ExportedRecord;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u8 = 2;
pub const MANIFEST_DIRECTORY: &str = "manifests/";
pub const CHECKPOINT_DIRECTORY: &str = "checkpoints/";
/// The file with the sequence number of a recent manifest, from which a listing finds the last one.
pub const HINT_NAME: &str = "manifest-hint";
/// The plaintext size of each part of a large blob but the last.
pub const PART_BYTES: u64 = 8 << 20;

/// Identifies a file that manifests refer to, or all parts of a large blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    /// That of the last manifest when the upload began. The files of format 1 have 0.
    pub generation: u64,
    pub id: u128,
}

/// The directories whose files have a [`FileId`].
#[derive(Clone, Copy)]
pub enum Directory {
    Objects,
    Pages,
    States,
    Bases,
}

/// One entry of the backup's log. It holds the changes since the previous one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The hash of the previous manifest. The default for the first.
    pub previous_hash: Hash,
    /// The only cluster that may append the next manifest, apart from a take-over.
    pub cluster_id: u64,
    /// Random for each session and take-over. The first manifest with a new value is a *fence*.
    pub writer_id: u64,
    /// The writer's wall clock. It selects what a prune keeps, but never whether the backup is whole.
    pub written_at_ms: u64,
    /// The generation of new files. Each prune increments it.
    pub generation: u64,
    /// `None` until the first prune.
    pub base: Option<Base>,
    /// `None` until the first round is saved.
    pub round: Option<SavedRound>,
    pub pages: Vec<PageSource>,
}

/// A [`Span`] that replaces all manifests through `sequence_number`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub sequence_number: u64,
    pub file: FileId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedRound {
    pub log_point: HistoryPoint,
    /// The control state after that entry.
    pub state: SavedState,
    /// The backup has everything that was confirmed before this time.
    pub complete_through_ms: u64,
    /// Whether the manifests through this one lack the bytes of a readable object in their records.
    pub lacks_objects: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedState {
    /// From a manifest of format 1.
    Whole(Bytes),
    /// `delta` has the format of librsync, and applies to the state in `file`. An empty one changes nothing.
    Delta { file: FileId, delta: Bytes },
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PageSource {
    Inline(Page),
    File(FileId),
    /// A page without segments, which a new session reads only after its first rounds.
    RecordFile(FileId),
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
    Batch { file: FileId, handles: Vec<Handle> },
    /// One file for each [`PART_BYTES`], in which each chunk is encrypted separately, so that a range
    /// request can read and verify it. In generation 0, a part is encrypted whole, and `chunk_hashes` is
    /// empty.
    Blob { file: FileId, handle: Handle, chunk_hashes: Bytes },
    /// Objects that are too small for a file of their own.
    Inline { handles: Vec<Handle>, contents: Vec<Bytes> },
}

/// The concatenation of consecutive manifests. It is the content of a checkpoint or a base.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Span {
    pub first_number: u64,
    pub last_number: u64,
    /// The hashes of the manifest before the first, and of the last.
    pub previous_hash: Hash,
    pub last_hash: Hash,
    pub first_writer_id: u64,
    pub last_writer_id: u64,
    /// The sequence numbers of the fences after the first manifest.
    pub fences: Vec<u64>,
    pub state_files: Vec<FileId>,
    pub pages: Vec<PageSource>,
}

impl FileId {
    pub fn create_random(generation: u64) -> Self {
        Self { generation, id: rand::random() }
    }

    /// The inverse of [`Directory::format_name`] and [`format_part_name`], without the directory.
    pub fn parse_name(name: &str) -> Option<Self> {
        let (stem, part_index) = name.split_once('-').unwrap_or((name, "0"));
        let (id, generation) = stem.split_once('.').unwrap_or((stem, "0"));
        let file =
            Self { generation: generation.parse().ok()?, id: u128::from_str_radix(id, 16).ok()? };
        (part_index.parse::<u64>().is_ok() && file.format_stem() == stem).then_some(file)
    }

    fn format_stem(self) -> String {
        match self.generation {
            0 => format!("{:032x}", self.id),
            generation => format!("{:032x}.{generation}", self.id),
        }
    }
}

impl Directory {
    pub const ALL: [Self; 4] = [Self::Objects, Self::Pages, Self::States, Self::Bases];

    pub fn get_path(self) -> &'static str {
        match self {
            Self::Objects => "objects/",
            Self::Pages => "pages/",
            Self::States => "states/",
            Self::Bases => "bases/",
        }
    }

    pub fn format_name(self, file: FileId) -> String {
        format!("{}{}", self.get_path(), file.format_stem())
    }
}

impl Manifest {
    pub fn find_state_file(&self) -> Option<FileId> {
        match self.round.as_ref()?.state {
            SavedState::Whole(_) => None,
            SavedState::Delta { file, .. } => Some(file),
        }
    }

    /// The last manifest that `base` replaces, or 0.
    pub fn get_base_number(&self) -> u64 {
        self.base.map_or(0, |base| base.sequence_number)
    }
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
            Self::Batch { handles, .. } | Self::Inline { handles, .. } => handles,
            Self::Blob { handle, .. } => std::slice::from_ref(handle),
        }
    }

    pub fn find_file(&self) -> Option<FileId> {
        match self {
            Self::Batch { file, .. } | Self::Blob { file, .. } => Some(*file),
            Self::Inline { .. } => None,
        }
    }

    /// What it adds to a page.
    pub fn estimate_bytes(&self) -> usize {
        let content_bytes = match self {
            Self::Batch { .. } => 0,
            Self::Blob { chunk_hashes, .. } => chunk_hashes.len(),
            Self::Inline { contents, .. } => contents.iter().map(Bytes::len).sum(),
        };
        size_of_val(self) + size_of_val(self.get_handles()) + content_bytes
    }
}

impl Span {
    pub fn from_manifest(sequence_number: u64, hash: Hash, manifest: Manifest) -> Self {
        Self {
            first_number: sequence_number,
            last_number: sequence_number,
            previous_hash: manifest.previous_hash,
            last_hash: hash,
            first_writer_id: manifest.writer_id,
            last_writer_id: manifest.writer_id,
            fences: Vec::new(),
            state_files: Vec::from_iter(manifest.find_state_file()),
            pages: manifest.pages,
        }
    }

    /// Returns false, and changes nothing, unless `next` continues this span.
    #[must_use]
    pub fn append_span(&mut self, next: Self) -> bool {
        if (next.first_number, next.previous_hash) != (self.last_number + 1, self.last_hash) {
            return false;
        }
        if next.first_writer_id != self.last_writer_id {
            self.fences.push(next.first_number);
        }
        self.fences.extend(next.fences);
        self.state_files.extend(next.state_files);
        self.state_files.dedup();
        (self.last_number, self.last_hash) = (next.last_number, next.last_hash);
        self.last_writer_id = next.last_writer_id;
        for source in next.pages {
            match (self.pages.last_mut(), source) {
                (Some(PageSource::Inline(last)), PageSource::Inline(page))
                    if !page.clears_control_rows =>
                {
                    last.control_rows.extend(page.control_rows);
                    last.records.extend(page.records);
                    last.segments.extend(page.segments);
                }
                (_, source) => self.pages.push(source),
            }
        }
        true
    }
}

/// Sequence numbers start at 1.
pub fn format_manifest_name(sequence_number: u64) -> String {
    format!("{MANIFEST_DIRECTORY}{sequence_number:012}")
}

/// The name determines the content, since `last_hash` covers all earlier manifests.
pub fn format_checkpoint_name(first_number: u64, last_number: u64, last_hash: Hash) -> String {
    format!("{CHECKPOINT_DIRECTORY}{first_number:012}-{last_number:012}-{last_hash}")
}

pub fn format_part_name(file: FileId, part_index: u64) -> String {
    format!("{}-{part_index}", Directory::Objects.format_name(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_a_backup_are_parsed() {
        for file in [FileId { generation: 0, id: 7 }, FileId { generation: 12, id: u128::MAX }] {
            for name in [Directory::Pages.format_name(file), format_part_name(file, 3)] {
                assert_eq!(FileId::parse_name(name.split_once('/').unwrap().1), Some(file));
            }
        }
        let id = "0".repeat(32);
        for name in
            ["7", "notes.txt", &format!("{id}.0"), &format!("{id}-copy"), &format!("a/{id}")]
        {
            assert_eq!(FileId::parse_name(name), None, "{name}");
        }
    }
}
