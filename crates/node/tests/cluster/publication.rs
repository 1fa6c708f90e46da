//! Everything that a result reaches is stored from the moment that a lookup can return it.

mod cancellation;

use crate::deletion::{create_directory, is_readable, put_objects, wait_until};
use crate::faulty_engine::{FaultyEngine, set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::next_night::{keep_every_base, run_changes};
use crate::release::wait_until_indexed;
use hashfold_control::{Attachment, Command, EndState, JobEnd, Lookup, RetentionCommand};
use hashfold_model::{Handle, Hash, JobId, Object, Outcome, Set};
use hashfold_node::{JobOptions, Node};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// The low half names node 1, which stays up, so only a timeout aborts the removal.
const REMOVAL_ID: u64 = 1;

/// Runs a job that returns a blob. Returns the job, the blob, and a graph with it as `shared`.
async fn run_earlier_job(cluster: &mut Cluster) -> (JobId, Handle, Vec<Value>) {
    let shared = create_step("shared", "toolbox", "generate 3000 1", &[]);
    let lines = vec![cluster.upload_module("toolbox").await, shared];
    let report = cluster.run_checked(&lines).await;
    (report.status.job, report.outputs[0].get_result().unwrap(), lines)
}

fn create_directory_step() -> Value {
    let mut step = create_step("directory", "toolbox", "copy", &["shared"]);
    (step["result"], step["output"]) = ("directory".into(), true.into());
    step
}

/// Starts `lines` with a further output, which `engines` refuse to execute.
async fn start_blocked_job(
    cluster: &mut Cluster,
    engines: &[Arc<FaultyEngine>],
    mut lines: Vec<Value>,
) -> JobId {
    set_refusal(engines, |request| request.application.args[0] == "echo");
    let mut step = create_step("blocked", "toolbox", "echo blocked", &[]);
    step["output"] = true.into();
    lines.push(step);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!has_ended(cluster.get_gateway(), job));
    job
}

fn has_ended(node: &Node, job: JobId) -> bool {
    node.control().get_job(job).unwrap().is_some_and(|entry| entry.end.is_some())
}

async fn begin_empty_removal(node: &Node) {
    let last_epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
    let command = RetentionCommand::BeginRemoval { id: REMOVAL_ID, last_epoch, hashes: Vec::new() };
    node.control().propose(Command::Retention(TENANT, command)).await.unwrap();
}

/// Removes `hash` and releases `jobs`, whatever roots there are. `delay` runs while the removal is open.
pub async fn commit_unchecked_removal(
    node: &Node,
    hash: Hash,
    jobs: Vec<JobId>,
    delay: impl Future<Output = ()>,
) {
    let propose = |command| node.control().propose(Command::Retention(TENANT, command));
    let (id, hashes) = (node.transport().get_local_index().into(), vec![hash]);
    let last_epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
    propose(RetentionCommand::BeginRemoval { id, last_epoch, hashes: hashes.clone() })
        .await
        .unwrap();
    delay.await;
    propose(RetentionCommand::EndRemoval { id, hashes, jobs }).await.unwrap();
}

