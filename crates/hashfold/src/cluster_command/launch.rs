//! Starts local nodes and waits until they serve.

use super::process::{POLL_INTERVAL, are_ports_free, assign_ports, spawn_node, stop_nodes};
use super::restore::separate_relocated_cluster;
use crate::ExitStatus;
use anyhow::{Context, Result, anyhow};
use hashfold_client::{Client, ClusterDirectory, DirectoryOrigin, LocalNode};
use hashfold_model::{MemberRole, NodeIndex};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

/// The limit on the time in which no further node becomes ready.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Serializes the commands that change `cluster.json`, until the result is dropped.
pub fn lock_directory(path: &Path) -> Result<File> {
    let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    directory.lock()?;
    Ok(directory)
}

pub fn has_store(directory: &ClusterDirectory, index: NodeIndex) -> bool {
    directory.get_data_directory(index).join("store").exists()
}

/// A dying process releases its lock slightly before its sockets.
fn has_taken_port(node: &LocalNode) -> bool {
    (0..10).all(|_| {
        let is_taken = !are_ports_free(node);
        std::thread::sleep(POLL_INTERVAL * u32::from(is_taken));
        is_taken
    })
}

/// Gives all nodes of a stopped cluster new ports if it may be a copy. At the port of a stopped node, it
/// would answer the original's clients and peers.
fn replace_shared_ports(directory: &mut ClusterDirectory) -> Result<()> {
    let origin = directory.read_origin()?;
    let mut displaced_nodes = directory.nodes.iter().filter(|node| has_taken_port(node));
    let may_be_copy = match origin {
        DirectoryOrigin::SamePath => 2 * displaced_nodes.count() >= directory.nodes.len(),
        DirectoryOrigin::OtherPath => true,
        DirectoryOrigin::Unknown => displaced_nodes.next().is_some(),
    };
    if may_be_copy {
        eprintln!(
            "All nodes get new ports, because the directory has a new path or ports are in use."
        );
        let indexes = Vec::from_iter(directory.nodes.iter().map(|node| node.index));
        assign_ports(directory, &indexes)?;
        directory.save()?;
    }
    if origin != DirectoryOrigin::SamePath {
        let is_new = !directory.nodes.iter().any(|node| has_store(directory, node.index));
        directory.save_origin(may_be_copy || is_new)?;
    }
    Ok(())
}

/// Stops a node that has left the cluster, and takes it out of `cluster.json`.
pub fn discard_node(path: &Path, index: NodeIndex) -> Result<()> {
    let _lock = lock_directory(path)?;
    let mut directory = ClusterDirectory::open(path)?;
    stop_nodes(&directory, &[index])?;
    directory.nodes.retain(|node| node.index != index);
    Ok(directory.save()?)
}

/// False also if no other node answers in time.
async fn is_removed(directory: &ClusterDirectory, index: NodeIndex) -> Result<bool> {
    let mut others = directory.clone();
    others.nodes.retain(|node| node.index != index);
    if others.nodes.is_empty() {
        return Ok(false);
    }
    let client = Client::new(others.get_client_options()?)?;
    let status = tokio::time::timeout(REMOVAL_CHECK_INTERVAL, client.get_cluster_status()).await;
    Ok(matches!(status, Ok(Ok(status)) if status.removed_nodes.contains(&index)))
}

pub struct Launch<'a> {
    path: &'a Path,
    /// The nodes that are not ready yet, each with its process if this command started it.
    pending: BTreeMap<NodeIndex, Option<Child>>,
    /// The nodes that start with unmarked data, and so cannot join at the index of a removed member.
    restarted_nodes: Vec<NodeIndex>,
    /// The nodes' options for a restore from a bucket, which takes as long as its size requires.
    pub restore_arguments: Vec<String>,
}

impl<'a> Launch<'a> {
    pub fn new(path: &'a Path, directory: &ClusterDirectory, indexes: &[NodeIndex]) -> Self {
        let pending = indexes.iter().map(|index| (*index, None)).collect();
        let restarted_nodes =
            indexes.iter().copied().filter(|i| has_store(directory, *i)).collect();
        Self { path, pending, restarted_nodes, restore_arguments: Vec::new() }
    }

