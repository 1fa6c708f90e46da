//! The reserve of a disk, which objects leave to the logs, the tables and compaction.

mod common;

use common::{Process, generate_bytes, run_background_work};
use hashfold_model::Object;
use hashfold_store::{
    CHUNK_BYTES, Disk, Error, Log, ObjectStore, ObjectStoreOptions, compute_reserve_bytes,
};
use rand::{SeedableRng, rngs::StdRng};

const CAPACITY_BYTES: u64 = 16 << 20;
const SMALL_BYTES: usize = 20_000;
const LARGE_BYTES: usize = CHUNK_BYTES as usize + 1;

fn create_process() -> Process {
    let process = Process::new(0);
    process.disk.set_capacity(Some(CAPACITY_BYTES));
    process
}

fn open_store(process: &Process, name: &str) -> ObjectStore {
    let options = ObjectStoreOptions { name: name.into(), ..Default::default() };
    ObjectStore::open(process.share_disk(), options, &process.tasks).unwrap()
}

fn get_free_bytes(process: &Process) -> u64 {
    process.disk.get_free_bytes().unwrap()
}

fn generate_blobs(seed: u64, length: usize) -> impl Iterator<Item = Object> {
    let mut random = StdRng::seed_from_u64(seed);
    std::iter::repeat_with(move || {
        Object::from_blob(generate_bytes(&mut random, length..length + 1))
    })
}

async fn insert_until_full(store: &ObjectStore, length: usize) -> Vec<Object> {
    let mut objects = Vec::new();
    for object in generate_blobs(0, length) {
        match store.insert_durable(vec![(object.clone(), 0)]).await {
            Ok(()) => objects.push(object),
            Err(Error::DiskFull { .. }) => break,
            Err(error) => panic!("{error}"),
        }
    }
    objects
}

async fn fill_cache(store: &ObjectStore) {
    generate_blobs(1, SMALL_BYTES).take(400).for_each(|object| store.insert_cached(object));
    run_background_work().await;
    assert!(store.get_usage().disk_cache_bytes > CAPACITY_BYTES / 3);
}

