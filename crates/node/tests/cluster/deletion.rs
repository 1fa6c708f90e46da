//! Deleting uploads, also beside uploads and submissions that name them.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use futures::future::join_all;
use hashfold_control::{Command, Quotas};
use hashfold_model::{Hash, JobId, Object, Tree, TreeEntry};
use hashfold_node::{DeletionStatus, JobError, JobOptions, Node, ObjectStatus};
use hashfold_replication::{LocateError, StoreError};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub fn get_hash(line: &Value) -> Hash {
    line["hash"].as_str().unwrap().parse().unwrap()
}

pub fn count_copies(cluster: &Cluster, hash: &Hash) -> usize {
    cluster.nodes.values().filter(|node| node.store().is_durable(hash)).count()
}

/// Waits in simulated time.
pub async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout until {description}");
        sleep(Duration::from_millis(1)).await;
    }
}

pub async fn delete_object(node: &Node, hash: Hash) -> DeletionStatus {
    node.retention.delete_uploads(TENANT, vec![hash], false, None).await.unwrap()[0].1
}

pub async fn is_readable(node: &Node, hash: Hash) -> bool {
    match node.storage.locate_current_objects(TENANT, &[hash]).await.remove(0) {
        ObjectStatus::Readable(location) => {
            node.storage.fetch_or_restore_objects(TENANT, &[location]).await.is_ok()
        }
        _ => false,
    }
}

/// `entries`, and then their tree.
pub fn create_directory(entries: &[Object]) -> Vec<Object> {
    let create_entry = |(index, entry): (usize, &Object)| TreeEntry {
        name: format!("{index:04}"),
        handle: entry.handle(),
    };
    let tree = Tree::new(entries.iter().enumerate().map(create_entry).collect()).unwrap();
    entries.iter().cloned().chain([Object::from_tree(&tree)]).collect()
}

fn list_hashes(objects: &[Object]) -> Vec<Hash> {
    objects.iter().map(|object| object.handle().hash).collect()
}

