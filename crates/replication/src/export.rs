//! Reads records and objects for a backup, and stores them in a restored cluster.

mod feed;
mod import;

pub use feed::{ExportCursor, ExportPage, FeedMark, RecordFeed};

use crate::objects::{Grant, GrantState, ObjectRecord, create_location};
use crate::placement::is_development_cluster;
use crate::records::{Record, Redundancy, TableId, may_overlook_record};
use crate::{Replication, TransferMeter, Unavailable};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashfold_model::{
    ChangeId, ClusterView, Hash, HashRange, Location, NodeIndex, Object, REPLICA_COUNT, Set,
    StepRecord, TenantId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const CONCURRENT_READ_COUNT: usize = 32;

/// One replica's version of a record. The record is the merge of all its versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedRecord {
    pub table: TableId,
    pub key: Hash,
    pub value: Bytes,
}

pub struct ExportedObject {
    /// The record without its holders, which a repair therefore does not change.
    pub record: ExportedRecord,
    /// `None` if no tenant may read the object.
    pub location: Option<Location>,
    /// The tenants that may read it.
    pub tenants: Vec<TenantId>,
    pub size_bytes: u64,
}

fn encode_record(record: &impl Record) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode_into(&mut bytes);
    bytes
}

impl ExportedRecord {
    /// For an object record: false only if each tenant's tombstone revokes its grant.
    pub fn may_be_granted<E>(
        &self,
        read_tombstone: impl Fn(TenantId) -> Result<u64, E>,
    ) -> Result<bool, E> {
        let Some(record) = ObjectRecord::decode(&self.value) else { return Ok(true) };
        for grant in &record.grants {
            if grant.get_state(read_tombstone(grant.tenant)?) != GrantState::Revoked {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The encoded merge with `stored`. `None` if either is invalid.
    pub fn merge_into(&self, stored: &[u8]) -> Option<Vec<u8>> {
        fn merge_values<R: Record>(stored: &[u8], received: &[u8]) -> Option<Vec<u8>> {
            let mut record = R::decode(stored)?;
            record.merge_from(&R::decode(received)?);
            Some(encode_record(&record))
        }
        match self.table {
            TableId::Steps => merge_values::<StepRecord>(stored, &self.value),
            TableId::Objects => merge_values::<ObjectRecord>(stored, &self.value),
        }
    }
}

impl Replication {
    /// Whether every acknowledged record has a replica among `nodes`, whose tables are intact.
    /// It holds only while `view` is current.
    pub fn has_all_records_on(view: &ClusterView, nodes: &Set<NodeIndex>) -> bool {
        let stability = view.stability();
        let members = view.members().iter().map(|member| member.index);
        let mut doubtful_nodes = Set::from_iter(members.filter(|n| !nodes.contains(n)));
        // A write needs fewer than three replicas there.
        if is_development_cluster(view) {
            return doubtful_nodes.is_empty();
        }
        doubtful_nodes.extend(stability.iterate_changes().filter_map(|(id, _)| match id {
            ChangeId::DiskLoss(node) => Some(node),
            _ => None,
        }));
        let may_lack_record = |segment @ (position, _): HashRange| {
            let candidates = view.list_candidates(position);
            let is_silent =
                |node| !nodes.contains(&node) || stability.has_lost_disk_in(node, segment);
            let (damaged_nodes, full) = (Set::default(), Redundancy::Full);
            candidates.removed_nodes.len() >= REPLICA_COUNT
                || may_overlook_record(view, position, &candidates, is_silent, &damaged_nodes, full)
        };
        doubtful_nodes.len() < REPLICA_COUNT
            || !doubtful_nodes.iter().map(|node| view.compute_reach(*node)).any(|reach| {
                reach.iter().flat_map(|range| view.iterate_segments(range)).any(may_lack_record)
            })
    }

    /// Judges object records by the tombstones through `closed_epochs`.
    /// `None` selects all tombstones. It reads the control table, and blocks.
    pub fn inspect_object_records(
        &self,
        records: &[ExportedRecord],
        closed_epochs: Option<&BTreeMap<TenantId, u64>>,
    ) -> Result<Vec<ExportedObject>, Unavailable> {
        let router = self.state.create_router();
        let inspect_record = |ExportedRecord { table, key, value }: &ExportedRecord| {
            let mut record = ObjectRecord::decode(value).ok_or(Unavailable)?;
            let mut tenants = Vec::new();
            for grant in &record.grants {
                let tombstone = self.state.read_tombstone(grant.tenant, *key)?;
                let is_later = closed_epochs.is_some_and(|epochs| {
                    // A tenant that a restore has forgotten has the greatest tombstone from the start.
                    (epochs.get(&grant.tenant).copied().unwrap_or(0) + 1..u64::MAX)
                        .contains(&tombstone)
                });
                let state = grant.get_state(if is_later { 0 } else { tombstone });
                tenants.extend((state != GrantState::Revoked).then_some(grant.tenant));
            }
            let location = (!tenants.is_empty())
                .then(|| create_location(&router, &Default::default(), *key, &record));
            let (handle, position) = (record.get_handle(*key), record.get_replica_position());
            let size_bytes = record.get_stored_bytes();
            // It describes copies, which a restore confirms anew.
            record.grants.retain(|grant| *grant != Grant::for_abandonment());
            let portable = ObjectRecord {
                tree_bytes: record.tree_bytes,
                grants: record.grants,
                ..ObjectRecord::new(handle, position, Default::default())
            };
            let value = encode_record(&portable).into();
            let record = ExportedRecord { table: *table, key: *key, value };
            Ok(ExportedObject { record, location, tenants, size_bytes })
        };
        records.iter().map(inspect_record).collect()
    }

    /// Those of `objects` that are readable now. None may be a blob of several chunks.
    pub async fn read_small_objects(&self, objects: Vec<Location>) -> Vec<Object> {
        let read_object = |location| {
            let state = self.state.clone();
            async move { state.fetch_and_read(location, &TransferMeter::default()).await.ok() }
        };
        let reads = stream::iter(objects).map(read_object).buffered(CONCURRENT_READ_COUNT);
        reads.filter_map(std::future::ready).collect().await
    }
}
