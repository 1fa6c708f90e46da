//! The state that the crate's modules share, and their common way to call and serve peers.

use crate::WriteBarrier;
use crate::objects::{Accounts, Collector, IncomingUploads};
use crate::placement::{PlacementHistory, Router};
use crate::quorum::compute_transfer_allowance;
use crate::records::{HedgePolicy, RecordTable};
use crate::repair::RepairState;
use crate::retired_parts::RetiredParts;
use crate::stripes::{StopCheckMarker, StripeState};
use crate::transfer::TransferState;
use crate::write_gate::WriteGate;
use crate::{FaultReporter, ReplicationOptions};
use bytes::Bytes;
use hashfold_model::{ClusterView, Hash, MemberRole, NodeIndex, Set};
use hashfold_store::ObjectStore;
use hashfold_transport::{Lane, Rpc, Tasks, Transport, watch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{future::Future, sync::Arc, time::Duration};

/// A larger request or reply takes the bulk lane.
const MAX_SMALL_MESSAGE_BYTES: u64 = 192 << 10;
/// Bounds the wait for a busy peer. The transport fails a call to a silent peer much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const BARRIER_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Less work than this costs less than the switch to a blocking thread.
const MAX_INLINE_WORK_BYTES: u64 = 32 << 10;

pub struct State {
    pub options: ReplicationOptions,
    pub local_index: NodeIndex,
    pub transport: Transport,
    pub tasks: Tasks,
    pub store: Arc<ObjectStore>,
    pub view: watch::Receiver<Arc<ClusterView>>,
    pub placement_history: Mutex<PlacementHistory>,
    pub hedge_policy: Mutex<HedgePolicy>,
    pub reporter: Arc<dyn FaultReporter>,
    /// The keys whose conflicts a background task is reporting.
    pub reported_keys: Mutex<Set<Hash>>,
    pub step_table: RecordTable,
    pub object_table: RecordTable,
    pub incoming_uploads: IncomingUploads,
    pub accounts: Accounts,
    pub collector: Collector,
    pub transfers: TransferState,
    pub repair: RepairState,
    pub retired_parts: RetiredParts,
    pub stop_check_marker: StopCheckMarker,
    pub stripes: StripeState,
    pub write_gate: WriteGate,
    pub feed: crate::export::RecordFeed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallFailure {
    /// The node answered that it cannot serve the request, as when its disk is full.
    Refused,
    Unanswered,
}

/// A request for a disk with at least this incarnation. The process of a replaced disk keeps its last
/// view, in which it is still a voter.
#[derive(Serialize, Deserialize)]
struct Addressed<R> {
    incarnation: u32,
    request: R,
}

impl<R: Rpc> Rpc for Addressed<R> {
    const METHOD: u16 = R::METHOD;
    const LANE: Lane = R::LANE;
    type Reply = R::Reply;

    fn into_raw_reply(reply: R::Reply) -> Result<Bytes, R::Reply> {
        R::into_raw_reply(reply)
    }

    fn from_raw_reply(bytes: Bytes) -> Option<R::Reply> {
        R::from_raw_reply(bytes)
    }
}

/// The same request on the bulk lane.
#[derive(Serialize, Deserialize)]
struct Bulk<R>(R);

impl<R: Rpc> Rpc for Bulk<R> {
    const METHOD: u16 = R::METHOD + 50;
    const LANE: Lane = Lane::Bulk;
    type Reply = R::Reply;

    fn into_raw_reply(reply: R::Reply) -> Result<Bytes, R::Reply> {
        R::into_raw_reply(reply)
    }

    fn from_raw_reply(bytes: Bytes) -> Option<R::Reply> {
        R::from_raw_reply(bytes)
    }
}

impl State {
    pub fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    pub async fn wait_for_read_barrier(&self) -> bool {
        self.wait_for_write_barrier(WriteBarrier::Immediate).await
    }

    /// Repair calls this before it judges grants. A node whose control log cannot advance, as with a
    /// full or hung disk, lacks recent tombstones, and would copy deleted objects to the other nodes.
    pub async fn wait_until_log_is_current(&self) {
        while !self.wait_for_read_barrier().await {
            tokio::time::sleep(BARRIER_RETRY_DELAY).await;
        }
    }

    pub async fn wait_for_write_barrier(&self, barrier: WriteBarrier) -> bool {
        let upload_start = match barrier {
            WriteBarrier::Immediate => None,
            WriteBarrier::AfterUpload(start_time) => Some(start_time),
            WriteBarrier::Omitted => return true,
        };
        match &self.options.read_barrier {
            Some(barrier) => barrier.0(upload_start).await,
            None => true,
        }
    }

    pub async fn is_view_current(&self, view: &ClusterView) -> bool {
        self.wait_for_read_barrier().await && self.get_view().version() == view.version()
    }

    pub fn create_router(&self) -> Router {
        let slow_nodes = self.list_slow_nodes();
        let mut history = self.placement_history.lock();
        let mut router =
            history.create_router(&self.get_view(), self.transport.clone(), || !self.is_empty());
        slow_nodes.into_iter().for_each(|node| router.avoid_node(node));
        router
    }

    pub fn avoid_node(&self, node: NodeIndex) {
        self.placement_history.lock().avoided_nodes.insert(node);
    }

    /// Only voters count as replicas (I5).
    pub fn is_voter(&self) -> bool {
        let view = self.view.borrow();
        view.find_member(self.local_index).is_some_and(|member| member.role != MemberRole::Learner)
    }

    pub fn get_incarnation(&self, node: NodeIndex) -> u32 {
        self.view.borrow().find_member(node).map_or(0, |member| member.incarnation)
    }

    /// Returns `None` if `node` fails or refuses. `size_bytes` estimates the bytes that the call
    /// moves.
    pub async fn call<T, R: Rpc<Reply = Option<T>>>(
        &self,
        node: NodeIndex,
        request: R,
        size_bytes: u64,
    ) -> Option<T> {
        self.try_call(node, request, size_bytes).await.ok()
    }

    pub async fn try_call<T, R: Rpc<Reply = Option<T>>>(
        &self,
        node: NodeIndex,
        request: R,
        size_bytes: u64,
    ) -> Result<T, CallFailure> {
        let timeout = CALL_TIMEOUT + compute_transfer_allowance(size_bytes);
        let request = Addressed { incarnation: self.get_incarnation(node), request };
        let reply = if size_bytes > MAX_SMALL_MESSAGE_BYTES {
            self.transport.call(node, Bulk(request), timeout).await
        } else {
            self.transport.call(node, request, timeout).await
        };
        match &reply {
            Ok(Some(_)) => {}
            Ok(None) => tracing::debug!(node, method = R::METHOD, "the node refused a call"),
            Err(error) => tracing::debug!(node, method = R::METHOD, %error, "a call failed"),
        }
        reply.map_err(|_| CallFailure::Unanswered)?.ok_or(CallFailure::Refused)
    }

    /// Registers `handler` on both lanes. The transport does not keep the state alive.
    pub fn serve<T: Send + 'static, R: Rpc<Reply = Option<T>>, F>(
        self: &Arc<Self>,
        handler: fn(Arc<Self>, NodeIndex, R) -> F,
    ) where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let state = Arc::downgrade(self);
        let handle_request = move |sender, Addressed { incarnation, request }| {
            let is_addressee =
                |state: &Arc<Self>| state.get_incarnation(state.local_index) >= incarnation;
            let reply = state.upgrade().filter(is_addressee);
            let reply = reply.map(|state| handler(state, sender, request));
            async move { reply?.await }
        };
        self.transport.register(handle_request.clone());
        self.transport.register(move |sender, Bulk(request)| handle_request(sender, request));
    }

    /// Runs `work`, which processes about `size_bytes`, off the async threads unless it is small.
    pub async fn run_work<T: Send + 'static>(
        self: &Arc<Self>,
        size_bytes: u64,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        if size_bytes <= MAX_INLINE_WORK_BYTES {
            return work(self);
        }
        self.run_blocking(work).await
    }

    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let state = self.clone();
        self.tasks.run_blocking(move || work(&state)).await
    }
}

/// Logs a local storage error. The caller then refuses the request, and another node serves it.
pub fn log_storage_error<T>(result: hashfold_store::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "storage operation failed")).ok()
}
