//! The disks on which an acknowledged record may be.
//!
//! A write counts only members among the first [`SEARCH_WIDTH`] holders of its view. Every view since
//! the last confirmation had at least the stable holders, so no write has reached past those.

use super::{ClusterView, DOMAIN_SEARCH_LENGTH, Member, NodeList, Position, REPLICA_COUNT};
use crate::NodeIndex;
use crate::ring::{POSITIONS_PER_NODE, compute_position};
use smallvec::SmallVec;

/// The holders, and the substitutes for six failures.
pub const SEARCH_WIDTH: usize = 3 * REPLICA_COUNT;
/// Bounds the cost of a search while most members of a large cluster are not stable.
pub const MAX_CANDIDATE_COUNT: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Candidates {
    /// Members that are up or down, in ring order.
    pub nodes: NodeList,
    /// The former members that left without handing off their records.
    pub removed_count: usize,
    /// There are more than [`MAX_CANDIDATE_COUNT`], so any member may be one.
    pub is_truncated: bool,
}

impl ClusterView {
    pub fn is_stable(&self, node: NodeIndex) -> bool {
        self.stability.is_stable(node)
    }

    pub fn is_stable_holder(&self, member: &Member) -> bool {
        member.can_hold_replicas() && self.is_stable(member.index)
    }

    /// Each acknowledged record at `position` is on three of the result, unless they have lost it.
    pub fn list_candidates(&self, position: Position) -> Candidates {
        let (mut candidates, last_point) =
            self.collect_candidates(position, |node| self.is_stable(node));
        // A former member's points lie inside the segments of this ring.
        let points = &self.ring.points;
        let previous_point =
            self.find_segment(position).checked_sub(1).or(points.len().checked_sub(1));
        let start = previous_point.map_or(0, |index| points[index].0);
        let is_in_range = |point: Position| {
            last_point.is_none_or(|last| point.wrapping_sub(start) <= last.wrapping_sub(start))
        };
        let removed_nodes = self.stability.iterate_lost_nodes().filter(|node| {
            self.find_member(*node).is_none()
                && (0..POSITIONS_PER_NODE).any(|n| is_in_range(compute_position(*node, n)))
        });
        candidates.removed_count = removed_nodes.count();
        candidates
    }

    /// The members that remain candidates of `position` if this view's placement is confirmed.
    pub fn list_confirmed_candidates(&self, position: Position) -> NodeList {
        let mut nodes = self.collect_candidates(position, |_| true).0.nodes;
        nodes.retain(|node| self.is_up(*node));
        nodes
    }

