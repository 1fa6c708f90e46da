//! Lets one node of each grid row read the records of a large batch that its row holds.
//!
//! The sender then exchanges about sqrt(N) messages instead of N, over open connections, and decodes
//! no object record (journal/serial-start.md). It reads itself what a delegate leaves open.

use super::parts::wait_for_part;
use super::{PendingParts, Services};
use crate::rpc::delegation::{LocateObjects, LookUpSteps};
use futures::future::join_all;
use hashfold_model::{
    ClusterView, Handle, Hash, Location, NodeIndex, StepIndex, StepRecord, TenantId,
};
use hashfold_replication::{Effort, LocateError};
use hashfold_transport::Rpc;
use std::{sync::Arc, time::Duration};

/// A paused delegate delays a batch by this long, and by a time for each key of the whole batch.
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
const TIMEOUT_PER_KEY: Duration = Duration::from_micros(2);

/// The indexes of the keys that a delegate reads. Without a delegate, the sender does.
type Share = (Option<NodeIndex>, Vec<u32>);

fn compute_timeout(key_count: usize) -> Duration {
    MIN_TIMEOUT + TIMEOUT_PER_KEY * key_count as u32
}

fn select_keys(keys: &[Hash], indexes: &[u32]) -> Vec<Hash> {
    indexes.iter().map(|index| keys[*index as usize]).collect()
}

impl Services {
    /// The first responsive node of `row` from this node's column, to which it stays connected.
    fn select_delegate(
        &self,
        view: &ClusterView,
        row: NodeIndex,
        width: NodeIndex,
    ) -> Option<NodeIndex> {
        let slow_nodes = self.control.get_slow_nodes();
        (0..width).map(|offset| row * width + (self.index + offset) % width).find(|node| {
            *node != self.index && self.is_reachable(view, *node) && !slow_nodes.contains(*node)
        })
    }

    /// Groups `indexes` by the row of the first holder of their keys.
    fn divide_keys(&self, keys: &[Hash], indexes: Vec<u32>) -> Vec<Share> {
        if indexes.len() < self.options.scale().min_delegated_key_count {
            return vec![(None, indexes)];
        }
        tracing::trace!(target: "mechanism", "delegated reads");
        let view = self.get_view();
        let max_index = view.members().iter().map(|member| member.index).max().unwrap_or(0);
        let width = self.transport.get_grid_width().unwrap_or(max_index.isqrt() + 1);
        let create_share = |row| (self.select_delegate(&view, row, width), Vec::new());
        let mut shares: Vec<Share> = (0..=max_index / width).map(create_share).collect();
        self.run_in_place(indexes.len(), || {
            for index in indexes {
                let holder = view.find_ring_owner(keys[index as usize].get_prefix());
                shares[(holder.unwrap_or(0) / width) as usize].1.push(index);
            }
        });
        shares.retain(|(_, indexes)| !indexes.is_empty());
        shares
    }

    /// Returns `None` if there is no `delegate`, or it does not reply.
    async fn call_delegate<R: Rpc>(
        &self,
        delegate: Option<NodeIndex>,
        create_request: impl FnOnce() -> R,
        timeout: Duration,
    ) -> Option<R::Reply> {
        self.transport.call(delegate?, create_request(), timeout).await.ok()
    }

    /// Like `Replication::locate_objects`, in parallel parts.
    pub(crate) async fn locate_in_parts(
        &self,
        tenant: Option<TenantId>,
        hashes: &[Hash],
    ) -> Vec<Result<Location, LocateError>> {
        let view_version = self.get_view().version();
        let closed_epoch = tenant.map_or(0, |tenant| self.get_closed_epoch(tenant));
        let shares = self.divide_keys(hashes, (0..hashes.len() as u32).collect());
        let replies = join_all(shares.iter().map(|(delegate, indexes)| {
            let create_request = move || {
                let keys = select_keys(hashes, indexes);
                LocateObjects { keys, tenant, view_version, closed_epoch }
            };
            self.call_delegate(*delegate, create_request, compute_timeout(hashes.len()))
        }));
        let (replies, mut results) =
            (replies.await, vec![Err(LocateError::Unavailable); hashes.len()]);
        for ((_, indexes), reply) in shares.iter().zip(replies) {
            for (offset, (kind, size, holders)) in reply.into_iter().flatten() {
                let index = indexes[offset as usize] as usize;
                let handle = Handle { kind, size, hash: hashes[index] };
                results[index] = Ok(Location { handle, holders });
            }
        }
        // Only this node decides that an object is unknown or unreachable.
        let misses = (0..).zip(&results).filter(|(_, result)| result.is_err());
        let misses: Vec<u32> = misses.map(|(index, _)| index).collect();
        for part in self.start_locating(tenant, select_keys(hashes, &misses)) {
            for (offset, result) in part.await {
                results[misses[offset as usize] as usize] = result;
            }
        }
        results
    }

