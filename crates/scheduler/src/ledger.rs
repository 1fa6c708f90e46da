//! A job's bill: the keys whose answers it obtained, less those that its tenant has paid for.
//!
//! The bill does not depend on how often a key was executed. The ledger takes the keys in the
//! order in which they were answered, reads the costs that no report carried, and claims each key
//! after its children. The claims count once the control log settles their statements.
//!
//! Without a budget, a worker claims most keys in the write that records their execution.

use crate::{Bill, WaivedTotals};
use hashfold_model::{Cost, Hash, Kind, PricedExecution, StatementId, StepIndex, wire};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// Bounds the claims that are repeated when a concurrent job pays for one of them.
const MAX_STATEMENT_KEY_COUNT: usize = 8192;

/// Names a statement for each *block* of `MAX_STATEMENT_KEY_COUNT` consecutive steps of a run.
/// Workers claim resolved keys under it, so it may be settled only once the whole block is charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockStatements(StatementId);

impl BlockStatements {
    pub fn select_statement(self, step: StepIndex) -> StatementId {
        // Identifiers stay odd, so none is `StatementId::PAID`.
        StatementId(self.0.0.wrapping_add(2 * select_block(step) as u64))
    }
}

fn select_block(step: StepIndex) -> usize {
    step as usize / MAX_STATEMENT_KEY_COUNT
}

/// An answer that a job has obtained. Repeating one changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Charge {
    /// A key with an acknowledged record. Without a `cost`, the ledger reads that record.
    Reduction { key: Hash, cost: Option<Cost> },
    /// A key without children that a worker has claimed under the block of `step`. The reply showed
    /// no other claim of the tenant.
    ClaimedReduction { key: Hash, execution: PricedExecution, step: StepIndex },
    /// A settled step. It follows the charges of its demands and of its execution.
    Step {
        computation: Hash,
        /// The resolved key, unless the run executed the step.
        hit_key: Option<Hash>,
    },
}

/// What a run or a step has obtained and used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spending {
    pub charges: Vec<Charge>,
    /// What aborted executions would cost. They are free, but count toward the budget.
    pub aborted_price: u64,
}

impl Spending {
    pub fn append(&mut self, other: Self) {
        self.charges.extend(other.charges);
        self.aborted_price = self.aborted_price.saturating_add(other.aborted_price);
    }
}

/// What the other claims of a key say about its tenant's payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PaymentStatus {
    Paid,
    Unpaid {
        /// The tenant's open statements that claim the key.
        conflicting_claims: Vec<StatementId>,
    },
    /// Some claims are unreachable or lost, so the key is waived.
    Unknown,
}

/// The result of reading the record of a key.
pub enum RecordedCost {
    Paid,
    Unpaid(Cost),
    Unreachable,
}

enum Entry {
    Reading {
        reported_cost: Option<Box<Cost>>,
    },
    Unclaimed(Box<Cost>),
    /// Its children are being claimed.
    Visiting,
    Claimed {
        statement_index: u32,
        execution: Option<PricedExecution>,
    },
    /// Its cost is unreachable, so it is charged only if a report brings the cost.
    Unpriced,
    /// Nothing is owed for it.
    Free,
}

#[derive(Clone, Copy)]
enum QueuedKey {
    /// The index of a reduction's entry.
    Reduction(usize),
    /// A step's computation hash.
    Step(Hash),
}

struct Statement {
    id: StatementId,
    entry_indexes: Vec<usize>,
    conflicting_claims: BTreeSet<StatementId>,
    is_withdrawn: bool,
}

impl Statement {
    fn new(id: StatementId) -> Self {
        Self {
            id,
            entry_indexes: Vec::new(),
            conflicting_claims: BTreeSet::new(),
            is_withdrawn: false,
        }
    }
}

