//! A snapshot of the cluster's members, and the preference order that places records and objects.

mod candidates;
mod domains;
mod shards;

pub use candidates::{Candidates, SEARCH_WIDTH};
pub(crate) use domains::ExemptDomains;

use crate::ring::{POSITIONS_PER_NODE, Ring, compute_position};
use crate::{HashRange, Member, NodeIndex, Stability};
use smallvec::SmallVec;
use std::{collections::BTreeSet, sync::Arc};

pub const REPLICA_COUNT: usize = 3;
/// The ring positions searched for a new failure domain. There may be none, with two racks or with
/// a rack down, and a search of the whole ring would then make placement quadratic.
const DOMAIN_SEARCH_LENGTH: usize = 64;

/// A point on the placement ring: the prefix of a record's key, or an object's placement key.
pub type Position = u64;
pub type NodeList = SmallVec<[NodeIndex; 4]>;

#[derive(Clone, Debug, Default)]
pub struct ClusterView {
    version: u64,
    /// Sorted by index.
    members: Vec<Member>,
    ring: Arc<Ring>,
    has_failure_domains: bool,
    /// A member without a failure domain counts as one.
    domain_count: usize,
    exempt_domains: ExemptDomains,
    stability: Arc<Stability>,
}

impl ClusterView {
    /// `version` is the log index of the last change to `members`, which are all stable.
    pub fn new(version: u64, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| member.index);
        let ring = Ring::find_or_create(members.iter().map(|member| member.index).collect());
        let has_failure_domains = members.iter().any(|member| !member.failure_domain.is_empty());
        let domains = members.iter().map(|member| member.failure_domain.as_str());
        let (unnamed, named): (Vec<_>, Vec<_>) = domains.partition(|domain| domain.is_empty());
        let domain_count = unnamed.len() + BTreeSet::from_iter(named).len();
        let (exempt_domains, stability) = (ExemptDomains::from(&members[..]), Arc::default());
        Self {
            version,
            members,
            ring,
            has_failure_domains,
            domain_count,
            exempt_domains,
            stability,
        }
    }

    /// A confirmation changes `stability`, but not the version.
    pub fn with_stability(self, stability: impl Into<Arc<Stability>>) -> Self {
        Self { stability: stability.into(), ..self }
    }

    pub fn stability(&self) -> &Stability {
        &self.stability
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn find_member(&self, node: NodeIndex) -> Option<&Member> {
        // Indexes are consecutive until a member is removed.
        if let Some(member) = self.members.get(node as usize).filter(|m| m.index == node) {
            return Some(member);
        }
        let offset = self.members.binary_search_by_key(&node, |member| member.index).ok()?;
        Some(&self.members[offset])
    }

    pub fn is_up(&self, node: NodeIndex) -> bool {
        self.find_member(node).is_some_and(|member| member.is_up)
    }

    /// Positions in the same segment have the same preference order.
    pub fn find_segment(&self, position: Position) -> usize {
        let segment = self.ring.count_points_before(position);
        if segment == self.ring.points.len() { 0 } else { segment }
    }

    /// The first member in the preference order of `position`, whatever its state.
    #[inline]
    pub fn find_ring_owner(&self, position: Position) -> Option<NodeIndex> {
        let (_, offset) = self.ring.points.get(self.find_segment(position))?;
        Some(self.members[*offset as usize].index)
    }

    /// The first and last position of the segment of `position`, cut at the ends of the ring.
    pub fn get_segment_bounds(&self, position: Position) -> HashRange {
        let (segment, points) = (self.ring.count_points_before(position), &self.ring.points);
        let first = segment.checked_sub(1).map_or(0, |previous| points[previous].0 + 1);
        (first, points.get(segment).map_or(Position::MAX, |(point, _)| *point))
    }

    /// The segments that overlap `range`, in ascending order.
    pub fn iterate_segments(&self, (first, last): HashRange) -> impl Iterator<Item = HashRange> {
        let get_next = move |segment: &HashRange| {
            (segment.1 < last).then(|| self.get_segment_bounds(segment.1 + 1))
        };
        std::iter::successors(Some(self.get_segment_bounds(first)), get_next)
    }

    /// A position whose preference order starts with `node`. `seed` varies the other holders.
    pub fn find_owned_position(node: NodeIndex, seed: u64) -> Position {
        compute_position(node, seed % POSITIONS_PER_NODE)
    }

    /// The first `count` members in the preference order of `position` that satisfy `predicate`.
    /// A member that repeats a failure domain is passed over if another domain is near.
    pub fn select_nodes(
        &self,
        position: Position,
        count: usize,
        predicate: impl Fn(&Member) -> bool,
    ) -> NodeList {
        let (before, after) = self.ring.points.split_at(self.find_segment(position));
        let mut count = count.min(self.members.len());
        let mut selected: SmallVec<[&Member; 4]> = SmallVec::new();
        for requires_new_domain in [self.has_failure_domains, false] {
            let limit = if requires_new_domain { DOMAIN_SEARCH_LENGTH } else { usize::MAX };
            for (distance, (_, offset)) in after.iter().chain(before).take(limit).enumerate() {
                // On a node that is cut off, fewer than `count` members may qualify.
                if distance == 2 * self.members.len() {
                    count = count.min(self.members.iter().filter(|m| predicate(m)).count());
                }
                if selected.len() >= count
                    || requires_new_domain && selected.len() == self.domain_count
                {
                    break;
                }
                let member = &self.members[*offset as usize];
                let is_conflict = |other: &&Member| {
                    other.index == member.index
                        || requires_new_domain
                            && !member.failure_domain.is_empty()
                            && other.failure_domain == member.failure_domain
                };
                if !selected.iter().any(is_conflict) && predicate(member) {
                    selected.push(member);
                }
            }
        }
        selected.iter().map(|member| member.index).collect()
    }

    /// The nodes that should hold the replicas for `position` now.
    pub fn select_holders(&self, position: Position) -> NodeList {
        self.select_nodes(position, REPLICA_COUNT, Member::can_hold_replicas)
    }
}
