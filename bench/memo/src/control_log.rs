//! Runs control logs in this process, over TLS and real disks.
//!
//! Publishing tens of millions of results through jobs would measure the executions instead.

use crate::cluster::{Cluster, start_node_transport};
use crate::keys::{derive_key, derive_result};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_client::{Client, LocalNode};
use hashfold_control::{
    Attachment, Bootstrap, Command, Control, ControlError, ControlOptions, Coverage, EndState,
    JobEnd, JobSpec, NodeDescriptor,
};
use hashfold_model::{JobId, NodeIndex, Outcome, TenantId};
use hashfold_store::RealDisk;
use hashfold_transport::Tasks;
use hashfold_transport::tls::Credentials;
use serde_json::{Value, json};
use std::net::{Ipv4Addr, TcpListener, ToSocketAddrs};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const TENANT: TenantId = TenantId(0);
/// The outputs of one large job.
const PUBLISH_ENTRY_COUNT: u64 = 200_000;
const LATENCY_SAMPLE_COUNT: u64 = 200;
const JOB_COUNT: u64 = 20_000;
const CONCURRENT_JOB_COUNT: usize = 256;

#[derive(clap::Args)]
pub struct PublishOptions {
    /// Its first endpoint must be a running node.
    #[command(flatten)]
    cluster: Cluster,
    /// The stopped node, on whose machine this command runs.
    #[arg(long)]
    index: NodeIndex,
    #[arg(long)]
    data_directory: PathBuf,
    #[arg(long)]
    key_count: u64,
    #[arg(long, default_value_t = JOB_COUNT)]
    job_count: u64,
}

/// Listens on all interfaces, unless `address` is a loopback address.
fn bind_like_node(address: &str) -> Result<TcpListener> {
    let mut socket = address.to_socket_addrs()?.next().context("the address does not resolve")?;
    if !socket.ip().is_loopback() {
        socket.set_ip(Ipv4Addr::UNSPECIFIED.into());
    }
    Ok(TcpListener::bind(socket)?)
}

async fn start_node(
    credentials: Credentials,
    (index, address): (NodeIndex, String),
    listener: TcpListener,
    peers: Vec<(NodeIndex, String)>,
    directory: &Path,
    tasks: &Tasks,
) -> Result<Control> {
    let transport = start_node_transport(credentials, index, address.clone(), listener, tasks)?;
    // A node of the real cluster commits its own descriptor again when it starts.
    let (endpoint, failure_domain) = Default::default();
    let descriptor = NodeDescriptor { address, endpoint, slot_count: 0, failure_domain };
    let bootstrap = Bootstrap { tenant_name: "default".into(), admin_token_hash: derive_key(0) };
    let permit = Arc::new(hashfold_control::MemoryPermit::default());
    let options = ControlOptions::new(descriptor, peers, Some(bootstrap), rand::random(), permit);
    let disk = Arc::new(RealDisk::open(directory)?);
    Ok(Control::start(options, disk, transport, tasks.clone()).await?)
}

/// Each of `members` is a node's index, its listener and its store's directory.
async fn start_nodes(
    credentials: Credentials,
    members: Vec<(NodeIndex, TcpListener, PathBuf)>,
    tasks: &Tasks,
) -> Result<Vec<Control>> {
    let mut peers = Vec::new();
    for (index, listener, _) in &members {
        peers.push((*index, listener.local_addr()?.to_string()));
    }
    let mut nodes = Vec::new();
    for (peer, (_, listener, directory)) in peers.iter().cloned().zip(members) {
        let node =
            start_node(credentials.clone(), peer, listener, peers.clone(), &directory, tasks);
        nodes.push(node.await?);
    }
    for node in &nodes {
        node.wait_until_ready().await;
    }
    Ok(nodes)
}

fn create_publish(numbers: Range<u64>) -> Command {
    let entries = numbers.map(|number| (derive_key(number), Outcome::Value(derive_result(number))));
    Command::Publish { tenant: TENANT, last_fault_count: 0, entries: entries.collect() }
}

async fn propose_with_retries(node: &Control, command: Command) -> Result<()> {
    loop {
        match node.propose(command.clone()).await {
            Err(ControlError::Unavailable) => eprintln!("a proposal timed out; retrying"),
            result => {
                ensure!(result?.faulted_keys.is_empty(), "a key has a different publication");
                return Ok(());
            }
        }
    }
}

/// Returns publications a second, until every node has applied all of them.
async fn publish_keys(nodes: &[Control], key_count: u64) -> Result<f64> {
    let started_at = Instant::now();
    for (start, node) in
        (0..key_count).step_by(PUBLISH_ENTRY_COUNT as usize).zip(nodes.iter().cycle())
    {
        propose_with_retries(
            node,
            create_publish(start..key_count.min(start + PUBLISH_ENTRY_COUNT)),
        )
        .await?;
    }
    for node in nodes {
        while node.wait_for_read_barrier().await.is_err() {}
    }
    Ok(key_count as f64 / started_at.elapsed().as_secs_f64())
}

