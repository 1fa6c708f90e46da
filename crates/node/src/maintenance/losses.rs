//! Derives from the open changes and the [`LossRegistry`] which segments are lost or unreachable.
//!
//! A segment is lost if, in some view since its last confirmed repair, it may have been held only by
//! disks that are gone. Its data may have been copied in between, so the verdict errs only toward
//! reporting a loss.

use super::Maintenance;
use hashfold_control::{Command, ControlError, LossRegistry, LossRegistryUpdate};
use hashfold_model::{
    ChangeId, ClusterView, HashRange, HashRangeSet, Member, NodeIndex, Position, REPLICA_COUNT, Set,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) struct Losses {
    view: Arc<ClusterView>,
    registry: LossRegistry,
    /// The disks that were replaced, removed or rolled back, and whose repair is not confirmed.
    pub lost_disk_count: u64,
    /// The lost segments whose repair is not confirmed yet. Sorted, like the next.
    pub(super) new_lost_segments: Vec<HashRange>,
    /// The segments of which every holder is lost or down.
    unreachable_segments: Vec<HashRange>,
    /// The registry's lost segments.
    lost_ranges: HashRangeSet,
    /// The lost segments that the operator has not acknowledged, including the new ones.
    unacknowledged_ranges: HashRangeSet,
    unacknowledged_count: u64,
}

#[derive(Default)]
pub(crate) struct LossCache(Mutex<Option<Arc<Losses>>>);

/// The members of `view` and the removed ones with a lost disk: with their present failure domains,
/// and with those from before the open changes.
fn create_rings(view: &ClusterView) -> [ClusterView; 2] {
    [false, true].map(|uses_first_domains| {
        let mut members = BTreeMap::from_iter(view.members().iter().map(|m| (m.index, m.clone())));
        for (id, change) in view.stability().iterate_changes() {
            if let ChangeId::DiskLoss(node) = id {
                members.entry(node).or_insert_with(|| Member::new_voter(node));
            }
            if let Some(member) = id.find_node().and_then(|node| members.get_mut(&node))
                && change.history.was_holder
                && (uses_first_domains || view.find_member(member.index).is_none())
            {
                member.failure_domain.clone_from(&change.history.first_domain);
            }
        }
        ClusterView::new(0, members.into_values().collect())
    })
}

/// The segments that may have been held only by disks that are lost or, with `counts_down_nodes`, down.
fn find_segments(view: &ClusterView, counts_down_nodes: bool) -> Vec<HashRange> {
    let stability = view.stability();
    let is_absence = |id: &ChangeId| match id {
        ChangeId::Placement(node) => {
            counts_down_nodes && view.find_member(*node).is_some_and(|member| !member.is_up)
        }
        _ => true,
    };
    let former_holders = stability.iterate_changes().filter(|(_, c)| c.history.was_holder);
    let absent_nodes: BTreeSet<NodeIndex> = former_holders
        .map(|(id, _)| id)
        .filter(is_absence)
        .filter_map(ChangeId::find_node)
        .collect();
    // A development cluster may have had fewer holders.
    if absent_nodes.len() < REPLICA_COUNT.min(view.members().len()) {
        return Vec::new();
    }
    let rings = create_rings(view);
    let has_no_holder = |segment: &HashRange| {
        let find_change = |id| stability.find_change_in(id, *segment);
        let is_absent = |node: &NodeIndex| {
            let ids = [ChangeId::DiskLoss(*node), ChangeId::Placement(*node)].into_iter();
            ids.filter(is_absence).filter_map(find_change).any(|change| change.history.was_holder)
        };
        let has_every_record = |member: &Member| {
            view.find_member(member.index).is_some_and(Member::can_hold_replicas)
                && find_change(ChangeId::Placement(member.index))
                    .is_none_or(|change| !change.history.was_bypassed)
        };
        rings.iter().any(|ring| {
            let is_holder = |m: &Member| is_absent(&m.index) || has_every_record(m);
            let holders = ring.select_nodes(segment.0, REPLICA_COUNT, is_holder);
            holders.len() >= REPLICA_COUNT.min(view.members().len())
                && holders.iter().all(is_absent)
        })
    };
    let reaches = Vec::from_iter(absent_nodes.iter().map(|node| view.compute_reach(*node)));
    let ranges: HashRangeSet = reaches.iter().flat_map(HashRangeSet::iter).collect();
    let segments = ranges.iter().flat_map(|range| rings[0].iterate_segments(range));
    segments.filter(has_no_holder).collect()
}

