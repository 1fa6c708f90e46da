//! Runs a workload: upload, cold runs, the unchanged graph, the next night, and a run with faults.

use crate::checker::{Checker, Evaluation};
use crate::cluster::{Cluster, measure_resources, parse_records};
use crate::faults::{FaultPlan, run_with_faults};
use crate::graph::{Night, Operand};
use crate::graph_file::write_job;
use crate::manifest::{Manifest, NightManifest, Shard, read_manifests};
use crate::options::Options;
use crate::report::{JobSummary, Record};
use crate::roofline::Roofline;
use crate::upload::prepare_night;
use crate::workloads::{Workload, build_warm_up_night};
use anyhow::{Context, Result, bail, ensure};
use blake3::Hash;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const WARM_UP_STEPS_PER_SLOT: u32 = 32;

/// An uploaded night with its expected results.
struct Job<'a> {
    night: &'a Night,
    input_hashes: BTreeMap<usize, Hash>,
    output_hashes: BTreeMap<usize, Hash>,
    roofline: Roofline,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OutputLine {
    Answer { name: String, result: String },
    Summary(JobSummary),
}

pub fn run_workload(options: &Options, workload: &Workload) -> Result<()> {
    let nights = workload.build_nights(options.seed)?;
    let description = format!("{} with seed {}", serde_json::to_string(workload)?, options.seed);
    let upload = &options.upload;
    let is_existing_cluster =
        options.cluster.cluster.is_some() || options.cluster.endpoint.is_some();
    ensure!(
        is_existing_cluster || (upload.shard.is_none() && upload.manifests.is_none()),
        "--shard and --manifests need --cluster or --endpoint"
    );
    ensure!(
        upload.shard.is_none() || upload.manifests.is_some() || upload.collector.is_some(),
        "--shard needs --manifests or --collector"
    );

    let shard = upload.shard.unwrap_or(Shard::WHOLE);
    let input_bytes: u64 = nights.iter().map(Night::sum_changed_input_sizes).sum();
    let batch_bytes = upload.batch_size.as_u64();
    let cluster = Cluster::open(&options.cluster, input_bytes / shard.count as u64, batch_bytes)?;
    let manifests = match &upload.manifests {
        Some(directory) if upload.shard.is_none() => read_manifests(directory, &description)?,
        _ => {
            let prepare = |night| prepare_night(&cluster, night, shard, batch_bytes);
            nights.iter().map(prepare).collect::<Result<_>>()?
        }
    };
    if upload.shard.is_some() {
        let manifest = Manifest { description, shard, nights: manifests };
        upload.manifests.iter().try_for_each(|directory| manifest.write_to_directory(directory))?;
        return upload.collector.iter().try_for_each(|address| manifest.send_to_collector(address));
    }

    for ((night, manifest), name) in nights.iter().zip(&manifests).zip(["upload", "next upload"]) {
        let (input_count, input_bytes) =
            (manifest.input_hashes.len(), night.sum_changed_input_sizes());
        let seconds = manifest.upload_time.as_secs_f64();
        Record::Upload { name, input_count, input_bytes, seconds }.print_line(options.json);
    }
    let jobs = create_jobs(options, &nights, manifests)?;
    Driver { options, cluster }.run_jobs(&jobs)
}

/// Each manifest holds only what changed, so a night inherits the rest from the previous one.
fn create_jobs<'a>(
    options: &Options,
    nights: &'a [Night],
    manifests: Vec<NightManifest>,
) -> Result<Vec<Job<'a>>> {
    let (mut input_hashes, mut partitions) = (BTreeMap::new(), Evaluation::default());
    let mut jobs = Vec::new();
    for (night, manifest) in nights.iter().zip(manifests) {
        input_hashes.extend(manifest.input_hashes);
        partitions = partitions.clear_costs().merge_evaluation(manifest.evaluation);
        let evaluation = Checker::new(night).evaluate_final_steps(partitions.clone())?;
        let roofline = Roofline::new(&options.cluster, night, &evaluation, manifest.hashing_time);
        let (input_hashes, output_hashes) = (input_hashes.clone(), evaluation.output_hashes);
        jobs.push(Job { night, input_hashes, output_hashes, roofline });
    }
    Ok(jobs)
}

struct Driver<'a> {
    options: &'a Options,
    cluster: Cluster,
}

