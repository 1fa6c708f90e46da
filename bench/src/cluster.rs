//! Runs the `hashfold` binary against a temporary local cluster or an existing one.

use crate::options::ClusterOptions;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use hashfold_client::{ClientOptions, ClusterDirectory};
use nix::unistd::{Pid, SysconfVar, sysconf};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// A line of `hashfold cluster status`.
#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub index: u32,
    pub pid: Option<i32>,
    #[serde(default)]
    pub is_leader: bool,
}

/// Totals over the local node processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    pub max_peak_memory_bytes: u64,
}

/// Dropping it stops a temporary cluster and removes all files.
pub struct Cluster {
    binary: PathBuf,
    directory: Option<PathBuf>,
    endpoint: Option<String>,
    is_temporary: bool,
    work_directory: TempDir,
}

impl Cluster {
    /// Fails unless the work directory has room for `batch_bytes` of source files and, if the
    /// cluster is temporary, for everything that its nodes store for `input_bytes` of inputs.
    pub fn open(options: &ClusterOptions, input_bytes: u64, batch_bytes: u64) -> Result<Self> {
        let is_temporary = options.cluster.is_none() && options.endpoint.is_none();
        let parent = options.work_directory.clone().unwrap_or_else(std::env::temp_dir);
        // Three replicas, about 2.5 times the bytes in packs above six nodes, and cached results.
        let copy_count = if options.nodes > 6 { 6.5 } else { 4.0 };
        let stored_bytes = if is_temporary { (input_bytes as f64 * copy_count) as u64 } else { 0 };
        check_free_space(&parent, stored_bytes + batch_bytes.min(input_bytes))?;

        let work_directory =
            tempfile::Builder::new().prefix("hashfold-bench-").tempdir_in(parent)?;
        let directory = match is_temporary {
            true => Some(work_directory.path().join("cluster")),
            false => options.cluster.clone(),
        };
        let binary = match &options.hashfold {
            Some(path) => path.clone(),
            None => std::env::current_exe()?.with_file_name("hashfold"),
        };
        let cluster = Self {
            binary,
            directory,
            endpoint: options.endpoint.clone(),
            is_temporary,
            work_directory,
        };
        if is_temporary {
            cluster.start_nodes(options)?;
        }
        Ok(cluster)
    }

    fn start_nodes(&self, options: &ClusterOptions) -> Result<()> {
        let (nodes, slots) = (options.nodes.to_string(), options.slots.to_string());
        let arguments = ["cluster", "up", "--nodes", &nodes, "--slots", &slots];
        let extra_arguments = options.up_argument.iter().map(String::as_str);
        self.run_command(arguments.into_iter().chain(extra_arguments)).map(drop)
    }

    pub fn restart_nodes(&self, options: &ClusterOptions) -> Result<()> {
        self.run_command(["cluster", "down"])?;
        self.start_nodes(options)
    }

    pub fn get_work_directory(&self) -> &Path {
        self.work_directory.path()
    }

    /// The settings with which the `hashfold` command would connect.
    pub fn get_client_options(&self) -> Result<ClientOptions> {
        if let Some(directory) = &self.directory {
            return Ok(ClusterDirectory::open(directory)?.get_client_options()?);
        }
        let endpoints = self.endpoint.iter().flat_map(|list| list.split(',')).map(String::from);
        let token = std::env::var("HASHFOLD_TOKEN").context("--endpoint needs HASHFOLD_TOKEN")?;
        let certificate_path = std::env::var_os("HASHFOLD_CA_CERTIFICATE");
        let ca_certificate_pem = certificate_path.map(fs::read_to_string).transpose()?;
        Ok(ClientOptions { ca_certificate_pem, ..ClientOptions::new(endpoints.collect(), token) })
    }

    pub fn is_temporary(&self) -> bool {
        self.is_temporary
    }

