//! `ref set`, `get`, `log`, `list` and `delete`.

use super::Context;
use clap::Subcommand;
use hashfold_model::Hash;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Subcommand)]
pub enum RefCommand {
    /// Add the next version of a name, which retains a stored object
    Set {
        name: String,
        hash: Hash,
        /// Fail unless the newest version is N, or with 0 unless there is none
        #[arg(long, value_name = "N")]
        if_version: Option<u64>,
    },
    /// Print the newest version, a numbered one, or the newest at the end of a day in UTC
    Get {
        #[arg(value_name = "NAME[@VERSION|@DATE]")]
        selector: String,
    },
    /// Print the versions of a name, newest first
    Log { name: String },
    /// Print the newest version of each name
    List,
    /// Delete one version, or all versions of a name
    Delete {
        #[arg(value_name = "NAME[@VERSION]")]
        selector: String,
    },
}

impl Context {
    pub(super) async fn manage_refs(&mut self, command: RefCommand) -> anyhow::Result<()> {
        let suffix = if matches!(command, RefCommand::Delete { .. }) { "  deleted" } else { "" };
        let records = match command {
            RefCommand::Set { name, hash, if_version } => {
                vec![self.client.set_ref(&name, hash, if_version).await?]
            }
            RefCommand::Get { selector } => vec![self.client.get_ref(&selector).await?],
            RefCommand::Log { name } => self.client.list_ref_versions(&name).await?,
            RefCommand::List => self.client.list_refs().await?,
            RefCommand::Delete { selector } => self.client.delete_ref(&selector).await?,
        };
        for record in records {
            self.output.write_record(&record, || {
                let time = UNIX_EPOCH + Duration::from_millis(record.created_at_ms);
                let time = humantime::format_rfc3339_seconds(time);
                format!("{}  {time}  {}@{}{suffix}", record.hash, record.name, record.version)
            })?;
        }
        Ok(())
    }
}
