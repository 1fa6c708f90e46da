//! Finds the changed inputs of a graph file without parsing it.
//!
//! A nightly file usually differs from the previous one only in the values of its `hash` lines and
//! the contents of its files. Then every other byte is equal, and at the same offset.

use super::parallel::map_blocks;
use super::syntax::InputFields;
use hashfold_model::{Hash, Set};
use serde::{Deserialize, Serialize};

const DIGIT_COUNT: usize = 64;
/// A block and its copy fit in a core's cache.
const DIGEST_BLOCK_BYTES: usize = 128 << 10;
const BLOCKS_PER_TASK: usize = 8;
const VALUES_PER_TASK: usize = 8192;

/// A `file`, `hash` or `text` line.
#[derive(Clone, Copy)]
pub struct DataLine {
    pub(super) offset: u32,
    /// Its index among the graph's objects, if a step names it.
    pub(super) object: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct FileLayout {
    /// Of the file without the values of its `hash` lines.
    digest: Hash,
    /// The ascending offsets of those values, each with its object.
    values: Vec<(u32, Option<u32>)>,
    /// The path and the object of each `file` line.
    pub files: Vec<(String, Option<u32>)>,
    /// The ascending indexes of the objects that several lines name.
    shared_objects: Vec<u32>,
}

impl FileLayout {
    /// `bytes` are the valid file that `lines` describe. Returns `None` if a hash has an escape sequence.
    pub fn new(bytes: &[u8], lines: &[DataLine], object_count: usize) -> Option<Self> {
        let (mut values, mut files, mut line_counts) = (vec![], vec![], vec![0u8; object_count]);
        for DataLine { offset, object } in lines.iter().copied() {
            let InputFields { hash, file } = InputFields::parse(&bytes[offset as usize..])?;
            let get_offset = |digits: &str| (digits.as_ptr().addr() - bytes.as_ptr().addr()) as u32;
            values.extend(hash.map(|digits| (get_offset(digits), object)));
            files.extend(file.map(|path| (path, object)));
            if let Some(count) = object.map(|object| &mut line_counts[object as usize]) {
                *count = count.saturating_add(1);
            }
        }
        let shared_objects = (0..).zip(line_counts).filter(|(_, count)| *count > 1);
        let shared_objects = shared_objects.map(|(object, _)| object).collect();
        Some(Self { digest: compute_digest(bytes, &values), values, files, shared_objects })
    }

    /// The objects to which the `hash` lines of `bytes` give another hash than `objects` has.
    /// Returns `None` if `bytes` differ from this layout's file in anything else.
    pub fn compare_values(&self, bytes: &[u8], objects: &[Hash]) -> Option<Vec<(u32, Hash)>> {
        let blocks = map_blocks(self.values.len(), VALUES_PER_TASK, |range| {
            let mut changes = Vec::new();
            for (offset, object) in &self.values[range] {
                let digits = bytes.get(*offset as usize..*offset as usize + DIGIT_COUNT)?;
                let hash: Hash = str::from_utf8(digits).ok()?.parse().ok()?;
                let changed_object = object.filter(|object| objects[*object as usize] != hash);
                changes.extend(changed_object.map(|object| (object, hash)));
            }
            Some(changes)
        });
        let changes = blocks.into_iter().collect::<Option<Vec<_>>>()?;
        (compute_digest(bytes, &self.values) == self.digest).then(|| changes.concat())
    }

    /// Applies `changes` to `objects`. Returns `None` if lines that had equal hashes may no longer,
    /// or the reverse, since the parser would then merge other objects and steps.
    pub fn apply_changes(
        &self,
        mut objects: Vec<Hash>,
        changes: &[(u32, Hash)],
    ) -> Option<Vec<Hash>> {
        for (object, hash) in changes {
            self.shared_objects.binary_search(object).err()?;
            objects[*object as usize] = *hash;
        }
        let new_hashes: Set<Hash> = changes.iter().map(|(_, hash)| *hash).collect();
        let counts = map_blocks(objects.len(), VALUES_PER_TASK, |range| {
            objects[range].iter().filter(|hash| new_hashes.contains(*hash)).count()
        });
        (counts.iter().sum::<usize>() == new_hashes.len()).then_some(objects)
    }
}

fn compute_digest(bytes: &[u8], values: &[(u32, Option<u32>)]) -> Hash {
    let block_count = bytes.len().div_ceil(DIGEST_BLOCK_BYTES);
    let hashes = map_blocks(block_count, BLOCKS_PER_TASK, |blocks| {
        let (mut hasher, mut copy) = (blake3::Hasher::new(), Vec::new());
        for start in blocks.map(|block| block * DIGEST_BLOCK_BYTES) {
            let end = bytes.len().min(start + DIGEST_BLOCK_BYTES);
            let first = values.partition_point(|value| value.0 as usize + DIGIT_COUNT <= start);
            let last = values.partition_point(|value| (value.0 as usize) < end);
            if first == last {
                hasher.update(&bytes[start..end]);
                continue;
            }
            copy.clear();
            copy.extend_from_slice(&bytes[start..end]);
            for offset in values[first..last].iter().map(|value| value.0 as usize) {
                copy[offset.max(start) - start..end.min(offset + DIGIT_COUNT) - start].fill(0);
            }
            hasher.update(&copy);
        }
        *hasher.finalize().as_bytes()
    });
    blake3::hash(hashes.as_flattened()).into()
}
