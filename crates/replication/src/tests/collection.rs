use super::cluster::*;
use crate::WriteBarrier;
use crate::objects::{ObjectRecord, Offer};
use crate::records::Record;
use crate::{Grant, GrantState, LocateError, ReplicationOptions, Tombstones, Unavailable};
use futures::future::join_all;
use hashfold_model::{ClusterView, Hash, Kind, Map, MemberRole, NodeIndex, Object, TenantId, wire};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Stands in for the control log. All tenants share its epoch.
#[derive(Debug, Default)]
pub struct TombstoneLog(Mutex<(u64, TombstoneEpochs)>);

type TombstoneEpochs = Map<(TenantId, Hash), u64>;

impl Tombstones for TombstoneLog {
    fn get_closed_epoch(&self, _: TenantId) -> u64 {
        self.0.lock().0
    }

    fn read_tombstone(&self, tenant: TenantId, hash: Hash) -> Result<u64, Unavailable> {
        Ok(self.0.lock().1.get(&(tenant, hash)).copied().unwrap_or(0))
    }
}

impl TombstoneLog {
    pub fn start_cluster(node_count: u32) -> (TestCluster, Arc<Self>) {
        let log = Arc::new(Self::default());
        let options =
            ReplicationOptions { tombstones: Some(log.clone()), ..ReplicationOptions::new(1) };
        (TestCluster::start_with_options(node_count, options), log)
    }

    pub fn add_tombstones(&self, tenant: TenantId, hashes: &[Hash]) {
        let (epoch, tombstones) = &mut *self.0.lock();
        *epoch += 1;
        tombstones.extend(hashes.iter().map(|hash| ((tenant, *hash), *epoch)));
    }

    pub async fn remove_objects(&self, cluster: &TestCluster, tenant: TenantId, hashes: &[Hash]) {
        self.add_tombstones(tenant, hashes);
        join_all(
            cluster.nodes.iter().map(|node| node.replication.collect_objects(hashes.to_vec())),
        )
        .await;
    }

    /// Removes `hash` while `node` is stopped. That node then restarts with a control log that
    /// cannot advance, and the others mark it down.
    pub async fn remove_without_node(
        &self,
        cluster: &mut TestCluster,
        hash: Hash,
        node: NodeIndex,
    ) {
        cluster.crash_node(node);
        self.add_tombstones(TENANT, &[hash]);
        let others = cluster.nodes.iter().filter(|node| !node.tasks.is_shut_down());
        join_all(others.map(|node| node.replication.collect_objects(vec![hash]))).await;
        cluster.options.tombstones = Some(Arc::new(Self::default()));
        cluster.restart_with_stale_view(node, false);
        cluster.set_up(node, false);
    }
}

fn get_hash(object: &Object) -> Hash {
    object.handle().hash
}

