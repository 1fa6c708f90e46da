//! Writes under seeded faults. `HASHFOLD_SEED_COUNT` sets the number of seeds.

use super::cluster::*;
use crate::records::TableId;
use crate::{LocateError, ReplicationOptions};
use hashfold_model::{Hash, MemberRole, NodeIndex, Object};
use hashfold_transport::simulated::Conditions;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const ROUND_COUNT: u64 = 40;

#[derive(Default)]
struct Acknowledged {
    keys: Vec<Hash>,
    objects: Vec<(Object, u64)>,
    /// One entry for each acknowledged write of a key whose writers disagree.
    contested_keys: Vec<Hash>,
}

/// Runs on the node, so that it ends when the node crashes.
fn start_writes(
    cluster: &TestCluster,
    index: NodeIndex,
    round: u64,
    acknowledged: &Arc<Mutex<Acknowledged>>,
) {
    let (replication, acknowledged) =
        (cluster.get_replication(index).clone(), acknowledged.clone());
    cluster.get_node(index).tasks.spawn(async move {
        let seeds = round * 10..round * 10 + 10;
        let mut records = create_step_records(seeds.clone());
        let keys = list_keys(&records);
        let contested_key = create_key(u64::MAX - round / 2);
        records.push((contested_key, create_step_record(round)));
        if replication.write_step_records(records).await.is_ok() {
            acknowledged.lock().keys.extend(keys);
            acknowledged.lock().contested_keys.push(contested_key);
        }
        let objects = create_placed_blobs(seeds);
        if replication.store_placed_objects(TENANT, objects.clone()).await.is_ok() {
            acknowledged.lock().objects.extend(objects);
        }
    });
}

fn inject_fault(cluster: &mut TestCluster, random: &mut StdRng) {
    let node_count = cluster.nodes.len() as NodeIndex;
    let (index, other) = (random.random_range(0..node_count), random.random_range(0..node_count));
    match random.random_range(0..12) {
        0 => cluster.crash_node(index),
        1 | 2 => cluster.restart_node(index),
        3 => cluster.set_up(index, random.random()),
        4 => cluster.network.block_link(index, other),
        5 => cluster.network.isolate_node(index),
        6 => cluster.network.heal(),
        7 => cluster.get_node(index).tasks.pause(),
        8 => cluster.get_node(index).disk.fail_next_syncs(2),
        9 if node_count < 9 => _ = cluster.add_node(),
        10 if index == 0 => {
            cluster.update_member(index, |member| member.role = MemberRole::Draining)
        }
        _ => cluster.nodes.iter().for_each(|node| node.tasks.resume()),
    }
}

async fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let options = ReplicationOptions {
        repair_grace_period: Duration::from_secs(5),
        ..ReplicationOptions::new(seed)
    };
    let mut cluster = TestCluster::start_with_options(random.random_range(5..8), options);
    cluster.network.set_conditions(Conditions {
        min_delay: Duration::from_millis(1),
        max_delay: Duration::from_millis(30),
        loss_probability: 0.01,
        duplication_probability: 0.01,
    });
    let acknowledged = Arc::default();
    for round in 0..ROUND_COUNT {
        start_writes(
            &cluster,
            random.random_range(0..cluster.nodes.len() as NodeIndex),
            round,
            &acknowledged,
        );
        sleep(Duration::from_millis(random.random_range(0..100))).await;
        inject_fault(&mut cluster, &mut random);
        sleep(Duration::from_millis(random.random_range(0..3000))).await;
    }

    // A power loss at an arbitrary moment of handoff leaves three copies of everything (I8).
    (0..cluster.nodes.len() as NodeIndex).for_each(|index| cluster.restart_node(index));
    let Acknowledged { keys, objects, contested_keys } = std::mem::take(&mut *acknowledged.lock());
    let hashes = list_hashes(&objects);
    for key in &keys {
        assert!(
            cluster.list_record_holders(TableId::Steps, key).len() >= 3,
            "seed {seed}: step {key:?}"
        );
    }
    for hash in &hashes {
        assert!(
            cluster.list_record_holders(TableId::Objects, hash).len() >= 3,
            "seed {seed}: record {hash:?}"
        );
        assert!(cluster.list_object_holders(hash).len() >= 3, "seed {seed}: object {hash:?}");
    }

    cluster.network.heal();
    cluster.update_members(|members| members.iter_mut().for_each(|member| member.is_up = true));
    let locations = cluster.get_replication(1).locate_objects(Some(TENANT), &hashes).await;
    assert!(!locations.contains(&Err(LocateError::NotFound)), "seed {seed}");
    let is_placed = |cluster: &TestCluster| {
        keys.iter().chain(&contested_keys).all(|key| cluster.is_record_placed(TableId::Steps, key))
            && objects.iter().all(|object| cluster.is_object_placed(object))
    };
    cluster.wait_until(&format!("seed {seed} converges"), is_placed).await;
    for key in contested_keys
        .iter()
        .filter(|key| contested_keys.iter().filter(|other| other == key).count() > 1)
    {
        assert!(
            cluster.conflicts.0.lock().contains(key),
            "seed {seed}: conflict of {key:?} was not found (I6)"
        );
    }
}

#[test]
fn acknowledged_writes_keep_three_copies_and_converge() {
    let seed_count =
        std::env::var("HASHFOLD_SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(run_seed(seed));
    }
}
