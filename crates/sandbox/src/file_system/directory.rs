//! Directories: sorted entries over an optional mounted tree.

use super::{Content, FileSystem, InodeIndex, ROOT};
use crate::meter::{Account, OPERATION_FUEL};
use crate::process::Resources;
use hashfold_model::{Abort, Handle, Tree};
use std::{collections::BTreeMap, ops::Bound, rc::Rc, sync::Arc};

/// What an entry or a cookie costs in `Account::Metadata`, besides its name.
const ENTRY_BYTES: u64 = 64;
/// Cookie 0 is the start of a listing, 1 follows `.`, and 2 follows `..`.
const FIRST_ENTRY_COOKIE: u64 = 3;

pub(super) struct Entry {
    pub inode: InodeIndex,
    /// Assigned when the entry is first listed.
    cookie: Option<u64>,
}

pub(super) struct Directory {
    /// The root and a removed directory are their own parents.
    pub parent: InodeIndex,
    /// The mounted tree, until all its entries are in `entries`. No entry is removed before that.
    pub source: Option<Handle>,
    source_tree: Option<Arc<Tree>>,
    pub entries: BTreeMap<Rc<str>, Entry>,
    /// A cookie denotes a name, so it stays valid when entries are added or removed.
    cookie_names: Vec<Rc<str>>,
}

impl Directory {
    pub fn new(source: Option<Handle>) -> Self {
        let (entries, cookie_names) = Default::default();
        Self { parent: ROOT, source, source_tree: None, entries, cookie_names }
    }

    fn load_source(&mut self, resources: &mut Resources<'_>) -> Result<Option<&Arc<Tree>>, Abort> {
        if let (Some(handle), None) = (&self.source, &self.source_tree) {
            self.source_tree = Some(resources.load_mounted_tree(handle)?);
        }
        Ok(self.source_tree.as_ref())
    }
}

pub struct ListedEntry {
    pub name: Rc<str>,
    pub inode: InodeIndex,
    /// Continues the listing after this entry.
    pub next_cookie: u64,
}

impl FileSystem {
    pub(super) fn get_directory(&self, index: InodeIndex) -> &Directory {
        match &self.get_inode(index).content {
            Content::Directory(directory) => directory,
            _ => unreachable!("callers check that inode {index} is a directory"),
        }
    }

    fn get_directory_mut(&mut self, index: InodeIndex) -> &mut Directory {
        match &mut self.get_inode_mut(index).content {
            Content::Directory(directory) => directory,
            _ => unreachable!("callers check that inode {index} is a directory"),
        }
    }

    pub(super) fn find_entry(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        name: &str,
    ) -> Result<Option<InodeIndex>, Abort> {
        let directory = self.get_directory_mut(parent);
        if let Some(entry) = directory.entries.get(name) {
            return Ok(Some(entry.inode));
        }
        let handle = directory.load_source(resources)?.and_then(|tree| tree.find_entry(name));
        handle
            .map(|handle| self.create_entry(resources, parent, name, Content::from_handle(handle)))
            .transpose()
    }

    pub(super) fn load_all_entries(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
    ) -> Result<(), Abort> {
        let Some(tree) = self.get_directory_mut(parent).load_source(resources)?.cloned() else {
            return Ok(());
        };
        for entry in tree.entries() {
            if !self.get_directory(parent).entries.contains_key(entry.name.as_str()) {
                let content = Content::from_handle(entry.handle);
                self.create_entry(resources, parent, &entry.name, content)?;
            }
        }
        let directory = self.get_directory_mut(parent);
        (directory.source, directory.source_tree) = (None, None);
        Ok(())
    }

    pub(super) fn create_entry(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        name: &str,
        content: Content,
    ) -> Result<InodeIndex, Abort> {
        let inode = self.allocate_inode(resources, parent, content)?;
        self.insert_entry(resources, parent, name, inode)?;
        Ok(inode)
    }

    /// Links `inode`. It hides an entry of the mounted tree that has the same name.
    pub(super) fn insert_entry(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        name: &str,
        inode: InodeIndex,
    ) -> Result<(), Abort> {
        resources.meter.charge_fuel(OPERATION_FUEL)?;
        resources.allocate_bytes(Account::Metadata, ENTRY_BYTES + name.len() as u64)?;
        self.get_directory_mut(parent).entries.insert(name.into(), Entry { inode, cookie: None });
        let child = self.get_inode_mut(inode);
        child.link_count += 1;
        if let Content::Directory(directory) = &mut child.content {
            directory.parent = parent;
        }
        Ok(())
    }

    pub(super) fn remove_entry(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        name: &str,
    ) -> Result<(), Abort> {
        self.load_all_entries(resources, parent)?;
        if let Some(Entry { inode, .. }) = self.get_directory_mut(parent).entries.remove(name) {
            resources.meter.release_bytes(Account::Metadata, ENTRY_BYTES + name.len() as u64);
            let child = self.get_inode_mut(inode);
            child.link_count -= 1;
            if let (Content::Directory(directory), 0) = (&mut child.content, child.link_count) {
                directory.parent = inode;
            }
            self.free_if_unused(resources, inode);
        }
        Ok(())
    }

    /// Returns the entry that follows `cookie`: `.`, `..`, then the others by their names' bytes.
    pub fn list_next_entry(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        cookie: u64,
    ) -> Result<Option<ListedEntry>, Abort> {
        resources.meter.charge_fuel(OPERATION_FUEL)?;
        self.load_all_entries(resources, parent)?;
        let Directory { entries, cookie_names, parent: grandparent, .. } =
            self.get_directory_mut(parent);
        let start = match cookie {
            0 => return Ok(Some(ListedEntry { name: ".".into(), inode: parent, next_cookie: 1 })),
            1 => {
                let entry = ListedEntry { name: "..".into(), inode: *grandparent, next_cookie: 2 };
                return Ok(Some(entry));
            }
            2 => Bound::Unbounded,
            _ => match cookie_names.get((cookie - FIRST_ENTRY_COOKIE) as usize) {
                Some(name) => Bound::Excluded(&**name),
                None => return Ok(None),
            },
        };
        let Some((name, entry)) = entries.range_mut::<str, _>((start, Bound::Unbounded)).next()
        else {
            return Ok(None);
        };
        let next_cookie = match entry.cookie {
            Some(cookie) => cookie,
            None => {
                resources.allocate_bytes(Account::Metadata, ENTRY_BYTES + name.len() as u64)?;
                cookie_names.push(name.clone());
                *entry.cookie.insert(FIRST_ENTRY_COOKIE + cookie_names.len() as u64 - 1)
            }
        };
        Ok(Some(ListedEntry { name: name.clone(), inode: entry.inode, next_cookie }))
    }
}
