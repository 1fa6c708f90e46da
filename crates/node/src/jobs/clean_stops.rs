//! Tells the control log which jobs lost their coordinator to a shutdown, and not to a failure.
//!
//! When a whole cluster stops, no entry can be committed. So a node writes its jobs to its own disk,
//! and proposes them after its next start.

use super::Jobs;
use crate::logging::LogError;
use hashfold_control::Command;
use hashfold_model::{JobId, wire};
use hashfold_store::Log;
use std::{collections::BTreeSet, time::Duration};

const LOG_NAME: &str = "clean-stops";
const FORMAT_VERSION: u8 = 1;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A job, and the epoch in which this node coordinated it.
type CleanStop = (JobId, u32);

impl Jobs {
    /// Call it just before the node's tasks are shut down on purpose.
    pub async fn record_clean_stop(&self) -> hashfold_store::Result<()> {
        let entries = self.control.list_unfinished_jobs();
        let own_entries = entries.iter().filter(|entry| entry.coordinator == self.index);
        let mut stops = BTreeSet::from_iter(own_entries.map(|entry| (entry.id, entry.epoch)));
        if stops.is_empty() {
            return Ok(());
        }
        let (log, earlier_stops) = self.open_clean_stops()?;
        stops.extend(earlier_stops.into_iter().filter(|stop| self.is_unreported(stop)));
        let encode = |stop| wire::encode_versioned(FORMAT_VERSION, stop).into();
        log.rewrite(stops.iter().map(encode).collect()).await
    }

    /// A stop whose record is damaged counts as a failure.
    fn open_clean_stops(&self) -> hashfold_store::Result<(Log, Vec<CleanStop>)> {
        let (log, recovery) = Log::open(self.disk.clone(), LOG_NAME, &self.tasks)?;
        let records = recovery.records.iter();
        let stops = records.filter_map(|bytes| wire::decode_versioned(FORMAT_VERSION, bytes).ok());
        Ok((log, stops.collect()))
    }

    fn is_unreported(&self, &(job, epoch): &CleanStop) -> bool {
        self.control.find_unfinished_job(job).is_some()
            && !self.control.is_job_epoch_clean(job, epoch)
    }

    /// Proposes the stops of this node's earlier processes.
    pub(super) fn report_clean_stops(&self) {
        if !self.disk.list_files(LOG_NAME).is_ok_and(|suffixes| !suffixes.is_empty()) {
            return;
        }
        let Some((_, mut stops)) = self.open_clean_stops().log_error("read the clean stops") else {
            return;
        };
        let jobs = self.clone();
        self.tasks.spawn(async move {
            jobs.control.wait_until_ready().await;
            stops.retain(|stop| jobs.is_unreported(stop));
            let create_command =
                |&(job, epoch): &CleanStop| Command::RecordCleanStop { job, epoch };
            let command = Command::Batch(stops.iter().map(create_command).collect());
            while !stops.is_empty() && jobs.control.propose(command.clone()).await.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        });
    }
}
