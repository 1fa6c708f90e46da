//! Transfers and reads wait for memory, and then get status 429.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::tokens::{OPERATOR_TOKEN, apply_on_all_nodes};
use axum::http::{Request, Response, StatusCode};
use axum::{Router, body::Body, body::to_bytes};
use futures::{StreamExt, future::join_all, stream};
use hashfold_audit::Signer;
use hashfold_control::{Command, Principal, Role, hash_token};
use hashfold_gateway::{GatewayOptions, create_router};
use hashfold_model::{Handle, Object, Tree, TreeEntry};
use hashfold_node::SimulatedProcessor;
use serde_json::json;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use tower_service::Service;

const BUFFER_BYTES: u64 = 32 << 20;
const BLOB_BYTES: usize = 8 << 20;
const REQUEST_COUNT: usize = 20;

fn open_gateway(cluster: &Cluster) -> Router {
    let options = GatewayOptions { buffer_budget_bytes: BUFFER_BYTES, ..GatewayOptions::default() };
    create_router(cluster.get_gateway().clone(), Signer::from_secret(b"test"), options)
}

/// Returns before the response's body is read.
async fn start_request(gateway: &Router, token: &str, route: &str, body: Body) -> Response<Body> {
    let (method, path) = route.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path);
    let request = request.header("authorization", format!("Bearer {token}"));
    gateway.clone().call(request.body(body).unwrap()).await.unwrap()
}

/// Returns the number of successful requests, after asserting that the others got status 429, and
/// that one succeeds once the responses are read.
async fn count_admitted_requests(gateway: &Router, route: &str, request_count: usize) -> usize {
    count_admitted_bodies(gateway, route, &[], request_count).await
}

async fn count_admitted_bodies(
    gateway: &Router,
    route: &str,
    body: &[u8],
    request_count: usize,
) -> usize {
    let send = || start_request(gateway, OPERATOR_TOKEN, route, body.to_vec().into());
    let mut responses = join_all((0..request_count).map(|_| send())).await;
    responses.retain(|response| response.status() != StatusCode::TOO_MANY_REQUESTS);
    let count = responses.len();
    for response in responses {
        assert_eq!(response.status(), StatusCode::OK, "{route}");
        to_bytes(response.into_body(), usize::MAX).await.unwrap();
    }
    assert_eq!(send().await.status(), StatusCode::OK, "{route}");
    count
}

#[tokio::test(start_paused = true)]
async fn stalled_uploads_are_limited_and_leave_another_tenant_its_share() {
    let cluster = Cluster::start(3).await;
    let principal = Principal { tenant: cluster.create_tenant("other").await, role: Role::Admin };
    let command = Command::CreateToken { hash: hash_token("other"), principal, created_at_ms: 0 };
    apply_on_all_nodes(&cluster, command).await;
    let gateway = open_gateway(&cluster);
    let start_stalled_upload = |_| {
        let chunks = stream::iter([std::io::Result::Ok(vec![1; 2 << 20])]).chain(stream::pending());
        let uploading =
            start_request(&gateway, OPERATOR_TOKEN, "PUT /v1/objects", Body::from_stream(chunks));
        timeout(Duration::from_secs(30), uploading)
    };
    let upload_as_other_tenant = async {
        sleep(Duration::from_secs(1)).await;
        start_request(&gateway, "other", "PUT /v1/objects", vec![2; BLOB_BYTES].into()).await
    };
    let stalled_uploads = join_all((0..REQUEST_COUNT).map(start_stalled_upload));
    let (results, response) = tokio::join!(biased; stalled_uploads, upload_as_other_tenant);
    assert_eq!(response.status(), StatusCode::OK);
    let statuses = Vec::from_iter(results.iter().flatten().map(Response::status));
    // Each takes 3 MiB of the tenant's 28.
    assert_eq!(statuses, [StatusCode::TOO_MANY_REQUESTS; REQUEST_COUNT - 9]);
}

