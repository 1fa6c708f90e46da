//! `s3://` URLs, which the nodes read and write.

use crate::common::graph::GraphText;
use crate::common::s3_server::{
    ACCESS_KEY_ID, Fault, S3Server, SECRET_ACCESS_KEY, wait_for_cache_expiry,
};
use crate::common::{
    Cluster, CommandOutput, Workspace, generate_bytes, get_count, get_text, hash_blob, run_command,
    send_request,
};
use hashfold_model::{ClusterView, Member};
use serde_json::{Value, json};
use std::{fs, path::Path};

pub const SESSION_TOKEN: &str = "test-session-token";
const NODE_KEY_ID: &str = "key-id-of-the-node";

pub struct Fixture {
    pub cluster: Cluster,
    pub server: S3Server,
    /// `root/NAME` is the bucket `NAME`.
    pub storage: Workspace,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_nodes(3)
    }

    fn start_nodes(node_count: usize) -> Self {
        let storage = Workspace::create();
        let server = S3Server::start(&storage.get_path("root"));
        storage.write_file("root/data/small", "7777");
        let variables = [
            ("HASHFOLD_BUCKET_ENDPOINTS", &*server.endpoint),
            ("HASHFOLD_LOG", "debug"),
            ("AWS_ACCESS_KEY_ID", NODE_KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
        ];
        let cluster = Cluster::start_with(node_count, &["--slots", "1"], &variables);
        Self { cluster, server, storage }
    }

    pub fn create_command(&self, arguments: &[&str]) -> std::process::Command {
        wait_for_cache_expiry();
        let mut command = self.cluster.create_command(arguments);
        command.env("XDG_CACHE_HOME", self.cluster.workspace.get_path("cache")).envs([
            ("AWS_ENDPOINT_URL_S3", &*self.server.endpoint),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
            ("AWS_SESSION_TOKEN", SESSION_TOKEN),
        ]);
        command
    }

    pub fn run_with(&self, arguments: &[&str], variables: &[(&str, &str)]) -> CommandOutput {
        run_command(self.create_command(arguments).envs(variables.iter().copied()), b"")
    }

    pub fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        self.run_with(arguments, &[])
    }

    pub fn put_path(&self, path: &str) -> String {
        let record = self.run_command(&["put", path]).expect_status(0).get_last_record();
        get_text(&record, "hash").into()
    }

    fn count_requests(&self, start: &str) -> usize {
        self.server.take_requests().iter().filter(|head| head.starts_with(start)).count()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        get_count(&self.cluster.expect_success(&["storage"]).get_last_record(), "stored_bytes")
    }
}

