//! The permanent loss of a minority, with which every run ends.

use super::{Damage, FaultInjector, is_ready_voter};
use crate::cluster::StopKind;
use crate::scenario::Scenario;
use hashfold_model::NodeIndex;
use hashfold_transport::simulated::Conditions;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep};

/// Longer than an empty node waits for its peers.
const ISOLATION_DURATION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FailureMode {
    InboundBlocked,
    OutboundBlocked,
    Isolated,
    FullDisk,
    HungDisk,
    FailingDisk,
}

pub struct Loss {
    /// The nodes whose data is lost and not yet replaced.
    pub failure_count: usize,
    /// Whether those are fewer than half of the voters. A replaced disk may vote before it is refilled.
    pub is_minority: bool,
    /// The nodes that never return.
    pub lost_nodes: Vec<NodeIndex>,
    /// Whether the lost nodes restarted with empty disks instead, and can reach the others.
    pub is_replaced: bool,
    /// The lost nodes that cannot acknowledge an entry. A full disk can, in preallocated space.
    pub unresponsive_nodes: Vec<NodeIndex>,
    /// By when the control log marks them down. A hung disk takes longer than silence.
    pub detected_at: Instant,
}

impl FaultInjector {
    /// Makes a node permanently unusable, although it keeps running.
    fn disable_node(&mut self, index: NodeIndex) -> FailureMode {
        use FailureMode::*;
        let failure_mode = self.random.choose_value([
            InboundBlocked,
            OutboundBlocked,
            Isolated,
            FullDisk,
            HungDisk,
            FailingDisk,
        ]);
        tracing::info!(index, ?failure_mode, "disabling a node");
        let (network, disk) = (&self.cluster.network, self.cluster.get_disk(index));
        let others = self.cluster.list_machines().into_iter();
        match failure_mode {
            InboundBlocked => others.for_each(|other| network.block_link(other, index)),
            OutboundBlocked => others.for_each(|other| network.block_link(index, other)),
            Isolated => network.isolate_node(index),
            FullDisk => disk.set_capacity(Some(0)),
            HungDisk => disk.set_sync_latency(Duration::from_secs(1_000_000)),
            FailingDisk => disk.fail_next_syncs(u32::MAX),
        }
        failure_mode
    }

    /// Restarts destroyed nodes with empty disks, which may be cut off from the others at first or
    /// for good. Returns whether they can reach the others.
    async fn replace_nodes(&mut self, indexes: &[NodeIndex]) -> bool {
        let is_cut_off = self.random.draw_bool(0.5);
        tracing::info!(?indexes, is_cut_off, "replacing nodes");
        self.has_original_disks = false;
        let others = self.cluster.list_machines();
        indexes.iter().for_each(|index| self.cluster.add_machine(*index));
        // A start lifts only the isolation of a power loss.
        if is_cut_off {
            self.cluster.network.partition(indexes, &others);
        }
        self.start_nodes(indexes).await;
        if is_cut_off {
            sleep(ISOLATION_DURATION).await;
            if self.random.draw_bool(0.5) {
                return false;
            }
            self.cluster.network.heal();
        }
        true
    }

    /// Destroys or disables a minority at one instant, and heals the rest.
    pub async fn lose_minority(&mut self) -> Loss {
        self.cluster.checker.record_first_fault();
        let voters = self.cluster.find_most_current_node().map(|node| node.control().get_voters());
        let is_restored = |index: NodeIndex, damage: Damage| {
            let Damage::Wiped { incarnation } = damage else { return false };
            voters.iter().flatten().any(|voter| voter.0 == index && voter.1 > incarnation)
                && self.cluster.find_node(index).is_some_and(|node| is_ready_voter(&node))
        };
        let damaged =
            self.damaged_nodes.iter().filter(|(index, damage)| !is_restored(**index, **damage));
        let mut failed: BTreeSet<_> = damaged.map(|(index, _)| *index).collect();
        let minority_size = (self.count_certain_voters() - 1) / 2;
        let failure_count = self.random.choose_value([minority_size, minority_size, 2]);
        let mut lost = Vec::new();
        let mut targets = self.draw_targets();
        let empties_seeds = self.cluster.settings.scenario == Scenario::EmptiedSeeds;
        targets.sort_by_key(|index| *index >= self.cluster.settings.seed_count);
        for index in targets {
            if failed.len() < failure_count || failed.contains(&index) {
                failed.insert(index);
                lost.push(index);
            }
        }
        tracing::info!(?lost, ?self.damaged_nodes, "losing a minority");
        // A damaged node that stays is one more source of wrong bytes.
        lost.retain(|index| !self.damaged_nodes.contains_key(index) || self.random.draw_bool(0.5));
        failed.extend(self.damaged_nodes.keys());
        self.cluster.checker.record_impaired_nodes(&lost);

        let (kind, lost_at) = (self.draw_stop_kind(), Instant::now());
        self.cluster.network.heal();
        let max_delay = self.random.draw_duration(16);
        self.cluster.network.set_conditions(Conditions { max_delay, ..Conditions::default() });
        if self.random.draw_bool(0.3) {
            self.cluster.stop_nodes(&self.cluster.list_machines(), StopKind::PowerLoss).await;
        }
        let is_destroyed = self.random.draw_bool(0.7) || empties_seeds;
        if is_destroyed {
            self.cluster.destroy_machines(&lost, kind).await;
        }
        self.heal_machines().await;
        let is_replaced = empties_seeds && self.replace_nodes(&lost).await;
        lost.retain(|_| !is_replaced);
        let mut unresponsive_nodes = lost.clone();
        if !is_destroyed {
            unresponsive_nodes.retain(|index| self.disable_node(*index) != FailureMode::FullDisk);
        }
        let detection_time = Duration::from_secs(if is_destroyed { 2 } else { 12 });
        Loss {
            failure_count: failed.len(),
            is_minority: failed.len() <= minority_size,
            lost_nodes: lost,
            is_replaced,
            unresponsive_nodes,
            detected_at: lost_at + detection_time,
        }
    }
}
