//! Machines that are replaced, drained or removed, on real processes.

#[path = "membership/backups.rs"]
mod backups;
mod common;
#[path = "membership/divergence.rs"]
mod divergence;
#[path = "membership/restores.rs"]
mod restores;
#[path = "membership/stripes.rs"]
mod stripes;

use common::{Cluster, generate_bytes, get_count, get_text, hash_blob, send_request, wait_until};
use hashfold_client::ClusterDirectory;
use serde_json::Value;
use std::collections::BTreeMap;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

/// Within the workspace's ports, and beyond those of the cluster's own nodes.
const PORT_OFFSET: u16 = 64;

/// A node on an address that the cluster's seeds do not have.
struct OtherMachine {
    process: Child,
    api_port: u16,
    log_path: PathBuf,
}

impl OtherMachine {
    fn start(cluster: &Cluster, index: u32) -> Self {
        let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
        let peer_port = directory.nodes[0].peer_port + PORT_OFFSET + 2 * index as u16;
        Self::start_at(cluster, index, &format!("other-machine-{index}"), &[(index, peer_port)])
    }

    /// `peer_ports` replaces the seeds' ports, and must include `index`.
    fn start_at(
        cluster: &Cluster,
        index: u32,
        data_directory: &str,
        peer_ports: &[(u32, u16)],
    ) -> Self {
        let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
        let seeds = directory.nodes.iter().map(|node| (node.index, node.peer_port));
        let seeds = seeds.chain(peer_ports.iter().copied()).collect();
        Self::start_with_seeds(cluster, index, data_directory, &seeds)
    }

    fn start_with_seeds(
        cluster: &Cluster,
        index: u32,
        data_directory: &str,
        seeds: &BTreeMap<u32, u16>,
    ) -> Self {
        let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
        let api_port = seeds[&index] + 1;
        let seeds = seeds.iter().map(|(index, port)| format!("{index}=127.0.0.1:{port}"));
        let seeds = Vec::from_iter(seeds).join(",");
        let mut command = cluster.workspace.create_command(&["node", "--slots", "1"]);
        command.args(["--index", &index.to_string(), "--api-port", &api_port.to_string()]);
        command.args(["--seeds", &seeds, "--data-directory", data_directory]);
        command.arg("--credentials").arg(directory.get_credentials().0);
        let log_path = cluster.workspace.get_path(format!("machine-{api_port}.log"));
        let log_file = std::fs::File::create(&log_path).unwrap();
        let process = command.stdout(Stdio::null()).stderr(log_file).spawn().unwrap();
        Self { process, api_port, log_path }
    }

    fn has_logged(&self, text: &str) -> bool {
        std::fs::read_to_string(&self.log_path).unwrap().contains(text)
    }

    fn get_endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.api_port)
    }

    fn wait_until_ready(&self) {
        wait_until("the other machine to serve", || {
            TcpStream::connect(("127.0.0.1", self.api_port)).is_ok()
                && send_request(&self.get_endpoint(), None, "GET /v1/ready", b"").status == 200
        });
    }
}

