//! Parameters and bodies of the routes that list jobs.

use super::JobStatus;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum StateFilter {
    /// Pending or running
    Unfinished,
    /// Succeeded, failed or cancelled
    Finished,
    Pending,
    Running,
    Succeeded,
    Failed,
    Cancelled,
}

impl StateFilter {
    pub fn is_unfinished(self) -> bool {
        matches!(self, Self::Unfinished | Self::Pending | Self::Running)
    }
}

/// Selects a page of the jobs that meet every given condition, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct JobQuery {
    /// A part of the label, or the start of the ID, in any letter case.
    pub search: Option<String>,
    /// The start of the ID, in any letter case.
    pub id_prefix: Option<String>,
    #[param(inline)]
    pub state: Option<StateFilter>,
    /// The earliest time of submission, in milliseconds since the Unix epoch.
    pub since_ms: Option<u64>,
    /// The first time of submission that is excluded.
    pub until_ms: Option<u64>,
    /// The default is the caller's tenant. Only the operator may name another.
    pub tenant: Option<String>,
    /// Lists the unfinished jobs of every tenant that the caller can see. With `id_prefix`, `state`
    /// may select finished ones.
    pub all_tenants: Option<bool>,
    /// The `ordinal` of the previous page's last job. Unlike `skip`, new jobs do not shift it.
    pub before: Option<u64>,
    /// The number of newer matching jobs to omit.
    pub skip: Option<u64>,
    /// The default is 100, and the maximum 10000.
    pub limit: Option<usize>,
    /// Gives current counters to the unfinished ones among the first 128 jobs.
    pub progress: Option<bool>,
}

impl JobQuery {
    /// Whether some job of the tenant might not match.
    pub fn has_conditions(&self) -> bool {
        let Self { search, id_prefix, state, since_ms, until_ms, .. } = self;
        search.is_some()
            || id_prefix.is_some()
            || state.is_some()
            || since_ms.or(*until_ms).is_some()
    }

    pub(crate) fn format_path(&self, route: &str) -> String {
        format!("{route}?{}", serde_urlencoded::to_string(self).expect("every field is a scalar"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedJob {
    #[serde(flatten)]
    pub status: JobStatus,
    /// The job's index among its tenant's jobs. Absent from a list of only unfinished jobs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordinal: Option<u64>,
}
