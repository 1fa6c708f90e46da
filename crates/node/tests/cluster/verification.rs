//! `verify` finds every returned result, and confirms one only after executing its step again.

use crate::harness::{Cluster, TENANT, create_step};
use axum::{
    body::Body,
    http::{Request, StatusCode},
};
use futures::future::join_all;
use hashfold_audit::Signer;
use hashfold_client::api::binary::encode_hashes;
use hashfold_control::{Command, Fault};
use hashfold_gateway::{GatewayOptions, create_router};
use hashfold_model::{ClusterView, Hash, Object};
use hashfold_node::{AnswerStatus, JobError};
use hashfold_replication::LocateError;
use std::time::Duration;
use tower_service::Service;

#[tokio::test(start_paused = true)]
async fn fault_during_a_verification_is_never_taken_for_a_confirmation() {
    let mut cluster = Cluster::start_with_options(3, |options| options.check_rate = 0.0).await;
    let toolbox = cluster.upload_module("toolbox").await;
    for delay_ms in 0..60 {
        let step = create_step("step", "toolbox", &format!("sum {delay_ms}"), &[]);
        let key = cluster.run_checked(&[toolbox.clone(), step]).await.outputs[0].computation;
        let earlier_count = cluster.sum_loads(|load| load.execution_count);
        let gateway = &cluster.nodes[&2];
        let commit_fault = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let fault = Fault { key, tenants: vec![TENANT], ..Fault::default() };
            // The gateway then applies the fault together with the entry before it.
            gateway.tasks().pause();
            cluster.nodes[&0].control().propose(Command::Fault(fault)).await.unwrap();
            gateway.tasks().resume();
        };
        let (answer, ()) =
            tokio::join!(biased; gateway.jobs.verify_step(TENANT, key, false), commit_fault);
        let is_executed = cluster.sum_loads(|load| load.execution_count) > earlier_count;
        let is_faulted = matches!(answer.unwrap().status, AnswerStatus::DeterminismFault(_));
        assert!(is_executed || is_faulted, "delay_ms = {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_missed_new_members_does_not_report_their_records_absent() {
    let mut cluster = Cluster::start(5).await;
    cluster.network.partition(&[4], &[0, 3]);
    for _ in 0..3 {
        cluster.add_node().await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines
        .extend((0..100).map(|n| create_step(&n.to_string(), "toolbox", &format!("sum {n}"), &[])));
    let (answers, stale_node) = (cluster.run_checked(&lines).await.outputs, &cluster.nodes[&4]);

    let steps =
        join_all(answers.iter().map(|a| stale_node.jobs.describe_step(TENANT, a.computation)))
            .await;
    let hashes: Vec<_> = answers.iter().map(|a| a.get_result().unwrap().hash).collect();
    let objects = stale_node.storage.locate_or_restore_objects(TENANT, &hashes).await;
    let absent_counts = [
        steps.iter().filter(|result| matches!(result, Err(JobError::NotFound))).count(),
        objects.iter().filter(|result| matches!(result, Err(LocateError::NotFound))).count(),
    ];
    assert_eq!(absent_counts, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn protect_request_on_a_stale_view_does_not_report_a_stored_object_unknown() {
    let mut cluster = Cluster::start(5).await;
    cluster.network.partition(&[4], &[0, 3]);
    for _ in 0..3 {
        cluster.add_node().await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let blobs: Vec<_> = (0..=255).map(|byte| Object::from_blob(vec![byte; 100])).collect();
    let hashes: Vec<Hash> = blobs.iter().map(|blob| blob.handle().hash).collect();
    let position = ClusterView::find_owned_position(0, 0);
    cluster.nodes[&1].replication().store_objects(TENANT, position, blobs).await.unwrap();
    let stale_node = cluster.nodes[&4].clone();
    let view = cluster.nodes[&1].control().subscribe_view().borrow().clone();
    let is_on_new_nodes =
        |hash: &Hash| view.select_holders(hash.get_prefix()).iter().all(|node| *node >= 5);
    let index = hashes.iter().position(is_on_new_nodes).unwrap();
    assert_eq!(stale_node.control().subscribe_view().borrow().members().len(), 5);
    assert!(stale_node.control().is_ready());

    let mut router =
        create_router(stale_node.clone(), Signer::from_secret(b"test"), GatewayOptions::default());
    let request = Request::post("/v1/objects/protect").header("authorization", "Bearer t");
    let request = request.body(Body::from(encode_hashes(&[hashes[index]]))).unwrap();
    assert_eq!(router.call(request).await.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    let results = stale_node.replication().locate_objects(Some(TENANT), &[hashes[index]]).await;
    assert_eq!(results, [Err(LocateError::Unavailable)]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_loses_its_peers_ends_its_evaluations_as_unavailable() {
    for action in ["evaluate", "verify"] {
        let mut cluster = Cluster::start(5).await;
        let mut unused_step = create_step("unused", "toolbox", "sum 1", &[]);
        let mut output_step = create_step("output", "toolbox", "sum 2", &[]);
        (unused_step["output"], output_step["output"]) = (false.into(), true.into());
        let lines = [cluster.upload_module("toolbox").await, unused_step, output_step];
        cluster.run_checked(&lines).await;
        let graph = crate::harness::parse_graph(&lines);
        let label = graph.labels().iter().find(|label| !label.is_output).unwrap();
        let computation = graph.compute_hashes()[label.step as usize];
        let node = cluster.nodes[&4].clone();
        let mut router = create_router(node, Signer::from_secret(b"test"), <_>::default());
        let request = Request::post(format!("/v1/computations/{computation}/{action}"));
        let request = request.header("authorization", "Bearer t").body(Body::empty()).unwrap();
        let earlier_count = cluster.sum_loads(|load| load.execution_count);
        let isolate_node = async {
            while cluster.sum_loads(|load| load.execution_count) == earlier_count {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            cluster.network.isolate_node(4);
        };
        let exchange = async { tokio::join!(biased; isolate_node, router.call(request)).1 };
        let response = tokio::time::timeout(Duration::from_secs(30), exchange).await.unwrap();
        assert_eq!(response.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE, "{action}");
    }
}
