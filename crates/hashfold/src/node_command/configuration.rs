//! A node's settings, from flags, the environment and a TOML file, in that order of precedence.

use super::memory::{MemoryBudget, get_memory_bytes};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use hashfold_gateway::BucketEndpoint;
use hashfold_model::NodeIndex;
use hashfold_sandbox::CompilationLimits;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

const DEFAULT_PEER_PORT: u16 = 7400;
const DEFAULT_API_PORT: u16 = 7401;
pub const MAX_SLOT_COUNT: u32 = 1024;
const MAX_INDEX: NodeIndex = 65_535;

#[derive(Clone, Copy, Default, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Default, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Compiler {
    #[default]
    Cranelift,
    /// Cranelift without optional CPU features
    CraneliftBaseline,
    /// Compiles quickly, to slow code
    Winch,
    /// Cranelift with its own, slower NaN canonicalization
    Reference,
}

#[derive(Args, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeArguments {
    /// A TOML file with any of these options, spelled with underscores
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// This node's number, unique in the cluster. A replacement reuses its predecessor's
    #[arg(long)]
    index: Option<NodeIndex>,
    /// Where the node stores its data
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// A copy of the directory that `cluster create-credentials` wrote
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// The nodes that found the cluster, equal on every node. INDEX defaults to the list position
    #[arg(long, value_name = "[INDEX=]HOST[:PORT]", value_delimiter = ',')]
    seeds: Option<Vec<String>>,
    /// The name or IP address at which others reach this node [default: its seed entry, or the
    /// host name]
    #[arg(long)]
    host: Option<String>,
    /// The IP address to listen on [default: all, unless the host is a loopback address]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// The port for other nodes [default: that of its seed entry, or 7400]
    #[arg(long, value_name = "PORT")]
    peer_port: Option<u16>,
    /// The port of the HTTP API, which uses TLS unless it listens on loopback [default: 7401]
    #[arg(long, value_name = "PORT")]
    api_port: Option<u16>,
    /// Further names in the API's certificate, such as a load balancer's
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    api_hosts: Option<Vec<String>>,
    /// The S3 servers that the node may read and write for tenants [default: none]
    #[arg(long, env = "HASHFOLD_BUCKET_ENDPOINTS", value_name = "URL", value_delimiter = ',')]
    bucket_endpoints: Option<Vec<BucketEndpoint>>,
    /// Found the cluster from this backup, and serve once it is loaded. Equal on every node
    #[arg(long, value_name = "URL")]
    #[serde(skip)]
    restore_from: Option<String>,
    /// Fence the cluster that wrote that backup, and continue it
    #[arg(long, requires = "restore_from")]
    #[serde(skip)]
    take_over: bool,
    /// Restore the backup as it was at this UTC time, such as 2026-01-31T12:00:00Z. Only the first seed uses it
    #[arg(long, value_name = "TIME", requires = "restore_from", conflicts_with = "take_over")]
    #[serde(skip)]
    restore_time: Option<humantime::Timestamp>,
    /// Concurrent executions [default: the number of cores]
    #[arg(long, value_name = "COUNT")]
    slots: Option<u32>,
    /// Nodes with the same name, such as a rack's, hold different replicas where possible
    #[arg(long, value_name = "NAME")]
    failure_domain: Option<String>,
    /// All memory that the node may use, such as 8GiB [default: the machine's, or its cgroup's limit]
    #[arg(long, env = "HASHFOLD_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The part of the memory for cached objects, such as 512MiB [default: 1/4, or down to 1/8
    /// below 6GiB]
    #[arg(long, env = "HASHFOLD_MEMORY_CACHE", value_name = "SIZE")]
    memory_cache: Option<ByteSize>,
    /// Disk space for cached objects [default: 1/4 of the file system]
    #[arg(long, env = "HASHFOLD_DISK_CACHE", value_name = "SIZE")]
    disk_cache: Option<ByteSize>,
    /// Limits the inputs fetched for steps that have not started [default: 256MiB]
    #[arg(long, env = "HASHFOLD_PREFETCH_BUDGET", value_name = "SIZE")]
    prefetch_budget: Option<ByteSize>,
    /// When an execution is retried with four times as long; it never fails a step [default: 3600]
    #[arg(long, env = "HASHFOLD_EXECUTION_TIMEOUT", value_name = "SECONDS")]
    execution_timeout: Option<f64>,
    /// The CPU time to compile a module, and as much again for each 4 MiB of it [default: 60]
    #[arg(long, env = "HASHFOLD_COMPILATION_TIME", value_name = "SECONDS")]
    compilation_time: Option<f64>,
    /// The memory to compile a module, and as much again for each 32 MiB of it [default: 2GiB]
    #[arg(long, env = "HASHFOLD_COMPILATION_MEMORY", value_name = "SIZE")]
    compilation_memory: Option<ByteSize>,
    /// The share of executions repeated on another node, from 0 to 1 [default: 0.01]
    #[arg(long, env = "HASHFOLD_CHECK_RATE", value_name = "SHARE")]
    check_rate: Option<f64>,
    /// Several nodes coordinate a job that executes this many steps [default: 16384]
    #[arg(long, env = "HASHFOLD_MIN_PARTITIONED_STEPS", value_name = "COUNT")]
    min_partitioned_steps: Option<usize>,
    /// Ignore data locations, only to measure what planning gains [default: false]
    #[arg(long, env = "HASHFOLD_RANDOM_PLACEMENT", value_name = "BOOL")]
    random_placement: Option<bool>,
    /// Disable broadcast trees, only to measure what they gain [default: false]
    #[arg(long, env = "HASHFOLD_PULL_FROM_HOLDERS", value_name = "BOOL")]
    pull_from_holders: Option<bool>,
    /// Every compiler gives the same results; mix them to test that [default: cranelift]
    #[arg(long, env = "HASHFOLD_COMPILER")]
    compiler: Option<Compiler>,
    /// The format of the log on standard error. HASHFOLD_LOG sets the level [default: text]
    #[arg(long, env = "HASHFOLD_LOG_FORMAT", value_name = "FORMAT")]
    log_format: Option<LogFormat>,
}

