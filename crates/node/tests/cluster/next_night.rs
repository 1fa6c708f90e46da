//! A job that starts from its difference to an earlier one gives the same answers and the same bill.

use crate::deletion::delete_object;
use crate::faulty_engine::{set_corruption, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{GraphDelta, Hash, JobId, Object, TenantId};
use hashfold_node::{
    AnswerStatus, DeletionStatus, GraphChanges, JobError, JobOptions, JobReport, NodeOptions,
};
use serde_json::{Value, json};
use std::time::Duration;

const NEXT_JOB: JobId = JobId([7; 16]);

pub fn keep_every_base(options: &mut NodeOptions) {
    (options.min_base_step_count, options.check_rate) = (0, 0.0);
}

/// Each of `count` inputs is incremented. Groups of ten are summed and returned, and so is their total.
async fn create_night(cluster: &mut Cluster, count: usize) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..count {
        let (input, leaf) = (format!("input-{index}"), format!("leaf-{index}"));
        lines.push(cluster.upload_scattered_blob(&input, (1000 + index).to_string().into()).await);
        lines.push(create_step(&leaf, "toolbox", "increment", &[&input]));
    }
    let mut add_sum = |name: String, inputs: Vec<String>| {
        let inputs: Vec<&str> = inputs.iter().map(String::as_str).collect();
        lines.push(create_step(&name, "toolbox", "sum", &inputs));
        lines.last_mut().unwrap()["output"] = true.into();
    };
    for group in 0..count / 10 {
        let leaves = (10 * group..10 * group + 10).map(|index| format!("leaf-{index}"));
        add_sum(format!("group-{group}"), leaves.collect());
    }
    add_sum("total".into(), (0..count / 10).map(|group| format!("group-{group}")).collect());
    lines
}

async fn change_first_input(cluster: &mut Cluster, lines: &[Value]) -> Vec<Value> {
    let mut lines = lines.to_vec();
    lines[1] = cluster.upload_scattered_blob("input-0", "5".into()).await;
    lines
}

/// Submits through a node that does not coordinate `base`.
pub async fn submit_changes(
    cluster: &Cluster,
    tenant: TenantId,
    (base, base_lines): (JobId, &[Value]),
    lines: &[Value],
) -> Result<(), JobError> {
    let delta = GraphDelta::compare_graphs(&parse_graph(base_lines), &parse_graph(lines));
    let changes =
        GraphChanges { base, delta: delta.encode().into(), max_description_bytes: 1 << 20 };
    cluster.nodes[&1].jobs.submit_changes(tenant, NEXT_JOB, changes, JobOptions::default()).await
}

pub async fn run_changes(cluster: &Cluster, base: (JobId, &[Value]), lines: &[Value]) -> JobReport {
    submit_changes(cluster, TENANT, base, lines).await.unwrap();
    cluster.wait_for_report(NEXT_JOB).await
}

/// Returns once every node knows that the job has ended.
pub async fn run_base(cluster: &mut Cluster, lines: &[Value]) -> JobId {
    let job = cluster.run_lines(lines).await.status.job;
    for node in cluster.nodes.values() {
        node.control().wait_for_read_barrier().await.unwrap();
    }
    job
}

