//! The record of a durable object.

use super::collection::CONFIRMATION_LEASE;
use super::grant::GrantV1;
use super::replicas::Source;
use super::{Grant, Offer};
use crate::placement::exceeds_search_width;
use crate::records::{Record, TableId};
use crate::stripes::StripeLocation;
use crate::{Unavailable, WriteBarrier, state::State};
use hashfold_model::{
    Handle, Hash, Kind, Layout, NodeIndex, NodeList, Position, REPLICA_COUNT, StoragePolicy,
    Stripe, StripeCode, TenantId, Tree, wire,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const FORMAT_VERSION: u8 = 2;
/// A [`StripePlacement`], followed by the body of format 2.
const STRIPED_FORMAT_VERSION: u8 = 3;
/// Concurrent writers of different placements stop overriding each other after this many rounds.
const MAX_WRITE_ROUND_COUNT: usize = 4;
/// Covers an election and the detection of failures in a cluster of 3,000 nodes.
const VIEW_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRecord {
    pub kind: Kind,
    pub size: u64,
    /// The length of a tree's own encoding, or 0 if no writer of the record knew it.
    pub tree_bytes: u64,
    /// Of the replicas.
    pub placement: Placement,
    /// Sorted by tenant, one for each.
    pub grants: SmallVec<[Grant; 1]>,
    /// `None` if the object has never been striped. It is merged apart from `placement`, so that no
    /// writer of replicas can override a stripe by accident.
    #[serde(skip)]
    pub stripe: Option<Box<StripePlacement>>,
}

/// Replicas keep the greatest value, so a higher generation replaces a lower one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    pub generation: u32,
    pub position: Position,
    /// Sorted. A hint: repair updates it after the copies have moved.
    pub holders: NodeList,
}

/// Replicas keep the greatest value, as for a [`Placement`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StripePlacement {
    generation: u32,
    pub code: StripeCode,
    position: Position,
    /// By shard index, and a hint. Empty after a conversion to replicas.
    holders: NodeList,
}

impl Placement {
    pub fn add_holder(&mut self, node: NodeIndex) {
        if let Err(index) = self.holders.binary_search(&node) {
            self.generation = self.generation.saturating_add(1);
            self.holders.insert(index, node);
        }
    }

    pub fn clear_holders(&mut self) {
        self.generation = self.generation.saturating_add((!self.holders.is_empty()).into());
        self.holders.clear();
    }
}

impl ObjectRecord {
    pub fn new(handle: Handle, position: Position, mut holders: NodeList) -> Self {
        holders.sort_unstable();
        let placement = Placement { generation: 0, position, holders };
        Self {
            kind: handle.kind,
            size: handle.size,
            tree_bytes: 0,
            placement,
            grants: SmallVec::new(),
            stripe: None,
        }
    }

    /// Its placement overrides no other.
    pub fn without_placement(handle: Handle) -> Self {
        Self::new(handle, 0, NodeList::new())
    }

    /// A striped blob may have replicas too, until its stripe is full.
    pub fn get_layout(&self) -> Layout {
        match &self.stripe {
            Some(stripe) if !stripe.holders.is_empty() => Layout::Stripes,
            _ => Layout::Replicas,
        }
    }

    /// The layout that `policy` prescribes for the blob.
    pub fn select_layout(&self, policy: &StoragePolicy) -> Layout {
        let grant = self.grants.iter().max_by_key(|grant| grant.get_layout_priority());
        grant.map_or(policy.select_layout(self.size, false), |g| g.select_layout(policy, self.size))
    }

    pub fn locate_stripe(&self, hash: Hash) -> Option<StripeLocation> {
        let StripePlacement { code, position, holders, .. } = self.stripe.as_deref()?.clone();
        let stripe = Stripe { handle: self.get_handle(hash), code, position };
        (!holders.is_empty()).then_some(StripeLocation { stripe, holders })
    }

    /// Overrides the record's stripe, if it has another.
    pub fn set_stripe(&mut self, location: &StripeLocation, min_generation: u32) {
        let StripeLocation { stripe: Stripe { handle, code, position }, holders } =
            location.clone();
        let is_changed = self.locate_stripe(handle.hash).as_ref() != Some(location);
        let generation =
            self.stripe.as_ref().map_or(0, |old| old.generation.saturating_add(is_changed.into()));
        let generation = generation.max(min_generation);
        self.stripe = Some(Box::new(StripePlacement { generation, code, position, holders }));
    }

    pub fn clear_stripe(&mut self) {
        if let Some(stripe) = self.stripe.as_mut().filter(|stripe| !stripe.holders.is_empty()) {
            stripe.generation = stripe.generation.saturating_add(1);
            stripe.holders.clear();
        }
    }

