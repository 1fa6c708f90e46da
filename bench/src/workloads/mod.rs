//! The workloads' parameters and graphs.

mod audit;
mod shapes;
mod statistics;

use crate::graph::{Graph, Night};
use anyhow::Result;
use clap::Subcommand;
use serde::Serialize;

#[derive(Clone, Debug, Subcommand, Serialize)]
#[serde(tag = "name", rename_all = "kebab-case")]
pub enum Workload {
    /// Weighted statistics of chunks against a shared reference, merged with fan-in 4.
    Statistics(statistics::Parameters),
    /// A night's climate audit: decode, regrid, climatology, anomaly, regional means and trends.
    Audit(audit::Parameters),
    /// A sequence of steps that each increment a counter.
    Chain(shapes::ChainParameters),
    /// The elementwise sum of many arrays, in one step or in a tree.
    Reduce(shapes::ReduceParameters),
    /// Many steps that each read one element of the same large input.
    Broadcast(shapes::BroadcastParameters),
    /// A rechunking: every merge selects one entry of every split.
    AllToAll(shapes::AllToAllParameters),
}

impl Workload {
    /// The first night and, if the workload has one, the next.
    pub fn build_nights(&self, seed: u64) -> Result<Vec<Night>> {
        let mut nights = vec![Night::new(self.build_graph(seed)?, None)];
        if let Self::Audit(parameters) = self
            && parameters.changed_share > 0.0
        {
            let graph = parameters.build_graph(seed, true)?;
            nights.push(Night::new(graph, Some(&nights[0].graph)));
        }
        Ok(nights)
    }

    fn build_graph(&self, seed: u64) -> Result<Graph> {
        match self {
            Self::Statistics(parameters) => parameters.build_graph(seed),
            Self::Audit(parameters) => parameters.build_graph(seed, false),
            Self::Chain(parameters) => Ok(parameters.build_graph(seed)),
            Self::Reduce(parameters) => parameters.build_graph(seed),
            Self::Broadcast(parameters) => Ok(parameters.build_graph(seed)),
            Self::AllToAll(parameters) => Ok(parameters.build_graph(seed)),
        }
    }
}

/// A few steps on unrelated data, which make every node compile the module.
pub fn build_warm_up_night(seed: u64, step_count: usize) -> Night {
    Night::new(shapes::build_independent_steps(!seed, step_count), None)
}
