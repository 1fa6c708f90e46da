//! Kills and pauses local nodes during a job.

use crate::cluster::Cluster;
use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use std::time::{Duration, Instant};

#[derive(Deserialize)]
struct JobStatus {
    job: String,
    coordinator: Option<u32>,
}

pub struct FaultPlan {
    pub kill_count: usize,
    pub pause_count: usize,
    /// From the start of the submission.
    pub delay: Duration,
}

pub struct FaultedRun {
    /// The standard output of `hashfold wait`.
    pub output: Vec<u8>,
    pub makespan: Duration,
    pub description: String,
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

/// Runs the job in `graph_path` under `plan`, and then restores every node.
pub fn run_with_faults(
    cluster: &Cluster,
    graph_path: &str,
    plan: &FaultPlan,
) -> Result<FaultedRun> {
    let mut nodes = cluster.list_local_nodes()?;
    let fault_count = plan.kill_count + plan.pause_count;
    ensure!(
        2 * fault_count < nodes.len(),
        "--kill and --pause total {fault_count}, which is not a minority of the {} local nodes",
        nodes.len()
    );
    let query_job = |arguments: &[&str]| -> Result<JobStatus> {
        cluster.query_records(arguments)?.pop().context("hashfold printed no job")
    };

    let start_time = Instant::now();
    let job = query_job(&["submit", graph_path])?.job;
    let coordinator = query_job(&["status", &job])?.coordinator;
    nodes.sort_by_key(|(node, _)| (Some(node.index) != coordinator, !node.is_leader));
    let (killed_nodes, paused_nodes) = nodes[..fault_count].split_at(plan.kill_count);

    std::thread::sleep(plan.delay.saturating_sub(start_time.elapsed()));
    killed_nodes.iter().try_for_each(|(_, pid)| kill(*pid, Signal::SIGKILL))?;
    let paused_processes = PausedProcesses(paused_nodes.iter().map(|(_, pid)| *pid).collect());
    paused_processes.0.iter().try_for_each(|pid| kill(*pid, Signal::SIGSTOP))?;
    let fault_time = start_time.elapsed();
    let output = cluster.run_command(["wait", &job, "--json"]);
    let makespan = start_time.elapsed();

    drop(paused_processes);
    for (node, _) in killed_nodes {
        cluster.run_command(["cluster", "start-node", &node.index.to_string()])?;
    }
    let [killed, paused] = [killed_nodes, paused_nodes]
        .map(|nodes| nodes.iter().map(|(node, _)| node.index).collect::<Vec<_>>());
    let coordinator = coordinator.map_or("unknown".into(), |index| index.to_string());
    let description = format!(
        "killed {killed:?} and paused {paused:?} at {:.3} s; the coordinator was {coordinator}",
        fault_time.as_secs_f64()
    );
    Ok(FaultedRun { output: output?, makespan, description })
}