    /// The recorded holders of replicas and of shards.
    pub fn list_holders(&self) -> impl Iterator<Item = NodeIndex> {
        let shard_holders = self.stripe.iter().flat_map(|stripe| &stripe.holders);
        self.placement.holders.iter().chain(shard_holders).copied()
    }

    pub fn get_replica_position(&self) -> Position {
        match &self.stripe {
            Some(stripe) if !self.has_placement() => stripe.position,
            _ => self.placement.position,
        }
    }

    /// [`Record::get_copy_count`] of an encoded record.
    pub fn read_copy_count(bytes: &[u8]) -> usize {
        let record = bytes.starts_with(&[STRIPED_FORMAT_VERSION]).then(|| Self::decode(bytes));
        record.flatten().map_or(REPLICA_COUNT, |record| record.get_copy_count())
    }

    /// The record for copies that have none.
    pub fn for_abandonment(handle: Handle) -> Self {
        Self::without_placement(handle).with_grant(&Grant::for_abandonment())
    }

    /// Whether the sweep abandoned the copies, and no writer has confirmed any since. The other
    /// grants may then be those of a failed write that the sweep could not see.
    pub fn is_unconfirmed(&self) -> bool {
        self.placement.generation == 0
            && self.stripe.as_ref().is_none_or(|stripe| stripe.generation == 0)
            && self.grants.contains(&Grant::for_abandonment())
    }

    pub fn has_placement(&self) -> bool {
        self.placement.position > 0 || !self.placement.holders.is_empty()
    }

    /// `tree` is the object, if it is one.
    pub fn with_tree(self, tree: Option<&Tree>) -> Self {
        Self { tree_bytes: tree.map_or(0, |tree| tree.encode().len() as u64), ..self }
    }

    pub fn with_grant(mut self, grant: &Grant) -> Self {
        self.merge_grant(grant);
        self
    }

    pub fn get_handle(&self, hash: Hash) -> Handle {
        Handle { kind: self.kind, size: self.size, hash }
    }

    /// What the object counts toward a quota.
    pub fn get_stored_bytes(&self) -> u64 {
        if self.kind == Kind::Blob { self.size } else { self.tree_bytes }
    }

    pub fn find_grant(&self, tenant: TenantId) -> Option<&Grant> {
        self.grants.iter().find(|grant| grant.tenant == tenant)
    }

    pub fn has_placement_of(&self, other: &Self) -> bool {
        self.placement.position == other.placement.position
            && self.placement.holders == other.placement.holders
    }

    fn merge_grant(&mut self, newer: &Grant) -> bool {
        match self.grants.binary_search_by_key(&newer.tenant, |grant| grant.tenant) {
            Ok(index) => self.grants[index].merge_from(newer),
            Err(_) if *newer == Grant::new(newer.tenant) => false,
            Err(index) => {
                self.grants.insert(index, newer.clone());
                true
            }
        }
    }
}

impl Record for ObjectRecord {
    const TABLE: TableId = TableId::Objects;

    fn get_copy_count(&self) -> usize {
        self.stripe.as_ref().map_or(REPLICA_COUNT, |stripe| stripe.code.get_record_copy_count())
    }

    fn merge_from(&mut self, newer: &Self) -> bool {
        let mut is_changed = newer.placement > self.placement;
        if is_changed {
            self.placement.clone_from(&newer.placement);
        }
        if newer.stripe > self.stripe {
            self.stripe.clone_from(&newer.stripe);
            is_changed = true;
        }
        is_changed |= newer.tree_bytes > self.tree_bytes;
        self.tree_bytes = self.tree_bytes.max(newer.tree_bytes);
        for grant in &newer.grants {
            is_changed |= self.merge_grant(grant);
        }
        is_changed
    }

    fn encode_into(&self, output: &mut Vec<u8>) {
        let result = match &self.stripe {
            Some(stripe) => postcard::to_extend(&(STRIPED_FORMAT_VERSION, stripe, self), output),
            None => postcard::to_extend(&(FORMAT_VERSION, self), output),
        };
        result.expect("every sequence has a known length");
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let convert = |(kind, size, placement, grants): (_, _, _, Vec<GrantV1>)| Self {
            kind,
            size,
            tree_bytes: 0,
            placement,
            grants: grants.into_iter().map(Grant::from).collect(),
            stripe: None,
        };
        let result = match bytes.split_first() {
            Some((1, body)) => wire::decode(body).map(convert),
            Some((&STRIPED_FORMAT_VERSION, body)) => {
                wire::decode(body).map(|(stripe, record)| Self { stripe: Some(stripe), ..record })
            }
            _ => wire::decode_versioned(FORMAT_VERSION, bytes),
        };
        result.inspect_err(|error| tracing::warn!(%error, "invalid object record")).ok()
    }
}

