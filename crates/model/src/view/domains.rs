//! Which replicas must span failure domains, and what a proof of absence may conclude from that.

use super::{ClusterView, DOMAIN_SEARCH_LENGTH, Position};
use crate::ring::{POSITIONS_PER_NODE, compute_position};
use crate::{ChangeId, Member, NodeIndex};
use std::collections::BTreeMap;

/// The failure domains that may have all replicas of a write. Any other has a minority of the members,
/// so every majority includes a node outside it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum ExemptDomains {
    #[default]
    None,
    /// It has at least half of the members, so its loss stops the cluster in any case.
    Largest(String),
    /// There are fewer than three domains.
    All,
}

impl From<&[Member]> for ExemptDomains {
    fn from(members: &[Member]) -> Self {
        let mut member_counts = BTreeMap::<&str, usize>::new();
        for member in members {
            *member_counts.entry(&member.failure_domain).or_default() += 1;
        }
        let unnamed_count = member_counts.remove("").unwrap_or(0);
        if !member_counts.is_empty() && member_counts.len() + unnamed_count < 3 {
            return Self::All;
        }
        let largest = member_counts.into_iter().find(|(_, count)| 2 * count >= members.len());
        largest.map_or(Self::None, |(domain, _)| Self::Largest(domain.into()))
    }
}

impl ExemptDomains {
    fn contains(&self, domain: &str) -> bool {
        match self {
            Self::None => false,
            Self::Largest(largest) => largest == domain,
            Self::All => true,
        }
    }

    pub(crate) fn is_subset(&self, other: &Self) -> bool {
        self == other || *self == Self::None || *other == Self::All
    }
}

impl ClusterView {
    /// `None` for a member without one, which counts as a domain of its own.
    pub fn find_domain(&self, node: NodeIndex) -> Option<&str> {
        Some(self.find_member(node)?.failure_domain.as_str()).filter(|domain| !domain.is_empty())
    }

    /// Whether replicas in `domain` need a further one, given these `holders` of their position.
    fn requires_other_domain(
        &self,
        domain: &str,
        mut holders: impl Iterator<Item = NodeIndex>,
    ) -> bool {
        !self.exempt_domains.contains(domain)
            && holders.any(|node| self.find_domain(node) != Some(domain))
    }

    /// Whether `replicas` share a domain that is not exempt, although `position` has a holder in
    /// another. They then do not count.
    pub fn lacks_domain_spread(&self, position: Position, replicas: &[NodeIndex]) -> bool {
        self.has_failure_domains
            && find_shared_domain(replicas.iter().map(|node| self.find_domain(*node))).is_some_and(
                |domain| {
                    self.requires_other_domain(domain, self.select_holders(position).into_iter())
                },
            )
    }

    /// Whether any subset of `nodes` has lacked its spread in every view in which a record at
    /// `position` may last have been stored. They may include former members.
    pub fn has_always_lacked_domain_spread(&self, position: Position, nodes: &[NodeIndex]) -> bool {
        let segment = self.get_segment_bounds(position);
        let find_change = |id| self.stability.find_change_in(id, segment);
        let list_domains = |node: &NodeIndex| {
            let changes = [ChangeId::Placement(*node), ChangeId::DiskLoss(*node)];
            let earlier = changes.into_iter().filter_map(find_change).map(|change| {
                let domain = change.history.first_domain.as_str();
                (!change.history.had_other_domain && !domain.is_empty()).then_some(domain)
            });
            earlier.chain(self.find_member(*node).map(|_| self.find_domain(*node)))
        };
        let domain = find_shared_domain(nodes.iter().flat_map(list_domains));
        let Some(domain) = domain.filter(|_| find_change(ChangeId::DomainSpread).is_none()) else {
            return false;
        };
        // In those views, the points of former members have shortened the search for a new domain.
        let (before, after) = self.ring.points.split_at(self.find_segment(position));
        let points = after.iter().chain(before).take(DOMAIN_SEARCH_LENGTH);
        let get_distance = |point: Position| point.wrapping_sub(segment.0);
        let max_distance = points.clone().last().map_or(0, |(point, _)| get_distance(*point));
        let former_nodes = self.stability.iterate_changes().filter_map(|(id, change)| match id {
            ChangeId::Placement(node) if self.find_member(node).is_none() => {
                change.ranges.overlaps(segment).then_some(node)
            }
            _ => None,
        });
        let former_point_count = former_nodes
            .flat_map(|node| (0..POSITIONS_PER_NODE).map(move |n| compute_position(node, n)))
            .filter(|point| get_distance(*point) <= max_distance)
            .count();
        let stable_holders = points
            .take(DOMAIN_SEARCH_LENGTH.saturating_sub(former_point_count))
            .map(|(_, offset)| &self.members[*offset as usize])
            .filter(|member| self.is_stable_holder(member, segment));
        self.requires_other_domain(domain, stable_holders.map(|member| member.index))
    }
}

fn find_shared_domain<'a>(mut domains: impl Iterator<Item = Option<&'a str>>) -> Option<&'a str> {
    let first = domains.next()??;
    domains.all(|domain| domain == Some(first)).then_some(first)
}
