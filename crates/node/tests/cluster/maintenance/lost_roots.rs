//! Removals while a retained job's directory or description is only in a pack.

use super::{replace_disks, wait_until, wait_until_ok_to_stop, wait_until_repaired};
use crate::acceptance::READ_FRAGMENT;
use crate::deletion::{create_directory, delete_object, get_hash, is_readable};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::release::{send_inputs, wait_until_indexed};
use hashfold_control::{Attachment, Command};
use hashfold_model::{Hash, JobId, Object};
use hashfold_node::{DeletionStatus, JobError, JobOptions};
use hashfold_store::Disk;
use serde_json::{Value, json};

/// The lines of a graph that reads `input`, and is too large for a log entry.
fn create_lines(module: &Value, input: Hash) -> [Value; 4] {
    let padding = json!({"name": "padding", "text": "a".repeat(10_000)});
    let step = create_step("output", "toolbox", "checksum", &["input", "padding"]);
    [module.clone(), json!({"name": "input", "hash": input}), padding, step]
}

/// Returns the hash of the job's description.
async fn run_accepted_job(cluster: &mut Cluster, lines: &[Value]) -> Hash {
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    assert!(cluster.wait_for_report(job).await.outputs[0].get_result().is_some());
    let entry = cluster.get_gateway().control().get_job(job).unwrap().unwrap();
    let Attachment::Stored(handle) = entry.spec.description else { panic!("inline description") };
    handle.hash
}

/// One job names a file. An accepted job names it only through a directory.
struct Fixture {
    cluster: Cluster,
    file_job: JobId,
    file: Hash,
    tree: Hash,
    /// That of the accepted job.
    description: Hash,
}

impl Fixture {
    async fn start() -> Self {
        let mut cluster = Cluster::start(7).await;
        let objects = create_directory(&[Object::from_blob(vec![7; 5000])]);
        let [file, tree] = [0, 1].map(|index| objects[index].handle().hash);
        let module = send_inputs(&mut cluster, &objects).await.remove(0);
        let file_job = cluster.run_lines(&create_lines(&module, file)).await.status.job;
        let description = run_accepted_job(&mut cluster, &create_lines(&module, tree)).await;
        wait_until_indexed(&cluster).await;
        wait_until_ok_to_stop(&cluster, None).await;
        Self { cluster, file_job, file, tree, description }
    }

    async fn lose_record_and_copies(&mut self, hash: Hash) {
        let view = self.cluster.get_gateway().control().subscribe_view().borrow().clone();
        replace_disks(&mut self.cluster, &view.select_holders(hash.get_prefix())).await;
        wait_until("the registry lists the loss", async || {
            let mut registries =
                self.cluster.nodes.values().map(|n| n.control().get_loss_registry());
            registries
                .all(|registry| registry.is_ok_and(|registry| !registry.lost_segments.is_empty()))
        })
        .await;
        wait_until_repaired(&self.cluster).await;
        let replication = self.cluster.get_gateway().replication();
        let results = replication.locate_objects(Some(TENANT), &[hash, self.file]).await;
        assert!(matches!(results[..], [Err(_), Ok(_)]), "{results:?}");
        remove_copies(&self.cluster, hash);
    }
}

/// Leaves only a part of each reserve, so that the disks take log entries but no objects.
fn fill_disks(cluster: &Cluster) {
    for disk in cluster.nodes.keys().map(|node| cluster.get_disk(*node)) {
        // This makes the deficit larger than what eviction and compaction can free.
        disk.create_file("padding").unwrap().write_at(0, &vec![0; 32 << 20]).unwrap();
        disk.set_capacity(Some(disk.get_used_bytes() * 26 / 25));
    }
}

/// No pack decodes until the network is healed.
fn block_packs(cluster: &Cluster) {
    cluster.nodes.keys().for_each(|node| cluster.network.block_method(*node, READ_FRAGMENT));
}

