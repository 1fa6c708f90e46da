//! A one-core worker, on which messages and transfers preempt the running execution.

use crate::{Event, MESSAGE_DELAY_US, Model, RUN, STEP_US};
use hashfold_model::{Cost, Location, NodeIndex, Outcome, PricedExecution, Usage, rules, wire};
use hashfold_scheduler::{
    Assignment, Charge, Delivery, Fetch, FinishedStep, KnownValue, Queue, QueueOptions, Report,
    StepReport, StepResult, Task,
};

/// These include the node's share of relaying and serving the same requests of others.
const LOOKUP_US: u64 = 500;
const RECORD_US: u64 = 1500;
const RECORD_DELAY_US: u64 = 30_000;
const ROUND_DELAY_US: u64 = 200_000;
const INLINE_LIMIT_BYTES: u64 = 256 << 10;

pub enum WorkerEvent {
    Assignment(Assignment),
    Delivery(KnownValue),
    LookupMiss(hashfold_scheduler::Ticket),
    Fetched(Fetch<()>),
    Recorded(Vec<StepReport>),
    Wakeup,
}

pub struct Worker {
    pub queue: Queue<(), ()>,
    slowdown: f64,
    /// When the messages and transfers so far are processed.
    interrupted_until_us: u64,
    /// The running step, with the times of its start and its end.
    execution: Option<(Task<(), ()>, u64, u64)>,
    completed: Vec<StepReport>,
    batch_start_us: u64,
    wakeup_us: u64,
}

impl Worker {
    pub fn new(local_node: NodeIndex, slowdown: f64) -> Self {
        let (prefetch_budget_bytes, shared_input_limit_bytes) = (256 << 20, u64::MAX);
        let options = QueueOptions { local_node, prefetch_budget_bytes, shared_input_limit_bytes };
        let (interrupted_until_us, execution, completed, batch_start_us, wakeup_us) =
            Default::default();
        let queue = Queue::new(options, 0);
        Self {
            queue,
            slowdown,
            interrupted_until_us,
            execution,
            completed,
            batch_start_us,
            wakeup_us,
        }
    }
}

impl Model {
    /// Returns when `node` has done `work_us` of work besides its execution.
    pub fn interrupt_node(&mut self, node: NodeIndex, work_us: u64) -> u64 {
        let worker = &mut self.workers[node as usize];
        let work_us = (work_us as f64 * worker.slowdown) as u64;
        worker.execution.iter_mut().for_each(|(_, _, end_us)| *end_us += work_us);
        // The execution is one of three runnable threads, with the node's runtime and the tunnel.
        let elapsed_us = work_us + if worker.execution.is_some() { work_us / 2 } else { 0 };
        worker.interrupted_until_us = worker.interrupted_until_us.max(self.now_us) + elapsed_us;
        worker.interrupted_until_us
    }

    pub fn handle_worker_event(&mut self, node: NodeIndex, event: WorkerEvent) {
        let queue = &mut self.workers[node as usize].queue;
        match event {
            WorkerEvent::Assignment(assignment) => {
                queue.handle_assignment(RUN, self.progress.context(), assignment, || ());
                let (status, ()) = queue.get_status(RUN).expect("the run is open");
                let time_us = self.send_message(node, 0, 0);
                self.schedule_event(time_us, Event::Reply(node, status));
            }
            WorkerEvent::Delivery(value) => queue.handle_deliveries(RUN, vec![value]),
            WorkerEvent::LookupMiss(ticket) => queue.handle_lookup_miss(ticket),
            WorkerEvent::Fetched(fetch) => queue.handle_fetch(&fetch, None),
            WorkerEvent::Recorded(steps) => {
                let (mut status, ()) = queue.get_status(RUN).expect("the run is open");
                status.active_count -= steps.len() as u32;
                self.interrupt_node(0, STEP_US * steps.len() as u64);
                let report = Report { steps, status };
                let size_bytes = wire::encode(&report).len() as u64;
                self.totals.report_count += 1;
                self.totals.report_bytes += size_bytes;
                let deferral_us = if status.queued_count > 0 { 50_000 } else { 0 };
                let time_us = self.send_message(node, 0, size_bytes) + deferral_us;
                self.schedule_event(time_us, Event::Report(node, report));
            }
            WorkerEvent::Wakeup => {}
        }
        self.advance_execution(node);
        self.perform_effects(node);
        let batch_end_us = self.record_completed_steps(node);
        let worker = &mut self.workers[node as usize];
        let end_us = worker.execution.as_ref().map(|(_, _, end_us)| *end_us);
        if let Some(time_us) = end_us.into_iter().chain(batch_end_us).min()
            && (worker.wakeup_us <= self.now_us || time_us < worker.wakeup_us)
        {
            worker.wakeup_us = time_us;
            self.schedule_event(time_us, Event::Worker(node, WorkerEvent::Wakeup));
        }
    }

