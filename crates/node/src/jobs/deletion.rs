//! Deletes uploads that no publication or unfinished job can reach.
//!
//! The control log orders deletions and submissions. `BeginDeletion` is rejected if a job started
//! since the tenant's jobs were examined, and `Start` if a deletion began since its objects were
//! authorized. From `BeginDeletion` on, submissions treat the listed objects as deleted, so neither
//! waits for the other. If the deleting node fails, the tenant's next request finishes its work.

use super::JobError;
use super::attachments::Description;
use super::submission::{list_needed_objects, list_outputs, list_stored_objects};
use crate::Node;
use hashfold_control::{Attachment, Command, ControlError, JobEntry, Lookup, Rejection, Tenant};
use hashfold_model::{Graph, Hash, Set, TenantId, wire};
use hashfold_replication::{DeletionPlan, LocateError, Revocation};
use hashfold_scheduler::mark_ancestors;

const REVOCATIONS_FORMAT_VERSION: u8 = 1;
/// One log entry lists them all, which makes a deletion atomic.
const MAX_DELETED_OBJECT_COUNT: usize = 400_000;
const MAX_ATTEMPT_COUNT: usize = 8;
const JOBS_PER_PAGE: usize = 256;

fn create_unavailable_error(error: impl ToString) -> JobError {
    JobError::Unavailable(error.to_string())
}

fn decode_pending_revocations(tenant: &Tenant) -> Result<Vec<Revocation>, JobError> {
    let Some(bytes) = &tenant.pending_deletion else { return Ok(Vec::new()) };
    wire::decode_versioned(REVOCATIONS_FORMAT_VERSION, bytes).map_err(create_unavailable_error)
}

impl Node {
    /// Deletes those of `hashes` that can be deleted, and says why the others stay. With
    /// `is_recursive`, the entries of trees are deleted too. Repeating the call is safe.
    pub async fn delete_uploads(
        &self,
        tenant: TenantId,
        hashes: Vec<Hash>,
        is_recursive: bool,
    ) -> Result<DeletionPlan, JobError> {
        // A task of its own, so that a client that disconnects leaves nothing half done.
        let node = self.clone();
        let deletion = async move { node.run_deletion(tenant, &hashes, is_recursive).await };
        let result = self.tasks.spawn_with_result(deletion).await;
        result.unwrap_or_else(|| Err(create_unavailable_error("the node is stopping")))
    }