impl State {
    /// The view confines where a record may go. After many nodes fail at once, some records have too
    /// few live nodes until the control log marks the others down. Returns as
    /// [`Self::write_record_copies`] does.
    pub(super) async fn write_records_across_views(
        self: &Arc<Self>,
        records: &[(Hash, ObjectRecord)],
        barrier: WriteBarrier,
    ) -> Result<(Vec<ObjectRecord>, Instant), Unavailable> {
        let (mut views, deadline) = (self.view.clone(), Instant::now() + VIEW_CHANGE_TIMEOUT);
        loop {
            let is_confined = exceeds_search_width(&views.borrow_and_update());
            let result = self.write_record_copies(records.to_vec(), false, barrier).await;
            if result.is_ok()
                || !is_confined
                || !matches!(timeout_at(deadline, views.changed()).await, Ok(Ok(())))
            {
                return result;
            }
        }
    }

    /// Makes the placements and grants of `records` current. A new record takes one round; one
    /// that an earlier placement overrides takes two.
    ///
    /// The holders were asked for their copies at `confirmed_at`. A copy that one has collected
    /// since is stored again, from `create_offer` of its offset in `records`. Holders that must
    /// confirm their copies again also read them, unless the offer lists them as new.
    pub async fn write_object_records(
        self: &Arc<Self>,
        mut records: Vec<(Hash, ObjectRecord)>,
        confirmed_at: Instant,
        barrier: WriteBarrier,
        create_offer: impl Fn(usize) -> Offer,
    ) -> Result<(), Unavailable> {
        let mut offsets: Vec<usize> = (0..records.len()).collect();
        let (mut doubtful_records, mut unconfirmed_records) = (BTreeMap::new(), Vec::new());
        for _ in 0..MAX_WRITE_ROUND_COUNT {
            if records.is_empty() {
                break;
            }
            let (merged_records, written_at) =
                self.write_records_across_views(&records, barrier).await?;
            let is_lease_valid = written_at - confirmed_at < CONFIRMATION_LEASE;
            let written = take(&mut records).into_iter().zip(take(&mut offsets));
            for (((hash, mut record), offset), merged) in written.zip(merged_records) {
                if merged.get_layout() == Layout::Stripes {
                    self.announce_layout_change(hash, record.placement.holders.clone());
                }
                let is_overridden = !merged.has_placement_of(&record);
                record.placement.generation =
                    merged.placement.generation.saturating_add(is_overridden.into());
                // The second condition also covers a clock that stopped with its machine.
                if !is_lease_valid || self.has_tombstone(hash, &merged) {
                    doubtful_records.insert(offset, (hash, record.clone()));
                }
                if is_overridden {
                    records.push((hash, record));
                    offsets.push(offset);
                } else if merged.is_unconfirmed() {
                    record.placement.generation = 1;
                    unconfirmed_records.push((hash, record));
                }
            }
        }
        if doubtful_records.is_empty() {
            return Ok(());
        }
        self.reconfirm_replicas(doubtful_records, create_offer).await?;
        if !unconfirmed_records.is_empty() {
            self.write_records_across_views(&unconfirmed_records, barrier).await?;
        }
        Ok(())
    }

