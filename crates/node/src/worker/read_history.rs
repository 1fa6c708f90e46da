//! Remembers how a job's steps have read their large arguments, to predict the reads of similar steps.

use hashfold_model::{Handle, Map};
use hashfold_scheduler::ReadSite;
use parking_lot::Mutex;

const MAX_SITE_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct ReadSummary {
    run_bytes: u64,
    /// The run covered most of the blob.
    is_whole: bool,
}

/// The latest reads at each site. It belongs to one job, so no tenant learns or disturbs another's.
#[derive(Default)]
pub(super) struct ReadHistory(Mutex<Map<ReadSite, ReadSummary>>);

impl ReadHistory {
    /// `run_bytes` is the length of the longest sequential run in `blob`.
    pub fn record_reads(&self, site: ReadSite, blob: &Handle, run_bytes: u64) {
        let mut summaries = self.0.lock();
        if summaries.len() >= MAX_SITE_COUNT {
            summaries.clear();
        }
        summaries.insert(site, ReadSummary { run_bytes, is_whole: run_bytes > blob.size / 4 * 3 });
    }

    /// `None` if no step has read at `site` yet.
    pub fn is_read_whole(&self, site: ReadSite) -> Option<bool> {
        Some(self.0.lock().get(&site)?.is_whole)
    }

    /// The bytes of `blob` that a step at `site` will probably read in sequence, or 0.
    pub fn predict_run_bytes(&self, site: ReadSite, blob: &Handle) -> u64 {
        let summary = self.0.lock().get(&site).copied();
        summary.map_or(0, |summary| if summary.is_whole { blob.size } else { summary.run_bytes })
    }
}
