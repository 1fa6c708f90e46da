//! What a step record says about payment: the cost of its answer, and the tenants that claim it.

use crate::{Hash, Kind, TenantId, Usage, wire};
use serde::{Deserialize, Serialize};

/// A step may await a million thunks, and its record must stay small.
const MAX_CHILD_COUNT: usize = 256;
const GROUP_DOMAIN: &[u8; 32] = b"hashfold/cost-group/1...........";

/// One execution of a procedure, as a bill lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PricedExecution {
    /// The prefix of the module's hash.
    pub procedure_prefix: u64,
    pub usage: Usage,
}

/// What the answer under a key costs a tenant that has paid for nothing.
///
/// The fields are the stored layout. A merge of records keeps the least cost.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cost {
    merge_rank: MergeRank,
    /// `None` if the key itself is free, as for a selection.
    pub execution: Option<PricedExecution>,
    /// The keys that the answer used at run time. Their records are acknowledged first (I7).
    pub children: Vec<Hash>,
    /// Earlier releases stored a duration here.
    reserved: u64,
}

/// The maximum for a partial cost, and otherwise 0. Earlier releases stored limits here, which were
/// also the maximum for a partial cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct MergeRank([u64; 3]);

impl Cost {
    pub fn new(execution: Option<PricedExecution>, children: Vec<Hash>) -> Self {
        Self { execution, children, ..Self::default() }
    }

    /// Notes that higher limits could add children, so that a complete cost replaces this one.
    pub fn mark_partial(&mut self) {
        self.merge_rank = MergeRank([u64::MAX; 3]);
    }

    /// The price of the key itself, without its children.
    pub fn compute_price(&self) -> u64 {
        self.execution.map_or(0, |execution| execution.usage.compute_price())
    }

    /// Replaces a long list of children with the keys of groups, and appends each group to
    /// `groups`, after those that it contains.
    pub fn group_children(&mut self, groups: &mut Vec<(Hash, Self)>) {
        while self.children.len() > MAX_CHILD_COUNT {
            let create_group = |children: &[Hash]| {
                let key = blake3::keyed_hash(GROUP_DOMAIN, &wire::encode(&children)).into();
                groups.push((key, Self { children: children.to_vec(), ..Self::default() }));
                key
            };
            self.children = self.children.chunks(MAX_CHILD_COUNT).map(create_group).collect();
        }
    }
}

/// Names a set of claims that one job made. The control log settles or voids it as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StatementId(#[serde(with = "postcard::fixint::le")] pub u64);

impl StatementId {
    /// Counts as settled, and replaces the tenant's other claims in a merge.
    pub const PAID: Self = Self(0);

    /// The marker of a key that the tenant has executed. It makes the record the tenant's memo hit.
    pub const EXECUTED: Self = Self(2);

    /// A *marker* is a claim that names no statement and pays for nothing. Statements have odd
    /// identifiers.
    pub fn create_marker(fields: &impl Serialize) -> Self {
        Self(Kind::Blob.hash_bytes(&wire::encode(fields)).get_prefix() << 2 | 2)
    }

    pub fn is_marker(self) -> bool {
        self.0 % 4 == 2
    }
}

/// The tenant has paid for a key, and for all that it used, if `statement` is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub tenant: TenantId,
    pub statement: StatementId,
}
