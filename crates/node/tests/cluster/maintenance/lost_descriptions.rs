//! A job that loses its description before its acceptance.

use super::{replace_disks, wait_until_ok_to_stop};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{EndState, MAX_INLINE_BYTES};
use hashfold_model::{JobId, Object};
use hashfold_node::{JobError, JobOptions};

#[tokio::test(start_paused = true)]
async fn a_job_whose_description_is_lost_fails_and_names_the_loss() {
    let mut cluster = Cluster::start(7).await;
    wait_until_ok_to_stop(&cluster, None).await;
    let command = format!("spin 200000000 echo {}", "a".repeat(2 * MAX_INLINE_BYTES));
    let lines =
        [cluster.upload_module("toolbox").await, create_step("a", "toolbox", &command, &[])];
    let (description, job) = (Object::from_blob(parse_graph(&lines).encode()), JobId([1; 16]));
    let hash = description.handle().hash;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let holders = view.select_holders(hash.get_prefix());
    let jobs = &cluster.nodes[&holders[0]].jobs;
    jobs.submit_job(TENANT, job, description.bytes().clone(), JobOptions::default()).await.unwrap();
    replace_disks(&mut cluster, &holders).await;
    cluster.wait_until_ready().await;

    let node = cluster.get_gateway();
    let result = node.jobs.wait_for_report(TENANT, job).await.map(|report| report.status);
    assert!(matches!(result, Err(JobError::Lost(_))), "{result:?}");
    let end = node.control().get_job(job).unwrap().unwrap().end.unwrap();
    assert_eq!(end.state, EndState::Failed);
    let result = node.jobs.wait_until_accepted(TENANT, job).await;
    assert!(matches!(result, Err(JobError::Lost(_))), "{result:?}");
    node.retention.release_job(TENANT, job).await.ok();
    assert!(node.control().is_job_released(TENANT, job).unwrap());
}