impl Drop for OtherMachine {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

fn put_blobs(cluster: &Cluster, node: usize, seeds: std::ops::Range<u64>) -> Vec<String> {
    let paths = Vec::from_iter(seeds.clone().map(|seed| format!("input-{seed}")));
    for (seed, path) in seeds.zip(&paths) {
        cluster.workspace.write_file(path, generate_bytes(2000, seed));
    }
    let arguments = Vec::from_iter(["put"].into_iter().chain(paths.iter().map(|path| &**path)));
    let records = cluster.run_on_node(node, &arguments).expect_status(0).parse_records();
    records.iter().map(|record| get_text(record, "hash").into()).collect()
}

fn assert_readable(cluster: &Cluster, node: usize, hashes: &[String]) {
    for hash in hashes {
        assert_eq!(
            hash_blob(cluster.run_on_node(node, &["get", hash]).expect_status(0).stdout),
            *hash
        );
    }
}

fn find_member(cluster: &Cluster, index: u64) -> Option<Value> {
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let mut status = Value::Null;
    wait_until("node 0 to list the members", || {
        let response = send_request(&endpoint, Some(&token), "GET /v1/cluster", b"");
        status = response.parse_json();
        response.status == 200
    });
    status["members"].as_array().unwrap().iter().find(|member| member["index"] == index).cloned()
}

fn wait_until_ok_to_stop(cluster: &Cluster) {
    cluster.run_on_node(0, &["cluster", "ok-to-stop", "--wait", "180"]).expect_status(0);
}

#[test]
fn a_hung_machine_is_replaced_and_stays_out_when_it_resumes() {
    let cluster = Cluster::start(5);
    let mut hashes = put_blobs(&cluster, 0, 0..30);
    wait_until_ok_to_stop(&cluster);
    cluster.pause_node(3);
    let replacement = OtherMachine::start(&cluster, 3);
    replacement.wait_until_ready();
    wait_until_ok_to_stop(&cluster);
    cluster.resume_node(3);

    // Their seeds still name the old machine, which answers.
    for (node, first_seed) in [(1, 100), (2, 200)] {
        cluster.kill_nodes(&[node]);
        cluster.start_node(node, &[]);
        hashes.extend(put_blobs(&cluster, node, first_seed..first_seed + 30));
        wait_until_ok_to_stop(&cluster);
    }
    let member = find_member(&cluster, 3).unwrap();
    assert_eq!(get_count(&member, "incarnation"), 1);
    assert_eq!(get_text(&member, "endpoint"), replacement.get_endpoint());
    cluster.kill_nodes(&[1, 2, 3]);
    assert_readable(&cluster, 0, &hashes);
}

#[test]
fn a_replaced_machine_does_not_take_its_index_back_while_the_replacement_is_down() {
    let cluster = Cluster::start(5);
    cluster.kill_nodes(&[3]);
    let replacement = OtherMachine::start(&cluster, 3);
    replacement.wait_until_ready();
    wait_until_ok_to_stop(&cluster);
    drop(replacement);
    wait_until("node 3 to be down", || find_member(&cluster, 3).unwrap()["is_up"] == false);

    let mut command = cluster.create_command(&["cluster", "start-node", "3"]);
    let mut launcher = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let is_refused = |node: u32| {
        let log = std::fs::read_to_string(directory.get_log_path(node)).unwrap();
        log.contains("does not have the current disk of node 3")
    };
    let get_incarnation = || get_count(&find_member(&cluster, 3).unwrap(), "incarnation");
    wait_until("the cluster to react", || (0..5).any(is_refused) || get_incarnation() > 1);
    let replacement = OtherMachine::start(&cluster, 3);
    let incarnation_before = get_incarnation();
    if incarnation_before == 1 {
        replacement.wait_until_ready();
    }
    let incarnations = [incarnation_before, get_incarnation()];
    launcher.kill().and_then(|()| launcher.wait()).unwrap();
    cluster.expect_success(&["cluster", "down"]);
    assert_eq!(incarnations, [1, 1]);
}

#[test]
fn an_old_machine_stays_out_after_its_data_directory_has_moved() {
    for is_successor_running in [true, false] {
        let cluster = Cluster::start(5);
        let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
        cluster.kill_nodes(&[3]);
        let paths =
            [directory.get_data_directory(3), cluster.workspace.get_path("other-machine-3")];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        let successor = OtherMachine::start(&cluster, 3);
        let endpoint = successor.get_endpoint();
        let get_member = || find_member(&cluster, 3).unwrap();
        wait_until("the new address", || get_member()["endpoint"] == endpoint);
        wait_until_ok_to_stop(&cluster);
        let successor = is_successor_running.then_some(successor);

        let mut command = cluster.create_command(&["cluster", "start-node", "3"]);
        let mut launcher = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the old machine to retire its disk or to be admitted", || {
            let log = std::fs::read_to_string(directory.get_log_path(3)).unwrap();
            log.contains("has continued at another address") || get_member()["incarnation"] != 0
        });
        launcher.kill().and_then(|()| launcher.wait()).unwrap();
        assert_eq!(get_member()["incarnation"], 0);
        let successor = successor.unwrap_or_else(|| OtherMachine::start(&cluster, 3));
        // Their seeds still name the old machine.
        for node in [0, 1, 2, 4] {
            cluster.kill_nodes(&[node]);
            cluster.expect_success(&["cluster", "start-node", &node.to_string()]);
        }
        successor.wait_until_ready();
        wait_until_ok_to_stop(&cluster);
        assert_eq!(get_member()["endpoint"], endpoint);
        cluster.expect_success(&["cluster", "down"]);
    }
}

