//! The reads that a node leaves to a delegate. A reply lists what was found, by the offsets of `keys`.

use hashfold_model::{Hash, Kind, NodeList, StepRecord, TenantId};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct LocateObjects {
    pub keys: Vec<Hash>,
    pub tenant: Option<TenantId>,
    /// What the sender knows. A delegate that knows less finds nothing.
    pub view_version: u64,
    pub closed_epoch: u64,
}
define_rpc!(LocateObjects, 495, Vec<(u32, (Kind, u64, NodeList))>, Lane::Bulk);

#[derive(Serialize, Deserialize)]
pub struct LookUpSteps {
    pub keys: Vec<Hash>,
}
define_rpc!(LookUpSteps, 496, Vec<(u32, StepRecord)>, Lane::Bulk);
