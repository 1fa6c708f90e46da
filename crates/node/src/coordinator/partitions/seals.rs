//! Stops every partition, and combines their ledgers and answers on the root.

use super::root::TRANSFER_TIMEOUT;
use super::{PartitionFailure, list_epochs};
use crate::coordinator::driver::RunDriver;
use crate::rpc::partitions::{PartitionSeal, SealPartition};
use futures::future::{FutureExt, try_join_all};
use hashfold_scheduler::{PartitionIndex, Seal, SealRejection, combine_seals};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// Entries and log entries that are in transit make a set of seals inconsistent for a moment.
const RETRY_DELAY_INCREMENT: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Once the retries have this delay, a stopped successor has sent every entry that it has.
const UNCONFIRMED_IMPORT_DELAY: Duration = Duration::from_millis(50);
/// Seals that stay inconsistent for this many rounds, or over a minute, end the partitions.
const MAX_REJECTION_COUNT: u32 = 200;

/// `calls` are those of the partitions from 1. Yields the first partition whose call yields `None`.
fn join_calls<T>(
    calls: Vec<impl Future<Output = Option<T>>>,
) -> impl Future<Output = Result<Vec<T>, PartitionIndex>> {
    let calls = (1..=PartitionIndex::MAX).zip(calls);
    try_join_all(calls.map(|(partition, call)| call.map(move |reply| reply.ok_or(partition))))
}

impl RunDriver {
    /// Like [`Self::apply_faults`]. A root also obtains a consistent set of seals with that fault
    /// count, and with `includes_answers` the outputs' outcomes. They are valid until it handles
    /// another event. After a [`PartitionFailure`] it never returns.
    pub async fn seal_partitions(&mut self, includes_answers: bool) -> u64 {
        if !self.is_root() {
            return self.apply_faults();
        }
        let fault_count = self.collect_seals(includes_answers).await;
        match fault_count.filter(|_| !self.partition_failure.initialized()) {
            Some(fault_count) => fault_count,
            None => {
                self.fail_partitions(PartitionFailure::LostOwner);
                std::future::pending().await
            }
        }
    }

    async fn collect_seals(&mut self, includes_answers: bool) -> Option<u64> {
        let (mut shared_prefixes, mut delay) = (BTreeSet::new(), Duration::ZERO);
        let (mut persists_outputs, mut rejection_count) = (false, 0);
        while !self.partition_failure.initialized() && rejection_count < MAX_REJECTION_COUNT {
            self.stop_partition();
            let replies =
                self.request_seals((includes_answers, persists_outputs), &shared_prefixes);
            let replies = self.serve_during(replies).await;
            let replies = match replies {
                Ok(replies) if !self.has_unreachable_owner(&replies) => replies,
                replies => {
                    // A cancelled job must execute nothing.
                    includes_answers.then_some(())?;
                    // The polls find an owner that its peers cannot reach.
                    if let Err(partition) = replies {
                        let owner = self.partitions().owners[usize::from(partition)];
                        self.replace_lost_owner(partition, owner);
                    }
                    persists_outputs = false;
                    self.drive(|_| false).await;
                    continue;
                }
            };
            let (remote_seals, replies): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
            for (partition, reply) in (1..=u8::MAX).zip(&replies) {
                self.apply_partition_status(partition, reply.status.clone());
            }
            let (fault_count, own_seal) =
                self.create_seal(&shared_prefixes, persists_outputs).await;
            let seals = Vec::from_iter([own_seal].into_iter().chain(remote_seals));
            let epochs = list_epochs(&self.partitions().owners);
            let combine = || combine_seals(&seals, &epochs, fault_count);
            match self.coordinator.run_in_place(self.progress.graph().step_count(), combine) {
                Ok(seal) => {
                    let defers_outputs =
                        includes_answers && seal.is_finished && self.progress.has_shared_budget();
                    self.progress.set_job_seal(Some(seal));
                    if self.progress.exceeds_shared_budget() {
                        self.progress.set_job_seal(None);
                        self.fail_partitions(PartitionFailure::ExceededBudget);
                    } else if !defers_outputs || std::mem::replace(&mut persists_outputs, true) {
                        return self.accept_seals(replies).await.map(|()| fault_count);
                    }
                }
                Err(SealRejection::SharedPrefixes(prefixes)) => shared_prefixes.extend(prefixes),
                Err(SealRejection::MissingCost(_)) => {
                    self.fail_partitions(PartitionFailure::MissingCost)
                }
                Err(SealRejection::UnconfirmedImport(_)) if delay >= UNCONFIRMED_IMPORT_DELAY => {
                    return None;
                }
                Err(rejection) => {
                    tracing::debug!(job = %self.progress.context().job, %rejection, "sealing again");
                    self.serve_during(tokio::time::sleep(delay)).await;
                    rejection_count += 1;
                    delay = MAX_RETRY_DELAY.min(delay + RETRY_DELAY_INCREMENT);
                }
            }
        }
        None
    }