/// Continues a node on another machine, and leaves its data directory behind.
fn move_node(cluster: &Cluster, index: u32) -> OtherMachine {
    wait_until_ok_to_stop(cluster);
    cluster.kill_nodes(&[index as _]);
    let copy = cluster.workspace.get_path(format!("other-machine-{index}"));
    copy_directory(cluster.get_node(index as _).data_directory.as_ref(), &copy);
    let successor = OtherMachine::start(cluster, index);
    successor.wait_until_ready();
    wait_until("the new address", || {
        find_member(cluster, index.into()).unwrap()["endpoint"] == successor.get_endpoint()
    });
    successor
}

#[test]
fn old_machines_do_not_displace_stopped_successors() {
    let cluster = Cluster::start(3);
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let has_logged =
        |node, text| std::fs::read_to_string(directory.get_log_path(node)).unwrap().contains(text);
    let successors = [1, 2].map(|index| move_node(&cluster, index));
    cluster.create_token("tenant", "submitter");
    let hashes = put_blobs(&cluster, 0, 0..10);
    wait_until_ok_to_stop(&cluster);
    drop(successors);

    let launchers = [1, 2].map(|node| {
        let mut command = cluster.create_command(&["cluster", "start-node", &node.to_string()]);
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    });
    let is_retired = |node| has_logged(node, "has continued at another address");
    wait_until("the old machines to retire their disks", || [1, 2].into_iter().all(is_retired));
    for mut launcher in launchers {
        launcher.kill().and_then(|()| launcher.wait()).unwrap();
    }

    let successors = [1, 2].map(|index| OtherMachine::start(&cluster, index));
    successors.iter().for_each(OtherMachine::wait_until_ready);
    wait_until_ok_to_stop(&cluster);
    assert_readable(&cluster, 0, &hashes);
    cluster.expect_success(&["cluster", "down"]);
}

/// Peer ports for nodes 1 and 2 that differ from their first ones and from those of `move_node`.
fn list_third_ports(cluster: &Cluster) -> [(u32, u16); 2] {
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    [1, 2].map(|index| (index, directory.nodes[index as usize].peer_port + PORT_OFFSET / 2))
}

fn assert_no_rollback(old_machines: &[OtherMachine]) {
    let is_retired = |machine: &OtherMachine| machine.has_logged("continued at another address");
    wait_until("the old machines to retire their disks", || old_machines.iter().all(is_retired));
}

#[test]
fn old_machines_at_new_addresses_do_not_displace_stopped_successors() {
    let cluster = Cluster::start(3);
    let successors = [1, 2].map(|index| move_node(&cluster, index));
    let hashes = put_blobs(&cluster, 0, 0..10);
    wait_until_ok_to_stop(&cluster);
    drop(successors);

    let peer_ports = list_third_ports(&cluster);
    assert_no_rollback(&[1, 2].map(|index| {
        let data_directory = cluster.get_node(index as _).data_directory;
        OtherMachine::start_at(&cluster, index, data_directory.to_str().unwrap(), &peer_ports)
    }));

    let successors = [1, 2].map(|index| OtherMachine::start(&cluster, index));
    successors.iter().for_each(OtherMachine::wait_until_ready);
    wait_until_ok_to_stop(&cluster);
    assert_readable(&cluster, 0, &hashes);
}

#[test]
fn an_old_machine_stays_out_if_only_a_later_peer_knows_of_its_move() {
    let cluster = Cluster::start(5);
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let start_node = |index: u32, data_directory: PathBuf| {
        let peer_ports = [(index, directory.nodes[index as usize].peer_port)];
        OtherMachine::start_at(&cluster, index, data_directory.to_str().unwrap(), &peer_ports)
    };
    // Like a peer that replays its log, node 3 knows that this copy is old, but not of the move.
    cluster.kill_nodes(&[4]);
    let old_copy = cluster.workspace.get_path("old-copy");
    copy_directory(&directory.get_data_directory(4), &old_copy);
    cluster.start_node(4, &[]);
    cluster.create_token("first", "submitter");
    wait_until_ok_to_stop(&cluster);
    cluster.kill_nodes(&[3, 4]);
    copy_directory(
        &directory.get_data_directory(4),
        &cluster.workspace.get_path("other-machine-4"),
    );
    let successor = OtherMachine::start(&cluster, 4);
    wait_until("the new address", || {
        find_member(&cluster, 4).unwrap()["endpoint"] == successor.get_endpoint()
    });
    cluster.kill_nodes(&[0, 1, 2]);
    drop(successor);

    let _reporter = start_node(3, directory.get_data_directory(3));
    let old_machine = start_node(4, old_copy);
    wait_until("the old machine to ask its peers", || old_machine.has_logged("is an old copy"));
    let _peers = [0, 1, 2].map(|index| start_node(index, directory.get_data_directory(index)));
    wait_until("the old machine to retire its disk or to be admitted", || {
        old_machine.has_logged("continued at another address")
            || old_machine.has_logged("admitted to the cluster")
    });
    assert!(!old_machine.has_logged("admitted to the cluster"));
    OtherMachine::start(&cluster, 4).wait_until_ready();
}

