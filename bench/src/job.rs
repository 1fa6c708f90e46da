//! An uploaded night with its expected results, and the check of a cluster's answers.

use crate::cluster::{Cluster, parse_records};
use crate::graph::{Night, Operand};
use crate::report::JobSummary;
use crate::roofline::Roofline;
use anyhow::{Context, Result, bail, ensure};
use blake3::Hash;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};

pub struct Job<'a> {
    pub night: &'a Night,
    pub input_hashes: BTreeMap<usize, Hash>,
    pub output_hashes: BTreeMap<usize, Hash>,
    pub intermediate_bytes: u64,
    pub roofline: Roofline,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OutputLine {
    Answer { name: String, result: String },
    Summary(JobSummary),
}

impl Job<'_> {
    /// Compares every result hash, and downloads the last output to show that it is stored.
    pub fn check_output(&self, cluster: &Cluster, output: &[u8]) -> Result<JobSummary> {
        let summary = compare_results(&self.output_hashes, output)?;
        let hash = self.output_hashes.values().next_back().context("the graph has no output")?;
        let bytes = cluster.run_command(["get", &hash.to_string()])?;
        ensure!(blake3::hash(&bytes) == *hash, "`hashfold get {hash}` returned other bytes");
        Ok(summary)
    }
}

fn compare_results(expected_hashes: &BTreeMap<usize, Hash>, output: &[u8]) -> Result<JobSummary> {
    let mut lines: Vec<OutputLine> = parse_records(output)?;
    let Some(OutputLine::Summary(summary)) = lines.pop() else {
        bail!("the job's summary is missing");
    };
    ensure!(summary.state == "succeeded", "job {} is {}", summary.job, summary.state);
    let (count, expected_count) = (lines.len(), expected_hashes.len());
    ensure!(count == expected_count, "the job returned {count} outputs, not {expected_count}");
    let results: HashMap<&str, &str> = (lines.iter())
        .filter_map(|line| match line {
            OutputLine::Answer { name, result } => Some((name.as_str(), result.as_str())),
            OutputLine::Summary(_) => None,
        })
        .collect();
    for (&index, expected) in expected_hashes {
        let name = Operand::Step(index).to_string();
        let result = results.get(name.as_str()).copied().unwrap_or("missing");
        ensure!(
            result == expected.to_hex().as_str(),
            "{name} is {result}, but natively {expected}"
        );
    }
    Ok(summary)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_output(name: &str, result: Hash) -> Vec<u8> {
        let summary = r#"{"job":"j","state":"succeeded","step_count":1,"execution_count":1,
            "memo_hit_count":0,"transferred_bytes":0,"price":1}"#;
        format!("{{\"name\":\"{name}\",\"result\":\"{result}\"}}\n{summary}").into()
    }

    #[test]
    fn wrong_or_missing_results_are_errors() {
        let (right, wrong) = (blake3::hash(b"right"), blake3::hash(b"wrong"));
        let expected = BTreeMap::from([(7, right)]);
        assert_eq!(compare_results(&expected, &format_output("step7", right)).unwrap().job, "j");
        for (name, result, message) in
            [("step7", wrong, "but natively"), ("step8", right, "missing")]
        {
            let error = compare_results(&expected, &format_output(name, result)).unwrap_err();
            assert!(error.to_string().contains(message), "{error}");
        }
    }
}
