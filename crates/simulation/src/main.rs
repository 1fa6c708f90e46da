//! Runs many seeds of the simulation, or one with its log.

use clap::Parser;
use hashfold_simulation::{Options, Report, Scenario, run_seeds};
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole nodes under seeded faults, and checks the four promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The initial number of nodes [default: 5 to 9, by seed]
    #[arg(long, value_parser = clap::value_parser!(u32).range(5..))]
    nodes: Option<u32>,
    /// What clients and the operator mostly do [default: by seed]
    #[arg(long)]
    scenario: Option<Scenario>,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Reports a seed as a livelock after this much real time
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    seed_timeout: u64,
    /// Prints the log, such as `info` or `info,hashfold_control=debug`
    #[arg(long, value_name = "FILTER")]
    log: Option<Targets>,
    /// Makes every sync a no-op, which the checkers must notice
    #[arg(long)]
    ignore_syncs: bool,
}

fn format_virtual_time(writer: &mut Writer) -> std::fmt::Result {
    thread_local!(static ORIGIN: OnceCell<tokio::time::Instant> = const { OnceCell::new() });
    let origin = ORIGIN.with(|origin| *origin.get_or_init(tokio::time::Instant::now));
    write!(writer, "{:8.3}", origin.elapsed().as_secs_f64())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = arguments.log {
        let timer: fn(&mut Writer) -> std::fmt::Result = format_virtual_time;
        let layer = tracing_subscriber::fmt::layer().with_ansi(false).with_timer(timer);
        tracing_subscriber::registry().with(filter).with(layer).init();
    }
    let options = Options {
        node_count: arguments.nodes,
        scenario: arguments.scenario,
        ignores_syncs: arguments.ignore_syncs,
    };
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let (mut totals, mut failure_count) = (Report::default(), 0);
    let seed_timeout = Duration::from_secs(arguments.seed_timeout);
    run_seeds(seeds, &options, arguments.threads.into(), seed_timeout, |report| {
        let mut promises = BTreeSet::new();
        for violation in report.violations.iter().filter(|first| promises.insert(first.promise)) {
            println!("seed {}: {:?}: {}", report.seed, violation.promise, violation.description);
        }
        failure_count += u64::from(!promises.is_empty());
        totals.exact_bill_count += report.exact_bill_count;
        totals.checked_read_count += report.checked_read_count;
        totals.virtual_time += report.virtual_time;
        totals.packet_count += report.packet_count;
        totals.reported_job_count += report.reported_job_count;
        totals.returned_result_count += report.returned_result_count;
        totals.reported_fault_count += report.reported_fault_count;
    });
    println!(
        "{failure_count} of {} seeds failed: {:.0?} of virtual time, {} packets, {} jobs, {} results, \
         {} determinism faults, {} checked reads, {} exact bills",
        arguments.count,
        totals.virtual_time,
        totals.packet_count,
        totals.reported_job_count,
        totals.returned_result_count,
        totals.reported_fault_count,
        totals.checked_read_count,
        totals.exact_bill_count,
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
