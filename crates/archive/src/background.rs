//! Packs uploads before any job asks for them.
//!
//! This is only an optimization: a hint that is lost or dropped leaves the work to
//! `protect_objects`.

use crate::packer::{BATCH_BYTES, Input};
use crate::requirement::Requirement;
use crate::state::State;
use hashfold_model::{Kind, Location, MAX_VOTERS_WITHOUT_PACKS, Set};
use hashfold_transport::{Lane, Rpc, watch};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::broadcast::error::RecvError;

const MAX_QUEUED_COUNT: usize = 1 << 17;
/// How long a partial batch waits for more uploads. Few large packs are much cheaper than many.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// With many nodes down, fragments outweigh their pack by more than this, and packing is deferred.
const MAX_EXPANSION: usize = 4;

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
    fn push_inputs(&mut self, inputs: Vec<Input>) {
        for input in inputs.into_iter().take(MAX_QUEUED_COUNT - self.inputs.len()) {
            self.weight = self.weight.saturating_add(input.get_weight());
            self.inputs.push_back(input);
        }
    }

    /// Takes at most `BATCH_BYTES` of distinct objects, or one larger object.
    fn take_batch(&mut self) -> Vec<Input> {
        let (mut batch, mut hashes, mut weight) = (Vec::new(), Set::default(), 0u64);
        while let Some(input) = self.inputs.pop_front_if(|input| {
            weight = weight.saturating_add(input.get_weight());
            batch.is_empty() || weight <= BATCH_BYTES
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

    async fn wait_for_batch(&self) -> Vec<Input> {
        let mut queue = self.queue.subscribe();
        drop(queue.wait_for(|queue| !queue.inputs.is_empty()).await);
        let is_full = |queue: &Queue| queue.weight >= BATCH_BYTES;
        drop(tokio::time::timeout(BATCH_TIMEOUT, queue.wait_for(is_full)).await);
        drop(self.pause_count.subscribe().wait_for(|count| *count == 0).await);
        let mut batch = Vec::new();
        self.queue.send_modify(|queue| batch = queue.take_batch());
        batch
    }
}

pub fn start_tasks(state: &Arc<State>) {
    state.register(|state, QueueObjects(inputs)| async move {
        state.background.queue.send_modify(|queue| queue.push_inputs(inputs));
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
                && let Err(error) = self.pack_objects(&requirement, batch).await
            {
                tracing::debug!(%error, "uploads were not packed in the background");
            }
        }
    }
}
