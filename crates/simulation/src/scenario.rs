//! The three phases of a run.

use crate::audit::Audit;
use crate::checker::Promise;
use crate::client::{Client, Load, QUOTA_TENANT, UploadHistory};
use crate::cluster::{Cluster, wait_until};
use crate::dataset::generate_dataset;
use crate::faults::{FaultInjector, MIN_VOTER_COUNT, RECOVERY_TIMEOUT, is_ready_voter};
use crate::random::Random;
use crate::scripts::run_script;
use crate::stripes::change_policies;
use crate::workload::Workload;
use hashfold_control::Command;
use hashfold_model::TenantId;
use hashfold_node::Node;
use hashfold_transport::Tasks;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

pub const TENANTS: [TenantId; 3] = [TenantId(0), TenantId(1), TenantId(2)];
const CLIENT_COUNT: usize = 3;
const MAX_FAULT_COUNT: usize = 16;
/// Clients move on to new objects, because a failed upload leaves an object's state unknown.
const DATASET_COUNT: usize = 3;
/// How long a client retries one operation while faults are injected.
const CLIENT_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const MONITOR_INTERVAL: Duration = Duration::from_millis(100);

/// What clients and the operator mostly do. Every checker applies in each scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Jobs of up to 100 steps
    Jobs,
    /// Uploads, deletions, releases and small jobs on a few shared objects
    Retention,
    /// An operator replaces disks one at a time
    Runbook,
    /// The seeds are a minority, and restart with empty disks
    EmptiedSeeds,
    /// The cluster grows to 30 nodes, while the first ones cannot hand off their records
    Growth,
    /// One minority returns only after another has failed
    TwoOutages,
    /// Nodes fail in turn and stay down, and jobs are then released
    SuccessiveFailures,
    /// One node fails every 30 s, others return or get new disks, and a dead one is removed
    SteadyChurn,
    /// A whole failure domain fails, and one of its nodes is removed
    LostDomain,
    /// All nodes lose power while three are removed, and those three start late
    InterruptedRemoval,
    /// Drained nodes take uploads because the others are full, and are then removed
    WritesAfterDrain,
    /// One disk stays full while the others are replaced in turn
    RepairBesideFullDisk,
    /// Two nodes fail as soon as a replaced disk is reported as repaired
    FailuresAfterRepair,
    /// Clients wait for finished jobs as soon as three emptied nodes are back
    WaitAfterReplacement,
    /// A job's coordinator is cut off and removed, and its process keeps running
    RemovedCoordinator,
    /// A partitioned job loses its root twice, and the first successor reaches no owner
    TakeoverWithoutLayout,
    /// One node reaches only the leader, and is never healed
    ReachesOnlyLeader,
    /// One node misses some of its peers, and is never healed
    MissesSomePeers,
    /// One node crashes soon after each start, without end
    CrashLoop,
    /// A literal of one graph is a hash in the next
    LiteralInputs,
    /// A release removes an entry of a directory that a base has stored
    InheritedDirectory,
    /// A release removes an entry of a directory whose first publication fails
    PublicationOutage,
    /// A deletion that kept its objects is repeated after their next upload
    RepeatedDeletion,
    /// Refs are set while their objects are removed and nodes stop
    Refs,
    /// A recipient submits a shared graph while its owner removes it and nodes stop
    Shares,
    /// All disks are copied, together or in turn, and the cluster is restored from most copies
    Restore,
    /// Uploads fill every disk, and only deletion frees space
    FullDisks,
}

impl Scenario {
    pub(crate) fn draw(random: &mut Random) -> Self {
        match random.draw_count(0..20) {
            0..11 => Self::Jobs,
            11..16 => Self::Retention,
            16..18 => Self::Runbook,
            _ => Self::EmptiedSeeds,
        }
    }

