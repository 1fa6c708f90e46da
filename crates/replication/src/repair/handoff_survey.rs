//! Finds the holders that have every step record which was written to a substitute in their place.
//!
//! A substitute drops a record only once it is on all holders, or on a substitute that precedes it.

use super::records::list_segments;
use crate::Replication;
use crate::placement::{is_development_cluster, is_voting};
use crate::records::TableId;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::NodeIndex;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::{Arc, atomic::Ordering::SeqCst};

#[derive(Serialize, Deserialize)]
pub struct GetPendingHandoffs {
    view_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PendingHandoffs {
    /// The holders of the segments in which the node may have step records as a substitute.
    holders: BTreeSet<NodeIndex>,
    /// See `RepairState::substituted_handoff_count`.
    substituted_handoff_count: u64,
}

impl Rpc for GetPendingHandoffs {
    const METHOD: u16 = 236;
    const LANE: Lane = Lane::Small;
    type Reply = Option<PendingHandoffs>;
}

pub async fn handle_request(
    state: Arc<State>,
    _sender: NodeIndex,
    request: GetPendingHandoffs,
) -> Option<PendingHandoffs> {
    let router = state.create_router();
    if router.view().version() != request.view_version || state.has_damaged_table() {
        return None;
    }
    let (mut segments, _) = list_segments(&state, &router, TableId::Steps).await;
    segments.retain(|(_, holders)| !holders.contains(&state.local_index));
    Some(PendingHandoffs {
        holders: segments.into_iter().flat_map(|(_, holders)| holders).collect(),
        substituted_handoff_count: state.repair.substituted_handoff_count.load(SeqCst),
    })
}

impl Replication {
    /// Those of `nodes` that have each of their step records that was acknowledged before the call.
    /// That holds only if the members do not change meanwhile.
    pub async fn list_complete_holders(
        &self,
        nodes: &BTreeSet<NodeIndex>,
    ) -> Option<Vec<NodeIndex>> {
        let (state, view) = (&self.state, self.state.get_view());
        if !view.stability().is_confirmed() || is_development_cluster(&view) {
            return None;
        }
        let collect_replies = async || -> Option<Vec<PendingHandoffs>> {
            let members = view.members().iter().filter(|member| member.is_up && is_voting(member));
            let create_request = || GetPendingHandoffs { view_version: view.version() };
            let calls = Vec::from_iter(members.map(|m| state.call(m.index, create_request(), 0)));
            join_all(calls).await.into_iter().collect()
        };
        // A record may move from a node that has yet to reply to one that has replied.
        let (first_replies, second_replies) = (collect_replies().await?, collect_replies().await?);
        let mut nodes = nodes.clone();
        for (first, second) in first_replies.iter().zip(&second_replies) {
            (first.substituted_handoff_count == second.substituted_handoff_count).then_some(())?;
            nodes.retain(|node| !first.holders.contains(node) && !second.holders.contains(node));
        }
        Some(nodes.into_iter().collect())
    }
}
