//! Continuous backups to a bucket, and their restores.

#[path = "backups/format_1.rs"]
mod format_1;
#[path = "backups/progress.rs"]
mod progress;
#[path = "backups/pruning.rs"]
mod pruning;
#[path = "backups/site_loss.rs"]
mod site_loss;

use crate::common::graph::GraphText;
use crate::common::s3_server::{ACCESS_KEY_ID, Fault, S3Server, SECRET_ACCESS_KEY};
use crate::common::{
    Cluster, CommandOutput, HttpResponse, Workspace, generate_bytes, get_count, get_text,
    hash_blob, run_command, send_request, wait_for, wait_until,
};
use hashfold_model::{ClusterView, Hash, Member};
use serde_json::{Value, json};
use std::sync::mpsc;

const URL: &str = "s3://data/backup";

struct Bucket {
    server: S3Server,
    _workspace: Workspace,
}

impl Bucket {
    fn start() -> Self {
        let workspace = Workspace::create();
        Self {
            server: S3Server::start_conditional(&workspace.get_path("s3")),
            _workspace: workspace,
        }
    }

    fn list_variables(&self) -> Vec<(&str, &str)> {
        vec![
            ("HASHFOLD_BUCKET_ENDPOINTS", &self.server.endpoint),
            ("AWS_ENDPOINT_URL_S3", &self.server.endpoint),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
        ]
    }

    fn start_cluster(&self, node_count: usize) -> Cluster {
        Cluster::start_with(node_count, &["--slots", "1"], &self.list_variables())
    }

    fn run_command(&self, cluster: &Cluster, arguments: &[&str]) -> CommandOutput {
        run_command(cluster.create_command(arguments).envs(self.list_variables()), b"")
    }

    /// `options` start with the URL.
    fn restore_cluster(&self, source: &Cluster, node_count: usize, options: &[&str]) -> Cluster {
        let cluster = source.copy_credentials();
        self.launch_restore(&cluster, node_count, options);
        cluster
    }

    fn launch_restore(&self, cluster: &Cluster, node_count: usize, options: &[&str]) {
        let count = node_count.to_string();
        let arguments = ["cluster", "up", "--slots", "1", "--nodes", &count, "--restore-from"];
        cluster.launch_nodes(&[&arguments, options].concat(), &self.list_variables());
    }

    /// The bytes of the PUT requests since the last call.
    fn take_uploaded_bytes(&self) -> u64 {
        let requests = self.server.take_requests();
        let lines = requests.iter().filter(|head| head.starts_with("PUT")).flat_map(|h| h.lines());
        lines.filter_map(|line| line.strip_prefix("content-length: ")?.parse::<u64>().ok()).sum()
    }

    fn send_request(&self, route: &str, body: &[u8]) -> Vec<u8> {
        let response = send_request(&self.server.endpoint, None, route, body);
        assert!((200..300).contains(&response.status), "{route}: {}", response.status);
        response.body
    }

    /// The first 1,000 names in `directory` of the backup, each with that directory.
    fn list_files(&self, directory: &str) -> Vec<String> {
        let listing =
            self.send_request(&format!("GET /data?list-type=2&prefix=backup/{directory}"), b"");
        let listing = String::from_utf8(listing).unwrap();
        listing.split("<Key>backup/").skip(1).map(|t| t.split_once('<').unwrap().0.into()).collect()
    }

    fn sum_file_bytes(&self) -> usize {
        let read_file = |name: &String| self.send_request(&format!("GET /data/backup/{name}"), b"");
        self.list_files("").iter().map(|name| read_file(name).len()).sum()
    }

    /// Suspends each request whose first line passes `is_selected`, while the result exists.
    fn suspend_requests(&self, is_selected: fn(&str) -> bool) -> SuspendedRequests {
        let (sender, receiver) = mpsc::channel();
        self.server.inject_faults(move |head| {
            let (resumer, resumption) = mpsc::channel::<()>();
            (is_selected(head.lines().next()?) && sender.send(resumer).is_ok())
                .then(|| Fault::Defer(Box::new(move || resumption.recv().ok().and(None))))
        });
        SuspendedRequests(receiver)
    }
}

struct SuspendedRequests(mpsc::Receiver<mpsc::Sender<()>>);

