//! The `cluster` and `node` commands.

mod common;

use common::file_system::SmallFileSystem;
use common::graph::GraphText;
use common::{Cluster, Workspace, get_text, run_command, wait_until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

fn list_states(cluster: &Cluster) -> Vec<String> {
    cluster.list_nodes().into_iter().map(|node| node.state).collect()
}

fn store_text(cluster: &Cluster, text: &str) -> String {
    cluster.workspace.write_file("text", text);
    get_text(&cluster.expect_success(&["put", "text"]).get_last_record(), "hash").into()
}

#[test]
fn restart_keeps_data_and_replaces_only_a_taken_port() {
    let cluster = Cluster::start(3);
    let hash = store_text(&cluster, "kept");
    let status = cluster.expect_success(&["cluster", "status"]);
    assert!(status.stderr.contains("for development"));
    for path in ["", "credentials/ca-key.pem", "credentials/admin-token", "node-0"] {
        let metadata = cluster.workspace.get_path("cluster").join(path).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o077, 0, "{path}");
    }
    let before = cluster.list_nodes();
    cluster.pause_node(2);
    assert_eq!(cluster.list_nodes()[2].state, "unavailable");
    cluster.expect_success(&["cluster", "down"]);
    assert_eq!(list_states(&cluster), ["down"; 3]);

    let _occupant = TcpListener::bind(before[1].endpoint.trim_start_matches("http://")).unwrap();
    cluster.restart();
    assert_eq!(list_states(&cluster), ["up"; 3]);
    assert_eq!(cluster.get_node(0).endpoint, before[0].endpoint);
    assert_ne!(cluster.get_node(1).endpoint, before[1].endpoint);
    assert_eq!(cluster.run_on_node(1, &["get", &hash]).stdout, b"kept");
}

#[test]
fn nodes_start_one_by_one_after_a_total_failure() {
    let cluster = Cluster::start(3);
    let hash = store_text(&cluster, "kept");
    cluster.kill_all_nodes();
    (0..3).for_each(|index| cluster.start_node(index, &[]));
    assert_eq!(cluster.expect_success(&["get", &hash]).stdout, b"kept");
}

#[test]
fn data_survives_the_replacement_of_every_node() {
    let cluster = Cluster::start(3);
    let hash = store_text(&cluster, "moved");
    cluster.run_command(&["cluster", "start-node", "9"]).expect_invalid_input(&["index is 3"]);
    for index in 0..3 {
        cluster.start_node(index + 3, &[]);
        cluster.expect_success(&["cluster", "remove", &index.to_string()]);
    }
    assert_eq!(Vec::from_iter(cluster.list_nodes().iter().map(|node| node.index)), [3, 4, 5]);
    cluster.kill_nodes(&[3]);
    cluster.wipe_node(3);
    cluster.start_node(3, &[]);
    assert_eq!(cluster.run_on_node(3, &["get", &hash]).stdout, b"moved");
}

#[test]
fn emptied_local_cluster_is_founded_again_only_with_a_new_permit() {
    let cluster = Cluster::start(3);
    cluster.kill_all_nodes();
    (0..3).for_each(|index| cluster.wipe_node(index));
    cluster.run_command(&["cluster", "up"]).expect_invalid_input(&["founded only once"]);
    cluster.start_node(0, &[]);
    let log_path = cluster.workspace.get_path("cluster/logs/node-0.log");
    wait_until("the first seed to miss the permit", || {
        std::fs::read_to_string(&log_path).unwrap().contains("no valid founding permit")
    });
    cluster.expect_success(&["cluster", "permit-founding", "cluster/credentials"]);
    cluster.restart();
    assert_eq!(list_states(&cluster), ["up"; 3]);
    assert!(!cluster.workspace.get_path("cluster/credentials/founding-permit").exists());
}

#[test]
fn one_endpoint_reports_every_node_and_refuses_a_stop_while_one_is_silent() {
    let cluster = Cluster::start(5);
    store_text(&cluster, "kept");
    let endpoint = cluster.get_node(0).endpoint;
    let token = cluster.get_client_options().token;
    let run_client = |arguments: &[&str]| {
        let mut command = cluster.workspace.create_command(arguments);
        run_command(command.args(["--endpoint", &endpoint]).env("HASHFOLD_TOKEN", &token), b"")
    };
    run_client(&["cluster", "ok-to-stop", "--wait", "170"]).expect_status(0);
    for record in run_client(&["cluster", "status"]).parse_records() {
        assert!(record["free_bytes"].as_u64() > Some(0), "{record}");
        assert!(record["health"]["missing_object_count"] == 0, "{record}");
    }
    run_client(&["cluster", "ok-to-stop", "9"]).expect_invalid_input(&["9"]);

    cluster.pause_node(4);
    let record = run_client(&["cluster", "status"]).get_last_record();
    assert!(record["state"] != "up" && record["is_healthy"] == false, "{record}");
    let verdict = run_client(&["cluster", "ok-to-stop", "1", "--wait", "0"]).expect_status(4);
    assert!(verdict.get_last_record()["reasons"].to_string().contains("node 4"));
    cluster.resume_node(4);
    run_client(&["cluster", "ok-to-stop", "1", "--wait", "170"]).expect_status(0);
}

