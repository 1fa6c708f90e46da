//! Converts the frozen layouts to today's state. A field that a version lacks has its default.

use super::layouts::*;
use crate::state::{
    DrainState, EarlierStability, Faults, MemberState, Membership, ProvisionalQueue, State,
};
use crate::{BackupOrigin, BackupSettings, BackupState, JobEntry, Tenant};
use hashfold_model::JobId;
use std::collections::BTreeMap;
use std::sync::Arc;

fn convert_values<K: Ord, V, W: From<V>>(map: BTreeMap<K, V>) -> BTreeMap<K, W> {
    map.into_iter().map(|(key, value)| (key, value.into())).collect()
}

fn convert_jobs(jobs: BTreeMap<JobId, JobEntryV1>) -> Arc<BTreeMap<JobId, Arc<JobEntry>>> {
    Arc::new(jobs.into_iter().map(|(id, job)| (id, Arc::new(job.into()))).collect())
}

fn convert_tenants(tenants: Vec<TenantV1>) -> Arc<Vec<Arc<Tenant>>> {
    Arc::new(tenants.into_iter().map(|tenant| Arc::new(tenant.into())).collect())
}

impl From<StatePrefix> for State {
    fn from(old: StatePrefix) -> Self {
        Self {
            cluster_id: old.cluster_id,
            position: old.position,
            table_index: old.table_index,
            membership: Arc::new(old.membership.into()),
            unfinished_jobs: convert_jobs(old.unfinished_jobs),
            tenants: convert_tenants(old.tenants),
            tokens: Arc::new(old.tokens),
            ..Self::default()
        }
    }
}

impl From<StateV1> for State {
    fn from(old: StateV1) -> Self {
        let FaultsV1 { entries, indexes, log_index } = old.faults;
        Self {
            faults: Arc::new(Faults::from_entries(entries, indexes, log_index)),
            pack_horizon_ms: old.pack_horizon_ms,
            ..old.prefix.into()
        }
    }
}

impl From<StateV2> for State {
    fn from(old: StateV2) -> Self {
        Self {
            faults: Arc::new(old.faults),
            pack_horizon_ms: old.pack_horizon_ms,
            sampled_jobs: Arc::new(old.sampled_jobs),
            retention: Arc::new(old.retention),
            settlement_count: old.settlement_count,
            placement_log_index: old.placement_log_index,
            provisional_queues: Arc::new(convert_values(old.provisional_queues)),
            ..old.prefix.into()
        }
    }
}

impl From<StateV3> for State {
    fn from(old: StateV3) -> Self {
        Self {
            earlier_stability: old.stability.map(|stability| Arc::new(stability.into())),
            drains: Arc::new(convert_values(old.drains)),
            protection_counts: Arc::new(old.protection_counts),
            ..old.version_2.into()
        }
    }
}

impl From<StateV4> for State {
    fn from(old: StateV4) -> Self {
        Self {
            history: Arc::new(old.history),
            machine_suspect_counts: Arc::new(old.machine_suspect_counts),
            ..old.version_3.into()
        }
    }
}

impl From<StateV5> for State {
    fn from(old: StateV5) -> Self {
        Self {
            cluster_id: old.cluster_id,
            restore_point: old.restore_point,
            position: old.position,
            table_index: old.table_index,
            membership: Arc::new(old.membership),
            unfinished_jobs: convert_jobs(old.unfinished_jobs),
            tenants: convert_tenants(old.tenants),
            tokens: Arc::new(old.tokens),
            faults: Arc::new(old.faults),
            pack_horizon_ms: old.pack_horizon_ms,
            sampled_jobs: Arc::new(old.sampled_jobs),
            retention: Arc::new(old.retention),
            settlement_count: old.settlement_count,
            placement_log_index: old.placement_log_index,
            provisional_queues: Arc::new(convert_values(old.provisional_queues)),
            earlier_stability: old.earlier_stability.map(|stability| Arc::new(stability.into())),
            stability: old.stability.map(Arc::new),
            drains: Arc::new(convert_values(old.drains)),
            protection_counts: Arc::new(old.protection_counts),
            history: Arc::new(old.history),
            machine_suspect_counts: Arc::new(old.machine_suspect_counts),
            capacities: Arc::new(old.capacities),
            slow_nodes: Arc::new(old.slow_nodes),
            refunded_price: old.refunded_price,
            bypassed_holders: Arc::new(old.bypassed_holders),
            storage_policy: old.storage_policy,
            ..Self::default()
        }
    }
}

