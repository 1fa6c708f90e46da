//! The messages between nodes.

use crate::entry::{Entry, Position, Proposal};
use crate::join::Application;
use crate::log_space::LogSpace;
use crate::state::{HistoryPoint, Membership};
use hashfold_model::{DiskId, NodeIndex};
use hashfold_transport::FencingToken;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What travels on one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Packet {
    Direct(Envelope),
    /// Asks the receiver to handle `envelope` and to forward it to `targets`.
    Relay {
        envelope: Envelope,
        targets: Vec<NodeIndex>,
    },
    /// Replies return through the sender.
    Relayed(Envelope),
    /// A reply for the receiver to combine with others.
    Reply {
        to: NodeIndex,
        envelope: Envelope,
    },
    Replies(Vec<Envelope>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub cluster_id: u64,
    pub from: DiskId,
    /// With the incarnation in `from`, the sender's fencing token.
    pub move_count: u32,
    pub stamp: Stamp,
    pub body: Body,
}

/// The sender's sync counter, which increases with each write to its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Random for each start of the sender.
    pub process_nonce: u32,
    /// The value that the process found on its disk.
    pub initial_sync_count: u64,
    pub sync_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Raft(RaftMessage),
    /// Unlike Raft's heartbeat it is equal for all followers, so it can be relayed.
    Heartbeat(Heartbeat),
    HeartbeatReply(HeartbeatReply),
    /// Any log that contains this entry is committed through it.
    Commit(Position),
    /// Dropped unless the receiver leads `term`, which bounds how late a duplicate can apply.
    Propose {
        term: u64,
        proposals: Vec<Proposal>,
    },
    Admit(Application),
    /// Asks the leader to confirm its leadership, and for a position past every committed entry.
    ReadIndex {
        query_id: u64,
    },
    ReadIndexReply {
        query_id: u64,
        position: Position,
    },
    /// Asks any node for the end of its log.
    LastPosition {
        query_id: u64,
    },
    LastPositionReply {
        query_id: u64,
        position: Position,
    },
    /// Sent by a starting node. `address` may be newer than the one in the log.
    Poll {
        query_id: u64,
        address: String,
        needs_membership: bool,
    },
    PollReply(PollReply),
    /// The sender saw this stamp from `disk`, and then a lower one from another process.
    CounterRegression {
        disk: DiskId,
        stamp: Stamp,
    },
    /// The receiver's index has a higher fencing token than `token`, or was removed.
    Retired {
        token: FencingToken,
        /// Where the current disk at its index is, if there is one.
        successor_address: Option<String>,
    },
    /// From a candidate whose log ends at `after`, to a voter whose log is more up to date.
    FetchEntries {
        after: Position,
    },
    Entries {
        after: Position,
        entries: Vec<Entry>,
        commit: Position,
    },
    /// From a leader whose applied entries contradict those of the receiver.
    Diverged,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PollReply {
    pub query_id: u64,
    pub term: u64,
    /// The end of the sender's log, if the sender can campaign.
    pub position: Position,
    pub commit: Position,
    pub is_leader: bool,
    pub membership_version: u64,
    pub membership: Option<Arc<Membership>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub term: u64,
    pub round: u64,
    pub commit: Position,
    /// The leader can send no entry up to this one. A follower without it fetches a snapshot.
    pub compacted: Position,
    /// Every member has applied this entry.
    pub propagated_index: u64,
    pub grant: Option<LeaseGrant>,
    pub majority_space: Option<LogSpace>,
}

/// States that `position` is past every entry that was committed when a member replied to `round`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub round: u64,
    pub position: Position,
    /// The members whose reply came too late. Sorted.
    pub excluded: Vec<NodeIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub term: u64,
    pub round: u64,
    /// The sender's log is committed and synced through this entry.
    pub durable_commit_index: u64,
    pub applied_index: u64,
    pub history_point: HistoryPoint,
    /// The sender holds a lease and its disk works.
    pub is_current: bool,
    /// The sender reaches too few members, and asks to be marked down.
    pub is_cut_off: bool,
    pub space: Option<LogSpace>,
}

/// The fields of a raft-rs message that this crate uses. Its protobuf encoding is never parsed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    /// The entry before `entries`, a candidate's last entry, or an acknowledged or rejected one.
    pub position: Position,
    pub commit: Position,
    pub is_rejection: bool,
    pub rejection_hint: u64,
    /// The sender has followed no leader since its restart, so its disk may be an old copy.
    pub is_restarted: bool,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendReply,
    PreVote,
    PreVoteReply,
    Vote,
    VoteReply,
}

impl Body {
    /// Whether each receiver of a broadcast of this message replies.
    pub fn expects_reply(&self) -> bool {
        matches!(self, Self::Raft(_) | Self::Heartbeat(_))
    }

    pub fn is_broadcast_reply(&self) -> bool {
        matches!(self, Self::HeartbeatReply(_)) || self.is_append_reply()
    }

    pub fn is_append_reply(&self) -> bool {
        matches!(self, Self::Raft(RaftMessage { kind: RaftKind::AppendReply, .. }))
    }
}
