//! The client against mock nodes that refuse, hang, break off or return wrong bytes.

use axum::body::Body;
use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use hashfold_client::api::{
    DownloadEntry, ErrorBody, ErrorCode, HomeLoad, HomeRecord, HomeRequest, JobOptions,
    UploadEntry, binary,
};
use hashfold_client::graph_file::GraphFile;
use hashfold_client::{Client, ClientError, ClientOptions};
use hashfold_model::{ClusterView, Graph, Kind, Member};
use parking_lot::Mutex;
use serde_json::json;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;

type Parameters = Query<HashMap<String, String>>;

async fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

async fn start_node(router: Router) -> String {
    let (listener, url) = bind_listener().await;
    tokio::spawn(axum::serve(listener, router.route("/v1/health", get("ok"))).into_future());
    url
}

fn create_client(endpoints: Vec<String>, retry_timeout: Duration) -> Client {
    Client::new(ClientOptions { retry_timeout, ..ClientOptions::new(endpoints, "token".into()) })
        .unwrap()
}

fn create_error(code: ErrorCode) -> axum::response::Response {
    let status = StatusCode::from_u16(code.get_http_status()).unwrap();
    let body =
        ErrorBody { code, error: "refused".into(), hashes: Vec::new(), is_access_denied: false };
    (status, [("retry-after", "1")], Json(body)).into_response()
}

/// Answers every download with `entry` and `payload`.
fn create_download_router(entry: DownloadEntry, payload: &[u8]) -> Router {
    let frame = Bytes::from([&binary::start_frame(&vec![entry], 0), payload].concat());
    Router::new().route("/v1/objects/download", post(async move || frame))
}

#[tokio::test]
async fn silent_and_unready_nodes_are_passed_over() {
    let (_silent_listener, silent_url) = bind_listener().await;
    let unready = Router::new().fallback(async || create_error(ErrorCode::Unavailable));
    // It answers probes, so it is not abandoned although it takes longer than their timeout.
    let slow = Router::new().route(
        "/v1/jobs",
        get(async || {
            tokio::time::sleep(Duration::from_millis(1500)).await;
            "[]"
        }),
    );
    let endpoints = vec![silent_url, start_node(unready).await, start_node(slow).await];
    // Each client starts at a random endpoint.
    let requests = (0..20).map(async |_| {
        create_client(endpoints.clone(), Duration::from_secs(60))
            .list_jobs(&Default::default())
            .await
            .unwrap()
    });
    assert!(futures::future::join_all(requests).await.iter().all(Vec::is_empty));
    let error = create_client(endpoints[..2].to_vec(), Duration::ZERO)
        .list_jobs(&Default::default())
        .await
        .unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test]
