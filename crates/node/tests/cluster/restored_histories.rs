//! Restored clusters whose disks have more or less than their control log.

use crate::deletion::{
    count_copies, create_directory, delete_object, is_readable, put_objects, wait_until,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{Command, DirectoryCopy, EndState};
use hashfold_model::{Answer, AnswerStatus, JobId, NodeIndex, Object, TenantId};
use hashfold_node::{DeletionStatus, JobOptions, ObjectStatus};
use hashfold_store::DiskSnapshot;
use hashfold_transport::Tasks;
use serde_json::Value;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const SETTLING_TIME: Duration = Duration::from_secs(200);

async fn copy_disks(cluster: &mut Cluster, nodes: &[NodeIndex]) -> Vec<DiskSnapshot> {
    nodes.iter().for_each(|node| cluster.crash_node(*node));
    let snapshots = nodes.iter().map(|node| cluster.get_disk(*node).take_snapshot()).collect();
    for node in nodes {
        cluster.start_node(*node).await;
    }
    sleep(SETTLING_TIME).await;
    snapshots
}

/// Stops all nodes, puts back the `snapshots` of the first disks, and marks every disk.
async fn install_copies(cluster: &mut Cluster, snapshots: &[DiskSnapshot], absent: &[NodeIndex]) {
    Vec::from_iter(cluster.nodes.keys().copied()).iter().for_each(|node| cluster.crash_node(*node));
    cluster.disks.iter().zip(snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
    for (disk_nonce, disk) in (1..).zip(&cluster.disks) {
        let copy = DirectoryCopy::open(Arc::new(disk.clone()), &Tasks::simulated()).unwrap();
        copy.unwrap().mark_for_restore(disk_nonce, absent.iter().copied().collect()).await.unwrap();
    }
}

async fn start_nodes(cluster: &mut Cluster, nodes: impl IntoIterator<Item = NodeIndex>) {
    for node in nodes {
        cluster.start_node(node).await;
    }
    sleep(SETTLING_TIME).await;
}

async fn create_empty_tenant(cluster: &Cluster, name: &str) -> TenantId {
    let control = cluster.get_gateway().control();
    control.propose(Command::CreateTenant { name: name.into() }).await.unwrap();
    control.find_tenant(name).unwrap().id
}

fn create_blobs() -> Vec<Object> {
    (0..20).map(|index| Object::from_blob(format!("blob {index}"))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_surviving_disk_gives_a_new_tenant_nothing_of_a_forgotten_one() {
    let mut cluster = Cluster::start(5).await;
    let snapshots = copy_disks(&mut cluster, &[0, 1, 2, 3, 4]).await;
    let (forgotten_tenant, blobs) = (create_empty_tenant(&cluster, "alpha").await, create_blobs());
    let replication = cluster.get_gateway().replication();
    replication.store_objects(forgotten_tenant, 0, blobs.clone()).await.unwrap();
    install_copies(&mut cluster, &snapshots[..4], &[4]).await;
    start_nodes(&mut cluster, 0..4).await;
    let tenant = create_empty_tenant(&cluster, "beta").await;
    start_nodes(&mut cluster, [4]).await;

    let hashes = Vec::from_iter(blobs.iter().map(|blob| blob.handle().hash));
    let statuses = cluster.get_gateway().storage.locate_current_objects(tenant, &hashes).await;
    assert!(!statuses.iter().any(|status| matches!(status, ObjectStatus::Readable(_))));
    assert!(cluster.nodes[&4].control().is_ready());
    sleep(Duration::from_secs(3 * 3600)).await;
    assert!(hashes.iter().all(|hash| count_copies(&cluster, hash) == 0));
}

#[tokio::test(start_paused = true)]
async fn a_surviving_disk_undoes_no_deletion_and_keeps_its_other_uploads() {
    let (mut cluster, blobs) = (Cluster::start(5).await, create_blobs());
    // The surviving disk has replicas of some.
    let objects = blobs.iter().map(|blob| (blob.clone(), blob.handle().hash.get_prefix()));
    cluster.get_gateway().retention.upload_objects(TENANT, objects.collect()).await.unwrap();
    let snapshots = copy_disks(&mut cluster, &[0, 1, 2, 3, 4]).await;
    for index in 0..30 {
        let node = cluster.get_gateway();
        delete_object(node, put_objects(node, &[Object::from_blob(index.to_string())]).await).await;
    }
    put_objects(cluster.get_gateway(), &blobs).await;
    install_copies(&mut cluster, &snapshots[..4], &[4]).await;
    start_nodes(&mut cluster, 0..4).await;
    let hashes = Vec::from_iter(blobs.iter().map(|blob| blob.handle().hash));
    let (deleted_hashes, kept_hashes) = hashes.split_at(15);
    for hash in deleted_hashes {
        assert_eq!(delete_object(cluster.get_gateway(), *hash).await, DeletionStatus::Deleted);
    }
    let is_collected = || deleted_hashes.iter().all(|hash| count_copies(&cluster, hash) == 0);
    wait_until("the copies are collected", is_collected).await;
    start_nodes(&mut cluster, [4]).await;

    for hash in &hashes {
        assert_eq!(is_readable(&cluster.nodes[&4], *hash).await, kept_hashes.contains(hash));
    }
    put_objects(cluster.get_gateway(), &blobs).await;
    assert!(is_readable(&cluster.nodes[&4], hashes[0]).await);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_upload_gives_a_tree_the_root_that_a_restore_has_forgotten() {
    let (mut cluster, blobs) = (Cluster::start(5).await, create_blobs());
    let directories = Vec::from_iter(blobs.chunks(1).map(create_directory));
    let snapshots = copy_disks(&mut cluster, &[0, 1, 2, 3, 4]).await;
    let upload_directories = async |cluster: &Cluster| {
        let retention = &cluster.get_gateway().retention;
        for mut objects in directories.clone() {
            let hashes = Vec::from_iter(objects.iter().map(|object| object.handle().hash));
            let stored = retention.find_uploaded_objects(TENANT, &hashes, true).await.unwrap();
            objects.retain(|object| !stored.contains(&object.handle().hash));
            let position = hashes[0].get_prefix();
            let objects = objects.into_iter().map(|object| (object, position)).collect();
            retention.upload_objects(TENANT, objects).await.unwrap();
        }
    };
    upload_directories(&cluster).await;
    install_copies(&mut cluster, &snapshots[..4], &[4]).await;
    start_nodes(&mut cluster, 0..5).await;
    upload_directories(&cluster).await;
    for blob in &blobs {
        let status = delete_object(cluster.get_gateway(), blob.handle().hash).await;
        assert_ne!(status, DeletionStatus::Deleted);
    }
}

async fn upload_inputs(cluster: &mut Cluster, count: usize, command: &str) -> Vec<Value> {
    let mut lines = Vec::new();
    for index in 0..count {
        let (input, bytes) = (format!("input-{index}"), format!("{count} {index:02000}"));
        lines.push(cluster.upload_scattered_blob(&input, bytes.into()).await);
        lines.push(create_step(&format!("output-{index}"), "toolbox", command, &[&input]));
    }
    lines
}

async fn submit_until_accepted(cluster: &mut Cluster, lines: &[Value]) -> JobId {
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    job
}

/// The manifest of 5 inputs is in the log, and that of 200 in a pack.
#[tokio::test(start_paused = true)]
async fn a_job_whose_packs_a_restore_has_lost_ends_and_blocks_nothing() {
    for input_count in [5, 200] {
        let mut cluster = Cluster::start(7).await;
        let toolbox = cluster.upload_module("toolbox").await;
        let step = create_step("earlier", "toolbox", "echo earlier", &[]);
        let earlier_job = cluster.run_lines(&[toolbox.clone(), step]).await.status.job;
        let snapshots = copy_disks(&mut cluster, &[0, 1, 2, 3, 4, 5]).await;
        let mut lines = vec![toolbox];
        lines.extend(upload_inputs(&mut cluster, input_count, "spin 8000000 length").await);
        let job = submit_until_accepted(&mut cluster, &lines).await;
        let find_entry = || cluster.nodes[&6].control().find_unfinished_job(job);
        let is_accepted = || find_entry().is_some_and(|entry| entry.coverage.is_some());
        wait_until("node 6 has the acceptance", is_accepted).await;
        install_copies(&mut cluster, &snapshots, &[]).await;
        start_nodes(&mut cluster, 0..7).await;

        let node = cluster.get_gateway();
        let end = node.control().get_job(job).unwrap().unwrap().end.expect("the job has ended");
        assert_ne!(end.state, EndState::Succeeded);
        if input_count == 5 {
            let report = timeout(SETTLING_TIME, cluster.wait_for_report(job)).await.unwrap();
            let is_lost = |answer: &Answer| matches!(&answer.status, AnswerStatus::Failed(error) if error.contains("no copy left"));
            assert!(report.outputs.iter().any(is_lost), "{:?}", report.outputs);
        }
        node.maintenance.acknowledge_loss().await.unwrap();
        assert_eq!(node.maintenance.list_stop_blockers(None).await, Vec::<String>::new());
        for job in [job, earlier_job] {
            node.retention.release_job(TENANT, job).await.unwrap();
        }
    }
}
