//! `run`, `submit` and `wait`.

use super::Context;
use crate::{ExitStatus, graph_source::GraphSource};
use clap::{Args, ValueEnum};
use hashfold_client::api::{ErrorCode, JobOptions, JobReport, JobState, Milestone, validate_label};
use hashfold_client::graph_file::Retention;
use hashfold_client::{ClientError, SourceFile, validate_output_names};
use std::path::{Path, PathBuf};

const MAX_SUBMISSION_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Copy, ValueEnum)]
enum RetainedSteps {
    /// The steps marked "output", or else those that nothing consumes
    Outputs,
    /// Every step
    All,
}

#[derive(Args)]
pub struct GraphArguments {
    /// A graph file, or - for standard input
    pub graph: PathBuf,
    /// The steps to return
    #[arg(long, value_enum, default_value = "outputs", value_name = "STEPS")]
    retain: RetainedSteps,
}

impl GraphArguments {
    pub fn get_retention(&self) -> Retention {
        match self.retain {
            RetainedSteps::Outputs => Retention::Outputs,
            RetainedSteps::All => Retention::All,
        }
    }
}

#[derive(Args)]
pub struct SubmissionArguments {
    #[command(flatten)]
    graph: GraphArguments,
    /// Execute every step on two nodes before anything is returned
    #[arg(long)]
    execute_twice: bool,
    /// Stop the job when its price reaches this many credits
    #[arg(long, value_name = "CREDITS")]
    budget: Option<u64>,
    /// Release the job this long after it finishes, such as 90d or 12h [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    expire_after: Option<std::time::Duration>,
    /// A name by which `jobs`, `usage` and the dashboard find the job
    #[arg(long, value_name = "TEXT", value_parser = parse_label)]
    label: Option<String>,
    /// The job's precedence among its tenant's jobs
    #[arg(long, value_name = "low|normal|high", default_value = "normal")]
    priority: hashfold_model::Priority,
    /// A file or directory that the job carries, such as its script. It enters no hash
    #[arg(long, value_name = "PATH")]
    attach: Vec<PathBuf>,
}

/// Fails before any file is uploaded.
fn parse_label(text: &str) -> Result<String, String> {
    validate_label(text).map(|()| text.into())
}

/// `M` would be months and `m` minutes, and a mistake between them removes results early.
pub(super) fn parse_duration(text: &str) -> anyhow::Result<std::time::Duration> {
    let has_ambiguous_unit = text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M");
    anyhow::ensure!(!has_ambiguous_unit, "the unit M is ambiguous; write min or months");
    Ok(humantime::parse_duration(&text.trim().to_lowercase())?)
}

impl SubmissionArguments {
    fn get_options(&self, attachments: Option<hashfold_model::Hash>) -> JobOptions {
        JobOptions {
            execute_twice: self.execute_twice,
            budget: self.budget,
            expire_after: self.expire_after,
            label: self.label.clone(),
            priority: self.priority,
            attachments,
        }
    }
}

/// A nightly directory keeps the previous night's file for an output that has no result now.
fn warn_about_stale_files(report: &JobReport, directory: &Path) {
    let failures = report.outputs.iter().filter(|answer| answer.get_result().is_none());
    let paths = failures.filter_map(|answer| Some(directory.join(answer.name.as_ref()?)));
    let mut stale_paths =
        paths.filter(|path| hashfold_client::is_bucket_url(path) || path.exists());
    if let Some(path) = stale_paths.next() {
        let count = 1 + stale_paths.count();
        let verb = if hashfold_client::is_bucket_url(&path) { "may still" } else { "still" };
        eprintln!("warning: {count} failed outputs {verb} have an earlier file, such as {path:?}");
    }
}

impl Context {
    /// Reads the graph, uploads its files, and waits until its job reaches `milestone`.
    async fn start_job(
        &self,
        arguments: &SubmissionArguments,
        milestone: Milestone,
        requires_path_names: bool,
    ) -> anyhow::Result<JobReport> {
        let path = &arguments.graph.graph;
        let retention = arguments.graph.get_retention();
        let options =
            arguments.get_options(self.client.store_attachments(&arguments.attach).await?);
        let mut submission = self.client.create_submission(&options, milestone)?;
        let directory = GraphSource::find_directory(path);
        if let Some(directory) = directory {
            let sending =
                submission.send_changed_inputs(path, retention, directory, requires_path_names);
            if let Some(report) = sending.await? {
                return Ok(report);
            }
        }
        let own_path = path.clone();
        let reading = tokio::task::spawn_blocking(move || GraphSource::read(&own_path));
        if directory.is_some() {
            submission.send_prefix(path).await;
        }
        let source = reading.await??.resolve_refs(&self.client).await?;
        let explain_error = |error| source.explain_error(error);
        let source_file = SourceFile { bytes: source.bytes.clone(), retention };
        let mut attempt_count = 0;
        loop {
            let mut file = source.parse_with_steps()?;
            let uploading = submission.upload_files(&mut file, &source.directory);
            let file_hashes = uploading.await.map_err(explain_error)?;
            let (graph, lines) = file
                .into_graph_with_lines(retention)
                .map_err(|error| explain_error(error.into()))?;
            if requires_path_names {
                let outputs = graph.labels().iterate_outputs();
                validate_output_names(outputs.map(|label| label.name))?;
            }
            attempt_count += 1;
            match submission.send_graph(&graph, Some((source_file.clone(), lines))).await {
                // The release of an earlier job has removed a file since it was found stored.
                Err(ClientError::Rejected(body))
                    if body.code == ErrorCode::UnknownObjects
                        && attempt_count < MAX_SUBMISSION_ATTEMPT_COUNT
                        && body.hashes.iter().any(|hash| file_hashes.contains(hash)) => {}
                result => return result.map_err(explain_error),
            }
        }
    }

    pub(super) async fn run_job(
        &mut self,
        arguments: &SubmissionArguments,
        output_directory: Option<&Path>,
    ) -> anyhow::Result<ExitStatus> {
        let running = self.start_job(arguments, Milestone::Finished, output_directory.is_some());
        let report = running.await?;
        if arguments.execute_twice {
            self.warn_about_single_node().await;
        }
        self.finish_job(&report, output_directory).await
    }

    pub(super) async fn submit_job(
        &mut self,
        arguments: &SubmissionArguments,
    ) -> anyhow::Result<()> {
        let status = self.start_job(arguments, Milestone::Accepted, false).await?.status;
        if arguments.execute_twice {
            self.warn_about_single_node().await;
        }
        Ok(self.output.write_record(&status, || status.job.to_string())?)
    }

    /// Downloads and prints the outputs. They are printed even if the download fails.
    pub(super) async fn finish_job(
        &mut self,
        report: &JobReport,
        output_directory: Option<&Path>,
    ) -> anyhow::Result<ExitStatus> {
        let mut download = Ok(());
        if let Some(directory) = output_directory {
            let outputs = report.outputs.iter();
            let outputs =
                outputs.filter_map(|answer| answer.name.as_deref().zip(answer.get_result()));
            download = self.client.download_outputs(&outputs.collect::<Vec<_>>(), directory).await;
        }
        self.progress.clear();
        self.output.write_answers(&report.outputs)?;
        self.output.write_status(&report.status)?;
        download?;
        if let Some(directory) = output_directory {
            warn_about_stale_files(report, directory);
        }
        let job_status = match report.status.state {
            JobState::Succeeded => ExitStatus::Success,
            _ => ExitStatus::StepFailed,
        };
        Ok(job_status.max(ExitStatus::from_answers(&report.outputs)))
    }
}