#[tokio::test(start_paused = true)]
async fn unread_downloads_are_limited() {
    let mut cluster = Cluster::start(3).await;
    let line = cluster.upload_blob("blob", vec![1; BLOB_BYTES], 1).await;
    let route = format!("GET /v1/objects/{}", line["hash"].as_str().unwrap());
    // Each takes 5 MiB.
    assert_eq!(count_admitted_requests(&open_gateway(&cluster), &route, REQUEST_COUNT).await, 6);
}

#[tokio::test(start_paused = true)]
async fn single_body_may_exceed_the_budget() {
    let cluster = Cluster::start(1).await;
    let padding = "x".repeat(BUFFER_BYTES as usize);
    let graph = json!({"name": "text", "text": padding}).to_string()
        + "\n{\"name\": \"step\", \"select\": \"text\", \"offset\": 0, \"length\": 1}\n";
    let gateway = open_gateway(&cluster);
    let response = start_request(&gateway, OPERATOR_TOKEN, "POST /v1/jobs", graph.into()).await;
    assert_eq!(response.status(), StatusCode::OK);
}

/// A graph whose report has 0.3 MB.
async fn create_outputs(cluster: &mut Cluster) -> Vec<serde_json::Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..1000 {
        let name = format!("{index:0200}");
        lines.push(create_step(&name, "toolbox", &format!("sum {index}"), &[]));
    }
    lines
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_large_job_take_turns_and_unread_responses_are_limited() {
    let mut cluster =
        Cluster::start_with_options(3, |options| options.graph_memory_bytes = 16 << 20).await;
    let lines = create_outputs(&mut cluster).await;
    let report = cluster.run_lines(&lines).await;
    let (job, gateway) = (report.status.job, open_gateway(&cluster));
    let sources_route = format!("GET /v1/computations/{}/sources", report.outputs[0].computation);
    for route in [&format!("GET /v1/jobs/{job}/summary"), &sources_route] {
        assert_eq!(count_admitted_requests(&gateway, route, REQUEST_COUNT).await, REQUEST_COUNT);
    }
    // A response has 0.4 MB, and reads have 4 MiB.
    let route = format!("GET /v1/jobs/{job}/report");
    let count = count_admitted_requests(&gateway, &route, REQUEST_COUNT).await;
    assert!((2..REQUEST_COUNT).contains(&count), "{count} requests");
}

#[tokio::test(start_paused = true)]
async fn read_beyond_its_limit_waits_for_the_graphs_of_a_full_node() {
    let mut cluster = Cluster::start_with_options(1, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(1000);
        (options.processor, options.graph_memory_bytes) = (Arc::new(processor), 8 << 20);
        options.measure_memory_bytes = || Some(1 << 40);
    })
    .await;
    let lines = create_outputs(&mut cluster).await;
    let route = format!("GET /v1/jobs/{}/report", cluster.run_lines(&lines).await.status.job);
    let slow_step = create_step("slow", "toolbox", "spin 10000000 echo 1", &[]);
    let graph = parse_graph(&[lines, vec![slow_step]].concat());
    let job = cluster.submit_graph(&graph, Default::default()).await;
    let gateway = open_gateway(&cluster);
    let send = || start_request(&gateway, OPERATOR_TOKEN, &route, Body::empty());
    assert_eq!(send().await.status(), StatusCode::TOO_MANY_REQUESTS);
    cluster.wait_for_report(job).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(send().await.status(), StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn json_body_is_not_decoded_on_a_full_node() {
    let mut cluster = Cluster::start_with_options(1, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(1000);
        (options.processor, options.graph_memory_bytes) = (Arc::new(processor), 8 << 20);
        options.measure_memory_bytes = || Some(1 << 40);
    })
    .await;
    let mut lines = create_outputs(&mut cluster).await;
    lines.push(create_step("slow", "toolbox", "spin 10000000 echo 1", &[]));
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    let gateway = open_gateway(&cluster);
    let body = json!({"bucket": {"name": "data"}, "keys": vec![""; 200_000]});
    let route = "POST /v1/buckets/describe";
    let send = || start_request(&gateway, OPERATOR_TOKEN, route, body.to_string().into());
    assert_eq!(send().await.status(), StatusCode::TOO_MANY_REQUESTS);
    cluster.wait_for_report(job).await;
    sleep(Duration::from_secs(1)).await;
    // A request may have only 1,024 keys.
    assert_eq!(send().await.status(), StatusCode::PAYLOAD_TOO_LARGE);
}

