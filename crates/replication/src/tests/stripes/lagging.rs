//! Uploads over uneven links, as stripes and as replicas.

use super::*;
use crate::messages::AbortUpload;
use hashfold_model::{MemberRole, Stripe};
use hashfold_transport::simulated::Conditions;

const LINK_BYTES_PER_SECOND: u32 = 20 << 20;
const SLOW_LINK_BYTES_PER_SECOND: u32 = 256 << 10;
const STRIPED_BLOB_BYTES: usize = 48 << 20;
/// The slow link carries it before a call times out.
const REPLICATED_BLOB_BYTES: usize = 3 << 20;

/// With the default policy.
fn start_limited_cluster(node_count: u32, bytes_per_second: u32) -> TestCluster {
    let policy = StoragePolicy { uploads: Layout::Stripes, ..Default::default() };
    let storage_policy = Some(Arc::new(Mutex::new(policy)) as _);
    let options = ReplicationOptions { storage_policy, ..ReplicationOptions::new(1) };
    let cluster = TestCluster::start_with_options(node_count, options);
    (0..node_count).for_each(|node| cluster.network.limit_link(node, bytes_per_second));
    cluster
}

impl TestCluster {
    async fn upload_at_home(&self, blob: &Object, position: Position) {
        let chunks = blob.bytes().chunks(CHUNK_BYTES as usize);
        let body = stream::iter(Vec::from_iter(chunks.map(|c| Ok(blob.bytes().slice_ref(c)))));
        let expected =
            ExpectedBlob { hash: Some(blob.handle().hash), size_bytes: Some(blob.handle().size) };
        let (home, grant) = (self.get_view().select_home(position), Grant::for_upload(TENANT, 0));
        let replication = self.get_replication(home.unwrap());
        replication.store_stream(&grant, position, expected, body).await.unwrap();
    }

    fn select_stripe_holders(&self, position: Position) -> NodeList {
        let view = self.get_view();
        view.select_shard_holders(position, StripeCode::DEFAULT, Member::can_hold_replicas).unwrap()
    }

    /// Limits the link of the second holder of the home's position, and returns that node.
    fn slow_down_second_holder(&self) -> NodeIndex {
        let node = self.get_view().select_holders(get_home_position())[1];
        self.network.limit_link(node, SLOW_LINK_BYTES_PER_SECOND);
        node
    }

    fn count_incoming_uploads(&self) -> usize {
        self.nodes.iter().map(|node| node.replication.state.incoming_uploads.count_uploads()).sum()
    }