    /// The size of the cluster for which a script is written.
    pub(crate) fn find_founder_count(self) -> Option<u32> {
        match self {
            Self::Growth | Self::RemovedCoordinator | Self::TakeoverWithoutLayout => Some(7),
            Self::Restore => Some(7),
            Self::FullDisks => Some(6),
            Self::SteadyChurn | Self::LostDomain => Some(16),
            Self::TwoOutages => Some(33),
            Self::SuccessiveFailures => Some(72),
            Self::LiteralInputs | Self::RepeatedDeletion => Some(7),
            Self::InheritedDirectory | Self::PublicationOutage | Self::Refs | Self::Shares => {
                Some(5)
            }
            Self::InterruptedRemoval | Self::WritesAfterDrain => Some(8),
            Self::RepairBesideFullDisk => Some(5),
            Self::FailuresAfterRepair | Self::WaitAfterReplacement => Some(7),
            _ => None,
        }
    }
}

pub async fn run_scenario(cluster: Arc<Cluster>, mut random: Random) {
    let mut auditor = Client::new(cluster.clone(), random.draw_seed(), RECOVERY_TIMEOUT);
    if let Err(error) = form_cluster(&cluster, &mut auditor).await {
        return cluster.checker.report_violation(Promise::Completion, error);
    }
    tokio::spawn(monitor_nodes(cluster.clone()));
    if run_script(&cluster, &mut random).await {
        return;
    }
    let max_interval_ms = random.choose_value([50, 1000, 4000]);
    let length_factor = if random.draw_bool(0.05) { 4 } else { 1 };
    let load = Arc::new(draw_load(&cluster, max_interval_ms, length_factor, &mut random));
    cluster.checker.define_trees(&load.datasets.concat());
    let clients = Tasks::simulated();
    for _ in 0..CLIENT_COUNT {
        let client = Client::new(cluster.clone(), random.draw_seed(), CLIENT_RETRY_TIMEOUT);
        clients.spawn(client.run_load(load.clone()));
    }
    let upload_history = Arc::new(Mutex::new(UploadHistory::default()));
    for _ in (0..CLIENT_COUNT).filter(|_| load.storage_share > 0.0) {
        let client = Client::new(cluster.clone(), random.draw_seed(), CLIENT_RETRY_TIMEOUT);
        clients.spawn(client.run_quota_load(upload_history.clone(), load.max_interval_ms));
    }
    if let Some(policy) = cluster.settings.storage_policy.filter(|policy| policy.converts_existing)
    {
        let operator = Client::new(cluster.clone(), random.draw_seed(), RECOVERY_TIMEOUT);
        clients.spawn(change_policies(operator, policy, Random::new(random.draw_seed())));
    }
    let dataset = load.datasets[0].clone();
    let mut injector =
        FaultInjector::new(cluster.clone(), dataset, Random::new(random.draw_seed()));
    // Without faults, every upload and deletion must succeed.
    sleep(random.draw_duration(2000)).await;
    for _ in 0..random.draw_count(0..MAX_FAULT_COUNT * length_factor) {
        sleep(random.draw_duration(max_interval_ms)).await;
        injector.inject_random_fault().await;
    }
    sleep(random.draw_duration(2000)).await;
    clients.shut_down();
    if !cluster.checker.list_violations().is_empty() {
        return;
    }

    // A job counts as accepted once any node could have told a client so.
    for entry in
        cluster.list_running_nodes().iter().flat_map(|node| node.control().list_unfinished_jobs())
    {
        cluster.checker.update_job(entry.id, |job| job.is_accepted |= entry.coverage.is_some());
    }
    let loss = injector.lose_minority().await;
    let workload = Workload::generate(random.draw_seed(), load.max_step_count, &[], &mut random);
    let upload_history = std::mem::take(&mut *upload_history.lock());
    let mut audit = Audit { cluster, upload_history, injector, loss, client: auditor, random };
    if let Err((promise, description)) = audit.check_survivors(workload).await {
        audit.cluster.checker.report_violation(promise, description);
    }
}

