//! What a step record says about payment: the cost of its answer, and the tenants that claim it.

use crate::{Hash, Kind, Limits, TenantId, Usage, wire};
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
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cost {
    /// Limits under which the answer can be computed.
    pub required_limits: Limits,
    /// `None` if the key itself is free, as for a selection.
    pub execution: Option<PricedExecution>,
    /// The keys that the answer used at run time. Their records are acknowledged first (I7).
    pub children: Vec<Hash>,
    /// The time in a slot, for the timelines of jobs that share the execution.
    pub duration_us: u64,
}

impl Cost {
    /// The cost of a reduction that finished under `limits`.
    pub fn new(execution: Option<PricedExecution>, children: Vec<Hash>, limits: Limits) -> Self {
        let required_limits = match execution {
            Some(PricedExecution { usage, .. }) if children.is_empty() => {
                let Usage { memory_bytes, fuel, output_bytes, .. } = usage;
                Limits { memory_bytes, fuel, output_bytes }
            }
            _ => limits,
        };
        Self { required_limits, execution, children, duration_us: 0 }
    }

    /// Keeps a cost that may lack children from answering another tenant. A merge of records keeps
    /// the lower cost, so any complete one replaces it.
    pub fn mark_partial(&mut self) {
        self.required_limits = Limits::UNBOUNDED;
    }

    /// The price of the key itself, without its children.
    pub fn compute_price(&self) -> u64 {
        self.execution.map_or(0, |execution| execution.usage.compute_price())
    }

    pub fn is_within(&self, limits: Limits) -> bool {
        self.required_limits.is_within(limits)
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

    /// A *marker* names no statement and pays for nothing. A job leaves one among a record's claims
    /// to recognize an answer that it has computed itself. Statements have odd identifiers.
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
