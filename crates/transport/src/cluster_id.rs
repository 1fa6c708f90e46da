//! The ID that separates clusters which share their credentials.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The local node's cluster ID. Clones share it. A node with an empty disk has none, and may
/// exchange packets with any cluster.
#[derive(Clone, Default)]
pub(crate) struct ClusterId(Arc<AtomicU64>);

#[derive(Debug, thiserror::Error)]
#[error("the peer belongs to cluster {peer:016x}, and this node to cluster {local:016x}")]
pub(crate) struct ClusterMismatch {
    local: u64,
    peer: u64,
}

impl ClusterId {
    pub fn set(&self, cluster_id: u64) {
        self.0.store(cluster_id, Ordering::SeqCst);
    }

    pub fn get(&self) -> Option<u64> {
        Some(self.0.load(Ordering::SeqCst)).filter(|cluster_id| *cluster_id != 0)
    }

    pub fn check_peer(&self, peer: Option<u64>) -> Result<(), ClusterMismatch> {
        match (self.get(), peer) {
            (Some(local), Some(peer)) if local != peer => Err(ClusterMismatch { local, peer }),
            _ => Ok(()),
        }
    }
}
