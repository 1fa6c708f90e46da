//! Decides whether a step runs, waits or is aborted, from what it needs and what the workers have.
//!
//! A step declares only upper limits, so its requirement starts at zero. An execution that lacks
//! memory or disk raises it, and the step then goes only to workers that advertise enough.

use crate::{AbortReason, RetryReason};
use hashfold_model::{NodeIndex, NodeList, Resources};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// In this time, workers can evict their caches, and other jobs can free their values.
const OWN_SHORTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// A job that fills what other data leaves of a disk blocks other jobs, so its wait has a limit.
const SHARED_SHORTAGE_TIMEOUT: Duration = Duration::from_secs(300);
/// Of a longer interval between two failures only this much counts, since space may have returned.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(60);
/// In this time, the only worker that is large enough may restart. P4 forbids an endless wait.
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(25), Duration::from_secs(1));

/// What fills a worker's disk, with respect to one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskShortage {
    /// The job has the most live values there, and keeps other jobs waiting.
    LiveValues,
    /// A result does not fit, although the job may use most of the disk.
    LargeResult,
    /// The job has filled what other files, or other jobs' live values, leave of the disk.
    SharedDisk,
    /// The disk would be full without the job, or the job is about to free its values.
    OtherData,
}

/// Times are since the run began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    Ready,
    DiskFull { shortage: DiskShortage, since: Duration },
    Unavailable { since: Duration },
}

/// A member that executes steps, or will once it returns.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub node: NodeIndex,
    pub capacity: Resources,
    /// It has not replied since it was unavailable, so it may have another `--memory` than the log says.
    pub is_memory_stale: bool,
    pub readiness: Readiness,
    /// It is among the workers that the planner chooses from, which omit the slow ones.
    pub is_plannable: bool,
}

impl Candidate {
    fn is_available(&self) -> bool {
        !matches!(self.readiness, Readiness::Unavailable { .. })
    }

