//! Every node returns a job's timeline.

use crate::harness::{Cluster, TENANT, create_step};

#[tokio::test(start_paused = true)]
async fn a_node_that_lags_returns_the_timeline_of_a_finished_job() {
    let mut cluster = Cluster::start(5).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("step", "toolbox", "echo 1", &[])];
    // The gateway applies the job's end before the other nodes do.
    let job = cluster.run_lines(&lines).await.status.job;
    let requests = cluster.nodes.values().map(|node| node.jobs.get_job_timeline(TENANT, job));
    let timelines = futures::future::try_join_all(requests).await.unwrap();
    assert!(timelines.iter().all(|timeline| !timeline.samples.is_empty()), "{timelines:?}");
}
