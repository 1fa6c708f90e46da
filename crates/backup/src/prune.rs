//! Frees the files that no retained manifest needs. `docs/internals/backups.md` has the safety argument.
//!
//! A prune runs inside the driver's session and ends with it, since only that session's catalog has
//! forgotten the removed objects.

mod compaction;
mod sweep;

use crate::driver::WAIT_TIMEOUT;
use crate::repository::Repository;
use crate::retry::OPERATION_RETRY_TIMEOUT;
use crate::session::Catalog;
use crate::writer::ManifestWriter;
use crate::{Backup, BackupError, Result, read_clock_ms};
use bytes::Bytes;
use compaction::Compaction;
use hashfold_model::NodeIndex;
use hashfold_transport::{Lane, Rpc, watch};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::timeout;

/// The results that are kept for their callers' next requests.
const MAX_RESULT_COUNT: usize = 16;

/// Starts a prune, or waits a few seconds for the one with the same `id`.
#[derive(Clone, Serialize, Deserialize)]
pub struct PruneRequest {
    pub id: u64,
    pub keep: Duration,
    pub destination: Bytes,
    /// The same prefix as `destination`, with credentials that may delete.
    pub deletion_destination: Bytes,
}

impl Rpc for PruneRequest {
    const METHOD: u16 = 605;
    const LANE: Lane = Lane::Small;
    type Reply = Result<PruneStatus>;
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PruneStatus {
    Unfinished { delay_cause: Option<String> },
    Finished { deleted_file_count: u64 },
}

/// `destination` is `None` while no session accepts a request.
#[derive(Default)]
pub struct PruneSlot {
    destination: Option<Bytes>,
    running: Option<PruneRequest>,
    /// The ID of each recent request, with the number of files that it has deleted.
    results: VecDeque<(u64, Result<u64>)>,
}

impl PruneSlot {
    /// A result is returned once, so that a later request with `id` starts another prune.
    fn take_result(&mut self, id: u64) -> Option<Result<u64>> {
        let index = self.results.iter().position(|(known_id, _)| *known_id == id)?;
        Some(self.results.remove(index)?.1)
    }
}

pub async fn handle_prune(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    request: PruneRequest,
) -> Result<PruneStatus> {
    let slot = &backup.driver.prune_slot;
    let wait_for_result = async {
        let mut changes = slot.subscribe();
        loop {
            let mut result = None;
            slot.send_if_modified(|slot| {
                result = slot.take_result(request.id);
                let is_started = result.is_none()
                    && slot.running.is_none()
                    && slot.destination.as_ref() == Some(&request.destination);
                if is_started {
                    slot.running = Some(request.clone());
                }
                is_started
            });
            if let Some(result) = result {
                return result;
            }
            _ = changes.changed().await;
        }
    };
    if let Ok(result) = timeout(WAIT_TIMEOUT, wait_for_result).await {
        return Ok(PruneStatus::Finished { deleted_file_count: result? });
    }
    let (has_session, error) =
        (slot.borrow().destination.is_some(), backup.driver.progress.borrow().error.clone());
    match error {
        Some(error) if !has_session => Err(error),
        error => Ok(PruneStatus::Unfinished { delay_cause: error.map(|error| error.to_string()) }),
    }
}

/// Closes the slot when the session ends.
struct SlotGuard<'a>(&'a watch::Sender<PruneSlot>);

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|slot| (slot.destination, slot.running) = (None, None));
    }
}

/// Fails if the session is fenced. The caller's next request then starts the prune in a new session.
pub async fn run_prunes(writer: &Arc<ManifestWriter>, catalog: &Catalog) -> Result<Infallible> {
    let SlotGuard(slot) = &SlotGuard(&writer.backup.driver.prune_slot);
    slot.send_modify(|slot| slot.destination = Some(writer.destination.clone()));
    let mut changes = slot.subscribe();
    loop {
        let request = changes.borrow_and_update().running.clone();
        let Some(request) = request else {
            _ = changes.changed().await;
            continue;
        };
        let result = run_prune(writer, catalog, &request).await;
        match &result {
            Ok(deleted_file_count) => tracing::info!(deleted_file_count, "the backup is pruned"),
            Err(error) => {
                // A successor may have caused `error`, also by deleting the files that this prune reads.
                writer.check_fence().await?;
                tracing::warn!(%error, "cannot prune the backup");
            }
        }
        slot.send_modify(|slot| {
            slot.running = None;
            slot.results.truncate(MAX_RESULT_COUNT - 1);
            slot.results.push_front((request.id, result));
        });
    }
}

/// Returns the number of deleted files.
async fn run_prune(
    writer: &Arc<ManifestWriter>,
    catalog: &Catalog,
    request: &PruneRequest,
) -> Result<u64> {
    let (backup, keep_ms) =
        (&writer.backup, request.keep.as_millis().try_into().unwrap_or(u64::MAX));
    let repository =
        &Repository { retry_timeout: OPERATION_RETRY_TIMEOUT, ..writer.repository.clone() };
    // The bucket then has each removal that was confirmed before the request.
    backup.driver.wait_for_complete_round().await;
    let head = writer.append_manifest(|next| next.generation += 1).await?;
    let horizon = repository.find_head_at(&head, read_clock_ms().saturating_sub(keep_ms)).await?;
    let mut compaction = None;
    if let Some(horizon) = horizon.filter(|h| h.sequence_number > head.manifest.get_base_number()) {
        let started =
            compaction.insert(Compaction::start(writer, repository, &head, &horizon).await?);
        started.read_later_records(&writer.get_head()).await?;
        started.forget_removed_objects(catalog).await?;
    }
    // Afterwards, the manifests have each record that the session has read while its catalog had the
    // removed objects, and each file of an earlier generation that it will ever refer to.
    backup.driver.wait_for_complete_round().await;
    if let Some(mut compaction) = compaction {
        compaction.read_later_records(&writer.get_head()).await?;
        let base = compaction.write_base().await?;
        // A tombstone may then revoke a later upload, which the operator can still keep.
        if backup.control.has_open_divergence() {
            let message = "the control log has an open divergence; acknowledge it before a prune";
            return Err(BackupError::Invalid(message.into()));
        }
        writer.append_manifest(|next| next.base = Some(base)).await?;
    }
    let deleter = backup.open_relayed_repository(&request.deletion_destination)?;
    sweep::delete_unreachable_files(&backup.options, repository, &deleter, &writer.get_head()).await
}

impl Backup {
    /// The caller repeats it with the same `request` while the prune is unfinished.
    pub async fn prune(&self, request: PruneRequest) -> Result<PruneStatus> {
        self.call_driver(request).await.unwrap_or_else(|| {
            Err(BackupError::Unavailable("the node that writes the backup does not answer".into()))
        })
    }
}
