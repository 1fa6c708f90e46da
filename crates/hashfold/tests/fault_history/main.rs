//! Injects faults into real node processes under load, and checks the clients' history against each
//! promise. `HASHFOLD_HISTORY_SEED` selects other data and damage. See `docs/testing.md`.

// The proxies identify a connection's process through /proc.
#![cfg(all(feature = "fault-injection", target_os = "linux"))]

#[path = "../common/mod.rs"]
mod common;
mod fixture;
mod network;

use common::{disk, wait_until};
use fixture::{Fixture, RETRY_TIMEOUT};
use hashfold_history::{AuditScope, FaultClass, GraphSpecification, JobState, Milestone, Workload};
use nix::sys::signal::Signal;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

const CLIENT_COUNT: u64 = 6;
/// Longer than an election and than a lease.
const FAULT_DURATION: Duration = Duration::from_secs(6);
/// About a second, so that the job is unfinished when its nodes fail.
const LONG_SPIN_COUNT: u64 = 2_000_000_000;

fn get_seed() -> u64 {
    std::env::var("HASHFOLD_HISTORY_SEED").map_or(1, |seed| seed.parse().expect("an integer"))
}

/// Waits until the load has finished more jobs, so that every fault has new work to hit.
fn wait_for_progress(fixture: &Fixture) {
    let initial_count = fixture.count_events("run");
    wait_until("jobs to finish", || {
        sleep(Duration::from_millis(100));
        fixture.count_events("run") >= initial_count + 20
    });
}

/// Uploads the inputs of a graph that the load does not use.
fn prepare_workload(fixture: &Fixture, spin_count: u64) -> Workload {
    static NEXT_KEY: AtomicU64 = AtomicU64::new(1 << 40);
    let key = NEXT_KEY.fetch_add(1, Ordering::Relaxed);
    let specification = GraphSpecification { key, spin_count, execute_twice: false };
    let workload = fixture.recorder.create_workload(specification);
    assert!(fixture.recorder.open_session(key, RETRY_TIMEOUT).upload_inputs(&workload));
    workload
}

/// Returns the coordinator once the job has reached `milestone`.
fn submit_workload(fixture: &Fixture, workload: &Workload, milestone: Milestone) -> usize {
    let mut session = fixture.recorder.open_session(fixture.recorder.get_time_us(), RETRY_TIMEOUT);
    let summary = session.submit_job(workload, milestone).1.expect("the job starts");
    assert!(summary.state != JobState::Pending, "{summary:?}");
    assert!(summary.state.is_finished() || milestone == Milestone::Accepted, "{summary:?}");
    summary.coordinator
}

/// Submits a long job, and returns its coordinator and, unless they are equal, the leader.
fn find_coordinator_and_leader(fixture: &Fixture) -> Vec<usize> {
    let workload = prepare_workload(fixture, LONG_SPIN_COUNT);
    let mut nodes =
        vec![submit_workload(fixture, &workload, Milestone::Accepted), fixture.find_leader()];
    nodes.dedup();
    nodes
}

fn list_holders(fixture: &Fixture, bytes: &[u8]) -> Vec<usize> {
    let has_copy =
        |node: &usize| !disk::find_copies(&fixture.get_data_directory(*node), bytes).is_empty();
    let holders: Vec<_> = (0..fixture.node_count).filter(has_copy).collect();
    assert!(holders.len() >= 3, "an acknowledged object is only on nodes {holders:?}");
    holders
}

fn partition_nodes(fixture: &Fixture, nodes: &[usize]) {
    fixture.log_action(&format!("cutting off {nodes:?}"));
    let other_nodes = fixture.list_other_nodes(nodes);
    fixture.network.cut_links(nodes, &other_nodes);
    fixture.network.cut_links(&other_nodes, nodes);
}

/// Runs `inject_faults` under load on a new cluster, then checks everything.
fn check_scenario(node_count: usize, inject_faults: impl FnOnce(&Fixture)) -> Fixture {
    let fixture = Fixture::start(node_count, get_seed());
    fixture.recorder.run_under_load(CLIENT_COUNT, 0, || {
        wait_for_progress(&fixture);
        inject_faults(&fixture);
        wait_for_progress(&fixture);
    });
    fixture.check_promises(AuditScope::Everything);
    fixture
}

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
