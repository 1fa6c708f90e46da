//! The ID that separates clusters which share their credentials.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The local node's cluster ID. Clones share it. A node that is not a member has none, and may
/// exchange packets with any cluster but the excluded one.
#[derive(Clone, Default)]
pub(crate) struct ClusterId {
    local: Arc<AtomicU64>,
    excluded: Arc<AtomicU64>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ClusterMismatch {
    #[error("the peer belongs to cluster {peer:016x}, and this node to cluster {local:016x}")]
    OtherCluster { local: u64, peer: u64 },
    #[error("the peer belongs to cluster {0:016x}, from which this node is being restored")]
    Excluded(u64),
}

impl ClusterId {
    pub fn exclude_cluster(&self, cluster_id: u64) {
        self.excluded.store(cluster_id, Ordering::SeqCst);
    }

    pub fn set(&self, cluster_id: u64) {
        self.local.store(cluster_id, Ordering::SeqCst);
    }

    pub fn get(&self) -> Option<u64> {
        Some(self.local.load(Ordering::SeqCst)).filter(|cluster_id| *cluster_id != 0)
    }

    pub fn check_peer(&self, peer: Option<u64>) -> Result<(), ClusterMismatch> {
        match (self.get(), peer) {
            (Some(local), Some(peer)) if local != peer => {
                Err(ClusterMismatch::OtherCluster { local, peer })
            }
            (None, Some(peer)) if peer == self.excluded.load(Ordering::SeqCst) => {
                Err(ClusterMismatch::Excluded(peer))
            }
            _ => Ok(()),
        }
    }
}