fn remove_copies(cluster: &Cluster, hash: Hash) {
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_the_entries_of_a_packed_tree_whose_record_is_lost() {
    let mut fixture = Fixture::start().await;
    fixture.lose_record_and_copies(fixture.tree).await;
    let node = fixture.cluster.get_gateway();
    assert!(node.retention.release_job(TENANT, fixture.file_job).await.unwrap() > 0);
    assert!(is_readable(node, fixture.file).await);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_keeps_the_entries_of_a_packed_tree_whose_copies_are_lost() {
    let fixture = Fixture::start().await;
    fixture.cluster.get_gateway().retention.release_job(TENANT, fixture.file_job).await.unwrap();
    remove_copies(&fixture.cluster, fixture.tree);
    let status = delete_object(fixture.cluster.get_gateway(), fixture.file).await;
    assert_eq!(status, DeletionStatus::EntryOf(fixture.tree));
}

#[tokio::test(start_paused = true)]
async fn a_removal_is_unavailable_until_a_lost_tree_is_restored_or_its_pack_expires() {
    for does_pack_expire in [false, true] {
        let mut fixture = Fixture::start().await;
        fixture.lose_record_and_copies(fixture.tree).await;
        block_packs(&fixture.cluster);
        let node = fixture.cluster.get_gateway();
        let result = node.retention.release_job(TENANT, fixture.file_job).await;
        assert!(result.unwrap_err().to_string().contains("cannot be restored yet"));
        if does_pack_expire {
            let before_ms = node.control().get_pack_horizon_ms() + 30 * 24 * 3600 * 1000;
            node.control().propose(Command::ExpirePacks { before_ms }).await.unwrap();
        } else {
            fixture.cluster.network.heal();
        }
        let release_job = async || node.retention.release_job(TENANT, fixture.file_job).await;
        wait_until("the release succeeds", async || release_job().await.is_ok()).await;
        assert_eq!(is_readable(node, fixture.file).await, !does_pack_expire);
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_on_full_disks_reads_a_lost_tree_from_its_pack_and_keeps_its_entries() {
    let mut fixture = Fixture::start().await;
    fixture.lose_record_and_copies(fixture.tree).await;
    fill_disks(&fixture.cluster);
    let node = fixture.cluster.get_gateway();
    assert!(node.retention.release_job(TENANT, fixture.file_job).await.unwrap() > 0);
    assert!(is_readable(node, fixture.file).await);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_keeps_the_inputs_of_a_job_whose_description_cannot_be_restored_yet() {
    let mut fixture = Fixture::start().await;
    fixture.lose_record_and_copies(fixture.description).await;
    block_packs(&fixture.cluster);
    let retention = &fixture.cluster.get_gateway().retention;
    let delete_input = || retention.delete_uploads(TENANT, vec![fixture.tree], true, None);
    let result = delete_input().await;
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");
    fixture.cluster.network.heal();
    wait_until("the deletion is decided", async || delete_input().await.is_ok()).await;
    assert!(matches!(delete_input().await.unwrap()[0].1, DeletionStatus::UsedByJob(_)));
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_the_entries_of_a_tree_that_had_no_copy_when_it_was_indexed() {
    let mut cluster = Cluster::start(7).await;
    let objects = create_directory(&[Object::from_blob(vec![7; 5000])]);
    let [file, tree] = [0, 1].map(|index| objects[index].handle().hash);
    let module = send_inputs(&mut cluster, &objects).await.remove(0);
    run_accepted_job(&mut cluster, &create_lines(&module, tree)).await;
    let node = cluster.get_gateway();
    assert!(node.control().get_retention_status(TENANT).retention.indexed_roots.is_empty());
    remove_copies(&cluster, tree);
    wait_until_indexed(&cluster).await;
    assert_eq!(delete_object(node, file).await, DeletionStatus::EntryOf(tree));
}

#[tokio::test(start_paused = true)]
async fn a_job_is_not_indexed_without_a_description_that_its_packs_have() {
    let mut cluster = Cluster::start(7).await;
    let module = cluster.upload_module("toolbox").await;
    let file = get_hash(&cluster.upload_blob("input", vec![7; 5000], 0).await);
    let description = run_accepted_job(&mut cluster, &create_lines(&module, file)).await;
    remove_copies(&cluster, description);
    block_packs(&cluster);
    let node = cluster.get_gateway();
    assert!(node.control().get_retention_status(TENANT).retention.indexed_roots.is_empty());
    // Every deletion tries to index the roots.
    assert_eq!(delete_object(node, Hash::default()).await, DeletionStatus::NotFound);
    cluster.network.heal();
    let status = delete_object(node, file).await;
    assert!(matches!(status, DeletionStatus::UsedByJob(_)), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_an_input_that_its_base_reached_through_a_lost_tree_or_description() {
    for is_tree_lost in [true, false] {
        let mut cluster = Cluster::start(7).await;
        let objects = create_directory(&[Object::from_blob(vec![7; 5000])]);
        let [file, tree] = [0, 1].map(|index| objects[index].handle().hash);
        let module = send_inputs(&mut cluster, &objects).await.remove(0);
        let mut jobs = Vec::new();
        // Each job is the base of the next, and has its own description.
        for (index, input) in [file, tree, file].into_iter().enumerate() {
            let mut lines = create_lines(&module, input);
            lines[2]["text"] = json!(index.to_string().repeat(10_000));
            jobs.push(cluster.run_lines(&lines).await.status.job);
            wait_until_indexed(&cluster).await;
        }
        let node = cluster.get_gateway();
        let base = node.control().get_job(jobs[1]).unwrap().unwrap();
        let description = base.spec.description.find_stored_hash().unwrap();
        remove_copies(&cluster, if is_tree_lost { tree } else { description });
        node.retention.release_job(TENANT, jobs[0]).await.unwrap();
        assert!(is_readable(node, file).await, "is_tree_lost: {is_tree_lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_keep_their_inputs_after_a_rerun_has_replaced_a_description_lost_before_indexing() {
    for (is_description_lost, releases_rerun) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start(7).await;
        let object = Object::from_blob(vec![7; 5000]);
        let file = object.handle().hash;
        let module = send_inputs(&mut cluster, &[object]).await.remove(0);
        let mut lines = Vec::from(create_lines(&module, file));
        let first_job = cluster.run_lines(&lines).await.status.job;
        wait_until_indexed(&cluster).await;

        // Most objects of the rerun get this job's pin, so this job becomes its base. It shares
        // no result with the first job.
        lines[2]["text"] = json!("b".repeat(10_000));
        let create_echo = |index| create_step(index, "toolbox", &format!("echo {index}"), &[]);
        lines.extend(["1", "2", "3", "4", "5", "6"].map(create_echo));
        let base = cluster.run_lines(&lines).await.status.job;
        let node = cluster.get_gateway().clone();
        assert!(!node.control().get_retention_status(TENANT).list_unindexed_roots().is_empty());
        let description = node.control().get_job(base).unwrap().unwrap().spec.description;
        if is_description_lost {
            remove_copies(&cluster, description.find_stored_hash().unwrap());
        }
        wait_until_indexed(&cluster).await;
        let rerun = cluster.run_lines(&lines).await.status.job;
        wait_until_indexed(&cluster).await;

        for job in releases_rerun.then_some(rerun).into_iter().chain([first_job]) {
            node.retention.release_job(TENANT, job).await.unwrap();
        }
        assert!(is_readable(&node, file).await, "{:?}", (is_description_lost, releases_rerun));
    }
}
