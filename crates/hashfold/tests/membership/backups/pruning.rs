//! `backup prune`, beside uploads, delayed requests, crashes and take-overs.

use super::{Bucket, URL, check_object, find_driver, lookup_result, put_bytes, read_status};
use super::{run_echo, send_operator_request, wait_until_current};
use crate::common::s3_server::Fault;
use crate::common::{Cluster, generate_bytes, get_count, hash_blob, wait_until};
use serde_json::{Value, json};
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

const PRUNE_COMMAND: [&str; 4] = ["backup", "prune", "--keep", "0s"];
/// `--keep` counts from the prune's start. This pause between two events keeps the horizon between them.
const PRUNE_START_MARGIN: Duration = Duration::from_secs(15);

fn start_backup(node_count: usize, options: &[&str]) -> (Bucket, Cluster) {
    let bucket = Bucket::start();
    let cluster = bucket.start_cluster(node_count);
    bucket.run_command(&cluster, &[&["backup", "start", URL], options].concat()).expect_status(0);
    (bucket, cluster)
}

fn prune_backup(cluster: &Cluster, keep: &str) -> u64 {
    let status = cluster.expect_success(&["backup", "prune", "--keep", keep]).get_last_record();
    get_count(&status, "deleted_file_count")
}

fn spawn_prune(cluster: &Cluster) -> Child {
    cluster.create_command(&PRUNE_COMMAND).stdout(Stdio::null()).spawn().unwrap()
}

/// Stores a large blob in the backup, and deletes it.
fn save_and_delete_blob(cluster: &Cluster) -> Vec<u8> {
    let bytes = generate_bytes(2 << 20, 1);
    let hash = put_bytes(cluster, &bytes);
    wait_until_current(cluster);
    cluster.expect_success(&["delete", &hash]);
    bytes
}

fn restore_whole_backup(bucket: &Bucket, source: &Cluster, options: &[&str]) -> Cluster {
    let restored = bucket.restore_cluster(source, 1, &[&[URL], options].concat());
    assert_eq!(read_status(&restored)["restore"]["lost_object_count"], 0);
    restored
}

#[test]
fn a_prune_frees_deleted_objects_covered_manifests_and_orphans_and_keeps_the_rest() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(3);
    source.run_command(&PRUNE_COMMAND).expect_invalid_input(&["no backup runs"]);
    // Each batch gets kept and deleted objects.
    let mut hashes =
        Vec::from_iter((0..20).map(|seed| put_bytes(&source, &generate_bytes(100_000, seed))));
    hashes.extend((0..2).map(|seed| put_bytes(&source, &generate_bytes(9 << 20, seed))));
    let (token, shared_hash) =
        (source.create_token("other", "admin"), put_bytes(&source, b"shared"));
    source.run_with_token(&token, &["put", "upload"]).expect_status(0);
    source.run_with_token(&token, &PRUNE_COMMAND).expect_status(2);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    for seed in 0..40 {
        hashes.push(put_bytes(&source, &generate_bytes(8000, seed)));
        wait_until_current(&source);
    }
    let output = run_echo(&source, "kept");
    let deleted_hashes = Vec::from_iter(hashes.iter().step_by(2).map(String::as_str));
    source.expect_success(&[&["delete", &shared_hash], &deleted_hashes[..]].concat());
    assert_eq!(prune_backup(&source, "1h"), 0);

    let (orphan, foreign_file) = (format!("objects/{:032x}.1-3", 7), "objects/notes.txt");
    for name in [&orphan, foreign_file] {
        bucket.send_request(&format!("PUT /data/backup/{name}"), b"bytes");
    }
    assert!(prune_backup(&source, "0s") > 40);
    let names = bucket.list_files("");
    assert!(!names.contains(&orphan) && names.contains(&foreign_file.into()), "{names:?}");
    assert!(bucket.list_files("manifests/").len() < 10, "{names:?}");
    // The procedure has 113 kB.
    let kept_bytes = (9 << 20) + 10 * 100_000 + 20 * 8000 + 113_000;
    assert!((kept_bytes..kept_bytes + 80_000).contains(&bucket.sum_file_bytes()), "{names:?}");

    // The next session reads the base, and the next prune replaces it.
    source.kill_all_nodes();
    source.launch_nodes(&["cluster", "up"], &bucket.list_variables());
    bucket.server.take_requests();
    prune_backup(&source, "0s");
    assert!(bucket.take_uploaded_bytes() < 300_000);
    assert_eq!(bucket.list_files("bases/").len(), 1);
    source.kill_all_nodes();
    let restored = restore_whole_backup(&bucket, &source, &[]);
    hashes.iter().skip(1).step_by(2).for_each(|hash| check_object(&restored, hash));
    for hash in [deleted_hashes[0], deleted_hashes[10], deleted_hashes[30], &shared_hash] {
        restored.run_command(&["get", hash]).expect_status(2);
    }
    assert_eq!(restored.run_with_token(&token, &["get", &shared_hash]).stdout, b"shared");
    assert_eq!(lookup_result(&restored, &output), output["result"]);
    assert_eq!(restored.get_result(&output), b"kept");
}

