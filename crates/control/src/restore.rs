//! Founds a new cluster from the data directories of an earlier one.
//!
//! The operator marks each copy. The marked nodes find each other through their seeds, and never use
//! an address from their logs. The *source* is the one with the newest log. Once it has heard from
//! every member, it appends an entry with a new cluster ID, and the others join it as founders do.
//! A source that was removed becomes a member again.
//! If that is interrupted and all are marked again, the source is one that had joined.

mod copy;

pub use copy::{CopySummary, DirectoryCopy, RestoreMark};

use crate::applier::{apply_entries, clear_table};
use crate::consensus::SavedState;
use crate::entry::{Applicant, Entry, Payload, Position};
use crate::lifecycle::Lifecycle;
use crate::shared::Shared;
use crate::snapshot::copy_records;
use crate::state::{Restore, RestoredDisk, State};
use crate::{ControlError, Tuning};
use futures::{StreamExt, stream};
use hashfold_model::{Hash, NodeIndex};
use hashfold_transport::{FencingToken, Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_CALL_COUNT: usize = 8;

/// A node that runs, and is not a member of any cluster.
#[derive(Serialize, Deserialize)]
pub struct Participant {
    applicant: Applicant,
    /// `None` if its directory has no control log.
    offer: Option<Offer>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    summary: CopySummary,
    token: FencingToken,
    /// The node is not absent, may be a member, and its table has the checkpoint's records.
    can_be_source: bool,
    /// False if the log has the node's own removal.
    is_member: bool,
    absent_nodes: BTreeSet<NodeIndex>,
    record_counts: Option<Vec<u8>>,
}

impl Offer {
    /// The highest is that of the source. As in an election, the newest log of a majority has every
    /// committed entry.
    fn get_rank(&self) -> impl Ord + use<> {
        (self.can_be_source, self.summary.get_log_version(), self.is_member, self.summary.index)
    }
}

#[derive(Serialize, Deserialize)]
struct GetParticipant;

impl Rpc for GetParticipant {
    const METHOD: u16 = 106;
    // This lane has no relays.
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<Arc<Participant>>;
}

/// Asks a participant for the nodes that have contacted it.
#[derive(Serialize, Deserialize)]
struct ListAddresses;

impl Rpc for ListAddresses {
    const METHOD: u16 = 107;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<Vec<(NodeIndex, String)>>;
}

fn find_local_participant(shared: &Shared) -> Option<Arc<Participant>> {
    match &*shared.lifecycle.lock() {
        Lifecycle::Restoring(participant) => Some(participant.clone()),
        Lifecycle::Joining(applicant) => {
            Some(Arc::new(Participant { applicant: applicant.clone(), offer: None }))
        }
        _ => None,
    }
}

pub fn register_handlers(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.transport.register(move |_, GetParticipant| ready(find_local_participant(&node)));
    let node = shared.clone();
    shared.transport.register(move |_, ListAddresses| {
        ready(find_local_participant(&node).map(|_| node.transport.list_announced_addresses()))
    });
}

/// Why this node does not found the cluster.
#[derive(Debug, thiserror::Error)]
enum Blocker {
    #[error("node {0} has a newer or equal control log")]
    NewerCopy(NodeIndex),
    #[error(
        "node {0} has a newer control log, but its table is damaged, or it was removed and its \
         admin-token holds no operator's token; to continue without its entries, mark all copies \
         again with `hashfold cluster restore --without {0}`, and start it later"
    )]
    UnusableNewerCopy(NodeIndex),
    #[error("the copy of node {0} is from another cluster, or from another restore of this one")]
    OtherCluster(NodeIndex),
    #[error("node {0} was marked with a different --without")]
    OtherAbsentNodes(NodeIndex),
    #[error("node {0} runs with a data directory that `hashfold cluster restore` has not marked")]
    Unmarked(NodeIndex),
    #[error(
        "nodes {0:?} do not answer; start each with its copy or an empty data directory, or mark \
         all copies again with `hashfold cluster restore --without`"
    )]
    Unreachable(Vec<NodeIndex>),
    #[error("no copy has an intact control table")]
    NoTable,
}

/// The local data directory during a restore.
pub struct MarkedCopy {
    shared: Arc<Shared>,
    applicant: Applicant,
    offer: Offer,
    members: BTreeSet<NodeIndex>,
    checkpoint: State,
    entries: Vec<Entry>,
}

