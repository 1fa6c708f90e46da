//! Tenants' weights and jobs' priorities. They order work, and enter no hash.

use crate::TenantId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU32, str::FromStr};

/// A job's precedence among the jobs of its tenant.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Low => "low",
            Self::Normal => "normal",
            Self::High => "high",
        }
    }
}

impl FromStr for Priority {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut priorities = [Self::Low, Self::Normal, Self::High].into_iter();
        (priorities.find(|priority| priority.as_str().eq_ignore_ascii_case(text.trim())))
            .ok_or_else(|| format!("priority is {text:?}, expected low, normal or high"))
    }
}

/// Each tenant's share of the cluster, relative to the others. The default is 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantWeights(BTreeMap<TenantId, NonZeroU32>);

impl TenantWeights {
    /// A larger ratio would leave the other tenants practically no time.
    pub const MAX_WEIGHT: u32 = 1000;

    pub fn get_weight(&self, tenant: TenantId) -> u32 {
        self.0.get(&tenant).map_or(1, |weight| weight.get())
    }

    pub fn set_weight(&mut self, tenant: TenantId, weight: NonZeroU32) {
        match weight.get() {
            1 => self.0.remove(&tenant),
            _ => self.0.insert(tenant, weight),
        };
    }

    /// The sum over all `tenant_count` tenants.
    pub fn sum_weights(&self, tenant_count: u64) -> u64 {
        tenant_count + self.0.values().map(|weight| u64::from(weight.get()) - 1).sum::<u64>()
    }
}
