//! Remembers where the inputs of recent small jobs are. A stream of jobs names the same module, and
//! would otherwise read its record from the same three nodes for each job.

use super::Storage;
use crate::services::Services;
use crate::types::{JobError, list_stored_objects};
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use hashfold_model::{Graph, Hash, Location, Map, TenantId};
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
/// interrupted, so it must not be accepted before [`Storage::confirm_job_inputs`] succeeds.
#[must_use]
pub(crate) struct UnconfirmedInputs(pub Vec<Hash>);

/// Yields whether every record that grants one of the inputs is durable.
pub(crate) type InputConfirmation = Shared<BoxFuture<'static, bool>>;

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
    /// Like [`Self::locate_or_restore_objects`], for a submission that has created its guard. The
    /// confirmation of many inputs starts only when it is polled.
    pub(crate) async fn locate_job_inputs(
        &self,
        tenant: TenantId,
        hashes: Vec<Hash>,
    ) -> (Vec<Result<Location, LocateError>>, InputConfirmation) {
        let storage = self.clone();
        if hashes.len() > MAX_CACHED_INPUT_COUNT {
            let results = self.locate_or_restore_objects(tenant, &hashes).await;
            let confirming =
                async move { storage.confirm_job_inputs(tenant, UnconfirmedInputs(hashes)).await };
            return (results, confirming.boxed().shared());
        }
        let (epoch, view_version) = (self.get_closed_epoch(tenant), self.get_view().version());
        let create_key = move |hash: &Hash| (tenant, epoch, view_version, *hash);
        let find_location =
            |hash| self.recent_inputs.lock().get_locations().get(&create_key(hash)).cloned();
        let cached: Vec<Option<Location>> = hashes.iter().map(find_location).collect();
        let misses = hashes.iter().zip(&cached).filter(|(_, location)| location.is_none());
        let missed_hashes = Arc::new(Vec::from_iter(misses.map(|(hash, _)| *hash)));
        // A confirmation takes as long as a small job, so it does not wait for the locations.
        let first_attempt = self.start_confirmation(tenant, &missed_hashes);
        let results = self.locate_or_restore_objects(tenant, &missed_hashes).await;

        let located = results.iter().flatten();
        let entries = Vec::from_iter(
            located.map(|location| (create_key(&location.handle.hash), location.clone())),
        );
        let confirming = async move {
            let mut statuses = first_attempt.await;
            // A record may have been written or restored since that attempt's read.
            if statuses.iter().any(Result::is_err) {
                statuses = storage.start_confirmation(tenant, &missed_hashes).await;
            }
            // Later jobs do not confirm a cached location.
            if statuses.iter().all(Result::is_ok) {
                storage.recent_inputs.lock().get_locations().extend(entries);
            }
            !statuses.contains(&Err(LocateError::Unavailable))
        };
        let mut results = results.into_iter();
        let results = cached.into_iter().filter_map(|hit| hit.map(Ok).or_else(|| results.next()));
        (results.collect(), confirming.boxed().shared())
    }

    /// Starts to make the records of the inputs durable. It contacts most nodes, so no step waits for it.
    pub(crate) fn confirm_job_inputs(
        &self,
        tenant: TenantId,
        UnconfirmedInputs(hashes): UnconfirmedInputs,
    ) -> InputConfirmation {
        let statuses = self.start_confirmation(tenant, &Arc::new(hashes));
        statuses.map(|statuses| !statuses.contains(&Err(LocateError::Unavailable))).boxed().shared()
    }

    /// Repeats a confirmation that has failed or lost its coordinator, if that delays the job little.
    pub(crate) async fn confirm_few_inputs(&self, tenant: TenantId, graph: &Graph) {
        let hashes = list_stored_objects(graph).map(|(_, hash)| hash);
        let hashes = Vec::from_iter(hashes.take(MAX_CACHED_INPUT_COUNT + 1));
        if hashes.len() <= MAX_CACHED_INPUT_COUNT {
            self.confirm_job_inputs(tenant, UnconfirmedInputs(hashes)).await;
        }
    }

    fn start_confirmation(
        &self,
        tenant: TenantId,
        hashes: &Arc<Vec<Hash>>,
    ) -> impl Future<Output = Vec<Result<(), LocateError>>> + use<> {
        let confirm = move |services: Services, indexes: Vec<u32>, hashes: Vec<Hash>| async move {
            let statuses = services.replication.confirm_object_records(tenant, &hashes).await;
            indexes.into_iter().zip(statuses).collect()
        };
        let parts = self.start_parts(hashes, (0..hashes.len() as u32).collect(), confirm);
        join_all(parts).map(|parts| parts.into_iter().flatten().map(|(_, status)| status).collect())
    }
}
