//! Tracks the nodes that receive one upload, and gives up those that lag behind the others.
//!
//! A node lags if the upload has waited long for it after nearly all others had answered, and it has
//! also acknowledged far fewer bytes a second than they have. The second condition covers all uploads
//! of this node, so a peer does not lag merely because much is queued for it.

use super::peer_meters::{PeerMeters, PeerTotals};
use crate::messages::{AbortUpload, UploadId};
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{NodeIndex, NodeList};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A shorter wait costs less than a replacement.
const MIN_LAG: Duration = Duration::from_millis(500);
/// The lag must also exceed this share of the upload's other time, since a substitute gets all of its
/// part afterwards.
const MIN_LAG_SHARE: f64 = 0.5;
const RATE_FACTOR: f64 = 3.0;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Active,
    Failed,
    Lagging,
}

struct Target {
    node: NodeIndex,
    status: Status,
    pending_count: usize,
    /// How long it has been among the last nodes with unanswered calls.
    lag: Duration,
    initial_totals: PeerTotals,
}

struct Targets {
    targets: Vec<Target>,
    updated_at: Instant,
}

impl Targets {
    fn list_nodes(&self, is_selected: impl Fn(Status) -> bool) -> NodeList {
        let selected = self.targets.iter().filter(|target| is_selected(target.status));
        selected.map(|target| target.node).collect()
    }
}

type ReplacementCheck = dyn Fn(&[NodeIndex]) -> bool + Send + Sync;

/// Which targets an upload can do without.
pub struct ReplacementLimit {
    /// Failed targets count too.
    pub max_count: usize,
    /// Whether these nodes have substitutes.
    pub has_substitutes: Box<ReplacementCheck>,
}

impl Default for ReplacementLimit {
    fn default() -> Self {
        Self { max_count: 0, has_substitutes: Box::new(|_| false) }
    }
}

/// A target that fails or lags gets no further call. Dropping it discards the unfinished copies.
pub struct Fanout {
    state: Arc<State>,
    pub upload: UploadId,
    limit: ReplacementLimit,
    started_at: Instant,
    targets: Mutex<Targets>,
    /// The targets, and the nodes to which those forward.
    unfinished_nodes: Mutex<NodeList>,
}

/// Ends a call, also if that is cancelled.
struct CallGuard<'a> {
    fanout: &'a Fanout,
    index: usize,
    node: NodeIndex,
    started_at: Instant,
    acknowledged_bytes: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.fanout.update_targets(|targets| targets.targets[self.index].pending_count -= 1);
        self.fanout.get_meters().end_call(self.node, self.started_at, self.acknowledged_bytes);
    }
}

impl Fanout {
    /// Each of `chains` is a target, followed by the nodes to which it forwards. All are distinct.
    pub fn new(state: &Arc<State>, chains: &[NodeList], limit: ReplacementLimit) -> Self {
        let create_target = |chain: &NodeList| Target {
            node: chain[0],
            status: Status::Active,
            pending_count: 0,
            lag: Duration::ZERO,
            initial_totals: state.incoming_uploads.peer_meters.read_totals(chain[0]),
        };
        let (targets, started_at) = (chains.iter().map(create_target).collect(), Instant::now());
        Self {
            state: state.clone(),
            upload: state.create_upload_id(),
            limit,
            started_at,
            targets: Mutex::new(Targets { targets, updated_at: started_at }),
            unfinished_nodes: Mutex::new(chains.iter().flatten().copied().collect()),
        }
    }

    fn get_meters(&self) -> &PeerMeters {
        &self.state.incoming_uploads.peer_meters
    }

    /// Adds the time since the last update to the lags, and then calls `update`.
    fn update_targets<T>(&self, update: impl FnOnce(&mut Targets) -> T) -> T {
        let (mut targets, now) = (self.targets.lock(), Instant::now());
        let elapsed = now - std::mem::replace(&mut targets.updated_at, now);
        let is_awaited =
            |target: &Target| target.status == Status::Active && target.pending_count > 0;
        if targets.targets.iter().filter(|t| is_awaited(t)).count() <= self.limit.max_count {
            let awaited = targets.targets.iter_mut().filter(|target| is_awaited(target));
            awaited.for_each(|target| target.lag += elapsed);
        }
        update(&mut targets)
    }

    pub fn list_active_nodes(&self) -> NodeList {
        self.targets.lock().list_nodes(|status| status == Status::Active)
    }

