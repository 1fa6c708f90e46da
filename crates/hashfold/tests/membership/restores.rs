//! `cluster restore`, and copies of data directories that start without it.

use super::*;
use std::collections::BTreeSet;
use std::path::Path;

fn mark_copy(cluster: &Cluster, data_directory: impl AsRef<Path>, options: &[&str]) {
    let path = data_directory.as_ref().to_str().unwrap();
    cluster.expect_success(&[&["cluster", "restore", "--data-directory", path], options].concat());
}

/// Seeds for `node_count` nodes, on ports that neither the cluster nor `move_node` uses.
fn list_new_seeds(cluster: &Cluster, node_count: u32) -> BTreeMap<u32, u16> {
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let first_port = directory.nodes[0].peer_port + PORT_OFFSET / 2;
    (0..node_count).zip((first_port..).step_by(2)).collect()
}

/// Stops each of `groups` in turn, and copies the directory of node N to `backup-N`.
fn create_backup(cluster: &Cluster, groups: &[&[usize]]) {
    for nodes in groups {
        wait_until_ok_to_stop(cluster);
        cluster.kill_nodes(nodes);
        for &node in *nodes {
            let backup = cluster.workspace.get_path(format!("backup-{node}"));
            copy_directory(cluster.get_node(node).data_directory.as_ref(), &backup);
        }
        cluster.restart();
    }
}

fn start_backup(cluster: &Cluster, index: u32, seeds: &BTreeMap<u32, u16>) -> OtherMachine {
    OtherMachine::start_with_seeds(cluster, index, &format!("backup-{index}"), seeds)
}

fn assert_served(cluster: &Cluster, machine: &OtherMachine, hashes: &[String]) {
    let (endpoint, token) = (machine.get_endpoint(), cluster.get_client_options().token);
    for hash in hashes {
        let mut command = cluster.workspace.create_command(&["get", hash, "--endpoint", &endpoint]);
        let output = common::run_command(command.env("HASHFOLD_TOKEN", &token), b"");
        assert_eq!(hash_blob(output.expect_status(0).stdout), *hash);
    }
}

#[test]
fn backups_of_moved_nodes_are_restored_at_new_addresses() {
    let cluster = Cluster::start(3);
    let hashes = put_blobs(&cluster, 0, 0..10);
    let successors = [1, 2].map(|index| {
        let successor = move_node(&cluster, index);
        put_blobs(&cluster, 0, 10..20);
        wait_until_ok_to_stop(&cluster);
        drop(successor);
        let [source, backup] = ["other-machine", "backup"]
            .map(|prefix| cluster.workspace.get_path(format!("{prefix}-{index}")));
        copy_directory(&source, &backup);
        let successor = OtherMachine::start(&cluster, index);
        successor.wait_until_ready();
        successor
    });
    cluster.create_token("tenant", "submitter");
    wait_until_ok_to_stop(&cluster);
    drop(successors);

    cluster.kill_nodes(&[0]);
    ["cluster/node-0", "backup-1", "backup-2"]
        .iter()
        .for_each(|path| mark_copy(&cluster, path, &[]));
    cluster.start_node(0, &[]);
    let peer_ports = list_third_ports(&cluster);
    let restored_machines = [1, 2].map(|index| {
        OtherMachine::start_at(&cluster, index, &format!("backup-{index}"), &peer_ports)
    });
    restored_machines.iter().for_each(OtherMachine::wait_until_ready);
    assert_readable(&cluster, 0, &hashes);
}

#[test]
fn a_cluster_with_one_common_seed_is_restored_at_new_addresses() {
    let cluster = Cluster::start(5);
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let hashes = put_blobs(&cluster, 0, 0..10);
    wait_until_ok_to_stop(&cluster);
    let token = cluster.get_client_options().token;
    cluster.kill_nodes(&[0, 1, 2, 3, 4]);

    let machines = [0, 1, 2, 3, 4].map(|index| {
        let seeds =
            [0, index].map(|seed| (seed, directory.nodes[seed as usize].peer_port + PORT_OFFSET));
        let path = directory.get_data_directory(index);
        mark_copy(&cluster, &path, &[]);
        OtherMachine::start_with_seeds(&cluster, index, path.to_str().unwrap(), &seeds.into())
    });
    machines.iter().for_each(OtherMachine::wait_until_ready);
    for hash in hashes {
        let (endpoint, route) = (machines[4].get_endpoint(), format!("GET /v1/objects/{hash}"));
        wait_until(&route, || send_request(&endpoint, Some(&token), &route, b"").status == 200);
    }
}

