//! Injects faults, and keeps them within the fault model of the promises.
//!
//! Transient faults are unlimited: any number of nodes may be down, paused or cut off at once.
//! Faults that destroy data are limited to two nodes until the cluster has repaired them. A disk
//! is rolled back only while all other nodes are reachable, since no protocol survives otherwise.

mod loss;
mod runbook;

pub use loss::Loss;

use crate::checker::Promise;
use crate::client::{Client, Deletion};
use crate::cluster::{Cluster, StopKind, wait_until};
use crate::dataset::Upload;
use crate::random::Random;
use crate::scenario::Scenario;
use hashfold_control::Command;
use hashfold_model::{MemberRole, NodeIndex, TenantId};
use hashfold_node::Node;
use hashfold_store::DiskSnapshot;
use hashfold_transport::simulated::Conditions;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const MAX_DAMAGED_NODE_COUNT: usize = 2;
pub const MIN_VOTER_COUNT: usize = 5;
/// In virtual time, and far above what a healthy cluster needs.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    StopNodes,
    StopAllNodes,
    StartNode,
    PauseNode,
    Partition,
    BlockLinks,
    DegradeNetwork,
    SlowNode,
    FillDisk,
    FailSyncs,
    CrashDuringWrite,
    WipeDisk,
    RollBackDisk,
    DamageFiles,
    AddNode,
    RemoveNode,
    Heal,
    WaitForRepair,
    InterruptDeletion,
    ReplaceDisk,
}

impl Fault {
    fn changes_disks(self) -> bool {
        use Fault::*;
        matches!(self, WipeDisk | RollBackDisk | DamageFiles | AddNode | RemoveNode | ReplaceDisk)
    }
}

