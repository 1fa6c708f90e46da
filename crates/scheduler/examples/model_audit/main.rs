//! An event model of the nightly graph on one-core machines, around the real `Progress` and `Queue`.
//! Unlike the simulation it charges for computation, so it can compare scheduling policies at 1,000
//! nodes in seconds. Its costs are estimates (journal/large-clusters.md), and node 0 coordinates.
//!
//! Usage: `model_audit NODES light|heavy SEED`

mod worker;
mod workload;

use hashfold_model::{Hash, JobId, Map, NodeIndex, TenantId, wire};
use hashfold_scheduler::{
    PlacementPolicy, Progress, Report, RunContext, RunId, WorkerCapacity, WorkerStatus,
};
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, sync::Arc};
use worker::{Worker, WorkerEvent};
use workload::{Random, StepCost, Workload};

const RUN: RunId = RunId { coordinator: 0, serial: 0 };
/// Two hops between busy nodes.
const MESSAGE_DELAY_US: u64 = 6000;
/// CPU time at each end.
const MESSAGE_US: u64 = 60;
const BYTES_PER_US: u64 = 90;
/// The coordinator's CPU time to assign a step, or to take its report and send its record.
const STEP_US: u64 = 3;

enum Event {
    Tick,
    Report(NodeIndex, Report),
    Reply(NodeIndex, WorkerStatus),
    Worker(NodeIndex, WorkerEvent),
}

#[derive(Debug, Default)]
struct Totals {
    assignment_count: usize,
    assignment_bytes: u64,
    assigned_step_count: usize,
    report_count: usize,
    report_bytes: u64,
    execution_count: usize,
    transferred_bytes: u64,
    /// Measured on this machine.
    scheduler_time: Duration,
}

struct Model {
    now_us: u64,
    events: BTreeMap<(u64, usize), Event>,
    event_count: usize,
    progress: Progress,
    costs: Vec<StepCost>,
    workers: Vec<Worker>,
    /// The nodes that have requested each object, in order, with the times of its arrival.
    readers: Map<Hash, Vec<(NodeIndex, u64)>>,
    totals: Totals,
}

impl Model {
    fn schedule_event(&mut self, time_us: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((time_us, self.event_count), event);
    }

    /// Returns when the message has been received.
    fn send_message(&mut self, from: NodeIndex, to: NodeIndex, size_bytes: u64) -> u64 {
        let work_us = MESSAGE_US + size_bytes / BYTES_PER_US;
        self.interrupt_node(from, work_us).max(self.interrupt_node(to, work_us)) + MESSAGE_DELAY_US
    }

    fn handle_event(&mut self, event: Event) {
        let start_time = Instant::now();
        self.progress.set_time(Duration::from_micros(self.now_us));
        match event {
            Event::Worker(node, event) => return self.handle_worker_event(node, event),
            Event::Reply(node, status) => self.progress.handle_assignment_reply(node, Some(status)),
            Event::Report(node, report) => {
                let count = report.steps.len() as u32;
                self.workers[node as usize].queue.acknowledge_reports(RUN, count);
                self.progress.handle_report(node, report);
            }
            Event::Tick => {
                if self.progress.needs_replanning() {
                    self.progress.update_plan();
                }
                self.progress.rebalance();
                self.progress.probe_workers();
                let interval_us = 3000 + 30 * self.workers.len() as u64;
                self.schedule_event(self.now_us + interval_us, Event::Tick);
            }
        }
        for step in self.progress.take_unpersisted_outputs() {
            self.progress.handle_persistence(step, None);
        }
        self.progress.take_records();
        while let Some((node, assignment)) = self.progress.poll_assignment() {
            let size_bytes = wire::encode(&assignment).len() as u64;
            self.totals.assignment_count += 1;
            self.totals.assignment_bytes += size_bytes;
            self.totals.assigned_step_count += assignment.steps.len();
            self.interrupt_node(0, STEP_US * assignment.steps.len() as u64);
            let time_us = self.send_message(0, node, size_bytes);
            self.schedule_event(time_us, Event::Worker(node, WorkerEvent::Assignment(assignment)));
        }
        self.totals.scheduler_time += start_time.elapsed();
    }
}

fn create_model(node_count: u32, is_heavy: bool, seed: u64) -> Model {
    let Workload { builder, locations, costs, outputs, .. } =
        Workload::new(node_count, if is_heavy { 86 } else { 1 }, seed);
    let (graph, hashes) = builder.finish();
    let context = RunContext::new(JobId(Default::default()), TenantId(0), 0);
    let options = (0, PlacementPolicy::Planned, seed);
    let mut progress = Progress::new(Arc::new(graph), Arc::new(hashes), outputs, context, options);
    (0..).zip(locations).for_each(|(index, location)| progress.set_object(index, location));
    progress
        .set_workers((1..node_count).map(|node| WorkerCapacity { node, slot_count: 1 }).collect());
    let mut random = Random(!seed);
    let create_worker = |node| Worker::new(node, 0.7 + 0.7 * random.sample_uniform());
    Model {
        now_us: 0,
        events: BTreeMap::from([((0, 0), Event::Tick)]),
        event_count: 0,
        progress,
        costs,
        workers: (0..node_count).map(create_worker).collect(),
        readers: Map::default(),
        totals: Totals::default(),
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, node_count, weight, seed] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: model_audit NODES light|heavy SEED".into());
    };
    let mut model = create_model(node_count.parse()?, weight == "heavy", seed.parse()?);
    let mut milestones = [0.1, 0.5, 0.9, 0.99, 0.999].into_iter().peekable();
    while !model.progress.is_finished() {
        let ((time_us, _), event) = model.events.pop_first().expect("ticks never end");
        model.now_us = time_us;
        model.handle_event(event);
        let settled_share = model.progress.count_finished_steps() as f64 / model.costs.len() as f64;
        if let Some(share) = milestones.next_if(|share| settled_share >= *share) {
            print!("{share}: {:.2} s, ", time_us as f64 / 1e6);
        }
    }
    let totals = model.progress.iterate_worker_totals();
    let executing_us: u64 = totals.map(|(_, status)| status.executing_us).sum();
    let busy_share = executing_us as f64 / model.now_us as f64 / model.workers.len() as f64;
    println!("makespan: {:.2} s, busy: {busy_share:.3}", model.now_us as f64 / 1e6);
    println!("{:?}", model.totals);
    Ok(())
}
