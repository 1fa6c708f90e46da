//! Compares a run's trace with the statements of `docs/simulation.md`.

use super::cluster::Settings;
use super::graphs::{Step, TimedGraph};
use super::trace::{Attempt, Trace};
use super::{Finding, Statement};
use hashfold_model::{Hash, NodeIndex};
use hashfold_node::{AnswerStatus, JobReport};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The network has no bandwidth, so this is the rate that a worker assumes until it has measured one.
const LINK_BYTES_PER_SECOND: f64 = 400e6;
/// Within this time of a step's end, its record is written.
const RECORDING_TIME: Duration = Duration::from_secs(1);
/// Workers collect releases for 25 ms, and a handover passes a loan on.
const RELEASE_TIME: Duration = Duration::from_millis(100);

/// What the nodes' stores held while the job ran.
#[derive(Default)]
pub struct StoreSamples {
    pub peak_resident_bytes: u64,
    /// When each object was last seen pinned on any node.
    pub last_pins: BTreeMap<Hash, Instant>,
}

pub struct Checks<'a> {
    pub settings: &'a Settings,
    pub graph: &'a TimedGraph,
    pub trace: &'a Trace,
    /// Indexed by step, in the order of their starts.
    attempts: Vec<Vec<Attempt>>,
}

impl<'a> Checks<'a> {
    /// Sampled checks start after the last step has ended, so they are left out.
    pub fn new(settings: &'a Settings, graph: &'a TimedGraph, trace: &'a Trace) -> Self {
        let mut attempts = vec![Vec::new(); graph.steps.len()];
        let root = trace.attempts.iter().filter(|attempt| attempt.step + 1 == graph.steps.len());
        let end = root.filter(|a| trace.nodes.contains_key(&a.node)).map(|a| a.end).min();
        for attempt in trace.attempts.iter().filter(|a| end.is_none_or(|end| a.start < end)) {
            attempts[attempt.step].push(*attempt);
        }
        Self { settings, graph, trace, attempts }
    }

    fn iterate_steps(&self) -> impl Iterator<Item = (usize, &Step, &[Attempt])> {
        let steps = self.graph.steps.iter().zip(&self.attempts).enumerate();
        steps.map(|(index, (step, attempts))| (index, step, &attempts[..]))
    }

    fn find_end(&self, steps: &[usize]) -> Option<Instant> {
        steps.iter().flat_map(|step| &self.attempts[*step]).map(|attempt| attempt.end).max()
    }

    fn get_start(&self) -> Instant {
        self.trace.attempts[0].start
    }

    /// One round trip and the bytes. The simulation fetches the inputs of a step that exceeds the
    /// prefetch budget one by one.
    fn compute_transfer_time(&self, step: &Step) -> Duration {
        let size_bytes: u64 = self.graph.iterate_inputs(step).map(|input| input.size).sum();
        let Settings { prefetch_budget_bytes, memory_cache_bytes, latency, .. } = *self.settings;
        let is_streamed = size_bytes > prefetch_budget_bytes.min(memory_cache_bytes / 2);
        let fetch_count = if is_streamed { self.graph.iterate_inputs(step).count() } else { 1 };
        2 * latency * fetch_count as u32
            + Duration::from_secs_f64(size_bytes as f64 / LINK_BYTES_PER_SECOND)
    }

    pub fn check_single_execution(&self) -> Finding {
        let repeated = self.iterate_steps().filter(|(_, _, attempts)| attempts.len() != 1);
        let repeated = repeated.map(|(step, _, attempts)| (step, attempts.len()));
        Finding::forbid(Statement::SingleExecution, "steps with their executions", repeated)
    }

    pub fn check_live_values(&self) -> Finding {
        let loss_count = self.trace.mechanism_counts.get("loss");
        Finding::forbid(Statement::LiveValues, "steps that missed an input", loss_count)
    }

