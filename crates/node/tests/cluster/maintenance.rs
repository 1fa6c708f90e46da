//! Replacing disks by the runbook, and the state of a cluster after it has lost data.

mod failure_domains;
mod lost_descriptions;
pub mod lost_grants;
mod lost_roots;
mod lost_shares;

use crate::deletion::{create_directory, is_readable, put_objects};
use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_model::{Coverage, Hash, NodeIndex, Object};
use hashfold_node::{AnswerStatus, DeletionStatus, JobOptions};
use hashfold_replication::LocateError;
use serde_json::{Value, json};
use std::{ops::Range, time::Duration};
use tokio::time::{sleep, timeout};

const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

pub async fn wait_until(description: &str, is_true: impl AsyncFn() -> bool) {
    let polling = async {
        while !is_true().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(WAIT_TIMEOUT, polling).await.unwrap_or_else(|_| panic!("timeout: {description}"));
}

async fn list_blockers(cluster: &Cluster, target: Option<NodeIndex>) -> String {
    cluster.get_gateway().maintenance.list_stop_blockers(target).await.join("; ")
}

async fn wait_until_ok_to_stop(cluster: &Cluster, target: Option<NodeIndex>) {
    wait_until("no blocker", async || list_blockers(cluster, target).await.is_empty()).await;
}

async fn wait_until_repaired(cluster: &Cluster) {
    wait_until("no pending repair", async || {
        let reports = cluster.get_gateway().maintenance.survey_health().await.reports;
        reports.len() == cluster.nodes.len()
            && reports.values().all(|report| report.count_pending_repairs() == 0)
    })
    .await;
}

async fn replace_disks(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|node| cluster.destroy_node(*node));
    for node in nodes {
        cluster.start_node(*node).await;
    }
}

/// Returns each blob's line and hash. A third of them are placed with their records.
async fn upload_inputs(cluster: &mut Cluster, count: u32) -> Vec<(Value, Hash)> {
    let mut inputs = Vec::new();
    for index in 0..count {
        let (name, bytes) = (format!("input-{index}"), format!("{index:02000}").into_bytes());
        let hash = Object::from_blob(bytes.clone()).handle().hash;
        let position = hash.get_prefix().rotate_left(if index % 3 == 0 { 0 } else { 32 });
        inputs.push((cluster.store_object(&name, Object::from_blob(bytes), position).await, hash));
    }
    inputs
}

fn count_copies(cluster: &Cluster, hash: &Hash) -> usize {
    cluster.nodes.values().filter(|node| node.store().is_durable(hash)).count()
}

/// Runs an accepted job that reads all `inputs`.
async fn run_accepted_job(cluster: &mut Cluster, inputs: &[(Value, Hash)]) {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for (index, (line, _)) in inputs.iter().enumerate() {
        let input = line["name"].as_str().unwrap();
        lines.extend([line.clone(), create_step(&index.to_string(), "toolbox", "sum", &[input])]);
    }
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.wait_for_report(job).await;
}

#[tokio::test(start_paused = true)]
async fn replacing_every_disk_keeps_three_copies_and_the_packs_of_finished_jobs() {
    let mut cluster = Cluster::start(7).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    run_accepted_job(&mut cluster, &inputs).await;
    for node in 0..7 {
        wait_until_ok_to_stop(&cluster, Some(node)).await;
        assert!(inputs.iter().all(|(_, hash)| count_copies(&cluster, hash) >= 3));
        replace_disks(&mut cluster, &[node]).await;
    }
    wait_until_ok_to_stop(&cluster, None).await;

    replace_disks(&mut cluster, &[1, 3, 5]).await;
    assert!(inputs.iter().any(|(_, hash)| count_copies(&cluster, hash) == 0));
    wait_until_repaired(&cluster).await;
    let gateway = cluster.get_gateway();
    wait_until("the missing objects are restored without a request", async || {
        let reports = gateway.maintenance.survey_health().await.reports;
        reports.values().all(|report| report.replication.missing_object_count == 0)
    })
    .await;
    let hashes: Vec<Hash> = inputs.iter().map(|(_, hash)| *hash).collect();
    let locations = gateway.storage.locate_or_restore_objects(TENANT, &hashes).await;
    let locations: Vec<_> = locations.into_iter().map(Result::unwrap).collect();
    gateway.storage.fetch_or_restore_objects(TENANT, &locations).await.unwrap();
}

