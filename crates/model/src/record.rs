//! Step records: the grow-only sets that make up the memo table.

mod encoded;
mod version_1;

use crate::wire::{self, DecodeError};
use crate::{Claim, Cost, DiskId, Hash, JobId, NodeIndex, Outcome, StatementId, TenantId, Witness};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Reverse;
use version_1::StepRecordV1;

const FORMAT_VERSION: u8 = 2;
/// A popular thunk has any number of parents, and its record must stay small. Once it has this
/// many, writers put further ones in its overflow records, which may overflow in turn.
const FULL_PARENT_COUNT: usize = 64;
/// Enough for an execution, its check and an arbitration.
const MAX_WITNESS_COUNT: usize = 3;
const OVERFLOW_RECORD_COUNT: u8 = 64;
const OVERFLOW_DOMAIN: &[u8; 32] = b"hashfold/parent-overflow/1......";

/// An outcome, with a node that produced it and may still cache its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub outcome: Outcome,
    pub node: NodeIndex,
}

/// Where a tenant's step is described. It is also the tenant's grant for the step.
///
/// The job is a hint: it may be released, or name an input that was deleted since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub tenant: TenantId,
    /// A merge keeps the greatest. It is 0 unless the step is known to have settled in `job`.
    pub precedence: u32,
    /// The job whose graph contains the step.
    pub job: JobId,
}

impl Origin {
    pub fn new(tenant: TenantId, job: JobId, is_settled: bool) -> Self {
        Self { tenant, precedence: is_settled.into(), job }
    }

    pub fn is_settled(&self) -> bool {
        self.precedence > 0
    }

    /// An origin in `job` that replaces this one in a merge.
    pub fn supersede(self, job: JobId) -> Self {
        Self { precedence: self.precedence.saturating_add(1), job, ..self }
    }
}

/// The node that is the most likely to cache a value. It is a hint, so clocks may be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LatestProducer {
    /// Milliseconds since the Unix epoch.
    pub recorded_at_ms: u64,
    pub node: NodeIndex,
}

/// What is known about one memo key. Replicas converge by [`StepRecord::merge`].
///
/// The fields are the stored layout. After a release, changing them needs a new `FORMAT_VERSION`.
/// [`StepRecord::merge_encoded`] relies on the order of the first three.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepRecord {
    pub claims: SmallVec<[Claim; 1]>,
    /// The jobs that obtained the answer while records had format version 1.
    pub version_1_payers: Vec<JobId>,
    /// One entry for each distinct outcome. Two entries are a determinism fault.
    pub evidence: SmallVec<[Evidence; 1]>,
    pub latest_producer: Option<LatestProducer>,
    /// The greatest witnesses, one for each executor and outcome. Format version 1 had none.
    pub witnesses: SmallVec<[Witness; 1]>,
    /// Under a computation hash that is no resolved key, it is `None` or free.
    pub cost: Option<Cost>,
    /// One origin for each tenant.
    pub origins: SmallVec<[Origin; 1]>,
    /// Keys that are faulted with this one: computation hashes that resolved to it, and the
    /// resolved keys of steps that awaited or tail-called it.
    pub parents: Vec<Hash>,
    /// The end of standard error after a failure. It is never compared.
    pub diagnostic: String,
}

