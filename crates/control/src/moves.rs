//! Moves a member to another address.
//!
//! A data directory that starts at a new address may be a copy whose original still counts. So it
//! has no vote until the other voters have committed the move, which raises the member's fencing
//! token. It asks only its seeds, so copies that have seeds of their own never reach the original.

use crate::consensus::{Location, SavedState};
use crate::driver::Input;
use crate::shared::Shared;
use crate::state::Membership;
use crate::{Command, Control, NodeDescriptor};
use futures::{StreamExt, stream};
use hashfold_model::{DiskId, NodeIndex};
use hashfold_transport::{FencingToken, Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const REFUSAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_QUERY_COUNT: usize = 64;

/// Asks that the sender's member have the address in `descriptor`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClaimAddress {
    token: FencingToken,
    sync_count: u64,
    descriptor: NodeDescriptor,
}

#[derive(Serialize, Deserialize)]
pub enum Verdict {
    Granted {
        move_count: u32,
    },
    /// The member was removed, or another directory has continued as it.
    Refused,
}

impl Rpc for ClaimAddress {
    const METHOD: u16 = 104;
    // Relays cannot reach a sender that has no address in the cluster.
    const LANE: Lane = Lane::Bulk;
    /// `None` if the receiver cannot decide yet.
    type Reply = Option<Verdict>;
}

#[derive(Serialize, Deserialize)]
struct GetKnownSyncCount(DiskId);

impl Rpc for GetKnownSyncCount {
    const METHOD: u16 = 105;
    const LANE: Lane = Lane::Small;
    /// `None` unless the receiver runs as a member.
    type Reply = Option<u64>;
}

pub fn register_handlers(control: &Control) {
    let (transport, handler) = (&control.shared.transport, control.clone());
    transport.register(move |from, claim| handler.clone().decide_claim(from, claim));
    let handler = control.clone();
    transport.register(move |_, GetKnownSyncCount(disk)| {
        let (reply, result) = oneshot::channel();
        if handler.shared.is_member() {
            let _ = handler.inputs.try_send(Input::SyncCountQuery(disk, reply));
        }
        async move { timeout(QUERY_TIMEOUT, result).await.ok()?.ok() }
    });
}

impl ClaimAddress {
    pub fn new(saved: &SavedState, descriptor: NodeDescriptor) -> Self {
        Self { token: saved.get_fencing_token(), sync_count: saved.get_sync_count(), descriptor }
    }

    async fn ask_seed(&self, shared: &Shared, seed: NodeIndex) -> Option<Verdict> {
        shared.transport.call(seed, self.clone(), CLAIM_TIMEOUT).await.ok()?
    }

    /// `None` after a refusal.
    pub async fn wait_for_grant(self, shared: &Shared, seeds: &[NodeIndex]) -> Option<Location> {
        let mut interval = MIN_RETRY_INTERVAL;
        for &seed in seeds.iter().cycle() {
            match self.ask_seed(shared, seed).await {
                Some(Verdict::Granted { move_count }) => {
                    return Some(Location { address: self.descriptor.address, move_count });
                }
                Some(Verdict::Refused) => return None,
                None => sleep(interval).await,
            }
            interval = MAX_RETRY_INTERVAL.min(2 * interval);
        }
        pending().await
    }

    /// For a member. Once its token is superseded, consensus messages go to its successor, so it
    /// learns of that only from the reply to a call.
    pub async fn wait_for_refusal(&self, shared: &Shared, seeds: &[NodeIndex]) {
        for &seed in seeds.iter().cycle() {
            sleep(REFUSAL_CHECK_INTERVAL).await;
            if !shared.has_lease()
                && let Some(Verdict::Refused) = self.ask_seed(shared, seed).await
            {
                return;
            }
        }
        pending().await
    }
}

impl Control {
    /// `None` unless a majority confirms it.
    pub(crate) async fn read_current_membership(&self) -> Option<Arc<Membership>> {
        self.shared.has_lease().then_some(())?;
        self.wait_for_read_barrier().await.ok()?;
        Some(self.shared.state.borrow().membership.clone())
    }

    async fn decide_claim(self, node: NodeIndex, claim: ClaimAddress) -> Option<Verdict> {
        let ClaimAddress { token, sync_count, descriptor } = claim;
        let current_membership = self.read_current_membership().await;
        // Tokens only grow, so a refusal needs no majority.
        let membership = self.shared.state.borrow().membership.clone();
        let member = membership.members.get(&node);
        let has_address = member.is_some_and(|m| m.descriptor.address == descriptor.address);
        if membership.is_fenced(node, token) && !has_address {
            return Some(Verdict::Refused);
        }
        let (member, disk) = (current_membership.and(member)?, (node, token.incarnation));
        if has_address {
            // A directory that has missed further moves stays fenced, and joins as a new disk.
            return Some(Verdict::Granted {
                move_count: member.move_count.min(token.move_count + 1),
            });
        }
        let transport = &self.shared.transport;
        let query_peer = |peer| async move {
            transport.call(peer, GetKnownSyncCount(disk), QUERY_TIMEOUT).await.ok()?
        };
        if member.is_up {
            return query_peer(node).await.map(|_| Verdict::Refused);
        }
        let peers = membership.members.iter().filter(|(_, peer)| peer.is_up);
        let queries = stream::iter(Vec::from_iter(peers.map(|(index, _)| *index))).map(query_peer);
        let known_counts = queries.buffered(CONCURRENT_QUERY_COUNT);
        if known_counts.any(|known_count| ready(known_count > Some(sync_count))).await {
            return Some(Verdict::Refused);
        }
        let move_count = token.move_count;
        self.propose(Command::UpdateDescriptor { disk, move_count, descriptor }).await.ok()?;
        Some(Verdict::Granted { move_count: move_count + 1 })
    }
}
