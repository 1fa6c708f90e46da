//! Finds the job whose live values occupy a worker.

use super::{Queue, QueueData};
use crate::ValueId;
use hashfold_model::{Hash, JobId};
use std::collections::BTreeMap;

impl<D: QueueData> Queue<D> {
    /// The job with the most bytes in intermediates for which `is_pinned` holds, unless it has a step
    /// here that runs or can start. It takes time linear in the runs.
    pub fn find_stalled_occupant(&self, is_pinned: impl Fn(&Hash) -> bool) -> Option<JobId> {
        let mut jobs: BTreeMap<JobId, (u64, bool)> = BTreeMap::new();
        for run in self.runs.values() {
            let Some((context, _)) = &run.header else { continue };
            let (size_bytes, is_active) = jobs.entry(context.job).or_default();
            *is_active |= run.status.queued_count + run.status.active_count > 0;
            let slots = run.values.iter().filter(|slot| matches!(slot.id, ValueId::Step(_)));
            // A value without a consumer here may be lent to another node.
            let locations = slots.filter_map(|s| s.location.as_ref().or(s.dead_location.as_ref()));
            for location in locations.filter(|location| is_pinned(&location.handle.hash)) {
                *size_bytes = size_bytes.saturating_add(location.handle.size);
            }
        }
        let (job, (size_bytes, is_active)) = jobs.into_iter().max_by_key(|(_, usage)| *usage)?;
        (size_bytes > 0 && !is_active).then_some(job)
    }
}