impl SuspendedRequests {
    /// The request continues when the result is dropped.
    fn wait_for_request(&self) -> mpsc::Sender<()> {
        wait_for("a suspended request", || self.0.try_recv().ok())
    }
}

fn check_object(cluster: &Cluster, hash: &str) {
    assert_eq!(hash_blob(cluster.expect_success(&["get", hash]).stdout), hash);
}

fn read_status(cluster: &Cluster) -> Value {
    cluster.expect_success(&["backup", "status"]).get_last_record()
}

fn wait_until_current(cluster: &Cluster) {
    wait_until("a current backup", || read_status(cluster)["is_current"] == true);
}

fn put_bytes(cluster: &Cluster, bytes: &[u8]) -> String {
    cluster.workspace.write_file("upload", bytes);
    get_text(&cluster.expect_success(&["put", "upload"]).get_last_record(), "hash").into()
}

fn write_echo_graph(cluster: &Cluster, text: &str) {
    let mut graph = GraphText::new();
    graph
        .add_step("echo", &format!("echo {text}"), &[])
        .write_file(&cluster.workspace, "echo.jsonl");
}

fn run_echo(cluster: &Cluster, text: &str) -> Value {
    write_echo_graph(cluster, text);
    cluster.expect_success(&["run", "echo.jsonl"]).find_record("echo")
}

fn lookup_result(cluster: &Cluster, output: &Value) -> Value {
    let lookup = cluster.expect_success(&["lookup", get_text(output, "computation")]);
    lookup.get_last_record()["result"].clone()
}

/// Runs a graph over 100 files, of which the first `changed_count` have other contents.
fn run_night(cluster: &Cluster, changed_count: u64) -> CommandOutput {
    let (mut graph, mut steps) = (GraphText::new(), Vec::new());
    for index in 0..100 {
        let (file, step) = (format!("day-{index}"), format!("checksum-{index}"));
        let seed = index + if index < changed_count { 1000 } else { 0 };
        cluster.workspace.write_file(&file, generate_bytes(200_000, seed));
        graph.add_line(json!({"name": file, "file": file})).add_step(&step, "checksum", &[&file]);
        steps.push(step);
    }
    graph
        .add_reduction("total", "checksum", &steps, 10)
        .write_file(&cluster.workspace, "night.jsonl");
    cluster.expect_success(&["run", "night.jsonl"])
}

#[test]
fn a_backup_is_incremental_and_restores_the_state_of_all_tenants_without_writing() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(5);
    assert_eq!(read_status(&source)["is_current"], false);
    let (token, revoked_token) =
        (source.create_token("other", "admin"), source.create_token("revoked", "admin"));
    let tokens = source.expect_success(&["token", "list"]).parse_records();
    let revoked = tokens.iter().find(|record| record["tenant"] == "revoked").unwrap();
    source.expect_success(&["token", "revoke", get_text(revoked, "id")]);
    let (shared_bytes, deleted_hash) = (generate_bytes(3 << 20, 7), put_bytes(&source, b"deleted"));
    let shared_hash = put_bytes(&source, &shared_bytes);
    run_night(&source, 0);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    let full_bytes = bucket.take_uploaded_bytes();
    assert!((23_000_000..24_500_000).contains(&full_bytes), "{full_bytes}");

    source.run_with_token(&token, &["put", "upload"]).expect_status(0);
    source.expect_success(&["delete", &shared_hash, &deleted_hash]);
    let night = run_night(&source, 2);
    source.expect_success(&[
        "ref",
        "set",
        "latest",
        get_text(&night.find_record("total"), "result"),
    ]);
    // The next session has to find out from the bucket what it has.
    source.kill_all_nodes();
    source.launch_nodes(&["cluster", "up"], &bucket.list_variables());
    wait_until_current(&source);
    let changed_bytes = bucket.take_uploaded_bytes();
    assert!((400_000..600_000).contains(&changed_bytes), "{changed_bytes}");
    let commands: [&[&str]; 5] =
        [&["usage"], &["ref", "list"], &["storage"], &["receipt-key"], &["token", "list"]];
    let read_state =
        |cluster: &Cluster| commands.map(|c| cluster.expect_success(c).parse_records());
    let expected_state = read_state(&source);
    source.kill_all_nodes();

    bucket.server.take_requests();
    let restored = bucket.restore_cluster(&source, 7, &[URL]);
    assert_eq!(read_state(&restored), expected_state);
    assert_eq!(read_status(&restored)["restore"]["lost_object_count"], 0);
    assert_eq!(read_status(&restored)["url"], Value::Null);
    restored.run_with_token(&revoked_token, &["usage"]).expect_status(2);
    assert!(restored.run_with_token(&token, &["get", &shared_hash]).stdout == shared_bytes);
    for hash in [&shared_hash, &deleted_hash] {
        restored.run_command(&["get", hash]).expect_status(2);
    }
    let repeated = run_night(&restored, 2);
    assert_eq!(repeated.find_record("total"), night.find_record("total"));
    assert_eq!(get_count(&repeated.get_last_record(), "price"), 0);
    let computation = get_text(&night.find_record("total"), "computation").to_owned();
    restored.expect_success(&["verify", "--ancestry", &computation]);
    // Only the changed steps are unpaid.
    assert_eq!(get_count(&run_night(&restored, 3).get_last_record(), "execution_count"), 3);
    let requests = bucket.server.take_requests();
    assert!(requests.iter().all(|head| head.starts_with("GET")), "{requests:?}");
}

