//! Bounds on each node's peers and traffic in a cluster that relays over the grid.

use crate::harness::{Cluster, Process, TENANT, TOKEN, create_cover_request};
use futures::future::join_all;
use hashfold_archive::{ArchiveError, CoverJob, PauseGuard, Priority};
use hashfold_model::{ClusterView, Hash, JobId, Location, NodeIndex, Object};
use hashfold_transport::{TrafficCounts, simulated::Conditions};
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const OBJECTS_PER_NODE: usize = 8;
const OBJECT_BYTES: usize = 64 << 10;
/// In this time after an election, every node connects to the leader's standbys, even if it is idle.
const STANDBY_CONNECTION_DURATION: Duration = Duration::from_secs(25);

/// One node's counters, or their growth during a phase.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    peer_count: usize,
    packet_count: u64,
    sent_bytes: u64,
}

struct Meter(BTreeMap<NodeIndex, (BTreeSet<NodeIndex>, TrafficCounts)>);

impl Meter {
    fn start(cluster: &Cluster) -> Self {
        let read_counters = |(node, process): (&NodeIndex, &Process)| {
            (*node, (cluster.network.list_peers(*node), process.transport.get_traffic_counts()))
        };
        Self(cluster.processes.iter().map(read_counters).collect())
    }

    /// Each node's load since the start. Only new peers count.
    fn finish(self, cluster: &Cluster, phase: &str) -> BTreeMap<NodeIndex, Load> {
        let mut loads = BTreeMap::new();
        for (node, (peers, counts)) in Self::start(cluster).0 {
            let (old_peers, old_counts) = &self.0[&node];
            let peer_count = peers.difference(old_peers).count();
            let packet_count = counts.sent_message_count - old_counts.sent_message_count;
            let sent_bytes = counts.sent_bytes - old_counts.sent_bytes;
            loads.insert(node, Load { peer_count, packet_count, sent_bytes });
        }
        println!("{phase}: mean {:?}, maximum {:?}", compute_mean(&loads), find_maximum(&loads));
        loads
    }
}

fn compute_mean(loads: &BTreeMap<NodeIndex, Load>) -> Load {
    let count = loads.len() as u64;
    Load {
        peer_count: loads.values().map(|load| load.peer_count).sum::<usize>() / loads.len(),
        packet_count: loads.values().map(|load| load.packet_count).sum::<u64>() / count,
        sent_bytes: loads.values().map(|load| load.sent_bytes).sum::<u64>() / count,
    }
}

fn find_maximum(loads: &BTreeMap<NodeIndex, Load>) -> Load {
    loads.values().fold(Load::default(), |maximum, load| Load {
        peer_count: maximum.peer_count.max(load.peer_count),
        packet_count: maximum.packet_count.max(load.packet_count),
        sent_bytes: maximum.sent_bytes.max(load.sent_bytes),
    })
}

fn create_blob(cluster: &mut Cluster, size: usize) -> Object {
    let mut bytes = vec![0; size];
    cluster.random.fill(&mut bytes[..]);
    Object::from_blob(bytes)
}

fn list_hashes(objects: &[Object]) -> Vec<Hash> {
    objects.iter().map(|object| object.handle().hash).collect()
}

fn pause_all_nodes(cluster: &Cluster) -> Vec<PauseGuard> {
    cluster.processes.values().map(|process| process.archive.pause_background_packing()).collect()
}

/// Every node is the first holder of some objects, as after a client's upload.
async fn upload_on_every_node(cluster: &mut Cluster) -> Vec<Object> {
    let mut placed = Vec::new();
    for index in 0..cluster.processes.len() * OBJECTS_PER_NODE {
        let node = (index / OBJECTS_PER_NODE) as NodeIndex;
        let position = ClusterView::find_owned_position(node, cluster.random.random());
        placed.push((create_blob(cluster, OBJECT_BYTES), position));
    }
    let uploads = cluster.processes.values().zip(placed.chunks(OBJECTS_PER_NODE)).map(
        |(process, objects)| process.replication.store_placed_objects(TENANT, objects.to_vec()),
    );
    assert!(join_all(uploads).await.iter().all(Result::is_ok));
    placed.into_iter().map(|(object, _)| object).collect()
}

