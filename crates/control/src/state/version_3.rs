//! The layout of the state in a checkpoint of format version 3.

use super::retention::Retention;
use super::{DrainState, Faults, Membership, ProvisionalQueue, State};
use crate::entry::Position;
use crate::{JobEntry, Tenant, Token};
use hashfold_model::{Hash, JobId, NodeIndex, Stability, TenantId};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Deserialize)]
pub struct StateV3 {
    cluster_id: u64,
    position: Position,
    table_index: u64,
    membership: Arc<Membership>,
    unfinished_jobs: Arc<BTreeMap<JobId, Arc<JobEntry>>>,
    tenants: Arc<Vec<Arc<Tenant>>>,
    tokens: Arc<BTreeMap<Hash, Token>>,
    faults: Arc<Faults>,
    pack_horizon_ms: u64,
    sampled_jobs: Arc<BTreeSet<JobId>>,
    retention: Arc<Retention>,
    settlement_count: u64,
    placement_log_index: u64,
    provisional_queues: Arc<BTreeMap<TenantId, ProvisionalQueue>>,
    stability: Option<Arc<Stability>>,
    drains: Arc<BTreeMap<NodeIndex, DrainState>>,
    protection_counts: Arc<BTreeMap<TenantId, u64>>,
}

impl From<StateV3> for State {
    fn from(state: StateV3) -> Self {
        Self {
            cluster_id: state.cluster_id,
            position: state.position,
            table_index: state.table_index,
            membership: state.membership,
            unfinished_jobs: state.unfinished_jobs,
            tenants: state.tenants,
            tokens: state.tokens,
            faults: state.faults,
            pack_horizon_ms: state.pack_horizon_ms,
            sampled_jobs: state.sampled_jobs,
            retention: state.retention,
            settlement_count: state.settlement_count,
            placement_log_index: state.placement_log_index,
            provisional_queues: state.provisional_queues,
            stability: state.stability,
            drains: state.drains,
            protection_counts: state.protection_counts,
            ..Self::default()
        }
    }
}