fn assert_absence(directory: &Path, secret: &str) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            assert_absence(&path, secret);
        } else if let Ok(contents) = fs::read(&path) {
            assert!(memchr::memmem::find(&contents, secret.as_bytes()).is_none(), "{path:?}");
        }
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_prefix_of_several_pages_is_the_same_tree_as_its_files_and_only_changes_are_read_again() {
    let fixture = Fixture::start();
    let Fixture { storage, cluster, .. } = &fixture;
    for index in 0..1100 {
        storage.write_file(&format!("root/data/set/{}/{index} é+%", index % 3), index.to_string());
    }
    storage.write_file("root/data/set/0.large", generate_bytes(3 << 20, 0));
    storage.write_file("root/data/set/empty", "");
    storage.write_file("root/data/set-other", "outside the prefix");
    let hash = fixture.put_path("s3://data/set");
    let requests = fixture.server.take_requests();
    assert!(requests.iter().any(|head| head.contains("continuation-token=")));
    cluster.kill_nodes(&[0]);
    cluster.expect_success(&["get", &hash, "-o", "copy"]);
    assert!(cluster.workspace.read_file("copy/0.large") == generate_bytes(3 << 20, 0));
    cluster.start_node(0, &[("HASHFOLD_BUCKET_ENDPOINTS", &fixture.server.endpoint)]);
    let local_path = storage.get_path("root/data/set");
    assert_eq!(fixture.put_path(local_path.to_str().unwrap()), hash);

    storage.write_file("root/data/set/new", "new");
    storage.write_file("root/data/set/1/1 é+%", "changed");
    let hash = fixture.put_path("s3://data/set/");
    assert_eq!(fixture.count_requests("GET /data/set/"), 2);
    assert_eq!(fixture.put_path(local_path.to_str().unwrap()), hash);

    // What the client's cache names may be deleted, or belong to another tenant.
    fixture.put_path("s3://data/small");
    cluster.expect_success(&["delete", &hash_blob("7777")]);
    cluster.expect_success(&["get", &fixture.put_path("s3://data/small")]);
    let token = cluster.create_token("other", "submitter");
    fixture.run_with(&["put", "s3://data/small"], &[("HASHFOLD_TOKEN", &token)]).expect_status(0);
    cluster.run_with_token(&token, &["get", &hash_blob("7777")]).expect_status(0);
    fixture.run_command(&["put", "s3://data/absent"]).expect_invalid_input(&["s3://data/absent"]);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn nodes_read_a_graphs_inputs_and_write_its_outputs_and_trees() {
    let fixture = Fixture::start();
    let Fixture { storage, cluster, .. } = &fixture;
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "input", "file": "s3://data/small"}));
    graph.add_step("next", "increment", &["input"]);
    graph.write_file(&cluster.workspace, "graphs/graph.jsonl");
    fixture.run_command(&["hash", "graphs/graph.jsonl"]).expect_invalid_input(&["hashfold upload"]);
    let output = fixture.run_command(&["run", "graphs/graph.jsonl", "-o", "s3://data/night"]);
    let expected = cluster.get_result(&output.expect_status(0).find_record("next"));
    assert_eq!(storage.read_file("root/data/night/next"), expected);
    assert_eq!(str::from_utf8(&expected).unwrap().trim(), "7778");

    for (name, size) in [("zarr.json", 9), ("c/0", 0), ("c/1", 2 << 20), ("c/2", (17 << 20) + 1)] {
        cluster.workspace.write_file(&format!("tree/{name}"), generate_bytes(size, 1));
    }
    let hash = fixture.put_path("tree");
    fixture.run_command(&["get", &hash, "-o", "s3://data/copy"]).expect_status(0);
    let requests = fixture.server.take_requests();
    assert!(requests.iter().any(|head| head.contains("partNumber=3")));
    assert!(requests.last().unwrap().starts_with("PUT /data/copy/zarr.json"));
    assert_eq!(fixture.put_path("s3://data/copy"), hash);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn the_inputs_of_one_step_are_ingested_to_one_home() {
    let fixture = Fixture::start_nodes(8);
    let (mut graph, mut step_inputs) = (GraphText::new(), Vec::new());
    for step in 0..8 {
        let names = [0, 1].map(|input| format!("input-{input}-{step}"));
        let mut hashes = Vec::new();
        for (seed, name) in (2 * step..).zip(&names) {
            // A blob of this size has a file of its own.
            let contents = generate_bytes((1 << 20) + 1, seed);
            hashes.push(hash_blob(&contents));
            fixture.storage.write_file(&format!("root/data/{name}"), contents);
            graph.add_line(json!({"name": name, "file": format!("s3://data/{name}")}));
        }
        graph.add_step(&format!("step-{step}"), "length", &names.each_ref().map(String::as_str));
        step_inputs.push(hashes);
    }
    graph.write_file(&fixture.cluster.workspace, "graph.jsonl");
    fixture.run_command(&["upload", "graph.jsonl", "-o", "stored.jsonl"]).expect_status(0);
    // The name of a replica's file ends with its position.
    let find_position = |hash: &String| {
        let stores = (0..8).map(|node| format!("cluster/node-{node}/store"));
        let entries =
            stores.flat_map(|path| fixture.cluster.workspace.get_path(path).read_dir().unwrap());
        let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let name = names.find(|name| name.contains(hash)).unwrap();
        u64::from_str_radix(name.rsplit('.').next().unwrap(), 16).unwrap()
    };
    let view = ClusterView::new(1, (0..8).map(Member::new_voter).collect());
    let find_home = |hash| view.select_holders(find_position(hash))[0];
    let mut homes = Vec::from_iter(step_inputs.iter().map(|hashes| find_home(&hashes[0])));
    assert_eq!(homes, Vec::from_iter(step_inputs.iter().map(|hashes| find_home(&hashes[1]))));
    homes.sort_unstable();
    assert_eq!(homes, [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn failures_are_retried_and_an_object_that_changes_midway_is_refused() {
    let fixture = Fixture::start();
    let Fixture { storage, cluster, server } = &fixture;
    let contents = generate_bytes(5 << 20, 0);
    storage.write_file("root/data/large", &contents);
    let error = format!("<Error><Code>SlowDown</Code><Token>{SESSION_TOKEN}</Token></Error>");
    let mut faults = vec![
        Fault::Disconnect(3 << 20),
        Fault::Disconnect(0),
        Fault::Respond("503 Slow Down", String::new(), error),
    ];
    server.inject_faults(move |head| head.starts_with("GET").then(|| faults.pop())?);
    assert_eq!(fixture.put_path("s3://data/large"), hash_blob(&contents));
    let requests = server.take_requests();
    assert_eq!(requests.iter().filter(|head| head.starts_with("GET")).count(), 4);
    assert!(requests.iter().any(|head| head.contains("range: bytes=314")));

    // The object is replaced after the first part of its body, or after all of it.
    let stored_bytes = fixture.get_stored_bytes();
    for (seed, limit) in [(1, 2 << 20), (3, u64::MAX)] {
        storage.write_file("root/data/large", generate_bytes(5 << 20, seed));
        let path = storage.get_path("root/data/large");
        let (mut path, mut has_read) = (Some(path), false);
        server.inject_faults(move |head| {
            if has_read {
                fs::write(path.take()?, generate_bytes(5 << 20, seed + 1)).unwrap();
                wait_for_cache_expiry();
                return None;
            }
            has_read = head.starts_with("GET");
            has_read.then_some(Fault::Disconnect(limit))
        });
        let output = fixture.run_command(&["put", "s3://data/large"]);
        output.expect_invalid_input(&["s3://data/large changed"]);
    }
    assert_eq!(fixture.get_stored_bytes(), stored_bytes);
    for secret in [SESSION_TOKEN, SECRET_ACCESS_KEY] {
        assert_absence(&cluster.workspace.get_path(""), secret);
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_node_contacts_only_allowed_endpoints_with_only_the_tenants_credentials_and_rights() {
    let fixture = Fixture::start();
    let Fixture { storage, cluster, server } = &fixture;
    let other_server = S3Server::start(&storage.get_path("other"));
    let put_small = |variables: &[_]| fixture.run_with(&["put", "s3://data/small"], variables);
    put_small(&[("AWS_ENDPOINT_URL_S3", &other_server.endpoint)])
        .expect_invalid_input(&["is not allowed", "--bucket-endpoints"]);
    put_small(&[("AWS_SECRET_ACCESS_KEY", "wrong")]).expect_invalid_input(&["403"]);
    server.take_requests();
    put_small(&[("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", "")])
        .expect_invalid_input(&["s3://data/small"]);
    let [head] = &server.take_requests()[..] else { panic!("expected one request") };
    assert!(!head.contains("authorization") && !head.contains(NODE_KEY_ID), "{head}");

    let (auditor, tenant) =
        (cluster.create_token("t", "auditor"), cluster.create_token("t", "admin"));
    put_small(&[("HASHFOLD_TOKEN", &auditor)]).expect_invalid_input(&["permission denied"]);
    let credentials =
        json!({"access_key_id": ACCESS_KEY_ID, "secret_access_key": SECRET_ACCESS_KEY});
    let bucket = json!({"name": "data", "endpoint": server.endpoint, "credentials": credentials});
    let post = |route: &str, body: Value| {
        let (route, body) = (format!("POST /v1/buckets/{route}"), body.to_string());
        send_request(&cluster.get_node(1).endpoint, Some(&tenant), &route, body.as_bytes())
    };
    let writes = json!([{"key": "stolen", "hash": fixture.put_path("s3://data/small")}]);
    post("write", json!({"bucket": bucket, "writes": writes})).expect_status(404);
    let objects = post("list", json!({"bucket": bucket})).parse_json()["objects"].take();
    let records = post("ingest", json!({"bucket": bucket, "objects": objects})).parse_json();
    assert_eq!(get_text(&records[0], "hash"), hash_blob("7777"));
    let range = json!({"bucket": bucket, "object": objects[0], "offset": 1, "length": 9});
    assert_eq!(post("read", range).expect_status(200).body, b"777");
    post("describe", json!({"bucket": bucket, "keys": ["../other/key"]})).expect_status(400);
    for (pointer, value) in [("/name", "data/../x"), ("/credentials/access_key_id", "a\nb")] {
        let mut bucket = bucket.clone();
        *bucket.pointer_mut(pointer).unwrap() = value.into();
        post("list", json!({"bucket": bucket})).expect_status(400);
    }

    cluster.expect_success(&["tenant", "set-quotas", "t", "--storage-bytes", "1000000"]);
    storage.write_file("root/data/large", generate_bytes(2 << 20, 0));
    let output = fixture.run_with(&["put", "s3://data/large"], &[("HASHFOLD_TOKEN", &tenant)]);
    output.expect_invalid_input(&["quota"]);

    let location = format!("location: {}/data/small\r\n", other_server.endpoint);
    server.inject_faults(move |_| {
        Some(Fault::Respond("307 Temporary Redirect", location.clone(), String::new()))
    });
    put_small(&[]).expect_invalid_input(&["follow no redirect"]);
    assert!(other_server.take_requests().is_empty());

    let default_cluster = Cluster::start(1);
    let mut command = default_cluster.create_command(&["put", "s3://data/small"]);
    run_command(command.env("AWS_ENDPOINT_URL_S3", &server.endpoint), b"")
        .expect_invalid_input(&["is not allowed"]);
}
