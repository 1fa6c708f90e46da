//! Runs workloads. Every first run gets a fresh cluster, and the binaries alternate.
//!
//! Every host runs this code. Only the driver has the expected results, submits jobs and reports.

use crate::calibration::Hardware;
use crate::checker::{Checker, Evaluation};
use crate::cluster::{Cluster, ClusterSettings};
use crate::graph::Night;
use crate::graph_file::write_job;
use crate::hosts::Hosts;
use crate::job::Job;
use crate::manifest::{Manifest, NightManifest, Upload, read_manifests};
use crate::options::Options;
use crate::report::{Record, RunRecord, format_table};
use crate::roofline::Roofline;
use crate::timed_run::{FaultPlan, time_run};
use crate::upload::{prepare_shard, select_evaluated_partitions, upload_inputs};
use crate::workloads::{Workload, build_warm_up_night};
use anyhow::{Context, Result, ensure};
use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

const WARM_UP_STEPS_PER_SLOT: u32 = 32;

pub fn run_workloads(options: &Options, workloads: &[Workload]) -> Result<()> {
    let binaries = options.cluster.list_binaries()?;
    let hosts = Hosts::connect(&options.cluster, &options.describe_shared_settings())?;
    let hardware = Hardware::calibrate(&options.cluster, &hosts)?;
    let driver = Driver { options, hosts, hardware, records: RefCell::default() };
    let result = workloads.iter().try_for_each(|workload| driver.run_workload(workload, &binaries));

    // The runs before a failure are still worth their table.
    let records = driver.records.into_inner();
    if !records.is_empty() {
        let names: Vec<String> = binaries.iter().map(|path| path.display().to_string()).collect();
        match options.json {
            true => eprintln!("\n{}", format_table(&records, &names)),
            false => println!("\n{}", format_table(&records, &names)),
        }
    }
    result.and_then(|()| driver.hosts.synchronize())
}

struct Driver<'a> {
    options: &'a Options,
    hosts: Hosts,
    hardware: Hardware,
    records: RefCell<Vec<RunRecord>>,
}

/// A workload with what is computed once for all its runs.
struct Reference<'a> {
    workload_name: String,
    nights: &'a [Night],
    /// One for each night on the driver, and none elsewhere.
    evaluations: Vec<Evaluation>,
    /// The uploads of the shards, if they preceded this process.
    uploads: Option<Vec<Upload>>,
    cache_bytes: Option<u64>,
    /// From the first upload, so that all runs have the same roofline.
    jobs: OnceCell<Vec<Job<'a>>>,
}

