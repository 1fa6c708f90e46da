//! How a node founds a cluster, or joins one as a new disk.
//!
//! The node applies to its peers with a random disk nonce. A member passes the application to the
//! leader, and replies with its state once that names the nonce. The founder is the peer with the
//! lowest index. It creates a cluster only with a [`FoundingPermit`], once the other peers have
//! applied to it. So the same options serve a first start, a restart and a wiped disk.

use crate::driver::Input;
use crate::entry::Applicant;
use crate::shared::Shared;
use crate::state::State;
use crate::{Bootstrap, Control, ControlImage, ControlOptions, FoundingPermit, ImageSource};
use hashfold_model::{Hash, NodeIndex};
use hashfold_store::Table;
use hashfold_transport::{Lane, Rpc, watch};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// How long the founder holds an application while others are missing.
const FOUNDER_HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a member holds one. The leader ignores it until a predecessor has fallen silent.
const MEMBER_HOLD_TIMEOUT: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// After this time without a new applicant, a majority of the peers suffices to found a cluster.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const PERMIT_POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLLS_PER_WARNING: u32 = 30;

/// What an applicant's data directory holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// No usable control log. Only such a directory replaces a member at another address.
    Empty,
    /// An earlier state of a member's disk.
    Stale,
    /// A copy from this cluster that is marked for a restore.
    Backup { cluster_id: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub applicant: Applicant,
    /// Of the operator's token on the applicant's machine.
    pub token_hash: Option<Hash>,
}

impl Application {
    /// A removed machine still has the cluster's key, so its index needs an operator's consent.
    pub fn is_authorized(&self, state: &State) -> bool {
        !state.membership.was_removed_by_operator(self.applicant.index)
            || self.token_hash.is_some_and(|hash| state.is_operator_token(hash))
    }
}

#[derive(Serialize, Deserialize)]
struct Join {
    application: Application,
    origin: Origin,
    /// False if the applicant knows that a cluster exists.
    permits_founding: bool,
}

#[derive(Serialize, Deserialize)]
enum JoinReply {
    NoCluster,
    /// A cluster exists, and has not admitted the applicant yet.
    Pending,
    /// The directory is a copy, and its member has another address. Or the copy is not marked for a
    /// restore, and its member was removed.
    Refused,
    /// See [`Application::is_authorized`].
    Unauthorized,
    Admitted {
        incarnation: u32,
        state: Box<State>,
    },
}

impl Rpc for Join {
    const METHOD: u16 = 101;
    const LANE: Lane = Lane::Bulk;
    type Reply = JoinReply;
}

pub struct Joiner {
    shared: Arc<Shared>,
    control: Control,
    peers: BTreeSet<NodeIndex>,
    /// `Some` on the founder.
    bootstrap: Option<Bootstrap>,
    token_hash: Option<Hash>,
    image_source: Option<Arc<dyn ImageSource>>,
    /// The table of the state with which this node has founded a cluster from a backup.
    pub image_table: Mutex<Option<Table>>,
    founding_permit: Arc<dyn FoundingPermit>,
    /// The last member that contacted this node. All of `peers` may have lost their disks.
    last_member: Mutex<Option<NodeIndex>>,
    /// The peers that applied to the founder. `None` once this node knows that a cluster exists.
    founders: watch::Sender<Option<BTreeMap<NodeIndex, Applicant>>>,
}

impl Joiner {
    pub fn start(control: Control, options: &ControlOptions, is_disk_empty: bool) -> Arc<Self> {
        let shared = control.shared.clone();
        let local_index = shared.transport.get_local_index();
        let mut peers: BTreeSet<_> = options.peers.iter().map(|(node, _)| *node).collect();
        peers.remove(&local_index);
        let is_lowest = peers.first().is_none_or(|lowest| local_index < *lowest);
        let bootstrap = options.bootstrap.clone().filter(|_| is_lowest);
        let founders = watch::Sender::new(is_disk_empty.then(BTreeMap::new));
        let (founding_permit, last_member) = (options.founding_permit.clone(), Mutex::default());
        let joiner = Arc::new(Self {
            shared,
            control,
            peers,
            bootstrap,
            token_hash: options.operator_token_hash,
            image_source: options.image_source.clone(),
            image_table: Mutex::default(),
            founding_permit,
            last_member,
            founders,
        });
        let handler = joiner.clone();
        joiner.shared.transport.register(move |_, request| handler.clone().handle_join(request));
        joiner
    }

