//! Measures the store on a real disk: `measure_store DIRECTORY ENTRY_COUNT VALUE_BYTES`.

use hashfold_model::{Hash, Kind, Object};
use hashfold_store::{
    Disk, Log, ObjectStore, ObjectStoreOptions, RealDisk, Result, Table, TableOptions, Update,
    remove_files,
};
use hashfold_transport::Tasks;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_128;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_SIZE: u64 = 1000;
const CACHED_COUNT: u64 = 50_000;
const OBJECT_COUNT: u64 = 16_000;

fn create_key(number: u64) -> Hash {
    let half = xxh3_128(&number.to_le_bytes()).to_le_bytes();
    Hash(std::array::from_fn(|index| half[index % 16]))
}

fn print_cost(label: &str, elapsed: Duration, count: u64) {
    println!("{label:<44}{:>12.2} us", elapsed.as_secs_f64() * 1e6 / count as f64);
}

async fn measure_table(
    disk: &Arc<dyn Disk>,
    tasks: &Tasks,
    entry_count: u64,
    value_bytes: usize,
) -> Result<()> {
    let open = || Table::open(disk.clone(), "table", TableOptions::default(), tasks);
    let table = open()?;
    let start = Instant::now();
    for first in (0..entry_count).step_by(BATCH_SIZE as usize) {
        let keys: Vec<_> = (first..first + BATCH_SIZE).map(create_key).collect();
        table.update_batch(&keys, |_, _| Update::Put(vec![7; value_bytes]))?;
        table.sync().await?;
    }
    print_cost("table: insert, synced batches of 1,000", start.elapsed(), entry_count);
    drop(table);
    let start = Instant::now();
    let table = open()?;
    print_cost("table: open", start.elapsed(), 1);
    for (label, first) in [("table: lookup, present", 0), ("table: lookup, absent", entry_count)] {
        let numbers = (0..500_000).map(|n| first + create_key(n).get_prefix() % entry_count);
        let keys: Vec<_> = numbers.map(create_key).collect();
        let start = Instant::now();
        table.read_batch(&keys, |_, value| assert_eq!(value.is_some(), first == 0))?;
        print_cost(label, start.elapsed(), keys.len() as u64);
    }
    println!("table: {} bytes an entry on disk", table.get_size_bytes() / entry_count);
    Ok(())
}

async fn measure_objects(disk: &Arc<dyn Disk>, tasks: &Tasks) -> Result<()> {
    let store = ObjectStore::open(disk.clone(), ObjectStoreOptions::default(), tasks)?;
    let create_blob = |n: u64, size: usize| Object::from_blob(n.to_le_bytes().repeat(size / 8));
    let blobs: Vec<_> = (0..OBJECT_COUNT).map(|number| create_blob(number, 64 << 10)).collect();
    let start = Instant::now();
    for batch in blobs.chunks(128) {
        store.insert_durable(batch.iter().map(|blob| (blob.clone(), 0)).collect()).await?;
    }
    print_cost("objects: durable 64 KiB, batches of 128", start.elapsed(), OBJECT_COUNT);
    let start = Instant::now();
    (0..OBJECT_COUNT).for_each(|_| _ = black_box(Kind::Blob.hash_bytes(blobs[0].bytes())));
    print_cost("BLAKE3 of 64 KiB", start.elapsed(), OBJECT_COUNT);
    for thread_count in [1, 8] {
        let start = Instant::now();
        std::thread::scope(|scope| {
            for part in blobs.chunks(blobs.len() / thread_count) {
                let read = |blob: &Object| store.read_blob(&blob.handle().hash, 0, 64 << 10);
                scope.spawn(move || {
                    part.iter().for_each(|blob| assert!(matches!(read(blob), Ok(Some(_)))))
                });
            }
        });
        let label = format!("objects: verified read, {thread_count} threads");
        print_cost(&label, start.elapsed(), OBJECT_COUNT / thread_count as u64);
    }
    let blobs: Vec<_> = (0..CACHED_COUNT).map(|number| create_blob(number, 256)).collect();
    let start = Instant::now();
    blobs.into_iter().for_each(|blob| store.insert_cached(blob));
    print_cost("objects: cached 256 B", start.elapsed(), CACHED_COUNT);
    let start = Instant::now();
    for number in 0..500 {
        store.insert_durable(vec![(create_blob(number, 64), 0)]).await?;
    }
    print_cost("objects: one durable 64 B", start.elapsed(), 500);
    Ok(())
}

#[tokio::main]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [_, parent, entry_count, value_bytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: measure_store DIRECTORY ENTRY_COUNT VALUE_BYTES".into());
    };
    let directory = tempfile::tempdir_in(parent)?;
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(directory.path())?);
    let tasks = Tasks::new();
    let (log, _) = Log::open(disk.clone(), "log", &tasks)?;
    let start = Instant::now();
    for _ in 0..500 {
        log.append(&[0; 200]);
        log.sync().await?;
    }
    print_cost("log: one commit", start.elapsed(), 500);
    measure_table(&disk, &tasks, entry_count.parse()?, value_bytes.parse()?).await?;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    remove_files(&*disk, "table")?;
    Ok(measure_objects(&disk, &tasks).await?)
}
