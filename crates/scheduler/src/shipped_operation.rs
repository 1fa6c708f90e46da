//! An operation in a message. A coordinator encodes it straight from its graph, since copying a
//! step's arguments takes longer than the rest of its assignment.

use hashfold_model::{Graph, Operation};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{fmt, ops::Deref, sync::Arc};

#[derive(Clone)]
pub enum ShippedOperation {
    Owned(Arc<Operation>),
    /// An index into the graph's operations.
    InGraph(Arc<Graph>, u32),
}

impl ShippedOperation {
    pub(crate) fn into_owned(self) -> Arc<Operation> {
        match self {
            Self::Owned(operation) => operation,
            Self::InGraph(..) => Arc::new(Operation::clone(&self)),
        }
    }
}

impl Deref for ShippedOperation {
    type Target = Operation;

    fn deref(&self) -> &Operation {
        match self {
            Self::Owned(operation) => operation,
            Self::InGraph(graph, index) => &graph.operations()[*index as usize],
        }
    }
}

impl fmt::Debug for ShippedOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        Operation::fmt(self, formatter)
    }
}

impl Serialize for ShippedOperation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Operation::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ShippedOperation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Arc::deserialize(deserializer).map(Self::Owned)
    }
}
