//! Logs each restart in a large cluster, where only a few peers learn a node's sync count.
//!
//! Every node with a later log then recognizes a copy of the directory from before that restart.

use crate::consensus::indicates_rollback;
use crate::state::State;
use crate::{Command, Control, Stamp};
use hashfold_model::DiskId;
use std::sync::Arc;

impl State {
    pub(crate) fn record_restart(&mut self, (node, incarnation): DiskId, stamp: Stamp) {
        let is_newer = self.restart_stamps.get(&node).is_none_or(|(known_incarnation, known)| {
            (*known_incarnation, known.sync_count) < (incarnation, stamp.sync_count)
        });
        if is_newer {
            Arc::make_mut(&mut self.restart_stamps).insert(node, (incarnation, stamp));
        }
    }

    /// The logged stamp, if the process of `stamp` started from an earlier state of its disk.
    pub(crate) fn find_later_restart(&self, disk: DiskId, stamp: Stamp) -> Option<Stamp> {
        let (incarnation, known) = *self.restart_stamps.get(&disk.0)?;
        (incarnation == disk.1 && indicates_rollback(known, stamp)).then_some(known)
    }
}

impl Control {
    pub(crate) async fn log_restart(self) {
        loop {
            self.wait_until_ready().await;
            let member_count = self.shared.state.borrow().membership.members.len();
            let Some((disk, stamp)) = *self.shared.stamp.lock() else { return };
            // A node without an earlier sync has not restarted.
            if member_count <= self.tuning.scale.max_direct_member_count
                || stamp.initial_sync_count == 0
            {
                return;
            }
            // The entry itself causes a sync, if there was none yet.
            let result = self.propose(Command::RecordRestart { disk, stamp }).await;
            if result.is_ok() && stamp.sync_count > stamp.initial_sync_count {
                return;
            }
        }
    }
}