#[test]
fn a_prune_keeps_what_a_restore_to_a_time_within_its_duration_needs() {
    let (bucket, source) = start_backup(1, &[]);
    let read_time = || {
        wait_until_current(&source);
        // A manifest's time has a resolution of 1 ms.
        std::thread::sleep(Duration::from_millis(2));
        SystemTime::now()
    };
    let format_time = |time| humantime::format_rfc3339_millis(time).to_string();
    let early_time = format_time(read_time());
    let early_hash = hash_blob(save_and_delete_blob(&source));
    let late_hash = put_bytes(&source, &generate_bytes(2 << 20, 2));
    let time = read_time();
    std::thread::sleep(PRUNE_START_MARGIN);
    source.expect_success(&["delete", &late_hash]);
    let keep = format!("{}ms", time.elapsed().unwrap().as_millis());
    prune_backup(&source, &keep);
    assert_eq!(bucket.list_files("objects/").len(), 1);

    let restored = restore_whole_backup(&bucket, &source, &["--restore-time", &format_time(time)]);
    check_object(&restored, &late_hash);
    restored.run_command(&["get", &early_hash]).expect_status(2);
    restore_whole_backup(&bucket, &source, &[]).run_command(&["get", &late_hash]).expect_status(2);
    let arguments =
        ["cluster", "up", "--nodes", "1", "--restore-from", URL, "--restore-time", &early_time];
    let cluster = source.copy_credentials();
    bucket.run_command(&cluster, &arguments).expect_invalid_input(&["is pruned"]);
    bucket.run_command(&cluster, &[&arguments[..], &["--take-over"]].concat()).expect_status(2);
}

/// Uploads a deleted blob again while the prune's request that passes `is_selected` is delayed.
fn check_upload_during_prune(is_selected: fn(&str) -> bool) {
    let (bucket, source) = start_backup(1, &[]);
    let bytes = save_and_delete_blob(&source);
    let requests = bucket.suspend_requests(is_selected);
    let mut prune = spawn_prune(&source);
    let request = requests.wait_for_request();
    drop(requests);
    let hash = put_bytes(&source, &bytes);
    wait_until_current(&source);
    drop(request);
    assert!(prune.wait().unwrap().success());
    assert_eq!(bucket.list_files("objects/").len(), 1);
    check_object(&restore_whole_backup(&bucket, &source, &[]), &hash);
}

#[test]
fn an_object_that_is_uploaded_again_before_its_retirement_is_saved_again() {
    check_upload_during_prune(|line| line.starts_with("PUT /data/backup/bases/"));
}

#[test]
fn a_delayed_deletion_does_not_hit_a_later_upload() {
    check_upload_during_prune(|line| line.starts_with("DELETE /data/backup/objects/"));
}

