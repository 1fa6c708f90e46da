//! Checks that everything that a result reaches is stored when its job returns it.
//!
//! The audit comes too late for that: by then a later job may have stored a missing entry.

use super::Client;
use hashfold_model::{Hash, JobId, TenantId};
use hashfold_node::Answer;
use std::time::Duration;

impl Client {
    /// Locates the closure of the results among `answers` in the background, with one attempt. The
    /// checker judges each location. It draws nothing from this client's random numbers.
    pub(super) fn start_closure_check(&self, tenant: TenantId, job: JobId, answers: &[Answer]) {
        let results = answers.iter().filter_map(Answer::get_result);
        let roots: Vec<Hash> = results.map(|result| result.hash).collect();
        let closure = self
            .cluster
            .checker
            .update_retention(tenant, |oracle, _| oracle.expand_closure(&roots));
        let seed = u64::from_le_bytes(*job.0.first_chunk().expect("16 bytes"));
        let mut client = Client::new(self.cluster.clone(), seed, Duration::ZERO);
        if !closure.is_empty() {
            tokio::spawn(
                async move { client.locate_objects(tenant, Vec::from_iter(closure)).await },
            );
        }
    }
}