impl From<StateV6> for State {
    fn from(old: StateV6) -> Self {
        Self {
            tenant_weights: Arc::new(old.tenant_weights),
            refs: Arc::new(old.refs),
            shares: Arc::new(old.shares),
            backup: Arc::new(old.backup.into()),
            monthly_credits: Arc::new(old.monthly_credits),
            clean_job_epochs: Arc::new(old.clean_job_epochs),
            lineage: Arc::new(old.lineage),
            quota_versions: Arc::new(old.quota_versions),
            restart_stamps: Arc::new(old.restart_stamps),
            arbitrated_faults: Arc::new(old.arbitrated_faults),
            unlogged_regrant_epochs: old.unlogged_regrant_epochs.map(Arc::new),
            recovering_holders: Arc::new(old.recovering_holders),
            generations: Arc::new(old.generations),
            ..old.version_5.into()
        }
    }
}

impl From<MembershipV1> for Membership {
    fn from(MembershipV1 { version, members, removed, transition }: MembershipV1) -> Self {
        Self { version, members: convert_values(members), removed, transition }
    }
}

impl From<MemberStateV1> for MemberState {
    fn from(old: MemberStateV1) -> Self {
        Self {
            incarnation: old.incarnation,
            move_count: 0,
            disk_nonce: old.disk_nonce,
            voting_incarnation: old.voting_incarnation,
            descriptor: old.descriptor,
            is_up: old.is_up,
            is_suspect: old.is_suspect,
            is_draining: old.is_draining,
            is_drained: old.is_drained,
            is_leaving: old.is_leaving,
        }
    }
}

impl From<JobEntryV1> for JobEntry {
    fn from(old: JobEntryV1) -> Self {
        Self {
            id: old.id,
            spec: old.spec,
            coordinator: old.coordinator,
            epoch: old.epoch,
            coverage: old.coverage,
            is_cancel_requested: old.is_cancel_requested,
            end: old.end,
        }
    }
}

impl From<TenantV1> for Tenant {
    fn from(old: TenantV1) -> Self {
        let TenantV1 { id, name, quotas, job_count, totals, deletion_epoch, pending_deletion } =
            old;
        Self { id, name, quotas, job_count, totals, deletion_epoch, pending_deletion }
    }
}

impl From<ProvisionalQueueV2> for ProvisionalQueue {
    fn from(old: ProvisionalQueueV2) -> Self {
        let ProvisionalQueueV2 { inconclusive_log_index, added_count, verified_count } = old;
        Self { inconclusive_log_index, added_count, verified_count }
    }
}

impl From<StabilityV3> for EarlierStability {
    fn from(old: StabilityV3) -> Self {
        Self { changed_nodes: old.changed_nodes, lost_nodes: old.lost_nodes }
    }
}

impl From<DrainStateV3> for DrainState {
    fn from(DrainStateV3 { generation, is_marked, has_handed_off }: DrainStateV3) -> Self {
        Self { generation, is_marked, has_handed_off }
    }
}

impl From<BackupStateV6> for BackupState {
    fn from(BackupStateV6 { version, settings, origin }: BackupStateV6) -> Self {
        Self { version, settings: settings.map(Into::into), origin: origin.map(Into::into) }
    }
}

impl From<BackupSettingsV6> for BackupSettings {
    fn from(BackupSettingsV6 { destination, is_synchronous }: BackupSettingsV6) -> Self {
        Self { destination, is_synchronous }
    }
}

impl From<BackupOriginV6> for BackupOrigin {
    fn from(old: BackupOriginV6) -> Self {
        Self {
            url: old.url,
            is_take_over: old.is_take_over,
            sequence_number: old.sequence_number,
            manifest_hash: old.manifest_hash,
            complete_through_ms: old.complete_through_ms,
            lost_object_count: old.lost_object_count,
        }
    }
}
