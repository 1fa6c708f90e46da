//! The object store against a model, under crashes, damage, eviction and concurrency.

mod common;

use bytes::Bytes;
use common::{Process, generate_bytes, list_seeds, run_background_work};
use hashfold_model::{Hash, Object, Tree, TreeEntry};
use hashfold_store::{
    CHUNK_BYTES, ChunkHashes, ChunkRead, ChunkTier, Disk, Error, ObjectStore, ObjectStoreOptions,
    RealDisk, Replica, Result, Retention,
};
use hashfold_transport::Tasks;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom, seq::SliceRandom};
use std::collections::BTreeMap;
use std::sync::Arc;

const CHUNK: usize = CHUNK_BYTES as usize;
const KEPT: ChunkRead = ChunkRead { is_kept: true, is_direct: false };

fn create_options(disk_cache_bytes: u64) -> ObjectStoreOptions {
    let (memory_cache_bytes, segment_bytes) = (32 << 10, 16 << 10);
    ObjectStoreOptions { memory_cache_bytes, disk_cache_bytes, segment_bytes, ..Default::default() }
}

fn open_store(process: &Process, disk_cache_bytes: u64) -> Result<ObjectStore> {
    ObjectStore::open(process.share_disk(), create_options(disk_cache_bytes), &process.tasks)
}

/// Small blobs, an empty blob, a tree and `large_count` large blobs.
fn generate_objects(seed: u64, small_count: usize, large_count: usize) -> Vec<Object> {
    let random = &mut StdRng::seed_from_u64(seed);
    let lengths = [vec![8..3000; small_count], vec![CHUNK + 1..2 * CHUNK; large_count]].concat();
    let mut objects: Vec<_> = lengths
        .into_iter()
        .map(|length| Object::from_blob(generate_bytes(random, length)))
        .collect();
    let entry = TreeEntry { name: "first".into(), handle: objects[0].handle() };
    objects.extend([Object::from_blob(""), Object::from_tree(&Tree::new(vec![entry]).unwrap())]);
    objects
}

fn get_hash(object: &Object) -> Hash {
    object.handle().hash
}

fn is_readable(store: &ObjectStore, object: &Object) -> bool {
    let found = store.read_object(&get_hash(object)).unwrap();
    found.inspect(|found| assert_eq!(found, object)).is_some()
}

