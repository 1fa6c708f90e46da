//! Deletions and releases are final after the loss of three disks, and a release keeps uploads.

use super::{replace_disks, upload_inputs, wait_until, wait_until_ok_to_stop, wait_until_repaired};
use crate::deletion::{create_directory, delete_object, is_readable, put_objects};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::release::{send_inputs, wait_until_indexed};
use crate::restoration::{count_readable_objects, protect_objects};
use hashfold_model::{Hash, JobId, Object};
use hashfold_node::{DeletionStatus, JobOptions, ObjectStatus, Uploader};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const OBJECT_COUNT: usize = 100;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(7).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster
}

/// Replaces the three disks with the record of `hash`.
pub async fn lose_record(cluster: &mut Cluster, hash: Hash) {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    replace_disks(cluster, &view.select_holders(hash.get_prefix())).await;
    wait_until("the registry lists the loss", async || {
        let mut registries = cluster.nodes.values().map(|node| node.control().get_loss_registry());
        registries.all(|registry| registry.is_ok_and(|registry| !registry.lost_segments.is_empty()))
    })
    .await;
    wait_until_repaired(cluster).await;
}

async fn lose_upload_grant(cluster: &mut Cluster, hash: Hash) {
    // Soon after a loss, a further node may have a replica of the record, which survives the next.
    for loss_count in 0.. {
        let replication = cluster.get_gateway().replication();
        let result = replication.read_grants(TENANT, &[hash], true).await.remove(0);
        if !result.is_ok_and(|object| object.get_grant().get_sending_epoch().is_some()) {
            break;
        }
        assert!(loss_count < 3, "the record has survived {loss_count} losses");
        sleep(Duration::from_secs(120)).await;
        lose_record(cluster, hash).await;
    }
}

fn create_blobs() -> (Vec<Object>, Vec<Hash>) {
    let blobs = (0..OBJECT_COUNT).map(|index| Object::from_blob(index.to_string()));
    blobs.map(|blob| (blob.clone(), blob.handle().hash)).unzip()
}

async fn run_accepted_job(cluster: &mut Cluster, lines: &[Value]) -> JobId {
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    assert!(cluster.wait_for_report(job).await.outputs[0].get_result().is_some());
    job
}

/// Runs a job whose results are the blobs of [`create_blobs`], and one that packs them as inputs.
async fn run_producer_and_consumer(cluster: &mut Cluster) -> [JobId; 2] {
    let (module, (_, hashes)) = (cluster.upload_module("toolbox").await, create_blobs());
    let names = Vec::from_iter((0..OBJECT_COUNT).map(|index| index.to_string()));
    let mut lines = vec![module.clone()];
    lines
        .extend(names.iter().map(|name| create_step(name, "toolbox", &format!("sum {name}"), &[])));
    let producer = cluster.run_lines(&lines).await.status.job;
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    let mut lines = vec![module];
    lines.extend(names.iter().zip(hashes).map(|(name, hash)| json!({"name": name, "hash": hash})));
    lines.push(create_step("output", "toolbox", "checksum", &inputs));
    [producer, run_accepted_job(cluster, &lines).await]
}

