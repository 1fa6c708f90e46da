//! Step records: the grow-only sets that make up the memo table.

use crate::{Hash, JobId, NodeIndex, Outcome, TenantId, Usage};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A popular thunk has any number of parents, and its record must stay small. Once it has this
/// many, writers put further ones in its overflow records, which may overflow in turn.
const FULL_PARENT_COUNT: usize = 64;
const OVERFLOW_RECORD_COUNT: u8 = 64;
const OVERFLOW_DOMAIN: &[u8; 32] = b"hashfold/parent-overflow/1......";

/// An outcome, with a node that produced it and may still cache its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub outcome: Outcome,
    pub node: NodeIndex,
}

/// Where a tenant's step is described. It is also the tenant's grant for the step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub tenant: TenantId,
    /// The job whose graph contains the step, or contains the ancestor that created it.
    pub job: JobId,
}

/// What is known about one memo key. Replicas converge by [`StepRecord::merge`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepRecord {
    /// One entry for each distinct outcome. Two entries are a determinism fault.
    pub evidence: SmallVec<[Evidence; 1]>,
    /// Zero under the computation hash of a step whose resolved key differs, unless it is claimed.
    pub usage: Usage,
    /// The jobs that executed the step. Two are kept, since only a sole claimant pays.
    pub claims: SmallVec<[JobId; 1]>,
    /// One origin for each tenant.
    pub origins: SmallVec<[Origin; 1]>,
    /// Keys that are faulted with this one: computation hashes that resolved to it, and the
    /// resolved keys of steps that awaited or tail-called it.
    pub parents: Vec<Hash>,
    /// The end of standard error after a failure. It is never compared.
    pub diagnostic: String,
}

impl StepRecord {
    /// Adds the contents of `newer`, and returns whether `self` changed.
    pub fn merge(&mut self, newer: &Self) -> bool {
        let mut is_changed = false;
        for evidence in &newer.evidence {
            match self.evidence.iter_mut().find(|known| known.outcome == evidence.outcome) {
                // The most recent producer is the most likely to cache the bytes.
                Some(known) => is_changed |= std::mem::replace(known, *evidence) != *evidence,
                None => {
                    self.evidence.push(*evidence);
                    is_changed = true;
                }
            }
        }
        for claim in &newer.claims {
            if self.claims.len() < 2 && !self.claims.contains(claim) {
                self.claims.push(*claim);
                is_changed = true;
            }
        }
        for origin in &newer.origins {
            if self.find_origin(origin.tenant).is_none() {
                self.origins.push(*origin);
                is_changed = true;
            }
        }
        for parent in &newer.parents {
            if !self.parents.contains(parent) {
                self.parents.push(*parent);
                is_changed = true;
            }
        }
        if self.usage == Usage::default() && newer.usage != self.usage {
            self.usage = newer.usage;
            is_changed = true;
        }
        if self.diagnostic.is_empty() && !newer.diagnostic.is_empty() {
            self.diagnostic.clone_from(&newer.diagnostic);
            is_changed = true;
        }
        is_changed
    }

    /// The recorded outcome, unless there is none or executions disagree.
    pub fn get_sole_evidence(&self) -> Option<Evidence> {
        match self.evidence[..] {
            [evidence] => Some(evidence),
            _ => None,
        }
    }

    /// Whether further parents may be in the overflow records.
    pub fn has_full_parents(&self) -> bool {
        self.parents.len() >= FULL_PARENT_COUNT
    }

    pub fn list_overflow_keys(key: &Hash) -> impl Iterator<Item = Hash> {
        (0..OVERFLOW_RECORD_COUNT).map(|index| compute_overflow_key(key, index))
    }

    /// The overflow record of `key` for `parent`. The choice is independent at each level.
    pub fn select_overflow_key(key: &Hash, parent: &Hash) -> Hash {
        let draw = blake3::keyed_hash(&key.0, &parent.0).as_bytes()[0];
        compute_overflow_key(key, draw % OVERFLOW_RECORD_COUNT)
    }

    pub fn has_conflict(&self) -> bool {
        self.evidence.len() > 1
    }

    pub fn is_claimed_only_by(&self, job: JobId) -> bool {
        self.claims[..] == [job]
    }

    pub fn find_origin(&self, tenant: TenantId) -> Option<Origin> {
        self.origins.iter().find(|origin| origin.tenant == tenant).copied()
    }
}

fn compute_overflow_key(key: &Hash, index: u8) -> Hash {
    blake3::Hasher::new_keyed(OVERFLOW_DOMAIN).update(&key.0).update(&[index]).finalize().into()
}
