//! Assigns each step to a partition.

use super::PlannedStep;
use hashfold_model::StepIndex;
use serde::{Deserialize, Serialize};

pub type PartitionIndex = u8;

/// Has the steps without a home: those that are known beforehand, not needed, or not yet placeable.
pub const ROOT_PARTITION: PartitionIndex = 0;

/// The partition of each global step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionMap(pub(crate) Vec<PartitionIndex>);

impl PartitionMap {
    /// Divides the homes of `plan` into at most `range_count` consecutive ranges with similar step
    /// counts, which become the partitions from 1. With no range, every step stays with the root.
    pub fn from_plan<'a>(
        step_count: usize,
        plan: impl Iterator<Item = &'a PlannedStep> + Clone,
        range_count: u8,
    ) -> Self {
        let mut partitions = vec![ROOT_PARTITION; step_count];
        if range_count == 0 {
            return Self(partitions);
        }
        let mut step_counts = Vec::new();
        for home in plan.clone().map(|planned| planned.home as usize) {
            if home >= step_counts.len() {
                step_counts.resize(home + 1, 0);
            }
            step_counts[home] += 1;
        }
        let planned_count: usize = step_counts.iter().sum();
        let mut home_partitions = vec![ROOT_PARTITION; step_counts.len()];
        let (mut earlier_count, mut previous_range, mut partition) = (0, None, ROOT_PARTITION);
        for (home, count) in step_counts.into_iter().enumerate().filter(|(_, count)| *count > 0) {
            // A home belongs to the range of its median step. An empty range gets no index.
            let range = (earlier_count + count / 2) * usize::from(range_count) / planned_count;
            partition += u8::from(previous_range.replace(range) != Some(range));
            home_partitions[home] = partition;
            earlier_count += count;
        }
        for planned in plan {
            partitions[planned.step as usize] = home_partitions[planned.home as usize];
        }
        Self(partitions)
    }

    #[inline]
    pub fn get_partition(&self, step: StepIndex) -> PartitionIndex {
        self.0[step as usize]
    }

    pub fn count_steps(&self) -> usize {
        self.0.len()
    }

    /// Includes [`ROOT_PARTITION`], which may be empty.
    pub fn count_partitions(&self) -> usize {
        1 + usize::from(self.0.iter().copied().max().unwrap_or(ROOT_PARTITION))
    }
}