async fn check_load_of_every_phase(node_count: usize) {
    let mut cluster = Cluster::start(node_count as u32, 0).await;
    sleep(STANDBY_CONNECTION_DURATION).await;
    let grid_peer_count = 2 * (node_count.isqrt() + 1);
    let node_bytes = (OBJECTS_PER_NODE * OBJECT_BYTES) as u64;
    let _guards = pause_all_nodes(&cluster);

    let mut meter = Meter::start(&cluster);
    // The bound includes the grid neighbors, some of which keepalives have connected already.
    for (node, (peers, _)) in &mut meter.0 {
        let neighbors = cluster.processes[node].transport.list_grid_neighbors();
        peers.retain(|peer| !neighbors.contains(peer));
    }
    let objects = upload_on_every_node(&mut cluster).await;
    let loads = meter.finish(&cluster, "upload");
    assert!(find_maximum(&loads).peer_count <= grid_peer_count + 6 * OBJECTS_PER_NODE);
    // Two copies. Above 256 nodes, messages as small as these take two hops.
    let hop_count = if node_count > 256 { 2 } else { 1 };
    assert!(compute_mean(&loads).sent_bytes < hop_count * 5 * node_bytes / 2);

    let meter = Meter::start(&cluster);
    let protections = cluster.processes.values().zip(objects.chunks(OBJECTS_PER_NODE)).map(
        |(process, objects)| {
            let locate =
                |object: &Object| Location { handle: object.handle(), holders: [][..].into() };
            process.archive.protect_objects(TENANT, objects.iter().map(locate).collect())
        },
    );
    assert!(join_all(protections).await.iter().all(Result::is_ok));
    let loads = meter.finish(&cluster, "packing");
    assert!(find_maximum(&loads).peer_count <= grid_peer_count);
    // One pack from each packer is a fragment and a reply for each node. A pack for each request
    // would be six times as many.
    assert!(compute_mean(&loads).packet_count < 3 * node_count as u64);
    assert!(compute_mean(&loads).sent_bytes < 6 * node_bytes);

    let meter = Meter::start(&cluster);
    let leader = cluster.get_client().control.get_status().leader;
    let coordinator = if leader == Some(1) { 2 } else { 1 };
    let hashes = list_hashes(&objects);
    let request = CoverJob { hashes, ..create_cover_request(&objects, Priority::Background) };
    let coverage = cluster.processes[&coordinator].archive.cover_job(request).await.unwrap();
    let loads = meter.finish(&cluster, "acceptance");
    println!("coordinator: {:?}", loads[&coordinator]);
    assert!(find_maximum(&loads).peer_count <= grid_peer_count);
    assert!(loads[&coordinator].packet_count < 4 * grid_peer_count as u64);

    cluster.destroy_minority();
    cluster.wait_for_voter_count(node_count).await;
    let meter = Meter::start(&cluster);
    let archive = &cluster.get_client().archive;
    archive.restore_lost_objects(&coverage, TOKEN, list_hashes(&objects)).await.unwrap();
    let loads = meter.finish(&cluster, "restoration");
    assert!(compute_mean(&loads).peer_count <= grid_peer_count + 2 * OBJECTS_PER_NODE);
    assert!(compute_mean(&loads).sent_bytes < 8 * node_bytes);
    assert_eq!(cluster.list_lost_hashes(&objects).await, []);
}

