//! Finds objects whose upload a tombstone has revoked, and whose bytes are not collected.

use super::{GrantState, ObjectRecord, create_location};
use crate::{Availability, Replication, Unavailable};
use hashfold_model::{Hash, Location, TenantId};

pub struct RevokedUpload {
    pub location: Location,
    /// When the tenant last uploaded the object. `None` if it was only an entry, an input or a result.
    pub upload_epoch: Option<u64>,
}

impl Replication {
    /// Those of `hashes` that `tenant` once had, that are no uploads now, and that may have a copy.
    pub async fn find_revoked_uploads(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<RevokedUpload>, Unavailable> {
        let (state, mut records) = (&self.state, Vec::new());
        let results = state.search_records::<ObjectRecord>(hashes, |_| false).await;
        for (hash, (record, status)) in hashes.iter().zip(results) {
            status?;
            if let Some(record) = record.filter(|record| record.find_grant(tenant).is_some())
                && state.get_grant_state(Some(tenant), *hash, &record)? != GrantState::Uploaded
            {
                records.push((*hash, record));
            }
        }
        let availabilities = state.probe_copies(&records).await;
        let (router, slow_nodes) = (state.create_router(), state.list_slow_nodes());
        let stored = records.iter().zip(availabilities).filter(|(_, a)| *a != Availability::Lost);
        let convert_record = |((hash, record), _): (&(Hash, ObjectRecord), _)| RevokedUpload {
            location: create_location(&router, &slow_nodes, *hash, record),
            upload_epoch: record.find_grant(tenant).and_then(|grant| grant.get_upload_epoch()),
        };
        Ok(stored.map(convert_record).collect())
    }
}