#[tokio::test(start_paused = true)]
async fn concurrent_verifications_of_large_ancestries_are_limited_and_delay_no_read() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(300);
        (options.check_rate, options.processor) = (0.0, Arc::new(processor));
        options.graph_memory_bytes = 16 << 20;
    })
    .await;
    let names = Vec::from_iter((0..1100).map(|index| index.to_string()));
    let create_leaf =
        |name: &String| create_step(name, "toolbox", &format!("spin 100000 echo {name}"), &[]);
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend(names.iter().map(create_leaf));
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.push(create_step("output", "toolbox", "echo output", &inputs));
    let computation = cluster.run_lines(&lines).await.outputs[0].computation;
    let route = format!("POST /v1/computations/{computation}/verify?ancestry=true");
    let (gateway, node) = (open_gateway(&cluster), cluster.get_gateway());
    let read_beyond_limit = async {
        sleep(Duration::from_secs(1)).await;
        let reading =
            node.run_request(TENANT, node.reserve_read_memory(computation, 8 << 20), |()| 0);
        assert!(matches!(timeout(Duration::from_secs(1), reading).await, Ok(Ok(_))));
    };
    // Each takes 1.4 MiB of the 2 MiB for verifications, and one may exceed that.
    let (admitted_count, ()) =
        tokio::join!(biased; count_admitted_requests(&gateway, &route, 8), read_beyond_limit);
    assert!((1..=3).contains(&admitted_count), "{admitted_count} verifications");
}

#[tokio::test(start_paused = true)]
async fn verification_of_one_slow_step_of_a_large_job_delays_no_read() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(1000);
        (options.check_rate, options.processor) = (0.0, Arc::new(processor));
        options.graph_memory_bytes = 8 << 20;
    })
    .await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    // The decoded description exceeds the 2 MiB for reads.
    lines.extend((0..500).map(|index| {
        create_step(&index.to_string(), "toolbox", &format!("sum {index:02000}"), &[])
    }));
    lines.push(create_step("slow", "toolbox", "spin 10000000 echo 1", &[]));
    let outputs = cluster.run_lines(&lines).await.outputs;
    let slow = outputs.iter().find(|answer| answer.name.as_deref() == Some("slow")).unwrap();
    let route = format!("POST /v1/computations/{}/verify", slow.computation);
    let (gateway, node) = (open_gateway(&cluster), cluster.get_gateway());
    let mut verifying =
        std::pin::pin!(start_request(&gateway, OPERATOR_TOKEN, &route, Body::empty()));
    let read_beyond_limit = async {
        sleep(Duration::from_secs(1)).await;
        let reading = node.reserve_read_memory(slow.computation, 8 << 20);
        timeout(Duration::from_secs(1), node.run_request(TENANT, reading, |()| 0)).await
    };
    tokio::select! {
        biased;
        _ = &mut verifying => panic!("the verification has ended before the read"),
        result = read_beyond_limit => assert!(matches!(result, Ok(Ok(_)))),
    }
    assert_eq!(verifying.await.status(), StatusCode::OK);
}

async fn upload_handle(cluster: &mut Cluster, object: Object) -> Handle {
    let handle = object.handle();
    cluster.upload_object("object", object, 0).await;
    handle
}

async fn upload_tree(
    cluster: &mut Cluster,
    entries: impl IntoIterator<Item = (String, Handle)>,
) -> Handle {
    let entries = entries.into_iter().map(|(name, handle)| TreeEntry { name, handle });
    upload_handle(cluster, Object::from_tree(&Tree::new(entries.collect()).unwrap())).await
}