impl Driver<'_> {
    fn run_workload(&self, workload: &Workload, binaries: &[impl AsRef<Path>]) -> Result<()> {
        let Options { seed, upload, run, cluster, .. } = self.options;
        let mut nights = workload.build_nights(*seed)?;
        for night in &mut nights {
            night.graph.is_uploaded_with_steps = !upload.without_graph;
        }
        let description = format!("{} with seed {seed}", serde_json::to_string(workload)?);
        if let Some(shard) = upload.shard {
            let cluster = self.open_cluster(binaries[0].as_ref(), &nights, None)?;
            let prepare = |night| prepare_shard(&cluster, night, shard, upload.batch_size.0);
            let nights = nights.iter().map(prepare).collect::<Result<_>>()?;
            let manifest = Manifest { description, shard, nights };
            upload.manifests.iter().try_for_each(|path| manifest.write_to_directory(path))?;
            return upload.collector.iter().try_for_each(|host| manifest.send_to_collector(host));
        }
        if run.cold_only {
            nights.truncate(1);
        }
        let manifests = upload.manifests.as_ref().map(|path| read_manifests(path, &description));
        let reference =
            self.create_reference(workload.get_name()?, &nights, manifests.transpose()?)?;

        let fresh_repeat_count = if cluster.is_existing_cluster() { 1 } else { run.repeats };
        for _ in 0..fresh_repeat_count {
            for binary in binaries {
                let makespan = self.start_session(binary.as_ref(), &reference)?.run_jobs()?;
                if run.kill + run.pause > 0 {
                    let (kill_count, pause_count, delay) = (run.kill, run.pause, makespan / 2);
                    let plan = FaultPlan { kill_count, pause_count, delay };
                    let salt = format!("{}#faults", run.salt);
                    let session = self.start_session(binary.as_ref(), &reference)?;
                    session.measure_run(RunKind::WithFaults(&plan), &salt)?;
                }
            }
        }
        Ok(())
    }

    /// Evaluates `nights` natively, except for the partitions that `manifests` covers.
    fn create_reference<'a>(
        &self,
        workload_name: String,
        nights: &'a [Night],
        manifests: Option<Vec<NightManifest>>,
    ) -> Result<Reference<'a>> {
        let (mut evaluations, mut partitions) = (Vec::new(), Evaluation::default());
        for (index, night) in nights.iter().enumerate() {
            let checker = Checker::new(night, self.hardware.time_factor)?;
            let shards = match &manifests {
                Some(manifests) => vec![manifests[index].evaluation.clone()],
                None => {
                    let own_partitions =
                        select_evaluated_partitions(&night.graph, self.hosts.shard);
                    self.hosts.gather_values(checker.evaluate_partitions(&own_partitions)?)?
                }
            };
            if self.hosts.is_driver() {
                // A later night inherits the values of its unchanged partitions, at no cost.
                partitions.costs.clear();
                partitions = shards.into_iter().fold(partitions, Evaluation::merge_evaluation);
                evaluations.push(checker.evaluate_final_steps(partitions.clone())?);
            }
        }
        let cache_bytes = self.hosts.broadcast_value(|| {
            let intermediate_bytes = evaluations[0].sum_result_sizes() as f64;
            Ok(self.options.run.cache_fraction.map(|share| (share * intermediate_bytes) as u64))
        })?;
        let uploads =
            manifests.map(|nights| nights.into_iter().map(|night| night.upload).collect());
        let jobs = OnceCell::new();
        Ok(Reference { workload_name, nights, evaluations, uploads, cache_bytes, jobs })
    }

    fn open_cluster(
        &self,
        binary: &Path,
        nights: &[Night],
        cache_bytes: Option<u64>,
    ) -> Result<Cluster> {
        let shard_count = self.options.upload.shard.unwrap_or(self.hosts.shard).count as u64;
        let input_bytes =
            nights.iter().map(Night::sum_changed_input_sizes).sum::<u64>() / shard_count;
        let batch_bytes = self.options.upload.batch_size.0;
        let settings = ClusterSettings { binary, input_bytes, batch_bytes, cache_bytes };
        Cluster::open(&self.options.cluster, &self.hosts, &settings)
    }

    /// Opens a cluster, and uploads the inputs.
    fn start_session<'a, 'b>(
        &'a self,
        binary: &'a Path,
        reference: &'a Reference<'b>,
    ) -> Result<Session<'a, 'b>> {
        let cluster = self.open_cluster(binary, reference.nights, reference.cache_bytes)?;
        let uploads = self.upload_nights(&cluster, reference)?;
        let names = if self.hosts.is_driver() { &["upload", "next upload"][..] } else { &[] };
        for ((night, upload), name) in reference.nights.iter().zip(&uploads).zip(names) {
            let (input_count, input_bytes) =
                (upload.input_hashes.len(), night.sum_changed_input_sizes());
            let seconds = upload.upload_time.as_secs_f64();
            Record::Upload { name, input_count, input_bytes, seconds }
                .print_line(self.options.json);
        }
        if self.options.run.warm_up {
            self.warm_up_nodes(&cluster, &reference.nights[0])?;
        }
        Ok(Session { driver: self, binary, reference, cluster })
    }

    /// Also creates the jobs of `reference`.
    fn upload_nights(&self, cluster: &Cluster, reference: &Reference<'_>) -> Result<Vec<Upload>> {
        let upload_night = |night| {
            let batch_bytes = self.options.upload.batch_size.0;
            let mut upload = upload_inputs(cluster, night, self.hosts.shard, batch_bytes)?;
            upload.hashing_time = upload.hashing_time.mul_f64(self.hardware.time_factor);
            let shards = self.hosts.gather_values(upload)?;
            Ok(shards.into_iter().fold(Upload::default(), Upload::merge_upload))
        };
        let uploads = match &reference.uploads {
            Some(uploads) => uploads.clone(),
            None => reference.nights.iter().map(upload_night).collect::<Result<_>>()?,
        };
        reference.jobs.get_or_init(|| {
            // An upload holds only what changed, so a night inherits the previous one's hashes.
            let (mut input_hashes, mut jobs) = (BTreeMap::new(), Vec::new());
            for (index, evaluation) in reference.evaluations.iter().enumerate() {
                let (night, upload) = (&reference.nights[index], &uploads[index]);
                let (cluster, hardware) = (&self.options.cluster, &self.hardware);
                input_hashes.extend(&upload.input_hashes);
                jobs.push(Job {
                    night,
                    input_hashes: input_hashes.clone(),
                    output_hashes: evaluation.output_hashes.clone(),
                    intermediate_bytes: evaluation.sum_result_sizes(),
                    roofline: Roofline::new(
                        cluster,
                        hardware,
                        night,
                        evaluation,
                        upload.hashing_time,
                    ),
                });
            }
            jobs
        });
        Ok(uploads)
    }

    fn warm_up_nodes(&self, cluster: &Cluster, night: &Night) -> Result<()> {
        let Options { seed, cluster: options, run, .. } = self.options;
        let step_count = options.nodes * options.slots * WARM_UP_STEPS_PER_SLOT;
        let modules = &night.graph.inputs[..night.graph.module_count];
        let nights = [build_warm_up_night(*seed, modules, step_count as usize)];
        let reference = self.create_reference(String::new(), &nights, None)?;
        self.upload_nights(cluster, &reference)?;
        for job in reference.jobs.get().into_iter().flatten() {
            let path = write_graph_file(cluster, job, &run.salt)?;
            job.check_output(cluster, &cluster.run_command(["run", &path, "--json"])?)?;
        }
        Ok(())
    }
}