    /// Whether it is unavailable, and a step that has waited since `start_time` still expects it.
    fn may_be_restarting(&self, start_time: Duration, now: Duration) -> bool {
        matches!(self.readiness, Readiness::Unavailable { since }
            if now < since.max(start_time) + RESTART_TIMEOUT)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// No worker that may execute the step is available.
    Worker,
    /// The available workers are too small for the step.
    LargerWorker,
    DiskSpace,
    /// Every suitable worker has just returned the step.
    Backoff {
        end_time: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// The planner chooses among the plannable workers that the step does not avoid.
    Plan,
    Assign(NodeIndex),
    Wait(WaitReason),
    Unsatisfiable(AbortReason),
}

#[derive(Default)]
struct DiskFailures {
    /// The latest one on each worker.
    shortages: BTreeMap<NodeIndex, DiskShortage>,
    first_time: Duration,
    /// Of the latest failure whose shortage has a timeout.
    last_counted_time: Option<Duration>,
    /// The sum of the intervals between such failures.
    duration: Duration,
}

/// What earlier executions have shown about where a step can run.
#[derive(Default)]
pub(crate) struct History {
    required: Resources,
    /// When `required.memory_bytes` last increased.
    memory_increase_time: Duration,
    /// They get the step only if no other worker can, and then in this order.
    pub avoided_nodes: NodeList,
    /// The node for the next assignment, where the step has its inputs.
    pub preferred_worker: Option<NodeIndex>,
    failure_count: u8,
    last_failure_time: Duration,
    disk_failures: Option<Box<DiskFailures>>,
}

/// It doubles with each of `earlier_delay_count`.
pub(crate) fn compute_retry_delay(earlier_delay_count: u8) -> Duration {
    let (min_delay, max_delay) = RETRY_DELAY_BOUNDS;
    min_delay.saturating_mul(2u32.saturating_pow(earlier_delay_count.into())).min(max_delay)
}

impl History {
    /// Whether some worker is known to be a bad choice.
    pub fn is_constrained(&self) -> bool {
        !self.avoided_nodes.is_empty() || self.required != Resources::default()
    }

    pub fn avoid_node(&mut self, node: NodeIndex) {
        self.avoided_nodes.retain(|other| *other != node);
        self.avoided_nodes.push(node);
    }

    pub fn record_failure(&mut self, node: NodeIndex, reason: &RetryReason, now: Duration) {
        self.avoid_node(node);
        (self.failure_count, self.last_failure_time) = (self.failure_count.saturating_add(1), now);
        match *reason {
            RetryReason::Memory { required_bytes }
                if required_bytes > self.required.memory_bytes =>
            {
                (self.required.memory_bytes, self.memory_increase_time) = (required_bytes, now);
            }
            RetryReason::DiskSpace { required_bytes, shortage } => {
                self.required.disk_bytes = self.required.disk_bytes.max(required_bytes);
                let create_failures =
                    || DiskFailures { first_time: now, ..Default::default() }.into();
                let failures = self.disk_failures.get_or_insert_with(create_failures);
                failures.shortages.insert(node, shortage);
                if shortage != DiskShortage::OtherData {
                    let last_time = failures.last_counted_time.replace(now).unwrap_or(now);
                    failures.duration += (now - last_time).min(MAX_FAILURE_INTERVAL);
                }
            }
            _ => {}
        }
    }

    /// Gives a later check or recomputation the whole timeouts. It keeps the requirement.
    pub fn record_success(&mut self) {
        (self.failure_count, self.disk_failures) = (0, None);
    }
}

/// `forbidden_nodes` must not get the step. Steps with consecutive values of `turn` are spread over
/// equally suitable workers.
pub(crate) fn place_step(
    history: &History,
    forbidden_nodes: &[NodeIndex],
    workers: &[Candidate],
    turn: usize,
    now: Duration,
) -> Decision {
    let History { required, ref avoided_nodes, last_failure_time, .. } = *history;
    // Nodes that keep restarting must not keep the step waiting.
    let allows_stale_memory = now < history.memory_increase_time + RESTART_TIMEOUT;
    let may_fit = |worker: &Candidate| match worker.is_memory_stale && allows_stale_memory {
        true => worker.capacity.disk_bytes >= required.disk_bytes,
        false => worker.capacity.covers(required),
    };
    let suitable = workers.iter().filter(|w| !forbidden_nodes.contains(&w.node) && may_fit(w));
    let ready = suitable.clone().filter(|worker| worker.readiness == Readiness::Ready);
    let may_lack_space = history.disk_failures.is_some() || ready.clone().next().is_none();
    if may_lack_space && has_shortage_timed_out(history, suitable.clone(), now) {
        return Decision::Unsatisfiable(AbortReason::DiskSpace);
    }

    let untried = ready.clone().filter(|worker| !avoided_nodes.contains(&worker.node));
    if let Some(node) = history.preferred_worker
        && untried.clone().any(|worker| worker.node == node)
    {
        return Decision::Assign(node);
    }
    if untried.clone().next().is_some() {
        return match required == Resources::default() && untried.clone().any(|w| w.is_plannable) {
            true => Decision::Plan,
            false => Decision::Assign(select_large_worker(required, untried.collect(), turn)),
        };
    }

    let find_position = |w: &&Candidate| avoided_nodes.iter().position(|node| *node == w.node);
    if let Some(worker) = ready.min_by_key(find_position) {
        let delay = history.failure_count.checked_sub(1).map(compute_retry_delay);
        let end_time = last_failure_time + delay.unwrap_or_default();
        return match now < end_time {
            true => Decision::Wait(WaitReason::Backoff { end_time }),
            false => Decision::Assign(worker.node),
        };
    }
    if suitable.clone().any(Candidate::is_available) {
        return Decision::Wait(WaitReason::DiskSpace);
    }
    match find_missing_resource(required, forbidden_nodes, workers) {
        None => Decision::Wait(WaitReason::Worker),
        Some(_) if suitable.clone().any(|w| w.may_be_restarting(last_failure_time, now)) => {
            Decision::Wait(WaitReason::LargerWorker)
        }
        Some(reason) => Decision::Unsatisfiable(reason),
    }
}

/// Whether `size_bytes` is less than three quarters of `other_bytes`.
fn is_much_smaller(size_bytes: u64, other_bytes: u64) -> bool {
    size_bytes < other_bytes / 4 * 3
}

/// One of the largest of `workers`, since the step may need more than it has asked for so far.
fn select_large_worker(
    required: Resources,
    mut workers: Vec<&Candidate>,
    turn: usize,
) -> NodeIndex {
    let getters: [fn(Resources) -> u64; 2] = [|r| r.memory_bytes, |r| r.disk_bytes];
    for get_bytes in getters.into_iter().filter(|get_bytes| get_bytes(required) > 0) {
        let max_bytes = workers.iter().map(|worker| get_bytes(worker.capacity)).max().unwrap_or(0);
        workers.retain(|worker| !is_much_smaller(get_bytes(worker.capacity), max_bytes));
    }
    workers[turn % workers.len()].node
}

/// Whether none of the suitable `workers` is likely to have space, and the job has waited enough.
fn has_shortage_timed_out<'a>(
    history: &History,
    workers: impl Iterator<Item = &'a Candidate>,
    now: Duration,
) -> bool {
    /// A step is not tried on every worker of a large cluster.
    const MAX_FAILED_WORKER_COUNT: usize = 8;

    let no_failures = DiskFailures::default();
    let failures = history.disk_failures.as_deref().unwrap_or(&no_failures);
    let (mut shortages, mut other_workers) = (Vec::new(), Vec::new());
    let (mut max_full_bytes, mut may_space_return) = (0, false);
    for worker in workers {
        // Only a repeated failure shows that a shortage has lasted.
        let failure =
            (failures.shortages.get(&worker.node)).map(|shortage| (*shortage, failures.duration));
        let refusal = match worker.readiness {
            Readiness::DiskFull { shortage, since } => Some((shortage, now - since)),
            _ => None,
        };
        // A worker briefly refuses every job after a failure, so the failure has the better cause.
        let Some((shortage, _)) = failure.or(refusal) else {
            other_workers.push(worker);
            continue;
        };
        may_space_return |= matches!(shortage, DiskShortage::SharedDisk | DiskShortage::OtherData);
        max_full_bytes = max_full_bytes.max(worker.capacity.disk_bytes);
        shortages.extend(failure.into_iter().chain(refusal));
    }
    let may_have_space =
        |worker: &Candidate| match is_much_smaller(max_full_bytes, worker.capacity.disk_bytes) {
            true => worker.is_available() || worker.may_be_restarting(failures.first_time, now),
            false => worker.is_available() && failures.shortages.len() < MAX_FAILED_WORKER_COUNT,
        };
    let has_timed_out = |(shortage, duration)| match shortage {
        DiskShortage::LargeResult if may_space_return => duration >= SHARED_SHORTAGE_TIMEOUT,
        DiskShortage::LiveValues | DiskShortage::LargeResult => duration >= OWN_SHORTAGE_TIMEOUT,
        DiskShortage::SharedDisk => duration >= SHARED_SHORTAGE_TIMEOUT,
        DiskShortage::OtherData => false,
    };
    !other_workers.into_iter().any(may_have_space) && shortages.into_iter().any(has_timed_out)
}

/// Why no available worker suits the step, or `None` if none is available.
fn find_missing_resource(
    required: Resources,
    forbidden_nodes: &[NodeIndex],
    workers: &[Candidate],
) -> Option<AbortReason> {
    let is_forbidden = |worker: &Candidate| forbidden_nodes.contains(&worker.node);
    let has_memory = |worker: &Candidate| worker.capacity.memory_bytes >= required.memory_bytes;
    let available = workers.iter().filter(|worker| worker.is_available() && !is_forbidden(worker));
    let largest = available.max_by_key(|worker| worker.capacity.memory_bytes)?;
    Some(match workers.iter().find(|worker| is_forbidden(worker) && has_memory(worker)) {
        _ if has_memory(largest) => AbortReason::DiskSpace,
        Some(executor) => AbortReason::CheckMemory { executor: executor.node },
        None => AbortReason::StepMemory {
            node: largest.node,
            limit_bytes: largest.capacity.memory_bytes,
        },
    })
}
