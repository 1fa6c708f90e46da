//! Combines concurrent requests into full packs, and paces packing that no client waits for.

use crate::packer::Input;
use hashfold_model::Set;
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const MAX_QUEUED_COUNT: usize = 1 << 17;
/// On a busy node, background packing pauses this many times as long as its last batch took.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(30);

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

    fn record_batch(&self, started_at: Instant) {
        let pause = MAX_PAUSE.min(PAUSE_FACTOR * started_at.elapsed());
        *self.resumption_time.lock() = Some(Instant::now() + pause);
    }

    fn has_running_job(&self) -> bool {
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

    /// Limits packing to a quarter of the time while this node works on a job.
    pub async fn yield_to_foreground(&self) {
        let Some(resumption_time) = *self.resumption_time.lock() else { return };
        self.wait_until_idle(resumption_time).await;
    }

    /// Waits until this node has no job, but at most until `deadline`.
    pub async fn wait_until_idle(&self, deadline: Instant) {
        let mut pause_count = self.pause_count.subscribe();
        _ = timeout_at(deadline, pause_count.wait_for(|count| *count == 0)).await;
    }
}