/// Its encoding has 100 bytes for each of `indexes`.
async fn upload_directory(cluster: &mut Cluster, indexes: std::ops::Range<usize>) -> Handle {
    let file = upload_handle(cluster, Object::from_blob(vec![1])).await;
    upload_tree(cluster, indexes.map(|index| (format!("{index:055}"), file))).await
}

/// Runs a job whose output is `tree`, which it selects from another.
async fn run_selection(cluster: &mut Cluster, tree: Handle) -> hashfold_node::JobReport {
    let root = upload_tree(cluster, [("entry".into(), tree)]).await;
    let selection = json!({"name": "output", "select": "root", "path": "entry"});
    cluster.run_lines(&[json!({"name": "root", "hash": root.hash}), selection]).await
}

#[tokio::test(start_paused = true)]
async fn unread_listings_and_downloads_of_a_tree_are_limited() {
    let mut cluster =
        Cluster::start_with_options(3, |options| options.graph_memory_bytes = 16 << 20).await;
    let (hash, gateway) =
        (upload_directory(&mut cluster, 0..3000).await.hash, open_gateway(&cluster));
    let listing_route = format!("GET /v1/objects/{hash}");
    for (route, body) in [(&*listing_route, &[][..]), ("POST /v1/objects/download", &hash.0)] {
        // A response has at least 0.3 MB, and reads have 4 MiB.
        let count = count_admitted_bodies(&gateway, route, body, REQUEST_COUNT).await;
        assert!((2..REQUEST_COUNT).contains(&count), "{route}: {count} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn queries_of_large_objects_wait_for_the_graphs_of_a_full_node_and_then_take_turns() {
    const TILE_BYTES: usize = 2 << 20;
    let mut cluster = Cluster::start_with_options(1, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(1000);
        (options.processor, options.graph_memory_bytes) = (Arc::new(processor), 8 << 20);
        options.measure_memory_bytes = || Some(1 << 40);
    })
    .await;
    // No level of this tree is large, but a query keeps all of them.
    let mut tree = upload_directory(&mut cluster, 0..1).await;
    for level in 1..30 {
        let files = upload_directory(&mut cluster, level..level + 1000).await;
        tree = upload_tree(&mut cluster, [("files".into(), files), ("next".into(), tree)]).await;
    }
    let computation = run_selection(&mut cluster, tree).await.outputs[0].computation;
    let mut array_jobs = Vec::new();
    for value in [1, 2] {
        let length = TILE_BYTES / 8;
        let metadata = json!({
            "dims": ["x"], "shape": [length], "dtype": "float64", "tile_lengths": [[length]], "coords": {}
        });
        let metadata = upload_handle(&mut cluster, Object::from_blob(metadata.to_string())).await;
        let tile = upload_handle(&mut cluster, Object::from_blob(vec![value; TILE_BYTES])).await;
        let entries = [("metadata.json".into(), metadata), ("tile.0".into(), tile)];
        let array = upload_tree(&mut cluster, entries).await;
        array_jobs.push(run_selection(&mut cluster, array).await.status.job);
    }
    let routes = [
        format!("GET /v1/computations/{computation}/sources"),
        // It skips the slow job, whose description is large.
        format!("GET /v1/objects/{}/uses?skip=1", tree.hash),
        format!("GET /v1/jobs/{}/comparison/{}", array_jobs[0], array_jobs[1]),
    ];
    let mut lines = create_outputs(&mut cluster).await;
    lines.push(create_step("slow", "toolbox", "spin 10000000 echo 1", &[]));
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    let gateway = open_gateway(&cluster);
    let send = |route| start_request(&gateway, OPERATOR_TOKEN, route, Body::empty());
    let responses = join_all(routes.iter().map(|route| send(route))).await;
    let statuses = Vec::from_iter(responses.iter().map(Response::status));
    assert_eq!(statuses, [StatusCode::TOO_MANY_REQUESTS; 3]);
    cluster.wait_for_report(job).await;
    sleep(Duration::from_secs(1)).await;
    // Each needs more than the 2 MiB for reads.
    for route in &routes {
        assert_eq!(count_admitted_requests(&gateway, route, 4).await, 4, "{route}");
    }
}
