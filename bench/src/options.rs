//! Command-line options.

use crate::manifest::Shard;
use crate::soak::SoakOptions;
use crate::workloads::Workload;
use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand};
use std::path::PathBuf;

/// Times workloads on a Hashfold cluster, and checks every answer against a native evaluation.
#[derive(Debug, Parser)]
pub struct Options {
    #[command(subcommand)]
    pub command: Command,
    /// Seed of the input data and of the graph's shape.
    #[arg(long, global = true, default_value_t = 1)]
    pub seed: u64,
    /// Prints JSON Lines instead of text.
    #[arg(long, global = true)]
    pub json: bool,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub upload: UploadOptions,
    #[command(flatten)]
    pub run: RunOptions,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    Workload(Workload),
    /// Executes steps twice on four differently configured nodes, which it pauses in turn.
    Soak(SoakOptions),
    /// One-step jobs, one at a time, from a connected client.
    Latency {
        #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
        samples: u32,
    },
    /// Receives the manifests that shards send to --collector, and writes them to --manifests.
    Collect {
        /// HOST:PORT to listen on. Senders are not authenticated, so use a private network.
        #[arg(long)]
        listen: String,
        #[arg(long)]
        shard_count: usize,
    },
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// The binary to measure [default: `hashfold` beside this program].
    #[arg(long, global = true)]
    pub hashfold: Option<PathBuf>,
    /// Node count of the temporary cluster, or of the existing one for the roofline.
    #[arg(long, global = true, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    pub nodes: u32,
    /// Execution slots of each node.
    #[arg(long, global = true, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: u32,
    /// An extra argument for `hashfold cluster up`; may be repeated.
    #[arg(long, global = true, allow_hyphen_values = true)]
    pub up_argument: Vec<String>,
    /// Uses this existing cluster directory instead of a temporary cluster.
    #[arg(long, global = true)]
    pub cluster: Option<PathBuf>,
    /// Uses these existing nodes, with HASHFOLD_TOKEN, instead of a temporary cluster.
    #[arg(long, global = true, conflicts_with = "cluster")]
    pub endpoint: Option<String>,
    /// Parent of the temporary files and node data [default: the system's temporary directory].
    #[arg(long, global = true)]
    pub work_directory: Option<PathBuf>,
    /// Bytes a second that one node reads from disk, for the roofline.
    #[arg(long, global = true)]
    pub disk_bandwidth: Option<ByteSize>,
    /// Bytes a second that one node receives, for the roofline.
    #[arg(long, global = true)]
    pub link_bandwidth: Option<ByteSize>,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Upload")]
pub struct UploadOptions {
    /// Size of the source files that exist at one time.
    #[arg(long, global = true, default_value = "1GiB")]
    pub batch_size: ByteSize,
    /// Uploads and evaluates only part INDEX/COUNT of the workload, saves its manifest, and exits.
    #[arg(long, global = true)]
    pub shard: Option<Shard>,
    /// Directory that --shard and `collect` write manifests to. Otherwise, runs on the uploads that
    /// its manifests describe.
    #[arg(long, global = true)]
    pub manifests: Option<PathBuf>,
    /// HOST:PORT of `hashfold-bench collect`, which --shard sends its manifest to.
    #[arg(long, global = true, requires = "shard")]
    pub collector: Option<String>,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Runs")]
pub struct RunOptions {
    /// Makes the steps new to a cluster that has run this workload before.
    #[arg(long, global = true, default_value = "")]
    pub salt: String,
    /// Number of cold runs. Each has a new salt, but finds the caches that earlier runs filled.
    #[arg(long, global = true, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub repeats: u32,
    /// Runs a small unrelated job first, so that connections are open and the module is compiled.
    #[arg(long, global = true)]
    pub warm_up: bool,
    /// Skips the runs of the unchanged graph and of the next night.
    #[arg(long, global = true)]
    pub cold_only: bool,
    /// Runs only the next night, on an existing cluster that has run the first with the same salt.
    #[arg(long, global = true, conflicts_with_all = ["cold_only", "repeats", "kill", "pause", "restart"])]
    pub next_night_only: bool,
    /// Restarts the temporary cluster before the next night.
    #[arg(long, global = true, conflicts_with_all = ["cluster", "endpoint"])]
    pub restart: bool,
    /// Adds a cold run in which this many local nodes get SIGKILL at half time: the job's
    /// coordinator, then the leader, then others.
    #[arg(long, global = true, default_value_t = 0, conflicts_with = "endpoint")]
    pub kill: usize,
    /// Like --kill, with SIGSTOP until the job ends. Killed nodes are chosen first.
    #[arg(long, global = true, default_value_t = 0, conflicts_with = "endpoint")]
    pub pause: usize,
}
