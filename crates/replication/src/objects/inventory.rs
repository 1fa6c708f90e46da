//! What each tenant stores, summed over the object records.
//!
//! Each holder sums a segment, and the greatest sum counts, since one holder may have missed writes.
//! That needs a stable, responsive holder that has held the segment in every unconfirmed view.
//! If a segment has none, all nodes list their objects in it. A record on
//! a substitute may be missing from any holder, so a second round lists those objects too.
//! Nothing is maintained on the write path; a node scans its table when it is asked.

use super::ObjectRecord;
use crate::Unavailable;
use crate::messages::{Inventory, ReadInventory};
use crate::placement::{SegmentCache, is_development_cluster, is_extra_holder, is_voting};
use crate::records::{Record, Redundancy, may_overlook_record};
use crate::state::{State, log_storage_error};
use futures::future::join_all;
use hashfold_model::{
    ClusterView, Hash, HashRange, Kind, Map, Member, NodeIndex, Position, REPLICA_COUNT, Set,
    TenantId,
};
use std::{collections::BTreeMap, sync::Arc};

const PAGE_RECORD_COUNT: usize = 32_768;
/// A round is repeated after a failed call, and after a reply from a damaged table.
const MAX_ROUND_COUNT: usize = REPLICA_COUNT + 2;

/// Whether some record may be only on members outside `answering_nodes`. A sum considers only the
/// holders, but a list of trees also their substitutes.
fn has_uncounted_segment(
    view: &ClusterView,
    answering_nodes: &Set<NodeIndex>,
    damaged_nodes: &Set<NodeIndex>,
    lists_trees: bool,
) -> bool {
    let (stability, is_silent) = (view.stability(), |node| !answering_nodes.contains(&node));
    let silent_members = view.members().iter().filter(|member| {
        is_silent(member.index) && stability.may_have_records_in(member, (0, Position::MAX))
    });
    let is_uncounted = |segment @ (position, _): HashRange| {
        if lists_trees {
            let (candidates, full) = (view.list_candidates(position), Redundancy::Full);
            return is_development_cluster(view)
                || may_overlook_record(
                    view,
                    position,
                    &candidates,
                    is_silent,
                    damaged_nodes,
                    full,
                );
        }
        let is_complete = |node: &NodeIndex| {
            !is_silent(*node)
                && !damaged_nodes.contains(node)
                && !stability.has_lost_disk_in(*node, segment)
        };
        // A member that was down or is new may lack the records of its segments.
        let is_holder = |member: &Member| match is_complete(&member.index) {
            true => view.is_stable_holder(member, segment),
            false => stability.may_have_records_in(member, segment),
        };
        let holders = view.select_nodes(position, REPLICA_COUNT, is_holder);
        !holders.iter().any(is_complete)
            && (holders.len() == REPLICA_COUNT || is_development_cluster(view))
    };
    silent_members
        .map(|member| view.compute_reach(member.index))
        .any(|reach| reach.iter().flat_map(|range| view.iterate_segments(range)).any(is_uncounted))
}

impl State {
    pub async fn read_inventory(
        self: &Arc<Self>,
        tenant: TenantId,
        lists_trees: bool,
    ) -> Result<Inventory, Unavailable> {
        self.wait_for_read_barrier().await.then_some(()).ok_or(Unavailable)?;
        let inventory = self.collect_inventory(tenant, lists_trees, Map::default()).await?;
        if lists_trees || inventory.stray_objects.is_empty() {
            return Ok(inventory);
        }
        self.collect_inventory(tenant, false, inventory.stray_objects.into_iter().collect()).await
    }

