//! Runs the tasks that touch the table, off the thread that runs the protocol.

use crate::ControlError;
use crate::backup::CapturedRecords;
use crate::consensus::StateTask;
use crate::entry::Entry;
use crate::shared::Shared;
use crate::snapshot::{copy_records, fetch_snapshot};
use crate::state::{ApplyError, ProposalResult, State};
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub enum TaskResult {
    Applied(State, Vec<ProposalResult>),
    Checkpointed,
    Fetched(State),
    Unchanged,
}

/// Completes the table if necessary, and then runs `task`. Retries until the disk permits both.
/// It never returns after an undecodable entry, which can be neither applied nor skipped.
pub async fn run_task(shared: Arc<Shared>, state: State, task: Option<StateTask>) -> TaskResult {
    loop {
        match attempt_task(&shared, &state, task.as_ref()).await {
            Ok(result) => return result,
            Err(_) if shared.decoding_error.initialized() => std::future::pending().await,
            Err(error) => tracing::warn!(%error, "cannot update the control table; retrying"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn attempt_task(
    shared: &Arc<Shared>,
    state: &State,
    task: Option<&StateTask>,
) -> Result<TaskResult, ControlError> {
    if !shared.table.is_complete() {
        complete_table(shared, state).await?;
    }
    Ok(match task {
        None => TaskResult::Unchanged,
        Some(StateTask::Apply(entries)) => {
            let (applier, state, entries) = (shared.clone(), state.clone(), entries.clone());
            let apply = move || apply_entries(&applier, state, &entries);
            let (state, results) = shared.tasks.run_blocking(apply).await?;
            TaskResult::Applied(state, results)
        }
        Some(StateTask::Checkpoint) => {
            shared.table.sync_through(state.position.index).await?;
            TaskResult::Checkpointed
        }
        // After a failure, the next heartbeat shows whether a snapshot is still needed.
        Some(StateTask::FetchSnapshot(index)) => {
            match fetch_snapshot(shared, state, *index).await {
                Ok(snapshot) => TaskResult::Fetched(snapshot),
                Err(error) => {
                    tracing::warn!(%error, index, "cannot fetch a snapshot");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    TaskResult::Unchanged
                }
            }
        }
    })
}

pub async fn clear_table(shared: &Arc<Shared>) -> Result<(), ControlError> {
    let owner = shared.clone();
    Ok(shared.tasks.run_blocking(move || owner.table.clear_table()).await?)
}

async fn complete_table(shared: &Arc<Shared>, state: &State) -> Result<(), ControlError> {
    if shared.table.is_damaged() {
        clear_table(shared).await?;
    }
    let marker_index = shared.table.read_marker()?;
    if marker_index < state.table_index {
        copy_records(shared, state, marker_index).await?;
    }
    shared.table.set_complete(true);
    Ok(())
}

pub fn apply_entries(
    shared: &Shared,
    mut state: State,
    entries: &[Entry],
) -> Result<(State, Vec<ProposalResult>), ControlError> {
    let mut results = Vec::new();
    // An error leaves the slot empty, which fails the capture.
    let mut capture_slot = shared.capture.lock();
    let (captured, rows) = (capture_slot.take(), RefCell::default());
    let previous_index = state.position.index;
    for entry in entries {
        let mut apply_entry = |table: &_| match captured {
            Some(_) => state.apply_entry(entry, &CapturedRecords { table, rows: &rows }),
            None => state.apply_entry(entry, table),
        };
        let decoded = shared.table.use_table(|table| match apply_entry(table) {
            Ok(results) => Ok(Ok(results)),
            Err(ApplyError::Format(error)) => Ok(Err(error)),
            Err(ApplyError::Storage(error)) => Err(error),
        })?;
        results.extend(decoded.map_err(|error| {
            let index = entry.position.index;
            let error = ControlError::Storage(format!(
                "this release cannot decode the committed entry {index}: {error}"
            ));
            shared.decoding_error.set(error.clone()).ok();
            error
        })?);
    }
    *capture_slot = captured.and_then(|c| c.add_batch(previous_index, &state, rows.into_inner()));
    Ok((state, results))
}

#[cfg(test)]
mod tests {
    use crate::driver::Input;
    use crate::{Bootstrap, Control, ControlOptions, MemoryPermit, NodeDescriptor, hash_token};
    use hashfold_store::SimulatedDisk;
    use hashfold_transport::{Tasks, simulated::SimulatedNetwork};
    use std::{sync::Arc, time::Duration};

    #[tokio::test(start_paused = true)]
    async fn undecodable_entry_is_reported_as_fatal() {
        let descriptor = NodeDescriptor {
            address: "node:1".into(),
            endpoint: String::new(),
            slot_count: 1,
            failure_domain: String::new(),
        };
        let bootstrap = Bootstrap { tenant_name: "test".into(), admin_token_hash: hash_token("t") };
        let (peers, permit) = ([(0, "node:1".into())].into(), Arc::new(MemoryPermit::default()));
        let options = ControlOptions::new(descriptor, peers, Some(bootstrap), 1, permit);
        let (tasks, network) = (Tasks::simulated(), SimulatedNetwork::new(1));
        let (disk, transport) = (Arc::new(SimulatedDisk::new(1)), network.attach(0, &tasks));
        let control = Control::start(options, disk, transport, tasks).await.unwrap();
        control.wait_until_ready().await;
        let (reply, _result) = tokio::sync::oneshot::channel();
        assert!(control.inputs.send(Input::Proposal(vec![250; 4].into(), reply)).await.is_ok());
        let waiting = tokio::time::timeout(Duration::from_secs(60), control.wait_for_fatal_error());
        assert!(waiting.await.unwrap().to_string().contains("cannot decode the committed entry"));
    }
}
