//! The node's log file: its identity, a checkpoint of the state, and the updates since.
//!
//! A checkpoint replaces the whole file atomically, after the table is synced. A crash loses only
//! updates that no message has acknowledged.

use crate::ControlError;
use crate::consensus::{LogUpdate, LogWrite, SavedState};
use crate::migrations::{StateV1, StateV2, StateV3, StateV4};
use crate::state::State;
use bytes::Bytes;
use hashfold_model::{DiskId, NodeIndex, wire};
use hashfold_store::{Disk, Log};
use hashfold_transport::Tasks;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use std::time::Duration;

const LOG_NAME: &str = "control-log";
const FORMAT_VERSION: u8 = 5;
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
}

pub enum LogContents {
    /// The node has never been a member. It may have applied with this nonce.
    Empty(Option<u64>),
    /// The node was a member, and has lost synced data.
    Damaged,
    Intact(SavedState),
}

#[derive(Clone)]
pub struct LogFile {
    log: Log,
}

fn encode_record(record: &LogRecord) -> Bytes {
    wire::encode_versioned(FORMAT_VERSION, record).into()
}

fn decode_record(bytes: &[u8]) -> Result<LogRecord, wire::DecodeError> {
    match bytes.split_first() {
        Some((1, body)) => convert_record::<StateV1>(body),
        Some((2, body)) => convert_record::<StateV2>(body),
        Some((3, body)) => convert_record::<StateV3>(body),
        Some((4, body)) => convert_record::<StateV4>(body),
        _ => wire::decode_versioned(FORMAT_VERSION, bytes),
    }
}

fn convert_record<S: DeserializeOwned + Into<State>>(
    body: &[u8],
) -> Result<LogRecord, wire::DecodeError> {
    Ok(match wire::decode::<LogRecord<S>>(body)? {
        LogRecord::DiskNonce(nonce) => LogRecord::DiskNonce(nonce),
        LogRecord::Checkpoint { disk, state } => {
            LogRecord::Checkpoint { disk, state: state.into() }
        }
        LogRecord::Update(update) => LogRecord::Update(update),
    })
}

/// A full or failing disk only delays `operation`.
pub async fn retry_write<F: Future<Output = hashfold_store::Result<()>>>(
    operation: impl Fn() -> F,
) {
    let mut interval = Duration::from_millis(10);
    while let Err(error) = operation().await {
        tracing::warn!(%error, "cannot write the control log; retrying");
        tokio::time::sleep(interval).await;
        interval = (interval * 2).min(MAX_RETRY_INTERVAL);
    }
}

impl LogFile {
    pub fn open(
        disk: Arc<dyn Disk>,
        local_index: NodeIndex,
        tasks: &Tasks,
    ) -> Result<(Self, LogContents), ControlError> {
        let (log, recovery) = Log::open(disk, LOG_NAME, tasks)?;
        let mut contents = LogContents::Empty(None);
        for bytes in &recovery.records {
            let record = decode_record(bytes)
                .map_err(|error| ControlError::Storage(format!("{LOG_NAME}: {error}")))?;
            match (record, &mut contents) {
                (LogRecord::DiskNonce(nonce), _) => contents = LogContents::Empty(Some(nonce)),
                (LogRecord::Checkpoint { disk: (index, _), .. }, _) if index != local_index => {
                    return Err(ControlError::Storage(format!(
                        "the data directory belongs to node {index}, expected node {local_index}"
                    )));
                }
                (LogRecord::Checkpoint { disk: (_, incarnation), state }, _) => {
                    contents = LogContents::Intact(SavedState::new(incarnation, state, false));
                }
                (LogRecord::Update(update), LogContents::Intact(saved)) => {
                    saved.updates.push(update)
                }
                (LogRecord::Update(_), _) => contents = LogContents::Damaged,
            }
        }
        Ok((Self { log }, if recovery.has_lost_data { LogContents::Damaged } else { contents }))
    }

    pub async fn save_disk_nonce(&self, nonce: u64) {
        self.replace_records(&[LogRecord::DiskNonce(nonce)]).await;
    }

    pub async fn save_admission(&self, disk: DiskId, state: State) {
        self.replace_records(&[LogRecord::Checkpoint { disk, state }]).await;
    }

    /// Returns once `write` is synced.
    pub async fn save_write(self, disk: DiskId, write: LogWrite) {
        let update = LogRecord::Update(write.update);
        if let Some(state) = write.checkpoint {
            self.replace_records(&[LogRecord::Checkpoint { disk, state }, update]).await;
        } else {
            self.log.append(&encode_record(&update));
            retry_write(|| self.log.sync()).await;
        }
    }

    async fn replace_records(&self, records: &[LogRecord]) {
        let records: Vec<Bytes> = records.iter().map(encode_record).collect();
        retry_write(|| self.log.rewrite(records.clone())).await;
    }
}