    fn advance_execution(&mut self, node: NodeIndex) {
        let (worker, now_us) = (&mut self.workers[node as usize], self.now_us);
        if let Some((task, start_us, _)) = worker.execution.take_if(|run| run.2 <= now_us) {
            let (step, duration_us) = (task.ticket.step, now_us - start_us);
            let duration = std::time::Duration::from_micros(duration_us);
            worker.queue.add_execution_time(&task, duration, Default::default());
            let edges = self.progress.graph().get_edges(step).iter().zip(&task.values);
            let arguments = edges.map(|(edge, value)| {
                rules::resolve_argument(*edge, value.get_handle().expect("no edge is lazy").hash)
            });
            let key = task.operation.compute_hash(arguments, &mut Vec::new());
            let key_prefix = key.get_prefix();
            let handle = self.costs[step as usize].output;
            let [fuel, input_bytes, output_bytes, memory_bytes] = [4 << 20; 4];
            let usage = Usage { fuel, input_bytes, output_bytes, memory_bytes };
            let execution = PricedExecution { procedure_prefix: u64::MAX, usage };
            let cost = Cost::new(Some(execution), Vec::new(), task.limits);
            let finished = FinishedStep {
                key_prefix,
                outcome: Outcome::Value(handle),
                holders: [node][..].into(),
                executor: node,
                was_executed: true,
                witness: None,
                duration_us,
                is_durable: true,
                charges: [Charge::Reduction { key, cost: Some(cost) }].into(),
                diagnostic: String::new(),
            };
            let location = Location { handle, holders: finished.holders.clone() };
            worker.queue.finish_step(task.ticket, key_prefix, Some((location, true)));
            if worker.completed.is_empty() {
                worker.batch_start_us = now_us;
            }
            worker.completed.push(StepReport { step, result: StepResult::Finished(finished) });
            self.totals.execution_count += 1;
        }
        if worker.execution.is_none()
            && let Some(task) = worker.queue.start_step()
        {
            let duration_us = self.costs[task.ticket.step as usize].duration_us as f64;
            worker.execution =
                Some((task, now_us, now_us + (duration_us * worker.slowdown) as u64));
        }
    }

    fn perform_effects(&mut self, node: NodeIndex) {
        let effects = self.workers[node as usize].queue.take_effects();
        for task in effects.lookups {
            let time_us = self.interrupt_node(node, LOOKUP_US) + 2 * MESSAGE_DELAY_US;
            self.schedule_event(time_us, Event::Worker(node, WorkerEvent::LookupMiss(task.ticket)));
        }
        for fetch in effects.fetches {
            let time_us = self.fetch_object(node, &fetch.location);
            self.schedule_event(time_us, Event::Worker(node, WorkerEvent::Fetched(fetch)));
        }
        for Delivery { consumers, mut value, .. } in effects.deliveries {
            let size = value.location.handle.size;
            let is_inline = size * consumers.len() as u64 <= INLINE_LIMIT_BYTES
                && value.location.holders[..] == [node];
            let size_bytes = if is_inline { size } else { 0 };
            value.bytes = is_inline.then(Default::default);
            for consumer in consumers {
                self.totals.transferred_bytes += size_bytes;
                let time_us = self.send_message(node, consumer, size_bytes);
                let event = WorkerEvent::Delivery(value.clone());
                self.schedule_event(time_us, Event::Worker(consumer, event));
            }
        }
    }

    /// Readers form a ternary tree below the first holder. Returns the time of arrival.
    fn fetch_object(&mut self, node: NodeIndex, Location { handle, holders }: &Location) -> u64 {
        let readers = self.readers.entry(handle.hash).or_insert_with(|| vec![(holders[0], 0)]);
        let (parent, arrival_us) = readers[(readers.len() - 1) / 3];
        self.totals.transferred_bytes += handle.size;
        let forwarded_us = arrival_us + handle.size / crate::BYTES_PER_US;
        let time_us = self.send_message(parent, node, handle.size).max(forwarded_us);
        self.readers.entry(handle.hash).or_default().push((node, time_us + MESSAGE_DELAY_US));
        time_us + MESSAGE_DELAY_US
    }

    /// Batches like the node's worker. Returns the deadline of a batch that may still grow.
    fn record_completed_steps(&mut self, node: NodeIndex) -> Option<u64> {
        let delay_us = 20_000.max(400 * self.workers.len() as u64);
        let worker = &mut self.workers[node as usize];
        worker.completed.first()?;
        let work = worker.queue.estimate_remaining_work(RUN)?;
        let is_round = work.queued_count > 0 && work.duration.as_millis() >= 500;
        let end_us = match (work.step_count, work.queued_count) {
            _ if is_round => worker.batch_start_us.next_multiple_of(delay_us.max(200_000)),
            (0, _) => 0,
            (_, 0) if worker.execution.is_none() => worker.batch_start_us + delay_us / 4,
            _ => worker.batch_start_us + delay_us,
        };
        if self.now_us < end_us {
            return Some(end_us);
        }
        let steps = std::mem::take(&mut worker.completed);
        let time_us = self.interrupt_node(node, RECORD_US * steps.len() as u64) + RECORD_DELAY_US;
        let time_us = time_us + if is_round { ROUND_DELAY_US } else { 0 };
        self.schedule_event(time_us, Event::Worker(node, WorkerEvent::Recorded(steps)));
        None
    }
}
