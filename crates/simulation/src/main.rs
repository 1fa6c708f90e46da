//! Runs many seeds of the simulation, or one with its log.

use clap::Parser;
use hashfold_simulation::scheduling::{self, Finding};
use hashfold_simulation::{Options, Report, Scenario, create_log_layer, run_seeds};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;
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
    /// Stripes nearly all blobs, with a small code, and converts them in some runs
    #[arg(long)]
    stripes: bool,
    /// Delays submissions, assigns steps in windows, and draws weights and priorities
    #[arg(long)]
    overload: bool,
    /// Checks what the engine executes, keeps and moves, and when, instead of the promises
    #[arg(long, conflicts_with_all = ["nodes", "scenario", "ignore_syncs", "stripes", "overload"])]
    scheduling: bool,
}

/// Prints each violation, and for each statement the seed that comes nearest to its bound.
fn check_scheduling(seeds: Range<u64>, arguments: &Arguments) -> ExitCode {
    let reports = scheduling::run_seeds(seeds, arguments.threads.into(), arguments.log.as_ref());
    let (mut findings, mut seed_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, u64>::new());
    for report @ scheduling::Report { seed, setup, .. } in &reports {
        for finding @ Finding { statement, ratio, description } in &report.findings {
            findings.entry(statement).or_default().push((finding, seed));
            if finding.is_violation() {
                println!("seed {seed}: {statement:?}: {ratio:.2}: {description}; {setup}");
            }
        }
        report.mechanism_counts.keys().for_each(|name| *seed_counts.entry(name).or_default() += 1);
    }
    for (statement, list) in &mut findings {
        list.sort_by(|(left, _), (right, _)| left.ratio.total_cmp(&right.ratio));
        let violation_count = list.iter().filter(|(finding, _)| finding.is_violation()).count();
        let (median, (worst, seed)) = (list[list.len() / 2].0, list[list.len() - 1]);
        println!(
            "{statement:?}: {violation_count} of {} violated; median {:.2}, maximum {:.2} (seed {seed})",
            list.len(),
            median.ratio,
            worst.ratio
        );
    }
    println!("seeds that reach each mechanism: {seed_counts:?}");
    let has_violation = findings.values().flatten().any(|(finding, _)| finding.is_violation());
    if has_violation { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    if arguments.scheduling {
        return check_scheduling(seeds, &arguments);
    }
    if let Some(filter) = arguments.log {
        tracing_subscriber::registry().with(filter).with(create_log_layer()).init();
    }
    let options = Options {
        node_count: arguments.nodes,
        scenario: arguments.scenario,
        ignores_syncs: arguments.ignore_syncs,
        uses_stripes: arguments.stripes,
        is_overloaded: arguments.overload,
    };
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
        totals.incremental_job_count += report.incremental_job_count;
        totals.returned_result_count += report.returned_result_count;
        totals.reported_fault_count += report.reported_fault_count;
    });
    println!(
        "{failure_count} of {} seeds failed: {:.0?} of virtual time, {} packets, {} jobs, {} from a base, {} results, \
         {} determinism faults, {} checked reads, {} exact bills",
        arguments.count,
        totals.virtual_time,
        totals.packet_count,
        totals.reported_job_count,
        totals.incremental_job_count,
        totals.returned_result_count,
        totals.reported_fault_count,
        totals.checked_read_count,
        totals.exact_bill_count,
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
