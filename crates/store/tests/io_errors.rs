//! Errors that Linux reports once, or for one file or sector only.

mod common;

use common::{Process, list_seeds};
use hashfold_model::{Hash, Object};
use hashfold_store::{
    CHUNK_BYTES, Disk, DiskFile, Error, Log, ObjectStore, Result, SimulatedDisk, Table,
    TableOptions, remove_files,
};
use hashfold_transport::Tasks;
use std::sync::Arc;
use std::time::Duration;

/// Faults for the files whose names contain `pattern`.
#[derive(Clone, Copy, Default)]
struct Faults {
    pattern: &'static str,
    has_damaged_inode: bool,
    unreadable_offset: Option<u64>,
    fails_syncs: bool,
    fails_truncations: bool,
    /// How long a thread is descheduled after its sync has failed.
    delay_after_failed_sync: Duration,
}

#[derive(Clone)]
struct FaultyDisk(SimulatedDisk, Faults);

struct FaultyFile(FaultyDisk, Arc<dyn DiskFile>);

fn create_error(name: &str) -> Error {
    Error::Corrupt { file: name.into(), detail: "injected".into() }
}

impl FaultyDisk {
    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        match file.name().contains(self.1.pattern) {
            true => Arc::new(FaultyFile(self.clone(), file)),
            false => file,
        }
    }
}

impl Disk for FaultyDisk {
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        if self.1.has_damaged_inode && name.contains(self.1.pattern) {
            return Err(create_error(name));
        }
        Ok(self.0.open_file(name)?.map(|file| self.wrap_file(file)))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.0.create_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        self.0.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.0.remove_file(name)
    }

    fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        self.0.list_files(prefix)
    }

    fn sync_directory(&self) -> Result<()> {
        self.0.sync_directory()
    }
}

impl DiskFile for FaultyFile {
    fn name(&self) -> &str {
        self.1.name()
    }

    fn read_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        self.1.read_at(offset, length, buffer)?;
        let range = offset..offset + buffer.len() as u64;
        let Some(end) = self.0.1.unreadable_offset.filter(|end| range.contains(end)) else {
            return Ok(());
        };
        buffer.truncate((end - offset) as usize);
        Err(create_error(self.name()))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.1.write_at(offset, bytes)
    }

    fn get_length(&self) -> Result<u64> {
        self.1.get_length()
    }

    fn truncate(&self, length: u64) -> Result<()> {
        match self.0.1.fails_truncations {
            true => Err(create_error(self.name())),
            false => self.1.truncate(length),
        }
    }

    fn sync(&self) -> Result<()> {
        let FaultyDisk(disk, faults) = &self.0;
        if faults.fails_syncs {
            disk.fail_next_syncs(1);
        }
        self.1.sync().inspect_err(|_| std::thread::sleep(faults.delay_after_failed_sync))
    }
}

fn open_store(process: &Process, faults: Faults) -> ObjectStore {
    let disk = Arc::new(FaultyDisk(process.disk.clone(), faults));
    ObjectStore::open(disk, Default::default(), &process.tasks).unwrap()
}

fn create_large_blob() -> Object {
    Object::from_blob(vec![1; CHUNK_BYTES as usize + 1])
}

