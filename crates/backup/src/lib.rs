//! Continuous backup to a bucket, and its restore into a new cluster. `docs/backups.md` describes both.
//!
//! - `format` and `repository` define the files in the bucket, which `encryption` protects.
//! - `driver` selects one node, whose `session` appends a manifest after each complete round.
//! - `relay` lets the driver reach the bucket through another node.
//! - `collector` reads the records of all nodes, and `segments` moves the objects' bytes.
//! - `restore` founds a cluster from the manifests, and loads it.

mod collector;
mod driver;
mod encryption;
mod format;
mod relay;
mod repository;
mod restore;
mod scratch;
mod segments;
mod session;

pub use driver::BackupProgress;
pub use encryption::BackupKey;
pub use repository::{Bucket, BucketProvider};
pub use restore::Restore;
pub use scratch::remove_scratch_tables;

use bytes::Bytes;
use hashfold_control::{Control, ControlError};
use hashfold_replication::{Replication, Unavailable};
use hashfold_store::Disk;
use hashfold_transport::{Tasks, Transport};
use repository::Repository;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, atomic::AtomicU32};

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
        Ok(Repository { bucket, key: self.key.clone(), tasks: self.tasks.clone() })
    }
}

/// One node's part in the backup. Until one is started, it sends no message and keeps no change.
pub struct Backup {
    pub options: BackupOptions,
    control: Control,
    replication: Replication,
    transport: Transport,
    driver: driver::DriverState,
    transfer_permits: tokio::sync::Semaphore,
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
        let transfer_permits = tokio::sync::Semaphore::new(segments::NODE_TRANSFER_COUNT);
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
        backup.transport.register_weakly(&backup, relay::handle_request);
        backup.transport.register_weakly(&backup, segments::handle_upload);
        backup.transport.register_weakly(&backup, segments::handle_restore);
        backup.options.tasks.spawn(backup.clone().run_driver());
        backup
    }

    /// Fails unless the server enforces conditional writes, and no other cluster has written there.
    pub async fn check_destination(&self, destination: &[u8]) -> Result<()> {
        let repository = self.options.open_repository(destination)?;
        let manifest_count = repository.count_manifests().await?;
        repository.check_writer(manifest_count, self.control.get_cluster_id()).await?;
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
