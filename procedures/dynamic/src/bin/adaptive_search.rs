//! Finds the first snapshot whose mean reaches a threshold, and reads only those that it bisects.
//!
//! The reference `/in/snapshots` is a tree with the entries `0`, `1`, ...: arrays of little-endian
//! `f32` whose means do not decrease. Each mean is a memoized step that runs at its snapshot, so a
//! search for another threshold reuses them.

use dynamic::{Result, apply_self, get_input, parse_number, read_number, run_command};
use std::process::ExitCode;

const USAGE: &str = "usage: search SNAPSHOT_COUNT THRESHOLD | mean";

fn main() -> ExitCode {
    run_command(|arguments| {
        match *arguments {
            ["search", count, threshold] => {
                print!("{}", search_snapshots(parse_number(count)?, parse_number(threshold)?)?);
            }
            ["mean"] => print!("{}", compute_mean(&std::fs::read("/in/snapshot")?)),
            _ => return Err(USAGE.into()),
        }
        Ok(())
    })
}

/// Returns `snapshot_count` if no mean reaches `threshold`.
fn search_snapshots(snapshot_count: u64, threshold: f64) -> Result<u64> {
    let snapshots = get_input("snapshots")?;
    let (mut low, mut high) = (0, snapshot_count);
    while low < high {
        let middle = low.midpoint(high);
        let snapshot = snapshots.select_path(&middle.to_string());
        let mean = apply_self(&[&"mean"]).with_input("snapshot", snapshot).create_thunk();
        if read_number::<f64>(mean.await_value()?)? >= threshold {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Ok(low)
}

fn compute_mean(bytes: &[u8]) -> f64 {
    let values = bytes.as_chunks().0;
    let sum: f64 = values.iter().map(|value| f64::from(f32::from_le_bytes(*value))).sum();
    sum / values.len() as f64
}
