//! Disks that are restored from old copies, so that the control log and the records disagree.

use crate::deletion::{create_directory, delete_object, is_readable, put_objects};
use crate::harness::{Cluster, TENANT, create_step};
use hashfold_control::{Command, DirectoryCopy, EpochToken};
use hashfold_model::{Hash, Object};
use hashfold_node::{DeletionStatus, JobError, Node, ObjectStatus, Uploader};
use hashfold_replication::StoreError;
use hashfold_transport::Tasks;
use serde_json::json;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Crashes every node, and starts `nodes`.
async fn restart_nodes(cluster: &mut Cluster, nodes: Range<u32>) {
    for node in Vec::from_iter(cluster.nodes.keys().copied()) {
        cluster.crash_node(node);
    }
    for node in nodes {
        cluster.start_node(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_rolling_backup_reports_its_losses() {
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::start(7).await;
        let toolbox = cluster.upload_module("toolbox").await;
        let (mut snapshots, mut jobs) = (Vec::new(), Vec::new());
        for node in 0..7 {
            for index in 0..8 {
                let bytes = vec![1; 30_000 + 8 * node as usize + index];
                let input = cluster.upload_scattered_blob("input", bytes).await;
                let step = create_step("length", "toolbox", "length", &["input"]);
                jobs.push(cluster.run_lines(&[toolbox.clone(), input, step]).await.status.job);
            }
            cluster.crash_node(node);
            snapshots.push(cluster.get_disk(node).take_snapshot());
            cluster.start_node(node).await;
            sleep(Duration::from_secs(100)).await;
        }
        restart_nodes(&mut cluster, 0..0).await;
        cluster.disks.iter().zip(&snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
        for (disk_nonce, disk) in (0..).zip(&cluster.disks) {
            let copy = DirectoryCopy::open(Arc::new(disk.clone()), &Tasks::simulated()).unwrap();
            copy.unwrap().mark_for_restore(disk_nonce, <_>::default()).await.unwrap();
        }
        restart_nodes(&mut cluster, 0..7).await;
        if is_interrupted {
            // The disks no longer look old, and no repair has run yet.
            while cluster.get_gateway().control().get_status().leader.is_none() {
                sleep(Duration::from_micros(100)).await;
            }
            restart_nodes(&mut cluster, 0..7).await;
        }
        sleep(Duration::from_secs(200)).await;

        let maintenance = &cluster.get_gateway().maintenance;
        let has_lost_segments = async || {
            let blockers = maintenance.list_stop_blockers(None).await;
            blockers.iter().any(|blocker| blocker.contains("lost all their holders"))
        };
        for job in jobs {
            timeout(Duration::from_secs(100), cluster.wait_for_report(job)).await.unwrap();
        }
        assert!(has_lost_segments().await);
        maintenance.acknowledge_loss().await.unwrap();
        assert!(!has_lost_segments().await);
    }
}

/// Uploads `objects` after five removals, which an unnoticed rollback then takes from the log.
async fn upload_in_lost_epoch(cluster: &mut Cluster, objects: &[Object]) {
    (2..5).for_each(|node| cluster.crash_node(node));
    let snapshot = cluster.get_disk(2).take_snapshot();
    cluster.start_node(2).await;
    sleep(Duration::from_secs(10)).await;
    for index in 0..5 {
        let node = cluster.get_gateway();
        delete_object(node, put_objects(node, &[Object::from_blob(index.to_string())]).await).await;
    }
    put_objects(cluster.get_gateway(), objects).await;
    (0..3).for_each(|node| cluster.crash_node(node));
    cluster.get_disk(2).roll_back(&snapshot);
    // The second restart gives the shorter log the later term.
    for nodes in [2..5, 2..5, 0..5] {
        restart_nodes(cluster, nodes).await;
        sleep(Duration::from_secs(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_from_epochs_that_the_log_has_lost_can_be_deleted() {
    let objects = create_directory(&[Object::from_blob("a")]);
    for object in &objects {
        let mut cluster = Cluster::start(5).await;
        upload_in_lost_epoch(&mut cluster, &objects).await;
        let (node, hash) = (cluster.get_gateway(), object.handle().hash);
        assert_eq!(node.retention.read_removal_epoch(TENANT).await.unwrap(), 0);
        assert!(is_readable(node, hash).await);
        assert_eq!(delete_object(node, hash).await, DeletionStatus::Deleted);
        assert!(!is_readable(node, hash).await);

        // A delayed attempt of that deletion spares a later upload.
        put_objects(node, &objects).await;
        node.retention.delete_uploads(TENANT, vec![hash], false, Some(0)).await.unwrap();
        assert!(is_readable(node, hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_deletion_spares_an_upload_from_an_epoch_that_the_log_has_lost() {
    let objects = [Object::from_blob("a")];
    let hash = objects[0].handle().hash;
    // The deletion of an absent object leaves no tombstone.
    for is_present in [true, false] {
        let mut cluster = Cluster::start(5).await;
        let node = cluster.get_gateway();
        if is_present {
            put_objects(node, &objects).await;
        }
        node.retention.delete_uploads(TENANT, vec![hash], false, Some(0)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        upload_in_lost_epoch(&mut cluster, &objects).await;
        let node = cluster.get_gateway();
        assert_eq!(node.retention.read_removal_epoch(TENANT).await.unwrap(), 1);
        put_objects(node, &objects).await;
        node.retention.delete_uploads(TENANT, vec![hash], false, Some(0)).await.unwrap();
        assert!(is_readable(node, hash).await);
        assert_eq!(delete_object(node, hash).await, DeletionStatus::Deleted);
    }
}

async fn delete_with_token(
    node: &Node,
    hash: Hash,
    token: EpochToken,
) -> Result<DeletionStatus, JobError> {
    let max_epoch = node.retention.resolve_epoch_token(TENANT, token).await?;
    Ok(node.retention.delete_uploads(TENANT, vec![hash], false, Some(max_epoch)).await?[0].1)
}

/// When the client of a deletion that a rollback loses has read its epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum TokenTime {
    BeforeCopy,
    /// After a further lost deletion, under the same leader as before the copy.
    AfterCopy,
    /// After the election of a restarted majority, which is lost too.
    AfterElection,
}

#[tokio::test(start_paused = true)]
async fn a_delayed_deletion_spares_a_later_upload_although_the_log_has_lost_its_first_attempt() {
    let objects = create_directory(&[Object::from_blob("a")]);
    let times = [TokenTime::BeforeCopy, TokenTime::AfterCopy, TokenTime::AfterElection];
    for (time, object_count) in times.into_iter().flat_map(|time| [(time, 1), (time, 2)]) {
        let (mut cluster, objects) = (Cluster::start(5).await, &objects[..object_count]);
        let hash = put_objects(cluster.get_gateway(), objects).await;
        let mut token = cluster.get_gateway().retention.issue_epoch_token(TENANT).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.get_gateway().control().get_status().leader, Some(0));
        cluster.crash_node(2);
        let snapshot = cluster.get_disk(2).take_snapshot();
        // Two nodes miss the later sync counts of node 2.
        [3, 4].into_iter().for_each(|node| cluster.network.isolate_node(node));
        match time {
            TokenTime::AfterCopy => cluster.start_node(2).await,
            _ => restart_nodes(&mut cluster, 0..3).await,
        }
        let node = cluster.nodes[&0].clone();
        node.control().wait_until_ready().await;
        if time != TokenTime::BeforeCopy {
            node.retention
                .delete_uploads(TENANT, vec![Hash::default()], false, None)
                .await
                .unwrap();
            token = node.retention.issue_epoch_token(TENANT).await.unwrap();
        }
        assert_eq!(delete_with_token(&node, hash, token).await.unwrap(), DeletionStatus::Deleted);
        drop(node);
        restart_nodes(&mut cluster, 0..0).await;
        cluster.get_disk(2).roll_back(&snapshot);
        cluster.network.heal();
        restart_nodes(&mut cluster, 2..5).await;

        // The upload does not wait for the election itself.
        let node = cluster.get_gateway();
        node.control().wait_until_ready().await;
        assert!(!node.control().get_retention_status(TENANT).has_removals, "no entry is lost");
        put_objects(node, objects).await;
        match delete_with_token(node, hash, token).await {
            Ok(DeletionStatus::UploadedLater) if time != TokenTime::AfterElection => {}
            Err(JobError::Refused(_)) if time == TokenTime::AfterElection => {}
            result => panic!("{result:?}; {time:?}, object_count = {object_count}"),
        }
        assert!(is_readable(node, hash).await);
        let token = node.retention.issue_epoch_token(TENANT).await.unwrap();
        assert_eq!(delete_with_token(node, hash, token).await.unwrap(), DeletionStatus::Deleted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_keeps_its_token_through_restarts_and_uploads_of_other_objects() {
    let mut cluster = Cluster::start(5).await;
    let hash = put_objects(cluster.get_gateway(), &[Object::from_blob("a")]).await;
    let token = cluster.get_gateway().retention.issue_epoch_token(TENANT).await.unwrap();
    for index in 0..3 {
        restart_nodes(&mut cluster, 0..5).await;
        cluster.wait_until_ready().await;
        put_objects(cluster.get_gateway(), &[Object::from_blob(index.to_string())]).await;
    }
    let node = cluster.get_gateway();
    assert!(!node.control().get_retention_status(TENANT).has_removals);
    assert_eq!(delete_with_token(node, hash, token).await.unwrap(), DeletionStatus::Deleted);
}

/// Runs `work` on nodes 0 to 2, and continues on nodes 2 to 4 with an earlier copy of disk 2.
async fn run_in_lost_entries<T>(cluster: &mut Cluster, work: impl AsyncFnOnce(&Node) -> T) -> T {
    restart_nodes(cluster, 0..0).await;
    let snapshot = cluster.get_disk(2).take_snapshot();
    restart_nodes(cluster, 0..3).await;
    sleep(Duration::from_secs(10)).await;
    let value = work(cluster.get_gateway()).await;
    restart_nodes(cluster, 0..0).await;
    cluster.get_disk(2).roll_back(&snapshot);
    restart_nodes(cluster, 2..5).await;
    sleep(Duration::from_secs(100)).await;
    value
}

#[tokio::test(start_paused = true)]
async fn a_new_tenant_does_not_get_the_id_of_one_that_the_log_has_lost() {
    let create_tenant = async |node: &Node, name: &str| {
        node.control().propose(Command::CreateTenant { name: name.into() }).await.unwrap();
        node.control().find_tenant(name).unwrap().id
    };
    let mut cluster = Cluster::start(5).await;
    let lost_id =
        run_in_lost_entries(&mut cluster, async |n| create_tenant(n, "first").await).await;
    let node = cluster.get_gateway();
    assert!(node.control().find_tenant("first").is_none(), "no entry is lost");
    let id = create_tenant(node, "second").await;
    assert_ne!(id, lost_id);
    assert_eq!(create_tenant(node, "third").await.0, id.0 + 1);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_upload_with_a_token_of_lost_entries_undoes_no_later_deletion() {
    let mut cluster = Cluster::start(5).await;
    let issue_token = async |node: &Node| {
        for index in 0..5 {
            let hash = put_objects(node, &[Object::from_blob(index.to_string())]).await;
            delete_object(node, hash).await;
        }
        node.retention.issue_epoch_token(TENANT).await.unwrap()
    };
    let token = run_in_lost_entries(&mut cluster, issue_token).await;
    let (node, blob) = (cluster.get_gateway(), Object::from_blob("a"));
    let uploader = Uploader { client_epoch: Some(token.0), ..TENANT.into() };
    let send_attempt = || node.retention.upload_objects(uploader, vec![(blob.clone(), 0)]);
    send_attempt().await.unwrap();
    assert_eq!(delete_object(node, blob.handle().hash).await, DeletionStatus::Deleted);
    assert!(matches!(send_attempt().await, Err(StoreError::Removed(_))));
    assert!(!is_readable(node, blob.handle().hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_deletion_spares_a_later_upload_of_a_tree_whose_root_the_log_has_lost() {
    let (mut cluster, objects) =
        (Cluster::start(5).await, create_directory(&[Object::from_blob("a")]));
    let node = cluster.get_gateway();
    let hash = put_objects(node, &objects).await;
    let token = node.retention.issue_epoch_token(TENANT).await.unwrap();
    assert_eq!(delete_with_token(node, hash, token).await.unwrap(), DeletionStatus::Deleted);
    sleep(Duration::from_secs(10)).await;
    upload_in_lost_epoch(&mut cluster, &objects).await;
    let node = cluster.get_gateway();
    assert!(is_readable(node, hash).await);
    assert_eq!(delete_with_token(node, hash, token).await.unwrap(), DeletionStatus::UploadedLater);
    assert!(is_readable(node, hash).await);
    assert_eq!(delete_object(node, hash).await, DeletionStatus::Deleted);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_deletion_spares_a_later_upload_if_a_paused_leader_resumes_beside_an_old_copy() {
    let (mut cluster, objects) = (Cluster::start(5).await, [Object::from_blob("a")]);
    let hash = put_objects(cluster.get_gateway(), &objects).await;
    let token = cluster.get_gateway().retention.issue_epoch_token(TENANT).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_gateway().control().get_status().leader, Some(0));
    for node in [0, 1] {
        cluster.nodes[&node].tasks().pause();
        cluster.network.isolate_node(node);
    }
    cluster.crash_node(2);
    let snapshot = cluster.get_disk(2).take_snapshot();
    cluster.start_node(2).await;
    sleep(Duration::from_secs(30)).await;
    let status = delete_with_token(&cluster.nodes[&2], hash, token).await.unwrap();
    assert_eq!(status, DeletionStatus::Deleted);
    (2..5).for_each(|node| cluster.crash_node(node));
    cluster.get_disk(2).roll_back(&snapshot);
    cluster.network.heal();
    cluster.start_node(2).await;
    sleep(Duration::from_secs(1)).await;
    [0, 1].iter().for_each(|node| cluster.nodes[node].tasks().resume());
    sleep(Duration::from_secs(30)).await;

    let node = cluster.get_gateway();
    assert!(!node.control().get_retention_status(TENANT).has_removals, "no entry is lost");
    put_objects(node, &objects).await;
    assert_eq!(delete_with_token(node, hash, token).await.unwrap(), DeletionStatus::UploadedLater);
}

/// What the nodes with the lost log do besides their upload.
#[derive(Default)]
struct LostLogOptions {
    /// The number of removals before the upload.
    removal_count: usize,
    /// They upload as soon as they serve, and crash as soon as that is confirmed.
    is_brief: bool,
}

/// Nodes 2 to 4 delete `deleted`. Nodes 0 to 2 then upload `uploaded`, with an earlier copy of disk 2.
/// Nodes 3 and 4 are left running, with the log that prevails.
async fn upload_after_hidden_deletion(
    cluster: &mut Cluster,
    deleted: &[Hash],
    uploaded: &[Vec<Object>],
    options: LostLogOptions,
) {
    sleep(Duration::from_secs(10)).await;
    restart_nodes(cluster, 0..0).await;
    let snapshot = cluster.get_disk(2).take_snapshot();
    // Each restart raises the term and the epoch.
    for index in 0..5 {
        restart_nodes(cluster, 2..5).await;
        cluster.wait_until_ready().await;
        put_objects(cluster.get_gateway(), &[Object::from_blob(format!("filler-{index}"))]).await;
    }
    let deletion =
        cluster.get_gateway().retention.delete_uploads(TENANT, deleted.to_vec(), true, None);
    assert!(deletion.await.unwrap().iter().all(|(_, status)| *status == DeletionStatus::Deleted));
    sleep(Duration::from_secs(60)).await;
    restart_nodes(cluster, 0..0).await;
    cluster.get_disk(2).roll_back(&snapshot);
    restart_nodes(cluster, 0..3).await;
    match options.is_brief {
        true => cluster.wait_until_ready().await,
        false => sleep(Duration::from_secs(100)).await,
    }
    for _ in 0..options.removal_count {
        delete_object(cluster.get_gateway(), Hash::default()).await;
    }
    for objects in uploaded {
        put_objects(cluster.get_gateway(), objects).await;
    }
    if !options.is_brief {
        sleep(Duration::from_secs(10)).await;
    }
    restart_nodes(cluster, 3..5).await;
}

/// Blobs and a nested directory, and a blob from an earlier epoch that no client uploads again.
struct DisputeCase {
    cluster: Cluster,
    uploads: Vec<Vec<Object>>,
    deleted_hash: Hash,
}

impl DisputeCase {
    async fn create() -> Self {
        Self::create_with_options(LostLogOptions::default()).await
    }

    async fn create_with_options(options: LostLogOptions) -> Self {
        let create_blob = |index: usize| Object::from_blob(vec![index as u8; 10_000]);
        let inner = create_directory(&[create_blob(100), create_blob(101)]);
        let outer = create_directory(&[inner[2].clone(), create_blob(102)]);
        let mut uploads = Vec::from_iter((0..10).map(|index| vec![create_blob(index)]));
        uploads.push([&inner[..], &outer[1..]].concat());
        let mut cluster = Cluster::start(5).await;
        let node = cluster.get_gateway();
        let deleted_hash = put_objects(node, &[create_blob(200)]).await;
        let mut hashes = vec![deleted_hash];
        for objects in &uploads {
            hashes.push(put_objects(node, objects).await);
        }
        for index in 0..2 {
            delete_object(node, put_objects(node, &[create_blob(201 + index)]).await).await;
        }
        // A client that finds the outer tree stored sends nothing else.
        let repeated =
            Vec::from_iter(uploads.iter().map(|objects| objects[objects.len() - 1..].to_vec()));
        upload_after_hidden_deletion(&mut cluster, &hashes, &repeated, options).await;
        Self { cluster, uploads, deleted_hash }
    }

    async fn start_nodes(&mut self, nodes: &[u32]) {
        for node in nodes {
            self.cluster.start_node(*node).await;
        }
        self.cluster.wait_until_ready().await;
    }

    fn list_root_hashes(&self) -> Vec<Hash> {
        self.uploads.iter().map(|objects| objects.last().unwrap().handle().hash).collect()
    }

    async fn assert_disputed(&self) {
        let mut hashes = self.list_root_hashes();
        for node in self.cluster.nodes.values() {
            let statuses = node.storage.locate_current_objects(TENANT, &hashes).await;
            assert!(statuses.iter().all(|status| *status == ObjectStatus::Lost), "{statuses:?}");
            let statuses = node.storage.locate_current_objects(TENANT, &[self.deleted_hash]).await;
            assert!(matches!(statuses[0], ObjectStatus::Absent(_)), "{statuses:?}");
            assert!(node.get_health_report().has_open_divergence);
        }
        let (_, uploads) =
            self.cluster.get_gateway().retention.list_disputed_uploads().await.unwrap();
        hashes.sort();
        assert_eq!(Vec::from_iter(uploads.iter().map(|(_, handle)| handle.hash)), hashes);
    }

    async fn acknowledge_divergence(&self, keeps_uploads: bool) {
        let node = self.cluster.get_gateway();
        let report_count = node.control().get_divergence().count_reports();
        node.retention.acknowledge_divergence(report_count, keeps_uploads).await.unwrap();
        // The sweep collects what the removals could not.
        sleep(Duration::from_secs(3 * 3600)).await;
        assert!(self.cluster.nodes.values().all(|node| node.get_health_report().is_healthy()));
        assert_eq!(self.count_copies(self.deleted_hash), 0);
    }

    fn count_copies(&self, hash: Hash) -> usize {
        self.cluster.nodes.values().filter(|node| node.store().has_durable_data(&hash)).count()
    }

    async fn assert_restored(&self, uploads: &[Vec<Object>]) {
        for hash in uploads.iter().flatten().map(|object| object.handle().hash) {
            assert!(is_readable(self.cluster.get_gateway(), hash).await);
            assert!(self.count_copies(hash) >= 3);
        }
        assert!(!is_readable(self.cluster.get_gateway(), self.deleted_hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_returning_nodes_revoke_keep_their_bytes_until_the_operator_restores_them() {
    let mut case = DisputeCase::create().await;
    case.start_nodes(&[0, 1]).await;
    case.assert_disputed().await;
    let stale_count = case.cluster.get_gateway().control().get_divergence().count_reports();
    case.start_nodes(&[2]).await;
    sleep(Duration::from_secs(3 * 3600)).await;
    restart_nodes(&mut case.cluster, 0..5).await;
    case.cluster.wait_until_ready().await;
    case.assert_disputed().await;

    let retention = &case.cluster.get_gateway().retention;
    let result = retention.acknowledge_divergence(stale_count, false).await;
    assert!(matches!(result, Err(JobError::Refused(_))), "{result:?}");
    case.acknowledge_divergence(true).await;
    case.assert_restored(&case.uploads).await;
    // No node repeats its report, and the restored tree is a root.
    restart_nodes(&mut case.cluster, 0..5).await;
    case.cluster.wait_until_ready().await;
    let node = case.cluster.get_gateway();
    assert!(!node.control().has_open_divergence());
    let status = delete_object(node, case.uploads[10][0].handle().hash).await;
    assert!(matches!(status, DeletionStatus::EntryOf(_)), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_tenant_decides_a_disputed_upload_by_repeating_its_request() {
    for keeps_uploads in [true, false] {
        let mut case = DisputeCase::create().await;
        case.start_nodes(&[0, 1]).await;
        case.start_nodes(&[2]).await;
        let (node, hashes) = (case.cluster.get_gateway(), case.list_root_hashes());
        put_objects(node, &case.uploads[0]).await;
        delete_object(node, hashes[1]).await;
        case.acknowledge_divergence(keeps_uploads).await;
        case.assert_restored(&case.uploads[..1]).await;
        assert_eq!(case.count_copies(hashes[1]), 0);
        for hash in &hashes[2..] {
            assert_eq!(is_readable(node, *hash).await, keeps_uploads);
            assert_eq!(case.count_copies(*hash) > 0, keeps_uploads);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_divergence_is_reported_although_its_nodes_crash_after_replacing_their_logs() {
    let mut case = DisputeCase::create().await;
    for node in [0, 1] {
        case.cluster.start_node(node).await;
        let control = case.cluster.nodes[&node].control().clone();
        // It has published the other log's state, and that lacks its report.
        let epoch = case.cluster.nodes[&3].control().get_retention_status(TENANT).epoch;
        while !control.has_open_divergence() || control.get_retention_status(TENANT).epoch < epoch {
            sleep(Duration::from_micros(20)).await;
        }
        case.cluster.crash_node(node);
        assert_eq!(control.get_divergence().count_reports(), 0);
        restart_nodes(&mut case.cluster, 3..5).await;
        sleep(Duration::from_secs(1)).await;
    }
    case.start_nodes(&[0, 1]).await;
    assert_eq!(case.cluster.nodes[&0].control().get_divergence().count_reports(), 2);
    // The log must mark the nodes up again before a record is provably absent.
    sleep(Duration::from_secs(30)).await;
    case.assert_disputed().await;
}

#[tokio::test(start_paused = true)]
async fn a_release_during_a_divergence_keeps_the_disputed_uploads_that_were_its_inputs() {
    let mut case = DisputeCase::create().await;
    case.start_nodes(&[0, 1, 2]).await;
    let mut lines = vec![case.cluster.upload_module("toolbox").await];
    let node = case.cluster.get_gateway().clone();
    // A disputed blob, and an entry of a disputed tree.
    for (name, blob) in [("blob", &case.uploads[0][0]), ("entry", &case.uploads[10][0])] {
        let uploader = Uploader { is_input: true, ..TENANT.into() };
        node.retention.upload_objects(uploader, vec![(blob.clone(), 0)]).await.unwrap();
        lines.push(json!({"name": name, "hash": blob.handle().hash}));
    }
    lines.push(create_step("step", "toolbox", "concatenate", &["blob", "entry"]));
    let job = case.cluster.run_lines(&lines).await.status.job;
    sleep(Duration::from_secs(60)).await;
    node.retention.release_job(TENANT, job).await.unwrap();
    case.acknowledge_divergence(true).await;
    case.assert_restored(&case.uploads).await;
}

/// The lost upload of the tree has a later epoch than the deletion, which thus revokes only its entries.
#[tokio::test(start_paused = true)]
async fn a_tree_that_outlasts_its_deletion_is_restored_or_removed_together_with_its_entries() {
    for (is_repeated, keeps_uploads) in [(false, true), (true, false), (false, false)] {
        let options = LostLogOptions { removal_count: 20, is_brief: false };
        let mut case = DisputeCase::create_with_options(options).await;
        case.start_nodes(&[0, 1, 2]).await;
        sleep(Duration::from_secs(60)).await;
        let (node, hash) = (case.cluster.get_gateway(), case.list_root_hashes()[10]);
        let (_, disputed) = node.retention.list_disputed_uploads().await.unwrap();
        assert_eq!(Vec::from_iter(disputed.iter().map(|(_, handle)| handle.hash)), [hash]);
        if is_repeated {
            // A client would otherwise skip the entries.
            let uploaded = node.retention.find_uploaded_objects(TENANT, &[hash], false).await;
            assert!(uploaded.unwrap().is_empty());
            put_objects(node, &case.uploads[10]).await;
        }
        case.acknowledge_divergence(keeps_uploads).await;
        if is_repeated || keeps_uploads {
            case.assert_restored(&case.uploads).await;
            let status = delete_object(node, case.uploads[10][0].handle().hash).await;
            assert!(matches!(status, DeletionStatus::EntryOf(_)), "{status:?}");
        } else {
            assert!(!is_readable(node, hash).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_divergence_is_reported_although_the_lost_log_ends_right_after_its_election() {
    let options = LostLogOptions { removal_count: 0, is_brief: true };
    let mut case = DisputeCase::create_with_options(options).await;
    case.start_nodes(&[0, 1, 2]).await;
    sleep(Duration::from_secs(3 * 3600)).await;
    case.acknowledge_divergence(true).await;
    case.assert_restored(&case.uploads).await;
}