#[test]
fn a_synchronous_backup_withholds_unsaved_results_and_a_take_over_fences_its_writer() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(3);
    let start_outage = || {
        let create_fault = || Fault::Respond("403 Forbidden", String::new(), String::new());
        bucket.server.inject_faults(move |_| Some(create_fault()));
    };
    let expect_withheld_result = |text| {
        write_echo_graph(&source, text);
        let mut client = source.create_command(&["run", "echo.jsonl"]).spawn().unwrap();
        let hashes = source.expect_success(&["hash", "echo.jsonl"]).find_record("echo");
        let route = format!("GET /v1/computations/{}", get_text(&hashes, "computation"));
        let token =
            String::from_utf8(source.workspace.read_file("cluster/credentials/admin-token"));
        let (endpoint, token) = (source.get_node(1).endpoint, token.unwrap());
        wait_until("a withheld result", || {
            let response = send_request(&endpoint, Some(token.trim()), &route, b"");
            assert!(response.status != 200 || response.parse_json()["status"] == "not_found");
            response.status == 503
        });
        assert!(client.try_wait().unwrap().is_none());
        client.kill().and_then(|()| client.wait()).unwrap();
    };
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    start_outage();
    let mut outputs = vec![run_echo(&source, "asynchronous")];
    let status = read_status(&source);
    assert!(
        status["is_current"] == false && get_text(&status, "error").contains("403"),
        "{status}"
    );
    bucket.server.inject_faults(|_| None);
    bucket.run_command(&source, &["backup", "start", "--synchronous", URL]).expect_status(0);
    start_outage();
    expect_withheld_result("delayed");
    bucket.server.inject_faults(|_| None);
    outputs.push(run_echo(&source, "delayed"));

    let successor = bucket.restore_cluster(&source, 3, &[URL, "--take-over"]);
    expect_withheld_result("fenced");
    wait_until("the fence", || read_status(&source)["error"].to_string().contains("taken it over"));
    bucket
        .run_command(&source, &["backup", "start", URL])
        .expect_invalid_input(&["another cluster"]);
    source.kill_all_nodes();
    assert_eq!(read_status(&successor)["is_synchronous"], true);
    outputs.push(run_echo(&successor, "successor"));
    successor.kill_all_nodes();
    let restored = bucket.restore_cluster(&successor, 1, &[URL]);
    for (output, expected) in outputs.iter().zip(["asynchronous", "delayed", "successor"]) {
        assert_eq!(lookup_result(&restored, output), output["result"]);
        assert_eq!(restored.get_result(output), expected.as_bytes());
    }
}

