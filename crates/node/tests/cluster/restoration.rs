//! The cost of restoring an accepted job's inputs after the loss of a minority.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_node::JobOptions;

const CLUSTER_SIZE: u32 = 9;
const INPUT_COUNT: u32 = 1800;
const INPUT_BYTES: usize = 8 << 10;
const FIND_OBJECTS: u16 = 222;
const RESTORE_OBJECTS: u16 = 320;

fn sum_method_bytes(cluster: &Cluster, method: u16) -> u64 {
    let counts = cluster.nodes.values().flat_map(|node| node.transport().list_method_counts());
    counts.filter(|counts| counts.method == method).map(|counts| counts.bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn lost_inputs_are_restored_once_and_before_workers_search_for_them() {
    for crashed_nodes in [[0, 2, 4, 6], [1, 2, 4, 6]] {
        let mut cluster = Cluster::start(CLUSTER_SIZE).await;
        let mut lines = vec![cluster.upload_module("toolbox").await];
        for index in 0..INPUT_COUNT {
            let (input, bytes) = (format!("input-{index}"), format!("{index:0INPUT_BYTES$}"));
            lines.push(cluster.upload_scattered_blob(&input, bytes.into()).await);
            let command = "spin 500000 sum";
            lines.push(create_step(&format!("output-{index}"), "toolbox", command, &[&input]));
        }
        let graph = parse_graph(&lines);
        let job = cluster.submit_graph(&graph, JobOptions::default()).await;
        cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
        crashed_nodes.iter().for_each(|node| cluster.crash_node(*node));
        let is_stored = |hash| cluster.nodes.values().any(|node| node.store().is_durable(hash));
        let lost_count = graph.objects().iter().filter(|hash| !is_stored(hash)).count() as u64;

        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
        // Both ends count a hash of 32 bytes, in the request and in the reply.
        let restored_count = sum_method_bytes(&cluster, RESTORE_OBJECTS) / (4 * 32);
        assert!(
            (lost_count / 2..lost_count * 3 / 2).contains(&restored_count),
            "{restored_count} objects were restored, and {lost_count} lost"
        );
        let searched_count = sum_method_bytes(&cluster, FIND_OBJECTS) / (2 * 32 * 4);
        assert!(searched_count < lost_count / 2, "{searched_count} of {lost_count} were searched");
    }
}