#[test]
fn a_prune_keeps_an_object_that_was_deleted_at_its_horizon_and_uploaded_again() {
    let (bucket, source) = start_backup(1, &[]);
    let bytes = save_and_delete_blob(&source);
    wait_until_current(&source);
    let time = SystemTime::now();
    std::thread::sleep(PRUNE_START_MARGIN);
    let hash = put_bytes(&source, &bytes);
    assert!(prune_backup(&source, &format!("{}ms", time.elapsed().unwrap().as_millis())) > 0);
    check_object(&restore_whole_backup(&bucket, &source, &[]), &hash);
}

#[test]
fn a_prune_spares_the_parts_of_an_unfinished_upload() {
    let (bucket, source) = start_backup(1, &[]);
    let requests = bucket.suspend_requests(|line| line.starts_with("PUT") && line.contains("-1 "));
    let hash = put_bytes(&source, &generate_bytes(9 << 20, 0));
    let request = requests.wait_for_request();
    wait_until("the first part", || bucket.list_files("objects/").len() == 1);
    let body = json!({"id": 1, "keep_ms": 0}).to_string();
    let poll_prune =
        || send_operator_request(&source, "POST /v1/backup/prune", body.as_bytes()).parse_json();
    assert_eq!(poll_prune()["is_finished"], false);
    drop((requests, request));
    wait_until("the end of the prune", || poll_prune()["is_finished"] == true);
    check_object(&restore_whole_backup(&bucket, &source, &[]), &hash);
}

#[test]
fn a_pruned_backup_still_fences_the_cluster_that_it_was_taken_from() {
    let (bucket, source) = start_backup(1, &["--synchronous"]);
    let output = run_echo(&source, "before");
    wait_until_current(&source);
    let requests = bucket.suspend_requests(|line| line.starts_with("PUT /data/backup/manifests/"));
    put_bytes(&source, b"fenced");
    let delayed_manifest = requests.wait_for_request();
    drop(requests);
    source.pause_node(0);
    let successor = restore_whole_backup(&bucket, &source, &["--take-over"]);
    run_echo(&successor, "successor");
    assert!(prune_backup(&successor, "0s") > 0);
    let manifests = bucket.list_files("manifests/");

    drop(delayed_manifest);
    source.resume_node(0);
    wait_until("the fence", || {
        let status = read_status(&source);
        assert_eq!(status["is_current"], false);
        status["error"].to_string().contains("taken it over")
    });
    source.run_command(&PRUNE_COMMAND).expect_invalid_input(&["taken it over"]);
    assert!(bucket.list_files("manifests/").starts_with(&manifests));
    assert_eq!(restore_whole_backup(&bucket, &source, &[]).get_result(&output), b"before");
}

/// The source has no change to save, so none of its rounds fails on the successor's fence.
fn take_over_idle_cluster() -> (Bucket, Cluster) {
    let (bucket, source) = start_backup(1, &[]);
    wait_until_current(&source);
    restore_whole_backup(&bucket, &source, &["--take-over"]);
    (bucket, source)
}

#[test]
fn the_status_of_an_idle_cluster_reports_a_take_over() {
    let (_bucket, source) = take_over_idle_cluster();
    let status = read_status(&source);
    assert_eq!(status["is_current"], false, "{status}");
    wait_until("the error", || read_status(&source)["error"].to_string().contains("taken it over"));
}

#[test]
fn the_prune_of_an_idle_cluster_reports_a_take_over() {
    let (_bucket, source) = take_over_idle_cluster();
    let body = json!({"id": 1, "keep_ms": 0}).to_string();
    let response = send_operator_request(&source, "POST /v1/backup/prune", body.as_bytes());
    let response = response.parse_json().to_string();
    assert!(!response.contains("another node has written"), "{response}");
    source.run_command(&PRUNE_COMMAND).expect_invalid_input(&["taken it over"]);
}

