//! Starts this build on a whole cluster that an earlier release wrote with `write_fixture.py`.
//!
//! A cluster at new addresses is restored from one node's log. So that each node replays its own, the
//! tests keep the fixtures' ports, each test in its own network namespace.

use crate::common::{
    Cluster, CommandOutput, Workspace, get_count, get_text, hash_blob, wait_until,
};
use crate::namespace::enter_namespace;
use hashfold_client::ClusterDirectory;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade");
const FORMAT_FILE: &str = "format.hashfold-store-7";

/// Declares a module for each release and its number of nodes, with a test for each check.
macro_rules! declare_release_tests {
    ($($module:ident: ($release:literal, $node_count:literal)),*) => {$(
        mod $module {
            use super::*;

            #[test]
            fn earlier_cluster_opens_whole_and_charges_no_step_again() {
                run_check($release, $node_count, check_first_start);
            }

            #[test]
            fn earlier_bundles_replay_even_with_the_limits_of_a_failed_job() {
                run_check($release, $node_count, check_bundles);
            }

            #[test]
            fn earlier_packs_restore_the_inputs_of_an_unfinished_job() {
                run_check($release, $node_count, check_packs);
            }

            #[test]
            fn earlier_cluster_survives_crashes_during_its_first_start_and_the_loss_of_its_caches() {
                run_check($release, $node_count, check_crashes_during_first_start);
            }

            #[test]
            fn earlier_backup_is_restored_at_new_addresses() {
                run_check($release, $node_count, check_restore);
            }
        }
    )*};
}

declare_release_tests!(
    release_e766293: ("e766293", 7),
    release_437c4ec: ("437c4ec", 7),
    release_a405c0b: ("a405c0b", 7),
    release_c489607: ("c489607", 7),
    release_84dff27: ("84dff27", 16),
    release_ca8a570d: ("ca8a570d", 16)
);

#[test]
fn refs_shares_and_monthly_limits_of_ca8a570d_keep_their_effects() {
    run_check("ca8a570d", 16, check_refs_and_shares);
}

/// The contents of `expected.json`. A token's name is `None` for the operator.
#[derive(Deserialize)]
struct Expected {
    tokens: BTreeMap<String, String>,
    queries: Vec<Query>,
    uploads: Vec<Upload>,
    graphs: Vec<SucceededGraph>,
    /// Empty before `ca8a570d`.
    #[serde(default)]
    owners: Vec<Owner>,
    /// The records of `wait`.
    unfinished_job: Vec<Value>,
}

/// A command, with what the earlier release answered.
#[derive(Deserialize)]
struct Query {
    token: Option<String>,
    arguments: Vec<String>,
    status: i32,
    records: Vec<Value>,
}

#[derive(Deserialize)]
struct Upload {
    token: String,
    path: String,
    hash: String,
}

#[derive(Deserialize)]
struct SucceededGraph {
    token: String,
    path: String,
}

/// A tenant with the ref `audit/sum`, and two jobs that it shares with `recipient`.
#[derive(Deserialize)]
struct Owner {
    name: String,
    recipient: String,
    /// Only version 2 of the ref retains it. Version 3 is deleted.
    ref_hash: String,
    shared_job: String,
    /// Its release waits for the end of its share.
    deferred_job: String,
    deferred_hash: String,
}

struct Fixture {
    cluster: Cluster,
    expected: Expected,
    node_count: usize,
}

/// Whether `found` has everything that `expected` has. A release may add keys.
fn contains_value(found: &Value, expected: &Value) -> bool {
    match (found, expected) {
        (_, Value::Object(fields)) => {
            fields.iter().all(|(key, value)| contains_value(&found[key], value))
        }
        (Value::Array(found), Value::Array(expected)) => {
            found.len() == expected.len()
                && found.iter().zip(expected).all(|(a, b)| contains_value(a, b))
        }
        _ => found == expected,
    }
}

fn run_check(release: &str, node_count: usize, check: fn(Fixture)) {
    if enter_namespace("") {
        check(Fixture::extract(release, node_count));
    }
}

impl Fixture {
    /// Starts no node.
    fn extract(release: &str, node_count: usize) -> Self {
        let workspace = Workspace::create();
        let mut command = Command::new("tar");
        let path = format!("{FIXTURE_DIRECTORY}/{release}.tar.xz");
        command.args(["-xJf", &path]).current_dir(workspace.get_path(""));
        assert!(command.status().expect("tar and xz are installed").success());
        // Otherwise the cluster counts as a copy, and gets new ports.
        if workspace.get_path("cluster/origin").exists() {
            let origin = workspace.get_path("cluster").canonicalize().unwrap();
            workspace.write_file("cluster/origin", origin.as_os_str().as_encoded_bytes());
        }
        let expected = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
        let cluster = Cluster::from_stopped_nodes(workspace);
        assert_eq!(cluster.list_nodes().len(), node_count);
        Self { cluster, expected, node_count }
    }

    fn get_store_path(&self, index: usize) -> PathBuf {
        self.cluster.get_node(index).data_directory.join("store")
    }

