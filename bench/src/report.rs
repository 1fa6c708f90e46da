//! Measurements, printed as text or as JSON Lines, and the table that compares runs.

use crate::roofline::Roofline;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The last line of `hashfold run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobSummary {
    pub job: String,
    pub state: String,
    pub step_count: u64,
    pub execution_count: u64,
    pub memo_hit_count: u64,
    pub transferred_bytes: u64,
    pub price: u64,
}

/// The figures from the nodes are `None` with `--endpoint`.
#[derive(Clone, Debug, Serialize)]
pub struct RunRecord {
    pub workload: String,
    pub seed: u64,
    pub binary: String,
    pub name: &'static str,
    /// The cluster is fresh, and has run no other job.
    pub is_first_run: bool,
    pub is_timed_out: bool,
    pub makespan_seconds: f64,
    /// `None` after a timeout.
    #[serde(flatten)]
    pub summary: Option<JobSummary>,
    pub checked_output_count: usize,
    pub roofline: Option<Roofline>,
    pub roofline_seconds: Option<f64>,
    pub roofline_ratio: Option<f64>,
    /// The steps that the run has to evaluate, with selections.
    pub distinct_step_count: u64,
    pub distinct_procedure_count: u64,
    /// By the nodes' own counters, which include repetitions, sampled checks, and those selections
    /// that took a slot.
    pub real_execution_count: Option<u64>,
    pub node_cpu_seconds: Option<f64>,
    /// For each of `distinct_step_count`.
    pub node_cpu_us_per_step: Option<f64>,
    pub node_peak_memory_bytes: Option<u64>,
    pub slot_utilization: Option<f64>,
    pub intermediate_bytes: u64,
    pub cache_bytes: Option<u64>,
    pub faults: Option<String>,
}

#[derive(Debug, Serialize)]
#[serde(tag = "record", rename_all = "snake_case")]
pub enum Record<'a> {
    Upload { name: &'a str, input_count: usize, input_bytes: u64, seconds: f64 },
    Run(&'a RunRecord),
    Latency { sample_count: usize, p50_ms: f64, p99_ms: f64 },
}

impl Record<'_> {
    pub fn print_line(&self, is_json: bool) {
        match is_json {
            true => println!("{}", serde_json::to_string(self).expect("records have string keys")),
            false => println!("{self}"),
        }
    }
}

fn format_size(byte_count: u64) -> impl fmt::Display {
    ByteSize(byte_count).display().si()
}

impl fmt::Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Upload { name, input_count, input_bytes, seconds } => {
                let rate = format_size((*input_bytes as f64 / seconds) as u64);
                let size = format_size(*input_bytes);
                write!(
                    formatter,
                    "{name}: {seconds:.3} s for {input_count} inputs of {size} ({rate}/s)"
                )
            }
            Self::Run(run) => {
                let RunRecord { workload, name, binary, makespan_seconds, .. } = run;
                write!(formatter, "{workload}, {name}, {binary}: {makespan_seconds:.3} s, ")?;
                match run.is_timed_out {
                    true => write!(formatter, "timed out")?,
                    false => write!(formatter, "{} outputs correct", run.checked_output_count)?,
                }
                if let Some(peak_bytes) = run.node_peak_memory_bytes {
                    write!(formatter, "; at most {} of memory a node", format_size(peak_bytes))?;
                }
                run.faults.iter().try_for_each(|faults| write!(formatter, "; {faults}"))
            }
            Self::Latency { sample_count, p50_ms, p99_ms } => write!(
                formatter,
                "latency: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms over {sample_count} correct jobs"
            ),
        }
    }
}

const COLUMN_NAMES: [&str; 13] = [
    "workload",
    "run",
    "binary",
    "makespan s",
    "range",
    "roofline s",
    "ratio",
    "CPU µs/step",
    "slots busy",
    "moved",
    "executions/steps (procedures)",
    "price",
    "speedup",
];

/// A Markdown table with the median run of each workload, kind of run and binary. The speedup is
/// against the first binary.
pub fn format_table(runs: &[RunRecord], binaries: &[String]) -> String {
    let mut keys = Vec::new();
    for key in runs.iter().map(|run| (&run.workload, run.name)) {
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
    let mut rows = vec![COLUMN_NAMES.map(String::from)];
    for key in keys {
        let mut baseline = None;
        for (binary, label) in binaries.iter().zip('A'..) {
            let is_in_row =
                |run: &&RunRecord| (&run.workload, run.name) == key && run.binary == *binary;
            let mut repeats: Vec<&RunRecord> = runs.iter().filter(is_in_row).collect();
            repeats.sort_by(|left, right| left.makespan_seconds.total_cmp(&right.makespan_seconds));
            if let Some(&median) = repeats.get(repeats.len() / 2) {
                rows.push(format_row(&repeats, label, baseline.get_or_insert(median)));
            }
        }
    }
    let measure_column = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; COLUMN_NAMES.len()] =
        std::array::from_fn(|column| measure_column(column).unwrap_or(0));
    rows.insert(1, widths.map(|width| "-".repeat(width)));
    let format_line = |row: &[String; COLUMN_NAMES.len()]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("| {cell:width$} "));
        cells.collect::<String>() + "|\n"
    };
    let legend = binaries.iter().zip('A'..).map(|(binary, label)| format!("\n{label}: {binary}"));
    rows.iter().map(format_line).chain(legend).collect()
}

/// `repeats` is sorted by makespan.
fn format_row(
    repeats: &[&RunRecord],
    label: char,
    baseline: &RunRecord,
) -> [String; COLUMN_NAMES.len()] {
    let run = repeats[repeats.len() / 2];
    let get_prefix = |run: &RunRecord| if run.is_timed_out { ">" } else { "" };
    let format_makespan =
        |run: &RunRecord| format!("{}{:.2}", get_prefix(run), run.makespan_seconds);
    let range = [repeats[0], repeats[repeats.len() - 1]].map(format_makespan).join("-");
    let limit = run.roofline.map(|roofline| roofline.find_limit());
    let speedup = baseline.makespan_seconds / run.makespan_seconds;
    [
        Some(run.workload.clone()),
        Some(run.name.into()),
        Some(label.into()),
        Some(format_makespan(run)),
        (repeats.len() > 1).then_some(range),
        limit.map(|(resource, seconds)| format!("{seconds:.2} {resource}")),
        run.roofline_ratio.map(|ratio| format!("{}{ratio:.2}", get_prefix(run))),
        run.node_cpu_us_per_step.map(|time_us| format!("{time_us:.0}")),
        run.slot_utilization.map(|share| format!("{:.0}%", 100.0 * share)),
        run.summary.as_ref().map(|summary| format_size(summary.transferred_bytes).to_string()),
        run.real_execution_count.map(|count| {
            format!("{count}/{} ({})", run.distinct_step_count, run.distinct_procedure_count)
        }),
        run.summary.as_ref().map(|summary| summary.price.to_string()),
        (label != 'A' && !run.is_timed_out)
            .then(|| format!("{}{speedup:.2}", get_prefix(baseline))),
    ]
    .map(Option::unwrap_or_default)
}
