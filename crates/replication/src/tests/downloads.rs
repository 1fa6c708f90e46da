//! Readers of large blobs that are not stored first.

use super::cluster::*;
use crate::{BlobReader, Caching, ReadPredictor, ReplicationOptions, TransferMeter};
use futures::future::join_all;
use hashfold_model::{CHUNK_BYTES, NodeIndex, Object};
use hashfold_store::ObjectStoreOptions;
use std::{ops::Range, time::Duration};
use tokio::time::{Instant, sleep};

impl TestCluster {
    fn open_reader(
        &self,
        node: NodeIndex,
        (blob, holders): (&Object, &[NodeIndex]),
        caching: Caching,
        meter: &TransferMeter,
    ) -> BlobReader {
        let predictor = ReadPredictor::new(blob.handle().size, 0);
        let location = create_location(blob, holders);
        self.get_replication(node).open_blob(&location, caching, predictor, meter)
    }

    fn count_received_chunks(&self, node: NodeIndex) -> u64 {
        self.get_replication(node).get_health().received_bytes.div_ceil(CHUNK_BYTES)
    }

    fn count_sent_chunks(&self, node: NodeIndex) -> u64 {
        self.get_replication(node).get_health().sent_bytes.div_ceil(CHUNK_BYTES)
    }
}

async fn assert_chunks(reader: &mut BlobReader, blob: &Object, indexes: Range<u64>) {
    for offset in indexes.map(|index| index * CHUNK_BYTES) {
        let bytes = reader.read(offset, 1 << 16).await.unwrap();
        assert_eq!(bytes.len() as u64, CHUNK_BYTES.min(blob.handle().size - offset));
        assert!(bytes[..64] == blob.bytes()[offset as usize..][..64], "offset = {offset}");
    }
}

fn start_with_blob(node_count: u32, chunk_count: usize) -> (TestCluster, Object) {
    let (cluster, blob) = (TestCluster::start(node_count), create_blob(0, chunk_count << 20));
    cluster.get_node(0).store.insert_cached(blob.clone());
    (cluster, blob)
}

/// The nodes cache only in memory, where the simulated network lets all of them share each chunk.
fn start_without_disk_caches(node_count: u32) -> TestCluster {
    let (memory_cache_bytes, disk_cache_bytes) = (4 << 30, 0);
    let store_options =
        ObjectStoreOptions { memory_cache_bytes, disk_cache_bytes, ..Default::default() };
    TestCluster::start_with_stores(node_count, ReplicationOptions::new(1), store_options)
}

#[tokio::test(start_paused = true)]
async fn readers_of_different_speeds_share_one_download_which_becomes_a_cached_copy() {
    let (cluster, blob) = start_with_blob(3, 40);
    let read_blob = async |delay_ms| {
        let meter = TransferMeter::default();
        let mut reader = cluster.open_reader(1, (&blob, &[0]), Caching::Shared, &meter);
        for index in 0..40 {
            assert_chunks(&mut reader, &blob, index..index + 1).await;
            sleep(Duration::from_millis(delay_ms)).await;
        }
        meter.get_byte_count()
    };
    let charged_bytes = join_all([0, 5, 100].map(read_blob)).await;
    assert_eq!(charged_bytes.iter().sum::<u64>(), blob.handle().size);
    assert_eq!(cluster.count_received_chunks(1), 40);
    assert!(cluster.get_node(1).store.verify_object(&blob.handle().hash).unwrap());
}

#[tokio::test(start_paused = true)]
async fn caching_decides_how_often_a_range_moves() {
    for (caching, expected_counts) in [
        (Caching::Never, [40, 80, 120]),
        (Caching::IfReused, [40, 80, 80]),
        (Caching::OnDisk, [40, 40, 40]),
        (Caching::Shared, [40, 40, 40]),
    ] {
        let (cluster, blob) = start_with_blob(3, 50);
        for expected_count in expected_counts {
            let mut reader = cluster.open_reader(1, (&blob, &[0]), caching, &Default::default());
            assert_chunks(&mut reader, &blob, 10..50).await;
            assert_eq!(cluster.count_received_chunks(1), expected_count, "{caching:?}");
            drop(reader);
            // Other downloads displace the recent chunks.
            let store = &cluster.get_node(1).store;
            for index in 0..100 {
                store.keep_recent_chunk(create_key(0), index, Default::default());
            }
        }
        let store = &cluster.get_node(1).store;
        let expected_bytes = if caching == Caching::Never { 0 } else { 40 << 20 };
        assert_eq!(store.get_usage().disk_cache_bytes, expected_bytes, "{caching:?}");
        store.remove_objects(&[blob.handle().hash]).unwrap();
        assert_eq!(store.get_usage().disk_cache_bytes, 0);
        assert!(!store.has_downloaded_chunk(&blob.handle().hash, 49));
    }
}

