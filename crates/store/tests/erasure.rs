//! The bytes of a removed object leave a segment that is not compacted.

mod common;

use common::{Process, generate_bytes, list_seeds, run_background_work};
use hashfold_model::Object;
use hashfold_store::{Disk, ObjectStore};
use rand::{SeedableRng, rngs::StdRng};

fn open_store(process: &Process) -> ObjectStore {
    ObjectStore::open(process.share_disk(), Default::default(), &process.tasks).unwrap()
}

async fn insert_objects(store: &ObjectStore) -> Vec<Object> {
    let random = &mut StdRng::seed_from_u64(0);
    let objects =
        Vec::from_iter((0..20).map(|_| Object::from_blob(generate_bytes(random, 64..2000))));
    store.insert_durable(objects.iter().map(|object| (object.clone(), 0)).collect()).await.unwrap();
    objects
}

/// Whether a file has the first or the last bytes of `object`.
fn has_remains(process: &Process, object: &Object) -> bool {
    let parts = [&object.bytes()[..16], &object.bytes()[object.bytes().len() - 16..]];
    process.disk.list_files("").unwrap().iter().any(|name| {
        let file = process.disk.open_file(name).unwrap().unwrap();
        let bytes = file.read_range(0, file.get_length().unwrap() as usize).unwrap();
        bytes.windows(16).any(|window| parts.contains(&window))
    })
}

fn assert_intact(store: &ObjectStore, objects: &[Object]) {
    assert!(objects.iter().all(|object| store.verify_object(&object.handle().hash).unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_removed_object_is_erased_and_can_be_stored_again() {
    let mut process = Process::new(0);
    let store = open_store(&process);
    let mut objects = insert_objects(&store).await;
    let removed = objects.remove(7);
    // The second copy, at another position, replaces the first.
    store.insert_durable(vec![(removed.clone(), 1)]).await.unwrap();
    store.remove_objects(&[removed.handle().hash, objects[3].handle().hash]).unwrap();
    store.insert_durable(vec![(objects[3].clone(), 0)]).await.unwrap();
    assert!(has_remains(&process, &removed));
    run_background_work().await;
    process.restart(true);
    assert!(!has_remains(&process, &removed));

    // A rebuilt index has the records after the erased ones.
    process.disk.open_file("objects.durable.index.log").unwrap().unwrap().truncate(0).unwrap();
    let store = open_store(&process);
    run_background_work().await;
    assert_intact(&store, &objects);
    assert!(!store.is_durable(&removed.handle().hash));
}

#[tokio::test(start_paused = true)]
async fn after_a_crash_a_removed_object_is_intact_or_erased() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in list_seeds(100) {
        let mut process = Process::new(seed);
        let store = open_store(&process);
        let mut objects = insert_objects(&store).await;
        run_background_work().await;
        let removed = objects.remove(7);
        store.remove_objects(&[removed.handle().hash]).unwrap();
        process.disk.halt_after_operations(seed % 10);
        run_background_work().await;
        process.restart(true);
        let store = open_store(&process);
        run_background_work().await;
        assert_intact(&store, &objects);
        let is_kept = store.is_durable(&removed.handle().hash);
        match is_kept {
            true => assert_intact(&store, &[removed]),
            false => assert!(!has_remains(&process, &removed), "seed {seed}"),
        }
        outcomes.insert(is_kept);
    }
    assert_eq!(outcomes.len(), 2);
}
