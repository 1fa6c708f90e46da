//! Lists of the keys that all of a tenant's payments have charged, up to some entry of the log.

use super::{CommandError, Transaction};
use crate::record::{Records, RetentionKey, Value};
use crate::{Control, ControlError};
use bytes::Bytes;
use hashfold_model::{HashRangeSet, TenantId};
use serde::{Deserialize, Serialize};

/// A tenant has at most one summary from each source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SummarySource {
    /// The claims in the step records, for the payments of releases without key lists.
    Claims,
    /// The key lists that a job has read after a loss.
    KeyLists,
}

/// It stays true, so any may replace another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySummary {
    pub source: SummarySource,
    /// `key_list` has each key in `ranges` that a payment through this entry has charged.
    pub last_log_index: u64,
    pub ranges: HashRangeSet,
    /// Opaque to the control log.
    pub key_list: Bytes,
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn set_key_summary(
        &mut self,
        tenant: TenantId,
        summary: KeySummary,
    ) -> Result<(), CommandError> {
        let key = RetentionKey::KeySummary(summary.source);
        self.merge_rows(tenant, [(key, Value::KeySummary(summary.into()))])
    }
}

impl Control {
    pub fn read_key_summary(
        &self,
        tenant: TenantId,
        source: SummarySource,
    ) -> Result<Option<KeySummary>, ControlError> {
        Ok(match self.read_row(RetentionKey::KeySummary(source).derive_key(tenant))? {
            Some(Value::KeySummary(summary)) => Some(*summary),
            _ => None,
        })
    }
}
