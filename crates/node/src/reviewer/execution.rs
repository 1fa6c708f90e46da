//! The runs of a review: one repeats the doubted steps, and one derives the publications from records.

use super::Reviewer;
use super::requests::ReviewScope;
use crate::coordinator::{RunDriver, RunGoal};
use crate::storage::Description;
use crate::types::JobOptions;
use futures::future::join_all;
use hashfold_control::JobEntry;
use hashfold_model::{Evidence, Hash, Map, Outcome, StepIndex, StepRecord};
use hashfold_scheduler::{Progress, RunContext, StepResolution, mark_ancestors};
use smallvec::smallvec;
use std::time::Duration;
use tokio::time::Instant;

/// A run that waits this long for an input, and settles nothing, starts again from the records.
/// Another job may have confirmed the same steps from other copies of their inputs.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn mark_demands(progress: &Progress) -> Vec<bool> {
    let mut is_demanded = vec![false; progress.graph().step_count()];
    progress.demanded_steps().iter().for_each(|step| is_demanded[*step as usize] = true);
    is_demanded
}

impl Reviewer {
    /// Evaluates the `published` steps without their publications, so that whatever only a suspect
    /// produced is executed again and compared. Returns those that did not give their outcome.
    pub(super) async fn evaluate_publications(
        &self,
        entry: &JobEntry,
        Description { graph, hashes }: &Description,
        published: Vec<(StepIndex, Outcome)>,
        scope: &ReviewScope,
    ) -> Vec<StepIndex> {
        let outputs: Vec<StepIndex> = published.iter().map(|(step, _)| *step).collect();
        let mut is_needed = vec![false; graph.step_count()];
        outputs.iter().for_each(|step| is_needed[*step as usize] = true);
        mark_ancestors(graph, &mut is_needed);
        let context =
            self.coordinator.create_context(entry.spec.tenant, entry.id, &JobOptions::default());
        let is_background = matches!(scope, ReviewScope::Background);
        let context = RunContext { is_check: true, is_background, ..context };
        let mut progress =
            self.coordinator.create_progress(graph.clone(), hashes.clone(), outputs, context);
        published.iter().for_each(|(step, _)| progress.lift_limits(*step));
        self.repeat_doubted_steps(&progress).await;
        self.coordinator.load_records(&mut progress, |step| is_needed[step as usize]).await;
        let driver = self.drive_review(progress).await;

        let (mut unsettled_steps, mut conflicts) = (Vec::new(), Vec::new());
        for (step, expected) in published {
            let key = hashes[step as usize];
            match driver.progress.get_resolution(step) {
                StepResolution::Settled(outcome) if outcome == expected => continue,
                // The record of the published outcome was lost.
                StepResolution::Settled(outcome) => {
                    let evidence = smallvec![
                        Evidence { outcome: expected, node: entry.coordinator },
                        Evidence { outcome, node: self.index }
                    ];
                    conflicts.push((key, StepRecord { evidence, ..StepRecord::default() }));
                }
                StepResolution::Error { .. } | StepResolution::Pending => {}
            }
            unsettled_steps.push(step);
        }
        self.write_records(|| conflicts.clone()).await;
        unsettled_steps
    }

    /// The demands of `outputs` whose recorded inputs resolve them to a faulted key, each with that key.
    /// If such an input is wrong, the step descends from that fault instead, so it needs no witness.
    pub(super) async fn find_faulted_keys(
        &self,
        entry: &JobEntry,
        Description { graph, hashes }: &Description,
        outputs: Vec<StepIndex>,
    ) -> Map<StepIndex, Hash> {
        let context =
            self.coordinator.create_context(entry.spec.tenant, entry.id, &JobOptions::default());
        let context = RunContext { is_check: true, suspects: Vec::new(), ..context };
        let mut progress =
            self.coordinator.create_progress(graph.clone(), hashes.clone(), outputs, context);
        let is_demanded = mark_demands(&progress);
        self.coordinator.load_records(&mut progress, |step| is_demanded[step as usize]).await;
        let (faults, steps) = (self.get_faults(), progress.demanded_steps().to_vec());
        let find_key = |step| {
            Some((step, progress.compute_resolved_key(step).filter(|key| faults.contains(key))?))
        };
        self.run_in_place(steps.len(), || steps.into_iter().filter_map(find_key).collect())
    }

    /// Executes the doubted steps among the demands of `review` on their recorded inputs, all at once.
    ///
    /// `review` takes no record behind a doubted step as a hit, so it would assign every such step, and
    /// recompute its evicted inputs. Afterwards each doubted step is a hit or is faulted.
    async fn repeat_doubted_steps(&self, review: &Progress) {
        let (graph, hashes, context) = (review.graph(), review.hashes(), review.context());
        let is_demanded = mark_demands(review);
        let lookups =
            self.coordinator.start_lookups(context, hashes, |step| is_demanded[step as usize]);
        let mut records = Vec::from_iter(join_all(lookups).await.into_iter().flatten());
        // An ancestor without a record is not compared, so no record behind it may gain a witness.
        let mut has_recorded_ancestry = vec![false; graph.step_count()];
        self.run_in_place(records.len(), || {
            records.sort_unstable_by_key(|(step, _)| *step);
            records.retain(|(step, record)| {
                has_recorded_ancestry[*step as usize] = record.has_evidence
                    && graph
                        .iterate_demands(*step)
                        .all(|input| has_recorded_ancestry[input as usize]);
                has_recorded_ancestry[*step as usize]
            })
        });
        let doubted = records.iter().filter(|(_, record)| !record.is_hit());
        let steps = Vec::from_iter(doubted.map(|(step, _)| *step));
        if steps.is_empty() {
            return;
        }
        let mut progress =
            self.coordinator.create_progress(graph.clone(), hashes.clone(), steps, context.clone());
        self.run_in_place(records.len(), || {
            records
                .into_iter()
                .for_each(|(step, record)| progress.apply_record(step, &record, false))
        });
        self.drive_review(progress).await;
    }

    /// Runs `progress` until it ends or stalls, and commits the faults that it finds.
    async fn drive_review(&self, progress: Progress) -> RunDriver {
        let mut driver = RunDriver::new(&self.coordinator, progress, RunGoal::Evaluate);
        let (mut settled_count, mut changed_at) = (0, Instant::now());
        let is_stalled = |progress: &mut Progress| {
            let previous_count =
                std::mem::replace(&mut settled_count, progress.count_finished_steps());
            if previous_count != settled_count || !progress.is_waiting_for_objects() {
                changed_at = Instant::now();
            }
            changed_at.elapsed() >= STALL_TIMEOUT
        };
        driver.drive(is_stalled).await;
        driver.flush_records().await;
        driver.apply_faults();
        self.coordinator.announce_faults(&mut driver.progress).await;
        driver
    }
}