async fn insert_all_durable(store: &ObjectStore, objects: &[Object]) -> Result<()> {
    store.insert_durable(objects.iter().map(|object| (object.clone(), 7)).collect()).await
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_every_durable_object() {
    let objects = generate_objects(0, 100, 3);
    for seed in list_seeds(100) {
        let (mut process, mut random) = (Process::new(seed), StdRng::seed_from_u64(seed));
        let mut durable = BTreeMap::<Hash, &Object>::new();
        for _ in 0..6 {
            let store =
                process.open_with_crash(&mut random, |process| open_store(process, 3 << 20));
            assert!(!store.has_lost_data(), "seed {seed}");
            for object in durable.values() {
                assert!(store.is_durable(&get_hash(object)), "seed {seed}");
                assert!(is_readable(&store, object), "seed {seed}");
            }
            let replicas = store.list_replicas(Hash::default(), usize::MAX).unwrap();
            assert_eq!(store.get_usage().durable_count, replicas.len() as u64, "seed {seed}");
            // A copy that the store calls durable counts as a replica from now on.
            durable = objects.iter().map(|object| (get_hash(object), object)).collect();
            durable.retain(|hash, _| store.is_durable(hash));
            assert!(durable.keys().eq(replicas.iter().map(|replica| &replica.handle.hash)));
            for _ in 0..random.random_range(0..80) {
                let object_count = random.random_range(1..6);
                let batch: Vec<&Object> = objects.sample(&mut random, object_count).collect();
                let position = random.random_range(0..2);
                let hashes: Vec<Hash> = batch.iter().map(|object| get_hash(object)).collect();
                let mut entries = hashes.iter().copied().zip(batch.iter().copied()).collect();
                match random.random_range(0..20) {
                    0 => process.inject_random_fault(&mut random),
                    1..3 => run_background_work().await,
                    3..8 => batch.iter().for_each(|object| store.insert_cached((*object).clone())),
                    8..12 => {
                        durable.retain(|hash, _| !hashes.contains(hash));
                        if store.remove_objects(&hashes).is_ok() {
                            assert!(hashes.iter().all(|hash| store.find_handle(hash).is_none()));
                        }
                    }
                    12..15 => {
                        let requests = hashes.iter().map(|hash| (*hash, position)).collect();
                        if let Ok(absent_hashes) = store.promote_objects(requests).await {
                            assert!(absent_hashes.iter().all(|hash| !durable.contains_key(hash)));
                            durable.append(&mut entries);
                            durable.retain(|hash, _| !absent_hashes.contains(hash));
                        }
                    }
                    _ => {
                        let requests = batch.iter().map(|o| ((*o).clone(), position)).collect();
                        if store.insert_durable(requests).await.is_ok() {
                            assert_eq!(store.find_replica(&hashes[0]).unwrap().position, position);
                            durable.append(&mut entries);
                        }
                    }
                }
            }
            process.restart(random.random_bool(0.7));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_copies_are_dropped_reported_and_replaceable() {
    let objects = generate_objects(0, 40, 2);
    let mut reported_count = 0;
    for seed in list_seeds(100) {
        let mut process = Process::new(seed);
        let store = open_store(&process, 0).unwrap();
        insert_all_durable(&store, &objects).await.unwrap();
        run_background_work().await;
        process.restart(false);
        match seed % 2 {
            0 => process.disk.flip_random_bit("objects").unwrap(),
            _ => process.disk.truncate_random_file("objects").unwrap(),
        };
        let store = open_store(&process, 0).unwrap();
        let mut losses = store.subscribe_losses();
        for object in &objects {
            let hash = get_hash(object);
            if store.verify_object(&hash).unwrap() {
                assert!(is_readable(&store, object), "seed {seed}");
            } else if let Ok(replica) = losses.try_recv() {
                assert_eq!(replica, Replica { handle: object.handle(), position: 7 });
                assert!(!store.is_durable(&hash), "seed {seed}");
                reported_count += 1;
            } else {
                assert!(store.has_lost_data() && !store.is_durable(&hash), "seed {seed}");
            }
        }
        insert_all_durable(&store, &objects).await.unwrap();
        // A compaction must keep the records that follow a damaged header.
        let (removed, kept): (Vec<_>, Vec<_>) = objects.iter().partition(|o| get_hash(o).0[0] > 64);
        store.remove_objects(&removed.into_iter().map(get_hash).collect::<Vec<_>>()).unwrap();
        run_background_work().await;
        assert!(kept.iter().all(|object| is_readable(&store, object)), "seed {seed}");
    }
    assert!(reported_count > 0);
}

#[tokio::test(start_paused = true)]
async fn removal_reclaims_space() {
    let process = Process::new(0);
    let store = open_store(&process, 0).unwrap();
    let objects = generate_objects(0, 2000, 2);
    insert_all_durable(&store, &objects).await.unwrap();
    let full_bytes = process.disk.get_used_bytes();
    let (kept, removed): (Vec<_>, Vec<_>) =
        objects.iter().partition(|o| get_hash(o).0[0] < 16 && o.bytes().len() < CHUNK);
    store.remove_objects(&removed.into_iter().map(get_hash).collect::<Vec<_>>()).unwrap();
    run_background_work().await;
    assert!(process.disk.get_used_bytes() < full_bytes / 5);
    assert!(kept.iter().all(|object| is_readable(&store, object)));
}

#[tokio::test(start_paused = true)]
async fn removal_reclaims_the_active_segment_of_a_full_disk() {
    let process = Process::new(0);
    let store =
        ObjectStore::open(process.share_disk(), Default::default(), &process.tasks).unwrap();
    let objects = generate_objects(0, 2000, 0);
    insert_all_durable(&store, &objects).await.unwrap();
    let full_bytes = process.disk.get_used_bytes();
    process.disk.set_capacity(Some(full_bytes));
    store.remove_objects(&objects.iter().map(get_hash).collect::<Vec<_>>()).unwrap();
    run_background_work().await;
    assert!(process.disk.get_used_bytes() < full_bytes / 5);
}

#[tokio::test(start_paused = true)]
async fn the_cache_is_bounded_keeps_pinned_and_used_objects_and_survives_a_restart() {
    let mut process = Process::new(0);
    let limit_bytes = 200 << 10;
    let store = open_store(&process, limit_bytes).unwrap();
    let objects = generate_objects(0, 1000, 0);
    let (pinned, used, unused) = (&objects[0], &objects[100], &objects[200]);
    let _pin = store.pin(get_hash(pinned));
    for object in &objects {
        store.insert_cached(object.clone());
        assert!(is_readable(&store, object));
        is_readable(&store, used);
        let usage = store.get_usage();
        assert!(usage.disk_cache_bytes <= limit_bytes && usage.memory_cache_bytes <= 32 << 10);
    }
    assert!(is_readable(&store, pinned));
    run_background_work().await;
    process.restart(false);
    let store = open_store(&process, limit_bytes).unwrap();
    assert_eq!([used, &objects[999]].map(|object| is_readable(&store, object)), [true; 2]);
    assert_eq!(store.find_handle(&get_hash(unused)), None);
}

#[tokio::test(start_paused = true)]
async fn pinned_objects_of_many_times_the_caches_are_spilled_and_freed_after_their_pins() {
    let process = Process::new(0);
    let limit_bytes = 20 << 10;
    let store = open_store(&process, limit_bytes).unwrap();
    let objects = generate_objects(0, 3000, 0);
    let pins: Vec<_> = objects.iter().map(|object| store.insert_pinned(object.clone())).collect();
    run_background_work().await;
    let usage = store.get_usage();
    assert!(usage.disk_cache_bytes > 20 * limit_bytes && usage.memory_cache_bytes <= 32 << 10);
    assert!(objects.iter().all(|object| is_readable(&store, object)));
    drop(pins);
    run_background_work().await;
    assert!(store.get_usage().disk_cache_bytes <= limit_bytes);
}

#[tokio::test(start_paused = true)]
async fn an_object_is_discarded_unwritten_only_if_all_its_pins_allow_it() {
    let process = Process::new(0);
    let store = open_store(&process, 1 << 30).unwrap();
    let [discarded, kept] = ["discarded", "kept"].map(Object::from_blob);
    let other_pin = store.pin(get_hash(&kept));
    for object in [&discarded, &kept] {
        store.insert_pinned(object.clone()).allow_discarding();
    }
    assert_eq!(store.find_handle(&get_hash(&discarded)), None);
    drop(other_pin);
    run_background_work().await;
    assert!(store.verify_object(&get_hash(&kept)).unwrap());
}

#[tokio::test(start_paused = true)]
async fn the_newest_prioritized_objects_outlast_other_cached_ones_after_a_restart() {
    const CACHE_BYTES: u64 = 256 << 10;
    let mut process = Process::new(0);
    let store = open_store(&process, CACHE_BYTES).unwrap();
    let objects = Vec::from_iter((0..=150).map(|index| Object::from_blob(vec![index; 1000])));
    for (index, object) in objects.iter().enumerate() {
        store.insert_cached(object.clone());
        if index < 150 {
            store.prioritize_objects(&[get_hash(object)]).unwrap();
        }
    }
    run_background_work().await;
    drop(store);
    process.tasks = Tasks::simulated();
    let store = open_store(&process, CACHE_BYTES).unwrap();
    for seed in 0..20 {
        generate_objects(seed, 20, 0).into_iter().for_each(|object| store.insert_cached(object));
        run_background_work().await;
    }
    let count_readable =
        |objects: &[Object]| objects.iter().filter(|o| is_readable(&store, o)).count();
    assert_eq!(
        [&objects[..80], &objects[110..150], &objects[150..]].map(count_readable),
        [0, 40, 0]
    );
    assert!(store.get_usage().disk_cache_bytes <= CACHE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_evicts_the_cache_then_fails_then_recovers() {
    let process = Process::new(0);
    let store = open_store(&process, 1 << 30).unwrap();
    generate_objects(0, 300, 0).into_iter().for_each(|object| store.insert_cached(object));
    run_background_work().await;
    process.disk.set_capacity(Some(process.disk.get_used_bytes()));
    insert_all_durable(&store, &generate_objects(1, 50, 0)).await.unwrap();
    let objects = generate_objects(2, 1000, 0);
    assert!(matches!(insert_all_durable(&store, &objects).await, Err(Error::DiskFull { .. })));

    let pinned = Object::from_blob(vec![1; 2 * CHUNK]);
    let _pin = store.pin(get_hash(&pinned));
    store.insert_cached(pinned.clone());
    run_background_work().await;
    assert!(is_readable(&store, &pinned));

    process.disk.set_capacity(None);
    insert_all_durable(&store, &objects).await.unwrap();
    run_background_work().await;
    assert!(store.verify_object(&get_hash(&pinned)).unwrap());
}

#[tokio::test(start_paused = true)]
async fn blobs_of_every_size_class_are_streamed_and_transferred_by_verified_chunk() {
    let random = &mut StdRng::seed_from_u64(0);
    for size in [0, 1, CHUNK, CHUNK + 1, 2 * CHUNK, 3 * CHUNK - 1, 5 * CHUNK + 1025] {
        let blob = Object::from_blob(generate_bytes(random, size..size + 1));
        let hash = get_hash(&blob);
        let (mut source_process, target_process) = (Process::new(0), Process::new(1));
        let writer = open_store(&source_process, 0).unwrap().create_blob_writer(None).unwrap();
        for (index, chunk) in (0..).zip(blob.bytes().chunks(CHUNK)) {
            writer.write_chunk(index, chunk.to_vec().into()).unwrap();
            assert!(writer.write_chunk(index, "other bytes".into()).is_err());
        }
        let mismatch = writer.finish(Some(Hash::default()), Retention::Durable(1)).await;
        assert!(matches!(mismatch, Err(Error::HashMismatch { .. })));
        assert_eq!(writer.finish(None, Retention::Durable(1)).await.unwrap(), blob.handle());
        source_process.restart(true);

        let source = open_store(&source_process, 0).unwrap();
        let mut list = source.read_chunk_hashes(&hash).unwrap().unwrap().bytes().to_vec();
        let hashes = ChunkHashes::new(blob.handle(), list.clone().into()).unwrap();
        list[0] ^= 1;
        assert!(ChunkHashes::new(blob.handle(), list.into()).is_err());
        assert!(ChunkHashes::new(blob.handle(), Bytes::new()).is_err());
        let mut indexes: Vec<u64> = (0..hashes.chunk_count()).collect();
        indexes.shuffle(random);
        assert!(source.read_chunk(&hash, hashes.chunk_count()).is_err());

        let target = open_store(&target_process, 1 << 30).unwrap();
        let writer = target.create_blob_writer(Some(hashes)).unwrap();
        for index in indexes {
            assert!(size == 0 || writer.finish(None, Retention::Cached).await.is_err());
            let chunk = source.read_chunk(&hash, index).unwrap().unwrap();
            assert!(writer.write_chunk(index, vec![0; chunk.len().max(1)].into()).is_err());
            if size > 0 {
                writer.write_chunk(index, chunk.clone()).unwrap();
                assert!(writer.has_chunk(index));
                assert_eq!(writer.read_chunk(index).unwrap(), Some(chunk));
            }
        }
        writer.finish(Some(hash), Retention::Cached).await.unwrap();
        assert!(is_readable(&target, &blob) && !target.is_durable(&hash));
        let tail = target.read_blob(&hash, size as u64 / 2, 1).unwrap().unwrap();
        assert!(blob.bytes()[size / 2..].starts_with(&tail) && tail.is_empty() == (size == 0));
        assert_eq!(target.read_blob(&hash, size as u64, 1).unwrap(), Some(Bytes::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_writer_frees_its_space() {
    let process = Process::new(0);
    let store = open_store(&process, 0).unwrap();
    let used_bytes = process.disk.get_used_bytes();
    store.create_blob_writer(None).unwrap().write_chunk(0, vec![0; CHUNK].into()).unwrap();
    assert_eq!(process.disk.get_used_bytes(), used_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_on_a_real_disk_find_objects_during_compaction_and_eviction() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(directory.path()).unwrap());
    let store = ObjectStore::open(disk, create_options(100 << 10), &Tasks::new()).unwrap();
    let objects = generate_objects(0, 1000, 0);
    insert_all_durable(&store, &objects).await.unwrap();
    let (kept, removed): (Vec<_>, Vec<_>) = objects.iter().partition(|o| get_hash(o).0[0] < 64);
    store.remove_objects(&removed.into_iter().map(get_hash).collect::<Vec<_>>()).unwrap();
    let first_segment = directory.path().join("objects.durable.00000000.segment");
    let last_segment = directory.path().join("objects.durable.00000070.segment");
    assert!(last_segment.exists());
    std::thread::scope(|scope| {
        for seed in 1..4 {
            let (store, kept, segments) = (&store, &kept, [&first_segment, &last_segment]);
            scope.spawn(move || {
                let cached = generate_objects(seed, 200, 0);
                while segments.iter().any(|segment| segment.exists()) {
                    for (cached, kept) in cached.iter().zip(kept) {
                        let _pin = store.pin(get_hash(cached));
                        store.insert_cached(cached.clone());
                        assert!(is_readable(store, kept) && is_readable(store, cached));
                    }
                }
            });
        }
    });
}

fn open_store_with_memory(process: &Process, memory_cache_bytes: u64) -> ObjectStore {
    let options = ObjectStoreOptions { memory_cache_bytes, ..Default::default() };
    ObjectStore::open(process.share_disk(), options, &process.tasks).unwrap()
}

fn generate_large_blob(chunk_count: usize) -> Object {
    let lengths = (chunk_count - 1) * CHUNK + 1..chunk_count * CHUNK;
    Object::from_blob(generate_bytes(&mut StdRng::seed_from_u64(0), lengths))
}

fn get_chunk(blob: &Object, index: usize) -> Bytes {
    blob.bytes().slice(index * CHUNK..blob.bytes().len().min((index + 1) * CHUNK))
}

#[tokio::test(start_paused = true)]
async fn a_pinned_download_stays_in_memory_as_far_as_it_fits() {
    let blob = generate_large_blob(4);
    let hash = get_hash(&blob);
    assert_eq!(hash, blake3::hash(blob.bytes()).into());
    let hashes = Bytes::from_owner(blob.chunk_hashes().unwrap().clone());
    let hashes = ChunkHashes::new(blob.handle(), hashes).unwrap();
    for (cache_mib, is_pinned, expects_file, expected_tier) in [
        (64, true, false, ChunkTier::Memory),
        (8, true, true, ChunkTier::Memory),
        (4, true, true, ChunkTier::PageCache),
        (64, false, true, ChunkTier::PageCache),
    ] {
        let process = Process::new(0);
        let store = open_store_with_memory(&process, cache_mib << 20);
        let pin = is_pinned.then(|| store.pin(hash));
        let writer = store.create_blob_writer(Some(hashes.clone())).unwrap();
        for index in [3, 0, 2, 0, 1] {
            let (chunk, wrong_chunk) = (get_chunk(&blob, index), get_chunk(&blob, (index + 1) % 4));
            assert!(writer.write_chunk(index as u64, wrong_chunk).is_err());
            writer.write_chunk(index as u64, chunk.clone()).unwrap();
            assert!(writer.read_chunk(index as u64).unwrap() == Some(chunk));
        }
        writer.finish(Some(hash), Retention::Cached).await.unwrap();
        assert!(writer.read_chunk(3).unwrap() == Some(get_chunk(&blob, 3)));
        assert_eq!(store.get_usage().disk_cache_bytes > 0, expects_file, "cache_mib = {cache_mib}");
        assert_eq!(store.locate_chunk(&hash, 0), Some(expected_tier), "cache_mib = {cache_mib}");
        assert!(is_readable(&store, &blob));
        pin.inspect(|pin| pin.allow_discarding());
        assert_eq!(store.find_handle(&hash).is_some(), expects_file);
    }
}

#[tokio::test(start_paused = true)]
async fn a_kept_chunk_enters_memory_at_its_first_read_and_leaves_with_its_blob() {
    let (process, blob) = (Process::new(0), generate_large_blob(2));
    let (store, hash) = (open_store_with_memory(&process, 64 << 20), get_hash(&blob));
    insert_all_durable(&store, std::slice::from_ref(&blob)).await.unwrap();
    assert!(store.read_chunk(&hash, 0).unwrap() == Some(get_chunk(&blob, 0)));
    assert!(store.read_chunk_with(&hash, 1, KEPT).unwrap() == Some(get_chunk(&blob, 1)));
    let list_tiers = || [0, 1].map(|index| store.locate_chunk(&hash, index));
    assert_eq!(list_tiers(), [Some(ChunkTier::PageCache), Some(ChunkTier::Memory)]);
    store.remove_objects(&[hash]).unwrap();
    assert_eq!(list_tiers(), [None, None]);
}

#[tokio::test(start_paused = true)]
async fn new_results_do_not_displace_a_reserved_blob() {
    for frees_chunks in [false, true] {
        let (process, blob) = (Process::new(0), generate_large_blob(4));
        let (store, hash) = (open_store_with_memory(&process, 8 << 20), get_hash(&blob));
        insert_all_durable(&store, std::slice::from_ref(&blob)).await.unwrap();
        let reservation = store.reserve_cache(blob.handle(), u64::MAX, frees_chunks).unwrap();
        assert!(store.reserve_cache(blob.handle(), u64::MAX, frees_chunks).is_none());
        (0..4).for_each(|index| _ = store.read_chunk_with(&hash, index, KEPT).unwrap());
        let random = &mut StdRng::seed_from_u64(0);
        let insert_result =
            |_| store.insert_pinned(Object::from_blob(generate_bytes(random, 100_000..100_001)));
        let _pins: Vec<_> = (0..200).map(insert_result).collect();
        let list_tiers = || [0, 1, 2, 3].map(|index| store.locate_chunk(&hash, index).unwrap());
        assert_eq!(list_tiers(), [ChunkTier::Memory; 4]);
        drop(reservation);
        let expected_tier = if frees_chunks { ChunkTier::PageCache } else { ChunkTier::Memory };
        assert_eq!(list_tiers(), [expected_tier; 4]);
    }
}

#[tokio::test]
async fn direct_reads_are_exact_and_verified() {
    let (directory, blob) = (tempfile::tempdir().unwrap(), generate_large_blob(3));
    let disk = Arc::new(RealDisk::open(directory.path()).unwrap());
    let store = ObjectStore::open(disk.clone(), create_options(1 << 20), &Tasks::new()).unwrap();
    insert_all_durable(&store, std::slice::from_ref(&blob)).await.unwrap();
    let read = ChunkRead { is_kept: false, is_direct: true };
    let read_chunk = |index| store.read_chunk_with(&get_hash(&blob), index as u64, read).unwrap();
    assert!((0..3).all(|index| read_chunk(index) == Some(get_chunk(&blob, index))));

    let suffix = disk.list_files("objects.blob.").unwrap().remove(0);
    let file = disk.open_file(&format!("objects.blob.{suffix}")).unwrap().unwrap();
    file.write_at(CHUNK_BYTES, &[!blob.bytes()[CHUNK]]).unwrap();
    assert!(read_chunk(1).is_none() && !store.is_durable(&get_hash(&blob)));
}
