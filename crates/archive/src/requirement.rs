//! How many fragments a pack needs, and on which disks.
//!
//! A [`Requirement`] fixes a list of disks. A pack that decodes from `k` fragments and is absent
//! from `m` of those disks can be read from any `k + m` of them: its *required count*. A job's
//! coverage is the list with the largest required count of its packs.

use hashfold_model::{ClusterView, DiskId};
use serde::{Deserialize, Serialize};

/// A new pack tolerates the loss of one in this many fragments beyond a minority, so that small
/// membership changes need no repacking.
const SLACK_DIVISOR: usize = 10;

/// What the packer knows about a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackStatus {
    pub data_count: usize,
    /// Sorted. Each has synced a different fragment.
    pub holders: Vec<DiskId>,
    pub renewed_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requirement {
    /// Sorted.
    pub disks: Vec<DiskId>,
    /// Every majority of the voters includes at least this many of `disks`.
    pub max_required_count: usize,
    /// New voters wait for these packs, whose fragments may therefore use half of a disk's reserve.
    pub blocks_promotion: bool,
}

impl Requirement {
    /// Covers both voter sets, the current one and the one after pending changes.
    pub fn new(view: &ClusterView, voters: &[DiskId], pending_voters: &[DiskId]) -> Self {
        // A voter that is down stays listed: its fragments count for packs that it already holds.
        let mut disks = pending_voters.to_vec();
        disks.extend(voters.iter().filter(|(node, _)| view.is_up(*node)));
        disks.retain(|(node, incarnation)| {
            view.find_member(*node).is_some_and(|member| member.incarnation == *incarnation)
        });
        disks.sort_unstable();
        disks.dedup();
        let count_in_majority = |voters: &[DiskId]| {
            let listed = voters.iter().filter(|voter| disks.binary_search(voter).is_ok());
            listed.count().saturating_sub(voters.len().saturating_sub(1) / 2)
        };
        let max_required_count = count_in_majority(voters).min(count_in_majority(pending_voters));
        Self { disks, max_required_count, blocks_promotion: false }
    }

    pub fn get_required_count(&self, pack: &PackStatus) -> usize {
        let absent = self.disks.iter().filter(|disk| pack.holders.binary_search(disk).is_err());
        pack.data_count + absent.count()
    }

    pub fn is_met_by(&self, pack: &PackStatus) -> bool {
        self.get_required_count(pack) <= self.max_required_count
    }

    /// The number of data fragments for a new pack on `target_count` of the disks, if they suffice.
    pub fn choose_data_count(&self, target_count: usize) -> Option<usize> {
        let absent_count = self.disks.len() - target_count;
        let max_count = self.max_required_count.checked_sub(absent_count).filter(|n| *n > 0)?;
        Some((max_count - max_count.div_ceil(SLACK_DIVISOR)).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::{Coverage, Member};

    fn create_view(node_count: u32, up_count: u32) -> ClusterView {
        let create_member = |index| Member { is_up: index < up_count, ..Member::new_voter(index) };
        ClusterView::new(1, (0..node_count).map(create_member).collect())
    }

    fn select_disks(mask: u32) -> Vec<DiskId> {
        (0..32).filter(|node| mask >> node & 1 == 1).map(|node| (node, 0)).collect()
    }

    #[test]
    fn a_pack_that_meets_a_requirement_decodes_from_every_majority() {
        let (voter_mask, view) = (0b0_0111_1111, create_view(9, 8));
        for pending_mask in [voter_mask, 0b1_1111_1111, 0b0_1111_1100, 0b0_0001_1111] {
            let (voters, pending_voters) = (select_disks(voter_mask), select_disks(pending_mask));
            let requirement = Requirement::new(&view, &voters, &pending_voters);
            for (holder_mask, data_count) in (0..512).flat_map(|m| (1..6).map(move |k| (m, k))) {
                let pack =
                    PackStatus { data_count, holders: select_disks(holder_mask), renewed_at_ms: 0 };
                if !requirement.is_met_by(&pack) {
                    continue;
                }
                let coverage = Coverage::Packs {
                    holders: requirement.disks.clone(),
                    required_count: requirement.get_required_count(&pack) as u32,
                    renewed_at_ms: 0,
                    manifest: Default::default(),
                };
                assert!(coverage.is_valid_for(&voters) && coverage.is_valid_for(&pending_voters));
                for (set, survivors) in [voter_mask, pending_mask]
                    .iter()
                    .flat_map(|set| (0..512).map(move |m| (set, m & set)))
                {
                    let is_majority = survivors.count_ones() > set.count_ones() / 2;
                    assert!(
                        !is_majority
                            || (survivors & holder_mask).count_ones() as usize >= data_count
                    );
                }
            }
        }
    }

    #[test]
    fn the_coding_library_supports_every_pack_of_up_to_50000_voters() {
        for voter_count in (7..200).chain([1000, 3000, 32_768, 50_000]) {
            let disks = (0..voter_count as u32).map(|node| (node, 0)).collect();
            let requirement = Requirement {
                disks,
                max_required_count: voter_count / 2 + 1,
                blocks_promotion: false,
            };
            for target_count in 0..=voter_count {
                let is_supported =
                    requirement.choose_data_count(target_count).is_none_or(|count| {
                        reed_solomon_simd::ReedSolomonEncoder::supports(count, target_count - count)
                    });
                assert!(is_supported, "{target_count} of {voter_count} voters");
            }
        }
    }

    #[test]
    fn a_new_pack_needs_only_a_majority() {
        for (voter_count, up_count, expected) in [
            (7, 7, Some(3)),
            (7, 4, Some(1)),
            (7, 3, None),
            (99, 99, Some(45)),
            (99, 50, Some(1)),
            (1000, 1000, Some(450)),
        ] {
            let voters: Vec<_> = (0..voter_count).map(|node| (node, 0)).collect();
            let requirement =
                Requirement::new(&create_view(voter_count, up_count), &voters, &voters);
            assert_eq!(requirement.choose_data_count(up_count as usize), expected);
        }
    }
}