impl MarkedCopy {
    /// `None` if the saved updates do not form a log.
    pub fn new(
        shared: Arc<Shared>,
        applicant: Applicant,
        operator_token_hash: Option<Hash>,
        saved: SavedState,
        RestoreMark { absent_nodes, record_counts, .. }: RestoreMark,
    ) -> Option<Self> {
        let (entries, token) = (saved.list_entries()?, saved.get_fencing_token());
        let summary = CopySummary::new(applicant.index, &saved, &entries);
        let (members, checkpoint) = (copy::list_members(&saved, &entries), saved.checkpoint);
        let has_table = shared.table.read_marker().is_ok_and(|i| i >= checkpoint.table_index)
            && !shared.table.is_damaged();
        if !has_table {
            tracing::warn!("the control table is damaged, so this copy cannot be the source");
        }
        let is_member = members.contains(&applicant.index);
        // A removed node needs an operator's consent, as in `Application::is_authorized`.
        let is_authorized = is_member
            || operator_token_hash
                .is_some_and(|hash| checkpoint.is_operator_token_after(&entries, hash));
        let can_be_source = has_table && is_authorized && !absent_nodes.contains(&applicant.index);
        let offer = Offer { summary, token, can_be_source, is_member, absent_nodes, record_counts };
        Some(Self { shared, applicant, offer, members, checkpoint, entries })
    }

    pub fn get_participant(&self) -> Arc<Participant> {
        Arc::new(Participant { applicant: self.applicant.clone(), offer: Some(self.offer.clone()) })
    }

    /// Returns all participants, once they show that this node is the source.
    pub async fn wait_until_source(&self, seeds: &[NodeIndex]) -> Vec<Arc<Participant>> {
        let (mut interval, mut warned_at) = (MIN_RETRY_INTERVAL, Instant::now());
        let mut next_seeds = seeds.iter().filter(|n| !self.offer.absent_nodes.contains(n)).cycle();
        let mut needs_addresses = true;
        loop {
            if needs_addresses && let Some(&seed) = next_seeds.next() {
                self.discover_addresses(seed, seeds).await;
            }
            let blocker = match self.collect_participants(seeds).await {
                Ok(participants) => return participants,
                Err(blocker) => blocker,
            };
            needs_addresses = !matches!(blocker, Blocker::NewerCopy(_));
            if warned_at.elapsed() > WARNING_INTERVAL {
                tracing::warn!("the restore waits: {blocker}");
                warned_at = Instant::now();
            }
            sleep(interval).await;
            interval = MAX_RETRY_INTERVAL.min(2 * interval);
        }
    }

    async fn discover_addresses(&self, seed: NodeIndex, seeds: &[NodeIndex]) {
        let transport = &self.shared.transport;
        if let Ok(Some(mut addresses)) = transport.call(seed, ListAddresses, CALL_TIMEOUT).await {
            addresses.retain(|(node, _)| *node != self.applicant.index && !seeds.contains(node));
            transport.set_addresses(addresses);
        }
    }

    /// Asks the next higher indexes first, so that most nodes find a higher rank with few calls.
    async fn collect_participants(
        &self,
        seeds: &[NodeIndex],
    ) -> Result<Vec<Arc<Participant>>, Blocker> {
        let (transport, local) = (&self.shared.transport, &self.offer);
        // A node that this log does not name may have joined after the copy was taken.
        let announced = transport.list_announced_addresses().into_iter().map(|(node, _)| node);
        let required_nodes = BTreeSet::from_iter(self.members.iter().chain(seeds).copied());
        let mut nodes = Vec::from_iter(&required_nodes | &announced.collect());
        nodes.retain(|node| *node != self.applicant.index && !local.absent_nodes.contains(node));
        nodes.sort_by_key(|node| node.wrapping_sub(self.applicant.index));
        let calls = stream::iter(nodes).map(|node| async move {
            (node, transport.call(node, GetParticipant, CALL_TIMEOUT).await)
        });
        let mut replies = calls.buffered(CONCURRENT_CALL_COUNT);
        let (mut participants, mut silent_nodes) = (vec![self.get_participant()], Vec::new());
        while let Some((node, reply)) = replies.next().await {
            match reply {
                Ok(Some(participant)) => {
                    participant.offer.iter().try_for_each(|offer| self.compare_offer(offer))?;
                    participants.push(participant);
                }
                _ if !required_nodes.contains(&node) => {}
                Ok(None) => return Err(Blocker::Unmarked(node)),
                Err(_) => silent_nodes.push(node),
            }
        }
        if !silent_nodes.is_empty() {
            return Err(Blocker::Unreachable(silent_nodes));
        }
        local.can_be_source.then_some(participants).ok_or(Blocker::NoTable)
    }

    fn compare_offer(&self, other: &Offer) -> Result<(), Blocker> {
        let (local, node) = (&self.offer, other.summary.index);
        if !other.summary.shares_history_with(&local.summary) {
            Err(Blocker::OtherCluster(node))
        } else if other.absent_nodes != local.absent_nodes {
            // Two nodes that ignore each other would both be sources.
            Err(Blocker::OtherAbsentNodes(node))
        } else if other.get_rank() > local.get_rank() {
            Err(Blocker::NewerCopy(node))
        } else if other.summary.get_log_version() > local.summary.get_log_version() {
            Err(Blocker::UnusableNewerCopy(node))
        } else {
            Ok(())
        }
    }

