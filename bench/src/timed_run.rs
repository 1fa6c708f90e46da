//! Times one `hashfold run`, measures the nodes meanwhile, and kills or pauses some of them.

use crate::cluster::{Cluster, LocalNode, NodeStatus, PausedProcesses};
use crate::hosts::Hosts;
use crate::usage::Usage;
use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub struct FaultPlan {
    pub kill_count: usize,
    pub pause_count: usize,
    /// From the start of the client.
    pub delay: Duration,
}

/// Complete only on the driver.
pub struct TimedRun {
    /// The standard output of `hashfold run`, or `None` after a timeout.
    pub output: Option<Vec<u8>>,
    /// The lifetime of that process.
    pub makespan: Duration,
    /// Over all nodes. `None` unless they run on the hosts.
    pub usage: Option<Usage>,
    pub fault_description: Option<String>,
}

#[derive(Deserialize)]
struct JobStatus {
    job: String,
    coordinator: u32,
}

/// Every host must call it, and only the driver needs the file `graph_path`. Existing clusters
/// get their killed nodes back.
pub fn time_run(
    cluster: &Cluster,
    hosts: &Hosts,
    graph_path: &str,
    timeout: Duration,
    plan: Option<&FaultPlan>,
) -> Result<TimedRun> {
    let nodes = cluster.list_local_nodes()?;
    let client_options = cluster.get_client_options()?;
    let measure_node =
        |node: &LocalNode| Usage::measure_node(node.pid, &node.endpoint, &client_options);
    let initial_usages = nodes.iter().map(measure_node).collect::<Result<Vec<_>>>()?;
    let selector = (plan.is_some() && hosts.is_driver()).then(|| NodeSelector::new(cluster));
    let selector = selector.transpose()?;
    hosts.synchronize()?;

    let mut killed_usages = BTreeMap::new();
    let mut paused_processes = PausedProcesses(Vec::new());
    let start_time = Instant::now();
    let mut inject_faults = |plan: &FaultPlan| {
        let indexes = hosts.broadcast_value(|| {
            std::thread::sleep(plan.delay.saturating_sub(start_time.elapsed()));
            let selector = selector.as_ref().context("the driver has no node selector")?;
            selector.select_nodes(cluster, plan.kill_count + plan.pause_count, timeout)
        })?;
        let (killed, paused) = indexes.split_at(plan.kill_count);
        for node in nodes.iter().filter(|node| killed.contains(&node.index)) {
            killed_usages.insert(node.index, measure_node(node)?);
            kill(node.pid, Signal::SIGKILL)?;
        }
        for node in nodes.iter().filter(|node| paused.contains(&node.index)) {
            kill(node.pid, Signal::SIGSTOP)?;
            paused_processes.0.push(node.pid);
        }
        anyhow::Ok(format!(
            "killed {killed:?} and paused {paused:?} at {:.3} s; the coordinator was {}",
            start_time.elapsed().as_secs_f64(),
            indexes[0]
        ))
    };
    let (client_result, fault_description) = std::thread::scope(|scope| {
        let client = scope.spawn(|| {
            let run_client = || cluster.run_with_timeout(["run", graph_path, "--json"], timeout);
            let output = hosts.is_driver().then(run_client).transpose()?.flatten();
            anyhow::Ok((output, start_time.elapsed()))
        });
        let description = plan.map(&mut inject_faults).transpose();
        (client.join().expect("the client's thread does not panic"), description)
    });
    let ((output, makespan), fault_description) = (client_result?, fault_description?);
    hosts.synchronize()?;
    drop(paused_processes);

    let mut usages = Vec::new();
    for (node, initial_usage) in nodes.iter().zip(initial_usages) {
        let usage =
            killed_usages.get(&node.index).copied().map_or_else(|| measure_node(node), Ok)?;
        usages.push(usage.subtract_usage(initial_usage));
    }
    let usage = hosts.gather_values(usages)?.into_iter().flatten().reduce(Usage::add_usage);
    for index in killed_usages.keys().filter(|_| !cluster.is_temporary()) {
        cluster.run_command(["cluster", "start-node", &index.to_string()])?;
    }
    Ok(TimedRun { output, makespan, usage, fault_description })
}

/// The state of the cluster before the job.
struct NodeSelector {
    nodes: Vec<NodeStatus>,
    previous_job: Option<String>,
}

impl NodeSelector {
    fn new(cluster: &Cluster) -> Result<Self> {
        let previous_job = find_newest_job(cluster)?.map(|status| status.job);
        Ok(Self { nodes: cluster.query_records(&["cluster", "status"])?, previous_job })
    }

    /// Returns the new job's coordinator, then the leader, then other nodes.
    fn select_nodes(&self, cluster: &Cluster, count: usize, timeout: Duration) -> Result<Vec<u32>> {
        let mut nodes = self.nodes.clone();
        ensure!(2 * count < nodes.len(), "{count} faults are no minority of {} nodes", nodes.len());
        let is_new = |status: &JobStatus| self.previous_job.as_ref() != Some(&status.job);
        let find_job = || Ok(find_newest_job(cluster)?.filter(is_new));
        let coordinator = crate::wait_until("the job", timeout, find_job)?.coordinator;
        nodes.sort_by_key(|node| (node.index != coordinator, !node.is_leader));
        Ok(nodes[..count].iter().map(|node| node.index).collect())
    }
}

fn find_newest_job(cluster: &Cluster) -> Result<Option<JobStatus>> {
    Ok(cluster.query_records(&["jobs"])?.into_iter().next())
}
