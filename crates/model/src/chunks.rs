//! The hashes of a blob's chunks.
//!
//! A chunk is a subtree of the blob's BLAKE3 tree, so hashing the chunks is the same work as
//! hashing the blob, and the list of their hashes proves itself against the blob's hash.

use crate::{CHUNK_BYTES, Hash};
use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};

/// The hash of a non-empty chunk of a blob that has several.
pub fn hash_subtree(index: u64, bytes: &[u8]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    Hash(hasher.set_input_offset(index * CHUNK_BYTES).update(bytes).finalize_non_root())
}

fn combine_children(hashes: &[ChainingValue]) -> (ChainingValue, ChainingValue) {
    let combine = |hashes: &[ChainingValue]| match hashes {
        [hash] => *hash,
        _ => {
            let (left, right) = combine_children(hashes);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (combine(left), combine(right))
}

/// The blob's hash, from the concatenated hashes of at least one chunk.
pub fn combine_hashes(hashes: &[u8]) -> Hash {
    match hashes.as_chunks().0 {
        [hash] => Hash(*hash),
        hashes => {
            let (left, right) = combine_children(hashes);
            merge_subtrees_root(&left, &right, Mode::Hash).into()
        }
    }
}
