//! Jobs, their coordinators, and the gate that their coverage puts on changes of the voters.
//!
//! Invariant: the coverage of every unfinished job is valid for the voters, and in a joint
//! configuration for both sets of voters. Only a restore breaks it, until the job renews its coverage.

use super::{CommandError, MemberState, State, Transaction};
use crate::entry::Transition;
use crate::record::{
    Record, Records, Value, derive_coverage_key, derive_job_key, derive_progress_key,
    derive_tenant_job_key,
};
use crate::{JobEnd, JobEntry, JobSpec, Rejection};
use hashfold_model::{Coverage, DiskId, JobId, Map, NodeIndex, Set};
use std::sync::Arc;

/// In a larger cluster, leading and coordinating can each take most of a core.
const MAX_SMALL_MEMBER_COUNT: usize = 64;

/// Where the search for a job's next coordinator starts. The first member is usually the leader.
fn compute_successor_offset(job: JobId, member_count: usize) -> usize {
    match member_count {
        ..=MAX_SMALL_MEMBER_COUNT => 0,
        _ => (derive_job_key(job).get_prefix() % member_count as u64) as usize,
    }
}

fn can_coordinate(member: &MemberState) -> bool {
    member.is_up && !member.is_learner()
}

/// What a finished job keeps. Until the packs expire, their manifest still recovers lost objects.
fn discard_holders(coverage: Coverage) -> Coverage {
    match coverage {
        Coverage::Packs { renewed_at_ms, manifest, .. } => {
            Coverage::Packs { holders: Vec::new(), required_count: 0, renewed_at_ms, manifest }
        }
        Coverage::Replicas { .. } | Coverage::Empty => Coverage::Empty,
    }
}

impl State {
    /// The accepted jobs whose coverage would be invalid for `voters`.
    pub fn list_blocking_jobs(&self, voters: &[DiskId]) -> Vec<JobId> {
        let jobs = self.unfinished_jobs.values().filter(|job| {
            job.coverage.as_ref().is_some_and(|coverage| !coverage.is_valid_for(voters))
        });
        jobs.map(|job| job.id).collect()
    }

    /// Whether `transition` keeps every valid coverage valid and a majority of the voters up.
    pub fn permits_transition(&self, transition: &Transition) -> bool {
        let membership = &self.membership;
        let voters = membership.list_voters_after(transition);
        let up_count = voters.iter().filter(|voter| membership.is_disk_up(**voter)).count();
        let mut blocking_jobs = self.list_blocking_jobs(&voters);
        if transition.removed.is_empty() && !blocking_jobs.is_empty() {
            // After a restore, a job may need the new voters to renew its coverage, or to end.
            let uncovered_jobs = Set::from_iter(self.list_blocking_jobs(&membership.list_voters()));
            blocking_jobs.retain(|job| !uncovered_jobs.contains(job));
        }
        membership.transition.is_none() && up_count > voters.len() / 2 && blocking_jobs.is_empty()
    }

    /// All pending changes of the voters, or else a part of them that is permitted now.
    pub fn find_permitted_transition(&self) -> Option<Transition> {
        let mut pending = self.membership.get_pending_transition();
        pending.removed.retain(|node| self.is_removable(*node));
        let mut swaps = pending.promoted.clone();
        swaps.retain(|index| self.membership.members[index].voting_incarnation.is_some());
        let candidates = [
            pending.clone(),
            Transition { promoted: pending.promoted.clone(), removed: Vec::new() },
            Transition { promoted: swaps, removed: Vec::new() },
            Transition { promoted: Vec::new(), removed: pending.removed },
        ];
        let mut candidates = candidates.into_iter().filter(|item| *item != Transition::default());
        let transition = candidates.find(|transition| self.permits_transition(transition));
        transition.or_else(|| self.find_partial_promotion(&pending.promoted))
    }

    /// As many of `learners` as the jobs' coverages allow. On full disks, those jobs can neither end nor
    /// be packed again until the first new voters have taken over some data.
    fn find_partial_promotion(&self, learners: &[NodeIndex]) -> Option<Transition> {
        let create_transition =
            |count: usize| Transition { promoted: learners[..count].to_vec(), removed: Vec::new() };
        let counts = Vec::from_iter(1..learners.len());
        let count = counts.partition_point(|n| self.permits_transition(&create_transition(*n)));
        Some(create_transition(count)).filter(|item| count > 0 && self.permits_transition(item))
    }

