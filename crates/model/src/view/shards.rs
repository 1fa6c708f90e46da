//! The nodes on which the shards of a stripe belong.

use super::{ClusterView, NodeList, Position};
use crate::{Member, NodeIndex, StripeCode};
use std::collections::BTreeMap;

/// Admits at most `limit` members of each failure domain.
struct DomainCounts<'a> {
    counts: BTreeMap<&'a str, u8>,
    limit: u8,
}

impl<'a> DomainCounts<'a> {
    fn new(code: StripeCode) -> Self {
        Self { counts: BTreeMap::new(), limit: code.parity_count }
    }

    fn admit_member(&mut self, member: &'a Member) -> bool {
        if member.failure_domain.is_empty() {
            return true;
        }
        let count = self.counts.entry(&member.failure_domain).or_default();
        let is_admitted = *count < self.limit;
        *count += u8::from(is_admitted);
        is_admitted
    }
}

impl ClusterView {
    /// Whether the members that satisfy `predicate` suffice for a stripe of `code`, at any position.
    pub fn can_hold_stripe(&self, code: StripeCode, predicate: impl Fn(&Member) -> bool) -> bool {
        self.count_shard_holders(code, predicate) == code.get_shard_count()
    }

    fn count_shard_holders(&self, code: StripeCode, predicate: impl Fn(&Member) -> bool) -> usize {
        let mut domains = DomainCounts::new(code);
        let admitted = self.members.iter().filter(|m| predicate(m) && domains.admit_member(m));
        admitted.take(code.get_shard_count()).count()
    }

    /// One node for each shard: the first members in the order of `position` that satisfy `predicate`,
    /// with at most `code.parity_count` in a failure domain. `None` if there are too few.
    pub fn select_shard_holders(
        &self,
        position: Position,
        code: StripeCode,
        predicate: impl Fn(&Member) -> bool,
    ) -> Option<NodeList> {
        let nodes = self.select_available_shard_holders(position, code, predicate);
        (nodes.len() == code.get_shard_count()).then_some(nodes)
    }

    /// Like [`Self::select_shard_holders`], but returns fewer nodes if there are too few.
    pub fn select_available_shard_holders(
        &self,
        position: Position,
        code: StripeCode,
        predicate: impl Fn(&Member) -> bool,
    ) -> NodeList {
        let count = self.count_shard_holders(code, &predicate);
        let (before, after) = self.ring.points.split_at(self.find_segment(position));
        let (mut nodes, mut domains) = (NodeList::new(), DomainCounts::new(code));
        for member in after.iter().chain(before).map(|(_, offset)| &self.members[*offset as usize])
        {
            if nodes.len() == count {
                break;
            }
            if !nodes.contains(&member.index) && predicate(member) && domains.admit_member(member) {
                nodes.push(member.index);
            }
        }
        nodes
    }

    /// Whether `nodes` are distinct holders for all shards of `code`, within the limit for a domain.
    pub fn is_full_stripe(&self, code: StripeCode, nodes: &[NodeIndex]) -> bool {
        nodes.len() == code.get_shard_count()
            && self.can_hold_stripe(code, |m| m.can_hold_replicas() && nodes.contains(&m.index))
    }

    /// The node that caches a striped blob at `position`, and on which the planner runs its readers.
    pub fn select_home(&self, position: Position) -> Option<NodeIndex> {
        self.select_nodes(position, 1, Member::can_hold_replicas).first().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::compute_position;

    fn create_view(domain_sizes: &[usize]) -> ClusterView {
        let domains = domain_sizes.iter().enumerate().flat_map(|(rack, size)| vec![rack; *size]);
        let members = (0..).zip(domains).map(|(index, rack)| Member {
            failure_domain: format!("rack-{rack}"),
            ..Member::new_voter(index)
        });
        ClusterView::new(1, members.collect())
    }

    #[test]
    fn no_failure_domain_has_more_shards_than_the_code_tolerates() {
        let code = StripeCode::DEFAULT;
        for (domain_sizes, is_sufficient) in [
            (&[4, 4, 4, 4][..], true),
            (&[100, 30, 4, 2, 1, 1], true),
            (&[1; 16], true),
            (&[1; 15], false),
            (&[100, 100, 100, 3], false),
        ] {
            let view = create_view(domain_sizes);
            for position in (0..20).map(|ordinal| compute_position(1000, ordinal)) {
                let nodes = view.select_shard_holders(position, code, Member::can_hold_replicas);
                assert_eq!(nodes.is_some(), is_sufficient, "domain_sizes = {domain_sizes:?}");
                let Some(mut nodes) = nodes else { continue };
                for domain in nodes.iter().map(|node| view.find_domain(*node)) {
                    assert!(nodes.iter().filter(|n| view.find_domain(**n) == domain).count() <= 4);
                }
                assert_eq!(view.select_home(position), Some(nodes[0]));
                assert!(view.is_full_stripe(code, &nodes));
                nodes[15] = nodes[0];
                assert!(!view.is_full_stripe(code, &nodes));
            }
        }
    }
}