/// Replaces the disk of node 4, while `silent_nodes` do not report their repair for `outage_duration`.
/// Returns whether searches still count that disk as lost when no repair is pending.
async fn is_disk_lost_after_repair(silent_nodes: &[NodeIndex], outage_duration: Duration) -> bool {
    const GET_REPAIR_PROGRESS_METHOD: u16 = 237;
    let mut cluster = Cluster::start(5).await;
    upload_inputs(&mut cluster, 50).await;
    wait_until_ok_to_stop(&cluster, None).await;
    let network = cluster.network.clone();
    silent_nodes.iter().for_each(|node| network.block_method(*node, GET_REPAIR_PROGRESS_METHOD));
    tokio::spawn(async move {
        sleep(outage_duration).await;
        network.heal();
    });
    replace_disks(&mut cluster, &[4]).await;
    wait_until_repaired(&cluster).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    view.stability().iterate_lost_nodes().any(|node| node == 4)
}

#[tokio::test(start_paused = true)]
async fn a_repair_stays_pending_while_nodes_delay_its_confirmation() {
    assert!(!is_disk_lost_after_repair(&[1, 2, 3], Duration::from_secs(45)).await);
}

#[tokio::test(start_paused = true)]
async fn a_repair_is_confirmed_although_a_node_never_reports() {
    assert!(!is_disk_lost_after_repair(&[3], 2 * WAIT_TIMEOUT).await);
}

#[tokio::test(start_paused = true)]
async fn silence_and_a_bare_majority_block_a_stop() {
    let mut cluster = Cluster::start(5).await;
    upload_inputs(&mut cluster, 50).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster.network.isolate_node(4);
    assert!(list_blockers(&cluster, Some(4)).await.contains("node "));
    wait_until_ok_to_stop(&cluster, Some(4)).await;
    assert_eq!(list_blockers(&cluster, Some(3)).await, "node 4 is down");
    cluster.crash_node(3);
    wait_until("the verdict names the majority", async || {
        list_blockers(&cluster, Some(2)).await.contains("2 of 5 voters would remain")
    })
    .await;
    cluster.crash_node(2);
    assert!(list_blockers(&cluster, Some(4)).await.contains("no majority"));
}

#[tokio::test(start_paused = true)]
async fn removing_three_drained_nodes_at_once_is_no_loss() {
    let mut cluster = Cluster::start(8).await;
    upload_inputs(&mut cluster, 50).await;
    wait_until_ok_to_stop(&cluster, None).await;
    for node in 5..8 {
        let removal = hashfold_control::Command::Remove { node };
        cluster.get_gateway().control().propose(removal).await.unwrap();
    }
    let control = cluster.get_gateway().control();
    wait_until("five voters", async || control.get_voters().len() == 5).await;
    wait_until_ok_to_stop(&cluster, None).await;
    assert_eq!(control.get_loss_registry().unwrap().lost_segments, []);
}

