//! Command-line options.

use crate::hosts::HostAddress;
use crate::manifest::Shard;
use crate::soak::SoakOptions;
use crate::workloads::Workload;
use crate::workloads::seeded::{self, Shape};
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Parser, Subcommand, ValueEnum};
use std::path::PathBuf;
use std::time::Duration;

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

impl Options {
    /// Checks the combinations that the parser cannot, and sets what other options imply.
    pub fn resolve_settings(mut self) -> Result<Self> {
        let Self { command, cluster, upload, run, .. } = &mut self;
        run.cold_only |= matches!(command, Command::Shapes { .. });
        if let Some(index) = cluster.host_index {
            let count = cluster.hosts.len();
            ensure!(index < count, "--host-index is {index}, but --hosts has {count} entries");
            cluster.nodes = (count - cluster.get_first_node_host()) as u32;
            ensure!(cluster.nodes > 0, "--dedicated-driver leaves none of --hosts for a node");
        }
        let binaries = &cluster.hashfold;
        for (index, binary) in binaries.iter().enumerate() {
            ensure!(!binaries[..index].contains(binary), "--hashfold repeats {}", binary.display());
        }
        ensure!(
            binaries.len() <= 1 || !cluster.is_existing_cluster(),
            "several --hashfold binaries need fresh clusters, not --cluster or --endpoint"
        );
        ensure!(
            matches!(command, Command::Collect { .. })
                || (upload.shard.is_none() && upload.manifests.is_none())
                || (cluster.is_existing_cluster() && matches!(command, Command::Workload(_))),
            "--shard and --manifests need one workload, and --cluster or --endpoint"
        );
        ensure!(
            upload.shard.is_none() || upload.manifests.is_some() || upload.collector.is_some(),
            "--shard needs --manifests or --collector"
        );
        let (fault_count, node_count) = (run.kill + run.pause, cluster.nodes as usize);
        ensure!(
            2 * fault_count < node_count,
            "--kill and --pause total {fault_count}, which is not a minority of {node_count} nodes"
        );
        if let Some(fraction) = run.cache_fraction {
            ensure!(fraction > 0.0, "--cache-fraction is {fraction}, not a positive number");
        }
        Ok(self)
    }

    /// The settings that must be equal on all hosts.
    pub fn describe_shared_settings(&self) -> String {
        let ClusterOptions { hashfold, slots, hosts, dedicated_driver, latency_us, .. } =
            &self.cluster;
        let cluster = (hashfold.len(), slots, hosts, dedicated_driver, latency_us);
        format!("{:?}", (&self.command, self.seed, &self.run, cluster))
    }
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Times the first runs of the six seeded shapes, and prints one table.
    Shapes {
        /// The shapes to run, separated by commas.
        #[arg(long, value_enum, value_delimiter = ',', default_values_t = Shape::value_variants().to_vec())]
        only: Vec<Shape>,
        #[command(flatten)]
        parameters: seeded::Parameters,
    },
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
    /// The binary to measure. Repeat it to time several alternately [default: `hashfold` beside
    /// this program].
    #[arg(long, global = true)]
    pub hashfold: Vec<PathBuf>,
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
    /// Starts one node on each of these machines, which all run this command. The first is the
    /// driver. A host uses PORT (default 7400) and the next two. Use a private network.
    #[arg(long, global = true, value_name = "HOST[:PORT],...", value_delimiter = ',', requires = "host_index",
        conflicts_with_all = ["cluster", "endpoint", "nodes", "up_argument", "restart"])]
    pub hosts: Vec<HostAddress>,
    /// This machine's position in --hosts, from 0.
    #[arg(long, global = true, requires = "hosts")]
    pub host_index: Option<usize>,
    /// Starts no node on the first of --hosts.
    #[arg(long, global = true, requires = "hosts")]
    pub dedicated_driver: bool,
    /// Parent of the temporary files and node data [default: the system's temporary directory].
    #[arg(long, global = true)]
    pub work_directory: Option<PathBuf>,
    /// Bytes a second that one node reads from disk, for the roofline.
    #[arg(long, global = true)]
    pub disk_bandwidth: Option<ByteSize>,
    /// Bytes a second that one node receives, for the roofline.
    #[arg(long, global = true)]
    pub link_bandwidth: Option<ByteSize>,
    /// One-way latency between nodes, for the roofline [default: measured with --hosts, else 0].
    #[arg(long, global = true)]
    pub latency_us: Option<u64>,
}

impl ClusterOptions {
    pub fn is_existing_cluster(&self) -> bool {
        self.cluster.is_some() || self.endpoint.is_some()
    }

    /// The index in `hosts` of the host of node 0.
    pub fn get_first_node_host(&self) -> usize {
        self.dedicated_driver.into()
    }

    pub fn list_binaries(&self) -> Result<Vec<PathBuf>> {
        match self.hashfold.is_empty() {
            true => Ok(vec![std::env::current_exe()?.with_file_name("hashfold")]),
            false => Ok(self.hashfold.clone()),
        }
    }
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Upload")]
pub struct UploadOptions {
    /// Size of the source files of one upload. Those of two uploads exist at one time.
    #[arg(long, global = true, default_value = "1GiB")]
    pub batch_size: ByteSize,
    /// Uploads the inputs alone, so that their placement cannot follow the steps.
    #[arg(long, global = true)]
    pub without_graph: bool,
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
    /// Number of fresh clusters for each binary. An existing cluster gets a new salt instead, and
    /// keeps the caches that earlier runs filled.
    #[arg(long, global = true, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub repeats: u32,
    /// Limits the caches of all nodes together to this fraction of the graph's intermediates: half
    /// in memory, and half on disk.
    #[arg(long, global = true, conflicts_with_all = ["cluster", "endpoint"])]
    pub cache_fraction: Option<f64>,
    /// Reports a run as timed out after this many seconds, and continues with the next cluster.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 3600)]
    timeout: u64,
    /// Runs a small unrelated job first, so that connections are open and the module is compiled.
    #[arg(long, global = true)]
    pub warm_up: bool,
    /// Skips the runs of the unchanged graph and of the next night.
    #[arg(long, global = true)]
    pub cold_only: bool,
    /// Packs each job's inputs with `upload --protect` before it is timed, and prints that duration.
    #[arg(long, global = true)]
    pub protect: bool,
    /// Runs only the next night, on an existing cluster that has run the first with the same salt.
    #[arg(long, global = true, conflicts_with_all = ["cold_only", "repeats", "kill", "pause", "restart"])]
    pub next_night_only: bool,
    /// Restarts the temporary cluster before the next night.
    #[arg(long, global = true, conflicts_with_all = ["cluster", "endpoint"])]
    pub restart: bool,
    /// Adds a first run in which this many nodes get SIGKILL at half time: the job's
    /// coordinator, then the leader, then others.
    #[arg(long, global = true, default_value_t = 0, conflicts_with = "endpoint")]
    pub kill: usize,
    /// Like --kill, with SIGSTOP until the job ends. Killed nodes are chosen first.
    #[arg(long, global = true, default_value_t = 0, conflicts_with = "endpoint")]
    pub pause: usize,
}

impl RunOptions {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout)
    }
}
