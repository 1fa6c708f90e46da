//! Scenarios in which accepted jobs can finish only by restoring their inputs from packs.
//!
//! The nodes start without slots, so that the jobs are certain to be unfinished at the loss.

use crate::fixture::{Fixture, RETRY_TIMEOUT};
use crate::scenario::*;
use hashfold_history::{AuditScope, FaultClass, GraphSpecification, Milestone};
use nix::sys::signal::Signal;
use rand::RngExt;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

fn start_without_slots(node_count: usize) -> Fixture {
    let fixture = Fixture::create(node_count, get_seed());
    fixture.slot_count.store(0, Ordering::Relaxed);
    fixture.restart_nodes();
    fixture
}

fn submit_jobs(fixture: &Fixture) {
    for index in 0..12 {
        let specification = GraphSpecification {
            execute_twice: index % 3 == 0,
            extra_output_count: 30 * (index % 2),
            has_dynamic_steps: true,
            ..Default::default()
        };
        submit_workload(fixture, &prepare_graph(fixture, specification), Milestone::Accepted);
    }
}

/// The loss of a minority takes all three replicas of about a tenth of them.
fn protect_blobs(fixture: &Fixture) {
    let mut session = fixture.recorder.open_session(0, RETRY_TIMEOUT);
    assert!(!fixture.recorder.protect_new_blobs(&mut session, 100).is_empty());
}

fn restart_with_slots(fixture: &Fixture, nodes: &[usize]) {
    fixture.slot_count.store(2, Ordering::Relaxed);
    fixture.kill_nodes(nodes);
    nodes.iter().for_each(|node| fixture.start_node(*node, &[]));
}

/// Pauses the leader and the rest of a largest minority of `voters` permanently, which unlike SIGKILL
/// resets no connection. Survivors restart while they restore the inputs.
fn check_silent_loss(fixture: &Fixture, voters: &[usize]) {
    let mut random = create_random();
    let mut nodes = shuffle_nodes(fixture, &mut random, &[fixture.find_leader()]);
    nodes.retain(|node| voters.contains(node));
    let (minority, majority) = nodes.split_at((voters.len() - 1) / 2);
    fixture.recorder.declare_fault_class(FaultClass::MinorityLoss);
    fixture.signal_nodes(minority, Signal::SIGSTOP);
    fixture.wait_for_voters(&Vec::from_iter(
        voters.iter().copied().filter(|node| majority.contains(node)),
    ));
    fixture.recorder.run_under_load(CLIENT_COUNT, 0, || {
        for nodes in majority.chunks(2).take(3) {
            restart_with_slots(fixture, nodes);
            sleep(Duration::from_millis(random.random_range(0..3000)));
        }
        wait_for_progress(fixture);
    });
    // Each attempt at a paused node would use up 15 s of the audit's timeout.
    fixture.kill_nodes(minority);
    fixture.check_promises(AuditScope::AcceptedJobs);
}

fn check_loss_in_large_cluster(node_count: usize) {
    let fixture = start_without_slots(node_count);
    submit_jobs(&fixture);
    protect_blobs(&fixture);
    check_silent_loss(&fixture, &fixture.list_other_nodes(&[]));
}

/// Above 24 nodes, the control log uses relays and hubs.
#[test]
fn accepted_jobs_finish_after_the_silent_loss_of_12_of_25_nodes() {
    check_loss_in_large_cluster(25);
}

/// Above 64 nodes, small messages and fragments travel over the grid.
#[test]
#[ignore = "needs memory for 67 node processes"]
fn accepted_jobs_finish_after_the_silent_loss_of_33_of_67_nodes() {
    check_loss_in_large_cluster(67);
}

/// Five voters accept jobs without packs, so the promotions must wait for them.
#[test]
fn accepted_jobs_survive_a_minority_of_a_cluster_that_has_grown() {
    let fixture = start_without_slots(9);
    let nodes = shuffle_nodes(&fixture, &mut create_random(), &[]);
    nodes[5..].iter().for_each(|node| fixture.remove_node(*node));
    fixture.destroy_nodes(&nodes[5..]);
    submit_jobs(&fixture);
    fixture.restart_nodes();
    check_silent_loss(&fixture, &fixture.list_other_nodes(&[]));
}

/// Unless the jobs are packed again, too few of their nine fragments remain.
#[test]
fn accepted_jobs_survive_a_minority_after_removals_and_replaced_disks() {
    let fixture = start_without_slots(9);
    submit_jobs(&fixture);
    let nodes = shuffle_nodes(&fixture, &mut create_random(), &[]);
    fixture.destroy_nodes(&nodes[5..7]);
    fixture.restart_nodes();
    nodes[7..].iter().for_each(|node| fixture.remove_node(*node));
    fixture.destroy_nodes(&nodes[7..]);
    check_silent_loss(&fixture, &fixture.list_other_nodes(&nodes[7..]));
}
