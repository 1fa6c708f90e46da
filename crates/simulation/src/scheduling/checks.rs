//! Compares a run's trace with the statements of `docs/simulation.md`.

use super::cluster::Settings;
use super::graphs::{Step, TimedGraph};
use super::trace::{Attempt, Handover, Insertion, Trace};
use super::{Finding, Statement};
use hashfold_model::{Hash, NodeIndex};
use hashfold_node::{AnswerStatus, JobReport};
use hashfold_scheduler::TINY_VALUE_BYTES;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The network has no bandwidth, so this is the rate that a worker assumes until it has measured one.
const LINK_BYTES_PER_SECOND: f64 = 100e6;
/// Within this time of a step's end, its record is written.
const RECORDING_TIME: Duration = Duration::from_secs(1);
/// Workers collect releases for 25 ms, and a handover passes a remote pin on.
const RELEASE_TIME: Duration = Duration::from_millis(100);
/// A slow node notices three stalls, and each message to it waits for the end of another.
const COPY_DELAY: Duration = Duration::from_millis(800);
/// A step may be handed to a worker that has just got another one, and idle workers may ask the same
/// busy one. Each costs the round trips of one more handover.
const IDLE_ROUND_TRIPS: (u32, u32) = (3, 15);
const MAX_LATE_STEP_SHARE: f64 = 0.05;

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

    fn count_input_bytes(&self, step: &Step) -> u64 {
        self.graph.iterate_inputs(step).map(|input| input.size).sum()
    }

    /// One round trip. The simulation fetches the inputs of a step that exceeds the prefetch budget
    /// one by one.
    fn compute_fetch_time(&self, step: &Step) -> Duration {
        let Settings { prefetch_budget_bytes, memory_cache_bytes, latency, .. } = *self.settings;
        let budget_bytes = prefetch_budget_bytes.min(memory_cache_bytes / 2);
        let is_streamed = self.count_input_bytes(step) > budget_bytes;
        2 * latency * if is_streamed { self.graph.iterate_inputs(step).count() as u32 } else { 1 }
    }

    /// A worker counts the inputs twice, for the holder's time and for the result's way back.
    fn compute_transfer_time(&self, step: &Step) -> Duration {
        let size_bytes = 2 * self.count_input_bytes(step);
        2 * self.settings.latency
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
        let count_bytes = |step: &Step| self.count_input_bytes(step) + step.result.size;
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

    /// The periods in which `node` has a free slot. A step takes its slot when it fetches its inputs.
    fn list_idle_periods(&self, node: NodeIndex) -> Vec<(Instant, Instant)> {
        let mut changes = BTreeMap::from([(self.get_start(), 0), (Instant::now(), i32::MAX / 2)]);
        for attempt in self.attempts.iter().flatten().filter(|attempt| attempt.node == node) {
            *changes.entry(attempt.start - 2 * self.settings.latency).or_default() += 1;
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

    /// For each step, the longest time for which one node has an idle slot while the step waits.
    fn list_idle_times(&self) -> Vec<(Duration, usize, NodeIndex)> {
        let nodes = 0..self.settings.slot_counts.len() as NodeIndex;
        let list_periods = |node| self.list_idle_periods(node).into_iter().map(move |p| (node, p));
        let periods: Vec<_> = nodes.flat_map(list_periods).collect();
        let find_longest = |(index, step, _): (usize, &Step, _)| {
            let start = *self.trace.start_times.get(&index)?;
            let ready = self.find_end(&step.producers).unwrap_or(self.get_start());
            // The step's node learns of its last argument after one latency.
            let due = ready + self.settings.latency + self.compute_transfer_time(step);
            let compute_overlap = |&(node, (idle_start, idle_end)): &(_, (Instant, Instant))| {
                (idle_end.min(start).saturating_duration_since(idle_start.max(due)), index, node)
            };
            periods.iter().map(compute_overlap).max()
        };
        self.iterate_steps().filter_map(find_longest).collect()
    }

    pub fn check_idle_slots(&self) -> Finding {
        let (times, round_trip) = (self.list_idle_times(), 2 * self.settings.latency);
        let (usual_count, max_count) = IDLE_ROUND_TRIPS;
        let late_count = times.iter().filter(|(time, ..)| *time > usual_count * round_trip).count();
        let (time, step, node) = times.iter().copied().max().unwrap_or_default();
        // One idle slot makes every waiting step late, so each slot may account for one more.
        let max_late_count =
            MAX_LATE_STEP_SHARE * times.len() as f64 + self.settings.count_slots() as f64;
        let ratio =
            time.div_duration_f64(max_count * round_trip).max(late_count as f64 / max_late_count);
        let description = format!(
            "{late_count} of {} steps wait beside an idle slot for over {usual_count} round trips; \
             step {step} waits for {time:?} beside node {node}",
            times.len()
        );
        Finding::new(Statement::IdleSlots, ratio, description)
    }

    fn list_insertions(&self, hash: &Hash) -> &[Insertion] {
        self.trace.insertions.get(&hash.to_string()).map_or(&[], |nodes| nodes)
    }

    /// A node frees a value after its last consumer there, so a handover may bring it back.
    pub fn check_single_arrival(&self) -> Finding {
        let find_repetition = |(index, step, _): (usize, &Step, _)| {
            let arrivals = self.list_insertions(&step.result.hash);
            let is_repeated = |Insertion { node, was_present }: &&Insertion| {
                let has_moved =
                    |h: &&Handover| h.receiver == *node && step.consumers.contains(&h.step);
                let handover_count = self.trace.handovers.iter().filter(has_moved).count();
                *was_present && step.result.size > TINY_VALUE_BYTES
                    || arrivals.iter().filter(|other| other.node == *node).count()
                        > 1 + handover_count
            };
            Some((index, *arrivals.iter().find(is_repeated)?))
        };
        let repetitions = self.iterate_steps().filter_map(find_repetition);
        Finding::forbid(Statement::SingleArrival, "steps whose values arrive again", repetitions)
    }

    /// Whether every slot of the sender was taken by another step.
    fn is_sender_busy(&self, &Handover { sender, time, .. }: &Handover) -> bool {
        let is_running = |attempt: &&Attempt| {
            let fetch_time = self.compute_fetch_time(&self.graph.steps[attempt.step]);
            attempt.node == sender && attempt.start - fetch_time <= time && time <= attempt.end
        };
        let busy_count = self.attempts.iter().flatten().filter(is_running).count();
        busy_count >= self.settings.slot_counts[sender as usize] as usize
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
        // The reference placement leaves slots idle while steps wait, which `IdleSlots` forbids.
        let count_bytes = |step: &Step| self.count_input_bytes(step) + step.result.size;
        let handovers =
            self.trace.handovers.iter().filter(|handover| self.is_sender_busy(handover));
        let balancing_bytes: u64 = handovers.map(|h| count_bytes(&self.graph.steps[h.step])).sum();
        let bound = 1.25 * reference_bytes as f64
            + (balancing_bytes + self.settings.count_slots() as u64 * largest_bytes) as f64;
        let description = format!(
            "{moved_bytes} bytes move; {reference_bytes} do in the reference placement, and the steps \
             that busy workers hand over have {balancing_bytes}"
        );
        Finding::new(Statement::MovedBytes, moved_bytes as f64 / bound, description)
    }

    /// The sum of the work for each slot and the critical path.
    pub fn compute_reference_makespan(&self) -> Duration {
        let mut ends: Vec<Duration> = Vec::new();
        for step in &self.graph.steps {
            let ready = step.producers.iter().map(|producer| ends[*producer]).max();
            let arrival = ready.unwrap_or_default() + self.settings.latency;
            ends.push(arrival + self.compute_fetch_time(step) + step.duration);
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

    pub fn check_stragglers(&self, slow_node: NodeIndex) -> Finding {
        let nodes = (0..self.settings.slot_counts.len() as NodeIndex).filter(|n| *n != slow_node);
        let periods: Vec<_> = nodes.flat_map(|node| self.list_idle_periods(node)).collect();
        let find_reason = |(index, _, attempts): (usize, _, &[Attempt])| {
            let reason = match attempts {
                [only] if only.node == slow_node => {
                    let allows_copy = |(start, end): &(Instant, Instant)| {
                        only.start.max(*start) + COPY_DELAY < only.end.min(*end)
                    };
                    periods.iter().any(allows_copy).then_some("is not copied to an idle slot")?
                }
                [_] => return None,
                [first, copy] if first.node == slow_node && copy.node != slow_node => return None,
                _ => "is executed again, but not as one copy of a straggler",
            };
            Some((index, reason))
        };
        Finding::forbid(
            Statement::Stragglers,
            "steps",
            self.iterate_steps().filter_map(find_reason),
        )
    }

    pub fn check_recomputation(&self, lost_node: NodeIndex, loss_time: Instant) -> Finding {
        // A lost outcome is recomputed even after the last step, so those readers count too.
        let is_read_after = |step: &Step, time| {
            self.trace.attempts.iter().any(|a| step.consumers.contains(&a.step) && a.end > time)
        };
        let find_reason = |(index, step, attempts): (usize, &Step, &[Attempt])| {
            let [first, second, later @ ..] = attempts else { return None };
            let is_needed = step.consumers.is_empty() || is_read_after(step, second.end);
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
