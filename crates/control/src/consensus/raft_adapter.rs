//! Conversions to and from raft-rs, its in-memory log, and acknowledgement coalescing.
//!
//! raft-rs provides log matching, commitment, voting and joint consensus. It is never ticked:
//! heartbeats, election timers, read barriers and snapshots are this crate's own.

use super::message::{RaftKind, RaftMessage};
use crate::entry::{Entry, Position};
use crate::state::Configuration;
use hashfold_model::DiskId;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    EntryType, HardState, Message, MessageType,
};
use raft::{GetEntriesContext, ProgressState, RaftState, StateRole, StorageError};
use std::collections::VecDeque;

/// Bounds an entry of several proposals, and an append message of several entries.
pub const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_INFLIGHT_APPEND_COUNT: usize = 16;

const MESSAGE_TYPES: [(RaftKind, MessageType); 6] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendReply, MessageType::MsgAppendResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteReply, MessageType::MsgRequestVoteResponse),
];

pub type Raft = raft::Raft<LogTail>;

pub fn encode_id((index, incarnation): DiskId) -> u64 {
    (u64::from(incarnation) + 1) << 32 | u64::from(index)
}

/// `None` for raft-rs's invalid ID.
pub fn decode_id(id: u64) -> Option<DiskId> {
    Some((id as u32, ((id >> 32) as u32).checked_sub(1)?))
}

/// The entries after `compacted`, synced or not.
#[derive(Clone, Default)]
pub struct LogTail {
    pub compacted: Position,
    entries: VecDeque<Entry>,
    initial_state: RaftState,
}

impl LogTail {
    pub fn new(compacted: Position) -> Self {
        Self { compacted, ..Self::default() }
    }

    pub fn get_last_position(&self) -> Position {
        self.entries.back().map_or(self.compacted, |entry| entry.position)
    }

    /// The retained entries after `index`.
    pub fn list_entries_after(&self, index: u64) -> impl ExactSizeIterator<Item = &Entry> {
        let offset = index.saturating_sub(self.compacted.index) as usize;
        self.entries.range(offset.min(self.entries.len())..)
    }

    /// Replaces the entries from `entry`'s index on. Returns false if that would leave a gap.
    pub fn append_entry(&mut self, entry: Entry) -> bool {
        let offset = entry.position.index.checked_sub(self.compacted.index + 1);
        let Some(offset) = offset.filter(|offset| *offset <= self.entries.len() as u64) else {
            return false;
        };
        self.entries.truncate(offset as usize);
        self.entries.push_back(entry);
        true
    }

    pub fn compact_through(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.position.index <= index) {
            self.compacted = entry.position;
        }
    }
}

impl raft::Storage for LogTail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.compacted.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut size_bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries = self.list_entries_after(low - 1).take((high - low) as usize);
        let entries = entries.take_while(|entry| {
            size_bytes += entry.data.len() as u64;
            entry.position.index == low || size_bytes <= max_bytes
        });
        Ok(entries.cloned().map(export_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.compacted.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.compacted.term),
            Some(offset) => match self.entries.get(offset as usize - 1) {
                Some(entry) => Ok(entry.position.term),
                None => Err(StorageError::Unavailable.into()),
            },
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_position().index)
    }

    /// A follower learns from a heartbeat that it needs a snapshot, and fetches it from any peer.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

/// The term, and the Raft ID voted for in it or 0.
pub type Ballot = (u64, u64);

