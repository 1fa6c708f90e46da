//! The commands that talk to a cluster.

mod administration;
mod audit;
mod backups;
mod billing;
mod hash_reader;
mod job_list;
mod jobs;
mod objects;
mod refs;
mod results;
mod shares;
mod storage;
mod timeline;

pub use backups::format_restore;

use crate::cluster_command::is_cluster_down;
use crate::destination::create_directory_parser;
use crate::output::Output;
use crate::{ExitStatus, arguments::GlobalOptions, progress::ProgressDisplay};
use administration::{TenantCommand, TokenCommand};
use audit::AuditCommand;
use clap::Subcommand;
use hashfold_client::Client;
use hashfold_client::api::{JobQuery, UsagePeriod};
use hashfold_model::{Hash, JobId};
use job_list::{JobConditions, ListArguments};
use jobs::{GraphArguments, SubmissionArguments};
use std::{io::Write, path::PathBuf};
use tokio::runtime::{Builder, Runtime};

/// Enough to fill a fast link with TLS.
const WORKER_THREAD_COUNT: usize = 4;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Submit a graph and wait for its outputs
    Run {
        #[command(flatten)]
        submission: SubmissionArguments,
        /// Download each output to DIR/NAME. The nodes write to a DIR that is an s3:// URL
        #[arg(short, long, value_name = "DIR", value_parser = create_directory_parser())]
        output_directory: Option<PathBuf>,
    },
    /// Submit a graph, and return once the job is accepted
    Submit(SubmissionArguments),
    /// Wait for a job's outputs
    Wait {
        job: JobId,
        /// Download each output to DIR/NAME. The nodes write to a DIR that is an s3:// URL
        #[arg(short, long, value_name = "DIR", value_parser = create_directory_parser())]
        output_directory: Option<PathBuf>,
    },
    /// Print a job's state, counters and time breakdown
    Status { job: JobId },
    /// Write a job's timeline as a trace that Perfetto opens
    Trace {
        job: JobId,
        /// The file to write [default: standard output]
        #[arg(short, long, value_name = "PATH")]
        output: Option<PathBuf>,
    },
    /// Stop a job
    Cancel { job: JobId },
    /// Give up a finished job's results, and the files that were sent with it
    Release { job: JobId },
    /// List or search jobs, newest first
    Jobs(ListArguments),
    /// Store files, directories, or s3:// objects or prefixes durably
    Put {
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<PathBuf>,
    },
    /// Download and verify a blob or tree
    Get {
        hash: Hash,
        /// The file, directory or s3:// URL to write [default: standard output]
        #[arg(short, long, value_name = "PATH")]
        output: Option<PathBuf>,
    },
    /// Delete uploads on which no job or tree depends
    Delete {
        #[arg(required = true, value_name = "HASH")]
        hashes: Vec<Hash>,
        /// Also delete what a tree contains
        #[arg(short, long)]
        recursive: bool,
    },
    /// Give stored objects names with versions
    #[command(subcommand)]
    Ref(refs::RefCommand),
    #[command(flatten)]
    Share(shares::ShareCommand),
    /// Print how many bytes the tenant stores
    Storage,
    /// Store a graph's files, and write the graph with their hashes
    Upload {
        graph: PathBuf,
        /// The graph file to write
        #[arg(short, long, value_name = "NEW_GRAPH")]
        output: PathBuf,
        /// Also wait until the graph's inputs survive the loss of any minority of the nodes
        #[arg(long)]
        protect: bool,
    },
    /// Find results that were returned before, without running anything
    Lookup {
        /// Computation hashes [default: one on each line of standard input]
        #[arg(value_name = "COMPUTATION")]
        computations: Vec<Hash>,
    },
    /// Return the result of any step of an earlier graph
    Eval { computation: Hash },
    /// Execute a step again on another node, and compare the results
    Verify {
        computation: Hash,
        /// Also execute every step that it depends on
        #[arg(long)]
        ancestry: bool,
    },
    #[command(flatten)]
    Audit(AuditCommand),
    /// List determinism faults with their evidence and affected outputs
    Faults,
    /// Show which steps are already answered, and what the rest would cost
    Estimate(GraphArguments),
    /// Print the tenant's bill, by job and procedure
    Usage {
        /// Write CSV with one row for each job and procedure
        #[arg(long)]
        csv: bool,
        /// Print one total for each tenant, with its stored bytes, for the operator
        #[arg(long, conflicts_with_all = ["tenant", "search"])]
        all_tenants: bool,
        #[command(flatten)]
        conditions: JobConditions,
    },
    /// Create, list and revoke tokens
    #[command(subcommand)]
    Token(TokenCommand),
    /// List tenants and set their quotas
    #[command(subcommand)]
    Tenant(TenantCommand),
    /// Start, stop and check the continuous backup to a bucket
    #[command(subcommand)]
    Backup(backups::BackupCommand),
}