    async fn read_stripe(&self, blob: &Object) -> (Stripe, NodeList) {
        let hash = blob.handle().hash;
        let record = self.get_replication(HOME).state.read_records::<ObjectRecord>(&[hash]).await;
        let location = record[0].as_ref().unwrap().locate_stripe(hash).unwrap();
        (location.stripe, location.holders)
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_shard_holder_is_replaced_and_gets_its_shard_later() {
    let cluster = start_limited_cluster(18, LINK_BYTES_PER_SECOND);
    let (slow_node, blob) = (cluster.slow_down_second_holder(), create_blob(1, STRIPED_BLOB_BYTES));
    cluster.upload_at_home(&blob, get_home_position()).await;
    let (stripe, holders) = cluster.read_stripe(&blob).await;
    assert!(!holders.contains(&slow_node));
    assert_eq!(cluster.list_shard_holders(&blob), holders);
    assert!(cluster.get_view().is_full_stripe(stripe.code, &holders));

    // The cells that were in flight have arrived, after the abort.
    sleep(Duration::from_secs(12)).await;
    assert_eq!(cluster.count_incoming_uploads(), 0);
    cluster.network.heal();
    let blobs = [(blob, get_home_position())];
    cluster.wait_until_striped(&blobs).await;
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn a_lagging_replica_holder_is_replaced_and_gets_its_replica_later() {
    let cluster = start_limited_cluster(5, LINK_BYTES_PER_SECOND);
    let slow_node = cluster.slow_down_second_holder();
    let blob = create_blob(1, REPLICATED_BLOB_BYTES);
    cluster.upload_at_home(&blob, get_home_position()).await;
    let holders = cluster.list_object_holders(&blob.handle().hash);
    assert!(holders.len() == 3 && !holders.contains(&slow_node), "holders = {holders:?}");

    sleep(Duration::from_secs(40)).await;
    assert_eq!(cluster.count_incoming_uploads(), 0);
    cluster.network.heal();
    let placed_blob = (blob, get_home_position());
    cluster.wait_until("the replica is handed off", |c| c.is_replicated(&placed_blob)).await;
}

#[tokio::test(start_paused = true)]
async fn a_lagging_holder_without_a_substitute_is_awaited() {
    let cluster = start_limited_cluster(16, LINK_BYTES_PER_SECOND);
    cluster.slow_down_second_holder();
    for seed in 0..2 {
        let blob = create_blob(seed, STRIPED_BLOB_BYTES);
        cluster.upload_at_home(&blob, get_home_position()).await;
        assert_eq!(cluster.list_shard_holders(&blob).len(), 16);
        assert_eq!(cluster.list_object_holders(&blob.handle().hash).len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_holder_is_used_if_its_failure_domain_has_no_substitute() {
    let cluster = start_limited_cluster(20, LINK_BYTES_PER_SECOND);
    cluster.update_members(|members| {
        members.iter_mut().for_each(|m| m.failure_domain = format!("rack-{}", (m.index / 4).min(3)))
    });
    cluster.network.limit_link(5, SLOW_LINK_BYTES_PER_SECOND);
    let blob = create_blob(1, STRIPED_BLOB_BYTES);
    cluster.upload_at_home(&blob, get_home_position()).await;
    let (stripe, holders) = cluster.read_stripe(&blob).await;
    assert!(holders.contains(&5) && cluster.get_view().is_full_stripe(stripe.code, &holders));
}

#[tokio::test(start_paused = true)]
async fn other_homes_send_nothing_to_a_holder_that_two_have_given_up() {
    let cluster = start_limited_cluster(18, LINK_BYTES_PER_SECOND);
    let slow_node = cluster.slow_down_second_holder();
    let find_position = |homes: &[NodeIndex], holder_count: usize| {
        let mut positions = (0..).map(|seed| create_key(seed).get_prefix());
        let position = positions.find(|position| {
            let holders = cluster.select_stripe_holders(*position);
            !homes.contains(&holders[0]) && holders[1..holder_count].contains(&slow_node)
        });
        (position.unwrap(), cluster.select_stripe_holders(position.unwrap())[0])
    };
    let (second_position, second_home) = find_position(&[HOME], 16);
    for (seed, position) in [(0, get_home_position()), (1, second_position)] {
        assert!(!cluster.get_replication(slow_node).state.is_lagging());
        cluster.upload_at_home(&create_blob(seed, STRIPED_BLOB_BYTES), position).await;
    }
    // With a fast link, no upload would give it up again.
    cluster.network.heal();
    for (seed, size_bytes, holder_count) in [(2, 12 << 20, 16), (3, 2 << 20, 3)] {
        let (position, _) = find_position(&[HOME, second_home], holder_count);
        let blob = create_blob(seed, size_bytes);
        cluster.upload_at_home(&blob, position).await;
        let mut holders = cluster.list_shard_holders(&blob);
        holders.extend(cluster.list_object_holders(&blob.handle().hash));
        assert!(holders.len() == holder_count && !holders.contains(&slow_node), "{holders:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn substitutes_keep_their_copies_while_uploads_or_jobs_continue() {
    let cluster = start_limited_cluster(18, LINK_BYTES_PER_SECOND);
    let (slow_node, position) = (cluster.slow_down_second_holder(), get_home_position());
    let blobs = [create_blob(1, STRIPED_BLOB_BYTES), create_blob(2, REPLICATED_BLOB_BYTES)];
    for blob in &blobs {
        cluster.upload_at_home(blob, position).await;
    }
    cluster.network.heal();
    for _ in 0..120 {
        cluster
            .nodes
            .iter()
            .for_each(|node| node.replication.state.repair.record_foreground_work());
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(cluster.get_node(slow_node).store.get_usage().durable_bytes, 0);
    let [striped, replicated] = blobs.map(|blob| (blob, position));
    cluster.wait_until_striped(&[striped]).await;
    cluster.wait_until("the replica is handed off", |c| c.is_replicated(&replicated)).await;
}

#[tokio::test(start_paused = true)]
async fn a_uniformly_slow_cluster_replaces_hardly_any_holder() {
    for (size_bytes, blob_count) in [(24 << 20, 20), (4 << 20, 100)] {
        let cluster = start_limited_cluster(20, 16 << 20);
        let create = |seed: u64| {
            let position = ClusterView::find_owned_position(seed as NodeIndex % 20, seed);
            (create_blob(seed, size_bytes), position)
        };
        let blobs = Vec::from_iter((0..blob_count).map(create));
        join_all(blobs.iter().map(|(blob, at)| cluster.upload_at_home(blob, *at))).await;
        let is_placed = |blob: &&_| cluster.is_stripe_placed(blob) || cluster.is_replicated(blob);
        let misplaced_count = blobs.len() - blobs.iter().filter(is_placed).count();
        // The ring gives some nodes twice the mean number of replicas.
        assert!(misplaced_count <= blobs.len() / 50, "{misplaced_count} of {size_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_messages_replace_no_holder_and_leave_no_partial_copy() {
    let cluster = start_limited_cluster(18, LINK_BYTES_PER_SECOND);
    let max_delay = Duration::from_millis(30);
    let conditions = Conditions { duplication_probability: 1.0, max_delay, ..Default::default() };
    cluster.network.set_conditions(conditions);
    for seed in 0..8 {
        let size_bytes = [LARGE_BLOB_BYTES, (2 << 20) + 1][seed as usize % 2];
        let blob = (create_blob(seed, size_bytes), get_home_position());
        cluster.upload_at_home(&blob.0, blob.1).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.count_incoming_uploads(), 0, "seed = {seed}");
        assert!(cluster.is_stripe_placed(&blob) || cluster.is_replicated(&blob), "seed = {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_span_two_failure_domains_although_all_others_lag() {
    let cluster = start_limited_cluster(7, LINK_BYTES_PER_SECOND);
    cluster.update_members(|members| {
        let get_zone = |index: NodeIndex| [0, 0, 0, 1, 1, 2, 2][index as usize];
        members.iter_mut().for_each(|m| m.failure_domain = format!("zone-{}", get_zone(m.index)))
    });
    for seed in 0..12 {
        for (sender, node) in [0, 1].into_iter().flat_map(|s| (3..7).map(move |node| (s, node))) {
            let report = AbortUpload { upload: 0, lag: Some(Duration::from_secs(10)) };
            cluster.get_replication(sender).state.call(node, report, 0).await;
        }
        assert!(cluster.get_replication(3).state.is_lagging());
        let blob = create_blob(seed, REPLICATED_BLOB_BYTES);
        cluster
            .upload_at_home(&blob, ClusterView::find_owned_position(seed as u32 % 3, seed))
            .await;
        let (hash, state) = (blob.handle().hash, &cluster.get_replication(HOME).state);
        let record = state.read_records::<ObjectRecord>(&[hash]).await.remove(0).unwrap();
        let (holders, stored) = (record.placement.holders, cluster.list_object_holders(&hash));
        assert!(holders.len() >= 3 && holders.iter().any(|node| *node >= 3), "{holders:?}");
        assert!(holders.iter().all(|node| stored.contains(node)), "{holders:?}, {stored:?}");
    }
}

/// Returns a striped and a replicated blob, each with a substitute that defers its handoff as long as
/// the cluster runs, and those substitutes.
async fn upload_to_substitutes(cluster: &TestCluster) -> ([(Object, Position); 2], NodeList) {
    let (_, position) = (cluster.slow_down_second_holder(), get_home_position());
    let blobs = [create_blob(1, STRIPED_BLOB_BYTES), create_blob(2, REPLICATED_BLOB_BYTES)];
    for blob in &blobs {
        cluster.upload_at_home(blob, position).await;
    }
    cluster.network.heal();
    for node in &cluster.nodes {
        let state = node.replication.state.clone();
        node.tasks.spawn(async move {
            loop {
                state.repair.record_upload_activity();
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
    sleep(Duration::from_secs(30)).await;
    let mut substitutes = cluster.list_shard_holders(&blobs[0]);
    substitutes.retain(|node| !cluster.select_stripe_holders(position).contains(node));
    let replica_holders = cluster.list_object_holders(&blobs[1].handle().hash).into_iter();
    let expected_holders = cluster.list_expected_holders(position);
    substitutes.extend(replica_holders.filter(|node| !expected_holders.contains(node)));
    assert_eq!(substitutes.len(), 2);
    (blobs.map(|blob| (blob, position)), substitutes)
}

#[tokio::test(start_paused = true)]
async fn no_node_is_healthy_again_before_the_copy_of_a_lost_substitute_is_replaced() {
    for index in 0..2 {
        let mut cluster = start_limited_cluster(24, LINK_BYTES_PER_SECOND);
        let ([striped, replicated], substitutes) = upload_to_substitutes(&cluster).await;
        cluster.wipe_node(substitutes[index]);
        cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
        assert_eq!(cluster.list_shard_holders(&striped.0).len(), 16, "index = {index}");
        let holders = cluster.list_object_holders(&replicated.0.handle().hash);
        assert_eq!(holders.len(), 3, "index = {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn substitutes_drain_without_waiting_for_the_end_of_uploads() {
    let cluster = start_limited_cluster(24, LINK_BYTES_PER_SECOND);
    let (blobs, substitutes) = upload_to_substitutes(&cluster).await;
    let started_at = Instant::now();
    for node in &substitutes {
        cluster.update_member(*node, |member| member.role = MemberRole::Draining);
    }
    join_all(substitutes.iter().map(|n| cluster.get_replication(*n).state.wait_until_drained()))
        .await;
    assert!(started_at.elapsed() < Duration::from_secs(120));
    assert_eq!(cluster.list_shard_holders(&blobs[0].0).len(), 16);
    assert!(cluster.is_replicated(&blobs[1]));
}

#[tokio::test(start_paused = true)]
async fn copies_on_substitutes_suffice_after_the_most_failures_of_other_holders() {
    for (index, failure_count) in [(0, 4), (1, 2)] {
        let cluster = start_limited_cluster(24, LINK_BYTES_PER_SECOND);
        let (blobs, substitutes) = upload_to_substitutes(&cluster).await;
        let mut holders = cluster.list_shard_holders(&blobs[index].0);
        holders.extend(cluster.list_object_holders(&blobs[index].0.handle().hash));
        holders.retain(|node| *node != substitutes[index]);
        cluster.fail_nodes(&holders[..failure_count]);
        cluster.assert_fetchable_without_caches(&blobs[index..=index]).await;
    }
}
