//! The HTTP API as curl uses it, and its limits.

mod common;

use common::graph::{GraphText, get_module_path};
use common::{Cluster, generate_bytes, get_text, hash_blob, send_request};
use serde_json::json;
use std::io::{BufRead, BufReader, Write};

#[test]
fn a_job_runs_with_raw_blobs_and_json() {
    let cluster = Cluster::start(3);
    let token = cluster.get_client_options().token;
    let send = |index: usize, route: &str, body: &[u8]| {
        send_request(&cluster.get_node(index).endpoint, Some(&token), route, body)
    };
    let module = std::fs::read(get_module_path("toolbox")).unwrap();
    let record = send(0, "PUT /v1/objects", &module).expect_status(200).parse_json();
    assert_eq!(record, json!({"hash": hash_blob(&module), "size": module.len(), "kind": "blob"}));

    let mut graph = GraphText { lines: vec![json!({"name": "toolbox", "hash": record["hash"]})] };
    graph.add_step("greeting", "echo hello", &[]).add_step("parts", "split 2", &["greeting"]);
    let text = graph.set_key("result", "directory").format_text();
    let file_hash = hash_blob("local");
    let file_line = json!({"name": "file", "hash": file_hash});
    let step_line = json!({"name": "step", "procedure": "toolbox", "inputs": ["file"]});
    let body = format!("{file_hash} 5\n{text}\n{file_line}\n{step_line}\n");
    let estimate = send(1, "POST /v1/estimates?size_count=1", body.as_bytes());
    let estimate = estimate.expect_status(200).parse_json();
    assert_eq!(
        (&estimate["upload_bytes"], &estimate["missing_objects"]),
        (&json!(5), &json!([file_hash]))
    );
    send(1, "POST /v1/estimates?size_count=2", body.as_bytes()).expect_status(400);
    let job = "ab".repeat(16);
    let route = format!("POST /v1/jobs?wait=finished&retain=all&job={job}");
    let report = send(1, &route, text.as_bytes()).expect_status(200).parse_json();
    assert_eq!((get_text(&report, "job"), get_text(&report, "state")), (&*job, "succeeded"));
    // A repeated submission is the same job, and another graph cannot take its ID.
    assert_eq!(send(2, &route, text.as_bytes()).expect_status(200).parse_json(), report);
    send(2, &route, text.replace("hello", "other").as_bytes()).expect_status(409);
    assert_eq!(send(0, &format!("GET /v1/jobs/{job}/report"), b"").parse_json(), report);

    let (greeting, parts) = (&report["outputs"][0], &report["outputs"][1]);
    let route = format!("GET /v1/objects/{}", get_text(greeting, "result"));
    assert_eq!(send(2, &route, b"").expect_status(200).body, b"hello");
    assert_eq!(send(2, &format!("{route}?offset=1&length=3"), b"").body, b"ell");
    let entries =
        send(0, &format!("GET /v1/objects/{}", get_text(parts, "result")), b"").parse_json();
    assert_eq!((&entries[0]["name"], &entries[1]["name"]), (&json!("0"), &json!("1")));
    let query = json!([greeting["computation"], hash_blob("")]).to_string();
    let answers = send(0, "POST /v1/lookups", query.as_bytes()).expect_status(200).parse_json();
    assert_eq!(
        (&answers[0]["result"], get_text(&answers[1], "status")),
        (&greeting["result"], "not_found")
    );
}

#[test]
fn bad_requests_get_a_json_error_that_names_the_cause() {
    let cluster = Cluster::start(1);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let unknown = hash_blob("unknown");
    let with_file = GraphText::new().add_step("step", "echo", &[]).format_text();
    let mut graph = GraphText { lines: vec![json!({"name": "toolbox", "hash": unknown})] };
    let with_unknown_hash = graph.add_step("step", "echo", &[]).format_text();
    let many_hashes = json!(vec![&unknown; 100_001]).to_string();
    let cases: [(&str, &[u8], u16, &str); 16] = [
        ("POST /v1/jobs", b"\n{", 400, "line 2: malformed JSON"),
        ("POST /v1/jobs", b"", 400, "no \"procedure\""),
        ("POST /v1/jobs", with_file.as_bytes(), 400, "line 1: \"toolbox\": a \"file\" line"),
        ("POST /v1/jobs", with_unknown_hash.as_bytes(), 422, "line 1: \"toolbox\": unknown hash"),
        ("POST /v1/jobs?wiat=finished", b"", 400, "wiat"),
        ("POST /v1/lookups", &[b'['; 100_000], 400, "invalid JSON"),
        ("POST /v1/lookups", many_hashes.as_bytes(), 413, "limit 100000"),
        ("POST /v1/objects/upload", b"\xff\xff\xff\xff", 400, "truncated"),
        ("POST /v1/objects/missing", b"123", 400, "32 for each hash"),
        (&format!("PUT /v1/objects?hash={unknown}"), &generate_bytes(3 << 20, 0), 422, "expected"),
        ("PUT /v1/objects?size=2000000000000", b"", 413, "limit"),
        (&format!("GET /v1/objects/{unknown}"), b"", 404, "not found"),
        ("GET /v1/jobs/xyz", b"", 400, "32 hexadecimal digits"),
        ("GET /v2/jobs", b"", 404, "no route"),
        ("DELETE /v1/lookups", b"", 405, "no method DELETE"),
        ("POST /v1/health", b"", 405, "no method POST"),
    ];
    for (route, body, status, expected) in cases {
        let error =
            send_request(&endpoint, Some(&token), route, body).expect_status(status).parse_json();
        assert!(get_text(&error, "error").contains(expected), "{route}: {error}");
    }
}

#[test]
fn a_body_that_is_shorter_than_its_size_is_not_stored() {
    let cluster = Cluster::start(1);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    for (length, size) in [(0, 100), (50, 100), (5 << 20, 8 << 20)] {
        let (route, body) = (format!("PUT /v1/objects?size={size}"), generate_bytes(length, 0));
        let error = send_request(&endpoint, Some(&token), &route, &body).expect_status(400);
        let expected = format!("ends after {length} of {size} bytes");
        assert!(get_text(&error.parse_json(), "error").contains(&expected));
        let route = format!("GET /v1/objects/{}", hash_blob(&body));
        send_request(&endpoint, Some(&token), &route, b"").expect_status(404);
    }
}

#[test]
fn an_oversized_body_is_refused_before_it_is_sent() {
    let cluster = Cluster::start(1);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    for path in
        ["jobs", "estimates", "lookups", "tokens", "objects", "objects/upload", "objects/protect"]
    {
        let method = if path == "objects" { "PUT" } else { "POST" };
        let mut stream =
            std::net::TcpStream::connect(endpoint.trim_start_matches("http://")).unwrap();
        let headers = format!(
            "Host: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {}",
            2u64 << 40
        );
        write!(stream, "{method} /v1/{path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert!(status_line.starts_with("HTTP/1.1 413"), "{path}: {status_line}");
    }
}
