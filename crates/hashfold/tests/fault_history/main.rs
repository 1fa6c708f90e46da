//! Injects faults into real node processes under load, and checks the clients' history against each
//! promise. `HASHFOLD_HISTORY_SEED` selects other data and damage. See `docs/testing.md`.

// The proxies identify a connection's process through sock_diag and /proc.
#![cfg(all(feature = "fault-injection", target_os = "linux"))]

#[path = "../common/mod.rs"]
mod common;
mod elections;
mod fixture;
mod long_runs;
mod network;
mod operations;
mod packs;
mod partitioned_jobs;
mod retention;
mod scenario;
mod socket_owners;

use common::file_system::SmallFileSystem;
use common::{disk, wait_until};
use fixture::{Fixture, RETRY_TIMEOUT};
use hashfold_history::{AuditScope, FaultClass, GraphSpecification, Milestone};
use nix::sys::signal::Signal;
use rand::RngExt;
use scenario::*;
use std::thread::sleep;
use std::time::{Duration, Instant};

#[test]
fn promises_hold_while_processes_are_killed_and_paused() {
    check_scenario(5, |fixture| {
        fixture.kill_nodes(&find_coordinator_and_leader(fixture));
        wait_for_progress(fixture);
        fixture.restart_nodes();

        let paused_nodes = find_coordinator_and_leader(fixture);
        fixture.signal_nodes(&paused_nodes, Signal::SIGSTOP);
        sleep(FAULT_DURATION);
        wait_for_progress(fixture);
        fixture.signal_nodes(&paused_nodes, Signal::SIGCONT);
        wait_for_progress(fixture);

        find_coordinator_and_leader(fixture);
        fixture.kill_nodes(&[0, 1, 2, 3, 4]);
        // The nodes that stay down may have the newest log.
        [4, 2, 3].into_iter().for_each(|node| fixture.start_node(node, &[]));
    });
}

#[test]
fn promises_hold_during_partitions() {
    check_scenario(5, |fixture| {
        let heal_later = || {
            sleep(FAULT_DURATION);
            wait_for_progress(fixture);
            fixture.network.heal_links();
            fixture.restart_nodes();
        };
        partition_nodes(fixture, &find_coordinator_and_leader(fixture));
        heal_later();

        let nodes = find_coordinator_and_leader(fixture);
        fixture.log_action(&format!("{nodes:?} send, but receive nothing"));
        fixture.network.cut_links(&fixture.list_other_nodes(&nodes), &nodes);
        heal_later();

        fixture.log_action("only node 2 reaches all nodes");
        fixture.network.cut_links(&[0, 1], &[3, 4]);
        fixture.network.cut_links(&[3, 4], &[0, 1]);
        heal_later();

        find_coordinator_and_leader(fixture);
        (0..5).for_each(|node| partition_nodes(fixture, &[node]));
        sleep(FAULT_DURATION);
        fixture.network.heal_links();
    });
}

/// A minority takes uploads before and after it is cut off, on nodes that the majority cannot ask.
fn check_uploads_through_a_minority(node_count: usize, minority_size: usize) {
    check_scenario(node_count, |fixture| {
        let first_node = get_seed() as usize % node_count;
        let minority = Vec::from_iter((first_node..).take(minority_size).map(|n| n % node_count));
        let majority = fixture.list_other_nodes(&minority);
        submit_long_job(fixture);
        let mut hashes = upload_blobs(fixture, &minority, 200);
        partition_nodes(fixture, &minority);
        hashes.extend(fixture.recorder.upload_new_blobs(&minority, 200));
        fixture.log_action(&format!("the minority acknowledged {} uploads", hashes.len()));
        fixture.recorder.read_objects(&majority, &hashes);
        let majority_hashes = fixture.recorder.upload_new_blobs(&majority, 50);
        fixture.recorder.read_objects(&minority, &majority_hashes);
        fixture.wait_for_voters(&majority);
        fixture.recorder.read_objects(&majority, &hashes);

        // A restart forgets the views in which the minority was up.
        fixture.kill_nodes(&majority);
        majority.iter().for_each(|node| fixture.start_node(*node, &[]));
        fixture.wait_for_voters(&majority);
        fixture.recorder.read_objects(&majority, &hashes);
        wait_for_progress(fixture);

        // These reads run during the handoff from the substitutes.
        fixture.network.heal_links();
        let all_hashes = [hashes, majority_hashes].concat();
        let all_nodes = fixture.list_other_nodes(&[]);
        (0..5).for_each(|_| fixture.recorder.read_objects(&all_nodes, &all_hashes));
    });
}