#[test]
fn a_backup_that_lacks_records_is_not_current_and_a_damaged_one_is_refused() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(7);
    let blobs = Vec::from_iter((0..200).map(|seed| generate_bytes(100, seed)));
    for (index, bytes) in blobs.iter().enumerate() {
        source.workspace.write_file(&format!("tree/{index}"), bytes);
    }
    let tree = source.expect_success(&["put", "tree"]).get_last_record();
    source.kill_nodes(&[1, 3, 5]);
    let status = bucket.run_command(&source, &["backup", "start", URL]).get_last_record();
    assert_eq!(status["is_current"], false, "{status}");
    let expect_refusal = |cluster: Cluster, expected: &str| {
        let arguments = ["cluster", "up", "--nodes", "1", "--restore-from", URL];
        let output = bucket.run_command(&cluster, &arguments);
        cluster.run_command(&["cluster", "down"]);
        output.expect_invalid_input(&[expected]);
        cluster
    };
    expect_refusal(source.copy_credentials(), "holds no complete backup");
    source.start_node(3, &bucket.list_variables());
    wait_until_current(&source);
    run_echo(&source, "second manifest");
    wait_until_current(&source);
    let manifest_path = "/data/backup/manifests/000000000001";
    let manifest = bucket.send_request(&format!("GET {manifest_path}"), b"");
    bucket.send_request(&format!("DELETE {manifest_path}"), b"");
    wait_until("an error that names the first manifest", || {
        let status = read_status(&source);
        assert_eq!(status["is_current"], false, "{status}");
        status["error"].to_string().contains("000000000001 is missing")
    });
    source.kill_all_nodes();
    bucket.send_request(&format!("PUT {manifest_path}"), &manifest);

    let other_cluster = source.copy_credentials();
    let credentials_path = other_cluster.workspace.get_path("cluster/credentials");
    std::fs::remove_dir_all(&credentials_path).unwrap();
    let other_cluster = expect_refusal(other_cluster, "a copy of the old cluster's credentials");
    other_cluster.expect_success(&["cluster", "create-credentials", "cluster/credentials"]);
    expect_refusal(other_cluster, "another ca-key.pem");
    let listing = String::from_utf8(bucket.send_request("GET /data?prefix=backup/objects/", b""));
    let listing = listing.unwrap();
    let object_key = listing.split_once("<Key>").unwrap().1.split_once('<').unwrap().0;
    let mut interrupted = None;
    for key in ["backup/manifests/000000000001", object_key] {
        let bytes = bucket.send_request(&format!("GET /data/{key}"), b"");
        bucket.send_request(&format!("DELETE /data/{key}"), b"");
        expect_refusal(source.copy_credentials(), "is missing");
        bucket.send_request(&format!("PUT /data/{key}"), &bytes[1..]);
        interrupted = Some(expect_refusal(source.copy_credentials(), "is damaged"));
        bucket.send_request(&format!("PUT /data/{key}"), &bytes);
    }
    // The last attempt has founded a cluster, which must not serve before it is loaded.
    let restored = interrupted.unwrap();
    restored.run_command(&["cluster", "up"]).expect_invalid_input(&["pass --restore-from again"]);
    restored.launch_nodes(&["cluster", "up", "--restore-from", URL], &bucket.list_variables());
    restored.expect_success(&["get", get_text(&tree, "hash"), "-o", "tree"]);
    for (index, bytes) in blobs.iter().enumerate() {
        assert_eq!(restored.workspace.read_file(&format!("tree/{index}")), *bytes);
    }
}

#[test]
fn a_restarted_driver_reads_few_manifests_and_uploads_no_object_again() {
    let bucket = Bucket::start();
    let (source, mut hashes) = (bucket.start_cluster(1), Vec::new());
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    // Each upload takes at least one manifest. The second driver completes a block of the first.
    for seeds in [0..45, 45..100] {
        for seed in seeds {
            hashes.push(put_bytes(&source, &generate_bytes(10_000, seed)));
            wait_until_current(&source);
        }
        source.kill_all_nodes();
        bucket.server.take_requests();
        source.start_node(0, &bucket.list_variables());
        wait_until_current(&source);
        let requests = bucket.server.take_requests();
        let count = |prefix| requests.iter().filter(|head| head.starts_with(prefix)).count();
        assert_eq!(count("PUT /data/backup/objects/"), 0);
        assert!(count("GET /data/backup/checkpoints/") > 0);
        let read_manifests = requests.iter().filter_map(|head| head.lines().next());
        let read_manifests =
            read_manifests.filter(|l| l.starts_with("GET /data/backup/manifests/"));
        let read_count = std::collections::BTreeSet::from_iter(read_manifests).len();
        assert!(read_count < 45, "the driver has read {read_count} manifests");
    }
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    for seed in [0, 40, 99] {
        let output = restored.expect_success(&["get", &hashes[seed]]);
        assert_eq!(output.stdout, generate_bytes(10_000, seed as u64));
    }
}

