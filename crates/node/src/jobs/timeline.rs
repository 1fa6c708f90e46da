//! Joins the timelines of a job's runs, and copies them to other nodes so that they outlast the
//! coordinator. If every copy is lost, the earlier part is marked as unknown.

use super::Jobs;
use super::supervisor::LiveJob;
use crate::rpc::{LoadTimeline, SaveTimeline};
use crate::types::{NodeTotals, Timeline, TimelineSample};
use futures::future::join_all;
use hashfold_control::JobEntry;
use hashfold_model::{JobId, NodeList, Set};
use std::collections::BTreeMap;
use std::time::Duration;

/// When a timeline exceeds this length, every other sample is dropped.
pub(super) const MAX_SAMPLE_COUNT: usize = 128;
const MIN_COPY_INTERVAL: Duration = Duration::from_secs(1);
const COPY_TIMEOUT: Duration = Duration::from_millis(500);

/// What precedes a job's current run.
#[derive(Default)]
pub(super) struct History {
    timeline: Timeline,
    /// The job's age when the current run started. `None` for its first run.
    start_us: Option<u64>,
}

impl Timeline {
    /// Appends `later`, which starts at `start_us`. The time in between is idle.
    fn append(mut self, later: &Self, start_us: u64) -> Self {
        if self.duration_us == 0 {
            (self.planning_us, self.unknown_us) = (later.planning_us, start_us);
        }
        let start_us = start_us.max(self.duration_us);
        let last = self.samples.last().copied().unwrap_or_default();
        self.samples.push(TimelineSample { elapsed_us: start_us, ..last });
        self.samples.extend(later.samples.iter().map(|sample| TimelineSample {
            elapsed_us: start_us + sample.elapsed_us,
            executing_us: last.executing_us + sample.executing_us,
            waiting_us: last.waiting_us + sample.waiting_us,
            queued_us: last.queued_us + sample.queued_us,
            finished_step_count: sample.finished_step_count,
        }));
        self.duration_us = start_us + later.duration_us;
        if self.samples.len() > MAX_SAMPLE_COUNT {
            // Keeps the last sample of each period, so that both parts get the same resolution.
            let period_us = self.duration_us / MAX_SAMPLE_COUNT as u64 + 1;
            let periods =
                self.samples.chunk_by(|a, b| a.elapsed_us / period_us == b.elapsed_us / period_us);
            self.samples = periods.filter_map(|samples| samples.last().copied()).collect();
        }
        let mut nodes: BTreeMap<_, _> =
            self.nodes.iter().map(|totals| (totals.node, *totals)).collect();
        for totals in &later.nodes {
            nodes.entry(totals.node).and_modify(|sum| sum.add_totals(totals)).or_insert(*totals);
        }
        Self {
            slot_count: self.slot_count.max(later.slot_count),
            nodes: nodes.into_values().collect(),
            ..self
        }
    }
}

impl NodeTotals {
    fn add_totals(&mut self, other: &Self) {
        self.slot_count = self.slot_count.max(other.slot_count);
        self.execution_count += other.execution_count;
        self.executing_us += other.executing_us;
        self.waiting_us += other.waiting_us;
        self.queued_us += other.queued_us;
        self.transferred_bytes += other.transferred_bytes;
    }
}

impl LiveJob {
    pub fn has_earlier_run(&self) -> bool {
        self.history.lock().start_us.is_some()
    }

    /// The timeline of the job's whole life.
    pub fn build_timeline(&self) -> Timeline {
        let (history, current) = (self.history.lock(), self.status.lock().timeline.clone());
        match history.start_us {
            None => current,
            Some(start_us) => history.timeline.clone().append(&current, start_us),
        }
    }
}

fn select_longer(first: Timeline, second: Timeline) -> Timeline {
    if second.duration_us > first.duration_us { second } else { first }
}

impl Jobs {
    pub(super) fn register_timeline_handlers(&self) {
        self.register(|jobs, _, SaveTimeline { job, timeline }| async move {
            let mut copies = jobs.timeline_copies.lock();
            let earlier = copies.remove(&job).unwrap_or_default();
            // Checked under the lock, so that `discard_timeline_copies` misses none.
            if jobs.control.get_job(job).ok().flatten().is_some_and(|entry| entry.end.is_none()) {
                copies.insert(job, select_longer(earlier, timeline));
            }
        });
        self.register(|jobs, _, LoadTimeline(job)| async move {
            jobs.timeline_copies.lock().get(&job).cloned()
        });
    }

