//! The network hops that a small job takes in sequence, and the condition that replaces a barrier.

use crate::deletion::{delete_object, put_objects, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_model::{JobId, NodeIndex, Object};
use hashfold_node::{DeletionStatus, JobOptions};
use hashfold_transport::simulated::Conditions;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Disks take no time in the simulation, and a short step less than a hop.
const HOP_DELAY: Duration = Duration::from_millis(3);
const REPORT_STEPS: u16 = 402;
const PERSIST: u16 = 404;

/// From the submission of a one-step job until its report, without the client's two hops.
async fn count_hops(cluster: &Cluster, node: NodeIndex, [module, input]: [&Value; 2]) -> u128 {
    let lines =
        [module.clone(), input.clone(), create_step("step", "toolbox", "checksum", &["in"])];
    let graph = parse_graph(&lines);
    let job = JobId(u128::from(graph.compute_hashes()[0].get_prefix()).to_le_bytes());
    let (jobs, start_time) = (&cluster.nodes[&node].jobs, Instant::now());
    jobs.submit_job(TENANT, job, graph.encode().into(), JobOptions::default()).await.unwrap();
    let report = jobs.wait_for_submitted_job(TENANT, job).await.unwrap();
    let hop_count = start_time.elapsed().as_millis() / HOP_DELAY.as_millis();
    cluster.assert_answers(&lines, &report);
    hop_count
}

#[tokio::test(start_paused = true)]
async fn one_step_job_takes_few_serial_hops_on_81_nodes() {
    let mut cluster = Cluster::start_with_options(81, |options| options.check_rate = 0.0).await;
    let module = cluster.upload_module("toolbox").await;
    let (min_delay, max_delay) = (HOP_DELAY, HOP_DELAY);
    cluster.network.set_conditions(Conditions { min_delay, max_delay, ..Conditions::default() });
    sleep(Duration::from_secs(3)).await;
    for node in [23, 40, 67] {
        for (index, max_hop_count) in [26, 20, 20, 20].into_iter().enumerate() {
            // The first job of a node also locates and fetches the module.
            let literal = json!({"name": "in", "text": format!("{node} {index}")});
            let hop_count = count_hops(&cluster, node, [&module, &literal]).await;
            assert!(hop_count <= max_hop_count, "node {node}, job {index}: {hop_count} hops");
        }
        let upload = cluster.upload_scattered_blob("in", vec![node as u8; 1000]).await;
        let hop_count = count_hops(&cluster, node, [&module, &upload]).await;
        assert!(hop_count <= 32, "node {node}, with a new upload: {hop_count} hops");
    }
}

fn count_requests(cluster: &Cluster, method: u16) -> u64 {
    let counts = cluster.nodes.values().flat_map(|node| node.transport().list_method_counts());
    counts.filter(|counts| counts.method == method).map(|counts| counts.request_count).sum()
}

/// Runs `interfere` between the write of a job's first output and its `Finish`. Returns whether the
/// coordinator has had an output persisted again.
async fn is_persisted_again(interfere: impl AsyncFnOnce(&mut Cluster)) -> bool {
    // Only requests to other nodes are counted, so the coordinator executes nothing.
    let mut cluster = Cluster::start_with_options(5, |options| {
        options.check_rate = 0.0;
        options.slot_count = 2 * u32::from(options.control.descriptor.address != "node-0:1");
        options.control.descriptor.slot_count = options.slot_count;
    })
    .await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("short", "toolbox", "sum 1", &[]),
        create_step("long", "toolbox", "spin 100000000 sum 2", &[]),
    ];
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    wait_until("the short step is reported", || count_requests(&cluster, REPORT_STEPS) > 0).await;
    interfere(&mut cluster).await;
    assert!(cluster.get_gateway().control().get_job(job).unwrap().unwrap().end.is_none());
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    count_requests(&cluster, PERSIST) > 0
}

#[tokio::test(start_paused = true)]
async fn output_is_persisted_once_while_its_write_condition_holds() {
    assert!(!is_persisted_again(async |_| {}).await);
}

#[tokio::test(start_paused = true)]
async fn output_is_persisted_again_after_a_node_has_joined() {
    assert!(is_persisted_again(async |cluster| cluster.add_node().await).await);
}

#[tokio::test(start_paused = true)]
async fn output_is_persisted_again_after_a_removal() {
    let remove_object = async |cluster: &mut Cluster| {
        let hash = put_objects(cluster.get_gateway(), &[Object::from_blob("unrelated")]).await;
        assert_eq!(delete_object(cluster.get_gateway(), hash).await, DeletionStatus::Deleted);
    };
    assert!(is_persisted_again(remove_object).await);
}
