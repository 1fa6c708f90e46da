//! Majority counting in time proportional to the number of replies.

use crate::state::Configuration;
use hashfold_model::DiskId;

/// Counts distinct voters of one configuration.
#[derive(Clone, Copy, Default)]
pub struct VoteCount {
    voter_count: usize,
    outgoing_voter_count: usize,
}

impl VoteCount {
    pub fn from_disks(configuration: &Configuration, disks: impl Iterator<Item = DiskId>) -> Self {
        let mut votes = Self::default();
        disks.for_each(|disk| votes.add_disk(configuration, disk));
        votes
    }

    /// The caller adds each disk at most once.
    pub fn add_disk(&mut self, configuration: &Configuration, disk: DiskId) {
        self.voter_count += usize::from(configuration.voters.binary_search(&disk).is_ok());
        self.outgoing_voter_count +=
            usize::from(configuration.outgoing_voters.binary_search(&disk).is_ok());
    }

    pub fn is_quorum(&self, configuration: &Configuration) -> bool {
        let outgoing_voters = &configuration.outgoing_voters;
        self.voter_count > configuration.voters.len() / 2
            && (outgoing_voters.is_empty() || self.outgoing_voter_count > outgoing_voters.len() / 2)
    }
}
