//! A member of the cluster, and what it may do.

use crate::NodeIndex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// Restores the log and its predecessor's data. It is no replica and does not vote.
    Learner,
    Voter,
    /// Still votes and serves reads, but receives no new replicas or steps.
    Draining,
}

/// Voting, holding replicas and executing are independent. A learner has the duties that it takes
/// up after its promotion.
impl MemberRole {
    pub fn is_voter(self) -> bool {
        match self {
            Self::Learner | Self::Voter | Self::Draining => true,
        }
    }

    pub fn is_replica_holder(self) -> bool {
        match self {
            Self::Learner | Self::Voter => true,
            Self::Draining => false,
        }
    }

    pub fn is_executor(self, slot_count: u32, is_suspect: bool) -> bool {
        match self {
            Self::Learner | Self::Voter => slot_count > 0 && !is_suspect,
            Self::Draining => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub index: NodeIndex,
    /// Increases whenever the node at `index` loses its disk.
    pub incarnation: u32,
    /// `host:port` for other nodes.
    pub address: String,
    /// The URL of the HTTP API.
    pub endpoint: String,
    pub slot_count: u32,
    /// Nodes with the same non-empty value may fail together.
    pub failure_domain: String,
    pub role: MemberRole,
    pub is_up: bool,
    /// The node disagreed with two others, and executes nothing.
    pub is_suspect: bool,
}

impl Member {
    /// A live voter with one slot and no addresses.
    pub fn new_voter(index: NodeIndex) -> Self {
        Self {
            index,
            incarnation: 0,
            address: String::new(),
            endpoint: String::new(),
            slot_count: 1,
            failure_domain: String::new(),
            role: MemberRole::Voter,
            is_up: true,
            is_suspect: false,
        }
    }

    pub fn can_vote(&self) -> bool {
        self.is_available() && self.role.is_voter()
    }

    pub fn can_hold_replicas(&self) -> bool {
        self.is_available() && self.role.is_replica_holder()
    }

    pub fn can_execute(&self) -> bool {
        self.is_available() && self.is_executor()
    }

    /// Whether the member executes steps whenever it is up and has caught up.
    pub fn is_executor(&self) -> bool {
        self.role.is_executor(self.slot_count, self.is_suspect)
    }

    fn is_available(&self) -> bool {
        self.is_up && self.role != MemberRole::Learner
    }
}
