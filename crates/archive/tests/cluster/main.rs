//! The archive on a simulated network, with the real control log and replication.

mod costs;
mod harness;
mod large;
mod object_scan;
mod resizing;

use harness::{
    Cluster, RETENTION, SCRUB_INTERVAL, TENANT, TOKEN, create_cover_request, wait_until,
};
use hashfold_archive::{ArchiveError, CoverJob, Priority};
use hashfold_control::Command;
use hashfold_model::{Coverage, Hash, Location, Map, Object, TenantId, Tree, TreeEntry};
use hashfold_store::{Disk, remove_files};
use std::time::Duration;
use tokio::time::sleep;

/// The system allocator takes minutes for the million messages of 1,000 nodes.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SMALL_SIZES: [usize; 600] = [1000; 600];

async fn check_loss_of_minority(node_count: u32, seed: u64, large_sizes: &[usize]) {
    let mut cluster = Cluster::start(node_count, seed).await;
    let objects = cluster.upload_tree(&[&SMALL_SIZES, large_sizes].concat()).await;
    let coverage = cluster.accept_job(&objects).await;
    let object_bytes: u64 = objects.iter().map(|object| object.bytes().len() as u64).sum();
    assert!(cluster.get_fragment_bytes() < 3 * object_bytes);

    cluster.destroy_minority();
    let lost_hashes = cluster.list_lost_hashes(&objects).await;
    assert!(!lost_hashes.is_empty(), "seed {seed}: three replicas alone must not suffice");
    let roots = vec![objects[0].handle().hash];
    cluster.get_client().archive.restore_lost_objects(&coverage, TOKEN, roots).await.unwrap();
    assert_eq!(cluster.list_lost_hashes(&objects).await, [], "seed {seed}");
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn seven_nodes_survive_the_loss_of_three() {
    for seed in 0..10 {
        check_loss_of_minority(7, seed, &[0, 1 << 20, 2 << 20, (2 << 20) + 1, 5_000_000]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ninety_nine_nodes_survive_the_loss_of_forty_nine() {
    check_loss_of_minority(99, 0, &[3 << 20, 33 << 20]).await;
}

#[tokio::test(start_paused = true)]
async fn fragments_survive_a_power_loss_of_all_nodes() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    (0..7).for_each(|node| cluster.crash_node(node));
    for node in 3..7 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(7).await;
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_bare_majority_accepts_a_job_that_another_majority_restores() {
    let mut cluster = Cluster::start(7, 0).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(7).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    for node in 4..7 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(7).await;
    (0..3).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(7).await;
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_cost_redundancy_and_then_acceptance() {
    let mut cluster = Cluster::start(7, 0).await;
    let first_objects = cluster.upload_tree(&SMALL_SIZES).await;
    let second_objects = cluster.upload_tree(&SMALL_SIZES).await;
    (5..7).for_each(|node| cluster.disks[&node].set_capacity(Some(0)));
    let coverage = cluster.protect_tree(&first_objects).await;

    (3..5).for_each(|node| cluster.disks[&node].set_capacity(Some(0)));
    let root = Location { handle: second_objects[0].handle(), holders: Default::default() };
    let result = cluster.get_client().archive.protect_objects(TENANT, vec![root]).await;
    assert_eq!(result, Err(ArchiveError::Unavailable));

    cluster.disks.values().for_each(|disk| disk.set_capacity(None));
    (0..3).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &first_objects).await;
}

#[tokio::test(start_paused = true)]
async fn uploads_are_packed_only_on_request_and_only_once() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&[20_000; 200]).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(cluster.get_fragment_bytes(), 0);
    let packed_bytes = 200 * 20_000 * 7 / 3;
    let (coverage, _) =
        tokio::join!(cluster.protect_tree(&objects), cluster.protect_tree(&objects));
    assert!(
        (packed_bytes..packed_bytes + packed_bytes / 50).contains(&cluster.get_fragment_bytes())
    );

    let unknown_hash = Hash([9; 32]);
    let result =
        cluster.get_client().archive.restore_objects(&coverage, TOKEN, &[unknown_hash]).await;
    assert_eq!(result, Err(ArchiveError::Missing(unknown_hash)));
}

/// Pairs of blobs whose hashes have the same first four bytes.
fn find_similar_blobs(pair_count: usize) -> (Vec<Object>, Vec<Object>) {
    let mut blobs = Map::default();
    let insert_blob = |number: u32| {
        let blob = Object::from_blob(number.to_string());
        let prefix = *blob.handle().hash.0.first_chunk::<4>()?;
        Some((blobs.insert(prefix, blob.clone())?, blob))
    };
    (0..).filter_map(insert_blob).take(pair_count).unzip()
}

/// Packs mix tenants, and a tenant chooses the hashes that it asks to restore.
#[tokio::test(start_paused = true)]
async fn coverage_restores_no_other_object_of_a_shared_pack() {
    let cluster = Cluster::start(7, 0).await;
    // A third of the pairs have the same packer, and so share a pack.
    let (client, (covered, foreign)) = (cluster.get_client(), find_similar_blobs(12));
    for (tenant, objects) in [(TENANT, &covered), (TenantId(1), &foreign)] {
        let placed = objects.iter().map(|object| (object.clone(), 0)).collect();
        client.replication.store_placed_objects(tenant, placed).await.unwrap();
    }
    // Like a packer that combines the requests of both tenants.
    let hashes = covered.iter().chain(&foreign).map(|object| object.handle().hash).collect();
    let request = CoverJob { hashes, ..create_cover_request(&covered, Priority::Awaited) };
    client.archive.cover_job(request).await.unwrap();
    for (covered, foreign) in covered.into_iter().zip(foreign) {
        let (coverage, hash) = (cluster.protect_tree(&[covered]).await, foreign.handle().hash);
        let result = client.archive.restore_objects(&coverage, TOKEN, &[hash]).await;
        assert_eq!(cluster.list_lost_hashes(&[foreign]).await, [hash]);
        assert_eq!(result, Err(ArchiveError::Missing(hash)));
    }
}

/// Waits until the job's coverage blocks a membership change, and then replaces the coverage.
async fn unblock_membership_change(
    cluster: &Cluster,
    objects: &[Object],
    voter_count: usize,
) -> Coverage {
    let control = &cluster.get_client().control;
    let is_blocked = || {
        control.get_pending_voters().len() == voter_count
            && !control.list_blocking_jobs().is_empty()
    };
    wait_until("the job blocks the change", is_blocked).await;
    sleep(Duration::from_secs(10)).await;
    assert!(is_blocked());
    let coverage = cluster.accept_job(objects).await;
    cluster.wait_for_voter_count(voter_count).await;
    coverage
}

#[tokio::test(start_paused = true)]
async fn a_growing_cluster_replaces_replicas_with_packs() {
    let mut cluster = Cluster::start(5, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    assert!(matches!(cluster.accept_job(&objects).await, Coverage::Replicas { .. }));
    assert_eq!(cluster.get_fragment_bytes(), 0);
    for node in 5..9 {
        cluster.start_node(node).await;
    }
    let coverage = unblock_membership_change(&cluster, &objects, 9).await;
    cluster.destroy_minority();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_nodes_vote_again_only_after_repacking() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    for node in 4..7 {
        cluster.crash_node(node);
        cluster.disks[&node].wipe();
        cluster.start_node(node).await;
    }
    sleep(Duration::from_secs(10)).await;
    // The recorded holders of the lost objects are up again, with empty disks.
    assert_ne!(cluster.list_lost_hashes(&objects).await, []);
    let roots = vec![objects[0].handle().hash];
    cluster.get_client().archive.restore_lost_objects(&coverage, TOKEN, roots).await.unwrap();
    assert_eq!(cluster.list_lost_hashes(&objects).await, []);
    let coverage = unblock_membership_change(&cluster, &objects, 7).await;
    (0..3).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_of_five_votes_again_only_after_its_replicas_are_replaced() {
    let mut cluster = Cluster::start(5, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    cluster.accept_job(&objects).await;
    cluster.crash_node(4);
    cluster.disks[&4].wipe();
    cluster.start_node(4).await;
    unblock_membership_change(&cluster, &objects, 5).await;
    (0..2).for_each(|node| cluster.crash_node(node));
    assert_eq!(cluster.list_lost_hashes(&objects).await, []);
}

#[tokio::test(start_paused = true)]
async fn voters_are_removed_only_after_repacking() {
    let mut cluster = Cluster::start(13, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    (7..13).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(13).await;
    cluster.assert_restorable(&coverage, &objects).await;
    let list_commands = |node| [Command::Remove { node }, Command::MarkDrained { node }];
    let removals = (7..13).flat_map(list_commands).collect();
    cluster.get_client().control.propose(Command::Batch(removals)).await.unwrap();
    let coverage = unblock_membership_change(&cluster, &objects, 7).await;
    cluster.destroy_minority();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_fragments_and_their_records() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    sleep(Duration::from_secs(5)).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    for _ in 0..30 {
        cluster.disks[&3].flip_random_bit("fragments.durable.0").unwrap();
    }
    remove_files(&cluster.disks[&4], "fragment_records").unwrap();
    remove_files(&cluster.disks[&5], "fragments").unwrap();
    cluster.disks[&6].remove_file("fragments.durable.00000000.segment").unwrap();
    for node in 4..7 {
        cluster.start_node(node).await;
    }
    sleep(2 * SCRUB_INTERVAL).await;
    // Any three fragments decode, so two rounds need each of the four repaired nodes.
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
    cluster.start_node(3).await;
    cluster.wait_for_voter_count(7).await;
    cluster.crash_node(4);
    cluster.assert_restorable(&coverage, &objects).await;
}

/// Truncates `file_names` on two nodes in turn, and then needs the fragments of both.
async fn check_refill_after_damage(file_names: &[&str]) {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    sleep(Duration::from_secs(5)).await;
    for node in [5, 6] {
        cluster.crash_node(node);
        for name in file_names {
            cluster.disks[&node].open_file(name).unwrap().unwrap().truncate(0).unwrap();
        }
        cluster.start_node(node).await;
        let archive = &cluster.processes[&node].archive;
        wait_until("no refill is pending", || !archive.is_refill_pending()).await;
    }
    // Any three fragments decode, so every pack needs those of both nodes.
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_refill_is_pending_until_a_restarted_node_has_its_lost_fragments() {
    check_refill_after_damage(&["fragments.durable.00000000.segment"]).await;
}

#[tokio::test(start_paused = true)]
async fn fragments_that_are_lost_with_their_records_are_rebuilt() {
    let file_names = ["fragments.durable.00000000.segment", "fragment_records.log"];
    check_refill_after_damage(&file_names).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_of_a_node_that_restarts_often_verifies_every_fragment() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    cluster.crash_node(6);
    for _ in 0..30 {
        cluster.disks[&6].flip_random_bit("fragments.durable.0").unwrap();
    }
    for _ in 0..6 {
        cluster.start_node(6).await;
        sleep(SCRUB_INTERVAL / 3).await;
        cluster.disks[&6].sync_directory().unwrap();
        cluster.crash_node(6);
    }
    cluster.start_node(6).await;
    cluster.wait_for_voter_count(7).await;
    // Any three fragments decode, so every pack needs that of node 6.
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn packs_expire_unless_a_job_is_unfinished_or_renews_them() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&SMALL_SIZES).await;
    let coverage = cluster.accept_job(&objects).await;
    let packed_bytes = cluster.get_fragment_bytes();
    sleep(2 * RETENTION).await;
    cluster.assert_restorable(&coverage, &objects).await;

    let coverage = cluster.protect_tree(&objects).await;
    assert!(cluster.get_fragment_bytes() < packed_bytes + packed_bytes / 10);
    cluster.finish_job().await;
    sleep(RETENTION / 2).await;
    cluster.assert_restorable(&coverage, &objects).await;

    wait_until("all packs have expired", || cluster.get_fragment_bytes() == 0).await;
    let coverage = cluster.protect_tree(&objects).await;
    cluster.destroy_minority();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn packs_last_for_their_retention_whatever_the_wall_clocks_read() {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    // Node 0 is the first leader, and has the latest or the earliest clock.
    let clocks: [fn(u32) -> u64; 2] =
        [|node| u64::from(100 - node) * DAY_MS, |node| u64::from(100 + node) * DAY_MS];
    for get_clock_origin_ms in clocks {
        let mut cluster = Cluster::start_with_clocks(7, 0, get_clock_origin_ms).await;
        sleep(RETENTION / 10).await;
        let objects = cluster.upload_tree(&SMALL_SIZES).await;
        let coverage = cluster.accept_job(&objects).await;
        cluster.finish_job().await;
        let leader = cluster.get_client().control.get_status().leader.unwrap();
        cluster.crash_node(leader);
        sleep(RETENTION / 4).await;
        cluster.start_node(leader).await;
        sleep(RETENTION / 2).await;
        let horizon_ms = cluster.get_client().control.get_pack_horizon_ms();
        assert!(horizon_ms <= coverage.get_max_pack_horizon_ms());
        cluster.assert_restorable(&coverage, &objects).await;
        wait_until("all packs have expired", || cluster.get_fragment_bytes() == 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_tree_is_packed_only_once_its_fragments_fit_in_memory() {
    let mut cluster = Cluster::start(33, 0).await;
    (17..33).for_each(|node| cluster.crash_node(node));
    cluster.wait_for_voter_count(33).await;
    // With 17 nodes up, each fragment would be a full copy of these 18 MB.
    let blob = Object::from_blob("");
    let create_entry = |index| TreeEntry { name: format!("{index:0250}"), handle: blob.handle() };
    let tree = Object::from_tree(&Tree::new((0..60_000).map(create_entry).collect()).unwrap());
    let root = Location { handle: tree.handle(), holders: Default::default() };
    let objects = vec![tree, blob];
    let placed = objects.iter().map(|object| (object.clone(), 0)).collect();
    cluster.get_client().replication.store_placed_objects(TENANT, placed).await.unwrap();
    let result = cluster.get_client().archive.protect_objects(TENANT, vec![root]).await;
    assert_eq!(result, Err(ArchiveError::Unavailable));
    assert!(cluster.get_fragment_bytes() < 1 << 20);

    for node in 17..33 {
        cluster.start_node(node).await;
    }
    cluster.wait_for_voter_count(33).await;
    let coverage = cluster.accept_job(&objects).await;
    cluster.destroy_minority();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_without_packs_replaces_a_damaged_copy_before_it_accepts_a_job() {
    let mut cluster = Cluster::start(5, 0).await;
    let blobs = cluster.upload_tree(&[3 << 20]).await.split_off(1);
    let has_copy =
        |node: &u32| !cluster.disks[node].list_files("objects.blob.").unwrap().is_empty();
    let holders = Vec::from_iter((0..5).filter(has_copy));
    cluster.disks[&holders[0]].flip_random_bit("objects.blob.").unwrap();
    cluster.accept_job(&blobs).await;
    holders[1..].iter().for_each(|node| cluster.crash_node(*node));
    cluster.wait_for_voter_count(5).await;
    assert_eq!(cluster.list_lost_hashes(&blobs).await, []);
}
