//! Deletes the packs that no job has named recently.
//!
//! The control log holds one *pack horizon*. It never passes the renewal time of an unfinished
//! job's coverage, and a coverage behind it is not accepted. A node deletes only fragments that
//! were last renewed before the horizon, so safety does not depend on any clock.
//!
//! Nor does a pack's lifetime depend on a wall clock. A pack is renewed one retention period ahead
//! of the horizon, which the leader advances by the durations that it measures.

use crate::state::State;
use crate::{ArchiveError, Result};
use hashfold_control::Command;
use hashfold_model::REPLICA_COUNT;
use std::sync::Arc;

/// How often in each retention period the horizon advances, and how often a node deletes packs.
const ADVANCE_COUNT: u32 = 192;
const DELETION_COUNT: u64 = 8;

impl State {
    /// The time with which packs are created or renewed.
    pub fn get_renewal_time_ms(&self) -> u64 {
        self.control.get_pack_horizon_ms() + self.get_retention_ms()
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.options.retention.as_millis() as u64
    }

    /// Precedes the first pack. Any origin suits new packs, but those of earlier releases have
    /// wall-clock times.
    pub async fn initialize_horizon(&self) -> Result<()> {
        let is_initialized = || self.control.get_pack_horizon_ms() > 0;
        if !is_initialized() {
            self.control.wait_for_read_barrier().await.map_err(|_| ArchiveError::Unavailable)?;
        }
        if is_initialized() {
            return Ok(());
        }
        let clock_ms = self.options.started_at_ms + self.started_at.elapsed().as_millis() as u64;
        self.propose_horizon(clock_ms.saturating_sub(self.get_retention_ms()).max(1)).await
    }

    async fn propose_horizon(&self, before_ms: u64) -> Result<()> {
        let result = self.control.propose(Command::ExpirePacks { before_ms }).await;
        result.map(drop).map_err(|_| ArchiveError::Unavailable)
    }

    /// Spares the first pack of a new cluster the wait for a log entry.
    async fn initialize_horizon_early(self: Arc<Self>) {
        let mut view = self.view.clone();
        let needs_packs =
            view.wait_for(|view| view.members().len() > 2 * REPLICA_COUNT).await.is_ok();
        if needs_packs
            && self.is_leader()
            && let Err(error) = self.initialize_horizon().await
        {
            tracing::debug!(%error, "the pack horizon was not initialized");
        }
    }

    fn is_leader(&self) -> bool {
        self.control.get_status().leader == Some(self.transport.get_local_index())
    }

    pub async fn run_expiry(self: Arc<Self>) {
        self.tasks.spawn(self.clone().initialize_horizon_early());
        let interval = self.options.retention / ADVANCE_COUNT;
        let mut next_deletion_ms = 1;
        loop {
            // Read before the interval, so that successive leaders cannot count it twice.
            let old_horizon_ms = self.control.get_pack_horizon_ms();
            tokio::time::sleep(interval).await;
            if self.is_leader() {
                let result = match old_horizon_ms {
                    0 => self.initialize_horizon().await,
                    _ => self.propose_horizon(old_horizon_ms + interval.as_millis() as u64).await,
                };
                if let Err(error) = result {
                    tracing::debug!(%error, "the pack horizon was not advanced");
                }
            }
            let (state, horizon_ms) = (self.clone(), self.control.get_pack_horizon_ms());
            if horizon_ms < next_deletion_ms {
                continue;
            }
            let remove = move || {
                state.fragments.remove_expired_fragments(horizon_ms)?;
                state.pack_index.remove_expired_records(horizon_ms)
            };
            match self.tasks.run_blocking(remove).await {
                Ok(()) => next_deletion_ms = horizon_ms + self.get_retention_ms() / DELETION_COUNT,
                Err(error) => tracing::warn!(%error, "cannot delete expired packs"),
            }
        }
    }
}
