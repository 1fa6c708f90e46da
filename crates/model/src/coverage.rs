//! The proof that a job's stored inputs survive the loss of any minority of the voters.

use crate::NodeIndex;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The largest cluster in which three replicas intersect every majority.
pub const MAX_VOTERS_WITHOUT_PACKS: usize = 6;

/// One disk of one node: the node's index and its incarnation.
pub type DiskId = (NodeIndex, u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// Every input has three replicas among `disks`.
    Replicas { disks: Vec<DiskId> },
    /// The job has no stored inputs.
    Empty,
    Packs {
        /// Sorted. Any `required_count` of them hold enough fragments of every pack of the job.
        holders: Vec<DiskId>,
        required_count: u32,
        /// No pack of the job was last renewed before this time, so none has expired while the
        /// control log's pack horizon is at most this value.
        renewed_at_ms: u64,
        /// Lists the packs. Only the archive interprets it.
        manifest: Bytes,
    },
}

impl Coverage {
    /// Whether the inputs can be read from every majority of `voters`.
    pub fn is_valid_for(&self, voters: &[DiskId]) -> bool {
        match self {
            Self::Replicas { disks } => {
                voters.len() <= MAX_VOTERS_WITHOUT_PACKS
                    && disks.iter().all(|disk| voters.contains(disk))
            }
            Self::Empty => true,
            Self::Packs { holders, required_count, .. } => {
                let held = voters.iter().filter(|voter| holders.binary_search(voter).is_ok());
                held.count() >= *required_count as usize + voters.len().saturating_sub(1) / 2
            }
        }
    }

    /// The largest pack horizon that leaves this coverage intact.
    pub fn get_max_pack_horizon_ms(&self) -> u64 {
        match self {
            Self::Packs { renewed_at_ms, .. } => *renewed_at_ms,
            Self::Replicas { .. } | Self::Empty => u64::MAX,
        }
    }
}
