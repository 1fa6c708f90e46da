//! The leader's failure detector.
//!
//! It counts heartbeat periods instead of reading a clock, so a leader that was paused or starved
//! of CPU attributes none of that time to its followers.

use super::message::HeartbeatReply;
use super::router::Route;
use crate::entry::Payload;
use crate::log_space::LogSpace;
use crate::options::Timeouts;
use crate::state::{MemberState, Membership};
use hashfold_model::{DiskId, NodeIndex, REPLICA_COUNT, Set};
use std::collections::BTreeMap;

/// A peer that refused or reset a connection is down after two periods without a reply.
const DISCONNECTED_PERIOD_COUNT: u32 = 3;
/// A peer that replies but cannot catch up is down after this many timeouts.
const STALE_TIMEOUT_COUNT: u32 = 3;
/// Slow replies raise the timeout to at most this multiple.
const MAX_TIMEOUT_FACTOR: f64 = 4.0;
/// For each period. The half-life is about 140 periods.
const SILENCE_DECAY: f64 = 0.995;
/// The leader itself contacts a silent peer that is marked down once in this many periods. Each
/// attempt costs a connection, and half of the cluster may be down.
const DIRECT_PROBE_PERIOD_COUNT: u32 = 31;

pub struct FailureDetector {
    local_index: NodeIndex,
    peers: BTreeMap<NodeIndex, Peer>,
    /// Periods for which the leader itself has not been current.
    local_stale_period_count: u32,
    /// The longest recent silence, in periods, that ended with a reply.
    longest_silence: f64,
    /// The timeout in periods, as of the latest period.
    period_limit: u32,
    period_number: u32,
    /// An awaited peer replied since the latest period with a quorum.
    has_new_contact: bool,
}

#[derive(Default)]
struct Peer {
    incarnation: u32,
    /// The peer was up at the election, and has neither replied nor timed out since.
    is_awaited: bool,
    /// Periods since the last reply in which a majority replied, and all periods since then.
    silent_period_count: u32,
    unanswered_period_count: u32,
    stale_period_count: u32,
    is_current: bool,
    is_cut_off: bool,
    space: Option<LogSpace>,
    applied_index: u64,
    durable_commit_index: u64,
    last_reply: ReplyContext,
}

impl Peer {
    /// Whether the peer replied in this period or the previous one.
    fn is_responsive(&self) -> bool {
        self.unanswered_period_count <= 1
    }
}

#[derive(Clone, Copy, Default)]
pub struct ReplyContext {
    pub round: u64,
    /// The end of the leader's log when the reply arrived.
    pub last_index: u64,
}

/// The members that must still be marked up for a majority and for three replicas. Writes count only
/// on members that are up, so cut-off members stay up while the nodes that reach them need them.
struct Shortage {
    voter_count: usize,
    holder_count: usize,
}

impl Shortage {
    fn new(membership: &Membership) -> Self {
        let voters = membership.members.values().filter(|m| m.voting_incarnation.is_some());
        Self { voter_count: voters.count() / 2 + 1, holder_count: REPLICA_COUNT }
    }

    /// Counts `member` as up, and returns whether that reduced the shortage.
    fn count_member(&mut self, member: &MemberState) -> bool {
        let is_needed_voter = self.voter_count > 0 && !member.is_learner();
        // A learner is promoted only while it is up.
        let is_needed_holder = self.holder_count > 0 && !member.is_draining;
        self.voter_count -= usize::from(is_needed_voter);
        self.holder_count -= usize::from(is_needed_holder);
        is_needed_voter || is_needed_holder
    }
}

fn get_base_period_limit(timeouts: &Timeouts) -> u32 {
    timeouts.down.div_duration_f64(timeouts.heartbeat_interval).ceil() as u32
}

impl FailureDetector {
    pub fn new(local_index: NodeIndex, membership: &Membership, timeouts: &Timeouts) -> Self {
        let mut detector = Self {
            local_index,
            peers: BTreeMap::new(),
            local_stale_period_count: 0,
            longest_silence: 0.0,
            period_limit: get_base_period_limit(timeouts),
            period_number: 0,
            has_new_contact: false,
        };
        detector.set_members(membership);
        detector
    }

