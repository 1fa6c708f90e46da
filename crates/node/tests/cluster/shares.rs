//! What a share makes free, and what its recipient keeps.

use crate::deletion::{create_directory, delete_object, get_hash, is_readable, put_objects};
use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use crate::partitioned_jobs::partition_every_job;
use hashfold_control::Share;
use hashfold_model::{Hash, JobId, Object, TenantId};
use hashfold_node::{
    Answer, AnswerStatus, DeletionStatus, JobError, JobOptions, ObjectStatus, RefUpdate,
    SimulatedProcessor, extract_ancestry,
};
use hashfold_replication::StoreError;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const BUDGET: u64 = 10;

/// Another tenant uploads `objects`, runs `lines`, and shares that job with `TENANT`.
async fn share_lines(cluster: &Cluster, objects: Vec<Object>, lines: &[Value]) -> Share {
    let (node, owner, job) =
        (cluster.get_gateway(), cluster.create_tenant("owner").await, JobId([200; 16]));
    node.replication().store_objects(owner, 0, objects).await.unwrap();
    let description = parse_graph(lines).encode().into();
    node.jobs.submit_job(owner, job, description, JobOptions::default()).await.unwrap();
    node.jobs.wait_for_report(owner, job).await.unwrap();
    let share = Share { owner, job, recipient: TENANT, expires_at_ms: None };
    node.retention.share_job(share, None).await.unwrap();
    share
}

async fn count_executions(cluster: &mut Cluster, lines: &[Value]) -> u64 {
    cluster.run_checked(lines).await.status.totals.execution_count
}

async fn evaluate_step(cluster: &Cluster, tenant: TenantId, computation: Hash) -> AnswerStatus {
    let jobs = &cluster.get_gateway().jobs;
    let scope = jobs.select_step_scope(tenant, computation).await.unwrap();
    jobs.verify_step(scope, computation, true).await.unwrap().status
}

/// The answers that a receipt for `computation` signs: its own, and those of its demands.
async fn publish_receipt_steps(
    cluster: &Cluster,
    computation: Hash,
) -> Result<Vec<Answer>, JobError> {
    let jobs = &cluster.get_gateway().jobs;
    let scope = jobs.select_step_scope(TENANT, computation).await?;
    let (graph, step) = jobs.describe_step(scope, computation).await?;
    let graph = extract_ancestry(&graph, step);
    let (hashes, step) = (graph.compute_hashes(), graph.step_count() as u32 - 1);
    let steps = Vec::from_iter([step].into_iter().chain(graph.iterate_demands(step)));
    jobs.publish_steps(scope, graph, &steps, &hashes).await
}

fn create_awaiting_step(name: &str, thunks: &[&str]) -> Value {
    json!({"name": name, "procedure": "recursion", "args": ["try"], "thunks": thunks})
}

