//! Shares while a minority of the nodes is down.

use super::{upload_inputs, wait_until, wait_until_ok_to_stop};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::restoration::count_readable_objects;
use hashfold_control::{MAX_INLINE_BYTES, Share};
use hashfold_model::{Coverage, Hash, JobId, Object, TenantId};
use hashfold_node::{JobOptions, JobReport, ObjectStatus};
use std::time::Duration;
use tokio::time::sleep;

fn list_results(report: &JobReport) -> Vec<Hash> {
    report.outputs.iter().map(|answer| answer.get_result().unwrap().hash).collect()
}

async fn share_job(cluster: &Cluster, owner: TenantId, job: JobId, recipient: TenantId) {
    let share = Share { owner, job, recipient, expires_at_ms: None };
    cluster.get_gateway().retention.share_job(share, None).await.unwrap();
}

/// Crashes the holders of the record of `hash`, and empties the other nodes' caches by a restart.
async fn crash_holders(cluster: &mut Cluster, hash: Hash) {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    view.select_holders(hash.get_prefix()).into_iter().for_each(|node| cluster.crash_node(node));
    cluster.nodes.values().for_each(|node| {
        if !node.store().is_durable(&hash) {
            node.store().remove_objects(&[hash]).unwrap()
        }
    });
    sleep(Duration::from_secs(10)).await;
}

#[tokio::test(start_paused = true)]
async fn an_unreachable_shared_job_does_not_block_the_recovery_of_an_accepted_job() {
    let mut cluster = Cluster::start(7).await;
    wait_until_ok_to_stop(&cluster, None).await;
    let (module, stranger) =
        (cluster.upload_module("toolbox").await, cluster.create_tenant("stranger").await);
    cluster.grant_objects(stranger).await;
    let command = format!("echo {}", "a".repeat(2 * MAX_INLINE_BYTES));
    let graph = parse_graph(&[module.clone(), create_step("a", "toolbox", &command, &[])]);
    let (description, shared_job) = (Object::from_blob(graph.encode()), JobId([200; 16]));
    let (jobs, options) = (cluster.get_gateway().jobs.clone(), JobOptions::default());
    jobs.submit_job(stranger, shared_job, description.bytes().clone(), options).await.unwrap();
    jobs.wait_for_report(stranger, shared_job).await.unwrap();
    drop(jobs);

    let mut lines = vec![module];
    for index in 0..100 {
        let command = format!("spin 20000000 generate 5000 {index}");
        lines.push(create_step(&index.to_string(), "toolbox", &command, &[]));
    }
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let results = list_results(&cluster.wait_for_report(job).await);
    let coverage = cluster.get_gateway().control().get_job(job).unwrap().unwrap().coverage;
    assert!(matches!(coverage, Some(Coverage::Packs { .. })), "{coverage:?}");
    share_job(&cluster, stranger, shared_job, TENANT).await;
    crash_holders(&mut cluster, description.handle().hash).await;
    assert!(count_readable_objects(&cluster, &results).await < results.len(), "no result is lost");

    let jobs = &cluster.get_gateway().jobs;
    wait_until("the recovery", async || jobs.wait_for_report(TENANT, job).await.is_ok()).await;
    assert_eq!(count_readable_objects(&cluster, &results).await, results.len());
    let report = cluster.wait_for_report(job).await;
    let scope = jobs.select_step_scope(TENANT, report.outputs[0].computation).await.unwrap();
    assert_eq!(scope.tenant, TENANT);
    assert!(jobs.lookup_readable_results(TENANT, &[Hash::default()]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_recipient_reads_the_packed_results_of_a_job_whose_inputs_are_unreachable() {
    let mut cluster = Cluster::start(7).await;
    wait_until_ok_to_stop(&cluster, None).await;
    let (mut lines, inputs) =
        (vec![cluster.upload_module("toolbox").await], upload_inputs(&mut cluster, 100).await);
    for (index, (line, _)) in inputs.iter().enumerate() {
        let input = line["name"].as_str().unwrap();
        lines.extend([line.clone(), create_step(&index.to_string(), "toolbox", "sum", &[input])]);
    }
    let report = cluster.run_lines(&lines).await;
    let (job, results) = (report.status.job, list_results(&report));
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    let recipient = cluster.create_tenant("recipient").await;
    share_job(&cluster, TENANT, job, recipient).await;
    crash_holders(&mut cluster, results[0]).await;

    let retention = &cluster.get_gateway().retention;
    for hash in results {
        let status = retention.locate_readable_objects(recipient, &[hash]).await.remove(0);
        assert!(matches!(status, ObjectStatus::Readable(_)), "{hash}: {status:?}");
    }
    let statuses = retention.locate_readable_objects(recipient, &[Hash::default()]).await;
    assert_eq!(statuses, [ObjectStatus::Unreachable], "an unreachable input may be a tree");
}
