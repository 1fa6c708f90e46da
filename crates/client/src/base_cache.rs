//! The graphs that this machine submitted last, so that the next submission sends only its changes.
//!
//! An entry is two files. `NAME.graph` is a description. `NAME.head` has the latest job that
//! differs from it only in its objects, with those objects. Every file is verified when it is read,
//! and any failure only makes the client send a whole graph.

use crate::graph_file::{FileLayout, Retention};
use bytes::Bytes;
use foldhash::fast::FixedState;
use hashfold_model::{Graph, GraphDelta, Hash, JobId, Kind, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::hash::BuildHasher;
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tempfile::NamedTempFile;

const FORMAT_VERSION: u8 = 2;
/// Eight entries, whatever their tokens.
const MAX_FILE_COUNT: usize = 16;
const SKETCH_LENGTH: usize = 32;
/// Comparing with a less similar graph takes longer than sending everything.
const MIN_COMMON_COUNT_DIVISOR: usize = 4;
/// Bounds the time for a graph in which every step has its own operation.
const MAX_SKETCHED_OPERATION_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) struct BaseCache {
    directory: PathBuf,
    /// Starts the names of the files of one token.
    prefix: String,
}

/// The smallest hashes of a graph's objects and of its operations, which estimate an overlap.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sketch([BTreeSet<u64>; 2]);

/// What a graph file and the client's options must equal for its layout to apply.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileKey {
    pub size: usize,
    pub retention: Retention,
}

/// The first section of a head, by which an entry is chosen.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub job: JobId,
    pub description_hash: Hash,
    pub sketch: Sketch,
    pub file_key: Option<FileKey>,
    /// Every output's name is a valid path.
    pub has_path_names: bool,
}

/// The second section of a head.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bindings {
    pub objects: Vec<Hash>,
    pub layout: Option<FileLayout>,
}

/// A head whose summary has been read.
pub(crate) struct Entry {
    pub summary: Summary,
    pub path: PathBuf,
    file: File,
}

/// Files that become an entry once their job has started.
pub(crate) struct StagedEntry(Vec<(NamedTempFile, PathBuf)>);

/// `$XDG_CACHE_HOME/hashfold/graphs`, or else `~/.cache/hashfold/graphs`.
fn select_smallest(values: impl Iterator<Item = u64>) -> BTreeSet<u64> {
    let (mut smallest, mut bound) = (BTreeSet::new(), u64::MAX);
    for value in values {
        if value < bound && smallest.insert(value) && smallest.len() > SKETCH_LENGTH {
            bound = smallest.pop_last().unwrap_or(bound);
        }
    }
    smallest
}

impl Sketch {
    pub fn new(graph: &Graph) -> Self {
        let operations = graph.operations().iter().take(MAX_SKETCHED_OPERATION_COUNT);
        let operations = operations.map(|operation| FixedState::default().hash_one(operation));
        Self([BTreeSet::new(), select_smallest(operations)]).with_objects(graph.objects())
    }

    pub fn with_objects(self, objects: &[Hash]) -> Self {
        let Self([_, operations]) = self;
        Self([select_smallest(objects.iter().map(Hash::get_prefix)), operations])
    }

    /// `None` if the graphs have too little in common.
    fn measure_similarity(&self, other: &Self) -> Option<usize> {
        let count_common = |(own, other): (&BTreeSet<u64>, _)| {
            let count = own.intersection(other).count();
            (count * MIN_COMMON_COUNT_DIVISOR >= own.len()).then_some(count)
        };
        self.0.iter().zip(&other.0).map(count_common).sum()
    }
}

fn write_section(file: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = wire::encode_versioned(FORMAT_VERSION, value);
    file.write_all(&wire::encode(&((bytes.len() as u64).to_le_bytes(), hash_section(&bytes))))?;
    file.write_all(&bytes)
}

fn hash_section(bytes: &[u8]) -> [u8; 32] {
    Kind::Blob.hash_bytes(bytes).0
}

