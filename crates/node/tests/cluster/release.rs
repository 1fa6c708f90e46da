//! Releasing and expiring jobs, and the pins that make that cheap.

mod abandoned_outputs;
mod clocks;
mod history;
mod late_writes;
mod scope;

use crate::deletion::{
    count_copies, create_directory, delete_object, get_hash, is_readable, put_objects, wait_until,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use futures::future::join_all;
use hashfold_model::{Hash, JobId, Object};
use hashfold_node::{AnswerStatus, DeletionStatus, JobError, JobOptions, JobReport, Uploader};
use hashfold_replication::FencingToken;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn get_result(report: &JobReport) -> Hash {
    report.outputs[0].get_result().unwrap().hash
}

/// A graph with a stored description, and its input.
async fn create_graph(cluster: &mut Cluster, content: &str) -> (Vec<Value>, Hash) {
    let input = cluster.upload_blob("input", content.into(), 1).await;
    let padding = json!({"name": "padding", "text": content.repeat(5000)});
    let step = create_step("output", "toolbox", "checksum", &["input", "padding"]);
    let hash = get_hash(&input);
    (vec![cluster.upload_module("toolbox").await, input, padding, step], hash)
}

pub async fn wait_until_indexed(cluster: &Cluster) {
    let control = cluster.get_gateway().control();
    wait_until("every root is indexed", || {
        control.get_retention_status(TENANT).list_unindexed_roots().is_empty()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn objects_stay_until_their_last_job_is_released() {
    let mut cluster = Cluster::start(5).await;
    let (lines, input) = create_graph(&mut cluster, "first").await;
    let node = cluster.get_gateway().clone();
    let measure_bytes = async || node.replication().measure_stored_bytes(TENANT).await.unwrap();
    let uploaded_bytes = measure_bytes().await;
    let first = cluster.run_checked(&lines).await;
    wait_until_indexed(&cluster).await;
    let second_job = cluster.run_checked(&lines).await.status.job;
    let (result, computation) = (get_result(&first), first.outputs[0].computation);

    assert_eq!(node.retention.release_job(TENANT, first.status.job).await.unwrap(), 0);
    assert_eq!(delete_object(&node, input).await, DeletionStatus::UsedByJob(second_job));
    assert_eq!(delete_object(&node, result).await, DeletionStatus::Result(second_job));
    let verified = node.jobs.verify_step(TENANT, computation, false).await.unwrap();
    assert_eq!(verified.status, first.outputs[0].status);

    // The job of the verification goes with it.
    assert!(node.retention.release_job(TENANT, second_job).await.unwrap() > 0);
    assert_eq!(node.retention.release_job(TENANT, second_job).await.unwrap(), 0);
    assert_eq!((is_readable(&node, result).await, measure_bytes().await), (false, uploaded_bytes));
    wait_until("the result is collected", || count_copies(&cluster, &result) == 0).await;
    assert_eq!(
        node.jobs.lookup_results(TENANT, &[computation]).await.unwrap()[0].status,
        verified.status
    );
    assert_eq!(cluster.wait_for_report(second_job).await.outputs, first.outputs);
    assert!(matches!(
        node.jobs.evaluate_step(TENANT, computation).await,
        Err(JobError::Released(_))
    ));

    let third = cluster.run_checked(&lines).await;
    assert!(is_readable(&node, result).await);
    node.retention.release_job(TENANT, third.status.job).await.unwrap();
    assert_eq!(delete_object(&node, input).await, DeletionStatus::Deleted);
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_result_that_was_uploaded_or_is_another_jobs_input() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let lines = [
        toolbox.clone(),
        create_step("a", "toolbox", "echo uploaded", &[]),
        create_step("b", "toolbox", "echo used", &[]),
    ];
    let report = cluster.run_checked(&lines).await;
    let [uploaded, used] = [0, 1].map(|index| report.outputs[index].get_result().unwrap().hash);
    let node = cluster.get_gateway().clone();
    let bytes =
        node.replication().fetch_by_hash(uploaded, Default::default(), &Default::default()).await;
    put_objects(&node, &[bytes.unwrap()]).await;
    let input = json!({"name": "input", "hash": used});
    let consumer = cluster
        .run_lines(&[toolbox, input, create_step("c", "toolbox", "length", &["input"])])
        .await;

    node.retention.release_job(TENANT, report.status.job).await.unwrap();
    assert!(is_readable(&node, uploaded).await && is_readable(&node, used).await);
    node.retention.release_job(TENANT, consumer.status.job).await.unwrap();
    assert!(is_readable(&node, uploaded).await && !is_readable(&node, used).await);
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_its_result_while_another_job_with_it_is_released() {
    let mut cluster = Cluster::start(5).await;
    for delay_ms in 0..80u8 {
        let (lines, _) = create_graph(&mut cluster, &delay_ms.to_string()).await;
        let first_job = cluster.run_checked(&lines).await.status.job;
        let (node, job) = (&cluster.nodes[&2], JobId([delay_ms + 100; 16]));
        let submission = async {
            sleep(Duration::from_millis(delay_ms.saturating_sub(40).into())).await;
            node.jobs
                .submit_job(TENANT, job, parse_graph(&lines).encode().into(), JobOptions::default())
                .await
                .unwrap();
            cluster.wait_for_report(job).await
        };
        let release = async {
            sleep(Duration::from_millis(40u8.saturating_sub(delay_ms).into())).await;
            cluster.nodes[&3].retention.release_job(TENANT, first_job).await.unwrap()
        };
        let (report, _) = tokio::join!(submission, release);
        assert!(is_readable(node, get_result(&report)).await, "delay {delay_ms} ms");
        let answer = node.jobs.evaluate_step(TENANT, report.outputs[0].computation).await.unwrap();
        assert!(matches!(answer.status, AnswerStatus::Ok(_)), "delay {delay_ms} ms: {answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_job_pins_only_its_new_inputs() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let node = cluster.get_gateway().clone();
    let (mut jobs, mut files) = (Vec::new(), Vec::new());
    for night in 0..4 {
        files.push(Object::from_blob(format!("night {night}")));
        let tree = put_objects(&node, &create_directory(&files)).await;
        let select = json!({"name": "file", "select": "tree", "path": format!("{night:04}")});
        let lines = [
            toolbox.clone(),
            json!({"name": "tree", "hash": tree}),
            select,
            create_step("length", "toolbox", "length", &["file"]),
        ];
        jobs.push((cluster.run_lines(&lines).await.status.job, tree));
        wait_until_indexed(&cluster).await;
    }
    let hashes: Vec<Hash> =
        files.iter().map(|file| file.handle().hash).chain([get_hash(&toolbox)]).collect();
    for object in node.replication().read_grants(TENANT, &hashes, true).await {
        assert_eq!(object.unwrap().get_grant().pins.len(), 1);
    }

    let (last_job, last_tree) = jobs.pop().unwrap();
    for (job, tree) in jobs {
        node.retention.release_job(TENANT, job).await.unwrap();
        assert_eq!(
            node.retention.delete_uploads(TENANT, vec![tree], true, None).await.unwrap()[0].1,
            DeletionStatus::Deleted
        );
    }
    assert_eq!(delete_object(&node, last_tree).await, DeletionStatus::UsedByJob(last_job));
    assert_eq!(delete_object(&node, hashes[0]).await, DeletionStatus::EntryOf(last_tree));
}

#[tokio::test(start_paused = true)]
async fn a_job_expires_no_sooner_than_requested_whatever_the_clocks_read() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        options.clock = hashfold_node::WallClock::from_unix_ms(options.seed % (1 << 44))
    })
    .await;
    let (kept_lines, _) = create_graph(&mut cluster, "kept").await;
    let kept_result = get_result(&cluster.run_checked(&kept_lines).await);
    let (lines, input) = create_graph(&mut cluster, "expiring").await;
    let options = JobOptions { expire_after_ms: Some(60_000), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let result = get_result(&cluster.wait_for_report(job).await);
    let finished_at = Instant::now();
    wait_until_indexed(&cluster).await;
    for node in 0..5 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
        cluster.wait_until_ready().await;
    }

    let node = cluster.get_gateway();
    wait_until("the job expires", || node.control().is_job_released(TENANT, job) == Ok(true)).await;
    assert!(finished_at.elapsed() >= Duration::from_secs(60));
    wait_until("the result is collected", || count_copies(&cluster, &result) == 0).await;
    assert!(is_readable(node, kept_result).await && is_readable(node, input).await);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_job_keeps_its_inputs_and_cannot_be_released() {
    let mut cluster = Cluster::start(5).await;
    let (lines, input) = create_graph(&mut cluster, "input").await;
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let node = cluster.get_gateway();
    let (released, status) =
        tokio::join!(node.retention.release_job(TENANT, job), delete_object(node, input));
    assert!(matches!(released, Err(JobError::Unfinished(_))), "{released:?}");
    assert_eq!(status, DeletionStatus::UsedByJob(job));
    assert!(matches!(
        node.retention.release_job(TENANT, JobId([7; 16])).await,
        Err(JobError::NotFound)
    ));
}

#[tokio::test(start_paused = true)]
async fn concurrent_releases_remove_the_result_that_their_jobs_share() {
    let mut cluster = Cluster::start(5).await;
    let (lines, _) = create_graph(&mut cluster, "shared").await;
    let reports = [cluster.run_checked(&lines).await, cluster.run_checked(&lines).await];
    wait_until_indexed(&cluster).await;
    let release_job = |index: u32| {
        cluster.nodes[&index].retention.release_job(TENANT, reports[index as usize].status.job)
    };
    tokio::try_join!(release_job(0), release_job(1)).unwrap();
    assert!(!is_readable(cluster.get_gateway(), get_result(&reports[0])).await);
}

#[tokio::test(start_paused = true)]
async fn repeated_releases_remove_the_result_that_their_interrupted_attempts_kept_for_each_other() {
    let mut cluster = Cluster::start(5).await;
    let mut reports = Vec::new();
    for name in ["first", "second"] {
        let (mut lines, _) = create_graph(&mut cluster, "shared").await;
        lines.push(json!({"name": name, "text": format!("{name:5000}")}));
        lines.push(create_step("length", "toolbox", "length", &[name]));
        reports.push(cluster.run_checked(&lines).await);
    }
    wait_until_indexed(&cluster).await;
    let jobs = [reports[0].status.job, reports[1].status.job];
    let releases = async {
        let release_job = |node: u32, job| cluster.nodes[&node].retention.release_job(TENANT, job);
        tokio::join!(release_job(3, jobs[0]), release_job(4, jobs[1]))
    };
    let control = cluster.get_gateway().control();
    let are_released = || jobs.iter().all(|job| control.is_job_released(TENANT, *job) == Ok(true));
    tokio::select! {
        biased;
        () = wait_until("both jobs are released", are_released) => {}
        _ = releases => panic!("the releases were not interrupted"),
    }
    [3, 4].into_iter().for_each(|node| cluster.crash_node(node));
    for node in [3, 4] {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    assert!(is_readable(cluster.get_gateway(), get_result(&reports[0])).await);
    for job in jobs {
        cluster.get_gateway().retention.release_job(TENANT, job).await.unwrap();
    }
    assert!(!is_readable(cluster.get_gateway(), get_result(&reports[0])).await);
}

#[tokio::test(start_paused = true)]
async fn a_description_that_was_restored_from_a_pack_is_removed_with_its_job() {
    let mut cluster = Cluster::start(5).await;
    let (lines, _) = create_graph(&mut cluster, "restored").await;
    let job = cluster.run_checked(&lines).await.status.job;
    let (node, description) =
        (cluster.get_gateway(), Object::from_blob(parse_graph(&lines).encode()));
    let hash = description.handle().hash;
    assert!(is_readable(node, hash).await);
    let grant = FencingToken { tenant: TENANT, epoch: 0 }.create_restoration_grant(true);
    node.replication()
        .restore_objects(&grant, vec![(description, hash.get_prefix())])
        .await
        .unwrap();
    node.retention.release_job(TENANT, job).await.unwrap();
    assert!(!is_readable(node, hash).await);
}

/// Sends `objects` as `run` does, and returns a graph that reads the last one.
pub async fn send_inputs(cluster: &mut Cluster, objects: &[Object]) -> Vec<Value> {
    let (node, uploader) =
        (cluster.get_gateway(), Uploader { tenant: TENANT, is_input: true, client_epoch: None });
    let hashes = Vec::from_iter(objects.iter().map(|object| object.handle().hash));
    let stored = node.retention.find_uploaded_objects(uploader, &hashes, false).await.unwrap();
    let missing = objects.iter().filter(|object| !stored.contains(&object.handle().hash));
    let missing = missing.map(|object| (object.clone(), 0)).collect();
    node.retention.upload_objects(uploader, missing).await.unwrap();
    vec![
        cluster.upload_module("toolbox").await,
        json!({"name": "tree", "hash": hashes.last()}),
        json!({"name": "file", "select": "tree", "path": "0000"}),
        create_step("length", "toolbox", "length", &["file"]),
    ]
}

#[tokio::test(start_paused = true)]
async fn inputs_are_removed_with_their_last_job_unless_they_are_uploads_too() {
    let mut cluster = Cluster::start(5).await;
    let node = cluster.get_gateway().clone();
    let [old, shared, uploaded, entry, new] =
        ["old", "shared", "uploaded", "entry", "new"].map(Object::from_blob);
    let first = create_directory(&[old, shared.clone(), uploaded.clone(), entry.clone()]);
    let lines = send_inputs(&mut cluster, &first).await;
    let first_job = cluster.run_lines(&lines).await.status.job;
    put_objects(&node, &[uploaded]).await;
    put_objects(&node, &create_directory(&[entry])).await;
    let list_readable = async |objects: &[Object]| {
        join_all(objects.iter().map(|object| is_readable(&node, object.handle().hash))).await
    };

    // The next job has not started yet.
    let second = create_directory(&[new, shared]);
    let lines = send_inputs(&mut cluster, &second).await;
    node.retention.release_job(TENANT, first_job).await.unwrap();
    assert_eq!(list_readable(&first).await, [false, true, true, true, false]);

    let jobs = [cluster.run_lines(&lines).await, cluster.run_lines(&lines).await];
    node.retention.release_job(TENANT, jobs[0].status.job).await.unwrap();
    assert_eq!(list_readable(&second).await, [true; 3]);
    node.retention.release_job(TENANT, jobs[1].status.job).await.unwrap();
    assert_eq!(list_readable(&second).await, [false; 3]);
}

#[tokio::test(start_paused = true)]
async fn trees_count_toward_the_stored_bytes() {
    let cluster = Cluster::start(5).await;
    let (node, objects) = (cluster.get_gateway(), create_directory(&[Object::from_blob("file")]));
    let tree = put_objects(node, &objects).await;
    let expected_bytes = objects.iter().map(|object| object.bytes().len() as u64).sum();
    assert_eq!(node.replication().measure_stored_bytes(TENANT).await, Ok(expected_bytes));
    assert_eq!(delete_object(node, tree).await, DeletionStatus::Deleted);
    assert_eq!(node.replication().measure_stored_bytes(TENANT).await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_the_inputs_of_steps_that_it_has_not_returned() {
    let mut cluster = Cluster::start(5).await;
    let objects = create_directory(&[Object::from_blob("file")]);
    let mut lines = send_inputs(&mut cluster, &objects).await;
    let first_job = cluster.run_lines(&lines).await.status.job;
    lines.pop();
    let mut aborted = create_step("aborted", "toolbox", "checksum", &["file"]);
    aborted["limits"] = json!({"fuel": 1});
    lines.push(aborted);
    assert_eq!(cluster.run_lines(&lines).await.outputs[0].get_result(), None);
    cluster.get_gateway().retention.release_job(TENANT, first_job).await.unwrap();
    assert!(is_readable(cluster.get_gateway(), objects[0].handle().hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_whose_objects_are_unreachable_is_completed_later() {
    let mut cluster = Cluster::start(5).await;
    let objects = create_directory(&[Object::from_blob("file")]);
    let lines = send_inputs(&mut cluster, &objects).await;
    let job = cluster.run_lines(&lines).await.status.job;
    wait_until_indexed(&cluster).await;
    // Only a node that is down has the tree.
    let [file, tree] = [0, 1].map(|index| objects[index].handle().hash);
    let holder = *cluster.nodes.iter().rfind(|(_, n)| n.store().is_durable(&tree)).unwrap().0;
    cluster.crash_node(holder);
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[tree]).unwrap());
    cluster.get_gateway().retention.release_job(TENANT, job).await.unwrap_err();
    cluster.start_node(holder).await;
    wait_until("the input is collected", || count_copies(&cluster, &file) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_log_is_behind_finds_the_job_that_has_replaced_a_released_one() {
    let mut cluster = Cluster::start(5).await;
    let (lines, _) = create_graph(&mut cluster, "replaced").await;
    let report = cluster.run_checked(&lines).await;
    let leader = cluster.get_gateway().control().get_status().leader;
    let index = if leader == Some(4) { 3 } else { 4 };
    cluster.nodes[&index].retention.release_job(TENANT, report.status.job).await.unwrap();
    cluster.get_disk(index).set_sync_latency(Duration::from_millis(500));
    cluster.run_checked(&lines).await;
    let computation = report.outputs[0].computation;
    cluster.nodes[&index].jobs.describe_step(TENANT, computation).await.unwrap();
}
