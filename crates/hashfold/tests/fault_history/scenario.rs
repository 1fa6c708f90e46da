//! The steps that scenarios share.

use crate::common::{disk, wait_until};
use crate::fixture::{Fixture, RETRY_TIMEOUT};
use hashfold_history::{AuditScope, GraphSpecification, JobState, Milestone, Workload};
use hashfold_model::Hash;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

pub const CLIENT_COUNT: u64 = 6;
/// Besides the first and the one with a monthly limit.
pub const TENANT_COUNT: usize = 2;
/// Longer than an election and than a lease.
pub const FAULT_DURATION: Duration = Duration::from_secs(6);
/// About a second, so that the job is unfinished when its nodes fail.
pub const LONG_SPIN_COUNT: u64 = 2_000_000_000;

pub fn get_seed() -> u64 {
    std::env::var("HASHFOLD_HISTORY_SEED").map_or(1, |seed| seed.parse().expect("an integer"))
}

pub fn create_random() -> SmallRng {
    SmallRng::seed_from_u64(get_seed())
}

/// `first_nodes`, and then all other nodes in a random order.
pub fn shuffle_nodes(
    fixture: &Fixture,
    random: &mut SmallRng,
    first_nodes: &[usize],
) -> Vec<usize> {
    let mut other_nodes = fixture.list_other_nodes(first_nodes);
    other_nodes.shuffle(random);
    [first_nodes, &other_nodes].concat()
}

/// Uploads new blobs through `nodes` until at least `count` are acknowledged.
pub fn upload_blobs(fixture: &Fixture, nodes: &[usize], count: usize) -> Vec<Hash> {
    let mut hashes = Vec::new();
    wait_until("uploads", || {
        hashes.extend(fixture.recorder.upload_new_blobs(nodes, 100));
        hashes.len() >= count
    });
    hashes
}

/// Waits until the load has finished more jobs, so that every fault has new work to hit.
pub fn wait_for_progress(fixture: &Fixture) {
    let initial_count = fixture.count_events("run");
    wait_until("jobs to finish", || {
        sleep(Duration::from_millis(100));
        fixture.count_events("run") >= initial_count + 20
    });
}

/// Uploads the inputs of a graph that the load does not use.
pub fn prepare_workload(fixture: &Fixture, spin_count: u64) -> Workload {
    prepare_graph(fixture, GraphSpecification { spin_count, ..GraphSpecification::default() })
}

/// As [`prepare_workload`]. It replaces the key of `specification`.
pub fn prepare_graph(fixture: &Fixture, specification: GraphSpecification) -> Workload {
    static NEXT_KEY: AtomicU64 = AtomicU64::new(1 << 40);
    let key = NEXT_KEY.fetch_add(1, Ordering::Relaxed);
    let workload = fixture.recorder.create_workload(GraphSpecification { key, ..specification });
    assert!(fixture.recorder.open_session(key, RETRY_TIMEOUT).upload_inputs(&workload));
    workload
}

/// Returns the coordinator once the job has reached `milestone`.
pub fn submit_workload(fixture: &Fixture, workload: &Workload, milestone: Milestone) -> usize {
    let mut session = fixture.recorder.open_session(fixture.recorder.get_time_us(), RETRY_TIMEOUT);
    let summary = session.submit_job(workload, milestone).1.expect("the job starts");
    assert!(summary.state != JobState::Pending, "{summary:?}");
    assert!(summary.state.is_finished() || milestone == Milestone::Accepted, "{summary:?}");
    summary.coordinator
}

/// Returns the coordinator.
pub fn submit_long_job(fixture: &Fixture) -> usize {
    submit_workload(fixture, &prepare_workload(fixture, LONG_SPIN_COUNT), Milestone::Accepted)
}

/// Submits a long job, and returns its coordinator and, unless they are equal, the leader.
pub fn find_coordinator_and_leader(fixture: &Fixture) -> Vec<usize> {
    let mut nodes = vec![submit_long_job(fixture), fixture.find_leader()];
    nodes.dedup();
    nodes
}

pub fn list_holders(fixture: &Fixture, bytes: &[u8]) -> Vec<usize> {
    let has_copy =
        |node: &usize| !disk::find_copies(&fixture.get_data_directory(*node), bytes).is_empty();
    let holders: Vec<_> = (0..fixture.node_count).filter(has_copy).collect();
    assert!(holders.len() >= 3, "an acknowledged object is only on nodes {holders:?}");
    holders
}

pub fn partition_nodes(fixture: &Fixture, nodes: &[usize]) {
    fixture.log_action(&format!("cutting off {nodes:?}"));
    let other_nodes = fixture.list_other_nodes(nodes);
    if nodes.len() >= 3 {
        fixture.recorder.declare_outage();
    }
    fixture.network.cut_links(nodes, &other_nodes);
    fixture.network.cut_links(&other_nodes, nodes);
}

/// Runs `inject_faults` under load on a new cluster, then checks everything.
pub fn check_scenario(node_count: usize, inject_faults: impl FnOnce(&Fixture)) -> Fixture {
    run_scenario(Fixture::create(node_count, get_seed()), inject_faults)
}

/// As [`check_scenario`], with a `fixture` whose nodes have not started.
pub fn run_scenario(fixture: Fixture, inject_faults: impl FnOnce(&Fixture)) -> Fixture {
    fixture.restart_nodes();
    fixture.recorder.create_tenants(TENANT_COUNT).unwrap();
    fixture.recorder.run_under_load(CLIENT_COUNT, 0, || {
        wait_for_progress(&fixture);
        inject_faults(&fixture);
        wait_for_progress(&fixture);
    });
    fixture.check_promises(AuditScope::Everything);
    fixture
}