    /// `sizes` has objects that count once whichever nodes have them, by their hashes' prefixes.
    async fn collect_inventory(
        self: &Arc<Self>,
        tenant: TenantId,
        lists_trees: bool,
        mut sizes: Map<u64, u64>,
    ) -> Result<Inventory, Unavailable> {
        let mut listed_prefixes = Vec::from_iter(sizes.keys().copied());
        listed_prefixes.sort_unstable();
        let (mut failed_nodes, mut damaged_nodes) = (Vec::new(), Vec::new());
        for _ in 0..MAX_ROUND_COUNT {
            let router = self.create_router();
            let (view, members) = (router.view(), router.view().members());
            let holders = members.iter().filter(|member| member.is_up && is_voting(member));
            let is_responsive =
                |node: &NodeIndex| router.is_live(*node) && !failed_nodes.contains(node);
            let (nodes, mut excluded_nodes): (Vec<NodeIndex>, Vec<_>) =
                holders.map(|member| member.index).partition(is_responsive);
            excluded_nodes.extend(&damaged_nodes);
            let request = ReadInventory {
                tenant,
                lists_trees,
                excluded_nodes,
                listed_prefixes: listed_prefixes.clone(),
                view_version: view.version(),
                unstable_nodes: members
                    .iter()
                    .map(|m| m.index)
                    .filter(|node| !view.is_stable(*node))
                    .collect(),
            };
            let is_large = lists_trees || !view.stability().is_confirmed();
            let size_bytes = if is_large { 64 << 20 } else { 8 * listed_prefixes.len() as u64 };
            let replies =
                join_all(nodes.iter().map(|node| self.call(*node, request.clone(), size_bytes)))
                    .await;
            if replies.iter().all(Option::is_some) && !replies.is_empty() {
                // A node with a damaged table lists its records, but does not suffice for a sum.
                let known_count = damaged_nodes.len();
                for (node, reply) in nodes.iter().zip(replies.iter().flatten()) {
                    if reply.is_incomplete
                        && view.stability().is_stable(*node)
                        && !damaged_nodes.contains(node)
                    {
                        damaged_nodes.push(*node);
                    }
                }
                if damaged_nodes.len() > known_count {
                    continue;
                }
                let answers = nodes.iter().zip(replies.iter().flatten());
                let incomplete = answers.filter(|(_, r)| r.is_incomplete).map(|(node, _)| *node);
                let answering_nodes = nodes.iter().copied().collect();
                if has_uncounted_segment(view, &answering_nodes, &incomplete.collect(), lists_trees)
                {
                    return Err(Unavailable);
                }
                let (mut total, mut segment_sums) = (Inventory::default(), Map::default());
                for reply in replies.into_iter().flatten() {
                    for (segment, size_bytes) in reply.segment_sums {
                        let max_bytes = segment_sums.entry(segment).or_insert(0);
                        *max_bytes = size_bytes.max(*max_bytes);
                    }
                    total.trees.extend(reply.trees);
                    total.stray_objects.extend(reply.stray_objects);
                    sizes.extend(reply.unsummed_objects);
                }
                total.stored_bytes = segment_sums.values().chain(sizes.values()).sum();
                return Ok(total);
            }
            if self.get_view().version() == view.version() {
                let failures = nodes.into_iter().zip(replies).filter(|(_, reply)| reply.is_none());
                failed_nodes.extend(failures.map(|(node, _)| node));
            }
        }
        Err(Unavailable)
    }

    fn scan_inventory(&self, request: &ReadInventory) -> Option<Inventory> {
        let view = Some(self.get_view()).filter(|view| view.version() == request.view_version)?;
        let is_stable = |node: &NodeIndex| request.unstable_nodes.binary_search(node).is_err();
        let is_summing =
            |node: &NodeIndex| is_stable(node) && !request.excluded_nodes.contains(node);
        let mut segments = SegmentCache::new(&view, |position: Position| {
            // A node that took the position over from a changed member may not have its records yet.
            let mut holders = view.select_nodes(position, REPLICA_COUNT, |member| {
                member.can_hold_replicas() || !is_stable(&member.index)
            });
            let current_holders = view.select_holders(position);
            holders.retain(|node| current_holders.contains(node));
            let (segment, _) = view.get_segment_bounds(position);
            (segment, holders.iter().any(is_summing), !holders.contains(&self.local_index))
        });
        // A write that has missed a holder has reached a substitute beyond these.
        let is_extra_copy = |hash: &Hash, record: &ObjectRecord| {
            is_extra_holder(&view, self.local_index, hash.get_prefix(), record.get_copy_count())
        };
        let is_incomplete = self.object_table.table.has_lost_data();
        let mut inventory = Inventory { is_incomplete, ..Inventory::default() };
        let (mut next_key, mut segment_sums) = (Some(Hash::default()), BTreeMap::new());
        while let Some(start) = next_key {
            let page = log_storage_error(self.object_table.table.scan(start, PAGE_RECORD_COUNT))?;
            for (hash, value) in &page {
                let (segment, is_summed, is_stray) = *segments.get(hash.get_prefix());
                let Some(record) = ObjectRecord::decode(value) else { continue };
                let object = self.find_granted_object(request.tenant, *hash, record).ok()?;
                let Some(object) = object else { continue };
                let entry @ (prefix, size_bytes) = (hash.get_prefix(), object.get_stored_bytes());
                if !is_summed || request.listed_prefixes.binary_search(&prefix).is_ok() {
                    inventory.unsummed_objects.push(entry);
                } else if !is_stray {
                    *segment_sums.entry(segment).or_default() += size_bytes;
                } else if !request.lists_trees && !is_extra_copy(hash, &object.record) {
                    inventory.stray_objects.push(entry);
                }
                // Trees are listed by every replica, since a missed one would lose its entries.
                let is_tree = object.record.kind == Kind::Tree;
                if request.lists_trees && is_tree && object.may_be_upload(false) {
                    inventory.trees.push(*hash);
                }
            }
            let last_entry = page.last().filter(|_| page.len() == PAGE_RECORD_COUNT);
            next_key = last_entry.and_then(|(key, _)| key.get_successor());
        }
        Some(Inventory { segment_sums: Vec::from_iter(segment_sums), ..inventory })
    }
}

pub async fn handle_read_inventory(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReadInventory,
) -> Option<Inventory> {
    if !state.is_voter() {
        return None;
    }
    // Even with the caller's view, this node may not know yet that its disk is an old copy.
    state.wait_for_read_barrier().await.then_some(())?;
    state.run_blocking(move |state| state.scan_inventory(&request)).await
}
