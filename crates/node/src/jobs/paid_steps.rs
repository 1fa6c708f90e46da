//! Finds paid steps without their records, in the graphs of the tenant's recent jobs.

use super::Storage;
use super::attachments::Description;
use super::submission::list_outputs;
use crate::logging::LogError;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{Hash, Set, TenantId};
use hashfold_scheduler::Topology;
use std::time::Duration;

const MAX_JOB_COUNT: usize = 1000;
/// A job must end although its tenant's history is large or unreachable.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

impl Storage {
    /// Those of `keys` that are steps which a job of `tenant` needed in order to succeed.
    pub(crate) async fn find_paid_steps(&self, tenant: TenantId, mut keys: Set<Hash>) -> Set<Hash> {
        let mut paid_keys = Set::default();
        let has_succeeded = |entry: &JobEntry| {
            entry.end.as_ref().is_some_and(|end| end.state == EndState::Succeeded)
        };
        let search = async {
            let jobs = self
                .control
                .list_jobs(tenant, 0, MAX_JOB_COUNT)
                .log_error("list the recent jobs")
                .unwrap_or_default();
            for entry in jobs.into_iter().filter(has_succeeded) {
                let Ok(Description { graph, hashes }) = self.load_job_description(&entry).await
                else {
                    continue;
                };
                self.run_in_place(graph.step_count(), || {
                    let topology = Topology::new(&graph, &list_outputs(&graph));
                    let steps = topology.order().iter();
                    paid_keys.extend(steps.filter_map(|step| keys.take(&hashes[*step as usize])));
                });
                if keys.is_empty() {
                    return;
                }
            }
        };
        tokio::time::timeout(SEARCH_TIMEOUT, search).await.ok();
        paid_keys
    }
}
