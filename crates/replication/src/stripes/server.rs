//! Stores, confirms and serves this node's shards.

use super::StripeStatus;
use super::messages::*;
use crate::TransferMeter;
use crate::objects::UploadWriter;
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use hashfold_model::{Location, NodeIndex, NodeList, Stripe};
use hashfold_store::{Cell, ChunkHashes};
use std::sync::Arc;

pub fn register_handlers(state: &Arc<State>) {
    state.serve(handle_write_cell);
    state.serve(handle_finish_shard);
    state.serve(handle_confirm_shard);
    state.serve(handle_find_parts);
    state.serve(handle_read_hashes);
    state.serve(handle_read_cell);
    state.serve(handle_cache_blob);
    state.serve(handle_reconciliation_request);
}

pub async fn handle_write_cell(
    state: Arc<State>,
    sender: NodeIndex,
    WriteCell { upload, tenant, shard_index, row, sender_speed, cell }: WriteCell,
) -> Option<()> {
    state.incoming_uploads.peer_meters.record_sender_speed(sender, sender_speed);
    let create_writer = || state.store.create_shard_writer(shard_index).map(UploadWriter::Shard);
    let upload = state.open_upload(upload, tenant, create_writer)?;
    let UploadWriter::Shard(writer) = upload.writer.lock().clone()? else { return None };
    let _permit = state.incoming_uploads.write_permits.acquire().await;
    log_storage_error(state.tasks.run_blocking(move || writer.write_cell(row, &cell)).await)
}

async fn handle_finish_shard(
    state: Arc<State>,
    _sender: NodeIndex,
    FinishShard { upload, stripe, chunk_hashes }: FinishShard,
) -> Option<()> {
    let state = &state;
    let sync_shard = |_, writer| async move {
        let UploadWriter::Shard(writer) = writer? else { return None };
        let _write = state.begin_write().await?;
        state.collector.cancel_marks([stripe.handle.hash].into_iter()).await;
        let size_bytes = chunk_hashes.len() as u64;
        let hashes =
            state.run_work(size_bytes, move |_| ChunkHashes::new(stripe.handle, chunk_hashes));
        log_storage_error(writer.finish(stripe, log_storage_error(hashes.await)?).await)?;
        state.reactivate_shards(stripe.handle.hash);
        state.stripes.new_hashes.lock().push(stripe.handle.hash);
        Some(vec![(state.local_index, stripe.handle)])
    };
    state.finish_upload(upload, sync_shard).await.map(drop)
}

async fn handle_confirm_shard(
    state: Arc<State>,
    _sender: NodeIndex,
    ConfirmShard { id, reads_shard }: ConfirmShard,
) -> Option<()> {
    let _write = state.begin_write().await?;
    state.collector.cancel_marks([id.hash].into_iter()).await;
    // A shard that is being dropped must not justify another drop (I8).
    if state.stripes.marked_shards.lock().contains(&id) {
        return None;
    }
    state.reactivate_shards(id.hash);
    let is_present = if reads_shard {
        log_storage_error(state.run_blocking(move |state| state.store.verify_shard(&id)).await)?
    } else {
        state.store.find_shards(&id.hash).iter().any(|shard| shard.get_id() == id)
    };
    is_present.then_some(())
}

async fn handle_find_parts(
    state: Arc<State>,
    _sender: NodeIndex,
    FindParts { stripes }: FindParts,
) -> Option<Vec<Parts>> {
    let find_parts = |state: &State, stripe: &Stripe| {
        let shards = state.find_active_shards(&stripe.handle.hash);
        Parts {
            has_replica: state.has_active_replica(&stripe.handle.hash),
            has_virtual_copy: state.has_virtual_copy(&stripe.handle.hash),
            shards: shards.iter().map(|shard| (shard.stripe.code, shard.index)).collect(),
            has_space_for_shard: state.can_store_blob(stripe.get_shard_bytes()),
            is_lagging: state.is_lagging(),
        }
    };
    Some(
        state
            .run_blocking(move |state| stripes.iter().map(|s| find_parts(state, s)).collect())
            .await,
    )
}

async fn handle_read_hashes(
    state: Arc<State>,
    _reader: NodeIndex,
    ReadShardHashes { id }: ReadShardHashes,
) -> Option<Bytes> {
    let hashes = state.run_blocking(move |state| state.store.read_shard_hashes(&id)).await;
    Some(log_storage_error(hashes)??.bytes().clone())
}

pub async fn handle_read_cell(
    state: Arc<State>,
    reader: NodeIndex,
    ReadCell { id, row, range }: ReadCell,
) -> Option<Cell> {
    let cell = state.run_blocking(move |state| state.store.read_cell(&id, row)).await;
    let Cell { checksum, bytes } = log_storage_error(cell)??;
    let bytes = bytes.slice_ref(bytes.get(range.start as usize..range.end as usize)?);
    if reader != state.local_index {
        state.transfers.sent_bytes.add_bytes(bytes.len());
    }
    Some(Cell { checksum, bytes })
}

async fn handle_cache_blob(
    state: Arc<State>,
    _sender: NodeIndex,
    CacheBlob { handle }: CacheBlob,
) -> Option<()> {
    state.tasks.clone().spawn(async move {
        let location = Location { handle, holders: NodeList::new() };
        state.fetch_objects(vec![location], &TransferMeter::default()).await;
    });
    Some(())
}

async fn handle_reconciliation_request(
    state: Arc<State>,
    _sender: NodeIndex,
    RequestReconciliation { blobs }: RequestReconciliation,
) -> Option<()> {
    let mut queue = state.stripes.queue.lock();
    for (hash, has_changed) in blobs {
        match has_changed {
            true => queue.request_check(hash),
            false => queue.insert_blob(hash, StripeStatus::Unchecked),
        }
    }
    Some(())
}