impl StepRecord {
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        postcard::to_extend(&(FORMAT_VERSION, self), output)
            .expect("every sequence has a known length");
    }

    /// Decodes the current format and every earlier one.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut record: Self = match bytes.split_first() {
            Some((1, body)) => wire::decode::<StepRecordV1>(body)?.into(),
            _ => wire::decode_versioned(FORMAT_VERSION, bytes)?,
        };
        record.normalize();
        Ok(record)
    }

    /// Adds the contents of `other`, and returns whether `self` changed.
    ///
    /// It is commutative, associative and idempotent, so replicas converge to equal bytes.
    pub fn merge(&mut self, other: &Self) -> bool {
        if self.contains(other) {
            return false;
        }
        let previous = self.clone();
        self.evidence.extend_from_slice(&other.evidence);
        self.claims.extend_from_slice(&other.claims);
        self.origins.extend_from_slice(&other.origins);
        self.parents.extend_from_slice(&other.parents);
        self.witnesses.extend_from_slice(&other.witnesses);
        self.latest_producer = self.latest_producer.max(other.latest_producer);
        self.version_1_payers.extend_from_slice(&other.version_1_payers);
        if other.cost.is_some() && (self.cost.is_none() || other.cost < self.cost) {
            self.cost.clone_from(&other.cost);
        }
        if self.diagnostic < other.diagnostic {
            self.diagnostic.clone_from(&other.diagnostic);
        }
        self.normalize();
        *self != previous
    }

    /// A quick test that suffices to show that merging `other` changes nothing.
    fn contains(&self, other: &Self) -> bool {
        fn contains_all<T: PartialEq>(set: &[T], items: &[T]) -> bool {
            items.iter().all(|item| set.contains(item))
        }
        other.latest_producer <= self.latest_producer
            && contains_all(&self.claims, &other.claims)
            && contains_all(&self.evidence, &other.evidence)
            && contains_all(&self.witnesses, &other.witnesses)
            && contains_all(&self.origins, &other.origins)
            && contains_all(&self.parents, &other.parents)
            && contains_all(&self.version_1_payers, &other.version_1_payers)
            && (other.cost.is_none() || other.cost == self.cost)
            && (other.diagnostic.is_empty() || other.diagnostic == self.diagnostic)
    }

    /// Sorts each set, and keeps the first of the entries that compete.
    fn normalize(&mut self) {
        self.evidence.sort_unstable_by_key(|evidence| (evidence.outcome, evidence.node));
        self.evidence.dedup_by_key(|evidence| evidence.outcome);
        self.claims.sort_unstable();
        self.claims.dedup_by(|claim, first| {
            claim == first || (claim.tenant, StatementId::PAID) == (first.tenant, first.statement)
        });
        self.version_1_payers.sort_unstable();
        self.version_1_payers.dedup();
        self.origins.sort_unstable_by_key(|origin| (origin.tenant, Reverse(*origin)));
        self.origins.dedup_by_key(|origin| origin.tenant);
        self.parents.sort_unstable();
        self.parents.dedup();
        let identify = |witness: &Witness| (witness.executor, witness.outcome_checksum);
        self.witnesses.sort_unstable_by_key(|witness| (identify(witness), Reverse(*witness)));
        self.witnesses.dedup_by_key(|witness| identify(witness));
        self.witnesses.sort_unstable_by_key(|witness| Reverse(*witness));
        self.witnesses.truncate(MAX_WITNESS_COUNT);
    }

    /// Makes the node of a new record's evidence replace earlier producers as the cache hint.
    pub fn set_recording_time(&mut self, recorded_at_ms: u64) {
        if let [Evidence { node, .. }] = self.evidence[..] {
            self.latest_producer.get_or_insert(LatestProducer { recorded_at_ms, node });
        }
    }

    /// The outcome with its latest producer, if it counts as a memo hit: executions agree, and one
    /// relied on none of `suspects`. Every reader of outcomes must use this test.
    ///
    /// Under a computation hash, the step's demands must be hits too once there is any suspect.
    pub fn find_hit(&self, suspects: &[DiskId]) -> Option<Evidence> {
        let [Evidence { outcome, node }] = self.evidence[..] else { return None };
        let node = self.latest_producer.map_or(node, |latest| latest.node);
        let is_trusted = suspects.is_empty() || self.find_trusted_witness(suspects).is_some();
        is_trusted.then_some(Evidence { outcome, node })
    }

    /// The execution behind `evidence`, unless greater witnesses have displaced it.
    pub fn find_witness(&self, evidence: &Evidence) -> Option<Witness> {
        let expected = (evidence.node, evidence.outcome.compute_checksum());
        self.witnesses.iter().copied().find(|w| (w.executor, w.outcome_checksum) == expected)
    }

    pub fn find_trusted_witness(&self, suspects: &[DiskId]) -> Option<Witness> {
        self.witnesses.iter().copied().find(|witness| witness.is_trusted(suspects))
    }

    pub fn has_witness(&self, outcome: &Outcome) -> bool {
        let checksum = outcome.compute_checksum();
        self.witnesses.iter().any(|witness| witness.outcome_checksum == checksum)
    }

    /// Whether further witnesses may have been displaced.
    pub fn has_full_witnesses(&self) -> bool {
        self.witnesses.len() >= MAX_WITNESS_COUNT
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

    /// Whether nothing but `claim` can pay for the key on behalf of its tenant.
    pub fn is_sole_claim(&self, claim: Claim) -> bool {
        let may_pay = |other: &&Claim| other.tenant == claim.tenant && !other.statement.is_marker();
        self.version_1_payers.is_empty()
            && self.claims.iter().filter(may_pay).all(|other| *other == claim)
    }

    pub fn has_conflict(&self) -> bool {
        self.evidence.len() > 1
    }

    pub fn find_origin(&self, tenant: TenantId) -> Option<Origin> {
        self.origins.iter().find(|origin| origin.tenant == tenant).copied()
    }
}

fn compute_overflow_key(key: &Hash, index: u8) -> Hash {
    blake3::Hasher::new_keyed(OVERFLOW_DOMAIN).update(&key.0).update(&[index]).finalize().into()
}