    fn has_unreachable_owner(&self, replies: &[(Seal, PartitionSeal)]) -> bool {
        let reported_peers = replies.iter().flat_map(|(_, reply)| &reply.status.unreachable_peers);
        let mut peers = reported_peers.chain(&self.partitions().unreachable_peers);
        peers.any(|(index, owner)| self.find_owner(*index) == Some(*owner))
    }

    fn request_seals(
        &mut self,
        (includes_answers, persists_outputs): (bool, bool),
        shared_prefixes: &BTreeSet<u64>,
    ) -> impl Future<Output = Result<Vec<(Seal, PartitionSeal)>, PartitionIndex>> + use<> {
        self.advance_directive();
        let call_partition = |partition| {
            let directive = self.root().directive.clone();
            let shared_prefixes = shared_prefixes.clone();
            let create_request = move |run| {
                let (directive, shared_prefixes) = (directive.clone(), shared_prefixes.clone());
                SealPartition {
                    run,
                    directive,
                    shared_prefixes,
                    includes_answers,
                    persists_outputs,
                }
            };
            self.call_partition(partition, create_request, TRANSFER_TIMEOUT)
        };
        join_calls(self.list_remote_partitions().into_iter().map(call_partition).collect())
    }

    async fn accept_seals(&mut self, replies: Vec<PartitionSeal>) -> Option<()> {
        tracing::debug!(job = %self.progress.context().job, "sealed the partitions");
        self.root_mut().has_merged_answers = true;
        // Announcing and arbitrating a fault needs its step's ancestors.
        if replies.iter().any(|reply| reply.has_faults) {
            let outcomes = join_calls(self.request_outcomes()).await.ok()?;
            outcomes.into_iter().for_each(|outcomes| self.progress.merge_outcomes(outcomes));
        }
        let root = self.root_mut();
        root.baseline_log_index = replies.iter().filter_map(|reply| reply.baseline_log_index).min();
        root.confirmed_view_version =
            replies.iter().map(|reply| reply.confirmed_view_version).min();
        replies.into_iter().for_each(|reply| self.progress.merge_outcomes(reply.answers));
        Some(())
    }

    pub(super) fn continue_partition(&mut self) {
        self.partitions_mut().is_stopped = false;
        self.progress.allow_persistence(false);
    }

    fn stop_partition(&mut self) {
        self.handle_reports(usize::MAX, Instant::now());
        self.partitions_mut().is_stopped = true;
    }

    async fn create_seal(
        &mut self,
        shared_prefixes: &BTreeSet<u64>,
        persists_outputs: bool,
    ) -> (u64, Seal) {
        self.progress.allow_persistence(persists_outputs);
        if persists_outputs {
            self.flush_outputs().await;
        }
        self.flush_records().await;
        self.reconfirm_outputs();
        let (fault_count, step_count) = (self.apply_faults(), self.progress.demanded_steps().len());
        let create_seal = || self.progress.create_seal(fault_count, shared_prefixes);
        (fault_count, self.coordinator.run_in_place(step_count, create_seal))
    }

    /// An owner's answer to `request`.
    pub(super) async fn seal_partition(
        &mut self,
        request: &SealPartition,
    ) -> (Seal, PartitionSeal) {
        if !request.includes_answers {
            // The root of a cancelled job has made the workers flush their reports.
            self.handle_received_events();
        }
        self.stop_partition();
        if request.includes_answers {
            self.progress.queue_remaining_origins();
        }
        let (_, seal) = self.create_seal(&request.shared_prefixes, request.persists_outputs).await;
        let answers = request.includes_answers.then(|| self.progress.export_output_outcomes());
        let reply = PartitionSeal {
            status: self.create_partition_status(false),
            has_faults: request.includes_answers && !self.progress.list_faulted_steps().is_empty(),
            answers: answers.unwrap_or_default(),
            baseline_log_index: self.find_baseline_log_index(),
            confirmed_view_version: self.get_confirmed_view_version(),
        };
        (seal, reply)
    }

    /// Of the other partitions' accepted seals, on a root.
    pub(in crate::coordinator) fn find_sealed_baseline(&self) -> Option<u64> {
        self.partitions.as_ref()?.root.as_ref()?.baseline_log_index
    }

    /// Likewise.
    pub(in crate::coordinator) fn find_sealed_view_version(&self) -> Option<u64> {
        self.partitions.as_ref()?.root.as_ref()?.confirmed_view_version
    }
}
