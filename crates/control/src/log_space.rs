//! Keeps tenants' requests from taking the disk space that deletions and membership changes need.
//!
//! Each voter reports its space with its heartbeat replies, and the leader's heartbeats tell all nodes
//! what a majority has. Nothing is logged, since the log is what runs out of space.

use crate::{Command, Control, ControlError, RefCommand, RetentionCommand, ShareCommand};
use hashfold_store::{Disk, DiskSpace, compute_reserve_bytes};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// More spare space than this is not reported. It exceeds what any one request needs.
const AMPLE_BYTES: u64 = 256 << 20;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Without ample space, each applied entry causes a measurement, but at most this often.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(10);

/// The space of a disk that is nearly full. `None` stands for ample space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogSpace {
    /// The part of `free_bytes` beyond the half of the reserve that only removals may use.
    spare_bytes: u64,
    free_bytes: u64,
}

impl LogSpace {
    fn from_disk(DiskSpace { total_bytes, free_bytes }: DiskSpace) -> Option<Self> {
        let spare_bytes = free_bytes.saturating_sub(compute_reserve_bytes(total_bytes) / 2);
        (spare_bytes < AMPLE_BYTES).then_some(Self { spare_bytes, free_bytes })
    }

    /// The least space among the majority of `voter_count` voters that has the most. `reports` are of
    /// those that are up.
    pub fn select_for_majority(mut reports: Vec<Option<Self>>, voter_count: usize) -> Option<Self> {
        let index = (voter_count / 2).min(reports.len().checked_sub(1)?);
        *reports.select_nth_unstable_by_key(index, |space| (space.is_some(), Reverse(*space))).1
    }
}

/// Whether `command` begins something that a tenant can repeat without bound, and that frees no space.
pub fn adds_tenant_state(command: &Command) -> bool {
    match command {
        Command::Batch(commands) => commands.iter().any(adds_tenant_state),
        Command::Start { .. }
        | Command::Retention(_, RetentionCommand::AddProtection(_))
        | Command::Ref(_, RefCommand::AddVersion { .. })
        | Command::Share(_, ShareCommand::Add { .. }) => true,
        _ => false,
    }
}

impl Control {
    /// Fails unless a majority has space for entries and rows of `size_bytes`. Only a command that
    /// `frees_space` may use the second half of the reserve.
    pub fn check_log_space(&self, size_bytes: u64, frees_space: bool) -> Result<(), ControlError> {
        let Some(space) = *self.shared.majority_space.lock() else { return Ok(()) };
        let available_bytes = match frees_space {
            true => space.spare_bytes.max(space.free_bytes / 2),
            false => space.spare_bytes,
        };
        match size_bytes < available_bytes {
            true => Ok(()),
            false => Err(ControlError::DisksFull { size_bytes, available_bytes }),
        }
    }

    pub(crate) async fn measure_local_space(self, disk: Arc<dyn Disk>) {
        let mut states = self.shared.state.subscribe();
        loop {
            let disk = disk.clone();
            // The query can block on a network file system.
            let space = self.shared.tasks.run_blocking(move || disk.get_space()).await;
            let space = space.and_then(LogSpace::from_disk);
            *self.shared.local_space.lock() = space;
            if space.is_some() {
                sleep(MIN_MEASUREMENT_INTERVAL).await;
                timeout(MEASUREMENT_INTERVAL, states.changed()).await.ok();
            } else {
                sleep(MEASUREMENT_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_counts_only_if_every_live_majority_includes_one() {
        let create_space = |spare_bytes| Some(LogSpace { spare_bytes, free_bytes: 100 });
        let (full, low) = (create_space(0), create_space(10));
        assert_eq!(LogSpace::select_for_majority(vec![full, None, low, None, None], 5), None);
        assert_eq!(LogSpace::select_for_majority(vec![full, None, low, None], 5), low);
        assert_eq!(LogSpace::select_for_majority(vec![None, full, None], 5), full);
    }
}
