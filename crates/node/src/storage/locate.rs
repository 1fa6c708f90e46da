//! Tells whether a tenant's object is readable, unreachable, lost or absent.

use super::Storage;
use hashfold_model::{Hash, Location, Set, TenantId};
use hashfold_replication::{GrantedObject, LocateError};

/// What the records show of an object of one tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ObjectStatus<T = Location> {
    /// A record grants it. Only a read shows whether a holder still has the bytes.
    Readable(T),
    /// A node that has not answered may have a record that grants it.
    Unreachable,
    /// No record grants it, but a lost one may have, or its upload is disputed. A pack may still have the object.
    Lost,
    Absent(AbsenceProof),
}

/// Only this module creates one, so no caller can mistake a loss for absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(Default))]
pub struct AbsenceProof(());

impl<T> ObjectStatus<T> {
    fn from_result(result: Result<T, LocateError>, is_lost: impl FnOnce() -> bool) -> Self {
        match result {
            Ok(object) => Self::Readable(object),
            Err(LocateError::Unavailable) => Self::Unreachable,
            Err(LocateError::NotFound) if is_lost() => Self::Lost,
            Err(LocateError::NotFound) => Self::Absent(AbsenceProof(())),
        }
    }

    pub fn into_readable(self) -> Option<T> {
        match self {
            Self::Readable(object) => Some(object),
            _ => None,
        }
    }

    pub fn map<U>(&self, convert: impl FnOnce(&T) -> U) -> ObjectStatus<U> {
        match self {
            Self::Readable(object) => ObjectStatus::Readable(convert(object)),
            Self::Unreachable => ObjectStatus::Unreachable,
            Self::Lost => ObjectStatus::Lost,
            Self::Absent(proof) => ObjectStatus::Absent(*proof),
        }
    }
}

impl Storage {
    /// Reads the tenant's grants, and restores nothing. Only with `merges_replicas` can one be complete.
    pub(crate) async fn read_grant_statuses(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
        merges_replicas: bool,
    ) -> Vec<ObjectStatus<GrantedObject>> {
        let results = self.replication.read_grants(tenant, hashes, merges_replicas).await;
        let create_status =
            |(hash, result)| ObjectStatus::from_result(result, || self.may_have_lost_record(hash));
        hashes.iter().zip(results).map(create_status).collect()
    }

    /// The status that a client gets for each of `hashes`, after any restoration. An object whose removal
    /// was confirmed is absent, and so is one whose loss the operator has acknowledged. The answer
    /// does not depend on other tenants' objects.
    pub async fn locate_current_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<ObjectStatus> {
        let (epoch, barrier) =
            (self.get_closed_epoch(tenant), self.control.wait_for_read_barrier());
        let results = match tokio::join!(biased; self.locate_or_restore_objects(tenant, hashes), barrier)
        {
            (results, Ok(())) if self.get_closed_epoch(tenant) == epoch => results,
            (_, Ok(())) => self.locate_or_restore_objects(tenant, hashes).await,
            (_, Err(_)) => return vec![ObjectStatus::Unreachable; hashes.len()],
        };
        let misses = hashes.iter().zip(&results).filter(|(_, r)| **r == Err(LocateError::NotFound));
        let missed_hashes = Vec::from_iter(misses.map(|(hash, _)| *hash));
        let disputed_hashes = self.find_disputed_hashes(tenant, &missed_hashes).await;
        let lost_hashes = self.find_lost_grants(tenant, missed_hashes).await;
        let create_status = |(hash, result)| match (&disputed_hashes, result) {
            (Err(_), Err(_)) => ObjectStatus::Unreachable,
            (Ok(disputed_hashes), _) if disputed_hashes.contains(hash) => ObjectStatus::Lost,
            (_, result) => ObjectStatus::from_result(result, || lost_hashes.contains(hash)),
        };
        hashes.iter().zip(results).map(create_status).collect()
    }

    /// Those of `hashes`, which have no grant, that may have had one before an unacknowledged loss.
    async fn find_lost_grants(&self, tenant: TenantId, mut hashes: Vec<Hash>) -> Set<Hash> {
        let losses = hashes.first().and_then(|_| self.maintenance.find_losses());
        let Some(losses) = losses.filter(|losses| losses.count_unacknowledged_segments() > 0)
        else {
            return Set::default();
        };
        hashes.retain(|hash| losses.was_lost(hash.get_prefix()));
        let deleted_hashes = self.replication.find_deleted_objects(tenant, &hashes).await;
        // A deletion of store format 1 has no tombstone. A row that cannot be read proves no absence.
        let may_be_regranted = |hash: Hash| {
            self.control.read_tombstone(tenant, hash) != Ok(0)
                && !self.control.has_final_tombstone(tenant, hash)
        };
        hashes.retain(|hash| !deleted_hashes.contains(hash) || may_be_regranted(*hash));
        Set::from_iter(hashes)
    }

    /// Locates objects of `tenant`, first restoring those whose record or replicas are unreachable.
    /// `NotFound` includes a lost object, so use it only where both must be stored again.
    pub async fn locate_or_restore_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let mut results = self.locate_in_parts(Some(tenant), hashes).await;
        if !self.may_have_lost_replicas() {
            return results;
        }
        let (view, losses) = (self.get_view(), self.maintenance.find_losses());
        let may_lack_record = |hash: &Hash| {
            let position = hash.get_prefix();
            losses.as_ref().is_some_and(|l| l.was_lost(position) || l.is_unreachable(position))
        };
        let is_lost = |(hash, result): &(&Hash, &Result<Location, LocateError>)| match result {
            Ok(location) => !location.holders.iter().any(|node| self.is_reachable(&view, *node)),
            Err(error) => *error == LocateError::Unavailable || may_lack_record(hash),
        };
        let lost = hashes.iter().zip(&results).filter(is_lost);
        let lost_hashes: Vec<Hash> = lost.map(|(hash, _)| *hash).collect();
        if self.restore_from_recent_jobs(tenant, &lost_hashes).await {
            results = self.locate_in_parts(Some(tenant), hashes).await;
        }
        // The empty disks of two holders do not show what the third has.
        for (hash, result) in hashes.iter().zip(&mut results) {
            let is_unreachable =
                losses.as_ref().is_some_and(|l| l.is_unreachable(hash.get_prefix()));
            if result.is_err() && is_unreachable {
                *result = Err(LocateError::Unavailable);
            }
        }
        results
    }
}
