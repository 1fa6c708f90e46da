//! Objects that have lost their record, but not every replica.

use crate::harness::{Cluster, TENANT, TOKEN};
use hashfold_archive::ArchiveError;
use hashfold_model::{ClusterView, Object, TenantId};

const READ_FRAGMENT: u16 = 302;
const CLUSTER_SIZE: u32 = 9;

/// Stores a blob of `tenant` with at least one replica on a node that does not hold its record.
async fn store_apart_from_record(cluster: &Cluster, tenant: TenantId) -> Object {
    let (blob, client) = (Object::from_blob(vec![7; 5000]), cluster.get_client());
    let view = client.control.subscribe_view().borrow().clone();
    let record_holders = view.select_holders(blob.handle().hash.get_prefix());
    let holder = (0..CLUSTER_SIZE).find(|node| !record_holders.contains(node)).unwrap();
    let position = ClusterView::find_owned_position(holder, 0);
    client.replication.store_objects(tenant, position, vec![blob.clone()]).await.unwrap();
    blob
}

async fn crash_record_holders(cluster: &mut Cluster, object: &Object) {
    let view = cluster.get_client().control.subscribe_view().borrow().clone();
    for node in view.select_holders(object.handle().hash.get_prefix()) {
        cluster.crash_node(node);
    }
    cluster.wait_for_voter_count(CLUSTER_SIZE as usize).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_record_is_restored_without_decoding_a_pack() {
    let mut cluster = Cluster::start(CLUSTER_SIZE, 0).await;
    let objects = [store_apart_from_record(&cluster, TENANT).await];
    let coverage = cluster.protect_tree(&objects).await;
    crash_record_holders(&mut cluster, &objects[0]).await;
    let hashes = cluster.list_lost_hashes(&objects).await;
    assert_eq!(hashes.len(), 1);

    cluster.get_client().archive.restore_lost_objects(&coverage, TOKEN, hashes).await.unwrap();
    assert_eq!(cluster.list_lost_hashes(&objects).await, []);
    let mut counts = cluster.processes.values().flat_map(|p| p.transport.list_method_counts());
    assert!(counts.all(|counts| counts.method != READ_FRAGMENT));
}

#[tokio::test(start_paused = true)]
async fn a_replica_outside_the_coverage_is_not_granted() {
    let mut cluster = Cluster::start(CLUSTER_SIZE, 0).await;
    let objects = cluster.upload_tree(&[100]).await;
    let coverage = cluster.protect_tree(&objects).await;
    let foreign = store_apart_from_record(&cluster, TenantId(1)).await;
    crash_record_holders(&mut cluster, &foreign).await;

    let hash = foreign.handle().hash;
    let result = cluster.get_client().archive.restore_lost_objects(&coverage, TOKEN, vec![hash]);
    assert_eq!(result.await, Err(ArchiveError::Missing(hash)));
    assert_eq!(cluster.list_lost_hashes(&[foreign]).await, [hash]);
}