#[tokio::test(start_paused = true)]
async fn bytes_are_removed_with_their_last_grant_and_can_be_uploaded_again() {
    let (cluster, log) = TombstoneLog::start_cluster(5);
    let (replication, blob) = (cluster.get_replication(1), create_blob(0, 3 << 20));
    let hashes = [get_hash(&blob)];
    for tenant in [TENANT, OTHER_TENANT] {
        replication.store_objects(tenant, 0, vec![blob.clone()]).await.unwrap();
    }
    log.remove_objects(&cluster, TENANT, &hashes).await;
    assert_eq!(
        replication.locate_objects(Some(TENANT), &hashes).await,
        [Err(LocateError::NotFound)]
    );
    assert_eq!(cluster.list_object_holders(&hashes[0]).len(), 3);

    log.remove_objects(&cluster, OTHER_TENANT, &hashes).await;
    assert!(cluster.nodes.iter().all(|node| node.disk.get_used_bytes() < 2 << 20));

    replication.store_objects(OTHER_TENANT, 0, vec![blob.clone()]).await.unwrap();
    assert!(replication.locate_objects(Some(OTHER_TENANT), &hashes).await[0].is_ok());
    assert_eq!(cluster.list_object_holders(&hashes[0]).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_collection_neither_refuses_nor_removes_a_concurrent_upload_of_another_tenant() {
    for (delay_ms, sync_latency_ms) in
        (0..40).flat_map(|step| [(1980 + step, 0), (step * 101, 700)])
    {
        let (cluster, log) = TombstoneLog::start_cluster(5);
        let blob = create_blob(0, 100);
        cluster.get_replication(0).store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
        cluster
            .nodes
            .iter()
            .for_each(|node| node.disk.set_sync_latency(Duration::from_millis(sync_latency_ms)));
        let upload = async {
            sleep(Duration::from_millis(delay_ms)).await;
            let upload =
                cluster.get_replication(1).store_objects(OTHER_TENANT, 0, vec![blob.clone()]);
            // The uploader stalls between its replicas and its record.
            let mut upload = std::pin::pin!(upload);
            if tokio::time::timeout(Duration::from_millis(1), &mut upload).await.is_err() {
                sleep(Duration::from_secs(delay_ms % 2 * 5)).await;
                upload.await.unwrap();
            }
        };
        let hashes = [get_hash(&blob)];
        tokio::join!(log.remove_objects(&cluster, TENANT, &hashes), upload);
        assert!(cluster.list_object_holders(&hashes[0]).len() >= 3, "delay {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_missed_a_deletion_removes_its_copy_and_spreads_none() {
    let (mut cluster, log) = TombstoneLog::start_cluster(5);
    let blob = create_blob(0, 100);
    cluster.get_replication(0).store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
    let holder = cluster.list_expected_holders(0)[2];
    cluster.crash_node(holder);
    log.remove_objects(&cluster, TENANT, &[get_hash(&blob)]).await;
    cluster.restart_node(holder);
    assert_eq!(cluster.list_object_holders(&get_hash(&blob))[..], [holder]);
    cluster
        .wait_until("the copy is removed", |cluster| {
            cluster.list_object_holders(&get_hash(&blob)).is_empty()
        })
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_barrier_makes_no_holder_read_its_new_copy() {
    let count_offers = async |barrier_delay| {
        let mut cluster = TestCluster::start(5);
        cluster.restart_with_delayed_barriers(0, barrier_delay);
        let replication = cluster.get_replication(0);
        replication.store_objects(TENANT, 0, vec![create_blob(0, 100)]).await.unwrap();
        let counts = replication.state.transport.list_method_counts();
        let method = <crate::messages::StoreReplicas as hashfold_transport::Rpc>::METHOD;
        counts.iter().find(|counts| counts.method == method).unwrap().request_count
    };
    assert_eq!(count_offers(Duration::from_secs(3)).await, count_offers(Duration::ZERO).await);
}

#[tokio::test(start_paused = true)]
async fn a_grant_whose_bytes_were_removed_names_no_holders() {
    let (cluster, log) = TombstoneLog::start_cluster(5);
    let (replication, blob) = (cluster.get_replication(0), create_blob(0, 2 << 20));
    replication.store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
    let holders = cluster.list_object_holders(&get_hash(&blob));
    log.remove_objects(&cluster, TENANT, &[get_hash(&blob)]).await;

    // The last step of a streamed upload that confirmed its replicas before the deletion.
    let record = ObjectRecord::new(blob.handle(), 0, holders.clone())
        .with_grant(&Grant::for_upload(OTHER_TENANT, 0));
    let create_offer = |_| Offer::from_nodes(blob.handle(), 0, holders.clone());
    let result = replication
        .state
        .write_object_records(
            vec![(get_hash(&blob), record)],
            Instant::now(),
            WriteBarrier::Immediate,
            create_offer,
        )
        .await;
    assert_eq!(result, Err(Unavailable));
    let hashes = [get_hash(&blob)];
    assert_eq!(
        replication.locate_objects(Some(OTHER_TENANT), &hashes).await,
        [Ok(create_location(&blob, &[]))]
    );

    replication.store_objects(OTHER_TENANT, 0, vec![blob.clone()]).await.unwrap();
    assert_eq!(
        replication.locate_objects(Some(OTHER_TENANT), &hashes).await,
        [Ok(create_location(&blob, &holders))]
    );
}

#[tokio::test(start_paused = true)]
async fn a_grant_without_bytes_counts_as_missing() {
    let (cluster, log) = TombstoneLog::start_cluster(5);
    let (replication, blob) = (cluster.get_replication(0), create_blob(0, 2 << 20));
    replication.store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
    let (hashes, holders) = ([get_hash(&blob)], cluster.list_object_holders(&get_hash(&blob)));
    log.remove_objects(&cluster, TENANT, &[get_hash(&blob)]).await;

    // The uploader crashes after it writes the grant, and before it checks the replicas again.
    let record = ObjectRecord::new(blob.handle(), 0, holders)
        .with_grant(&Grant::for_upload(OTHER_TENANT, 0));
    replication.state.write_records(vec![(hashes[0], record)]).await.unwrap();
    assert!(replication.find_stored_objects(OTHER_TENANT, &hashes, false).await.is_empty());

    replication.store_objects(OTHER_TENANT, 0, vec![blob.clone()]).await.unwrap();
    assert_eq!(replication.find_stored_objects(OTHER_TENANT, &hashes, false).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_missed_new_members_keeps_an_object_that_was_uploaded_again() {
    let mut dropped_counts = Vec::new();
    for is_leader_reachable in [false, true] {
        let (mut cluster, log) = TombstoneLog::start_cluster(5);
        let blobs: Vec<_> = (0..300).map(|seed| create_blob(seed, 100)).collect();
        let hashes: Vec<_> = blobs.iter().map(get_hash).collect();
        let position = ClusterView::find_owned_position(4, 0);
        cluster.get_replication(0).store_objects(TENANT, position, blobs.clone()).await.unwrap();
        log.remove_objects(&cluster, TENANT, &hashes).await;
        cluster.restart_with_stale_view(4, is_leader_reachable);
        for _ in 0..3 {
            cluster.add_node();
        }
        let replication = cluster.get_replication(0);
        replication.store_objects(OTHER_TENANT, position, blobs).await.unwrap();
        let holder = cluster.get_node(4);
        let count_missing = || hashes.iter().filter(|hash| !holder.store.is_durable(hash)).count();
        assert_eq!(count_missing(), 0);

        holder.replication.collect_objects(hashes.clone()).await;
        dropped_counts.push(count_missing());
    }
    assert_eq!(dropped_counts, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_outlasts_a_version_1_deletion_that_one_replica_had_missed() {
    let (cluster, log) = TombstoneLog::start_cluster(5);
    let (replication, blob) = (cluster.get_replication(0), create_blob(0, 100));
    let hash = get_hash(&blob);
    replication.store_objects(OTHER_TENANT, 0, vec![blob.clone()]).await.unwrap();
    let placement =
        ObjectRecord::new(blob.handle(), 0, cluster.list_object_holders(&hash)).placement;
    let write_version_1_grant = async |counter: u32| {
        let bytes = wire::encode_versioned(
            1,
            &(Kind::Blob, 100u64, &placement, vec![(TENANT, counter, false)]),
        );
        replication
            .state
            .write_records(vec![(hash, ObjectRecord::decode(&bytes).unwrap())])
            .await
            .unwrap();
    };
    write_version_1_grant(0).await;
    log.add_tombstones(TENANT, &[]);

    assert_eq!(
        replication.find_uploaded_objects(TENANT, &[hash], GrantState::Uploaded, false).await.len(),
        1
    );
    write_version_1_grant(1).await;
    assert!(replication.locate_objects(Some(TENANT), &[hash]).await[0].is_ok());
}

#[tokio::test(start_paused = true)]
async fn repair_ends_although_revoked_copies_cannot_be_collected() {
    let (cluster, log) = TombstoneLog::start_cluster(7);
    let objects = create_placed_blobs(0..50);
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    log.add_tombstones(TENANT, &list_hashes(&objects));
    for node in 4..7 {
        cluster.crash_node(node);
        cluster.set_up(node, false);
    }
    let is_repaired = |cluster: &TestCluster| {
        (0..4).all(|node| cluster.get_replication(node).get_health().pending_repair_count == 0)
    };
    cluster.wait_until("repair ends", is_repaired).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_although_revoked_copies_cannot_be_collected() {
    let (cluster, log) = TombstoneLog::start_cluster(9);
    let objects = create_placed_blobs(0..50);
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    log.add_tombstones(TENANT, &list_hashes(&objects));
    for node in 6..9 {
        cluster.crash_node(node);
        cluster.set_up(node, false);
    }
    cluster.update_member(1, |member| member.role = MemberRole::Draining);
    let draining = cluster.get_replication(1).wait_until_drained();
    timeout(Duration::from_secs(600), draining).await.expect("the drain ends");
}

/// Stores copies of `blob` without a record, and has the sweep abandon and collect them. Returns the
/// record that their writer failed to write.
async fn abandon_upload(cluster: &TestCluster, blob: &Object) -> ObjectRecord {
    let (replication, hash) = (cluster.get_replication(0), get_hash(blob));
    replication.state.replicate_objects([Offer::from_memory(blob.clone(), 0)].into()).await;
    let record = ObjectRecord::new(blob.handle(), 0, cluster.list_object_holders(&hash));
    replication.abandon_objects(&[blob.handle()]).await.unwrap();
    join_all(cluster.nodes.iter().map(|node| node.replication.collect_objects(vec![hash]))).await;
    assert!(cluster.list_object_holders(&hash).is_empty());
    record.with_grant(&Grant::for_upload(TENANT, 0))
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_object_counts_as_missing_only_after_an_acknowledged_upload() {
    let (mut cluster, _) = TombstoneLog::start_cluster(7);
    let [failed_blob, repeated_blob] = [0, 1].map(|seed| create_blob(seed, 100));
    let record = abandon_upload(&cluster, &failed_blob).await;
    let holders = record.placement.holders.clone();
    let records = vec![(get_hash(&failed_blob), record)];
    cluster.get_replication(0).state.write_records(records).await.unwrap();
    abandon_upload(&cluster, &repeated_blob).await;
    cluster.get_replication(0).store_objects(TENANT, 0, vec![repeated_blob.clone()]).await.unwrap();

    let expected_hashes = [get_hash(&repeated_blob)];
    for holder in &holders {
        cluster.get_replication(*holder).state.store.remove_objects(&expected_hashes).unwrap();
    }
    cluster.wipe_node(holders[0]);
    sleep(Duration::from_secs(120)).await;
    let missing_objects =
        cluster.nodes.iter().flat_map(|node| node.replication.list_missing_objects(usize::MAX));
    let mut missing_hashes = Vec::from_iter(missing_objects.map(|(hash, _)| hash));
    missing_hashes.dedup();
    assert_eq!(missing_hashes, expected_hashes);
}

#[tokio::test(start_paused = true)]
async fn node_with_a_stale_log_restores_no_replica_of_a_deleted_object() {
    let (mut cluster, log) = TombstoneLog::start_cluster(5);
    let blobs = create_placed_blobs(0..1);
    cluster.get_replication(0).store_placed_objects(TENANT, blobs.clone()).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let hash = get_hash(&blobs[0].0);
    let stale_node = cluster.list_object_holders(&hash)[0];
    log.remove_without_node(&mut cluster, hash, stale_node).await;
    for _ in 0..300 {
        assert_eq!(cluster.list_object_holders(&hash)[..], [stale_node]);
        sleep(Duration::from_secs(1)).await;
    }
}