    pub fn check_resident_bytes(&self, samples: &StoreSamples) -> Finding {
        let count_bytes = |step: &Step| {
            self.graph.iterate_inputs(step).map(|input| input.size).sum::<u64>() + step.result.size
        };
        let step_bytes = self.graph.steps.iter().map(count_bytes).max().unwrap_or(0);
        let (peak, bound) =
            (samples.peak_resident_bytes, self.settings.memory_cache_bytes + step_bytes);
        let description = format!("{peak} bytes are resident; the cache and one step are {bound}");
        Finding::new(Statement::ResidentBytes, peak as f64 / bound as f64, description)
    }

    pub fn check_dead_values(&self, samples: &StoreSamples) -> Finding {
        let bound = RELEASE_TIME + 8 * self.settings.latency;
        let find_delay = |(index, step, _): (usize, &Step, _)| {
            let last_pin = samples.last_pins.get(&step.result.hash)?;
            Some((last_pin.saturating_duration_since(self.find_end(&step.consumers)?), index))
        };
        let (delay, step) = self.iterate_steps().filter_map(find_delay).max().unwrap_or_default();
        let description =
            format!("the value of step {step} is pinned {delay:?} after its last use");
        Finding::new(Statement::DeadValues, delay.div_duration_f64(bound), description)
    }

    /// The periods in which `node` has a free slot.
    fn list_idle_periods(&self, node: NodeIndex) -> Vec<(Instant, Instant)> {
        let mut changes = BTreeMap::from([(self.get_start(), 0), (Instant::now(), i32::MAX / 2)]);
        for attempt in self.attempts.iter().flatten().filter(|attempt| attempt.node == node) {
            *changes.entry(attempt.start).or_default() += 1;
            *changes.entry(attempt.end).or_default() -= 1;
        }
        let (mut periods, mut idle_since, mut busy_count) = (Vec::new(), None, 0);
        for (time, change) in changes {
            busy_count += change;
            if busy_count < self.settings.slot_counts[node as usize] as i32 {
                idle_since.get_or_insert(time);
            } else {
                periods.extend(idle_since.take().map(|start| (start, time)));
            }
        }
        periods
    }

    pub fn check_idle_slots(&self) -> Finding {
        let nodes = 0..self.settings.slot_counts.len() as NodeIndex;
        let periods: Vec<_> = nodes.map(|node| (node, self.list_idle_periods(node))).collect();
        let mut worst = Finding::new(Statement::IdleSlots, 0.0, String::new());
        for (index, step, attempts) in self.iterate_steps() {
            let Some(Attempt { start, node: executor, .. }) = attempts.first() else { continue };
            let ready = self.find_end(&step.producers).unwrap_or(self.get_start());
            // The step's node learns of its last argument after one latency.
            let due = ready + self.settings.latency + self.compute_transfer_time(step);
            for (node, (idle_start, idle_end)) in
                periods.iter().flat_map(|(node, list)| list.iter().map(move |p| (node, *p)))
            {
                let overlap = idle_end.min(*start).saturating_duration_since(idle_start.max(due));
                let ratio = overlap.div_duration_f64(6 * self.settings.latency);
                if ratio > worst.ratio {
                    let (ready, start) = (ready - self.get_start(), *start - self.get_start());
                    worst.ratio = ratio;
                    worst.description = format!(
                        "node {node} has an idle slot for {overlap:?} while step {index} waits, which \
                         is ready at {ready:?} and starts at {start:?} on node {executor}"
                    );
                }
            }
        }
        worst
    }

    fn list_insertions(&self, hash: &Hash) -> &[NodeIndex] {
        self.trace.insertions.get(&hash.to_string()).map_or(&[], |nodes| nodes)
    }

    pub fn check_single_arrival(&self) -> Finding {
        let is_repeated = |(_, nodes): &(usize, &[NodeIndex])| {
            BTreeSet::from_iter(nodes.iter()).len() < nodes.len()
        };
        let insertions =
            self.iterate_steps().map(|(i, s, _)| (i, self.list_insertions(&s.result.hash)));
        let description = "steps with the nodes that produced or received their values";
        Finding::forbid(Statement::SingleArrival, description, insertions.filter(is_repeated))
    }

