//! `jobs`, and the conditions that it shares with `usage`.

use super::Context;
use crate::output::format_dated_status;
use anyhow::ensure;
use clap::Args;
use hashfold_client::api::{JobQuery, StateFilter, parse_period};
use std::ops::Range;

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
