//! Cuts the power of an upgraded cluster in each phase of its conversion.

use crate::deletion::wait_until;
use crate::harness::Cluster;
use crate::maintenance::lost_grants::lose_record;
use hashfold_control::{DirectoryCopy, RetentionStatus};
use hashfold_model::{Hash, JobId, Kind, Object, TenantId};
use hashfold_node::{DeletionStatus, Node, ObjectStatus, count_object_records};
use hashfold_replication::Grant;
use hashfold_store::{Disk, SimulatedDisk, Table, Update};
use hashfold_transport::Tasks;
use serde_json::Value;
use std::{fs, path::Path, process::Command, sync::Arc, time::Duration};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../hashfold/tests/upgrade");
const NODE_COUNT: u32 = 7;
/// Settings of format 2, without `execute_twice` or a budget, and with `is_evaluation`.
const EVALUATION_OPTIONS_PREFIX: &[u8] = &[2, 0, 0, 1];

fn load_disk(directory: &Path, node: u32) -> SimulatedDisk {
    let disk = SimulatedDisk::new(node.into());
    for entry in fs::read_dir(directory.join(format!("cluster/node-{node}/store"))).unwrap() {
        let entry = entry.unwrap();
        let file = disk.create_file(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).and_then(|()| file.sync()).unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}

fn find_tenant(node: &Node, name: &str) -> TenantId {
    node.control().find_tenant(name).unwrap().id
}

fn parse_hash(value: &Value) -> Hash {
    value.as_str().unwrap().parse().unwrap()
}

async fn cut_power(cluster: &mut Cluster) {
    (0..NODE_COUNT).for_each(|node| cluster.crash_node(node));
    for node in 0..NODE_COUNT {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
}

fn extract_fixture(commit: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    assert!(
        Command::new("tar")
            .args(["-xJf", &format!("{FIXTURE_DIRECTORY}/{commit}.tar.xz")])
            .current_dir(path)
            .status()
            .unwrap()
            .success()
    );
    directory
}

#[tokio::test(start_paused = true)]
async fn an_earlier_evaluation_is_released_with_the_last_job_that_has_its_steps() {
    let directory = extract_fixture("e766293");
    let disks = (0..NODE_COUNT).map(|node| load_disk(directory.path(), node));
    let cluster = Cluster::start_on_disks(disks.collect()).await;
    let node = cluster.get_gateway();
    let tenant = find_tenant(node, "logged");
    let (evaluations, jobs): (Vec<_>, Vec<_>) = (node.control().list_jobs(tenant, 0, 100).unwrap())
        .into_iter()
        .partition(|entry| entry.spec.options.starts_with(EVALUATION_OPTIONS_PREFIX));
    assert!(!evaluations.is_empty());
    let count_released_evaluations = || {
        let is_released = |job| node.control().is_job_released(tenant, job).unwrap();
        evaluations.iter().filter(|entry| is_released(entry.id)).count()
    };
    let is_indexed =
        || node.control().get_retention_status(tenant).list_unindexed_roots().is_empty();
    for entry in node.control().list_unfinished_jobs().iter() {
        node.jobs.cancel_job(entry.spec.tenant, entry.id).await.unwrap();
    }
    wait_until("the roots are indexed", is_indexed).await;
    assert_eq!(count_released_evaluations(), 0);
    for entry in jobs {
        node.retention.release_job(tenant, entry.id).await.unwrap();
    }
    assert_eq!(count_released_evaluations(), evaluations.len());
}

#[tokio::test(start_paused = true)]
async fn conversion_resumes_after_a_power_loss_in_each_phase() {
    let directory = extract_fixture("e766293");
    let path = directory.path();
    let expected: Value =
        serde_json::from_slice(&fs::read(path.join("expected.json")).unwrap()).unwrap();
    let mut cluster =
        Cluster::start_on_disks((0..NODE_COUNT).map(|node| load_disk(path, node)).collect()).await;
    // It would delay the conversion, and the tests of node processes finish it.
    let job: JobId = expected["unfinished_job"][1]["job"].as_str().unwrap().parse().unwrap();
    let node = cluster.get_gateway();
    node.jobs.cancel_job(find_tenant(node, "unfinished"), job).await.unwrap();

    type IsInPhase = fn(&RetentionStatus) -> bool;
    let phases: [(&str, &str, IsInPhase); 4] = [
        ("logged", "no tree is in a root", |status| {
            status.needs_migration && status.retention.tree_root_count == 0
        }),
        ("logged", "trees are being put into roots", |status| {
            status.needs_migration && status.retention.tree_root_count > 0
        }),
        ("logged", "no root is indexed", |status| {
            !status.needs_migration && status.retention.indexed_roots.is_empty()
        }),
        ("filler", "some roots are indexed", |status| {
            !status.retention.indexed_roots.is_empty() && !status.list_unindexed_roots().is_empty()
        }),
    ];
    for (name, description, is_in_phase) in phases {
        let tenant = find_tenant(cluster.get_gateway(), name);
        let is_due = |node: &Node| is_in_phase(&node.control().get_retention_status(tenant));
        wait_until(description, || cluster.nodes.values().any(is_due)).await;
        cut_power(&mut cluster).await;
    }
    let node = cluster.get_gateway();
    let is_converted = |status: &RetentionStatus| {
        !status.needs_migration && status.list_unindexed_roots().is_empty()
    };
    wait_until("the end of the conversion", || {
        node.control().list_retention_statuses().iter().all(is_converted)
    })
    .await;

    // The peers ran the same graph. Their releases and deletions must take nothing from the others.
    let module = Kind::Blob.hash_bytes(&fs::read(path.join("toolbox.wasm")).unwrap());
    for name in ["checkpointed", "logged"] {
        let (tenant, peer) = (find_tenant(node, name), find_tenant(node, &format!("{name}-peer")));
        for entry in node.control().list_jobs(peer, 0, 100).unwrap() {
            node.retention.release_job(peer, entry.id).await.unwrap();
        }
        let delete_blob = async |tenant, hash| {
            node.retention.delete_uploads(tenant, vec![hash], false, None).await.unwrap()[0].1
        };
        assert_eq!(delete_blob(peer, module).await, DeletionStatus::Deleted);
        assert!(matches!(delete_blob(tenant, module).await, DeletionStatus::UsedByJob(_)));
        let tree_entry = Kind::Blob.hash_bytes(format!("{name} b").as_bytes());
        assert_ne!(delete_blob(tenant, tree_entry).await, DeletionStatus::Deleted);
        assert!(
            node.storage
                .locate_current_objects(tenant, &[tree_entry])
                .await
                .remove(0)
                .into_readable()
                .is_some()
        );

        let price = node.control().get_tenant(tenant).unwrap().totals.price;
        let queries = expected["queries"].as_array().unwrap().iter();
        let reports = queries.filter(|query| {
            query["token"] == name && query["arguments"][0] == "wait" && query["status"] == 0
        });
        let outputs: Vec<&Value> = reports.map(|query| &query["records"][0]).collect();
        assert_eq!(outputs.len(), 4);
        for output in outputs {
            let answer = node
                .jobs
                .verify_step(tenant, parse_hash(&output["computation"]), true)
                .await
                .unwrap();
            assert_eq!(
                answer.get_result().map(|result| result.hash),
                Some(parse_hash(&output["result"])),
                "{answer:?}"
            );
        }
        assert_eq!(node.control().get_tenant(tenant).unwrap().totals.price, price);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_an_earlier_release_deleted_and_stored_again_can_be_lost() {
    for (is_stored_again, delay_s) in [(true, 0), (true, 120), (false, 120)] {
        let directory = extract_fixture("c489607");
        let disks = (0..NODE_COUNT).map(|node| load_disk(directory.path(), node));
        let mut cluster = Cluster::start_on_disks(disks.collect()).await;
        let blob = Object::from_blob(fs::read(directory.path().join("logged/deleted")).unwrap());
        let (node, hash) = (cluster.get_gateway(), blob.handle().hash);
        let tenant = find_tenant(node, "logged");
        let epoch = node.control().read_tombstone(tenant, hash).unwrap();
        assert!(epoch > 0, "the fixture has no tombstone for {hash}");
        if is_stored_again {
            // Like that release, this logs nothing.
            let (grant, blobs) =
                (Grant::for_upload(tenant, epoch), vec![(blob, hash.get_prefix())]);
            node.replication().store_granted_objects(&grant, blobs).await.unwrap();
        }
        for entry in node.control().list_unfinished_jobs().iter() {
            node.jobs.cancel_job(entry.spec.tenant, entry.id).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        lose_record(&mut cluster, hash).await;
        for _ in 0..2 {
            let storage = &cluster.get_gateway().storage;
            match storage.locate_current_objects(tenant, &[hash]).await.remove(0) {
                ObjectStatus::Lost if is_stored_again => {}
                ObjectStatus::Absent(_) if !is_stored_again => {}
                status => panic!("{status:?}; is_stored_again = {is_stored_again}, {delay_s} s"),
            }
            tokio::time::sleep(Duration::from_secs(120)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_expose_a_rolling_backup_whose_logs_are_those_of_a_stopped_cluster() {
    for is_rolling in [false, true] {
        let (directory, tasks) = (extract_fixture("e766293"), Tasks::simulated());
        let disks = Vec::from_iter((0..NODE_COUNT).map(|node| load_disk(directory.path(), node)));
        if is_rolling {
            // The first copy lacks a record that was stored after it.
            let disk = Arc::new(disks[0].clone());
            let table = Table::open(disk, "object_records", <_>::default(), &tasks).unwrap();
            let key = table.scan(Hash::default(), 1).unwrap()[0].0;
            table.update_batch(&[key], |_, _| Update::Delete).unwrap();
            table.sync().await.unwrap();
        }
        for (disk_nonce, disk) in (0..).zip(&disks) {
            let mut copy = DirectoryCopy::open(Arc::new(disk.clone()), &tasks).unwrap().unwrap();
            assert!(copy.needs_record_counts());
            copy.record_counts = count_object_records(copy.disk.clone(), &tasks).unwrap();
            copy.mark_for_restore(disk_nonce, <_>::default()).await.unwrap();
        }
        tasks.shut_down();
        let cluster = Cluster::start_on_disks(disks).await;
        let node = cluster.get_gateway();
        for entry in node.control().list_unfinished_jobs().iter() {
            node.jobs.cancel_job(entry.spec.tenant, entry.id).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(120)).await;
        let lost_segments = node.control().get_loss_registry().unwrap().lost_segments;
        assert_eq!(!lost_segments.is_empty(), is_rolling);
    }
}
