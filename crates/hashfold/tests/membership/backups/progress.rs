//! What a backup costs and delays: after crashes, beside slow uploads, and with failing credentials.

use super::write_echo_graph;
use super::{Bucket, URL, check_object, find_driver, lookup_result, put_bytes, read_export_bytes};
use super::{read_status, run_echo, run_failing_steps, send_operator_request, wait_until_current};
use crate::common::graph::GraphText;
use crate::common::s3_server::{ACCESS_KEY_ID, Fault, SECRET_ACCESS_KEY};
use crate::common::{Cluster, generate_bytes, get_count, get_text, run_command};
use crate::common::{send_request, wait_until};
use serde_json::json;
use std::{process::Stdio, time::SystemTime};

const SYNCHRONOUS_START: [&str; 4] = ["backup", "start", "--synchronous", URL];

fn is_second_part(line: &str) -> bool {
    line.starts_with("PUT /data/backup/objects/") && line.contains("-1 ")
}

#[test]
fn a_new_driver_uploads_only_what_its_predecessor_has_not() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let sizes = [100_000, 2 << 20, 9 << 20];
    let hashes = sizes.map(|size| put_bytes(&source, &generate_bytes(size, 0)));
    let requests = bucket.suspend_requests(is_second_part);
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    let _request = requests.wait_for_request();
    wait_until("the other files", || bucket.list_files("objects/").len() == 3);
    // It takes several progress intervals.
    assert_eq!(read_status(&source)["is_current"], false);
    assert!(bucket.list_files("manifests/").len() > 1);
    assert_eq!(source.sum_metric("hashfold_backup_pending_objects"), 1);
    source.kill_all_nodes();
    let arguments = ["cluster", "up", "--nodes", "1", "--restore-from", URL];
    bucket
        .run_command(&source.copy_credentials(), &arguments)
        .expect_invalid_input(&["no complete backup"]);

    drop(requests);
    bucket.server.take_requests();
    source.start_node(0, &bucket.list_variables());
    wait_until_current(&source);
    let uploaded_bytes = bucket.take_uploaded_bytes();
    assert!((1 << 20..(1 << 20) + 20_000).contains(&uploaded_bytes), "{uploaded_bytes}");
    let restored = bucket.restore_cluster(&source, 1, &[URL]);
    hashes.iter().for_each(|hash| check_object(&restored, hash));
}

fn write_directory_graph(cluster: &Cluster) {
    cluster.workspace.write_file("directory/large", generate_bytes(9 << 20, 0));
    cluster.workspace.write_file("directory/small", "small");
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "large", "file": "directory/large"}));
    graph.add_step("sum", "checksum", &["large"]).write_file(&cluster.workspace, "sum.jsonl");
}

#[test]
fn an_upload_withholds_only_the_results_of_its_own_tenant() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(3);
    let token = source.create_token("bulk", "admin");
    bucket.run_command(&source, &SYNCHRONOUS_START).expect_status(0);
    let earlier_output = run_echo(&source, "earlier");
    let requests = bucket.suspend_requests(is_second_part);
    write_directory_graph(&source);
    let tree =
        source.run_with_token(&token, &["put", "directory"]).expect_status(0).get_last_record();
    let _request = requests.wait_for_request();
    let mut command = source.create_command(&["run", "sum.jsonl"]);
    let mut client = command.env("HASHFOLD_TOKEN", &token).stdout(Stdio::null()).spawn().unwrap();
    let step = source.expect_success(&["hash", "sum.jsonl"]).find_record("sum");
    let (endpoint, route) = (
        source.get_node(0).endpoint,
        format!("GET /v1/computations/{}", get_text(&step, "computation")),
    );
    wait_until("a withheld result", || {
        let response = send_request(&endpoint, Some(&token), &route, b"");
        assert!(response.status != 200 || response.parse_json()["status"] == "not_found");
        response.status == 503
    });

    assert_eq!(lookup_result(&source, &earlier_output), earlier_output["result"]);
    let output = run_echo(&source, "during the upload");
    assert_eq!(read_status(&source)["is_current"], false);
    assert!(client.try_wait().unwrap().is_none());
    client.kill().and_then(|()| client.wait()).unwrap();
    source.kill_all_nodes();

    drop(requests);
    let restored = bucket.restore_cluster(&source, 3, &[URL, "--take-over"]);
    assert_eq!(restored.get_result(&output), b"during the upload");
    restored.expect_success(&["verify", "--ancestry", get_text(&output, "computation")]);
    assert_eq!(read_status(&restored)["restore"]["lost_object_count"], 1);
    // The tenant repeats what the backup lacked.
    write_directory_graph(&restored);
    for command in [
        &["put", "directory"][..],
        &["run", "sum.jsonl"],
        &["get", get_text(&tree, "hash"), "-o", "copy"],
    ] {
        restored.run_with_token(&token, command).expect_status(0);
    }
    assert!(restored.workspace.read_file("copy/large") == generate_bytes(9 << 20, 0));
    wait_until_current(&restored);
}

