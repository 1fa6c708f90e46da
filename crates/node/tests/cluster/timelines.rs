//! Every node returns a job's timeline.

use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_reduction, create_step, parse_graph};
use crate::partitioned_jobs::partition_every_job;
use hashfold_node::JobOptions;
use std::time::Duration;
use tokio::time::sleep;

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

#[tokio::test(start_paused = true)]
async fn partitioned_job_counts_each_execution_once_after_the_loss_of_its_root_or_an_owner() {
    for lost_node in 0..5 {
        let (mut cluster, engines) = start_faulty_cluster(partition_every_job).await;
        set_refusal(&engines, |request| request.application.args[0] == "increment");
        let mut lines = create_reduction(64, |index| format!("sum {index}"));
        lines.push(create_step("last", "toolbox", "increment", &["merge-84"]));
        lines.push(cluster.upload_module("toolbox").await);
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        // The timeline is copied once a second.
        sleep(Duration::from_secs(3)).await;
        let count_executions = async |cluster: &Cluster| {
            let timeline = cluster.get_gateway().jobs.get_job_timeline(TENANT, job).await.unwrap();
            timeline.nodes.iter().map(|node| node.execution_count).sum::<u64>()
        };
        let earlier_count = count_executions(&cluster).await;
        assert!(earlier_count >= 85, "earlier_count = {earlier_count}");
        let lost_count = cluster.nodes[&lost_node].worker.get_worker_load().execution_count;
        cluster.crash_node(lost_node);
        sleep(Duration::from_secs(10)).await;
        let count = count_executions(&cluster).await;
        let real_count = lost_count + cluster.sum_loads(|load| load.execution_count);
        assert!(
            (earlier_count..=real_count).contains(&count),
            "lost_node = {lost_node}: {count} is outside {earlier_count}..={real_count}"
        );
    }
}
