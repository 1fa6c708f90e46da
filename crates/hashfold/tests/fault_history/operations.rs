//! An operator who follows the runbook, and seeds that lose their disks.

use crate::common::wait_until;
use crate::fixture::Fixture;
use crate::scenario::*;
use std::thread::sleep;

#[test]
fn promises_hold_while_every_disk_is_replaced_by_the_runbook() {
    check_scenario(7, |fixture| {
        let nodes = shuffle_nodes(fixture, &mut create_random(), &[]);
        fixture.recorder.upload_large_blobs(&nodes, 100);
        for (index, node) in nodes.iter().enumerate() {
            // The operator knows one endpoint, and asks nothing else.
            let endpoint = [nodes[(index + 3) % nodes.len()]];
            wait_until("the permission to stop a node", || {
                let arguments = ["cluster", "ok-to-stop", &node.to_string()];
                let output = fixture.run_operator_command(&endpoint, &arguments);
                if output.status != Some(0) {
                    let reasons = String::from_utf8_lossy(&output.stdout) + &*output.stderr;
                    fixture.log_action(&format!("ok-to-stop {node}: {}", reasons.trim()));
                }
                output.status == Some(0)
            });
            fixture.destroy_nodes(&[*node]);
            fixture.start_node(*node, &[]);
        }
    });
}

#[test]
fn promises_hold_when_all_seeds_restart_with_empty_disks() {
    let mut fixture = Fixture::create(5, get_seed());
    fixture.seed_count = 2;
    run_scenario(fixture, |fixture| {
        let seeds = [0, 1];
        fixture.destroy_nodes(&seeds);
        partition_nodes(fixture, &seeds);
        seeds.into_iter().for_each(|node| fixture.start_node(node, &[]));
        // Clients still reach the seeds, which must not answer for a cluster of their own.
        sleep(FAULT_DURATION);
        wait_for_progress(fixture);
        fixture.network.heal_links();
        fixture.restart_nodes();
    });
}
