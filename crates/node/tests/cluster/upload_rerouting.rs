//! A lagging home refuses the uploads that their clients can send to another node.

use crate::harness::Cluster;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, StatusCode};
use futures::{future::join_all, stream};
use hashfold_audit::Signer;
use hashfold_client::api::binary::REROUTABLE_HEADER;
use hashfold_gateway::create_router;
use hashfold_model::{ClusterView, Hash, Kind, NodeIndex};
use hashfold_store::Disk;
use std::time::Duration;
use tokio::time::sleep;
use tower_service::Service;

const NODE_COUNT: NodeIndex = 6;
const SLOW_NODE: NodeIndex = 0;
const CHUNK_BYTES: usize = 1 << 20;
/// The largest size that a home sends to both other holders, and so measures its link with.
const BLOB_BYTES: usize = 16 << 20;

struct Blob {
    bytes: Bytes,
    hash: Hash,
    home: NodeIndex,
}

impl Blob {
    fn new(seed: u8, home: NodeIndex) -> Self {
        let bytes = Bytes::from(vec![seed; BLOB_BYTES]);
        Self { hash: Kind::Blob.hash_bytes(&bytes), bytes, home }
    }

    async fn upload_to_node(
        &self,
        cluster: &Cluster,
        node: NodeIndex,
        is_reroutable: bool,
    ) -> StatusCode {
        let (hash, size) = (self.hash, self.bytes.len());
        let position = ClusterView::find_owned_position(self.home, hash.get_prefix());
        let path = format!("/v1/objects?hash={hash}&size={size}&position={position}");
        let mut request = Request::put(path).header("authorization", "Bearer t");
        if is_reroutable {
            request = request.header(REROUTABLE_HEADER, "1");
        }
        let chunks = self.bytes.chunks(CHUNK_BYTES).map(|chunk| self.bytes.slice_ref(chunk));
        let chunks = stream::iter(Vec::from_iter(chunks.map(std::io::Result::Ok)));
        let signer = Signer::from_secret(b"test");
        let mut router = create_router(cluster.nodes[&node].clone(), signer, <_>::default());
        let response = router.call(request.body(Body::from_stream(chunks)).unwrap()).await.unwrap();
        let status = response.status();
        let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
        let text = String::from_utf8_lossy(&body);
        assert!(status.is_success() || text.contains("more slowly"), "{status}: {text}");
        status
    }

    fn count_replicas(&self, cluster: &Cluster) -> usize {
        cluster.nodes.values().filter(|node| node.store().is_durable(&self.hash)).count()
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_home_refuses_only_reroutable_uploads_and_keeps_no_partial_copy() {
    let cluster = &Cluster::start(NODE_COUNT).await;
    let fast_nodes = 1..NODE_COUNT;
    // The slow node holds some of these, and so learns the speed of their senders.
    for seed in 0..20 {
        let home = fast_nodes.start + NodeIndex::from(seed) % fast_nodes.len() as NodeIndex;
        let status = Blob::new(seed, home).upload_to_node(cluster, home, true).await;
        assert_eq!(status, StatusCode::OK);
    }
    cluster.network.limit_link(SLOW_NODE, 32 << 20);

    // These take the node's shared buffers, so it reads the body of `early` chunk by chunk.
    let fixed_blobs = Vec::from_iter((100..105).map(|seed| Blob::new(seed, SLOW_NODE)));
    let [early, late] = [110, 111].map(|seed| Blob::new(seed, SLOW_NODE));
    let is_lagging = || cluster.nodes[&SLOW_NODE].replication().is_lagging();
    let upload_before_lag = async {
        sleep(Duration::from_millis(100)).await;
        assert!(!is_lagging());
        early.upload_to_node(cluster, SLOW_NODE, true).await
    };
    let upload_after_lag = async {
        while !is_lagging() {
            sleep(Duration::from_millis(10)).await;
        }
        late.upload_to_node(cluster, SLOW_NODE, true).await
    };
    let uploads = async {
        tokio::join!(
            biased;
            join_all(fixed_blobs.iter().map(|blob| blob.upload_to_node(cluster, SLOW_NODE, false))),
            upload_before_lag,
            upload_after_lag,
        )
    };
    let statuses = tokio::time::timeout(Duration::from_secs(600), uploads).await;
    let refusal = StatusCode::TOO_MANY_REQUESTS;
    assert_eq!(statuses.expect("the slow node lags"), (vec![StatusCode::OK; 5], refusal, refusal));
    assert!(fixed_blobs.iter().all(|blob| blob.count_replicas(cluster) >= 3));
    assert_eq!([&early, &late].map(|blob| blob.count_replicas(cluster)), [0, 0]);
    for disk in &cluster.disks {
        let names = disk.list_files("").unwrap();
        assert!(!names.iter().any(|name| name.ends_with(".tmp")), "{names:?}");
    }

    let reroutes = [&early, &late].map(|blob| blob.upload_to_node(cluster, 1, false));
    assert_eq!(join_all(reroutes).await, [StatusCode::OK; 2]);
    assert!([&early, &late].iter().all(|blob| blob.count_replicas(cluster) >= 3));
}
