//! Finds out where the shards and replicas of blobs are, and where their shards belong.

use super::StripeLocation;
use super::messages::{FindParts, Parts};
use crate::objects::ObjectRecord;
use crate::slow_nodes::join_prompt_calls;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{ClusterView, Hash, Member, NodeIndex, NodeList, Set, Stripe, StripeCode};
use hashfold_store::Shard;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::timeout;

/// A node that takes longer counts as silent.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Each further round asks the substitutes for the nodes that were full or silent.
const MAX_ROUND_COUNT: usize = 6;

#[derive(Clone)]
pub struct StripeSurvey {
    /// What the caller expects. An assignment changes as little of it as possible.
    pub location: StripeLocation,
    /// The nodes that have answered.
    parts: BTreeMap<NodeIndex, Parts>,
    /// The members that may have a part, and are down or have not answered.
    pub silent_nodes: NodeList,
    /// The first nodes in the stripe's order that have a shard or can take one. They may be too few.
    targets: NodeList,
    /// They are no targets.
    pub excluded_nodes: NodeList,
    /// For a new blob: a node that lags or answers late is no target, as many as the code has parity shards.
    pub bypasses_lagging_nodes: bool,
    /// Further nodes that may have a part.
    hints: NodeList,
}

/// The holders with which a stripe would be full.
pub struct Assignment {
    pub location: StripeLocation,
    /// The shards that their holders lack.
    pub missing_indexes: Vec<u8>,
}

impl StripeSurvey {
    pub fn new(location: StripeLocation) -> Self {
        let (parts, silent_nodes, targets, excluded_nodes, bypasses_lagging_nodes, hints) =
            Default::default();
        Self {
            location,
            parts,
            silent_nodes,
            targets,
            excluded_nodes,
            bypasses_lagging_nodes,
            hints,
        }
    }

    /// `default_code` is for a blob that has never been striped.
    pub fn for_record(
        view: &ClusterView,
        hash: Hash,
        record: &ObjectRecord,
        default_code: StripeCode,
    ) -> Self {
        let code = record.stripe.as_ref().map_or(default_code, |stripe| stripe.code);
        let (handle, position) = (record.get_handle(hash), record.get_replica_position());
        let location = record.locate_stripe(hash).unwrap_or(StripeLocation {
            stripe: Stripe { handle, code, position },
            holders: NodeList::new(),
        });
        let mut hints = view.select_holders(position);
        hints.extend_from_slice(&record.placement.holders);
        Self { hints, ..Self::new(location) }
    }

    /// Also asks the nodes that would have the other shards of the local `shard`'s stripe. The restore of a
    /// rolling backup may have them instead of the recorded ones, at the position of an earlier upload.
    pub fn include_siblings(&mut self, view: &ClusterView, shard: &Shard) {
        let Stripe { position, code, .. } = shard.stripe;
        if position != self.location.stripe.position {
            let is_holder = Member::can_hold_replicas;
            self.hints.extend(view.select_nodes(position, code.get_shard_count(), is_holder));
        }
    }

    /// Whether the recorded holders and the targets, which every survey asks, can supply the blob.
    pub fn is_readable_for_all_nodes(&self) -> bool {
        let mut survey = self.clone();
        survey
            .parts
            .retain(|node, _| self.location.holders.contains(node) || self.targets.contains(node));
        survey.is_readable()
    }

    pub fn get_hash(&self) -> Hash {
        self.location.stripe.handle.hash
    }

    /// Discards the answers, so that the same nodes are asked again.
    pub fn prepare_repetition(&mut self, failed_nodes: NodeList) {
        self.hints.extend(std::mem::take(&mut self.parts).into_keys());
        self.silent_nodes.clear();
        self.excluded_nodes.extend(failed_nodes);
    }

    fn list_indexes(&self, node: NodeIndex) -> impl Iterator<Item = u8> {
        let shards = self.parts.get(&node).into_iter().flat_map(|parts| &parts.shards);
        shards.filter(|(code, _)| *code == self.location.stripe.code).map(|(_, index)| *index)
    }

    fn has_shard(&self, node: NodeIndex, index: u8) -> bool {
        self.list_indexes(node).any(|other| other == index)
    }

    /// A node for each shard that one has.
    pub fn list_sources(&self) -> Vec<Option<NodeIndex>> {
        let indexes = 0..self.location.stripe.code.get_shard_count() as u8;
        indexes
            .map(|index| self.parts.keys().copied().find(|n| self.has_shard(*n, index)))
            .collect()
    }

    pub fn is_decodable(&self) -> bool {
        self.list_sources().iter().flatten().count() >= self.location.stripe.code.data_count.into()
    }

