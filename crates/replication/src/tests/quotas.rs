use super::cluster::*;
use super::collection::TombstoneLog;
use crate::QuotaError;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

/// Uploads blob `seed`, of 100 bytes, under a quota of 1000 bytes.
async fn upload_blob(cluster: &TestCluster, seed: u64, delay_s: u64) -> Result<(), QuotaError> {
    let replication = cluster.get_replication(seed as u32 % 5);
    let upload = async {
        sleep(Duration::from_secs(delay_s)).await;
        replication.store_objects(TENANT, seed, vec![create_blob(seed, 100)]).await.unwrap();
    };
    replication.run_within_quota(TENANT, 1000, 100, upload).await
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_count_each_blob_once() {
    let cluster = TestCluster::start(6);
    for index in [0, 1] {
        cluster
            .get_replication(index)
            .store_placed_objects(TENANT, create_placed_blobs(0..100))
            .await
            .unwrap();
    }
    cluster.crash_node(5);
    assert_eq!(cluster.get_replication(2).measure_stored_bytes(TENANT).await, Ok(10_000));
    assert_eq!(cluster.get_replication(2).measure_stored_bytes(OTHER_TENANT).await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn sequential_uploads_through_all_nodes_fill_the_quota_exactly() {
    let (cluster, log) = TombstoneLog::start_cluster(5);
    let refusal =
        Err(QuotaError::Exceeded { limit_bytes: 1000, stored_bytes: 1000, size_bytes: 100 });
    for seed in 0..30 {
        assert_eq!(upload_blob(&cluster, seed, 0).await, if seed < 10 { Ok(()) } else { refusal });
    }
    log.add_tombstones(TENANT, &[create_blob(0, 100).handle().hash]);
    assert_eq!(
        [upload_blob(&cluster, 31, 0).await, upload_blob(&cluster, 32, 0).await],
        [Ok(()), refusal]
    );
}

#[tokio::test(start_paused = true)]
async fn slow_uploads_count_until_they_end() {
    let cluster = TestCluster::start(5);
    let slow_uploads = join_all((0..30).map(|seed| upload_blob(&cluster, seed, 60)));
    let late_upload = async {
        sleep(Duration::from_secs(40)).await;
        upload_blob(&cluster, 99, 0).await
    };
    let (results, late_result) = tokio::join!(slow_uploads, late_upload);
    assert_eq!((results.iter().flatten().count(), late_result.is_ok()), (10, false));
    assert_eq!(cluster.get_replication(0).measure_stored_bytes(TENANT).await, Ok(1000));
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_upload_returns_its_reservation() {
    let cluster = TestCluster::start(5);
    let uploads = join_all((0..10).map(|seed| upload_blob(&cluster, seed, 60)));
    tokio::time::timeout(Duration::from_secs(1), uploads).await.unwrap_err();
    assert_eq!(upload_blob(&cluster, 99, 0).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_stay_exact_while_new_disks_are_filled() {
    let mut cluster = TestCluster::start(5);
    cluster
        .get_replication(0)
        .store_placed_objects(TENANT, create_placed_blobs(0..100))
        .await
        .unwrap();
    cluster.wipe_node(4);
    assert_eq!(cluster.get_replication(0).measure_stored_bytes(TENANT).await, Ok(10_000));
    (0..10).for_each(|_| _ = cluster.add_node());
    assert_eq!(cluster.get_replication(0).measure_stored_bytes(TENANT).await, Ok(10_000));
    cluster
        .get_replication(0)
        .store_placed_objects(TENANT, create_placed_blobs(50..200))
        .await
        .unwrap();
    assert_eq!(cluster.get_replication(0).measure_stored_bytes(TENANT).await, Ok(20_000));
}