/// Does what the client does, and returns the hash of the last object.
pub async fn put_objects(node: &Node, objects: &[Object]) -> Hash {
    let hashes = list_hashes(objects);
    loop {
        let uploaded_hashes =
            node.retention.find_uploaded_objects(TENANT, &hashes, false).await.unwrap();
        let missing =
            objects.iter().filter(|object| !uploaded_hashes.contains(&object.handle().hash));
        match node
            .retention
            .upload_objects(TENANT, missing.map(|object| (object.clone(), 0)).collect())
            .await
        {
            Err(StoreError::UnknownEntry { .. }) => {}
            result => return result.map(|()| hashes[hashes.len() - 1]).unwrap(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_uploads_that_no_publication_reaches_are_deleted() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let used = cluster.upload_blob("used", b"used".to_vec(), 1).await;
    let undemanded = cluster.upload_blob("undemanded", b"undemanded".to_vec(), 2).await;
    let mut output = create_step("output", "toolbox", "length", &["used"]);
    output["output"] = true.into();
    let hashes = vec![get_hash(&used), get_hash(&undemanded), Hash::default()];
    let lines = [
        toolbox,
        used,
        undemanded,
        output,
        create_step("other", "toolbox", "length", &["undemanded"]),
    ];
    let job = cluster.run_checked(&lines).await.status.job;
    let gateway = cluster.get_gateway();

    let statuses =
        gateway.retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    let statuses: Vec<_> = statuses.iter().map(|(_, status)| *status).collect();
    assert_eq!(
        statuses,
        [DeletionStatus::UsedByJob(job), DeletionStatus::Deleted, DeletionStatus::NotFound]
    );
    wait_until("the copies are collected", || count_copies(&cluster, &hashes[1]) == 0).await;
    assert_eq!(count_copies(&cluster, &hashes[0]), 3);

    let description = parse_graph(&lines).encode().into();
    let result =
        gateway.jobs.submit_job(TENANT, JobId([9; 16]), description, JobOptions::default()).await;
    assert!(
        matches!(&result, Err(JobError::UnknownObjects(unknown)) if *unknown == [hashes[1]]),
        "{result:?}"
    );
    cluster.upload_blob("undemanded", b"undemanded".to_vec(), 2).await;
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn the_entries_of_other_trees_stay() {
    let cluster = Cluster::start(5).await;
    let node = cluster.get_gateway();
    let [unused, shared, nested] = ["unused", "shared", "nested"].map(Object::from_blob);
    let kept_tree = put_objects(node, &create_directory(std::slice::from_ref(&shared))).await;
    let inner = create_directory(&[nested]);
    let objects = [&inner[..1], &create_directory(&[unused, shared, inner[1].clone()])].concat();
    let outer_tree = put_objects(node, &objects).await;
    let [nested, unused, shared, inner_tree, _] = list_hashes(&objects)[..] else { unreachable!() };

    assert_eq!(delete_object(node, unused).await, DeletionStatus::EntryOf(outer_tree));
    let statuses =
        node.retention.delete_uploads(TENANT, vec![outer_tree], true, None).await.unwrap();
    let deleted = DeletionStatus::Deleted;
    let expected = [
        (outer_tree, deleted),
        (unused, deleted),
        (shared, DeletionStatus::EntryOf(kept_tree)),
        (inner_tree, deleted),
        (nested, deleted),
    ];
    assert_eq!(statuses, expected);

    // Without recursion, the entries remain uploads, and keep their own entries.
    put_objects(node, &objects).await;
    assert_eq!(delete_object(node, outer_tree).await, deleted);
    assert_eq!(delete_object(node, nested).await, DeletionStatus::EntryOf(inner_tree));
    assert_eq!(delete_object(node, unused).await, deleted);
}

#[tokio::test(start_paused = true)]
async fn either_the_submission_or_the_deletion_wins_a_race() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let mut started_count = 0;
    for delay_ms in 0..60u8 {
        let input = cluster.upload_blob("input", vec![delay_ms; 100], 1).await;
        let hash = get_hash(&input);
        let lines =
            [toolbox.clone(), input, create_step("output", "toolbox", "checksum", &["input"])];
        let job = JobId([delay_ms; 16]);
        let submission = async {
            sleep(Duration::from_millis(delay_ms.into())).await;
            let description = parse_graph(&lines).encode().into();
            cluster.nodes[&2].jobs.submit_job(TENANT, job, description, JobOptions::default()).await
        };
        let (submitted, status) = tokio::join!(submission, delete_object(&cluster.nodes[&3], hash));
        let is_deleted = status == DeletionStatus::Deleted;
        assert_eq!(submitted.is_ok(), !is_deleted, "delay {delay_ms} ms: {submitted:?}");
        assert_eq!(is_readable(&cluster.nodes[&4], hash).await, !is_deleted);
        if submitted.is_ok() {
            cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
            started_count += 1;
        }
    }
    assert!((1..60).contains(&started_count), "{started_count} jobs started");
}

#[tokio::test(start_paused = true)]
async fn a_directory_is_complete_after_a_concurrent_deletion_of_its_predecessor() {
    let cluster = Cluster::start(5).await;
    let (mut uploaded_hashes, mut kept_count) = (Vec::new(), 0);
    for delay_ms in 0..120u64 {
        let files = [0, 1, 2].map(|index| Object::from_blob(format!("{delay_ms} {index}")));
        let old_tree = put_objects(cluster.get_gateway(), &create_directory(&files[..2])).await;
        let objects = create_directory(&files);
        let upload = async {
            sleep(Duration::from_millis(delay_ms.saturating_sub(60))).await;
            put_objects(&cluster.nodes[&2], &objects).await
        };
        let deletion = async {
            sleep(Duration::from_millis(60u64.saturating_sub(delay_ms))).await;
            cluster.nodes[&3]
                .retention
                .delete_uploads(TENANT, vec![old_tree], true, None)
                .await
                .unwrap()
        };
        let (_, statuses) = tokio::join!(upload, deletion);
        kept_count += usize::from(statuses[1].1 != DeletionStatus::Deleted);
        uploaded_hashes.extend(list_hashes(&objects));
    }
    assert!((1..120).contains(&kept_count), "the upload was first {kept_count} times");
    let last_hash = put_objects(cluster.get_gateway(), &[Object::from_blob("last")]).await;
    delete_object(cluster.get_gateway(), last_hash).await;
    wait_until("every removal is collected", || count_copies(&cluster, &last_hash) == 0).await;
    for hash in uploaded_hashes {
        assert!(is_readable(&cluster.nodes[&4], hash).await && count_copies(&cluster, &hash) >= 3);
    }
}

#[tokio::test(start_paused = true)]
async fn the_deletion_of_a_crashed_node_never_takes_a_later_upload() {
    let mut cluster = Cluster::start(5).await;
    let objects = create_directory(&[Object::from_blob("input")]);
    let tree = put_objects(cluster.get_gateway(), &objects).await;
    let node = cluster.nodes[&4].clone();
    cluster.nodes[&4].tasks().spawn(async move {
        _ = node.retention.delete_uploads(TENANT, vec![tree], true, None).await
    });
    let control = cluster.get_gateway().control().clone();
    let is_open = || control.get_retention_status(TENANT).retention.open_removal.is_some();
    wait_until("the removal has begun", is_open).await;
    cluster.crash_node(4);
    cluster.start_node(4).await;

    put_objects(cluster.get_gateway(), &objects).await;
    assert!(!is_open());
    assert_eq!(
        delete_object(cluster.get_gateway(), Hash::default()).await,
        DeletionStatus::NotFound
    );
    for hash in list_hashes(&objects) {
        assert!(is_readable(cluster.get_gateway(), hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_of_a_confirmed_deletion_takes_no_later_upload() {
    let cluster = Cluster::start(5).await;
    let node = cluster.get_gateway();
    for was_stored in [true, false] {
        let objects = create_directory(&[Object::from_blob(format!("{was_stored}"))]);
        let hashes = list_hashes(&objects);
        if was_stored {
            put_objects(node, &objects).await;
        }
        let epoch = node.retention.read_removal_epoch(TENANT).await.ok();
        node.retention.delete_uploads(TENANT, hashes.clone(), true, epoch).await.unwrap();
        put_objects(node, &objects).await;
        let statuses =
            node.retention.delete_uploads(TENANT, hashes.clone(), true, epoch).await.unwrap();
        assert!(
            statuses.iter().all(|(_, status)| *status == DeletionStatus::UploadedLater),
            "{statuses:?}"
        );
        assert!(is_readable(node, hashes[0]).await && is_readable(node, hashes[1]).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_deletion_neither_serves_the_object_nor_skips_its_upload() {
    let mut cluster = Cluster::start(5).await;
    let blobs: Vec<_> = (0..50).map(|index| Object::from_blob(index.to_string())).collect();
    put_objects(cluster.get_gateway(), &blobs).await;
    let hashes = list_hashes(&blobs);
    cluster.crash_node(4);
    cluster
        .get_gateway()
        .retention
        .delete_uploads(TENANT, hashes.clone(), false, None)
        .await
        .unwrap();
    cluster.crash_node(3);
    cluster.start_node(4).await;
    cluster.wait_until_ready().await;

    let node = &cluster.nodes[&4];
    assert!(
        node.storage
            .locate_current_objects(TENANT, &hashes)
            .await
            .iter()
            .all(|status| matches!(status, ObjectStatus::Absent(_)))
    );
    assert!(node.retention.find_uploaded_objects(TENANT, &hashes, false).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn deletions_and_a_stream_of_submissions_all_succeed() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let (cluster, toolbox) = (&cluster, &toolbox);
    let submit_jobs = |node: u8| async move {
        for index in 0..40 {
            let lines = [
                toolbox.clone(),
                create_step("echo", "toolbox", &format!("echo {node}-{index}"), &[]),
            ];
            let (job, description) =
                (JobId([node * 40 + index; 16]), parse_graph(&lines).encode().into());
            cluster.nodes[&node.into()]
                .jobs
                .submit_job(TENANT, job, description, JobOptions::default())
                .await
                .unwrap();
        }
    };
    let delete_blobs = |node: u32| async move {
        for index in 0..10 {
            let hash =
                put_objects(&cluster.nodes[&node], &[Object::from_blob(format!("{node} {index}"))])
                    .await;
            assert_eq!(delete_object(&cluster.nodes[&node], hash).await, DeletionStatus::Deleted);
        }
    };
    tokio::join!(join_all((0..5).map(submit_jobs)), join_all((0..3).map(delete_blobs)));
    let status = delete_object(cluster.get_gateway(), get_hash(toolbox)).await;
    assert!(matches!(status, DeletionStatus::UsedByJob(_)), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_refused_submission_leaves_no_bytes() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let node = cluster.get_gateway();
    let stored_bytes = node.replication().measure_stored_bytes(TENANT).await.unwrap();
    let unknown = json!({"name": "toolbox", "hash": Hash::default()});
    for (index, (quota, module)) in (0..).zip([
        (None, &unknown),
        (Some(stored_bytes), &unknown),
        (Some(stored_bytes), &toolbox),
    ]) {
        let quotas = Quotas { storage_bytes: quota, ..Quotas::default() };
        node.control().propose(Command::SetQuotas { tenant: TENANT, quotas }).await.unwrap();
        let text = json!({"name": "text", "text": index.to_string().repeat(100_000)});
        let description = parse_graph(&[
            module.clone(),
            text,
            create_step("length", "toolbox", "length", &["text"]),
        ])
        .encode();
        let hash = Object::from_blob(description.clone()).handle().hash;
        let result = node
            .jobs
            .submit_job(TENANT, JobId([index; 16]), description.into(), JobOptions::default())
            .await;
        match result.unwrap_err() {
            JobError::UnknownObjects(_) if *module == unknown => {}
            JobError::StorageQuotaExceeded(_) if *module == toolbox => {}
            error => panic!("{error}"),
        }
        assert_eq!(node.replication().measure_stored_bytes(TENANT).await, Ok(stored_bytes));
        wait_until("the description is collected", || count_copies(&cluster, &hash) == 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_refused_if_the_subtree_of_a_failed_upload_has_lost_an_entry() {
    let cluster = Cluster::start(5).await;
    let node = cluster.get_gateway();
    let objects = create_directory(&[Object::from_blob("entry")]);
    let (entry, subtree) = (put_objects(node, &objects[..1]).await, objects[1].clone());
    let parent = create_directory(std::slice::from_ref(&subtree)).pop().unwrap();
    let (grant, expected) = (hashfold_replication::Grant::for_root(TENANT, 0), subtree.handle());
    node.replication().store_granted_objects(&grant, vec![(subtree, 0)]).await.unwrap();
    assert_eq!(delete_object(node, entry).await, DeletionStatus::Deleted);
    let result = node.retention.upload_objects(TENANT, vec![(parent, 0)]).await;
    use hashfold_replication::StoreError::UnknownEntry;
    assert!(matches!(result, Err(UnknownEntry { entry, .. }) if entry == expected), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_is_refused_if_the_tree_of_a_failed_upload_has_lost_an_entry() {
    let mut cluster = Cluster::start(5).await;
    let node = cluster.get_gateway().clone();
    let objects = create_directory(&[Object::from_blob("entry")]);
    let (entry, tree) = (put_objects(&node, &objects[..1]).await, objects[1].clone());
    let lines = [
        cluster.upload_module("toolbox").await,
        json!({"name": "tree", "hash": tree.handle().hash}),
        create_step("output", "toolbox", "echo 1", &["tree"]),
    ];
    // An upload that fails before `AddTrees` leaves this grant.
    let grant = hashfold_replication::Grant::for_root(TENANT, 0);
    node.replication().store_granted_objects(&grant, vec![(tree, 0)]).await.unwrap();
    assert_eq!(delete_object(&node, entry).await, DeletionStatus::Deleted);
    let description = parse_graph(&lines).encode().into();
    let result =
        node.jobs.submit_job(TENANT, JobId([1; 16]), description, JobOptions::default()).await;
    assert!(
        matches!(&result, Err(JobError::UnknownObjects(hashes)) if *hashes == [entry]),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_absent_object_is_not_found_while_the_members_change() {
    let cluster = Cluster::start(6).await;
    let (node, hash) = (cluster.get_gateway(), Object::from_blob("absent").handle().hash);
    let locate_object = async || node.storage.locate_or_restore_objects(TENANT, &[hash]).await;
    let locate_repeatedly = async {
        for _ in 0..50 {
            assert_eq!(locate_object().await, [Err(LocateError::NotFound)]);
        }
    };
    let draining = cluster.nodes[&1].control().propose(Command::Drain { node: 5 });
    tokio::join!(draining, locate_repeatedly).0.unwrap();
}
