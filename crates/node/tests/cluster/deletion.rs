//! Deleting uploads, also while the tenant submits jobs that name them.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_model::{Hash, JobId};
use hashfold_node::{JobError, JobOptions};
use hashfold_replication::DeletionStatus;
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

fn get_hash(line: &Value) -> Hash {
    line["hash"].as_str().unwrap().parse().unwrap()
}

fn count_copies(cluster: &Cluster, hash: &Hash) -> usize {
    cluster.nodes.values().filter(|node| node.store().is_durable(hash)).count()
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
    while gateway.control().get_job(job).unwrap().unwrap().end.is_none() {
        sleep(Duration::from_millis(10)).await;
    }

    let plan = gateway.delete_uploads(TENANT, hashes.clone(), false).await.unwrap();
    let statuses: Vec<_> = plan.statuses.iter().map(|(_, status)| *status).collect();
    assert_eq!(
        statuses,
        [DeletionStatus::UsedByJob, DeletionStatus::Deleted, DeletionStatus::NotFound]
    );
    assert_eq!([count_copies(&cluster, &hashes[0]), count_copies(&cluster, &hashes[1])], [3, 0]);

    let description = parse_graph(&lines).encode().into();
    let result =
        gateway.submit_job(TENANT, JobId([9; 16]), description, JobOptions::default()).await;
    assert!(
        matches!(&result, Err(JobError::UnknownObjects(unknown)) if *unknown == [hashes[1]]),
        "{result:?}"
    );
    cluster.upload_blob("undemanded", b"undemanded".to_vec(), 2).await;
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn either_the_submission_or_the_deletion_wins_a_race() {
    let mut cluster = Cluster::start(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let mut started_count = 0;
    for delay_ms in 0..40u8 {
        let input = cluster.upload_blob("input", vec![delay_ms; 100], 1).await;
        let hash = get_hash(&input);
        let lines =
            [toolbox.clone(), input, create_step("output", "toolbox", "checksum", &["input"])];
        let job = JobId([delay_ms; 16]);
        let submission = async {
            sleep(Duration::from_millis(delay_ms.into())).await;
            let description = parse_graph(&lines).encode().into();
            cluster.nodes[&2].submit_job(TENANT, job, description, JobOptions::default()).await
        };
        let deletion = cluster.nodes[&3].delete_uploads(TENANT, vec![hash], false);
        let (submitted, plan) = tokio::join!(submission, deletion);
        let is_deleted = plan.unwrap().statuses == [(hash, DeletionStatus::Deleted)];
        assert_eq!(submitted.is_ok(), !is_deleted, "delay {delay_ms} ms: {submitted:?}");
        assert_eq!(count_copies(&cluster, &hash), if is_deleted { 0 } else { 3 });
        if submitted.is_ok() {
            cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
            started_count += 1;
        }
    }
    assert!((1..40).contains(&started_count), "{started_count} jobs started");
}

#[tokio::test(start_paused = true)]
async fn the_next_request_finishes_the_deletion_of_a_crashed_node() {
    let mut cluster = Cluster::start(5).await;
    let hash = get_hash(&cluster.upload_blob("input", b"input".to_vec(), 1).await);
    let node = cluster.nodes[&4].clone();
    cluster.nodes[&4]
        .tasks()
        .spawn(async move { _ = node.delete_uploads(TENANT, vec![hash], false).await });
    let is_pending = |cluster: &Cluster| {
        cluster.get_gateway().control().get_tenant(TENANT).unwrap().pending_deletion.is_some()
    };
    while !is_pending(&cluster) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.crash_node(4);
    assert!(count_copies(&cluster, &hash) >= 2);

    cluster.get_gateway().delete_uploads(TENANT, vec![hash], false).await.unwrap();
    assert!(!is_pending(&cluster));
    assert_eq!(count_copies(&cluster, &hash), 0);
}