    /// Follows both passes of [`Self::select_nodes`] at once, and lets only stable holders end them.
    /// Also returns the last point that a pass may have reached, or `None` for the whole ring.
    fn collect_candidates(
        &self,
        position: Position,
        is_stable: impl Fn(NodeIndex) -> bool,
    ) -> (Candidates, Option<Position>) {
        let (before, after) = self.ring.points.split_at(self.find_segment(position));
        let mut candidates = Candidates::default();
        let mut stable_holders: SmallVec<[&Member; SEARCH_WIDTH]> = SmallVec::new();
        let (mut stable_point_count, mut stable_domain_count) = (0, 0);
        for (point, offset) in after.iter().chain(before) {
            let member = &self.members[*offset as usize];
            let is_member_stable = is_stable(member.index);
            let seeks_domains =
                stable_point_count < DOMAIN_SEARCH_LENGTH && stable_domain_count < SEARCH_WIDTH;
            if stable_holders.len() >= SEARCH_WIDTH && !seeks_domains {
                return (candidates, Some(*point));
            }
            stable_point_count += usize::from(is_member_stable);
            if candidates.nodes.contains(&member.index) || !self.stability.may_have_records(member)
            {
                continue;
            }
            let has_new_domain = member.failure_domain.is_empty()
                || stable_holders.iter().all(|other| other.failure_domain != member.failure_domain);
            if stable_holders.len() >= SEARCH_WIDTH && is_member_stable && !has_new_domain {
                continue;
            }
            if candidates.nodes.len() == MAX_CANDIDATE_COUNT {
                candidates.is_truncated = true;
                break;
            }
            candidates.nodes.push(member.index);
            if is_member_stable && member.can_hold_replicas() {
                stable_holders.push(member);
                stable_domain_count += usize::from(has_new_domain);
            }
            if candidates.nodes.len() == self.members.len() {
                break;
            }
        }
        (candidates, None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemberRole, Stability};

    /// A deterministic stream of numbers below the argument.
    fn create_generator(seed: u32) -> impl FnMut(usize) -> usize {
        let mut ordinals = 0..;
        move |limit| (compute_position(seed, ordinals.next().unwrap()) % limit as u64) as usize
    }

    fn change_members(
        members: &mut Vec<Member>,
        domains: &[String],
        draw: &mut impl FnMut(usize) -> usize,
    ) {
        let (offset, domain) = (draw(members.len()), domains[draw(domains.len())].clone());
        match draw(8) {
            0 => {
                let index = members.last().unwrap().index + 1;
                members.push(Member { failure_domain: domain, ..Member::new_voter(index) });
            }
            1 if offset + 1 < members.len() => drop(members.remove(offset)),
            2 => members[offset].failure_domain = domain,
            3 => members[offset].role = MemberRole::Draining,
            4 => members[offset].incarnation += 1,
            _ => members[offset].is_up ^= true,
        }
    }

    #[test]
    fn candidates_cover_every_write_since_the_confirmation() {
        for seed in 0..300 {
            let mut draw = create_generator(seed);
            let mut domains = Vec::from_iter((0..draw(14)).map(|domain| format!("rack-{domain}")));
            domains.extend((domains.is_empty() || draw(2) == 0).then(String::new));
            let mut members = Vec::from_iter((0..5 + draw(100) as u32).map(|index| Member {
                failure_domain: domains[draw(domains.len())].clone(),
                is_up: draw(5) > 0,
                ..Member::new_voter(index)
            }));
            let mut views = vec![ClusterView::new(0, members.clone())];
            let mut stability = Stability::default();
            for version in 1..=draw(40) as u64 {
                let previous = members.clone();
                change_members(&mut members, &domains, &mut draw);
                stability.record_changes(&previous, &members, |_| false);
                views.push(
                    ClusterView::new(version, members.clone()).with_stability(stability.clone()),
                );
            }
            let current = views.last().unwrap();
            for position in (0..20).map(|n| compute_position(seed + 1000, n)) {
                let candidates = current.list_candidates(position);
                let is_covered =
                    |node: &NodeIndex| candidates.nodes.contains(node) || candidates.is_truncated;
                for view in &views {
                    let counted = view.list_confirmed_candidates(position);
                    let window =
                        view.select_nodes(position, SEARCH_WIDTH, Member::can_hold_replicas);
                    assert!(window.iter().all(|node| counted.contains(node)), "seed = {seed}");
                    let (present, mut removed): (Vec<NodeIndex>, Vec<_>) =
                        counted.into_iter().partition(|node| current.find_member(*node).is_some());
                    assert!(present.iter().all(is_covered), "seed = {seed}");
                    removed.retain(|node| stability.has_lost_disk(*node));
                    assert!(removed.len() <= candidates.removed_count, "seed = {seed}");
                }
            }
        }
    }

    #[test]
    fn confirmed_candidates_are_the_first_nine_holders() {
        let create_member = |index| Member { is_up: index % 4 > 0, ..Member::new_voter(index) };
        let view = ClusterView::new(1, (0..100).map(create_member).collect());
        for position in (0..100).map(|n| compute_position(1000, n)) {
            let expected = view.select_nodes(position, SEARCH_WIDTH, Member::can_hold_replicas);
            assert_eq!(view.list_candidates(position).nodes, expected);
        }
    }
}