#[derive(Default)]
pub struct Ledger {
    budget: Option<u64>,
    /// Makes statement identifiers differ from those of every other coordinator and job.
    seed: Hash,
    /// Nothing is removed, so indexes are stable. Dense storage also touches few pages.
    entries: IndexMap<Hash, Entry, foldhash::fast::FixedState>,
    /// The keys to claim, in order.
    queue: VecDeque<QueuedKey>,
    /// The path of entries from the last one taken from `queue`, with each one's next child.
    stack: Vec<(usize, Box<Cost>, usize)>,
    /// Those of the blocks come first.
    statements: Vec<Statement>,
    block_count: usize,
    /// An earlier owner of the run has had the same block statements.
    has_adopted_blocks: bool,
    reads: VecDeque<Hash>,
    claims: Vec<(Hash, StatementId)>,
    /// A key did not fit in the budget, so no later one is claimed.
    is_exhausted: bool,
    /// The first this many statements take no further keys.
    sealed_count: usize,
    /// For each entry, whether it has left `queue` as a computation hash. It may be shorter.
    is_covered_step: Vec<bool>,
    covered_step_count: u64,
    /// The totals of the claimed keys.
    execution_count: u64,
    price: u64,
    /// What the job has paid already, if it settled once and then could not finish.
    earlier_bill: Bill,
    payment_count: u32,
    /// They count toward the budget. A payment moves them to `earlier_bill`.
    waived: WaivedTotals,
    /// Those of `waived`, with their prices.
    waived_keys: Vec<(Hash, u64)>,
    lacks_cost: bool,
    /// The run reports the cost of each unpaid answer, so another run would find no further cost.
    pub(crate) has_whole_costs: bool,
    aborted_price: u64,
}

impl Ledger {
    /// Reserves memory for `expected_key_count` keys.
    pub fn new(budget: Option<u64>, seed: Hash, expected_key_count: usize) -> Self {
        let entries = IndexMap::with_capacity_and_hasher(expected_key_count, Default::default());
        Self { budget, seed, entries, ..Self::default() }
    }

    /// Call it before any charge. Returns `None` under a budget, which workers do not know.
    pub(crate) fn open_blocks(
        &mut self,
        step_count: usize,
        adopted_blocks: Option<BlockStatements>,
    ) -> Option<BlockStatements> {
        let blocks = self.budget.is_none().then(|| BlockStatements(self.create_statement_id()))?;
        let blocks = adopted_blocks.unwrap_or(blocks);
        self.has_adopted_blocks = adopted_blocks.is_some();
        let first_steps = (0..step_count as StepIndex).step_by(MAX_STATEMENT_KEY_COUNT);
        self.statements =
            first_steps.map(|step| Statement::new(blocks.select_statement(step))).collect();
        (self.block_count, self.sealed_count) = (self.statements.len(), self.statements.len());
        Some(blocks)
    }

    /// Withdraws the statement of the block of `step`, which a worker may have claimed without a
    /// report. The block's reported keys are claimed again.
    pub(crate) fn withdraw_block(&mut self, step: StepIndex) {
        if let Some(statement) = self.statements[..self.block_count].get_mut(select_block(step)) {
            statement.is_withdrawn = true;
            let indexes = std::mem::take(&mut statement.entry_indexes);
            self.repeat_claims(indexes);
        }
    }

    /// Claims every key again that a worker has claimed or will claim.
    pub fn withdraw_all_blocks(&mut self) {
        for block in 0..self.block_count {
            self.withdraw_block((block * MAX_STATEMENT_KEY_COUNT) as StepIndex);
        }
    }

    fn create_statement_id(&self) -> StatementId {
        let fields = wire::encode(&(self.seed, self.statements.len()));
        StatementId(Kind::Blob.hash_bytes(&fields).get_prefix() | 1)
    }

    pub fn add_spending(&mut self, spending: Spending) {
        self.aborted_price = self.aborted_price.saturating_add(spending.aborted_price);
        if self.is_exhausted {
            return;
        }
        for charge in spending.charges {
            match charge {
                Charge::Reduction { key, cost } => {
                    let index = self.add_key(key, cost);
                    self.queue.push_back(QueuedKey::Reduction(index));
                }
                Charge::ClaimedReduction { key, execution, step } => {
                    self.add_claimed_key(key, execution, select_block(step));
                }
                Charge::Step { computation, hit_key } => {
                    if let Some(key) = hit_key {
                        let index = self.add_key(key, None);
                        self.queue.push_back(QueuedKey::Reduction(index));
                    }
                    self.queue.push_back(QueuedKey::Step(computation));
                }
            }
        }
        self.claim_queued_keys();
    }

