//! The table against a model, under crashes, damage and concurrency.

mod common;

use bytes::Bytes;
use common::{Process, generate_bytes, list_seeds, run_background_work};
use hashfold_model::{Hash, Kind};
use hashfold_store::{Disk, Error, RealDisk, Result, Table, TableOptions, Update};
use hashfold_transport::Tasks;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::sync::Arc;

type Model = BTreeMap<Hash, Bytes>;

fn open_table(process: &Process, tolerates_data_loss: bool) -> Result<Table> {
    let options = TableOptions {
        memory_table_bytes: 8 << 10,
        block_cache_bytes: 32 << 10,
        tolerates_data_loss,
        detects_old_log: true,
    };
    Table::open(process.share_disk(), "test", options, &process.tasks)
}

/// Even numbers give uniform keys, and odd numbers give keys with one common prefix.
fn create_key(number: u32) -> Hash {
    let mut key = Kind::Blob.hash_bytes(&number.to_le_bytes());
    if number % 2 == 1 {
        key.0[..20].fill(0x80);
    }
    key
}

fn read_all(table: &Table, page_size: usize) -> Result<Model> {
    let (mut entries, mut next) = (Model::new(), Some(Hash::default()));
    while let Some(start) = next {
        let page = table.scan(start, page_size)?;
        next = page.get(page_size - 1).and_then(|(key, _)| key.get_successor());
        if let [_, inner @ .., _] = &page[..]
            && let (Some((first_key, _)), Some((last_key, _))) = (inner.first(), inner.last())
        {
            let mut visited = Vec::new();
            let add_entry = |key, value: &[u8]| visited.push((key, value.to_vec().into()));
            table.visit_range(*first_key..=*last_key, usize::MAX, add_entry)?;
            assert_eq!(visited, inner);
        }
        entries.extend(page);
    }
    Ok(entries)
}