#[tokio::test(start_paused = true)]
async fn a_sequential_reader_gets_read_ahead_and_survives_its_source() {
    let (cluster, blob) = start_with_blob(5, 30);
    cluster.get_node(2).store.insert_cached(blob.clone());
    let mut reader = cluster.open_reader(1, (&blob, &[0]), Caching::Never, &Default::default());
    assert_chunks(&mut reader, &blob, 0..9).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.count_received_chunks(1), 16);
    cluster.crash_node(0);
    assert_chunks(&mut reader, &blob, 9..30).await;
    assert_eq!(cluster.count_received_chunks(1), 30);
    assert!(cluster.get_node(1).store.find_handle(&blob.handle().hash).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_read_fails_without_a_source_and_succeeds_once_there_is_one() {
    let (cluster, blob) = start_with_blob(4, 30);
    let mut reader = cluster.open_reader(1, (&blob, &[0]), Caching::Shared, &Default::default());
    assert_chunks(&mut reader, &blob, 0..3).await;
    cluster.crash_node(0);
    assert_eq!(reader.read(20 << 20, 1).await, Err(crate::Missing(blob.handle().hash)));
    cluster.get_node(3).store.insert_cached(blob.clone());
    assert_chunks(&mut reader, &blob, 0..30).await;
}

#[tokio::test(start_paused = true)]
async fn a_dropped_reader_stops_its_download_but_not_another_reader() {
    let (cluster, blob) = start_with_blob(3, 100);
    let open_reader = || cluster.open_reader(1, (&blob, &[0]), Caching::Never, &Default::default());
    let (mut first, mut second) = (open_reader(), open_reader());
    first.prefetch_start(100 << 20);
    let wait = second.try_read(0, 1).unwrap_err();
    drop(first);
    wait.wait_for_arrival().await.unwrap();
    assert_chunks(&mut second, &blob, 0..1).await;
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.count_received_chunks(1) <= 8, "{}", cluster.count_received_chunks(1));
}

#[tokio::test(start_paused = true)]
async fn a_sequential_reader_uses_all_chunks_that_were_prefetched_for_it() {
    const CHUNK_COUNT: u64 = 100;
    for prefetched_counts in [&[CHUNK_COUNT][..], &[2, CHUNK_COUNT], &[80]] {
        let cluster = start_without_disk_caches(3);
        let blob = create_blob(0, (CHUNK_COUNT * CHUNK_BYTES) as usize);
        let _pin = cluster.get_node(0).store.insert_pinned(blob.clone());
        let (location, meter) = (create_location(&blob, &[0]), TransferMeter::default());
        let predictor = ReadPredictor::new(blob.handle().size, prefetched_counts[0] * CHUNK_BYTES);
        let mut reader =
            cluster.get_replication(1).open_blob(&location, Caching::Never, predictor, &meter);
        for chunk_count in prefetched_counts {
            reader.prefetch_start(chunk_count * CHUNK_BYTES);
            sleep(Duration::from_secs(5)).await;
        }
        assert_eq!(Some(&cluster.count_received_chunks(1)), prefetched_counts.last());
        assert_chunks(&mut reader, &blob, 0..CHUNK_COUNT).await;
        assert_eq!(cluster.count_received_chunks(1), CHUNK_COUNT, "{prefetched_counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_partial_copy_supplies_another_node() {
    let (cluster, blob) = start_with_blob(6, 20);
    for node in [1, 2] {
        let meter = TransferMeter::default();
        let mut reader = cluster.open_reader(node, (&blob, &[0]), Caching::Shared, &meter);
        assert_chunks(&mut reader, &blob, 7..8).await;
    }
    assert_eq!([0, 1].map(|node| cluster.count_sent_chunks(node)), [1, 1]);
}

/// Returns the time in which each node but the holder, node 0, reads all of `blob`.
async fn measure_broadcast(cluster: &TestCluster, blob: &Object) -> Vec<Duration> {
    let _pin = cluster.get_node(0).store.insert_pinned(blob.clone());
    let start_time = Instant::now();
    let read_blob = async |node| {
        let meter = TransferMeter::default();
        let mut reader = cluster.open_reader(node, (blob, &[0]), Caching::Shared, &meter);
        assert_chunks(&mut reader, blob, 0..blob.handle().size / CHUNK_BYTES).await;
        start_time.elapsed()
    };
    join_all((1..cluster.nodes.len() as NodeIndex).map(read_blob)).await
}

#[tokio::test(start_paused = true)]
async fn neither_one_connection_nor_a_slow_reader_bounds_a_broadcast() {
    const SLOW: NodeIndex = 7;
    const CONNECTION_BYTES_PER_SECOND: u32 = 80_000_000;
    let (cluster, blob) = (start_without_disk_caches(16), create_blob(0, 256 << 20));
    for node in 0..16 {
        cluster.network.limit_link(node, if node == SLOW { 20_000_000 } else { 290_000_000 });
    }
    cluster.network.limit_connections(CONNECTION_BYTES_PER_SECOND);
    let durations = measure_broadcast(&cluster, &blob).await;
    let connection_time = Duration::from_secs(blob.handle().size) / CONNECTION_BYTES_PER_SECOND;
    for (node, duration) in (1..).zip(&durations) {
        assert!(node == SLOW || *duration < connection_time, "{durations:?} of simulated time");
        assert!(cluster.count_received_chunks(node) < 256 * 11 / 10, "node {node}");
    }
    let sent_counts = Vec::from_iter((0..16).map(|node| cluster.count_sent_chunks(node)));
    assert!(sent_counts.iter().all(|count| *count < 256 * 5 / 2), "{sent_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn groups_of_a_large_cluster_take_one_copy_from_the_source() {
    let (cluster, blob) = (start_without_disk_caches(300), create_blob(0, 2 << 20));
    measure_broadcast(&cluster, &blob).await;
    assert_eq!(cluster.count_sent_chunks(0), 2);
    for node in 1..300 {
        assert!(cluster.count_sent_chunks(node) <= 2 * 4, "node {node}");
        assert_eq!(cluster.count_received_chunks(node), 2);
    }
}