    /// Makes `key` free. Call it before any charge.
    pub(crate) fn exempt_key(&mut self, key: Hash) {
        self.open_entry(key);
    }

    /// A key that has an entry is charged through that entry.
    fn add_claimed_key(&mut self, key: Hash, execution: PricedExecution, block: usize) {
        let (index, true) = self.open_entry(key) else { return };
        self.price = self.price.saturating_add(execution.usage.compute_price());
        self.execution_count += 1;
        let execution = Some(execution);
        match self.statements[..self.block_count].get_mut(block).filter(|s| !s.is_withdrawn) {
            Some(statement) => {
                statement.entry_indexes.push(index);
                self.entries[index] = Entry::Claimed { statement_index: block as u32, execution };
            }
            None => self.claim_key(index, execution),
        }
    }

    /// Returns the index of the key's entry, and whether it is new. A new entry is `Free`.
    fn open_entry(&mut self, key: Hash) -> (usize, bool) {
        let (entry_count, entry) = (self.entries.len(), self.entries.entry(key));
        let index = entry.index();
        entry.or_insert(Entry::Free);
        (index, index == entry_count)
    }

    /// Returns the index of the key's entry. A claim cannot be taken back, so under a budget every
    /// key is read before it is claimed.
    fn add_key(&mut self, key: Hash, cost: Option<Cost>) -> usize {
        let (index, is_new) = self.open_entry(key);
        if let Entry::Reading { reported_cost: reported_cost @ None } = &mut self.entries[index] {
            *reported_cost = cost.map(Box::new);
        } else if is_new || cost.is_some() && matches!(self.entries[index], Entry::Unpriced) {
            match cost.map(Box::new) {
                Some(cost) if self.budget.is_none() => self.set_cost(index, cost),
                reported_cost => {
                    self.entries[index] = Entry::Reading { reported_cost };
                    self.reads.push_back(key);
                }
            }
        }
        index
    }

    fn set_cost(&mut self, index: usize, cost: Box<Cost>) {
        cost.children.iter().for_each(|child| _ = self.add_key(*child, None));
        let is_free = cost.execution.is_none() && cost.children.is_empty();
        self.entries[index] = if is_free { Entry::Free } else { Entry::Unclaimed(cost) };
    }

    /// The oldest `max_count` keys whose records must be passed to [`Self::handle_reads`].
    pub fn take_reads(&mut self, max_count: usize) -> Vec<Hash> {
        self.reads.drain(..max_count.min(self.reads.len())).collect()
    }

    pub fn handle_reads(&mut self, records: Vec<(Hash, RecordedCost)>) {
        for (key, recorded) in records {
            let Some((index, _, Entry::Reading { reported_cost })) =
                self.entries.get_full_mut(&key)
            else {
                continue;
            };
            match (recorded, reported_cost.take()) {
                (RecordedCost::Paid, _) => self.entries[index] = Entry::Free,
                (_, Some(cost)) => self.set_cost(index, cost),
                (RecordedCost::Unpaid(cost), None) => self.set_cost(index, cost.into()),
                (RecordedCost::Unreachable, None) => {
                    self.lacks_cost = !self.has_whole_costs;
                    self.entries[index] = Entry::Unpriced;
                }
            }
        }
        self.claim_queued_keys();
    }

    /// Claims keys in depth-first post-order, until one is still being read or exceeds the budget.
    fn claim_queued_keys(&mut self) {
        while !self.is_exhausted {
            let index = match (self.stack.last(), self.queue.front().copied()) {
                (Some((_, cost, child)), _) if *child < cost.children.len() => {
                    self.entries.get_index_of(&cost.children[*child]).expect("a child has an entry")
                }
                (Some(_), _) => {
                    let (index, cost, _) = self.stack.pop().expect("the stack has an entry");
                    self.charge_key(index, &cost);
                    continue;
                }
                (None, Some(QueuedKey::Step(computation))) => {
                    self.queue.pop_front();
                    self.cover_step(computation);
                    continue;
                }
                (None, Some(QueuedKey::Reduction(index))) => index,
                (None, None) => return,
            };
            let entry = &mut self.entries[index];
            if matches!(entry, Entry::Reading { .. }) {
                return;
            }
            match self.stack.last_mut() {
                Some((.., child)) => *child += 1,
                None => drop(self.queue.pop_front()),
            }
            match std::mem::replace(entry, Entry::Visiting) {
                Entry::Unclaimed(cost) => self.stack.push((index, cost, 0)),
                other => *entry = other,
            }
        }
    }

