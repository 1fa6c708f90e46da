//! What each version of a tenant's refs names, and until when.

use crate::Interval;
use hashfold_model::Hash;
use std::collections::BTreeMap;

/// A name and a version number.
pub type RefKey = (String, u64);

#[derive(Clone, Copy)]
struct Version {
    request_id: u128,
    hash: Hash,
    confirmed_at: u64,
}

#[derive(Clone, Default)]
pub struct RefOracle {
    versions: BTreeMap<RefKey, Version>,
    /// The start of the first attempt to delete each version.
    deletions: BTreeMap<RefKey, u64>,
    /// Two requests got one version, or one request got two.
    conflicts: Vec<RefKey>,
}

impl RefOracle {
    pub(crate) fn confirm_version(&mut self, key: RefKey, request_id: u128, hash: Hash, time: u64) {
        let is_conflict = |(other_key, other): (&RefKey, &Version)| {
            (*other_key == key) != (other.request_id == request_id)
        };
        if self.versions.iter().any(is_conflict) {
            self.conflicts.push(key.clone());
        }
        self.versions.entry(key).or_insert(Version { request_id, hash, confirmed_at: time });
    }

    pub fn start_deletion(&mut self, key: RefKey, start: u64) {
        self.deletions.entry(key).and_modify(|first| *first = start.min(*first)).or_insert(start);
    }

    /// The hash that a read of the version during `read` must return.
    pub fn find_retained_hash(&self, key: &RefKey, read: Interval) -> Option<Hash> {
        let version = self.versions.get(key).filter(|version| version.confirmed_at < read.start)?;
        self.deletions.get(key).is_none_or(|start| *start > read.end).then_some(version.hash)
    }

    /// Whether the version was confirmed at any time, and no deletion of it had started by `time`.
    pub fn is_undeleted(&self, key: &RefKey, time: u64) -> bool {
        self.versions.contains_key(key) && self.deletions.get(key).is_none_or(|start| *start > time)
    }

    pub fn list_conflicts(&self) -> &[RefKey] {
        &self.conflicts
    }
}
