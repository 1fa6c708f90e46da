//! Returns the bytes of a few small results with the report, which saves the client a download.

use super::Jobs;
use crate::types::{Answer, AnswerStatus};
use bytes::Bytes;
use hashfold_model::{Handle, Kind, Location, Object};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::Progress;

const MAX_OUTPUT_COUNT: usize = 16;
const MAX_RESULT_BYTES: u64 = 4096;

fn is_small(handle: &Handle) -> bool {
    handle.kind == Kind::Blob && handle.size <= MAX_RESULT_BYTES
}

impl Jobs {
    /// Fetches the run's small results in the background, while their publication commits.
    pub(super) fn prefetch_small_results(&self, progress: &Progress) {
        if progress.outputs().len() > MAX_OUTPUT_COUNT {
            return;
        }
        let values = progress.outputs().iter().filter_map(|step| progress.find_value(*step));
        let values = values.filter(|value| is_small(&value.handle) && !value.holders.is_empty());
        let (locations, jobs): (Vec<Location>, _) = (values.cloned().collect(), self.clone());
        self.tasks.spawn(async move {
            let is_absent =
                |value: &Location| jobs.store.find_in_memory(&value.handle.hash).is_none();
            let locations: Vec<Location> = locations.into_iter().filter(is_absent).collect();
            let meter = TransferMeter::default();
            for bytes in
                jobs.replication.read_small_blobs(&locations, &meter).await.into_iter().flatten()
            {
                jobs.store.insert_cached(Object::from_blob(bytes));
            }
        });
    }

    /// The small results among `outputs` that are in memory. It waits for no disk or other node.
    pub fn find_small_results(&self, outputs: &[Answer]) -> Vec<Bytes> {
        if outputs.len() > MAX_OUTPUT_COUNT {
            return Vec::new();
        }
        let find_bytes = |answer: &Answer| match &answer.status {
            AnswerStatus::Ok(handle) if is_small(handle) => {
                Some(self.store.find_in_memory(&handle.hash)?.bytes().clone())
            }
            _ => None,
        };
        outputs.iter().filter_map(find_bytes).collect()
    }
}