#[test]
fn a_restore_to_an_earlier_time_has_the_deleted_predecessor_of_a_lost_upload() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let token = source.create_token("other", "admin");
    bucket.run_command(&source, &SYNCHRONOUS_START).expect_status(0);
    let old_hash = put_bytes(&source, &generate_bytes(2 << 20, 0));
    wait_until_current(&source);
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let requests = bucket.suspend_requests(is_second_part);
    let new_hash = put_bytes(&source, &generate_bytes(9 << 20, 1));
    let _request = requests.wait_for_request();
    source.expect_success(&["delete", &old_hash]);
    // The other tenant's result saves the deletion without the upload.
    write_echo_graph(&source, "other");
    source.run_with_token(&token, &["run", "echo.jsonl"]).expect_status(0);
    source.kill_all_nodes();

    drop(requests);
    let restored = bucket.restore_cluster(&source, 1, &[URL, "--take-over"]);
    assert_eq!(read_status(&restored)["restore"]["lost_object_count"], 1);
    restored.run_command(&["get", &old_hash]).expect_status(2);
    restored.expect_success(&["delete", &new_hash]);
    wait_until_current(&restored);
    check_object(&bucket.restore_cluster(&source, 1, &[URL, "--restore-time", &time]), &old_hash);
}

#[test]
fn rounds_do_not_wait_for_the_scan_of_a_restarted_node() {
    let bucket = Bucket::start();
    let (source, driver) = (bucket.start_cluster(5), find_driver(5));
    // Each node has about 6 MB of records, and sends 2 MB at once.
    run_failing_steps(&source, 2500);
    bucket.run_command(&source, &SYNCHRONOUS_START).expect_status(0);
    wait_until_current(&source);
    let (first_bytes, node) = (read_export_bytes(&source, driver), (driver + 1) % 5);
    let manifests = bucket.suspend_requests(|line| line.starts_with("PUT /data/backup/manifests/"));
    put_bytes(&source, b"first");
    let mut manifest = manifests.wait_for_request();
    source.kill_nodes(&[node]);
    source.start_node(node, &bucket.list_variables());
    // A request waits before each round ends, so the driver is never idle.
    for index in 0..3 {
        source.create_token(&format!("tenant-{index}"), "admin");
        assert_eq!(read_status(&source)["is_current"], false);
        drop(manifest);
        manifest = manifests.wait_for_request();
    }
    let scanned_bytes = read_export_bytes(&source, driver) - first_bytes;
    assert!(scanned_bytes < 3 << 20, "{scanned_bytes}");
    drop((manifests, manifest));
    wait_until("the scan", || read_export_bytes(&source, driver) - first_bytes > 4 << 20);
}