#[test]
fn failed_start_shows_the_log_and_leaves_no_process() {
    let workspace = Workspace::create();
    let mut command =
        workspace.create_command(&["cluster", "up", "--cluster", "c", "--nodes", "2"]);
    run_command(command.env("HASHFOLD_CHECK_RATE", "7"), b"")
        .expect_invalid_input(&["check_rate is 7"]);
    let records = workspace.run_command(&["cluster", "status", "--cluster", "c"]).parse_records();
    assert!(records.len() == 2 && records.iter().all(|record| record["pid"].is_null()));
    let output = workspace.run_command(&["cluster", "down", "--cluster", "other"]);
    output.expect_invalid_input(&["other holds no cluster"]);
}

struct ForegroundNode(Child);

impl Drop for ForegroundNode {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn foreground_nodes_form_a_cluster_from_shared_settings_and_serve_tls() {
    let workspace = Workspace::create();
    let create_credentials = ["cluster", "create-credentials", "secrets"];
    workspace.run_command(&create_credentials).expect_status(0);
    workspace.run_command(&create_credentials).expect_invalid_input(&["already holds credentials"]);
    let free_ports = (20_000 + std::process::id() as u16 % 10_000..)
        .filter(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok());
    let ports: Vec<String> = free_ports.take(4).map(|port| port.to_string()).collect();
    let settings = "credentials = 'secrets'\nhost = '127.0.0.1'\nlisten = '0.0.0.0'\nslots = 1";
    workspace.write_file("node.toml", format!("{settings}\nseeds = ['127.0.0.1:{}']", ports[0]));
    let start_node = |index: usize| {
        let mut command = workspace.create_command(&["node", "--config", "node.toml"]);
        command.args(["--index", &index.to_string(), "--data-directory", &index.to_string()]);
        command.args(["--peer-port", &ports[2 * index], "--api-port", &ports[2 * index + 1]]);
        ForegroundNode(
            command.args(["--log-format", "json"]).stderr(Stdio::piped()).spawn().unwrap(),
        )
    };
    let mut nodes = [start_node(1), start_node(0)];

    let token = String::from_utf8(workspace.read_file("secrets/admin-token")).unwrap();
    let endpoint = format!("https://127.0.0.1:{}", ports[3]);
    let run_client = |arguments: &[&str]| {
        let mut command = workspace.create_command(arguments);
        command.args(["--endpoint", &endpoint, "--ca-certificate", "secrets/ca.pem"]);
        run_command(command.env("HASHFOLD_TOKEN", token.trim()), b"")
    };
    wait_until("two members", || run_client(&["cluster", "status"]).parse_records().len() == 2);
    GraphText::new().add_step("greeting", "echo hello", &[]).write_file(&workspace, "graph");
    assert_eq!(run_client(&["run", "graph"]).find_record("greeting")["size"], 5);
    let mut command = workspace.create_command(&["jobs", "--retry-timeout", "0"]);
    command.envs([("HASHFOLD_TOKEN", token.trim()), ("HASHFOLD_ENDPOINT", &endpoint)]);
    let output = run_command(command.env("HASHFOLD_CA_CERTIFICATE", ""), b"").expect_status(4);
    assert!(output.stderr.contains("set HASHFOLD_CA_CERTIFICATE"), "{}", output.stderr);

    let process = &mut nodes[0].0;
    kill(Pid::from_raw(process.id() as i32), Signal::SIGTERM).unwrap();
    let log = std::io::read_to_string(process.stderr.take().unwrap()).unwrap();
    assert!(process.wait().unwrap().success());
    let records = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert!(Vec::from_iter(records).iter().any(|record| record["message"] == "stopping"), "{log}");
}

#[test]
#[ignore = "needs user namespaces"]
fn default_disk_cache_fits_a_small_file_system() {
    let file_system = SmallFileSystem::create(400 << 20);
    let cluster = Cluster::start(1);
    cluster.kill_all_nodes();
    let data_directory = cluster.get_node(0).data_directory;
    std::fs::remove_dir_all(&data_directory).unwrap();
    file_system.link_directory(&data_directory);
    cluster.expect_success(&["cluster", "permit-founding", "cluster/credentials"]);
    cluster.restart();
    let log = std::fs::read_to_string(data_directory.with_file_name("logs/node-0.log")).unwrap();
    assert!(log.contains(&format!("disk_cache_bytes={}", 100 << 20)), "{log}");
}

#[test]
fn restart_omits_a_node_that_has_left_after_an_interrupted_removal() {
    let cluster = Cluster::start(4);
    let hash = store_text(&cluster, "kept");
    let manifest = cluster.workspace.read_file("cluster/cluster.json");
    cluster.expect_success(&["cluster", "remove", "3"]);
    cluster.expect_success(&["cluster", "down"]);
    // The command changes this file last.
    cluster.workspace.write_file("cluster/cluster.json", manifest);
    assert!(cluster.expect_success(&["cluster", "up"]).stderr.contains("Node 3 has left"));
    assert_eq!(list_states(&cluster), ["up"; 3]);

    cluster.run_command(&["cluster", "start-node", "3"]).expect_invalid_input(&["was removed"]);
    cluster.expect_success(&["cluster", "up", "--nodes", "4"]);
    assert_eq!(Vec::from_iter(cluster.list_nodes().iter().map(|node| node.index)), [0, 1, 2, 4]);
    assert_eq!(cluster.expect_success(&["get", &hash]).stdout, b"kept");
    // `cluster` does not know the processes that these commands have started.
    cluster.expect_success(&["cluster", "down"]);
}
