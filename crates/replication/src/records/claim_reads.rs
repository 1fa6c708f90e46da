//! Reads all claims of displaced keys from as few nodes as possible, and from no slow one.
//!
//! The proofs are those of a search. One holder suffices if it is *trusted*: it has been a holder
//! since the last confirmed repair, and no writer of a claim has bypassed it. Any other key needs its
//! candidates, of which two may stay silent.

use super::client::{Assignments, MAX_VIEW_COUNT, QueryWait, assign_candidates};
use super::search::{InconclusiveNodes, Redundancy, Search, is_unreachable};
use crate::placement::{Router, SegmentCache};
use crate::state::State;
use crate::{Replication, Unavailable};
use hashfold_model::{Hash, NodeIndex, StepRecord};
use std::{collections::BTreeSet, sync::Arc};

/// At most two holders of a displaced key are trusted.
const TRUSTED_ROUND_COUNT: usize = 2;

/// Why the answers for a key have all its claims, if a read barrier then confirms the view.
#[derive(Clone, Copy)]
enum Proof {
    /// It also must still be trusted after the barrier.
    TrustedHolder(NodeIndex),
    Search,
}

impl Replication {
    /// Like [`Self::search_step_records`], for writers that have all logged their bypassed holders.
    /// One other holder then suffices for a complete record. `get_bypassed_holders` reads that list.
    pub async fn search_claim_records(
        &self,
        keys: &[Hash],
        get_bypassed_holders: impl Fn() -> Arc<BTreeSet<NodeIndex>>,
    ) -> Vec<(Option<StepRecord>, Result<(), Unavailable>)> {
        let state = self.begin_foreground_work();
        loop {
            // A stale list could omit a holder that is unlisted during the search.
            let is_list_current = keys.is_empty() || state.wait_for_read_barrier().await;
            let bypassed_holders = get_bypassed_holders();
            let redundancy = super::Redundancy::AllHoldersExcept(&bypassed_holders);
            let mut results = state.search_with_redundancy(keys, |_| false, redundancy).await;
            if !is_list_current {
                results.iter_mut().for_each(|(_, status)| *status = Err(Unavailable));
            }
            // A conclusive search ends with a read barrier.
            if get_bypassed_holders().is_subset(&bypassed_holders) {
                return results;
            }
        }
    }

    /// A cheaper attempt before [`Self::search_claim_records`]. A record without an error has all
    /// claims, but may lack other fields. `get_bypassed_holders` reads the control log's list.
    pub async fn read_claim_records(
        &self,
        keys: &[Hash],
        late_nodes: &BTreeSet<NodeIndex>,
        get_bypassed_holders: impl Fn() -> Arc<BTreeSet<NodeIndex>>,
    ) -> Vec<(Option<StepRecord>, Result<(), Unavailable>)> {
        let state = self.begin_foreground_work();
        let (mut records, mut statuses) =
            (vec![None; keys.len()], vec![Err(Unavailable); keys.len()]);
        // A stale list could omit a holder that receives its claims and is unlisted during the read.
        if !state.wait_for_read_barrier().await {
            return records.into_iter().zip(statuses).collect();
        }
        let mut indexes = Vec::from_iter(0..keys.len() as u32);
        for _ in 0..MAX_VIEW_COUNT {
            let (router, bypassed_holders) = (state.create_router(), get_bypassed_holders());
            let node_sets = (late_nodes, &*bypassed_holders);
            let proofs =
                state.collect_proofs(&router, keys, indexes, node_sets, &mut records).await;
            if proofs.is_empty() || !state.wait_for_read_barrier().await {
                break;
            }
            let is_view_current = state.get_view().version() == router.view().version();
            let bypassed_holders = get_bypassed_holders();
            indexes = Vec::new();
            for (index, proof) in proofs {
                let is_bypassed =
                    matches!(proof, Proof::TrustedHolder(node) if bypassed_holders.contains(&node));
                match is_view_current && !is_bypassed {
                    true => statuses[index as usize] = Ok(()),
                    false => indexes.push(index),
                }
            }
        }
        records.into_iter().zip(statuses).collect()
    }

    /// Whether a search for the claims of `key` stays inconclusive until a node that is marked down
    /// returns. With a trusted holder, it fails only for a lost message or a concurrent change of the view.
    pub fn are_claims_unreachable(
        &self,
        key: &Hash,
        bypassed_holders: &BTreeSet<NodeIndex>,
    ) -> bool {
        let (router, position) = (self.state.create_router(), key.get_prefix());
        let holders = Search::new(&router, position).list_continuous_holders(router.view());
        holders.iter().all(|node| bypassed_holders.contains(node))
            && is_unreachable(router.view(), position)
    }
}

impl State {
    /// Reads the `keys` at `indexes` into `records`, and returns the proof of each that has one.
    async fn collect_proofs(
        self: &Arc<Self>,
        router: &Router,
        keys: &[Hash],
        mut indexes: Vec<u32>,
        (late_nodes, bypassed_holders): (&BTreeSet<NodeIndex>, &BTreeSet<NodeIndex>),
        records: &mut [Option<StepRecord>],
    ) -> Vec<(u32, Proof)> {
        let (view, wait, mut proofs) = (router.view(), QueryWait::PromptReplies, Vec::new());
        let mut searches = SegmentCache::new(view, |position| Search::new(router, position));
        let mut inconclusive = InconclusiveNodes::default();
        inconclusive.failed_nodes.extend(late_nodes.iter().copied().chain(self.list_slow_nodes()));
        for _ in 0..TRUSTED_ROUND_COUNT {
            let (mut assignments, mut readers) = (Assignments::default(), Vec::new());
            indexes.retain(|index| {
                let search = searches.get(keys[*index as usize].get_prefix());
                let mut holders = search.list_continuous_holders(view);
                holders.retain(|node| {
                    !bypassed_holders.contains(node) && !inconclusive.contains_node(*node)
                });
                let holder = holders.into_iter().min_by_key(|node| !assignments.contains_key(node));
                if let Some(holder) = holder {
                    assignments.entry(holder).or_default().push(*index);
                    readers.push((*index, holder));
                }
                holder.is_none()
            });
            self.query_replicas(keys, assignments, wait, records, &mut inconclusive).await;
            for (index, holder) in readers {
                match inconclusive.contains_node(holder) {
                    true => indexes.push(index),
                    false => proofs.push((index, Proof::TrustedHolder(holder))),
                }
            }
        }
        for mut assignments in assign_candidates(&mut searches, keys, &indexes) {
            assignments.retain(|node, _| !inconclusive.failed_nodes.contains(node));
            self.query_replicas(keys, assignments, wait, records, &mut inconclusive).await;
        }
        indexes.retain(|index| {
            let search = searches.get(keys[*index as usize].get_prefix());
            let untrusted_nodes = BTreeSet::from_iter(search.holders.iter().copied());
            let redundancy = Redundancy::AllHoldersExcept(&untrusted_nodes);
            search.proves_absence(view, &inconclusive, redundancy)
        });
        proofs.extend(indexes.into_iter().map(|index| (index, Proof::Search)));
        proofs
    }
}