/// `segments` must be sorted and disjoint.
fn contains_position(segments: &[HashRange], position: Position) -> bool {
    let segment = segments.get(segments.partition_point(|(_, last)| *last < position));
    segment.is_some_and(|(first, _)| *first <= position)
}

impl Losses {
    fn new(view: Arc<ClusterView>, registry: LossRegistry) -> Self {
        let new_lost_segments = find_segments(&view, false);
        let unacknowledged =
            registry.get_unacknowledged_segments().iter().chain(&new_lost_segments);
        Self {
            lost_ranges: registry.lost_segments.iter().copied().collect(),
            lost_disk_count: view.stability().iterate_lost_nodes().count() as u64,
            unacknowledged_ranges: unacknowledged.clone().copied().collect(),
            unacknowledged_count: Set::from_iter(unacknowledged).len() as u64,
            new_lost_segments,
            unreachable_segments: find_segments(&view, true),
            view,
            registry,
        }
    }

    pub fn count_unacknowledged_segments(&self) -> u64 {
        self.unacknowledged_count
    }

    pub(super) fn get_unacknowledged_ranges(&self) -> &HashRangeSet {
        &self.unacknowledged_ranges
    }

    pub(super) fn list_unreachable_segments(&self) -> &[HashRange] {
        &self.unreachable_segments
    }

    pub fn count_unreachable_segments(&self) -> u64 {
        self.unreachable_segments.len().saturating_sub(self.new_lost_segments.len()) as u64
    }

    /// Whether any segment has ever been lost, or is out of reach now.
    pub fn has_any(&self) -> bool {
        !self.registry.lost_segments.is_empty() || !self.unreachable_segments.is_empty()
    }

    /// Whether a record at `position` may be on a node that is down, or may still be restored by
    /// the repair that is in progress.
    pub fn is_unreachable(&self, position: Position) -> bool {
        contains_position(&self.unreachable_segments, position)
    }

    /// Whether all holders of `position` are lost, and the registry does not list that yet.
    pub fn is_newly_lost(&self, position: Position) -> bool {
        contains_position(&self.new_lost_segments, position)
    }

    /// Whether all holders of `position` were lost at some time.
    pub fn was_lost(&self, position: Position) -> bool {
        self.lost_ranges.contains(position)
    }

    /// Whether `position` is lost, and the operator has not given up its records.
    pub fn is_unacknowledged(&self, position: Position) -> bool {
        self.unacknowledged_ranges.contains(position)
    }

    /// Whether an acknowledged write to `position` may be gone.
    pub fn is_lost(&self, position: Position) -> bool {
        self.was_lost(position) || self.is_newly_lost(position)
    }

    /// The sorted, disjoint ranges for which [`Self::is_lost`] is true.
    pub fn list_lost_ranges(&self) -> Vec<HashRange> {
        let ranges = self.lost_ranges.iter().chain(self.new_lost_segments.iter().copied());
        HashRangeSet::from_iter(ranges).iter().collect()
    }

    /// The members had lost the disks of every lost segment by this entry of the control log.
    pub fn get_loss_log_index(&self) -> u64 {
        match self.new_lost_segments.is_empty() {
            true => self.registry.view_version,
            false => self.view.version(),
        }
    }
}