fn write_graph_file(cluster: &Cluster, job: &Job<'_>, salt: &str) -> Result<String> {
    let path = cluster.get_work_directory().join("graph.jsonl");
    write_job(&path, &job.night.graph, &job.input_hashes, salt)?;
    Ok(path.to_str().context("the work directory's path is not UTF-8")?.to_owned())
}

#[derive(Clone, Copy)]
enum RunKind<'a> {
    Cold,
    NewSalt,
    Unchanged,
    NextNight,
    WithFaults(&'a FaultPlan),
}

/// One cluster with a workload's inputs.
struct Session<'a, 'b> {
    driver: &'a Driver<'a>,
    binary: &'a Path,
    reference: &'a Reference<'b>,
    cluster: Cluster,
}

impl Session<'_, '_> {
    /// Returns the makespan of the first run.
    fn run_jobs(&self) -> Result<Duration> {
        let Options { run: options, cluster, .. } = self.driver.options;
        let has_next_night = self.reference.nights.len() > 1;
        let mut salt = options.salt.clone();
        if options.next_night_only {
            ensure!(has_next_night, "--next-night-only needs `audit` with changed inputs");
            return Ok(self
                .measure_run(RunKind::NextNight, &salt)?
                .unwrap_or(options.get_timeout()));
        }
        let Some(makespan) = self.measure_run(RunKind::Cold, &salt)? else {
            return Ok(options.get_timeout());
        };
        for repeat in (1..options.repeats).filter(|_| cluster.is_existing_cluster()) {
            salt = format!("{}#{repeat}", options.salt);
            self.measure_run(RunKind::NewSalt, &salt)?;
        }
        if !options.cold_only {
            self.measure_run(RunKind::Unchanged, &salt)?;
        }
        if has_next_night {
            if options.restart {
                self.cluster.restart_nodes(cluster)?;
            }
            self.measure_run(RunKind::NextNight, &salt)?;
        }
        Ok(makespan)
    }