fn find_driver(node_count: u32) -> usize {
    ClusterView::new(1, (0..node_count).map(Member::new_voter).collect()).select_holders(0)[0]
        as usize
}

/// The total size of the requests for the nodes' records, and of their replies, on node `index`.
fn read_export_bytes(cluster: &Cluster, index: usize) -> u64 {
    let (endpoint, token) = (cluster.get_node(index).endpoint, cluster.get_client_options().token);
    let metrics = send_request(&endpoint, Some(&token), "GET /metrics", b"").expect_status(200);
    let (text, prefix) =
        (String::from_utf8(metrics.body).unwrap(), "peer_request_bytes_total{method=\"600\"} ");
    text.lines().find_map(|line| line.split_once(prefix)).unwrap().1.parse().unwrap()
}

#[test]
fn a_synchronous_cluster_with_an_old_backup_returns_results_after_its_driver_stops() {
    let bucket = Bucket::start();
    let (source, driver) = (bucket.start_cluster(5), find_driver(5));
    bucket.run_command(&source, &["backup", "start", "--synchronous", URL]).expect_status(0);
    // Each upload takes at least one manifest.
    for seed in 0..1500 {
        send_operator_request(&source, "PUT /v1/objects", &generate_bytes(8, seed))
            .expect_status(200);
        wait_until("a current backup", || {
            send_operator_request(&source, "GET /v1/backup", b"").parse_json()["is_current"] == true
        });
    }
    source.expect_success(&["cluster", "ok-to-stop", &driver.to_string(), "--wait", "180"]);
    bucket.server.inject_faults(|_| {
        Some(Fault::Defer(Box::new(|| {
            std::thread::sleep(std::time::Duration::from_millis(250));
            None
        })))
    });
    source.kill_nodes(&[driver]);
    bucket.server.take_requests();
    run_echo(&source, "after the failover");
    let requests = bucket.server.take_requests();
    let (listings, reads): (Vec<_>, Vec<_>) = (requests.iter())
        .filter(|head| head.starts_with("GET"))
        .partition(|head| head.contains("list-type"));
    assert!(reads.len() < 100, "the successor has read {} files", reads.len());
    let is_partial = |head: &&String| {
        head.contains("start-after=backup%2Fmanifests%2F0000000014")
            || head.contains("start-after=backup%2Fmanifests%2F0000000015")
    };
    assert!(!listings.is_empty() && listings.iter().all(is_partial), "{listings:?}");

    bucket.server.inject_faults(|_| None);
    source.kill_all_nodes();
    bucket.server.take_requests();
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    let request_count = bucket.server.take_requests().len();
    assert!(request_count < 250, "the restore has sent {request_count} requests");
    [0, 700, 1499]
        .map(|seed| hash_blob(generate_bytes(8, seed)))
        .iter()
        .for_each(|hash| check_object(&restored, hash));
}

/// Runs `count` steps whose records have a diagnostic of 4,000 bytes.
fn run_failing_steps(cluster: &Cluster, count: u32) {
    let mut graph = GraphText::new();
    for index in 0..count {
        graph.add_step(&format!("step-{index}"), &format!("exit 1 {index:04000}"), &[]);
    }
    graph.write_file(&cluster.workspace, "failures.jsonl");
    let output = cluster.run_command(&["run", "failures.jsonl"]);
    assert_eq!(get_count(&output.get_last_record(), "execution_count"), u64::from(count));
}