#[test]
fn promises_hold_with_uploads_through_three_of_seven_nodes() {
    check_uploads_through_a_minority(7, 3);
}

/// A search asks nine nodes, so here it asks only some.
#[test]
fn promises_hold_with_uploads_through_five_of_thirteen_nodes() {
    check_uploads_through_a_minority(13, 5);
}

#[test]
fn promises_hold_after_the_loss_of_two_holders_of_a_result() {
    check_scenario(5, |fixture| {
        let destroy_holders = || {
            let workload = prepare_workload(fixture, 0);
            submit_workload(fixture, &workload, Milestone::Finished);
            fixture.destroy_nodes(&list_holders(fixture, &workload.main_result)[..2]);
        };
        destroy_holders();
        fixture.restart_nodes();
        fixture.wait_for_repair();
        destroy_holders();
    });
}

#[test]
fn promises_hold_after_the_loss_of_two_nodes_during_a_handoff() {
    check_scenario(6, |fixture| {
        let mut random = create_random();
        let nodes = shuffle_nodes(fixture, &mut random, &[]);
        fixture.signal_nodes(&nodes[..2], Signal::SIGSTOP);
        let hashes = upload_blobs(fixture, &nodes[2..], 300);
        fixture.recorder.read_objects(&nodes[2..], &hashes);
        fixture.signal_nodes(&nodes[..2], Signal::SIGCONT);

        // Substitutes forward records after 0.25 s and objects after 2 s.
        let deadline = Instant::now() + Duration::from_millis(random.random_range(0..4000));
        while Instant::now() < deadline {
            fixture.recorder.read_objects(&nodes, &hashes[..50]);
        }
        fixture.destroy_nodes(&nodes[1..3]);
        fixture.recorder.read_objects(&fixture.list_other_nodes(&nodes[1..3]), &hashes);
    });
}

#[test]
fn promises_hold_with_flipped_and_truncated_bytes_on_disk() {
    check_scenario(5, |fixture| {
        // The first reader of this input finds two bad copies, and none in memory.
        let workload = prepare_workload(fixture, 0);
        let input = &workload.get_private_input()[..200];
        let nodes = &list_holders(fixture, input)[..2];
        fixture.kill_nodes(nodes);
        nodes.iter().for_each(|n| disk::corrupt_copies(&fixture.get_data_directory(*n), input));
        fixture.restart_nodes();
        submit_workload(fixture, &workload, Milestone::Finished);

        // All damage is on the same two nodes, because repair may not have found it yet.
        let directories = [nodes[0], nodes[1]].map(|node| fixture.get_data_directory(node));
        fixture.log_action("flipping bits under running nodes");
        directories.iter().for_each(|directory| disk::corrupt_files(directory, 20, get_seed()));
        wait_for_progress(fixture);
        fixture.kill_nodes(nodes);
        fixture.restart_nodes();
        wait_for_progress(fixture);

        fixture.kill_nodes(nodes);
        directories.iter().for_each(|directory| disk::truncate_files(directory, get_seed()));
        fixture.restart_nodes();
    });
}

