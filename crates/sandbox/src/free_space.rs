//! Keeps the sandbox's files out of the space that the node reserves for its logs and tables.

use std::fs::File;
use std::io;

/// Fails if `size_bytes` more in `file` would leave its file system less than `reserve_bytes`.
pub fn check_free_space(file: &File, size_bytes: u64, reserve_bytes: u64) -> io::Result<()> {
    let status = rustix::fs::fstatvfs(file)?;
    let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
    // Some file systems report no size.
    if status.f_blocks > 0 && free_bytes < size_bytes.saturating_add(reserve_bytes) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    Ok(())
}
