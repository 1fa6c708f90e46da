//! The disks on which an acknowledged record may be.
//!
//! A write, a handoff or a repair counts only members among the first [`SEARCH_WIDTH`] holders of
//! its view. Each record was last stored in a view that had all the holders that are stable in its
//! range, so its replicas do not lie past those.

use super::{ClusterView, DOMAIN_SEARCH_LENGTH, Member, NodeList, Position, REPLICA_COUNT};
use crate::ring::{POSITIONS_PER_NODE, compute_position};
use crate::{HashRange, HashRangeSet, NodeIndex};
use smallvec::SmallVec;

/// The holders, and the substitutes for six failures.
pub const SEARCH_WIDTH: usize = 3 * REPLICA_COUNT;
/// Bounds the cost of a search while most members of a large cluster are not stable.
pub const MAX_CANDIDATE_COUNT: usize = 128;
/// A member whose points reach further than this many others counts as a candidate everywhere.
const MAX_REACH_POINT_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Candidates {
    /// Members that are up or down, in ring order.
    pub nodes: NodeList,
    /// The former members that left without handing off their records.
    pub removed_nodes: NodeList,
    /// There are more than [`MAX_CANDIDATE_COUNT`], so any member may be one.
    pub is_truncated: bool,
}

/// The stable members that a walk along the ring has passed. Whether they end both passes of
/// [`ClusterView::select_nodes`] does not depend on their order.
#[derive(Default)]
struct StableMembers<'a> {
    holders: SmallVec<[&'a Member; SEARCH_WIDTH]>,
    point_count: usize,
    domain_count: usize,
}

impl<'a> StableMembers<'a> {
    fn ends_walk(&self) -> bool {
        self.holders.len() >= SEARCH_WIDTH
            && (self.point_count >= DOMAIN_SEARCH_LENGTH || self.domain_count >= SEARCH_WIDTH)
    }

    /// Returns false if neither pass selects `member` at this point.
    fn add_point(&mut self, member: &'a Member) -> bool {
        self.point_count += 1;
        if self.holders.iter().any(|other| other.index == member.index) {
            return false;
        }
        let has_new_domain = member.failure_domain.is_empty()
            || self.holders.iter().all(|other| other.failure_domain != member.failure_domain);
        let is_selected = has_new_domain || self.holders.len() < SEARCH_WIDTH;
        if is_selected && member.can_hold_replicas() {
            self.holders.push(member);
            self.domain_count += usize::from(has_new_domain);
        }
        is_selected
    }
}

impl ClusterView {
    /// Whether `node` is stable in the whole ring.
    pub fn is_stable(&self, node: NodeIndex) -> bool {
        self.stability.is_stable(node)
    }

    pub fn is_stable_holder(&self, member: &Member, range: HashRange) -> bool {
        member.can_hold_replicas() && self.stability.is_stable_in(member.index, range)
    }

    /// Each acknowledged record at `position` has a full set of replicas among the result, unless
    /// they have lost it.
    pub fn list_candidates(&self, position: Position) -> Candidates {
        let segment = self.get_segment_bounds(position);
        let (mut candidates, last_point) =
            self.collect_candidates(position, |node| self.stability.is_stable_in(node, segment));
        // A former member's points lie inside the segments of this ring.
        let get_distance = |point: Position| point.wrapping_sub(segment.0);
        let is_in_range =
            |point| last_point.is_none_or(|last| get_distance(point) <= get_distance(last));
        let removed_nodes = self.stability.iterate_lost_nodes().filter(|node| {
            self.find_member(*node).is_none()
                && self.stability.has_lost_disk_in(*node, segment)
                && (0..POSITIONS_PER_NODE).any(|n| is_in_range(compute_position(*node, n)))
        });
        candidates.removed_nodes = removed_nodes.collect();
        candidates
    }

    /// Includes every position of which `node`, a member or a former one, may be a candidate. Its
    /// cost does not depend on the number of members.
    pub fn compute_reach(&self, node: NodeIndex) -> HashRangeSet {
        if self.members.len() <= SEARCH_WIDTH {
            return HashRangeSet::create_full();
        }
        let mut ranges = Vec::new();
        for last in (0..POSITIONS_PER_NODE).map(|n| compute_position(node, n)) {
            let (before, after) = self.ring.points.split_at(self.ring.count_points_before(last));
            let mut stable_members = StableMembers::default();
            let mut points = after.iter().chain(before).rev().take(MAX_REACH_POINT_COUNT);
            let Some((end, _)) = points.find(|(_, offset)| {
                let member = &self.members[*offset as usize];
                if member.index != node && self.is_stable(member.index) {
                    stable_members.add_point(member);
                }
                // The walk from the node's previous point covers the rest.
                member.index == node || stable_members.ends_walk()
            }) else {
                return HashRangeSet::create_full();
            };
            match end.wrapping_add(1) {
                first if first <= last => ranges.push((first, last)),
                first => ranges.extend([(first, Position::MAX), (0, last)]),
            }
        }
        ranges.into_iter().collect()
    }

