//! Lets a release skip the jobs that need nothing beyond an earlier retained job.
//!
//! One long-lived input makes every later job a root of its pin, so proving another object of that
//! pin unused would read them all. The index therefore gives a job a *base*: an earlier job that
//! reaches all of its objects, except some of the pins for which the job is an *exception*.
//!
//! Take the oldest retained job that reaches an object. Its base is released or lacks the object, so
//! a search reads it. Bases and exceptions are root sets of derived pins. The log may widen a set
//! of many ranges, which only adds exceptions.

use super::Retention;
use super::roots::{InputScope, ReachedObjects};
use crate::types::JobError;
use hashfold_control::{Attachment, EndState, JobEntry, Root, RootSet};
use hashfold_model::{JobId, Kind, Set, TenantId};
use hashfold_replication::GrantedObject;
use std::collections::BTreeMap;

/// The newest roots of a pin among which a base is selected.
const MAX_CANDIDATE_COUNT: usize = 64;
/// The sizes of the descriptions of a job and its base differ at most by this factor. A larger base
/// would cost more to read than the job, and a smaller one would cover little of it.
const MAX_SIZE_RATIO: u64 = 4;

fn derive_pin(domain: &[u8], value: u64) -> u64 {
    Kind::Blob.hash_bytes(&[domain, &value.to_le_bytes()].concat()).get_prefix()
}

/// The pin whose root is the base of the job at `ordinal`. Each indexing of the job may add one.
fn derive_base_pin(ordinal: u64) -> u64 {
    derive_pin(b"base", ordinal)
}

/// The pin whose roots may reach an object of `pin` that their bases do not reach.
pub(super) fn derive_exception_pin(pin: u64) -> u64 {
    derive_pin(b"exception", pin)
}

fn get_description_size(entry: &JobEntry) -> u64 {
    match &entry.spec.description {
        Attachment::Inline(bytes) => bytes.len() as u64,
        Attachment::Stored(handle) => handle.size,
    }
}

/// The base of the jobs in one group of roots.
pub(super) struct Base {
    root: Root,
    /// The pins of the group's objects that `root` does not reach, and those whose roots lack it.
    pub exception_pins: Set<u64>,
}

impl Base {
    /// Returns the derived pins that record this base for the jobs in `roots`.
    pub fn list_pins(&self, roots: &RootSet) -> Vec<(u64, RootSet)> {
        let create_pin = |root| match root {
            Root::Job(ordinal) => Some((derive_base_pin(ordinal), RootSet::from_iter([self.root]))),
            _ => None,
        };
        roots.iter().filter_map(create_pin).collect()
    }
}

impl Retention {
    /// Selects a base for the jobs in `roots`, which reach `objects`, from the roots of the most
    /// frequent of `committed_pins`.
    pub(super) async fn select_base(
        &self,
        tenant: TenantId,
        roots: &RootSet,
        objects: &[GrantedObject],
        committed_pins: &[u64],
    ) -> Result<Option<Base>, JobError> {
        let mut object_counts = BTreeMap::from_iter(committed_pins.iter().map(|pin| (*pin, 0u64)));
        for pin in objects.iter().flat_map(|object| &object.get_grant().pins) {
            object_counts.entry(*pin).and_modify(|count| *count += 1);
        }
        let most_frequent = object_counts.into_iter().max_by_key(|(_, count)| *count);
        let (Some((pin, _)), Some(Root::Job(first_ordinal))) = (most_frequent, roots.iter().next())
        else {
            return Ok(None);
        };
        let mut size_bytes = 0;
        for root in roots.iter() {
            let entry = self.read_retained_job(tenant, root)?;
            size_bytes = size_bytes.max(entry.as_ref().map_or(0, get_description_size));
        }
        let sizes = size_bytes / MAX_SIZE_RATIO..=size_bytes * MAX_SIZE_RATIO;
        // The results of any other job are its publications, which a fault can withdraw.
        let is_eligible = |entry: &JobEntry| {
            entry.end.as_ref().is_some_and(|end| end.state == EndState::Succeeded)
                && sizes.contains(&get_description_size(entry))
        };
        let is_earlier =
            |root: &Root| matches!(root, Root::Job(ordinal) if *ordinal < first_ordinal);
        let candidates = self.control.read_pin_roots(tenant, pin)?.iter().rev().filter(is_earlier);
        for root in candidates.take(MAX_CANDIDATE_COUNT) {
            let Some(entry) = self.read_retained_job(tenant, root)?.filter(is_eligible) else {
                continue;
            };
            let mut reached = ReachedObjects::new(tenant);
            reached
                .add_objects(self, self.list_job_objects(&entry, InputScope::All).await?)
                .await?;
            let exceptions = objects.iter().filter(|o| !reached.reasons.contains_key(&o.hash));
            let mut exception_pins: Set<u64> =
                exceptions.flat_map(|o| &o.get_grant().pins).copied().collect();
            // A record that was written again after an unnoticed loss has only pins of later roots.
            for pin in committed_pins {
                if !self.control.read_pin_roots(tenant, *pin)?.contains(root) {
                    exception_pins.insert(*pin);
                }
            }
            return Ok(Some(Base { root, exception_pins }));
        }
        Ok(None)
    }

    /// Returns the jobs in `roots` that have a base, and whose bases are all retained and outside
    /// `released_jobs`. No job is released while a removal is open, so that holds until its end.
    pub(super) fn list_covered_roots(
        &self,
        tenant: TenantId,
        roots: &RootSet,
        released_jobs: &Set<JobId>,
    ) -> Result<RootSet, JobError> {
        let mut covered_roots = Vec::new();
        for root in roots.iter() {
            let Root::Job(ordinal) = root else { break };
            let bases = self.control.read_pin_roots(tenant, derive_base_pin(ordinal))?;
            let mut is_covered = !bases.is_empty();
            for base in bases.iter() {
                let entry = self.read_retained_job(tenant, base)?;
                is_covered &= entry.is_some_and(|entry| !released_jobs.contains(&entry.id));
            }
            covered_roots.extend(is_covered.then_some(root));
        }
        Ok(covered_roots.into_iter().collect())
    }
}