async fn release_jobs(cluster: &Cluster, jobs: &[JobId]) {
    for job in jobs {
        cluster.get_gateway().retention.release_job(TENANT, *job).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn no_pack_restores_an_upload_that_was_deleted_without_a_record() {
    let mut cluster = start_cluster().await;
    let inputs = upload_inputs(&mut cluster, OBJECT_COUNT as u32).await;
    let hashes = Vec::from_iter(inputs.iter().map(|(_, hash)| *hash));
    protect_objects(&cluster, &hashes).await;
    lose_record(&mut cluster, hashes[0]).await;
    let retention = &cluster.get_gateway().retention;
    let statuses = retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    assert_eq!(statuses[0].1, DeletionStatus::NotFound);
    assert_eq!(count_readable_objects(&cluster, &hashes).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_release_removes_packed_results_but_not_those_that_were_uploaded_later() {
    for is_restored_first in [false, true] {
        for is_uploaded in [false, true] {
            let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
            let jobs = run_producer_and_consumer(&mut cluster).await;
            if is_uploaded {
                put_objects(cluster.get_gateway(), &blobs).await;
            }
            lose_record(&mut cluster, hashes[0]).await;
            if is_restored_first {
                assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
            }
            release_jobs(&cluster, &jobs).await;
            assert_eq!(
                count_readable_objects(&cluster, &hashes).await,
                if is_uploaded { OBJECT_COUNT } else { 0 },
                "is_restored_first = {is_restored_first}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_takes_the_entries_of_a_packed_tree_whose_record_is_lost() {
    for is_upload in [false, true] {
        let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
        let objects = create_directory(&blobs);
        let tree = objects[OBJECT_COUNT].handle().hash;
        if is_upload {
            put_objects(cluster.get_gateway(), &objects).await;
        }
        let lines = send_inputs(&mut cluster, &objects).await;
        let job = run_accepted_job(&mut cluster, &lines).await;
        lose_record(&mut cluster, tree).await;
        release_jobs(&cluster, &[job]).await;
        let node = cluster.get_gateway();
        if is_upload {
            assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
            node.retention.delete_uploads(TENANT, vec![tree], true, None).await.unwrap();
        }
        assert!(!is_readable(node, tree).await, "is_upload = {is_upload}");
        assert_eq!(count_readable_objects(&cluster, &hashes).await, 0, "is_upload = {is_upload}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_protected_upload_that_a_job_stored_again_after_its_loss() {
    let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
    put_objects(cluster.get_gateway(), &blobs).await;
    protect_objects(&cluster, &hashes).await;
    lose_record(&mut cluster, hashes[0]).await;
    let jobs = run_producer_and_consumer(&mut cluster).await;
    release_jobs(&cluster, &jobs).await;
    assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
}

/// When the tenant uploads the entries of a result.
#[derive(Clone, Copy, Debug, PartialEq)]
enum UploadTime {
    Never,
    BeforeJob,
    AfterIndexing,
}

/// Runs a job that returns a tree of blobs, and rebuilds the lost record of one. Returns the jobs,
/// the tree and that entry.
async fn rebuild_entry(
    cluster: &mut Cluster,
    upload_time: UploadTime,
    is_packed: bool,
) -> (Vec<JobId>, Hash, Object) {
    let module = cluster.upload_module("toolbox").await;
    // Above 4 KiB, a result is placed apart from its record.
    let parts = Vec::from_iter((0..20).map(|index| format!("{index:05000}")));
    let blobs = Vec::from_iter(parts.iter().cloned().map(Object::from_blob));
    if upload_time == UploadTime::BeforeJob {
        put_objects(cluster.get_gateway(), &blobs).await;
    }
    let mut step = create_step("output", "toolbox", "split 20", &["input"]);
    step["result"] = json!("directory");
    let input = json!({"name": "input", "text": parts.concat()});
    let report = cluster.run_lines(&[module.clone(), input, step]).await;
    let (mut jobs, tree) = (vec![report.status.job], report.outputs[0].get_result().unwrap().hash);
    if is_packed {
        let step = create_step("output", "toolbox", "checksum", &["input"]);
        let lines = [module, json!({"name": "input", "hash": tree}), step];
        jobs.push(run_accepted_job(cluster, &lines).await);
    }
    // A manifest must suffice without the index.
    if !is_packed || upload_time == UploadTime::AfterIndexing {
        wait_until_indexed(cluster).await;
    }
    if upload_time == UploadTime::AfterIndexing {
        put_objects(cluster.get_gateway(), &blobs).await;
    }
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let can_be_rebuilt = |hash: &Hash| {
        let holders = view.select_holders(hash.get_prefix());
        let mut others = cluster.nodes.iter().filter(|(index, _)| !holders.contains(index));
        view.select_holders(tree.get_prefix()).iter().any(|index| !holders.contains(index))
            && others.any(|(_, node)| node.store().find_handle(hash).is_some())
    };
    let entry = blobs.iter().map(|blob| blob.handle().hash).find(can_be_rebuilt).unwrap();
    lose_record(cluster, entry).await;
    cluster.wait_for_report(jobs[0]).await;
    assert!(is_readable(cluster.get_gateway(), entry).await, "the record is not rebuilt");
    (jobs, tree, blobs.into_iter().find(|blob| blob.handle().hash == entry).unwrap())
}

async fn is_rebuilt_entry_kept(upload_time: UploadTime, is_packed: bool) -> bool {
    let mut cluster = start_cluster().await;
    let (jobs, tree, entry) = rebuild_entry(&mut cluster, upload_time, is_packed).await;
    release_jobs(&cluster, &jobs).await;
    assert!(!is_readable(cluster.get_gateway(), tree).await);
    is_readable(cluster.get_gateway(), entry.handle().hash).await
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_rebuilt_entry_that_the_deletion_of_a_tree_made_an_upload() {
    let mut cluster = start_cluster().await;
    let (jobs, _, entry) = rebuild_entry(&mut cluster, UploadTime::Never, true).await;
    let (hash, objects) = (entry.handle().hash, create_directory(&[entry]));
    put_objects(cluster.get_gateway(), &objects[1..]).await;
    let status = delete_object(cluster.get_gateway(), objects[1].handle().hash).await;
    assert_eq!(status, DeletionStatus::Deleted);
    lose_upload_grant(&mut cluster, hash).await;
    assert!(is_readable(cluster.get_gateway(), hash).await, "the blob is not restored");
    release_jobs(&cluster, &jobs).await;
    assert!(is_readable(cluster.get_gateway(), hash).await, "the release removed the upload");
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_an_upload_whose_record_was_rebuilt_from_a_result_tree() {
    for is_packed in [false, true] {
        for time in [UploadTime::BeforeJob, UploadTime::AfterIndexing] {
            assert!(
                is_rebuilt_entry_kept(time, is_packed).await,
                "{time:?}, is_packed = {is_packed}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_removes_a_packed_entry_whose_record_was_rebuilt_from_its_tree() {
    assert!(!is_rebuilt_entry_kept(UploadTime::Never, true).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_removes_an_unpacked_entry_whose_record_was_rebuilt_from_its_tree() {
    assert!(!is_rebuilt_entry_kept(UploadTime::Never, false).await, "the entry outlives its job");
}

#[tokio::test(start_paused = true)]
async fn a_release_spares_a_classified_entry_that_was_uploaded_between_two_losses() {
    let mut cluster = start_cluster().await;
    let (jobs, _, entry) = rebuild_entry(&mut cluster, UploadTime::Never, false).await;
    let hash = entry.handle().hash;
    put_objects(cluster.get_gateway(), &[entry]).await;
    lose_upload_grant(&mut cluster, hash).await;
    cluster.wait_for_report(jobs[0]).await;
    release_jobs(&cluster, &jobs).await;
    assert!(is_readable(cluster.get_gateway(), hash).await, "the release removed the upload");
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_packed_input_that_was_uploaded_between_two_losses() {
    let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
    let lines = send_inputs(&mut cluster, &create_directory(&blobs)).await;
    let job = run_accepted_job(&mut cluster, &lines).await;
    lose_record(&mut cluster, hashes[0]).await;
    put_objects(cluster.get_gateway(), &blobs[..1]).await;
    lose_record(&mut cluster, hashes[0]).await;
    assert!(is_readable(cluster.get_gateway(), hashes[0]).await, "the blob is not restored");
    release_jobs(&cluster, &[job]).await;
    assert!(is_readable(cluster.get_gateway(), hashes[0]).await, "the release removed the upload");
}

#[tokio::test(start_paused = true)]
async fn packs_restore_a_description_that_a_release_removed_during_its_submission() {
    let mut cluster = start_cluster().await;
    let (node, module) = (cluster.get_gateway().clone(), cluster.upload_module("toolbox").await);
    for offset_ms in 0..200u8 {
        let lines = [
            module.clone(),
            json!({"name": "padding", "text": format!("{offset_ms:05000}")}),
            create_step("output", "toolbox", "checksum", &["padding"]),
        ];
        let description = Object::from_blob(parse_graph(&lines).encode());
        let (hash, job) = (description.handle().hash, JobId([offset_ms + 50; 16]));
        let earlier_jobs = [run_accepted_job(&mut cluster, &lines).await];
        let submitting = async {
            sleep(Duration::from_millis(offset_ms.into())).await;
            let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
            node.jobs.submit_job(TENANT, job, description.bytes().clone(), options).await.unwrap()
        };
        tokio::join!(release_jobs(&cluster, &earlier_jobs), submitting);
        cluster.wait_for_report(job).await;
        if node.control().read_tombstone(TENANT, hash).unwrap() > 0 {
            drop(node);
            lose_record(&mut cluster, hash).await;
            assert!(is_readable(cluster.get_gateway(), hash).await, "offset_ms = {offset_ms}");
            return;
        }
    }
    panic!("no release overlapped with a submission");
}

async fn read_status(cluster: &Cluster, hash: Hash) -> ObjectStatus {
    cluster.get_gateway().storage.locate_current_objects(TENANT, &[hash]).await.remove(0)
}

#[tokio::test(start_paused = true)]
async fn an_object_that_was_sent_after_its_deletion_is_lost_until_its_next_deletion() {
    for (is_input, index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut cluster = start_cluster().await;
        let objects = create_directory(&[Object::from_blob("entry")]);
        let hash = objects[index].handle().hash;
        put_objects(cluster.get_gateway(), &objects).await;
        for object in objects.iter().rev() {
            let status = delete_object(cluster.get_gateway(), object.handle().hash).await;
            assert_eq!(status, DeletionStatus::Deleted);
        }
        let uploader = Uploader { is_input, ..TENANT.into() };
        let items = objects[..=index].iter().map(|o| (o.clone(), o.handle().hash.get_prefix()));
        cluster.get_gateway().retention.upload_objects(uploader, items.collect()).await.unwrap();
        lose_record(&mut cluster, hash).await;
        let status = read_status(&cluster, hash).await;
        assert_eq!(status, ObjectStatus::Lost, "is_input = {is_input}, index = {index}");
        assert_eq!(delete_object(cluster.get_gateway(), hash).await, DeletionStatus::NotFound);
        assert!(matches!(read_status(&cluster, hash).await, ObjectStatus::Absent(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_that_was_returned_after_its_release_is_lost_until_its_next_release() {
    let mut cluster = start_cluster().await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("output", "toolbox", "sum 7", &[])];
    let report = cluster.run_lines(&lines).await;
    let hash = report.outputs[0].get_result().unwrap().hash;
    release_jobs(&cluster, &[report.status.job]).await;
    let job = cluster.run_lines(&lines).await.status.job;
    lose_record(&mut cluster, hash).await;
    assert_eq!(read_status(&cluster, hash).await, ObjectStatus::Lost);
    release_jobs(&cluster, &[job]).await;
    assert!(matches!(read_status(&cluster, hash).await, ObjectStatus::Absent(_)));
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_lost_upload_that_was_sent_again_as_an_input() {
    for is_sent_during_outage in [false, true] {
        let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
        put_objects(cluster.get_gateway(), &blobs).await;
        let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
        let holders = view.select_holders(hashes[0].get_prefix());
        if is_sent_during_outage {
            holders.iter().for_each(|node| cluster.destroy_node(*node));
            sleep(Duration::from_secs(10)).await;
        } else {
            lose_record(&mut cluster, hashes[0]).await;
        }
        let lines = send_inputs(&mut cluster, &create_directory(&blobs)).await;
        let job = cluster.run_lines(&lines).await.status.job;
        if is_sent_during_outage {
            for node in holders {
                cluster.start_node(node).await;
            }
            wait_until_repaired(&cluster).await;
        }
        let maintenance = &cluster.get_gateway().maintenance;
        wait_until("the loss is acknowledged", async || {
            maintenance.acknowledge_loss().await.is_ok()
        })
        .await;
        release_jobs(&cluster, &[job]).await;
        assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
        assert_eq!(delete_object(cluster.get_gateway(), hashes[0]).await, DeletionStatus::Deleted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_removes_the_inputs_that_were_sent_after_an_acknowledged_loss() {
    let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
    lose_record(&mut cluster, hashes[0]).await;
    cluster.get_gateway().maintenance.acknowledge_loss().await.unwrap();
    let lines = send_inputs(&mut cluster, &create_directory(&blobs)).await;
    let job = cluster.run_lines(&lines).await.status.job;
    release_jobs(&cluster, &[job]).await;
    assert_eq!(count_readable_objects(&cluster, &hashes).await, 0);
}
