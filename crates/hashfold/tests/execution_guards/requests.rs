//! Parsing, exports and releases stay within a node's `--memory`.

use crate::common::graph::get_module_path;
use crate::common::s3_server::{Fault, S3Server};
use crate::common::{Cluster, HttpResponse, Workspace, generate_bytes, get_text, send_request};
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{thread, time::Duration};

const MEMORY_BYTES: u64 = 512 << 20;
const MEMORY: [(&str, &str); 2] =
    [("HASHFOLD_MEMORY", "512MiB"), ("HASHFOLD_MEMORY_CACHE", "64MiB")];

/// Repeats the request while the node is overloaded or unavailable.
fn retry_request(cluster: &Cluster, token: &str, route: &str, body: &[u8]) -> HttpResponse {
    let endpoint = cluster.get_node(0).endpoint;
    crate::common::wait_for(route, || {
        let response = send_request(&endpoint, Some(token), route, body);
        (![429, 503].contains(&response.status)).then_some(response)
    })
}

fn upload_blob(cluster: &Cluster, token: &str, bytes: &[u8]) -> String {
    let response = retry_request(cluster, token, "PUT /v1/objects", bytes).expect_status(200);
    get_text(&response.parse_json(), "hash").into()
}

/// Only the first step is an output. Each has `padding` as a further argument.
fn create_graph(cluster: &Cluster, token: &str, step_count: usize, padding: &str) -> Vec<u8> {
    let module = upload_blob(cluster, token, &std::fs::read(get_module_path("toolbox")).unwrap());
    let mut text = format!("{}\n", json!({"name": "t", "hash": module}));
    for index in 0..step_count {
        let output = if index == 0 { r#","output":true"# } else { "" };
        text += &format!(
            r#"{{"name":"{index:x}","procedure":"t","args":["echo","{index}{padding}"]{output}}}"#
        );
        text.push('\n');
    }
    text.into_bytes()
}

#[test]
fn graph_file_that_cannot_be_parsed_within_the_memory_is_refused() {
    let cluster = Cluster::start_with(1, &["--slots", "1"], &MEMORY);
    let token = cluster.create_token("tenant", "submitter");
    let graph = create_graph(&cluster, &token, 1_800_000, "");
    retry_request(&cluster, &token, "POST /v1/jobs", &graph).expect_status(413);
    let peak_bytes = cluster.read_peak_memory_bytes(0);
    assert!(peak_bytes < MEMORY_BYTES, "{peak_bytes}");
    let graph = create_graph(&cluster, &token, 100_000, "");
    retry_request(&cluster, &token, "POST /v1/jobs?wait=finished", &graph).expect_status(200);
}

#[test]
fn concurrent_releases_of_large_jobs_stay_within_the_memory() {
    let cluster = Cluster::start_with(1, &["--slots", "1"], &MEMORY);
    let releases = Vec::from_iter((0..16).map(|index| {
        let token = cluster.create_token(&format!("tenant-{index}"), "submitter");
        let graph = create_graph(&cluster, &token, 25_000, &"0".repeat(1000));
        let job = format!("{:032x}", index + 1);
        let route = format!("POST /v1/jobs?job={job}&wait=finished&timeout_ms=170000");
        retry_request(&cluster, &token, &route, &graph).expect_status(200);
        (token, format!("POST /v1/jobs/{job}/release"))
    }));
    cluster.kill_all_nodes();
    cluster.start_node(0, &MEMORY);
    thread::scope(|scope| {
        for (token, route) in &releases {
            scope.spawn(|| retry_request(&cluster, token, route, b"").expect_status(200));
        }
    });
    let peak_bytes = cluster.read_peak_memory_bytes(0);
    assert!(peak_bytes < MEMORY_BYTES, "{peak_bytes}");
}

#[test]
fn exports_to_a_slow_bucket_take_turns_in_the_memory_for_bodies() {
    /// The node has less than this many MiB for bodies.
    const MAX_TRANSFER_COUNT: usize = 128;
    let storage = Workspace::create();
    let server = S3Server::start_unconditional(&storage.get_path("root"));
    let counts = Arc::new((AtomicUsize::new(0), AtomicUsize::new(0)));
    let server_counts = counts.clone();
    server.inject_faults(move |head| {
        if !head.starts_with("PUT") {
            return Some(Fault::Respond("404 Not Found", String::new(), String::new()));
        }
        let counts = server_counts.clone();
        Some(Fault::Defer(Box::new(move || {
            let (open_count, max_count) = &*counts;
            max_count.fetch_max(open_count.fetch_add(1, SeqCst) + 1, SeqCst);
            thread::sleep(Duration::from_secs(2));
            open_count.fetch_sub(1, SeqCst);
            Some(Fault::Respond("200 OK", "etag: \"1\"\r\n".into(), String::new()))
        })))
    });
    let variables = [&MEMORY[..], &[("HASHFOLD_BUCKET_ENDPOINTS", &*server.endpoint)]].concat();
    let cluster = &Cluster::start_with(1, &["--slots", "1"], &variables);
    let exports = ["first", "second"].map(|tenant| {
        let token = cluster.create_token(tenant, "submitter");
        let hash = upload_blob(cluster, &token, &generate_bytes(1 << 20, 1));
        let writes =
            Vec::from_iter((0..16).map(|key| json!({"key": key.to_string(), "hash": hash})));
        let bucket = json!({"name": "data", "endpoint": server.endpoint});
        (token, json!({"bucket": bucket, "writes": writes}).to_string())
    });
    thread::scope(|scope| {
        for (token, body) in exports.iter().cycle().take(16) {
            let route = "POST /v1/buckets/write";
            scope.spawn(move || {
                retry_request(cluster, token, route, body.as_bytes()).expect_status(204)
            });
        }
    });
    let max_count = counts.1.load(SeqCst);
    assert!(max_count <= MAX_TRANSFER_COUNT, "{max_count} objects of 1 MiB were in transit");
}
