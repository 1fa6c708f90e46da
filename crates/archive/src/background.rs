//! Packs uploads before any job asks for them.
//!
//! This is only an optimization: a hint that is lost or dropped leaves the work to
//! `protect_objects`.

use crate::packer::{BATCH_BYTES, Input};
use crate::requirement::Requirement;
use crate::{Priority, state::State};
use hashfold_model::{Kind, Location, MAX_VOTERS_WITHOUT_PACKS, Set};
use hashfold_transport::{Lane, Rpc, watch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep_until, timeout_at};

const MAX_QUEUED_COUNT: usize = 1 << 17;
/// How long a partial batch waits for more uploads. Few large packs are much cheaper than many.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// With many nodes down, fragments outweigh their pack by more than this, and packing is deferred.
const MAX_EXPANSION: usize = 4;
/// On a busy node, background packing pauses this many times as long as its last batch took.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// A node counts as busy for this long after an upload.
const UPLOAD_ACTIVITY_DURATION: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct QueueObjects(Vec<Input>);

impl Rpc for QueueObjects {
    const METHOD: u16 = 311;
    const LANE: Lane = Lane::Small;
    type Reply = ();
}

#[derive(Default)]
struct Queue {
    inputs: VecDeque<Input>,
    weight: u64,
}

impl Queue {
    /// Drops the inputs that exceed the capacity.
    fn push_inputs(&mut self, inputs: &[Input], push: fn(&mut VecDeque<Input>, Input)) {
        for input in inputs.iter().take(MAX_QUEUED_COUNT - self.inputs.len()) {
            self.weight = self.weight.saturating_add(input.get_weight());
            push(&mut self.inputs, input.clone());
        }
    }

    /// Takes at most `max_bytes` of distinct objects.
    fn take_inputs(&mut self, max_bytes: u64) -> Vec<Input> {
        let (mut batch, mut hashes, mut weight) = (Vec::new(), Set::default(), 0u64);
        while let Some(input) = self.inputs.pop_front_if(|input| {
            weight = weight.saturating_add(input.get_weight());
            weight <= max_bytes
        }) {
            self.weight = self.weight.saturating_sub(input.get_weight());
            batch.extend(hashes.insert(input.hash()).then_some(input));
        }
        batch
    }
}

#[derive(Default)]
pub struct BackgroundQueue {
    queue: watch::Sender<Queue>,
    pause_count: watch::Sender<usize>,
    last_upload_time: Mutex<Option<Instant>>,
    /// When the next background batch may start on a busy node.
    resumption_time: Mutex<Option<Instant>>,
    /// Held for each pack that is created beside a job.
    pack_turn: tokio::sync::Mutex<()>,
}

/// Resumes background packing when the last guard is dropped.
pub struct PauseGuard(watch::Sender<usize>);

impl Drop for PauseGuard {
    fn drop(&mut self) {
        self.0.send_if_modified(|count| {
            *count -= 1;
            *count == 0
        });
    }
}

impl BackgroundQueue {
    pub fn pause(&self) -> PauseGuard {
        self.pause_count.send_modify(|count| *count += 1);
        PauseGuard(self.pause_count.clone())
    }

    /// Offers the inputs of a waiting request to the next batch that has room.
    pub fn push_awaited_inputs(&self, inputs: &[Input]) {
        self.queue.send_modify(|queue| queue.push_inputs(inputs, VecDeque::push_front));
    }

    pub fn take_inputs(&self, max_bytes: u64) -> Vec<Input> {
        let mut inputs = Vec::new();
        self.queue.send_modify(|queue| inputs = queue.take_inputs(max_bytes));
        inputs
    }

    pub fn record_batch(&self, started_at: Instant) {
        let pause = MAX_PAUSE.min(PAUSE_FACTOR * started_at.elapsed());
        *self.resumption_time.lock() = Some(Instant::now() + pause);
    }

