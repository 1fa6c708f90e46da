//! The state in a backup. It keeps every field that is not reset here, so a new field needs no change
//! unless it describes machines.

use super::membership::BACKUP_MEMBER_NONCE;
use super::{Membership, State};
use crate::RetentionStatus;
use crate::entry::{Applicant, Position};
use crate::log_file::FORMAT_VERSION;
use crate::migrations::decode_any_version;
use bytes::Bytes;
use hashfold_model::TenantId;
use hashfold_model::wire::{self, DecodeError};
use std::collections::BTreeMap;
use std::sync::Arc;

impl State {
    pub(crate) fn list_closed_epochs(&self) -> BTreeMap<TenantId, u64> {
        let statuses = self.tenants.iter().map(|t| RetentionStatus::from_state(self, t.id));
        statuses.map(|status| (status.tenant, status.get_closed_epoch())).collect()
    }

    pub(crate) fn add_later_tenants(&mut self, later_state: &Self) {
        for tenant in later_state.tenants.iter().skip(self.tenants.len()) {
            self.insert_tenant(tenant.id, tenant.name.clone());
        }
    }

    /// An entry that changes only the log's position or the machines leaves the encoding equal.
    pub(crate) fn encode_portable(mut self) -> Bytes {
        // All members count as removed, so no new machine has the identity of an old suspect.
        let mut removed = self.membership.removed.clone();
        let members = self.membership.members.iter();
        removed.extend(members.map(|(node, m)| (*node, (m.incarnation, BACKUP_MEMBER_NONCE))));
        for job in Arc::make_mut(&mut self.unfinished_jobs).values_mut() {
            Arc::make_mut(job).coverage = None;
        }
        if let Some(settings) = &mut Arc::make_mut(&mut self.backup).settings {
            settings.destination.clear();
        }
        Arc::make_mut(&mut self.lineage).earlier_restore_points.clear();
        let state = Self {
            cluster_id: 0,
            restore_point: None,
            position: Position::default(),
            table_index: 0,
            membership: Arc::new(Membership { removed, ..Membership::default() }),
            placement_log_index: 0,
            earlier_stability: None,
            stability: Some(Arc::default()),
            drains: Arc::default(),
            history: Arc::default(),
            capacities: Arc::default(),
            slow_nodes: Arc::default(),
            bypassed_holders: Arc::default(),
            recovering_holders: Arc::default(),
            restart_stamps: Arc::default(),
            divergence: Arc::default(),
            ..self
        };
        wire::encode_versioned(FORMAT_VERSION, &state).into()
    }

    /// The log continues after `log_index`, because the table's rows and the state refer to entries.
    pub(crate) fn decode_portable(bytes: &[u8], log_index: u64) -> Result<Self, DecodeError> {
        let (state, index) = (decode_any_version::<Self>(bytes)?, log_index + 1);
        let position = Position { term: 1, index };
        Ok(Self { position, table_index: index, placement_log_index: index, ..state })
    }

    /// Makes `founders` the voters of a decoded state.
    pub(crate) fn add_founders(&mut self, cluster_id: u64, founders: Vec<Applicant>) {
        let previous = self.membership.clone();
        let membership = self.edit_membership();
        membership.admit_learners(founders);
        for member in membership.members.values_mut() {
            (member.voting_incarnation, member.is_up) = (Some(member.incarnation), true);
        }
        self.cluster_id = cluster_id;
        self.skip_forgotten_identifiers();
        self.record_machines(&previous);
        self.reassign_jobs();
    }
}