    fn start_locating(
        &self,
        tenant: Option<TenantId>,
        hashes: Vec<Hash>,
    ) -> PendingParts<Result<Location, LocateError>> {
        let locate = move |services: Services, indexes: Vec<u32>, hashes: Vec<Hash>| async move {
            let results = services.replication.locate_objects(tenant, &hashes).await;
            indexes.into_iter().zip(results).collect()
        };
        let indexes = (0..hashes.len() as u32).collect();
        self.start_parts(&Arc::new(hashes), indexes, locate)
    }

    pub(crate) async fn serve_locations(
        self,
        request: LocateObjects,
    ) -> <LocateObjects as Rpc>::Reply {
        let LocateObjects { keys, tenant, view_version, closed_epoch } = request;
        // It could take an object for granted that the sender knows to be removed.
        if self.get_view().version() < view_version
            || tenant.is_some_and(|tenant| self.get_closed_epoch(tenant) < closed_epoch)
        {
            return Vec::new();
        }
        let describe = |(offset, result): (u32, Result<Location, _>)| {
            let Location { handle, holders } = result.ok()?;
            Some((offset, (handle.kind, handle.size, holders)))
        };
        let parts = join_all(self.start_locating(tenant, keys)).await;
        let mut reply = Vec::from_iter(parts.into_iter().flatten().filter_map(describe));
        // The sender then fills its table in order.
        reply.sort_unstable_by_key(|(offset, _)| *offset);
        reply
    }

    /// Reads the records of the `steps` among `hashes` in the background, and passes those of each part
    /// to `convert`.
    pub(crate) fn start_step_reads<R: Send + 'static>(
        &self,
        hashes: &Arc<Vec<Hash>>,
        steps: Vec<StepIndex>,
        convert: impl ConvertRecords<R>,
    ) -> PendingParts<R> {
        let (timeout, mut parts) = (compute_timeout(steps.len()), Vec::new());
        for (delegate, steps) in self.divide_keys(hashes, steps) {
            if delegate.is_none() {
                parts.extend(self.start_local_step_reads(hashes, steps, convert.clone()));
                continue;
            }
            let (services, hashes, convert) = (self.clone(), hashes.clone(), convert.clone());
            let result = self.tasks.spawn_with_result(async move {
                let create_request = || LookUpSteps { keys: select_keys(&hashes, &steps) };
                let Some(mut records) =
                    services.call_delegate(delegate, create_request, timeout).await
                else {
                    let parts = services.start_local_step_reads(&hashes, steps, convert);
                    return join_all(parts).await.into_iter().flatten().collect();
                };
                records.iter_mut().for_each(|(offset, _)| *offset = steps[*offset as usize]);
                convert(&services, records)
            });
            parts.push(wait_for_part(result));
        }
        parts
    }

    fn start_local_step_reads<R: Send + 'static>(
        &self,
        hashes: &Arc<Vec<Hash>>,
        steps: Vec<StepIndex>,
        convert: impl ConvertRecords<R>,
    ) -> PendingParts<R> {
        self.start_parts(hashes, steps, move |services, steps, keys| async move {
            let records = services.replication.read_step_records(&keys, Effort::Fast).await;
            let found =
                records.into_iter().zip(steps).filter_map(|(record, step)| Some((step, record?)));
            convert(&services, found.collect())
        })
    }

    pub(crate) async fn serve_lookups(
        self,
        LookUpSteps { keys }: LookUpSteps,
    ) -> Vec<(u32, StepRecord)> {
        let offsets = (0..keys.len() as u32).collect();
        let parts =
            self.start_local_step_reads(&Arc::new(keys), offsets, |_: &Services, records| records);
        join_all(parts).await.into_iter().flatten().collect()
    }
}

pub(crate) trait ConvertRecords<R>:
    FnOnce(&Services, Vec<(StepIndex, StepRecord)>) -> Vec<(StepIndex, R)> + Clone + Send + 'static
{
}

impl<R, F> ConvertRecords<R> for F where
    F: FnOnce(&Services, Vec<(StepIndex, StepRecord)>) -> Vec<(StepIndex, R)>
        + Clone
        + Send
        + 'static
{
}