#[test]
fn the_successor_of_a_driver_reads_only_new_records() {
    let bucket = Bucket::start();
    let (source, driver) = (bucket.start_cluster(5), find_driver(5));
    run_failing_steps(&source, 500);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    // The nodes learn from the next round that the backup has their records.
    wait_until_current(&source);
    let sum_export_bytes = || -> u64 {
        (0..5).filter(|node| *node != driver).map(|node| read_export_bytes(&source, node)).sum()
    };
    let first_bytes = sum_export_bytes();
    // The driver reads these records, but never saves them.
    let uploads = bucket.suspend_requests(|line| line.starts_with("PUT /data/backup/objects/"));
    let hash = put_bytes(&source, &generate_bytes(100_000, 0));
    let _request = uploads.wait_for_request();
    source.kill_nodes(&[driver]);
    drop(uploads);
    wait_until_current(&source);
    let second_bytes = sum_export_bytes() - first_bytes;
    assert!(
        second_bytes < first_bytes / 2,
        "the successor reads all records: {second_bytes} bytes"
    );
    check_object(&bucket.restore_cluster(&source, 1, &[URL]), &hash);
}

#[test]
fn large_records_fill_pages_of_a_bounded_size() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    run_failing_steps(&source, 2500);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    let mut requests = bucket.server.take_requests();
    requests.retain(|head| head.starts_with("PUT") && !head.contains("/objects/"));
    let lines = requests.iter().flat_map(|head| head.lines());
    let sizes = Vec::from_iter(
        lines.filter_map(|l| l.strip_prefix("content-length: ")?.parse::<u64>().ok()),
    );
    assert!(
        sizes.iter().sum::<u64>() > 8 << 20 && sizes.iter().all(|size| *size < 5 << 20),
        "{sizes:?}"
    );
    source.kill_all_nodes();
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    restored.workspace.write_file("failures.jsonl", source.workspace.read_file("failures.jsonl"));
    let summary = restored.run_command(&["run", "failures.jsonl"]).get_last_record();
    assert_eq!(get_count(&summary, "execution_count"), 0);
}

#[test]
fn a_backup_continues_if_only_its_driver_cannot_use_the_bucket() {
    let bucket = Bucket::start();
    let (source, driver) = (bucket.start_cluster(3), find_driver(3));
    bucket.run_command(&source, &["backup", "start", "--synchronous", URL]).expect_status(0);
    source.kill_nodes(&[driver]);
    // Without the variables, it allows no bucket endpoint.
    source.start_node(driver, &[]);
    source.expect_success(&["cluster", "ok-to-stop", "--wait", "180"]);
    let hash = put_bytes(&source, b"upload");
    wait_until_current(&source);
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    assert_eq!(restored.expect_success(&["get", &hash]).stdout, b"upload");
}

#[test]
fn a_take_over_of_a_backup_with_a_missing_manifest_does_not_fence_its_writer() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    for seed in 0..3 {
        put_bytes(&source, &generate_bytes(8, seed));
        wait_until_current(&source);
    }
    bucket.send_request("DELETE /data/backup/manifests/000000000002", b"");
    let (successor, arguments) = (
        source.copy_credentials(),
        ["cluster", "up", "--nodes", "1", "--restore-from", URL, "--take-over"],
    );
    bucket.run_command(&successor, &arguments).expect_invalid_input(&["000000000002 is missing"]);
    put_bytes(&source, b"later upload");
    wait_until_current(&source);
}

#[test]
fn a_renamed_cluster_does_not_serve_without_its_synchronous_backup() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    bucket.run_command(&source, &["backup", "start", "--synchronous", URL]).expect_status(0);
    source.kill_all_nodes();
    std::fs::rename(source.workspace.get_path("cluster"), source.workspace.get_path("renamed"))
        .unwrap();
    let outputs = ["up", "restore", "up", "down"]
        .map(|name| source.run_command(&["cluster", name, "--cluster", "renamed"]));
    let [refusal, outputs @ ..] = outputs;
    refusal.expect_invalid_input(&["would stop its synchronous backup"]);
    outputs.into_iter().for_each(|output| drop(output.expect_status(0)));
}

#[test]
fn a_restore_refuses_the_directories_of_an_earlier_one() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    restored.kill_all_nodes();
    let repeat_restore = |options: &[&str]| {
        bucket.run_command(&restored, &[&["cluster", "up", "--restore-from"], options].concat())
    };
    repeat_restore(&[URL]).expect_invalid_input(&["an earlier restore"]);
    // Only the nodes can check this on real machines.
    std::fs::remove_file(restored.workspace.get_path("cluster/restore-finished")).unwrap();
    for options in [&[URL, "--take-over"][..], &["s3://data/other"]] {
        repeat_restore(options)
            .expect_invalid_input(&["an earlier restore", "without --take-over"]);
    }
    repeat_restore(&[URL, "--take-over"]).expect_invalid_input(&["pass it to the first seed"]);
}

