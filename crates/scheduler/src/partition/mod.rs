//! Lets several *owners* coordinate one run, each with a [`Progress`](crate::Progress) for one
//! *partition* of its steps (journal/partitions.md).
//!
//! The *root* plans the whole graph, splits it, and later combines the owners' seals. A *global*
//! step index refers to the whole graph, and a *local* one to the graph of a partition.

mod differences;
mod exchange;
mod map;
mod seals;
mod split;

pub(crate) use exchange::Exchange;
pub use exchange::{
    Acknowledgement, DemandLevel, Epoch, OwnerEntry, OwnerMessage, compute_first_epoch,
};
pub use map::{PartitionIndex, PartitionMap, ROOT_PARTITION};
pub(crate) use seals::SealedCharges;
pub use seals::{JobSeal, Seal, SealRejection, combine_seals};
pub(crate) use split::split_graph;
pub use split::{Consumers, Export, Import, Partition, PlannedStep};
