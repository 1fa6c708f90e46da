//! The determinism soak test: executes every step on two differently configured nodes.
//!
//! See `docs/determinism.md`.

use crate::cluster::PausedProcesses;
use crate::cluster::{Cluster, parse_records};
use crate::options::ClusterOptions;
use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

const STRESS_MODULE: &[u8] = include_bytes!("../../procedures/modules/stress.wasm");
const TOOLBOX_MODULE: &[u8] = include_bytes!("../../procedures/modules/toolbox.wasm");
/// One for each node, so that any two nodes differ.
const COMPILERS: [&str; 4] = ["cranelift", "cranelift-baseline", "winch", "reference"];
const MODES: [&str; 3] = ["nan", "allocation", "hash-order"];
const JOB_STEP_COUNT: u64 = 50_000;
/// The steps that one output depends on. A fault in any of them fails the output.
const GROUP_STEP_COUNT: u64 = 1000;
/// The longest exceeds the failure detector's timeout.
const PAUSE_DURATIONS_MS: [u64; 5] = [5, 50, 500, 20, 4000];
const PAUSE_INTERVAL: Duration = Duration::from_secs(2);
const CORRUPTION_STEP_COUNT: u64 = 3000;
const CORRUPTION_FAULT: &str = "corrupt-output=0.2";
const CORRUPTION_LOG_MESSAGE: &str = "corrupted an output";

#[derive(Debug, clap::Args)]
pub struct SoakOptions {
    /// The number of distinct steps, each of which executes twice.
    #[arg(long, default_value_t = 10_000_000)]
    step_count: u64,
    /// The floats, allocations or table insertions of each step.
    #[arg(long, default_value_t = 100)]
    iteration_count: u64,
    /// Afterwards, makes one node corrupt outputs. Needs a build with `fault-injection`.
    #[arg(long)]
    corrupt: bool,
}

/// An output line of `hashfold run`.
#[derive(Deserialize)]
struct Answer {
    name: String,
    status: String,
    result: Option<String>,
}

struct Soak<'a> {
    cluster: Cluster,
    options: &'a SoakOptions,
    seed: u64,
}

pub fn run_soak(cluster: &ClusterOptions, options: &SoakOptions, seed: u64) -> Result<()> {
    let cluster_options = ClusterOptions { nodes: COMPILERS.len() as u32, ..cluster.clone() };
    // The nodes store about 900 bytes for each step, and `open` multiplies this figure by four.
    let cluster = Cluster::open_single(&cluster_options, 250 * options.step_count)?;
    ensure!(cluster.is_temporary(), "soak reconfigures nodes, so it needs a temporary cluster");
    fs::write(cluster.get_work_directory().join("stress.wasm"), STRESS_MODULE)?;
    fs::write(cluster.get_work_directory().join("toolbox.wasm"), TOOLBOX_MODULE)?;
    let soak = Soak { cluster, options, seed };
    for index in 0..COMPILERS.len() {
        soak.restart_node(index, None)?;
    }

    let pids: Vec<Pid> = soak.cluster.list_local_nodes()?.iter().map(|node| node.pid).collect();
    let pause_count = std::thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let pauser = scope.spawn(move || pause_nodes(&pids, &stop_receiver));
        let result = soak.check_agreement();
        drop(stop_sender);
        result.and(pauser.join().expect("the pausing thread does not panic"))
    })?;
    println!("{} steps executed twice, {pause_count} pauses, no disagreement", options.step_count);
    if options.corrupt {
        soak.check_corruption()?;
    }
    Ok(())
}

/// Pauses one node at a time until the sender of `stop` is dropped. Returns the number of pauses.
fn pause_nodes(pids: &[Pid], stop: &Receiver<()>) -> Result<usize> {
    let mut pause_count = 0;
    while stop.recv_timeout(PAUSE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let paused = PausedProcesses(vec![pids[pause_count % pids.len()]]);
        kill(paused.0[0], Signal::SIGSTOP)?;
        let duration_ms = PAUSE_DURATIONS_MS[pause_count % PAUSE_DURATIONS_MS.len()];
        std::thread::sleep(Duration::from_millis(duration_ms));
        pause_count += 1;
    }
    Ok(pause_count)
}