    pub fn check_moved_bytes(&self) -> Finding {
        let find_node =
            |step: usize| self.settings.find_reference_node(self.graph.steps[step].position);
        let (mut moved_bytes, mut reference_bytes, mut largest_bytes) = (0, 0, 0);
        for (index, step, _) in self.iterate_steps() {
            let nodes = step.consumers.iter().chain([&index]).map(|step| find_node(*step));
            reference_bytes += step.result.size * (BTreeSet::from_iter(nodes).len() as u64 - 1);
            let arrival_count = self.list_insertions(&step.result.hash).len().saturating_sub(1);
            moved_bytes += step.result.size * arrival_count as u64;
            for upload in step.upload.iter().map(|blob| blob.handle()) {
                moved_bytes += upload.size * self.list_insertions(&upload.hash).len() as u64;
            }
            largest_bytes = largest_bytes.max(step.result.size);
        }
        // The reference placement does not balance uneven steps, so each slot may take one value more.
        let bound = 1.25 * reference_bytes as f64
            + (self.settings.count_slots() as u64 * largest_bytes) as f64;
        let description =
            format!("{moved_bytes} bytes move; {reference_bytes} do in the reference placement");
        Finding::new(Statement::MovedBytes, moved_bytes as f64 / bound, description)
    }

    /// The sum of the work for each slot and the critical path.
    pub fn compute_reference_makespan(&self) -> Duration {
        let mut ends: Vec<Duration> = Vec::new();
        for step in &self.graph.steps {
            let ready = step.producers.iter().map(|producer| ends[*producer]).max();
            let arrival = ready.unwrap_or_default() + self.settings.latency;
            ends.push(arrival + self.compute_transfer_time(step) + step.duration);
        }
        let work: Duration = self.graph.steps.iter().map(|step| step.duration).sum();
        work / self.settings.count_slots() as u32 + ends.into_iter().max().unwrap_or_default()
    }

    pub fn check_makespan(&self) -> Finding {
        let end = self.find_end(&[self.graph.steps.len() - 1]).unwrap_or_else(Instant::now);
        let (makespan, reference) = (end - self.get_start(), self.compute_reference_makespan());
        let description = format!("the steps take {makespan:?}; the reference is {reference:?}");
        Finding::new(Statement::Makespan, makespan.div_duration_f64(reference) / 1.25, description)
    }

    pub fn check_all_executed(&self) -> Finding {
        let missing = self.iterate_steps().filter(|(_, _, attempts)| attempts.is_empty());
        let description = "steps that wait for their paused coordinator";
        Finding::forbid(Statement::NoCoordinator, description, missing.map(|(step, ..)| step))
    }

    pub fn check_recomputation(&self, lost_node: NodeIndex, loss_time: Instant) -> Finding {
        let find_reason = |(index, step, attempts): (usize, &Step, &[Attempt])| {
            let [first, second, later @ ..] = attempts else { return None };
            let is_needed = self.find_end(&step.consumers).is_none_or(|end| end > second.end);
            let is_unrecorded = first.node == lost_node && first.end + RECORDING_TIME > loss_time;
            let reason = if !later.is_empty() {
                "is executed three times"
            } else if is_unrecorded {
                return None;
            } else if second.holder_count > 0 {
                "is recomputed although a node has its value"
            } else {
                (!is_needed).then_some("is recomputed although no step reads it afterwards")?
            };
            Some((index, reason))
        };
        let steps = self.iterate_steps().filter_map(find_reason);
        Finding::forbid(Statement::Recomputation, "steps", steps)
    }
}

/// `is_charged` tells which steps the job executes for the first time.
pub fn check_report(
    graph: &TimedGraph,
    report: Option<&JobReport>,
    is_charged: impl Fn(&Step) -> bool,
) -> Finding {
    let outputs = graph.steps.iter().filter(|step| step.consumers.is_empty());
    let expected_answers = Vec::from_iter(outputs.map(|step| AnswerStatus::Ok(step.result)));
    let charged = graph.steps.iter().filter(|step| is_charged(step));
    let expected = Some((expected_answers, charged.map(Step::compute_price).sum()));
    let found = report.map(|report| {
        let answers = report.outputs.iter().map(|answer| answer.status.clone());
        (Vec::from_iter(answers), report.status.totals.price)
    });
    let difference = (found != expected).then_some((found, expected));
    Finding::forbid(Statement::Results, "results and price, found and expected", difference)
}