/// What every client command uses.
struct Context {
    client: Client,
    output: Output,
    progress: ProgressDisplay,
}

/// Only bulk transfers get worker threads, whose start and wake-ups would slow a short command.
fn create_runtime(command: &ClientCommand) -> std::io::Result<Runtime> {
    use ClientCommand::{Get, Put, Upload};
    match command {
        Put { .. } | Get { .. } | Upload { .. } => {
            Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()
        }
        _ => Builder::new_current_thread().enable_all().build(),
    }
}

pub fn run_client_command(
    global: &GlobalOptions,
    command: ClientCommand,
) -> anyhow::Result<ExitStatus> {
    let (progress, client) = ProgressDisplay::attach(&crate::connection::connect(global)?);
    let mut context = Context { client, output: Output::new(global.json), progress };
    let runtime = create_runtime(&command)?;
    let status = runtime.block_on(context.dispatch_command(command, global.json));
    runtime.shutdown_background();
    context.progress.clear();
    context.output.flush()?;
    status.map_err(|error| match global.cluster.as_ref().filter(|_| global.endpoint.is_empty()) {
        Some(path)
            if ExitStatus::from_error(&error) == ExitStatus::Unavailable
                && is_cluster_down(path) =>
        {
            error.context(format!(
                "no node of {} runs; start them with `hashfold cluster up`",
                path.display()
            ))
        }
        _ => error,
    })
}

impl Context {
    async fn dispatch_command(
        &mut self,
        command: ClientCommand,
        is_json: bool,
    ) -> anyhow::Result<ExitStatus> {
        use ClientCommand::*;
        match command {
            Run { submission, output_directory } => {
                return self.run_job(&submission, output_directory.as_deref()).await;
            }
            Wait { job, output_directory } => {
                let report = self.client.wait_for_report(job).await?;
                return self.finish_job(&report, output_directory.as_deref()).await;
            }
            Lookup { computations } => return self.lookup_results(computations).await,
            Eval { computation } => {
                let result = self.client.evaluate_step(computation).await;
                return self.print_answer(computation, result);
            }
            Verify { computation, ancestry } => {
                let result = self.client.verify_step(computation, ancestry).await;
                if result.is_ok() {
                    self.warn_about_single_node().await;
                }
                return self.print_answer(computation, result);
            }
            Audit(command) => return self.run_audit_command(command).await,
            Submit(submission) => self.submit_job(&submission).await?,
            Status { job } => self.print_status(job).await?,
            Trace { job, output } => self.write_trace(job, output.as_deref()).await?,
            Cancel { job } => self.output.write_status(&self.client.cancel_job(job).await?)?,
            Release { job } => self.release_job(job).await?,
            Jobs(arguments) => self.list_jobs(arguments).await?,
            Put { paths } => self.put_paths(&paths).await?,
            Get { hash, output } => self.get_object(hash, output.as_deref(), is_json).await?,
            Delete { hashes, recursive } => return self.delete_objects(&hashes, recursive).await,
            Ref(command) => self.manage_refs(command).await?,
            Share(command) => self.manage_shares(command).await?,
            Storage => self.print_storage().await?,
            Upload { graph, output, protect } => {
                self.upload_graph(&graph, &output, protect).await?
            }
            Faults => self.list_faults().await?,
            Estimate(graph) => self.estimate_graph(&graph).await?,
            Usage { csv, all_tenants: true, conditions } => {
                let JobQuery { since_ms, until_ms, .. } = conditions.into_query()?;
                self.print_tenant_usage(UsagePeriod { since_ms, until_ms }, csv).await?
            }
            Usage { csv, all_tenants: false, conditions } => {
                self.print_usage(conditions.into_query()?, csv, is_json).await?
            }
            Backup(command) => self.manage_backup(command).await?,
            Token(command) => self.manage_tokens(command).await?,
            Tenant(command) => self.manage_tenants(command).await?,
        }
        Ok(ExitStatus::Success)
    }
}
