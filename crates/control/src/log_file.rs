//! The node's log file: its identity, a checkpoint of the state, and the updates since.
//!
//! A checkpoint replaces the whole file atomically, after the table is synced. A crash loses only
//! updates that no message has acknowledged.

use crate::consensus::{Location, LogUpdate, LogWrite, SavedState};
use crate::entry::{Payload, flatten_command};
use crate::migrations::{StateContainer, decode_any_version};
use crate::restore::RestoreMark;
use crate::state::{DivergenceReport, State};
use crate::{Command, ControlError};
use bytes::Bytes;
use hashfold_model::{DiskId, NodeIndex, wire};
use hashfold_store::{Disk, Log};
use hashfold_transport::{Tasks, watch};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use std::time::Duration;

const LOG_NAME: &str = "control-log";
pub const FORMAT_VERSION: u8 = 7;
/// Earlier releases saved their peers' sync counts only together with another write.
const FIRST_STAMPED_FORMAT_VERSION: u8 = 4;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum LogRecord<S = State> {
    /// The only record until the node is admitted.
    DiskNonce(u64),
    Checkpoint {
        disk: DiskId,
        state: S,
    },
    Update(LogUpdate),
    /// From format 5, one follows each checkpoint and each move.
    Location(Location),
    RestoreMark(RestoreMark),
    /// Belongs to the mark that follows it.
    RecordCounts(Vec<u8>),
    /// From format 7, the node's last report follows each checkpoint.
    DivergenceReport(DivergenceReport),
}

pub enum LogContents {
    /// The node has never been a member. It may have applied with this nonce.
    Empty(Option<u64>),
    /// The node was a member, and has lost synced data.
    Damaged,
    Intact(SavedState),
    /// The log belongs to a backup that is being restored.
    Marked(SavedState, RestoreMark),
}

#[derive(Clone)]
pub struct LogFile {
    log: Log,
    /// The last update at the opening was from a release that saved every restart of a peer.
    pub has_peer_restarts: bool,
    /// Saved atomically with the checkpoint that replaces a diverged log, since nothing else shows
    /// the divergence afterwards. The committed entries may have it already.
    pub divergence_report: watch::Sender<Option<DivergenceReport>>,
}

fn encode_record(record: &LogRecord) -> Bytes {
    wire::encode_versioned(FORMAT_VERSION, record).into()
}

impl StateContainer for LogRecord {
    fn decode_layout<S: DeserializeOwned + Into<State>>(
        body: &[u8],
    ) -> Result<Self, wire::DecodeError> {
        Ok(match wire::decode::<LogRecord<S>>(body)? {
            LogRecord::DiskNonce(nonce) => Self::DiskNonce(nonce),
            LogRecord::Checkpoint { disk, state } => Self::Checkpoint { disk, state: state.into() },
            LogRecord::Update(update) => Self::Update(update),
            LogRecord::Location(location) => Self::Location(location),
            LogRecord::RestoreMark(mark) => Self::RestoreMark(mark),
            LogRecord::RecordCounts(counts) => Self::RecordCounts(counts),
            LogRecord::DivergenceReport(report) => Self::DivergenceReport(report),
        })
    }
}

/// A full or failing disk only delays `operation`.
async fn retry_write<F: Future<Output = hashfold_store::Result<()>>>(operation: impl Fn() -> F) {
    let mut interval = Duration::from_millis(10);
    while let Err(error) = operation().await {
        tracing::warn!(%error, "cannot write the control log; retrying");
        tokio::time::sleep(interval).await;
        interval = (interval * 2).min(MAX_RETRY_INTERVAL);
    }
}

/// Before format 5, a node recorded a new address only with a command.
fn find_proposed_address(index: NodeIndex, saved: &SavedState) -> Option<String> {
    let entries = saved.updates.iter().flat_map(|update| &update.entries);
    entries.rev().find_map(|entry| {
        let Ok(Payload::Commands(proposals)) = entry.decode_payload() else { return None };
        let own_proposals = proposals.iter().rev().filter(|proposal| proposal.proposer == index);
        let commands = own_proposals.filter_map(|proposal| wire::decode(&proposal.command).ok());
        commands.flat_map(flatten_command).find_map(|command| match command {
            Command::UpdateMember { incarnation, descriptor, .. } => {
                (incarnation == saved.incarnation).then_some(descriptor.address)
            }
            _ => None,
        })
    })
}

impl LogFile {
    pub fn open(
        disk: Arc<dyn Disk>,
        local_index: NodeIndex,
        tasks: &Tasks,
    ) -> Result<(Self, LogContents), ControlError> {
        match Self::open_at_any_index(disk, tasks)? {
            (_, Some(index), _) if index != local_index => Err(ControlError::Storage(format!(
                "the data directory belongs to node {index}, expected node {local_index}"
            ))),
            (log_file, _, contents) => Ok((log_file, contents)),
        }
    }