    pub fn has_running_job(&self) -> bool {
        *self.pause_count.borrow() > 0
    }

    /// While this node works on a job, creates one pack at a time and pauses after each. A whole
    /// batch would fill every node's link and disk for tenths of a second.
    pub async fn pace_creation<T>(&self, creation: impl Future<Output = T>) -> T {
        if !self.has_running_job() {
            return creation.await;
        }
        let _turn = self.pack_turn.lock().await;
        self.yield_to_foreground().await;
        let started_at = Instant::now();
        let result = creation.await;
        self.record_batch(started_at);
        result
    }

    /// Limits packing to a quarter of the time while this node works on a job or receives uploads.
    pub async fn yield_to_foreground(&self) {
        let Some(resumption_time) = *self.resumption_time.lock() else { return };
        self.wait_until_idle(resumption_time).await;
    }

    /// Waits until this node has no job and receives no uploads, but at most until `deadline`.
    pub async fn wait_until_idle(&self, deadline: Instant) {
        let waiting = async {
            drop(self.pause_count.subscribe().wait_for(|count| *count == 0).await);
            let get_idle_time =
                || Some((*self.last_upload_time.lock())? + UPLOAD_ACTIVITY_DURATION);
            while let Some(time) = get_idle_time().filter(|time| *time > Instant::now()) {
                sleep_until(time).await;
            }
        };
        _ = timeout_at(deadline, waiting).await;
    }

    async fn wait_for_batch(&self) -> Vec<Input> {
        let mut queue = self.queue.subscribe();
        drop(queue.wait_for(|queue| !queue.inputs.is_empty()).await);
        let is_full = |queue: &Queue| queue.weight >= BATCH_BYTES;
        drop(tokio::time::timeout(BATCH_TIMEOUT, queue.wait_for(is_full)).await);
        drop(self.pause_count.subscribe().wait_for(|count| *count == 0).await);
        let first_weight = self.queue.borrow().inputs.front().map_or(0, Input::get_weight);
        self.take_inputs(BATCH_BYTES.max(first_weight))
    }
}

pub fn start_tasks(state: &Arc<State>) {
    state.register(|state, QueueObjects(inputs)| async move {
        *state.background.last_upload_time.lock() = Some(Instant::now());
        state.background.queue.send_modify(|queue| queue.push_inputs(&inputs, VecDeque::push_back));
    });
    let (forwarder, mut uploads) = (state.clone(), state.replication.subscribe_uploads());
    state.tasks.spawn(async move {
        loop {
            match uploads.recv().await {
                Ok(locations) => forwarder.forward_uploads(&locations),
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            }
        }
    });
    state.tasks.spawn(state.clone().pack_queued_objects());
}

impl State {
    /// Trees are left out: their lengths are unknown here, and they are small.
    fn forward_uploads(&self, locations: &[Location]) {
        if self.get_view().members().len() <= MAX_VOTERS_WITHOUT_PACKS {
            return;
        }
        let blobs = locations.iter().filter(|location| location.handle.kind == Kind::Blob);
        let inputs = blobs.map(|blob| Input { location: blob.clone(), length: blob.handle.size });
        for (node, inputs) in self.group_by_packer(inputs.collect(), &Set::default()) {
            self.transport.send(node, QueueObjects(inputs));
        }
    }

    async fn pack_queued_objects(self: Arc<Self>) {
        loop {
            let batch = self.background.wait_for_batch().await;
            let (voters, pending) = (self.control.get_voters(), self.control.get_pending_voters());
            let requirement = Requirement::new(&self.get_view(), &voters, &pending);
            let target_count = self.list_available_disks(&requirement).len();
            let data_count = requirement.choose_data_count(target_count).unwrap_or(0);
            if target_count <= MAX_EXPANSION * data_count
                && let Err(error) =
                    self.pack_objects(&requirement, batch, Priority::Background).await
            {
                tracing::debug!(%error, "uploads were not packed in the background");
            }
        }
    }
}