fn list_output_keys(lines: &[Value]) -> Vec<Hash> {
    let graph = parse_graph(lines);
    let (hashes, outputs) = (graph.compute_hashes(), graph.labels().iterate_outputs());
    outputs.map(|label| hashes[label.step as usize]).collect()
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_the_base_stored_but_did_not_return_has_its_entry() {
    let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
    let (earlier_job, shared, mut lines) = run_earlier_job(&mut cluster).await;
    let mut expensive = create_step("expensive", "toolbox", "spin 200000000", &[]);
    expensive["output"] = true.into();
    lines.extend([create_directory_step(), expensive]);
    // The job stops at `expensive`, before any second execution.
    let budget = Some(cluster.compute_price(&lines) / 2);
    let options = JobOptions { execute_twice: true, budget, ..JobOptions::default() };
    let base = cluster.submit_graph(&parse_graph(&lines), options).await;
    assert_eq!(cluster.wait_for_report(base).await.outputs[0].get_result(), None);
    let node = cluster.get_gateway();
    node.retention.release_job(TENANT, earlier_job).await.unwrap();
    assert!(!is_readable(node, shared.hash).await);

    cluster.assert_answers(&lines, &run_changes(&cluster, (base, &lines), &lines).await);
    assert!(is_readable(node, shared.hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_removed_entry_is_stored_again_after_an_attempt_without_a_majority() {
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    let (earlier_job, shared, mut lines) = run_earlier_job(&mut cluster).await;
    lines.push(create_directory_step());
    let job = start_blocked_job(&mut cluster, &engines, lines).await;
    let node = cluster.get_gateway().clone();
    node.retention.release_job(TENANT, earlier_job).await.unwrap();
    assert!(!is_readable(&node, shared.hash).await);
    begin_empty_removal(&node).await;
    set_refusal(&engines, |_| false);

    // A job that waits for the open removal tries to abort it during the outage.
    sleep(Duration::from_secs(4)).await;
    cluster.nodes.keys().for_each(|index| cluster.network.isolate_node(*index));
    sleep(Duration::from_secs(30)).await;
    cluster.network.heal();
    cluster.wait_until_ready().await;
    assert!(cluster.wait_for_report(job).await.outputs[0].get_result().is_some());
    assert!(is_readable(&node, shared.hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_removed_output_is_stored_again_while_three_nodes_are_down() {
    let mut cluster = Cluster::start(7).await;
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(10)).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("fast", "toolbox", "sum 40 2", &[]),
        create_step("slow", "toolbox", "spin 500000000 echo slow", &[]),
    ];
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let (node, output) = (cluster.get_gateway(), Object::from_blob("42").handle().hash);
    while !is_readable(node, output).await {
        sleep(Duration::from_millis(10)).await;
    }
    commit_unchecked_removal(node, output, Vec::new(), async {}).await;
    assert!(!has_ended(node, job));
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    assert!(is_readable(node, output).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_what_an_unfinished_job_has_published() {
    for publishes_during_release in [false, true] {
        let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
        let (earlier_job, shared, mut lines) = run_earlier_job(&mut cluster).await;
        (lines[1]["salt"], lines[1]["output"]) = ("later".into(), true.into());
        let entries = vec![(list_output_keys(&lines)[0], Outcome::Value(shared))];
        let job = start_blocked_job(&mut cluster, &engines, lines).await;
        let node = cluster.get_gateway();
        // The first part of the job's publication.
        let publish = Command::Publish { tenant: TENANT, last_fault_count: 0, entries };
        if !publishes_during_release {
            node.control().propose(publish.clone()).await.unwrap();
        }
        // The release reads the roots, and then waits for this removal before it announces its own.
        begin_empty_removal(node).await;
        let publishing = async {
            sleep(Duration::from_secs(2)).await;
            assert_eq!(node.control().is_job_released(TENANT, earlier_job), Ok(false));
            node.control().propose(publish).await.unwrap();
        };
        tokio::join!(node.retention.release_job(TENANT, earlier_job), publishing).0.unwrap();
        assert!(is_readable(node, shared.hash).await, "{publishes_during_release}");

        node.control().propose(Command::Cancel { job }).await.unwrap();
        cluster.wait_for_report(job).await;
        wait_until_indexed(&cluster).await;
        assert!(is_readable(node, shared.hash).await);
        node.retention.release_job(TENANT, job).await.unwrap();
        assert!(!is_readable(node, shared.hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_part_of_a_large_publication_follows_the_end_of_its_job() {
    const OUTPUT_COUNT: usize = 3100;
    let mut cluster = Cluster::start(5).await;
    let source = create_step("source", "toolbox", &format!("generate {OUTPUT_COUNT} 1"), &[]);
    let mut lines = vec![cluster.upload_module("toolbox").await, source];
    let leader = &cluster.nodes[&cluster.get_gateway().control().get_status().leader.unwrap()];
    let coordinator = &cluster.nodes[&((leader.transport().get_local_index() + 1) % 5)];
    lines.extend((0..OUTPUT_COUNT).map(|offset| {
        json!({"name": offset.to_string(), "select": "source", "offset": offset, "length": 1})
    }));
    let (job, description) = (JobId([9; 16]), parse_graph(&lines).encode().into());
    coordinator.jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();

    // The payment precedes the parts. The job then ends as it does under a later coordinator.
    let control = leader.control();
    wait_until("the job has paid", || !control.list_payments(job).unwrap().is_empty()).await;
    let (totals, report) = (Default::default(), Attachment::Inline(Default::default()));
    let end = JobEnd { state: EndState::Cancelled, totals, report, finished_at_ms: 0 };
    control.propose(Command::Finish { job, end }).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let lookups = control.lookup_publications(TENANT, &list_output_keys(&lines)).await;
    assert_eq!(lookups.unwrap().iter().filter(|lookup| **lookup != Lookup::NotFound).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_removed_report_of_a_failed_job_is_stored_again() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        create_step("slow", "toolbox", "spin 500000000 sum 777", &[]),
        create_step("failing", "toolbox", "sum invalid", &[]),
    ];
    lines
        .extend((0..200).map(|i| create_step(&i.to_string(), "toolbox", &format!("sum {i}"), &[])));
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let node = cluster.get_gateway();
    let list_large_objects = || {
        let stores = cluster.nodes.values().map(|node| node.store());
        let copies = stores.flat_map(|store| store.list_replicas(Hash::default(), 1000).unwrap());
        Set::from_iter(copies.filter(|copy| copy.handle.size > 1000).map(|copy| copy.handle.hash))
    };
    let inputs = list_large_objects();
    // The job stores its report, and then waits for this removal of an output.
    let begin_removal = |last_epoch, hash| {
        let command =
            RetentionCommand::BeginRemoval { id: REMOVAL_ID, last_epoch, hashes: vec![hash] };
        Command::Retention(TENANT, command)
    };
    let end_removal = |hashes| {
        let command = RetentionCommand::EndRemoval { id: REMOVAL_ID, hashes, jobs: Vec::new() };
        Command::Retention(TENANT, command)
    };
    node.control().propose(begin_removal(0, Object::from_blob("777").handle().hash)).await.unwrap();
    let find_report = || list_large_objects().difference(&inputs).next().copied();
    wait_until("the report is stored", || find_report().is_some()).await;
    let hash = find_report().unwrap();
    assert!(!has_ended(node, job));
    // The sweep does this to a report whose job is slow to finish.
    let commands = vec![end_removal(Vec::new()), begin_removal(1, hash), end_removal(vec![hash])];
    node.control().propose(Command::Batch(commands)).await.unwrap();

    wait_until("the job has ended", || has_ended(node, job)).await;
    let end = node.control().get_job(job).unwrap().unwrap().end.unwrap();
    assert_eq!(end.state, EndState::Failed);
    let Attachment::Stored(report) = end.report else { panic!("the report is inline") };
    assert!(is_readable(node, report.hash).await);
}

#[tokio::test(start_paused = true)]
async fn wait_stores_an_entry_again_that_has_a_tombstone_and_no_later_grant() {
    let mut cluster = Cluster::start(5).await;
    let (_, shared, mut lines) = run_earlier_job(&mut cluster).await;
    lines.push(create_directory_step());
    let job = cluster.run_checked(&lines).await.status.job;
    let node = cluster.get_gateway();
    // This is the state of an entry that was removed, was stored again, and then lost its record.
    commit_unchecked_removal(node, shared.hash, Vec::new(), async {}).await;
    assert!(!is_readable(node, shared.hash).await);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    assert!(is_readable(node, shared.hash).await);
}

#[tokio::test(start_paused = true)]
async fn an_upload_does_not_skip_a_directory_whose_entry_has_a_tombstone_and_no_later_grant() {
    let (cluster, entry) = (Cluster::start(5).await, Object::from_blob("entry"));
    let (node, entry_hash) = (cluster.get_gateway(), entry.handle().hash);
    let tree_hash = put_objects(node, &create_directory(&[entry])).await;
    // This is the state of an entry that was removed, was stored again, and then lost its record.
    commit_unchecked_removal(node, entry_hash, Vec::new(), async {}).await;
    let skipped_hashes = node.retention.find_uploaded_objects(TENANT, &[tree_hash], true).await;
    assert!(skipped_hashes.unwrap().is_empty());
}