impl Soak<'_> {
    fn check_agreement(&self) -> Result<()> {
        let start_time = Instant::now();
        for start in (0..self.options.step_count).step_by(JOB_STEP_COUNT as usize) {
            let steps = start..self.options.step_count.min(start + JOB_STEP_COUNT);
            let answers = self.run_job(steps.clone(), "", GROUP_STEP_COUNT)?;
            let faults: Vec<Value> = self.cluster.query_records(&["faults"])?;
            ensure!(faults.is_empty(), "executions disagreed: {}", Value::from(faults));
            for Answer { name, status, .. } in answers {
                ensure!(status == "ok", "output {name} has the status {status}");
            }
            eprintln!("{} steps in {:.0?}", steps.end, start_time.elapsed());
        }
        Ok(())
    }

    /// Checks that no corrupted value is returned, and that each is the evidence of a fault.
    fn check_corruption(&self) -> Result<()> {
        let faulty_index = COMPILERS.len() - 1;
        let correct_answers = self.run_job(0..CORRUPTION_STEP_COUNT, "correct", 1)?;
        let correct_results: BTreeMap<_, _> =
            correct_answers.into_iter().map(|answer| (answer.name, answer.result)).collect();
        self.restart_node(faulty_index, Some(CORRUPTION_FAULT))?;
        let mut fault_count = 0;
        for Answer { name, status, result } in
            self.run_job(0..CORRUPTION_STEP_COUNT, "faulty", 1)?
        {
            if status == "determinism_fault" {
                fault_count += 1;
            } else {
                let is_correct = result.is_some() && result == correct_results[&name];
                ensure!(is_correct, "output {name} has the status {status} and result {result:?}");
            }
        }

        let faults: Vec<Value> = self.cluster.query_records(&["faults"])?;
        let evidence = faults.iter().filter_map(|fault| fault["evidence"].as_array()).flatten();
        let reported: BTreeSet<_> = evidence.filter_map(|item| item["outcome"].as_str()).collect();
        let log = self.cluster.read_node_log(faulty_index)?;
        let corruptions: Vec<_> =
            log.lines().filter(|line| line.contains(CORRUPTION_LOG_MESSAGE)).collect();
        ensure!(!corruptions.is_empty(), "nothing was corrupted; build with fault-injection");
        for line in &corruptions {
            let is_reported = reported.iter().any(|outcome| line.contains(outcome));
            ensure!(is_reported, "no fault has this corruption as evidence: {line}");
        }
        println!(
            "{} corrupted executions, all reported; {fault_count} of {CORRUPTION_STEP_COUNT} \
             outputs are faults and the others are correct",
            corruptions.len()
        );
        Ok(())
    }

    /// Executes new steps twice. Each output covers `group_length` of them.
    fn run_job(&self, steps: Range<u64>, salt: &str, group_length: u64) -> Result<Vec<Answer>> {
        let graph_path = self.cluster.get_work_directory().join("soak.jsonl");
        let mut graph = BufWriter::new(File::create(&graph_path)?);
        for module in ["stress", "toolbox"] {
            writeln!(graph, "{}", json!({"name": module, "file": format!("{module}.wasm")}))?;
        }
        let names: Vec<String> = steps.clone().map(|step| format!("step{step}")).collect();
        for (step, name) in steps.zip(&names) {
            let mode = MODES[step as usize % MODES.len()];
            let seed = (self.seed << 40).wrapping_add(step).to_string();
            let args = [mode, &seed, &self.options.iteration_count.to_string()];
            let line = json!({"name": name, "procedure": "stress", "args": args, "salt": salt});
            writeln!(graph, "{line}")?;
        }
        let groups = names.chunks(group_length as usize).filter(|_| group_length > 1);
        let mut expected_count = names.len();
        for group in groups {
            let name = format!("group-{}", group[0]);
            let line = json!({"name": name, "procedure": "toolbox", "args": ["checksum"], "inputs": group});
            writeln!(graph, "{line}")?;
            expected_count += 1;
        }
        graph.flush()?;

        // The exit status is not 0 if there are faults, which the caller examines.
        let mut command = self.cluster.create_command();
        let output = command.args(["run", "--execute-twice", "--json"]).arg(graph_path).output()?;
        crate::check_interruption()?;
        let mut records: Vec<Value> = parse_records(&output.stdout)?;
        let status = records.pop().with_context(|| {
            format!("hashfold run printed nothing: {}", String::from_utf8_lossy(&output.stderr))
        })?;
        ensure!(
            !output.status.success() || status["execution_count"] == expected_count,
            "expected {expected_count} executions: {status}"
        );
        let answers: Vec<Answer> = serde_json::from_value(records.into())?;
        let output_count = names.len().div_ceil(group_length as usize);
        ensure!(answers.len() == output_count, "expected {output_count} outputs: {status}");
        Ok(answers)
    }

    fn restart_node(&self, index: usize, fault: Option<&str>) -> Result<()> {
        // `start-node` does nothing while the old process exists.
        while let Some(node) =
            self.cluster.list_local_nodes()?.iter().find(|node| node.index as usize == index)
        {
            match kill(node.pid, Signal::SIGKILL) {
                Ok(()) | Err(nix::Error::ESRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let mut command = self.cluster.create_command();
        command.args(["cluster", "start-node", &index.to_string()]);
        command.env("HASHFOLD_COMPILER", COMPILERS[index]);
        let output = command.envs(fault.map(|fault| ("HASHFOLD_FAULT", fault))).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot start node {index}: {message}");
        Ok(())
    }
}
