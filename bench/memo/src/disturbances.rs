//! The faults and the jobs that run beside the lookups.

use crate::cluster::Cluster;
use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::seq::IndexedRandom;
use serde_json::json;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub const TOOLBOX_MODULE: &[u8] = include_bytes!("../../../procedures/modules/toolbox.wasm");

/// Alternates kills and pauses. Two of three hit the leader. Returns the number of faults.
pub fn inject_faults(
    cluster: &Cluster,
    interval: Duration,
    starts_at: Instant,
    ends_at: Instant,
) -> Result<u32> {
    let mut fault_count = 0;
    loop {
        let fault_at = starts_at + interval / 4 + interval * fault_count;
        if fault_at + interval / 2 > ends_at {
            return Ok(fault_count);
        }
        sleep(fault_at.saturating_duration_since(Instant::now()));
        let mut nodes = cluster.list_nodes()?;
        nodes.retain(|node| node.is_leader == (fault_count % 3 != 2));
        let node = nodes.choose(&mut rand::rng()).context("the cluster has no leader")?;
        let pid = Pid::from_raw(node.pid.filter(|pid| *pid > 0).context("a node is not running")?);
        let signal = if fault_count % 2 == 0 { Signal::SIGKILL } else { Signal::SIGSTOP };
        eprintln!(
            "{:.0?}: {signal} to node {}, is_leader {}",
            starts_at.elapsed(),
            node.index,
            node.is_leader
        );
        kill(pid, signal)?;
        sleep(interval / 2);
        if signal == Signal::SIGSTOP {
            kill(pid, Signal::SIGCONT)?;
        } else {
            cluster.run_command(&["cluster", "start-node", &node.index.to_string()])?;
        }
        fault_count += 1;
    }
}

/// Every step is new and is an output. Returns the number of jobs.
pub fn run_jobs(cluster: &Cluster, step_count: u32, ends_at: Instant) -> Result<u32> {
    let directory = tempfile::tempdir()?;
    std::fs::write(directory.path().join("toolbox.wasm"), TOOLBOX_MODULE)?;
    let graph_path = directory.path().join("graph.jsonl");
    let mut job_count = 0;
    while Instant::now() < ends_at {
        let salt: u64 = rand::random();
        let steps = (0..step_count).map(|step| {
            let name = format!("{salt}-{step}");
            json!({"name": name, "procedure": "toolbox", "args": ["echo", name]})
        });
        let lines = steps.chain([json!({"name": "toolbox", "file": "toolbox.wasm"})]);
        std::fs::write(&graph_path, lines.map(|line| format!("{line}\n")).collect::<String>())?;
        cluster.run_command(&["run", &graph_path.to_string_lossy()])?;
        job_count += 1;
    }
    Ok(job_count)
}
