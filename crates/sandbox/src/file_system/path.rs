//! Path resolution.

use super::{FileSystem, InodeIndex};
use crate::meter::OPERATION_FUEL;
use crate::process::{CallResult, Resources};
use crate::wasi::Errno;
use std::borrow::Cow;

const MAX_PATH_BYTES: usize = 4096;
const MAX_NAME_BYTES: usize = 255;
const MAX_LINK_EXPANSION_COUNT: u32 = 32;

/// A relative path, and the directory at which it starts.
#[derive(Clone, Copy)]
pub struct Location<'a> {
    pub directory: InodeIndex,
    pub path: &'a str,
}

pub(super) struct Resolution {
    pub parent: InodeIndex,
    /// The last component. It may be `.` or `..`, in which case `inode` exists.
    pub name: String,
    pub inode: Option<InodeIndex>,
    pub has_trailing_slash: bool,
}

impl Resolution {
    pub fn is_dot_entry(&self) -> bool {
        matches!(self.name.as_str(), "." | "..")
    }
}

pub(super) fn validate_path(path: &str) -> Result<(), Errno> {
    match path {
        "" => Err(Errno::Noent),
        _ if path.len() > MAX_PATH_BYTES => Err(Errno::Nametoolong),
        _ if path.contains('\0') => Err(Errno::Inval),
        _ if path.starts_with('/') => Err(Errno::Perm),
        _ => Ok(()),
    }
}

impl FileSystem {
    /// Resolves an existing inode. The path must not leave its starting directory.
    pub fn find_inode(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
        follows_link: bool,
    ) -> CallResult<InodeIndex> {
        let follows_link = follows_link || location.path.ends_with('/');
        let resolution = self.resolve_path(resources, location, follows_link)?;
        Ok(self.expect_inode(&resolution)?)
    }

    pub(super) fn expect_inode(&self, resolution: &Resolution) -> Result<InodeIndex, Errno> {
        match resolution.inode {
            None => Err(Errno::Noent),
            Some(inode) if resolution.has_trailing_slash && !self.is_directory(inode) => {
                Err(Errno::Notdir)
            }
            Some(inode) => Ok(inode),
        }
    }

    pub(super) fn resolve_path(
        &mut self,
        resources: &mut Resources<'_>,
        location: Location<'_>,
        follows_link: bool,
    ) -> CallResult<Resolution> {
        self.resolve_path_beneath(resources, location.directory, location, follows_link)
    }

    /// `follows_link` applies to the last component. `..` in `boundary` is an error.
    pub(super) fn resolve_path_beneath(
        &mut self,
        resources: &mut Resources<'_>,
        boundary: InodeIndex,
        location: Location<'_>,
        follows_link: bool,
    ) -> CallResult<Resolution> {
        validate_path(location.path)?;
        let (mut path, mut parent) = (Cow::Borrowed(location.path), location.directory);
        let (mut offset, mut expansion_count) = (0, 0);
        loop {
            resources.meter.charge_fuel(OPERATION_FUEL)?;
            if !self.is_directory(parent) {
                return Err(Errno::Notdir.into());
            }
            let remainder = &path[offset..];
            let (name, tail) = remainder.split_at(remainder.find('/').unwrap_or(remainder.len()));
            let next_length = tail.trim_start_matches('/').len();
            let inode = match name {
                "." => Some(parent),
                ".." if parent == boundary => return Err(Errno::Perm.into()),
                ".." => Some(self.get_directory(parent).parent),
                _ if name.len() > MAX_NAME_BYTES => return Err(Errno::Nametoolong.into()),
                _ => self.find_entry(resources, parent, name)?,
            };
            let target = inode.and_then(|inode| self.get_link_target(inode));
            if let Some(target) = target.filter(|_| next_length > 0 || follows_link) {
                expansion_count += 1;
                if expansion_count > MAX_LINK_EXPANSION_COUNT {
                    return Err(Errno::Loop.into());
                }
                (path, offset) = (Cow::Owned(format!("{target}{tail}")), 0);
            } else if next_length == 0 {
                let has_trailing_slash = !tail.is_empty();
                return Ok(Resolution { parent, name: name.into(), inode, has_trailing_slash });
            } else {
                (parent, offset) = (inode.ok_or(Errno::Noent)?, path.len() - next_length);
            }
        }
    }
}