    /// Whether a stripe is expected, but has too few shards even if every silent node has one.
    pub fn is_recorded_stripe_lost(&self) -> bool {
        let shard_count = self.list_sources().iter().flatten().count() + self.silent_nodes.len();
        !self.location.holders.is_empty()
            && shard_count < self.location.stripe.code.data_count.into()
    }

    /// At least this many further nodes can fail while the shards stay decodable.
    pub fn count_tolerated_failures(&self) -> usize {
        let nodes: Set<NodeIndex> = self.list_sources().into_iter().flatten().collect();
        nodes.len().saturating_sub(self.location.stripe.code.data_count.into())
    }

    pub fn list_replica_holders(&self) -> NodeList {
        self.parts.iter().filter(|(_, parts)| parts.has_replica).map(|(node, _)| *node).collect()
    }

    pub fn is_readable(&self) -> bool {
        self.is_decodable() || !self.list_replica_holders().is_empty()
    }

    /// Whether every node that could supply an unreadable blob has answered that it cannot.
    pub fn is_conclusive(&self) -> bool {
        self.silent_nodes.is_empty() && !self.parts.values().any(|parts| parts.has_virtual_copy)
    }

    /// The nodes that have a shard of any code.
    pub fn list_shard_holders(&self) -> NodeList {
        let holders = self.parts.iter().filter(|(_, parts)| !parts.shards.is_empty());
        holders.map(|(node, _)| *node).collect()
    }

    /// The expected holders that have not shown their shards.
    pub fn list_absent_holders(&self) -> NodeList {
        let holders = (0..).zip(self.location.holders.iter().copied());
        holders.filter(|(index, node)| !self.has_shard(*node, *index)).map(|(_, n)| n).collect()
    }

    /// The nodes that have a replica, or another shard than the expected one.
    pub fn list_surplus_holders(&self) -> NodeList {
        let StripeLocation { stripe, holders } = &self.location;
        let surplus = self.parts.iter().filter(|(node, parts)| {
            let is_expected = |(code, index): &(StripeCode, u8)| {
                *code == stripe.code && holders.get(usize::from(*index)) == Some(node)
            };
            parts.has_replica || !parts.shards.iter().all(is_expected)
        });
        surplus.map(|(node, _)| *node).collect()
    }

    /// The node that changes the blob's layout: the first with a part. That is usually its home, which
    /// can rebuild shards from its cached copy. Several builders only waste work.
    pub fn select_builder(&self, view: &ClusterView) -> Option<NodeIndex> {
        let home = view.select_home(self.location.stripe.position);
        let mut nodes = home.iter().chain(&self.location.holders).chain(self.parts.keys()).copied();
        nodes.find(|node| {
            view.find_member(*node).is_some_and(Member::can_vote)
                && self.parts.get(node).is_some_and(|p| p.has_replica || !p.shards.is_empty())
        })
    }

    /// For each index, the target that keeps that shard, and then the targets that keep none. A second
    /// copy of an index counts for nothing.
    fn match_targets(&self) -> (Vec<Option<NodeIndex>>, NodeList) {
        let mut free_nodes = self.targets.clone();
        let mut holders = vec![None; self.location.stripe.code.get_shard_count()];
        let expected = (0..).zip(self.location.holders.iter().copied());
        let present = (self.targets.iter())
            .flat_map(|node| self.list_indexes(*node).map(|index| (index, *node)));
        for (index, node) in expected.filter(|(i, node)| self.has_shard(*node, *i)).chain(present) {
            if let Some(holder @ None) = holders.get_mut(usize::from(index))
                && let Some(offset) = free_nodes.iter().position(|free| *free == node)
            {
                *holder = Some(free_nodes.remove(offset));
            }
        }
        (holders, free_nodes)
    }

    /// The shards that the targets can take although they are too few for a full stripe. A recorded
    /// holder regains its own shard, and the shards of silent holders come last, since those may return.
    pub fn assign_partial_shards(&self) -> Vec<(u8, NodeIndex)> {
        let (holders, mut free_nodes) = self.match_targets();
        let get_recorded_holder = |index: &u8| self.location.holders.get(usize::from(*index));
        let (mut shards, mut other_indexes) = (Vec::new(), Vec::new());
        for (index, _) in (0..).zip(holders).filter(|(_, holder)| holder.is_none()) {
            match free_nodes.iter().position(|node| Some(node) == get_recorded_holder(&index)) {
                Some(offset) => shards.push((index, free_nodes.remove(offset))),
                None => other_indexes.push(index),
            }
        }
        other_indexes.sort_by_key(|index| {
            get_recorded_holder(index).is_some_and(|node| self.silent_nodes.contains(node))
        });
        shards.extend(other_indexes.into_iter().zip(free_nodes));
        shards
    }