/// Creates a follower that has applied the entries through `log.compacted`.
pub fn create_raft(
    disk: DiskId,
    mut log: LogTail,
    (term, vote): Ballot,
    commit: u64,
    configuration: &Configuration,
) -> Raft {
    let Configuration { voters, outgoing_voters, learners } = configuration;
    let voters = if outgoing_voters.is_empty() { voters } else { outgoing_voters };
    log.initial_state = RaftState::new(
        HardState { term, vote, commit, ..HardState::default() },
        ConfState { voters: vec![encode_id(voters[0])], ..ConfState::default() },
    );
    let options = raft::Config {
        id: encode_id(disk),
        applied: log.compacted.index,
        max_size_per_msg: MAX_BATCH_BYTES as u64,
        max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let mut raft = Raft::new(&options, log, &logger).expect("the options are valid");
    // `Raft::new` would add the voters one by one, in quadratic time. One transition adds them all.
    let create_stage =
        |voters: &[DiskId], outgoing_voters: &[DiskId], learners: &[DiskId]| Configuration {
            voters: voters.into(),
            outgoing_voters: outgoing_voters.into(),
            learners: learners.into(),
        };
    let stages = [
        create_stage(&voters[..1], &[], &[]),
        create_stage(voters, &voters[..1], &[]),
        create_stage(voters, &[], &[]),
        create_stage(voters, &[], learners),
        configuration.clone(),
    ];
    stages.windows(2).for_each(|pair| change_configuration(&mut raft, &pair[0], &pair[1]));
    raft
}

/// Moves raft-rs's new entries into its [`LogTail`], and returns the first one's index.
pub fn store_new_entries(raft: &mut Raft) -> Option<u64> {
    let log = &mut raft.r.raft_log;
    let first_index = log.unstable.entries.first()?.index;
    for entry in &log.unstable.entries {
        assert!(log.store.append_entry(import_entry(entry)), "raft-rs appends without gaps");
    }
    let last = log.store.get_last_position();
    log.stable_entries(last.index, last.term);
    Some(first_index)
}

/// Applies the difference that one entry made to the configuration.
pub fn change_configuration(raft: &mut Raft, old: &Configuration, new: &Configuration) {
    let subtract = |left: &[DiskId], right: &[DiskId], change_type| -> Vec<ConfChangeSingle> {
        let disks = left.iter().filter(|disk| right.binary_search(disk).is_err());
        let node_ids = disks.map(|disk| encode_id(*disk));
        node_ids
            .map(|node_id| ConfChangeSingle { change_type, node_id, ..<_>::default() })
            .collect()
    };
    let mut apply_changes = |transition, changes: Vec<ConfChangeSingle>| {
        let change = ConfChangeV2 { transition, changes: changes.into(), ..<_>::default() };
        raft.apply_conf_change(&change).expect("the replicated state keeps a valid configuration");
    };
    let dropped_learners = subtract(&old.learners, &new.learners, ConfChangeType::RemoveNode);
    match (old.outgoing_voters.is_empty(), new.outgoing_voters.is_empty()) {
        (true, true) => {
            let added = subtract(&new.learners, &old.learners, ConfChangeType::AddLearnerNode);
            for change in dropped_learners.into_iter().chain(added) {
                apply_changes(ConfChangeTransition::Auto, vec![change]);
            }
        }
        (true, false) => {
            let mut changes = subtract(&new.voters, &old.voters, ConfChangeType::AddNode);
            let is_promoted = |change: &ConfChangeSingle| {
                decode_id(change.node_id)
                    .is_some_and(|disk| new.voters.binary_search(&disk).is_ok())
            };
            changes.extend(dropped_learners.into_iter().filter(|change| !is_promoted(change)));
            changes.extend(subtract(&old.voters, &new.voters, ConfChangeType::RemoveNode));
            apply_changes(ConfChangeTransition::Explicit, changes);
        }
        (false, true) => apply_changes(ConfChangeTransition::Auto, Vec::new()),
        (false, false) => assert_eq!(old, new, "a joint configuration only ends"),
    }
}

/// Steps `message`, except that an ordinary acknowledgement only updates its sender's progress.
///
/// `Raft::step` sorts all match indexes for each acknowledgement, which is quadratic in the
/// cluster size. Returns true if the caller must call `maybe_commit` after its batch of messages.
pub fn step_coalescing(raft: &mut Raft, message: Message) -> bool {
    let next_index = raft.raft_log.last_index() + 1;
    if raft.state == StateRole::Leader
        && message.get_msg_type() == MessageType::MsgAppendResponse
        && !message.reject
        && message.term == raft.term
        && let Some(progress) = raft.mut_prs().get_mut(message.from)
        && progress.state == ProgressState::Replicate
        && !progress.is_paused()
        && progress.next_idx == next_index
    {
        progress.recent_active = true;
        progress.update_committed(message.commit);
        let has_advanced = progress.maybe_update(message.index);
        progress.ins.free_to(message.index);
        return has_advanced;
    }
    raft.step(message).expect("only a proposal can fail");
    false
}

pub fn export_entry(entry: Entry) -> eraftpb::Entry {
    let Entry { position: Position { term, index }, is_configuration, data } = entry;
    // raft-rs reads the type to allow one change at a time, and never parses the data.
    let entry_type =
        if is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    eraftpb::Entry { entry_type, term, index, data, ..eraftpb::Entry::default() }
}

fn import_entry(entry: &eraftpb::Entry) -> Entry {
    Entry {
        position: Position { term: entry.term, index: entry.index },
        is_configuration: entry.entry_type != EntryType::EntryNormal,
        data: entry.data.clone(),
    }
}

pub fn create_message(msg_type: MessageType, from: DiskId, term: u64) -> Message {
    Message { msg_type, from: encode_id(from), term, ..Message::default() }
}

/// The request that the candidate or pre-candidate `raft` sent to `to` when it campaigned.
pub fn create_vote_request(raft: &Raft, to: DiskId) -> Message {
    let (msg_type, term) = match raft.state {
        StateRole::PreCandidate => (MessageType::MsgRequestPreVote, raft.term + 1),
        _ => (MessageType::MsgRequestVote, raft.term),
    };
    let Position { term: log_term, index } = raft.store().get_last_position();
    let (to, (commit, commit_term)) = (encode_id(to), raft.raft_log.commit_info());
    Message { msg_type, to, term, log_term, index, commit, commit_term, ..Message::default() }
}

pub fn export_message(from: DiskId, message: RaftMessage) -> Message {
    let types = MESSAGE_TYPES.iter().find(|(kind, _)| *kind == message.kind);
    Message {
        index: message.position.index,
        log_term: message.position.term,
        commit: message.commit.index,
        commit_term: message.commit.term,
        reject: message.is_rejection,
        reject_hint: message.rejection_hint,
        entries: message.entries.into_iter().map(export_entry).collect(),
        ..create_message(types.expect("every kind is listed").1, from, message.term)
    }
}

/// `None` for the message types that this crate replaces.
pub fn import_message(message: &Message, is_restarted: bool) -> Option<RaftMessage> {
    let (kind, _) = MESSAGE_TYPES.iter().find(|(_, msg_type)| *msg_type == message.msg_type)?;
    Some(RaftMessage {
        kind: *kind,
        term: message.term,
        position: Position { term: message.log_term, index: message.index },
        commit: Position { term: message.commit_term, index: message.commit },
        is_rejection: message.reject,
        rejection_hint: message.reject_hint,
        is_restarted,
        entries: message.entries.iter().map(import_entry).collect(),
    })
}

/// Equal for two messages of one node exactly if they differ only in the receiver.
pub fn get_message_key(message: &Message) -> [u64; 8] {
    [
        message.msg_type as u64,
        message.term,
        message.index,
        message.log_term,
        message.commit,
        u64::from(message.reject),
        message.reject_hint,
        message.entries.len() as u64,
    ]
}