    /// Returns the first state of the new cluster, for which the table is then complete.
    pub async fn found_cluster(
        &self,
        cluster_id: u64,
        participants: &[Arc<Participant>],
        tuning: &Tuning,
    ) -> Result<State, ControlError> {
        let state = self.apply_entries(self.checkpoint.clone(), self.entries.clone()).await?;
        let outdated_nodes = self.list_outdated_nodes(&state, participants, tuning);
        // The other nodes that are not members apply to the restored cluster.
        let restored_participants = participants.iter().filter(|participant| {
            let index = participant.applicant.index;
            index == self.applicant.index || state.membership.members.contains_key(&index)
        });
        let disks = restored_participants.map(|participant| {
            let is_current = !outdated_nodes.contains(&participant.applicant.index);
            let offer = participant.offer.as_ref().filter(|_| is_current);
            let token = offer.map(|offer| offer.token);
            RestoredDisk { applicant: participant.applicant.clone(), token }
        });
        let data = Payload::Restore(Restore { cluster_id, disks: disks.collect() }).encode();
        let last = self.offer.summary.last_position;
        let position = Position { term: last.term + 1, index: last.index + 1 };
        let entry = Entry { position, is_configuration: false, data };
        let state = self.apply_entries(state, vec![entry]).await?;
        self.shared.table.sync_through(position.index).await?;
        tracing::warn!(
            cluster_id = format!("{cluster_id:016x}"),
            log_index = last.index,
            ?outdated_nodes,
            "restoring the cluster under a new ID, from the control log of this node"
        );
        Ok(state)
    }

    async fn apply_entries(
        &self,
        state: State,
        entries: Vec<Entry>,
    ) -> Result<State, ControlError> {
        let shared = self.shared.clone();
        let apply = move || apply_entries(&shared, state, &entries);
        Ok(self.shared.tasks.run_blocking(apply).await?.0)
    }

    /// The copies that may lack data which their nodes acknowledged. `state` follows the local log.
    fn list_outdated_nodes(
        &self,
        state: &State,
        participants: &[Arc<Participant>],
        tuning: &Tuning,
    ) -> BTreeSet<NodeIndex> {
        let offers = participants.iter().filter_map(|p| Some((&p.applicant, p.offer.as_ref()?)));
        let (offers, earlier_offers): (Vec<_>, Vec<_>) =
            offers.partition(|(_, offer)| offer.summary.cluster_id == state.cluster_id);
        let copies = Vec::from_iter(offers.iter().map(|(_, offer)| &offer.summary));
        let mut nodes = CopySummary::list_outdated_nodes(&copies);
        // The copies were taken at different times. In an early release, too few peers learned of a
        // restart to expose each old one, above all in a large cluster.
        let is_large = self.members.len() > tuning.scale.max_direct_member_count;
        let has_logged_restarts = is_large && !state.restart_stamps.is_empty();
        if !nodes.is_empty() && !has_logged_restarts {
            let commit_index = self.offer.summary.commit_index;
            let doubtful =
                copies.iter().filter(|c| is_large || c.last_position.index < commit_index);
            nodes.extend(doubtful.map(|copy| copy.index));
        }
        nodes.extend(copies.iter().filter(|c| c.precedes_logged_restart(state)).map(|c| c.index));
        // Without a commit between the copies, the logs of the earliest releases expose none of them.
        // The records do not show which is the newest.
        let counts = offers.iter().filter(|(applicant, _)| !nodes.contains(&applicant.index));
        let counts =
            counts.filter_map(|(a, offer)| Some((a.index, offer.record_counts.as_deref()?)));
        if copy::has_unequal_records(&state.create_view(), &counts.collect()) {
            nodes.extend(copies.iter().map(|copy| copy.index));
        }
        // A copy of an earlier cluster is complete only if its node was restored from it, and never ran.
        for (applicant, _) in earlier_offers {
            let incarnation = state.membership.find_incarnation(applicant);
            if incarnation
                .is_none_or(|i| copies.iter().any(|c| c.has_heard_from(applicant.index, i)))
            {
                nodes.insert(applicant.index);
            }
        }
        nodes
    }

    /// Completes the table for `state`, which is from the restored cluster. It runs before the old
    /// log is replaced, so that the source never has the only usable log and table.
    pub async fn update_table(&self, state: &State) -> Result<(), ControlError> {
        let last_position = self.offer.summary.last_position;
        let restore_point = state.find_restore_point(self.offer.summary.cluster_id);
        let is_prefix = restore_point.is_some_and(|point| last_position <= point.position)
            && !state.contradicts(self.checkpoint.compute_history_point(&self.entries));
        if !is_prefix || self.shared.table.is_damaged() {
            clear_table(&self.shared).await?;
        }
        let members = state.membership.members.iter().filter(|(_, member)| member.has_machine());
        let addresses = members.map(|(node, member)| (*node, member.descriptor.address.clone()));
        self.shared.transport.set_addresses(addresses);
        let marker_index = self.shared.table.read_marker()?.min(last_position.index);
        copy_records(&self.shared, state, marker_index).await
    }
}
