//! A submission reaches only its tenant's objects, and runs only its own graph.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{Command, Quotas};
use hashfold_model::{Application, Edge, GraphBuilder, JobId, Label, Limits, Object, Operation};
use hashfold_node::{JobError, JobOptions, Node};
use hashfold_replication::{Effort, LocateError};
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn object_that_no_step_names_is_not_granted() {
    let mut cluster = Cluster::start(6).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let gateway = cluster.get_gateway();
    gateway.control().propose(Command::CreateTenant { name: "owner".into() }).await.unwrap();
    let owner = gateway.control().find_tenant("owner").unwrap().id;
    let object = Object::from_blob(b"private".to_vec());
    let hash = object.handle().hash;
    gateway.replication().store_objects(owner, 0, vec![object]).await.unwrap();
    // While a member drains, acceptance confirms the job's objects, and that grants them.
    gateway.control().propose(Command::Drain { node: 5 }).await.unwrap();

    let mut builder = GraphBuilder::default();
    builder.add_object(hash);
    let module =
        Edge::Object(builder.add_object(toolbox["hash"].as_str().unwrap().parse().unwrap()));
    let args = vec!["length".into()];
    let operation =
        Operation::Apply(Application { args, paths: vec!["/in/0".into()], ..<_>::default() });
    let mut input = module;
    for _ in 0..100 {
        input = Edge::Strict(
            builder.add_step(&operation, &[module, input], Limits::default()).unwrap(),
        );
    }
    builder.add_label(Label { name: "output".into(), step: input.get_target(), is_output: true });
    let (job, description) = (JobId([1; 16]), builder.finish().0.encode().into());
    gateway.jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();
    gateway.jobs.wait_until_accepted(TENANT, job).await.unwrap();
    cluster.wait_for_report(job).await;
    sleep(Duration::from_secs(5)).await;

    let locations = gateway.replication().locate_objects(Some(TENANT), &[hash]).await;
    assert!(matches!(locations[..], [Err(LocateError::NotFound)]), "{locations:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_with_one_job_id_run_the_committed_graph() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    for delay_ms in 0..10u8 {
        let job = JobId([delay_ms; 16]);
        let graphs = [0, 1].map(|index| {
            let command = format!("generate {} {index}", 100 + delay_ms);
            [toolbox.clone(), create_step("output", "toolbox", &command, &[])]
        });
        let submit_graph = async |index: u8| {
            sleep(Duration::from_millis((index * delay_ms).into())).await;
            let description = parse_graph(&graphs[usize::from(index)]).encode().into();
            cluster.nodes[&2].jobs.submit_job(TENANT, job, description, JobOptions::default()).await
        };
        let committed_index = match tokio::join!(submit_graph(0), submit_graph(1)) {
            (Ok(()), Err(JobError::Conflict)) => 0,
            (Err(JobError::Conflict), Ok(())) => 1,
            results => panic!("expected one conflict, found {results:?}"),
        };
        cluster.assert_answers(&graphs[committed_index], &cluster.wait_for_report(job).await);
    }
}

async fn set_job_quota(gateway: &Node, unfinished_job_count: Option<u32>) {
    let quotas = Quotas { unfinished_job_count, ..Quotas::default() };
    gateway.control().propose(Command::SetQuotas { tenant: TENANT, quotas }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn job_over_its_quota_executes_nothing_and_leaves_no_replica() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    cluster.run_checked(&[toolbox.clone(), create_step("first", "toolbox", "sum 1", &[])]).await;
    let gateway = cluster.get_gateway();
    set_job_quota(gateway, Some(0)).await;
    let count_replicas_and_executions = async || {
        sleep(Duration::from_secs(5)).await;
        let counts = cluster.nodes.values().map(|node| node.store().get_usage().durable_count);
        (counts.sum::<u64>(), cluster.sum_loads(|load| load.execution_count))
    };
    let expected = count_replicas_and_executions().await;
    // The first would execute provisionally, and the second has a stored description.
    for step_count in [1, 5000] {
        let create_line = |n| create_step(&format!("{n}"), "toolbox", &format!("sum 7 {n}"), &[]);
        let lines: Vec<_> = (0..step_count).map(create_line).chain([toolbox.clone()]).collect();
        let description = parse_graph(&lines).encode().into();
        let result =
            gateway.jobs.submit_job(TENANT, JobId([1; 16]), description, <_>::default()).await;
        assert!(matches!(result, Err(JobError::OverQuota(_))), "{result:?}");
        assert_eq!(count_replicas_and_executions().await, expected, "step_count = {step_count}");
    }
}

/// A small job executes while its `Start` commits.
#[tokio::test(start_paused = true)]
async fn rejected_job_leaves_no_origin_or_grant() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let lines = [toolbox, create_step("output", "toolbox", "sum 7", &[])];
    cluster.run_checked(&[lines[0].clone(), create_step("first", "toolbox", "sum 1", &[])]).await;
    let (graph, gateway) = (parse_graph(&lines), cluster.get_gateway().clone());
    // The quota commits only after the gateway has admitted the job.
    let submitting =
        gateway.jobs.submit_job(TENANT, JobId([1; 16]), graph.encode().into(), <_>::default());
    let ((), result) = tokio::join!(biased; set_job_quota(&gateway, Some(0)), submitting);
    assert!(matches!(result, Err(JobError::OverQuota(_))), "{result:?}");
    sleep(Duration::from_secs(5)).await;

    let (replication, hashes) = (gateway.replication(), graph.compute_hashes());
    let record = replication.read_step_records(&hashes, Effort::Thorough).await.remove(0).unwrap();
    assert_eq!(record.find_origin(TENANT), None);
    let value = record.find_hit(&[]).unwrap().outcome.get_value().unwrap();
    let locations = replication.locate_objects(Some(TENANT), &[value.hash]).await;
    assert!(matches!(locations[..], [Err(LocateError::NotFound)]), "{locations:?}");

    set_job_quota(&gateway, None).await;
    let report = cluster.run_checked(&lines).await;
    assert_eq!(gateway.jobs.describe_step(TENANT, hashes[0]).await.unwrap().1, 0);
    assert_eq!(gateway.jobs.find_small_results(&report.outputs), ["7"]);
}
