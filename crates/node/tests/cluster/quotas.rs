//! A quota refuses only what would exceed it, and admits nothing that does.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::tokens::{OPERATOR_TOKEN, apply_on_all_nodes, open_gateway, send_request};
use axum::{body::Body, http::StatusCode};
use futures::future::join_all;
use hashfold_control::{Command, Quotas, RetentionCommand};
use hashfold_model::{Graph, GraphBuilder, Hash, JobId, Kind, NodeIndex};
use hashfold_node::{AnswerStatus, JobError, JobOptions};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

/// No job ends in it, since no node executes steps.
async fn start_idle_cluster() -> (Cluster, Value) {
    let mut cluster = Cluster::start_with_options(5, |options| options.slot_count = 0).await;
    let toolbox = cluster.upload_module("toolbox").await;
    (cluster, toolbox)
}

async fn set_quotas(cluster: &Cluster, quotas: Quotas) {
    apply_on_all_nodes(cluster, Command::SetQuotas { tenant: TENANT, quotas }).await;
}

fn create_chain(toolbox: &Value, step_count: usize) -> Graph {
    let mut lines = vec![toolbox.clone(), create_step("0", "toolbox", "sum 1", &[])];
    lines.extend((1..step_count).map(|index| {
        create_step(&index.to_string(), "toolbox", "increment", &[&(index - 1).to_string()])
    }));
    parse_graph(&lines)
}

async fn submit_job(
    cluster: &Cluster,
    (node, job): (NodeIndex, u16),
    graph: &Graph,
    options: JobOptions,
) -> Result<(), JobError> {
    let job = JobId(u128::from(job).to_le_bytes());
    cluster.nodes[&node].jobs.submit_job(TENANT, job, graph.encode().into(), options).await
}

