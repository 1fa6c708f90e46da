//! Estimates from the view alone how much data cannot be read.
//!
//! The counts of missing objects are exact, but follow a failure only after the delay of its repair.

use super::Maintenance;
use hashfold_model::{ChangeId, ClusterView, HashRangeSet, Member, Position, StripeCode};

const SAMPLED_POSITION_COUNT: u64 = 1024;

/// Each is a share of the ring, over which objects and records are spread evenly.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct UnavailableShares {
    /// Every holder is down or lost.
    pub replicas: f64,
    /// The part of `replicas` whose holders have all lost their disks.
    pub lost_replicas: f64,
    /// Too many holders of a stripe are down or lost.
    pub stripes: f64,
}

fn measure_share(ranges: &HashRangeSet) -> f64 {
    ranges.iter().map(|(first, last)| (last - first) as f64 / Position::MAX as f64).sum()
}

/// A holder is absent at a position until the repair of its change is confirmed there.
fn estimate_stripe_share(view: &ClusterView, code: StripeCode) -> f64 {
    let is_undecodable = |index: &u64| {
        let position = index * (Position::MAX / SAMPLED_POSITION_COUNT);
        let was_holder = |id| {
            let change = view.stability().find_change_in(id, (position, position));
            change.is_some_and(|change| change.history.was_holder)
        };
        let is_absent = |member: &Member| {
            was_holder(ChangeId::DiskLoss(member.index))
                || !member.is_up && was_holder(ChangeId::Placement(member.index))
        };
        let is_holder = |member: &Member| member.can_hold_replicas() || is_absent(member);
        let holders = view.select_shard_holders(position, code, is_holder).unwrap_or_default();
        let members = holders.iter().filter_map(|node| view.find_member(*node));
        members.filter(|member| is_absent(member)).count() > code.parity_count.into()
    };
    (0..SAMPLED_POSITION_COUNT).filter(is_undecodable).count() as f64
        / SAMPLED_POSITION_COUNT as f64
}

impl Maintenance {
    /// `None` while the node has no view.
    pub fn estimate_unavailable_shares(&self) -> Option<UnavailableShares> {
        let losses = self.find_losses()?;
        let lost_ranges = losses.get_unacknowledged_ranges();
        let ranges = losses.list_unreachable_segments().iter().copied().chain(lost_ranges.iter());
        let code = self.control.get_storage_policy().1.code;
        Some(UnavailableShares {
            replicas: measure_share(&ranges.collect()),
            lost_replicas: measure_share(lost_ranges),
            stripes: estimate_stripe_share(&self.get_view(), code),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripes_are_unavailable_without_ten_nodes_of_four_racks_but_not_without_one_rack() {
        let create_member = |index| Member {
            failure_domain: format!("rack-{}", index % 4),
            ..Member::new_voter(index)
        };
        let view = ClusterView::new(1, (0..40).map(create_member).collect());
        let estimate_without = |is_down: fn(u32) -> bool| {
            let (mut members, mut stability) = (view.members().to_vec(), view.stability().clone());
            members.iter_mut().for_each(|member| member.is_up = !is_down(member.index));
            stability.record_changes(2, view.members(), &members, |_| false);
            let view = ClusterView::new(2, members).with_stability(stability);
            estimate_stripe_share(&view, StripeCode::DEFAULT)
        };
        assert_eq!(estimate_without(|index| index % 4 == 0), 0.0);
        let share = estimate_without(|index| index < 10);
        assert!((0.25..0.5).contains(&share), "share = {share}");
    }
}
