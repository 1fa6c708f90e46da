//! Uploads and reads of striped blobs, and the fixtures for all tests of stripes.

mod backups;
mod churn;
mod conversion;
mod lagging;
mod repair;

use super::cluster::*;
use crate::objects::ObjectRecord;
use crate::records::TableId;
use crate::stripes::MAX_CACHED_ROW_COUNT;
use crate::{Caching, ReadPredictor};
use crate::{ExpectedBlob, Grant, PolicySource, ReplicationOptions, StoreError, TransferMeter};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use hashfold_model::{
    CHUNK_BYTES, ClusterView, Hash, Layout, Member, NodeIndex, NodeList, Object, Position,
    StoragePolicy, StripeCode,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const HOME: NodeIndex = 0;
const SMALL_BLOB_BYTES: usize = 100_000;
/// One full row, and a last row whose chunks span several cells.
const LARGE_BLOB_BYTES: usize = (14 << 20) + 12_345;

impl PolicySource for Mutex<StoragePolicy> {
    fn get_policy(&self) -> StoragePolicy {
        *self.lock()
    }
}

fn create_options() -> (ReplicationOptions, Arc<Mutex<StoragePolicy>>) {
    let policy =
        StoragePolicy { uploads: Layout::Stripes, min_striped_bytes: 1000, ..Default::default() };
    let policy = Arc::new(Mutex::new(policy));
    (
        ReplicationOptions { storage_policy: Some(policy.clone()), ..ReplicationOptions::new(1) },
        policy,
    )
}

fn start_cluster(node_count: u32) -> TestCluster {
    TestCluster::start_with_options(node_count, create_options().0)
}

fn get_home_position() -> Position {
    ClusterView::find_owned_position(HOME, 0)
}

impl TestCluster {
    /// `on_chunk` is called with the index of each chunk before the body yields it.
    async fn stream_blob(
        &self,
        blob: &Object,
        on_chunk: impl Fn(usize) + Sync,
    ) -> Result<(), StoreError> {
        let chunks =
            Vec::from_iter(blob.bytes().chunks(CHUNK_BYTES as usize).map(Bytes::copy_from_slice));
        let body = stream::iter(chunks).enumerate().map(|(index, chunk)| {
            on_chunk(index);
            Ok(chunk)
        });
        let expected = ExpectedBlob::from(Some(blob.handle().hash));
        let grant = Grant::for_upload(TENANT, 0);
        self.get_replication(HOME)
            .store_stream(&grant, get_home_position(), expected, body)
            .await
            .map(drop)
    }

    async fn upload_blob(&self, seed: u64, size_bytes: usize) -> Object {
        let blob = create_blob(seed, size_bytes);
        self.stream_blob(&blob, |_| ()).await.unwrap();
        blob
    }

    /// Small striped blobs at scattered positions, with no cached copies.
    async fn upload_scattered_blobs(&self, count: u64) -> Vec<(Object, Position)> {
        let create = |seed| (create_blob(seed, SMALL_BLOB_BYTES), create_key(seed).get_prefix());
        let blobs = Vec::from_iter((0..count).map(create));
        self.get_replication(HOME).store_placed_objects(TENANT, blobs.clone()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        blobs.iter().for_each(|(blob, _)| self.evict_blob(blob));
        blobs
    }

    fn evict_blob(&self, blob: &Object) {
        let hash = blob.handle().hash;
        for node in
            self.nodes.iter().filter(|n| !n.tasks.is_shut_down() && !n.store.is_durable(&hash))
        {
            node.store.remove_copies(&[hash]).unwrap();
        }
    }

    /// The index and the node of each shard on a running node, by index.
    fn list_shards(&self, hash: &Hash) -> Vec<(u8, NodeIndex)> {
        let nodes = (0..).zip(&self.nodes).filter(|(_, node)| !node.tasks.is_shut_down());
        let mut shards = Vec::from_iter(nodes.flat_map(|(index, node)| {
            node.store.find_shards(hash).into_iter().map(move |shard| (shard.index, index))
        }));
        shards.sort_unstable();
        shards
    }

    fn list_shard_holders(&self, blob: &Object) -> NodeList {
        self.list_shards(&blob.handle().hash).into_iter().map(|(_, node)| node).collect()
    }

    /// Whether the blob has exactly 16 shards, on the nodes that the view prescribes and that all five
    /// copies of its record name, and no replica.
    fn is_stripe_placed(&self, (blob, position): &(Object, Position)) -> bool {
        let (view, hash, holders) =
            (self.get_view(), blob.handle().hash, self.list_shard_holders(blob));
        let expected_holders =
            view.select_shard_holders(*position, StripeCode::DEFAULT, Member::can_hold_replicas);
        let record_holders = view.select_nodes(hash.get_prefix(), 5, Member::can_hold_replicas);
        let names_holders = |node: &NodeIndex| {
            let record = self.read_local_record::<ObjectRecord>(*node, &hash);
            record.and_then(|r| r.locate_stripe(hash)).is_some_and(|found| found.holders == holders)
        };
        self.list_shards(&hash).iter().map(|(index, _)| *index).eq(0..16)
            && expected_holders.is_some_and(|nodes| nodes.iter().all(|node| holders.contains(node)))
            && self.list_object_holders(&hash).is_empty()
            && self.list_record_holders(TableId::Objects, &hash).len() == 5
            && record_holders.iter().all(names_holders)
    }

    fn is_replicated(&self, (blob, position): &(Object, Position)) -> bool {
        self.list_object_holders(&blob.handle().hash) == self.list_expected_holders(*position)
            && self.list_shard_holders(blob).is_empty()
    }

    fn count_unhealthy_nodes(&self) -> usize {
        let nodes = self.nodes.iter().filter(|node| !node.tasks.is_shut_down());
        let counts = nodes.map(|node| node.replication.get_health()).map(|health| {
            health.under_replicated_object_count
                + health.misplaced_object_count
                + health.misplaced_record_segment_count
                + health.unconverted_object_count
                + health.missing_object_count
                + health.pending_repair_count
        });
        counts.filter(|count| *count > 0).count()
    }

    async fn wait_until_striped(&self, blobs: &[(Object, Position)]) {
        self.wait_until("all stripes are placed", |c| blobs.iter().all(|b| c.is_stripe_placed(b)))
            .await;
        self.wait_until("all nodes are healthy", |cluster| cluster.count_unhealthy_nodes() == 0)
            .await;
    }

    fn fail_nodes(&self, nodes: &[NodeIndex]) {
        nodes.iter().for_each(|node| self.crash_node(*node));
        self.update_members(|members| {
            members.iter_mut().for_each(|m| m.is_up &= !nodes.contains(&m.index))
        });
    }

    fn find_running_node(&self) -> NodeIndex {
        self.nodes.iter().rposition(|node| !node.tasks.is_shut_down()).unwrap() as NodeIndex
    }

    async fn assert_fetchable_without_caches(&self, blobs: &[(Object, Position)]) {
        for (blob, _) in blobs {
            self.evict_blob(blob);
            self.assert_fetchable(self.find_running_node(), blob).await;
            self.evict_blob(blob);
        }
    }

    /// Returns the bytes that the read has moved.
    async fn assert_range(&self, node: NodeIndex, blob: &Object, offset: u64, length: u64) -> u64 {
        let (meter, location) = (TransferMeter::default(), create_location(blob, &[HOME]));
        let bytes = self.get_replication(node).read_range(&location, offset, length, &meter).await;
        assert!(
            bytes.unwrap() == blob.bytes()[offset as usize..][..length as usize],
            "offset = {offset}"
        );
        meter.get_byte_count()
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_has_sixteen_shards_five_records_and_one_cached_copy() {
    let cluster = start_cluster(18);
    let blob = cluster.upload_blob(1, LARGE_BLOB_BYTES).await;
    let hash = blob.handle().hash;
    assert!(cluster.is_stripe_placed(&(blob.clone(), get_home_position())));
    let durable_bytes: u64 = cluster.nodes.iter().map(|n| n.store.get_usage().durable_bytes).sum();
    assert_eq!(100 * durable_bytes / blob.handle().size, 133);
    let cache_nodes =
        (0..18).filter(|node| cluster.get_node(*node).store.find_handle(&hash).is_some());
    assert!(cache_nodes.eq([HOME]));
    let replication = cluster.get_replication(5);
    assert_eq!(
        replication.locate_objects(Some(TENANT), &[hash]).await,
        [Ok(create_location(&blob, &[HOME]))]
    );
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(blob.handle().size));

    cluster.evict_blob(&blob);
    assert_eq!(replication.find_missing_objects(vec![hash]).await, []);
    let holders = cluster.list_shard_holders(&blob);
    let reader = (0..18).find(|node| !holders.contains(node)).unwrap();
    for chunk_index in [3, 13] {
        assert_eq!(
            cluster.assert_range(reader, &blob, chunk_index * CHUNK_BYTES + 5, 10).await,
            CHUNK_BYTES
        );
    }
    [0, 4, 5, 11].into_iter().for_each(|index| cluster.crash_node(holders[index]));
    for offset in [4 * CHUNK_BYTES - 5, 12 * CHUNK_BYTES - 5, blob.handle().size - 10] {
        cluster.assert_range(reader, &blob, offset, 10).await;
    }
    cluster.assert_fetchable(reader, &blob).await;
}

#[tokio::test(start_paused = true)]
async fn a_stripe_and_its_grants_survive_the_loss_of_four_holders_of_its_record() {
    for survivor in 0..5 {
        let cluster = start_cluster(16);
        let blobs = cluster.upload_scattered_blobs(1).await;
        let (blob, replication) = (&blobs[0].0, cluster.get_replication(HOME));
        let (hash, grant) = (blob.handle().hash, Grant::for_root(OTHER_TENANT, 0));
        // This writer of replicas learns of the stripe only from the record's holders.
        replication.store_granted_objects(&grant, blobs.clone()).await.unwrap();
        let mut nodes = cluster.list_record_holders(TableId::Objects, &hash);
        nodes.remove(survivor);
        nodes.iter().for_each(|node| cluster.crash_node(*node));
        let replication = cluster.get_replication(cluster.find_running_node());
        for tenant in [TENANT, OTHER_TENANT] {
            assert!(replication.locate_objects(Some(tenant), &[hash]).await[0].is_ok());
        }
        for node in cluster.list_object_holders(&hash) {
            cluster.get_node(node).store.remove_copies(&[hash]).unwrap();
        }
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stripes_survive_a_failure_domain_and_need_four_of_them() {
    for (domain_count, is_striped) in [(3, false), (4, true)] {
        let cluster = start_cluster(20);
        cluster.update_members(|members| {
            members
                .iter_mut()
                .for_each(|m| m.failure_domain = format!("rack-{}", m.index % domain_count))
        });
        let blobs = cluster.upload_scattered_blobs(8).await;
        assert!(blobs.iter().all(|blob| cluster.is_stripe_placed(blob) == is_striped));
        assert!(blobs.iter().all(|blob| cluster.is_replicated(blob) != is_striped));
        cluster.fail_nodes(&Vec::from_iter((0..20).filter(|node| node % domain_count == 1)));
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_fails_during_an_upload_is_replaced_or_the_blob_gets_replicas() {
    for (node_count, failure_count) in [(18, 2), (16, 1), (18, 5)] {
        let (cluster, blob) = (start_cluster(node_count), create_blob(1, 2 * CHUNK_BYTES as usize));
        let (view, hash) = (cluster.get_view(), blob.handle().hash);
        let holders = view.select_shard_holders(get_home_position(), StripeCode::DEFAULT, |_| true);
        let record_holders = view.select_nodes(hash.get_prefix(), 5, |_| true);
        let mut targets = holders.unwrap();
        targets.retain(|node| *node != HOME && !record_holders.contains(node));
        let crash_nodes = |chunk_index| {
            targets[..failure_count * chunk_index].iter().for_each(|node| cluster.crash_node(*node))
        };
        cluster.stream_blob(&blob, crash_nodes).await.unwrap();
        let is_striped = node_count as usize - failure_count >= 16;
        assert_eq!(
            view.is_full_stripe(StripeCode::DEFAULT, &cluster.list_shard_holders(&blob)),
            is_striped
        );
        assert_eq!(cluster.list_object_holders(&hash).len(), if is_striped { 0 } else { 3 });
        if !is_striped {
            cluster.fail_nodes(&targets[..failure_count]);
            cluster.wait_until("the shards are dropped", |c| c.list_shards(&hash).is_empty()).await;
        }
        cluster.assert_fetchable_without_caches(&[(blob, 0)]).await;
    }
}

/// A blob for a cluster of 40 nodes, the holders of its shards, and five of the nine candidates of its
/// record that hold no shard.
fn find_blob_with_separate_record() -> (Object, NodeList, NodeList) {
    let view = ClusterView::new(1, (0..40).map(Member::new_voter).collect());
    let holders =
        view.select_shard_holders(get_home_position(), StripeCode::DEFAULT, |_| true).unwrap();
    let mut candidates = (0..).map(|seed| {
        let blob = create_blob(seed, SMALL_BLOB_BYTES);
        let mut nodes = view.list_confirmed_candidates(blob.handle().hash.get_prefix());
        nodes.retain(|node| !holders.contains(node));
        (blob, nodes)
    });
    let (blob, nodes) = candidates.find(|(_, nodes)| nodes.len() == 5).unwrap();
    (blob, holders, nodes)
}

#[tokio::test(start_paused = true)]
async fn a_blob_keeps_replicas_while_its_record_cannot_get_five_copies() {
    let (cluster, (blob, holders, nodes)) = (start_cluster(40), find_blob_with_separate_record());
    nodes.iter().for_each(|node| cluster.get_node(*node).disk.fail_next_syncs(u32::MAX));
    cluster.stream_blob(&blob, |_| ()).await.unwrap();
    sleep(2 * GRACE_PERIOD).await;
    assert_eq!(cluster.list_shard_holders(&blob), holders);
    assert_eq!(cluster.list_object_holders(&blob.handle().hash).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_striped_result_gets_replicas_while_its_record_cannot_get_five_copies() {
    let (cluster, (blob, holders, nodes)) = (start_cluster(40), find_blob_with_separate_record());
    let hash = blob.handle().hash;
    cluster.stream_blob(&blob, |_| ()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.evict_blob(&blob);
    assert!(cluster.list_object_holders(&hash).is_empty());
    nodes.iter().for_each(|node| cluster.get_node(*node).disk.fail_next_syncs(u32::MAX));
    let (grant, location) = (Grant::for_root(TENANT, 0), create_location(&blob, &[]));
    let results = cluster.get_replication(HOME).persist_objects(grant, vec![location]).await;
    assert_eq!(results, [Ok(())]);
    sleep(2 * GRACE_PERIOD).await;
    assert_eq!(cluster.list_shard_holders(&blob), holders);
    assert_eq!(cluster.list_object_holders(&hash).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_hash_leaves_no_shard() {
    let (cluster, blob) = (start_cluster(16), create_blob(1, SMALL_BLOB_BYTES));
    let (grant, body) = (Grant::for_upload(TENANT, 0), stream::iter([Ok(blob.bytes().clone())]));
    let result =
        cluster.get_replication(HOME).store_stream(&grant, 0, Some(create_key(1)), body).await;
    assert!(matches!(result, Err(StoreError::HashMismatch { .. })));
    let has_no_file = |node: &TestNode| {
        hashfold_store::Disk::list_files(&node.disk, "objects.shard.").unwrap().is_empty()
    };
    cluster.wait_until("the files are removed", |c| c.nodes.iter().all(has_no_file)).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_at_different_positions_leave_one_stripe() {
    let (cluster, blob) = (start_cluster(24), create_blob(1, SMALL_BLOB_BYTES));
    let positions = Vec::from_iter((0..6).map(|seed| create_key(seed).get_prefix()));
    let uploads = (0..).zip(&positions).map(|(node, position)| {
        cluster.get_replication(node).store_objects(TENANT, *position, vec![blob.clone()])
    });
    assert!(join_all(uploads).await.iter().all(Result::is_ok));
    let is_placed =
        |c: &TestCluster| positions.iter().any(|p| c.is_stripe_placed(&(blob.clone(), *p)));
    cluster.wait_until("one stripe is left", is_placed).await;
    cluster.assert_fetchable_without_caches(&[(blob, 0)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_does_not_wait_for_a_silent_holder() {
    let cluster = start_cluster(16);
    let blob = cluster.upload_blob(1, 2 * CHUNK_BYTES as usize).await;
    cluster.evict_blob(&blob);
    let record_holders = cluster.list_record_holders(TableId::Objects, &blob.handle().hash);
    let holders = cluster.list_shard_holders(&blob);
    cluster
        .network
        .isolate_node(*holders[1..].iter().find(|n| !record_holders.contains(n)).unwrap());
    let started_at = Instant::now();
    cluster.assert_fetchable(HOME, &blob).await;
    assert!(
        started_at.elapsed() < Duration::from_millis(500),
        "{:?} of simulated time",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn a_read_from_a_slow_home_turns_to_the_shards() {
    let cluster = start_cluster(16);
    let blob = cluster.upload_blob(1, LARGE_BLOB_BYTES).await;
    cluster.network.limit_link(HOME, 1 << 20);
    let (reader, started_at) = (cluster.get_replication(5), Instant::now());
    let location = create_location(&blob, &[HOME]);
    let results = reader.fetch_closures(vec![location], &TransferMeter::default()).await;
    assert!(results[0].is_ok());
    let elapsed = started_at.elapsed();
    assert!(elapsed < Duration::from_secs(3), "{elapsed:?} of simulated time");
}

#[tokio::test(start_paused = true)]
async fn a_read_from_a_slow_forwarder_turns_to_the_shards() {
    let cluster = start_cluster(20);
    let blob = cluster.upload_blob(1, LARGE_BLOB_BYTES).await;
    cluster.evict_blob(&blob);
    let holders = cluster.list_shard_holders(&blob);
    let others = Vec::from_iter((0..20).filter(|node| !holders.contains(node)));
    cluster.network.limit_link(others[0], 1 << 20);
    let read_later = async {
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        cluster.assert_fetchable(others[1], &blob).await;
        started_at.elapsed()
    };
    let ((), elapsed) = futures::join!(cluster.assert_fetchable(others[0], &blob), read_later);
    assert!(elapsed < Duration::from_secs(3), "{elapsed:?} of simulated time");
}

#[tokio::test(start_paused = true)]
async fn the_decoded_rows_of_all_downloads_share_one_limit() {
    let (cluster, mut blobs) = (start_cluster(17), Vec::new());
    for seed in 0..MAX_CACHED_ROW_COUNT as u64 + 3 {
        let blob = cluster.upload_blob(seed, 12 << 20).await;
        cluster.evict_blob(&blob);
        blobs.push(blob);
    }
    let holders = cluster.list_shard_holders(&blobs[0]);
    assert!(blobs.iter().all(|blob| cluster.list_shard_holders(blob) == holders));
    cluster.crash_node(holders[1]);
    let replication = cluster.get_replication((0..17).find(|n| !holders.contains(n)).unwrap());
    let (mut readers, mut cached_row_count) = (Vec::new(), 0);
    for blob in &blobs {
        let (location, meter) = (create_location(blob, &[]), TransferMeter::default());
        let predictor = ReadPredictor::without_speculation(blob.handle().size);
        let mut reader = replication.open_blob(&location, Caching::Never, predictor, &meter);
        let mut byte_counts = Vec::new();
        for index in [1, 5] {
            let chunk = reader.read(index * CHUNK_BYTES, 1).await.unwrap();
            assert!(chunk == blob.get_chunk(index), "index = {index}");
            byte_counts.push(meter.get_byte_count());
        }
        cached_row_count += usize::from(byte_counts[0] == byte_counts[1]);
        readers.push(reader);
    }
    assert_eq!(cached_row_count, MAX_CACHED_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn many_readers_of_an_uncached_blob_read_its_shards_once() {
    let cluster = start_cluster(16);
    let blob = cluster.upload_blob(1, LARGE_BLOB_BYTES).await;
    cluster.evict_blob(&blob);
    let holders = cluster.list_shard_holders(&blob);
    join_all(holders[10..].iter().map(|node| cluster.assert_fetchable(*node, &blob))).await;
    for node in &holders[..10] {
        let sent_bytes = cluster.get_replication(*node).get_health().sent_bytes;
        assert_eq!(sent_bytes, StripeCode::DEFAULT.compute_shard_bytes(blob.handle().size));
    }
}
