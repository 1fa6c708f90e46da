//! The workloads' parameters and graphs.

mod audit;
pub mod seeded;
mod shapes;
mod statistics;

use crate::graph::{Graph, Night};
use crate::source::Source;
use anyhow::{Context, Result};
use clap::Subcommand;
use seeded::Shape;
use serde::Serialize;

#[derive(Clone, Debug, Subcommand, Serialize)]
#[serde(tag = "name", rename_all = "kebab-case")]
pub enum Workload {
    /// Every input passes through ten distinct modules.
    Pipeline(seeded::Parameters),
    /// Groups of about 900 mapped inputs, each of which two reducers read.
    WideReductions(seeded::Parameters),
    /// 1,000 levels, at each of which neighbouring tiles exchange byte ranges.
    Stencil(seeded::Parameters),
    /// Every intermediate of a first pass stays live until a global statistic is known.
    TwoPass(seeded::Parameters),
    /// An all-to-all exchange with unequal shares.
    Shuffle(seeded::Parameters),
    /// Chains of long steps, whose times differ by up to 50 times.
    LongSteps(seeded::Parameters),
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
    pub fn from_shape(shape: Shape, parameters: seeded::Parameters) -> Self {
        match shape {
            Shape::Pipeline => Self::Pipeline(parameters),
            Shape::WideReductions => Self::WideReductions(parameters),
            Shape::Stencil => Self::Stencil(parameters),
            Shape::TwoPass => Self::TwoPass(parameters),
            Shape::Shuffle => Self::Shuffle(parameters),
            Shape::LongSteps => Self::LongSteps(parameters),
        }
    }

    pub fn get_name(&self) -> Result<String> {
        Ok(serde_json::to_value(self)?["name"].as_str().context("the name is missing")?.into())
    }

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
            Self::Pipeline(parameters) => parameters.build_graph(Shape::Pipeline, seed),
            Self::WideReductions(parameters) => parameters.build_graph(Shape::WideReductions, seed),
            Self::Stencil(parameters) => parameters.build_graph(Shape::Stencil, seed),
            Self::TwoPass(parameters) => parameters.build_graph(Shape::TwoPass, seed),
            Self::Shuffle(parameters) => parameters.build_graph(Shape::Shuffle, seed),
            Self::LongSteps(parameters) => parameters.build_graph(Shape::LongSteps, seed),
            Self::Statistics(parameters) => parameters.build_graph(seed),
            Self::Audit(parameters) => parameters.build_graph(seed, false),
            Self::Chain(parameters) => Ok(parameters.build_graph(seed)),
            Self::Reduce(parameters) => parameters.build_graph(seed),
            Self::Broadcast(parameters) => Ok(parameters.build_graph(seed)),
            Self::AllToAll(parameters) => Ok(parameters.build_graph(seed)),
        }
    }
}

/// A few steps on unrelated data, which make every node compile `modules`.
pub fn build_warm_up_night(seed: u64, modules: &[Source], step_count: usize) -> Night {
    Night::new(shapes::build_independent_steps(!seed, modules, step_count), None)
}