#[test]
fn a_restore_is_repeated_after_a_reboot_before_its_founding() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let hash = put_bytes(&source, b"upload");
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    // This leaves what a reboot does: a store without a control log, and a permit of another boot.
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    restored.kill_all_nodes();
    let store_path = restored.workspace.get_path("cluster/node-0/store");
    std::fs::remove_dir_all(&store_path).and_then(|()| std::fs::create_dir(&store_path)).unwrap();
    std::fs::remove_file(restored.workspace.get_path("cluster/restore-finished")).unwrap();
    restored
        .workspace
        .write_file("cluster/credentials/founding-permit", "inode 1, created 1, boot 1\n");

    bucket.run_command(&restored, &["cluster", "up", "--restore-from", URL]).expect_status(0);
    assert_eq!(restored.expect_success(&["get", &hash]).stdout, b"upload");
    // The harness did not start this node, so it would not stop it.
    restored.expect_success(&["cluster", "down"]);
}

#[test]
fn a_backup_forgets_the_deletions_that_a_rollback_has_taken_from_the_log() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(5);
    let start_only = |nodes: [usize; 3]| {
        source.kill_all_nodes();
        // A node serves only with a majority.
        std::thread::scope(|scope| {
            for node in nodes {
                let (source, variables) = (&source, bucket.list_variables());
                scope.spawn(move || source.start_node(node, &variables));
            }
        });
    };
    // Tombstones are read only for a tenant whose log has a removal.
    source.expect_success(&["delete", &put_bytes(&source, b"unrelated")]);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    source.kill_all_nodes();
    let (disk, copy) =
        (source.workspace.get_path("cluster/node-2"), source.workspace.get_path("copy"));
    crate::copy_directory(&disk, &copy);
    start_only([0, 1, 2]);
    let blobs = Vec::from_iter((0..8).map(|seed| generate_bytes(100, seed)));
    blobs
        .iter()
        .for_each(|bytes| _ = source.expect_success(&["delete", &put_bytes(&source, bytes)]));
    wait_until_current(&source);
    source.kill_all_nodes();
    std::fs::remove_dir_all(&disk).and_then(|()| std::fs::rename(&copy, &disk)).unwrap();
    start_only([2, 3, 4]);
    let hashes = Vec::from_iter(blobs.iter().map(|bytes| put_bytes(&source, bytes)));
    wait_until_current(&source);
    source.kill_all_nodes();
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    for (hash, bytes) in hashes.iter().zip(blobs) {
        assert_eq!(restored.expect_success(&["get", hash]).stdout, bytes);
    }

    start_only([2, 3, 4]);
    source.start_node(0, &bucket.list_variables());
    wait_until("an open divergence", || {
        source.sum_metric("hashfold_cluster_open_divergences") == 4
    });
    source.run_command(&["backup", "prune", "--keep", "0s"]).expect_invalid_input(&["divergence"]);
}

/// The nodes of an interrupted `cluster up` keep running.
#[test]
fn a_restore_is_repeated_beside_its_own_nodes_but_not_beside_others() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let hash = put_bytes(&source, b"upload");
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    let (restored, arguments) =
        (bucket.restore_cluster(&source, 1, &[URL]), ["cluster", "up", "--restore-from", URL]);
    bucket.run_command(&restored, &arguments).expect_status(0);
    assert_eq!(restored.expect_success(&["get", &hash]).stdout, b"upload");
    let output = bucket.run_command(&restored, &[&arguments[..], &["--take-over"]].concat());
    output.expect_invalid_input(&["without a running cluster"]);
    bucket.run_command(&source, &arguments).expect_invalid_input(&["without a running cluster"]);
}

