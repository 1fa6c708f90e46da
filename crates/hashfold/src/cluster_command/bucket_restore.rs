//! `hashfold cluster up --restore-from`.

use super::credentials::has_credentials;
use crate::client_commands::format_restore;
use crate::founding_permit::PermitFile;
use anyhow::{Result, ensure};
use clap::Args;
use hashfold_client::{Client, ClusterDirectory, api::BackupDestination};
use hashfold_control::FoundingPermit;
use std::path::Path;

#[derive(Args)]
pub struct RestoreArguments {
    /// Start a new cluster from the backup at s3://BUCKET/PREFIX. DIR needs a copy of the old
    /// credentials directory
    #[arg(long, value_name = "URL")]
    restore_from: Option<String>,
    /// Fence the cluster that wrote the backup, and continue it. Otherwise the backup is only read
    #[arg(long, requires = "restore_from")]
    take_over: bool,
    /// Restore the backup as it was at this UTC time, such as 2026-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", requires = "restore_from", conflicts_with = "take_over")]
    restore_time: Option<humantime::Timestamp>,
}

impl RestoreArguments {
    /// An existing cluster is permitted, since its restore may have been interrupted. Its nodes outlive
    /// that command, so they may run if it had the same options.
    pub fn check_directory(&self, directory: &ClusterDirectory, is_new: bool) -> Result<()> {
        let Some(url) = &self.restore_from else { return Ok(()) };
        BackupDestination::from_url(url)?;
        let credentials = directory.get_credentials();
        ensure!(
            has_credentials(&credentials),
            "--restore-from needs a copy of the old cluster's credentials in {}",
            credentials.0.display()
        );
        ensure!(
            is_new
                || !directory.is_running()
                || directory.read_restore_source() == Some(self.list_node_arguments().join(" ")),
            "--restore-from needs a directory without a running cluster, unless the same options \
             have started it"
        );
        // Its nodes would start without reading the backup, which would pass for a verification.
        ensure!(
            is_new || directory.is_running() || !directory.has_finished_restore(),
            "the directory holds the stopped cluster of an earlier restore; start it without \
             --restore-from, or restore into a new directory"
        );
        Ok(())
    }

    /// Call it before a cluster is founded in `directory`.
    pub fn save_source(&self, directory: &ClusterDirectory) -> Result<()> {
        if self.restore_from.is_some() || directory.read_restore_source().is_some() {
            directory.save_restore_source(&self.list_node_arguments().join(" "))?;
        }
        Ok(())
    }

    /// Whether this command repeats one that ended before it had founded a cluster. A reboot in between
    /// has invalidated its permit.
    pub fn is_founding_repeated(&self, directory: &ClusterDirectory) -> bool {
        self.restore_from.is_some()
            && directory.read_restore_source().is_some()
            && !directory.is_running()
            && PermitFile::new(&directory.get_credentials()).is_unused()
    }

    pub fn list_node_arguments(&self) -> Vec<String> {
        let url = self.restore_from.iter().map(|url| format!("--restore-from={url}"));
        let time = self.restore_time.map(|time| format!("--restore-time={time}"));
        url.chain(time).chain(self.take_over.then(|| "--take-over".into())).collect()
    }

    /// Forgets the nodes that a failed restore has created without founding a cluster. A later
    /// `cluster up` would otherwise found an empty one.
    pub fn discard_unfounded_cluster(&self, path: &Path) -> Result<()> {
        let directory = ClusterDirectory::open(path)?;
        let permit = PermitFile::new(&directory.get_credentials());
        if self.restore_from.is_some() && permit.is_valid() {
            permit.revoke()?;
            for node in &directory.nodes {
                let path = directory.get_data_directory(node.index);
                if path.exists() {
                    std::fs::remove_dir_all(path)?;
                }
            }
            std::fs::remove_file(path.join(ClusterDirectory::MANIFEST))?;
        }
        Ok(())
    }

    pub async fn report_restore(&self, path: &Path) -> Result<()> {
        if self.restore_from.is_some() {
            let directory = ClusterDirectory::open(path)?;
            directory.record_finished_restore()?;
            let client = Client::new(directory.get_client_options()?)?;
            // The admin token may have been revoked, which does not fail the start.
            let status = client.get_backup_status(false).await.unwrap_or_default();
            status.restore.iter().for_each(|restore| eprintln!("{}", format_restore(restore)));
        }
        Ok(())
    }
}