    async fn reconfirm_replicas(
        self: &Arc<Self>,
        mut records: BTreeMap<usize, (Hash, ObjectRecord)>,
        create_offer: impl Fn(usize) -> Offer,
    ) -> Result<(), Unavailable> {
        let mut queries = [Vec::new(), Vec::new()];
        for (offset, (hash, record)) in &records {
            let Placement { position, holders, .. } = &record.placement;
            let new_nodes = match create_offer(*offset).source {
                Source::NewCopies(nodes) => nodes,
                _ => NodeList::new(),
            };
            let (new, old) = holders.iter().copied().partition(|node| new_nodes.contains(node));
            queries[0].push((record.get_handle(*hash), *position, new));
            queries[1].push((record.get_handle(*hash), *position, old));
        }
        // Either call cancels a holder's collection.
        let (new_copies, old_copies) = futures::join!(
            self.query_copies(&queries[0], false),
            self.confirm_replicas(&queries[1])
        );
        let mut counts = new_copies.iter().zip(&old_copies).map(|(new, old)| new.len() + old.len());
        records.retain(|_, (_, record)| {
            counts.next().is_none_or(|count| count < record.placement.holders.len())
        });
        if records.is_empty() {
            return Ok(());
        }
        // A copy that was new may be gone, so its holder needs a source too.
        let offers = records.iter().map(|(offset, (_, record))| match create_offer(*offset) {
            Offer { handle, position, source: Source::NewCopies(_) } => {
                Offer::from_nodes(handle, position, record.placement.holders.clone())
            }
            offer => offer,
        });
        let offers = offers.collect();
        let acknowledgements = self.replicate_objects(offers).await;
        // A record without holders makes the client's retry send the bytes again.
        let mut lost_records = Vec::new();
        for (index, (hash, mut record)) in records.into_values().enumerate() {
            if acknowledgements.get_holders(index).is_none() {
                record.placement.generation = record.placement.generation.saturating_add(1);
                record.placement.holders.clear();
                lost_records.push((hash, record));
            }
        }
        if lost_records.is_empty() {
            Ok(())
        } else {
            self.write_records(lost_records).await.and(Err(Unavailable))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GrantState::{HeldForRoot, Revoked, Uploaded};
    use hashfold_model::Object;

    fn create_record(position: Position, grant: Grant) -> ObjectRecord {
        let handle = Object::from_blob("abc").handle();
        ObjectRecord::new(handle, position, [2, 0, 1][..].into()).with_grant(&grant)
    }

    fn decode_version_1(counter: u8, is_result: bool) -> ObjectRecord {
        ObjectRecord::decode(&[1, 0, 3, 0, 9, 3, 0, 1, 2, 1, 7, counter, is_result.into()]).unwrap()
    }

    #[test]
    fn encoding_is_stable() {
        let mut bytes = Vec::new();
        let record = create_record(9, Grant::for_upload(TenantId(7), 4));
        record.with_grant(&Grant::for_pin(TenantId(7), 5)).encode_into(&mut bytes);
        assert_eq!(bytes, [2, 0, 3, 0, 0, 9, 3, 0, 1, 2, 1, 7, 1, 4, 0, 0, 0, 0, 1, 5]);
    }

    #[test]
    fn a_stripe_has_a_stable_encoding_and_outlasts_any_placement_of_replicas() {
        let (mut bytes, grant) = (Vec::new(), Grant::for_upload(TenantId(7), 4));
        let (handle, code) = (Object::from_blob("abc").handle(), StripeCode::DEFAULT);
        let location = StripeLocation {
            stripe: Stripe { handle, code, position: 9 },
            holders: [8, 6][..].into(),
        };
        let mut record = ObjectRecord::without_placement(handle).with_grant(&grant);
        record.set_stripe(&location, 0);
        record.encode_into(&mut bytes);
        assert_eq!(bytes, [3, 0, 12, 4, 9, 2, 8, 6, 0, 3, 0, 0, 0, 0, 1, 7, 1, 4, 0, 0, 0, 0, 0]);
        assert_eq!(ObjectRecord::decode(&bytes).as_ref(), Some(&record));
        assert_eq!(ObjectRecord::read_copy_count(&bytes), 5);
        assert!(record.merge_from(&create_record(u64::MAX, grant)));
        assert_eq!(record.locate_stripe(handle.hash), Some(location));
    }

    #[test]
    fn version_1_grants_keep_their_meaning_until_a_tombstone() {
        let cases = [
            (0, false, Uploaded),
            (1, false, Revoked),
            (2, true, Uploaded),
            (1, true, HeldForRoot),
        ];
        for (counter, is_result, expected) in cases {
            let grant = &decode_version_1(counter, is_result).grants[0];
            assert_eq!([grant.get_state(0), grant.get_state(1)], [expected, Revoked]);
        }
        let mut stale = decode_version_1(0, false);
        assert!(stale.merge_from(&decode_version_1(1, false)));
        assert_eq!(stale.grants[0].get_state(0), Revoked);
        assert!(stale.merge_from(&create_record(9, Grant::for_upload(TenantId(7), 1))));
        assert_eq!(stale.grants[0].get_state(1), Uploaded);
    }

    #[test]
    fn merge_is_commutative_and_idempotent() {
        let mut first = create_record(1, Grant::for_upload(TenantId(5), 2))
            .with_grant(&Grant::for_pin(TenantId(5), 9));
        let mut second = create_record(2, Grant::for_root(TenantId(4), 1))
            .with_grant(&Grant::for_pin(TenantId(5), 8));
        let original = first.clone();
        assert!(first.merge_from(&second));
        assert!(second.merge_from(&original));
        assert_eq!(first, second);
        assert!(!first.merge_from(&original));
    }
}
