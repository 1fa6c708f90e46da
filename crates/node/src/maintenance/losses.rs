//! Compares the members with the control log's [`DiskLedger`], and keeps that ledger current.
//!
//! A segment of the ring is lost if all disks that held it at the last complete repair are gone.
//! The same holds for a ring with disks that were added since. Its data may have been copied
//! in between, so the verdict errs only toward reporting a loss.

use super::{HealthSurvey, Maintenance};
use hashfold_control::{Command, ControlError, DiskLedger, HolderDisk, LedgerUpdate};
use hashfold_model::{ClusterView, Member, MemberRole, NodeIndex, Position, REPLICA_COUNT, Set};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// A survey sends one message to each node, so this bounds the rate at 100 a second.
const SURVEY_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);

type Segment = (Position, Position);

pub(crate) struct Losses {
    view: Arc<ClusterView>,
    ledger: DiskLedger,
    /// The ledger's holders that were replaced, removed or rolled back.
    pub lost_disk_count: u64,
    /// The lost segments that the ledger does not list yet. Sorted, like the next.
    new_lost_segments: Vec<Segment>,
    /// The segments of which every holder is lost or down.
    unreachable_segments: Vec<Segment>,
    /// The ledger's lost segments, sorted, and each extended to the end of any that overlaps it.
    lost_ranges: Vec<Segment>,
}

/// Finding segments walks the whole ring.
#[derive(Default)]
pub(crate) struct LossCache(Mutex<Option<Arc<Losses>>>);

fn list_holders(view: &ClusterView) -> Vec<HolderDisk> {
    view.members().iter().filter(|member| member.can_hold_replicas()).map(Into::into).collect()
}

fn create_ring<'a>(disks: impl Iterator<Item = &'a HolderDisk>) -> ClusterView {
    let convert = |disk: &HolderDisk| Member {
        failure_domain: disk.failure_domain.clone(),
        ..Member::new_voter(disk.index)
    };
    let mut members: Vec<_> = disks.map(convert).collect();
    members.sort_by_key(|member| member.index);
    members.dedup_by_key(|member| member.index);
    ClusterView::new(0, members)
}

/// The segments whose holders all satisfy `is_absent`, with any of the added holders.
fn find_segments(ledger: &DiskLedger, is_absent: impl Fn(&HolderDisk) -> bool) -> Vec<Segment> {
    let absent = ledger.iterate_disks().filter(|disk| is_absent(disk));
    let absent_nodes: Set<_> = absent.map(|disk| disk.index).collect();
    let holders = if ledger.view_version == 0 { &ledger.added_holders } else { &ledger.holders };
    if absent_nodes.is_empty() || absent_nodes.len() < REPLICA_COUNT.min(holders.len()) {
        return Vec::new();
    }
    // The last ring has every boundary. In the second, the added holders that remain were down.
    let absent_disks = ledger.iterate_disks().filter(|disk| is_absent(disk));
    let rings = [
        create_ring(holders.iter()),
        create_ring(holders.iter().chain(absent_disks)),
        create_ring(ledger.iterate_disks()),
    ];
    let get_next = |(_, last): &Segment| Some(rings[2].get_segment_bounds(last.checked_add(1)?));
    let has_no_holder = |(first, _): &Segment| {
        let is_absent = |node: &NodeIndex| absent_nodes.contains(node);
        rings.iter().any(|ring| ring.select_holders(*first).iter().all(is_absent))
    };
    std::iter::successors(Some(rings[2].get_segment_bounds(0)), get_next)
        .filter(has_no_holder)
        .collect()
}

/// `segments` must be sorted and disjoint.
fn contains_position(segments: &[Segment], position: Position) -> bool {
    let segment = segments.get(segments.partition_point(|(_, last)| *last < position));
    segment.is_some_and(|(first, _)| *first <= position)
}

impl Losses {
    fn new(view: Arc<ClusterView>, ledger: DiskLedger) -> Self {
        let is_lost = |disk: &HolderDisk| {
            view.find_member(disk.index).is_none_or(|member| member.incarnation != disk.incarnation)
        };
        let is_unreachable = |disk: &HolderDisk| is_lost(disk) || !view.is_up(disk.index);
        let (mut lost_ranges, mut end) = (ledger.lost_segments.clone(), 0);
        lost_ranges.sort_unstable();
        for (_, last) in &mut lost_ranges {
            end = end.max(*last);
            *last = end;
        }
        Self {
            lost_ranges,
            lost_disk_count: ledger.iterate_disks().filter(|disk| is_lost(disk)).count() as u64,
            new_lost_segments: find_segments(&ledger, is_lost),
            unreachable_segments: find_segments(&ledger, is_unreachable),
            view,
            ledger,
        }
    }