#[test]
fn a_cluster_that_is_restored_from_backups_serves_their_data() {
    let (together, in_turn) = (vec![vec![0, 1, 2, 3, 4]], (0..5).map(|n| vec![n]).collect());
    for groups in [together, in_turn] {
        let cluster = Cluster::start(5);
        let get_backup_path = |node| cluster.workspace.get_path(format!("backup-{node}"));
        let hashes = put_blobs(&cluster, 0, 0..30);
        for (ordinal, nodes) in groups.iter().enumerate() {
            wait_until_ok_to_stop(&cluster);
            cluster.kill_nodes(nodes);
            for &node in nodes {
                copy_directory(
                    cluster.get_node(node).data_directory.as_ref(),
                    &get_backup_path(node),
                );
            }
            cluster.restart();
            cluster.create_token(&format!("tenant-{ordinal}"), "submitter");
        }
        cluster.kill_all_nodes();
        for node in 0..5 {
            cluster.wipe_node(node);
            copy_directory(&get_backup_path(node), cluster.get_node(node).data_directory.as_ref());
        }
        cluster.expect_success(&["cluster", "restore"]);
        cluster.restart();
        if groups.len() > 1 {
            // Uploads from between the copies could have vanished with their records.
            let ask = || cluster.run_on_node(0, &["cluster", "ok-to-stop", "--json"]);
            wait_until("the report of the loss", || {
                let output = ask();
                assert_ne!(output.status, Some(0));
                let Some(verdict) = output.parse_records().pop() else { return false };
                let reasons = verdict["reasons"].as_array().unwrap();
                let has_reason = |text| reasons.iter().any(|r| r.to_string().contains(text));
                // Missing objects are counted after the repair, so no other reason may remain.
                let is_settled = reasons.iter().all(|r| r.to_string().contains("acknowledge-loss"));
                assert!(!(is_settled && has_reason("no copy")), "{verdict}");
                is_settled && has_reason("lost all their holders")
            });
            wait_until("the acknowledgement", || {
                cluster.run_on_node(0, &["cluster", "acknowledge-loss"]).status == Some(0)
            });
        }
        wait_until_ok_to_stop(&cluster);
        assert_readable(&cluster, 0, &hashes);
        assert_readable(&cluster, 4, &put_blobs(&cluster, 0, 100..105));
    }
}

#[test]
fn copies_that_run_beside_their_cluster_do_not_affect_it() {
    let cluster = Cluster::start(5);
    let mut hashes = put_blobs(&cluster, 0, 0..5);
    create_backup(&cluster, &[&[0, 1, 2, 3, 4]]);
    let seeds = list_new_seeds(&cluster, 5);
    (0..3).for_each(|index| mark_copy(&cluster, format!("backup-{index}"), &["--without", "3,4"]));
    let restored_machines = [0, 1, 2].map(|index| start_backup(&cluster, index, &seeds));
    restored_machines.iter().for_each(OtherMachine::wait_until_ready);
    // Neither is marked, and the seeds of the second are the original nodes.
    let unmarked_machines = [
        start_backup(&cluster, 3, &seeds),
        OtherMachine::start_at(&cluster, 4, "backup-4", &[(4, seeds[&4])]),
    ];
    assert_served(&cluster, &restored_machines[0], &hashes);

    hashes.extend(put_blobs(&cluster, 0, 5..10));
    for node in 0..5 {
        wait_until_ok_to_stop(&cluster);
        cluster.kill_nodes(&[node]);
        cluster.create_token("tenant", "submitter");
        cluster.start_node(node, &[]);
    }
    wait_until_ok_to_stop(&cluster);
    assert_readable(&cluster, 0, &hashes);
    assert!(unmarked_machines[0].has_logged("was written at another address"));
    assert!(unmarked_machines[1].has_logged("has continued at another address"));
    let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    for node in &directory.nodes {
        let member = find_member(&cluster, node.index.into()).unwrap();
        assert_eq!(get_count(&member, "incarnation"), 0);
        assert_eq!(get_text(&member, "endpoint"), node.get_endpoint());
    }
}