#[test]
fn a_manifest_does_not_repeat_the_control_state() {
    const REF_COUNT: usize = 1000;
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let body = json!({"hash": put_bytes(&source, b"data")}).to_string();
    let set_ref = |index: usize| {
        let route = format!("POST /v1/refs/snapshot-{index:0100}");
        assert!(send_operator_request(&source, &route, body.as_bytes()).status < 300);
    };
    (0..REF_COUNT).for_each(|index| set_ref(2 * index));
    bucket.run_command(&source, &SYNCHRONOUS_START).expect_status(0);
    run_echo(&source, "first");
    assert!(bucket.take_uploaded_bytes() > 200_000);
    for index in 0..10 {
        set_ref(100 * index + 1);
        run_echo(&source, &index.to_string());
    }
    let job_bytes = bucket.take_uploaded_bytes() / 10;
    assert!(job_bytes < 16_000, "{job_bytes}");
    let list_refs = |cluster: &Cluster| cluster.expect_success(&["ref", "list"]).parse_records();
    let refs = list_refs(&bucket.restore_cluster(&source, 1, &[URL]));
    assert!(refs.len() == REF_COUNT + 10 && refs == list_refs(&source));
}

#[test]
fn renewed_credentials_end_an_outage_that_the_status_and_the_metrics_show() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(3);
    let write_credentials = |token: Option<&str>| {
        let keys = json!({"AccessKeyId": ACCESS_KEY_ID, "SecretAccessKey": SECRET_ACCESS_KEY, "SessionToken": token});
        source.workspace.write_file("credentials.json", keys.to_string());
    };
    // A real server accepts no invented token.
    write_credentials(None);
    let mut command = source.create_command(&["backup", "start", URL]);
    command.env("AWS_ENDPOINT_URL_S3", &bucket.server.endpoint);
    command.env("HASHFOLD_BACKUP_CREDENTIALS_FILE", "credentials.json");
    run_command(&mut command, b"").expect_invalid_input(&["expected an absolute path"]);
    command.env("HASHFOLD_BACKUP_CREDENTIALS_FILE", source.workspace.get_path("credentials.json"));
    run_command(&mut command, b"").expect_status(0);
    wait_until_current(&source);
    assert_eq!(source.sum_metric("hashfold_backup_writer"), 1);

    bucket.server.inject_faults(|head| {
        let body = "<Error><Code>ExpiredToken</Code></Error>".into();
        head.contains("x-amz-security-token: expired")
            .then(|| Fault::Respond("400 Bad Request", String::new(), body))
    });
    write_credentials(Some("expired"));
    let hash = put_bytes(&source, b"upload");
    wait_until("the error", || read_status(&source)["error"].to_string().contains("ExpiredToken"));
    assert_eq!(source.sum_metric("hashfold_backup_failing"), 1);
    assert!(source.sum_metric("hashfold_backup_errors_total") > 0);
    assert!(source.sum_metric("hashfold_backup_lag_seconds") >= 4);
    write_credentials(None);
    wait_until_current(&source);
    assert_eq!(source.sum_metric("hashfold_backup_failing"), 0);
    check_object(&bucket.restore_cluster(&source, 1, &[URL]), &hash);
}

#[test]
fn a_restore_repeats_the_requests_that_a_wrong_clock_has_failed() {
    let bucket = Bucket::start();
    let source = bucket.start_cluster(1);
    let hash = put_bytes(&source, &generate_bytes(2 << 20, 0));
    bucket.run_command(&source, &["backup", "start", URL]).expect_status(0);
    wait_until_current(&source);
    source.kill_all_nodes();
    let mut failed_lines = std::collections::BTreeSet::new();
    bucket.server.inject_faults(move |head| {
        let body = "<Error><Code>RequestTimeTooSkewed</Code></Error>".into();
        let is_first_attempt = failed_lines.insert(head.lines().next()?.to_owned());
        is_first_attempt.then(|| Fault::Respond("403 Forbidden", String::new(), body))
    });
    let restored = bucket.restore_cluster(&source, 1, &[URL, "--take-over"]);
    check_object(&restored, &hash);
    assert_eq!(get_count(&read_status(&restored)["restore"], "lost_object_count"), 0);
}