#[tokio::test(start_paused = true)]
async fn each_of_196_nodes_has_few_peers_in_every_phase() {
    check_load_of_every_phase(196).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and 23 GB; prints the figures of journal/earlier-scaling.md"]
async fn each_of_1000_nodes_has_few_peers_in_every_phase() {
    check_load_of_every_phase(1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_packer_sends_no_more_than_its_window_before_an_acknowledgement() {
    let mut cluster = Cluster::start(99, 0).await;
    let _guards = pause_all_nodes(&cluster);
    let blob = create_blob(&mut cluster, 30 << 20);
    let position = ClusterView::find_owned_position(0, 0);
    let Process { replication, archive, transport, .. } = cluster.get_client();
    replication.store_objects(TENANT, position, vec![blob.clone()]).await.unwrap();
    let delay = Duration::from_millis(100);
    let conditions = Conditions { min_delay: delay, max_delay: delay, ..Conditions::default() };
    cluster.network.set_conditions(conditions);

    let initial_bytes = transport.get_traffic_counts().sent_bytes;
    let root = Location { handle: blob.handle(), holders: [0][..].into() };
    let mut packing = Box::pin(archive.protect_objects(TENANT, vec![root]));
    // The packer first looks for hints.
    while transport.get_traffic_counts().sent_bytes - initial_bytes < 1 << 20 {
        assert!(timeout(delay / 10, &mut packing).await.is_err());
    }
    assert!(timeout(2 * delay - delay / 5, &mut packing).await.is_err());
    let sent_bytes = transport.get_traffic_counts().sent_bytes - initial_bytes;
    assert!((8 << 20..=16 << 20).contains(&sent_bytes), "{sent_bytes} bytes are in flight");
    assert_eq!(packing.await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn packing_and_restoring_pass_over_failed_relays_and_targets() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(99, seed).await;
        let objects = cluster.upload_tree(&[20_000; 40]).await;
        // The client's whole row, which holds its relays, fails in different ways.
        (1..4).for_each(|node| cluster.crash_node(node));
        (4..7).for_each(|node| cluster.network.isolate_node(node));
        (7..10).for_each(|node| cluster.processes[&node].tasks.pause());
        cluster.disks[&55].set_sync_latency(Duration::from_secs(200));
        let request = || create_cover_request(&objects, Priority::Awaited);
        let archive = cluster.get_client().archive.clone();
        let cover = async {
            loop {
                match archive.cover_job(request()).await {
                    Ok(coverage) => return coverage,
                    Err(_) => sleep(Duration::from_secs(1)).await,
                }
            }
        };
        let coverage = timeout(Duration::from_secs(300), cover).await.expect("the job is covered");
        assert!(coverage.is_valid_for(&cluster.get_client().control.get_voters()));

        cluster.disks[&55].set_sync_latency(Duration::ZERO);
        cluster.network.heal();
        (7..10).for_each(|node| cluster.processes[&node].tasks.resume());
        for node in 1..4 {
            cluster.start_node(node).await;
        }
        sleep(Duration::from_secs(200)).await;
        // The survivors include all the nodes that missed fragments.
        (10..59).for_each(|node| cluster.crash_node(node + 40));
        cluster.wait_for_voter_count(99).await;
        cluster.assert_restorable(&coverage, &objects).await;
    }
}

#[tokio::test(start_paused = true)]
async fn background_acceptance_yields_to_a_running_job() {
    let mut durations = Vec::new();
    for priority in [Priority::Awaited, Priority::Background] {
        let mut cluster = Cluster::start(7, 0).await;
        let _guards = pause_all_nodes(&cluster);
        let objects: Vec<_> = (0..4).map(|_| create_blob(&mut cluster, 17 << 20)).collect();
        cluster.get_client().replication.store_objects(TENANT, 0, objects.clone()).await.unwrap();
        let request =
            CoverJob { hashes: list_hashes(&objects), ..create_cover_request(&objects, priority) };
        let started_at = Instant::now();
        cluster.get_client().archive.cover_job(request).await.unwrap();
        durations.push(started_at.elapsed());
    }
    assert!(durations[1] > 3 * durations[0] / 2, "virtual durations: {durations:?}");
}

#[tokio::test(start_paused = true)]
async fn packing_beside_a_job_sends_one_pack_at_a_time() {
    let mut cluster = Cluster::start(7, 0).await;
    let _guards = pause_all_nodes(&cluster);
    let objects = vec![create_blob(&mut cluster, 24 << 20)];
    cluster.get_client().replication.store_objects(TENANT, 0, objects.clone()).await.unwrap();
    let request = create_cover_request(&objects, Priority::Background);
    let request = CoverJob { hashes: list_hashes(&objects), ..request };
    let sum_sent_bytes = || -> u64 {
        cluster.processes.values().map(|p| p.transport.get_traffic_counts().sent_bytes).sum()
    };
    let check_bursts = async {
        loop {
            let previous_bytes = sum_sent_bytes();
            sleep(Duration::from_millis(1)).await;
            let burst_bytes = sum_sent_bytes() - previous_bytes;
            assert!(burst_bytes < 8 << 20, "burst_bytes = {burst_bytes}");
        }
    };
    tokio::select! {
        biased;
        result = cluster.get_client().archive.cover_job(request) => assert!(result.is_ok()),
        _ = check_bursts => {}
    }
}

#[tokio::test(start_paused = true)]
async fn packs_survive_any_minority_after_a_third_of_72_disks_are_replaced() {
    let mut cluster = Cluster::start(72, 1).await;
    let objects = cluster.upload_tree(&[3000; 20]).await;
    let coverage = cluster.protect_tree(&objects).await;
    for first_node in (0..24).step_by(8) {
        for node in first_node..first_node + 8 {
            cluster.crash_node(node);
            cluster.disks.remove(&node);
            cluster.start_node(node).await;
        }
        cluster.wait_for_voter_count(72).await;
        let is_refilled = || cluster.processes.values().all(|p| !p.archive.is_refill_pending());
        crate::harness::wait_until("the fragments are rebuilt", is_refilled).await;
    }
    (24..59).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(72).await;
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_packer_with_more_memory_creates_larger_packs_and_sends_them_directly() {
    let mut cluster = Cluster::start(99, 0).await;
    cluster.packing_memory_bytes = 1 << 30;
    cluster.crash_node(1);
    cluster.start_node(1).await;
    cluster.wait_for_voter_count(99).await;
    let blob = create_blob(&mut cluster, 38 << 20);
    let Process { replication, archive, .. } = &cluster.processes[&1];
    let position = ClusterView::find_owned_position(1, 0);
    replication.store_objects(TENANT, position, vec![blob.clone()]).await.unwrap();
    let meter = Meter::start(&cluster);
    let root = Location { handle: blob.handle(), holders: [1][..].into() };
    archive.protect_objects(TENANT, vec![root]).await.unwrap();
    let sent_bytes = 99 * compute_mean(&meter.finish(&cluster, "packing")).sent_bytes;
    assert!(sent_bytes < 5 * blob.handle().size / 2, "sent_bytes = {sent_bytes}");

    let protection = cluster.processes[&1].control.list_protections(TENANT).unwrap().remove(0);
    cluster.assert_restorable(&protection.coverage, &[blob]).await;
    let counts = cluster.processes.values().map(|p| p.archive.get_restoration_counts());
    assert_eq!(counts.map(|counts| counts.decoding_count).sum::<u64>(), 1);
}

fn count_requests(cluster: &Cluster, method: u16) -> u64 {
    let counts = cluster.processes.values().flat_map(|p| p.transport.list_method_counts());
    counts.filter(|counts| counts.method == method).map(|counts| counts.request_count).sum()
}

fn create_job_request(objects: &[Object], job: JobId) -> CoverJob {
    let mut request = create_cover_request(objects, Priority::Awaited);
    request.options.job = Some(job);
    CoverJob { hashes: list_hashes(objects), ..request }
}

#[tokio::test(start_paused = true)]
async fn the_messages_for_a_job_of_tiny_inputs_are_linear_in_the_node_count() {
    const STORE_FRAGMENT: u16 = 300;
    const WRITE_HINTS: u16 = 313;
    const READ_HINTS: u16 = 314;
    let mut cluster = Cluster::start(99, 0).await;
    let objects = cluster.upload_tree(&[8000; 4000]).await.split_off(1);
    let archive = cluster.get_client().archive.clone();
    let coverage = archive.cover_job(create_job_request(&objects, JobId([1; 16]))).await.unwrap();
    let counts = [STORE_FRAGMENT, WRITE_HINTS, READ_HINTS].map(|m| count_requests(&cluster, m));
    println!("{counts:?}");
    // Both ends count a request. The inputs fill 11 packs with fragments of 64 KiB.
    assert!(counts.iter().sum::<u64>() < 2 * 99 * 35, "counts = {counts:?}");

    // Another job has other pools, but every packer knows the packs of its objects.
    archive.cover_job(create_job_request(&objects, JobId([2; 16]))).await.unwrap();
    assert!(count_requests(&cluster, STORE_FRAGMENT) - counts[0] <= 2 * 99);
    cluster.destroy_minority();
    cluster.wait_for_voter_count(99).await;
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn packers_whose_pool_fails_pack_their_shares_themselves() {
    const PACK_IN_POOL: u16 = 315;
    let mut cluster = Cluster::start(72, 0).await;
    let objects = cluster.upload_tree(&[1000; 40]).await.split_off(1);
    (0..72).for_each(|node| cluster.network.block_method(node, PACK_IN_POOL));
    let request = create_job_request(&objects, JobId([1; 16]));
    let coverage = cluster.get_client().archive.cover_job(request).await.unwrap();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn the_coverage_of_many_tiny_inputs_is_deferred_after_a_sample() {
    const PACK_OBJECTS: u16 = 310;
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&[8; 30_000]).await.split_off(1);
    let mut request = create_job_request(&objects, JobId([1; 16]));
    request.options.is_deferrable = true;
    let result = cluster.get_client().archive.cover_job(request).await;
    assert!(matches!(result, Err(ArchiveError::Deferred(_))), "{:?}", result.map(drop));
    assert!(count_requests(&cluster, PACK_OBJECTS) <= 2 * 15);
}
