//! What a command leaves at its `-o PATH`, and how it reads and writes descriptors.

use crate::common::graph::GraphText;
use crate::common::{Cluster, Workspace};
use crate::put_path;
use hashfold_client::Client;
use hashfold_model::Object;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::{fs::PermissionsExt, fs::symlink, net::UnixStream};

#[test]
fn a_path_of_a_descriptor_appends_to_its_file() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    workspace.write_file("input", "new\n");
    let hash = put_path(&cluster, "input");
    symlink("/dev/stderr", workspace.get_path("link")).unwrap();
    for path in ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "/dev/stderr", "/dev/fd/0", "link"]
    {
        workspace.write_file("log", "earlier\n");
        let mut log = File::options().append(true).open(workspace.get_path("log")).unwrap();
        let [stdin, stdout, stderr] = [(); 3].map(|()| log.try_clone().unwrap());
        let mut command = cluster.create_command(&["get", &hash, "-o", path]);
        assert!(command.stdin(stdin).stdout(stdout).stderr(stderr).status().unwrap().success());
        log.write_all(b"later\n").unwrap();
        assert_eq!(workspace.read_file("log"), b"earlier\nnew\nlater\n", "{path}");
    }
}

#[test]
fn a_graph_on_standard_input_starts_at_its_offset_and_may_be_a_socket() {
    let workspace = Workspace::create();
    let mut graph = GraphText::new();
    graph.add_step("step", "echo", &[]).write_file(&workspace, "graph");
    let expected = workspace.run_command(&["hash", "graph"]).expect_status(0).stdout;
    workspace.write_file("with-header", format!("header\n{}", graph.format_text()));
    for path in ["-", "/dev/stdin"] {
        let mut file = File::open(workspace.get_path("with-header")).unwrap();
        file.read_exact(&mut [0; "header\n".len()]).unwrap();
        let (mut sender, socket) = UnixStream::pair().unwrap();
        sender.write_all(graph.format_text().as_bytes()).unwrap();
        sender.shutdown(std::net::Shutdown::Write).unwrap();
        for input in [OwnedFd::from(file), socket.into()] {
            let output = workspace.create_command(&["hash", path]).stdin(input).output().unwrap();
            assert_eq!(output.stdout, expected, "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
}

#[test]
fn replay_refuses_a_url() {
    let output = Workspace::create().run_command(&["replay", "-", "-o", "s3://bucket/parts"]);
    output.expect_invalid_input(&["s3://bucket/parts", "is a URL"]);
}

#[test]
fn an_output_that_is_no_local_path_and_no_bucket_is_refused() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    GraphText::new().add_step("step", "echo", &[]).write_file(workspace, "graph");
    let hash = put_path(&cluster, "graph");
    let count_entries = || fs::read_dir(workspace.get_path("")).unwrap().count();
    let expected_count = count_entries();
    for url in ["s3a://bucket/results", "S3://bucket", "s3:/bucket/results", "file:///results"] {
        for [command, argument] in [["run", "graph"], ["upload", "graph"], ["get", &hash]] {
            let output = cluster.run_command(&[command, argument, "-o", url]);
            output.expect_invalid_input(&[url, "unsupported URL"]);
        }
    }
    for path in ["-", "/dev/stdout"] {
        cluster
            .run_command(&["run", "graph", "-o", path])
            .expect_invalid_input(&["need a directory"]);
    }
    assert_eq!(count_entries(), expected_count);
    cluster.expect_success(&["run", "graph", "-o", "./s3a:/results"]);
}

#[test]
fn the_files_of_an_interrupted_download_are_not_uploaded_and_the_next_download_removes_them() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    workspace.write_file("tree/inner/file", "contents");
    let hash = put_path(&cluster, "tree");
    let stale = ["tree/.hashfold-download-stale", "tree/inner/.hashfold-download-stale"];
    stale.iter().for_each(|name| workspace.write_file(&format!("{name}/0/0"), "truncated"));
    workspace.write_file("tree/.hashfold-download-active/lock", "");
    let lock = File::open(workspace.get_path("tree/.hashfold-download-active/lock")).unwrap();
    lock.lock().unwrap();
    assert_eq!(put_path(&cluster, "tree"), hash);
    cluster.expect_success(&["get", &hash, "-o", "tree"]);
    assert!(stale.iter().all(|name| !workspace.get_path(name).exists()));
    assert!(workspace.get_path("tree/.hashfold-download-active").exists());
}

#[test]
fn entries_that_only_have_the_name_of_a_staging_directory_are_uploaded_and_kept() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    let names = [".hashfold-download-notes", ".hashfold-download-logs/january"];
    names.iter().for_each(|name| workspace.write_file(&format!("tree/{name}"), "contents"));
    let hash = put_path(&cluster, "tree");
    cluster.expect_success(&["get", &hash, "-o", "tree/copy"]);
    for name in names {
        assert_eq!(workspace.read_file(&format!("tree/{name}")), b"contents");
        assert_eq!(workspace.read_file(&format!("tree/copy/{name}")), b"contents");
    }
}

#[test]
fn a_replaced_file_keeps_its_mode() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    workspace.write_file("tree/file", "new");
    for (source, output, file) in
        [("tree", "output", "output/file"), ("tree/file", "single", "single")]
    {
        workspace.write_file(file, "earlier");
        let path = workspace.get_path(file);
        fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).unwrap();
        cluster.expect_success(&["get", &put_path(&cluster, source), "-o", output]);
        assert_eq!(workspace.read_file(file), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700, "{file}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outputs_are_written_across_file_systems() {
    let cluster = Cluster::start(1);
    let (workspace, client) =
        (&cluster.workspace, Client::new(cluster.get_client_options()).unwrap());
    let other_file_system = tempfile::tempdir_in("/dev/shm").unwrap();
    workspace.write_file("outputs/summary", "old");
    symlink(&other_file_system, workspace.get_path("outputs/maps")).unwrap();
    workspace.write_file("outputs/maps/tas", "old");
    workspace.write_file("tree/file", "new");
    let tree = client.put_paths(&[workspace.get_path("tree")]).await.unwrap()[0];
    let blob = Object::from_blob(b"new".to_vec()).handle();
    let outputs = [("summary", blob), ("maps/tas", blob), ("maps/daily/tree", tree)];
    client.download_outputs(&outputs, &workspace.get_path("outputs")).await.unwrap();
    for name in ["summary", "maps/tas", "maps/daily/tree/file"] {
        assert_eq!(workspace.read_file(&format!("outputs/{name}")), b"new", "{name}");
    }
    assert_eq!(fs::read_dir(&other_file_system).unwrap().count(), 2);
}

#[test]
fn a_download_replaces_the_link_of_a_killed_commit() {
    let cluster = Cluster::start(1);
    let workspace = &cluster.workspace;
    workspace.write_file("input", "new");
    workspace.write_file("outputs/hashfold-commit-killed/paths.json", r#"["../total"]"#);
    workspace.write_file("outputs/hashfold-commit-killed/old/0", "earlier");
    symlink("old", workspace.get_path("outputs/hashfold-commit-killed/current")).unwrap();
    symlink("hashfold-commit-killed/current/0", workspace.get_path("outputs/total")).unwrap();
    cluster.expect_success(&["get", &put_path(&cluster, "input"), "-o", "outputs/total"]);
    assert_eq!(workspace.read_file("outputs/total"), b"new");
    assert_eq!(fs::read_dir(workspace.get_path("outputs")).unwrap().count(), 1);
}
