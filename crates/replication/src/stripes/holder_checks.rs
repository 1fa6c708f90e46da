//! Settles the checks that only the failure or the return of some holders has caused.
//!
//! A survey searches for the record and calls every holder. Each node is a holder of hundreds of stripes,
//! so these checks use one copy of the record and the view, and call only the holders that have returned.

use super::messages::FindParts;
use super::{StripeLocation, survey::CALL_TIMEOUT};
use crate::objects::ObjectRecord;
use crate::records::Record;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{ClusterView, Hash, Layout, MemberRole, NodeIndex, NodeList, Set};
use hashfold_store::Shard;
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::timeout;

impl State {
    /// `checks` has each blob with the holders that are in doubt. Returns the recorded stripes in
    /// which each of those is down or has its shard, and which need no change for another reason.
    pub(super) async fn check_doubtful_holders(
        self: &Arc<Self>,
        view: &ClusterView,
        checks: &[(Hash, NodeList)],
    ) -> Vec<(StripeLocation, NodeList)> {
        let records = self.read_nearest_records(checks.iter().map(|(hash, _)| *hash).collect());
        let locate = |((hash, nodes), record): (&(Hash, NodeList), Option<ObjectRecord>)| {
            Some((self.locate_settled_stripe(view, *hash, &record?)?, nodes.clone()))
        };
        let mut stripes = Vec::from_iter(checks.iter().zip(records.await).filter_map(locate));
        let mut queries = BTreeMap::<NodeIndex, Vec<_>>::new();
        for (StripeLocation { stripe, holders }, nodes) in &stripes {
            for (index, node) in (0u8..).zip(holders) {
                if nodes.contains(node) && view.is_up(*node) {
                    queries.entry(*node).or_default().push((*stripe, index));
                }
            }
        }
        let calls = queries.into_iter().map(|(node, mut shards)| async move {
            let stripes = Vec::from_iter(shards.iter().map(|(stripe, _)| *stripe));
            let size_bytes = size_of_val(&stripes[..]) as u64;
            let reply = timeout(CALL_TIMEOUT, self.call(node, FindParts { stripes }, size_bytes));
            let mut answers = reply.await.ok().flatten().into_iter().flatten();
            shards.retain(|(stripe, index)| {
                answers.next().is_none_or(|parts| !parts.shards.contains(&(stripe.code, *index)))
            });
            shards
        });
        let absent_shards = join_all(calls).await.into_iter().flatten();
        let absent_hashes = Set::from_iter(absent_shards.map(|(stripe, _)| stripe.handle.hash));
        stripes.retain(|(location, _)| !absent_hashes.contains(&location.stripe.handle.hash));
        stripes
    }

    /// Reads from another node only the records of which this node has no copy.
    async fn read_nearest_records(
        self: &Arc<Self>,
        hashes: Vec<Hash>,
    ) -> Vec<Option<ObjectRecord>> {
        let read_local_records = move |state: &Arc<Self>| {
            let read = |hash| ObjectRecord::decode(&state.object_table.table.get(hash).ok()??);
            (Vec::from_iter(hashes.iter().map(read)), hashes)
        };
        let (mut records, hashes) = self.run_blocking(read_local_records).await;
        let misses = hashes.into_iter().zip(&mut records).filter(|(_, record)| record.is_none());
        let (hashes, slots): (Vec<Hash>, Vec<_>) = misses.unzip();
        for (slot, record) in slots.into_iter().zip(self.read_records(&hashes).await) {
            *slot = record;
        }
        records
    }

    /// The stripe of `record`, if it is full once its holders are up, and no replica or local shard has to go.
    fn locate_settled_stripe(
        &self,
        view: &ClusterView,
        hash: Hash,
        record: &ObjectRecord,
    ) -> Option<StripeLocation> {
        let (location, policy) = (record.locate_stripe(hash)?, self.get_storage_policy());
        let StripeLocation { stripe, holders } = &location;
        let is_placed = |shard: &Shard| {
            shard.stripe.code == stripe.code
                && holders.get(usize::from(shard.index)) == Some(&self.local_index)
                && self.is_shard_holder(view, stripe)
        };
        let is_settled = !self.is_revoked(hash, record)
            && (!policy.converts_existing || record.select_layout(&policy) == Layout::Stripes)
            && view.can_hold_stripe(stripe.code, |member| {
                member.role == MemberRole::Voter && holders.contains(&member.index)
            })
            && record.placement.holders.is_empty()
            && !self.store.is_durable(&hash)
            && self.store.find_shards(&hash).iter().all(is_placed);
        is_settled.then_some(location)
    }
}