fn read_section<T: DeserializeOwned>(mut file: &File) -> Option<T> {
    let mut header = [0; 40];
    file.read_exact(&mut header).ok()?;
    let (length, hash): ([u8; 8], [u8; 32]) = wire::decode(&header).ok()?;
    let mut bytes = vec![0; u64::from_le_bytes(length).min(file.metadata().ok()?.len()) as usize];
    file.read_exact(&mut bytes).ok()?;
    (hash_section(&bytes) == hash).then(|| wire::decode_versioned(FORMAT_VERSION, &bytes).ok())?
}

impl Entry {
    /// Call it once.
    pub fn read_bindings(&self) -> Option<Bindings> {
        read_section(&self.file)
    }

    /// The graph of the entry's job.
    pub fn read_graph(&self) -> Option<Graph> {
        let bytes = fs::read(self.path.with_extension("graph")).ok()?;
        (Kind::Blob.hash_bytes(&bytes) == self.summary.description_hash).then_some(())?;
        let delta = GraphDelta::from_bindings((0..).zip(self.read_bindings()?.objects));
        Some(delta.apply(&Graph::decode(&bytes).ok()?).ok()?.0)
    }
}

pub(crate) fn remove_entry(head_path: &Path) {
    fs::remove_file(head_path).ok();
    fs::remove_file(head_path.with_extension("graph")).ok();
}

impl BaseCache {
    pub fn new(directory: PathBuf, token: &str) -> Self {
        let key = blake3::derive_key("hashfold base cache 1", token.trim().as_bytes());
        Self { directory, prefix: format!("{:016x}-", Hash(key).get_prefix()) }
    }

    /// The newest first.
    fn list_paths(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let mut paths: Vec<(SystemTime, PathBuf)> =
            entries.filter_map(|e| Some((e.metadata().ok()?.modified().ok()?, e.path()))).collect();
        paths.sort_unstable();
        paths.into_iter().rev().map(|(_, path)| path).collect()
    }

    /// The entries of this token, the newest first.
    pub fn list_entries(&self) -> Vec<Entry> {
        let open_entry = |path: PathBuf| {
            let name = path.file_name()?.to_str()?;
            (name.starts_with(&self.prefix) && name.ends_with(".head")).then_some(())?;
            let file = File::open(&path).ok()?;
            Some(Entry { summary: read_section(&file)?, path, file })
        };
        self.list_paths().into_iter().filter_map(open_entry).collect()
    }

    /// The entry that has the most in common with `graph`, and of those the newest.
    pub fn find_similar_entry(&self, graph: &Graph) -> Option<Entry> {
        let entries = Some(self.list_entries()).filter(|entries| !entries.is_empty())?;
        let sketch = Sketch::new(graph);
        let rate_entry =
            |entry: Entry| Some((sketch.measure_similarity(&entry.summary.sketch)?, entry));
        Some(entries.into_iter().rev().filter_map(rate_entry).max_by_key(|rated| rated.0)?.1)
    }

    /// Without `description`, the entry replaces the head of the one with its `description_hash`.
    pub fn stage_entry(
        &self,
        summary: &Summary,
        bindings: &Bindings,
        description: Option<&Bytes>,
    ) -> io::Result<StagedEntry> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        self.list_paths().iter().skip(MAX_FILE_COUNT).for_each(|path| _ = fs::remove_file(path));
        let name = format!("{}{:016x}", self.prefix, summary.description_hash.get_prefix());
        let graph_path = self.directory.join(name).with_extension("graph");
        let mut head = NamedTempFile::new_in(&self.directory)?;
        write_section(&mut head, summary)?;
        write_section(&mut head, bindings)?;
        let mut files = vec![(head, graph_path.with_extension("head"))];
        if let Some(description) = description {
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.write_all(description)?;
            files.insert(0, (file, graph_path));
        } else {
            // Eviction goes by this time.
            File::options().write(true).open(graph_path)?.set_modified(SystemTime::now())?;
        }
        Ok(StagedEntry(files))
    }
}

impl StagedEntry {
    pub fn commit(self) -> io::Result<()> {
        self.0.into_iter().try_for_each(|(file, path)| Ok(file.persist(path).map(drop)?))
    }
}
