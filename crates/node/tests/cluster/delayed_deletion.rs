//! A delayed attempt of a deletion takes no upload that follows the reply to another attempt,
//! and a delayed attempt of an upload undoes no deletion.

use crate::deletion::{create_directory, delete_object, is_readable, put_objects};
use crate::harness::{Cluster, TENANT, create_step};
use hashfold_model::{Hash, Object};
use hashfold_node::{DeletionStatus, Node, Uploader};
use serde_json::json;
use std::time::Duration;

async fn delete_in_epoch(node: &Node, hashes: &[Hash], epoch: u64) -> Vec<DeletionStatus> {
    let statuses = node.retention.delete_uploads(TENANT, hashes.to_vec(), true, Some(epoch)).await;
    statuses.unwrap().into_iter().map(|(_, status)| status).collect()
}

#[tokio::test(start_paused = true)]
async fn a_skipped_blob_survives_a_deletion_that_kept_it() {
    for deletes_tree_first in [true, false] {
        let cluster = Cluster::start(5).await;
        let (node, objects) = (cluster.get_gateway(), create_directory(&[Object::from_blob("a")]));
        let (blob, tree) = (objects[0].handle().hash, put_objects(node, &objects).await);
        let epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
        assert_eq!(delete_in_epoch(node, &[blob], epoch).await, [DeletionStatus::EntryOf(tree)]);
        if !deletes_tree_first {
            put_objects(node, &objects[..1]).await;
        }
        assert_eq!(delete_object(node, tree).await, DeletionStatus::Deleted);
        if deletes_tree_first {
            put_objects(node, &objects[..1]).await;
        }
        assert_eq!(delete_in_epoch(node, &[blob], epoch).await, [DeletionStatus::UploadedLater]);
        assert!(is_readable(node, blob).await);
        assert_eq!(delete_object(node, blob).await, DeletionStatus::Deleted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_skipped_tree_survives_a_deletion_that_kept_it() {
    let mut cluster = Cluster::start(5).await;
    let (node, objects) =
        (cluster.get_gateway().clone(), create_directory(&[Object::from_blob("a")]));
    let tree = put_objects(&node, &objects).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        json!({"name": "tree", "hash": tree}),
        json!({"name": "file", "select": "tree", "path": "0000"}),
        create_step("length", "toolbox", "length", &["file"]),
    ];
    let job = cluster.run_lines(&lines).await.status.job;
    let epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
    assert_eq!(delete_in_epoch(&node, &[tree], epoch).await[0], DeletionStatus::UsedByJob(job));
    put_objects(&node, &objects).await;
    node.retention.release_job(TENANT, job).await.unwrap();

    assert_eq!(delete_in_epoch(&node, &[tree], epoch).await[0], DeletionStatus::UploadedLater);
    for object in &objects {
        assert!(is_readable(&node, object.handle().hash).await);
    }
    assert_eq!(delete_object(&node, tree).await, DeletionStatus::Deleted);
}

#[tokio::test(start_paused = true)]
async fn an_upload_through_a_node_whose_log_is_behind_survives() {
    let cluster = Cluster::start(5).await;
    cluster.get_gateway().control().wait_for_read_barrier().await.unwrap();
    let leader = cluster.get_gateway().control().get_status().leader.unwrap();
    let (node, lagging_index) = (&cluster.nodes[&leader], (leader + 1) % 5);
    let blobs = Vec::from_iter((0..100).map(|index| Object::from_blob(index.to_string())));
    let hashes = Vec::from_iter(blobs.iter().map(|blob| blob.handle().hash));
    cluster.get_disk(lagging_index).set_sync_latency(Duration::from_millis(500));
    assert_eq!(delete_in_epoch(node, &hashes, 0).await, [DeletionStatus::NotFound; 100]);

    let lagging_node = &cluster.nodes[&lagging_index];
    assert_eq!(lagging_node.control().get_retention_status(TENANT).get_closed_epoch(), 0);
    let uploads = blobs.into_iter().map(|blob| (blob, 0)).collect();
    lagging_node.retention.upload_objects(TENANT, uploads).await.unwrap();
    assert_eq!(delete_in_epoch(node, &hashes, 0).await, [DeletionStatus::UploadedLater; 100]);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_upload_does_not_undo_a_deletion_at_any_moment() {
    let cluster = Cluster::start(5).await;
    let (node, slow_node) = (cluster.get_gateway(), &cluster.nodes[&3]);
    for delay_ms in 0..60 {
        let objects = create_directory(&[Object::from_blob(delay_ms.to_string())]);
        let epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
        let hashes = [put_objects(node, &objects).await, objects[0].handle().hash];
        let uploading = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let uploader = Uploader { client_epoch: Some(epoch), ..TENANT.into() };
            let objects = objects.iter().map(|object| (object.clone(), 0)).collect();
            slow_node.retention.upload_objects(uploader, objects).await
        };
        let (statuses, result) = tokio::join!(delete_in_epoch(node, &hashes, epoch), uploading);
        assert!(delay_ms < 59 || result.is_err(), "the last attempt follows the deletion");
        for (hash, status) in hashes.into_iter().zip(statuses) {
            assert_eq!(
                is_readable(node, hash).await,
                status != DeletionStatus::Deleted,
                "{delay_ms}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_stream_of_unknown_hash_does_not_undo_a_deletion() {
    let cluster = Cluster::start(5).await;
    let node = cluster.get_gateway();
    let upload_stream = |bytes: &'static str, epoch| {
        let uploader = Uploader { client_epoch: Some(epoch), ..TENANT.into() };
        let expected = hashfold_replication::ExpectedBlob { hash: None, size_bytes: None };
        node.retention.upload_stream(
            uploader,
            0,
            expected,
            futures::stream::iter([Ok(bytes.into())]),
        )
    };
    let hash = upload_stream("deleted", 0).await.unwrap().hash;
    assert_eq!(delete_object(node, hash).await, DeletionStatus::Deleted);
    upload_stream("deleted", 0).await.unwrap_err();
    assert!(!is_readable(node, hash).await);
    assert!(is_readable(node, upload_stream("other", 0).await.unwrap().hash).await);
    upload_stream("deleted", node.retention.read_removal_epoch(TENANT).await.unwrap())
        .await
        .unwrap();
    assert!(is_readable(node, hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_failed_upload_does_not_appear_after_a_deletion_has_found_nothing() {
    let mut cluster = Cluster::start(5).await;
    let (node, blob) = (cluster.get_gateway().clone(), Object::from_blob("a"));
    let hash = blob.handle().hash;
    [3, 4].into_iter().for_each(|index| cluster.crash_node(index));
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert_eq!(delete_object(&node, hash).await, DeletionStatus::NotFound);
    for index in [3, 4] {
        cluster.start_node(index).await;
    }
    cluster.wait_until_ready().await;

    // The same record as that which a returning node hands off for an upload of the first epoch.
    let (grant, objects) = (Uploader::from(TENANT).create_grant(0), vec![(blob.clone(), 0)]);
    node.replication().store_granted_objects(&grant, objects).await.unwrap();
    assert!(!is_readable(&node, hash).await);
    put_objects(&node, &[blob]).await;
    assert!(is_readable(&node, hash).await);
}
