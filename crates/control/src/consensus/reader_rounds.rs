//! Bounds the packets that read barriers cost a large cluster.
//!
//! A round for readers needs only a majority. So it goes to the peers that answered the previous periodic
//! round first, which spares the slowest machines, and any later round confirms it too.

use super::quorum::VoteCount;
use crate::state::Configuration;
use hashfold_model::{DiskId, NodeIndex, Set};
use std::mem::take;

/// The highest rates of rounds for readers, in rounds for each heartbeat interval.
const MAX_ROUNDS_PER_INTERVAL: u32 = 16;
const MAX_ROUNDS_PER_BUSY_INTERVAL: u32 = 3;
/// An interval is busy if the previous one had more readers than a few consecutive small jobs have.
const MAX_IDLE_READER_COUNT: usize = 8;
/// Beyond a majority, a round goes to this fraction of the voters.
const MARGIN_DIVISOR: usize = 8;

#[derive(Default)]
pub struct ReaderRounds {
    /// The peers that have answered the latest periodic round, in the order of their replies.
    replied_peers: Vec<DiskId>,
    readers: Set<NodeIndex>,
    /// `None` if no majority answered in the previous period.
    targets: Option<Vec<NodeIndex>>,
    is_busy: bool,
}

impl ReaderRounds {
    /// Each peer is recorded at most once in a period.
    pub fn record_reply(&mut self, peer: DiskId) {
        self.replied_peers.push(peer);
    }

    pub fn record_reader(&mut self, node: NodeIndex) {
        self.readers.insert(node);
    }

    pub fn end_period(&mut self, leader: DiskId, configuration: &Configuration) {
        self.is_busy = take(&mut self.readers).len() > MAX_IDLE_READER_COUNT;
        let peers = take(&mut self.replied_peers);
        let mut votes = VoteCount::from_disks(configuration, [leader].into_iter());
        let last_needed = peers.iter().position(|peer| {
            votes.add_disk(configuration, *peer);
            votes.is_quorum(configuration)
        });
        let count =
            last_needed.map(|index| index + 1 + configuration.voters.len() / MARGIN_DIVISOR);
        self.targets = count.map(|count| peers.iter().take(count).map(|peer| peer.0).collect());
    }

    pub fn list_targets(&self) -> Option<Vec<NodeIndex>> {
        self.targets.clone()
    }

    pub fn get_max_round_count(&self, is_small_cluster: bool) -> u32 {
        match self.is_busy && !is_small_cluster {
            true => MAX_ROUNDS_PER_BUSY_INTERVAL,
            false => MAX_ROUNDS_PER_INTERVAL,
        }
    }
}