#[tokio::test(start_paused = true)]
async fn concurrent_submissions_stay_within_the_quota_on_queued_steps() {
    let (cluster, toolbox) = start_idle_cluster().await;
    set_quotas(&cluster, Quotas { queued_step_count: Some(25), ..Quotas::default() }).await;
    let graph = create_chain(&toolbox, 10);
    let submit_graph =
        |job: u16| submit_job(&cluster, (u32::from(job) % 5, job), &graph, JobOptions::default());
    let results = join_all((0..10).map(submit_graph)).await;
    assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(JobError::OverQuota(_)))));
    assert_eq!(results.iter().flatten().count(), 2, "{results:?}");
    submit_job(&cluster, (0, 10), &create_chain(&toolbox, 5), JobOptions::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn steps_without_a_label_count_as_queued() {
    let (cluster, toolbox) = start_idle_cluster().await;
    set_quotas(&cluster, Quotas { queued_step_count: Some(15), ..Quotas::default() }).await;
    let mut builder = GraphBuilder::default();
    let chain = create_chain(&toolbox, 10);
    chain.objects().iter().for_each(|hash| _ = builder.add_object(*hash));
    for step in 0..10 {
        let (operation, edges) = (chain.get_operation(step), chain.get_edges(step));
        builder.add_step(operation, edges, chain.get_limits(step)).unwrap();
    }
    let graph = builder.finish().0.with_outputs(&[9]);
    assert_eq!((graph.step_count(), graph.labels().len()), (10, 1));
    submit_job(&cluster, (0, 0), &graph, JobOptions::default()).await.unwrap();
    let result = submit_job(&cluster, (0, 1), &graph, JobOptions::default()).await;
    assert!(matches!(result, Err(JobError::OverQuota(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn repeated_job_id_with_options_that_the_job_lacks_is_a_conflict() {
    let (cluster, toolbox) = start_idle_cluster().await;
    let graph = create_chain(&toolbox, 1);
    let first = JobOptions { budget: Some(10), expire_after_ms: Some(9), ..JobOptions::default() };
    let conflicting_options = [
        JobOptions { execute_twice: true, ..first.clone() },
        JobOptions { budget: Some(5), ..first.clone() },
        JobOptions { expire_after_ms: None, ..first.clone() },
    ];
    for (job, options) in (0..).zip(conflicting_options) {
        // Both find the ID unused, and the log orders them as they were proposed.
        let results = tokio::join!(
            biased;
            submit_job(&cluster, (0, job), &graph, first.clone()),
            submit_job(&cluster, (0, job), &graph, options.clone())
        );
        assert!(matches!(results, (Ok(()), Err(JobError::Conflict))), "{options:?}: {results:?}");
        let result = submit_job(&cluster, (0, job), &graph, options).await;
        assert!(matches!(result, Err(JobError::Conflict)), "{result:?}");
        let options = JobOptions { requires_acceptance: true, ..first.clone() };
        submit_job(&cluster, (0, job), &graph, options).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_job_id_joins_a_job_whose_description_has_format_2() {
    let (cluster, toolbox) = start_idle_cluster().await;
    let hash: Hash = serde_json::from_value(toolbox["hash"].clone()).unwrap();
    // One step, with the output label "a", selects 2 bytes at offset 1 from the module.
    let tables = [0, 1, 2, 1, 2, 1, 0, 0, 0, 1, 0, 0, 1, 1, 1, 0, 1, 1, b'a', 0, 1];
    let description = [&[2, 1, 1, 32][..], &hash.0, &tables].concat();
    let (graph, options) = (Graph::decode(&description).unwrap(), JobOptions::default());
    let jobs = &cluster.nodes[&0].jobs;
    jobs.submit_job(TENANT, JobId([0; 16]), description.into(), options.clone()).await.unwrap();

    submit_job(&cluster, (0, 0), &graph, options.clone()).await.unwrap();
    let result = submit_job(&cluster, (0, 0), &create_chain(&toolbox, 1), options).await;
    assert!(matches!(result, Err(JobError::Conflict)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn storage_quota_admits_a_stored_blob_and_refuses_a_new_one() {
    let cluster = Cluster::start(5).await;
    set_quotas(&cluster, Quotas { storage_bytes: Some(3 << 20), ..Quotas::default() }).await;
    let put_blob = async |query: &str, bytes: &[u8]| {
        let (route, body) = (format!("PUT /v1/objects?{query}"), Body::from(bytes.to_vec()));
        send_request(open_gateway(&cluster, 1), OPERATOR_TOKEN, &route, body).await.0
    };
    let [stored, new] = [1, 2].map(|byte| vec![byte; 2 << 20]);
    let hash = Kind::Blob.hash_bytes(&stored);
    assert_eq!(put_blob("input=true", &stored).await, StatusCode::OK);
    assert_eq!(put_blob("", &stored).await, StatusCode::OK);
    let (retention, hashes) = (&cluster.get_gateway().retention, [hash]);
    assert_eq!(retention.find_uploaded_objects(TENANT, &hashes, true).await.unwrap().len(), 1);

    let query = format!("hash={hash}");
    assert_eq!(put_blob(&query, &stored).await, StatusCode::OK);
    assert_eq!(put_blob("", &new).await, StatusCode::FORBIDDEN);
    assert_eq!(put_blob(&query, &new[1..]).await, StatusCode::FORBIDDEN);
    assert_eq!(cluster.get_gateway().replication().measure_stored_bytes(TENANT).await, Ok(2 << 20));
}

#[tokio::test(start_paused = true)]
async fn graph_whose_description_is_stored_runs_again_over_the_storage_quota() {
    let mut cluster = Cluster::start(5).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        json!({"name": "text", "text": "x".repeat(10_000)}),
        create_step("length", "toolbox", "length", &["text"]),
    ];
    cluster.run_checked(&lines).await;
    set_quotas(&cluster, Quotas { storage_bytes: Some(1), ..Quotas::default() }).await;
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_jobs_reserve_no_more_than_the_monthly_limit() {
    let (cluster, toolbox) = start_idle_cluster().await;
    apply_on_all_nodes(&cluster, Command::SetMonthlyLimit { tenant: TENANT, limit: Some(100) })
        .await;
    let graph = create_chain(&toolbox, 2);
    let submit = |job: u16, budget| {
        let options = JobOptions { budget, ..JobOptions::default() };
        submit_job(&cluster, (u32::from(job) % 5, job), &graph, options)
    };
    let results = join_all((0..10).map(|index| submit(index, Some(30)))).await;
    assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(JobError::OverQuota(_)))));
    assert_eq!(results.iter().flatten().count(), 3);

    // It reserves the last 10 credits, and its repetition is the same job.
    submit(10, None).await.unwrap();
    submit(10, None).await.unwrap();
    assert!(matches!(submit(11, None).await, Err(JobError::OverQuota(_))));
    assert!(matches!(submit(12, Some(101)).await, Err(JobError::MonthlyLimitReached(_))));
}

#[tokio::test(start_paused = true)]
async fn job_without_a_budget_may_retry_if_the_credits_run_out_during_its_submission() {
    let (cluster, toolbox) = start_idle_cluster().await;
    let set_limit = |limit| {
        apply_on_all_nodes(
            &cluster,
            Command::SetMonthlyLimit { tenant: TENANT, limit: Some(limit) },
        )
    };
    set_limit(100).await;
    let text = json!({"name": "text", "text": "x".repeat(200_000)});
    let graph =
        parse_graph(&[toolbox, text, create_step("length", "toolbox", "length", &["text"])]);
    let submit = || submit_job(&cluster, (3, 0), &graph, JobOptions::default());
    // Storing the description takes several seconds.
    cluster.network.limit_link(3, 200_000);
    let lower_limit = async {
        sleep(Duration::from_millis(200)).await;
        set_limit(0).await
    };
    let (result, ()) = tokio::join!(biased; submit(), lower_limit);
    assert!(matches!(result, Err(JobError::OverQuota(_))), "{result:?}");
    set_limit(50).await;
    submit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn job_quotas_do_not_refuse_a_verification() {
    let mut cluster = Cluster::start(5).await;
    let graph = create_chain(&cluster.upload_module("toolbox").await, 10);
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    cluster.wait_for_report(job).await;
    for quotas in [
        Quotas { queued_step_count: Some(5), ..Quotas::default() },
        Quotas { unfinished_job_count: Some(0), ..Quotas::default() },
    ] {
        set_quotas(&cluster, quotas).await;
        assert!(submit_job(&cluster, (0, 1000), &graph, JobOptions::default()).await.is_err());
        let (jobs, computation) = (&cluster.get_gateway().jobs, graph.compute_hashes()[8]);
        let status = jobs.verify_step(TENANT, computation, true).await.unwrap().status;
        assert!(matches!(status, AnswerStatus::Ok(_)), "{status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn payment_during_a_submission_without_a_budget_only_lowers_its_budget() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let recursion = cluster.upload_module("recursion").await;
    apply_on_all_nodes(&cluster, Command::SetMonthlyLimit { tenant: TENANT, limit: Some(8) }).await;
    // The submission reads the free credits, and then waits for this removal of its module.
    let (control, id) = (cluster.get_gateway().control(), 1 << 32);
    let hashes = vec![crate::deletion::get_hash(&toolbox)];
    let command = RetentionCommand::BeginRemoval { id, last_epoch: 0, hashes };
    control.propose(Command::Retention(TENANT, command)).await.unwrap();
    let paying = async {
        sleep(Duration::from_secs(1)).await;
        let graph = parse_graph(&[recursion, create_step("a", "recursion", "square 2", &[])]);
        let options = JobOptions { budget: Some(1), ..JobOptions::default() };
        submit_job(&cluster, (0, 1), &graph, options).await.unwrap();
        cluster.wait_for_report(JobId(1_u128.to_le_bytes())).await;
        let command = RetentionCommand::EndRemoval { id, hashes: Vec::new(), jobs: Vec::new() };
        control.propose(Command::Retention(TENANT, command)).await.unwrap();
    };
    let graph = create_chain(&toolbox, 10);
    let submitting = submit_job(&cluster, (0, 2), &graph, JobOptions::default());
    tokio::join!(submitting, paying).0.unwrap();
    assert_eq!(cluster.wait_for_report(JobId(2_u128.to_le_bytes())).await.status.totals.price, 7);
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_body_is_retryable() {
    let cluster = Cluster::start(1).await;
    for route in ["POST /v1/jobs", "PUT /v1/objects"] {
        let body = Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        let (status, text) =
            send_request(open_gateway(&cluster, 0), OPERATOR_TOKEN, route, body).await;
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{route}: {text}");
    }
}
