//! Applies the logged faults and suspects to publications.

use super::{FaultLog, MAX_KEYS_PER_COMMAND};
use crate::types::{Answer, AnswerStatus};
use hashfold_control::{
    Command, ControlError, Fault, Faults, InvalidationVersion, Lookup, NO_NODE, ReviewCommand,
};
use hashfold_model::{Hash, TenantId};
use hashfold_scheduler::{FaultVisibility, Progress};
use std::collections::BTreeMap;

/// Keys to fault, by the key of the fault from which they descend.
pub(crate) type Descendants = BTreeMap<Hash, Vec<Hash>>;

impl FaultLog {
    /// Returns once a node follows the first `suspect_count` suspects.
    ///
    /// [`NO_NODE`] does not count. Each fault may add it, and a run that restarted at every fault
    /// would never reach the arbitration that stops them.
    pub(crate) async fn wait_for_new_suspect(&self, suspect_count: usize) {
        let mut faults = self.control.subscribe_faults();
        let has_new_suspect = |faults: &Faults| {
            faults.suspects().iter().skip(suspect_count).any(|(node, _)| *node != NO_NODE)
        };
        if faults.wait_for(|faults| has_new_suspect(faults)).await.is_err() {
            std::future::pending().await
        }
    }

    /// The publications that a new run may take as settled. It must publish the others again.
    pub(crate) fn read_trusted_publications(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Lookup>, ControlError> {
        let version = self.get_faults().get_invalidation_version();
        let mut lookups = self.control.read_local_publications(tenant, keys)?;
        if version != InvalidationVersion::default() {
            let confirmations = self.control.read_confirmations(tenant, keys)?;
            for (lookup, confirmation) in lookups.iter_mut().zip(confirmations) {
                if !confirmation.includes(&version) {
                    *lookup = Lookup::NotFound;
                }
            }
        }
        Ok(lookups)
    }

    /// `None` unless `key` is faulted. A related key is visible only if it is to the tenant's lookups.
    pub(crate) fn find_visibility(
        &self,
        faults: &Faults,
        tenant: TenantId,
        key: &Hash,
    ) -> Option<FaultVisibility> {
        let is_hidden = faults.find(key)?.key != *key
            && (self.control.read_local_publications(tenant, &[*key]))
                .is_ok_and(|lookups| lookups == [Lookup::NotFound]);
        Some(if is_hidden { FaultVisibility::Hidden } else { FaultVisibility::Visible })
    }

    pub(crate) fn apply_faults(&self, faults: &Faults, progress: &mut Progress) {
        let tenant = progress.context().tenant;
        progress.apply_faults(|key| self.find_visibility(faults, tenant, key));
    }

    /// Makes the tenant's lookups of the faulted `keys` agree with the answers of its run.
    pub(crate) async fn disclose_faults(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<(), ControlError> {
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let lookups = keys.iter().zip(self.control.read_local_publications(tenant, keys)?);
            let hidden = lookups.filter(|(_, lookup)| *lookup == Lookup::NotFound);
            let keys = Vec::from_iter(hidden.map(|(key, _)| *key));
            if !keys.is_empty() {
                self.control
                    .propose(Command::Review(ReviewCommand::DiscloseFaults { tenant, keys }))
                    .await?;
            }
        }
        Ok(())
    }

    /// Makes the tenant's lookups agree with the `outputs` of a report that only inherit a fault. Those
    /// are no related keys, since every node keeps those in memory.
    pub(crate) async fn record_reported_faults(
        &self,
        tenant: TenantId,
        outputs: &[Answer],
    ) -> Result<(), ControlError> {
        let faulted =
            outputs.iter().filter(|a| matches!(a.status, AnswerStatus::DeterminismFault(_)));
        let keys = Vec::from_iter(faulted.map(|answer| answer.computation));
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let mut lookups = self.control.read_local_publications(tenant, keys)?;
            self.control.apply_reported_faults(tenant, keys, &mut lookups)?;
            let missed = keys.iter().zip(lookups).filter(|(_, lookup)| *lookup == Lookup::NotFound);
            let keys = Vec::from_iter(missed.map(|(key, _)| *key));
            if !keys.is_empty() {
                let command = ReviewCommand::RecordReportedFaults { tenant, keys };
                self.control.propose(Command::Review(command)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn fault_descendants(
        &self,
        tenant: TenantId,
        descendants: Descendants,
    ) -> Result<(), ControlError> {
        for (key, descendants) in descendants {
            for keys in descendants.chunks(MAX_KEYS_PER_COMMAND) {
                let (related_keys, tenants) = (keys.to_vec(), vec![tenant]);
                let fault = Fault { key, related_keys, tenants, ..Fault::default() };
                self.control.propose(Command::Review(ReviewCommand::AddDescendants(fault))).await?;
            }
        }
        Ok(())
    }
}