    /// Returns the nodes that serve. The others have left the cluster, and now `cluster.json` too.
    pub async fn wait_until_ready(mut self) -> Result<Vec<NodeIndex>> {
        let mut indexes: Vec<_> = self.pending.keys().copied().collect();
        let mut checked_at = Instant::now();
        let (mut progress_at, mut reported_at) = (Instant::now(), Instant::now());
        let client = Client::new(ClusterDirectory::open(self.path)?.get_client_options()?)?;
        while !self.pending.is_empty() {
            let directory = self.start_stopped_nodes().await?;
            for node in &directory.nodes {
                if self.pending.contains_key(&node.index) {
                    if !client.is_ready(&node.get_endpoint()).await {
                        break;
                    }
                    self.pending.remove(&node.index);
                    progress_at = Instant::now();
                }
            }
            let Some(&waiting) = self.pending.keys().next() else { break };
            if checked_at.elapsed() > REMOVAL_CHECK_INTERVAL {
                if self.restarted_nodes.contains(&waiting)
                    && is_removed(&directory, waiting).await?
                {
                    discard_node(self.path, waiting)?;
                    indexes.retain(|index| *index != waiting);
                    progress_at = Instant::now();
                }
                checked_at = Instant::now();
            }
            if progress_at.elapsed() > PROGRESS_TIMEOUT && self.restore_arguments.is_empty() {
                let log = directory.get_log_path(waiting);
                let error = anyhow!(
                    "node {waiting} runs but does not serve after {PROGRESS_TIMEOUT:?}; it needs a \
                     majority of the nodes. Its log is {}",
                    log.display()
                );
                return Err(error.context(ExitStatus::Unavailable));
            }
            if reported_at.elapsed() > REPORT_INTERVAL {
                eprintln!("Waiting for node {waiting} to serve...");
                reported_at = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        if !indexes.is_empty() {
            wait_for_votes(ClusterDirectory::open(self.path)?, &indexes).await?;
        }
        Ok(indexes)
    }

    /// Also restarts a node that was still dying earlier, or lost its port to another program.
    pub async fn start_stopped_nodes(&mut self) -> Result<ClusterDirectory> {
        let _lock = lock_directory(self.path)?;
        let mut directory = ClusterDirectory::open(self.path)?;
        self.pending.retain(|index, _| directory.nodes.iter().any(|node| node.index == *index));
        let (mut stopped, mut displaced) = (Vec::new(), Vec::new());
        if !directory.is_running() {
            replace_shared_ports(&mut directory)?;
        }
        for node in &directory.nodes {
            let Some(child) = self.pending.get_mut(&node.index) else { continue };
            let exit_status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
            if directory.find_process(node.index).is_some() {
                continue;
            }
            stopped.push(node.index);
            if has_taken_port(node) {
                displaced.push(node.index);
            } else if let Some(status) = exit_status {
                let log = std::fs::read(directory.get_log_path(node.index))?;
                let log = String::from_utf8_lossy(&log);
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(5)..].join("\n");
                anyhow::bail!("node {} ended with {status}. Its log ends:\n{tail}", node.index);
            } else if child.is_some() {
                // Its exit status arrives in the next round.
                stopped.pop();
            }
        }
        if !displaced.is_empty() {
            eprintln!("Nodes {displaced:?} get new ports, because theirs are in use.");
            assign_ports(&mut directory, &displaced)?;
            directory.save()?;
        }
        if !stopped.is_empty() {
            let marked_nodes = separate_relocated_cluster(self.path, &directory).await?;
            self.restarted_nodes.retain(|index| !marked_nodes.contains(index));
        }
        for node in directory.nodes.iter().filter(|node| stopped.contains(&node.index)) {
            self.pending.insert(node.index, spawn_node(&directory, node, &self.restore_arguments)?);
        }
        Ok(directory)
    }
}

/// Waits briefly until the cluster gives the nodes `indexes` replicas and steps. A new node may
/// stay a learner for longer, while unfinished jobs are re-encoded.
async fn wait_for_votes(directory: ClusterDirectory, indexes: &[NodeIndex]) -> Result<()> {
    let client = Client::new(directory.get_client_options()?)?;
    let polling = async {
        // The admin token may have been revoked, which does not fail the start.
        while let Ok(status) = client.get_cluster_status().await {
            let members = status.members.iter().filter(|member| indexes.contains(&member.index));
            let active =
                members.filter(|member| member.is_up && member.role != MemberRole::Learner);
            if active.count() == indexes.len() {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(REPORT_INTERVAL, polling).await.is_err() {
        eprintln!("Some nodes serve but do not vote yet; see `hashfold cluster status`.");
    }
    Ok(())
}
