//! The segments of the ring that have lost all their holders, since nothing else remains of their data.
//!
//! Entries before format 6 also list the holders here. The open changes of a view replace that list.

use super::{CommandError, Membership, State, Transaction};
use crate::Control;
use crate::record::{Record, Records, Value, derive_loss_registry_key};
use hashfold_model::{HashRange, Member, MemberRole, NodeIndex, Set};
use serde::{Deserialize, Serialize};

/// No member has it, so such a holder counts as lost, like a replaced one.
const ROLLED_BACK_INCARNATION: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossRegistry {
    /// A view that follows every loss in `lost_segments`. It grows only with them.
    pub view_version: u64,
    /// The members that held replicas at the last complete repair before format 6, sorted by index.
    pub(super) holders: Vec<HolderDisk>,
    /// The other members that held replicas between that repair and format 6.
    pub(super) added_holders: Vec<HolderDisk>,
    pub lost_segments: Vec<HashRange>,
    /// The number of `lost_segments`, from the start, that the operator has acknowledged.
    pub acknowledged_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderDisk {
    pub index: NodeIndex,
    pub incarnation: u32,
    pub failure_domain: String,
}

/// All but `Acknowledged` are only in stored entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossRegistryUpdate {
    /// Ignored unless the registry, from which `lost_segments` was computed, has `previous_version`.
    /// From entry format 4, the members must also still have `view_version`.
    Repaired {
        previous_version: u64,
        view_version: u64,
        holders: Vec<HolderDisk>,
        lost_segments: Vec<HashRange>,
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
    /// The nodes continue from old copies of their disks. Sorted.
    RolledBack {
        nodes: Vec<NodeIndex>,
    },
}

impl From<&Member> for HolderDisk {
    fn from(Member { index, incarnation, failure_domain, .. }: &Member) -> Self {
        Self { index: *index, incarnation: *incarnation, failure_domain: failure_domain.clone() }
    }
}

impl LossRegistry {
    pub fn get_unacknowledged_segments(&self) -> &[HashRange] {
        self.lost_segments.get(self.acknowledged_count as usize..).unwrap_or_default()
    }

    /// The confirmation of each of the lost disks names the same segments.
    pub(super) fn add_losses(&mut self, view_version: u64, mut segments: Vec<HashRange>) {
        let mut known_segments = Set::from_iter(self.get_unacknowledged_segments().iter().copied());
        segments.retain(|segment| known_segments.insert(*segment));
        self.lost_segments.extend(segments);
        self.view_version = view_version;
    }

    pub(super) fn iterate_disks(&self) -> impl Iterator<Item = &HolderDisk> {
        self.holders.iter().chain(&self.added_holders)
    }

    fn apply_update(&mut self, update: LossRegistryUpdate) {
        match update {
            LossRegistryUpdate::Repaired {
                previous_version,
                view_version,
                holders,
                lost_segments,
            } => {
                if previous_version == self.view_version && view_version > previous_version {
                    (self.view_version, self.holders) = (view_version, holders);
                    self.added_holders.clear();
                    self.lost_segments.extend(lost_segments);
                }
            }
            LossRegistryUpdate::Added { mut holders } => {
                let known_nodes: Set<_> = self.iterate_disks().map(|disk| disk.index).collect();
                holders.retain(|disk| !known_nodes.contains(&disk.index));
                self.added_holders.extend(holders);
            }
            LossRegistryUpdate::HandedOff { index, incarnation } => {
                for holders in [&mut self.holders, &mut self.added_holders] {
                    holders.retain(|disk| (disk.index, disk.incarnation) != (index, incarnation));
                }
            }
            LossRegistryUpdate::Acknowledged { segment_count } => {
                self.acknowledged_count = self.acknowledged_count.max(segment_count);
            }
            LossRegistryUpdate::RolledBack { nodes } => {
                let disks = self.holders.iter_mut().chain(&mut self.added_holders);
                for disk in disks.filter(|disk| nodes.binary_search(&disk.index).is_ok()) {
                    disk.incarnation = ROLLED_BACK_INCARNATION;
                }
            }
        }
    }

    pub(super) fn read(records: &impl Records) -> hashfold_store::Result<Self> {
        records.get_record(derive_loss_registry_key()).map(Self::from_record)
    }

    fn from_record(record: Option<Record>) -> Self {
        match record.map(|record| record.value) {
            Some(Value::LossRegistry(registry)) => *registry,
            _ => Self::default(),
        }
    }
}

impl State {
    /// A record that is ahead of this entry already has its effect, and each update is idempotent.
    pub(super) fn edit_loss_registry(
        &mut self,
        records: &impl Records,
        edit: impl FnOnce(&mut LossRegistry),
    ) -> hashfold_store::Result<()> {
        let (key, log_index) = (derive_loss_registry_key(), self.position.index);
        let record = records.get_record(key)?;
        if record.as_ref().is_none_or(|record| record.log_index <= log_index) {
            let previous = LossRegistry::from_record(record);
            let mut registry = previous.clone();
            edit(&mut registry);
            if registry != previous {
                let value = Value::LossRegistry(Box::new(registry));
                records.put_record(key, Record { log_index, value })?;
            }
        }
        self.table_index = log_index;
        Ok(())
    }

    /// Adds a disk with the entry that makes it a holder, since writes use it at once. Before the
    /// first complete repair, every voter that is down may hold data too.
    pub(super) fn record_new_holders(
        &mut self,
        previous: &Membership,
        records: &impl Records,
    ) -> hashfold_store::Result<()> {
        let list_disks = |membership: &Membership, is_holder: fn(&Member) -> bool| {
            membership.list_members().iter().filter(|m| is_holder(m)).map(Into::into).collect()
        };
        let holders = list_disks(&self.membership, Member::can_hold_replicas);
        self.edit_loss_registry(records, |registry| {
            if registry.view_version == 0 {
                let holders = list_disks(previous, |member| member.role == MemberRole::Voter);
                registry.apply_update(LossRegistryUpdate::Added { holders });
            }
            registry.apply_update(LossRegistryUpdate::Added { holders });
        })
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn update_loss_registry(
        &mut self,
        update: LossRegistryUpdate,
    ) -> Result<(), CommandError> {
        // Only a repair in a later view may clear the rollback.
        if matches!(update, LossRegistryUpdate::RolledBack { .. }) {
            self.state.edit_membership();
        }
        // It would forget the holders that were added since its view.
        let is_outdated = matches!(update, LossRegistryUpdate::Repaired { view_version, .. }
            if view_version != self.state.membership.version);
        if !is_outdated || self.format_version < 4 {
            self.state
                .edit_loss_registry(self.records, |registry| registry.apply_update(update))?;
        }
        Ok(())
    }
}

impl Control {
    /// Reads the local table, which may be ahead of the local view.
    pub fn get_loss_registry(&self) -> Result<LossRegistry, crate::ControlError> {
        self.shared.table.read_table(LossRegistry::read)
    }
}
