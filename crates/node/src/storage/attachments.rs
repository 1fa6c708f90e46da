//! Descriptions and reports: inside a log entry if they are small, and otherwise durable objects.

use super::Storage;
use super::queries::estimate_report_read_bytes;
use crate::rpc::DelegateAttachment;
use crate::services::{
    BackgroundReader, GraphReservation, LARGE_ITEM_COUNT, Reservation, estimate_graph_bytes,
};
use crate::types::JobError;
use bytes::Bytes;
use futures::future::join_all;
use hashfold_control::{Attachment, JobEntry, MAX_INLINE_BYTES};
use hashfold_model::{
    CHUNK_BYTES, Graph, GraphError, GraphSize, Handle, Hash, JobId, Kind, Location, Object,
    TenantId,
};
use hashfold_replication::{Grant, TransferMeter};
use hashfold_store::is_large_blob;
use std::{sync::Arc, time::Duration};

/// Below this size, the further hop costs more than two copies do.
const MIN_DELEGATED_BYTES: u64 = 512 << 10;
const MIN_DELEGATE_TIMEOUT: Duration = Duration::from_secs(1);
const DELEGATE_BYTES_PER_US: u64 = 8;
const ENCODED_BYTES_PER_STEP: usize = 32;
/// The memory of a request for a graph, for each encoded byte and each step: the decoded tables, the
/// hashes, and a copy of a step's ancestry.
const GRAPH_EXPANSION_FACTOR: u64 = 6;
const READ_BYTES_PER_STEP: u64 = 384;

/// A decoded description with its steps' computation hashes.
#[derive(Clone)]
pub(crate) struct Description {
    pub graph: Arc<Graph>,
    pub hashes: Arc<Vec<Hash>>,
}

/// The number of short steps that take as long to hash as `graph`. Few steps may share a long
/// operation, or have many arguments.
fn count_hashed_items(graph: &Graph) -> usize {
    const BYTES_PER_ITEM: usize = 1024;
    if graph.step_count() >= LARGE_ITEM_COUNT {
        return graph.step_count();
    }
    let steps = 0..graph.step_count() as u32;
    let edge_count: usize = steps.map(|step| graph.get_edges(step).len()).sum();
    let size_bytes = graph.measure_expanded_bytes() as usize + size_of::<Hash>() * edge_count;
    graph.step_count() + size_bytes / BYTES_PER_ITEM
}

/// The memory that the description of `entry` takes once it is decoded. An inline one counts as 0.
fn estimate_description_read_bytes(entry: &JobEntry) -> u64 {
    let Attachment::Stored(Handle { size, .. }) = entry.spec.description else { return 0 };
    let step_count = entry.spec.decode_options().queued_step_count.unwrap_or_default();
    GRAPH_EXPANSION_FACTOR * size + READ_BYTES_PER_STEP * step_count
}

impl JobError {
    pub(crate) fn from_graph_error(error: GraphError) -> Self {
        Self::InvalidGraph(error.to_string())
    }
}

impl Storage {
    pub(crate) async fn store_attachment(
        &self,
        tenant: TenantId,
        job: JobId,
        bytes: Bytes,
    ) -> Result<Attachment, JobError> {
        if bytes.len() <= MAX_INLINE_BYTES {
            return Ok(Attachment::Inline(bytes));
        }
        let object = self.tasks.run_blocking(move || Object::from_blob(bytes)).await;
        let grant = self.read_fencing_token(tenant, job).create_root_grant();
        self.store_attached_object(&grant, object).await.map(Attachment::Stored)
    }

    /// Also caches the report, which the submitting request loads as soon as the job has ended.
    pub(crate) async fn store_report(
        &self,
        entry: &JobEntry,
        bytes: Bytes,
    ) -> Result<Attachment, JobError> {
        let attachment = self.store_attachment(entry.spec.tenant, entry.id, bytes.clone()).await?;
        if attachment.find_stored_hash().is_some() && bytes.len() as u64 <= CHUNK_BYTES {
            self.store.insert_cached(Object::from_blob(bytes));
        }
        Ok(attachment)
    }

    /// Stores `object` on the holders of its own hash, where a reader finds it without its record.
    pub(crate) async fn store_attached_object(
        &self,
        grant: &Grant,
        object: Object,
    ) -> Result<Handle, JobError> {
        let handle = object.handle();
        if !self.delegate_attachment(grant, &object).await {
            self.replicate_attachment(grant, object).await?;
        }
        Ok(handle)
    }

    async fn replicate_attachment(&self, grant: &Grant, object: Object) -> Result<(), JobError> {
        let position = object.handle().hash.get_prefix();
        let storing = self.replication.store_granted_objects(grant, vec![(object, position)]);
        storing.await.map_err(|error| JobError::Unavailable(error.to_string()))
    }