    /// Also returns the index of the node that wrote the checkpoint.
    pub fn open_at_any_index(
        disk: Arc<dyn Disk>,
        tasks: &Tasks,
    ) -> Result<(Self, Option<NodeIndex>, LogContents), ControlError> {
        let (log, recovery) = Log::open(disk, LOG_NAME, tasks)?;
        let mut contents = LogContents::Empty(None);
        let (mut index, mut location, mut mark) = (None, None, None);
        let (mut record_counts, mut has_peer_restarts) = (None, true);
        let divergence_report = watch::Sender::new(None);
        for bytes in &recovery.records {
            let record = decode_any_version::<LogRecord>(bytes)
                .map_err(|error| ControlError::Storage(format!("{LOG_NAME}: {error}")))?;
            if matches!(record, LogRecord::Checkpoint { .. } | LogRecord::Update(_)) {
                (record_counts, has_peer_restarts) =
                    (None, bytes[0] >= FIRST_STAMPED_FORMAT_VERSION);
            }
            match (record, &mut contents) {
                (LogRecord::DiskNonce(nonce), _) => contents = LogContents::Empty(Some(nonce)),
                (LogRecord::Checkpoint { disk, state }, _) => {
                    index = Some(disk.0);
                    contents = LogContents::Intact(SavedState::new(disk, state, false));
                }
                (LogRecord::Location(latest), _) => location = Some(latest),
                (LogRecord::RestoreMark(latest), _) => {
                    mark = Some(RestoreMark { record_counts: record_counts.take(), ..latest })
                }
                (LogRecord::RecordCounts(counts), _) => record_counts = Some(counts),
                (LogRecord::DivergenceReport(report), _) => {
                    _ = divergence_report.send_replace(Some(report))
                }
                (LogRecord::Update(update), LogContents::Intact(saved)) => {
                    saved.updates.push(update)
                }
                (LogRecord::Update(_), _) => contents = LogContents::Damaged,
            }
        }
        let contents = match contents {
            _ if recovery.has_lost_data => LogContents::Damaged,
            LogContents::Intact(mut saved) => {
                if let Some(location) = location {
                    saved.location = location;
                } else if let Some(address) = index.and_then(|i| find_proposed_address(i, &saved)) {
                    saved.location.address = address;
                }
                match mark {
                    Some(mark) => LogContents::Marked(saved, mark),
                    None => LogContents::Intact(saved),
                }
            }
            contents => contents,
        };
        Ok((Self { log, has_peer_restarts, divergence_report }, index, contents))
    }

    /// Also syncs the header, so that damage to the mark cannot pass for a torn write.
    pub async fn save_restore_mark(&self, mark: RestoreMark) -> hashfold_store::Result<()> {
        if let Some(counts) = mark.record_counts.clone() {
            self.log.append(&encode_record(&LogRecord::RecordCounts(counts)));
        }
        self.log.append(&encode_record(&LogRecord::RestoreMark(mark)));
        self.log.sync().await?;
        self.log.sync_header().await
    }

    pub async fn save_location(&self, location: Location) {
        self.append_record(&LogRecord::Location(location)).await;
    }

    pub async fn save_disk_nonce(&self, nonce: u64) {
        self.replace_records(&[LogRecord::DiskNonce(nonce)]).await;
    }

    pub async fn save_admission(&self, disk: DiskId, location: Location, state: State) {
        self.replace_records(&[
            LogRecord::Checkpoint { disk, state },
            LogRecord::Location(location),
        ])
        .await;
    }

    /// Returns once `write` is synced.
    pub async fn save_write(self, disk: DiskId, location: Location, write: LogWrite) {
        let update = LogRecord::Update(write.update);
        if let Some(state) = write.checkpoint {
            let checkpoint = LogRecord::Checkpoint { disk, state };
            self.replace_records(&[checkpoint, LogRecord::Location(location), update]).await;
        } else {
            self.append_record(&update).await;
        }
    }

    async fn append_record(&self, record: &LogRecord) {
        self.log.append(&encode_record(record));
        retry_write(|| self.log.sync()).await;
    }

    async fn replace_records(&self, records: &[LogRecord]) {
        let report = self.divergence_report.borrow().map(LogRecord::DivergenceReport);
        let records: Vec<Bytes> = records.iter().chain(&report).map(encode_record).collect();
        retry_write(|| self.log.rewrite(records.clone())).await;
    }
}
