//! The memo table benchmark. `docs/scaling.md` has the commands and the results.

mod cluster;
mod control_log;
mod disturbances;
mod generator;
mod http;
mod keys;
mod lookups;

use clap::{Args, Parser};
use std::path::PathBuf;

#[derive(Parser)]
enum Command {
    /// Stops a local cluster, and commits publications through its nodes' control logs.
    Load {
        #[command(flatten)]
        cluster: cluster::LocalCluster,
        #[arg(long)]
        key_count: u64,
    },
    /// Sends lookups to a local cluster that `load` filled, and checks every reply.
    Lookups(LookupOptions),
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
    cluster: cluster::LocalCluster,
    /// As passed to `load`.
    #[arg(long)]
    key_count: u64,
    /// Offered keys a second. Latency counts from each request's scheduled time.
    #[arg(long, default_value_t = 200_000.0)]
    rate: f64,
    /// Keeps this many requests outstanding instead of offering a fixed rate.
    #[arg(long, conflicts_with = "rate")]
    in_flight: Option<usize>,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    batch_size: u32,
    #[arg(long, default_value_t = 0.1)]
    miss_share: f64,
    #[arg(long, default_value_t = 0.99)]
    zipf_exponent: f64,
    /// The share of lookups that go to one key, in addition to its Zipf share.
    #[arg(long, default_value_t = 0.0)]
    hot_key_share: f64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    thread_count: u32,
    /// At a fixed rate, a request without a reply after this time is also sent to another node.
    #[arg(long, default_value_t = 200)]
    hedge_ms: u64,
    /// Kills or pauses a node, mostly the leader, at this interval, for half of the interval.
    #[arg(long)]
    fault_interval_seconds: Option<u64>,
    /// Runs jobs of this many outputs back to back.
    #[arg(long)]
    job_step_count: Option<u32>,
}

fn main() -> anyhow::Result<()> {
    let report = match Command::parse() {
        Command::Load { cluster, key_count } => control_log::load_cluster(&cluster, key_count)?,
        Command::Lookups(options) => lookups::measure_lookups(&options)?,
        Command::Commits { node_count, key_count, work_directory } => {
            control_log::measure_commits(node_count, key_count, &work_directory)?
        }
    };
    println!("{report}");
    Ok(())
}