#[test]
fn a_copy_of_a_local_cluster_does_not_join_the_original_at_its_ports() {
    let cluster = Cluster::start(3);
    let hashes = put_blobs(&cluster, 0, 0..5);
    cluster.kill_all_nodes();
    copy_directory(&cluster.workspace.get_path("cluster"), &cluster.workspace.get_path("copy"));
    cluster.restart();
    wait_until_ok_to_stop(&cluster);
    cluster.kill_nodes(&[2]);

    let run_on_copy =
        |arguments: &[&str]| cluster.run_command(&[arguments, &["--cluster", "copy"]].concat());
    run_on_copy(&["cluster", "start-node", "2"]).expect_status(0);
    let later_token = cluster.create_token("tenant", "submitter");
    let outputs = [&["cluster", "up"], &["get", &hashes[0]], &["cluster", "down"]]
        .map(|arguments| run_on_copy(arguments));
    let [_, download, _] = outputs.map(|output| output.expect_status(0));
    assert_eq!(hash_blob(download.stdout), hashes[0]);
    cluster.start_node(2, &[]);
    assert_eq!(find_member(&cluster, 2).unwrap()["incarnation"], 0);
    cluster.run_with_token(&later_token, &["usage"]).expect_status(0);
}

/// Copies the cluster's directory to `copy`. Earlier releases wrote no `origin` file.
fn copy_local_cluster(cluster: &Cluster, has_origin: bool) {
    cluster.kill_all_nodes();
    copy_directory(&cluster.workspace.get_path("cluster"), &cluster.workspace.get_path("copy"));
    if !has_origin {
        std::fs::remove_file(cluster.workspace.get_path("copy/origin")).unwrap();
    }
    cluster.restart();
}

/// At a shared port, the copy would acknowledge the writes of the original's clients.
#[test]
fn a_copy_of_a_local_cluster_takes_no_port_of_a_stopped_original_node() {
    let cases: [(bool, &[usize]); 4] =
        [(true, &[2]), (true, &[0, 1, 2]), (false, &[2]), (false, &[1, 2])];
    for (has_origin, stopped_nodes) in cases {
        let cluster = Cluster::start(3);
        copy_local_cluster(&cluster, has_origin);
        cluster.kill_nodes(stopped_nodes);
        let outputs =
            ["up", "down"].map(|name| cluster.run_command(&["cluster", name, "--cluster", "copy"]));
        let [original_ports, copy_ports] = ["cluster", "copy"].map(|name| {
            let nodes = ClusterDirectory::open(&cluster.workspace.get_path(name)).unwrap().nodes;
            BTreeSet::from_iter(nodes.iter().flat_map(|node| [node.peer_port, node.api_port]))
        });
        assert!(original_ports.is_disjoint(&copy_ports), "{has_origin}, {stopped_nodes:?}");
        outputs.into_iter().for_each(|output| drop(output.expect_status(0)));
    }
}

#[test]
fn a_copy_of_an_earlier_releases_local_cluster_takes_no_port_of_its_stopped_original() {
    let cluster = Cluster::start(1);
    let read_port = |name| {
        ClusterDirectory::open(&cluster.workspace.get_path(name)).unwrap().nodes[0].peer_port
    };
    let original_port = read_port("cluster");
    copy_local_cluster(&cluster, false);
    cluster.kill_all_nodes();
    for name in ["up", "down"] {
        cluster.expect_success(&["cluster", name, "--cluster", "copy"]);
    }
    assert_ne!(original_port, read_port("copy"), "the copy keeps the original's ports");
    std::fs::remove_file(cluster.workspace.get_path("cluster/origin")).unwrap();
    let original = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    assert_eq!(original.read_origin().unwrap(), hashfold_client::DirectoryOrigin::Unknown);
}

