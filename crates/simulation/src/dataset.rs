//! Files and directories that overlap, so that uploads, deletions and jobs meet on the same objects.

use crate::engine::{create_tree, generate_blob};
use crate::random::Random;
use hashfold_model::{Handle, Object};
use hashfold_store::CHUNK_BYTES;

const FILE_COUNT: usize = 6;

/// A blob, or everything that a tree reaches and then the tree. Each tree follows its entries.
#[derive(Clone)]
pub struct Upload(pub Vec<Object>);

impl Upload {
    pub fn from_blob(blob: Object) -> Self {
        Self(vec![blob])
    }

    pub fn from_entries(entries: &[Upload]) -> Self {
        let roots = Vec::from_iter(entries.iter().map(|entry| entry.get_root().clone()));
        let objects = entries.iter().flat_map(|entry| entry.0.iter().cloned());
        Self(objects.chain([create_tree(&roots)]).collect())
    }

    fn get_root(&self) -> &Object {
        self.0.last().expect("an upload has an object")
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|object| object.bytes().len() as u64).sum()
    }

    pub fn get_handle(&self) -> Handle {
        self.get_root().handle()
    }
}

/// Some files, and snapshots of a directory, which share files and a subdirectory.
pub fn generate_dataset(random: &mut Random) -> Vec<Upload> {
    let has_large_file = random.draw_bool(0.03);
    let files = (0..FILE_COUNT).map(|index| {
        let size = 24
            + random.draw_magnitude(4096)
            + CHUNK_BYTES * u64::from(has_large_file && index == 0);
        Upload::from_blob(generate_blob(&random.draw_seed().to_le_bytes(), size as usize))
    });
    let files: Vec<_> = files.collect();
    let subdirectory = Upload::from_entries(&files[3..]);
    let create_snapshot = |offset: usize| {
        Upload::from_entries(&[&files[offset..][..2], std::slice::from_ref(&subdirectory)].concat())
    };
    let trees =
        [Upload::from_entries(&files[..4]), create_snapshot(0), create_snapshot(1), subdirectory];
    [&files[1..4], &trees].concat()
}