impl Driver<'_> {
    fn run_jobs(&self, jobs: &[Job<'_>]) -> Result<()> {
        let options = &self.options.run;
        if options.warm_up {
            self.warm_up_nodes()?;
        }
        let mut salt = options.salt.clone();
        if options.next_night_only {
            let job = jobs.get(1).context("--next-night-only needs `audit` with changed inputs")?;
            return self.measure_next_night(job, &salt);
        }
        let mut cold_makespan =
            self.measure_run("cold", &jobs[0], &salt, Some(jobs[0].roofline))?.0;
        for repeat in 1..options.repeats {
            salt = format!("{}#{repeat}", options.salt);
            cold_makespan =
                self.measure_run("new salt", &jobs[0], &salt, Some(jobs[0].roofline))?.0;
        }
        if !options.cold_only {
            let execution_count = self.measure_run("unchanged", &jobs[0], &salt, None)?.1;
            ensure!(execution_count == 0, "the unchanged graph executed {execution_count} steps");
        }
        if let Some(job) = jobs.get(1).filter(|_| !options.cold_only) {
            if options.restart {
                self.cluster.restart_nodes(&self.options.cluster)?;
            }
            self.measure_next_night(job, &salt)?;
        }
        if options.kill + options.pause > 0 {
            let delay = cold_makespan / 2;
            let plan = FaultPlan { kill_count: options.kill, pause_count: options.pause, delay };
            self.measure_faulted_run(&jobs[0], &format!("{}#faults", options.salt), &plan)?;
        }
        Ok(())
    }

    fn measure_next_night(&self, job: &Job<'_>, salt: &str) -> Result<()> {
        let execution_count = self.measure_run("next night", job, salt, Some(job.roofline))?.1;
        let changed_count = job.night.count_changed_kernels();
        if execution_count > changed_count {
            eprintln!("warning: {execution_count} steps ran, but only {changed_count} changed");
        }
        Ok(())
    }

    fn warm_up_nodes(&self) -> Result<()> {
        let step_count =
            self.options.cluster.nodes * self.options.cluster.slots * WARM_UP_STEPS_PER_SLOT;
        let nights = [build_warm_up_night(self.options.seed, step_count as usize)];
        let manifest = prepare_night(&self.cluster, &nights[0], Shard::WHOLE, u64::MAX)?;
        for job in create_jobs(self.options, &nights, vec![manifest])? {
            let path = self.write_graph_file(&job, &self.options.run.salt)?;
            self.check_output(&job, &self.cluster.run_command(["run", &path, "--json"])?)?;
        }
        Ok(())
    }

    fn write_graph_file(&self, job: &Job<'_>, salt: &str) -> Result<String> {
        let path = self.cluster.get_work_directory().join("graph.jsonl");
        write_job(&path, &job.night.graph, &job.input_hashes, salt)?;
        Ok(path.to_str().context("the work directory's path is not UTF-8")?.to_owned())
    }

    /// Prints the run. Returns its makespan, which is the lifetime of the `hashfold run` process,
    /// and its execution count.
    fn measure_run(
        &self,
        name: &str,
        job: &Job<'_>,
        salt: &str,
        roofline: Option<Roofline>,
    ) -> Result<(Duration, u64)> {
        let path = self.write_graph_file(job, salt)?;
        let pids: Vec<_> = match self.cluster.is_temporary() {
            true => self.cluster.list_local_nodes()?.into_iter().map(|(_, pid)| pid).collect(),
            false => Vec::new(),
        };
        let initial_usage = measure_resources(&pids);
        let start_time = Instant::now();
        let output = self.cluster.run_command(["run", &path, "--json"])?;
        let makespan = start_time.elapsed();
        let usages = initial_usage.zip(measure_resources(&pids));

        let summary = self.check_output(job, &output)?;
        let execution_count = summary.execution_count;
        let record = Record::Run {
            name,
            makespan_seconds: makespan.as_secs_f64(),
            summary,
            checked_output_count: job.output_hashes.len(),
            roofline,
            node_cpu_seconds: usages.map(|(before, after)| after.cpu_seconds - before.cpu_seconds),
            node_peak_memory_bytes: usages.map(|(_, after)| after.max_peak_memory_bytes),
            faults: None,
        };
        record.print_line(self.options.json);
        Ok((makespan, execution_count))
    }

    fn measure_faulted_run(&self, job: &Job<'_>, salt: &str, plan: &FaultPlan) -> Result<()> {
        let run = run_with_faults(&self.cluster, &self.write_graph_file(job, salt)?, plan)?;
        let record = Record::Run {
            name: "with faults",
            makespan_seconds: run.makespan.as_secs_f64(),
            summary: self.check_output(job, &run.output)?,
            checked_output_count: job.output_hashes.len(),
            roofline: Some(job.roofline),
            node_cpu_seconds: None,
            node_peak_memory_bytes: None,
            faults: Some(run.description),
        };
        record.print_line(self.options.json);
        Ok(())
    }

    /// Compares every result hash, and downloads the last output to show that it is stored.
    fn check_output(&self, job: &Job<'_>, output: &[u8]) -> Result<JobSummary> {
        let summary = compare_results(&job.output_hashes, output)?;
        let hash = job.output_hashes.values().next_back().context("the graph has no output")?;
        let bytes = self.cluster.run_command(["get", &hash.to_string()])?;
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
            "memo_hit_count":0,"transferred_bytes":0}"#;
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