#[test]
fn a_server_that_ignores_conditional_writes_is_refused() {
    let workspace = Workspace::create();
    let server = S3Server::start_unconditional(&workspace.get_path("s3"));
    let bucket = Bucket { server, _workspace: workspace };
    let cluster = bucket.start_cluster(1);
    for (url, expected) in [(URL, "If-None-Match"), ("data/backup", "expected s3://")] {
        bucket.run_command(&cluster, &["backup", "start", url]).expect_invalid_input(&[expected]);
    }
    assert_eq!(read_status(&cluster)["url"], Value::Null);
}

fn send_operator_request(cluster: &Cluster, route: &str, body: &[u8]) -> HttpResponse {
    let options = cluster.get_client_options();
    send_request(&options.endpoints[0], Some(&options.token), route, body)
}

/// Stores 500 blobs on seven nodes, loses three disks, and acknowledges that.
fn lose_disks_with_uploads(bucket: &Bucket, is_protected: bool) -> (Cluster, Vec<Hash>) {
    let cluster = bucket.start_cluster(7);
    let paths = Vec::from_iter((0..500).map(|index| format!("files/{index}")));
    for (seed, path) in (0..).zip(&paths) {
        cluster.workspace.write_file(path, generate_bytes(100, seed));
    }
    let arguments = ["put"].into_iter().chain(paths.iter().map(String::as_str));
    let records = cluster.expect_success(&Vec::from_iter(arguments)).parse_records();
    let hashes: Vec<Hash> = records.iter().map(|r| get_text(r, "hash").parse().unwrap()).collect();
    if is_protected {
        let hash_list = Vec::from_iter(hashes.iter().flat_map(|hash| hash.0));
        send_operator_request(&cluster, "POST /v1/objects/protect", &hash_list).expect_status(204);
    }
    cluster.kill_nodes(&[1, 3, 5]);
    [1, 3, 5].into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.launch_nodes(&["cluster", "up"], &bucket.list_variables());
    wait_until("the loss is acknowledged", || {
        cluster.run_command(&["cluster", "acknowledge-loss"]).status == Some(0)
            && cluster.run_command(&["cluster", "ok-to-stop", "--wait", "1"]).status == Some(0)
    });
    (cluster, hashes)
}

#[test]
fn a_backup_after_a_loss_has_the_objects_that_only_packs_held() {
    let bucket = Bucket::start();
    let (source, hashes) = lose_disks_with_uploads(&bucket, true);
    wait_until("repair has restored the objects with a record", || {
        let reports = send_operator_request(&source, "GET /v1/nodes", b"").parse_json();
        let has_all_objects = |report| get_count(report, "missing_object_count") == 0;
        reports.as_array().is_some_and(|reports| reports.iter().all(has_all_objects))
    });
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    source.kill_all_nodes();
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    for hash in hashes {
        send_operator_request(&restored, &format!("GET /v1/objects/{hash}"), b"")
            .expect_status(200);
    }
}

#[test]
fn a_backup_after_a_loss_continues_while_a_node_is_down() {
    let bucket = Bucket::start();
    let (source, _) = lose_disks_with_uploads(&bucket, false);
    source.kill_nodes(&[6]);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until("a round with lost objects", || {
        read_status(&source)["lost_object_count"].as_u64() > Some(0)
    });
}

#[test]
fn a_round_does_not_skip_the_objects_of_nodes_that_fail_during_it() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(7);
    for seed in 0..500 {
        source.workspace.write_file(&format!("tree/{seed}"), generate_bytes(1000, seed));
    }
    source.expect_success(&["put", "tree"]);
    let (sender, refusals) = mpsc::channel();
    bucket.server.inject_faults(move |head| {
        let is_upload = head.starts_with("PUT") && head.contains("/objects/");
        (is_upload && sender.send(()).is_ok())
            .then(|| Fault::Respond("503 Service Unavailable", String::new(), String::new()))
    });
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until("an upload of objects", || refusals.try_recv().is_ok());
    let driver = find_driver(7);
    source.kill_nodes(&[1, 2, 3].map(|offset| (driver + offset) % 7));
    drop(refusals);
    let mut status = Value::Null;
    wait_until("the end of the round", || {
        status = read_status(&source);
        !status["complete_through_ms"].is_null()
            || ["are unreadable", "may be only"]
                .iter()
                .any(|t| status["error"].to_string().contains(t))
    });
    assert_eq!(get_count(&status, "lost_object_count"), 0, "{status}");
}