async fn form_cluster(cluster: &Cluster, operator: &mut Client) -> Result<(), String> {
    tracing::info!(settings = ?cluster.settings, "forming the cluster");
    for index in 0..cluster.settings.founder_count {
        cluster.add_machine(index);
        cluster.start_node(index).await;
    }
    let wait_for_nodes = async |condition: fn(&Node) -> bool| {
        let is_reached = || cluster.list_running_nodes().iter().all(condition);
        wait_until(RECOVERY_TIMEOUT, is_reached)
            .await
            .then_some(())
            .ok_or("the cluster does not form")
    };
    wait_for_nodes(is_ready_voter).await?;
    // Fewer founders start as a development cluster, whose records may have one copy until the repair
    // after the joins is confirmed. The promises begin only then.
    if cluster.settings.seed_count < MIN_VOTER_COUNT as u32 {
        wait_for_nodes(|node| node.control().subscribe_view().borrow().stability().is_confirmed())
            .await?;
    }
    if let Some(policy) = cluster.settings.storage_policy {
        operator.propose(Command::SetStoragePolicy { replaced_version: 0, policy }).await?;
    }
    for TenantId(id) in TENANTS[1..].iter().chain([&QUOTA_TENANT]) {
        operator.propose(Command::CreateTenant { name: format!("tenant-{id}") }).await?;
    }
    for (tenant, weight) in
        TENANTS.into_iter().zip([2, 20]).filter(|_| cluster.settings.is_overloaded)
    {
        let weight = weight.try_into().expect("it is positive");
        operator.propose(Command::SetWeight { tenant, weight }).await?;
    }
    Ok(wait_for_nodes(has_all_tenants).await?)
}

fn has_all_tenants(node: &Node) -> bool {
    TENANTS.iter().chain([&QUOTA_TENANT]).all(|tenant| node.control().get_tenant(*tenant).is_some())
}

fn draw_load(
    cluster: &Cluster,
    max_interval_ms: u64,
    length_factor: usize,
    random: &mut Random,
) -> Load {
    let max_step_count = 100.max(2 * u64::from(cluster.settings.founder_count));
    let (storage_share, operation_count, max_step_count, max_interval_ms) =
        match cluster.settings.scenario {
            Scenario::Retention => (0.75, 48, 4, max_interval_ms / 4),
            Scenario::Runbook => (0.3, 20, max_step_count / 4, max_interval_ms),
            _ => (0.0, 16, max_step_count, max_interval_ms),
        };
    Load {
        operation_count: operation_count * length_factor,
        max_interval_ms,
        storage_share,
        max_step_count,
        shape_seeds: [(); 3].map(|()| random.draw_seed()).into(),
        datasets: (0..DATASET_COUNT).map(|_| generate_dataset(random)).collect(),
    }
}

/// Reports a second cluster, and tells the checker when the first one marks a node suspect.
async fn monitor_nodes(cluster: Arc<Cluster>) {
    loop {
        let mut nodes = cluster.list_running_nodes();
        let shard_count = nodes.iter().map(|node| node.store().get_usage().shard_count).sum();
        cluster.max_shard_count.fetch_max(shard_count, Relaxed);
        let loads = nodes.iter().map(|node| node.worker.get_worker_load());
        let delayed_count = loads.map(|load| load.delayed_submission_count).sum();
        cluster.max_delayed_submission_count.fetch_max(delayed_count, Relaxed);
        nodes.retain(|node| node.control().is_ready());
        if let Some(node) = nodes.iter().find(|node| !has_all_tenants(node)) {
            let description =
                format!("node {} serves a second cluster", node.transport().get_local_index());
            return cluster.checker.report_violation(Promise::Isolation, description);
        }
        let corrupting_node = cluster.settings.corruption.map(|(index, _)| index);
        let list_suspects =
            |node: &Node| node.control().subscribe_faults().borrow().suspects().to_vec();
        let suspects = nodes.iter().flat_map(list_suspects);
        let mut suspects = suspects.filter(|(index, _)| *index != hashfold_control::NO_NODE);
        if let Some((index, _)) = suspects.find(|(index, _)| Some(*index) != corrupting_node) {
            let description = format!("node {index} is suspect, but corrupts nothing");
            return cluster.checker.report_violation(Promise::Doubt, description);
        }
        let knows_suspect = |node: &Node| {
            let faults = node.control().subscribe_faults().borrow().clone();
            faults.iterate_proven_suspects().flatten().next().is_some()
        };
        if !nodes.is_empty() && nodes.iter().all(knows_suspect) {
            cluster.checker.record_suspect();
        }
        sleep(MONITOR_INTERVAL).await;
    }
}