    /// Gives each target another shard. `None` if the targets are too few for a full stripe.
    pub fn assign_shards(&self) -> Option<Assignment> {
        let (holders, free_nodes) = self.match_targets();
        let missing = (0..).zip(&holders).filter(|(_, holder)| holder.is_none());
        let missing_indexes = missing.map(|(index, _)| index).collect();
        let mut free_nodes = free_nodes.into_iter();
        let holders = holders.into_iter().map(|holder| holder.or_else(|| free_nodes.next()));
        let holders = holders.collect::<Option<_>>()?;
        let location = StripeLocation { stripe: self.location.stripe, holders };
        Some(Assignment { location, missing_indexes })
    }

    fn may_bypass_node(&self) -> bool {
        let bypassed_count = self.excluded_nodes.len() + self.silent_nodes.len();
        self.bypasses_lagging_nodes
            && bypassed_count < self.location.stripe.code.parity_count.into()
    }

    fn record_parts(&mut self, node: NodeIndex, parts: Parts, local_index: NodeIndex) {
        if parts.is_lagging && node != local_index && self.may_bypass_node() {
            self.excluded_nodes.push(node);
        }
        self.parts.insert(node, parts);
    }

    /// Chooses the targets by the answers so far, and returns the nodes that are still to be asked.
    fn plan_round(&mut self, view: &ClusterView, local_index: NodeIndex) -> NodeList {
        let Stripe { code, position, .. } = self.location.stripe;
        self.targets = view.select_available_shard_holders(position, code, |member| {
            let node = member.index;
            member.can_hold_replicas()
                && !self.silent_nodes.contains(&node)
                && !self.excluded_nodes.contains(&node)
                && (self.parts.get(&node).is_none_or(|parts| parts.has_space_for_shard)
                    || self.list_indexes(node).next().is_some())
        });
        let mut nodes = self.targets.clone();
        if nodes.len() < code.get_shard_count() {
            nodes.extend(view.select_nodes(position, code.get_shard_count(), |m| m.is_up));
        }
        nodes.extend(self.location.holders.iter().chain(&self.hints).copied().chain([local_index]));
        nodes.sort_unstable();
        nodes.dedup();
        nodes.retain(|node| {
            view.find_member(*node).is_some()
                && !self.parts.contains_key(node)
                && !self.silent_nodes.contains(node)
        });
        nodes
    }
}

impl State {
    pub async fn survey_stripe(&self, survey: StripeSurvey) -> StripeSurvey {
        self.survey_stripes(vec![survey]).await.remove(0)
    }

    /// Completes `surveys`, with one message to each node in each round.
    pub async fn survey_stripes(&self, mut surveys: Vec<StripeSurvey>) -> Vec<StripeSurvey> {
        let (view, mut offsets) = (self.get_view(), Vec::from_iter(0..surveys.len()));
        for round in 0..=MAX_ROUND_COUNT {
            let mut queries = BTreeMap::<NodeIndex, Vec<usize>>::new();
            offsets.retain(|offset| {
                let nodes = surveys[*offset].plan_round(&view, self.local_index);
                nodes.iter().for_each(|node| queries.entry(*node).or_default().push(*offset));
                !nodes.is_empty()
            });
            if offsets.is_empty() || round == MAX_ROUND_COUNT {
                break;
            }
            let mut calls = Vec::new();
            for (&node, offsets) in &queries {
                let stripes = Vec::from_iter(offsets.iter().map(|i| surveys[*i].location.stripe));
                let (size_bytes, is_up) = (size_of_val(&stripes[..]) as u64, view.is_up(node));
                calls.push(async move {
                    (is_up || node == self.local_index).then_some(())?;
                    let call = self.call(node, FindParts { stripes }, size_bytes);
                    timeout(CALL_TIMEOUT, call).await.ok().flatten()
                });
            }
            let replies = match offsets.iter().all(|offset| surveys[*offset].may_bypass_node()) {
                true => join_prompt_calls(calls).await.into_iter().map(Option::flatten).collect(),
                false => join_all(calls).await,
            };
            for ((node, offsets), reply) in queries.into_iter().zip(replies) {
                let mut answers = reply.into_iter().flatten();
                for offset in offsets {
                    match answers.next() {
                        Some(parts) => surveys[offset].record_parts(node, parts, self.local_index),
                        None => surveys[offset].silent_nodes.push(node),
                    }
                }
            }
        }
        offsets.into_iter().for_each(|offset| surveys[offset].targets.clear());
        surveys
    }
}
