//! The initial layout: `/in`, `/out`, `/tmp`, and the application's readable arguments.

use super::directory::Directory;
use super::{Content, FileSystem, InodeIndex, ROOT};
use crate::meter::Account;
use crate::process::{Resources, Termination};
use hashfold_model::{Failure, Handle, Kind, quote_name};

impl FileSystem {
    /// `mounts` is sorted by path, so a mount precedes those nested in it, which hide its entries.
    /// Everything under `/in` is read-only. Other mounts are copied on write.
    pub fn mount_objects<'a>(
        &mut self,
        resources: &mut Resources<'_>,
        mounts: impl Iterator<Item = (&'a str, Handle)>,
    ) -> Result<(), Termination> {
        let mut mounts = mounts.peekable();
        if let Some((_, handle)) = mounts.next_if(|(path, _)| *path == "/") {
            if handle.kind != Kind::Tree {
                let message = "the object at \"/\" is a blob, expected a tree".into();
                return Err(Termination::Failure(Failure::InvalidMount, message));
            }
            self.get_inode_mut(ROOT).content = Content::from_handle(handle);
        }
        for name in ["in", "out", "tmp"] {
            self.mount_content(resources, ROOT, name, Content::Directory(Directory::new(None)))?;
        }
        for (path, handle) in mounts {
            let (parent_path, name) = path.rsplit_once('/').expect("a mount path is absolute");
            let parent = self.create_mount_parents(resources, parent_path, path)?;
            self.mount_content(resources, parent, name, Content::from_handle(handle))?;
        }
        Ok(())
    }

    fn create_mount_parents(
        &mut self,
        resources: &mut Resources<'_>,
        parent_path: &str,
        mount_path: &str,
    ) -> Result<InodeIndex, Termination> {
        let mut parent = ROOT;
        for name in parent_path.split('/').skip(1) {
            parent = match self.find_entry(resources, parent, name)? {
                Some(inode) if self.is_directory(inode) => inode,
                Some(_) => {
                    let message =
                        format!("mount path {}: {name:?} is a blob", quote_name(mount_path));
                    return Err(Termination::Failure(Failure::InvalidMount, message));
                }
                None => {
                    let content = Content::Directory(Directory::new(None));
                    self.mount_content(resources, parent, name, content)?
                }
            };
        }
        Ok(parent)
    }

    fn mount_content(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        name: &str,
        content: Content,
    ) -> Result<InodeIndex, Termination> {
        let index = self.create_entry(resources, parent, name, content)?;
        match (parent, name) {
            (ROOT, "in") => self.get_inode_mut(index).is_read_only = true,
            (ROOT, "out") => self.get_inode_mut(index).account = Account::Result,
            _ => {}
        }
        Ok(index)
    }
}