#[test]
fn commands_on_a_stopped_copy_of_a_local_cluster_do_not_reach_the_original() {
    for has_origin in [true, false] {
        let cluster = Cluster::start(1);
        let hashes = put_blobs(&cluster, 0, 0..1);
        copy_local_cluster(&cluster, has_origin);
        for name in ["down", "restore"] {
            cluster.expect_success(&["cluster", name, "--cluster", "copy"]);
            let output = cluster.run_command(&["delete", &hashes[0], "--cluster", "copy"]);
            output.expect_invalid_input(&["hashfold cluster up"]);
            assert_readable(&cluster, 0, &hashes);
        }
    }
}

#[test]
fn a_rolling_backup_is_restored_at_new_addresses_without_the_copies_of_its_seeds() {
    let cluster = Cluster::start(5);
    let hashes = put_blobs(&cluster, 0, 0..50);
    create_backup(&cluster, &[&[0], &[1], &[2], &[3], &[4]]);
    cluster.kill_all_nodes();
    let ports = list_new_seeds(&cluster, 5);
    let machines = [0, 1, 2, 3, 4].map(|index| {
        let path = cluster.workspace.get_path(format!("backup-{index}"));
        match index {
            0 | 1 => std::fs::remove_dir_all(path).unwrap(),
            _ => mark_copy(&cluster, path, &[]),
        }
        start_backup(&cluster, index, &[0, 1, index].map(|seed| (seed, ports[&seed])).into())
    });
    machines.iter().for_each(OtherMachine::wait_until_ready);
    assert_served(&cluster, &machines[0], &hashes);
}

#[test]
fn a_rolling_backup_has_the_uploads_of_nodes_that_are_removed_before_their_copy() {
    check_backup_during_removals(&[&[0], &[1], &[2]], &[&[3]]);
}

#[test]
fn a_rolling_backup_that_ends_with_a_removed_node_is_restored() {
    check_backup_during_removals(&[&[0], &[1], &[2], &[3]], &[]);
}

#[test]
fn a_local_restore_includes_only_the_nodes_that_were_removed_during_the_backup() {
    let cluster = Cluster::start(8);
    cluster.expect_success(&["cluster", "remove", "7"]);
    // Updates the list of nodes, so that no restart adds one.
    cluster.start_node(0, &[]);
    let hashes = put_blobs(&cluster, 0, 0..300);
    create_backup(&cluster, &[&[0], &[1], &[2]]);
    for index in ["4", "5", "6"] {
        cluster.expect_success(&["cluster", "remove", index]);
    }
    cluster.kill_all_nodes();
    for index in 0..3 {
        let path = cluster.get_node(index).data_directory;
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::rename(cluster.workspace.get_path(format!("backup-{index}")), path).unwrap();
    }
    cluster.expect_success(&["cluster", "restore"]);
    cluster.restart();
    assert!(cluster.list_nodes().iter().map(|node| node.index).eq(0..7));
    let options = cluster.get_client_options();
    for hash in hashes {
        let route = format!("GET /v1/objects/{hash}");
        let send = || send_request(&options.endpoints[0], Some(&options.token), &route, b"");
        wait_until(&route, || send().status == 200);
    }
}

/// Copies `earlier_groups`, removes and copies nodes 4 to 6, and copies `later_groups`.
fn check_backup_during_removals(earlier_groups: &[&[usize]], later_groups: &[&[usize]]) {
    let cluster = Cluster::start(7);
    let hashes = put_blobs(&cluster, 0, 0..300);
    create_backup(&cluster, earlier_groups);
    for index in 4..7 {
        let path = cluster.get_node(index).data_directory;
        let output = cluster.expect_success(&["cluster", "remove", &index.to_string()]);
        assert!(output.stderr.contains("unless a rolling backup"), "{}", output.stderr);
        copy_directory(path.as_ref(), &cluster.workspace.get_path(format!("backup-{index}")));
    }
    create_backup(&cluster, later_groups);
    cluster.kill_all_nodes();
    let ports = list_new_seeds(&cluster, 7);
    let machines = Vec::from_iter((0..7).map(|index| {
        mark_copy(&cluster, format!("backup-{index}"), &[]);
        start_backup(&cluster, index, &[0, 1, index].map(|seed| (seed, ports[&seed])).into())
    }));
    machines.iter().for_each(OtherMachine::wait_until_ready);
    let (endpoint, token) = (machines[0].get_endpoint(), cluster.get_client_options().token);
    for hash in hashes {
        let route = format!("GET /v1/objects/{hash}");
        wait_until(&route, || send_request(&endpoint, Some(&token), &route, b"").status == 200);
    }
}