/// The two entries of a job with one output.
async fn commit_job(node: &Control, coordinator: NodeIndex, number: u64) -> Result<()> {
    let (job, attachment) = (JobId(rand::random()), Attachment::Inline(vec![0; 256].into()));
    let (description, options) = (attachment.clone(), Default::default());
    let spec = JobSpec { tenant: TENANT, description, options, submitted_at_ms: 0 };
    let start = Command::Start { job, spec, coordinator, coverage: Some(Coverage::Empty) };
    propose_with_retries(node, start).await?;
    let (state, totals) = (EndState::Succeeded, Default::default());
    let end = JobEnd { state, totals, report: attachment, finished_at_ms: 0 };
    let commands = vec![create_publish(number..number + 1), Command::Finish { job, end }];
    propose_with_retries(node, Command::Batch(commands)).await
}

fn measure_directory_bytes(directory: &Path) -> Result<u64> {
    // A file may be deleted by a merge meanwhile.
    let entries = std::fs::read_dir(directory)?.filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(entries.map(|metadata| metadata.len()).sum())
}

/// The nodes end without a shutdown, as in a crash.
fn run_with_tasks(measure: impl AsyncFnOnce(&Tasks) -> Result<Value>) -> Result<Value> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let tasks = Tasks::new();
        let result = measure(&tasks).await;
        tasks.shut_down();
        result
    });
    runtime.shutdown_timeout(Duration::from_secs(10));
    result
}

pub fn load_cluster(cluster: &Cluster, key_count: u64) -> Result<Value> {
    let (directory, credentials) = (cluster.open_directory()?, cluster.read_credentials()?);
    directory.validate_endpoints()?;
    cluster.run_command(&["cluster", "down"])?;
    // A log at another address has no vote until a majority at the recorded ones commits its move.
    let mut members = Vec::new();
    for &LocalNode { index, peer_port, .. } in &directory.nodes {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, peer_port))
            .with_context(|| format!("cannot bind port {peer_port} of node {index}"))?;
        members.push((index, listener, directory.get_data_directory(index).join("store")));
    }
    let first_store = members.first().context("the cluster has no nodes")?.2.clone();
    run_with_tasks(async |tasks| {
        let nodes = start_nodes(credentials, members, tasks).await?;
        let rate = publish_keys(&nodes, key_count).await?;
        Ok(json!({
            "publications_per_second": rate.round(),
            "bytes_per_publication": measure_directory_bytes(&first_store)? / key_count.max(1),
        }))
    })
}

pub fn measure_commits(node_count: u32, key_count: u64, work_directory: &Path) -> Result<Value> {
    ensure!(node_count > 0, "node_count is 0, expected at least 1");
    let parent = tempfile::tempdir_in(work_directory)?;
    let mut members = Vec::new();
    for index in 0..node_count {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        members.push((index, listener, parent.path().join(index.to_string())));
    }
    run_with_tasks(async |tasks| {
        let nodes = start_nodes(Credentials::generate()?, members, tasks).await?;
        measure_rates(&nodes, 0, JOB_COUNT, key_count).await
    })
}

pub fn publish_as_member(options: &PublishOptions) -> Result<Value> {
    let PublishOptions { cluster, index, key_count, job_count, .. } = options;
    run_with_tasks(async |tasks| {
        let members =
            Client::new(cluster.get_client_options()?)?.get_cluster_status().await?.members;
        let peers: Vec<_> =
            members.into_iter().map(|member| (member.index, member.address)).collect();
        let peer = peers.iter().find(|(peer, _)| peer == index).cloned();
        let peer = peer.with_context(|| format!("node {index} is not a member"))?;
        let (listener, directory) =
            (bind_like_node(&peer.1)?, options.data_directory.join("store"));
        let node =
            start_node(cluster.read_credentials()?, peer, listener, peers, &directory, tasks)
                .await?;
        node.wait_until_ready().await;
        measure_rates(&[node], *index, *job_count, *key_count).await
    })
}

/// `coordinator` must be one of `nodes`, which run no jobs.
async fn measure_rates(
    nodes: &[Control],
    coordinator: NodeIndex,
    job_count: u64,
    key_count: u64,
) -> Result<Value> {
    let select_node = |number: u64| &nodes[number as usize % nodes.len()];
    let mut latencies_us = Vec::new();
    for number in 0..LATENCY_SAMPLE_COUNT {
        let started_at = Instant::now();
        propose_with_retries(select_node(number), create_publish(number..number + 1)).await?;
        latencies_us.push(started_at.elapsed().as_micros());
    }
    latencies_us.sort_unstable();
    let started_at = Instant::now();
    let jobs = stream::iter(0..job_count)
        .map(|number| commit_job(select_node(number), coordinator, number));
    jobs.buffer_unordered(CONCURRENT_JOB_COUNT).try_collect::<()>().await?;
    let job_rate = job_count as f64 / started_at.elapsed().as_secs_f64();
    let publication_rate = publish_keys(nodes, key_count).await?;
    Ok(json!({
        "commit_p50_us": latencies_us[latencies_us.len() / 2],
        "commit_p99_us": latencies_us[latencies_us.len() * 99 / 100],
        "jobs_per_second": job_rate.round(),
        "publications_per_second": publication_rate.round(),
        "term": nodes[0].get_status().term,
    }))
}
