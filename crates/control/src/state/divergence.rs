//! Records that nodes have returned with entries which this log lacks, until the operator acknowledges it.
//!
//! The order of this log's removals and of the other log's uploads is unknown, so no node collects a
//! copy meanwhile.

use crate::Rejection;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// A node's statement that it has discarded committed entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergenceReport {
    /// Random.
    pub id: u64,
    /// The first entry at which the two logs may differ.
    pub first_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// Kept after the acknowledgement, since a node repeats its report after a restart.
    report_ids: BTreeSet<u64>,
    /// The entries from the earliest divergence to the last report. `None` once acknowledged.
    pub open_entries: Option<Range<u64>>,
}

impl Divergence {
    /// Includes the acknowledged reports.
    pub fn count_reports(&self) -> u64 {
        self.report_ids.len() as u64
    }

    pub(crate) fn contains_report(&self, report: &DivergenceReport) -> bool {
        self.report_ids.contains(&report.id)
    }

    pub(super) fn add_report(&mut self, report: DivergenceReport, log_index: u64) {
        if self.report_ids.insert(report.id) {
            let start = self.open_entries.as_ref().map_or(u64::MAX, |entries| entries.start);
            self.open_entries = Some(start.min(report.first_index)..log_index);
        }
    }

    pub(super) fn acknowledge_reports(&mut self, report_count: u64) -> Result<(), Rejection> {
        if report_count != self.count_reports() {
            return Err(Rejection::StaleDivergence);
        }
        self.open_entries = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_report_reopens_a_divergence_or_rejects_its_acknowledgement() {
        let [first, second] =
            [(1, 20), (2, 10)].map(|(id, first_index)| DivergenceReport { id, first_index });
        let mut divergence = Divergence::default();
        divergence.add_report(first, 30);
        divergence.add_report(second, 40);
        assert_eq!(divergence.acknowledge_reports(1), Err(Rejection::StaleDivergence));
        assert_eq!(divergence.open_entries, Some(10..40));
        assert_eq!(divergence.acknowledge_reports(2), Ok(()));
        divergence.add_report(first, 50);
        assert_eq!(divergence.open_entries, None);
        divergence.add_report(DivergenceReport { id: 3, first_index: 25 }, 60);
        assert_eq!(divergence.open_entries, Some(25..60));
    }
}