async fn a_refused_submission_is_repeated_after_the_stated_time_with_the_same_id() {
    let attempts = Arc::new(Mutex::new(Vec::new()));
    let recorded_attempts = attempts.clone();
    let submit = async move |Query(parameters): Parameters| {
        let mut attempts = recorded_attempts.lock();
        attempts.push((parameters["job"].clone(), Instant::now()));
        create_error(if attempts.len() == 1 {
            ErrorCode::Overloaded
        } else {
            ErrorCode::InvalidInput
        })
    };
    let endpoint = start_node(Router::new().route("/v1/jobs", post(submit))).await;
    let client = create_client(vec![endpoint], Duration::from_secs(60));
    let error = client.run_graph(&Graph::default(), &JobOptions::default()).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::InvalidInput));
    let [first, second] = &attempts.lock().clone()[..] else { panic!("expected two attempts") };
    assert!(first.0 == second.0 && second.1 - first.1 >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_long_poll_ends_well_within_the_retry_timeout() {
    let poll_timeout = Arc::new(Mutex::new(None));
    let recorded_timeout = poll_timeout.clone();
    let submit = async move |Query(parameters): Parameters| {
        *recorded_timeout.lock() = parameters["timeout_ms"].parse().ok().map(Duration::from_millis);
        create_error(ErrorCode::InvalidInput)
    };
    let endpoint = start_node(Router::new().route("/v1/jobs", post(submit))).await;
    let retry_timeout = Duration::from_secs(30);
    let client = create_client(vec![endpoint], retry_timeout);
    client.run_graph(&Graph::default(), &JobOptions::default()).await.unwrap_err();
    assert!(poll_timeout.lock().unwrap() <= retry_timeout / 10);
}

#[tokio::test]
async fn wrong_bytes_never_reach_the_target() {
    let small =
        create_download_router(DownloadEntry::Inline { kind: Kind::Blob, length: 5 }, b"wrong");
    let large =
        create_download_router(DownloadEntry::Large { size: 5, endpoints: Vec::new() }, b"")
            .route("/v1/objects/{hash}", get("wrong"));
    for router in [small, large] {
        let client = create_client(vec![start_node(router).await], Duration::ZERO);
        let directory = tempfile::tempdir().unwrap();
        let target = directory.path().join("target");
        std::fs::write(&target, "previous").unwrap();
        let error = client.download(Kind::Blob.hash_bytes(b"right"), &target).await.unwrap_err();
        assert!(matches!(error, ClientError::Unavailable(_)), "{error}");
        assert_eq!(std::fs::read(&target).unwrap(), b"previous");
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}

#[tokio::test]
async fn an_interrupted_download_resumes_at_its_offset() {
    let blob: Bytes = (0..1_000_000u32).flat_map(u32::to_le_bytes).collect();
    let entry = DownloadEntry::Large { size: blob.len() as u64, endpoints: Vec::new() };
    let served_blob = blob.clone();
    let get_part = async move |Query(parameters): Parameters| {
        let offset: usize = parameters["offset"].parse().unwrap();
        Body::from(served_blob.slice(offset..served_blob.len().min(offset + 1_500_000)))
    };
    let router = create_download_router(entry, b"").route("/v1/objects/{hash}", get(get_part));
    let client = create_client(vec![start_node(router).await], Duration::ZERO);
    assert!(client.get_blob(Kind::Blob.hash_bytes(&blob)).await.unwrap() == blob);
}

#[tokio::test]
async fn ranges_come_from_every_holder_and_pass_over_one_that_fails() {
    let blob: Bytes = (0..10_000_001u32).flat_map(u32::to_le_bytes).collect();
    let request_counts = Arc::new(Mutex::new([0; 3]));
    let (mut listeners, mut endpoints) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let (listener, url) = bind_listener().await;
        listeners.push(listener);
        endpoints.push(url);
    }
    for (node, listener) in listeners.into_iter().enumerate() {
        let (served_blob, request_counts) = (blob.clone(), request_counts.clone());
        let get_range = async move |Query(parameters): Parameters| {
            request_counts.lock()[node] += 1;
            let [offset, length]: [usize; 2] =
                ["offset", "length"].map(|name| parameters[name].parse().unwrap());
            match node {
                0 => create_error(ErrorCode::Unavailable),
                _ => served_blob.slice(offset..offset + length).into_response(),
            }
        };
        let entry = DownloadEntry::Large { size: blob.len() as u64, endpoints: endpoints.clone() };
        let router = create_download_router(entry, b"").route("/v1/objects/{hash}", get(get_range));
        tokio::spawn(axum::serve(listener, router.route("/v1/health", get("ok"))).into_future());
    }
    let client = create_client(endpoints, Duration::from_secs(60));
    assert!(client.get_blob(Kind::Blob.hash_bytes(&blob)).await.unwrap() == blob);
    assert!(request_counts.lock().iter().all(|count| *count > 0), "{request_counts:?}");
}

#[tokio::test]
async fn a_node_that_is_silent_at_first_gets_the_whole_retry_timeout() {
    let (listener, url) = bind_listener().await;
    tokio::spawn(async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        axum::serve(listener, Router::new().fallback("[]")).await
    });
    create_client(vec![url], Duration::from_secs(120))
        .list_jobs(&Default::default())
        .await
        .unwrap();
}

#[tokio::test]
async fn a_stream_receives_only_verified_bytes() {
    // The size, the first response that is corrupt, and the bytes that the stream receives.
    let cases =
        [(2 << 20, 0, 0), (65 << 20, 0, 0), (65 << 20, 1, 64 << 20), (65 << 20, 2, 65 << 20)];
    for (size, corrupt_index, expected_length) in cases {
        let (blob, response_count) = (vec![7; size], Arc::new(Mutex::new(0)));
        let get_blob = async move || {
            let (mut blob, mut count) = (vec![7u8; size], response_count.lock());
            blob[size - 1] += u8::from(*count >= corrupt_index);
            *count += 1;
            blob
        };
        let entry = DownloadEntry::Large { size: size as u64, endpoints: Vec::new() };
        let router = create_download_router(entry, b"").route("/v1/objects/{hash}", get(get_blob));
        let client = create_client(vec![start_node(router).await], Duration::from_secs(60));
        let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let result = client.write_blob(Kind::Blob.hash_bytes(&blob), file, &path).await;
        assert_eq!(result.is_ok(), expected_length == size, "{result:?}");
        assert!(std::fs::read(&path).unwrap() == blob[..expected_length], "size {size}");
    }
}

