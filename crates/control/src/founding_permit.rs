//! The right to found a cluster, which can be used once.
//!
//! Empty disks and silence do not show that no cluster exists: its members may be cut off. So
//! founding needs a permit, which is kept outside the data directory.

use std::sync::atomic::{AtomicBool, Ordering};

/// Both methods may block.
pub trait FoundingPermit: std::fmt::Debug + Send + Sync {
    fn is_valid(&self) -> bool;
    /// After success, `is_valid` is false, also after a power loss.
    fn revoke(&self) -> std::io::Result<()>;
}

/// For a cluster inside one process. All its nodes and their restarts share one.
#[derive(Debug, Default)]
pub struct MemoryPermit {
    is_revoked: AtomicBool,
}

impl FoundingPermit for MemoryPermit {
    fn is_valid(&self) -> bool {
        !self.is_revoked.load(Ordering::SeqCst)
    }

    fn revoke(&self) -> std::io::Result<()> {
        self.is_revoked.store(true, Ordering::SeqCst);
        Ok(())
    }
}
