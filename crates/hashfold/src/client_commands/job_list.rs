//! `jobs`, and the conditions that it shares with `usage`.

use super::Context;
use crate::output::format_dated_status;
use anyhow::{Context as _, ensure};
use clap::Args;
use hashfold_client::api::{JobQuery, StateFilter};
use std::ops::Range;
use std::time::UNIX_EPOCH;

const DAY_MS: u64 = 86_400_000;

#[derive(Args)]
pub struct JobConditions {
    /// Only jobs whose label contains TEXT, or whose ID starts with it, in any letter case
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Only jobs submitted on or after this day or time in UTC, such as 2027-01-31 or 2027-01-31T22:00:00Z
    #[arg(long, alias = "from", value_name = "DATE", value_parser = parse_period)]
    since: Option<Range<u64>>,
    /// Only jobs submitted on or before this day, or before this time
    #[arg(long, alias = "to", value_name = "DATE", value_parser = parse_period)]
    until: Option<Range<u64>>,
    /// Another tenant's jobs, for the operator
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
}

/// Returns milliseconds since the Unix epoch: a whole day, or the empty range at a time.
fn parse_period(text: &str) -> anyhow::Result<Range<u64>> {
    let text = text.trim().to_uppercase().replace('/', "-");
    let (timestamp, length_ms) = match text.len() {
        10 => (format!("{text}T00:00:00"), DAY_MS),
        16 => (format!("{text}:00"), 0),
        _ => (text, 0),
    };
    let time = humantime::parse_rfc3339_weak(&timestamp)
        .ok()
        .context("expected YYYY-MM-DD or YYYY-MM-DDTHH:MM:SSZ, in UTC")?;
    let start_ms = time.duration_since(UNIX_EPOCH)?.as_millis() as u64;
    Ok(start_ms..start_ms + length_ms)
}

impl JobConditions {
    pub fn into_query(self) -> anyhow::Result<JobQuery> {
        let since_ms = self.since.map(|period| period.start);
        let until_ms = self.until.map(|period| period.end);
        ensure!(
            since_ms.zip(until_ms).is_none_or(|(since_ms, until_ms)| since_ms < until_ms),
            "--since is not before --until"
        );
        let Self { search, tenant, .. } = self;
        Ok(JobQuery { search, since_ms, until_ms, tenant, ..JobQuery::default() })
    }
}

#[derive(Args)]
pub struct ListArguments {
    #[command(flatten)]
    conditions: JobConditions,
    /// Only jobs in this state
    #[arg(long, value_enum, ignore_case = true)]
    state: Option<StateFilter>,
    /// The unfinished jobs of every tenant, for the operator
    #[arg(long, conflicts_with = "tenant")]
    all_tenants: bool,
    /// The most jobs to list
    #[arg(long, default_value_t = 50)]
    limit: usize,
    /// The number of newer jobs to omit
    #[arg(long, default_value_t = 0)]
    skip: u64,
}

impl Context {
    pub(super) async fn list_jobs(&mut self, arguments: ListArguments) -> anyhow::Result<()> {
        let ListArguments { conditions, state, all_tenants, limit, skip } = arguments;
        let query = JobQuery {
            state,
            all_tenants: Some(all_tenants),
            limit: Some(limit),
            skip: Some(skip),
            ..conditions.into_query()?
        };
        for status in self.client.list_jobs(&query).await? {
            self.output.write_record(&status, || match all_tenants {
                true => format!("{}  tenant {}", format_dated_status(&status), status.tenant),
                false => format_dated_status(&status),
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_a_whole_day_and_an_ambiguous_one_is_refused() {
        for text in ["1970-01-03", " 1970/01/03\r"] {
            assert_eq!(parse_period(text).unwrap(), 2 * DAY_MS..3 * DAY_MS);
        }
        for text in ["1970-01-01 00:01", "1970-01-01t00:01:00z", "1970-01-01T00:01:00+00:00"] {
            assert_eq!(parse_period(text).unwrap(), 60_000..60_000);
        }
        for text in ["01/02/2027", "2027-02-30", "2027-01-01T00:00:00+02:00", "2027", "é027-01-0"]
        {
            assert!(parse_period(text).is_err(), "{text}");
        }
    }
}