    async fn run_deletion(
        &self,
        id: TenantId,
        hashes: &[Hash],
        is_recursive: bool,
    ) -> Result<DeletionPlan, JobError> {
        let mut used_hashes = Set::default();
        let mut examined_jobs = Set::default();
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.control.wait_for_read_barrier().await?;
            let tenant = self.finish_pending_deletion(id).await?;
            for skip_count in (0..).step_by(JOBS_PER_PAGE) {
                let mut jobs = self.control.list_jobs(id, skip_count, JOBS_PER_PAGE)?;
                if jobs.is_empty() {
                    break;
                }
                jobs.retain(|entry| examined_jobs.insert(entry.id));
                for entry in jobs {
                    used_hashes.extend(self.list_used_objects(&entry).await?);
                }
            }
            // After the jobs were counted, so that it sees every tree that they name.
            let plan = self.replication.plan_deletion(id, hashes, is_recursive, &used_hashes).await;
            let plan = plan.map_err(create_unavailable_error)?;
            match plan.revocations.len() {
                0 => return Ok(plan),
                1..=MAX_DELETED_OBJECT_COUNT => {}
                count => {
                    return Err(JobError::TooLarge(format!(
                        "the deletion covers {count} objects; the limit is {MAX_DELETED_OBJECT_COUNT}"
                    )));
                }
            }
            let items =
                wire::encode_versioned(REVOCATIONS_FORMAT_VERSION, &plan.revocations).into();
            let commands = vec![
                Command::ExpectDeletionEpoch { tenant: id, deletion_epoch: tenant.deletion_epoch },
                Command::BeginDeletion { tenant: id, job_count: tenant.job_count, items },
            ];
            match self.control.propose(Command::Batch(commands)).await {
                Err(ControlError::Rejected(Rejection::StaleDeletionState(_))) => continue,
                result => result?,
            };
            return self.finish_pending_deletion(id).await.map(|_| plan);
        }
        Err(create_unavailable_error("the tenant started jobs throughout the deletion"))
    }

    /// Returns the tenant's state from before it finished the deletion, if any was pending.
    async fn finish_pending_deletion(&self, id: TenantId) -> Result<Tenant, JobError> {
        let tenant = self.control.get_tenant(id).ok_or(JobError::NotFound)?;
        if tenant.pending_deletion.is_some() {
            let revocations = decode_pending_revocations(&tenant)?;
            self.replication
                .revoke_grants(id, &revocations)
                .await
                .map_err(create_unavailable_error)?;
            let deletion_epoch = tenant.deletion_epoch;
            self.control.propose(Command::EndDeletion { tenant: id, deletion_epoch }).await?;
        }
        Ok(tenant)
    }

    /// The job's own attachments, and the objects that it or its publications name.
    async fn list_used_objects(&self, entry: &JobEntry) -> Result<Vec<Hash>, JobError> {
        let graph = self.load_job_graph(entry).await?;
        let mut is_kept = vec![entry.end.is_none(); graph.step_count()];
        if entry.end.is_some() {
            let Description { hashes, .. } = self.hash_description(graph.clone()).await;
            let outputs = list_outputs(&graph);
            let keys: Vec<Hash> = outputs.iter().map(|step| hashes[*step as usize]).collect();
            let publications = self.control.read_local_publications(entry.spec.tenant, &keys)?;
            for (step, publication) in outputs.into_iter().zip(publications) {
                is_kept[step as usize] = !matches!(publication, Lookup::NotFound);
            }
            mark_ancestors(&graph, &mut is_kept);
        }
        let attachments =
            [Some(&entry.spec.description), entry.end.as_ref().map(|end| &end.report)];
        let attachments =
            attachments.into_iter().flatten().filter_map(|attachment| match attachment {
                Attachment::Stored(handle) => Some(handle.hash),
                Attachment::Inline(_) => None,
            });
        Ok(list_needed_objects(&graph, &is_kept)
            .into_iter()
            .map(|(_, hash)| hash)
            .chain(attachments)
            .collect())
    }

    /// Authorizes a job of a tenant that has deleted uploads, and returns the command that must
    /// precede its `Start`. For any other tenant it sends no message.
    pub(super) async fn check_deletions(
        &self,
        id: TenantId,
        graph: &Graph,
        description: &Attachment,
    ) -> Result<Command, JobError> {
        let tenant = self.control.get_tenant(id).filter(|tenant| tenant.deletion_epoch > 0);
        let deletion_epoch = tenant.as_ref().map_or(0, |tenant| tenant.deletion_epoch);
        let command = Command::ExpectDeletionEpoch { tenant: id, deletion_epoch };
        let Some(tenant) = tenant else { return Ok(command) };
        if tenant.pending_deletion.is_some() {
            let node = self.clone();
            self.tasks.spawn(async move { _ = node.finish_pending_deletion(id).await });
        }

        let convert_error = |(hash, error)| match error {
            LocateError::NotFound => JobError::UnknownObjects(vec![hash]),
            LocateError::Unavailable => create_unavailable_error(format!("object {hash}: {error}")),
        };
        let mut hashes: Vec<Hash> = list_stored_objects(graph).map(|(_, hash)| hash).collect();
        if let Attachment::Stored(handle) = description {
            hashes.push(handle.hash);
        }
        let locations = self.locate_or_restore_objects(id, &hashes).await;
        let locations = hashes
            .into_iter()
            .zip(locations)
            .map(|(hash, result)| result.map_err(|error| (hash, error)));
        let locations = locations.collect::<Result<_, _>>().map_err(convert_error)?;
        let revocations = decode_pending_revocations(&tenant)?;
        self.replication
            .authorize_closures(id, locations, &revocations)
            .await
            .map_err(convert_error)?;
        Ok(command)
    }
}
