//! Deletions and releases that race with uploads, and with the failure of their node.

use crate::fixture::Fixture;
use crate::scenario::*;
use rand::RngExt;
use std::thread::sleep;
use std::time::Duration;

/// Enough that a deletion takes longer than a signal.
const FILE_COUNT: usize = 300;

#[test]
fn promises_hold_while_deletions_race_with_small_caches() {
    let mut fixture = Fixture::create(5, get_seed());
    fixture.memory_cache = "1MiB";
    run_scenario(fixture, |fixture| {
        (0..20).for_each(|_| fixture.recorder.race_upload_with_deletion(30));
        let node = get_seed() as usize % 5;
        let stop_node = || fixture.kill_nodes(&[node]);
        fixture
            .recorder
            .upload_after_missed_deletion(node, 100, stop_node, || fixture.start_node(node, &[]));
    });
}

#[test]
fn promises_hold_when_the_node_of_a_deletion_is_killed() {
    check_scenario(5, |fixture| {
        let mut random = create_random();
        for exponent in 1..7 {
            let node = random.random_range(0..5);
            fixture.recorder.interrupt_deletion(node, FILE_COUNT, || {
                // The kills fall into different phases of the deletion, on a machine of any speed.
                sleep(Duration::from_millis(random.random_range(1 << exponent..2 << exponent)));
                fixture.kill_nodes(&[node]);
            });
            fixture.restart_nodes();
        }
    });
}