pub struct Configuration {
    pub index: NodeIndex,
    pub data_directory: PathBuf,
    pub credentials: PathBuf,
    pub seeds: Vec<(NodeIndex, String)>,
    pub host: String,
    pub listen_address: IpAddr,
    pub peer_port: u16,
    pub api_port: u16,
    pub api_hosts: Vec<String>,
    pub bucket_endpoints: Vec<BucketEndpoint>,
    pub restore_url: Option<String>,
    pub takes_over: bool,
    pub restore_time: Option<humantime::Timestamp>,
    pub slot_count: u32,
    pub failure_domain: String,
    pub memory: MemoryBudget,
    /// `None` selects the default, here and below.
    pub disk_cache_bytes: Option<u64>,
    pub prefetch_budget_bytes: Option<u64>,
    pub execution_timeout: Option<Duration>,
    pub check_rate: Option<f64>,
    pub compilation_limits: CompilationLimits,
    pub min_partitioned_step_count: Option<usize>,
    pub places_randomly: bool,
    pub pulls_from_holders: bool,
    pub compiler: Compiler,
    pub log_format: LogFormat,
}

#[derive(Debug, PartialEq, Eq)]
struct Seed {
    index: NodeIndex,
    host: String,
    port: Option<u16>,
}

fn parse_seed(position: NodeIndex, text: &str) -> Result<Seed> {
    let (index, address) = match text.split_once('=') {
        Some((index, address)) => (index.trim().parse()?, address.trim()),
        None => (position, text.trim()),
    };
    let is_bare_ipv6 = address.ends_with(']') || address.parse::<Ipv6Addr>().is_ok();
    let (host, port) = match address.rsplit_once(':').filter(|_| !is_bare_ipv6) {
        Some((host, port)) => (host, Some(port.parse()?)),
        None => (address, None),
    };
    let host = host.trim_matches(['[', ']']);
    ensure!(!host.is_empty() && !host.contains('/'), "{host:?} is not a host");
    Ok(Seed { index, host: host.into(), port })
}

