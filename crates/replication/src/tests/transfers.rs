use super::cluster::*;
use crate::{Grant, Missing, ReplicationOptions, TransferMeter};
use futures::future::join_all;
use hashfold_model::{NodeIndex, Object, Tree, TreeEntry};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Makes every node but node 0 fetch `blob` from node 0 at once.
async fn fetch_everywhere(
    cluster: &TestCluster,
    blob: &Object,
) -> Vec<Option<Result<(), Missing>>> {
    cluster.get_node(0).store.insert_cached(blob.clone());
    let fetches = cluster.nodes[1..].iter().map(|node| {
        let (replication, locations) =
            (node.replication.clone(), vec![create_location(blob, &[0])]);
        node.tasks.spawn_with_result(async move {
            replication.fetch_objects(locations, &TransferMeter::default()).await[0]
        })
    });
    join_all(fetches).await
}

fn list_sent_copy_counts(cluster: &TestCluster, blob: &Object) -> Vec<u64> {
    cluster
        .nodes
        .iter()
        .map(|node| node.replication.get_health().sent_bytes.div_ceil(blob.handle().size))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn concurrent_fetches_move_each_object_once() {
    let cluster = TestCluster::start(5);
    let blobs: Vec<_> =
        (0..200).map(|seed| create_blob(seed, 60_000)).chain([create_blob(200, 3 << 20)]).collect();
    blobs.iter().for_each(|blob| cluster.get_node(1).store.insert_cached(blob.clone()));
    let locations: Vec<_> = blobs.iter().map(|blob| create_location(blob, &[1])).collect();
    let meter = TransferMeter::default();
    let fetches =
        (0..3).map(|_| cluster.get_replication(0).fetch_objects(locations.clone(), &meter));
    assert!(join_all(fetches).await.into_iter().flatten().all(|result| result.is_ok()));
    assert_eq!(meter.get_byte_count(), blobs.iter().map(|blob| blob.handle().size).sum::<u64>());
    assert!(cluster.network.get_packet_count() < 100);
    for blob in &blobs {
        cluster.assert_fetchable(0, blob).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_with_wrong_hints_asks_everyone_once() {
    let cluster = TestCluster::start(8);
    let blobs: Vec<_> = (0..100).map(|seed| create_blob(seed, 100)).collect();
    blobs[..50].iter().for_each(|blob| cluster.get_node(7).store.insert_cached(blob.clone()));
    cluster.crash_node(1);
    cluster.get_node(2).tasks.pause();
    let locations = blobs.iter().map(|blob| create_location(blob, &[1, 2, 3])).collect();
    let started_at = Instant::now();
    let results =
        cluster.get_replication(0).fetch_objects(locations, &TransferMeter::default()).await;
    assert!(started_at.elapsed() < Duration::from_secs(2));
    assert!(results[..50].iter().all(Result::is_ok));
    assert!(
        results[50..]
            .iter()
            .copied()
            .eq(blobs[50..].iter().map(|blob| Err(Missing(blob.handle().hash))))
    );
    assert!(cluster.network.get_packet_count() < 200, "{}", cluster.network.get_packet_count());
}

#[tokio::test(start_paused = true)]
async fn closures_and_objects_without_a_handle_are_fetched() {
    let cluster = TestCluster::start(5);
    let (blob, lost) = (create_blob(0, 10), create_blob(1, 10));
    let (complete, incomplete) = (create_tree(&[&blob]), create_tree(&[&lost]));
    let outer = create_tree(&[&complete, &incomplete]);
    for object in [&blob, &complete, &incomplete, &outer] {
        cluster.get_node(1).store.insert_cached(object.clone());
    }
    let (meter, roots) = (
        TransferMeter::default(),
        vec![create_location(&complete, &[1]), create_location(&outer, &[1])],
    );
    let results = cluster.get_replication(0).fetch_closures(roots, &meter).await;
    assert_eq!(results, [Ok(()), Err(Missing(lost.handle().hash))]);
    assert!(cluster.get_node(0).store.find_handle(&blob.handle().hash).is_some());
    let fetched = cluster
        .get_replication(2)
        .fetch_by_hash(outer.handle().hash, Default::default(), &meter)
        .await;
    assert_eq!(fetched, Ok(outer));
}

#[tokio::test(start_paused = true)]
async fn concurrent_readers_identify_a_cached_blob_of_any_size() {
    for size_bytes in [100, 1 << 20, (1 << 20) + 1, 2 << 20, 9_000_000] {
        for hints in [&[][..], &[0]] {
            let (cluster, blob) = (TestCluster::start(10), create_blob(0, size_bytes));
            let (handle, meter) = (blob.handle(), TransferMeter::default());
            cluster.get_node(0).store.insert_cached(blob);
            let readers: Vec<_> = (1..10).map(|node| cluster.get_replication(node)).collect();
            let fetches = (readers.iter())
                .map(|reader| reader.fetch_and_identify(handle.hash, hints.into(), &meter));
            assert_eq!(join_all(fetches).await, vec![Ok(handle); 9]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_sends_more_than_three_copies_of_a_hot_object() {
    for size_bytes in [100_000, 2 << 20] {
        let (cluster, blob) = (TestCluster::start(40), create_blob(0, size_bytes));
        assert_eq!(fetch_everywhere(&cluster, &blob).await, [Some(Ok(())); 39]);
        let copy_counts = list_sent_copy_counts(&cluster, &blob);
        assert!(copy_counts.iter().all(|count| *count <= 3), "{copy_counts:?}");
        assert_eq!(copy_counts.iter().sum::<u64>(), 39);
    }
}

#[tokio::test(start_paused = true)]
async fn pulling_from_holders_sends_every_copy_from_the_holder() {
    let options = ReplicationOptions { pulls_from_holders: true, ..ReplicationOptions::new(1) };
    let (cluster, blob) = (TestCluster::start_with_options(8, options), create_blob(0, 2 << 20));
    assert_eq!(fetch_everywhere(&cluster, &blob).await, [Some(Ok(())); 7]);
    assert_eq!(list_sent_copy_counts(&cluster, &blob)[0], 7);
}

#[tokio::test(start_paused = true)]
async fn a_broadcast_resumes_after_a_forwarder_dies() {
    let (cluster, blob) = (TestCluster::start(6), create_blob(0, 40 << 20));
    let crash_forwarder = async {
        let has_forwarded =
            |node: &NodeIndex| cluster.get_replication(*node).get_health().sent_bytes >= 10 << 20;
        loop {
            match (1..6).find(has_forwarded) {
                Some(node) => {
                    cluster.crash_node(node);
                    return node;
                }
                None => sleep(Duration::from_millis(1)).await,
            }
        }
    };
    let (results, crashed) = tokio::join!(fetch_everywhere(&cluster, &blob), crash_forwarder);
    for index in (1..6).filter(|index| *index != crashed) {
        assert_eq!(results[index as usize - 1], Some(Ok(())));
        assert!(cluster.get_replication(index).get_health().received_bytes <= 46 << 20);
        cluster.assert_fetchable(index, &blob).await;
    }
    // A chunk of which the crashed node was the first reader is sent to its two children too.
    let sent_bytes = cluster.get_replication(0).get_health().sent_bytes;
    assert!(sent_bytes <= blob.handle().size * 5 / 2, "sent_bytes = {sent_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_range_moves_only_its_chunks() {
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, (20 << 20) + 5));
    cluster.get_node(1).store.insert_cached(blob.clone());
    let location = create_location(&blob, &[1]);
    let cases =
        [(5 << 20, 10, 1 << 20), ((9 << 20) - 1, 2, 2 << 20), (20 << 20, 100, 5), (u64::MAX, 9, 0)];
    for (offset, length, expected_bytes) in cases {
        let clamp = |offset: u64| offset.min(blob.handle().size) as usize;
        let expected = blob.bytes().slice(clamp(offset)..clamp(offset.saturating_add(length)));
        let meter = TransferMeter::default();
        for index in [0, 1] {
            let bytes =
                cluster.get_replication(index).read_range(&location, offset, length, &meter).await;
            assert_eq!(bytes.as_ref(), Ok(&expected));
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(meter.get_byte_count(), expected_bytes, "offset {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_transfers_fill_a_slow_link_without_a_long_queue() {
    const LINK_BYTES_PER_SECOND: u32 = 40_000_000;
    let cluster = TestCluster::start(9);
    cluster.network.limit_link(0, LINK_BYTES_PER_SECOND);
    let (replication, meter) = (cluster.get_replication(0), &TransferMeter::default());
    let transfers = (1..9).map(async |source| {
        let blob = create_blob(source.into(), 8 << 20);
        cluster.get_node(source).store.insert_cached(blob.clone());
        let location = create_location(&blob, &[source]);
        match source % 2 {
            0 => assert_eq!(replication.fetch_objects(vec![location], meter).await, [Ok(())]),
            _ => {
                let bytes = replication.read_range(&location, 0, u64::MAX, meter).await;
                assert!(bytes.unwrap() == blob.bytes());
            }
        }
    });
    let (started_at, mut max_queued_bytes) = (Instant::now(), 0);
    let sample_queue = async {
        loop {
            let sent = cluster.nodes.iter().map(|node| node.replication.get_health().sent_bytes);
            max_queued_bytes = max_queued_bytes.max(sent.sum::<u64>() - meter.get_byte_count());
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all(transfers) => {}
        () = sample_queue => unreachable!(),
    }
    // Without the window, it is 56 MiB.
    assert!((8 << 20..=20 << 20).contains(&max_queued_bytes), "{max_queued_bytes}");
    let link_bytes = started_at.elapsed().as_secs_f64() * f64::from(LINK_BYTES_PER_SECOND);
    assert!(link_bytes < 1.05 * meter.get_byte_count() as f64, "{link_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_bypasses_a_slow_forwarder() {
    const SLOW: NodeIndex = 2;
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, 60 << 20));
    cluster.get_node(0).store.insert_cached(blob.clone());
    let fetches = cluster.nodes[1..].iter().map(async |node| {
        let locations = vec![create_location(&blob, &[0])];
        let results = node.replication.fetch_objects(locations, &TransferMeter::default()).await;
        assert_eq!(results, [Ok(())]);
        Instant::now()
    });
    // The node runs for 2 ms in every 400, which is too often to be called silent.
    let throttle_forwarder = async {
        loop {
            sleep(Duration::from_millis(2)).await;
            cluster.get_node(SLOW).tasks.pause();
            sleep(Duration::from_millis(398)).await;
            cluster.get_node(SLOW).tasks.resume();
        }
    };
    let finish_times = tokio::select! {
        biased;
        finish_times = join_all(fetches) => finish_times,
        () = throttle_forwarder => unreachable!(),
    };
    assert!(finish_times[2..].iter().all(|time| *time < finish_times[1]), "{finish_times:?}");
    assert!(cluster.get_replication(SLOW).get_health().sent_bytes < 30 << 20);
    cluster.assert_fetchable(4, &blob).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_read_turns_to_another_holder_and_returns_if_that_lacks_the_object() {
    // Each holder is the slow one once, so one of the two is the reader's first choice.
    for (slow_node, other_node) in [(1, 2), (2, 1)] {
        for (size_bytes, is_range) in [(500_000, false), (2 << 20, false), (2 << 20, true)] {
            for has_other_copy in [true, false] {
                let (cluster, blob) = (TestCluster::start(5), create_blob(1, size_bytes));
                cluster.get_node(slow_node).store.insert_cached(blob.clone());
                if has_other_copy {
                    cluster.get_node(other_node).store.insert_cached(blob.clone());
                }
                let slow_time = Duration::from_secs(10);
                cluster.network.limit_link(slow_node, size_bytes as u32 / 10);
                let (location, meter) = (create_location(&blob, &[1, 2]), TransferMeter::default());
                let (reader, start_time) = (cluster.get_replication(0), Instant::now());
                if is_range {
                    let bytes = reader.read_range(&location, 0, u64::MAX, &meter).await;
                    assert!(bytes.unwrap() == blob.bytes());
                } else {
                    assert_eq!(reader.fetch_objects(vec![location], &meter).await, [Ok(())]);
                }
                assert_eq!(
                    start_time.elapsed() < slow_time / 4,
                    has_other_copy,
                    "{size_bytes} bytes"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_returns_to_a_late_holder_if_the_other_is_slower() {
    for size_bytes in [500_000, 4 << 20] {
        let (cluster, blob) = (TestCluster::start(5), create_blob(1, size_bytes));
        let earlier_blob = create_blob(2, 2 << 20);
        cluster.get_node(3).store.insert_cached(earlier_blob.clone());
        measure_fetch(&cluster, &earlier_blob, 0, 3).await;
        for node in [1, 2] {
            cluster.get_node(node).store.insert_cached(blob.clone());
            cluster.network.limit_link(node, size_bytes as u32 / 20);
        }
        let reader = cluster.get_replication(0);
        let first_node = reader.state.rank_sources(&[1, 2])[0];
        cluster.network.limit_link(first_node, 2 * size_bytes as u32);
        let recover_link = async {
            sleep(Duration::from_millis(500)).await;
            cluster.network.limit_link(first_node, u32::MAX);
        };
        let (meter, start_time) = (TransferMeter::default(), Instant::now());
        let fetch = reader.fetch_objects(vec![create_location(&blob, &[1, 2])], &meter);
        assert_eq!(futures::join!(fetch, recover_link).0, [Ok(())]);
        let elapsed = start_time.elapsed();
        assert!(elapsed < Duration::from_secs(3), "{size_bytes} bytes: {elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_a_slow_link_does_not_alternate_between_holders() {
    for (size_bytes, is_range) in [(500_000, false), (2 << 20, false), (2 << 20, true)] {
        let (cluster, blob) = (TestCluster::start(5), create_blob(1, size_bytes));
        [1, 2]
            .into_iter()
            .for_each(|node| cluster.get_node(node).store.insert_cached(blob.clone()));
        // One copy takes 10 s.
        cluster.network.limit_link(0, size_bytes as u32 / 10);
        let (location, meter) = (create_location(&blob, &[1, 2]), TransferMeter::default());
        let reader = cluster.get_replication(0);
        if is_range {
            assert!(
                reader.read_range(&location, 0, u64::MAX, &meter).await.unwrap() == blob.bytes()
            );
        } else {
            assert_eq!(reader.fetch_objects(vec![location], &meter).await, [Ok(())]);
        }
        let copy_counts = list_sent_copy_counts(&cluster, &blob);
        // One hedge, and one repetition after the hedge has timed out behind the first copy.
        assert!(copy_counts.iter().sum::<u64>() <= 3, "{size_bytes} bytes: {copy_counts:?}");
    }
}

/// Makes `readers` a chain in the broadcast tree of `source`, as their earlier requests would.
fn create_chain(cluster: &TestCluster, blob: &Object, source: NodeIndex, readers: &[NodeIndex]) {
    cluster.get_node(source).store.insert_cached(blob.clone());
    let state = &cluster.get_replication(source).state;
    for reader in readers {
        state.add_broadcast_reader(blob.handle().hash, 1 << 30, *reader);
    }
}

/// Returns the simulated time in which `reader` fetches `blob` from `source`.
async fn measure_fetch(
    cluster: &TestCluster,
    blob: &Object,
    reader: NodeIndex,
    source: NodeIndex,
) -> Duration {
    let (locations, start_time) = (vec![create_location(blob, &[source])], Instant::now());
    let meter = TransferMeter::default();
    let results = cluster.get_replication(reader).fetch_objects(locations, &meter).await;
    assert_eq!(results, [Ok(())], "node {reader} after {:?}", start_time.elapsed());
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn readers_in_opposite_order_in_two_trees_do_not_wait_for_each_other() {
    for size_bytes in [100_000, 2 << 20] {
        for second_chain in [&[3, 2][..], &[4, 3, 2]] {
            let (cluster, blob) = (TestCluster::start(5), create_blob(0, size_bytes));
            create_chain(&cluster, &blob, 0, &[2, 3]);
            create_chain(&cluster, &blob, 1, second_chain);
            let fetches =
                [(3, 0), (2, 1)].map(|(node, source)| measure_fetch(&cluster, &blob, node, source));
            let durations = join_all(fetches).await;
            // No timeout or hedge has expired by then.
            assert!(durations.iter().all(|time| time.as_millis() < 200), "{durations:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_child_of_a_slow_forwarder_bypasses_it_for_a_short_object() {
    const SLOW: NodeIndex = 2;
    for size_bytes in [500_000, 2 << 20] {
        let (cluster, blob) = (TestCluster::start(6), create_blob(0, size_bytes));
        create_chain(&cluster, &blob, 0, &[1, 2, 3, 4, 5]);
        // One copy takes 10 s.
        cluster.network.limit_link(SLOW, size_bytes as u32 / 10);
        let durations = join_all((1..6).map(|node| measure_fetch(&cluster, &blob, node, 0))).await;
        assert!(durations[2..].iter().all(|time| time.as_secs() < 2), "{durations:?}");
        let copy_counts = list_sent_copy_counts(&cluster, &blob);
        // A large blob has no fixed tree.
        assert!(size_bytes > 1 << 20 || copy_counts[3..] == [1, 1, 0], "{copy_counts:?}");
        assert!(copy_counts.iter().all(|count| *count <= 2), "{copy_counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_children_of_a_slow_first_reader_bypass_it_for_a_large_blob() {
    const SLOW: NodeIndex = 1;
    let (cluster, blob) = (TestCluster::start(10), create_blob(0, 2 << 20));
    cluster.get_node(0).store.insert_cached(blob.clone());
    // One copy takes 10 s.
    cluster.network.limit_link(SLOW, (2 << 20) / 10);
    let fetch_in_order = async |node: NodeIndex| {
        sleep(Duration::from_millis(20) * node).await;
        measure_fetch(&cluster, &blob, node, 0).await
    };
    let durations = join_all((1..10).map(fetch_in_order)).await;
    assert!(durations[1..].iter().all(|time| time.as_secs() < 2), "{durations:?}");
    // The holder supplies the slow node and its two children, and those supply the other six.
    let copy_counts = list_sent_copy_counts(&cluster, &blob);
    assert_eq!(copy_counts[..2], [3, 0], "{copy_counts:?}");
    for node in 2..10 {
        assert!(cluster.get_replication(node).get_health().received_bytes <= blob.handle().size);
    }
}

#[tokio::test(start_paused = true)]
async fn a_subtree_follows_its_root_to_another_holder() {
    let (cluster, blob) = (TestCluster::start(8), create_blob(0, 20 << 20));
    let reader = &cluster.get_replication(2).state;
    let [first, second] = reader.rank_sources(&[0, 1])[..] else { unreachable!() };
    create_chain(&cluster, &blob, first, &[2, 3, 4]);
    create_chain(&cluster, &blob, second, &[5, 6, 7]);
    cluster.network.limit_link(first, 20 << 20);
    let fetch_root = async {
        let (locations, meter) = (vec![create_location(&blob, &[0, 1])], TransferMeter::default());
        assert_eq!(cluster.get_replication(2).fetch_objects(locations, &meter).await, [Ok(())]);
    };
    let crash_source = async {
        sleep(Duration::from_millis(300)).await;
        cluster.crash_node(first);
    };
    let subtree = join_all([3, 4].map(|node| measure_fetch(&cluster, &blob, node, first)));
    tokio::join!(fetch_root, subtree, crash_source);
    assert_eq!(list_sent_copy_counts(&cluster, &blob)[second as usize], 1);
}

/// Its encoding has 300 bytes for each entry, and all entries name `blob`.
fn create_long_tree(seed: usize, entry_count: usize, blob: &Object) -> Object {
    let create_entry =
        |index| TreeEntry { name: format!("{seed:0100}{index:0155}"), handle: blob.handle() };
    Object::from_tree(&Tree::new((0..entry_count).map(create_entry).collect()).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_long_tree_has_a_timeout_for_its_length() {
    let (cluster, tree) = (TestCluster::start(3), create_long_tree(0, 50_000, &create_blob(0, 1)));
    cluster.get_node(0).store.insert_cached(tree.clone());
    // It takes 19 s, which exceeds the timeout of a short message.
    cluster.network.limit_link(1, 800_000);
    let locations = vec![create_location(&tree, &[0])];
    let meter = TransferMeter::default();
    assert_eq!(cluster.get_replication(1).fetch_objects(locations, &meter).await, [Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn the_replicas_of_many_long_trees_do_not_all_travel_in_one_message() {
    let (cluster, blob) = (TestCluster::start(3), create_blob(0, 1));
    let trees = Vec::from_iter((0..20).map(|seed| create_long_tree(seed, 10_000, &blob)));
    let store = &cluster.get_node(0).store;
    trees.iter().chain([&blob]).for_each(|object| store.insert_cached(object.clone()));
    let locations = trees.iter().map(|tree| create_location(tree, &[0])).collect();
    let results =
        cluster.get_replication(0).persist_objects(Grant::for_root(TENANT, 0), locations).await;
    assert_eq!(results, [Ok(()); 20]);
    // Of the 60 MB, the first message carries 32 MiB and one more tree.
    assert!(cluster.get_replication(1).get_health().received_bytes > 20_000_000);
}
