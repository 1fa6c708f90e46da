//! Publications and determinism faults. Both only grow.

use super::{CommandError, InvalidationVersion, State, Transaction};
use crate::record::{Publication, Record, Records, Value};
use crate::{Applied, Fault, Rejection};
use hashfold_model::{DiskId, Evidence, Hash, NodeIndex, Outcome, TenantId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Every determinism fault and suspect of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    pub(super) entries: Vec<Fault>,
    /// For each faulted key, its index in `entries`.
    pub(super) indexes: BTreeMap<Hash, usize>,
    /// The last entry that faulted a key or added a suspect.
    pub(crate) log_index: u64,
    pub(super) suspects: Vec<DiskId>,
    /// The keys in `indexes` that reviews added.
    pub(super) descendant_count: u64,
    pub(super) swept: InvalidationVersion,
    pub(super) reviewed: InvalidationVersion,
}

impl Faults {
    /// Has no suspects, and no review has begun.
    pub(crate) fn from_entries(
        entries: Vec<Fault>,
        indexes: BTreeMap<Hash, usize>,
        log_index: u64,
    ) -> Self {
        Self { entries, indexes, log_index, ..Self::default() }
    }

    /// The number of faulted keys, related keys included, and of suspects.
    pub fn count(&self) -> u64 {
        (self.indexes.len() + self.suspects.len()) as u64
    }

    /// Every node that was ever suspect or doubted, oldest first, also if it has left since.
    pub fn suspects(&self) -> &[DiskId] {
        &self.suspects
    }

    pub fn get_invalidation_version(&self) -> InvalidationVersion {
        let key_count = self.indexes.len() as u64 - self.descendant_count;
        InvalidationVersion { key_count, suspect_count: self.suspects.len() as u32 }
    }

    /// Whether some job's review is unfinished, or has failed and will be repeated.
    pub fn needs_review(&self) -> bool {
        !self.reviewed.includes(&self.get_invalidation_version())
    }

    /// Whether the review of all jobs for `version` has ended or stalled.
    pub fn is_sweep_over(&self, version: &InvalidationVersion) -> bool {
        self.swept.includes(version)
    }

    pub fn contains(&self, key: &Hash) -> bool {
        self.indexes.contains_key(key)
    }

    /// The fault of `key`, or else the first that lists it as related.
    pub fn find(&self, key: &Hash) -> Option<&Fault> {
        self.entries.get(*self.indexes.get(key)?)
    }

    /// Oldest first.
    pub fn entries(&self) -> &[Fault] {
        &self.entries
    }

    /// Whether committing `fault` would add no key, evidence or tenant.
    pub fn includes_fault(&self, fault: &Fault) -> bool {
        self.find(&fault.key).is_some_and(|known| {
            known.key == fault.key
                && fault.related_keys.iter().all(|k| known.related_keys.binary_search(k).is_ok())
                && fault.evidence.iter().all(|evidence| known.evidence.contains(evidence))
                && fault.tenants.iter().all(|tenant| known.tenants.contains(tenant))
        })
    }

    fn merge_fault(&mut self, fault: Fault) {
        let key = fault.key;
        if self.find(&key).is_none_or(|known| known.key != key) {
            self.indexes.insert(key, self.entries.len());
            self.entries.push(Fault { key, ..Fault::default() });
        }
        let index = self.indexes[&key];
        for related_key in &fault.related_keys {
            self.indexes.entry(*related_key).or_insert(index);
        }
        let known = &mut self.entries[index];
        // The parts of a large fault arrive in ascending order, so few known keys follow a new one.
        if let Some(first_key) = fault.related_keys.iter().min() {
            let start = known.related_keys.partition_point(|key| key < first_key);
            let mut keys = known.related_keys.split_off(start);
            keys.extend(fault.related_keys);
            keys.sort();
            keys.dedup();
            known.related_keys.append(&mut keys);
        }
        extend_distinct(&mut known.evidence, fault.evidence);
        extend_distinct(&mut known.engines, fault.engines);
        extend_distinct(&mut known.tenants, fault.tenants);
    }
}

fn extend_distinct<T: PartialEq>(list: &mut Vec<T>, items: Vec<T>) {
    for item in items {
        if !list.contains(&item) {
            list.push(item);
        }
    }
}

impl State {
    pub(super) fn record_fault(&mut self, fault: Fault) {
        let faults = Arc::make_mut(&mut self.faults);
        let previous_count = faults.count();
        faults.merge_fault(fault);
        if faults.count() > previous_count {
            faults.log_index = self.position.index;
        }
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn publish_outcomes(
        &mut self,
        tenant: TenantId,
        last_fault_count: u64,
        entries: &[(Hash, Outcome)],
        publisher: NodeIndex,
    ) -> Result<Applied, CommandError> {
        let (state, log_index) = (&mut *self.state, self.log_index);
        let (expected, version) = (state.faults.count(), state.faults.get_invalidation_version());
        if last_fault_count != expected {
            return Err(Rejection::StaleFaultCount { expected, found: last_fault_count }.into());
        }
        state.table_index = log_index;
        let keys: Vec<Hash> = entries.iter().map(|(key, _)| *key).collect();
        self.records.update_records(&keys, |index, record| {
            let (key, outcome) = entries[index];
            if let Some(fault) = state.faults.find(&key) {
                if !fault.tenants.contains(&tenant) {
                    state.record_fault(Fault {
                        key: fault.key,
                        tenants: vec![tenant],
                        ..Fault::default()
                    });
                }
                return None;
            }
            let publication = match record.map(|record| record.value) {
                None => Publication { outcome, publisher, tenants: smallvec![tenant] },
                Some(Value::Publication(first)) if first.outcome != outcome => {
                    let evidence = vec![
                        Evidence { outcome: first.outcome, node: first.publisher },
                        Evidence { outcome, node: publisher },
                    ];
                    // A faulted key's record never changes again, so replay sees these tenants.
                    let tenants = first.tenants.into_iter().chain([tenant]).collect();
                    state.record_fault(Fault { key, evidence, tenants, ..Fault::default() });
                    return None;
                }
                Some(Value::Publication(mut first)) if !first.tenants.contains(&tenant) => {
                    first.tenants.push(tenant);
                    first
                }
                Some(_) => return None,
            };
            Some(Record { log_index, value: Value::Publication(publication) })
        })?;
        let (faulted_keys, keys): (Vec<Hash>, Vec<Hash>) =
            keys.into_iter().partition(|key| state.faults.contains(key));
        if expected > 0 && self.format_version >= 3 {
            self.confirm_publications(tenant, version, &keys)?;
        }
        Ok(Applied { faulted_keys })
    }
}
