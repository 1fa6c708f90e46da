//! `share`, `unshare` and `shares`.

use super::Context;
use super::jobs::parse_duration;
use clap::Subcommand;
use hashfold_client::api::ShareRecord;
use hashfold_model::JobId;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Subcommand)]
pub enum ShareCommand {
    /// Let another tenant read, verify and build on one finished job
    Share {
        job: JobId,
        /// The recipient
        #[arg(long, value_name = "TENANT")]
        with: String,
        /// End the share this long from now, such as 90d or 1y [default: never]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        expire_after: Option<Duration>,
    },
    /// End a share
    Unshare {
        job: JobId,
        /// The recipient
        #[arg(long, value_name = "TENANT")]
        with: String,
    },
    /// List the shares that the tenant gives and receives
    Shares,
}

fn format_share(
    ShareRecord { job, owner, recipient, label, expires_at_ms }: &ShareRecord,
) -> String {
    let expiry = expires_at_ms.map(|time_ms| {
        format!(
            " until {}",
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms))
        )
    });
    let label = label.as_ref().map(|label| format!("; label {label:?}")).unwrap_or_default();
    format!("{job}  shared by {owner} with {recipient}{}{label}", expiry.unwrap_or_default())
}

impl Context {
    pub(super) async fn manage_shares(&mut self, command: ShareCommand) -> anyhow::Result<()> {
        let records = match command {
            ShareCommand::Share { job, with, expire_after } => {
                vec![self.client.share_job(job, &with, expire_after).await?]
            }
            ShareCommand::Shares => self.client.list_shares().await?.shares,
            ShareCommand::Unshare { job, with } => {
                let record = self.client.unshare_job(job, &with).await?;
                let state = if record.was_shared { "is no longer" } else { "was not" };
                return Ok(self
                    .output
                    .write_record(&record, || format!("{job}  {state} shared with {with}"))?);
            }
        };
        for record in records {
            self.output.write_record(&record, || format_share(&record))?;
        }
        Ok(())
    }
}
