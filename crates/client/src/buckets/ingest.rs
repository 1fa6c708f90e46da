//! Makes the nodes store a bucket's objects. Each object is read by its first holder, which is
//! planned as for an upload.

use super::decode_list;
use super::dispatch::split_batches;
use crate::api::{Bucket, BucketIngestRequest, BucketObject, ErrorCode, ObjectRecord};
use crate::graph_file::{GraphFile, Retention};
use crate::placement::UploadPlacement;
use crate::upload::{MAX_UPLOAD_ATTEMPT_COUNT, MIN_PLANNED_BYTES};
use crate::{Client, ClientError, LocalObject, Progress, Result, Source};
use bytes::Bytes;
use hashfold_model::{ClusterView, Handle, Hash, Kind, Map, Position};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The objects that one URL names.
pub(super) struct BucketInput<'a> {
    pub url: &'a Path,
    pub objects: &'a [BucketObject],
    pub is_tree: bool,
}

/// Replaces the hash of an object that has not been read yet. It is equal on every night, so that
/// new versions go to the homes of the old ones.
fn derive_placeholder(name: impl AsRef<Path>) -> Hash {
    Kind::Blob.hash_bytes(name.as_ref().as_os_str().as_encoded_bytes())
}

/// Returns a position for each object of `inputs`, whose URLs are in `file` lines of `graph`.
pub(super) fn plan_bucket_positions(
    inputs: &[BucketInput<'_>],
    graph: Option<&GraphFile<'_>>,
    view: &ClusterView,
) -> Vec<Position> {
    let total_bytes: u64 = inputs.iter().flat_map(|input| input.objects).map(|o| o.size).sum();
    let graph = graph.filter(|_| total_bytes >= MIN_PLANNED_BYTES);
    let files = graph.map(GraphFile::list_files).unwrap_or_default();
    let consumers: Map<Hash, _> =
        files.iter().rev().map(|file| (derive_placeholder(file.path), file.consumer)).collect();
    let mut blobs = Vec::new();
    for BucketInput { url, objects, is_tree } in inputs {
        let input_hash = derive_placeholder(url);
        let consumer = consumers.get(&input_hash).copied().flatten();
        blobs.extend(objects.iter().map(|object| {
            let hash = if *is_tree { derive_placeholder(&object.key) } else { input_hash };
            let handle = Handle { kind: Kind::Blob, size: object.size, hash };
            LocalObject { handle, source: Source::Memory(Bytes::new()), consumer }
        }));
    }
    // An error in the graph is reported when it is submitted.
    let graph = graph.cloned().and_then(|mut graph| {
        files.iter().for_each(|file| graph.resolve_file(file.line, derive_placeholder(file.path)));
        graph.into_graph(Retention::Outputs).ok()
    });
    UploadPlacement::new(&blobs, graph.as_ref(), view).into_positions(None)
}

impl Client {
    /// Stores `objects` durably, and calls `on_stored` with the index and hash of each. It does so
    /// for some of them even if it fails, so that the caller can continue later. Consecutive
    /// objects share their holders.
    pub async fn ingest_bucket_objects(
        &self,
        bucket: &Bucket,
        objects: &[BucketObject],
        on_stored: &(dyn Fn(usize, Hash) + Sync),
    ) -> Result<()> {
        let inputs = [BucketInput { url: Path::new(""), objects, is_tree: true }];
        let plan_positions = |view: &ClusterView| plan_bucket_positions(&inputs, None, view);
        self.ingest_at_positions(bucket, objects, plan_positions, on_stored).await
    }

    pub(super) async fn ingest_at_positions(
        &self,
        bucket: &Bucket,
        objects: &[BucketObject],
        plan_positions: impl FnOnce(&ClusterView) -> Vec<Position>,
        on_stored: &(dyn Fn(usize, Hash) + Sync),
    ) -> Result<()> {
        let total_bytes = objects.iter().map(|object| object.size).sum();
        self.report_progress(Progress::UploadStarted { total_bytes });
        if objects.is_empty() {
            return Ok(());
        }
        let (dispatcher, epoch) =
            tokio::try_join!(self.create_dispatcher(), self.get_removal_epoch())?;
        let mut runs = BTreeMap::<Position, Vec<usize>>::new();
        for (index, position) in plan_positions(&dispatcher.view).into_iter().enumerate() {
            runs.entry(position).or_default().push(index);
        }
        let mut batches = Vec::new();
        for (position, indexes) in &runs {
            let sizes = Vec::from_iter(indexes.iter().map(|index| objects[*index].size));
            let holders = dispatcher.view.select_holders(*position);
            let ranges = split_batches(&sizes, usize::MAX).into_iter();
            batches.extend(
                ranges.map(|range| ((*position, indexes[range].to_vec()), holders.clone())),
            );
        }
        let epoch = &AtomicU64::new(epoch);
        let send_batch = |(position, indexes): (Position, Vec<usize>), node_urls: Vec<String>| async move {
            let request = BucketIngestRequest {
                bucket: bucket.clone(),
                objects: indexes.iter().map(|index| objects[*index].clone()).collect(),
                is_input: self.sends_inputs,
                epoch: None,
                position: Some(position),
            };
            let byte_count = request.objects.iter().map(|object| object.size).sum();
            let records = self.ingest_batch(request, epoch, &node_urls).await?;
            indexes
                .into_iter()
                .zip(records)
                .for_each(|(index, record)| on_stored(index, record.hash));
            self.report_progress(Progress::Uploaded { byte_count });
            Ok(())
        };
        dispatcher.send_batches(batches, send_batch).await
    }

    /// `epoch` is the latest removal epoch that this import has read.
    async fn ingest_batch(
        &self,
        mut request: BucketIngestRequest,
        epoch: &AtomicU64,
        node_urls: &[String],
    ) -> Result<Vec<ObjectRecord>> {
        let (object_count, mut attempt_count) = (request.objects.len(), 0);
        loop {
            request.epoch = Some(epoch.load(Relaxed));
            let decode = |body: Bytes| decode_list(&body, object_count);
            attempt_count += 1;
            match self.call_bucket_route("ingest", &request, node_urls, decode).await {
                // A removal took one of the blobs since that epoch.
                Err(ClientError::Rejected(body))
                    if body.code == ErrorCode::Conflict
                        && !body.hashes.is_empty()
                        && attempt_count < MAX_UPLOAD_ATTEMPT_COUNT => {}
                result => return result,
            }
            epoch.store(self.get_removal_epoch().await?, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Member;

    /// The inputs arrive by level, so runs of consecutive objects would split every chain.
    #[test]
    fn objects_of_a_chain_share_their_first_holder() {
        let (chain_count, object_count) = (8, 160);
        let mut text = String::from("{\"name\": \"module\", \"file\": \"module.wasm\"}\n");
        let urls = Vec::from_iter((0..object_count).map(|index| format!("s3://data/{index}")));
        for (index, url) in urls.iter().enumerate() {
            let mut inputs = vec![format!("input-{index}")];
            inputs.extend(index.checked_sub(chain_count).map(|step| format!("step-{step}")));
            let file = serde_json::json!({"name": inputs[0], "file": url});
            let name = format!("step-{index}");
            let step = serde_json::json!({"name": name, "procedure": "module", "inputs": inputs});
            text += &format!("{file}\n{step}\n");
        }
        let graph = GraphFile::parse(text.as_bytes()).unwrap();
        let objects = [BucketObject { key: String::new(), size: 1 << 20, version: String::new() }];
        let inputs = urls.iter().map(|url| BucketInput {
            url: url.as_ref(),
            objects: &objects,
            is_tree: false,
        });
        let members = (0..8).map(|index| Member { slot_count: 1, ..Member::new_voter(index) });
        let view = ClusterView::new(1, members.collect());
        let positions = plan_bucket_positions(&Vec::from_iter(inputs), Some(&graph), &view);
        let mut holders = Vec::from_iter(positions.iter().map(|at| view.select_holders(*at)[0]));
        assert_eq!(holders[chain_count..], holders[..object_count - chain_count]);
        holders[..chain_count].sort_unstable();
        assert_eq!(holders[..chain_count], [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}