fn count_sent_bytes(cluster: &Cluster) -> u64 {
    cluster.nodes.values().map(|node| node.transport().get_traffic_counts().sent_bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn changed_and_appended_steps_are_billed_and_sent_alone() {
    let mut sent_bytes = Vec::new();
    for uses_base in [false, true] {
        let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
        let first = create_night(&mut cluster, 1000).await;
        let base = run_base(&mut cluster, &first).await;
        let mut second = change_first_input(&mut cluster, &first).await;
        second.push(create_step("appended", "toolbox", "sum 3", &["leaf-500"]));
        second.last_mut().unwrap()["output"] = true.into();
        // The first job's objects are pinned meanwhile.
        tokio::time::sleep(Duration::from_secs(60)).await;

        let initial_bytes = count_sent_bytes(&cluster);
        let report = match uses_base {
            true => run_changes(&cluster, (base, &first), &second).await,
            false => cluster.run_lines(&second).await,
        };
        let description_bytes = 3 * parse_graph(&second).encode().len() as u64;
        sent_bytes
            .push((count_sent_bytes(&cluster) - initial_bytes).saturating_sub(description_bytes));
        cluster.assert_answers(&second, &report);
        let totals = report.status.totals;
        assert_eq!((totals.execution_count, totals.memo_hit_count), (4, 1098));
        assert_eq!(totals.price, 4);
    }
    assert!(3 * sent_bytes[1] < sent_bytes[0], "{sent_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn base_is_not_found_after_the_loss_of_a_disk_that_may_have_had_an_input() {
    let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("sum", "toolbox", "sum 1", &[])];
    let base = run_base(&mut cluster, &lines).await;
    cluster.destroy_node(4);
    cluster.start_node(4).await;
    cluster.wait_until_ready().await;
    let result = submit_changes(&cluster, TENANT, (base, &lines), &lines).await;
    assert!(matches!(result, Err(JobError::NotFound)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn base_of_another_tenant_a_released_job_or_a_restarted_node_is_not_found() {
    for cause in ["tenant", "release", "restart"] {
        let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
        let lines = create_night(&mut cluster, 10).await;
        let base = run_base(&mut cluster, &lines).await;
        match cause {
            "release" => {
                _ = cluster.get_gateway().retention.release_job(TENANT, base).await.unwrap()
            }
            "restart" => {
                cluster.crash_node(0);
                cluster.start_node(0).await;
                cluster.wait_until_ready().await;
            }
            _ => {}
        }
        let tenant = TenantId((cause == "tenant").into());
        let result = submit_changes(&cluster, tenant, (base, &lines), &lines).await;
        assert!(matches!(result, Err(JobError::NotFound)), "{cause}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_and_foreign_objects_are_refused() {
    let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
    let mut first = create_night(&mut cluster, 10).await;
    first.push(cluster.upload_scattered_blob("spare", "77".into()).await);
    first.push(create_step("undemanded", "toolbox", "increment", &["spare"]));
    let base = run_base(&mut cluster, &first).await;
    let spare = Object::from_blob("77").handle().hash;
    assert_eq!(delete_object(cluster.get_gateway(), spare).await, DeletionStatus::Deleted);
    let is_refused = |result, hash: Hash| matches!(result, Err(JobError::UnknownObjects(hashes)) if hashes == [hash]);
    assert!(is_refused(submit_changes(&cluster, TENANT, (base, &first), &first).await, spare));

    let foreign = Object::from_blob("88");
    let replication = cluster.get_gateway().replication();
    replication.store_objects(TenantId(1), 0, vec![foreign.clone()]).await.unwrap();
    let mut second = first[..first.len() - 2].to_vec();
    second[1] = json!({"name": "input-0", "hash": foreign.handle().hash});
    let result = submit_changes(&cluster, TENANT, (base, &first), &second).await;
    assert!(is_refused(result, foreign.handle().hash));
}

#[tokio::test(start_paused = true)]
async fn values_of_a_new_suspect_are_not_inherited() {
    let (mut cluster, engines) = start_faulty_cluster(keep_every_base).await;
    set_corruption(&engines[4..], |request| request.application.args[0] == "increment");
    let first = create_night(&mut cluster, 50).await;
    let base = run_base(&mut cluster, &first).await;
    let second = change_first_input(&mut cluster, &first).await;
    let command = Command::Review(ReviewCommand::AddSuspect((4, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
    let total = run_changes(&cluster, (base, &first), &second).await.outputs.pop().unwrap();
    assert!(matches!(total.status, AnswerStatus::DeterminismFault(_)), "{total:?}");
}

#[tokio::test(start_paused = true)]
async fn job_survives_the_loss_of_inherited_values_and_of_its_coordinator() {
    for lost_nodes in [[3, 4], [0, 4]] {
        let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
        let first = create_night(&mut cluster, 50).await;
        let base = run_base(&mut cluster, &first).await;
        let mut second = change_first_input(&mut cluster, &first).await;
        let leaves: Vec<String> = (0..50).map(|index| format!("leaf-{index}")).collect();
        let leaves: Vec<&str> = leaves.iter().map(String::as_str).collect();
        second.push(create_step("wide", "toolbox", "sum", &leaves));
        second.last_mut().unwrap()["output"] = true.into();
        cluster.destroy_node(lost_nodes[1]);
        submit_changes(&cluster, TENANT, (base, &first), &second).await.unwrap();
        cluster.destroy_node(lost_nodes[0]);
        let report = cluster.wait_for_report(NEXT_JOB).await;
        cluster.assert_answers(&second, &report);
        assert_eq!(report.status.totals.execution_count, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn literals_count_toward_the_memory_for_bases() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        keep_every_base(options);
        options.memory_cache_bytes = 2 << 20;
    })
    .await;
    let (module, mut bases) = (cluster.upload_module("toolbox").await, Vec::new());
    for digit in ["1", "2"] {
        let literal = json!({"name": "literal", "text": digit.repeat(600_000)});
        let lines =
            [module.clone(), literal, create_step("step", "toolbox", "length", &["literal"])];
        bases.push((run_base(&mut cluster, &lines).await, lines));
    }
    for (index, (base, lines)) in bases.iter().enumerate() {
        let result = submit_changes(&cluster, TENANT, (*base, lines), lines).await;
        assert!(
            matches!((index, &result), (0, Err(JobError::NotFound)) | (1, Ok(()))),
            "{result:?}"
        );
    }
}
