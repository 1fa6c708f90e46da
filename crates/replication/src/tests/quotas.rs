use super::cluster::*;
use super::collection::TombstoneLog;
use crate::messages::ReserveStorage;
use crate::{Grant, QuotaError, ReadBarrier, UploadContents};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use hashfold_model::ClusterView;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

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
async fn a_refusal_is_final_only_if_it_holds_without_the_reservations() {
    let cluster = TestCluster::start(5);
    upload_blob(&cluster, 0, 0).await.unwrap();
    let describe_blob = |size_bytes| (create_blob(1, size_bytes).handle().hash, size_bytes as u64);
    let stored_blob = (create_blob(0, 100).handle().hash, 100);
    let [first_node, second_node] = [1, 2].map(|node| cluster.get_replication(node));
    let stalled_attempt =
        first_node.run_within_quota(TENANT, 1000, 600, sleep(Duration::from_secs(60)));
    let retries = async {
        sleep(Duration::from_secs(1)).await;
        let (limit_bytes, stored_bytes, reserved_bytes) = (1000, 100, 600);
        let reserved =
            QuotaError::Reserved { limit_bytes, stored_bytes, reserved_bytes, size_bytes: 900 };
        let exceeded = QuotaError::Exceeded { limit_bytes, stored_bytes, size_bytes: 901 };
        for (contents, expected) in [
            (900.into(), reserved),
            (901.into(), exceeded),
            (UploadContents::from_iter([describe_blob(900), stored_blob]), reserved),
            (UploadContents::from_iter([describe_blob(901), stored_blob]), exceeded),
        ] {
            let result = second_node.run_within_quota(TENANT, 1000, contents, async {}).await;
            assert_eq!(result, Err(expected));
        }
    };
    assert_eq!(tokio::join!(stalled_attempt, retries).0, Ok(()));
    assert_eq!(second_node.run_within_quota(TENANT, 1000, 900, async {}).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_upload_returns_its_reservation() {
    let cluster = TestCluster::start(5);
    let uploads = join_all((0..10).map(|seed| upload_blob(&cluster, seed, 60)));
    timeout(Duration::from_secs(1), uploads).await.unwrap_err();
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

#[tokio::test(start_paused = true)]
async fn object_counts_once_if_it_is_stored_or_in_several_uploads() {
    let cluster = TestCluster::start(5);
    let upload_named_blob = async |seed: u64, size_bytes: usize| {
        let (replication, blob) = (cluster.get_replication(0), create_blob(seed, size_bytes));
        let contents = UploadContents::from_iter([(blob.handle().hash, size_bytes as u64)]);
        let upload = async {
            sleep(Duration::from_secs(20)).await;
            replication.store_objects(TENANT, seed, vec![blob]).await.unwrap();
        };
        replication.run_within_quota(TENANT, 1000, contents, upload).await.is_ok()
    };
    assert_eq!(join_all([0, 0, 0].map(|seed| upload_named_blob(seed, 600))).await, [true; 3]);
    let uploads = [(0, 600), (1, 400), (1, 400), (0, 600)];
    assert_eq!(
        join_all(uploads.map(|(seed, size)| upload_named_blob(seed, size))).await,
        [true; 4]
    );
    assert!(!upload_named_blob(2, 100).await);
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_include_the_records_on_substitutes() {
    let mut cluster = TestCluster::start(5);
    // The view does not change, as after a cut link or a quick restart.
    cluster.crash_node(4);
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..100)).await.unwrap();
    cluster.restart_node(4);
    replication
        .state
        .transport
        .call(4, crate::messages::CheckSpace { size_bytes: 0 }, Duration::from_secs(5))
        .await
        .ok();
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(10_000));
}

#[tokio::test(start_paused = true)]
async fn new_quota_coordinator_counts_the_uploads_in_progress() {
    let cluster = TestCluster::start(6);
    let position = ClusterView::find_owned_position(TENANT.0, 0);
    let coordinator = cluster.get_view().select_holders(position)[0];
    let replication = cluster.get_replication((coordinator + 1) % 6);
    let slow_upload =
        replication.run_within_quota(TENANT, 1000, 1000, sleep(Duration::from_secs(60)));
    let late_upload = async {
        sleep(Duration::from_millis(500)).await;
        cluster.crash_node(coordinator);
        cluster.set_up(coordinator, false);
        sleep(Duration::from_millis(500)).await;
        replication.run_within_quota(TENANT, 1000, 100, async {}).await
    };
    let results = tokio::join!(slow_upload, late_upload);
    assert!(matches!(results, (Ok(()), Err(QuotaError::Reserved { .. }))), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn open_uploads_of_one_tenant_leave_room_for_another() {
    let (cluster, blob) = (TestCluster::start(1), create_blob(0, 1 << 20));
    let store_blob = async |tenant, delay_s| {
        let ending = stream::once(sleep(Duration::from_secs(delay_s))).filter_map(async |()| None);
        let body = stream::iter([Ok(blob.bytes().clone())]).chain(ending);
        let grant = Grant::for_upload(tenant, 0);
        cluster.get_replication(0).store_stream(&grant, 0, None, body).await.is_ok()
    };
    let open_uploads = join_all((0..1024).map(|_| store_blob(TENANT, 60)));
    let late_uploads = async {
        sleep(Duration::from_secs(30)).await;
        [store_blob(TENANT, 0).await, store_blob(OTHER_TENANT, 0).await]
    };
    tokio::select! {
        biased;
        _ = open_uploads => panic!("the open uploads ended early"),
        results = late_uploads => assert_eq!(results, [false, true]),
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_spans_the_restart_of_its_quota_coordinator_counts_once_it_has_ended() {
    let mut cluster = TestCluster::start(5);
    for seed in 0..8 {
        upload_blob(&cluster, seed, 0).await.unwrap();
    }
    let holders = cluster.get_view().select_holders(ClusterView::find_owned_position(TENANT.0, 0));
    let replication = cluster.get_replication(holders[1]).clone();
    let slow_upload = tokio::spawn(async move {
        let upload = async {
            sleep(Duration::from_secs(2)).await;
            replication.store_objects(TENANT, 8, vec![create_blob(8, 100)]).await.unwrap();
        };
        replication.run_within_quota(TENANT, 1000, 100, upload).await
    });
    sleep(Duration::from_millis(100)).await;
    cluster.restart_node(holders[0]);
    sleep(Duration::from_secs(1)).await;
    upload_blob(&cluster, 9, 0).await.unwrap();
    slow_upload.await.unwrap().unwrap();
    let refusal = QuotaError::Exceeded { limit_bytes: 1000, stored_bytes: 1000, size_bytes: 100 };
    assert_eq!(upload_blob(&cluster, 10, 0).await, Err(refusal));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_are_not_summed_by_a_node_that_has_just_become_a_holder() {
    let cluster = TestCluster::start(5);
    let replication = cluster.get_replication(0);
    replication.store_placed_objects(TENANT, create_placed_blobs(0..100)).await.unwrap();
    for (node, is_up) in [(2, false), (2, true), (3, false), (3, true), (4, false)] {
        cluster.set_up(node, is_up);
    }
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(10_000));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_are_not_summed_from_a_disk_that_may_be_an_old_copy() {
    let mut cluster = TestCluster::start(5);
    let snapshot = cluster.get_node(4).disk.take_snapshot();
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..100)).await.unwrap();
    cluster.crash_node(4);
    cluster.get_node(4).disk.roll_back(&snapshot);
    cluster.restart_with_stale_view(4, false);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(10_000));
}

/// Two overlapping uploads each need the whole quota. `inject_fault` runs between their starts,
/// with the quota coordinator and the node of the first.
async fn count_admitted_uploads(inject_fault: impl AsyncFn(&mut TestCluster, u32, u32)) -> usize {
    let mut cluster = TestCluster::start(5);
    let holders = cluster.get_view().select_holders(ClusterView::find_owned_position(TENANT.0, 0));
    let upload_through = |cluster: &TestCluster, node: u32| {
        let replication = cluster.get_replication(node).clone();
        async move {
            let upload = async {
                sleep(Duration::from_secs(15)).await;
                let blobs = vec![create_blob(node.into(), 1000)];
                replication.store_objects(TENANT, 0, blobs).await.unwrap();
            };
            replication.run_within_quota(TENANT, 1000, 1000, upload).await
        }
    };
    let first_upload = tokio::spawn(upload_through(&cluster, holders[1]));
    sleep(Duration::from_millis(100)).await;
    inject_fault(&mut cluster, holders[0], holders[1]).await;
    let second_result = upload_through(&cluster, holders[2]).await;
    [first_upload.await.unwrap(), second_result].iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_stay_within_the_quota_if_their_quota_coordinator_restarts() {
    let upload_count = count_admitted_uploads(async |cluster, coordinator, _| {
        cluster.restart_node(coordinator);
        sleep(Duration::from_millis(700)).await;
    });
    assert_eq!(upload_count.await, 1);
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_stay_within_the_quota_if_one_loses_contact_with_the_quota_coordinator()
{
    let upload_count = count_admitted_uploads(async |cluster, _, uploader| {
        cluster.network.isolate_node(uploader);
        sleep(Duration::from_secs(11)).await;
        let network = cluster.network.clone();
        tokio::spawn(async move {
            sleep(Duration::from_secs(3)).await;
            network.reconnect_node(uploader);
        });
    });
    assert_eq!(upload_count.await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_upload_resumes_once_it_reaches_its_quota_coordinator_again() {
    let cluster = TestCluster::start(5);
    let holders = cluster.get_view().select_holders(ClusterView::find_owned_position(TENANT.0, 0));
    let partition = async {
        sleep(Duration::from_secs(1)).await;
        cluster.network.isolate_node(holders[0]);
        sleep(Duration::from_secs(12)).await;
        cluster.network.reconnect_node(holders[0]);
    };
    assert_eq!(tokio::join!(upload_blob(&cluster, holders[1].into(), 8), partition).0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_admission_does_not_count_the_upload_twice() {
    let cluster = TestCluster::start(5);
    let holders = cluster.get_view().select_holders(ClusterView::find_owned_position(TENANT.0, 0));
    let partition = async {
        sleep(Duration::from_millis(1500)).await;
        cluster.network.isolate_node(holders[1]);
        sleep(Duration::from_secs(5)).await;
        cluster.network.reconnect_node(holders[1]);
    };
    let replication = cluster.get_replication(holders[1]);
    let upload = replication.run_within_quota(TENANT, 1000, 600, sleep(Duration::from_secs(20)));
    assert_eq!(tokio::join!(upload, partition).0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_include_the_records_that_a_holder_missed_while_their_substitute_is_down() {
    let mut cluster = TestCluster::start(5);
    cluster.crash_node(4);
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..100)).await.unwrap();
    cluster.crash_node(3);
    cluster.restart_node(4);
    let request = crate::messages::CheckSpace { size_bytes: 0 };
    replication.state.transport.call(4, request, Duration::from_secs(5)).await.ok();
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(10_000));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_include_the_records_that_an_unnoticed_rollback_removed_from_a_holder() {
    let mut cluster = TestCluster::start(5);
    let snapshot = cluster.get_node(4).disk.take_snapshot();
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..100)).await.unwrap();
    cluster.crash_node(4);
    cluster.get_node(4).disk.roll_back(&snapshot);
    cluster.restart_node(4);
    assert_eq!(cluster.get_replication(4).measure_stored_bytes(TENANT).await, Ok(10_000));
}

/// An upload through the quota coordinator needs the whole quota, and is not polled while
/// `fill_quota` runs.
async fn resume_paused_upload(
    fill_quota: impl AsyncFn(&TestCluster, u32),
) -> Result<(), QuotaError> {
    let cluster = TestCluster::start(5);
    let coordinator = select_quota_coordinator(&cluster);
    let body = sleep(Duration::from_secs(60));
    let mut upload =
        pin!(cluster.get_replication(coordinator).run_within_quota(TENANT, 1000, 1000, body));
    timeout(Duration::from_millis(500), &mut upload).await.unwrap_err();
    fill_quota(&cluster, coordinator).await;
    upload.await
}

fn select_quota_coordinator(cluster: &TestCluster) -> u32 {
    cluster.get_view().select_holders(ClusterView::find_owned_position(TENANT.0, 0))[0]
}

/// Has the successor of `coordinator` admit an upload, while `coordinator` is marked down.
async fn upload_through_successor(cluster: &TestCluster, coordinator: u32) {
    cluster.set_up(coordinator, false);
    upload_blob(cluster, select_quota_coordinator(cluster).into(), 0).await.unwrap();
    cluster.set_up(coordinator, true);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_after_the_end_of_a_reservation_does_not_admit_its_upload() {
    let result = resume_paused_upload(async |cluster, _| {
        sleep(Duration::from_secs(11)).await;
        upload_blob(cluster, 0, 0).await.unwrap();
    });
    assert_eq!(result.await, Err(QuotaError::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_reservation_from_before_another_quota_coordinator_does_not_admit_its_upload() {
    let result = resume_paused_upload(upload_through_successor).await;
    assert_eq!(result, Err(QuotaError::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_paused_upload_that_still_fits_resumes_after_a_change_of_the_view() {
    let result = resume_paused_upload(async |cluster, coordinator| {
        cluster.set_up((coordinator + 1) % 5, false);
        sleep(Duration::from_secs(6)).await;
    });
    assert_eq!(result.await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn an_admission_is_repeated_if_another_quota_coordinator_served_during_its_read_barrier() {
    let barrier_lock = Arc::new(tokio::sync::Mutex::new(()));
    let (mut cluster, shared_lock) = (TestCluster::start(5), barrier_lock.clone());
    let coordinator = select_quota_coordinator(&cluster);
    cluster.options.read_barrier = Some(ReadBarrier::new(move |_| {
        let lock = shared_lock.clone();
        Box::pin(async move {
            drop(lock.lock().await);
            true
        })
    }));
    cluster.restart_node(coordinator);
    let replication = cluster.get_replication(coordinator);
    // Leaves a measurement, so that the next admission needs only its final barrier.
    replication.run_within_quota(TENANT, 1000, 0, async {}).await.unwrap();
    let barrier_guard = barrier_lock.lock().await;
    let partition = async {
        sleep(Duration::from_millis(100)).await;
        upload_through_successor(&cluster, coordinator).await;
        drop(barrier_guard);
    };
    let (result, ()) =
        tokio::join!(replication.run_within_quota(TENANT, 1000, 1000, async {}), partition);
    assert!(matches!(result, Err(QuotaError::Exceeded { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn paused_uploads_of_one_object_do_not_admit_each_other() {
    for is_quota_used in [true, false] {
        let cluster = TestCluster::start(5);
        let coordinator = select_quota_coordinator(&cluster);
        let mut uploads = pin!(join_all([0, 1].map(|_| {
            let contents = UploadContents::from_iter([(create_blob(9, 1000).handle().hash, 1000)]);
            let body = sleep(Duration::from_secs(60));
            cluster.get_replication(coordinator).run_within_quota(TENANT, 1000, contents, body)
        })));
        timeout(Duration::from_millis(500), &mut uploads).await.unwrap_err();
        if is_quota_used {
            upload_through_successor(&cluster, coordinator).await;
        } else {
            cluster.set_up((coordinator + 1) % 5, false);
            sleep(Duration::from_secs(6)).await;
        }
        let results = uploads.await;
        assert!(results.iter().all(|result| result.is_err() == is_quota_used), "{results:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_renewal_during_a_measurement_does_not_admit_its_hash() {
    for is_same_upload in [true, false] {
        let cluster = TestCluster::start(5);
        upload_blob(&cluster, 0, 0).await.unwrap();
        let state = &cluster.get_replication(select_quota_coordinator(&cluster)).state;
        let reserve_storage = |id, limit_bytes| {
            let contents = UploadContents::from_iter([(create_blob(1, 1000).handle().hash, 1000)]);
            let request = ReserveStorage { tenant: TENANT, id, limit_bytes, contents };
            state.call(state.local_index, request, 0)
        };
        let id = state.create_upload_id();
        let renewed_id = if is_same_upload { id } else { state.create_upload_id() };
        let (admission, renewal) =
            (reserve_storage(id, Some(1000)), reserve_storage(renewed_id, None));
        let (result, _) = tokio::join!(biased; admission, renewal);
        assert!(matches!(result, Some(Err(QuotaError::Exceeded { .. }))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_admission_that_is_read_after_its_lease_is_repeated() {
    for (size_bytes, should_fit) in [(900, true), (901, false)] {
        let cluster = TestCluster::start(5);
        let replication = cluster.get_replication((select_quota_coordinator(&cluster) + 1) % 5);
        // Opens the connection, so that the first poll sends the admission.
        replication.run_within_quota(TENANT, 1000, 0, async {}).await.unwrap();
        let mut upload = pin!(replication.run_within_quota(TENANT, 1000, size_bytes, async {}));
        assert!(upload.as_mut().now_or_never().is_none());
        sleep(Duration::from_secs(11)).await;
        upload_blob(&cluster, 0, 0).await.unwrap();
        assert_eq!(upload.await.is_ok(), should_fit);
    }
}
