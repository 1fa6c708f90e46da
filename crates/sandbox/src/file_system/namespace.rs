//! Operations on names: open, create, link, rename and remove. Errors are those of Linux.

use super::directory::Directory;
use super::path::{Resolution, validate_path};
use super::{Content, FileSystem, InodeIndex, Location};
use crate::meter::OPERATION_FUEL;
use crate::process::{CallResult, Resources};
use crate::wasi::{Errno, FileType};

#[derive(Clone, Copy)]
pub struct OpenOptions {
    pub follows_link: bool,
    pub creates: bool,
    pub is_exclusive: bool,
    pub truncates: bool,
    pub requires_directory: bool,
    pub is_writable: bool,
}

impl FileSystem {
    /// The inode exists until `close_inode`, even if it loses its last name.
    pub fn open_inode(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
        options: OpenOptions,
    ) -> CallResult<InodeIndex> {
        if options.requires_directory && (options.creates || options.truncates) {
            return Err(Errno::Inval.into());
        }
        let is_exclusive = options.creates && options.is_exclusive;
        let follows_link = (options.follows_link || location.path.ends_with('/')) && !is_exclusive;
        let resolution = self.resolve_path(resources, location, follows_link)?;
        let inode = if options.creates && (is_exclusive || resolution.inode.is_none()) {
            self.create_inode(resources, &resolution, Content::Written(Default::default()))?
        } else {
            self.expect_inode(&resolution)?
        };
        let modifies = options.is_writable || options.truncates;
        match self.get_file_type(inode) {
            FileType::Directory if modifies || options.creates => Err(Errno::Isdir),
            FileType::Directory => Ok(()),
            _ if options.requires_directory => Err(Errno::Notdir),
            FileType::SymbolicLink => Err(Errno::Loop),
            _ if modifies => self.check_writable(inode),
            _ => Ok(()),
        }?;
        if options.truncates {
            self.set_size(resources, inode, 0)?;
        }
        self.get_inode_mut(inode).descriptor_count += 1;
        Ok(inode)
    }

    fn check_creatable(&self, resolution: &Resolution, is_directory: bool) -> Result<(), Errno> {
        let is_parent_removed = self.get_inode(resolution.parent).link_count == 0;
        if resolution.inode.is_some() {
            Err(Errno::Exist)
        } else if is_parent_removed || (resolution.has_trailing_slash && !is_directory) {
            Err(Errno::Noent)
        } else {
            self.check_writable(resolution.parent)
        }
    }

    fn create_inode(
        &mut self,
        resources: &mut Resources<'_>,
        resolution: &Resolution,
        content: Content,
    ) -> CallResult<InodeIndex> {
        self.check_creatable(resolution, matches!(content, Content::Directory(_)))?;
        Ok(self.create_entry(resources, resolution.parent, &resolution.name, content)?)
    }

    pub fn create_directory(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
    ) -> CallResult {
        let resolution = self.resolve_path(resources, location, false)?;
        let content = Content::Directory(Directory::new(None));
        self.create_inode(resources, &resolution, content).map(drop)
    }

    pub fn create_symbolic_link(
        &mut self,
        resources: &mut Resources<'_>,
        target: &str,
        location: Location<'_>,
    ) -> CallResult {
        validate_path(target)?;
        let resolution = self.resolve_path(resources, location, false)?;
        self.create_inode(resources, &resolution, Content::SymbolicLink(target.into())).map(drop)
    }

    pub fn create_hard_link(
        &mut self,
        resources: &mut Resources<'_>,
        inode: InodeIndex,
        location: Location<'_>,
    ) -> CallResult {
        let resolution = self.resolve_path(resources, location, false)?;
        self.check_creatable(&resolution, false)?;
        if self.is_directory(inode) {
            return Err(Errno::Perm.into());
        }
        Ok(self.insert_entry(resources, resolution.parent, &resolution.name, inode)?)
    }

    pub fn remove_file(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
    ) -> CallResult {
        let resolution = self.resolve_path(resources, location, false)?;
        if self.is_directory(self.expect_inode(&resolution)?) {
            return Err(Errno::Isdir.into());
        }
        self.check_writable(resolution.parent)?;
        Ok(self.remove_entry(resources, resolution.parent, &resolution.name)?)
    }

    pub fn remove_directory(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
    ) -> CallResult {
        let resolution = self.resolve_path(resources, location, false)?;
        let inode = self.expect_inode(&resolution)?;
        if resolution.is_dot_entry() {
            return Err(Errno::Inval.into());
        }
        self.check_writable(resolution.parent)?;
        self.check_empty_directory(resources, inode)?;
        Ok(self.remove_entry(resources, resolution.parent, &resolution.name)?)
    }

    fn check_empty_directory(
        &mut self,
        resources: &mut Resources<'_>,
        inode: InodeIndex,
    ) -> CallResult {
        if !self.is_directory(inode) {
            return Err(Errno::Notdir.into());
        }
        self.load_all_entries(resources, inode)?;
        if self.get_directory(inode).entries.is_empty() {
            Ok(())
        } else {
            Err(Errno::Notempty.into())
        }
    }

    pub fn rename_entry(
        &mut self,
        resources: &mut Resources<'_>,
        source: Location<'_>,
        target: Location<'_>,
    ) -> CallResult {
        let source = self.resolve_path(resources, source, false)?;
        let target = self.resolve_path(resources, target, false)?;
        let inode = self.expect_inode(&source)?;
        let is_directory = self.is_directory(inode);
        if source.is_dot_entry() || target.is_dot_entry() {
            return Err(Errno::Busy.into());
        }
        if target.has_trailing_slash && !is_directory {
            return Err(Errno::Notdir.into());
        }
        self.check_writable(source.parent)?;
        self.check_writable(target.parent)?;
        if is_directory {
            self.check_outside_subtree(resources, target.parent, inode)?;
        }
        match target.inode {
            None => self.check_creatable(&target, is_directory)?,
            Some(replaced) if replaced == inode => return Ok(()),
            Some(replaced) => {
                if is_directory {
                    self.check_empty_directory(resources, replaced)?;
                } else if self.is_directory(replaced) {
                    return Err(Errno::Isdir.into());
                }
                self.remove_entry(resources, target.parent, &target.name)?;
            }
        }
        self.insert_entry(resources, target.parent, &target.name, inode)?;
        Ok(self.remove_entry(resources, source.parent, &source.name)?)
    }

    fn check_outside_subtree(
        &self,
        resources: &mut Resources<'_>,
        mut directory: InodeIndex,
        subtree: InodeIndex,
    ) -> CallResult {
        while directory != subtree {
            resources.meter.charge_fuel(OPERATION_FUEL)?;
            let parent = self.get_directory(directory).parent;
            if parent == directory {
                return Ok(());
            }
            directory = parent;
        }
        Err(Errno::Inval.into())
    }
}
