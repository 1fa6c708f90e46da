//! Two-hop routing for small messages in a large cluster.
//!
//! Node indexes fill a square grid row by row. A node exchanges small messages only with its row
//! and column, about 2 sqrt(N) peers, so more messages share each packet. A relay forwards
//! directly, so nodes need not agree on the grid and no route can loop.

use hashfold_model::{Map, NodeIndex, ScaleOptions, Set};
use std::time::Duration;
use tokio::time::Instant;

/// A larger message costs more to copy through a relay than a direct packet does.
const MAX_RELAYED_BYTES: usize = 32 << 10;
const MAX_RELAYED_BYTES_IN_LARGE_CLUSTER: usize = 256 << 10;
/// How long a target is contacted directly after a relay failed to reach it.
const BYPASS_DURATION: Duration = Duration::from_secs(30);
const LATE_RELAY_AVOIDANCE_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Grid {
    pub scale: ScaleOptions,
    members: Set<NodeIndex>,
    /// No relayed message goes through or to them.
    pub down_nodes: Set<NodeIndex>,
    pub slow_nodes: Set<NodeIndex>,
    max_index: NodeIndex,
    bypass_deadlines: Map<NodeIndex, Instant>,
    /// The relays that have delayed this node's calls, with the times until which they are avoided.
    late_relays: Map<NodeIndex, Instant>,
}

impl Grid {
    pub fn add_member(&mut self, node: NodeIndex) {
        self.members.insert(node);
        self.max_index = self.max_index.max(node);
    }

    pub fn get_node_count(&self) -> usize {
        self.members.len()
    }

    /// The number of columns, or `None` in a cluster that needs no relays.
    pub fn get_width(&self) -> Option<NodeIndex> {
        (self.members.len() > self.scale.max_node_count_without_grid)
            .then(|| self.max_index.isqrt() + 1)
    }

    pub fn get_max_relayed_bytes(&self) -> usize {
        if self.members.len() <= self.scale.max_node_count_with_open_connections {
            MAX_RELAYED_BYTES
        } else {
            MAX_RELAYED_BYTES_IN_LARGE_CLUSTER
        }
    }

    /// The other members in the row and the column of `node`. Without a grid there are none.
    pub fn list_neighbors(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let Some(width) = self.get_width() else { return Vec::new() };
        let row = (node - node % width..=self.max_index).take(width as usize);
        let column = (node % width..=self.max_index).step_by(width as usize);
        row.chain(column).filter(|other| *other != node && self.members.contains(other)).collect()
    }

    pub fn bypass_relays(&mut self, target: NodeIndex) {
        self.bypass_deadlines.insert(target, Instant::now() + BYPASS_DURATION);
    }

    pub fn avoid_late_relay(&mut self, relay: NodeIndex) {
        self.late_relays.insert(relay, Instant::now() + LATE_RELAY_AVOIDANCE_DURATION);
    }

    fn is_slow_relay(&self, relay: NodeIndex) -> bool {
        self.slow_nodes.contains(&relay)
            || self.late_relays.get(&relay).is_some_and(|end| Instant::now() < *end)
    }

    /// A node that has, or can cheaply open, connections to both `origin` and `target`.
    pub fn select_detour(
        &self,
        origin: NodeIndex,
        target: NodeIndex,
        is_usable: impl Fn(NodeIndex) -> bool,
    ) -> Option<NodeIndex> {
        let mut nodes = self.list_neighbors(origin);
        match self.get_width() {
            Some(width) => nodes
                .retain(|node| node / width == target / width || node % width == target % width),
            None => nodes.extend(&self.members),
        }
        nodes.retain(|node| ![origin, target].contains(node) && !self.down_nodes.contains(node));
        // Different links use different nodes.
        let offset = origin.wrapping_add(target) / 2;
        let usable = nodes.into_iter().filter(|node| is_usable(*node));
        usable.min_by_key(|node| node.wrapping_sub(offset))
    }

    /// The relay for a message from `origin` to `target`, or `None` to send it directly.
    pub fn select_relay(
        &self,
        origin: NodeIndex,
        target: NodeIndex,
        is_reachable: impl Fn(NodeIndex) -> bool,
    ) -> Option<NodeIndex> {
        let width = self.get_width()?;
        let is_reachable = |node| is_reachable(node) && !self.down_nodes.contains(&node);
        if !is_reachable(target)
            || self.bypass_deadlines.get(&target).is_some_and(|end| Instant::now() < *end)
        {
            return None;
        }
        let find_corner =
            |row: NodeIndex, column: NodeIndex| (row - row % width).saturating_add(column % width);
        let corners = [find_corner(origin, target), find_corner(target, origin)];
        if corners.contains(&target) {
            return None;
        }
        let is_usable = |relay: &NodeIndex| self.members.contains(relay) && is_reachable(*relay);
        corners.into_iter().filter(is_usable).min_by_key(|relay| self.is_slow_relay(*relay))
    }
}
