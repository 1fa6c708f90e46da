//! A step that reads large awaited values is replayed where they are.

use crate::harness::{Cluster, create_step, parse_graph};
use hashfold_node::JobReport;
use serde_json::{Value, json};
use std::time::Duration;

const MIB: u64 = 1 << 20;
const CLUSTER_SIZE: u32 = 12;

/// A reader that awaits a value of each of `sizes_mib`, and reads up to `read_bytes` of each. The
/// values are produced far from each other, and from node 0, which holds the reader's module.
async fn create_graph(cluster: &mut Cluster, sizes_mib: &[u64], read_bytes: u64) -> Vec<Value> {
    let mut lines =
        vec![cluster.upload_module("recursion").await, cluster.upload_module("toolbox").await];
    let mut thunks = serde_json::Map::new();
    for (index, size_mib) in (0..).zip(sizes_mib) {
        let (input, value) = (format!("input-{index}"), format!("value-{index}"));
        let bytes = vec![index as u8 + 1; (size_mib * MIB) as usize];
        lines.push(
            cluster.upload_blob(&input, bytes, (4 + 4 * index) % cluster.nodes.len() as u32).await,
        );
        lines.push(create_step(&value, "toolbox", "concatenate suffix", &[&input]));
        thunks.insert(index.to_string(), value.into());
    }
    lines.push(json!({"name": "reader", "procedure": "recursion", "thunks": thunks,
                      "args": ["await-read", read_bytes.to_string()]}));
    lines
}

/// Also returns the number of relocations.
async fn run_reader(node_count: u32, sizes_mib: &[u64], read_bytes: u64) -> (JobReport, u64) {
    let mut cluster = Cluster::start(node_count).await;
    let lines = create_graph(&mut cluster, sizes_mib, read_bytes).await;
    (cluster.run_checked(&lines).await, cluster.sum_loads(|load| load.relocation_count))
}

#[tokio::test(start_paused = true)]
async fn step_moves_to_its_value_with_the_same_result_and_price() {
    let (moved, relocation_count) = run_reader(CLUSTER_SIZE, &[16], u64::MAX).await;
    let (unmoved, _) = run_reader(1, &[16], u64::MAX).await;
    let (moved, unmoved) = (moved.status.totals, unmoved.status.totals);
    assert_eq!(relocation_count, 1);
    assert!(moved.transferred_bytes < 2 * MIB, "{moved:?}");
    assert_eq!((moved.execution_count, moved.price), (2, unmoved.price));
}

#[tokio::test(start_paused = true)]
async fn step_stays_for_a_small_value_and_for_one_that_it_does_not_read() {
    assert_eq!(run_reader(CLUSTER_SIZE, &[0], u64::MAX).await.1, 0);
    let (report, relocation_count) = run_reader(CLUSTER_SIZE, &[16], 0).await;
    assert_eq!(relocation_count, 0);
    assert!(report.status.totals.transferred_bytes < 2 * MIB);
}

#[tokio::test(start_paused = true)]
async fn step_moves_again_only_for_much_more_data() {
    assert_eq!(run_reader(CLUSTER_SIZE, &[8, 8], u64::MAX).await.1, 1);
    let (report, relocation_count) = run_reader(CLUSTER_SIZE, &[4, 24], u64::MAX).await;
    assert_eq!(relocation_count, 2);
    assert!(report.status.totals.transferred_bytes < 6 * MIB, "{:?}", report.status.totals);
}

#[tokio::test(start_paused = true)]
async fn step_finishes_after_the_loss_of_its_destination() {
    let expected_price = run_reader(1, &[16], u64::MAX).await.0.status.totals.price;
    let mut cluster = Cluster::start(CLUSTER_SIZE).await;
    let lines = create_graph(&mut cluster, &[16], u64::MAX).await;
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    let start_time = tokio::time::Instant::now();
    while cluster.sum_loads(|load| load.relocation_count) == 0 {
        assert!(start_time.elapsed() < Duration::from_secs(10), "the step did not move");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let is_producer = |index: &u32| {
        let load = cluster.nodes[index].worker.get_worker_load();
        load.execution_count > 0 && load.relocation_count == 0
    };
    cluster.crash_node((0..CLUSTER_SIZE).find(is_producer).unwrap());
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    assert!(report.status.totals.price <= expected_price);
}
