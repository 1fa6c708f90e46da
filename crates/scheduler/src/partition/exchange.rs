//! Delivers entries between owners in order and once, over calls that are lost, repeated or reordered.

use super::{Consumers, PartitionIndex};
use crate::StepError;
use hashfold_model::{Evidence, NodeIndex, NodeList, Outcome, StepIndex};
use serde::{Deserialize, Serialize};

const MAX_MESSAGE_ENTRY_COUNT: usize = 8192;

/// Counts the replacements of a partition's owner. Only the root advances it.
pub type Epoch = u32;

/// The first epoch that the root of a job's `job_epoch` uses. It exceeds those of earlier roots.
pub fn compute_first_epoch(job_epoch: u32) -> Epoch {
    job_epoch.saturating_mul(1 << 16)
}

/// What an importer needs of a step. Each includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DemandLevel {
    Outcome,
    /// The importer has found the value lost, so the step must execute again.
    Bytes,
    /// So must the producers of the lost objects that the value reaches.
    Closure,
}

/// Step indexes are global.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerEntry {
    /// It is repeated, with new holders, after a demanded recomputation.
    Settled {
        step: StepIndex,
        outcome: Outcome,
        holders: NodeList,
        executor: Option<NodeIndex>,
        /// Empty unless `outcome` is a failure.
        diagnostic: String,
        /// Its producer has sent the value to the consumers' homes that the exporter knows.
        was_delivered: bool,
    },
    /// `error` is that of `cause`, which may be in any partition.
    Failed { step: StepIndex, cause: StepIndex, error: StepError },
    /// The exporter answers with `Settled` or `Failed`, unless it already has.
    Demand {
        step: StepIndex,
        level: DemandLevel,
        /// One more than that of the demand for a lost value that caused this one.
        depth: u8,
    },
    /// Replaces the homes to which the step's producer sends its value.
    Reroute { step: StepIndex, consumers: Consumers },
    /// The importer has seen another outcome: under the resolved key with `key_prefix`, or else
    /// settled by an earlier owner.
    Disagreement { step: StepIndex, key_prefix: Option<u64>, evidence: Evidence },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnerMessage {
    pub sender: (PartitionIndex, Epoch),
    pub receiver: (PartitionIndex, Epoch),
    /// The sequence number of `entries[0]`. It starts at 0 for each pair of epochs.
    pub first_sequence: usize,
    pub entries: Vec<OwnerEntry>,
}

impl OwnerMessage {
    /// The reply of a receiver that has applied every earlier message, and no later one.
    pub fn create_acknowledgement(&self) -> Acknowledgement {
        let applied_count = self.first_sequence + self.entries.len();
        Acknowledgement { sender: self.sender, receiver: self.receiver, applied_count }
    }
}

/// The reply to an [`OwnerMessage`], with that message's `sender` and `receiver`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub sender: (PartitionIndex, Epoch),
    pub receiver: (PartitionIndex, Epoch),
    pub applied_count: usize,
}

#[derive(Default)]
struct Peer {
    epoch: Epoch,
    /// Indexed by sequence number. Acknowledged entries stay, for the peer's successor.
    entries: Vec<OwnerEntry>,
    sent_count: usize,
    acknowledged_count: usize,
    /// Of the entries from the peer.
    applied_count: usize,
}

pub(crate) struct Exchange {
    identity: (PartitionIndex, Epoch),
    /// Indexed by partition.
    peers: Vec<Peer>,
}

impl Exchange {
    /// `epochs` has an entry for each partition.
    pub fn new(partition: PartitionIndex, epochs: &[Epoch]) -> Self {
        Self {
            identity: (partition, epochs[usize::from(partition)]),
            peers: epochs.iter().map(|&epoch| Peer { epoch, ..Peer::default() }).collect(),
        }
    }

    pub fn partition(&self) -> PartitionIndex {
        self.identity.0
    }

    pub fn queue_entry(&mut self, receiver: PartitionIndex, entry: OwnerEntry) {
        self.peers[usize::from(receiver)].entries.push(entry);
    }

    /// One message to each peer is in flight, so the next one collects the entries of a round trip.
    pub fn poll_message(&mut self) -> Option<OwnerMessage> {
        let (index, peer) = (0..=PartitionIndex::MAX).zip(&mut self.peers).find(|(_, peer)| {
            peer.sent_count == peer.acknowledged_count && peer.sent_count < peer.entries.len()
        })?;
        let first_sequence = peer.sent_count;
        peer.sent_count = peer.entries.len().min(first_sequence + MAX_MESSAGE_ENTRY_COUNT);
        let entries = peer.entries[first_sequence..peer.sent_count].to_vec();
        let (sender, receiver) = (self.identity, (index, peer.epoch));
        Some(OwnerMessage { sender, receiver, first_sequence, entries })
    }

    /// `None` unless both epochs are the current ones.
    fn find_peer(
        &mut self,
        local: (PartitionIndex, Epoch),
        (partition, epoch): (PartitionIndex, Epoch),
    ) -> Option<&mut Peer> {
        let peer = self.peers.get_mut(usize::from(partition))?;
        (local == self.identity && peer.epoch == epoch).then_some(peer)
    }

    /// Returns the entries to apply. A message after a gap has none, and is sent again.
    pub fn accept_message(
        &mut self,
        message: OwnerMessage,
    ) -> Option<(Vec<OwnerEntry>, Acknowledgement)> {
        let OwnerMessage { sender, receiver, first_sequence, entries } = message;
        let peer = self.find_peer(receiver, sender)?;
        let skipped_count = peer.applied_count.checked_sub(first_sequence).unwrap_or(entries.len());
        let entries = Vec::from_iter(entries.into_iter().skip(skipped_count));
        peer.applied_count += entries.len();
        Some((entries, Acknowledgement { sender, receiver, applied_count: peer.applied_count }))
    }

    pub fn handle_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        let Acknowledgement { sender, receiver, applied_count } = acknowledgement;
        if let Some(peer) = self.find_peer(sender, receiver) {
            peer.acknowledged_count =
                applied_count.clamp(peer.acknowledged_count, peer.entries.len());
            peer.sent_count = peer.sent_count.max(peer.acknowledged_count);
        }
    }

    pub fn resend_entries(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.sent_count = peer.acknowledged_count);
    }

    /// Returns whether `epoch` names a new owner of another partition. That one is sent every
    /// earlier entry except the demands, most of which have been answered.
    pub fn advance_epoch(&mut self, partition: PartitionIndex, epoch: Epoch) -> bool {
        let peer = &mut self.peers[usize::from(partition)];
        let is_new = partition != self.identity.0 && epoch > peer.epoch;
        if is_new {
            let mut entries = std::mem::take(&mut peer.entries);
            entries.retain(|entry| !matches!(entry, OwnerEntry::Demand { .. }));
            for entry in &mut entries {
                if let OwnerEntry::Settled { was_delivered, .. } = entry {
                    *was_delivered = false;
                }
            }
            *peer = Peer { epoch, entries, ..Peer::default() };
        }
        is_new
    }

    pub fn list_epochs(&self) -> Vec<Epoch> {
        self.peers.iter().map(|peer| peer.epoch).collect()
    }

    /// For each partition, including the entries that are not released or sent.
    pub fn list_queued_counts(&self) -> Vec<usize> {
        self.peers.iter().map(|peer| peer.entries.len()).collect()
    }

    pub fn list_applied_counts(&self) -> Vec<usize> {
        self.peers.iter().map(|peer| peer.applied_count).collect()
    }
}
