//! Establishes that every record is on its holders, so that searches can forget earlier views.
//!
//! Each record needs a copy on a live node, and each live node must have repaired and handed off its
//! records in one view. A write or a handoff that this survey could miss finds, after its read
//! barrier, that its nodes no longer count.

use super::TableId;
use super::search::{Redundancy, may_overlook_record};
use crate::Replication;
use crate::placement::{is_development_cluster, is_voting};
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{Candidates, ClusterView, NodeIndex, Position, REPLICA_COUNT, Set};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Refused until the node has repaired and handed off its records in that view.
#[derive(Serialize, Deserialize)]
pub struct GetPlacementStatus {
    view_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PlacementStatus {
    has_damaged_table: bool,
}

impl Rpc for GetPlacementStatus {
    const METHOD: u16 = 237;
    const LANE: Lane = Lane::Small;
    type Reply = Option<PlacementStatus>;
}

pub async fn handle_status_request(
    state: Arc<State>,
    _sender: NodeIndex,
    GetPlacementStatus { view_version }: GetPlacementStatus,
) -> Option<PlacementStatus> {
    // First, since the node clears this only after its records are back.
    let has_damaged_table = [TableId::Steps, TableId::Objects]
        .into_iter()
        .any(|table| state.get_table(table).table.has_lost_data());
    let is_placed = state.get_view().version() == view_version
        && state.repair.get_placed_view_version() >= view_version
        && state.get_health().pending_repair_count == 0;
    is_placed.then_some(PlacementStatus { has_damaged_table })
}

/// Whether each record that any node still has is on a live one.
fn has_live_copies(view: &ClusterView, damaged_nodes: &Set<NodeIndex>) -> bool {
    let members = view.members().iter().filter(|member| view.stability().may_have_records(member));
    let all_candidates = Candidates {
        nodes: members.map(|member| member.index).collect(),
        removed_count: (view.stability().iterate_lost_nodes())
            .filter(|node| view.find_member(*node).is_none())
            .count(),
        is_truncated: false,
    };
    let is_silent = |node| !view.find_member(node).is_some_and(|m| m.is_up && is_voting(m));
    let holder_count = view.members().iter().filter(|member| member.can_hold_replicas()).count();
    // Repair cannot make three copies here, or a write has made fewer.
    if is_development_cluster(view) || holder_count < REPLICA_COUNT {
        return !all_candidates.nodes.iter().any(|node| is_silent(*node));
    }
    let is_covered = |candidates: &Candidates| {
        !may_overlook_record(view, candidates, is_silent, damaged_nodes, Redundancy::Full)
    };
    let get_next = |position: &Position| view.get_segment_bounds(*position).1.checked_add(1);
    is_covered(&all_candidates)
        || std::iter::successors(Some(0), get_next)
            .all(|position| is_covered(&view.list_candidates(position)))
}

impl State {
    /// Whether a handoff in `view` may drop the records at `position` that the holders have just
    /// acknowledged. In a later view, those may have reported already that they have none to hand off.
    pub async fn are_holders_current(&self, view: &ClusterView, position: Position) -> bool {
        self.wait_for_read_barrier().await
            && self.get_view().select_holders(position) == view.select_holders(position)
    }
}

impl Replication {
    /// False if so many nodes are down that `survey_placement` fails without asking any.
    pub async fn can_confirm_placement(&self) -> bool {
        let view = self.state.get_view();
        self.state.tasks.run_blocking(move || has_live_copies(&view, &Set::default())).await
    }

    /// The version of the current view, if it has members that are not stable and every record is on
    /// its holders. It asks every live voter.
    pub async fn survey_placement(&self) -> Option<u64> {
        let (state, view) = (&self.state, self.state.get_view());
        let check_copies = |damaged_nodes: Set<NodeIndex>| {
            let view = view.clone();
            state.tasks.run_blocking(move || has_live_copies(&view, &damaged_nodes))
        };
        if view.stability().is_confirmed() || !check_copies(Set::default()).await {
            return None;
        }
        let voters = view.members().iter().filter(|member| member.is_up && is_voting(member));
        let (nodes, view_version) =
            (Vec::from_iter(voters.map(|member| member.index)), view.version());
        let query_node =
            |node: &NodeIndex| state.call(*node, GetPlacementStatus { view_version }, 0);
        let mut damaged_nodes = Set::default();
        for (node, status) in nodes.iter().zip(join_all(nodes.iter().map(query_node)).await) {
            damaged_nodes.extend(status?.has_damaged_table.then_some(*node));
        }
        (damaged_nodes.is_empty() || check_copies(damaged_nodes).await).then_some(view_version)
    }
}