    pub fn count_unacknowledged_segments(&self) -> u64 {
        let count = self.ledger.lost_segments.len() + self.new_lost_segments.len();
        (count as u64).saturating_sub(self.ledger.acknowledged_count)
    }

    pub fn count_unreachable_segments(&self) -> u64 {
        (self.unreachable_segments.len() - self.new_lost_segments.len()) as u64
    }

    /// Whether any segment has ever been lost, or is out of reach now.
    pub fn has_any(&self) -> bool {
        !self.ledger.lost_segments.is_empty() || !self.unreachable_segments.is_empty()
    }

    /// Whether a record at `position` may be on a node that is down, or may still be restored by
    /// the repair that is in progress.
    pub fn is_unreachable(&self, position: Position) -> bool {
        contains_position(&self.unreachable_segments, position)
    }

    /// Whether all holders of `position` are lost, and the ledger does not list that yet.
    pub fn is_newly_lost(&self, position: Position) -> bool {
        contains_position(&self.new_lost_segments, position)
    }

    /// Whether all holders of `position` were lost at some time.
    pub fn was_lost(&self, position: Position) -> bool {
        let count = self.lost_ranges.partition_point(|(first, _)| *first <= position);
        self.lost_ranges[..count].last().is_some_and(|(_, last)| position <= *last)
    }

    /// Whether an acknowledged write to `position` may be gone.
    pub fn is_lost(&self, position: Position) -> bool {
        self.was_lost(position) || self.is_newly_lost(position)
    }

    /// The members had lost the disks of every lost segment by this entry of the control log.
    pub fn get_loss_log_index(&self) -> u64 {
        match self.new_lost_segments.is_empty() {
            true => self.ledger.view_version,
            false => self.view.version(),
        }
    }

    /// The view's lost disks whose repair the ledger shows as complete.
    fn list_repaired_nodes(&self) -> Vec<NodeIndex> {
        let is_repaired = |node: &NodeIndex| match self.view.find_member(*node) {
            Some(member) => (self.ledger.holders.iter())
                .any(|disk| (disk.index, disk.incarnation) == (*node, member.incarnation)),
            None => {
                self.ledger.view_version > 0
                    && self.ledger.iterate_disks().all(|disk| disk.index != *node)
            }
        };
        self.view.stability().iterate_lost_nodes().filter(is_repaired).collect()
    }

    /// A segment with a holder that is only down keeps its holders in the ledger, until that one
    /// returns or is lost too.
    fn awaits_update(&self) -> bool {
        self.unreachable_segments == self.new_lost_segments
            && self.view.version() > self.ledger.view_version
            && (list_holders(&self.view) != self.ledger.holders
                || !self.ledger.added_holders.is_empty())
    }
}

impl HealthSurvey {
    /// Whether every member that is up has copied its data to the holders in the surveyed view.
    pub(super) fn is_repair_complete(&self) -> bool {
        self.view.members().iter().filter(|member| member.is_up).all(|member| {
            self.reports.get(&member.index).is_some_and(|report| {
                report.is_ready
                    && report.view_version == self.view.version()
                    && report.replication.pending_repair_count == 0
            })
        })
    }
}

impl Maintenance {
    /// `None` while the node has no view, or cannot read the ledger.
    pub(crate) fn find_losses(&self) -> Option<Arc<Losses>> {
        let (ledger, view) = (self.control.get_disk_ledger().ok()?, self.get_view());
        if view.members().is_empty() || view.version() < ledger.view_version {
            return None;
        }
        let mut cache = self.losses.0.lock();
        cache.take_if(|known| known.view.version() != view.version() || known.ledger != ledger);
        Some(cache.get_or_insert_with(|| Arc::new(Losses::new(view, ledger))).clone())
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
        let segment_count = losses.ledger.lost_segments.len() as u64;
        let update = LedgerUpdate::Acknowledged { segment_count };
        self.control.propose(Command::UpdateDiskLedger(update)).await.map(drop)
    }

    pub(super) async fn maintain_disk_ledger(self) {
        loop {
            self.control.wait_until_ready().await;
            if self.control.get_status().leader == Some(self.index)
                && let Err(error) = self.update_disk_ledger().await
            {
                tracing::debug!(%error, "cannot update the disk ledger");
            }
            tokio::time::sleep(self.get_survey_interval()).await;
        }
    }

    pub(super) fn get_survey_interval(&self) -> Duration {
        MIN_SURVEY_INTERVAL.max(SURVEY_INTERVAL_PER_NODE * self.get_view().members().len() as u32)
    }