#[tokio::test(start_paused = true)]
async fn a_loss_that_includes_a_node_that_has_just_joined_is_reported() {
    let mut cluster = Cluster::start(7).await;
    upload_inputs(&mut cluster, 10).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster.add_node().await;
    let control = cluster.get_gateway().control().clone();
    wait_until("eight voters", async || control.get_voters().len() == 8).await;
    let objects = (0..300u64).map(|index| Object::from_blob(index.to_string()));
    let objects =
        Vec::from_iter(objects.map(|blob| (blob.clone(), blob.handle().hash.get_prefix())));
    cluster.get_gateway().retention.upload_objects(TENANT, objects.clone()).await.unwrap();
    assert!(!control.subscribe_view().borrow().is_stable(7));

    replace_disks(&mut cluster, &[5, 6, 7]).await;
    assert!(objects.iter().any(|(blob, _)| count_copies(&cluster, &blob.handle().hash) == 0));
    wait_until_repaired(&cluster).await;
    assert!(list_blockers(&cluster, None).await.contains("lost all their holders"));
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_reported_across_restarts_and_fails_only_the_steps_that_need_its_data() {
    let mut cluster = Cluster::start(7).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    wait_until_ok_to_stop(&cluster, None).await;
    replace_disks(&mut cluster, &[4, 5, 6]).await;
    wait_until_repaired(&cluster).await;
    for node in 0..7 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    wait_until_repaired(&cluster).await;

    let gateway = cluster.get_gateway().clone();
    let reports = gateway.maintenance.survey_health().await.reports;
    assert!(reports.values().all(|report| report.lost_segment_count > 0 && !report.is_healthy()));
    assert!(list_blockers(&cluster, None).await.contains("lost all their holders"));
    let missing_hashes = reports.values().flat_map(|report| &report.missing_hashes);
    assert!(missing_hashes.clone().all(|hash| count_copies(&cluster, hash) == 0));
    let lost_hash = *missing_hashes.min().expect("an object with a record has no copy");
    assert!(
        gateway.replication().find_stored_objects(TENANT, &[lost_hash], false).await.is_empty()
    );

    let index = inputs.iter().position(|(_, hash)| *hash == lost_hash).unwrap();
    let lines = [
        cluster.upload_module("toolbox").await,
        inputs[index].0.clone(),
        create_step("reader", "toolbox", "sum", &[&format!("input-{index}")]),
        create_step("unrelated", "toolbox", "echo 1", &[]),
    ];
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let acceptance = gateway.jobs.wait_until_accepted(TENANT, job).await;
    assert!(matches!(acceptance, Err(hashfold_node::JobError::Lost(_))), "{acceptance:?}");
    let report = cluster.wait_for_report(job).await;
    assert!(get_error(&report, 0).contains("has no copy left"));
    assert!(matches!(report.outputs[1].status, AnswerStatus::Ok(_)));

    cluster.upload_scattered_blob("input", format!("{index:02000}").into()).await;
    cluster.run_checked(&lines).await;
    wait_until("the uploaded object is not missing", async || {
        let reports = gateway.maintenance.survey_health().await.reports;
        reports.values().all(|report| !report.missing_hashes.contains(&lost_hash))
    })
    .await;
    gateway.maintenance.acknowledge_loss().await.unwrap();
    wait_until_ok_to_stop(&cluster, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_record_on_one_node_that_stays_down_is_never_not_found() {
    let mut cluster = Cluster::start(7).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster.crash_node(6);
    replace_disks(&mut cluster, &[4, 5]).await;
    sleep(Duration::from_secs(1800)).await;
    let hashes: Vec<Hash> = inputs.iter().map(|(_, hash)| *hash).collect();
    let results = cluster.get_gateway().storage.locate_or_restore_objects(TENANT, &hashes).await;
    assert!(results.contains(&Err(LocateError::Unavailable)));
    assert!(!results.contains(&Err(LocateError::NotFound)));
    assert!(!list_blockers(&cluster, Some(6)).await.is_empty());

    cluster.start_node(6).await;
    wait_until_ok_to_stop(&cluster, None).await;
    assert!(hashes.iter().all(|hash| count_copies(&cluster, hash) >= 3));
}

#[tokio::test(start_paused = true)]
async fn an_object_stored_during_a_wide_outage_is_never_not_found_after_it() {
    let mut cluster = Cluster::start(21).await;
    let object = Object::from_blob(b"displaced".to_vec());
    let hash = object.handle().hash;
    let get_view =
        |cluster: &Cluster| cluster.get_gateway().control().subscribe_view().borrow().clone();
    let down_nodes = get_view(&cluster).select_nodes(hash.get_prefix(), 9, |_| true);
    down_nodes.iter().for_each(|node| cluster.crash_node(*node));
    let are_down = async || down_nodes.iter().all(|node| !get_view(&cluster).is_up(*node));
    wait_until("nine nodes are down", are_down).await;
    cluster.store_object("input", object, hash.get_prefix()).await;
    for node in &down_nodes {
        cluster.start_node(*node).await;
    }
    let reader = &cluster.nodes[&down_nodes[0]];
    let mut view = reader.control().subscribe_view();
    drop(view.wait_for(|view| down_nodes.iter().all(|node| view.is_up(*node))).await.unwrap());
    wait_until("the object is found", async || {
        let result = reader.storage.locate_or_restore_objects(TENANT, &[hash]).await.remove(0);
        assert_ne!(result, Err(LocateError::NotFound));
        result.is_ok()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_unknown_hash_is_not_found_after_a_removal_while_two_nodes_are_down() {
    let mut cluster = Cluster::start(7).await;
    upload_inputs(&mut cluster, 50).await;
    // A view that is replaced within seconds is not remembered.
    sleep(Duration::from_secs(10)).await;
    [5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    let gateway = cluster.get_gateway();
    gateway.control().propose(hashfold_control::Command::Remove { node: 4 }).await.unwrap();
    wait_until("six voters", async || gateway.control().get_voters().len() == 6).await;
    let hashes = (0..500u32).map(|n| Object::from_blob(n.to_le_bytes().to_vec()).handle().hash);
    let results = gateway.storage.locate_or_restore_objects(TENANT, &Vec::from_iter(hashes)).await;
    assert!(results.iter().all(|result| *result == Err(LocateError::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn a_step_whose_only_description_is_lost_is_not_worth_a_retry() {
    let mut cluster = Cluster::start(7).await;
    let command = format!("echo {}", "a".repeat(2 * hashfold_control::MAX_INLINE_BYTES));
    let lines =
        [cluster.upload_module("toolbox").await, create_step("a", "toolbox", &command, &[])];
    let graph = parse_graph(&lines);
    let computation = cluster.run_lines(&lines).await.outputs[0].computation;
    wait_until_ok_to_stop(&cluster, None).await;
    let position = Object::from_blob(graph.encode()).handle().hash.get_prefix();
    let holders =
        cluster.get_gateway().control().subscribe_view().borrow().select_holders(position);
    replace_disks(&mut cluster, &holders).await;
    wait_until_repaired(&cluster).await;
    // A cache may still have it.
    cluster.nodes.values().for_each(|node| {
        node.store().remove_objects(&[Object::from_blob(graph.encode()).handle().hash]).unwrap()
    });
    let result = cluster.get_gateway().jobs.evaluate_step(TENANT, computation).await;
    assert!(matches!(result, Err(hashfold_node::JobError::Lost(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_waited_long_for_its_first_view_proves_absence() {
    let mut cluster = Cluster::start(5).await;
    cluster.crash_node(0);
    cluster.network.isolate_node(0);
    cluster.start_node(0).await;
    sleep(Duration::from_secs(10)).await;
    cluster.network.heal();
    wait_until_ok_to_stop(&cluster, None).await;
    let results =
        cluster.nodes[&0].storage.locate_or_restore_objects(TENANT, &[Hash::default()]).await;
    assert_eq!(results, [Err(LocateError::NotFound)]);
}

async fn check_deletion_after_record_loss(waits_for_repair: bool) {
    let mut cluster = Cluster::start(7).await;
    let (input, hash) = upload_inputs(&mut cluster, 1).await.remove(0);
    let step = create_step("a", "toolbox", "length", &["input-0"]);
    let lines = [cluster.upload_module("toolbox").await, input, step];
    let expected = [(hash, DeletionStatus::UsedByJob(cluster.run_lines(&lines).await.status.job))];
    let delete_input = async |cluster: &Cluster| {
        cluster
            .get_gateway()
            .retention
            .delete_uploads(TENANT, vec![hash], false, None)
            .await
            .unwrap()
    };
    // This indexes the job, after which only the input's pin leads to it.
    assert_eq!(delete_input(&cluster).await, expected);
    wait_until_ok_to_stop(&cluster, None).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    replace_disks(&mut cluster, &view.select_holders(hash.get_prefix())).await;
    if waits_for_repair {
        wait_until_repaired(&cluster).await;
    } else {
        // A node that is not up yet would make the search for the record inconclusive.
        wait_until("the new disks hold replicas", async || {
            cluster.nodes.values().all(|node| {
                let view = node.control().subscribe_view().borrow().clone();
                let holders = view.members().iter().filter(|member| member.can_hold_replicas());
                holders.filter(|member| member.incarnation > 0).count() == 3
            })
        })
        .await;
    }
    upload_inputs(&mut cluster, 1).await;
    assert_eq!(delete_input(&cluster).await, expected);
    let registry = cluster.get_gateway().control().get_loss_registry().unwrap();
    assert!(waits_for_repair || registry.lost_segments.is_empty(), "the repair ended too early");
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_an_input_that_was_uploaded_again_after_its_record_was_lost() {
    check_deletion_after_record_loss(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_an_input_whose_lost_record_the_registry_does_not_list_yet() {
    check_deletion_after_record_loss(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_the_entries_of_packed_directories_whose_records_were_lost() {
    let mut cluster = Cluster::start(7).await;
    let (mut inputs, mut file_hashes) = (Vec::new(), Vec::new());
    for index in 0..200 {
        let inner = create_directory(&[Object::from_blob(format!("{index:02000}"))]);
        let objects = [&inner[..1], &create_directory(&inner[1..])].concat();
        let hash = put_objects(cluster.get_gateway(), &objects).await;
        inputs.push(json!({"name": format!("input-{index}"), "hash": hash}));
        file_hashes.push(inner[0].handle().hash);
    }
    let names = Vec::from_iter(inputs.iter().map(|line| line["name"].as_str().unwrap()));
    let step = create_step("a", "toolbox", "echo", &names);
    inputs.extend([cluster.upload_module("toolbox").await, step]);
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&inputs), options).await;
    cluster.wait_for_report(job).await;
    wait_until_ok_to_stop(&cluster, None).await;
    replace_disks(&mut cluster, &[4, 5, 6]).await;
    wait_until_repaired(&cluster).await;

    let node = cluster.get_gateway();
    let deleting = node.retention.delete_uploads(TENANT, file_hashes, false, None);
    for (hash, status) in deleting.await.unwrap() {
        assert_ne!(status, DeletionStatus::Deleted);
        assert!(is_readable(node, hash).await, "status = {status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_without_packs_is_accepted_again_for_a_disk_that_is_promoted() {
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    set_refusal(&engines, |_| true);
    let lines = [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "echo", &[])];
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    replace_disks(&mut cluster, &[4]).await;
    wait_until("the coverage includes the new disk", async || {
        let coverage = cluster.get_gateway().control().get_job(job).unwrap().unwrap().coverage;
        matches!(coverage, Some(Coverage::Replicas { disks }) if disks.contains(&(4, 1)))
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_blocks_a_stop_until_its_loss_is_acknowledged() {
    let mut cluster = Cluster::start(5).await;
    let (_, hash) = upload_inputs(&mut cluster, 1).await[0];
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());
    for is_acknowledged in [false, true] {
        sleep(Duration::from_secs(10)).await;
        for node in 0..5 {
            cluster.crash_node(node);
            cluster.start_node(node).await;
        }
        cluster.wait_until_ready().await;
        wait_until_repaired(&cluster).await;
        let blockers = list_blockers(&cluster, None).await;
        assert_eq!(blockers.contains("have no copy"), !is_acknowledged, "{blockers}");
        cluster.get_gateway().maintenance.acknowledge_loss().await.unwrap();
        wait_until_ok_to_stop(&cluster, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_a_finished_job_survive_the_removal_of_all_their_nodes() {
    let mut cluster = Cluster::start(7).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    run_accepted_job(&mut cluster, &inputs).await;
    for _ in 0..7 {
        cluster.add_node().await;
    }
    wait_until_ok_to_stop(&cluster, None).await;
    let control = cluster.nodes[&7].control().clone();
    let removals = (0..7).map(|node| hashfold_control::Command::Remove { node });
    control.propose(hashfold_control::Command::Batch(removals.collect())).await.unwrap();
    wait_until("seven voters", async || control.get_voters().len() == 7).await;
    (0..7).for_each(|node| cluster.destroy_node(node));

    [8, 10, 12].into_iter().for_each(|node| cluster.destroy_node(node));
    wait_until_restored(&cluster, &inputs).await;
}

/// Some of `inputs` must have lost all their replicas.
async fn wait_until_restored(cluster: &Cluster, inputs: &[(Value, Hash)]) {
    assert!(inputs.iter().any(|(_, hash)| count_copies(cluster, hash) == 0));
    let storage = &cluster.get_gateway().storage;
    let hashes: Vec<Hash> = inputs.iter().map(|(_, hash)| *hash).collect();
    wait_until("the inputs are restored", async || {
        let locations = storage.locate_or_restore_objects(TENANT, &hashes).await;
        let locations: Vec<_> = locations.into_iter().flatten().collect();
        locations.len() == hashes.len()
            && storage.fetch_or_restore_objects(TENANT, &locations).await.is_ok()
    })
    .await;
}

/// Returns once `removed_nodes` have left.
async fn remove_nodes(cluster: &Cluster, removed_nodes: Range<NodeIndex>) {
    // A node that has left does not learn of the later removals.
    let (_, observer) = cluster.nodes.iter().rfind(|(i, _)| !removed_nodes.contains(*i)).unwrap();
    let control = observer.control().clone();
    wait_until("a leader", async || control.wait_for_read_barrier().await.is_ok()).await;
    let expected_count = control.get_voters().len() - removed_nodes.len();
    let removals = removed_nodes.map(|node| hashfold_control::Command::Remove { node });
    control.propose(hashfold_control::Command::Batch(removals.collect())).await.unwrap();
    wait_until("the nodes leave", async || control.get_voters().len() == expected_count).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_fragments_leaves_while_other_nodes_are_down() {
    for (node_count, down_nodes) in [(7, 1..3), (8, 2..3), (10, 2..5)] {
        let mut cluster = Cluster::start(node_count).await;
        let inputs = upload_inputs(&mut cluster, 100).await;
        run_accepted_job(&mut cluster, &inputs).await;
        for node in down_nodes {
            cluster.crash_node(node);
            sleep(Duration::from_secs(300)).await;
        }
        remove_nodes(&cluster, 0..1).await;
        cluster.destroy_node(0);
        assert!(inputs.iter().all(|(_, hash)| count_copies(&cluster, hash) >= 3));
    }
}

#[tokio::test(start_paused = true)]
async fn the_packs_in_the_share_of_a_voter_that_is_down_survive_a_removal() {
    // The names of the packs decide which shares have any.
    for down_node in 7..14 {
        let mut cluster = Cluster::start(7).await;
        let inputs = upload_inputs(&mut cluster, 300).await;
        run_accepted_job(&mut cluster, &inputs).await;
        for _ in 0..7 {
            cluster.add_node().await;
        }
        wait_until_ok_to_stop(&cluster, None).await;
        cluster.crash_node(down_node);
        remove_nodes(&cluster, 0..7).await;
        (0..7).for_each(|node| cluster.destroy_node(node));
        cluster.start_node(down_node).await;
        wait_until_ok_to_stop(&cluster, None).await;

        [9, 10, 12].into_iter().for_each(|node| cluster.destroy_node(node));
        wait_until_restored(&cluster, &inputs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_packs_on_leaving_nodes_that_are_down_survive_their_removal() {
    let mut cluster = Cluster::start(7).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    run_accepted_job(&mut cluster, &inputs).await;
    for _ in 0..7 {
        cluster.add_node().await;
    }
    wait_until_ok_to_stop(&cluster, None).await;
    (0..5).for_each(|node| cluster.crash_node(node));
    let control = cluster.nodes[&7].control().clone();
    wait_until("a leader", async || control.wait_for_read_barrier().await.is_ok()).await;
    let removals = (0..7).map(|node| hashfold_control::Command::Remove { node });
    control.propose(hashfold_control::Command::Batch(removals.collect())).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    wait_until("seven voters", async || control.get_voters().len() == 7).await;

    (0..7).chain([8, 10, 12]).for_each(|node| cluster.destroy_node(node));
    wait_until_restored(&cluster, &inputs).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_down_while_the_highest_indexes_leave_gets_its_fragments() {
    let mut cluster = Cluster::start(10).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster.crash_node(2);
    sleep(Duration::from_secs(30)).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    run_accepted_job(&mut cluster, &inputs).await;
    for node in [9, 8, 7] {
        let control = cluster.get_gateway().control();
        control.propose(hashfold_control::Command::Remove { node }).await.unwrap();
        wait_until("the node leaves", async || control.get_voters().len() == node as usize).await;
        cluster.destroy_node(node);
    }
    cluster.start_node(2).await;
    wait_until_ok_to_stop(&cluster, None).await;

    [1, 3, 5].into_iter().for_each(|node| cluster.destroy_node(node));
    wait_until_restored(&cluster, &inputs).await;
}

#[tokio::test(start_paused = true)]
async fn an_acknowledged_loss_does_not_block_the_removal_of_a_dead_node() {
    let mut cluster = Cluster::start(6).await;
    let (_, hash) = upload_inputs(&mut cluster, 1).await[0];
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());
    sleep(Duration::from_secs(10)).await;
    for node in 0..6 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    wait_until_repaired(&cluster).await;
    assert!(list_blockers(&cluster, None).await.contains("have no copy"));
    cluster.get_gateway().maintenance.acknowledge_loss().await.unwrap();
    wait_until_ok_to_stop(&cluster, Some(3)).await;

    cluster.crash_node(3);
    let view = cluster.get_gateway().control().subscribe_view();
    wait_until("node 3 is down", async || !view.borrow().is_up(3)).await;
    wait_until_ok_to_stop(&cluster, Some(3)).await;
    remove_nodes(&cluster, 3..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_node_with_a_full_disk_is_removed_after_repair() {
    let mut cluster = Cluster::start(6).await;
    let inputs = upload_inputs(&mut cluster, 100).await;
    cluster.get_disk(5).fail_next_syncs(u32::MAX);
    cluster.get_disk(5).set_capacity(Some(0));
    let control = cluster.get_gateway().control().clone();
    control.propose(hashfold_control::Command::Remove { node: 5 }).await.unwrap();
    wait_until("five voters", async || control.get_voters().len() == 5).await;
    cluster.destroy_node(5);
    assert!(inputs.iter().all(|(_, hash)| count_copies(&cluster, hash) >= 3));
}

#[tokio::test(start_paused = true)]
async fn three_dead_nodes_are_removed_only_once_the_loss_is_acknowledged() {
    let mut cluster = Cluster::start(8).await;
    upload_inputs(&mut cluster, 100).await;
    wait_until_ok_to_stop(&cluster, None).await;
    (5..8).for_each(|node| cluster.destroy_node(node));
    let gateway = cluster.get_gateway();
    wait_until("a leader", async || gateway.control().wait_for_read_barrier().await.is_ok()).await;
    for node in 5..8 {
        gateway.control().propose(hashfold_control::Command::Remove { node }).await.unwrap();
    }
    sleep(WAIT_TIMEOUT).await;
    assert_eq!(gateway.control().get_voters().len(), 8);

    gateway.maintenance.acknowledge_loss().await.unwrap();
    wait_until("five voters", async || gateway.control().get_voters().len() == 5).await;
    wait_until_repaired(&cluster).await;
    assert!(list_blockers(&cluster, None).await.contains("lost all their holders"));
}

#[tokio::test(start_paused = true)]
async fn the_only_node_with_slots_may_not_stop_while_a_job_is_unfinished() {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        let descriptor = &mut options.control.descriptor;
        descriptor.slot_count = u32::from(descriptor.address == "node-4:1");
    })
    .await;
    wait_until_ok_to_stop(&cluster, Some(4)).await;
    set_refusal(&engines, |_| true);
    let lines = [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "echo", &[])];
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    wait_until_ok_to_stop(&cluster, Some(3)).await;
    for target in [Some(4), None] {
        assert!(list_blockers(&cluster, target).await.contains("only node 4 can execute"));
    }
    let control = cluster.get_gateway().control().clone();
    use hashfold_control::Command::{Drain, Remove};
    for command in [Drain { node: 4 }, Remove { node: 4 }] {
        let error = control.propose(command).await.unwrap_err();
        assert!(error.to_string().contains("only node 4 can execute"), "{error}");
    }
    cluster.crash_node(4);
    wait_until("node 4 is down", async || !control.subscribe_view().borrow().is_up(4)).await;
    assert!(list_blockers(&cluster, Some(4)).await.contains("only node 4 can execute"));
}

#[tokio::test(start_paused = true)]
async fn a_long_job_renews_its_packs_and_lets_the_horizon_advance() {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    set_refusal(&engines, |_| true);
    for _ in 0..2 {
        cluster.add_node_with_engine(engines[0].clone()).await;
    }
    let control = cluster.get_gateway().control().clone();
    wait_until("seven voters", async || control.get_voters().len() == 7).await;
    let lines = [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "echo", &[])];
    let job = cluster.submit_graph(&parse_graph(&lines), Default::default()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    for _ in 0..20 {
        let before_ms = control.get_pack_horizon_ms() + DAY_MS;
        control.propose(hashfold_control::Command::ExpirePacks { before_ms }).await.unwrap();
        assert_eq!(control.get_pack_horizon_ms(), before_ms);
        sleep(Duration::from_secs(10)).await;
    }
    assert_eq!(control.get_job(job).unwrap().unwrap().end, None);
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_a_finished_job_survive_any_minority_after_removals() {
    let mut cluster = Cluster::start(10).await;
    let inputs = upload_inputs(&mut cluster, 300).await;
    run_accepted_job(&mut cluster, &inputs).await;
    remove_nodes(&cluster, 7..10).await;
    (7..10).for_each(|node| cluster.crash_node(node));
    replace_disks(&mut cluster, &[1, 3, 5]).await;
    cluster.wait_until_ready().await;
    wait_until_repaired(&cluster).await;
    wait_until("every input is readable", async || {
        let is_readable =
            |(_, hash): &(Value, Hash)| crate::deletion::is_readable(cluster.get_gateway(), *hash);
        !futures::future::join_all(inputs.iter().map(is_readable)).await.contains(&false)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_second_wait_recomputes_results_whose_lost_input_was_uploaded_again() {
    let mut cluster = Cluster::start(7).await;
    let (input, input_hash) = upload_inputs(&mut cluster, 2).await.remove(1);
    let mut lines = vec![cluster.upload_module("toolbox").await, input];
    for index in 0..300 {
        let command = format!("concatenate {index}");
        lines.push(create_step(&index.to_string(), "toolbox", &command, &["input-1"]));
    }
    let report = cluster.run_lines(&lines).await;
    let count_lost_results = |cluster: &Cluster| {
        let results = report.outputs.iter().map(|answer| answer.get_result().unwrap());
        results.filter(|result| count_copies(cluster, &result.hash) == 0).count()
    };
    wait_until_ok_to_stop(&cluster, None).await;
    let holders =
        Vec::from_iter((0..7).filter(|node| cluster.nodes[node].store().is_durable(&input_hash)));
    // Only the durable copies of the input and the results survive these restarts.
    for node in 0..7 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    wait_until_ok_to_stop(&cluster, None).await;
    replace_disks(&mut cluster, &holders).await;
    wait_until_repaired(&cluster).await;
    cluster.wait_for_report(report.status.job).await;
    assert!(count_lost_results(&cluster) > 0, "no result is lost with its input");

    upload_inputs(&mut cluster, 2).await;
    cluster.upload_module("toolbox").await;
    cluster.wait_for_report(report.status.job).await;
    assert_eq!(count_lost_results(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn three_drained_nodes_that_stop_hide_no_record() {
    let mut cluster = Cluster::start(8).await;
    let hashes = Vec::from_iter(upload_inputs(&mut cluster, 100).await.into_iter().map(|i| i.1));
    let (control, drained_nodes) = (cluster.nodes[&0].control().clone(), [5, 6, 7]);
    for node in drained_nodes {
        control.propose(hashfold_control::Command::Drain { node }).await.unwrap();
    }
    let get_view = || control.subscribe_view().borrow().clone();
    wait_until("the drains are complete", async || {
        let is_empty = |node| control.find_drain_state((node, 0)).unwrap().has_handed_off;
        drained_nodes.into_iter().all(is_empty) && get_view().stability().is_confirmed()
    })
    .await;
    drained_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    let are_down = async || drained_nodes.iter().all(|node| !get_view().is_up(*node));
    wait_until("the drained nodes are down", are_down).await;

    let storage = &cluster.nodes[&0].storage;
    assert!(storage.locate_or_restore_objects(TENANT, &hashes).await.iter().all(Result::is_ok));
    let unknown_hashes = Vec::from_iter(hashes.iter().map(|hash| Hash(hash.0.map(|byte| !byte))));
    let results = storage.locate_or_restore_objects(TENANT, &unknown_hashes).await;
    assert!(results.iter().all(|result| *result == Err(LocateError::NotFound)));
    let live_nodes = hashfold_model::Set::from_iter(0..5);
    assert!(hashfold_replication::Replication::has_all_records_on(&get_view(), &live_nodes));
}
