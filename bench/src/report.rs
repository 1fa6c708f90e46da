//! Measurements, printed as text or as JSON Lines.

use crate::roofline::Roofline;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The last line of `hashfold run`.
#[derive(Debug, Serialize, Deserialize)]
pub struct JobSummary {
    pub job: String,
    pub state: String,
    pub step_count: u64,
    pub execution_count: u64,
    pub memo_hit_count: u64,
    pub transferred_bytes: u64,
}

#[derive(Debug, Serialize)]
#[serde(tag = "record", rename_all = "snake_case")]
pub enum Record<'a> {
    Upload {
        name: &'a str,
        input_count: usize,
        input_bytes: u64,
        seconds: f64,
    },
    Run {
        name: &'a str,
        makespan_seconds: f64,
        #[serde(flatten)]
        summary: JobSummary,
        checked_output_count: usize,
        roofline: Option<Roofline>,
        node_cpu_seconds: Option<f64>,
        node_peak_memory_bytes: Option<u64>,
        faults: Option<String>,
    },
    Latency {
        sample_count: usize,
        p50_ms: f64,
        p99_ms: f64,
    },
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
            Self::Run {
                name,
                makespan_seconds,
                summary,
                checked_output_count,
                roofline,
                node_cpu_seconds,
                node_peak_memory_bytes,
                faults,
            } => {
                write!(
                    formatter,
                    "{name}: makespan {makespan_seconds:.3} s, {} of {} steps executed, {} moved, \
                     {checked_output_count} outputs correct",
                    summary.execution_count,
                    summary.step_count,
                    format_size(summary.transferred_bytes)
                )?;
                if let Some((resource, seconds)) = roofline.map(|roofline| roofline.find_limit()) {
                    let ratio = makespan_seconds / seconds;
                    write!(formatter, "; roofline {seconds:.3} s ({resource}), {ratio:.1}x")?;
                }
                if let Some((seconds, peak_bytes)) = node_cpu_seconds.zip(*node_peak_memory_bytes) {
                    let peak = format_size(peak_bytes);
                    write!(formatter, "; nodes used {seconds:.2} CPU s, and at most {peak} each")?;
                }
                faults.iter().try_for_each(|faults| write!(formatter, "; {faults}"))
            }
            Self::Latency { sample_count, p50_ms, p99_ms } => write!(
                formatter,
                "latency: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms over {sample_count} correct jobs"
            ),
        }
    }
}
