//! Keeps packs from restoring what a deletion of store format 1 took.
//!
//! Such a deletion has no tombstone, so it is invisible while the object's record is out of reach.
//! Only a job of that format can precede one, and none took an input of a published output.

use super::Storage;
use crate::logging::LogError;
use crate::types::{JobError, JobSettings, list_needed_objects, list_outputs, list_stored_objects};
use hashfold_control::{Attachment, JobEntry, Lookup};
use hashfold_model::{Hash, JobId, Set};
use hashfold_scheduler::mark_ancestors;

impl Storage {
    /// Those of `hashes`, which may be inputs of the job, that no such deletion can have taken.
    pub(crate) async fn omit_version_1_deletions(
        &self,
        job: JobId,
        mut hashes: Vec<Hash>,
    ) -> Vec<Hash> {
        let Ok(Some(entry)) = &self.control.get_job(job) else { return Vec::new() };
        let tenant = entry.spec.tenant;
        if hashes.is_empty()
            || entry.end.is_none()
            || !JobSettings::precedes_tombstones(entry)
            || self.control.has_version_1_deletions(tenant) == Ok(false)
        {
            return hashes;
        }
        let listing = self.list_published_inputs(entry).await.log_error("list the inputs of a job");
        let (kept_hashes, has_deletable_input) = listing.unwrap_or((Set::default(), true));
        if has_deletable_input {
            let mut grants = self.replication.read_grants(tenant, &hashes, true).await.into_iter();
            hashes.retain(|hash| {
                let grant = grants.next().and_then(Result::ok);
                grant.is_some()
                    || kept_hashes.contains(hash)
                    || matches!(entry.spec.description, Attachment::Stored(d) if d.hash == *hash)
            });
        }
        hashes
    }

    /// The inputs on which a published output depends, and whether the job has others.
    async fn list_published_inputs(&self, entry: &JobEntry) -> Result<(Set<Hash>, bool), JobError> {
        let attachment = &entry.spec.description;
        let mut bytes = self.load_attachment(attachment).await;
        if let (Err(_), Attachment::Stored(handle)) = (&bytes, attachment) {
            self.restore_packed_objects(entry, &[handle.hash]).await;
            bytes = self.load_attachment(attachment).await;
        }
        let description = self.hash_description(self.decode_admitted_description(&bytes?)?).await;
        let (graph, outputs) = (&description.graph, list_outputs(&description.graph));
        let keys = Vec::from_iter(outputs.iter().map(|step| description.hashes[*step as usize]));
        let publications = self.control.read_local_publications(entry.spec.tenant, &keys)?;
        let mut is_needed = vec![false; graph.step_count()];
        for (step, publication) in outputs.into_iter().zip(publications) {
            is_needed[step as usize] |= publication != Lookup::NotFound;
        }
        mark_ancestors(graph, &mut is_needed);
        let kept = list_needed_objects(graph, &is_needed);
        let has_others = kept.len() < list_stored_objects(graph).count();
        Ok((kept.into_iter().map(|(_, hash)| hash).collect(), has_others))
    }
}