    pub fn set_members(&mut self, membership: &Membership) {
        self.peers.retain(|node, peer| !membership.is_retired((*node, peer.incarnation)));
        for (&node, member) in membership.members.iter().filter(|(n, _)| **n != self.local_index) {
            let silent_period_count = if member.is_up { 0 } else { DISCONNECTED_PERIOD_COUNT };
            let incarnation = member.incarnation;
            let unanswered_period_count = silent_period_count;
            let peer = Peer {
                incarnation,
                is_awaited: member.is_up,
                silent_period_count,
                unanswered_period_count,
                ..Peer::default()
            };
            self.peers.entry(node).or_insert(peer);
        }
    }

    /// Carries the silence of the previous leader over into this term.
    pub fn add_silence(&mut self, node: NodeIndex, period_count: u32) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.silent_period_count += period_count;
            peer.unanswered_period_count += period_count;
            peer.is_awaited = false;
        }
    }

    /// The peers other than `live_peers` are contacted directly until they reply.
    pub fn restrict_relays(&mut self, live_peers: &Set<NodeIndex>) {
        for (_, peer) in self.peers.iter_mut().filter(|(node, _)| !live_peers.contains(node)) {
            peer.unanswered_period_count += 2;
        }
    }

    /// Returns the context of the peer's previous reply, or `None` if `disk` is no member.
    pub fn record_reply(
        &mut self,
        (node, incarnation): DiskId,
        reply: &HeartbeatReply,
        last_index: u64,
    ) -> Option<ReplyContext> {
        let peer = self.peers.get_mut(&node).filter(|peer| peer.incarnation == incarnation)?;
        let silence = std::mem::take(&mut peer.silent_period_count);
        // A current peer that was silent for not much more than the timeout was only slow.
        if peer.is_current && reply.is_current && silence < 2 * self.period_limit {
            self.longest_silence = self.longest_silence.max(silence.into());
        }
        self.has_new_contact |= std::mem::take(&mut peer.is_awaited);
        peer.unanswered_period_count = 0;
        peer.is_current = reply.is_current;
        peer.is_cut_off = reply.is_cut_off;
        peer.space = reply.space;
        peer.applied_index = reply.applied_index;
        peer.durable_commit_index = reply.durable_commit_index;
        let round = reply.round.max(peer.last_reply.round);
        Some(std::mem::replace(&mut peer.last_reply, ReplyContext { round, last_index }))
    }

    /// Silence counts only if a majority replied, so an isolated leader sees none.
    pub fn end_period(&mut self, timeouts: &Timeouts, has_quorum: bool, is_leader_current: bool) {
        self.period_number = self.period_number.wrapping_add(1);
        for peer in self.peers.values_mut() {
            peer.unanswered_period_count = peer.unanswered_period_count.saturating_add(1);
        }
        if !has_quorum {
            return;
        }
        let count_period =
            |count: u32, is_current| if is_current { 0 } else { count.saturating_add(1) };
        let has_new_contact = std::mem::take(&mut self.has_new_contact);
        for peer in self.peers.values_mut() {
            peer.is_awaited &= peer.silent_period_count < self.period_limit;
            // While first replies keep arriving, the rest may be starting or connecting too.
            if peer.is_awaited && has_new_contact {
                (peer.silent_period_count, peer.stale_period_count) = (0, 0);
            }
            peer.silent_period_count = peer.silent_period_count.saturating_add(1);
            peer.stale_period_count = count_period(peer.stale_period_count, peer.is_current);
        }
        self.local_stale_period_count =
            count_period(self.local_stale_period_count, is_leader_current);
        self.longest_silence *= SILENCE_DECAY;
        let base = f64::from(get_base_period_limit(timeouts));
        self.period_limit =
            (2.0 * self.longest_silence).clamp(base, MAX_TIMEOUT_FACTOR * base) as u32;
    }

    pub fn find_majority_space(
        &self,
        membership: &Membership,
        local_space: Option<LogSpace>,
    ) -> Option<LogSpace> {
        local_space.or_else(|| self.peers.values().find_map(|peer| peer.space))?;
        let voters = membership.members.iter().filter(|(_, m)| m.voting_incarnation.is_some());
        let live_voters = voters.clone().filter(|(_, member)| member.is_up && !member.is_learner());
        let get_space = |(node, _)| self.peers.get(node).map_or(local_space, |peer| peer.space);
        LogSpace::select_for_majority(live_voters.map(get_space).collect(), voters.count())
    }

    /// A leader that cannot apply entries cannot change the membership either.
    pub fn is_leader_stale(&self, timeouts: &Timeouts) -> bool {
        self.local_stale_period_count > 2 * STALE_TIMEOUT_COUNT * get_base_period_limit(timeouts)
    }

    /// One entry for all members whose liveness differs from `membership`.
    pub fn find_liveness_change(
        &self,
        membership: &Membership,
        disconnected_peers: &Set<NodeIndex>,
        timeouts: &Timeouts,
    ) -> Option<Payload> {
        let stale_limit = STALE_TIMEOUT_COUNT * get_base_period_limit(timeouts);
        let is_working = |node: NodeIndex, member: &MemberState| {
            let Some(peer) = self.peers.get(&node) else {
                return member.is_up || self.local_stale_period_count == 0;
            };
            let is_disconnected = disconnected_peers.contains(&node);
            let limit = if is_disconnected { DISCONNECTED_PERIOD_COUNT } else { self.period_limit };
            if member.is_up {
                peer.silent_period_count < limit && peer.stale_period_count <= stale_limit
            } else {
                peer.is_current && peer.silent_period_count <= 1
            }
        };
        let is_cut_off = |node| self.peers.get(&node).is_some_and(|peer| peer.is_cut_off);
        let mut members = Vec::from_iter(membership.members.iter().map(|(node, m)| (*node, m)));
        // Cut-off members come last, and those that are down last of all, so that none alternate.
        members.sort_by_key(|(node, member)| is_cut_off(*node).then_some(!member.is_up));
        let mut shortage = Shortage::new(membership);
        let (mut down, mut up) = (Vec::new(), Vec::new());
        for (node, member) in members {
            let is_up =
                is_working(node, member) && (shortage.count_member(member) || !is_cut_off(node));
            if is_up != member.is_up {
                if is_up { &mut up } else { &mut down }.push(node);
            }
        }
        (!down.is_empty() || !up.is_empty()).then_some(Payload::Liveness { down, up })
    }

    /// Whether a process of the member at `node` may be running.
    pub fn is_live(&self, node: NodeIndex) -> bool {
        let peer = self.peers.get(&node);
        peer.is_some_and(|peer| peer.silent_period_count < DISCONNECTED_PERIOD_COUNT)
    }

    pub fn get_route(&self, node: NodeIndex, is_up: bool, is_disconnected: bool) -> Route {
        let Some(peer) = self.peers.get(&node) else { return Route::Direct };
        let is_probed =
            node.wrapping_add(self.period_number).is_multiple_of(DIRECT_PROBE_PERIOD_COUNT);
        if peer.is_responsive() && !is_disconnected {
            Route::Relayed
        } else if is_up
            || is_probed
            || peer.unanswered_period_count <= 2 * DISCONNECTED_PERIOD_COUNT
        {
            Route::Direct
        } else {
            Route::Optional
        }
    }

    pub fn list_responsive_peers(&self) -> Vec<NodeIndex> {
        self.select_peers(Peer::is_responsive)
    }

    pub fn list_peers(&self) -> Vec<NodeIndex> {
        self.peers.keys().copied().collect()
    }

    pub fn list_connected_peers(&self) -> Vec<NodeIndex> {
        self.select_peers(|peer| peer.silent_period_count < self.period_limit)
    }

    /// The peers that have replied neither to `round` nor to a later one.
    pub fn list_peers_behind(&self, round: u64) -> Vec<NodeIndex> {
        self.select_peers(|peer| peer.last_reply.round < round)
    }

    fn select_peers(&self, predicate: impl Fn(&Peer) -> bool) -> Vec<NodeIndex> {
        self.peers.iter().filter(|(_, peer)| predicate(peer)).map(|(node, _)| *node).collect()
    }

    /// The peers that reported, in this term, that they applied and synced entry `index`.
    pub fn list_durable_disks(&self, index: u64) -> impl Iterator<Item = DiskId> {
        (self.peers.iter())
            .filter(move |(_, peer)| peer.applied_index.min(peer.durable_commit_index) >= index)
            .map(|(node, peer)| (*node, peer.incarnation))
    }

    pub fn get_min_applied_index(&self) -> u64 {
        self.peers.values().map(|peer| peer.applied_index).min().unwrap_or(u64::MAX)
    }
}
