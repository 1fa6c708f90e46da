//! The layout of the state in a checkpoint of format version 1.

use super::{Faults, Membership, State};
use crate::entry::Position;
use crate::{Fault, JobEntry, Tenant, Token};
use hashfold_model::{Hash, JobId};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Deserialize)]
pub struct StateV1 {
    cluster_id: u64,
    position: Position,
    table_index: u64,
    membership: Arc<Membership>,
    unfinished_jobs: Arc<BTreeMap<JobId, Arc<JobEntry>>>,
    tenants: Arc<Vec<Arc<Tenant>>>,
    tokens: Arc<BTreeMap<Hash, Token>>,
    faults: FaultsV1,
    pack_horizon_ms: u64,
}

#[derive(Deserialize)]
struct FaultsV1 {
    entries: Vec<Fault>,
    indexes: BTreeMap<Hash, usize>,
    log_index: u64,
}

impl From<StateV1> for State {
    fn from(state: StateV1) -> Self {
        let FaultsV1 { entries, indexes, log_index } = state.faults;
        Self {
            cluster_id: state.cluster_id,
            position: state.position,
            table_index: state.table_index,
            membership: state.membership,
            unfinished_jobs: state.unfinished_jobs,
            tenants: state.tenants,
            tokens: state.tokens,
            faults: Arc::new(Faults { entries, indexes, log_index, ..Faults::default() }),
            pack_horizon_ms: state.pack_horizon_ms,
            ..Self::default()
        }
    }
}