fn list_drained_nodes(cluster: &Cluster) -> Vec<u64> {
    let records = cluster.run_on_node(0, &["cluster", "status"]).parse_records();
    let is_drained = |record: &&Value| {
        record["role"] == "draining" && record["health"]["durable_object_count"] == 0
    };
    records.iter().filter(is_drained).map(|record| get_count(record, "index")).collect()
}

fn remove_node(cluster: &Cluster, index: usize) -> common::CommandOutput {
    cluster.run_on_node(0, &["cluster", "remove", &index.to_string()])
}

#[test]
fn nodes_that_are_down_with_last_copies_leave_only_after_their_handoff() {
    let cluster = Cluster::start(8);
    let hashes = put_blobs(&cluster, 0, 0..200);
    wait_until_ok_to_stop(&cluster);
    cluster.kill_nodes(&[5, 6, 7]);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    for route in ["DELETE /v1/nodes/6", "DELETE /v1/nodes/7"] {
        wait_until(route, || send_request(&endpoint, Some(&token), route, b"").status == 202);
    }
    let refusal = remove_node(&cluster, 5).expect_status(4);
    assert!(refusal.stderr.contains("may have the last copy"), "{}", refusal.stderr);

    // The first to return has a copy of everything that all three had.
    cluster.start_node(5, &[]);
    (5..8).for_each(|index| _ = remove_node(&cluster, index).expect_status(0));
    assert_readable(&cluster, 0, &hashes);
}

#[test]
fn drained_nodes_hand_off_later_uploads_before_they_leave() {
    let cluster = Cluster::start(7);
    for index in ["4", "5", "6"] {
        cluster.run_on_node(0, &["cluster", "drain", index]).expect_status(0);
    }
    wait_until("three drained nodes", || list_drained_nodes(&cluster) == [4, 5, 6]);
    cluster.run_on_node(0, &["cluster", "ok-to-stop", "6", "--wait", "180"]).expect_status(0);
    cluster.kill_nodes(&[1, 2]);
    let hashes = put_blobs(&cluster, 0, 0..50);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    for route in ["DELETE /v1/nodes/5", "DELETE /v1/nodes/6"] {
        wait_until(route, || send_request(&endpoint, Some(&token), route, b"").status == 202);
    }
    // A removal without a handoff would be committed ahead of this entry.
    cluster.create_token("tenant", "submitter");
    put_blobs(&cluster, 0, 50..100);
    assert!([5, 6].iter().all(|index| find_member(&cluster, *index).is_some()));

    [1, 2].into_iter().for_each(|index| cluster.start_node(index, &[]));
    (5..7).for_each(|index| _ = remove_node(&cluster, index).expect_status(0));
    cluster.kill_nodes(&[0, 3]);
    assert_readable(&cluster, 1, &hashes);
}

#[test]
fn delayed_operator_commands_spare_a_replacement() {
    let cluster = Cluster::start(5);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let send = |route: &str| send_request(&endpoint, Some(&token), route, b"");
    let status: hashfold_client::api::ClusterStatus =
        serde_json::from_value(send("GET /v1/cluster").parse_json()).unwrap();
    let digest = hashfold_client::api::compute_members_digest(&status.members);
    cluster.kill_nodes(&[4]);
    cluster.wipe_node(4);
    cluster.start_node(4, &[]);
    wait_until_ok_to_stop(&cluster);
    send("DELETE /v1/nodes/4?incarnation=0").expect_status(400);
    send("POST /v1/nodes/4/drain?incarnation=0").expect_status(400);
    send(&format!("POST /v1/cluster/acknowledge-loss?members_digest={digest}")).expect_status(409);
    assert_eq!(get_text(&find_member(&cluster, 4).unwrap(), "role"), "voter");
    cluster.run_on_node(0, &["cluster", "acknowledge-loss"]).expect_status(0);
    cluster.run_on_node(0, &["cluster", "remove", "4"]).expect_status(0);
}

fn copy_directory(source: &std::path::Path, target: &std::path::Path) {
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-a").arg(source.join(".")).arg(target).status().unwrap().success());
}