    fn charge_key(&mut self, index: usize, cost: &Cost) {
        let total = self.compute_spent_price().saturating_add(cost.compute_price());
        if self.budget.is_some_and(|budget| total > budget) {
            self.is_exhausted = true;
            self.reads.clear();
            return;
        }
        self.price = self.price.saturating_add(cost.compute_price());
        self.execution_count += u64::from(cost.execution.is_some());
        self.claim_key(index, cost.execution);
    }

    /// The claim under the computation hash lets a later job skip the step and its ancestors.
    fn cover_step(&mut self, computation: Hash) {
        let (index, _) = self.open_entry(computation);
        self.is_covered_step.resize(self.entries.len(), false);
        if !std::mem::replace(&mut self.is_covered_step[index], true) {
            self.covered_step_count += 1;
            if !matches!(self.entries[index], Entry::Claimed { .. }) {
                self.claim_key(index, None);
            }
        }
    }

    fn claim_key(&mut self, index: usize, execution: Option<PricedExecution>) {
        let is_full =
            |s: &Statement| s.is_withdrawn || s.entry_indexes.len() >= MAX_STATEMENT_KEY_COUNT;
        if self.statements[self.sealed_count..].last().is_none_or(is_full) {
            self.statements.push(Statement::new(self.create_statement_id()));
        }
        let statement_index = self.statements.len() - 1;
        let statement = &mut self.statements[statement_index];
        let (key, entry) = self.entries.get_index_mut(index).expect("the index has an entry");
        statement.entry_indexes.push(index);
        self.claims.push((*key, statement.id));
        *entry = Entry::Claimed { statement_index: statement_index as u32, execution };
    }

    /// Claims to write. The replies that show other claims go to [`Self::handle_statuses`].
    pub fn take_claims(&mut self) -> Vec<(Hash, StatementId)> {
        std::mem::take(&mut self.claims)
    }

    pub fn handle_statuses(&mut self, statuses: Vec<(Hash, PaymentStatus)>) {
        for (key, status) in statuses {
            let Some((index, _, &Entry::Claimed { statement_index, execution })) =
                self.entries.get_full(&key)
            else {
                continue;
            };
            match (status, execution) {
                (PaymentStatus::Unpaid { conflicting_claims }, _) => {
                    let statement = &mut self.statements[statement_index as usize];
                    statement.conflicting_claims.extend(conflicting_claims);
                }
                // The claim stays in its statement, so no later job is charged for the key either.
                (PaymentStatus::Unknown, Some(execution)) => {
                    self.waived.execution_count += 1;
                    self.waived.price += execution.usage.compute_price();
                    self.waived_keys.push((key, execution.usage.compute_price()));
                    self.remove_charge(index);
                }
                (PaymentStatus::Unknown, None) => {}
                (PaymentStatus::Paid, _) => self.remove_charge(index),
            }
        }
    }

    /// Queues the claims of the charged keys that satisfy `has_moved` again, under their statements.
    pub fn repeat_moved_claims(&mut self, mut has_moved: impl FnMut(&Hash) -> bool) {
        for (key, entry) in &self.entries {
            if let Entry::Claimed { statement_index, execution: Some(_) } = entry
                && has_moved(key)
            {
                self.claims.push((*key, self.statements[*statement_index as usize].id));
            }
        }
    }

    fn remove_charge(&mut self, index: usize) {
        let Entry::Claimed { execution, .. } = self.entries[index] else { return };
        if let Some(execution) = execution {
            self.price -= execution.usage.compute_price();
            self.execution_count -= 1;
        }
        self.entries[index] = Entry::Free;
    }

    /// The job's statements and their conflicting claims. Every read and claim must be answered.
    /// A later claim gets a new statement, so the control log settles exactly the present ones.
    pub fn seal_statements(&mut self) -> (Vec<StatementId>, Vec<StatementId>) {
        self.sealed_count = self.statements.len();
        let current =
            self.statements.iter().filter(|s| !s.is_withdrawn && !s.entry_indexes.is_empty());
        let mut conflicting_claims: BTreeSet<_> =
            current.clone().flat_map(|s| &s.conflicting_claims).copied().collect();
        self.statements.iter().for_each(|statement| _ = conflicting_claims.remove(&statement.id));
        (current.map(|statement| statement.id).collect(), conflicting_claims.into_iter().collect())
    }

