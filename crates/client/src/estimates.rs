//! Asks what a graph would cost, without uploading its inputs.

use crate::api::Estimate;
use crate::connection::Request;
use crate::{Client, LocalObject, Result};
use hashfold_model::{Graph, Hash, Kind, Map, Set};
use hyper::Method;

impl Client {
    /// `local_objects` are those that a submission would upload if the tenant lacked them, as from
    /// [`crate::resolve_files`]. `other_sizes` are those of further inputs that it would store.
    pub async fn estimate_graph(
        &self,
        graph: &Graph,
        local_objects: &[LocalObject],
        other_sizes: &Map<Hash, u64>,
    ) -> Result<Estimate> {
        let handles = local_objects.iter().map(|object| object.handle);
        let mut sizes = other_sizes.clone();
        sizes.extend(handles.clone().map(|handle| (handle.hash, handle.size)));
        let lines: Vec<String> = (graph.objects().iter())
            .filter_map(|hash| Some(format!("{hash} {}\n", sizes.get(hash)?)))
            .collect();
        let path = format!("/v1/estimates?size_count={}", lines.len());
        let body = [lines.concat().into_bytes(), graph.encode()].concat();
        let mut estimate: Estimate =
            self.call(&Request::new_binary(Method::POST, path, body.into())).await?;
        // The node counts a missing tree whole, although the tenant may have most of its files.
        let trees: Set<Hash> = (handles.filter(|handle| handle.kind == Kind::Tree))
            .map(|handle| handle.hash)
            .collect();
        if estimate.missing_objects.iter().any(|hash| trees.contains(hash)) {
            let blobs: Vec<Hash> =
                sizes.keys().filter(|hash| !trees.contains(hash)).copied().collect();
            let missing_blobs = self.for_job_inputs().find_missing_objects(&blobs).await?;
            estimate.upload_bytes = missing_blobs.iter().map(|hash| sizes[hash]).sum();
        }
        Ok(estimate)
    }
}
