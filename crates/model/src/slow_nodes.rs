//! The nodes that are much slower than their peers. No answer and no price depends on them.

use crate::{NodeIndex, NodeList};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SlowResource {
    Cpu,
    Disk,
    Link,
    /// It leaves the node so little CPU time that messages queue.
    Host,
}

/// Each entry has at least one resource.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowNodes(pub BTreeMap<NodeIndex, BTreeSet<SlowResource>>);

impl SlowNodes {
    pub fn contains(&self, node: NodeIndex) -> bool {
        self.0.contains_key(&node)
    }

    /// Whether reads from `node` and writes to it are slow, and not only its executions.
    pub fn has_slow_io(&self, node: NodeIndex) -> bool {
        self.0.get(&node).into_iter().flatten().any(|resource| *resource != SlowResource::Cpu)
    }

    pub fn list_nodes_with_slow_io(&self) -> NodeList {
        self.0.keys().copied().filter(|node| self.has_slow_io(*node)).collect()
    }
}
