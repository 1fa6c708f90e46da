//! `put` and `get`.

#[path = "objects/bucket_exports.rs"]
mod bucket_exports;
#[path = "objects/bucket_faults.rs"]
mod bucket_faults;
#[path = "objects/buckets.rs"]
mod buckets;
mod common;
#[path = "objects/destinations.rs"]
mod destinations;

use common::{Cluster, disk::find_copies, generate_bytes, get_text, graph::GraphText, hash_blob};
use hashfold_client::{Client, Progress, hash_paths};
use serde_json::json;
use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::{ffi::OsStrExt, fs::FileExt, fs::symlink};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

fn put_path(cluster: &Cluster, path: &str) -> String {
    get_text(&cluster.expect_success(&["put", path]).get_last_record(), "hash").into()
}

#[test]
fn blobs_of_every_size_class_round_trip_through_any_node() {
    let cluster = Cluster::start(5);
    let sizes = [0, 1, 1 << 20, (1 << 20) + 1, 4 << 20, (21 << 20) + 17];
    for (index, size) in sizes.into_iter().enumerate() {
        let bytes = generate_bytes(size, 7);
        cluster.workspace.write_file("input", &bytes);
        let record = cluster.expect_success(&["put", "input"]).get_last_record();
        let hash = hash_blob(&bytes);
        assert_eq!((get_text(&record, "path"), get_text(&record, "hash")), ("input", &*hash));
        assert_eq!(record["size"], size);
        assert!(cluster.run_on_node(index % 5, &["get", &hash]).expect_status(0).stdout == bytes);
        cluster.expect_success(&["get", &hash.to_uppercase(), "-o", "new/output"]);
        assert!(cluster.workspace.read_file("new/output") == bytes);
    }
    assert_eq!(fs::read_dir(cluster.workspace.get_path("new")).unwrap().count(), 1);
}

#[test]
fn a_tree_keeps_names_contents_and_empty_directories() {
    let cluster = Cluster::start(3);
    let workspace = &cluster.workspace;
    for index in 0..5000 {
        workspace
            .write_file(&format!("tree/{}/{index} \u{e9}", index % 7), generate_bytes(2000, index));
    }
    workspace.write_file("outside/large", generate_bytes(3 << 20, 0));
    symlink("../outside", workspace.get_path("tree/link")).unwrap();
    fs::create_dir_all(workspace.get_path("tree/empty/inner")).unwrap();
    let record = cluster.expect_success(&["put", "tree"]).get_last_record();
    assert_eq!(record["size"], 5000 * 2000 + (3 << 20));
    let hash = get_text(&record, "hash");
    // The second download overwrites the first.
    for _ in 0..2 {
        cluster.expect_success(&["get", hash, "-o", "copy"]);
        assert_eq!(put_path(&cluster, "copy"), hash);
    }
    assert!(workspace.get_path("copy/empty/inner").is_dir());
    assert!(!workspace.get_path("copy/link").is_symlink());

    cluster.run_command(&["get", hash]).expect_invalid_input(&["is a tree"]);
    workspace.write_file("other/notes", "keep");
    cluster.run_command(&["get", hash, "-o", "other"]).expect_invalid_input(&["notes"]);
    assert_eq!(fs::read_dir(workspace.get_path("other")).unwrap().count(), 1);
}

