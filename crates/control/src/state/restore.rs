//! The entry with which a restored cluster begins.

use super::State;
use crate::entry::{Applicant, Position};
use hashfold_transport::FencingToken;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub cluster_id: u64,
    pub disks: Vec<RestoredDisk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredDisk {
    pub applicant: Applicant,
    /// `None` unless the directory has all that its node acknowledged under this token.
    pub token: Option<FencingToken>,
}

/// A cluster from which this one was restored, and the last entry that they share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub cluster_id: u64,
    pub position: Position,
}

impl State {
    /// The nodes in `restore.disks` become the voters. A member without a complete copy gets a new
    /// incarnation, so its data is repaired or reported as lost, like that of any replaced disk.
    pub(super) fn apply_restore(&mut self, restore: Restore, previous_position: Position) {
        let cluster_id = std::mem::replace(&mut self.cluster_id, restore.cluster_id);
        let point = RestorePoint { cluster_id, position: previous_position };
        let earlier_point = self.restore_point.replace(point);
        Arc::make_mut(&mut self.lineage).earlier_restore_points.extend(earlier_point);
        self.skip_forgotten_identifiers();
        // Each node counts its syncs from 0 again.
        self.restart_stamps = Arc::default();
        // The bucket belongs to the original cluster, which may still run.
        Arc::make_mut(&mut self.backup).settings = None;
        let previous = self.membership.clone();
        let disks = restore.disks.into_iter().map(|disk| (disk.applicant.index, disk));
        let mut disks = BTreeMap::from_iter(disks);
        let membership = self.edit_membership();
        // The leader begins it again. Ending it could remove the source.
        membership.transition = None;
        let removed_disks =
            disks.values().filter(|d| !previous.members.contains_key(&d.applicant.index));
        membership.admit_learners(removed_disks.map(|disk| disk.applicant.clone()).collect());
        for (index, member) in &mut membership.members {
            let disk = disks.remove(index);
            if disk.as_ref().and_then(|disk| disk.token) != Some(member.get_fencing_token()) {
                member.incarnation += 1;
            }
            member.is_up = disk.is_some();
            member.voting_incarnation = member.is_up.then_some(member.incarnation);
            if let Some(RestoredDisk { applicant, .. }) = disk {
                (member.disk_nonce, member.descriptor) =
                    (applicant.disk_nonce, applicant.descriptor);
            } else {
                // They belong to the original cluster, which may still run.
                member.descriptor.address.clear();
                member.descriptor.endpoint.clear();
            }
        }
        // The copies of the other members may be older than the handoff that a mark confirms.
        for (&index, _) in previous.members.iter().filter(|(_, member)| member.is_draining) {
            self.clear_drained(index);
        }
        if self.membership.get_configuration() != previous.get_configuration() {
            self.placement_log_index = self.position.index;
        }
        self.record_machines(&previous);
    }
}
