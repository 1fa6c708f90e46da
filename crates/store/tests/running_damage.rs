//! Files that are deleted or truncated while a store has them open.

mod common;

use common::Process;
use hashfold_model::{Hash, Object};
use hashfold_store::{Disk, Log, ObjectStore, ObjectStoreOptions, RealDisk, Table, TableOptions};
use std::time::Duration;

const FIRST_SEGMENT: &str = "objects.durable.00000000.segment";

fn open_store(process: &Process) -> ObjectStore {
    let options = ObjectStoreOptions { segment_bytes: 4096, ..Default::default() };
    ObjectStore::open(process.share_disk(), options, &process.tasks).unwrap()
}

async fn insert_blob(store: &ObjectStore, byte: u8, length: usize) -> Hash {
    let object = Object::from_blob(vec![byte; length]);
    store.insert_durable(vec![(object.clone(), 0)]).await.unwrap();
    object.handle().hash
}

#[tokio::test(start_paused = true)]
async fn a_deleted_active_segment_takes_no_object_and_its_own_are_reported_lost() {
    let mut process = Process::new(0);
    let store = open_store(&process);
    let (earlier, mut losses) = (insert_blob(&store, 1, 100).await, store.subscribe_losses());
    process.disk.remove_file(FIRST_SEGMENT).unwrap();
    let later = insert_blob(&store, 2, 100).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(losses.try_recv().unwrap().handle.hash, earlier);
    assert!(!store.is_durable(&earlier));
    process.restart(true);
    assert!(open_store(&process).verify_object(&later).unwrap());
}

#[tokio::test(start_paused = true)]
async fn verification_copies_the_objects_of_a_deleted_segment_that_is_still_open() {
    let mut process = Process::new(0);
    let (store, mut hashes) = (open_store(&process), Vec::new());
    for byte in 0..10 {
        hashes.push(insert_blob(&store, byte, 3000).await);
    }
    assert!(store.verify_object(&hashes[0]).unwrap());
    process.disk.remove_file(FIRST_SEGMENT).unwrap();
    assert!(store.verify_object(&hashes[0]).unwrap());
    process.restart(true);
    let store = open_store(&process);
    assert!(hashes.iter().all(|hash| store.verify_object(hash).unwrap()));
}

#[test]
fn a_real_file_notices_its_deletion() {
    let directory = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(directory.path()).unwrap();
    let file = disk.create_file("first").unwrap();
    disk.rename_file("first", "second").unwrap();
    assert!(!file.is_unlinked());
    disk.remove_file("second").unwrap();
    assert!(file.is_unlinked());
}

#[tokio::test(start_paused = true)]
async fn a_table_whose_log_is_truncated_keeps_its_updates_and_takes_more() {
    let create_key = |number: u8| Hash([number; 32]);
    for syncs_after_truncation in [false, true] {
        let mut process = Process::new(0);
        let open_table = |process: &Process| {
            let options = TableOptions { memory_table_bytes: 10_000, ..Default::default() };
            Table::open(process.share_disk(), "test", options, &process.tasks).unwrap()
        };
        let table = open_table(&process);
        let write_values = |numbers: std::ops::Range<u8>| {
            for number in numbers {
                table.write_batch(&[(create_key(number), Some(&[number; 1000]))]).unwrap();
            }
        };
        // The flush of the first table fails, so the log also has updates of the second.
        write_values(0..12);
        process.disk.set_capacity(Some(process.disk.get_used_bytes() + 14_000));
        table.sync().await.unwrap();
        process.disk.open_file("test.log").unwrap().unwrap().truncate(512).unwrap();
        process.disk.set_capacity(None);
        if syncs_after_truncation {
            write_values(12..13);
            table.sync().await.unwrap();
        }
        write_values(12..100);
        table.sync().await.unwrap();
        process.restart(true);
        let table = open_table(&process);
        assert!(!table.has_lost_data());
        for number in 0..100 {
            assert_eq!(table.get(&create_key(number)).unwrap().unwrap(), &[number; 1000][..]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_log_acknowledges_nothing_until_it_is_rewritten() {
    let mut process = Process::new(0);
    let open_log = |process: &Process| Log::open(process.share_disk(), "test", &process.tasks);
    let (log, _) = open_log(&process).unwrap();
    process.disk.remove_file("test.log").unwrap();
    log.append(b"first");
    log.sync().await.unwrap_err();
    log.rewrite(vec!["first".into()]).await.unwrap();
    log.append(b"second");
    log.sync().await.unwrap();
    process.restart(true);
    assert_eq!(open_log(&process).unwrap().1.records, ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_table_rewrites_each_file_that_is_deleted() {
    let create_key = |number: u8| Hash([number; 32]);
    let open_table = |process: &Process| {
        let options = TableOptions { memory_table_bytes: 10_000, ..Default::default() };
        Table::open(process.share_disk(), "test", options, &process.tasks).unwrap()
    };
    for file_index in 0..3 {
        let mut process = Process::new(0);
        let table = open_table(&process);
        for number in 0..45 {
            table.write_batch(&[(create_key(number), Some(&[number; 1000]))]).unwrap();
            table.sync().await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let suffixes = process.disk.list_files("test.").unwrap();
        assert_eq!(suffixes, ["0-3.run", "3-4.run", "log"]);
        process.disk.remove_file(&format!("test.{}", suffixes[file_index])).unwrap();
        tokio::time::sleep(Duration::from_secs(5)).await;
        table.write_batch(&[(create_key(45), Some(&[45; 1000]))]).unwrap();
        table.sync().await.unwrap();
        process.restart(true);
        let table = open_table(&process);
        assert!(!table.has_lost_data(), "{} was deleted", suffixes[file_index]);
        for number in 0..46 {
            assert_eq!(table.get(&create_key(number)).unwrap().unwrap(), &[number; 1000][..]);
        }
    }
}