    /// A handoff moves replicas to a new voter, whose replacement must then wait for the job too.
    pub(super) fn cover_promoted_disks(&mut self) {
        let membership = self.membership.clone();
        let promoted = membership.transition.iter().flat_map(|transition| &transition.promoted);
        let new_disks = Vec::from_iter(promoted.map(|n| (*n, membership.members[n].incarnation)));
        for job in Arc::make_mut(&mut self.unfinished_jobs).values_mut() {
            if let Some(Coverage::Replicas { disks }) = &mut Arc::make_mut(job).coverage {
                disks.extend(&new_disks);
                disks.sort_unstable();
                disks.dedup();
            }
        }
    }

    fn is_coverage_valid(&self, coverage: &Coverage) -> bool {
        let membership = &self.membership;
        coverage.get_max_pack_horizon_ms() >= self.pack_horizon_ms
            && coverage.is_valid_for(&membership.list_voters())
            && (membership.transition.iter())
                .all(|transition| coverage.is_valid_for(&membership.list_voters_after(transition)))
    }

    pub(super) fn expire_packs(&mut self, before_ms: u64) {
        let coverages = self.unfinished_jobs.values().filter_map(|job| job.coverage.as_ref());
        let horizon_ms = coverages.map(Coverage::get_max_pack_horizon_ms).fold(before_ms, u64::min);
        self.pack_horizon_ms = self.pack_horizon_ms.max(horizon_ms);
    }

    fn has_coordinator(&self, job: &JobEntry) -> bool {
        self.membership.members.get(&job.coordinator).is_some_and(can_coordinate)
    }

    /// Moves each job whose coordinator is down to the live voter with the fewest jobs.
    pub(super) fn reassign_jobs(&mut self) {
        let mut job_counts = Map::<NodeIndex, usize>::default();
        let mut orphaned_jobs = Vec::new();
        for job in self.unfinished_jobs.values() {
            *job_counts.entry(job.coordinator).or_default() += 1;
            if !self.has_coordinator(job) {
                orphaned_jobs.push(job.id);
            }
        }
        for job in orphaned_jobs {
            let members = &self.membership.members;
            let offset = compute_successor_offset(job, members.len());
            let candidates = members.iter().cycle().skip(offset).take(members.len());
            let best = candidates.filter(|(_, member)| can_coordinate(member)).min_by_key(
                |(index, member)| (member.is_suspect, member.is_draining, job_counts.get(*index)),
            );
            let Some((&coordinator, _)) = best else { return };
            *job_counts.entry(coordinator).or_default() += 1;
            let entry = self.edit_job(job).expect("the job was just listed");
            entry.coordinator = coordinator;
            entry.epoch += 1;
        }
    }

    pub(super) fn restart_job(&mut self, job: JobId, epoch: u32) {
        if let Some(entry) = self.edit_job(job).filter(|entry| entry.epoch == epoch) {
            entry.epoch += 1;
        }
    }

    pub(super) fn record_clean_stop(&mut self, job: JobId, epoch: u32) {
        if self.unfinished_jobs.get(&job).is_some_and(|entry| epoch <= entry.epoch) {
            Arc::make_mut(&mut self.clean_job_epochs).entry(job).or_default().insert(epoch);
        }
    }

    /// Does nothing unless `epoch` is current, and `coordinator` is a live voter.
    pub(super) fn move_job(&mut self, job: JobId, epoch: u32, coordinator: NodeIndex) {
        if self.membership.members.get(&coordinator).is_some_and(can_coordinate)
            && let Some(entry) = self.edit_job(job).filter(|entry| entry.epoch == epoch)
        {
            (entry.coordinator, entry.epoch) = (coordinator, epoch + 1);
            self.record_clean_stop(job, epoch);
        }
    }

    pub(crate) fn is_job_epoch_clean(&self, job: JobId, epoch: u32) -> bool {
        self.clean_job_epochs.get(&job).is_some_and(|epochs| epochs.contains(&epoch))
    }

    fn edit_job(&mut self, job: JobId) -> Option<&mut JobEntry> {
        Arc::make_mut(&mut self.unfinished_jobs).get_mut(&job).map(Arc::make_mut)
    }
}

