//! Gives a replacement the access rights of the entry that it replaces.

use super::{Result, WithPath};
use rustix::fs::{
    XattrFlags, getxattr, getxattr_query, listxattr, listxattr_query, removexattr, setxattr,
};
use rustix::io::Errno;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

const POSIX_ACL_PREFIX: &[u8] = b"system.posix_acl_";

/// Copies the mode and the ACLs and, as far as this user may, the owner, the group and the other
/// extended attributes. New contents get no set-ID bit or capability.
pub fn copy_permissions(earlier: &Path, replacement: &Path) -> Result<()> {
    let expected = earlier.metadata().with_path(earlier)?;
    let actual = replacement.metadata().with_path(replacement)?;
    if actual.gid() != expected.gid() {
        _ = chown(replacement, None, Some(expected.gid()));
    }
    let mode = expected.mode() & if expected.is_dir() { 0o7777 } else { 0o777 };
    // A file system without modes gives all files the same one, and may refuse to set it.
    if actual.mode() & 0o7777 != mode {
        fs::set_permissions(replacement, Permissions::from_mode(mode)).with_path(earlier)?;
    }
    copy_attributes(earlier, replacement).with_path(earlier)?;
    if actual.uid() != expected.uid() {
        _ = chown(replacement, Some(expected.uid()), None);
    }
    Ok(())
}

/// The mode bits of `other` whose users may be unable to enter `directory`.
pub fn find_blocked_bits(directory: &Path, other: &Path) -> Result<u32> {
    let metadata = directory.metadata().with_path(directory)?;
    let read_acl = |path| read_attribute(path, b"system.posix_acl_access").ok();
    let has_same_groups = metadata.gid() == other.metadata().with_path(other)?.gid()
        && read_acl(directory) == read_acl(other);
    Ok(match (metadata.mode() & 0o010 != 0, metadata.mode() & 0o001 != 0) {
        (true, true) => 0,
        (true, false) if has_same_groups => 0o007,
        _ => 0o077,
    })
}

fn read_attribute(path: &Path, name: &[u8]) -> rustix::io::Result<Vec<u8>> {
    read_buffer(getxattr_query(path, name)?, |buffer| getxattr(path, name, buffer))
}

fn copy_attributes(earlier: &Path, replacement: &Path) -> rustix::io::Result<()> {
    // An inherited ACL may grant what the earlier entry did not.
    for name in list_attributes(replacement)? {
        if name.starts_with(POSIX_ACL_PREFIX) {
            removexattr(replacement, &name[..])?;
        }
    }
    for name in list_attributes(earlier)?.iter().filter(|name| *name != b"security.capability") {
        let result = read_attribute(earlier, name)
            .and_then(|value| setxattr(replacement, &name[..], &value, XattrFlags::empty()));
        if name.starts_with(POSIX_ACL_PREFIX) {
            result?;
        }
    }
    Ok(())
}

fn list_attributes(path: &Path) -> rustix::io::Result<Vec<Vec<u8>>> {
    let names = match listxattr_query(path) {
        Err(Errno::OPNOTSUPP | Errno::NOSYS) => Vec::new(),
        length => read_buffer(length?, |buffer| listxattr(path, buffer))?,
    };
    Ok(names.split(|byte| *byte == 0).filter(|name| !name.is_empty()).map(Vec::from).collect())
}

fn read_buffer(
    length: usize,
    read_into: impl Fn(&mut [u8]) -> rustix::io::Result<usize>,
) -> rustix::io::Result<Vec<u8>> {
    let mut buffer = vec![0; length];
    if !buffer.is_empty() {
        let length = read_into(&mut buffer)?;
        buffer.truncate(length);
    }
    Ok(buffer)
}
