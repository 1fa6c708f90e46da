//! Log entries and their stored format.

use crate::{Command, NodeDescriptor, ReviewCommand};
use bytes::Bytes;
use hashfold_model::wire::{self, DecodeError};
use hashfold_model::{Hash, NodeIndex};
use serde::{Deserialize, Serialize};

/// Earlier formats have the same layout, and keep the effects that their releases gave them.
const FORMAT_VERSION: u8 = 8;
const FIRST_FORMAT_VERSION: u8 = 2;

/// Names a log entry. The order is Raft's "at least as up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    /// The payload may change the Raft configuration.
    pub is_configuration: bool,
    /// An encoded [`Payload`]. Empty in a leader's first entry.
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Commands(Vec<Proposal>),
    Liveness {
        down: Vec<NodeIndex>,
        up: Vec<NodeIndex>,
    },
    /// Adds learners.
    Admit(Vec<Applicant>),
    /// Enters a joint configuration, unless that invalidates an accepted job's coverage.
    BeginTransition(Transition),
    EndTransition,
    /// Applied only by the source of a restore, whose state all other nodes copy.
    Restore(crate::state::Restore),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub proposer: NodeIndex,
    /// Lets `proposer` match the result with its caller.
    pub id: u64,
    /// An encoded [`Command`], which the leader need not decode.
    pub command: Bytes,
}

/// A node with an empty disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub index: NodeIndex,
    /// Random, and stored on the disk before the node applies.
    pub disk_nonce: u64,
    pub descriptor: NodeDescriptor,
}

/// A change of the voters. Both lists are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transition {
    /// Learners that become voters, each in place of its predecessor if it has one.
    pub promoted: Vec<NodeIndex>,
    pub removed: Vec<NodeIndex>,
}

impl Payload {
    pub fn encode(&self) -> Bytes {
        wire::encode_versioned(FORMAT_VERSION, self).into()
    }

    pub fn is_configuration(&self) -> bool {
        matches!(self, Self::Admit(_) | Self::BeginTransition(_) | Self::EndTransition)
    }
}

impl Entry {
    pub fn decode_payload(&self) -> Result<Payload, DecodeError> {
        if self.data.is_empty() {
            return Ok(Payload::Commands(Vec::new()));
        }
        wire::decode_versioned(self.get_format_version(), &self.data)
    }

    /// An entry of an unknown format fails to decode as the current one.
    pub fn get_format_version(&self) -> u8 {
        let is_earlier = |version: &u8| (FIRST_FORMAT_VERSION..FORMAT_VERSION).contains(version);
        self.data.first().copied().filter(is_earlier).unwrap_or(FORMAT_VERSION)
    }

    /// The memory that the entry occupies, including bookkeeping.
    pub fn get_size_bytes(&self) -> u64 {
        self.data.len() as u64 + 128
    }

    /// The keys whose lookup the entry can change.
    pub fn list_memo_keys(&self) -> Result<Vec<Hash>, DecodeError> {
        let Payload::Commands(proposals) = self.decode_payload()? else { return Ok(Vec::new()) };
        let mut keys = Vec::new();
        for proposal in proposals {
            for command in flatten_command(wire::decode(&proposal.command)?) {
                match command {
                    Command::Publish { entries, .. } => {
                        keys.extend(entries.iter().map(|(key, _)| key));
                    }
                    Command::Fault(fault)
                    | Command::Review(ReviewCommand::AddDescendants(fault)) => {
                        keys.extend(fault.related_keys.iter().chain([&fault.key]));
                    }
                    Command::Review(
                        ReviewCommand::DiscloseFaults { keys: disclosed, .. }
                        | ReviewCommand::RecordReportedFaults { keys: disclosed, .. },
                    ) => {
                        keys.extend(disclosed);
                    }
                    _ => {}
                }
            }
        }
        Ok(keys)
    }
}

/// The commands of nested batches, in order.
pub fn flatten_command(command: Command) -> Vec<Command> {
    let (mut commands, mut stack) = (Vec::new(), vec![command]);
    while let Some(command) = stack.pop() {
        match command {
            Command::Batch(inner) => stack.extend(inner.into_iter().rev()),
            command => commands.push(command),
        }
    }
    commands
}
