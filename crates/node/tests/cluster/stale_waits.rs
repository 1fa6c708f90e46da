//! A `wait` that starts after a job's end returns only readable results, whichever node serves it.

use crate::deletion::{count_copies, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_node::{JobError, JobOptions};

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_applied_the_end_of_a_job_recomputes_its_lost_result() {
    let mut cluster = Cluster::start(5).await;
    let step = create_step("output", "toolbox", "spin 200000000 sum 1", &[]);
    let graph = parse_graph(&[cluster.upload_module("toolbox").await, step]);
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    let follower =
        if cluster.get_gateway().control().get_status().leader == Some(4) { 3 } else { 4 };
    let node = &cluster.nodes[&follower];
    node.control().wait_for_read_barrier().await.unwrap();
    cluster.network.isolate_node(follower);
    let hash = cluster.wait_for_report(job).await.outputs[0].get_result().unwrap().hash;
    assert!(node.control().get_job(job).unwrap().unwrap().end.is_none());
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());

    cluster.network.reconnect_node(follower);
    node.jobs.wait_for_report(TENANT, job).await.unwrap();
    assert!(count_copies(&cluster, &hash) > 0, "the result was not computed again");
}

#[tokio::test(start_paused = true)]
async fn an_isolated_node_does_not_report_a_result_that_only_it_has() {
    let mut cluster = Cluster::start(5).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("output", "toolbox", "sum 1", &[])];
    let report = cluster.run_lines(&lines).await;
    let (job, hash) = (report.status.job, report.outputs[0].get_result().unwrap().hash);
    let (holder, node) = cluster.nodes.iter().find(|(_, n)| n.store().is_durable(&hash)).unwrap();
    let has_ended = || node.control().get_job(job).unwrap().is_some_and(|e| e.end.is_some());
    wait_until("the holder applies the job's end", has_ended).await;
    cluster.network.isolate_node(*holder);
    let others = cluster.nodes.iter().filter(|(index, _)| *index != holder);
    others.for_each(|(_, node)| node.store().remove_objects(&[hash]).unwrap());

    let result = node.jobs.wait_for_report(TENANT, job).await.map(|report| report.outputs);
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn an_isolated_node_gives_no_status_of_a_finished_job() {
    let mut cluster = Cluster::start(5).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("output", "toolbox", "sum 1", &[])];
    let job = cluster.run_lines(&lines).await.status.job;
    let follower =
        if cluster.get_gateway().control().get_status().leader == Some(4) { 3 } else { 4 };
    let node = &cluster.nodes[&follower];
    node.control().wait_for_read_barrier().await.unwrap();
    cluster.network.isolate_node(follower);
    cluster.get_gateway().retention.release_job(TENANT, job).await.ok();
    assert_eq!(cluster.get_gateway().control().is_job_released(TENANT, job), Ok(true));

    let result = node.jobs.get_job_status(TENANT, job).await;
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");
}