    /// The members that remain candidates of `position` once every open change is confirmed.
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
        let (segment, mut stable_members) =
            (self.get_segment_bounds(position), StableMembers::default());
        for (point, offset) in after.iter().chain(before) {
            let member = &self.members[*offset as usize];
            if stable_members.ends_walk() {
                return (candidates, Some(*point));
            }
            if is_stable(member.index) && !stable_members.add_point(member)
                || candidates.nodes.contains(&member.index)
                || !self.stability.may_have_records_in(member, segment)
            {
                continue;
            }
            if candidates.nodes.len() == MAX_CANDIDATE_COUNT {
                candidates.is_truncated = true;
                break;
            }
            candidates.nodes.push(member.index);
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
    use crate::{MemberRole, RepairConfirmation, Stability};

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

    /// Confirms each change up to `view_version` in `ranges`, as a repair in that view permits.
    fn confirm_changes(stability: &mut Stability, view_version: u64, ranges: &HashRangeSet) {
        for (id, change) in stability.clone().iterate_changes() {
            stability.confirm_repair(&RepairConfirmation {
                change: id,
                view_version: view_version.min(change.view_version),
                open_ranges: change.ranges.difference(ranges),
            });
        }
    }

    #[test]
    fn candidates_and_domains_account_for_every_view_since_the_repair_of_their_range() {
        let mut domain_proof_count = 0;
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
            // For each quarter of the ring, the view of its last repair.
            let mut repair_versions = [0; 4];
            for version in 1..=draw(40) {
                let previous = members.clone();
                change_members(&mut members, &domains, &mut draw);
                stability.record_changes(version as u64, &previous, &members, |_| false);
                if let quarter @ 1..4 = draw(20) {
                    let (first, repair_version) = ((quarter as u64) << 62, draw(version + 1));
                    let ranges = HashRangeSet::from_iter([(first, first + (u64::MAX >> 2))]);
                    confirm_changes(&mut stability, repair_version as u64, &ranges);
                    repair_versions[quarter] = repair_versions[quarter].max(repair_version);
                }
                let view = ClusterView::new(version as u64, members.clone());
                views.push(view.with_stability(stability.clone()));
            }
            let current = views.last().unwrap();
            for position in (0..20).map(|n| compute_position(seed + 1000, n)) {
                let Candidates { mut nodes, removed_nodes, .. } = current.list_candidates(position);
                let sampled_node = nodes[nodes.len() - 1 - draw(nodes.len().min(3))];
                assert!(current.compute_reach(sampled_node).contains(position), "seed = {seed}");
                let mut neighbours = nodes.clone();
                neighbours.retain(|n| current.find_domain(*n) == current.find_domain(nodes[0]));
                let has_proof = current.has_always_lacked_domain_spread(position, &neighbours);
                domain_proof_count += usize::from(has_proof);
                nodes.extend(removed_nodes);
                for view in &views[repair_versions[(position >> 62) as usize]..] {
                    let mut counted = view.list_confirmed_candidates(position);
                    let window =
                        view.select_nodes(position, SEARCH_WIDTH, Member::can_hold_replicas);
                    assert!(window.iter().all(|node| counted.contains(node)), "seed = {seed}");
                    assert!(counted.iter().all(|node| nodes.contains(node)), "seed = {seed}");
                    counted.retain(|node| has_proof && neighbours.contains(node));
                    let is_refused = view.lacks_domain_spread(position, &counted);
                    assert!(counted.is_empty() || is_refused, "seed = {seed}");
                }
            }
        }
        assert!(domain_proof_count > 1000, "domain_proof_count = {domain_proof_count}");
    }

    #[test]
    fn a_member_of_a_large_cluster_reaches_a_small_part_of_the_ring() {
        let view = ClusterView::new(1, (0..3000).map(Member::new_voter).collect());
        let reach = view.compute_reach(7);
        let segments = Vec::from_iter(reach.iter().flat_map(|range| view.iterate_segments(range)));
        assert!(segments.len() <= SEARCH_WIDTH * POSITIONS_PER_NODE as usize + 1);
        for (first, _) in view.iterate_segments((0, Position::MAX)) {
            assert_eq!(view.list_candidates(first).nodes.contains(&7), reach.contains(first));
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
