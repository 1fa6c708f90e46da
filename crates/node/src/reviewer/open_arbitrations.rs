//! Ends every arbitration that the control log lists as open, whatever became of the run that found
//! its fault. The leader repeats it from a job that has the step, or else doubts the executors.

use super::Reviewer;
use crate::coordinator::ABANDONMENT_CHECK_INTERVAL;
use crate::faults::{FaultRecord, MAX_KEYS_PER_COMMAND};
use crate::services::BackgroundReader;
use crate::storage::Description;
use crate::types::{JobError, JobOptions};
use hashfold_control::Faults;
use hashfold_model::{Hash, JobId, Map, Set, StepIndex};
use hashfold_replication::Effort;
use hashfold_scheduler::RunContext;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

/// The executors are doubted if an arbitration takes longer. It may still prove one of them faulty.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(300);
/// A running job may not have recorded the step's ancestors yet, or may soon arbitrate it itself.
const MAX_RETRY_COUNT: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Each has a job's description in memory.
const MAX_RESUMPTION_COUNT: usize = 4;
const MAX_KEYS_PER_RESUMPTION: usize = 64;
/// Of each fault, the related keys whose records may name a job.
const MAX_SEARCHED_KEY_COUNT: usize = 64;
/// Of each tenant, the newest jobs that are searched for a step whose records name none that has it.
const MAX_SEARCHED_JOB_COUNT: usize = 16;

/// What the leader knows of an open arbitration.
struct OpenArbitration {
    deadline: Instant,
    /// It was resumed without a witness, so only the return of the record's holders can advance it.
    is_waiting_for_witness: bool,
}

/// Those of `keys` that another conflict has faulted. Its arbitration finds the node behind both.
fn list_derived_keys(faults: &Faults, keys: &[Hash]) -> Vec<Hash> {
    let keys = Set::from_iter(keys);
    let conflicts = faults.entries().iter().filter(|fault| !fault.evidence.is_empty());
    let related_keys =
        conflicts.flat_map(|fault| fault.related_keys.iter().filter(|key| **key != fault.key));
    related_keys.filter(|key| keys.contains(key)).copied().collect()
}

impl Reviewer {
    pub(crate) async fn monitor_arbitrations(self) {
        let mut arbitrations: Map<Hash, OpenArbitration> = Map::default();
        let permits = Arc::new(Semaphore::new(MAX_RESUMPTION_COUNT));
        loop {
            sleep(ABANDONMENT_CHECK_INTERVAL).await;
            let mut keys = match self.control.get_status().leader == Some(self.index) {
                true if self.control.is_ready() => self.control.list_open_arbitrations(),
                _ => Vec::new(),
            };
            let mut previous = std::mem::take(&mut arbitrations);
            // The run that has found a new fault gets one interval to start its arbitration.
            keys.retain(|key| {
                let (known, deadline) = (previous.remove(key), Instant::now() + VERDICT_TIMEOUT);
                let is_due = known.is_some();
                let new = OpenArbitration { deadline, is_waiting_for_witness: false };
                arbitrations.insert(*key, known.unwrap_or(new));
                is_due
            });
            if keys.is_empty() {
                continue;
            }
            let running_keys = self.coordinator.query_running_arbitrations().await;
            let mut faults = self.end_decided_arbitrations(keys, &mut arbitrations).await;
            faults.retain(|fault| {
                !running_keys.contains(&fault.key)
                    && !arbitrations[&fault.key].is_waiting_for_witness
            });
            faults.truncate(MAX_KEYS_PER_RESUMPTION);
            let Some(permit) = faults.first().and(permits.clone().try_acquire_owned().ok()) else {
                continue;
            };
            for fault in &faults {
                let arbitration = arbitrations.get_mut(&fault.key).expect("it is open");
                arbitration.is_waiting_for_witness = fault.may_lack_witness;
            }
            let (reviewer, keys) = (self.clone(), faults.iter().map(|fault| fault.key));
            let registrations = self.coordinator.arbitrations.register_keys(keys);
            self.tasks.spawn(async move {
                timeout(VERDICT_TIMEOUT, reviewer.resume_arbitrations(faults)).await.ok();
                drop((permit, registrations));
            });
        }
    }

