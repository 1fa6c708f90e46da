//! Finds the jobs whose live values occupy a worker.

use super::{Queue, QueueData};
use crate::ValueId;
use hashfold_model::{Hash, JobId};
use std::collections::BTreeMap;

/// One job's use of a worker.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Occupancy {
    pub live_bytes: u64,
    /// The job has a step here that runs or can start.
    pub is_active: bool,
}

impl<D: QueueData> Queue<D> {
    /// Counts the intermediates for which `is_pinned` holds. It takes time linear in the runs.
    pub fn measure_occupancy(
        &self,
        is_pinned: impl Fn(&Hash) -> bool,
    ) -> BTreeMap<JobId, Occupancy> {
        let mut jobs = BTreeMap::new();
        for run in self.runs.values() {
            let Some((context, _)) = &run.header else { continue };
            let Occupancy { live_bytes, is_active } = jobs.entry(context.job).or_default();
            *is_active |= run.status.queued_count + run.status.active_count > 0;
            let slots = run.values.iter().filter(|slot| matches!(slot.id, ValueId::Step(_)));
            // A value without a consumer here may be pinned for another node.
            let locations = slots.filter_map(|s| s.location.as_ref().or(s.dead_location.as_ref()));
            for location in locations.filter(|location| is_pinned(&location.handle.hash)) {
                *live_bytes = live_bytes.saturating_add(location.handle.size);
            }
        }
        jobs
    }
}
