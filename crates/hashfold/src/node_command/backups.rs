//! Starts a node with its backup service, after any restore from a bucket.

use super::configuration::Configuration;
use anyhow::{Context, Result, anyhow};
use hashfold_backup::{
    Backup, BackupKey, BackupOptions, Restore, RestoreMode, remove_scratch_tables,
};
use hashfold_client::api::BackupDestination;
use hashfold_control::Control;
use hashfold_gateway::S3Provider;
use hashfold_model::Engine;
use hashfold_node::{Node, NodeOptions, Services};
use hashfold_store::Disk;
use hashfold_transport::{Tasks, Transport};
use std::{sync::Arc, time::UNIX_EPOCH};

fn convert_to_ms(time: humantime::Timestamp) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub async fn start_node(
    configuration: &Configuration,
    key: BackupKey,
    mut options: NodeOptions,
    disk: Arc<dyn Disk>,
    transport: Transport,
    tasks: Tasks,
    engine: Arc<dyn Engine>,
) -> Result<(Node, Arc<Backup>)> {
    remove_scratch_tables(&*disk)?;
    let provider = Arc::new(S3Provider::new(configuration.bucket_endpoints.clone()));
    let backup_options = BackupOptions { key, provider, disk: disk.clone(), tasks: tasks.clone() };
    let mut restore = None;
    if let Some(url) = &configuration.restore_url {
        let description = serde_json::to_vec(&BackupDestination::from_url(url)?)?;
        let mode = match configuration.takes_over {
            true => RestoreMode::TakeOver,
            false => RestoreMode::Copy {
                time_ms: configuration.restore_time.map_or(u64::MAX, convert_to_ms),
            },
        };
        let source = Restore::new(backup_options.clone(), &description, mode)?;
        options.control.image_source = Some(restore.insert(Arc::new(source)).clone());
    }
    let (is_first_seed, mut started_backup) = (options.control.bootstrap.is_some(), None);
    let prepare = async |services: Services| {
        let (control, replication) = (services.control().clone(), services.replication().clone());
        let backup =
            Backup::start(backup_options, control, replication, services.transport().clone());
        if let Some(restore) = &restore {
            restore.finish(&backup, is_first_seed).await.context("cannot restore the backup")?;
        }
        started_backup = Some(backup);
        anyhow::Ok(())
    };
    let node = Node::start_after(options, disk, transport, tasks, engine, prepare).await?;
    Ok((node, started_backup.expect("the node has run `prepare`")))
}

/// Resolves if the cluster is still being restored. This node's jobs would then miss their inputs.
pub async fn wait_for_unfinished_restore(control: &Control) -> anyhow::Error {
    drop(control.subscribe_backup_state().wait_for(|state| state.is_restoring()).await);
    anyhow!("the cluster's restore from a backup is unfinished; pass --restore-from again")
}
