//! The disks that held the replicas when repair was last complete, and the data lost since then.
//!
//! Nodes forget pending repairs when they restart, and nothing remains of data whose three holders
//! are gone. Comparing the members with this ledger shows both.

use super::{CommandError, Transaction};
use crate::Control;
use crate::record::{Record, Records, Value, derive_disk_ledger_key};
use hashfold_model::{NodeIndex, Position, Set};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLedger {
    /// The view in which repair was complete. 0 before the first update.
    pub view_version: u64,
    /// The members that held replicas in that view, sorted by index.
    pub holders: Vec<HolderDisk>,
    /// The other members that have held replicas since then.
    pub added_holders: Vec<HolderDisk>,
    /// The first and last position of each ring segment that has ever lost all its holders.
    pub lost_segments: Vec<(Position, Position)>,
    /// The number of `lost_segments`, from the start, that the operator has acknowledged.
    pub acknowledged_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderDisk {
    pub index: NodeIndex,
    pub incarnation: u32,
    pub failure_domain: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LedgerUpdate {
    /// Ignored unless the ledger, from which `lost_segments` was computed, has `previous_version`.
    Repaired {
        previous_version: u64,
        view_version: u64,
        holders: Vec<HolderDisk>,
        lost_segments: Vec<(Position, Position)>,
    },
    /// The disks have joined or returned, and take replicas before their repair is complete.
    Added {
        holders: Vec<HolderDisk>,
    },
    /// The disk has given all its data to others, so its removal loses nothing.
    HandedOff {
        index: NodeIndex,
        incarnation: u32,
    },
    Acknowledged {
        segment_count: u64,
    },
}

impl DiskLedger {
    pub fn iterate_disks(&self) -> impl Iterator<Item = &HolderDisk> {
        self.holders.iter().chain(&self.added_holders)
    }

    fn apply_update(&mut self, update: LedgerUpdate) {
        match update {
            LedgerUpdate::Repaired { previous_version, view_version, holders, lost_segments } => {
                if previous_version == self.view_version && view_version > previous_version {
                    (self.view_version, self.holders) = (view_version, holders);
                    self.added_holders.clear();
                    self.lost_segments.extend(lost_segments);
                }
            }
            LedgerUpdate::Added { mut holders } => {
                let known_nodes: Set<_> = self.iterate_disks().map(|disk| disk.index).collect();
                holders.retain(|disk| !known_nodes.contains(&disk.index));
                self.added_holders.extend(holders);
            }
            LedgerUpdate::HandedOff { index, incarnation } => {
                for holders in [&mut self.holders, &mut self.added_holders] {
                    holders.retain(|disk| (disk.index, disk.incarnation) != (index, incarnation));
                }
            }
            LedgerUpdate::Acknowledged { segment_count } => {
                self.acknowledged_count = self.acknowledged_count.max(segment_count);
            }
        }
    }

    fn from_record(record: Option<Record>) -> Self {
        match record.map(|record| record.value) {
            Some(Value::DiskLedger(ledger)) => *ledger,
            _ => Self::default(),
        }
    }
}

impl<R: Records> Transaction<'_, R> {
    /// A record that is ahead of this entry already has its effect, and each update is idempotent.
    pub(super) fn update_disk_ledger(&mut self, update: LedgerUpdate) -> Result<(), CommandError> {
        let (key, log_index) = (derive_disk_ledger_key(), self.log_index);
        let record = self.records.get_record(key)?;
        if record.as_ref().is_none_or(|record| record.log_index <= log_index) {
            let mut ledger = DiskLedger::from_record(record);
            ledger.apply_update(update);
            let value = Value::DiskLedger(Box::new(ledger));
            self.records.put_record(key, Record { log_index, value })?;
        }
        self.state.table_index = log_index;
        Ok(())
    }
}

impl Control {
    /// Reads the local table, which may be ahead of the local view.
    pub fn get_disk_ledger(&self) -> Result<DiskLedger, crate::ControlError> {
        let key = derive_disk_ledger_key();
        Ok(DiskLedger::from_record(self.shared.table.read_table(|table| table.get_record(key))?))
    }
}