    fn run_command(&self, token: &str, arguments: &[&str]) -> CommandOutput {
        self.cluster.run_with_token(&self.expected.tokens[token], arguments)
    }

    #[track_caller]
    fn expect_record(&self, token: &str, arguments: &[&str]) -> Value {
        self.run_command(token, arguments).expect_status(0).get_last_record()
    }

    /// The nodes that replaced their control logs, in a restore or as new disks.
    fn count_admitted_nodes(&self) -> usize {
        let paths = (0..self.node_count).map(|index| format!("cluster/logs/node-{index}.log"));
        let logs = paths.map(|path| self.cluster.workspace.read_file(&path));
        logs.filter(|log| String::from_utf8_lossy(log).contains("admitted to the cluster")).count()
    }

    fn check_queries(&self) {
        for Query { token, arguments, status, records } in &self.expected.queries {
            let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
            let output = match token {
                Some(token) => self.run_command(token, &arguments),
                None => self.cluster.run_command(&arguments),
            };
            let mut found = output.expect_status(*status).parse_records();
            // The tenant of the unfinished job was created after the queries.
            found.retain(|record| record["name"] != "unfinished");
            let (found, expected) = (json!(found), json!(records));
            assert!(
                contains_value(&found, &expected),
                "{arguments:?}:\n{found}\nexpected\n{expected}"
            );
        }
    }

    fn check_uploads(&self) {
        for (index, Upload { token, path, hash }) in self.expected.uploads.iter().enumerate() {
            let copy = format!("copy-{index}");
            self.run_command(token, &["get", hash, "-o", &copy]).expect_status(0);
            let [found, expected] =
                [&copy, path].map(|path| read_files(&self.cluster.workspace.get_path(path)));
            assert!(found == expected, "{path} differs");
        }
    }

    fn check_unfinished_job(&self) {
        let [result, status] = &self.expected.unfinished_job[..] else { panic!("one output") };
        let output =
            self.run_command("unfinished", &["wait", get_text(status, "job")]).expect_status(0);
        assert!(contains_value(&output.find_record("result"), result));
        assert_eq!(output.get_last_record()["price"], status["price"]);
    }

    fn list_bills(&self) -> Vec<Value> {
        let tenants = self.cluster.expect_success(&["tenant", "list"]).parse_records();
        tenants.iter().map(|tenant| json!([tenant["name"], tenant["price"]])).collect()
    }

    /// Executes every step again, in the cluster and offline, and runs every graph again.
    fn check_steps_at_no_charge(&self) {
        let bills = self.list_bills();
        let key = self.cluster.expect_success(&["receipt-key"]).get_last_record();
        let key = get_text(&key, "public_key");
        for SucceededGraph { token, path } in &self.expected.graphs {
            let steps = self.cluster.expect_success(&["hash", path]).parse_records();
            // The leaves of the wide graphs are alike.
            for step in steps.iter().rev().take(6).rev() {
                let computation = get_text(step, "computation");
                let result = self.expect_record(token, &["eval", computation]);
                self.expect_record(token, &["export", computation, "--ancestry", "-o", "bundle"]);
                assert_eq!(
                    self.expect_record(token, &["verify", computation, "--ancestry"]),
                    result
                );
                assert_eq!(
                    self.expect_record(token, &["replay", "bundle", "--public-key", key]),
                    result
                );
            }
            let status = self.expect_record(token, &["run", path, "--retain", "all"]);
            assert_eq!(get_count(&status, "price"), 0, "{path}");
        }
        assert_eq!(self.list_bills(), bills);
    }

    /// The earlier trees and jobs keep their objects until they are deleted and released.
    fn check_retention(&self) {
        for Upload { token, path, hash } in
            self.expected.uploads.iter().filter(|upload| upload.path.ends_with("/tree"))
        {
            let [entry, input] = ["tree/inner/b", "numbers/a"].map(|path| {
                hash_blob(self.cluster.workspace.read_file(&format!("{token}/{path}")))
            });
            let record =
                self.run_command(token, &["delete", &entry]).expect_status(2).get_last_record();
            assert_eq!(record["status"], "kept", "{path}");
            self.expect_record(token, &["delete", "--recursive", hash]);
            self.run_command(token, &["get", &entry]).expect_status(2);

            let inputs = self.expect_record(token, &["put", &format!("{token}/numbers")]);
            let arguments = ["delete", "--recursive", get_text(&inputs, "hash")];
            self.run_command(token, &arguments).expect_status(2);
            for job in self
                .run_command(token, &["jobs", "--limit", "1000"])
                .expect_status(0)
                .parse_records()
            {
                self.expect_record(token, &["release", get_text(&job, "job")]);
            }
            self.expect_record(token, &arguments);
            self.run_command(token, &["get", &input]).expect_status(2);
        }
    }

    fn check_everything(&self) {
        self.check_queries();
        self.check_uploads();
        self.check_unfinished_job();
        self.check_steps_at_no_charge();
    }
}

