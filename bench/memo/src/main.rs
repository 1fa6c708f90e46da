//! The memo table benchmark. `journal/earlier-scaling.md` has the commands and the results.

mod cluster;
mod control_log;
mod disturbances;
mod generator;
mod http;
mod jobs;
mod keys;
mod lookups;
mod steps;

use clap::{Args, Parser};
use std::path::PathBuf;
use tokio::runtime::Runtime;

#[derive(Parser)]
enum Command {
    /// Stops a local cluster, and commits publications through its nodes' control logs.
    Load {
        #[command(flatten)]
        cluster: cluster::Cluster,
        #[arg(long)]
        key_count: u64,
    },
    /// Takes the place of one stopped node of a running cluster, and commits jobs and publications.
    Publish(control_log::PublishOptions),
    /// Sends lookups to a cluster that `load` or `publish` filled, and checks every reply.
    Lookups(LookupOptions),
    /// Writes the records of executions to a running cluster.
    LoadSteps(steps::LoadOptions),
    /// Reads step records as a planner does, and checks every one.
    StepLookups(steps::StepLookupOptions),
    /// Measures the rates of real jobs and their publications.
    Jobs(jobs::JobOptions),
    /// Measures the commit latency and rates of a temporary control log in this process.
    Commits {
        #[arg(long, default_value_t = 8)]
        node_count: u32,
        #[arg(long, default_value_t = 2_000_000)]
        key_count: u64,
        /// The parent of the nodes' data directories.
        #[arg(long, default_value_os_t = std::env::temp_dir())]
        work_directory: PathBuf,
    },
}

#[derive(Args)]
struct LookupOptions {
    #[command(flatten)]
    cluster: cluster::Cluster,
    #[command(flatten)]
    keys: keys::KeyOptions,
    /// Offered keys a second. Latency counts from each request's scheduled time.
    #[arg(long, default_value_t = 200_000.0)]
    rate: f64,
    /// Keeps this many requests outstanding instead of offering a fixed rate.
    #[arg(long, conflicts_with = "rate")]
    in_flight: Option<usize>,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    batch_size: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    thread_count: u32,
    /// At a fixed rate, a request without a reply after this time is also sent to another node.
    #[arg(long, default_value_t = 200)]
    hedge_ms: u64,
    /// Kills or pauses a node, mostly the leader, at this interval, for half of the interval.
    #[arg(long, requires = "directory")]
    fault_interval_seconds: Option<u64>,
    /// Runs jobs of this many outputs back to back.
    #[arg(long, requires = "directory")]
    job_step_count: Option<u32>,
}

fn main() -> anyhow::Result<()> {
    let report = match Command::parse() {
        Command::Load { cluster, key_count } => control_log::load_cluster(&cluster, key_count)?,
        Command::Lookups(options) => lookups::measure_lookups(&options)?,
        Command::Publish(options) => control_log::publish_as_member(&options)?,
        Command::LoadSteps(options) => Runtime::new()?.block_on(steps::load_steps(options))?,
        Command::StepLookups(options) => {
            Runtime::new()?.block_on(steps::measure_step_lookups(options))?
        }
        Command::Jobs(options) => Runtime::new()?.block_on(jobs::measure_jobs(options))?,
        Command::Commits { node_count, key_count, work_directory } => {
            control_log::measure_commits(node_count, key_count, &work_directory)?
        }
    };
    println!("{report}");
    Ok(())
}