/// Applies a random batch to both, and checks the old values. Returns `None` if the table failed.
fn apply_random_batch(table: &Table, model: &Model, random: &mut StdRng) -> Option<Model> {
    let mut model = model.clone();
    let key_count = random.random_range(1..50);
    let keys: Vec<Hash> = (0..key_count).map(|_| create_key(random.random_range(0..400))).collect();
    let result = table.update_batch(&keys, |index, old_value| {
        assert_eq!(old_value, model.get(&keys[index]).map(|value| &value[..]));
        let max_length = match random.random_range(0..100) {
            0..10 => return Update::Keep,
            10..35 => {
                model.remove(&keys[index]);
                return Update::Delete;
            }
            35 => 6000,
            _ => 100,
        };
        let value = generate_bytes(random, 0..max_length);
        model.insert(keys[index], value.clone().into());
        Update::Put(value)
    });
    result.ok().map(|()| model)
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_a_prefix_with_every_synced_batch() {
    for seed in list_seeds(200) {
        let (mut process, mut random) = (Process::new(seed), StdRng::seed_from_u64(seed));
        // The states from the last synced one to the current one.
        let mut states = vec![Model::new()];
        for _ in 0..8 {
            let table = process.open_with_crash(&mut random, |process| open_table(process, false));
            assert!(!table.has_lost_data(), "seed {seed}");
            let recovered = read_all(&table, random.random_range(1..200)).unwrap();
            assert!(states.contains(&recovered), "seed {seed}");
            states = vec![recovered];
            for _ in 0..random.random_range(0..120) {
                let current = &states[states.len() - 1];
                match random.random_range(0..30) {
                    0 => process.inject_random_fault(&mut random),
                    1..4 => run_background_work().await,
                    4 => assert_eq!(read_all(&table, 37).unwrap(), *current, "seed {seed}"),
                    5..9 if table.sync().await.is_ok() => _ = states.drain(..states.len() - 1),
                    _ => states.extend(apply_random_batch(&table, current, &mut random)),
                }
            }
            process.restart(random.random_bool(0.7));
        }
    }
}

/// Writes each key once, so that a damaged table cannot return an older value.
async fn fill_table(table: &Table, numbers: std::ops::Range<u32>) -> Model {
    let model: Model = numbers.map(|n| (create_key(n), vec![n as u8; 80].into())).collect();
    for (index, (key, value)) in model.iter().enumerate() {
        table.write_batch(&[(*key, Some(value))]).unwrap();
        if index % 50 == 0 {
            run_background_work().await;
        }
    }
    table.sync().await.unwrap();
    model
}

fn damage_random_file(process: &Process, seed: u64) {
    let name = match seed % 3 {
        0 => process.disk.truncate_random_file("test").unwrap(),
        _ => process.disk.flip_random_bit("test").unwrap(),
    };
    if seed % 3 == 1 {
        process.disk.remove_file(&name).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_strict_table_never_hides_damage() {
    for seed in list_seeds(90) {
        let mut process = Process::new(seed);
        let model = fill_table(&open_table(&process, false).unwrap(), 0..1000).await;
        process.restart(false);
        damage_random_file(&process, seed);
        let table = open_table(&process, false).unwrap();
        let mut has_failed = false;
        for (key, value) in &model {
            match table.get(key) {
                Err(Error::Corrupt { .. }) => has_failed = true,
                result => assert_eq!(result.unwrap().as_ref(), Some(value), "seed {seed}"),
            }
        }
        process.restart(true);
        assert_eq!(open_table(&process, false).unwrap().has_lost_data(), has_failed, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tolerant_table_reports_damage_once_and_can_be_repaired() {
    for seed in list_seeds(90) {
        let mut process = Process::new(seed);
        let model = fill_table(&open_table(&process, true).unwrap(), 0..1000).await;
        process.restart(false);
        damage_random_file(&process, seed);
        let table = open_table(&process, true).unwrap();
        let remaining = read_all(&table, 100).unwrap();
        assert!(remaining.iter().all(|(key, value)| model[key] == value), "seed {seed}");
        assert!(table.has_lost_data() || remaining == model, "seed {seed}");
        for (key, value) in &model {
            assert_eq!(table.get(key).unwrap().as_ref(), remaining.get(key), "seed {seed}");
            if !remaining.contains_key(key) {
                table.write_batch(&[(*key, Some(value))]).unwrap();
            }
        }
        run_background_work().await;
        table.clear_data_loss().await.unwrap();
        process.restart(true);
        let table = open_table(&process, true).unwrap();
        assert_eq!(read_all(&table, 100).unwrap(), model, "seed {seed}");
        assert!(!table.has_lost_data(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_whose_files_are_all_deleted_reports_data_loss() {
    // One entry stays in the log, and the others cause flushes.
    for entry_count in [1, 1000] {
        let mut process = Process::new(0);
        fill_table(&open_table(&process, true).unwrap(), 0..entry_count).await;
        process.restart(true);
        for suffix in process.disk.list_files("test.").unwrap() {
            process.disk.remove_file(&format!("test.{suffix}")).unwrap();
        }
        let table = open_table(&process, true).unwrap();
        assert!(table.has_lost_data() && !table.is_new(), "{entry_count} entries");
        process.restart(true);
        hashfold_store::remove_files(&process.disk, "test").unwrap();
        assert!(open_table(&process, true).unwrap().is_new(), "{entry_count} entries");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_copy_of_the_log_counts_as_data_loss() {
    // The second case flushes after the copy.
    for entry_count in [11, 500] {
        let mut process = Process::new(0);
        let table = open_table(&process, true).unwrap();
        fill_table(&table, 0..10).await;
        let file = process.disk.open_file("test.log").unwrap().unwrap();
        let old_log = file.read_range(0, file.get_length().unwrap() as usize).unwrap();
        fill_table(&table, 10..entry_count).await;
        process.restart(false);
        process.disk.create_file("test.log").unwrap().write_at(0, &old_log).unwrap();
        for is_power_loss in [false, true] {
            let table = open_table(&process, true).unwrap();
            assert!(table.has_lost_data(), "{entry_count} entries");
            // The runs stay, so only the entries since the last flush are lost.
            let kept_count = read_all(&table, 100).unwrap().len() as u32;
            assert!((entry_count * 2 / 3..entry_count).contains(&kept_count), "{kept_count}");
            process.restart(is_power_loss);
        }
        open_table(&process, true).unwrap().clear_data_loss().await.unwrap();
        process.restart(true);
        assert!(!open_table(&process, true).unwrap().has_lost_data(), "{entry_count} entries");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_bounds_memory_until_space_returns() {
    let mut process = Process::new(0);
    let table = open_table(&process, false).unwrap();
    process.disk.set_capacity(Some(process.disk.get_used_bytes()));
    let write = |number| table.write_batch(&[(create_key(number), Some(&[0; 100]))]);
    let written_count = (0..1000).take_while(|number| write(*number).is_ok()).count();
    assert!(matches!(write(1000), Err(Error::DiskFull { .. })));
    assert!(matches!(table.sync().await, Err(Error::DiskFull { .. })));
    process.disk.set_capacity(None);
    write(1000).unwrap();
    table.sync().await.unwrap();
    process.restart(true);
    let table = open_table(&process, false).unwrap();
    assert_eq!(read_all(&table, 100).unwrap().len(), written_count + 1);
}

#[tokio::test(start_paused = true)]
async fn merges_reclaim_the_space_of_replaced_values() {
    let process = Process::new(0);
    let table = open_table(&process, false).unwrap();
    for _ in 0..40 {
        fill_table(&table, 0..500).await;
    }
    assert!(process.disk.get_used_bytes() < 4 * 500 * 116, "{}", process.disk.get_used_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_updates_on_a_real_disk_are_atomic() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(directory.path()).unwrap());
    let options = TableOptions { memory_table_bytes: 64 << 10, ..TableOptions::default() };
    let open = || Table::open(disk.clone(), "test", options.clone(), &Tasks::new()).unwrap();
    let decode =
        |value: Option<&[u8]>| value.map_or(0, |v| u32::from_le_bytes(v.try_into().unwrap()));
    let keys: Vec<Hash> = (0..2000).map(create_key).collect();
    let table = open();
    let increment_all = || {
        for round in 1..=10 {
            for batch in keys.chunks(100) {
                let increment = |old| Update::Put(u32::to_le_bytes(old + 1).into());
                table.update_batch(batch, |_, old| increment(decode(old))).unwrap();
            }
            table.read_batch(&keys, |_, value| assert!(decode(value) >= round)).unwrap();
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(increment_all)));
    table.sync().await.unwrap();
    drop(table);
    open().read_batch(&keys, |_, value| assert_eq!(decode(value), 40)).unwrap();
}