    /// Applies what the control log has decided. `earlier_bill` is the sum of the job's payments,
    /// and `is_settled` is `None` for an open statement. The keys that a concurrent job may have
    /// paid for are claimed again, under a new statement.
    pub fn renew_statements(
        &mut self,
        (payment_count, earlier_bill): (u32, Bill),
        mut is_settled: impl FnMut(StatementId) -> Option<bool>,
    ) {
        (self.payment_count, self.earlier_bill) = (payment_count, earlier_bill);
        let (mut paid_indexes, mut contested_indexes) = (Vec::new(), Vec::new());
        for statement in self.statements.iter_mut().filter(|statement| !statement.is_withdrawn) {
            let indexes = match is_settled(statement.id) {
                Some(true) => &mut paid_indexes,
                None if statement
                    .conflicting_claims
                    .iter()
                    .all(|id| is_settled(*id) != Some(true)) =>
                {
                    continue;
                }
                _ => &mut contested_indexes,
            };
            statement.is_withdrawn = true;
            indexes.append(&mut statement.entry_indexes);
        }
        if !paid_indexes.is_empty() {
            (self.waived, self.waived_keys) = Default::default();
        }
        paid_indexes.into_iter().for_each(|index| self.remove_charge(index));
        self.repeat_claims(contested_indexes);
        // The earlier owner may have withdrawn a block, and paid for its keys under another statement.
        if self.has_adopted_blocks && payment_count > 0 {
            self.withdraw_all_blocks();
        }
    }

    fn repeat_claims(&mut self, indexes: Vec<usize>) {
        for index in indexes {
            if let Entry::Claimed { execution, .. } = self.entries[index] {
                self.claim_key(index, execution);
            }
        }
    }

    /// Whether the cost of an unpaid memo hit was unreachable. The statements must then stay open.
    pub fn lacks_cost(&self) -> bool {
        self.lacks_cost
    }

    /// The job's price with its waived executions.
    fn compute_spent_price(&self) -> u64 {
        self.price().saturating_add(self.waived.price + self.earlier_bill.waived.price)
    }

    /// Of the executions that are free, but count toward a budget.
    pub(crate) fn compute_unbilled_price(&self) -> u64 {
        self.aborted_price.saturating_add(self.waived.price)
    }

    pub fn exceeds_budget(&self) -> bool {
        let total = self.compute_spent_price().saturating_add(self.aborted_price);
        self.is_exhausted || self.budget.is_some_and(|budget| total > budget)
    }

    /// Whether settling the statements would take the job's charged and waived executions beyond its
    /// budget. That happens if a payment of an earlier run commits after this ledger has claimed keys.
    pub fn is_overdrawn(&self) -> bool {
        (self.price > 0 || self.waived.price > 0)
            && self.budget.is_some_and(|budget| self.compute_spent_price() > budget)
    }

    /// Whether the step is paid for once the job's statements are settled.
    pub fn covers_step(&self, computation: &Hash) -> bool {
        let index = self.entries.get_index_of(computation);
        index.is_some_and(|index| self.is_covered_step.get(index) == Some(&true))
    }

    pub fn count_covered_steps(&self) -> u64 {
        self.covered_step_count
    }

