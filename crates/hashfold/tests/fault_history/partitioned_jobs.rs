//! A scenario in which the load's small jobs have a root and several owners.

use crate::common::wait_until;
use crate::fixture::Fixture;
use crate::scenario::*;
use nix::sys::signal::Signal;

#[test]
fn promises_hold_while_roots_and_owners_are_killed_and_paused() {
    let mut fixture = Fixture::create(6, get_seed());
    fixture.min_partitioned_steps = Some("2".into());
    run_scenario(fixture, |fixture| {
        let mut random = create_random();
        let nodes = shuffle_nodes(fixture, &mut random, &[submit_long_job(fixture)]);
        fixture.signal_nodes(&nodes[..2], Signal::SIGSTOP);
        wait_for_progress(fixture);
        fixture.signal_nodes(&nodes[..2], Signal::SIGCONT);

        // Owners are chosen at random, so a round may kill none.
        wait_until("the replacement of an owner", || {
            fixture.restart_nodes();
            let nodes = shuffle_nodes(fixture, &mut random, &[submit_long_job(fixture)]);
            fixture.kill_nodes(&nodes[..2]);
            wait_for_progress(fixture);
            nodes.iter().any(|node| fixture.read_log(*node).contains("replacing an owner"))
        });
    });
}