    pub fn list_lagging_nodes(&self) -> NodeList {
        self.targets.lock().list_nodes(|status| status == Status::Lagging)
    }

    /// `nodes` have synced their copies, and get no request to discard them.
    pub fn record_finished_nodes(&self, nodes: &[NodeIndex]) {
        self.unfinished_nodes.lock().retain(|node| !nodes.contains(node));
    }

    /// Awaits `call`, which sends `size_bytes` to the target at `index`, unless that fails or lags.
    pub async fn call_target<T>(
        &self,
        index: usize,
        size_bytes: u64,
        call: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let node = self.update_targets(|targets| {
            let target = &mut targets.targets[index];
            (target.status == Status::Active).then_some(())?;
            target.pending_count += 1;
            Some(target.node)
        })?;
        self.get_meters().start_call(node);
        let mut guard = CallGuard {
            fanout: self,
            index,
            node,
            started_at: Instant::now(),
            acknowledged_bytes: 0,
        };
        let wait_until_inactive = async {
            while self.update_status(index, size_bytes) == Status::Active {
                sleep(CHECK_INTERVAL).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = call => reply,
            () = wait_until_inactive => return None,
        };
        guard.acknowledged_bytes = if reply.is_some() { size_bytes } else { 0 };
        self.update_targets(|targets| {
            let status = &mut targets.targets[index].status;
            if reply.is_none() && *status == Status::Active {
                *status = Status::Failed;
            }
            reply.filter(|_| *status == Status::Active)
        })
    }

    /// Gives up the target at `index` if it lags. It may be about to acknowledge `pending_bytes`.
    fn update_status(&self, index: usize, pending_bytes: u64) -> Status {
        self.update_targets(|targets| {
            let Target { node, status, lag, .. } = targets.targets[index];
            let other_duration = self.started_at.elapsed().saturating_sub(lag);
            if status != Status::Active
                || node == self.state.local_index
                || lag < MIN_LAG.max(other_duration.mul_f64(MIN_LAG_SHARE))
                || !self.has_low_rate(&targets.targets, index, pending_bytes)
            {
                return status;
            }
            let mut replaced_nodes = targets.list_nodes(|status| status != Status::Active);
            replaced_nodes.push(node);
            if replaced_nodes.len() > self.limit.max_count
                || !(self.limit.has_substitutes)(&replaced_nodes)
            {
                return status;
            }
            tracing::trace!(target: "mechanism", "lagging holder");
            targets.targets[index].status = Status::Lagging;
            self.state.avoid_slow_node(node);
            self.record_finished_nodes(&[node]);
            self.abort_copies(NodeList::from_slice(&[node]), Some(lag));
            Status::Lagging
        })
    }

    /// Compares the target at `index` with the median of the other remote ones, since the upload began.
    fn has_low_rate(&self, targets: &[Target], index: usize, pending_bytes: u64) -> bool {
        let measure_rate = |target: &Target, extra_bytes: u64| {
            let (totals, initial) =
                (self.get_meters().read_totals(target.node), target.initial_totals);
            let size_bytes = totals.acknowledged_bytes - initial.acknowledged_bytes + extra_bytes;
            size_bytes as f64 / (totals.busy_duration - initial.busy_duration).as_secs_f64()
        };
        let peers = targets.iter().filter(|peer| {
            peer.status == Status::Active
                && ![self.state.local_index, targets[index].node].contains(&peer.node)
        });
        let mut rates = Vec::from_iter(peers.map(|peer| measure_rate(peer, 0)));
        rates.sort_by(f64::total_cmp);
        let rate = measure_rate(&targets[index], pending_bytes);
        rates.get(rates.len() / 2).is_some_and(|usual_rate| RATE_FACTOR * rate < *usual_rate)
    }

    fn abort_copies(&self, nodes: NodeList, lag: Option<Duration>) {
        let (state, upload) = (self.state.clone(), self.upload);
        if !nodes.is_empty() {
            self.state.tasks.spawn(async move {
                let abort = |node: &NodeIndex| state.call(*node, AbortUpload { upload, lag }, 0);
                join_all(nodes.iter().map(abort)).await;
            });
        }
    }
}

impl Drop for Fanout {
    fn drop(&mut self) {
        let nodes = std::mem::take(self.unfinished_nodes.get_mut());
        self.abort_copies(nodes, None);
    }
}