/// The faults of every scenario.
const FAULTS: [Fault; 18] = {
    use Fault::*;
    [
        StopNodes,
        StopAllNodes,
        StartNode,
        PauseNode,
        Partition,
        BlockLinks,
        DegradeNetwork,
        SlowNode,
        FillDisk,
        FailSyncs,
        CrashDuringWrite,
        WipeDisk,
        RollBackDisk,
        DamageFiles,
        AddNode,
        RemoveNode,
        Heal,
        WaitForRepair,
    ]
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Damage {
    /// The node counts as down until it votes with a later incarnation.
    Wiped {
        incarnation: u32,
    },
    RolledBack,
    /// The damage may be found at any later time, so it never counts as repaired.
    Latent,
}

pub struct FaultInjector {
    cluster: Arc<Cluster>,
    operator: Client,
    /// The objects that the clients upload and delete first.
    dataset: Vec<Upload>,
    random: Random,
    /// Each run enables a random subset, so that no kind of fault always hides another's effects.
    enabled_faults: Vec<Fault>,
    damaged_nodes: BTreeMap<NodeIndex, Damage>,
    snapshots: BTreeMap<NodeIndex, DiskSnapshot>,
    leaving_nodes: BTreeSet<NodeIndex>,
    /// Nodes that were added, and may not vote yet.
    joining_nodes: BTreeSet<NodeIndex>,
    next_index: NodeIndex,
    has_original_disks: bool,
}

impl FaultInjector {
    pub fn new(cluster: Arc<Cluster>, dataset: Vec<Upload>, mut random: Random) -> Self {
        let share = random.choose_value([0.2, 0.5, 1.0]);
        let mut enabled_faults =
            Vec::from_iter(FAULTS.into_iter().filter(|_| random.draw_bool(share)));
        enabled_faults.extend([Fault::Heal, Fault::StartNode]);
        let fault_count = enabled_faults.len();
        match cluster.settings.scenario {
            Scenario::Retention => {
                enabled_faults.resize(fault_count * 4 / 3 + 1, Fault::InterruptDeletion)
            }
            Scenario::Runbook => {
                enabled_faults.retain(|fault| !fault.changes_disks());
                enabled_faults.resize(fault_count * 2, Fault::ReplaceDisk);
            }
            _ => {}
        }
        Self {
            dataset,
            operator: Client::new(cluster.clone(), random.draw_seed(), Duration::ZERO),
            next_index: cluster.settings.founder_count,
            cluster,
            random,
            enabled_faults,
            damaged_nodes: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            leaving_nodes: BTreeSet::new(),
            joining_nodes: BTreeSet::new(),
            has_original_disks: true,
        }
    }

    /// Whether no disk has been damaged, added or removed.
    pub fn has_original_disks(&self) -> bool {
        self.has_original_disks
    }

    /// The machines in random order, often with the leader or a coordinator first.
    fn draw_targets(&mut self) -> Vec<NodeIndex> {
        let mut targets = self.random.shuffle_items(self.cluster.list_machines());
        let preferred = self.cluster.find_most_current_node().and_then(|node| {
            let jobs = node.control().list_unfinished_jobs();
            let coordinator = self.random.choose_item(&jobs).map(|job| job.coordinator);
            self.random.choose_value([None, node.control().get_status().leader, coordinator])
        });
        targets.sort_by_key(|index| Some(*index) != preferred);
        targets
    }

    fn draw_stop_kind(&mut self) -> StopKind {
        self.random.choose_value([StopKind::Kill, StopKind::PowerLoss, StopKind::PowerLoss])
    }

    /// The nodes that vote in every configuration that may be in force.
    fn count_certain_voters(&self) -> usize {
        let is_certain = |index: &NodeIndex| {
            !self.joining_nodes.contains(index) && !self.leaving_nodes.contains(index)
        };
        self.cluster.list_machines().into_iter().filter(is_certain).count()
    }

    pub async fn inject_random_fault(&mut self) {
        let fault = self.random.choose_item(&self.enabled_faults).expect("some are always enabled");
        let targets = self.draw_targets();
        let (cluster, target, kind) = (self.cluster.clone(), targets[0], self.draw_stop_kind());
        let (group, others) =
            targets.split_at(self.random.draw_magnitude(targets.len() as u64 - 1) as usize);
        let disk = cluster.get_disk(target);
        let can_damage = self.damaged_nodes.contains_key(&target)
            || self.damaged_nodes.len() < MAX_DAMAGED_NODE_COUNT;
        tracing::info!(?fault, target, ?group, "injecting");
        cluster.checker.record_first_fault();
        self.has_original_disks &= !fault.changes_disks();
        cluster.checker.record_impaired_nodes(match fault {
            Fault::Partition | Fault::BlockLinks | Fault::DegradeNetwork => &targets,
            Fault::StartNode | Fault::AddNode | Fault::Heal | Fault::WaitForRepair => &[],
            _ => &targets[..1],
        });
        match fault {
            Fault::StopNodes => cluster.stop_nodes(group, kind).await,
            Fault::StopAllNodes => {
                cluster.stop_nodes(&targets, kind).await;
                self.start_nodes(&targets).await;
            }
            Fault::StartNode => self.start_nodes(others).await,
            Fault::PauseNode => self.pause_node(target),
            Fault::Partition => cluster.network.partition(group, others),
            Fault::BlockLinks => self.block_links(&targets),
            Fault::DegradeNetwork => cluster.network.set_conditions(Conditions {
                min_delay: Duration::ZERO,
                max_delay: self.random.draw_duration(400),
                loss_probability: self.random.choose_value([0.0, 0.01, 0.2]),
                duplication_probability: self.random.choose_value([0.0, 0.1]),
            }),
            Fault::SlowNode => {
                let latency = self.random.draw_duration(3000);
                disk.set_sync_latency(latency);
                // Another draw would change every seed's later faults.
                match latency.as_millis() % 3 {
                    0 => cluster.get_processor(target).set_slowdown_factor(100),
                    1 => cluster.network.limit_link(target, 200_000),
                    _ => cluster.get_processor(target).set_starved(true),
                }
            }
            Fault::FillDisk => {
                disk.set_capacity(Some(disk.get_used_bytes() + self.random.draw_magnitude(10_000)));
            }
            Fault::FailSyncs => disk.fail_next_syncs(self.random.draw_magnitude(8) as u32),
            Fault::CrashDuringWrite => {
                disk.halt_after_operations(self.random.draw_magnitude(32));
                sleep(self.random.draw_duration(500)).await;
                cluster.stop_nodes(&[target], kind).await;
                cluster.start_node(target).await;
            }
            Fault::WipeDisk if can_damage => self.wipe_disk(target, kind).await,
            Fault::RollBackDisk if can_damage => self.roll_back_disk(target, kind).await,
            Fault::DamageFiles if can_damage => self.damage_files(target, kind).await,
            Fault::WipeDisk | Fault::RollBackDisk | Fault::DamageFiles => {}
            Fault::AddNode => {
                cluster.add_machine(self.next_index);
                cluster.start_node(self.next_index).await;
                self.joining_nodes.insert(self.next_index);
                self.next_index += 1;
            }
            Fault::RemoveNode => self.remove_node(target).await,
            Fault::Heal => self.heal().await,
            Fault::WaitForRepair => self.wait_for_repair().await,
            Fault::InterruptDeletion => self.interrupt_deletion(target, kind).await,
            Fault::ReplaceDisk => self.replace_disk(target, kind).await,
        }
    }

    /// Stops a node while it deletes an object, and stores the object again afterwards.
    async fn interrupt_deletion(&mut self, index: NodeIndex, kind: StopKind) {
        let Some(node) = self.cluster.find_node(index) else { return };
        let upload = self.random.choose_item(&self.dataset).expect("a dataset has objects");
        let (uploads, tenant) = (std::slice::from_ref(&upload), TenantId(0));
        self.operator.upload_objects(tenant, uploads).await.ok();
        let (hashes, is_recursive) = (vec![upload.get_handle().hash], self.random.draw_bool(0.7));
        let deletion = Deletion::new(self.cluster.checker.clone(), tenant, hashes, is_recursive);
        tokio::spawn(deletion.attempt_on(node));
        sleep(self.random.draw_duration(64)).await;
        self.cluster.stop_nodes(&[index], kind).await;
        self.cluster.start_node(index).await;
        sleep(self.random.draw_duration(500)).await;
        self.operator.upload_objects(tenant, uploads).await.ok();
    }

    async fn start_nodes(&self, indexes: &[NodeIndex]) {
        for index in indexes {
            self.cluster.start_node(*index).await;
        }
    }

    fn pause_node(&mut self, index: NodeIndex) {
        let Some(tasks) = self.cluster.find_node(index).map(|node| node.tasks().clone()) else {
            return;
        };
        // The longer pauses outlast a lease.
        let duration = 100 * self.random.draw_duration(200);
        tasks.pause();
        tokio::spawn(async move {
            sleep(duration).await;
            tasks.resume();
        });
    }

    /// Makes the first target deaf or mute, or blocks random single directions.
    fn block_links(&mut self, targets: &[NodeIndex]) {
        let pattern = self.random.draw_count(0..3);
        for (offset, &other) in targets.iter().enumerate().skip(1) {
            let (from, to) = match pattern {
                0 => (targets[0], other),
                1 => (other, targets[0]),
                _ => (other, targets[self.random.draw_count(0..offset)]),
            };
            self.cluster.network.block_link(from, to);
        }
    }

    async fn wipe_disk(&mut self, index: NodeIndex, kind: StopKind) {
        // A stopped node's incarnation is unknown here, so it counts as down until a repair.
        let node = self.cluster.find_node(index).filter(|node| node.control().is_ready());
        let incarnation = node.map_or(u32::MAX, |node| node.control().get_status().incarnation);
        self.cluster.stop_nodes(&[index], kind).await;
        self.cluster.get_disk(index).wipe();
        self.damaged_nodes.insert(index, Damage::Wiped { incarnation });
        self.cluster.start_node(index).await;
    }

    /// Takes a backup the first time, and restores one the next time.
    async fn roll_back_disk(&mut self, target: NodeIndex, kind: StopKind) {
        let is_allowed = |index: &NodeIndex| {
            *index == target || self.damaged_nodes.len() < MAX_DAMAGED_NODE_COUNT
        };
        let Some(index) = self.snapshots.keys().copied().find(is_allowed) else {
            // A backup of damaged files would bring the damage back unaccounted.
            if self.damaged_nodes.get(&target) != Some(&Damage::Latent) {
                self.snapshots.insert(target, self.cluster.get_disk(target).take_snapshot());
            }
            return;
        };
        let snapshot = self.snapshots.remove(&index).expect("the key was just found");
        self.wait_for_members().await;
        if !self.cluster.list_machines().contains(&index) {
            return;
        }
        self.cluster.stop_nodes(&[index], kind).await;
        tracing::info!(index, "rolling back a disk");
        self.cluster.get_disk(index).roll_back(&snapshot);
        self.damaged_nodes.insert(index, Damage::RolledBack);
        self.wait_for_members().await;
    }

    async fn damage_files(&mut self, index: NodeIndex, kind: StopKind) {
        let (disk, prefix) =
            (self.cluster.get_disk(index), self.random.choose_value(["", "objects"]));
        // A restart drops the verified copies in memory.
        let restarts = self.random.draw_bool(0.7);
        if restarts {
            self.cluster.stop_nodes(&[index], kind).await;
        }
        for _ in 0..self.random.draw_magnitude(32) {
            let file = match self.random.draw_bool(0.05) {
                true => disk.truncate_random_file(prefix),
                false => disk.flip_random_bit(prefix),
            };
            tracing::debug!(index, file, "damaged a file");
        }
        self.damaged_nodes.insert(index, Damage::Latent);
        self.cluster.start_node(index).await;
    }

    async fn remove_node(&mut self, node: NodeIndex) {
        if self.count_certain_voters() > MIN_VOTER_COUNT && !self.joining_nodes.contains(&node) {
            // The command may take effect even if it reports an error.
            self.leaving_nodes.insert(node);
            let machines = BTreeSet::from_iter(self.cluster.list_machines());
            self.cluster.update_peers(&machines - &self.leaving_nodes);
            self.operator.propose(Command::Remove { node }).await.ok();
        }
    }

    /// Ends the transient faults of the network and of the machines, and starts every node.
    pub async fn heal(&mut self) {
        self.cluster.network.heal();
        self.cluster.network.set_conditions(Conditions::default());
        self.heal_machines().await;
    }

    async fn heal_machines(&mut self) {
        for index in self.cluster.list_machines() {
            let disk = self.cluster.get_disk(index);
            disk.set_capacity(None);
            disk.fail_next_syncs(0);
            self.cluster.get_processor(index).set_slowdown_factor(1);
            self.cluster.get_processor(index).set_starved(false);
            disk.set_sync_latency(self.random.draw_duration(4));
            self.cluster.find_node(index).inspect(|node| node.tasks().resume());
            self.cluster.start_node(index).await;
        }
    }

    /// Heals, and requires every node that is not leaving to become a ready voter.
    pub async fn wait_for_members(&mut self) {
        self.heal().await;
        let is_voter = |index: &NodeIndex| {
            self.cluster.find_node(*index).is_some_and(|node| is_ready_voter(&node))
        };
        let mut expected = self.cluster.list_machines();
        expected.retain(|index| !self.leaving_nodes.contains(index));
        if wait_until(RECOVERY_TIMEOUT, || expected.iter().all(is_voter)).await {
            self.joining_nodes.clear();
        } else {
            expected.retain(|index| !is_voter(index));
            let description =
                format!("in a healed cluster, nodes {expected:?} are no ready voters");
            self.cluster.checker.report_violation(Promise::Completion, description);
        }
    }

    /// Heals, and renews the budget for damage once the nodes report full replication.
    async fn wait_for_repair(&mut self) {
        self.wait_for_members().await;
        let is_repaired = |node: &Node| {
            let report = node.get_health_report();
            report.replication.under_replicated_object_count == 0
                && report.replication.under_replicated_record_segment_count == 0
                && report.count_pending_repairs() == 0
        };
        // Every node must have seen the last change of the members first.
        sleep(Duration::from_secs(1)).await;
        let cluster = &self.cluster;
        let are_all_repaired = || cluster.list_running_nodes().iter().all(is_repaired);
        // A removed node's lost disk still counts as a failure until then.
        if !wait_until(Duration::from_secs(20), are_all_repaired).await {
            return;
        }
        self.damaged_nodes.retain(|index, damage| {
            *damage == Damage::Latent || self.leaving_nodes.contains(index)
        });
        tracing::info!(?self.damaged_nodes, "repaired");
        let Some(node) = cluster.find_most_current_node() else { return };
        let view = node.control().subscribe_view().borrow().clone();
        let has_left = |index: &NodeIndex| view.find_member(*index).is_none();
        let removed = Vec::from_iter(self.leaving_nodes.extract_if(.., has_left));
        cluster.destroy_machines(&removed, StopKind::Kill).await;
        self.damaged_nodes.retain(|index, _| !removed.contains(index));
        cluster.checker.record_repair(&Vec::from_iter(self.damaged_nodes.keys().copied()));
    }
}

/// By the node's own account.
pub fn is_ready_voter(node: &Node) -> bool {
    let (index, status) = (node.transport().get_local_index(), node.control().get_status());
    let view = node.control().subscribe_view().borrow().clone();
    status.is_ready
        && node.control().get_voters().contains(&(index, status.incarnation))
        && view
            .find_member(index)
            .is_some_and(|member| member.is_up && member.role == MemberRole::Voter)
}
