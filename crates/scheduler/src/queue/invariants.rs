//! Inspects a queue, to find out what is wrong with it.

use super::steps::{QueuedStep, Stage};
use super::{Queue, QueueData, Run};
use crate::RunId;
use hashfold_model::Map;

impl<D: QueueData> Queue<D> {
    /// The states of up to `limit` steps, for a debug log.
    pub fn describe_steps(&self, limit: usize) -> Vec<String> {
        let steps =
            self.runs.iter().flat_map(|(id, run)| run.steps.values().map(move |s| (id, run, &**s)));
        let describe = |(id, run, queued): (&RunId, &Run<D>, &QueuedStep<D>)| {
            let slots = queued.inputs.iter().map(|index| &run.values[*index]);
            let inputs: Vec<_> = slots.map(|s| (s.id, s.location.is_some(), s.locality)).collect();
            format!("{id:?} {} {:?} {inputs:?}", queued.assigned.step, queued.stage)
        };
        steps.take(limit).map(describe).collect()
    }

    /// Takes time linear in the queue.
    ///
    /// # Panics
    /// If a count is wrong, or a dead value is still held.
    pub fn check_invariants(&self) {
        let (mut ready_count, mut reserved_bytes) = (0, 0);
        for run in self.runs.values() {
            let mut reference_counts = Map::default();
            for index in run.steps.values().flat_map(|queued| &queued.inputs) {
                *reference_counts.entry(run.values[*index].id).or_insert(0) += 1;
            }
            for slot in run.values.iter() {
                let expected_count = reference_counts.get(&slot.id).copied().unwrap_or(0);
                assert_eq!(slot.reference_count, expected_count, "references to {:?}", slot.id);
                let is_live = slot.is_live(run.has_more_steps);
                assert!(is_live || slot.hold.is_none(), "the dead value {:?} is held", slot.id);
                reserved_bytes += slot.reservation.byte_count();
            }
            let count_steps = |is_counted: &dyn Fn(Stage) -> bool| {
                run.steps.values().filter(|queued| is_counted(queued.stage)).count() as u32
            };
            assert_eq!(run.status.queued_count, count_steps(&Stage::is_ready));
            assert_eq!(run.status.pending_count, count_steps(&|stage| stage != Stage::Blocked));
            assert_eq!(run.fetching_count, count_steps(&|stage| stage == Stage::Fetching));
            let foreground = run.steps.values().filter(|step| !step.assigned.mode.is_background());
            ready_count += foreground.filter(|queued| queued.stage.is_ready()).count() as u32;
        }
        assert_eq!(self.shared.ready_count, ready_count);
        assert_eq!(self.shared.fetcher.count_reserved_bytes(), reserved_bytes);
        for turn in &self.shared.movable {
            let stage = self.runs[&turn.step_id.run].steps[&turn.step_id.step].stage;
            let is_straggler = self.shared.stragglers.contains_key(turn);
            assert!(if is_straggler { stage == Stage::Executing } else { stage.is_ready() });
        }
    }
}
