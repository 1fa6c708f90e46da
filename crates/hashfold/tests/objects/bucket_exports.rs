//! Trees under `s3://` URLs, which are written once. The server ignores conditions.

use crate::buckets::Fixture;
use crate::common::s3_server::Fault;

fn put_store(fixture: &Fixture, name: &str, chunks: &[&str]) -> String {
    let workspace = &fixture.cluster.workspace;
    workspace.write_file(&format!("{name}/.zgroup"), "{}");
    workspace.write_file(&format!("{name}/count/.zarray"), "{}");
    for (index, chunk) in chunks.iter().enumerate() {
        workspace.write_file(&format!("{name}/count/{index}"), chunk);
    }
    fixture.put_path(name)
}

fn take_written_paths(fixture: &Fixture) -> Vec<String> {
    let heads = fixture.server.take_requests().into_iter();
    let writes = heads.filter(|head| !head.starts_with("GET") && !head.starts_with("HEAD"));
    writes.map(|head| head.split(' ').nth(1).unwrap().into()).collect()
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_existing_tree_gets_no_write() {
    let fixture = Fixture::start();
    let earlier = put_store(&fixture, "earlier", &["12", "34"]);
    let (new, blob) = (put_store(&fixture, "new", &["56"]), fixture.put_path("new/count/0"));
    fixture.storage.write_file("root/data/foreign/count/1", "34");
    fixture.run_command(&["get", &earlier, "-o", "s3://data/out"]).expect_status(0);
    fixture.server.take_requests();
    for (hash, url, cause) in [
        (&new, "s3://data/out", "other contents"),
        (&new, "s3://data/out/", "other contents"),
        (&new, "s3://data/out/group", "inside the export"),
        (&blob, "s3://data/out/count/0", "inside the export"),
        (&new, "s3://data/foreign", "foreign/count/1"),
        (&new, "s3://data/small", "\"small\" exists"),
        (&new, "s3://data", "exists"),
    ] {
        fixture.run_command(&["get", hash, "-o", url]).expect_invalid_input(&[cause, "new prefix"]);
    }
    fixture.run_command(&["get", &earlier, "-o", "s3://data/out"]).expect_status(0);
    assert_eq!(take_written_paths(&fixture), [""; 0]);
    assert_eq!(fixture.put_path("s3://data/out"), earlier);

    std::fs::remove_dir_all(fixture.storage.get_path("root/data/out")).unwrap();
    fixture.run_command(&["get", &new, "-o", "s3://data/out"]).expect_status(0);
    assert_eq!(fixture.put_path("s3://data/out"), new);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_failed_export_has_no_metadata_and_its_repetition_writes_the_rest() {
    let fixture = Fixture::start();
    let hash = put_store(&fixture, "store", &["12", "34"]);
    let arguments = ["get", &hash, "-o", "s3://data/out"];
    fixture.server.inject_faults(|head| {
        let fault = Fault::Respond("403 Forbidden", String::new(), String::new());
        head.starts_with("PUT /data/out/count/1").then_some(fault)
    });
    fixture.run_command(&arguments).expect_invalid_input(&["403"]);
    assert!(take_written_paths(&fixture).iter().all(|path| !path.contains("/.z")));
    fixture.server.inject_faults(|_| None);

    fixture.storage.write_file("root/data/out/count/0", "99");
    fixture.run_command(&arguments).expect_invalid_input(&["changed s3://data/out/count/0"]);
    fixture.storage.write_file("root/data/out/count/0", "12");
    fixture.run_command(&arguments).expect_status(0);
    let expected = ["count/1", "count/.zarray", ".zgroup"].map(|name| format!("/data/out/{name}"));
    assert_eq!(take_written_paths(&fixture), expected);
    assert_eq!(fixture.put_path("s3://data/out"), hash);
}