    /// Records the current holders, if they have changed and repair is complete.
    pub(super) async fn update_disk_ledger(&self) -> Result<(), ControlError> {
        // Only a ledger of the earlier release has followed the repair of the earlier losses.
        if !self.control.is_stability_initialized() {
            let losses = self.find_losses().ok_or(ControlError::Unavailable)?;
            let (view_version, repaired_nodes) =
                (losses.view.version(), losses.list_repaired_nodes());
            let command = Command::InitializeStability { view_version, repaired_nodes };
            return self.control.propose(command).await.map(drop);
        }
        let Some(losses) = self.find_losses().filter(|losses| losses.awaits_update()) else {
            return Ok(());
        };
        // Without a ledger, no loss would be noticed at all. But a replacement disk in the ledger
        // counts as a holder of its segments, so it must be filled first.
        let has_replacement = losses.view.members().iter().any(|member| member.incarnation > 0);
        let voters = losses.view.members().iter().filter(|m| m.role == MemberRole::Voter);
        let has_down_voter = voters.clone().any(|member| !member.is_up);
        // After an upgrade from a release without a ledger, their data is not repaired yet.
        if has_down_voter && losses.ledger == DiskLedger::default() {
            let update = LedgerUpdate::Added { holders: voters.map(Into::into).collect() };
            return self.control.propose(Command::UpdateDiskLedger(update)).await.map(drop);
        }
        if losses.ledger.view_version > 0 || has_replacement || has_down_voter {
            let survey = self.survey_and_expedite_repairs().await;
            if survey.view.version() != losses.view.version() || !survey.is_repair_complete() {
                return Ok(());
            }
        }
        // The update reports the lost disks as repaired, so searches must stop counting them first.
        if losses.view.stability().iterate_lost_nodes().next().is_some() {
            self.confirm_placement().await?;
            // Lost segments are recorded at once, since requests for their data wait for that.
            if losses.new_lost_segments.is_empty() && self.should_await_confirmation().await {
                return Ok(());
            }
        }
        let lost_segments = losses.new_lost_segments.clone();
        if !lost_segments.is_empty() {
            let (segment_count, disk_count) = (lost_segments.len(), losses.lost_disk_count);
            tracing::error!(segment_count, disk_count, "all holders of some data were lost");
        }
        let update = LedgerUpdate::Repaired {
            previous_version: losses.ledger.view_version,
            view_version: losses.view.version(),
            holders: list_holders(&losses.view),
            lost_segments,
        };
        self.control.propose(Command::UpdateDiskLedger(update)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_disks(indexes: std::ops::Range<NodeIndex>) -> Vec<HolderDisk> {
        indexes.map(|index| HolderDisk::from(&Member::new_voter(index))).collect()
    }

    #[test]
    fn an_upgrade_forgets_only_the_losses_that_the_ledger_shows_as_repaired() {
        let create_member =
            |index| Member { incarnation: u32::from(index < 2), ..Member::new_voter(index) };
        let members = Vec::from_iter((0..5).map(create_member));
        let stability = hashfold_model::Stability::create_unconfirmed(&members, [5, 6].into_iter());
        let view = Arc::new(ClusterView::new(2, members).with_stability(stability));
        // Nodes 0 and 6 were replaced and removed before the last repair, and nodes 1 and 5 after it.
        let mut holders = create_disks(0..6);
        holders[0].incarnation = 1;
        let ledger = DiskLedger { view_version: 1, holders, ..Default::default() };
        assert_eq!(Losses::new(view.clone(), ledger).list_repaired_nodes(), [0, 6]);
        assert!(Losses::new(view, DiskLedger::default()).list_repaired_nodes().is_empty());
    }

    #[test]
    fn a_segment_is_lost_if_it_was_while_some_added_holders_were_absent() {
        let (holders, added_holders) = (create_disks(0..5), create_disks(5..9));
        let ledger = DiskLedger { view_version: 1, holders, added_holders, ..Default::default() };
        let lost_nodes = [0, 5, 6];
        let segments = find_segments(&ledger, |disk| lost_nodes.contains(&disk.index));
        for member_count in 7..=9 {
            let ring = create_ring(create_disks(0..member_count).iter());
            for position in (0..4096).map(|step| step << 52) {
                let is_lost = ring.select_holders(position).iter().all(|n| lost_nodes.contains(n));
                let contains = |(first, last): &Segment| (*first..=*last).contains(&position);
                assert!(!is_lost || segments.iter().any(contains), "position = {position}");
            }
        }
    }
}