    /// Ends those that need no execution, or are overdue. Returns the others.
    async fn end_decided_arbitrations(
        &self,
        keys: Vec<Hash>,
        arbitrations: &mut Map<Hash, OpenArbitration>,
    ) -> Vec<FaultRecord> {
        let faults = self.get_faults();
        let derived_keys =
            self.run_in_place(faults.count() as usize, || list_derived_keys(&faults, &keys));
        self.fault_log.end_arbitrations(derived_keys).await;
        let mut remainder = Vec::new();
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let (mut decided_keys, mut overdue_faults) = (Vec::new(), Vec::new());
            for fault in self.search_open_faults(keys).await {
                let arbitration = arbitrations.get_mut(&fault.key).expect("it is open");
                arbitration.is_waiting_for_witness &= fault.may_lack_witness;
                if fault.may_lack_witness {
                    arbitration.deadline = Instant::now() + VERDICT_TIMEOUT;
                }
                if self.fault_log.has_proven_suspect(&fault) {
                    decided_keys.push(fault.key);
                } else if Instant::now() >= arbitration.deadline {
                    overdue_faults.push(fault);
                } else {
                    remainder.push(fault);
                }
            }
            self.fault_log.end_arbitrations(decided_keys).await;
            self.fault_log.doubt_executors(&overdue_faults).await;
        }
        remainder
    }

    async fn search_open_faults(&self, keys: &[Hash]) -> Vec<FaultRecord> {
        let keys = keys.iter().filter(|key| self.control.is_arbitration_open(key));
        self.fault_log.search_fault_records(&Vec::from_iter(keys.map(|key| (*key, *key)))).await
    }

    /// Doubts the executors of the faults that no job can arbitrate.
    async fn resume_arbitrations(&self, faults: Vec<FaultRecord>) {
        let mut keys = Vec::from_iter(faults.iter().map(|fault| fault.key));
        let mut is_conclusive = self.arbitrate_in_jobs(&keys).await;
        keys.retain(|key| faults.iter().any(|fault| fault.key == *key && !fault.may_lack_witness));
        for _ in 0..MAX_RETRY_COUNT {
            if !keys.iter().any(|key| self.control.is_arbitration_open(key)) {
                return;
            }
            sleep(RETRY_INTERVAL).await;
            is_conclusive = self.arbitrate_in_jobs(&keys).await;
        }
        if is_conclusive {
            let mut faults = self.search_open_faults(&keys).await;
            faults.retain(|f| !f.may_lack_witness && !self.fault_log.has_proven_suspect(f));
            self.fault_log.doubt_executors(&faults).await;
        }
    }

    /// Returns false if a job that may have one of the steps is unavailable.
    async fn arbitrate_in_jobs(&self, keys: &[Hash]) -> bool {
        let mut is_conclusive = true;
        for job in self.list_candidate_jobs(keys).await {
            let mut keys = keys.to_vec();
            keys.retain(|key| self.control.is_arbitration_open(key));
            if !keys.is_empty()
                && let Err(error) = self.arbitrate_job_steps(job, &keys).await
            {
                tracing::debug!(%job, %error, "cannot resume an arbitration");
                is_conclusive &= matches!(error, JobError::NotFound);
            }
        }
        // A thunk's arbitration may have ended on another node.
        is_conclusive && self.control.wait_for_read_barrier().await.is_ok()
    }

    /// The jobs that may have a step that leads to one of the faults, the likeliest first.
    async fn list_candidate_jobs(&self, keys: &[Hash]) -> Vec<JobId> {
        let (faults, mut record_keys) = (self.get_faults(), keys.to_vec());
        let mut tenants = BTreeSet::new();
        for fault in keys.iter().filter_map(|key| faults.find(key)) {
            record_keys.extend(fault.related_keys.iter().take(MAX_SEARCHED_KEY_COUNT));
            tenants.extend(fault.tenants.iter().copied());
        }
        let records = self.replication.read_step_records(&record_keys, Effort::Thorough).await;
        let origins = records.into_iter().flatten().flat_map(|record| record.origins);
        let mut jobs = Vec::from_iter(origins.map(|origin| origin.job));
        for tenant in tenants {
            let entries = self.control.list_jobs(tenant, 0, MAX_SEARCHED_JOB_COUNT);
            jobs.extend(entries.into_iter().flatten().map(|entry| entry.id));
        }
        let mut listed_jobs = Set::default();
        jobs.retain(|job| listed_jobs.insert(*job));
        jobs
    }

    async fn arbitrate_job_steps(&self, job: JobId, keys: &[Hash]) -> Result<(), JobError> {
        let (entry, Description { graph, hashes }, _memory) =
            self.load_reviewed_job(job, BackgroundReader::Arbitration).await?;
        let faults = self.get_faults();
        let steps: Vec<StepIndex> = self.run_in_place(hashes.len(), || {
            let related_keys = keys.iter().filter_map(|key| faults.find(key));
            let faulted_keys =
                Set::from_iter(related_keys.flat_map(|f| &f.related_keys).chain(keys));
            let steps = (0..).zip(hashes.iter()).filter(|(_, hash)| faulted_keys.contains(hash));
            steps.map(|(step, _)| step).collect()
        });
        if steps.is_empty() {
            return Ok(());
        }
        let context =
            self.coordinator.create_context(entry.spec.tenant, job, &JobOptions::default());
        let context = RunContext { is_check: true, ..context };
        let mut progress = self.coordinator.create_progress(graph, hashes, steps, context);
        let is_demanded = super::execution::mark_demands(&progress);
        self.coordinator.load_records(&mut progress, |step| is_demanded[step as usize]).await;
        self.fault_log.apply_faults(&faults, &mut progress);
        self.coordinator.arbitrate_faults(progress, keys).await;
        Ok(())
    }
}
