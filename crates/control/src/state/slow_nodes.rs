//! The nodes that have found themselves much slower than their peers. They are no part of the view,
//! since they move no replica.

use super::State;
use crate::Control;
use hashfold_model::{NodeIndex, SlowNodes, SlowResource};
use std::collections::BTreeSet;
use std::sync::Arc;

/// At most one in this many of the nodes that are up is avoided. More would overload the others.
const NODES_PER_SLOW_NODE: usize = 3;

impl State {
    pub(super) fn set_slow_resources(
        &mut self,
        node: NodeIndex,
        resources: BTreeSet<SlowResource>,
    ) {
        let SlowNodes(nodes) = Arc::make_mut(&mut self.slow_nodes);
        match resources.is_empty() {
            true => nodes.remove(&node),
            false => nodes.insert(node, resources),
        };
    }
}

impl Control {
    /// The last [`Command::SetSlowResources`](crate::Command::SetSlowResources) of `node`.
    pub fn get_slow_resources(&self, node: NodeIndex) -> BTreeSet<SlowResource> {
        self.shared.state.borrow().slow_nodes.0.get(&node).cloned().unwrap_or_default()
    }

    /// The slow nodes that are up, unless they are too many to be outliers.
    pub fn get_slow_nodes(&self) -> SlowNodes {
        let mut nodes = self.shared.state.borrow().slow_nodes.0.clone();
        if !nodes.is_empty() {
            let view = self.subscribe_view().borrow().clone();
            nodes.retain(|node, _| view.is_up(*node));
            let required_count = NODES_PER_SLOW_NODE * nodes.len();
            let up_members = view.members().iter().filter(|member| member.is_up);
            if up_members.take(required_count).count() < required_count {
                nodes.clear();
            }
        }
        SlowNodes(nodes)
    }
}