#[tokio::test]
async fn an_upload_starts_at_the_reserved_home_and_needs_no_reservation() {
    let members = Vec::from_iter((0..64).map(Member::new_voter));
    let view = ClusterView::new(0, members.clone());
    let directory = tempfile::tempdir().unwrap();
    let mut text = String::from("{\"name\": \"module\", \"text\": \"\"}\n");
    for index in 0..8 {
        let name = format!("input-{index}");
        std::fs::write(directory.path().join(&name), vec![index; 1 << 18]).unwrap();
        let step =
            json!({"name": format!("step-{index}"), "procedure": "module", "inputs": [name]});
        text += &format!("{}\n{step}\n", json!({"name": name, "file": name}));
    }
    for first_node in [Some(10), Some(60), None] {
        let positions = Arc::new(Mutex::new(Vec::new()));
        let recorded_positions = positions.clone();
        let upload = async move |frame: Bytes| {
            let (entries, _) = binary::decode_frame::<Vec<UploadEntry>>(frame).unwrap();
            recorded_positions.lock().extend(entries.iter().map(|entry| entry.position));
        };
        let reserve = async move |Json(HomeRequest { loads, .. }): Json<HomeRequest>| {
            assert_eq!(loads, [HomeLoad { size_bytes: 1 << 18, object_count: 1 }; 8]);
            match first_node {
                Some(_) => Json(HomeRecord { first_node }).into_response(),
                None => create_error(ErrorCode::NotFound),
            }
        };
        let status = json!({"node": 0, "members": members, "health": {}, "reports": []});
        let router = Router::new()
            .route("/v1/objects/missing", post(async |hashes: Bytes| hashes))
            .route("/v1/cluster", get(Json(status)))
            .route("/v1/storage/epoch", get(Json(json!({"epoch": 0}))))
            .route("/v1/objects/homes", post(reserve))
            .route("/v1/objects/upload", post(upload));
        let client = create_client(vec![start_node(router).await], Duration::from_secs(60));
        let mut graph = GraphFile::parse(text.as_bytes()).unwrap();
        client.upload_files(&mut graph, directory.path()).await.unwrap();
        let homes =
            BTreeSet::from_iter(positions.lock().iter().map(|at| view.select_holders(*at)[0]));
        assert_eq!(homes.len(), 8);
        if let Some(first_node) = first_node {
            assert_eq!(homes, (first_node..first_node + 8).map(|node| node % 64).collect());
        }
    }
}

/// Uploads `blob_count` streamed blobs to four nodes. `answer` gets a node's index and whether the
/// request may be rerouted, after the body. Returns the number of blobs that each node has stored.
async fn upload_to_mock_nodes<F: Future<Output = Result<(), ErrorCode>> + Send>(
    blob_count: u8,
    answer: impl Fn(usize, bool) -> F + Clone + Send + Sync + 'static,
) -> [usize; 4] {
    let (mut listeners, mut members) = (Vec::new(), Vec::new());
    for index in 0..4 {
        let (listener, endpoint) = bind_listener().await;
        listeners.push(listener);
        members.push(Member { endpoint, ..Member::new_voter(index) });
    }
    let stored_counts = Arc::new(Mutex::new([0; 4]));
    for (node, listener) in listeners.into_iter().enumerate() {
        let (answer, stored_counts) = (answer.clone(), stored_counts.clone());
        let put_blob =
            async move |headers: HeaderMap, Query(parameters): Parameters, body: Bytes| {
                assert_eq!(Kind::Blob.hash_bytes(&body).to_string(), parameters["hash"]);
                let result = answer(node, headers.contains_key(binary::REROUTABLE_HEADER)).await;
                result.map(|()| stored_counts.lock()[node] += 1).map_err(create_error)
            };
        let status = json!({"node": 0, "members": members, "health": {}, "reports": []});
        let router = Router::new()
            .route("/v1/health", get("ok"))
            .route("/v1/objects/missing", post(async |hashes: Bytes| hashes))
            .route("/v1/cluster", get(Json(status)))
            .route("/v1/storage/epoch", get(Json(json!({"epoch": 0}))))
            .route("/v1/objects", put(put_blob));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let client = create_client(vec![members[0].endpoint.clone()], Duration::from_secs(60));
    let blobs = (0..blob_count).map(|index| vec![index; (1 << 20) + 1].into()).collect();
    let upload = tokio::time::timeout(Duration::from_secs(300), client.put_blobs(blobs));
    upload.await.expect("the upload is stalled").unwrap();
    *stored_counts.lock()
}

#[tokio::test]
async fn an_upload_sends_further_blobs_while_earlier_ones_await_their_replies() {
    let barrier = Arc::new(tokio::sync::Barrier::new(64));
    let wait_for_all_blobs = move |_, _| {
        let barrier = barrier.clone();
        async move {
            barrier.wait().await;
            Ok(())
        }
    };
    assert_eq!(upload_to_mock_nodes(64, wait_for_all_blobs).await, [16; 4]);
}

#[tokio::test]
async fn an_upload_leaves_a_home_that_answers_only_probes() {
    let hang_at_first_node = async |node, _| match node {
        0 => std::future::pending().await,
        _ => Ok(()),
    };
    let stored_counts = upload_to_mock_nodes(4, hang_at_first_node).await;
    assert!(stored_counts[0] == 0 && stored_counts.iter().sum::<usize>() >= 4, "{stored_counts:?}");
}

#[tokio::test]
async fn a_request_is_rerouted_once_if_every_node_reports_lag() {
    let refusal_count = Arc::new(Mutex::new(0));
    let counter = refusal_count.clone();
    let refuse_if_reroutable = move |_, is_reroutable| {
        *counter.lock() += usize::from(is_reroutable);
        std::future::ready(if is_reroutable { Err(ErrorCode::Overloaded) } else { Ok(()) })
    };
    assert_eq!(upload_to_mock_nodes(16, refuse_if_reroutable).await.iter().sum::<usize>(), 16);
    assert!((4..=16).contains(&*refusal_count.lock()));
}
