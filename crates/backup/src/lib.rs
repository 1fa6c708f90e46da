//! Continuous backup to a bucket, and its restore into a new cluster. `docs/backups.md` describes both.
//!
//! - `format` and `repository` define the files in the bucket, which `encryption` protects.
//! - `chain` reads the manifests through checkpoints, and `state` saves the control state as a delta.
//! - `driver` selects one node, whose `session` appends manifests through its `writer`.
//! - `relay` lets the driver reach the bucket through another node.
//! - `collector` reads the records of all nodes, and `segments` moves the objects' bytes.
//! - `prune` replaces old manifests with a base, and deletes the files that nothing needs.
//! - `restore` founds a cluster from the manifests, and loads it.

mod chain;
mod collector;
mod driver;
mod encryption;
mod format;
mod prune;
mod relay;
mod repository;
mod restore;
mod retry;
mod scratch;
mod segments;
mod session;
mod state;
mod writer;

pub use driver::{BackupProgress, DriverMetrics};
pub use encryption::BackupKey;
pub use prune::{PruneRequest, PruneStatus};
pub use repository::{Bucket, BucketProvider, ListingPage, ListingRequest};
pub use restore::{Restore, RestoreMode};
pub use scratch::remove_scratch_tables;

use bytes::Bytes;
use hashfold_control::{Control, ControlError};
use hashfold_replication::{Replication, Unavailable};
use hashfold_store::Disk;
use hashfold_transport::{Tasks, Transport};
use repository::Repository;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, atomic::AtomicU32};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BackupError {
    /// A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The bucket's settings or contents must change first.
    #[error("{0}")]
    Invalid(String),
}

pub type Result<T, E = BackupError> = std::result::Result<T, E>;

impl From<ControlError> for BackupError {
    fn from(error: ControlError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<hashfold_store::Error> for BackupError {
    fn from(error: hashfold_store::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<Unavailable> for BackupError {
    fn from(error: Unavailable) -> Self {
        Self::Unavailable(error.to_string())
    }
}

fn read_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// What a node needs to use buckets, also before it has started.
#[derive(Clone)]
pub struct BackupOptions {
    pub key: BackupKey,
    pub provider: Arc<dyn BucketProvider>,
    /// For temporary tables.
    pub disk: Arc<dyn Disk>,
    pub tasks: Tasks,
}

const DESTINATION_NAME: &str = "destination";

impl BackupOptions {
    /// The form of a [`BucketProvider`]'s `description` in the control log and in requests.
    pub fn encrypt_destination(&self, description: &[u8]) -> Bytes {
        self.key.encrypt(DESTINATION_NAME, description)
    }

    pub fn decrypt_destination(&self, destination: &[u8]) -> Result<Bytes> {
        self.key.decrypt(DESTINATION_NAME, destination.to_vec()).ok_or_else(|| {
            BackupError::Invalid("the backup's settings were encrypted with another CA key".into())
        })
    }

    fn open_repository(&self, destination: &[u8]) -> Result<Repository> {
        let bucket = self.provider.open_bucket(&self.decrypt_destination(destination)?)?;
        Ok(Repository {
            bucket,
            key: self.key.clone(),
            tasks: self.tasks.clone(),
            retry_timeout: Duration::ZERO,
        })
    }
}

/// One node's part in the backup. Until one is started, it sends no message and keeps no change.
pub struct Backup {
    pub options: BackupOptions,
    control: Control,
    replication: Replication,
    transport: Transport,
    driver: driver::DriverState,
    transfer_permits: segments::TransferPermits,
    /// The node that sends the driver's requests to the bucket.
    relay_node: Arc<AtomicU32>,
}

impl std::fmt::Debug for Backup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Backup").finish_non_exhaustive()
    }
}

impl Backup {
    pub fn start(
        options: BackupOptions,
        control: Control,
        replication: Replication,
        transport: Transport,
    ) -> Arc<Self> {
        let transfer_permits = segments::TransferPermits::default();
        let driver = driver::DriverState::default();
        let relay_node = Arc::new(transport.get_local_index().into());
        let backup = Arc::new(Self {
            options,
            control,
            replication,
            transport,
            driver,
            transfer_permits,
            relay_node,
        });
        backup.transport.register_weakly(&backup, collector::handle_export);
        backup.transport.register_weakly(&backup, driver::handle_wait);
        backup.transport.register_weakly(&backup, prune::handle_prune);
        backup.transport.register_weakly(&backup, relay::handle_request);
        backup.transport.register_weakly(&backup, segments::handle_upload);
        backup.transport.register_weakly(&backup, segments::handle_restore);
        backup.options.tasks.spawn(backup.clone().run_driver());
        backup
    }

    /// Fails unless the server enforces conditional writes, and no other cluster has written there.
    pub async fn check_destination(&self, destination: &[u8]) -> Result<()> {
        let repository = self.options.open_repository(destination)?;
        repository.read_own_head(self.control.get_cluster_id()).await?;
        repository.check_conditional_writes().await
    }

    fn get_view(&self) -> Arc<hashfold_model::ClusterView> {
        self.control.subscribe_view().borrow().clone()
    }
}

/// Declares a request on the bulk lane.
macro_rules! define_rpc {
    ($request:ty, $method:literal, $reply:ty) => {
        impl hashfold_transport::Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: hashfold_transport::Lane = hashfold_transport::Lane::Bulk;
            type Reply = $reply;
        }
    };
}
use define_rpc;
