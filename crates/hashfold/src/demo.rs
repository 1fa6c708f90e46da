//! `hashfold demo`: a small climate audit on a temporary cluster.
//!
//! It runs this program's own commands and prints them, so it doubles as a tutorial. The kernels
//! and their file formats are those of `procedures/benchmark/src/audit.rs`.

use crate::ExitStatus;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use tempfile::TempDir;

const MODULE: &[u8] = include_bytes!("../../../procedures/modules/benchmark.wasm");
/// Each scenario's name and simulated warming in kelvin a year.
const SCENARIOS: [(&str, f64); 3] = [("low", 0.01), ("medium", 0.025), ("high", 0.05)];
const YEAR_COUNT: usize = 40;
const BASELINE_YEAR_COUNT: usize = 10;
const CELL_COUNT: usize = 1024;
const SAMPLES_PER_CELL: usize = 8;
const KELVIN_PER_UNIT: f64 = 0.01;

/// Dropping it stops the cluster and removes its directory.
struct Workspace {
    directory: TempDir,
    is_json: bool,
}

impl Workspace {
    fn create_command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).current_dir(self.directory.path()).stdin(Stdio::null());
        for name in ["HASHFOLD_ENDPOINT", "HASHFOLD_TOKEN", "HASHFOLD_CA_CERTIFICATE"] {
            command.env_remove(name);
        }
        command.env("HASHFOLD_CLUSTER", self.directory.path().join("cluster"));
        Ok(command)
    }

    fn print_text(&self, text: &str) {
        if self.is_json { eprintln!("{text}") } else { println!("{text}") }
    }

    /// Prints the command line, and lets the command write to this process's streams.
    fn show_command(&self, comment: &str, arguments: &[&str]) -> Result<()> {
        self.print_text(&format!("\n# {comment}\n$ hashfold {}", arguments.join(" ")));
        let status =
            self.create_command(arguments)?.args(self.is_json.then_some("--json")).status()?;
        ensure!(status.success(), "`hashfold {}` ended with {status}", arguments[0]);
        Ok(())
    }

    fn find_computation(&self, name: &str) -> Result<String> {
        let output = self.create_command(&["hash", "audit.jsonl", "--json"])?.output()?;
        let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let record = records.map_while(Result::ok).find(|record| record["name"] == name);
        let computation = record.and_then(|record| Some(record["computation"].as_str()?.into()));
        computation.with_context(|| format!("`hashfold hash` printed no step named {name:?}"))
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if let Err(error) = self.show_command("Stop the cluster.", &["cluster", "down"]) {
            eprintln!("warning: {error:#}");
        }
    }
}

pub fn run_demo(is_json: bool) -> Result<ExitStatus> {
    // Ctrl-C then ends only the running command, whose failure drops the workspace.
    signal_hook::flag::register(signal_hook::consts::SIGINT, Arc::default())?;
    let directory = tempfile::Builder::new().prefix("hashfold-demo-").tempdir()?;
    write_audit(directory.path())?;
    let workspace = Workspace { directory, is_json };
    workspace.print_text(&format!(
        "Generated {YEAR_COUNT} years of packed temperatures for {} scenarios, and a graph that \
         decodes and\nregrids them, and computes climatologies, anomalies and trends.",
        SCENARIOS.len()
    ));

    workspace
        .show_command("Start five nodes.", &["cluster", "up", "--nodes", "5", "--slots", "2"])?;
    workspace
        .show_command("Run the audit.", &["run", "audit.jsonl", "--output-directory", "results"])?;
    for (scenario, _) in SCENARIOS {
        let path = workspace.directory.path().join(format!("results/trend-{scenario}"));
        let warming = 10.0 * compute_mean_slope(&fs::read(path)?);
        workspace.print_text(&format!("Scenario {scenario} warms by {warming:.2} K a decade."));
    }
    workspace.show_command("Run it again: every step is memoized.", &["run", "audit.jsonl"])?;
    let computation = workspace.find_computation("trend-high")?;
    workspace.show_command("Execute a step again on another node.", &["verify", &computation])?;
    workspace.show_command("Only the first run costs anything.", &["usage"])?;
    Ok(ExitStatus::Success)
}

/// A trend holds three `f64` for each region, of which the second is the slope.
fn compute_mean_slope(trend: &[u8]) -> f64 {
    let values = trend.as_chunks().0;
    let slopes = values.iter().skip(1).step_by(3).map(|bytes| f64::from_le_bytes(*bytes));
    slopes.sum::<f64>() / (values.len() / 3) as f64
}

/// The scale factor and offset, then the samples: a meridional gradient with pseudorandom noise.
fn generate_snapshot(year: usize, warming_rate: f64) -> Vec<u8> {
    let mut bytes = [KELVIN_PER_UNIT, 288.0].map(f64::to_le_bytes).concat();
    for index in 0..CELL_COUNT * SAMPLES_PER_CELL {
        let sine_of_latitude = 2.0 * (index / SAMPLES_PER_CELL) as f64 / CELL_COUNT as f64 - 1.0;
        let noise = ((index + year * 131).pow(2) % 1009) as f64 / 1009.0 - 0.5;
        let kelvin = 15.0 - 45.0 * sine_of_latitude.powi(2) + warming_rate * year as f64 + noise;
        bytes.extend(((kelvin / KELVIN_PER_UNIT).round() as i16).to_le_bytes());
    }
    bytes
}

fn write_audit(directory: &Path) -> Result<()> {
    let mut lines = Vec::new();
    let mut add_file = |name: String, bytes: &[u8]| {
        lines.push(json!({"name": name, "file": name}));
        fs::write(directory.join(name), bytes)
    };
    add_file("kernels".into(), MODULE)?;
    add_file("weights".into(), &1f32.to_le_bytes().repeat(CELL_COUNT))?;
    for (scenario, warming_rate) in SCENARIOS {
        for year in 0..YEAR_COUNT {
            add_file(format!("packed-{scenario}-{year}"), &generate_snapshot(year, warming_rate))?;
        }
    }
    for (scenario, _) in SCENARIOS {
        add_scenario_steps(&mut lines, scenario);
    }
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    Ok(fs::write(directory.join("audit.jsonl"), text)?)
}

fn add_scenario_steps(lines: &mut Vec<Value>, scenario: &str) {
    let mut add_step = |suffix: &str, arguments: &[&str], inputs: &[&str]| {
        let name = format!("{}-{scenario}{suffix}", arguments[0]);
        lines.push(
            json!({"name": name, "procedure": "kernels", "args": arguments, "inputs": inputs}),
        );
        name
    };
    let mut years = Vec::new();
    for year in 0..YEAR_COUNT {
        let (suffix, packed) = (format!("-{year}"), format!("packed-{scenario}-{year}"));
        let decoded = add_step(&suffix, &["decode"], &[&packed]);
        let field = add_step(&suffix, &["regrid", "0", "0"], &[&decoded, "weights"]);
        years.push((suffix, packed, field));
    }
    let baseline: Vec<&str> = years[..BASELINE_YEAR_COUNT].iter().map(|year| &*year.2).collect();
    let climatology = add_step("", &["climatology", &baseline.len().to_string()], &baseline);
    let mut means = Vec::new();
    for (suffix, packed, field) in &years {
        let anomaly = add_step(suffix, &["anomaly"], &[packed, &climatology]);
        means.push(add_step(suffix, &["regions", "0"], &[field, &anomaly, "weights"]));
    }
    let means: Vec<&str> = means.iter().map(String::as_str).collect();
    add_step("", &["trend", &means.len().to_string()], &means);
}