#[tokio::test(start_paused = true)]
async fn a_record_whose_sync_failed_is_durable_once_it_is_replayed() {
    let (mut process, object) = (Process::new(0), Object::from_blob("abc"));
    let hash = object.handle().hash;
    let faults = Faults {
        pattern: ".segment",
        fails_syncs: true,
        fails_truncations: true,
        ..Faults::default()
    };
    open_store(&process, faults).insert_durable(vec![(object.clone(), 0)]).await.unwrap_err();
    process.restart(false);
    open_store(&process, Faults::default()).insert_durable(vec![(object, 0)]).await.unwrap();
    process.restart(true);
    assert!(open_store(&process, Faults::default()).verify_object(&hash).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_sync_fails_every_concurrent_promotion_of_its_blob() {
    let process = Process { disk: SimulatedDisk::new(0), tasks: Tasks::new() };
    let delay_after_failed_sync = Duration::from_millis(200);
    let store = open_store(
        &process,
        Faults { pattern: ".cached", delay_after_failed_sync, ..Faults::default() },
    );
    let writer = store.create_blob_writer(None).unwrap();
    for (index, chunk) in (0..).zip(create_large_blob().bytes().chunks(CHUNK_BYTES as usize)) {
        writer.write_chunk(index, chunk.to_vec().into()).unwrap();
    }
    let hash = writer.finish(None, hashfold_store::Retention::Cached).await.unwrap().hash;
    process.disk.fail_next_syncs(1);
    let promote_blob = || store.promote_objects(vec![(hash, 0)]);
    _ = tokio::join!(promote_blob(), promote_blob());
    assert!(!store.is_durable(&hash));
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_file_cannot_be_opened_is_reported_lost() {
    for (pattern, object) in
        [(".segment", Object::from_blob("abc")), (".blob.", create_large_blob())]
    {
        let (mut process, hash) = (Process::new(0), object.handle().hash);
        let store = open_store(&process, Faults::default());
        store.insert_durable(vec![(object, 0)]).await.unwrap();
        common::run_background_work().await;
        process.restart(false);
        let faults = Faults { pattern, has_damaged_inode: true, ..Faults::default() };
        let store = open_store(&process, faults);
        assert!(store.has_lost_data() && !store.is_durable(&hash), "{pattern}");
        assert_eq!(store.get_usage().durable_count, 0, "{pattern}");
        assert!(!store.verify_object(&hash).unwrap(), "{pattern}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_sector_is_data_loss_but_keeps_earlier_log_records() {
    let mut process = Process::new(0);
    let (log, _) = Log::open(process.share_disk(), "test", &process.tasks).unwrap();
    (0..4).for_each(|_| log.append(&[1; 1000]));
    // A power loss may keep the header from before the last commit.
    let file = process.disk.open_file("test.log").unwrap().unwrap();
    let old_header = file.read_range(0, 512).unwrap();
    log.sync().await.unwrap();
    file.write_at(0, &old_header).unwrap();
    process.restart(false);
    let faults = Faults { unreadable_offset: Some(4096), ..Faults::default() };
    let disk = Arc::new(FaultyDisk(process.disk.clone(), faults));
    let (_, recovery) = Log::open(disk, "test", &process.tasks).unwrap();
    assert_eq!((recovery.records.len(), recovery.has_lost_data), (3, true));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_whose_removal_is_interrupted_never_looks_intact() {
    let open_table = |process: &Process| {
        Table::open(process.share_disk(), "test", TableOptions::default(), &process.tasks).unwrap()
    };
    for seed in list_seeds(200) {
        let mut process = Process::new(seed);
        let table = open_table(&process);
        table.write_batch(&[(Hash::default(), Some(b"value"))]).unwrap();
        table.sync().await.unwrap();
        process.restart(false);
        process.disk.open_file("test.log").unwrap().unwrap().truncate(512).unwrap();
        assert!(open_table(&process).has_lost_data());
        process.disk.halt_after_operations(seed % 4);
        _ = remove_files(&process.disk, "test");
        process.restart(true);
        let table = open_table(&process);
        assert!(table.is_new() || table.has_lost_data(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_whose_inode_is_damaged_is_replaced_and_reports_data_loss() {
    let mut process = Process::new(0);
    let (log, _) = Log::open(process.share_disk(), "test", &process.tasks).unwrap();
    log.append(b"lost");
    log.sync().await.unwrap();
    process.restart(false);
    let faults = Faults { has_damaged_inode: true, ..Faults::default() };
    let disk = Arc::new(FaultyDisk(process.disk.clone(), faults));
    let (log, recovery) = Log::open(disk, "test", &process.tasks).unwrap();
    assert_eq!((recovery.records.len(), recovery.has_lost_data, recovery.is_new), (0, true, false));
    log.append(b"kept");
    log.sync().await.unwrap();
    process.restart(true);
    let (_, recovery) = Log::open(process.share_disk(), "test", &process.tasks).unwrap();
    assert_eq!((recovery.records, recovery.has_lost_data), (vec!["kept".into()], true));
}

#[test]
fn the_latest_replacement_of_a_damaged_inode_takes_its_name() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |entry, text| std::fs::write(directory.path().join(entry), text).unwrap();
    write_file("test.log", "first");
    write_file("test.log~2", "second");
    write_file("test.log~10", "third");
    let disk = hashfold_store::RealDisk::open(directory.path()).unwrap();
    assert_eq!(disk.list_files("test.").unwrap(), ["log"]);
    assert_eq!(disk.open_file("test.log").unwrap().unwrap().read_range(0, 5).unwrap(), b"third");
    disk.create_file("new").unwrap().write_at(0, b"fourth").unwrap();
    disk.rename_file("new", "test.log").unwrap();
    assert_eq!(std::fs::read(directory.path().join("test.log~10")).unwrap(), b"fourth");
    disk.remove_file("test.log").unwrap();
    assert!(disk.list_files("test.").unwrap().is_empty());
}