#[test]
fn promises_hold_while_disks_refuse_writes() {
    check_scenario(5, |fixture| {
        let nodes = find_coordinator_and_leader(fixture);
        fixture.limit_file_size(&nodes, Some(0));
        sleep(FAULT_DURATION);
        wait_for_progress(fixture);
        fixture.limit_file_size(&nodes, None);
        fixture.restart_nodes();
        wait_for_progress(fixture);
        // What the two nodes acknowledged must be on their disks.
        fixture.kill_nodes(&[0, 1, 2, 3, 4]);
        let started_nodes = nodes.iter().copied().chain(fixture.list_other_nodes(&nodes));
        started_nodes.take(3).for_each(|node| fixture.start_node(node, &[]));
    });
}

#[test]
#[ignore = "needs user namespaces"]
fn promises_hold_on_full_file_systems() {
    let file_systems: Vec<_> = (0..5).map(|_| SmallFileSystem::create(256 << 20)).collect();
    let fixture = Fixture::create(5, get_seed());
    (0..5).for_each(|node| file_systems[node].link_directory(&fixture.get_data_directory(node)));
    run_scenario(fixture, |fixture| {
        let keep_full = |nodes: &[usize]| {
            fixture.log_action(&format!("no space on {nodes:?}"));
            let start = Instant::now();
            while start.elapsed() < FAULT_DURATION {
                nodes.iter().for_each(|node| file_systems[*node].fill_free_space());
                sleep(Duration::from_millis(50));
            }
        };
        let nodes = find_coordinator_and_leader(fixture);
        keep_full(&nodes);
        wait_for_progress(fixture);

        submit_long_job(fixture);
        keep_full(&[0, 1, 2, 3, 4]);
        // One node is killed without space, and the others recover without a restart.
        fixture.kill_nodes(&nodes[..1]);
        file_systems.iter().for_each(SmallFileSystem::release_filled_space);
        fixture.restart_nodes();
        wait_for_progress(fixture);

        // What the nodes acknowledged must be on their disks.
        fixture.kill_nodes(&[0, 1, 2, 3, 4]);
        fixture.restart_nodes();
    });
}

#[test]
fn promises_hold_with_old_copies_of_data_directories() {
    check_scenario(5, |fixture| {
        let leader = fixture.find_leader();
        let nodes = [leader, (leader + 1) % 5];
        let get_backup_path = |node| fixture.workspace.get_path(format!("backup-{node}"));
        fixture.kill_nodes(&nodes);
        for node in nodes {
            disk::copy_directory(&fixture.get_data_directory(node), &get_backup_path(node));
        }
        fixture.restart_nodes();
        wait_for_progress(fixture);

        // A majority of two old disks and one node that missed the newest entries must not form.
        let lagging_node = (leader + 2) % 5;
        fixture.kill_nodes(&[lagging_node]);
        wait_for_progress(fixture);
        fixture.kill_nodes(&fixture.list_other_nodes(&[lagging_node]));
        for node in nodes {
            disk::restore_directory(&get_backup_path(node), &fixture.get_data_directory(node));
        }
        fixture.restart_nodes();
    });
}

#[test]
fn promises_hold_with_two_lost_disks_while_a_third_node_is_down() {
    check_scenario(7, |fixture| {
        let [wiped_node, old_node, down_node] = [0, 1, 2].map(|n| (get_seed() as usize + n) % 7);
        let backup_path = fixture.workspace.get_path("backup");
        fixture.kill_nodes(&[old_node]);
        disk::copy_directory(&fixture.get_data_directory(old_node), &backup_path);
        fixture.restart_nodes();
        // One in 35 has its record on exactly these nodes, and as many their bytes.
        let hashes = upload_blobs(fixture, &fixture.list_other_nodes(&[]), 300);
        wait_for_progress(fixture);

        submit_long_job(fixture);
        fixture.kill_nodes(&[wiped_node, old_node, down_node]);
        std::fs::remove_dir_all(fixture.get_data_directory(wiped_node)).unwrap();
        disk::restore_directory(&backup_path, &fixture.get_data_directory(old_node));
        [wiped_node, old_node].into_iter().for_each(|node| fixture.start_node(node, &[]));
        let live_nodes = fixture.list_other_nodes(&[down_node]);
        fixture.recorder.read_objects(&live_nodes, &hashes);
        fixture.wait_for_voters(&live_nodes);
        fixture.recorder.read_objects(&live_nodes, &hashes);
        wait_for_progress(fixture);

        fixture.start_node(down_node, &[]);
        fixture.recorder.read_objects(&live_nodes, &hashes);
        fixture.restart_nodes();
    });
}