    pub fn read_node_log(&self, index: usize) -> Result<String> {
        let directory = self.directory.as_ref().context("the cluster is not local")?;
        let path = directory.join(format!("logs/node-{index}.log"));
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn create_command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.stdin(Stdio::null()).env_remove("HASHFOLD_CLUSTER").env_remove("HASHFOLD_ENDPOINT");
        command.envs(self.directory.iter().map(|directory| ("HASHFOLD_CLUSTER", directory)));
        command.envs(self.endpoint.iter().map(|endpoint| ("HASHFOLD_ENDPOINT", endpoint)));
        command
    }

    /// Returns standard output. An unsuccessful exit status is an error.
    pub fn run_command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<Vec<u8>> {
        crate::check_interruption()?;
        let mut command = self.create_command();
        command.args(arguments);
        let output = command.output().with_context(|| format!("cannot run {:?}", self.binary))?;
        if !output.status.success() {
            let stdout = String::from_utf8_lossy(&output.stdout);
            let first_error = stdout.lines().find(|line| line.contains(r#""error""#));
            bail!(
                "hashfold {:?} ended with {}\n{}{}",
                command.get_args().collect::<Vec<_>>(),
                output.status,
                String::from_utf8_lossy(&output.stderr),
                first_error.unwrap_or_default()
            );
        }
        Ok(output.stdout)
    }

    /// Runs the command with `--json`, and parses its lines.
    pub fn query_records<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<Vec<T>> {
        parse_records(&self.run_command(arguments.iter().chain(&["--json"]))?)
    }

    /// The nodes whose processes run on this machine under the cluster directory.
    pub fn list_local_nodes(&self) -> Result<Vec<(NodeStatus, Pid)>> {
        if self.directory.is_none() {
            return Ok(Vec::new());
        }
        let nodes: Vec<NodeStatus> = self.query_records(&["cluster", "status"])?;
        let pair_with_pid = |node: NodeStatus| {
            node.pid.filter(|pid| *pid > 0).map(|pid| (node, Pid::from_raw(pid)))
        };
        Ok(nodes.into_iter().filter_map(pair_with_pid).collect())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.is_temporary {
            match self.create_command().args(["cluster", "down"]).output() {
                Ok(output) if output.status.success() => {}
                result => eprintln!("`hashfold cluster down` failed: {result:?}"),
            }
        }
    }
}

pub fn parse_records<T: DeserializeOwned>(output: &[u8]) -> Result<Vec<T>> {
    let records = serde_json::Deserializer::from_slice(output).into_iter();
    records.collect::<Result<_, _>>().context("hashfold printed an unexpected record")
}

/// `None` if there are no processes, one has exited, or the system has no `/proc`.
pub fn measure_resources(pids: &[Pid]) -> Option<ResourceUsage> {
    let ticks_per_second = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
    let mut usage = ResourceUsage::default();
    for pid in pids {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // Fields 14 to 17 are user and system time, of the process and of its compiler processes.
        // Field 2, the name, may contain spaces.
        for field in stat.rsplit_once(") ")?.1.split(' ').skip(11).take(4) {
            usage.cpu_seconds += field.parse::<f64>().ok()? / ticks_per_second;
        }
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak_kib: u64 =
            status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
        usage.max_peak_memory_bytes = usage.max_peak_memory_bytes.max(peak_kib << 10);
    }
    (!pids.is_empty()).then_some(usage)
}

fn check_free_space(directory: &Path, required_bytes: u64) -> Result<()> {
    let file_system = nix::sys::statvfs::statvfs(directory)
        .with_context(|| format!("cannot use the work directory {}", directory.display()))?;
    let free_bytes = file_system.blocks_available() as u128 * file_system.fragment_size() as u128;
    ensure!(
        free_bytes >= u128::from(required_bytes),
        "{} has {} free, but the run needs about {}; pass another --work-directory or a smaller size",
        directory.display(),
        ByteSize(free_bytes as u64),
        ByteSize(required_bytes)
    );
    Ok(())
}
