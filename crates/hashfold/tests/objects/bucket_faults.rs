//! Bucket transfers whose requests are abandoned, or whose server answers wrongly.

use crate::buckets::{Fixture, SESSION_TOKEN};
use crate::common::s3_server::{Fault, wait_for_cache_expiry};
use crate::common::{Cluster, generate_bytes};
use hashfold_client::api::BUCKET_LEASE_DURATION;
use parking_lot::Mutex;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::{fs, process::Stdio, thread, time::Duration};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// Receives the node's connection of a request, and may keep it from the client.
type Interceptor = dyn Fn(&str, TcpStream) -> Option<TcpStream> + Send + Sync;

fn relay_request(client: TcpStream, address: &str, intercept: &Interceptor) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(&client), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut node = TcpStream::connect(address)?;
    node.write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())?;
    io::copy(&mut reader.take(length.unwrap_or(0)), &mut node)?;
    intercept(&head, node).map_or(Ok(()), |mut node| io::copy(&mut node, &mut &client).map(drop))
}

/// Returns the URL of a proxy that sends each request to the next node.
pub fn start_load_balancer(
    cluster: &Cluster,
    intercept: impl Fn(&str, TcpStream) -> Option<TcpStream> + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (nodes, intercept) = (cluster.list_nodes(), Arc::new(intercept));
    thread::spawn(move || {
        for (client, node) in listener.incoming().flatten().zip(nodes.iter().cycle()) {
            let (address, intercept) = (node.endpoint.replace("http://", ""), intercept.clone());
            thread::spawn(move || relay_request(client, &address, &*intercept));
        }
    });
    url
}

fn put_contents(fixture: &Fixture, contents: impl AsRef<[u8]>) -> String {
    fixture.cluster.workspace.write_file("input", contents);
    fixture.put_path("input")
}

fn create_response(status: &'static str, body: &str) -> Option<Fault> {
    Some(Fault::Respond(status, String::new(), body.into()))
}

