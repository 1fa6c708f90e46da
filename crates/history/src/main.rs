//! `hashfold-history`: the history check against any running cluster. See `docs/testing.md`.

use anyhow::{Context, Result};
use clap::{Args, Parser};
use hashfold_client::ClientOptions;
use hashfold_history::{AuditScope, FaultClass, History, Recorder, check_history};
use signal_hook::consts::SIGINT;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const PRINTED_VIOLATION_COUNT: usize = 5;

/// Checks clients' requests and replies against Hashfold's promises. Exit status 1: a violation.
#[derive(Parser)]
enum Command {
    /// Runs the load and then an audit, while something else injects faults
    Record(RecordArguments),
    /// Checks a history that `record` wrote
    Check { history: PathBuf },
}

#[derive(Args)]
struct RecordArguments {
    /// Where to write the history, as JSON
    history: PathBuf,
    /// The URLs of all nodes
    #[arg(long, env = "HASHFOLD_ENDPOINT", value_delimiter = ',', required = true)]
    endpoint: Vec<String>,
    #[arg(long, env = "HASHFOLD_TOKEN", hide_env_values = true)]
    token: String,
    #[arg(long, env = "HASHFOLD_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// The duration of the load, which Ctrl-C ends sooner. A majority must be up afterwards
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 8)]
    clients: u64,
    /// Further tenants to create, which also delete and release, and whose bills are checked. Any
    /// number above 0 needs the operator's token
    #[arg(long, default_value_t = 3)]
    tenants: usize,
    /// Determines the data, which must be new to the cluster [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// `accepted-jobs` permits the loss of any minority that stays down, and `everything` that of two nodes
    #[arg(long, default_value = "everything")]
    audit: AuditScope,
    /// With `--audit accepted-jobs`: the lost nodes return with empty disks
    #[arg(long)]
    emptied_minority: bool,
    #[arg(long, default_value_t = 180, value_name = "SECONDS")]
    audit_timeout: u64,
    /// One node runs with HASHFOLD_FAULT=corrupt-output
    #[arg(long)]
    faulty_hardware: bool,
    /// Three nodes may be unavailable at once, so bills may have waivers
    #[arg(long)]
    outages: bool,
}

fn record_history(arguments: RecordArguments) -> Result<History> {
    let ca_certificate_pem = (arguments.ca_certificate.map(std::fs::read_to_string).transpose())
        .context("cannot read --ca-certificate")?;
    let options = ClientOptions::new(arguments.endpoint, arguments.token);
    let seed = arguments.seed.unwrap_or_else(rand::random);
    let recorder = Recorder::new(ClientOptions { ca_certificate_pem, ..options }, seed)?;
    recorder.create_tenants(arguments.tenants).context("cannot create the tenants of --tenants")?;
    if arguments.outages {
        recorder.declare_outage();
    }
    if arguments.faulty_hardware {
        recorder.declare_fault_class(FaultClass::FaultyHardware);
    }
    if arguments.audit == AuditScope::AcceptedJobs {
        recorder.declare_fault_class(FaultClass::MinorityLoss);
        if arguments.emptied_minority {
            recorder.declare_fault_class(FaultClass::EmptiedMinority);
        }
    }
    let duration = Duration::from_secs(arguments.seconds);
    let is_load_stopped = Arc::new(AtomicBool::new(false));
    // A Ctrl-C during the audit ends the process.
    signal_hook::flag::register_conditional_default(SIGINT, is_load_stopped.clone())?;
    signal_hook::flag::register(SIGINT, is_load_stopped.clone())?;
    recorder.run_under_load(arguments.clients, 0, || {
        let start = Instant::now();
        while start.elapsed() < duration && !is_load_stopped.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    is_load_stopped.store(true, Ordering::Relaxed);
    recorder.run_audit(arguments.audit, Duration::from_secs(arguments.audit_timeout));
    println!("seed {seed}, {} s with the audit", recorder.get_time_us() / 1_000_000);
    let history = recorder.get_history();
    std::fs::write(&arguments.history, serde_json::to_vec(&history)?)
        .with_context(|| format!("cannot write {}", arguments.history.display()))?;
    Ok(history)
}

fn main() -> Result<ExitCode> {
    let history = match Command::parse() {
        Command::Record(arguments) => record_history(arguments)?,
        Command::Check { history } => {
            let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&history)?)?);
            read().with_context(|| format!("cannot read {}", history.display()))?
        }
    };
    let mut violation_counts = BTreeMap::new();
    for violation in check_history(&history) {
        let count = violation_counts.entry(violation.promise).or_insert(0);
        *count += 1;
        if *count <= PRINTED_VIOLATION_COUNT {
            println!("{violation}");
        }
    }
    let event_counts = history.count_events();
    println!("events: {event_counts:?}\nviolations: {violation_counts:?}");
    anyhow::ensure!(event_counts.contains_key("returned_result"), "no request returned a result");
    Ok(ExitCode::from(u8::from(!violation_counts.is_empty())))
}
