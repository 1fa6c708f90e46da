//! The log against a model, under crashes and damage.

mod common;

use bytes::Bytes;
use common::{Process, generate_bytes, list_seeds};
use hashfold_store::{Disk, Error, Log, LogRecovery, RealDisk, Result};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::time::Duration;
use tokio::time::Instant;

fn open_log(process: &Process) -> Result<(Log, LogRecovery)> {
    Log::open(process.share_disk(), "test", &process.tasks)
}

/// Returns the first violation of the log's contract.
async fn run_crash_history(seed: u64, ignores_syncs: bool) -> std::result::Result<(), String> {
    let (mut process, mut random) = (Process::new(seed), StdRng::seed_from_u64(seed));
    process.disk.set_ignores_syncs(ignores_syncs);
    // Each possible content with its synced record count. A failed rewrite adds one.
    let mut candidates: Vec<(Vec<Bytes>, usize)> = vec![(Vec::new(), 0)];
    for _ in 0..8 {
        let (log, recovery) = process.open_with_crash(&mut random, open_log);
        let is_match = |(records, synced_count): &(Vec<Bytes>, usize)| {
            records.starts_with(&recovery.records) && recovery.records.len() >= *synced_count
        };
        if recovery.has_lost_data || !candidates.iter().any(is_match) {
            return Err(format!("seed {seed}: recovered {} records", recovery.records.len()));
        }
        candidates = vec![(recovery.records.clone(), recovery.records.len())];
        for _ in 0..random.random_range(0..60) {
            let record = Bytes::from(generate_bytes(&mut random, 0..1500));
            match random.random_range(0..20) {
                0..2 => process.inject_random_fault(&mut random),
                2 => {
                    if log.rewrite(vec![record.clone()]).await.is_ok() {
                        candidates.clear();
                    }
                    candidates.push((vec![record], 1));
                }
                3..8 if log.sync().await.is_ok() => {
                    candidates.iter_mut().for_each(|(records, count)| *count = records.len());
                }
                _ => {
                    log.append(&record);
                    candidates.iter_mut().for_each(|(records, _)| records.push(record.clone()));
                }
            }
        }
        process.restart(random.random_bool(0.7));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_a_prefix_with_every_synced_record() {
    for seed in list_seeds(500) {
        assert_eq!(run_crash_history(seed, false).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_model_detects_a_disk_that_ignores_syncs() {
    assert!(run_crash_history(0, true).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn damage_to_synced_records_is_reported_until_a_rewrite() {
    let mut loss_count = 0;
    for seed in list_seeds(200) {
        let mut process = Process::new(seed);
        let (log, _) = open_log(&process).unwrap();
        let records: Vec<Bytes> = (0..20).map(|index| vec![index; 100].into()).collect();
        for record in &records {
            log.append(record);
            log.sync().await.unwrap();
        }
        process.restart(false);
        match seed % 2 {
            0 => process.disk.flip_random_bit("test").unwrap(),
            _ => process.disk.truncate_random_file("test").unwrap(),
        };
        let (_, recovery) = open_log(&process).unwrap();
        assert!(records.starts_with(&recovery.records), "seed {seed}");
        assert!(recovery.has_lost_data || recovery.records == records, "seed {seed}");
        loss_count += u32::from(recovery.has_lost_data);
        process.restart(true);
        let (log, second_recovery) = open_log(&process).unwrap();
        assert_eq!(second_recovery.has_lost_data, recovery.has_lost_data, "seed {seed}");
        log.rewrite(Vec::new()).await.unwrap();
        process.restart(true);
        assert!(!open_log(&process).unwrap().1.has_lost_data, "seed {seed}");
    }
    assert!(loss_count > 0);
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_last_commit_is_reported_after_a_sync_of_the_header() {
    for seed in list_seeds(200) {
        let mut process = Process::new(seed);
        let (log, _) = open_log(&process).unwrap();
        log.append(&[1; 2000]);
        log.sync().await.unwrap();
        log.sync_header().await.unwrap();
        process.restart(true);
        process.disk.flip_random_bit("test").unwrap();
        let (_, recovery) = open_log(&process).unwrap();
        assert!(recovery.has_lost_data || recovery.records.len() == 1, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_syncs_share_a_commit_and_a_rewrite_keeps_later_records() {
    let mut process = Process::new(0);
    let latency = Duration::from_millis(10);
    process.disk.set_sync_latency(latency);
    let (log, recovery) = open_log(&process).unwrap();
    assert!(recovery.is_new);
    let commit = async |record: &[u8]| {
        log.append(record);
        log.sync().await.unwrap();
    };
    let start = Instant::now();
    tokio::join!(biased; commit(b"a"), commit(b"b"), commit(b"c"));
    log.sync().await.unwrap();
    assert_eq!(start.elapsed(), latency);

    let rewrite = async { log.rewrite(vec!["snapshot".into()]).await.unwrap() };
    tokio::join!(biased; commit(b"replaced"), rewrite, commit(b"kept"));
    process.restart(true);
    assert_eq!(open_log(&process).unwrap().1.records, ["snapshot", "kept"]);
}

#[test]
fn a_real_directory_is_locked_and_has_a_format_version() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data/store");
    let disk = RealDisk::open(&path).unwrap();
    assert!(matches!(RealDisk::open(&path), Err(Error::Locked { .. })));
    drop(disk);
    let mut disk = RealDisk::open(&path).unwrap();
    for earlier_name in (1..7).map(|version| format!("format.hashfold-store-{version}")) {
        disk.rename_file("format.hashfold-store-7", &earlier_name).unwrap();
        drop(disk);
        disk = RealDisk::open(&path).unwrap();
        assert_eq!(disk.list_files("format.").unwrap(), ["hashfold-store-7"]);
    }
    disk.rename_file("format.hashfold-store-7", "format.hashfold-store-8").unwrap();
    drop(disk);
    assert!(matches!(RealDisk::open(&path), Err(Error::UnsupportedFormat { .. })));
}
