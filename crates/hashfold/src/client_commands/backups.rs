//! `hashfold backup`.

use super::{Context, jobs::parse_duration};
use anyhow::Result;
use clap::Subcommand;
use hashfold_client::api::{BackupDestination, BackupStatus, RestoreRecord};
use std::time::{Duration, UNIX_EPOCH};

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Back up the cluster continuously, or change the backup's bucket, credentials or mode
    Start {
        /// s3://BUCKET/PREFIX
        url: String,
        /// Return no result before it is in the bucket. An outage of the bucket then withholds results
        #[arg(long)]
        synchronous: bool,
    },
    /// Print whether the bucket has everything that was confirmed before this command
    Status,
    /// Delete the backup's files that no restore to a recent time needs, such as those of deleted objects
    Prune {
        /// A restore to any time within DURATION stays possible, such as 30d or 0s
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        keep: Duration,
    },
    /// Stop the backup, and leave its files
    Stop,
}

fn format_time(time_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms))
}

pub fn format_restore(restore: &RestoreRecord) -> String {
    let time = format_time(restore.complete_through_ms);
    let mut exception = match restore.lost_object_count {
        0 => String::new(),
        count => format!(", except {count} objects that were lost before they were backed up"),
    };
    if restore.has_lost_segments {
        exception.push_str(", apart from the records of lost segments");
    }
    format!("The cluster was restored with everything that was confirmed before {time}{exception}.")
}

fn format_status(status: &BackupStatus) -> String {
    let mode = if status.is_synchronous { "synchronous" } else { "asynchronous" };
    let mut lines = vec![match &status.url {
        None => "No backup runs.".into(),
        Some(url) if status.is_current => format!("The {mode} backup to {url} is current."),
        Some(url) => format!("The {mode} backup to {url} is not current."),
    }];
    if let Some(time) = status.complete_through_ms.filter(|_| !status.is_current) {
        lines.push(format!("Its last complete round began at {}.", format_time(time)));
    }
    if status.lost_object_count > 0 {
        lines.push(format!("It lacks {} objects that no node has.", status.lost_object_count));
    }
    lines.extend(status.error.iter().map(|error| format!("It is delayed: {error}.")));
    lines.extend(status.restore.as_ref().map(format_restore));
    lines.join(" ")
}

impl Context {
    pub(super) async fn manage_backup(&mut self, command: BackupCommand) -> Result<()> {
        match command {
            BackupCommand::Start { url, synchronous } => {
                let destination = BackupDestination::from_url(&url)?;
                self.client.set_backup(Some(destination), synchronous).await?;
            }
            BackupCommand::Prune { keep } => {
                let report_delay = |error: &str| eprintln!("The prune is delayed: {error}.");
                let status = self.client.prune_backup(keep, report_delay).await?;
                let format_text = || format!("Deleted files: {}.", status.deleted_file_count);
                return Ok(self.output.write_record(&status, format_text)?);
            }
            BackupCommand::Status => {}
            BackupCommand::Stop => _ = self.client.set_backup(None, false).await?,
        }
        let status = self.client.get_backup_status(true).await?;
        Ok(self.output.write_record(&status, || format_status(&status))?)
    }
}
