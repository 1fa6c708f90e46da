//! Threads that find the memory cache full write to the disk concurrently.

use hashfold_model::Object;
use hashfold_store::{Disk, DiskFile, ObjectStore, ObjectStoreOptions, Result, SimulatedDisk};
use hashfold_transport::Tasks;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

const THREAD_COUNT: u8 = 4;
const BLOB_BYTES: usize = 2 << 20;

/// Blocks the creation of a blob's file until every thread is creating one.
struct BarrierDisk {
    inner: SimulatedDisk,
    creation_count: Mutex<u8>,
    changed: Condvar,
}

impl Disk for BarrierDisk {
    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        if name.starts_with("objects.blob.") {
            let mut count = self.creation_count.lock().unwrap();
            *count += 1;
            self.changed.notify_all();
            let (timeout, is_incomplete) =
                (Duration::from_secs(60), |n: &mut u8| *n < THREAD_COUNT);
            let (count, _) =
                self.changed.wait_timeout_while(count, timeout, is_incomplete).unwrap();
            assert_eq!(*count, THREAD_COUNT);
        }
        self.inner.create_file(name)
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        self.inner.open_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.inner.remove_file(name)
    }

    fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        self.inner.list_files(prefix)
    }

    fn sync_directory(&self) -> Result<()> {
        self.inner.sync_directory()
    }
}

#[tokio::test(start_paused = true)]
async fn each_inserting_thread_writes_another_blob() {
    let (inner, (creation_count, changed)) = (SimulatedDisk::new(0), Default::default());
    let disk = Arc::new(BarrierDisk { inner, creation_count, changed });
    let options = ObjectStoreOptions { memory_cache_bytes: 1 << 20, ..Default::default() };
    let store = &ObjectStore::open(disk, options, &Tasks::simulated()).unwrap();
    let blobs =
        Vec::from_iter((0..THREAD_COUNT).map(|byte| Object::from_blob(vec![byte; BLOB_BYTES])));
    std::thread::scope(|scope| {
        blobs.iter().for_each(|blob| _ = scope.spawn(|| store.insert_cached(blob.clone())));
    });
    assert_eq!(store.get_usage().memory_cache_bytes, 0);
    for blob in blobs {
        assert_eq!(store.read_object(&blob.handle().hash).unwrap(), Some(blob));
    }
}
