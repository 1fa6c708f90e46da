//! Has the leader mark this node down while it reaches too few members, or else relay its calls to
//! the members that it misses.
//!
//! Heartbeats test only the link to the leader. Every role (coordinator, worker, quota coordinator and
//! maintainer) goes to a node that is up, so being marked down gives up all of them at once. Only the
//! transport's verdicts count. Failed writes and slow replies do not, since full disks or overload
//! would then mark every node down.

use super::Services;
use hashfold_model::{ClusterView, Map, NodeIndex, REPLICA_COUNT};
use hashfold_replication::is_development_cluster;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node that misses no peer probes one of them after this many checks.
const CHECKS_PER_IDLE_PROBE: usize = 5;
/// Checks are counted instead of seconds, so that a pause of this node does not count.
const MAX_FAILED_CHECK_COUNT: u32 = 10;
/// Longer than it takes to mark either end down, which costs the leader less than relaying.
const FALLBACK_CHECK_COUNT: u32 = 15;
const MAX_SAMPLE_SIZE: usize = 8;

impl Services {
    pub(crate) async fn monitor_connectivity(self) {
        let (mut failed_check_count, mut miss_counts) = (0, Map::default());
        for turn in 1_usize.. {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let view = self.get_view();
            self.update_fallback_relays(&view, &mut miss_counts);
            let sample = self.sample_peers(&view);
            let is_reachable = |node| self.transport.is_reachable(node);
            // Without a lease the view may be old, and nothing can be marked down.
            let is_failed = self.control.is_ready() && is_cut_off(&view, &sample, is_reachable);
            let was_cut_off = failed_check_count >= MAX_FAILED_CHECK_COUNT;
            failed_check_count = if is_failed { failed_check_count + 1 } else { 0 };
            let is_cut_off = failed_check_count >= MAX_FAILED_CHECK_COUNT;
            self.control.set_cut_off(is_cut_off);
            if is_cut_off && !was_cut_off {
                let peers = Vec::from_iter(sample.iter().filter(|node| !is_reachable(**node)));
                tracing::warn!(?peers, "cannot reach most peers; asking to be marked down");
            } else if was_cut_off && !is_cut_off && self.control.is_ready() {
                tracing::info!("enough peers are reachable again");
            }

            let up_peers = Vec::from_iter(sample.iter().copied().filter(|node| view.is_up(*node)));
            if !view.is_up(self.index) || !up_peers.iter().all(|node| is_reachable(*node)) {
                // The transport probes the unreachable ones itself.
                let peers = sample.into_iter().filter(|node| is_reachable(*node));
                peers.for_each(|node| self.transport.probe_peer(node));
            } else if turn.is_multiple_of(CHECKS_PER_IDLE_PROBE) && !up_peers.is_empty() {
                self.transport.probe_peer(up_peers[turn / CHECKS_PER_IDLE_PROBE % up_peers.len()]);
            }
        }
    }

    /// Roles and replicas go to every member that is up, so each pair of them needs a route, and the
    /// leader reaches both ends. `miss_counts` has the consecutive failed checks of each peer.
    fn update_fallback_relays(&self, view: &ClusterView, miss_counts: &mut Map<NodeIndex, u32>) {
        let up_nodes = view.members().iter().filter(|m| m.is_up).map(|member| member.index);
        *miss_counts = (up_nodes.filter(|node| !self.transport.is_reachable(*node)))
            .map(|node| (node, miss_counts.get(&node).map_or(1, |count| count.saturating_add(1))))
            .collect();
        let leader = (self.control.get_status().leader)
            .filter(|leader| *leader != self.index && view.is_up(self.index));
        let missed_peers = miss_counts.iter().filter(|(_, count)| **count >= FALLBACK_CHECK_COUNT);
        let relays = missed_peers.filter_map(|(node, _)| Some((*node, leader?)));
        self.transport.set_fallback_relays(relays.collect());
    }

    /// Members that are up, spread over the indexes, and then others if those are few. In a large
    /// cluster they are neighbors in the grid, to which this node has connections anyway.
    pub(super) fn sample_peers(&self, view: &ClusterView) -> Vec<NodeIndex> {
        let mut peers = self.transport.list_grid_neighbors();
        peers.retain(|node| view.is_up(*node));
        if peers.len() < MAX_SAMPLE_SIZE {
            peers = view.members().iter().map(|member| member.index).collect();
        }
        peers.retain(|node| *node != self.index);
        peers.sort_unstable_by_key(|node| node.wrapping_sub(self.index));
        let (up_peers, down_peers): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|node| view.is_up(*node));
        let size = up_peers.len().min(MAX_SAMPLE_SIZE);
        let sample = (0..size).map(|index| up_peers[index * up_peers.len() / size]);
        sample.chain(down_peers).take(MAX_SAMPLE_SIZE).collect()
    }
}

/// Whether a node cannot write three replicas, or reaches no majority of the members that are up. One
/// missed peer does not tell which end is at fault.
fn is_cut_off(
    view: &ClusterView,
    sample: &[NodeIndex],
    is_reachable: impl Fn(NodeIndex) -> bool,
) -> bool {
    let up_peers = || sample.iter().filter(|node| view.is_up(**node));
    let missed_count = up_peers().filter(|node| !is_reachable(**node)).count();
    let reached_count = sample.iter().filter(|node| is_reachable(**node)).count();
    missed_count > 1 && 2 * missed_count > up_peers().count()
        || reached_count + 1 < REPLICA_COUNT && !is_development_cluster(view)
}
