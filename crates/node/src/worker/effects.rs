//! Performs the queue's lookups, fetches, deliveries and reports, each as one batch.

use super::execution::Continuation;
use super::recording::CompletedStep;
use super::{Task, WorkerRun};
use crate::Node;
use crate::rpc::Deliver;
use hashfold_model::{Abort, Evidence, Hash, Kind, Location, NodeIndex, Outcome, StepRecord};
use hashfold_replication::Effort;
use hashfold_scheduler::{Delivery, Effects, Fetch, KnownValue, RunId};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const BATCHING_DELAY: Duration = Duration::from_millis(2);
/// A value travels with its delivery if all its copies together fit in this many bytes.
const INLINE_LIMIT_BYTES: u64 = 256 << 10;
/// A value of up to this size always does: asking for it would cost as much.
const TINY_VALUE_BYTES: u64 = 2 << 10;
/// Inputs of up to this size are fetched together. A larger one must not delay them.
const BATCHED_FETCH_LIMIT_BYTES: u64 = 1 << 20;
const FETCH_BATCH_BYTES: u64 = 8 << 20;

impl Node {
    pub(super) async fn perform_effects(self) {
        loop {
            self.worker.effects_available.notified().await;
            let Effects { lookups, fetches, deliveries, reports } =
                self.worker.state.lock().queue.take_effects();
            if !lookups.is_empty() {
                self.tasks.spawn(self.clone().look_up_steps(lookups));
            }
            self.start_fetches(fetches);
            self.send_deliveries(deliveries);
            self.start_reports(reports);
            self.wait_while_saturated(BATCHING_DELAY).await;
        }
    }

    /// The recorded outcome, unless its bytes are probably lost and must be computed anyway.
    pub(super) async fn find_usable_evidence(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        record: Option<StepRecord>,
    ) -> Option<Evidence> {
        let context = &task.run.context;
        let is_usable = |record: &StepRecord| {
            context.is_check || self.is_usable_hit(context.tenant, record, task.limits)
        };
        let record = record.filter(is_usable)?;
        let evidence = record.find_hit(&context.suspects)?;
        continuation.hit_cost = record.cost;
        let Outcome::Value(handle) = evidence.outcome else { return Some(evidence) };
        self.is_reachable(&self.view.borrow(), evidence.node).then_some(())?;
        if task.run.context.distrusts_records {
            self.retain_value(handle.hash);
            let location = Location { handle, holders: [evidence.node][..].into() };
            self.replication.fetch_closures(vec![location], &task.run.meter).await.pop()?.ok()?;
        }
        Some(evidence)
    }

    async fn look_up_steps(self, tasks: Vec<Task>) {
        let mut continuations: Vec<Continuation> = tasks.iter().map(Continuation::new).collect();
        let keys: Vec<Hash> = continuations.iter().map(|continuation| continuation.key).collect();
        let records = self.replication.read_step_records(&keys, Effort::Fast).await;
        let mut hits = Vec::with_capacity(tasks.len());
        for ((task, continuation), record) in tasks.iter().zip(&mut continuations).zip(records) {
            hits.push(self.find_usable_evidence(task, continuation, record).await);
        }
        self.update_worker(|state| {
            for ((task, continuation), hit) in tasks.iter().zip(continuations).zip(hits) {
                match hit {
                    Some(Evidence { outcome, node }) => {
                        let source = (node, [node][..].into());
                        let completed = CompletedStep::from_known_outcome(
                            (task, self.index),
                            continuation,
                            outcome,
                            source,
                        );
                        state.complete_step(completed, false);
                    }
                    None => state.queue.handle_lookup_miss(task.ticket),
                }
            }
        });
    }

    fn start_fetches(&self, fetches: Vec<Fetch<Arc<WorkerRun>>>) {
        let (mut batch, mut batch_bytes): (Vec<Fetch<_>>, u64) = (Vec::new(), 0);
        for fetch in fetches {
            let size = fetch.location.handle.size;
            if fetch.is_module || size > BATCHED_FETCH_LIMIT_BYTES {
                self.tasks.spawn(self.clone().fetch_inputs(vec![fetch]));
                continue;
            }
            if batch.first().is_some_and(|f| f.run != fetch.run || batch_bytes > FETCH_BATCH_BYTES)
            {
                self.tasks.spawn(self.clone().fetch_inputs(std::mem::take(&mut batch)));
                batch_bytes = 0;
            }
            batch_bytes += size;
            batch.push(fetch);
        }
        if !batch.is_empty() {
            self.tasks.spawn(self.clone().fetch_inputs(batch));
        }
    }

    /// All of `fetches` belong to one run, and a module is alone.
    async fn fetch_inputs(self, fetches: Vec<Fetch<Arc<WorkerRun>>>) {
        let Fetch { attachment: run, is_module, location, .. } = &fetches[0];
        let locations = fetches.iter().map(|fetch| fetch.location.clone()).collect();
        let results = self.replication.fetch_closures(locations, &run.meter).await;
        let mut missing: Vec<_> = results.iter().map(|r| r.as_ref().err().map(|m| m.0)).collect();
        if *is_module && missing[0].is_none() {
            let (tenant, module) = (run.context.tenant, location.handle);
            self.fetch_code(tenant, location).await;
            // After any other error, the execution prepares the module again and reports it.
            if let Err(Abort::MissingObject(handle)) = self.prepare_module(tenant, module).await {
                missing[0] = Some(handle.hash);
            }
        }
        self.update_worker(|state| {
            for (fetch, missing) in fetches.iter().zip(missing) {
                state.queue.handle_fetch(fetch, missing);
            }
        });
    }

    fn send_deliveries(&self, deliveries: Vec<Delivery>) {
        let mut messages: BTreeMap<(NodeIndex, RunId), Vec<KnownValue>> = BTreeMap::new();
        for Delivery { run, consumers, mut value, pushes_bytes } in deliveries {
            let handle = value.location.handle;
            let total_bytes = handle.size.saturating_mul(consumers.len() as u64);
            let is_small = handle.size <= TINY_VALUE_BYTES || total_bytes <= INLINE_LIMIT_BYTES;
            if pushes_bytes && is_small && handle.kind == Kind::Blob {
                let object = self.store.read_object(&handle.hash).ok().flatten();
                value.bytes = object.map(|object| object.bytes().clone());
            }
            for consumer in consumers {
                messages.entry((consumer, run)).or_default().push(value.clone());
            }
        }
        for ((consumer, run), values) in messages {
            self.transport.send(consumer, Deliver { run, values });
        }
    }
}