/// The contents of a file, or of the files in a directory, by relative path.
fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let Ok(entries) = fs::read_dir(path) else {
        return [(PathBuf::new(), fs::read(path).unwrap())].into();
    };
    let read_entry = |entry: fs::DirEntry| {
        let files = read_files(&entry.path()).into_iter();
        files.map(move |(path, bytes)| (Path::new(&entry.file_name()).join(path), bytes))
    };
    entries.map(Result::unwrap).flat_map(read_entry).collect()
}

fn check_first_start(fixture: Fixture) {
    fixture.cluster.restart();
    fixture.check_everything();
    assert_eq!(fixture.count_admitted_nodes(), 0);
    for index in 0..fixture.node_count {
        // An earlier release starts only on a directory with its own file or without any `format.*`.
        for name in (1..=6).map(|version| format!("format.hashfold-store-{version}")) {
            assert!(!fixture.get_store_path(index).join(name).exists());
        }
        assert!(fixture.get_store_path(index).join(FORMAT_FILE).exists());
    }
}

fn check_refs_and_shares(fixture: Fixture) {
    fixture.cluster.restart();
    assert_eq!(fixture.expected.owners.len(), 2);
    for owner @ Owner { name, recipient, ref_hash, .. } in &fixture.expected.owners {
        let record = fixture.run_command(name, &["delete", ref_hash]).expect_status(2);
        assert_eq!(record.get_last_record()["status"], "kept");
        let arguments = ["ref", "set", "audit/sum", ref_hash, "--if-version", "2"];
        assert_eq!(fixture.expect_record(name, &arguments)["version"], 4);

        let status = fixture.expect_record(recipient, &["status", &owner.shared_job]);
        let copy = format!("{name}-attachments");
        let arguments = ["get", get_text(&status, "attachments"), "-o", &copy];
        fixture.run_command(recipient, &arguments).expect_status(0);
        let script = fixture.cluster.workspace.read_file(&format!("{copy}/script"));
        assert_eq!(script, format!("{name} script").as_bytes());

        let arguments = ["run", &format!("{name}-shared.jsonl"), "--budget", "1000000001"];
        let refusal = fixture.run_command(name, &arguments).expect_status(2);
        assert!(refusal.stderr.contains("month"), "{}", refusal.stderr);

        fixture.run_command(recipient, &["get", &owner.deferred_hash]).expect_status(0);
        let arguments = ["unshare", &owner.deferred_job, "--with", recipient];
        fixture.run_command(name, &arguments).expect_status(0);
    }
    for Owner { name, deferred_hash, .. } in &fixture.expected.owners {
        wait_until("the deferred release", || {
            fixture.run_command(name, &["get", deferred_hash]).status == Some(2)
        });
    }
}

fn check_restore(fixture: Fixture) {
    let path = fixture.cluster.workspace.get_path("cluster");
    let mut directory = ClusterDirectory::open(&path).unwrap();
    directory.nodes.iter_mut().for_each(|node| node.peer_port -= 1000);
    directory.save().unwrap();
    fixture.cluster.expect_success(&["cluster", "restore"]);
    fixture.cluster.restart();
    assert_eq!(fixture.count_admitted_nodes(), fixture.node_count);
    fixture.check_queries();
    fixture.check_uploads();
    fixture.check_unfinished_job();
    fixture.cluster.expect_success(&["cluster", "ok-to-stop", "--wait", "180"]);
}

fn check_bundles(fixture: Fixture) {
    let query = fixture.expected.queries.iter().find(|query| query.arguments == ["receipt-key"]);
    let key = get_text(&query.unwrap().records[0], "public_key");
    for name in ["logged-large", "logged-total"] {
        fixture.cluster.expect_success(&["replay", &format!("{name}.bundle"), "--public-key", key]);
    }
}

fn check_packs(fixture: Fixture) {
    fixture.cluster.restart();
    let minority = [0, 3, 5, 7, 9, 11, 13];
    fixture.cluster.kill_nodes(&minority[..(fixture.node_count - 1) / 2]);
    let [result, status] = &fixture.expected.unfinished_job[..] else { panic!("one output") };
    let output = fixture.run_command("unfinished", &["wait", get_text(status, "job")]);
    assert!(contains_value(&output.expect_status(0).find_record("result"), result));
}

fn check_crashes_during_first_start(fixture: Fixture) {
    for index in 0..fixture.node_count {
        for entry in fs::read_dir(fixture.get_store_path(index)).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("objects.cache.") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }
    let store_path = fixture.get_store_path(0);
    fixture.cluster.crash_during_start(|| store_path.join(FORMAT_FILE).exists());
    // Each round lets more writes through. The node crate's tests crash in the later phases.
    let read_log_size =
        || fs::metadata(store_path.join("control-log.log")).map_or(0, |file| file.len());
    for max_write_count in 1..=6 {
        let (mut size, mut write_count) = (read_log_size(), 0);
        fixture.cluster.crash_during_start(|| {
            write_count += usize::from(std::mem::replace(&mut size, read_log_size()) != size);
            write_count >= max_write_count
        });
    }
    fixture.cluster.restart();
    fixture.check_everything();
    fixture.check_retention();
    assert_eq!(fixture.count_admitted_nodes(), 0);
}
