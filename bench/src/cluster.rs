//! Runs the `hashfold` binary against a fresh cluster, on one machine or several, or an existing one.

use crate::hosts::Hosts;
use crate::options::ClusterOptions;
use crate::usage::Metrics;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use hashfold_client::{ClientOptions, ClusterDirectory, CredentialsDirectory, write_private_file};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a wait for a command checks for a signal.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(200);

/// A line of `hashfold cluster status`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub index: u32,
    pid: Option<i32>,
    endpoint: Option<String>,
    #[serde(default)]
    pub is_leader: bool,
}

/// A node whose process runs on this machine.
#[derive(Clone, Debug)]
pub struct LocalNode {
    pub index: u32,
    pub pid: Pid,
    pub endpoint: String,
}

/// Resumes the processes when dropped, so that they can be stopped normally.
pub struct PausedProcesses(pub Vec<Pid>);

impl Drop for PausedProcesses {
    fn drop(&mut self) {
        for &pid in &self.0 {
            if let Err(error) = kill(pid, Signal::SIGCONT) {
                eprintln!("cannot resume process {pid}: {error}");
            }
        }
    }
}

pub struct ClusterSettings<'a> {
    pub binary: &'a Path,
    /// The total that will be uploaded through this process.
    pub input_bytes: u64,
    /// The source files of one upload. Those of two exist at one time.
    pub batch_bytes: u64,
    /// The memory and disk caches of all nodes together, or `None` for the nodes' defaults.
    pub cache_bytes: Option<u64>,
}

/// Dropping it stops a temporary cluster's nodes on this machine, and removes all files.
pub struct Cluster {
    binary: PathBuf,
    directory: Option<PathBuf>,
    /// Of every command and node.
    environment: Vec<(&'static str, OsString)>,
    /// For a cluster without a directory.
    client_options: Option<ClientOptions>,
    /// This host's node of a cluster on several machines.
    host_node: Option<(LocalNode, Child)>,
    is_temporary: bool,
    work_directory: TempDir,
}

impl Cluster {
    /// Opens a cluster of the only binary, without `--hosts`.
    pub fn open_single(options: &ClusterOptions, input_bytes: u64) -> Result<Self> {
        let binaries = options.list_binaries()?;
        let ([binary], []) = (binaries.as_slice(), options.hosts.as_slice()) else {
            bail!("this command takes one --hashfold and no --hosts");
        };
        let settings = ClusterSettings { binary, input_bytes, batch_bytes: 0, cache_bytes: None };
        Self::open(options, &Hosts::connect(options, "")?, &settings)
    }