fn parse_seeds(entries: &[String]) -> Result<Vec<Seed>> {
    let (mut seeds, mut indexes) = (Vec::new(), BTreeSet::new());
    for (position, entry) in (0..).zip(entries.iter().filter(|entry| !entry.trim().is_empty())) {
        let seed = parse_seed(position, entry)
            .with_context(|| format!("invalid seed {entry:?}, expected [INDEX=]HOST[:PORT]"))?;
        ensure!(indexes.insert(seed.index), "two seeds have index {}", seed.index);
        seeds.push(seed);
    }
    ensure!(!seeds.is_empty(), "--seeds is required, as a flag or in the --config file");
    Ok(seeds)
}

pub fn format_address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

pub fn get_core_count() -> u32 {
    std::thread::available_parallelism().map_or(1, |count| count.get() as u32)
}

fn select_listen_address(host: &str) -> IpAddr {
    match host.parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        Err(_) if has_only_ipv6_addresses(host) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

fn has_only_ipv6_addresses(name: &str) -> bool {
    (name, 0)
        .to_socket_addrs()
        .is_ok_and(|mut addresses| addresses.all(|address| address.is_ipv6()))
}

fn parse_seconds(name: &str, seconds: Option<f64>) -> Result<Option<Duration>> {
    let Some(seconds) = seconds else { return Ok(None) };
    ensure!((0.001..=1e9).contains(&seconds), "{name} is {seconds}, expected 0.001 to 1e9 seconds");
    Ok(Some(Duration::from_secs_f64(seconds)))
}

impl NodeArguments {
    fn read_file(&self) -> Result<Self> {
        let Some(path) = &self.config else { return Ok(Self::default()) };
        let parse = || -> Result<Self> { Ok(toml::from_str(&std::fs::read_to_string(path)?)?) };
        parse().with_context(|| format!("cannot read the configuration file {}", path.display()))
    }

    pub fn resolve(self) -> Result<Configuration> {
        let file = self.read_file()?;
        let describe_missing =
            |flag| format!("--{flag} is required, as a flag or in the --config file");
        let index = self.index.or(file.index).with_context(|| describe_missing("index"))?;
        ensure!(index <= MAX_INDEX, "index is {index}, limit is {MAX_INDEX}");
        let slot_count = self.slots.or(file.slots).unwrap_or_else(get_core_count);
        ensure!(slot_count <= MAX_SLOT_COUNT, "slots is {slot_count}, limit is {MAX_SLOT_COUNT}");
        let check_rate = self.check_rate.or(file.check_rate);
        if let Some(rate) = check_rate {
            ensure!((0.0..=1.0).contains(&rate), "check_rate is {rate}, expected 0 to 1");
        }

        let execution_timeout =
            parse_seconds("execution_timeout", self.execution_timeout.or(file.execution_timeout))?;
        let compilation_time =
            parse_seconds("compilation_time", self.compilation_time.or(file.compilation_time))?;
        let defaults = CompilationLimits::default();
        let compilation_limits = CompilationLimits {
            cpu_ms: compilation_time.map_or(defaults.cpu_ms, |time| time.as_millis() as u64),
            memory_bytes: (self.compilation_memory.or(file.compilation_memory))
                .map_or(defaults.memory_bytes, |size| size.0),
        };

        let seeds = parse_seeds(&self.seeds.or(file.seeds).unwrap_or_default())?;
        let own_seed = seeds.iter().find(|seed| seed.index == index);
        let host = (self.host.or(file.host).or(own_seed.map(|seed| seed.host.clone())))
            .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
        let peer_port = self.peer_port.or(file.peer_port).or(own_seed.and_then(|seed| seed.port));
        let peer_port = peer_port.unwrap_or(DEFAULT_PEER_PORT);
        let api_port = self.api_port.or(file.api_port).unwrap_or(DEFAULT_API_PORT);
        ensure!(
            peer_port != 0 && api_port != 0 && peer_port != api_port,
            "peer_port is {peer_port} and api_port is {api_port}, expected two different nonzero ports"
        );
        let format_seed =
            |seed: &Seed| (seed.index, format_address(&seed.host, seed.port.unwrap_or(peer_port)));
        let memory_bytes = self.memory.or(file.memory).map_or_else(get_memory_bytes, |size| size.0);
        let cache_bytes = self.memory_cache.or(file.memory_cache).map(|size| size.0);
        Ok(Configuration {
            index,
            data_directory: (self.data_directory.or(file.data_directory))
                .with_context(|| describe_missing("data-directory"))?,
            credentials: (self.credentials.or(file.credentials))
                .with_context(|| describe_missing("credentials"))?,
            seeds: seeds.iter().map(format_seed).collect(),
            listen_address: self
                .listen
                .or(file.listen)
                .unwrap_or_else(|| select_listen_address(&host)),
            host,
            peer_port,
            api_port,
            api_hosts: self.api_hosts.or(file.api_hosts).unwrap_or_default(),
            bucket_endpoints: self.bucket_endpoints.or(file.bucket_endpoints).unwrap_or_default(),
            restore_url: self.restore_from,
            takes_over: self.take_over,
            restore_time: self.restore_time,
            slot_count,
            failure_domain: self.failure_domain.or(file.failure_domain).unwrap_or_default(),
            memory: MemoryBudget::new(memory_bytes, cache_bytes)?,
            disk_cache_bytes: self.disk_cache.or(file.disk_cache).map(|size| size.0),
            prefetch_budget_bytes: self.prefetch_budget.or(file.prefetch_budget).map(|size| size.0),
            execution_timeout,
            check_rate,
            compilation_limits,
            min_partitioned_step_count: self.min_partitioned_steps.or(file.min_partitioned_steps),
            places_randomly: self.random_placement.or(file.random_placement).unwrap_or(false),
            pulls_from_holders: self.pull_from_holders.or(file.pull_from_holders).unwrap_or(false),
            compiler: self.compiler.or(file.compiler).unwrap_or_default(),
            log_format: self.log_format.or(file.log_format).unwrap_or_default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_file(text: &str, flags: NodeArguments) -> Result<Configuration> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("data_directory = 'd'\r\ncredentials = 'c'\r\n{text}"))?;
        NodeArguments { config: Some(file.path().into()), ..flags }.resolve()
    }

    #[test]
    fn flags_override_the_file_and_seeds_supply_defaults() {
        let text =
            "index = 0\nseeds = ['a', ' b:9000', '7=[::1]:1', '::2']\nmemory_cache = '2 MiB'";
        let flags = NodeArguments { index: Some(1), ..Default::default() };
        let configuration = resolve_file(text, flags).unwrap();
        let expected = [(0, "a:9000"), (1, "b:9000"), (7, "[::1]:1"), (3, "[::2]:9000")];
        assert_eq!(configuration.seeds, expected.map(|(index, address)| (index, address.into())));
        assert_eq!((&*configuration.host, configuration.peer_port), ("b", 9000));
        assert!(configuration.listen_address.is_unspecified());
        assert_eq!(configuration.memory.cache_bytes, 2 << 20);
    }

    #[test]
    fn a_name_with_only_ipv6_addresses_listens_on_ipv6() {
        // These are not `IpAddr` literals, and the resolver answers them without a name server.
        assert_eq!(select_listen_address("fe80::1%1"), Ipv6Addr::UNSPECIFIED);
        assert_eq!(select_listen_address("10.1"), Ipv4Addr::UNSPECIFIED);
    }

    #[test]
    fn invalid_settings_name_their_cause() {
        let cases = [
            ("seeds = ['a']", "--index is required"),
            ("index = 0", "--seeds is required"),
            ("index = 0\nseeds = ['a', '0=b']", "two seeds have index 0"),
            ("index = 0\nseeds = ['https://a:1']", "invalid seed \"https://a:1\""),
            ("index = 0\nseeds = ['a:7401']", "expected two different nonzero ports"),
            ("index = 0\nexecution_timeout = 0", "execution_timeout is 0"),
            ("slot = 1", "unknown field `slot`"),
        ];
        for (text, expected) in cases {
            let error = resolve_file(text, NodeArguments::default()).err().unwrap();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