    pub(super) fn discard_timeline_copies(&self) {
        let mut copies = self.timeline_copies.lock();
        if !copies.is_empty() {
            let jobs: Set<JobId> =
                self.control.list_unfinished_jobs().iter().map(|entry| entry.id).collect();
            copies.retain(|job, _| jobs.contains(job));
        }
    }

    /// Moves the timeline so far to the history, for a run that is not the job's first.
    pub(super) fn begin_later_run(&self, entry: &JobEntry, live: &LiveJob) {
        let timeline = live.build_timeline();
        live.status.lock().timeline = Timeline::default();
        let age_us = 1000 * self.read_clock_ms().saturating_sub(entry.spec.submitted_at_ms);
        *live.history.lock() = History { timeline, start_us: Some(age_us) };
    }

    fn select_timeline_holders(&self, job: JobId) -> NodeList {
        let view = self.get_view();
        let position = u64::from_le_bytes(*job.0.first_chunk().expect("an ID has 16 bytes"));
        view.select_holders(position).into_iter().filter(|node| view.is_up(*node)).collect()
    }

    /// Restores the timeline of the earlier coordinators if `is_resumed`, and then copies it forever.
    pub(super) async fn maintain_timeline(&self, job: JobId, live: &LiveJob, is_resumed: bool) {
        if is_resumed {
            let load_copy = async |node| {
                if let Ok(Some(copy)) =
                    self.transport.call(node, LoadTimeline(job), COPY_TIMEOUT).await
                {
                    let timeline = &mut live.history.lock().timeline;
                    *timeline = select_longer(std::mem::take(timeline), copy);
                }
            };
            join_all(self.select_timeline_holders(job).into_iter().map(load_copy)).await;
        }
        let mut interval = MIN_COPY_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            let timeline = live.build_timeline();
            let sample_interval_us = timeline.duration_us / MAX_SAMPLE_COUNT as u64;
            interval = MIN_COPY_INTERVAL.max(Duration::from_micros(sample_interval_us));
            let save_copy = |node| {
                let request = SaveTimeline { job, timeline: timeline.clone() };
                self.transport.call(node, request, COPY_TIMEOUT)
            };
            join_all(self.select_timeline_holders(job).into_iter().map(save_copy)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One slot of node 0 executes throughout.
    fn create_timeline(duration_us: u64) -> Timeline {
        let create_sample = |index| {
            let elapsed_us = duration_us * index / 100;
            TimelineSample { elapsed_us, executing_us: elapsed_us, ..Default::default() }
        };
        let totals = NodeTotals {
            node: 0,
            slot_count: 1,
            execution_count: 1,
            executing_us: duration_us,
            waiting_us: 0,
            queued_us: 0,
            transferred_bytes: 0,
        };
        let samples = (1..=100).map(create_sample).collect();
        Timeline { slot_count: 1, duration_us, samples, nodes: vec![totals], ..Timeline::default() }
    }

    #[test]
    fn only_the_part_without_a_copy_is_unknown() {
        let restarted = Timeline::default().append(&create_timeline(15_000), 23_000);
        assert_eq!((restarted.unknown_us, restarted.duration_us), (23_000, 38_000));
        assert_eq!(restarted.append(&create_timeline(1000), 40_000).unknown_us, 23_000);
        assert_eq!(create_timeline(20_000).append(&create_timeline(1000), 23_000).unknown_us, 0);
    }

    #[test]
    fn joined_timelines_keep_their_totals_and_a_bounded_length() {
        let joined = create_timeline(20_000).append(&create_timeline(15_000), 23_000);
        let last = joined.samples.last().unwrap();
        assert_eq!(
            (joined.duration_us, last.elapsed_us, last.executing_us),
            (38_000, 38_000, 35_000)
        );
        assert_eq!(joined.nodes[0].executing_us, 35_000);
        assert!((64..=MAX_SAMPLE_COUNT).contains(&joined.samples.len()));
    }
}
