//! Combines the owners' ledgers into one settlement.
//!
//! A seal is a snapshot, and combining seals changes no ledger. A key that several partitions charge
//! therefore keeps a payer when any of their owners is replaced.

use super::{Epoch, PartitionIndex};
use crate::{Bill, Ledger, WaivedTotals};
use hashfold_model::{Hash, PricedExecution, Set, StatementId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// An owner's state at one instant. Each vector is indexed by partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub(crate) partition: PartitionIndex,
    pub(crate) epochs: Vec<Epoch>,
    pub(crate) queued_counts: Vec<usize>,
    pub(crate) applied_counts: Vec<usize>,
    pub(crate) fault_count: u64,
    pub(crate) has_unconfirmed_import: bool,
    pub(crate) is_finished: bool,
    pub(crate) modules: BTreeMap<u64, Hash>,
    pub(crate) charges: SealedCharges,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SealedCharges {
    statements: Vec<StatementId>,
    conflicting_claims: Vec<StatementId>,
    payment_count: u32,
    lacks_cost: bool,
    /// Of the executions that no other partition is known to charge, and the sorted prefixes of their keys.
    exclusive_bill: Bill,
    #[serde(with = "super::differences")]
    exclusive_prefixes: Vec<u64>,
    shared_charges: Vec<(Hash, KeyCharge)>,
    /// With their prices. Only an outage causes any, so they are listed in full.
    waived_keys: Vec<(Hash, u64)>,
    /// The answered applications, less one for each exclusive key that is described.
    uncharged_step_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct KeyCharge {
    execution: Option<PricedExecution>,
    /// The key is the resolved key of a step of the job's graph.
    is_described: bool,
}

impl KeyCharge {
    fn add_to_totals(self, bill: &mut Bill, uncharged_step_count: &mut u64) {
        *uncharged_step_count = uncharged_step_count.saturating_sub(self.is_described.into());
        if let Some(execution) = self.execution {
            bill.add_execution(execution);
        }
    }
}

impl SealedCharges {
    pub fn new(
        ledger: &mut Ledger,
        (answered_step_count, step_prefixes): (u64, Vec<u64>),
        shared_prefixes: &BTreeSet<u64>,
    ) -> Self {
        let step_prefixes = Set::from_iter(step_prefixes);
        let (statements, conflicting_claims) = ledger.seal_statements();
        let mut charges = Self {
            statements,
            conflicting_claims,
            payment_count: ledger.payment_count(),
            lacks_cost: ledger.lacks_cost(),
            exclusive_bill: Bill::default(),
            exclusive_prefixes: Vec::new(),
            shared_charges: Vec::new(),
            waived_keys: ledger.waived_keys().to_vec(),
            uncharged_step_count: answered_step_count,
        };
        for (key, execution) in ledger.iterate_charges() {
            let is_described = step_prefixes.contains(&key.get_prefix());
            let charge = KeyCharge { execution, is_described };
            if execution.is_none() && !is_described {
                continue;
            } else if shared_prefixes.contains(&key.get_prefix()) {
                charges.shared_charges.push((key, charge));
            } else {
                charge
                    .add_to_totals(&mut charges.exclusive_bill, &mut charges.uncharged_step_count);
                charges.exclusive_prefixes.push(key.get_prefix());
            }
        }
        charges.exclusive_prefixes.sort_unstable();
        charges
    }
}

/// What the root proposes for an accepted set of seals.
#[derive(Clone, Debug, Default)]
pub struct JobSeal {
    pub statements: Vec<StatementId>,
    /// None of them is in `statements`.
    pub conflicting_claims: Vec<StatementId>,
    pub payment_count: u32,
    /// Charges each key once. It excludes the job's earlier payments, which the root adds once.
    pub bill: Bill,
    /// Sorted. They include the prefix of each key that `bill` charges.
    pub key_prefixes: Vec<u64>,
    /// The charges that were removed because a lower partition has the same key.
    pub duplicate_count: u64,
    /// The answered applications for which `bill` has no charge.
    pub(crate) uncharged_step_count: u64,
    /// Those of the described steps in `bill` or the earlier payments, by their prefixes.
    pub(crate) modules: BTreeMap<u64, Hash>,
    /// Every output is complete and has its required checks. Otherwise nothing may be published.
    pub is_finished: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealRejection {
    #[error("the set does not have exactly one seal for each partition, in order")]
    IncompleteSet,
    #[error("the seal of partition {0} has an epoch that is not current")]
    StaleEpoch(PartitionIndex),
    #[error("partition {receiver} has not applied exactly the entries of partition {sender}")]
    SequenceMismatch { sender: PartitionIndex, receiver: PartitionIndex },
    #[error("partition {0} has applied another count of faults")]
    FaultCountMismatch(PartitionIndex),
    #[error("partition {0} has applied another count of payments")]
    PaymentCountMismatch(PartitionIndex),
    /// Its claims would cover ancestors for which no ledger pays.
    #[error("partition {0} has used an import that the current exporter has not repeated")]
    UnconfirmedImport(PartitionIndex),
    #[error("partition {0} could not read the cost of a memo hit")]
    MissingCost(PartitionIndex),
    /// Add these to `shared_prefixes`, and request new seals.
    #[error("{} key prefixes are charged more than once", .0.len())]
    SharedPrefixes(BTreeSet<u64>),
}

/// Accepts `seals` only if they are a consistent snapshot of the whole run, with no entry in transit.
/// `seals` and `epochs` are indexed by partition. `fault_count` is the one that the root will propose.
pub fn combine_seals(
    seals: &[Seal],
    epochs: &[Epoch],
    fault_count: u64,
) -> Result<JobSeal, SealRejection> {
    let indexes = seals.iter().map(|seal| usize::from(seal.partition));
    if seals.is_empty() || !indexes.eq(0..epochs.len()) {
        return Err(SealRejection::IncompleteSet);
    }
    if let Some(seal) = seals.iter().find(|seal| seal.epochs != epochs) {
        return Err(SealRejection::StaleEpoch(seal.partition));
    }
    seals.iter().try_for_each(|seal| check_seal(seal, seals, fault_count))?;
    let mut job = JobSeal {
        key_prefixes: merge_key_prefixes(seals)?,
        payment_count: seals[0].charges.payment_count,
        is_finished: seals.iter().all(|seal| seal.is_finished),
        ..JobSeal::default()
    };
    let (mut shared_charges, mut conflicting_claims) = (BTreeMap::new(), BTreeSet::new());
    for Seal { charges, modules, .. } in seals {
        job.modules.extend(modules);
        job.uncharged_step_count += charges.uncharged_step_count;
        job.statements.extend(&charges.statements);
        conflicting_claims.extend(charges.conflicting_claims.iter().copied());
        job.bill.add_bill(&charges.exclusive_bill);
        for (key, charge) in &charges.shared_charges {
            job.duplicate_count += u64::from(shared_charges.contains_key(key));
            let known: &mut KeyCharge = shared_charges.entry(*key).or_insert(*charge);
            known.execution = known.execution.or(charge.execution);
            known.is_described |= charge.is_described;
        }
    }
    for charge in shared_charges.into_values() {
        charge.add_to_totals(&mut job.bill, &mut job.uncharged_step_count);
    }
    job.bill.waived =
        sum_waivers(seals.iter().map(|seal| &seal.charges.waived_keys[..]), &job.key_prefixes);
    // The control log voids conflicting claims, so a sibling's statement must not be among them.
    job.statements.iter().for_each(|statement| _ = conflicting_claims.remove(statement));
    job.conflicting_claims = conflicting_claims.into_iter().collect();
    Ok(job)
}

fn check_seal(seal: &Seal, seals: &[Seal], fault_count: u64) -> Result<(), SealRejection> {
    let partition = seal.partition;
    let has_mismatch = |receiver: &&Seal| {
        seal.queued_counts.get(usize::from(receiver.partition))
            != receiver.applied_counts.get(usize::from(partition))
    };
    if seal.fault_count != fault_count {
        Err(SealRejection::FaultCountMismatch(partition))
    } else if let Some(receiver) = seals.iter().find(has_mismatch) {
        Err(SealRejection::SequenceMismatch { sender: partition, receiver: receiver.partition })
    } else if seal.charges.payment_count != seals[0].charges.payment_count {
        Err(SealRejection::PaymentCountMismatch(partition))
    } else if seal.has_unconfirmed_import {
        Err(SealRejection::UnconfirmedImport(partition))
    } else if seal.charges.lacks_cost {
        Err(SealRejection::MissingCost(partition))
    } else {
        Ok(())
    }
}

/// The sorted prefixes of the distinct charged keys. Fails if a charge in an exclusive bill may have
/// the key of any other charge.
fn merge_key_prefixes(seals: &[Seal]) -> Result<Vec<u64>, SealRejection> {
    let shared_charges = seals.iter().flat_map(|seal| &seal.charges.shared_charges);
    let shared_keys = BTreeSet::from_iter(shared_charges.map(|(key, _)| *key));
    let shared_prefixes = Vec::from_iter(shared_keys.iter().map(Hash::get_prefix));
    let lists = seals.iter().map(|seal| &seal.charges.exclusive_prefixes[..]);
    let mut prefixes = Vec::from_iter(lists.chain([&shared_prefixes[..]])).concat();
    prefixes.sort_unstable();
    let has_exclusive_charge = |group: &&[u64]| {
        let start = shared_prefixes.partition_point(|prefix| *prefix < group[0]);
        !shared_prefixes[start..].starts_with(group)
    };
    let groups = prefixes.chunk_by(u64::eq).filter(|group| group.len() > 1);
    let repeated = BTreeSet::from_iter(groups.filter(has_exclusive_charge).map(|group| group[0]));
    if repeated.is_empty() { Ok(prefixes) } else { Err(SealRejection::SharedPrefixes(repeated)) }
}

/// Counts each waived key once, unless it is among the sorted `charged_prefixes`.
fn sum_waivers<'a>(
    partitions: impl Iterator<Item = &'a [(Hash, u64)]>,
    charged_prefixes: &[u64],
) -> WaivedTotals {
    let mut prices: BTreeMap<u64, u64> =
        partitions.flatten().map(|(key, price)| (key.get_prefix(), *price)).collect();
    prices.retain(|prefix, _| charged_prefixes.binary_search(prefix).is_err());
    let price = prices.values().copied().fold(0, u64::saturating_add);
    WaivedTotals { execution_count: prices.len() as u64, price }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_waived_once_unless_a_partition_charges_it() {
        let [shared, own, charged] = [1, 2, 4].map(|price| (Hash([price; 32]), u64::from(price)));
        let partitions: [&[_]; 2] = [&[shared, own], &[shared, charged]];
        let totals = sum_waivers(partitions.into_iter(), &[charged.0.get_prefix()]);
        assert_eq!((totals.execution_count, totals.price), (2, 3));
    }
}
