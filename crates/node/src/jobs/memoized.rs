//! Answers a graph from the tenant's publications alone, without a job.

use super::Jobs;
use crate::storage::Description;
use crate::types::{Answer, JobError};
use bytes::Bytes;
use hashfold_model::{Hash, TenantId};

impl Jobs {
    /// Returns the number of the graph's labelled steps, and a named answer for each output, which
    /// is `NotFound` unless it was returned to the tenant before.
    pub async fn lookup_outputs(
        &self,
        tenant: TenantId,
        description: Bytes,
    ) -> Result<(u64, Vec<Answer>), JobError> {
        let (graph, _memory) = self.storage.decode_description(tenant, &description)?;
        let Description { graph, hashes } = self.storage.hash_description(graph).await;
        let outputs = || graph.labels().iterate_outputs();
        let keys: Vec<Hash> = outputs().map(|label| hashes[label.step as usize]).collect();
        let mut answers = self.lookup_results(tenant, &keys).await?;
        for (answer, label) in answers.iter_mut().zip(outputs()) {
            answer.name = Some(label.name.to_owned());
        }
        Ok((graph.labels().len() as u64, answers))
    }
}