#[test]
fn unusable_paths_and_unknown_hashes_are_bad_input() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    for directory in ["loop/inner", "dangling", "latin1"] {
        fs::create_dir_all(workspace.get_path(directory)).unwrap();
    }
    symlink("..", workspace.get_path("loop/inner/up")).unwrap();
    symlink("nowhere", workspace.get_path("dangling/link")).unwrap();
    fs::write(workspace.get_path(OsStr::from_bytes(b"latin1/caf\xe9")), "").unwrap();
    nix::unistd::mkfifo(&workspace.get_path("pipe"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    cluster
        .run_command(&["put", "loop"])
        .expect_invalid_input(&["loop/inner/up", "symbolic link loop"]);
    cluster
        .run_command(&["put", "dangling"])
        .expect_invalid_input(&["dangling/link", "No such file"]);
    cluster.run_command(&["put", "latin1"]).expect_invalid_input(&["caf", "not UTF-8"]);
    cluster.run_command(&["put", "pipe"]).expect_invalid_input(&["not a regular file"]);

    workspace.write_file("target", "previous");
    let hash = hash_blob("never stored");
    cluster
        .run_command(&["get", &hash, "-o", "target"])
        .expect_invalid_input(&[&hash, "not found"]);
    assert_eq!(workspace.read_file("target"), b"previous");
    cluster.run_command(&["get", "1234"]).expect_invalid_input(&["64 hexadecimal digits"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_changes_after_hashing_is_not_stored() {
    let cluster = Cluster::start(3);
    let client = Client::new(cluster.get_client_options()).unwrap();
    for (size, new_size) in [(100, 100), (100, 50), (5 << 20, 5 << 20), (5 << 20, 3 << 20)] {
        cluster.workspace.write_file("input", generate_bytes(size, 1));
        let hashed = hash_paths(&[cluster.workspace.get_path("input")], &|_| {}).remove(0).unwrap();
        cluster.workspace.write_file("input", generate_bytes(new_size, 2));
        let error = client.upload_objects(hashed.objects).await.unwrap_err().to_string();
        assert!(error.ends_with("input: the file changed during the upload"), "{error}");
        assert_eq!(client.find_missing_objects(&[hashed.handle.hash]).await.unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_or_a_change_to_sent_bytes_fails_the_upload() {
    let cluster = Cluster::start(1);
    let (path, client) =
        (cluster.workspace.get_path("input"), Client::new(cluster.get_client_options()).unwrap());
    for (seed, (size, offset)) in
        (0..).zip([(100, 0), (100, 100), (5 << 20, 0), (5 << 20, 5 << 20)])
    {
        cluster.workspace.write_file("input", generate_bytes(size, seed));
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let client = client.with_progress(Duration::from_secs(1), move |progress| {
            if matches!(progress, Progress::Uploaded { .. }) {
                file.write_all_at(b"changed", offset).unwrap();
            }
        });
        let error = client.put_paths(std::slice::from_ref(&path)).await.unwrap_err().to_string();
        assert!(error.ends_with("input: the file changed during the upload"), "{error}");
    }
}

#[test]
fn upload_restores_the_copies_of_stored_files_and_hashes() {
    let cluster = Cluster::start(5);
    let contents = [1, 2].map(|seed| generate_bytes(10_000, seed));
    cluster.workspace.write_file("file", &contents[0]);
    cluster.workspace.write_file("stored", &contents[1]);
    let hashes = ["file", "stored"].map(|path| put_path(&cluster, path));
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "file", "file": "file"}));
    graph.add_line(json!({"name": "stored", "hash": hashes[1]}));
    graph.add_step("output", "checksum", &["file", "stored"]);
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let list_holders = |bytes: &[u8]| {
        let has_copy = |index: &usize| {
            !find_copies(&cluster.get_node(*index).data_directory, bytes).is_empty()
        };
        Vec::from_iter((0..5).filter(has_copy))
    };
    // Two sets of three among five nodes share one.
    let other_holders = list_holders(&contents[1]);
    let node = list_holders(&contents[0]).into_iter().find(|n| other_holders.contains(n)).unwrap();
    cluster.kill_nodes(&[node]);
    cluster.wipe_node(node);
    cluster.expect_success(&["upload", "graph.jsonl", "-o", "uploaded.jsonl"]);
    assert!(contents.iter().all(|bytes| list_holders(bytes).len() >= 3));
}

#[test]
fn a_deletion_whose_reply_is_lost_is_not_bad_input() {
    let cluster = Cluster::start(1);
    cluster.workspace.write_file("input", "contents");
    let (hash, has_dropped) = (put_path(&cluster, "input"), AtomicBool::new(false));
    let endpoint = bucket_faults::start_load_balancer(&cluster, move |head, mut node| {
        if !head.starts_with("POST /v1/objects/delete") || has_dropped.swap(true, Relaxed) {
            return Some(node);
        }
        node.read_to_end(&mut Vec::new()).unwrap();
        None
    });
    let mut command = cluster.create_command(&["delete", &hash]);
    let output = common::run_command(command.env("HASHFOLD_ENDPOINT", endpoint), b"");
    assert!(output.expect_status(4).stderr.contains("may have deleted it"));
    cluster.run_command(&["delete", &hash]).expect_status(2);
}

#[test]
fn closed_pipe_ends_a_download_successfully() {
    let cluster = Cluster::start(3);
    for size in [10, 8 << 20] {
        cluster.workspace.write_file("input", generate_bytes(size, 0));
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = cluster.create_command(&["get", &put_path(&cluster, "input")]);
        let output = command.stdout(writer).output().unwrap();
        assert_eq!((output.status.code(), &output.stderr[..]), (Some(0), &[][..]), "size {size}");
    }
}
