//! Gives `replication` the state of the control log, on which that crate must not depend.

use futures::future::BoxFuture;
use hashfold_control::{Command, Control, MembershipCommand};
use hashfold_model::{DiskId, Hash, NodeIndex, StoragePolicy, TenantId};
use hashfold_replication::{DamageLog, DrainMark, PolicySource, Tombstones, Unavailable};
use std::fmt;

pub(crate) struct LoggedDrainMark {
    pub control: Control,
    pub index: NodeIndex,
}

impl LoggedDrainMark {
    fn get_disk(&self) -> DiskId {
        (self.index, self.control.get_status().incarnation)
    }
}

impl fmt::Debug for LoggedDrainMark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LoggedDrainMark")
    }
}

impl DrainMark for LoggedDrainMark {
    fn is_set(&self) -> bool {
        self.control.find_drain_state(self.get_disk()).is_none_or(|drain| drain.is_marked)
    }

    fn clear(&self) -> BoxFuture<'_, bool> {
        let command = MembershipCommand::ClearDrained { disk: self.get_disk() };
        Box::pin(async { self.control.propose(Command::Membership(command)).await.is_ok() })
    }
}

pub(crate) struct LoggedPolicy(pub Control);

impl fmt::Debug for LoggedPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LoggedPolicy")
    }
}

impl PolicySource for LoggedPolicy {
    fn get_policy(&self) -> StoragePolicy {
        self.0.get_storage_policy().1
    }
}

pub(crate) struct LoggedTombstones(pub Control);

impl fmt::Debug for LoggedTombstones {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LoggedTombstones")
    }
}

impl Tombstones for LoggedTombstones {
    fn get_closed_epoch(&self, tenant: TenantId) -> u64 {
        self.0.get_retention_status(tenant).get_closed_epoch()
    }

    fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, Unavailable> {
        self.0.read_tombstone(tenant, hash).map_err(|_| Unavailable)
    }

    fn is_collection_paused(&self) -> bool {
        self.0.has_open_divergence()
    }
}

pub(crate) struct LoggedDamage {
    pub control: Control,
    pub index: NodeIndex,
}

impl fmt::Debug for LoggedDamage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LoggedDamage")
    }
}

impl DamageLog for LoggedDamage {
    fn record_damage(&self) -> BoxFuture<'_, bool> {
        Box::pin(async {
            self.control.wait_until_ready().await;
            let disk = (self.index, self.control.get_status().incarnation);
            self.control.propose(Command::RecordDamage(disk)).await.is_ok()
        })
    }
}
