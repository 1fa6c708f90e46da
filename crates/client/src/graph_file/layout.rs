//! Finds the changed inputs of a graph file without parsing it.
//!
//! A nightly file usually differs from the previous one only in the values of its `hash` lines and
//! the contents of its files. Then every other byte is equal, and at the same offset.

use super::parallel::map_blocks;
use super::syntax::InputFields;
use hashfold_model::{Hash, Set};
use serde::{Deserialize, Serialize};
use std::{fs::File, os::unix::fs::FileExt};

const DIGIT_COUNT: usize = 64;
/// A block fits in a core's cache.
const BLOCK_BYTES: usize = 128 << 10;
const BLOCKS_PER_TASK: usize = 8;
const OBJECTS_PER_TASK: usize = 8192;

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
        let read_at = |block: &mut [u8], start: usize| {
            block.copy_from_slice(&bytes[start..start + block.len()]);
            Some(())
        };
        let (digest, _) = scan_file(bytes.len(), &values, read_at, |_, _| false)?;
        Some(Self { digest, values, files, shared_objects })
    }

    /// The objects to which the `hash` lines of `file` give another hash than `objects` has.
    /// Returns `None` if `file`, which has `size` bytes, differs from this layout in anything else.
    pub fn compare_values(
        &self,
        file: &File,
        size: usize,
        objects: &[Hash],
    ) -> Option<Vec<(u32, Hash)>> {
        let read_at = |block: &mut [u8], start| file.read_exact_at(block, start as u64).ok();
        let is_changed = |object, hash| objects[object as usize] != hash;
        let (digest, changes) = scan_file(size, &self.values, read_at, is_changed)?;
        (digest == self.digest).then_some(changes)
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
        let counts = map_blocks(objects.len(), OBJECTS_PER_TASK, |range| {
            objects[range].iter().filter(|hash| new_hashes.contains(*hash)).count()
        });
        (counts.iter().sum::<usize>() == new_hashes.len()).then_some(objects)
    }
}

/// Returns the digest of a file, and the objects for which `is_changed` holds with their hashes. It
/// reads a block at a time: touching new memory for the whole file would take longer than the rest.
fn scan_file(
    size: usize,
    values: &[(u32, Option<u32>)],
    read_at: impl Fn(&mut [u8], usize) -> Option<()> + Sync,
    is_changed: impl Fn(u32, Hash) -> bool + Sync,
) -> Option<(Hash, Vec<(u32, Hash)>)> {
    // The offset at which a block starts, which is inside no value, and the index of its first value.
    let find_boundary = |block: usize| {
        let offset = size.min(block * BLOCK_BYTES);
        let index = values.partition_point(|value| value.0 as usize + DIGIT_COUNT <= offset);
        (values.get(index).map_or(offset, |value| offset.min(value.0 as usize)), index)
    };
    let parts = map_blocks(size.div_ceil(BLOCK_BYTES), BLOCKS_PER_TASK, |blocks| {
        let (mut buffer, mut hashes, mut changes) = (Vec::new(), Vec::new(), Vec::new());
        for block in blocks {
            let ((start, first), (end, last)) = (find_boundary(block), find_boundary(block + 1));
            buffer.resize(end - start, 0);
            read_at(&mut buffer, start)?;
            for (offset, object) in &values[first..last] {
                let digits = &mut buffer[*offset as usize - start..][..DIGIT_COUNT];
                let hash: Hash = str::from_utf8(digits).ok()?.parse().ok()?;
                changes.extend(object.filter(|object| is_changed(*object, hash)).zip(Some(hash)));
                digits.fill(0);
            }
            hashes.extend(blake3::hash(&buffer).as_bytes());
        }
        Some((hashes, changes))
    });
    let (hashes, changes): (Vec<Vec<u8>>, Vec<_>) = parts.into_iter().collect::<Option<_>>()?;
    Some((blake3::hash(&hashes.concat()).into(), changes.concat()))
}
