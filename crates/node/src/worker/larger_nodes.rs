//! Finds another node for a step that needs more memory than this node has for all its steps.
//!
//! The leader asks every worker and briefly keeps the answers, so that no other node connects to all.

use super::Worker;
use crate::rpc::{FindLargerWorker, GetStepMemory};
use crate::types::Stop;
use futures::future::join_all;
use hashfold_model::{Member, MemberRole, NodeIndex};
use hashfold_replication::Unavailable;
use hashfold_scheduler::{AbortReason, RetryReason};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
const SURVEY_LIFETIME: Duration = Duration::from_secs(1);
/// How long a step waits for a silent worker, which may be a larger one that restarts.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct MemorySurvey {
    expiry_time: Option<Instant>,
    /// Each worker that answered, with its `step_memory_bytes`.
    budgets: Vec<(NodeIndex, u64)>,
    /// The others, with the first of the consecutive surveys that they missed.
    silence_times: BTreeMap<NodeIndex, Instant>,
    request_count: usize,
}

impl MemorySurvey {
    /// Takes turns among the workers that have `size_bytes`, and nearly as much as the largest.
    /// The step may need more than it has asked for so far.
    fn select_worker(&mut self, size_bytes: u64) -> Result<Option<NodeIndex>, Unavailable> {
        let max_bytes = self.budgets.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
        let min_bytes = size_bytes.max(max_bytes / 4 * 3);
        let candidates = Vec::from_iter(self.budgets.iter().filter(|(_, b)| *b >= min_bytes));
        self.request_count += 1;
        match self.request_count.checked_rem(candidates.len()) {
            None if self.silence_times.values().any(|time| time.elapsed() < SILENCE_TIMEOUT) => {
                Err(Unavailable)
            }
            index => Ok(index.map(|index| candidates[index].0)),
        }
    }
}

impl Worker {
    pub(super) fn register_memory_handlers(&self) {
        self.register(|worker, _, GetStepMemory| async move { worker.options.step_memory_bytes });
        self.register(|worker, _, FindLargerWorker { size_bytes }| async move {
            let mut survey = worker.memory_survey.lock().await;
            if survey.expiry_time.is_none_or(|time| time < Instant::now()) {
                worker.repeat_survey(&mut survey).await;
            }
            survey.select_worker(size_bytes)
        });
    }

    async fn repeat_survey(&self, survey: &mut MemorySurvey) {
        let view = self.get_view();
        let query_member = async |member: &Member| {
            let querying = self.transport.call(member.index, GetStepMemory, SURVEY_TIMEOUT);
            (member.index, if member.is_up { querying.await.ok() } else { None })
        };
        let is_worker =
            |m: &&Member| m.role == MemberRole::Voter && !m.is_suspect && m.slot_count > 0;
        let replies = join_all(view.members().iter().filter(is_worker).map(query_member)).await;
        // The silence of a node that may have returned since an old survey counts anew.
        if survey.expiry_time.is_some_and(|time| time.elapsed() > SILENCE_TIMEOUT) {
            survey.silence_times.clear();
        }
        let (now, earlier_times) = (Instant::now(), std::mem::take(&mut survey.silence_times));
        survey.budgets.clear();
        for (node, reply) in replies {
            match reply {
                Some(bytes) => survey.budgets.push((node, bytes)),
                None => {
                    _ = survey.silence_times.insert(node, *earlier_times.get(&node).unwrap_or(&now))
                }
            }
        }
        survey.expiry_time = Some(now + SURVEY_LIFETIME);
    }

    /// Ends the attempt of a step that needs `size_bytes`, which exceeds this node's budget.
    pub(super) async fn refuse_large_step(&self, size_bytes: u64) -> Stop {
        let limit_bytes = self.options.step_memory_bytes;
        let reason = AbortReason::StepMemory { node: self.index, limit_bytes };
        // Nodes that keep failing must not keep the step waiting.
        let deadline = Instant::now() + SILENCE_TIMEOUT;
        while Instant::now() < deadline {
            let Some(leader) = self.control.get_status().leader else {
                return Stop::Unable(RetryReason::MachineError);
            };
            let request = FindLargerWorker { size_bytes };
            match self.transport.call(leader, request, 2 * SURVEY_TIMEOUT).await {
                Ok(Ok(Some(larger_worker))) => {
                    return Stop::ExceedsMemory { larger_worker, reason };
                }
                Ok(Ok(None)) => break,
                Ok(Err(Unavailable)) => sleep(SURVEY_LIFETIME).await,
                Err(_) => return Stop::Unable(RetryReason::MachineError),
            }
        }
        reason.into()
    }
}