impl Maintenance {
    /// `None` while the node has no view, or cannot read the registry.
    pub(crate) fn find_losses(&self) -> Option<Arc<Losses>> {
        self.control.is_stability_initialized().then(|| self.find_losses_in(self.get_view()))?
    }

    /// The registry is at least as new as `view`, so each loss is in one of them.
    pub(super) fn find_losses_in(&self, view: Arc<ClusterView>) -> Option<Arc<Losses>> {
        let registry = self.control.get_loss_registry().ok()?;
        if view.members().is_empty() || view.version() < registry.view_version {
            return None;
        }
        let mut cache = self.losses.0.lock();
        cache.take_if(|known| !Arc::ptr_eq(&known.view, &view) || known.registry != registry);
        Some(cache.get_or_insert_with(|| Arc::new(Losses::new(view, registry))).clone())
    }

    /// Resets `lost_segment_count`, for the losses whose repair is complete. It also gives up the
    /// leaving members that are down, whose removal may then be a further loss.
    pub async fn acknowledge_loss(&self) -> Result<(), ControlError> {
        self.control.wait_for_read_barrier().await?;
        let losses = self.find_losses().ok_or(ControlError::Unavailable)?;
        self.mark_members(self.control.list_blocked_removals()).await?;
        if !losses.new_lost_segments.is_empty() {
            return Err(ControlError::Unavailable);
        }
        self.acknowledge_missing_objects().await;
        let segment_count = losses.registry.lost_segments.len() as u64;
        let update = LossRegistryUpdate::Acknowledged { segment_count };
        self.control.propose(Command::UpdateLossRegistry(update)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::{RepairConfirmation, Stability};

    fn create_members(count: NodeIndex) -> Vec<Member> {
        (0..count).map(Member::new_voter).collect()
    }

    fn update_members(view: &ClusterView, update: impl FnOnce(&mut Vec<Member>)) -> ClusterView {
        let (mut members, mut stability) = (view.members().to_vec(), view.stability().clone());
        update(&mut members);
        stability.record_changes(view.version() + 1, view.members(), &members, |_| false);
        ClusterView::new(view.version() + 1, members).with_stability(stability)
    }

    #[test]
    fn a_segment_is_lost_if_it_was_while_some_added_holders_were_absent() {
        let view =
            update_members(&ClusterView::new(1, create_members(5)), |m| *m = create_members(9));
        let lost_nodes = [0, 5, 6];
        let view =
            update_members(&view, |members| members.retain(|m| !lost_nodes.contains(&m.index)));
        let segments = find_segments(&view, false);
        for member_count in 7..=9 {
            let ring = ClusterView::new(0, create_members(member_count));
            for position in (0..4096).map(|step| step << 52) {
                let is_lost = ring.select_holders(position).iter().all(|n| lost_nodes.contains(n));
                assert!(
                    !is_lost || contains_position(&segments, position),
                    "position = {position}"
                );
            }
        }
    }

    #[test]
    fn a_lost_disk_counts_only_in_the_ranges_in_which_its_repair_is_open() {
        let view = ClusterView::new(1, create_members(20));
        let view = update_members(&view, |members| members[0].incarnation = 1);
        let open_ranges = HashRangeSet::from_iter([(0, view.get_segment_bounds(1 << 63).1)]);
        let mut stability = Stability::clone(view.stability());
        for change in [ChangeId::DiskLoss(0), ChangeId::Placement(0)] {
            let open_ranges = open_ranges.clone();
            stability.confirm_repair(&RepairConfirmation { change, view_version: 2, open_ranges });
        }
        let view = update_members(&view.with_stability(stability), |members| {
            members[1..6].iter_mut().for_each(|member| member.incarnation = 1)
        });
        let expected = view.iterate_segments((0, Position::MAX)).filter(|(first, _)| {
            let lost_nodes = u32::from(!open_ranges.contains(*first))..6;
            view.select_holders(*first).iter().all(|node| lost_nodes.contains(node))
        });
        assert_eq!(find_segments(&view, false), Vec::from_iter(expected));
    }
}
