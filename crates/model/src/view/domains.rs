//! Which replicas must span failure domains, and what a proof of absence may conclude from that.

use super::{ClusterView, DOMAIN_SEARCH_LENGTH, Position};
use crate::ring::{POSITIONS_PER_NODE, compute_position};
use crate::{ChangeId, NodeIndex};

impl ClusterView {
    /// `None` for a member without one, which counts as a domain of its own.
    pub fn find_domain(&self, node: NodeIndex) -> Option<&str> {
        Some(self.find_member(node)?.failure_domain.as_str()).filter(|domain| !domain.is_empty())
    }

    /// Whether `nodes` has members of two domains other than `domain`.
    fn has_two_other_domains(&self, domain: &str, nodes: impl Iterator<Item = NodeIndex>) -> bool {
        let domains = nodes.map(|node| self.find_domain(node).ok_or(node));
        let mut others = domains.filter(|other| *other != Ok(domain));
        others.next().is_some_and(|first| others.any(|other| other != first))
    }

    /// Whether `replicas` share a domain, although `position` has holders in two others. They then do
    /// not count. With only one other domain, its failure would stop all writes.
    pub fn lacks_domain_spread(&self, position: Position, replicas: &[NodeIndex]) -> bool {
        self.has_failure_domains
            && find_shared_domain(replicas.iter().map(|node| self.find_domain(*node))).is_some_and(
                |domain| {
                    self.has_two_other_domains(domain, self.select_holders(position).into_iter())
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
        let Some(domain) = domain.filter(|_| find_change(ChangeId::Upgrade).is_none()) else {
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
        self.has_two_other_domains(domain, stable_holders.map(|member| member.index))
    }
}

fn find_shared_domain<'a>(mut domains: impl Iterator<Item = Option<&'a str>>) -> Option<&'a str> {
    let first = domains.next()??;
    domains.all(|domain| domain == Some(first)).then_some(first)
}