    /// Checks and prints the run. Returns its makespan, or `None` after a timeout.
    fn measure_run(&self, kind: RunKind<'_>, salt: &str) -> Result<Option<Duration>> {
        let Driver { options, hosts, .. } = self.driver;
        let (name, night_index, plan) = match kind {
            RunKind::Cold => (if options.run.warm_up { "warmed up" } else { "cold" }, 0, None),
            RunKind::NewSalt => ("new salt", 0, None),
            RunKind::Unchanged => ("unchanged", 0, None),
            RunKind::NextNight => ("next night", 1, None),
            RunKind::WithFaults(plan) => ("with faults", 0, Some(plan)),
        };
        let job = self.reference.jobs.get().and_then(|jobs| jobs.get(night_index));
        let path = job.map(|job| write_graph_file(&self.cluster, job, salt)).transpose()?;
        if let Some(path) = path.as_deref().filter(|_| options.run.protect) {
            let start_time = std::time::Instant::now();
            self.cluster.run_command(["upload", "--protect", path, "-o", "/dev/null"])?;
            eprintln!("protected the inputs in {:.1?}", start_time.elapsed());
        }
        let timeout = options.run.get_timeout();
        let run = time_run(&self.cluster, hosts, &path.unwrap_or_default(), timeout, plan)?;

        hosts.broadcast_value(|| {
            let job = job.context("the driver has no job")?;
            let summary = run.output.map(|output| job.check_output(&self.cluster, &output));
            let summary = summary.transpose()?;
            let is_unchanged = matches!(kind, RunKind::Unchanged);
            if let Some(count) = summary.as_ref().map(|summary| summary.execution_count) {
                ensure!(!is_unchanged || count == 0, "the unchanged graph executed {count} steps");
            }
            let (makespan_seconds, usage) = (run.makespan.as_secs_f64(), run.usage);
            let roofline = (!is_unchanged).then_some(job.roofline);
            let roofline_seconds = roofline.map(|roofline| roofline.find_limit().1);
            let (step_count, procedure_count) = match is_unchanged {
                true => (0, 0),
                false => (job.night.count_changed_steps(), job.night.count_changed_kernels()),
            };
            let slot_count = f64::from(options.cluster.nodes) * f64::from(options.cluster.slots);
            let record = RunRecord {
                workload: self.reference.workload_name.clone(),
                seed: options.seed,
                binary: self.binary.display().to_string(),
                name,
                is_first_run: matches!(kind, RunKind::Cold | RunKind::WithFaults(_))
                    && self.cluster.is_temporary()
                    && !options.run.warm_up,
                is_timed_out: summary.is_none(),
                makespan_seconds,
                checked_output_count: summary.as_ref().map_or(0, |_| job.output_hashes.len()),
                summary,
                roofline,
                roofline_seconds,
                roofline_ratio: roofline_seconds.map(|seconds| makespan_seconds / seconds),
                distinct_step_count: step_count,
                distinct_procedure_count: procedure_count,
                real_execution_count: usage.map(|usage| usage.execution_count),
                node_cpu_seconds: usage.map(|usage| usage.cpu_seconds),
                node_cpu_us_per_step: (usage.filter(|_| step_count > 0))
                    .map(|usage| 1e6 * usage.cpu_seconds / step_count as f64),
                node_peak_memory_bytes: usage.map(|usage| usage.peak_memory_bytes),
                slot_utilization: usage
                    .map(|usage| usage.executing_seconds / slot_count / makespan_seconds),
                intermediate_bytes: job.intermediate_bytes,
                cache_bytes: self.reference.cache_bytes,
                faults: run.fault_description,
            };
            Record::Run(&record).print_line(options.json);
            let makespan = (!record.is_timed_out).then_some(run.makespan);
            self.driver.records.borrow_mut().push(record);
            Ok(makespan)
        })
    }
}