/// With `is_tree`, the object is a file of an export, which is deleted between the commands. The
/// second command returns the key to its first state, so the abandoned write's condition is met.
fn check_abandoned_write(kills_client: bool, is_tree: bool) {
    let fixture = Fixture::start();
    if !is_tree {
        fixture.storage.write_file("root/data/out/result", "new");
    }
    let path = if is_tree { "out" } else { "out/result" };
    let new_name = if is_tree { "other" } else { "result" };
    let [old_hash, new_hash] = [("old", "result"), ("new", new_name)].map(|(text, name)| {
        fixture.cluster.workspace.write_file(&format!("{text}/out/{name}"), text);
        fixture.put_path(&format!("{text}/{path}"))
    });
    // The first PUT fails only after both commands, and its node would then repeat it.
    let (arrival_sender, arrivals) = mpsc::channel();
    let (release_sender, releases) = mpsc::channel::<()>();
    let mut channels = Some((arrival_sender, releases));
    fixture.server.inject_faults(move |head| {
        let (arrival_sender, releases) =
            channels.take_if(|_| head.starts_with("PUT /data/out/result"))?;
        Some(Fault::Defer(Box::new(move || {
            arrival_sender.send(()).unwrap();
            _ = releases.recv();
            create_response("503 Slow Down", "")
        })))
    });
    // The client loses the connection of its first write, and the node does not notice that.
    let (kill_sender, kills) = mpsc::channel::<()>();
    let kills = Mutex::new(kills);
    let (connection_sender, abandoned_connections) = mpsc::channel();
    let arrivals = Mutex::new(Some(arrivals));
    let endpoint = start_load_balancer(&fixture.cluster, move |head, node| {
        let is_write = head.starts_with("POST /v1/buckets/write");
        let Some(arrivals) = arrivals.lock().take_if(|_| is_write) else { return Some(node) };
        _ = arrivals.recv_timeout(REQUEST_TIMEOUT);
        connection_sender.send(node).unwrap();
        _ = kills.lock().recv();
        None
    });
    let [mut first, mut second] = [old_hash, new_hash].map(|hash| {
        let mut command =
            fixture.create_command(&["get", &hash, "-o", &format!("s3://data/{path}")]);
        command.env("HASHFOLD_ENDPOINT", &endpoint).stdout(Stdio::null());
        command
    });
    let mut first = first.spawn().unwrap();
    let abandoned_connection = abandoned_connections.recv().unwrap();
    if kills_client {
        first.kill().unwrap();
    }
    drop(kill_sender);
    assert_eq!(first.wait().unwrap().success(), !kills_client);
    if is_tree {
        fs::remove_dir_all(fixture.storage.get_path("root/data/out")).unwrap();
    }
    assert!(second.status().unwrap().success());
    drop(release_sender);
    let reply = io::read_to_string(abandoned_connection).unwrap();
    assert_eq!(fixture.storage.read_file(&format!("root/data/out/{new_name}")), b"new");
    assert_eq!(fixture.storage.get_path("root/data/out/result").exists(), !is_tree);
    assert!(reply.contains("lease"), "{reply}");
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_abandoned_write_does_not_replace_a_newer_object() {
    check_abandoned_write(false, false);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_abandoned_export_does_not_change_a_newer_one() {
    check_abandoned_write(false, true);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_write_of_a_killed_client_does_not_replace_a_newer_object() {
    check_abandoned_write(true, false);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_slow_write_renews_its_lease_through_any_node() {
    let fixture = Fixture::start();
    let hash = put_contents(&fixture, "slow");
    fixture.server.inject_faults(|head| {
        head.starts_with("PUT /data/result").then(|| {
            Fault::Defer(Box::new(|| {
                thread::sleep(BUCKET_LEASE_DURATION.mul_f64(1.5));
                None
            }))
        })
    });
    let endpoint = start_load_balancer(&fixture.cluster, |_, node| Some(node));
    let arguments = ["get", &hash, "-o", "s3://data/result"];
    fixture.run_with(&arguments, &[("HASHFOLD_ENDPOINT", &endpoint)]).expect_status(0);
    assert_eq!(fixture.storage.read_file("root/data/result"), b"slow");
}

/// The first command's node sends no request after the delayed one, as if it had failed.
fn check_delayed_request(size_bytes: usize) {
    let fixture = Fixture::start();
    let [old, new] = [0, 1].map(|seed| generate_bytes(size_bytes, seed));
    let [old_hash, new_hash] = [&old, &new].map(|contents| put_contents(&fixture, contents));
    let (arrival_sender, arrivals) = mpsc::channel();
    let (release_sender, releases) = mpsc::channel::<()>();
    let (reply_sender, replies) = mpsc::channel();
    let mut channels = Some((arrival_sender, releases, reply_sender));
    fixture.server.inject_faults(move |head| {
        if channels.is_none() && head.contains(SESSION_TOKEN) {
            return create_response("403 Forbidden", "");
        }
        let is_final = is_completion(head) || head.starts_with("PUT /data/out/result ");
        let (arrival_sender, releases, reply_sender) = channels.take_if(|_| is_final)?;
        Some(Fault::Defer(Box::new(move || {
            arrival_sender.send(()).unwrap();
            _ = releases.recv();
            Some(Fault::Capture(reply_sender))
        })))
    });
    let mut first = fixture.create_command(&["get", &old_hash, "-o", "s3://data/out/result"]);
    // The second command does not find the first one's write marker, as on another machine.
    first.env("XDG_CACHE_HOME", fixture.cluster.workspace.get_path("other-cache"));
    let mut first = first.stdout(Stdio::null()).spawn().unwrap();
    let arrival = arrivals.recv_timeout(REQUEST_TIMEOUT);
    first.kill().unwrap();
    first.wait().unwrap();
    arrival.unwrap();
    let arguments = ["get", &new_hash, "-o", "s3://data/out/result"];
    fixture.run_with(&arguments, &[("AWS_SESSION_TOKEN", "second-token")]).expect_status(0);
    drop(release_sender);
    let reply = replies.recv_timeout(REQUEST_TIMEOUT).unwrap();
    assert!(fixture.storage.read_file("root/data/out/result") == new, "{reply}");
    assert_eq!(fs::read_dir(fixture.storage.get_path("root/data/out")).unwrap().count(), 1);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_delayed_put_does_not_replace_a_newer_object() {
    check_delayed_request(9);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_delayed_completion_does_not_replace_a_newer_object() {
    check_delayed_request(9 << 20);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_object_is_replaced_if_the_server_refuses_a_request_for_a_pending_object() {
    let fixture = Fixture::start();
    let put_expected_tree = |text: &str| {
        fixture.cluster.workspace.write_file("a+b é%/result", text);
        fixture.put_path("a+b é%")
    };
    for (pattern, status) in [
        ("", ""),
        ("x-amz-copy-source", "501 Not Implemented"),
        ("x-amz-copy-source:", "200 OK"),
        ("list-type", "403 Forbidden"),
        ("hashfold-pending", "403 Forbidden"),
        ("DELETE", "403 Forbidden"),
    ] {
        fixture.server.inject_faults(move |head| {
            create_response(status, "").filter(|_| !pattern.is_empty() && head.contains(pattern))
        });
        let arguments = ["get", &put_contents(&fixture, pattern), "-o", "s3://data/a+b é%/result"];
        fixture.run_command(&arguments).expect_status(0);
        fixture.server.inject_faults(|_| None);
        assert_eq!(fixture.put_path("s3://data/a+b é%"), put_expected_tree(pattern), "{pattern}");
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_server_that_enforces_conditions_gets_no_pending_object() {
    let fixture = Fixture::start();
    fixture.server.inject_faults(|head| {
        create_response("412 Precondition Failed", "").filter(|_| head.contains("if-match"))
    });
    let arguments = ["get", &put_contents(&fixture, "new"), "-o", "s3://data/result"];
    fixture.run_command(&arguments).expect_status(0);
    assert_eq!(fixture.storage.read_file("root/data/result"), b"new");
    let heads = fixture.server.take_requests();
    assert_eq!(heads.iter().filter(|head| !head.starts_with("HEAD")).count(), 2);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_conflict_is_repeated_with_its_condition_and_a_new_multipart_upload() {
    let fixture = Fixture::start();
    for (name, size, expected_upload_count) in [("single", 9, 0), ("multipart", 9 << 20, 4)] {
        let contents = generate_bytes(size, 0);
        let is_final = |head: &str| is_completion(head) || head.starts_with("PUT /data/single");
        let mut bodies = vec!["<Error><Code>ConditionalRequestConflict</Code></Error>"; 3];
        fixture.server.inject_faults(move |head| {
            create_response("409 Conflict", is_final(head).then(|| bodies.pop())??)
        });
        let (hash, url) = (put_contents(&fixture, &contents), format!("s3://data/{name}"));
        fixture.run_command(&["get", &hash, "-o", &url]).expect_status(0);
        assert!(fixture.storage.read_file(&format!("root/data/{name}")) == contents);
        let heads = fixture.server.take_requests();
        let final_heads = heads.iter().filter(|head| is_final(head));
        let conditions = final_heads.map(|head| head.contains("if-none-match: *"));
        assert_eq!(conditions.collect::<Vec<_>>(), [true; 4]);
        let upload_count = heads.iter().filter(|head| head.contains("?uploads")).count();
        assert_eq!(upload_count, expected_upload_count);
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_download_that_makes_progress_outlasts_the_retries_of_one_request() {
    let fixture = Fixture::start();
    let contents = generate_bytes(6 << 20, 0);
    fixture.storage.write_file("root/data/large", &contents);
    let select = |head: &str| head.starts_with("GET").then_some(Fault::Disconnect(600 << 10));
    fixture.server.inject_faults(select);
    assert_eq!(fixture.put_path("s3://data/large"), crate::common::hash_blob(&contents));
    let heads = fixture.server.take_requests();
    assert_eq!(heads.iter().filter(|head| head.starts_with("GET")).count(), 11);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_large_object_is_read_in_parallel_ranges_of_one_version() {
    let fixture = Fixture::start();
    let contents = generate_bytes((24 << 20) + 1, 0);
    fixture.storage.write_file("root/data/large", &contents);
    // The second range is answered only after the request for the last, and is then interrupted.
    let (sender, arrivals) = mpsc::channel();
    let mut arrivals = Some(arrivals);
    fixture.server.inject_faults(move |head| {
        if head.contains("range: bytes=25165824-") {
            sender.send(()).unwrap();
        }
        let arrivals = arrivals.take_if(|_| head.contains("range: bytes=8388608-"))?;
        Some(Fault::Defer(Box::new(move || match arrivals.recv_timeout(REQUEST_TIMEOUT) {
            Ok(()) => Some(Fault::Disconnect(1 << 20)),
            Err(_) => create_response("403 Forbidden", ""),
        })))
    });
    assert_eq!(fixture.put_path("s3://data/large"), crate::common::hash_blob(&contents));
    let heads = fixture.server.take_requests();
    assert_eq!(heads.iter().filter(|head| head.starts_with("GET")).count(), 5);

    fixture.storage.write_file("root/data/other", generate_bytes(9 << 20, 1));
    let mut path = Some(fixture.storage.get_path("root/data/other"));
    fixture.server.inject_faults(move |head| {
        let path = path.take_if(|_| head.contains("range: bytes=8388608-"))?;
        fs::write(path, generate_bytes(9 << 20, 2)).unwrap();
        wait_for_cache_expiry();
        None
    });
    let stored_bytes = fixture.get_stored_bytes();
    fixture.run_command(&["put", "s3://data/other"]).expect_invalid_input(&["other changed"]);
    assert_eq!(fixture.get_stored_bytes(), stored_bytes);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_put_names_the_version_that_it_replaces_if_the_server_allows_that() {
    let fixture = Fixture::start();
    let write_text = |text: &str| {
        let hash = put_contents(&fixture, text);
        fixture.run_command(&["get", &hash, "-o", "s3://data/result"]).expect_status(0);
        assert_eq!(fixture.storage.read_file("root/data/result"), text.as_bytes());
        fixture
            .server
            .take_requests()
            .into_iter()
            .find(|head| head.starts_with("PUT /data/result"))
            .unwrap()
    };
    assert!(write_text("first").contains("if-none-match: *"));
    // The MD5 of "first".
    assert!(write_text("second").contains("if-match: \"8b04d5e3775d298e78455efc5ca404d5\""));
    for status in ["501 Not Implemented", "400 Bad Request", "412 Precondition Failed"] {
        let select =
            move |head: &str| create_response(status, "").filter(|_| head.contains("if-match"));
        fixture.server.inject_faults(select);
        write_text(status);
    }
    let select =
        |head: &str| create_response("403 Forbidden", "").filter(|_| head.starts_with("HEAD"));
    fixture.server.inject_faults(select);
    write_text("the credentials cannot read");
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_write_keeps_its_condition_after_its_own_refusals_and_has_a_checksum() {
    let fixture = Fixture::start();
    let is_final = |head: &str| {
        head.starts_with("PUT /data/result ") || is_completion(head) && head.contains("/result?")
    };
    let (proxy_error, mismatch) = ("400 Bad Request", "412 Precondition Failed");
    let cases = [(9, proxy_error), (9, proxy_error), (9, mismatch), (9 << 20, proxy_error)];
    for (seed, (size, status)) in (0..).zip(cases) {
        let mut statuses = vec![status; 3];
        fixture.server.inject_faults(move |head| {
            create_response(is_final(head).then(|| statuses.pop())??, "")
        });
        let contents = generate_bytes(size, seed);
        let arguments = ["get", &put_contents(&fixture, &contents), "-o", "s3://data/result"];
        fixture.run_command(&arguments).expect_status(0);
        assert!(fixture.storage.read_file("root/data/result") == contents);
        let heads = fixture.server.take_requests();
        let condition = if seed == 0 { "if-none-match: *" } else { "if-match: \"" };
        let conditions =
            heads.iter().filter(|head| is_final(head)).map(|head| head.contains(condition));
        assert_eq!(conditions.collect::<Vec<_>>(), [true; 4], "{status}");
        for head in heads.iter().filter(|head| head.starts_with("PUT")) {
            assert!(head.contains("x-amz-checksum-sha256: ") || head.contains("x-amz-copy-source"));
        }
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_server_that_refuses_every_condition_takes_an_export_that_no_failed_read_exposes() {
    let fixture = Fixture::start();
    fixture.cluster.workspace.write_file("tree/chunk", "exported");
    let tree_hash = fixture.put_path("tree");
    fixture.server.inject_faults(|head| {
        create_response("501 Not Implemented", "").filter(|_| head.contains("if-none-match"))
    });
    fixture.run_command(&["get", &tree_hash, "-o", "s3://data/out"]).expect_status(0);
    fixture.server.inject_faults(|head| {
        create_response("400 Bad Request", "").filter(|_| head.contains("/.hashfold-export/"))
    });
    let arguments = ["get", &put_contents(&fixture, "other"), "-o", "s3://data/out/chunk"];
    fixture.run_command(&arguments).expect_invalid_input(&["400"]);
    assert_eq!(fixture.put_path("s3://data/out"), tree_hash);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_small_object_that_changes_during_its_response_is_refused() {
    let fixture = Fixture::start();
    let path = fixture.storage.get_path("root/data/small");
    // The header is that of "7777", whose MD5 is the ETag, and the body has parts of two versions.
    let headers = "etag: \"d79c8788088c2193f0244d8f1f36d2db\"\r\n\
                   last-modified: Mon, 04 Jan 2027 10:00:00 GMT\r\n";
    fixture.server.inject_faults(move |head| {
        head.starts_with("GET /data/small").then(|| {
            fs::write(&path, "8888").unwrap();
            wait_for_cache_expiry();
            Fault::Respond("200 OK", headers.into(), "7788".into())
        })
    });
    let stored_bytes = fixture.get_stored_bytes();
    fixture.run_command(&["put", "s3://data/small"]).expect_invalid_input(&["small changed"]);
    assert_eq!(fixture.get_stored_bytes(), stored_bytes);
    let methods = fixture.server.take_requests().into_iter().map(|head| head[..4].to_owned());
    assert_eq!(methods.collect::<Vec<_>>(), ["HEAD", "GET ", "HEAD"]);
}

/// Lists empty objects.
fn format_listing(keys: &[&str], is_truncated: bool) -> String {
    let fields = "<Size>0</Size><LastModified>2027-01-04T10:00:00Z</LastModified>";
    let contents = keys.iter().map(|key| format!("<Contents><Key>{key}</Key>{fields}</Contents>"));
    let contents = contents.collect::<Vec<_>>().concat();
    format!(
        "<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{contents}</ListBucketResult>"
    )
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_incomplete_listing_is_repeated_or_refused() {
    let fixture = Fixture::start();
    let hash = fixture.put_path("s3://data");
    let mut documents = vec!["<Error><Code>InternalError</Code></Error>", "<html></html>", ""];
    fixture.server.inject_faults(move |_| create_response("200 OK", documents.pop()?));
    assert_eq!(fixture.put_path("s3://data"), hash);
    fixture.server.inject_faults(|_| create_response("200 OK", &format_listing(&["a"], true)));
    fixture.run_command(&["put", "s3://data"]).expect_invalid_input(&["listing is truncated"]);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_directory_marker_is_a_directory() {
    let fixture = Fixture::start();
    let inject_listing = |keys: &[&str]| {
        let listing = format_listing(keys, false);
        fixture.server.inject_faults(move |_| create_response("200 OK", &listing));
    };
    inject_listing(&["set/", "set/2026/", "set/2026/a", "set/2027/", "set/2028/01/"]);
    let workspace = &fixture.cluster.workspace;
    workspace.write_file("set/2026/a", "");
    for name in ["set/2027", "set/2028/01"] {
        fs::create_dir_all(workspace.get_path(name)).unwrap();
    }
    assert_eq!(fixture.put_path("s3://data/set/"), fixture.put_path("set"));
    let listing = format_listing(&["set/2026/a"], false).replace(
        "</ListBucketResult>",
        "<Contents><Key>set/2027/</Key><Size>11</Size>\
         <LastModified>2027-01-04T10:00:00Z</LastModified></Contents></ListBucketResult>",
    );
    fixture.server.inject_faults(move |_| create_response("200 OK", &listing));
    fs::remove_dir_all(workspace.get_path("set/2028")).unwrap();
    assert_eq!(fixture.put_path("s3://data/set/"), fixture.put_path("set"));
    for key in ["/a", "set//a", "set//", "set/../a"] {
        inject_listing(&[key]);
        fixture.run_command(&["put", "s3://data"]).expect_invalid_input(&["empty segment"]);
    }
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_empty_object_with_keys_below_it_is_a_directory() {
    let fixture = Fixture::start();
    fixture.cluster.workspace.write_file("set/a", "");
    let empty_hash = put_contents(&fixture, "");
    let listings = [
        ("200 OK", format_listing(&["set/a"], false), fixture.put_path("set")),
        ("200 OK", format_listing(&[], false), empty_hash.clone()),
        ("403 Forbidden", String::new(), empty_hash),
    ];
    for (status, listing, expected_hash) in listings {
        fixture.server.inject_faults(move |head| match head.starts_with("HEAD") {
            true => {
                let headers = "etag: \"0\"\r\nlast-modified: Mon, 04 Jan 2027 10:00:00 GMT\r\n";
                Some(Fault::Respond("200 OK", headers.into(), String::new()))
            }
            false => create_response(status, &listing),
        });
        assert_eq!(fixture.put_path("s3://data/set"), expected_hash);
    }
}

fn is_completion(head: &str) -> bool {
    head.starts_with("POST") && head.contains("uploadId=")
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_completion_names_the_version_that_it_replaces_if_the_server_allows_that() {
    let fixture = Fixture::start();
    let write_object = |seed| {
        let contents = generate_bytes(17 << 20, seed);
        let hash = put_contents(&fixture, &contents);
        fixture.run_command(&["get", &hash, "-o", "s3://data/large"]).expect_status(0);
        assert!(fixture.storage.read_file("root/data/large") == contents);
        fixture.server.take_requests().into_iter().find(|head| is_completion(head)).unwrap()
    };
    assert!(write_object(0).contains("if-none-match: *"));
    assert!(write_object(1).contains("if-match: \""));
    fixture.server.inject_faults(|head| {
        create_response("501 Not Implemented", "").filter(|_| head.contains("if-match"))
    });
    write_object(2);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn an_abandoned_multipart_upload_is_aborted_before_its_delayed_completion() {
    let fixture = Fixture::start();
    let hash = put_contents(&fixture, generate_bytes(9 << 20, 0));
    let (head_sender, heads) = mpsc::channel();
    let (_release_sender, releases) = mpsc::channel::<()>();
    let mut releases = Some(releases);
    fixture.server.inject_faults(move |head| {
        if is_completion(head) || head.starts_with("DELETE /data/large") {
            _ = head_sender.send(head.to_owned());
        }
        let releases = releases.take_if(|_| is_completion(head))?;
        Some(Fault::Defer(Box::new(move || {
            _ = releases.recv();
            None
        })))
    });
    let mut command = fixture.create_command(&["get", &hash, "-o", "s3://data/large"]);
    let mut client = command.stdout(Stdio::null()).spawn().unwrap();
    let get_target = |head: String| head.split(' ').nth(1).unwrap().to_owned();
    let completion = get_target(heads.recv().unwrap());
    client.kill().unwrap();
    client.wait().unwrap();
    let mut later_heads = std::iter::from_fn(|| heads.recv_timeout(REQUEST_TIMEOUT).ok());
    assert!(later_heads.any(|head| head.starts_with("DELETE") && get_target(head) == completion));
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_completed_object_is_compared_again_if_its_version_changes() {
    let fixture = Fixture::start();
    let contents = generate_bytes(9 << 20, 0);
    let arguments = ["get", &put_contents(&fixture, &contents), "-o", "s3://data/large"];
    let (mut is_completed, mut is_reported) = (false, false);
    let (sender, _responses) = mpsc::channel();
    // The completion's reply is lost, and the next HEAD reports a version that does not last.
    fixture.server.inject_faults(move |head| {
        if is_completion(head) {
            is_completed = true;
            return Some(Fault::Capture(sender.clone()));
        }
        if !is_completed || is_reported || !head.starts_with("HEAD /data/large ") {
            return None;
        }
        is_reported = true;
        let headers = "etag: \"transient\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n";
        Some(Fault::Respond("200 OK", headers.into(), " ".repeat(9 << 20)))
    });
    fixture.run_command(&arguments).expect_status(0);
    assert!(fixture.storage.read_file("root/data/large") == contents);
}

#[test]
#[ignore = "needs rclone 1.65 or later"]
fn a_failed_completion_is_repeated_or_reported_by_its_code_alone() {
    let fixture = Fixture::start();
    let contents = generate_bytes(9 << 20, 0);
    let arguments = ["get", &put_contents(&fixture, &contents), "-o", "s3://data/large"];
    let mut faults = vec![Fault::Disconnect(0)];
    faults
        .splice(..0, create_response("404 Not Found", "<Error><Code>NoSuchUpload</Code></Error>"));
    fixture.server.inject_faults(move |head| is_completion(head).then(|| faults.pop())?);
    fixture.run_command(&arguments).expect_status(0);
    assert!(fixture.storage.read_file("root/data/large") == contents);

    let error = format!("<Error><Code>ExpiredToken</Code><Token>{SESSION_TOKEN}</Token></Error>");
    let select =
        move |head: &str| create_response("200 OK", &error).filter(|_| is_completion(head));
    fixture.server.inject_faults(select);
    let message = fixture.run_command(&arguments).expect_status(2).stderr;
    assert!(message.contains("ExpiredToken") && !message.contains(SESSION_TOKEN), "{message}");
}
