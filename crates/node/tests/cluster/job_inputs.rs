//! A job starts only if its tenant stores every object that it names, whatever is memoized.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::next_night::{keep_every_base, run_base, submit_changes};
use hashfold_model::{JobId, Object, TenantId};
use hashfold_node::{AnswerStatus, JobError, JobOptions};
use serde_json::{Value, json};

const TEXT: &str = "threshold=1.5";

/// Two graphs with the same computation hashes. The first has `TEXT` as a literal.
async fn create_graphs(cluster: &mut Cluster) -> [Vec<Value>; 2] {
    let toolbox = cluster.upload_module("toolbox").await;
    let hash = Object::from_blob(TEXT).handle().hash;
    [json!({"name": "data", "text": TEXT}), json!({"name": "data", "hash": hash})].map(|data| {
        let inner = create_step("inner", "toolbox", "length", &["data"]);
        vec![toolbox.clone(), data, inner, create_step("out", "toolbox", "increment", &["inner"])]
    })
}

#[track_caller]
fn assert_unknown_text(result: Result<(), JobError>) {
    let expected = [Object::from_blob(TEXT).handle().hash];
    let is_refused =
        matches!(&result, Err(JobError::UnknownObjects(hashes)) if *hashes == expected);
    assert!(is_refused, "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn an_unstored_input_of_a_published_step_is_refused_whatever_other_tenants_store() {
    let mut cluster = Cluster::start(5).await;
    let [with_literal, with_hash] = create_graphs(&mut cluster).await;
    let first = cluster.run_checked(&with_literal).await;
    let node = cluster.get_gateway().clone();
    let submit_graph = || {
        let description = parse_graph(&with_hash).encode().into();
        node.jobs.submit_job(TENANT, JobId([9; 16]), description, JobOptions::default())
    };
    assert_unknown_text(submit_graph().await);
    node.replication().store_objects(TenantId(1), 0, vec![Object::from_blob(TEXT)]).await.unwrap();
    assert_unknown_text(submit_graph().await);

    cluster.upload_scattered_blob("data", TEXT.into()).await;
    let second = cluster.run_checked(&with_hash).await;
    assert_eq!(second.status.totals.execution_count, 0);
    node.retention.release_job(TENANT, first.status.job).await.unwrap();
    let answer = node.jobs.verify_step(TENANT, second.outputs[0].computation, true).await.unwrap();
    assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_literal_of_the_base_is_no_stored_object() {
    let mut cluster = Cluster::start_with_options(5, keep_every_base).await;
    let [with_literal, with_hash] = create_graphs(&mut cluster).await;
    let base = (run_base(&mut cluster, &with_literal).await, &with_literal[..]);
    assert_unknown_text(submit_changes(&cluster, TENANT, base, &with_hash).await);
    cluster.upload_scattered_blob("data", TEXT.into()).await;
    submit_changes(&cluster, TENANT, base, &with_hash).await.unwrap();
}