#[test]
fn directories_from_before_a_move_restore_the_majority_at_any_address() {
    for port_offset in [0, PORT_OFFSET / 2, PORT_OFFSET] {
        let cluster = Cluster::start(3);
        let directory = ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
        let mut hashes = put_blobs(&cluster, 0, 0..10);
        let successors = [2, 1].map(|index| move_node(&cluster, index));
        hashes.extend(put_blobs(&cluster, 0, 10..20));
        wait_until_ok_to_stop(&cluster);
        cluster.kill_all_nodes();
        drop(successors);

        let seeds = (0..3).zip((directory.nodes[0].peer_port + port_offset..).step_by(2)).collect();
        let machines = [0, 1, 2].map(|index| {
            let path = directory.get_data_directory(index);
            mark_copy(&cluster, &path, &[]);
            OtherMachine::start_with_seeds(&cluster, index, path.to_str().unwrap(), &seeds)
        });
        machines.iter().for_each(OtherMachine::wait_until_ready);
        assert_served(&cluster, &machines[2], &hashes);
    }
}

#[test]
fn the_command_refuses_running_nodes_and_directories_without_a_log() {
    let cluster = Cluster::start(1);
    let assert_refused = |options: &[&str], expected_text: &str| {
        let output =
            cluster.run_command(&[&["cluster", "restore"], options].concat()).expect_status(2);
        assert!(output.stderr.contains(expected_text), "{}", output.stderr);
    };
    assert_refused(&[], "cluster down");
    assert_refused(&["--data-directory", "cluster/node-0"], "cannot open");
    assert_refused(&["--data-directory", "missing"], "no intact control log");
    assert!(!cluster.workspace.get_path("missing").exists());
    cluster.kill_all_nodes();
    assert_refused(&["--data-directory", "cluster/node-0", "--without", "0"], "lists node 0");
}

/// Starts and stops a copy of the stopped `cluster` that nothing identifies as one, as if an
/// earlier release had written it. Returns whether it still has the original's ports.
fn run_copy_without_logs(cluster: &Cluster) -> bool {
    let [original, copy] = ["cluster", "copy"].map(|name| cluster.workspace.get_path(name));
    cluster.kill_all_nodes();
    std::fs::remove_file(original.join("origin")).unwrap();
    copy_directory(&original, &copy);
    std::fs::remove_dir_all(copy.join("logs")).unwrap();
    for name in ["up", "down"] {
        cluster.expect_success(&["cluster", name, "--cluster", "copy"]);
    }
    ClusterDirectory::open(&original).unwrap().nodes == ClusterDirectory::open(&copy).unwrap().nodes
}

#[test]
#[should_panic(expected = "the copy keeps the original's ports")]
fn a_copy_of_an_earlier_releases_local_cluster_gets_new_ports_without_its_logs() {
    assert!(!run_copy_without_logs(&Cluster::start(1)), "the copy keeps the original's ports");
}

#[test]
fn commands_on_an_upgraded_local_cluster_do_not_reach_its_running_copy() {
    let cluster = Cluster::start(1);
    let hashes = put_blobs(&cluster, 0, 0..1);
    assert!(run_copy_without_logs(&cluster), "the commands could not reach the original anyway");
    cluster.restart();
    let output = cluster.run_command(&["delete", &hashes[0], "--cluster", "copy"]);
    output.expect_invalid_input(&["hashfold cluster up"]);
    assert_readable(&cluster, 0, &hashes);
}