#[tokio::test(start_paused = true)]
async fn awaited_steps_are_shared_and_unused_thunks_are_not() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        create_step("unused", "toolbox", "sum 1", &[]),
        create_step("calls", "recursion", "countdown 3", &[]),
        create_step("length", "toolbox", "length", &["calls"]),
        json!({"name": "digit", "select": "length", "offset": 0, "length": 1}),
        create_awaiting_step("inner", &["digit"]),
    ];
    let awaited_lines = [&lines[..2], &lines[3..]].concat();
    lines.push(create_awaiting_step("output", &["inner", "unused"]));
    let owner = share_lines(&cluster, Vec::new(), &lines).await.owner;
    let get_price =
        |cluster: &Cluster| cluster.get_gateway().control().get_tenant(owner).unwrap().totals.price;
    let (hashes, price) = (parse_graph(&lines).compute_hashes(), get_price(&cluster));
    assert_eq!(evaluate_step(&cluster, TENANT, hashes[0]).await, AnswerStatus::NotFound);
    assert!(matches!(publish_receipt_steps(&cluster, hashes[0]).await, Err(JobError::NotFound)));
    for computation in &hashes[1..] {
        let status = evaluate_step(&cluster, TENANT, *computation).await;
        assert!(matches!(status, AnswerStatus::Ok(_)), "{computation}: {status:?}");
        let answers = publish_receipt_steps(&cluster, *computation).await.unwrap();
        assert!(
            answers
                .iter()
                .any(|answer| answer.computation == *computation && answer.status == status)
        );
        assert!(answers.iter().all(|answer| answer.get_result().is_some()), "{answers:?}");
    }
    assert_eq!(get_price(&cluster), price);
    assert_eq!(count_executions(&mut cluster, &awaited_lines).await, 0);
    assert_eq!(count_executions(&mut cluster, &lines[..3]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn unused_thunk_of_a_shared_job_blocks_only_the_graphs_that_name_it() {
    let mut cluster = Cluster::start(7).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("unused", "toolbox", "sum 1", &[]),
        json!({"name": "output", "procedure": "toolbox", "args": ["echo"], "thunks": ["unused"]}),
    ];
    share_lines(&cluster, Vec::new(), &lines).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    cluster.run_checked(&[lines[0].clone(), create_step("other", "toolbox", "sum 2", &[])]).await;

    let (jobs, description) = (&cluster.get_gateway().jobs, parse_graph(&lines[..2]).encode());
    let submission = jobs.submit_job(TENANT, JobId([201; 16]), description.into(), <_>::default());
    assert!(matches!(submission.await, Err(JobError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn paid_descendant_does_not_keep_an_unshared_step_free() {
    for configure in [partition_every_job as fn(&mut _), |_| {}] {
        let mut cluster = Cluster::start_with_options(5, configure).await;
        let mut lines = vec![
            cluster.upload_module("toolbox").await,
            create_step("source", "toolbox", "sum 1", &[]),
            create_step("shared", "toolbox", "sum 10", &["source"]),
        ];
        let share = share_lines(&cluster, Vec::new(), &lines).await;
        lines.push(create_step("paid", "toolbox", "sum 100", &["shared"]));
        assert_eq!(count_executions(&mut cluster, &lines).await, 1);
        cluster.get_gateway().retention.unshare_job(share, None).await.unwrap();

        lines.push(create_step("next", "toolbox", "sum 1000", &["paid"]));
        assert_eq!(count_executions(&mut cluster, &lines).await, 1, "no shared step is needed");
        lines.push(create_step("variation", "toolbox", "sum 10000", &["shared"]));
        assert_eq!(count_executions(&mut cluster, &lines).await, 3);
        lines.push(create_step("last", "toolbox", "sum 100000", &["source"]));
        assert_eq!(count_executions(&mut cluster, &lines).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn shared_step_that_the_recipient_awaits_is_free_until_the_share_ends() {
    for configure in [partition_every_job as fn(&mut _), |_| {}] {
        let mut cluster = Cluster::start_with_options(5, configure).await;
        let shared_lines = [
            cluster.upload_module("toolbox").await,
            cluster.upload_module("recursion").await,
            create_step("squares", "recursion", "await-all 3", &[]),
            create_step("shared", "toolbox", "increment", &["squares"]),
        ];
        let create_lines = |salt: &str| {
            let mut lines = shared_lines.to_vec();
            for name in (0..20).map(|index| format!("{salt}-{index}")) {
                let salt = format!("salt-{name}");
                lines.push(create_step(&salt, "toolbox", &format!("echo {salt}"), &[]));
                lines.push(create_awaiting_step(&name, &["shared", &salt]));
            }
            lines
        };
        let share = share_lines(&cluster, Vec::new(), &shared_lines).await;
        assert_eq!(count_executions(&mut cluster, &create_lines("first")).await, 20);
        cluster.get_gateway().retention.unshare_job(share, None).await.unwrap();
        assert_eq!(count_executions(&mut cluster, &create_lines("second")).await, 25);
    }
}

#[tokio::test(start_paused = true)]
async fn returned_output_stays_free_after_the_share_has_ended() {
    let consumers = [
        create_step("consumer", "toolbox", "sum 100", &["shared"]),
        create_awaiting_step("consumer", &["shared"]),
    ];
    for configure in [partition_every_job as fn(&mut _), |_| {}] {
        for consumer in &consumers {
            let mut cluster = Cluster::start_with_options(5, configure).await;
            let mut lines = vec![
                cluster.upload_module("toolbox").await,
                cluster.upload_module("recursion").await,
                create_step("source", "toolbox", "sum 1", &[]),
                create_step("shared", "toolbox", "sum 10", &["source"]),
            ];
            let share = share_lines(&cluster, Vec::new(), &lines).await;
            assert_eq!(count_executions(&mut cluster, &lines).await, 0);
            cluster.get_gateway().retention.unshare_job(share, None).await.unwrap();

            lines.push(consumer.clone());
            assert_eq!(count_executions(&mut cluster, &lines).await, 1, "{consumer}");
            lines.push(create_step("variation", "toolbox", "sum 1000", &["source"]));
            assert_eq!(count_executions(&mut cluster, &lines).await, 2, "no job returned source");
        }
    }
}

/// The first step costs several times `BUDGET`.
async fn create_expensive_lines(cluster: &mut Cluster) -> Vec<Value> {
    vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        create_step("source", "toolbox", "spin 10000000 echo 1", &[]),
        create_step("shared", "toolbox", "sum 10", &["source"]),
    ]
}

async fn submit_with_budget(cluster: &mut Cluster, lines: &[Value]) -> JobId {
    let options = JobOptions { budget: Some(BUDGET), ..JobOptions::default() };
    cluster.submit_graph(&parse_graph(lines), options).await
}

#[tokio::test(start_paused = true)]
async fn awaited_shared_step_spends_no_budget() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = create_expensive_lines(&mut cluster).await;
    share_lines(&cluster, Vec::new(), &lines).await;
    lines.push(create_awaiting_step("output", &["shared"]));
    let job = submit_with_budget(&mut cluster, &lines).await;
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    assert_eq!(report.status.totals.execution_count, 1);

    lines.push(create_step("own", "toolbox", "spin 10000000 echo 2", &["shared"]));
    lines.push(create_awaiting_step("expensive", &["own"]));
    let job = submit_with_budget(&mut cluster, &lines).await;
    assert!(get_error(&cluster.wait_for_report(job).await, 1).contains("budget"));
}

#[tokio::test(start_paused = true)]
async fn aborted_input_beneath_an_awaited_shared_step_is_not_charged() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(10);
        options.processor = Arc::new(processor);
    })
    .await;
    let mut limited = create_step("limited", "toolbox", "spin 5000000 echo 1", &[]);
    limited["limits"] = json!({"fuel": 1_000_000});
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        create_step("failed", "toolbox", "spin 100000000 exit 1", &[]),
        limited,
        create_step("sum", "toolbox", "sum", &["failed", "limited"]),
        create_awaiting_step("shared", &["sum"]),
    ];
    share_lines(&cluster, Vec::new(), &lines).await;
    lines.push(create_awaiting_step("output", &["shared"]));
    let report = cluster.run_lines(&lines).await;
    assert!(report.outputs[0].get_result().is_some(), "{:?}", report.outputs);
    assert_eq!(report.status.totals.execution_count, 1);
}

/// The successor cannot rebuild the limits that the first coordinator gave the shared thunks.
#[tokio::test(start_paused = true)]
async fn awaiting_job_survives_its_coordinator_after_the_share_has_ended() {
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    let mut lines = create_expensive_lines(&mut cluster).await;
    let share = share_lines(&cluster, Vec::new(), &lines).await;
    set_refusal(&engines, |request| request.application.args[0] == "try");
    for index in 0..20 {
        let salt = format!("salt-{index}");
        lines.push(create_step(&salt, "toolbox", &format!("echo {salt}"), &[]));
        lines.push(create_awaiting_step(&format!("output-{index}"), &["shared", &salt]));
    }
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    cluster.get_gateway().retention.unshare_job(share, None).await.unwrap();
    cluster.crash_node(0);
    set_refusal(&engines, |_| false);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn step_that_the_owner_had_through_a_share_is_free() {
    let mut cluster = Cluster::start(5).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("source", "toolbox", "sum 1", &[])];
    let create_lines =
        |command| [&lines[..], &[create_step("a", "toolbox", command, &["source"])]].concat();
    share_lines(&cluster, Vec::new(), &lines).await;
    let job = cluster.run_lines(&create_lines("sum 10")).await.status.job;
    let (node, recipient) = (cluster.get_gateway(), cluster.create_tenant("third").await);
    let share = Share { owner: TENANT, job, recipient, expires_at_ms: None };
    node.retention.share_job(share, None).await.unwrap();
    let (job, description) = (JobId([201; 16]), parse_graph(&create_lines("sum 20")).encode());
    node.jobs.submit_job(recipient, job, description.into(), JobOptions::default()).await.unwrap();
    let report = node.jobs.wait_for_report(recipient, job).await.unwrap();
    assert_eq!(report.status.totals.execution_count, 1);
}

#[tokio::test(start_paused = true)]
async fn shared_jobs_that_exceed_their_cache_stay_readable_and_free() {
    const GRAPH_MEMORY_BYTES: u64 = 8 << 20;
    let mut cluster =
        Cluster::start_with_options(3, |options| options.graph_memory_bytes = GRAPH_MEMORY_BYTES)
            .await;
    let module = cluster.upload_module("toolbox").await;
    let (node, owner) = (cluster.get_gateway().clone(), cluster.create_tenant("owner").await);
    let create_output = |text: &str| create_step(text, "toolbox", &format!("echo {text}"), &[]);
    let common_steps = Vec::from_iter((0..1000).map(|index| create_output(&index.to_string())));
    let texts = Vec::from_iter((0..20).map(|night| format!("night-{night}")));
    for (night, text) in (200..).zip(&texts) {
        let graph =
            parse_graph(&[&[module.clone(), create_output(text)], &common_steps[..]].concat());
        let job = JobId([night; 16]);
        node.jobs.submit_job(owner, job, graph.encode().into(), <_>::default()).await.unwrap();
        node.jobs.wait_for_report(owner, job).await.unwrap();
        let share = Share { owner, job, recipient: TENANT, expires_at_ms: None };
        node.retention.share_job(share, None).await.unwrap();
    }
    let lines =
        Vec::from_iter([module].into_iter().chain(texts.iter().map(|text| create_output(text))));
    let keys = parse_graph(&lines).compute_hashes();
    let answers = node.jobs.lookup_readable_results(TENANT, &keys).await.unwrap();
    let hashes = Vec::from_iter(answers.iter().map(|answer| answer.get_result().unwrap().hash));
    let statuses = node.retention.locate_readable_objects(TENANT, &hashes).await;
    assert!(statuses.iter().all(|status| matches!(status, ObjectStatus::Readable(_))));
    assert_eq!(count_executions(&mut cluster, &lines).await, 0);
    let cache_bytes = node.storage.measure_shared_job_cache();
    assert!((1..=GRAPH_MEMORY_BYTES / 8).contains(&cache_bytes), "{cache_bytes} bytes");

    let unknown_hashes = [Object::from_blob("unknown").handle().hash];
    node.retention.locate_readable_objects(TENANT, &unknown_hashes).await;
    let load_count = node.storage.count_shared_job_loads();
    let statuses = node.retention.locate_readable_objects(TENANT, &unknown_hashes).await;
    assert!(matches!(statuses[0], ObjectStatus::Absent(_)));
    let answers = node.jobs.lookup_readable_results(TENANT, &unknown_hashes).await.unwrap();
    assert_eq!(answers[0].status, AnswerStatus::NotFound);
    assert_eq!(count_executions(&mut cluster, &[lines[0].clone(), create_output("own")]).await, 1);
    assert_eq!(node.storage.count_shared_job_loads(), load_count, "a miss has loaded a job");
    for hash in hashes.iter().flat_map(|hash| [*hash; 3]) {
        let statuses = node.retention.locate_readable_objects(TENANT, &[hash]).await;
        assert!(matches!(statuses[0], ObjectStatus::Readable(_)));
    }
    assert!(node.storage.count_shared_job_loads() - load_count <= hashes.len() as u64);
}

/// Shares a job on a blob that `TENANT` lacks. Returns the blob, and the lines of the job's objects.
async fn share_blob(cluster: &mut Cluster) -> (Object, [Value; 2]) {
    let blob = Object::from_blob("confidential");
    let line = json!({"name": "blob", "hash": blob.handle().hash});
    let objects = [cluster.upload_module("toolbox").await, line];
    share_lines(cluster, vec![blob.clone()], &append_consumer(&objects, "owner")).await;
    (blob, objects)
}

fn append_consumer(objects: &[Value], text: &str) -> Vec<Value> {
    [objects, &[create_step("a", "toolbox", &format!("concatenate {text}"), &["blob"])]].concat()
}

#[tokio::test(start_paused = true)]
async fn shared_input_is_never_unknown_during_a_release() {
    let mut cluster = Cluster::start(5).await;
    let (_, objects) = share_blob(&mut cluster).await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(2)));
    let (node, mut retry_count) = (cluster.get_gateway().clone(), 0);
    for delay_ms in 0..40 {
        let lines = append_consumer(&objects, &format!("previous-{delay_ms}"));
        let (previous_job, job) =
            (cluster.run_lines(&lines).await.status.job, JobId([100 + delay_ms; 16]));
        let graph = parse_graph(&append_consumer(&objects, &format!("next-{delay_ms}")));
        let submit_job =
            || node.jobs.submit_job(TENANT, job, graph.encode().into(), JobOptions::default());
        let submitting = async {
            sleep(Duration::from_millis(delay_ms.into())).await;
            submit_job().await
        };
        let (release, mut result) =
            tokio::join!(node.retention.release_job(TENANT, previous_job), submitting);
        release.unwrap();
        if let Err(JobError::Unavailable(_)) = result {
            retry_count += 1;
            result = submit_job().await;
        }
        assert!(result.is_ok(), "delay_ms = {delay_ms}: {result:?}");
        cluster.wait_for_report(job).await;
        node.retention.release_job(TENANT, job).await.unwrap();
    }
    assert!(retry_count > 0, "no submission overlapped the removal");
}