#[tokio::test(start_paused = true)]
async fn no_kind_of_object_write_uses_the_reserve() {
    let process = create_process();
    let store = open_store(&process, "objects");
    insert_until_full(&store, LARGE_BYTES).await;
    insert_until_full(&store, SMALL_BYTES).await;
    let writer = store.create_blob_writer(None).unwrap();
    assert!(matches!(writer.write_chunk(0, vec![1; 100_000].into()), Err(Error::DiskFull { .. })));
    let objects =
        generate_blobs(1, SMALL_BYTES).take(99).chain(generate_blobs(2, LARGE_BYTES).take(1));
    let _pins = Vec::from_iter(objects.map(|object| store.insert_pinned(object)));
    generate_blobs(3, SMALL_BYTES).take(99).for_each(|object| store.insert_cached(object));
    run_background_work().await;
    assert!(!store.has_space_for(100_000));
    assert!(store.get_usage().durable_bytes > CAPACITY_BYTES / 8 * 7);

    let (log, _) = Log::open(process.share_disk(), "control", &process.tasks).unwrap();
    log.append(&vec![0; compute_reserve_bytes(CAPACITY_BYTES) as usize / 8 * 7]);
    log.sync().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn removing_a_part_of_each_segment_frees_space_on_a_full_disk() {
    for removed_tenths in [2, 9] {
        let process = create_process();
        let store = open_store(&process, "objects");
        let objects = insert_until_full(&store, SMALL_BYTES).await;
        let (removed, kept): (Vec<_>, Vec<_>) =
            objects.iter().enumerate().partition(|(index, _)| index % 10 < removed_tenths);
        let hashes = Vec::from_iter(removed.iter().map(|(_, object)| object.handle().hash));
        store.remove_objects(&hashes).unwrap();
        // Most of the removed bytes can be used again.
        for object in generate_blobs(1, SMALL_BYTES).take(hashes.len() * 3 / 4) {
            run_background_work().await;
            store.insert_durable(vec![(object, 0)]).await.unwrap();
        }
        assert!(kept.iter().all(|(_, object)| store.verify_object(&object.handle().hash).unwrap()));
    }
}

/// Fills one segment beyond the reserve, and removes two thirds of its objects. Returns the others.
async fn remove_from_large_segment(process: &Process, store: &ObjectStore) -> Vec<Object> {
    let objects = Vec::from_iter(generate_blobs(0, SMALL_BYTES).take(750));
    store.insert_durable(objects.iter().map(|object| (object.clone(), 0)).collect()).await.unwrap();
    process.disk.set_capacity(Some(CAPACITY_BYTES));
    let removed = objects.iter().enumerate().filter(|(index, _)| index % 3 > 0);
    store.remove_objects(&Vec::from_iter(removed.map(|(_, object)| object.handle().hash))).unwrap();
    objects.into_iter().step_by(3).collect()
}

fn assert_objects_are_readable(store: &ObjectStore, objects: &[Object]) {
    for object in objects {
        assert!(store.read_object(&object.handle().hash).unwrap().as_ref() == Some(object));
    }
}

#[tokio::test(start_paused = true)]
async fn removal_frees_space_in_a_segment_that_is_larger_than_the_reserve() {
    let mut process = Process::new(0);
    let store = open_store(&process, "objects");
    let kept_objects = remove_from_large_segment(&process, &store).await;
    tokio::time::sleep(std::time::Duration::from_secs(120)).await;
    assert!(get_free_bytes(&process) > CAPACITY_BYTES / 2, "no space is freed");
    process.restart(true);
    let store = open_store(&process, "objects");
    assert!(!store.has_lost_data());
    assert_objects_are_readable(&store, &kept_objects);
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_during_the_compaction_of_a_large_segment_loses_no_object() {
    for operation_count in 0..60 {
        let mut process = Process::new(operation_count);
        let store = open_store(&process, "objects");
        let kept_objects = remove_from_large_segment(&process, &store).await;
        process.disk.halt_after_operations(operation_count);
        run_background_work().await;
        process.restart(true);
        assert_objects_are_readable(&open_store(&process, "objects"), &kept_objects);
    }
}

#[tokio::test(start_paused = true)]
async fn the_cache_is_evicted_when_another_file_takes_the_reserve() {
    let process = create_process();
    let store = open_store(&process, "objects");
    fill_cache(&store).await;
    let other_file = process.disk.create_file("other").unwrap();
    other_file.write_at(0, &vec![0; get_free_bytes(&process) as usize]).unwrap();
    run_background_work().await;
    assert!(get_free_bytes(&process) > compute_reserve_bytes(CAPACITY_BYTES));
    assert!(store.get_usage().disk_cache_bytes > CAPACITY_BYTES / 4);
}

#[tokio::test(start_paused = true)]
async fn the_cache_yields_its_space_to_another_store_on_the_disk() {
    let process = create_process();
    let (store, fragments) = (open_store(&process, "objects"), open_store(&process, "fragments"));
    fill_cache(&store).await;
    for object in generate_blobs(2, 200_000).take(60) {
        fragments.insert_durable(vec![(object, 0)]).await.unwrap();
        run_background_work().await;
    }
}

fn list_temporary_files(process: &Process) -> Vec<String> {
    let mut names = process.disk.list_files("").unwrap();
    names.retain(|name| name.ends_with(".tmp"));
    names
}

#[tokio::test(start_paused = true)]
async fn a_spill_file_leaves_the_reserve_and_ends_with_its_owner_or_a_crash() {
    let mut process = create_process();
    let (store, chunk) = (open_store(&process, "objects"), vec![1; CHUNK_BYTES as usize]);
    let file = store.create_spill_file().unwrap();
    let error = (0..).find_map(|index| file.write_at(index * CHUNK_BYTES, &chunk).err()).unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    assert!(get_free_bytes(&process) >= compute_reserve_bytes(CAPACITY_BYTES));
    drop(file);
    assert!(list_temporary_files(&process).is_empty());

    let _file = store.create_spill_file().unwrap();
    process.restart(false);
    assert_eq!(list_temporary_files(&process).len(), 1);
    open_store(&process, "objects");
    assert!(list_temporary_files(&process).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_spill_file_becomes_a_blob_without_a_copy_and_is_verified_at_every_read() {
    for operation in ["read_chunk", "read_object", "promote_objects"] {
        let process = create_process();
        let store = open_store(&process, "objects");
        let blob = generate_blobs(0, CAPACITY_BYTES as usize / 4 * 3).next().unwrap();
        let (hash, file) = (blob.handle().hash, store.create_spill_file().unwrap());
        file.write_at(0, blob.bytes()).unwrap();
        let _pin = store.pin(hash);
        file.store_blob(blob.handle(), blob.chunk_hashes().unwrap().to_vec().into()).unwrap();
        assert!(list_temporary_files(&process).is_empty());
        assert_eq!(store.read_object(&hash).unwrap(), Some(blob.clone()));

        let suffix = process.disk.list_files("objects.blob.").unwrap().remove(0);
        let file = process.disk.open_file(&format!("objects.blob.{suffix}")).unwrap().unwrap();
        file.write_at(1000, &[!blob.bytes()[1000]]).unwrap();
        match operation {
            "read_chunk" => assert!(store.read_chunk(&hash, 0).unwrap().is_none()),
            "read_object" => assert!(store.read_object(&hash).unwrap().is_none()),
            _ => assert_eq!(store.promote_objects(vec![(hash, 0)]).await.unwrap(), [hash]),
        }
        assert_eq!(store.find_handle(&hash), None, "{operation}");
    }
}