    /// The coordinator of a large cluster sends one copy of a large description instead
    /// of three, since every worker waits for it. Returns whether a holder has stored all three.
    async fn delegate_attachment(&self, grant: &Grant, object: &Object) -> bool {
        let (Handle { hash, size, .. }, view) = (object.handle(), self.get_view());
        if size < MIN_DELEGATED_BYTES || !self.transport.has_relays() {
            return false;
        }
        let mut holders = view.select_holders(hash.get_prefix()).into_iter();
        let Some(holder) = holders.find(|n| *n != self.index && self.is_reachable(&view, *n))
        else {
            return false;
        };
        let request =
            DelegateAttachment { grant: grant.clone(), bytes: object.bytes().clone(), hash };
        let timeout = MIN_DELEGATE_TIMEOUT + Duration::from_micros(size / DELEGATE_BYTES_PER_US);
        self.transport.call(holder, request, timeout).await.unwrap_or(false)
    }

    pub(crate) async fn store_delegated_attachment(self, request: DelegateAttachment) -> bool {
        let DelegateAttachment { grant, bytes, hash } = request;
        let object = self.tasks.run_blocking(move || Object::from_blob(bytes)).await;
        object.handle().hash == hash && self.replicate_attachment(&grant, object).await.is_ok()
    }

    pub(crate) async fn load_attachment(&self, attachment: &Attachment) -> Result<Bytes, JobError> {
        let handle = match attachment {
            Attachment::Inline(bytes) => return Ok(bytes.clone()),
            Attachment::Stored(handle) => *handle,
        };
        let holders = self.get_view().select_holders(handle.hash.get_prefix());
        let location = Location { handle, holders };
        let meter = TransferMeter::default();
        if is_large_blob(&handle) && self.store.has_space_for(handle.size) {
            self.replication.fetch_objects(vec![location.clone()], &meter).await;
        }
        let store = self.store.clone();
        match self.tasks.run_blocking(move || store.read_object(&handle.hash)).await {
            Ok(Some(object)) => return Ok(object.bytes().clone()),
            Ok(None) => {}
            Err(error) => tracing::warn!(%error, hash = %handle.hash, "cannot read a local copy"),
        }
        // This needs no file, so it also works on a full or failing disk.
        self.replication.read_range(&location, 0, handle.size, &meter).await.map_err(|_| {
            JobError::Unavailable(format!("no reachable node holds object {}", handle.hash))
        })
    }

    /// Decodes a graph from a client, unless this node lacks the memory for it.
    pub(crate) fn decode_description(
        &self,
        tenant: TenantId,
        bytes: &[u8],
    ) -> Result<(Arc<Graph>, GraphReservation), JobError> {
        let size_bytes = self.check_graph_memory(self.measure_description(bytes), bytes.len())?;
        let reservation = self.reserve_request_memory(tenant, size_bytes)?;
        Ok((self.decode_admitted_description(bytes)?, reservation))
    }

    pub(super) fn measure_description(&self, bytes: &[u8]) -> Result<GraphSize, GraphError> {
        self.run_in_place(bytes.len() / ENCODED_BYTES_PER_STEP, || Graph::measure_encoding(bytes))
    }

    /// The memory that a job's graph needs. It is 0 for one that only the rules of its admission
    /// allow, which must still finish.
    pub(crate) fn estimate_description_bytes(&self, bytes: &[u8]) -> u64 {
        self.measure_description(bytes).map_or(0, |size| estimate_graph_bytes(size, bytes.len()))
    }

    /// Decodes a job's graph, or a part of it. A limit that is lower than at its admission must not
    /// keep the job from finishing, or its steps from being verified.
    pub(crate) fn decode_admitted_description(&self, bytes: &[u8]) -> Result<Arc<Graph>, JobError> {
        let graph =
            self.run_in_place(bytes.len() / ENCODED_BYTES_PER_STEP, || Graph::decode(bytes));
        graph.map(Arc::new).map_err(JobError::from_graph_error)
    }

    /// Fails unless the result could have been submitted, and a successor can decode it.
    pub(crate) async fn encode_description(
        self,
        graph: Arc<Graph>,
        max_bytes: usize,
    ) -> Result<Bytes, JobError> {
        let tasks = self.tasks.clone();
        let encode = move || match graph.encode() {
            bytes if bytes.len() > max_bytes => Err(JobError::TooLarge(format!(
                "the graph has {} bytes; the limit is {max_bytes}",
                bytes.len()
            ))),
            bytes => {
                Graph::check_encoding(&bytes).map_err(JobError::from_graph_error)?;
                self.check_graph_memory(Graph::measure_encoding(&bytes), bytes.len())?;
                Ok(bytes.into())
            }
        };
        tasks.run_blocking(encode).await
    }

