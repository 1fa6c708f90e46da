//! Remembers where the inputs of recent small jobs are. A stream of jobs names the same module, and
//! would otherwise read its record from the same three nodes for each job.

use super::Storage;
use crate::services::{PendingParts, Services};
use crate::types::JobError;
use hashfold_model::{Hash, Location, Map, TenantId};
use hashfold_replication::LocateError;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const MAX_CACHED_INPUT_COUNT: usize = 16;
const LIFETIME: Duration = Duration::from_secs(1);

/// A location is valid for one closed epoch of its tenant, and for one version of the view. A job's
/// `RemovalGuard` accounts for every later removal.
type CacheKey = (TenantId, u64, u64, Hash);

#[derive(Default)]
pub(crate) struct RecentInputs {
    locations: Map<CacheKey, Location>,
    expires_at: Option<Instant>,
}

impl RecentInputs {
    fn get_locations(&mut self) -> &mut Map<CacheKey, Location> {
        let now = Instant::now();
        if self.expires_at.is_none_or(|time| time <= now) {
            *self = Self { locations: Map::default(), expires_at: Some(now + LIFETIME) };
        }
        &mut self.locations
    }
}

/// Located inputs whose records may be on only one node. A job may name an object whose upload was
/// interrupted, so it must not start before [`Storage::confirm_job_inputs`] succeeds.
#[derive(Default)]
#[must_use]
pub(crate) struct UnconfirmedInputs(Vec<Hash>);

/// Fails unless every object of `statuses` was located. Unknown objects take precedence.
pub(crate) fn check_input_statuses(
    statuses: impl Iterator<Item = (Hash, Result<(), LocateError>)>,
) -> Result<(), JobError> {
    let (mut unknown, mut unavailable) = (Vec::new(), None);
    for (hash, status) in statuses {
        match status {
            Ok(()) => {}
            Err(LocateError::NotFound) => unknown.push(hash),
            Err(LocateError::Unavailable) => unavailable = Some(hash),
        }
    }
    match unavailable {
        _ if !unknown.is_empty() => Err(JobError::UnknownObjects(unknown)),
        Some(hash) => {
            Err(JobError::Unavailable(format!("the record of object {hash} is unreachable")))
        }
        None => Ok(()),
    }
}

impl Storage {
    /// Like [`Self::locate_or_restore_objects`], for a submission that has created its guard.
    pub(crate) async fn locate_job_inputs(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> (Vec<Result<Location, LocateError>>, UnconfirmedInputs) {
        if hashes.len() > MAX_CACHED_INPUT_COUNT {
            let results = self.locate_or_restore_objects(tenant, hashes).await;
            return (results, UnconfirmedInputs(hashes.to_vec()));
        }
        let (epoch, view_version) = (self.get_closed_epoch(tenant), self.get_view().version());
        let create_key = |hash: &Hash| (tenant, epoch, view_version, *hash);
        let find_location =
            |hash| self.recent_inputs.lock().get_locations().get(&create_key(hash)).cloned();
        let cached: Vec<Option<Location>> = hashes.iter().map(find_location).collect();
        let misses = hashes.iter().zip(&cached).filter(|(_, location)| location.is_none());
        let missed_hashes: Vec<Hash> = misses.map(|(hash, _)| *hash).collect();
        let results = self.locate_and_confirm_inputs(tenant, &missed_hashes).await;

        let located = results.iter().flatten();
        let entries = located.map(|location| (create_key(&location.handle.hash), location.clone()));
        self.recent_inputs.lock().get_locations().extend(entries);
        let mut results = results.into_iter();
        let results = cached.into_iter().filter_map(|hit| hit.map(Ok).or_else(|| results.next()));
        (results.collect(), UnconfirmedInputs::default())
    }

    /// Starts to make the records of `inputs` durable, so that the job's first steps execute meanwhile.
    /// Returns `None` if there are none.
    pub(crate) fn confirm_job_inputs(
        &self,
        tenant: TenantId,
        UnconfirmedInputs(hashes): UnconfirmedInputs,
    ) -> Option<impl Future<Output = Result<(), JobError>> + use<>> {
        let hashes = Arc::new(Some(hashes).filter(|hashes| !hashes.is_empty())?);
        let parts = self.start_confirmation(tenant, &hashes, (0..hashes.len() as u32).collect());
        Some(async move {
            let statuses = futures::future::join_all(parts).await.into_iter().flatten();
            check_input_statuses(statuses.map(|(index, status)| (hashes[index as usize], status)))
        })
    }

    fn start_confirmation(
        &self,
        tenant: TenantId,
        hashes: &Arc<Vec<Hash>>,
        indexes: Vec<u32>,
    ) -> PendingParts<Result<(), LocateError>> {
        let confirm = move |services: Services, indexes: Vec<u32>, hashes: Vec<Hash>| async move {
            let statuses = services.replication.confirm_object_records(tenant, &hashes).await;
            indexes.into_iter().zip(statuses).collect()
        };
        self.start_parts(hashes, indexes, confirm)
    }

    /// Only a confirmed location may be cached, since later jobs do not confirm it.
    async fn locate_and_confirm_inputs(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let mut results = self.locate_or_restore_objects(tenant, hashes).await;
        let indexes = (0..).zip(&results).filter(|(_, result)| result.is_ok());
        let indexes = indexes.map(|(index, _)| index).collect();
        for part in self.start_confirmation(tenant, &Arc::new(hashes.to_vec()), indexes) {
            for (index, status) in part.await {
                if let Err(error) = status {
                    results[index as usize] = Err(error);
                }
            }
        }
        results
    }
}
