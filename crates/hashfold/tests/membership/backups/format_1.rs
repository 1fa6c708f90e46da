//! Restores and continues a backup of format 1, which release ca8a570d wrote with `write_fixture.py`.

use super::{Bucket, URL, lookup_result, put_bytes, read_status, run_echo, wait_until_current};
use crate::common::{Cluster, Workspace, get_count, get_text, hash_blob};
use serde::Deserialize;
use serde_json::Value;
use std::{fs, path::Path, process::Command};

const ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/membership/backups/ca8a570d.tar.xz");

/// The contents of `expected.json`.
#[derive(Deserialize)]
struct Expected {
    token: String,
    kept_hashes: Vec<String>,
    deleted_hashes: Vec<String>,
    output: Value,
    queries: Vec<Query>,
}

#[derive(Deserialize)]
struct Query {
    arguments: Vec<String>,
    records: Vec<Value>,
}

struct Fixture {
    bucket: Bucket,
    workspace: Workspace,
    expected: Expected,
}

fn upload_directory(bucket: &Bucket, directory: &Path, key: &str) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, key) = (entry.path(), format!("{key}/{}", entry.file_name().display()));
        match path.is_dir() {
            true => upload_directory(bucket, &path, &key),
            false => _ = bucket.send_request(&format!("PUT /data/{key}"), &fs::read(path).unwrap()),
        }
    }
}

impl Fixture {
    fn extract() -> Self {
        let (bucket, workspace) = (Bucket::start(), Workspace::create());
        let mut command = Command::new("tar");
        command.args(["-xJf", ARCHIVE_PATH]).current_dir(workspace.get_path(""));
        assert!(command.status().expect("tar and xz are installed").success());
        upload_directory(&bucket, &workspace.get_path("backup"), "backup");
        let expected = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
        Self { bucket, workspace, expected }
    }

    fn restore_cluster(&self, options: &[&str]) -> Cluster {
        let cluster = Cluster::with_credentials_of(&self.workspace);
        self.bucket.launch_restore(&cluster, 3, options);
        cluster
    }

    fn check_contents(&self, cluster: &Cluster) {
        let Expected { token, kept_hashes, deleted_hashes, output, .. } = &self.expected;
        assert_eq!(read_status(cluster)["restore"]["lost_object_count"], 0);
        for hash in kept_hashes {
            assert_eq!(hash_blob(cluster.expect_success(&["get", hash]).stdout), *hash);
        }
        for hash in deleted_hashes {
            cluster.run_command(&["get", hash]).expect_status(2);
        }
        cluster.run_with_token(token, &["usage"]).expect_status(0);
        cluster.run_with_token(token, &["get", &kept_hashes[0]]).expect_status(2);
        assert_eq!(lookup_result(cluster, output), output["result"]);
        for path in ["kept.jsonl", "toolbox.wasm"] {
            cluster.workspace.write_file(path, self.workspace.read_file(path));
        }
        let summary = cluster.expect_success(&["run", "kept.jsonl"]).get_last_record();
        assert_eq!(get_count(&summary, "price"), 0);
        cluster.expect_success(&["verify", "--ancestry", get_text(output, "computation")]);
    }
}

#[test]
fn a_backup_of_format_1_is_restored() {
    let fixture = Fixture::extract();
    let cluster = fixture.restore_cluster(&[URL]);
    for Query { arguments, records } in &fixture.expected.queries {
        let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
        let found_records = cluster.expect_success(&arguments).parse_records();
        assert_eq!(found_records.len(), records.len(), "{arguments:?}");
        // A release may add keys.
        for (found, expected) in found_records.iter().zip(records) {
            for (key, value) in expected.as_object().unwrap() {
                assert_eq!(found[key], *value, "{key} of {arguments:?}");
            }
        }
    }
    fixture.check_contents(&cluster);
}

#[test]
fn a_backup_of_format_1_is_continued_without_uploading_its_objects_again() {
    let fixture = Fixture::extract();
    fixture.bucket.server.take_requests();
    let successor = fixture.restore_cluster(&[URL, "--take-over"]);
    wait_until_current(&successor);
    let requests = fixture.bucket.server.take_requests();
    assert!(!requests.iter().any(|head| head.starts_with("PUT /data/backup/objects/")));
    assert_eq!(read_status(&successor)["is_synchronous"], true);
    let (hash, output) = (put_bytes(&successor, b"later"), run_echo(&successor, "later result"));
    wait_until_current(&successor);
    successor.kill_all_nodes();

    let restored = fixture.restore_cluster(&[URL]);
    fixture.check_contents(&restored);
    assert_eq!(restored.expect_success(&["get", &hash]).stdout, b"later");
    assert_eq!(restored.get_result(&output), b"later result");
}

#[test]
fn a_backup_of_format_1_is_pruned() {
    let fixture = Fixture::extract();
    let object_file_count = fixture.bucket.list_files("objects/").len();
    let successor = fixture.restore_cluster(&[URL, "--take-over"]);
    successor.expect_success(&["backup", "prune", "--keep", "0s"]);
    successor.kill_all_nodes();
    assert!(fixture.bucket.list_files("objects/").len() <= object_file_count - 2);
    assert!(fixture.bucket.list_files("manifests/").len() < 10);
    assert_eq!(fixture.bucket.list_files("summaries/"), [""; 0]);
    fixture.check_contents(&fixture.restore_cluster(&[URL]));
}