impl<R: Records> Transaction<'_, R> {
    fn find_finished_job(&self, job: JobId) -> Result<Option<JobEntry>, CommandError> {
        if let Some(entry) = self.finished_jobs.get(&job) {
            return Ok(Some(entry.clone()));
        }
        Ok(match self.records.get_record(derive_job_key(job))? {
            Some(Record { log_index, value: Value::FinishedJob(entry) })
                if log_index < self.log_index =>
            {
                Some(*entry)
            }
            _ => None,
        })
    }

    /// Rejects a job that was never started.
    fn is_finished(&self, job: JobId) -> Result<bool, CommandError> {
        if self.state.unfinished_jobs.contains_key(&job) {
            return Ok(false);
        }
        self.find_finished_job(job)?.ok_or(Rejection::UnknownJob(job))?;
        Ok(true)
    }

    pub(super) fn start_job(
        &mut self,
        id: JobId,
        spec: JobSpec,
        coordinator: NodeIndex,
        coverage: Option<Coverage>,
    ) -> Result<(), CommandError> {
        let known_spec = match self.state.unfinished_jobs.get(&id) {
            Some(entry) => Some(entry.spec.clone()),
            None => self.find_finished_job(id)?.map(|entry| entry.spec),
        };
        if let Some(known) = known_spec {
            let is_same = known.tenant == spec.tenant && known.description == spec.description;
            return if is_same { Ok(()) } else { Err(Rejection::JobConflict(id).into()) };
        }
        let state = &mut *self.state;
        let tenant = state.get_tenant(spec.tenant)?;
        let jobs = (state.unfinished_jobs.values())
            .map(|job| (&**job, job.spec.decode_options().queued_step_count.unwrap_or(0)));
        let options = spec.decode_options();
        let request = (options.queued_step_count, options.is_exempt_from_quotas);
        tenant.check_job_limits(request, jobs, state.tenants.len() as u64)?;
        state.check_monthly_limit(&spec)?;
        let key = derive_tenant_job_key(tenant.id, tenant.job_count);
        let record = Record { log_index: self.log_index, value: Value::TenantJob(id) };
        self.records.put_record(key, record)?;
        state.table_index = self.log_index;
        state.edit_tenant(spec.tenant)?.job_count += 1;

        let coverage = coverage.filter(|coverage| state.is_coverage_valid(coverage));
        let (epoch, is_cancel_requested, end) = Default::default();
        let job = JobEntry { id, spec, coordinator, epoch, coverage, is_cancel_requested, end };
        let has_coordinator = state.has_coordinator(&job);
        Arc::make_mut(&mut state.unfinished_jobs).insert(id, Arc::new(job));
        if !has_coordinator {
            state.reassign_jobs();
        }
        Ok(())
    }

    pub(super) fn accept_job(
        &mut self,
        job: JobId,
        coverage: Coverage,
    ) -> Result<(), CommandError> {
        if self.is_finished(job)? {
            return Ok(());
        }
        if !self.state.is_coverage_valid(&coverage) {
            return Err(Rejection::InsufficientCoverage(job).into());
        }
        self.state.edit_job(job).expect("the job is unfinished").coverage = Some(coverage);
        Ok(())
    }

    pub(super) fn accept_finished_job(
        &mut self,
        job: JobId,
        coverage: Coverage,
    ) -> Result<(), CommandError> {
        if self.find_finished_job(job)?.is_none_or(|entry| entry.coverage.is_some()) {
            return Ok(());
        }
        if !self.state.is_coverage_valid(&coverage) {
            return Err(Rejection::InsufficientCoverage(job).into());
        }
        let value = Value::LateCoverage(Box::new(discard_holders(coverage)));
        self.records
            .put_record(derive_coverage_key(job), Record { log_index: self.log_index, value })?;
        self.state.table_index = self.log_index;
        Ok(())
    }

    pub(super) fn cancel_job(&mut self, job: JobId) -> Result<(), CommandError> {
        if !self.is_finished(job)? {
            self.state.edit_job(job).expect("the job is unfinished").is_cancel_requested = true;
        }
        Ok(())
    }

    pub(super) fn record_progress(&mut self, job: JobId, count: u64) -> Result<(), CommandError> {
        if !self.is_finished(job)? {
            let record =
                Record { log_index: self.log_index, value: Value::FinishedStepCount(count) };
            self.records.put_record(derive_progress_key(job), record)?;
            self.state.table_index = self.log_index;
        }
        Ok(())
    }

    pub(super) fn finish_job(&mut self, job: JobId, end: JobEnd) -> Result<(), CommandError> {
        if self.is_finished(job)? {
            return Ok(());
        }
        let entry = Arc::make_mut(&mut self.state.unfinished_jobs).remove(&job);
        let mut entry = Arc::unwrap_or_clone(entry.expect("the job is unfinished"));
        if self.state.clean_job_epochs.contains_key(&job) {
            Arc::make_mut(&mut self.state.clean_job_epochs).remove(&job);
        }
        self.state.edit_tenant(entry.spec.tenant)?.totals.add_totals(&end.totals);
        // Which of the earlier entries a node applies depends on the checkpoint that it upgrades.
        if self.format_version >= 7 {
            self.state.add_monthly_price(&entry.spec, end.totals.price);
        }
        entry.coverage = entry.coverage.map(discard_holders);
        entry.end = Some(end);
        let value = Value::FinishedJob(Box::new(entry.clone()));
        self.records
            .put_record(derive_job_key(job), Record { log_index: self.log_index, value })?;
        self.state.table_index = self.log_index;
        self.finished_jobs.insert(job, entry);
        Ok(())
    }
}
