//! Every release must open the data directories and bundles that earlier releases wrote.
//!
//! Each directory in `fixtures/` was written by `write_fixture` and is never changed afterwards. A
//! release that changes a stored format adds one.

mod common;
#[path = "../../transport/tests/common/namespace.rs"]
mod namespace;
mod upgrade;

use common::graph::GraphText;
use common::{Cluster, Workspace, get_text, hash_blob};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

/// The fixture that the next release adds.
const NEXT_FIXTURE: &str = "format-2";
/// The control log holds its hash. The cluster's other credentials are not part of a fixture.
const ADMIN_TOKEN: &str = "fixture";
const STORE_PATH: &str = "cluster/node-0/store";
/// The results of the steps `inner` and `total`.
const INNER_RESULT: &str = "123";
const TOTAL_RESULT: &str = "124";

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn list_fixtures() -> Vec<(PathBuf, Value)> {
    let paths = fs::read_dir(get_fixtures_directory()).unwrap().map(|entry| entry.unwrap().path());
    let load_fixture = |path: PathBuf| {
        let expected = serde_json::from_slice(&fs::read(path.join("expected.json")).unwrap());
        (path, expected.unwrap())
    };
    let fixtures: Vec<_> = paths.map(load_fixture).collect();
    assert!(fixtures.iter().any(|(path, _)| path.ends_with("format-1")));
    fixtures
}

fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// One node with `ADMIN_TOKEN`, and the files of `store_directory` or none.
fn start_cluster(store_directory: Option<&Path>) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.kill_all_nodes();
    cluster.wipe_node(0);
    cluster.workspace.write_file("cluster/credentials/admin-token", ADMIN_TOKEN);
    if let Some(directory) = store_directory {
        copy_files(directory, &cluster.workspace.get_path(STORE_PATH));
    }
    cluster.restart();
    cluster
}

#[test]
fn earlier_data_directory_serves_verifies_and_exports_an_inner_step() {
    for (path, expected) in list_fixtures() {
        let cluster = start_cluster(Some(&path.join("store")));
        let [job, inner, total] = ["job", "inner", "total"].map(|key| get_text(&expected, key));
        let record = cluster.expect_success(&["lookup", total]).get_last_record();
        assert_eq!(cluster.get_result(&record), TOTAL_RESULT.as_bytes());
        let report = cluster.expect_success(&["wait", job]);
        assert_eq!(report.find_record("total")["computation"], total);
        // It is stored with the job's options, which read as the defaults if they do not decode.
        assert_ne!(report.get_last_record()["finished_step_count"].as_u64().unwrap(), 0);
        assert_eq!(
            cluster.expect_success(&["lookup", inner]).get_last_record()["status"],
            "not_found"
        );
        let commands: [&[&str]; 3] = [
            &["verify", inner, "--ancestry"],
            &["export", inner, "--ancestry", "-o", "bundle"],
            &["replay", "bundle"],
        ];
        for arguments in commands {
            assert_eq!(
                cluster.expect_success(arguments).get_last_record()["result"],
                hash_blob(INNER_RESULT)
            );
        }
    }
}

#[test]
fn earlier_bundle_replays() {
    for (path, expected) in list_fixtures() {
        let bundle = path.join("total.bundle");
        let arguments =
            ["replay", bundle.to_str().unwrap(), "--public-key", get_text(&expected, "public_key")];
        let record = Workspace::create().run_command(&arguments).expect_status(0).get_last_record();
        assert_eq!(
            (&record["computation"], &record["result"]),
            (&expected["total"], &json!(hash_blob(TOTAL_RESULT)))
        );
    }
}

#[test]
#[ignore = "writes tests/fixtures/NEXT_FIXTURE; run it once, for a release"]
fn write_fixture() {
    let cluster = start_cluster(None);
    cluster.workspace.write_file("data/a", "100");
    cluster.workspace.write_file("data/sub/b", "20");
    GraphText::new()
        .add_line(json!({"name": "data", "file": "data"}))
        .add_line(json!({"name": "three", "text": "3"}))
        .add_line(json!({"name": "b", "select": "data", "path": "sub/b"}))
        .add_step("part", "sum 100", &["b"])
        .add_step("inner", "sum", &["part", "three"])
        .add_step("total", "increment", &["inner"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let job = cluster.expect_success(&["run", "graph.jsonl"]).get_last_record()["job"].take();
    let path = get_fixtures_directory().join(NEXT_FIXTURE);
    assert!(!path.exists(), "{path:?} exists, and a fixture is never replaced");
    // The export publishes `inner`, which the stored directory must still find by its record alone.
    cluster.kill_all_nodes();
    copy_files(&cluster.workspace.get_path(STORE_PATH), &path.join("store"));
    cluster.restart();

    let hashes = cluster.expect_success(&["hash", "graph.jsonl"]);
    let [inner, total] =
        ["inner", "total"].map(|name| hashes.find_record(name)["computation"].take());
    let bundle = path.join("total.bundle");
    cluster.expect_success(&[
        "export",
        total.as_str().unwrap(),
        "--ancestry",
        "-o",
        bundle.to_str().unwrap(),
    ]);
    let public_key =
        cluster.expect_success(&["receipt-key"]).get_last_record()["public_key"].take();
    let expected = json!({"job": job, "inner": inner, "total": total, "public_key": public_key});
    fs::write(path.join("expected.json"), format!("{expected:#}\n")).unwrap();
}
