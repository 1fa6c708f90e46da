//! Converts `/out` to a tree.
//!
//! Symbolic links are followed, as in an upload. A mounted object that was linked or moved to
//! `/out` and not written keeps its handle, and is neither read nor stored again.

use super::{Content, FileSystem, InodeIndex, Location, ROOT};
use crate::meter::Account;
use crate::process::{CallResult, Resources, Termination};
use hashfold_model::{Failure, Handle, Map, Object, Set, Tree, TreeEntry};
use std::rc::Rc;

/// A directory whose entries are being stored.
struct Frame {
    inode: InodeIndex,
    children: Vec<(Rc<str>, InodeIndex)>,
    entries: Vec<TreeEntry>,
}

impl FileSystem {
    pub fn store_output(&mut self, resources: &mut Resources<'_>) -> Result<Handle, Termination> {
        let root = self
            .follow_entry(resources, ROOT, "out/")
            .map_err(|error| error.into_termination(Failure::InvalidResult, "/out"))?;
        let mut handles = Map::<InodeIndex, Handle>::default();
        let mut started_directories = Set::from_iter([root]);
        let mut stack = vec![self.create_frame(resources, root)?];
        // Files that were moved here were not counted toward the result when they were written.
        let mut result_bytes = 0;
        loop {
            let frame = stack.last_mut().expect("the loop ends with the root frame");
            let Some((name, child)) = frame.children.get(frame.entries.len()).cloned() else {
                let tree = Tree::new(std::mem::take(&mut frame.entries))
                    .expect("path resolution accepts only valid names");
                let handle = resources.store_object(Object::from_tree(&tree))?;
                handles.insert(frame.inode, handle);
                stack.pop();
                if stack.is_empty() {
                    return Ok(handle);
                }
                continue;
            };
            let handle = match (handles.get(&child), &mut self.get_inode_mut(child).content) {
                (Some(handle), _) => *handle,
                (None, Content::Blob(handle)) => *handle,
                (None, Content::Written(file)) => {
                    result_bytes += file.get_size();
                    resources.meter.record_peak(Account::Result, result_bytes)?;
                    let handle = std::mem::take(file).store_blob(resources)?;
                    handles.insert(child, handle);
                    handle
                }
                (None, _) => match self.get_directory(child) {
                    directory
                        if directory.entries.is_empty()
                            && let Some(tree) = directory.source =>
                    {
                        tree
                    }
                    _ if started_directories.insert(child) => {
                        stack.push(self.create_frame(resources, child)?);
                        continue;
                    }
                    _ => {
                        let message = format!("{name:?} in /out closes a cycle of symbolic links");
                        return Err(Termination::Failure(Failure::InvalidResult, message));
                    }
                },
            };
            frame.entries.push(TreeEntry { name: name.to_string(), handle });
        }
    }

    fn create_frame(
        &mut self,
        resources: &mut Resources<'_>,
        inode: InodeIndex,
    ) -> Result<Frame, Termination> {
        self.load_all_entries(resources, inode)?;
        let entries = &self.get_directory(inode).entries;
        let mut children: Vec<_> =
            entries.iter().map(|(name, entry)| (name.clone(), entry.inode)).collect();
        for (name, child) in &mut children {
            if self.get_link_target(*child).is_some() {
                *child = self.follow_entry(resources, inode, name).map_err(|error| {
                    let context = format!("symbolic link {name:?} in /out");
                    error.into_termination(Failure::InvalidResult, &context)
                })?;
            }
        }
        Ok(Frame { inode, entries: Vec::with_capacity(children.len()), children })
    }

    fn follow_entry(
        &mut self,
        resources: &mut Resources<'_>,
        directory: InodeIndex,
        path: &str,
    ) -> CallResult<InodeIndex> {
        let resolution =
            self.resolve_path_beneath(resources, ROOT, Location { directory, path }, true)?;
        Ok(self.expect_inode(&resolution)?)
    }
}