#[tokio::test(start_paused = true)]
async fn tree_does_not_make_its_borrowed_entry_an_upload() {
    let mut cluster = Cluster::start(5).await;
    let (blob, objects) = share_blob(&mut cluster).await;
    cluster.run_lines(&append_consumer(&objects, "recipient")).await;
    let (node, tree) = (cluster.get_gateway(), create_directory(&[blob]).pop().unwrap());
    let assert_ref_is_refused = async |hash| {
        let update = RefUpdate { name: "copy".into(), hash, if_version: None, request_id: 1 };
        let result = node.retention.set_ref(TENANT, update).await;
        assert!(matches!(result, Err(JobError::Refused(_))), "{result:?}");
    };
    let result = node.retention.upload_objects(TENANT, vec![(tree.clone(), 0)]).await;
    assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
    assert_ref_is_refused(tree.handle().hash).await;
    delete_object(node, tree.handle().hash).await;
    assert_ref_is_refused(get_hash(&objects[1])).await;

    // A node whose log lacks the borrowing accepts the tree.
    node.replication().store_objects(TENANT, 0, vec![tree.clone()]).await.unwrap();
    assert_eq!(delete_object(node, tree.handle().hash).await, DeletionStatus::Deleted);
    assert_ref_is_refused(get_hash(&objects[1])).await;
}