    /// Every host must call it. Fails unless the work directory has room for the source files
    /// and, if the cluster is temporary, for everything that its nodes store.
    pub fn open(
        options: &ClusterOptions,
        hosts: &Hosts,
        settings: &ClusterSettings<'_>,
    ) -> Result<Self> {
        let ClusterSettings { binary, input_bytes, batch_bytes, cache_bytes } = *settings;
        let is_temporary = !options.is_existing_cluster();
        let parent = options.work_directory.clone().unwrap_or_else(std::env::temp_dir);
        // Three replicas, about 2.5 times the bytes in packs above six nodes, and cached results.
        let copy_count = if options.nodes > 6 { 6.5 } else { 4.0 };
        let stored_bytes = if is_temporary { (input_bytes as f64 * copy_count) as u64 } else { 0 };
        check_free_space(&parent, stored_bytes + batch_bytes.saturating_mul(2).min(input_bytes))?;

        let work_directory =
            tempfile::Builder::new().prefix("hashfold-bench-").tempdir_in(parent)?;
        let directory = match is_temporary && options.hosts.is_empty() {
            true => Some(work_directory.path().join("cluster")),
            false => options.cluster.clone(),
        };
        let mut environment = Vec::new();
        environment.extend(directory.iter().map(|path| ("HASHFOLD_CLUSTER", path.into())));
        environment.extend(options.endpoint.iter().map(|list| ("HASHFOLD_ENDPOINT", list.into())));
        if let Some(cache_bytes) = cache_bytes {
            let size = (cache_bytes / u64::from(options.nodes) / 2).to_string();
            let names = ["HASHFOLD_MEMORY_CACHE", "HASHFOLD_DISK_CACHE"];
            environment.extend(names.map(|name| (name, size.clone().into())));
        }
        let mut cluster = Self {
            binary: binary.to_owned(),
            directory,
            environment,
            client_options: options.endpoint.as_deref().map(read_client_options).transpose()?,
            host_node: None,
            is_temporary,
            work_directory,
        };
        if !options.hosts.is_empty() {
            cluster.start_host_node(options, hosts)?;
        } else if is_temporary {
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

    /// Creates credentials on host `founder_index`, which may then found a cluster, and copies them.
    fn distribute_credentials(
        &self,
        hosts: &Hosts,
        founder_index: usize,
    ) -> Result<CredentialsDirectory> {
        let path = self.work_directory.path().join("credentials");
        let is_founder = hosts.shard.index == founder_index;
        let mut files: Vec<(OsString, Vec<u8>)> = Vec::new();
        if is_founder {
            self.run_command(["cluster".as_ref(), "create-credentials".as_ref(), path.as_path()])?;
            for entry in fs::read_dir(&path)? {
                let entry = entry?;
                files.push((entry.file_name(), fs::read(entry.path())?));
            }
        }
        let files = hosts.exchange_values(files)?.concat();
        if !is_founder {
            fs::create_dir(&path)?;
            for (name, contents) in files {
                write_private_file(&path.join(name), &contents)?;
            }
        }
        Ok(CredentialsDirectory(path))
    }

    /// Returns once the nodes of all hosts serve.
    fn start_host_node(&mut self, options: &ClusterOptions, hosts: &Hosts) -> Result<()> {
        // This waits for every host, so no node of the previous cluster is left.
        let credentials = self.distribute_credentials(hosts, options.get_first_node_host())?;
        let addresses = &options.hosts[options.get_first_node_host()..];
        let endpoints: Vec<String> = addresses.iter().map(|host| host.get_endpoint()).collect();
        let token = credentials.read_file(CredentialsDirectory::ADMIN_TOKEN)?;
        let client_options = ClientOptions {
            ca_certificate_pem: Some(credentials.read_file(CredentialsDirectory::CA_CERTIFICATE)?),
            ..ClientOptions::new(endpoints.clone(), token.clone())
        };
        let certificate_path = credentials.0.join(CredentialsDirectory::CA_CERTIFICATE);
        self.environment.extend([
            ("HASHFOLD_ENDPOINT", endpoints.join(",").into()),
            ("HASHFOLD_TOKEN", token.into()),
            ("HASHFOLD_CA_CERTIFICATE", certificate_path.into()),
        ]);

        if let Some(index) = hosts.shard.index.checked_sub(options.get_first_node_host()) {
            let seeds: Vec<String> =
                addresses.iter().map(|host| format!("{}:{}", host.name, host.port)).collect();
            let mut command = self.create_command();
            command.args(["node", "--index", &index.to_string(), "--seeds", &seeds.join(",")]);
            command.args(["--api-port", &(addresses[index].port + 1).to_string()]);
            command.args(["--slots", &options.slots.to_string()]);
            command.arg("--credentials").arg(&credentials.0);
            command.arg("--data-directory").arg(self.work_directory.path().join("node"));
            let child = command.spawn().with_context(|| format!("cannot run {:?}", self.binary))?;
            let (pid, endpoint) = (Pid::from_raw(child.id() as i32), &endpoints[index]);
            let node = LocalNode { index: index as u32, pid, endpoint: endpoint.clone() };
            let child = &mut self.host_node.insert((node, child)).1;
            let exit_status = crate::wait_until(&format!("node {index}"), START_TIMEOUT, || {
                if let Some(status) = child.try_wait()? {
                    return Ok(Some(Some(status)));
                }
                let metrics = Metrics::fetch(endpoint, &client_options)?;
                let is_complete = metrics.get_value("cluster_nodes_up")? == endpoints.len() as f64;
                Ok((is_complete && metrics.get_value("ready")? == 1.0).then_some(None))
            })?;
            if let Some(status) = exit_status {
                bail!("node {index} ended with {status}");
            }
        }
        self.client_options = Some(client_options);
        hosts.synchronize()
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
        match &self.directory {
            Some(directory) => Ok(ClusterDirectory::open(directory)?.get_client_options()?),
            None => self.client_options.clone().context("the cluster has no endpoint"),
        }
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
        command.envs(self.environment.iter().cloned());
        command
    }

    /// Returns standard output. An unsuccessful exit status is an error.
    pub fn run_command(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<Vec<u8>> {
        self.run_with_timeout(arguments, Duration::MAX)?.context("the command timed out")
    }

    /// Like `run_command`, but kills the process after `timeout` and then returns `None`.
    pub fn run_with_timeout(
        &self,
        arguments: impl IntoIterator<Item: AsRef<OsStr>>,
        timeout: Duration,
    ) -> Result<Option<Vec<u8>>> {
        crate::check_interruption()?;
        let mut command = self.create_command();
        command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.spawn().with_context(|| format!("cannot run {:?}", self.binary))?;
        let (pid, start_time) = (Pid::from_raw(child.id() as i32), Instant::now());
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || sender.send(child.wait_with_output()));
        let output = loop {
            if let Ok(output) = receiver.recv_timeout(SIGNAL_INTERVAL) {
                break output?;
            }
            // Other commands run to their end, so that `cluster up` leaves no unknown process.
            let is_interrupted = timeout < Duration::MAX && crate::check_interruption().is_err();
            if is_interrupted || start_time.elapsed() > timeout {
                kill(pid, Signal::SIGKILL)?;
                return crate::check_interruption().map(|()| None);
            }
        };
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
        Ok(Some(output.stdout))
    }

    /// Runs the command with `--json`, and parses its lines.
    pub fn query_records<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<Vec<T>> {
        parse_records(&self.run_command(arguments.iter().chain(&["--json"]))?)
    }

    pub fn list_local_nodes(&self) -> Result<Vec<LocalNode>> {
        if self.directory.is_none() {
            return Ok(self.host_node.iter().map(|(node, _)| node.clone()).collect());
        }
        let nodes: Vec<NodeStatus> = self.query_records(&["cluster", "status"])?;
        let find_process = |node: NodeStatus| {
            let pid = Pid::from_raw(node.pid.filter(|pid| *pid > 0)?);
            Some(LocalNode { index: node.index, pid, endpoint: node.endpoint? })
        };
        Ok(nodes.into_iter().filter_map(find_process).collect())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Some((node, child)) = &mut self.host_node
            && let Err(error) = child.kill().and_then(|()| child.wait())
        {
            eprintln!("cannot stop node {}: {error}", node.index);
        }
        if self.is_temporary && self.directory.is_some() {
            match self.create_command().args(["cluster", "down"]).output() {
                Ok(output) if output.status.success() => {}
                result => eprintln!("`hashfold cluster down` failed: {result:?}"),
            }
        }
    }
}

fn read_client_options(endpoints: &str) -> Result<ClientOptions> {
    let endpoints = endpoints.split(',').map(String::from).collect();
    let token = std::env::var("HASHFOLD_TOKEN").context("--endpoint needs HASHFOLD_TOKEN")?;
    let certificate_path = std::env::var_os("HASHFOLD_CA_CERTIFICATE");
    let ca_certificate_pem = certificate_path.map(fs::read_to_string).transpose()?;
    Ok(ClientOptions { ca_certificate_pem, ..ClientOptions::new(endpoints, token) })
}

pub fn parse_records<T: DeserializeOwned>(output: &[u8]) -> Result<Vec<T>> {
    let records = serde_json::Deserializer::from_slice(output).into_iter();
    records.collect::<Result<_, _>>().context("hashfold printed an unexpected record")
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
