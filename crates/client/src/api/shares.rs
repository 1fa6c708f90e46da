//! Shares: another tenant's access to one job.

use hashfold_model::JobId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShareRecord {
    #[schema(value_type = String)]
    pub job: JobId,
    pub owner: String,
    pub recipient: String,
    pub label: Option<String>,
    /// Milliseconds since the Unix epoch.
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShareList {
    /// It rises with each change of a share that the tenant gives, and each share that it receives.
    pub revision: u64,
    /// Those that the tenant gives, and then those that it receives.
    pub shares: Vec<ShareRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnshareRecord {
    #[schema(value_type = String)]
    pub job: JobId,
    pub recipient: String,
    /// False also if an earlier attempt has ended the share.
    pub was_shared: bool,
}