    /// The keys that no earlier job has paid for, with their executions.
    pub fn iterate_charges(&self) -> impl Iterator<Item = (Hash, Option<PricedExecution>)> + '_ {
        self.entries.iter().filter_map(|(key, entry)| match entry {
            Entry::Claimed { execution, .. } => Some((*key, *execution)),
            _ => None,
        })
    }

    /// Like [`Self::iterate_charges`], without the keys that have no execution.
    pub fn iterate_executions(&self) -> impl Iterator<Item = (Hash, PricedExecution)> + '_ {
        self.iterate_charges().filter_map(|(key, execution)| Some((key, execution?)))
    }

    pub fn execution_count(&self) -> u64 {
        self.execution_count + self.earlier_bill.execution_count
    }

    pub fn price(&self) -> u64 {
        self.price + self.earlier_bill.price
    }

    pub fn payment_count(&self) -> u32 {
        self.payment_count
    }

    pub(crate) fn waived_keys(&self) -> &[(Hash, u64)] {
        &self.waived_keys
    }

    pub fn earlier_bill(&self) -> &Bill {
        &self.earlier_bill
    }

    /// The bill of the claimed keys, without `earlier_bill`.
    pub fn compute_open_bill(&self) -> Bill {
        let mut bill = Bill { waived: self.waived, ..Bill::default() };
        self.iterate_executions().for_each(|(_, execution)| bill.add_execution(execution));
        bill
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARENT_KEY: Hash = Hash([1; 32]);
    const CHILD_KEY: Hash = Hash([2; 32]);

    fn report_execution(ledger: &mut Ledger, key: Hash, children: Vec<Hash>) {
        let execution = PricedExecution { procedure_prefix: 1, usage: Default::default() };
        let cost = Some(Cost::new(Some(execution), children));
        let charges = vec![Charge::Reduction { key, cost }];
        ledger.add_spending(Spending { charges, aborted_price: 0 });
    }

    #[test]
    fn late_payment_overdraws_a_budget_through_waived_executions() {
        let waived = WaivedTotals { execution_count: 1, price: 1 };
        let bills = [Bill { price: 1, ..Bill::default() }, Bill { waived, ..Bill::default() }];
        for (budget, is_waived) in [(1, false), (1, true), (2, false), (2, true)] {
            for bill in &bills {
                let mut ledger = Ledger { budget: Some(budget), ..Ledger::default() };
                let mut execution =
                    PricedExecution { procedure_prefix: 1, usage: Default::default() };
                execution.usage.fuel = 1;
                ledger.add_claimed_key(PARENT_KEY, execution, 0);
                assert_eq!(ledger.price(), 1);
                if is_waived {
                    ledger.handle_statuses(vec![(PARENT_KEY, PaymentStatus::Unknown)]);
                }
                ledger.renew_statements((1, bill.clone()), |_| None);
                assert_eq!(ledger.is_overdrawn(), budget == 1, "is_waived = {is_waived}, {bill:?}");
            }
        }
    }

    #[test]
    fn payment_of_an_earlier_owner_repeats_the_claims_of_adopted_blocks() {
        let blocks = Ledger::new(None, PARENT_KEY, 0).open_blocks(1, None);
        for payment_count in [0, 1] {
            let mut ledger = Ledger::new(None, CHILD_KEY, 0);
            assert_eq!(ledger.open_blocks(1, blocks), blocks);
            let execution = PricedExecution { procedure_prefix: 1, usage: Default::default() };
            ledger.add_claimed_key(PARENT_KEY, execution, 0);
            ledger.renew_statements((payment_count, Bill::default()), |_| None);
            assert_eq!(ledger.take_claims().len(), payment_count as usize);
        }
    }

    #[test]
    fn unreachable_cost_repeats_a_job_only_once() {
        for has_whole_costs in [false, true] {
            let mut ledger = Ledger { has_whole_costs, ..Ledger::default() };
            report_execution(&mut ledger, PARENT_KEY, vec![CHILD_KEY]);
            ledger.handle_reads(vec![(CHILD_KEY, RecordedCost::Unreachable)]);
            assert_eq!((ledger.lacks_cost(), ledger.execution_count()), (!has_whole_costs, 1));
        }
    }

    #[test]
    fn cost_that_is_reported_after_its_parent_is_charged() {
        for is_read_first in [false, true] {
            let mut ledger = Ledger { has_whole_costs: true, ..Ledger::default() };
            report_execution(&mut ledger, PARENT_KEY, vec![CHILD_KEY]);
            if is_read_first {
                ledger.handle_reads(vec![(CHILD_KEY, RecordedCost::Unreachable)]);
            }
            report_execution(&mut ledger, CHILD_KEY, Vec::new());
            ledger.handle_reads(vec![(CHILD_KEY, RecordedCost::Unreachable)]);
            assert_eq!(ledger.execution_count(), 2, "is_read_first = {is_read_first}");
        }
    }
}