#[test]
fn a_restore_continues_after_a_prune_has_replaced_its_files() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let hashes = [0, 1].map(|seed| put_bytes(&source, &generate_bytes(100_000, seed)));
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    source.expect_success(&["delete", &hashes[0]]);
    wait_until_current(&source);
    let (time, requests) = (
        SystemTime::now(),
        bucket.suspend_requests(|l| l.starts_with("GET /data/backup/objects/")),
    );
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| restore_whole_backup(&bucket, &source, &[]));
        let request = requests.wait_for_request();
        drop(requests);
        std::thread::sleep(PRUNE_START_MARGIN);
        let batch_names = bucket.list_files("objects/");
        prune_backup(&source, &format!("{}ms", time.elapsed().unwrap().as_millis()));
        assert_ne!(bucket.list_files("objects/"), batch_names);
        drop(request);
        check_object(&restore.join().unwrap(), &hashes[1]);
    });
}

#[test]
fn a_refused_deletion_fails_the_prune_but_not_the_backup() {
    let (bucket, source) = start_backup(1, &[]);
    save_and_delete_blob(&source);
    bucket.server.inject_faults(|head| {
        let body = "<Error><Code>AccessDenied</Code></Error>".into();
        head.starts_with("DELETE").then(|| Fault::Respond("403 Forbidden", String::new(), body))
    });
    bucket.run_command(&source, &PRUNE_COMMAND).expect_invalid_input(&["AccessDenied"]);
    wait_until_current(&source);
    bucket.server.inject_faults(|_| None);
    bucket.run_command(&source, &PRUNE_COMMAND).expect_status(0);
    assert_eq!(bucket.list_files("objects/"), [""; 0]);
}

#[test]
fn prunes_that_crash_during_repeated_uploads_and_deletions_lose_nothing() {
    let ((bucket, source), driver) = (start_backup(5, &[]), find_driver(5));
    let blobs = Vec::from_iter(
        (0..9).map(|seed| generate_bytes([100, 50_000, 1_100_000][seed % 3], seed as u64)),
    );
    let crash_points: [fn(&str) -> bool; 4] = [
        |line| line.starts_with("GET /data/backup/objects/") || line.contains("/bases/"),
        |line| line.starts_with("PUT /data/backup/bases/"),
        |line| line.starts_with("GET /data?") && line.contains("objects%2F"),
        |line| line.starts_with("DELETE"),
    ];
    let mut are_stored = vec![false; blobs.len()];
    let mut toggle_blobs = |seed| {
        let choices = generate_bytes(blobs.len(), seed);
        for ((bytes, is_stored), choice) in blobs.iter().zip(&mut are_stored).zip(choices) {
            match (choice % 3 > 0, *is_stored) {
                (false, _) => continue,
                (true, false) => _ = put_bytes(&source, bytes),
                (true, true) => _ = source.expect_success(&["delete", &hash_blob(bytes)]),
            }
            *is_stored ^= true;
        }
        are_stored.clone()
    };
    for (seed, is_crash_point) in (0..).step_by(2).zip(crash_points) {
        toggle_blobs(seed);
        let requests = bucket.suspend_requests(is_crash_point);
        let mut prune = spawn_prune(&source);
        let request = requests.wait_for_request();
        let are_stored = toggle_blobs(seed + 1);
        source.kill_nodes(&[driver]);
        drop(requests);
        source.start_node(driver, &bucket.list_variables());
        assert!(prune.wait().unwrap().success());
        wait_until_current(&source);
        // The dead driver's request arrives after the next prune.
        drop(request);
        let restored = restore_whole_backup(&bucket, &source, &[]);
        for (bytes, is_stored) in blobs.iter().zip(are_stored) {
            let output = restored.run_command(&["get", &hash_blob(bytes)]);
            assert!(
                output.expect_status(if is_stored { 0 } else { 2 }).stdout == *bytes || !is_stored
            );
        }
    }
    assert_eq!(read_status(&source)["error"], Value::Null);
}
