//! Uploads through different nodes get their homes from one ledger.

use crate::harness::Cluster;
use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use futures::future::join_all;
use hashfold_audit::Signer;
use hashfold_client::api::{HomeLoad, HomeRecord, HomeRequest, MAX_RESERVED_HOME_COUNT};
use hashfold_gateway::create_router;
use hashfold_model::NodeIndex;
use hashfold_node::Node;
use tower_service::Service;

const LOAD: HomeLoad = HomeLoad { size_bytes: 32 << 20, object_count: 8 };

async fn reserve_homes(node: &Node, seed: u64, home_count: usize) -> Result<NodeIndex, StatusCode> {
    let mut router = create_router(node.clone(), Signer::from_secret(b"test"), <_>::default());
    let body = serde_json::to_vec(&HomeRequest { seed, loads: vec![LOAD; home_count] }).unwrap();
    let request = Request::post("/v1/objects/homes").header("authorization", "Bearer t");
    let response = router.call(request.body(Body::from(body)).unwrap()).await.unwrap();
    if !response.status().is_success() {
        return Err(response.status());
    }
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    Ok(serde_json::from_slice::<HomeRecord>(&body).unwrap().first_node.unwrap())
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_through_all_nodes_get_different_homes() {
    let cluster = Cluster::start(6).await;
    // Each seed draws node 0.
    let requests = (0..6).map(|node| reserve_homes(&cluster.nodes[&node], u64::from(node) * 6, 2));
    let mut first_nodes = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    assert_eq!(reserve_homes(&cluster.nodes[&0], 18, 2).await, Ok(first_nodes[3]));
    first_nodes.sort_unstable();
    assert_eq!(first_nodes, [0, 0, 2, 2, 4, 4]);
    let refusal = reserve_homes(&cluster.nodes[&0], 1, MAX_RESERVED_HOME_COUNT + 1).await;
    assert_eq!(refusal, Err(StatusCode::BAD_REQUEST));
}