    /// Only a member sends consensus packets, so one from `node` proves that a cluster exists.
    pub fn record_member(&self, node: NodeIndex) {
        let previous = self.last_member.lock().replace(node);
        if previous.is_none() {
            self.founders.send_replace(None);
        }
    }

    pub async fn revoke_founding_permit(&self) {
        loop {
            let permit = self.founding_permit.clone();
            match self.shared.tasks.run_blocking(move || permit.revoke()).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "cannot revoke the founding permit; retrying"),
            }
            sleep(PERMIT_POLL_INTERVAL).await;
        }
    }

    /// `None` if this node learns that a cluster exists.
    async fn wait_for_founding_permit(&self) -> Option<()> {
        for poll_count in 0u32.. {
            self.founders.borrow().as_ref()?;
            let permit = self.founding_permit.clone();
            if self.shared.tasks.run_blocking(move || permit.is_valid()).await {
                break;
            }
            if poll_count % POLLS_PER_WARNING == 2 {
                tracing::warn!(
                    "waiting for a member of the cluster, because the data directory is empty and \
                     there is no valid founding permit; only if the cluster has never existed, run \
                     `hashfold cluster permit-founding CREDENTIALS_DIRECTORY` on this machine"
                );
            }
            sleep(PERMIT_POLL_INTERVAL).await;
        }
        Some(())
    }

    /// The reply to an applicant that must not be passed on to the leader.
    async fn check_origin(&self, applicant: &Applicant, origin: Origin) -> Option<JoinReply> {
        let state = self.shared.state.borrow().clone();
        if origin == Origin::Empty || state.membership.find_incarnation(applicant).is_some() {
            return None;
        }
        let is_for_other_cluster = matches!(origin, Origin::Backup { cluster_id }
            if state.find_restore_point(cluster_id).is_none());
        if is_for_other_cluster {
            return Some(JoinReply::Pending);
        }
        let Some(membership) = self.control.read_current_membership().await else {
            return Some(JoinReply::Pending);
        };
        let is_permitted = match membership.members.get(&applicant.index) {
            Some(member) => {
                !member.has_machine() || member.descriptor.address == applicant.descriptor.address
            }
            // A node that left during a rolling backup may have data that no other copy has.
            None => matches!(origin, Origin::Backup { .. }),
        };
        (!is_permitted).then_some(JoinReply::Refused)
    }

    async fn handle_join(self: Arc<Self>, request: Join) -> JoinReply {
        let Join { application, origin, permits_founding } = request;
        let applicant = application.applicant.clone();
        if !permits_founding {
            self.founders.send_replace(None);
        }
        if let Some(reply) = self.check_origin(&applicant, origin).await {
            return reply;
        }
        let hold_timeout = if self.founders.borrow().is_none() {
            let _ = self.control.inputs.try_send(Input::Application(application.clone()));
            MEMBER_HOLD_TIMEOUT
        } else if self.bootstrap.is_some() && self.peers.contains(&applicant.index) {
            self.founders.send_if_modified(|founders| {
                let insert = |founders: &mut BTreeMap<_, _>| {
                    founders.insert(applicant.index, applicant.clone()).is_none()
                };
                founders.as_mut().is_some_and(insert)
            });
            FOUNDER_HOLD_TIMEOUT
        } else {
            return JoinReply::NoCluster;
        };
        let mut states = self.shared.state.subscribe();
        let mut incarnation = None;
        let admission = states.wait_for(|state| {
            incarnation = state.membership.find_incarnation(&applicant);
            incarnation.is_some()
        });
        let state = timeout(hold_timeout, admission).await.ok().and_then(Result::ok);
        match state.map(|state| Box::new(state.clone())).zip(incarnation) {
            Some((state, incarnation)) => JoinReply::Admitted { incarnation, state },
            None if self.founders.borrow().is_some() => JoinReply::NoCluster,
            None if application.is_authorized(&self.shared.state.borrow()) => JoinReply::Pending,
            None => JoinReply::Unauthorized,
        }
    }

    /// Returns the node's incarnation and a state that contains it, or `None` after a refusal.
    pub async fn join_cluster(
        &self,
        applicant: &Applicant,
        origin: Origin,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<(u32, State)> {
        let admission = tokio::select! {
            biased;
            Some(state) = self.bootstrap_cluster(applicant) => {
                state.membership.find_incarnation(applicant).zip(Some(state))
            }
            admission = self.apply_to_peers(applicant, origin, random) => admission,
        };
        self.founders.send_replace(None);
        admission
    }

    /// `None` if this node is not the founder, or learns that a cluster exists.
    async fn bootstrap_cluster(&self, local: &Applicant) -> Option<State> {
        let bootstrap = self.bootstrap.as_ref()?;
        self.wait_for_founding_permit().await?;
        let mut founders = self.founders.subscribe();
        let mut has_timed_out = false;
        loop {
            let missing_count = self.peers.len() - founders.borrow_and_update().as_ref()?.len();
            if missing_count == 0 || has_timed_out && missing_count <= self.peers.len() / 2 {
                let others = founders.borrow().clone()?.into_values();
                let founders: Vec<_> = others.chain([local.clone()]).collect();
                tracing::info!(founder_count = founders.len(), "founding a cluster");
                let Some(source) = &self.image_source else {
                    return Some(State::create_initial(local.disk_nonce, founders, bootstrap));
                };
                let ControlImage { mut state, table } = source.load_image(local.disk_nonce).await;
                state.add_founders(local.disk_nonce, founders);
                *self.image_table.lock() = Some(table);
                return Some(state);
            }
            has_timed_out = timeout(FOUNDING_TIMEOUT, founders.changed()).await.is_err();
        }
    }

    async fn apply_to_peers(
        &self,
        applicant: &Applicant,
        origin: Origin,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<(u32, State)> {
        let application = Application { applicant: applicant.clone(), token_hash: self.token_hash };
        let (mut attempt_count, mut unauthorized_count) = (0u32, 0u32);
        loop {
            let backoff = Duration::from_millis(2 + 2 * u64::from(attempt_count));
            let retry_at = Instant::now() + backoff.min(MAX_RETRY_INTERVAL);
            if let Some(node) = self.select_peer(attempt_count, random) {
                let permits_founding = self.founders.borrow().is_some();
                let request = Join { application: application.clone(), origin, permits_founding };
                match self.shared.transport.call(node, request, CALL_TIMEOUT).await {
                    Ok(JoinReply::Admitted { incarnation, state }) => {
                        return Some((incarnation, *state));
                    }
                    Ok(JoinReply::Refused) => return None,
                    Ok(JoinReply::Pending) => drop(self.founders.send_replace(None)),
                    // The peer's state may be out of date, so the node continues to apply.
                    Ok(JoinReply::Unauthorized) => {
                        self.founders.send_replace(None);
                        if unauthorized_count.is_multiple_of(POLLS_PER_WARNING) {
                            tracing::warn!(
                                "node {} was removed; to add it again, write an operator's token \
                                 that is not revoked to admin-token in its credentials directory, \
                                 and restart it",
                                applicant.index
                            );
                        }
                        unauthorized_count = unauthorized_count.wrapping_add(1);
                    }
                    Ok(JoinReply::NoCluster) | Err(_) => {}
                }
            }
            attempt_count = attempt_count.saturating_add(1);
            sleep_until(retry_at).await;
        }
    }

    /// Alternates between the possible founder, or else a known member, and a random peer that may be a member.
    fn select_peer(
        &self,
        attempt_count: u32,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<NodeIndex> {
        let founders = self.founders.borrow();
        if founders.is_some() && self.bootstrap.is_none() && attempt_count.is_multiple_of(2) {
            return self.peers.first().copied();
        }
        if let Some(member) = *self.last_member.lock()
            && attempt_count.is_multiple_of(2)
        {
            return Some(member);
        }
        let state = self.shared.state.borrow();
        let peers = self.peers.iter().chain(state.membership.members.keys()).filter(|node| {
            **node != self.shared.transport.get_local_index()
                && founders.as_ref().is_none_or(|founders| !founders.contains_key(node))
        });
        peers.copied().collect::<Vec<_>>().choose(random).copied()
    }
}