    pub(crate) async fn hash_description(&self, graph: Arc<Graph>) -> Description {
        const MINIMUM_PART_SIZE: u32 = 8192;
        let step_count = graph.step_count() as u32;
        let part_size = step_count.div_ceil(self.options.core_count).max(MINIMUM_PART_SIZE);
        if step_count <= part_size {
            let hashes = self.run_in_place(count_hashed_items(&graph), || graph.compute_hashes());
            return Description { hashes: Arc::new(hashes), graph };
        }
        let hash_part = |start: u32| {
            let (graph, range) = (graph.clone(), start..step_count.min(start + part_size));
            self.tasks.run_blocking(move || graph.compute_partial_hashes(range))
        };
        let parts = join_all((0..step_count).step_by(part_size as usize).map(hash_part)).await;
        let complete = || graph.complete_hashes(parts.into_iter().flatten());
        let hashes = Arc::new(self.run_in_place(count_hashed_items(&graph), complete));
        Description { graph, hashes }
    }

    /// Waits until `reader` may load the description and the report of `entry`. A task must not have
    /// two of these reservations at once.
    pub(crate) async fn reserve_job_read(
        &self,
        reader: BackgroundReader,
        entry: &JobEntry,
    ) -> Reservation {
        let size_bytes = estimate_description_read_bytes(entry) + estimate_report_read_bytes(entry);
        self.reserve_background_memory(reader, entry.spec.tenant, size_bytes).await
    }

    pub(crate) async fn load_job_description(
        &self,
        entry: &JobEntry,
    ) -> Result<Description, JobError> {
        Ok(self.hash_description(self.load_job_graph(entry).await?).await)
    }

    pub(crate) async fn load_job_graph(&self, entry: &JobEntry) -> Result<Arc<Graph>, JobError> {
        if self.control.is_job_released(entry.spec.tenant, entry.id)? {
            return Err(JobError::Released(entry.id));
        }
        self.load_any_job_graph(entry).await
    }

    /// Also reads the description of a released job, until that is removed.
    pub(crate) async fn load_any_job_graph(
        &self,
        entry: &JobEntry,
    ) -> Result<Arc<Graph>, JobError> {
        self.decode_admitted_description(&self.load_job_encoding(entry).await?)
    }

    /// Whether `description` encodes the graph of `entry`, also if an earlier release stored that in
    /// another format.
    pub(crate) async fn has_same_graph(
        &self,
        entry: &JobEntry,
        description: &Bytes,
    ) -> Result<bool, JobError> {
        let is_identical = match &entry.spec.description {
            Attachment::Inline(bytes) => bytes == description,
            Attachment::Stored(handle) => handle.hash == Kind::Blob.hash_bytes(description),
        };
        if is_identical {
            return Ok(true);
        }
        let stored = match self.load_job_encoding(entry).await {
            Ok(stored) if !Graph::has_current_format(&stored) => stored,
            Ok(_) | Err(JobError::Released(_) | JobError::Lost(_)) => return Ok(false),
            Err(error) => return Err(error),
        };
        let (graph, _reservation) = self.decode_description(entry.spec.tenant, &stored)?;
        Ok(self.run_in_place(graph.step_count(), || graph.encode() == *description))
    }

    pub(crate) async fn load_job_encoding(&self, entry: &JobEntry) -> Result<Bytes, JobError> {
        let attachment = &entry.spec.description;
        if let Some(hash) = attachment.find_stored_hash() {
            self.reserve_read_memory(hash, estimate_description_read_bytes(entry)).await;
        }
        let mut result = self.load_attachment(attachment).await;
        if let (Err(_), Attachment::Stored(handle)) = (&result, attachment) {
            let (tenant, hashes) = (entry.spec.tenant, [handle.hash]);
            if self.control.is_job_released(tenant, entry.id)?
                && !self.replication.find_deleted_objects(tenant, &hashes).await.is_empty()
            {
                return Err(JobError::Released(entry.id));
            }
            if self.restore_job_objects(entry.id, &hashes).await {
                result = self.load_attachment(attachment).await;
            }
        }
        if result.is_err() && self.is_attachment_lost(entry.id, attachment).await {
            return Err(JobError::from_lost_description(entry.id));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_client::graph_file::{GraphFile, Retention};
    use serde_json::json;

    #[test]
    fn few_steps_that_share_a_long_operation_are_not_hashed_on_a_runtime_thread() {
        for (length, is_large) in [(10, false), (200_000, true)] {
            let mut text = json!({"name": "0", "text": ""}).to_string();
            for index in 1..100 {
                let step = json!({"name": index.to_string(), "procedure": "0",
                                  "args": ["x".repeat(length)], "inputs": [(index - 1).to_string()]});
                text += &format!("\n{step}");
            }
            let file = GraphFile::parse(text.as_bytes()).unwrap();
            let graph = file.into_graph(Retention::default()).unwrap();
            assert_eq!(count_hashed_items(&graph) >= LARGE_ITEM_COUNT, is_large);
        }
    }
}
