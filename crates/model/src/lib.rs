//! The data model: content-addressed objects, thunks, graphs, outcomes and evaluation rules.
//!
//! This crate performs no I/O and reads no clock. `docs/encoding.md` specifies every hashed byte.

mod answer;
mod canonical;
pub mod chunks;
mod cost;
mod coverage;
mod diagnostic;
mod execution;
mod graph;
mod graph_builder;
mod graph_delta;
mod hash;
mod hash_range;
mod identifiers;
mod job_state;
mod layout;
mod member;
mod object;
mod outcome;
mod priority;
mod record;
mod resources;
mod ring;
pub mod rules;
mod scale;
mod shares;
mod slow_nodes;
mod stability;
mod thunk;
mod tree;
mod view;
pub mod wire;
mod witness;
mod write_condition;

pub use answer::{Answer, AnswerStatus, UNCONFIRMED_MESSAGE};
pub use canonical::EncodingError;
pub use cost::{Claim, Cost, PricedExecution, StatementId};
pub use coverage::{Coverage, DiskId, MAX_VOTERS_WITHOUT_PACKS};
pub use diagnostic::{
    DiagnosticBudget, SHORT_DIAGNOSTIC_BYTES, abbreviate_diagnostic, abbreviate_text, quote_name,
};
pub use execution::{
    Abort, CodeCache, CodeVariant, CompilationPriority, Completion, Engine, Execution, Host, Limit,
    Limits, MODULE_HEADER, Request, SpillFile, UNRESERVED_MEMORY_BYTES, Value,
};
pub use graph::{
    Edge, Graph, GraphError, GraphSize, GraphTables, Label, Labels, Step, StepIndex,
    SubgraphEncoder,
};
pub use graph_builder::GraphBuilder;
pub use graph_delta::{GraphDelta, MIN_BASE_STEP_COUNT, StepOrigins};
pub use hash::{Hash, ParseHashError};
pub use hash_range::{HashRange, HashRangeSet};
pub use identifiers::{JobId, NodeIndex, TenantId};
pub use job_state::JobState;
pub use layout::{Layout, ShardId, StoragePolicy, Stripe, StripeCode};
pub use member::{Member, MemberRole};
pub use object::{CHUNK_BYTES, Handle, Kind, Location, Object};
pub use outcome::{FUEL_PER_CREDIT, Failure, Outcome, TrapKind, Usage};
pub use priority::{Priority, TenantWeights};
pub use record::{Evidence, LatestProducer, Origin, StepRecord};
pub use resources::Resources;
pub use scale::{MIN_PRODUCTION_NODE_COUNT, ScaleOptions};
pub use shares::SharedLimit;
pub use slow_nodes::{SlowNodes, SlowResource};
pub use stability::{ChangeId, MemberHistory, OpenChange, RepairConfirmation, Stability};
pub use thunk::{Application, Argument, Operation, ResultMode, SEMANTICS_VERSION, Selector, Thunk};
pub use tree::{Tree, TreeEntry, validate_entry_name};
pub use view::{Candidates, ClusterView, NodeList, Position, REPLICA_COUNT, SEARCH_WIDTH};
pub use witness::{CodeOrigin, Witness};
pub use write_condition::WriteCondition;

/// A map whose iteration order depends only on its history, so that simulations repeat.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// The set counterpart of [`Map`].
pub type Set<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;