#[tokio::test(start_paused = true)]
async fn tree_keeps_a_borrowed_entry_only_if_its_bytes_are_uploaded() {
    for sends_bytes in [false, true] {
        let mut cluster = Cluster::start(5).await;
        let blob = Object::from_blob("confidential");
        let (hash, inner) = (blob.handle().hash, create_directory(&[blob]));
        let directory = json!({"name": "blob", "hash": inner[1].handle().hash});
        let objects = [cluster.upload_module("toolbox").await, directory];
        let create_lines =
            |command| [&objects[..], &[create_step("a", "toolbox", command, &["blob"])]].concat();
        let share = share_lines(&cluster, inner.clone(), &create_lines("echo owner")).await;
        let job = cluster.run_lines(&create_lines("echo recipient")).await.status.job;
        let (node, outer) = (cluster.get_gateway(), create_directory(&inner[1..]).pop().unwrap());
        if sends_bytes {
            put_objects(node, &inner).await;
        }
        let result = node.retention.upload_objects(TENANT, vec![(outer, 0)]).await;
        node.retention.unshare_job(share, None).await.unwrap();
        node.retention.release_job(TENANT, job).await.unwrap();
        assert_eq!(is_readable(node, hash).await, sends_bytes);
        assert_eq!(result.is_ok(), sends_bytes, "{result:?}");
    }
}
