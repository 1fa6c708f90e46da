//! Builds trees from the paths of blobs that are already stored.

use crate::local_object::MAX_DIRECTORY_DEPTH;
use crate::{Client, ClientError, HashedPath, LocalObject, Result};
use hashfold_model::{Handle, Object, Tree, TreeEntry};

/// Appends the trees of `files`, whose paths have at least `depth` segments, and returns the root.
fn build_trees(
    files: &[(Vec<&str>, Handle)],
    depth: usize,
    trees: &mut Vec<LocalObject>,
) -> Result<Handle, String> {
    if depth >= MAX_DIRECTORY_DEPTH {
        return Err(format!("keys are nested deeper than the limit {MAX_DIRECTORY_DEPTH}"));
    }
    let mut entries = Vec::new();
    for group in files.chunk_by(|first, second| first.0[depth] == second.0[depth]) {
        // An empty object represents a directory if its key ends with a slash or is a prefix.
        let handle = match group {
            [(path, blob)] if path[depth..] == [""] && depth > 0 && blob.size == 0 => continue,
            [(path, blob)] if path.len() == depth + 1 => *blob,
            [(path, blob), ..] if path.len() == depth + 1 && blob.size > 0 => {
                return Err(format!("{:?} is both an object and a prefix", path.join("/")));
            }
            [(path, _), rest @ ..] if path.len() == depth + 1 => {
                let start = rest.iter().take_while(|(path, _)| path.len() == depth + 1).count();
                build_trees(&rest[start..], depth + 1, trees)?
            }
            _ => build_trees(group, depth + 1, trees)?,
        };
        entries.push(TreeEntry { name: group[0].0[depth].into(), handle });
    }
    let tree = Object::from_tree(&Tree::new(entries).map_err(|error| error.to_string())?);
    let handle = tree.handle();
    trees.push(tree.into());
    Ok(handle)
}

/// The result's objects are only the trees.
pub(crate) fn describe_tree<'a>(
    files: impl Iterator<Item = (&'a str, Handle)>,
) -> Result<HashedPath, String> {
    let mut files: Vec<_> =
        files.map(|(path, blob)| (Vec::from_iter(path.split('/')), blob)).collect();
    files.sort_unstable_by(|first, second| first.0.cmp(&second.0));
    let mut objects = Vec::new();
    Ok(HashedPath { handle: build_trees(&files, 0, &mut objects)?, objects })
}

impl Client {
    /// Stores the tree that has each of the stored blobs `files` at its relative path.
    /// Those blobs, and the trees that were stored before, get three live copies too.
    pub async fn put_tree(&self, files: &[(String, Handle)]) -> Result<Handle> {
        let tree = describe_tree(files.iter().map(|(path, blob)| (&**path, *blob)));
        let HashedPath { handle, objects } = tree.map_err(ClientError::InvalidInput)?;
        let hashes: Vec<_> = files.iter().map(|(_, blob)| blob.hash).collect();
        // The node refuses a new tree whose entry is missing.
        self.find_objects_to_send(&hashes, true).await?;
        self.store_objects(objects, true, None).await.map(|()| handle)
    }
}