/// Going from seven voters to five and back, jobs are accepted with packs and without.
#[test]
fn promises_hold_while_nodes_leave_join_and_restart_in_turn() {
    check_scenario(7, |fixture| {
        let leader = fixture.find_leader();
        let nodes = [leader, (leader + 3) % 7];
        for node in nodes {
            submit_long_job(fixture);
            fixture.remove_node(node);
        }
        // A removed node has handed off everything, so two more may fail.
        fixture.destroy_nodes(&nodes);
        let remaining_nodes = fixture.list_other_nodes(&nodes);
        fixture.kill_nodes(&remaining_nodes[..2]);
        wait_for_progress(fixture);
        fixture.recorder.run_audit(AuditScope::Everything, RETRY_TIMEOUT);

        submit_long_job(fixture);
        fixture.restart_nodes();
        for node in 0..7 {
            fixture.stop_nodes(&[node], Signal::SIGTERM);
            fixture.restart_nodes();
        }
    });
}

#[test]
fn accepted_jobs_finish_after_the_loss_of_three_of_seven_nodes() {
    let fixture = check_scenario(7, |fixture| {
        partition_nodes(fixture, &find_coordinator_and_leader(fixture));
        wait_for_progress(fixture);
        fixture.network.heal_links();
        fixture.restart_nodes();
    });
    fixture.recorder.run_under_load(CLIENT_COUNT, 1, || {
        wait_for_progress(&fixture);
        let workload = prepare_workload(&fixture, 2 * LONG_SPIN_COUNT);
        let holders = list_holders(&fixture, &workload.get_private_input()[..200]);
        submit_workload(&fixture, &workload, Milestone::Accepted);
        fixture.recorder.declare_fault_class(FaultClass::MinorityLoss);
        fixture.destroy_nodes(&holders[..3]);
        sleep(FAULT_DURATION);
    });
    fixture.check_promises(AuditScope::AcceptedJobs);
}

#[test]
fn finished_jobs_return_their_outputs_after_the_loss_of_three_of_seven_nodes() {
    let fixture = Fixture::create(7, get_seed());
    fixture.restart_nodes();
    let specification = GraphSpecification { extra_output_count: 300, ..Default::default() };
    let workloads: Vec<_> = (0..4).map(|_| prepare_graph(&fixture, specification)).collect();
    let mut session = fixture.recorder.open_session(0, RETRY_TIMEOUT);
    for workload in &workloads {
        let (job, _) = session.submit_job(workload, Milestone::Accepted);
        wait_until("the job to finish", || session.has_job_finished(job));
    }
    // These nodes also hold all three copies of about 35 outputs.
    let holders = list_holders(&fixture, &workloads[0].get_report_fragment());
    fixture.recorder.declare_fault_class(FaultClass::MinorityLoss);
    fixture.destroy_nodes(&holders[..3]);
    fixture.check_promises(AuditScope::AcceptedJobs);
}

#[test]
fn a_node_that_corrupts_outputs_is_detected() {
    let fixture = check_scenario(5, |fixture| {
        fixture.recorder.declare_fault_class(FaultClass::FaultyHardware);
        fixture.kill_nodes(&[1]);
        fixture.start_node(1, &[("HASHFOLD_FAULT", "corrupt-output=0.5")]);
        fixture.restart_nodes();
        (0..5).for_each(|_| wait_for_progress(fixture));
        // Faults must outlast the nodes that recorded them.
        fixture.kill_nodes(&[0, 2, 3, 4]);
        fixture.restart_nodes();
    });
    assert!(fixture.count_events("determinism_fault") > 0);
}
