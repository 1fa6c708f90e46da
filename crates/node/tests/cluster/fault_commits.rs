//! A fault of any size is committed and reaches every dependant, and suspects stay a minority.

use crate::harness::Cluster;
use futures::future::join_all;
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{Evidence, Hash, Kind, NodeIndex, Object, Outcome, StepRecord};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(120);

fn derive_key(index: u32) -> Hash {
    Kind::Blob.hash_bytes(&index.to_le_bytes())
}

fn create_edges(parents: Vec<Hash>) -> StepRecord {
    StepRecord { parents, ..StepRecord::default() }
}

/// Returns once the cluster has acknowledged two outcomes of `key`.
async fn record_conflict(cluster: &Cluster, key: Hash, parents: Vec<Hash>) {
    let create_evidence = |node: NodeIndex| Evidence {
        outcome: Outcome::Value(Object::from_blob(node.to_string()).handle()),
        node,
    };
    let evidence = (0..2).map(create_evidence).collect();
    let record = StepRecord { evidence, ..create_edges(parents) };
    let writing = cluster.get_gateway().replication().write_step_records(vec![(key, record)]);
    timeout(TIMEOUT, writing).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn fault_whose_parents_exceed_one_command_is_committed_whole() {
    let cluster = Cluster::start(1).await;
    let parents: Vec<Hash> = (1..=530_000).map(derive_key).collect();
    record_conflict(&cluster, derive_key(0), parents.clone()).await;
    let faults = cluster.get_gateway().control().subscribe_faults().borrow().clone();
    assert!(parents.iter().all(|key| faults.contains(key)));
    assert_eq!((faults.entries().len(), faults.entries()[0].evidence.len()), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn fault_reaches_the_dependants_whose_records_were_unreachable() {
    let mut cluster = Cluster::start(7).await;
    let (key, parents) = (derive_key(0), Vec::from_iter((1..=400).map(derive_key)));
    let dependants = Vec::from_iter((401..=800).map(derive_key));
    let create_record = |(key, parent): (&Hash, &Hash)| (*key, create_edges(vec![*parent]));
    let records = parents.iter().zip(&dependants).map(create_record).collect();
    cluster.get_gateway().replication().write_step_records(records).await.unwrap();

    // A new leader would search again for another reason.
    let leader = cluster.get_gateway().control().get_status().leader.unwrap();
    let stopped_nodes = [1, 2, 3].map(|offset| (leader + offset) % 7);
    stopped_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(10)).await;
    record_conflict(&cluster, key, parents).await;
    sleep(Duration::from_secs(60)).await;
    let mut faults = cluster.nodes[&leader].control().subscribe_faults();
    assert!(
        !dependants.iter().all(|key| faults.borrow().contains(key)),
        "no record is unreachable"
    );

    for node in stopped_nodes {
        cluster.start_node(node).await;
    }
    let waiting = faults.wait_for(|faults| dependants.iter().all(|key| faults.contains(key)));
    drop(timeout(TIMEOUT, waiting).await.unwrap().unwrap());
}

#[tokio::test(start_paused = true)]
async fn concurrent_suspicions_leave_a_majority_that_is_not_suspect() {
    let cluster = Cluster::start(5).await;
    let proposals = cluster.nodes.iter().map(|(index, node)| {
        node.control().propose(Command::Review(ReviewCommand::AddSuspect((*index, 0))))
    });
    assert_eq!(join_all(proposals).await.iter().flatten().count(), 2);
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    assert_eq!(view.members().iter().filter(|member| member.is_suspect).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn conflict_is_acknowledged_before_its_many_dependants_are_listed() {
    let cluster = Cluster::start(3).await;
    let dependants = Vec::from_iter((2..20_000).map(derive_key));
    for parents in [&dependants[..64], &dependants[64..]] {
        let records = vec![(derive_key(0), create_edges(parents.to_vec()))];
        cluster.get_gateway().replication().write_step_records(records).await.unwrap();
    }
    record_conflict(&cluster, derive_key(0), Vec::new()).await;
    record_conflict(&cluster, derive_key(1), Vec::new()).await;
    let mut faults = cluster.get_gateway().control().subscribe_faults();
    assert!(faults.borrow().count() < 10_000, "the writers waited for every dependant");
    assert_eq!(faults.borrow().suspects().len(), 1, "the unlisted dependants are not doubted");

    let waiting = faults.wait_for(|faults| dependants.iter().all(|key| faults.contains(key)));
    let faults = timeout(TIMEOUT, waiting).await.unwrap().unwrap().clone();
    let mut expected = dependants;
    expected.sort_unstable();
    assert!(faults.entries()[0].related_keys == expected);
}
