//! Checks how the engine schedules: what it executes, keeps and moves, and when. See
//! `docs/simulation.md`.

mod checks;
mod cluster;
mod graphs;
mod situations;
mod trace;

use crate::random::Random;
use cluster::{Cluster, Settings};
use graphs::{Shape, TimedGraph};
use situations::Run;
use std::collections::BTreeMap;
use std::{fmt::Debug, ops::Range, time::Duration};
use trace::{MECHANISM_TARGET, SharedTrace, TraceLayer};
use tracing::Level;
use tracing_subscriber::{Layer, filter::Targets, layer::SubscriberExt};

/// In real time.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Statement {
    SingleExecution,
    LiveValues,
    ResidentBytes,
    DeadValues,
    IdleSlots,
    SingleArrival,
    MovedBytes,
    Makespan,
    NoCoordinator,
    Results,
    Recomputation,
    Stragglers,
    Tenants,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub statement: Statement,
    /// The measured value divided by its bound, or the number of forbidden events times 2.
    pub ratio: f64,
    pub description: String,
}

impl Finding {
    fn new(statement: Statement, ratio: f64, description: String) -> Self {
        Self { statement, ratio, description }
    }

    fn forbid(
        statement: Statement,
        description: &str,
        events: impl IntoIterator<Item: Debug>,
    ) -> Self {
        let events = Vec::from_iter(events);
        let description = format!("{description}: {:?}", &events[..events.len().min(4)]);
        Self { statement, ratio: 2.0 * events.len() as f64, description }
    }

    pub fn is_violation(&self) -> bool {
        self.ratio > 1.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Situation {
    NoFault,
    /// A second job changes the first steps, but not their results.
    EarlyCutoff,
    PausedCoordinator,
    LostWorker,
    /// One worker is paused for nine tenths of the time.
    SlowWorker,
    /// Other tenants have an endless step for every slot, twice over.
    EndlessSteps,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub seed: u64,
    /// What the seed has drawn.
    pub setup: String,
    pub findings: Vec<Finding>,
    pub mechanism_counts: BTreeMap<String, u64>,
}

/// `log` selects what is printed.
pub fn run_seed(seed: u64, log: Option<Targets>) -> Report {
    let trace = SharedTrace::default();
    let targets =
        Targets::new().with_default(Level::ERROR).with_target(MECHANISM_TARGET, Level::TRACE);
    let printer = log.map(|filter| crate::create_log_layer().with_filter(filter));
    let recorder = TraceLayer(trace.clone()).with_filter(targets);
    let _guard = tracing::subscriber::set_default(
        tracing_subscriber::registry().with(recorder).with(printer),
    );
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("it needs no resources");

    use Situation::{
        EarlyCutoff, EndlessSteps, LostWorker, NoFault, PausedCoordinator, SlowWorker,
    };
    let mut random = Random::new(seed);
    let situations = [NoFault, NoFault, EarlyCutoff, PausedCoordinator, LostWorker, LostWorker];
    let situation = match seed % 16 {
        15 => EndlessSteps,
        11 => SlowWorker,
        _ => random.choose_value(situations),
    };
    let shape = random.choose_value([Shape::Deep, Shape::Wide, Shape::TwoPass, Shape::LongSteps]);
    let shape = if situation == SlowWorker { Shape::LongSteps } else { shape };
    let settings = Settings::draw(&mut random);
    // The steps must end before a paused coordinator is marked down.
    let is_short = situation == PausedCoordinator;
    let graph = TimedGraph::generate(shape, settings.count_slots(), is_short, &mut random);
    let (step_count, first) = (graph.steps.len(), &graph.steps[0]);
    let setup = format!(
        "{situation:?}, {shape:?}, {step_count} steps like {:?} and {} bytes, {settings:?}",
        first.duration, first.result.size
    );
    let findings = runtime.block_on(async {
        let cluster = Cluster::start(settings, trace.clone(), &mut random).await;
        let mut run = Run { cluster, graph, random, findings: Vec::new() };
        run.check_situation(situation).await;
        run.findings
    });
    let mechanism_counts = std::mem::take(&mut trace.lock().mechanism_counts);
    Report { seed, setup, findings, mechanism_counts }
}

/// A seed that panics or livelocks is reported as a violation, and its thread is abandoned.
fn run_guarded_seed(seed: u64, log: Option<Targets>) -> Report {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(run_seed(seed, log)));
    receiver.recv_timeout(SEED_TIMEOUT).unwrap_or_else(|error| {
        let findings = vec![Finding::forbid(Statement::Results, "the run does not end", [error])];
        Report { seed, setup: String::new(), findings, mechanism_counts: BTreeMap::new() }
    })
}

/// Returns the reports in the order of their seeds.
pub fn run_seeds(seeds: Range<u64>, thread_count: usize, log: Option<&Targets>) -> Vec<Report> {
    let (seeds, reports) = (parking_lot::Mutex::new(seeds), parking_lot::Mutex::new(Vec::new()));
    let take_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_guarded_seed(seed, log.cloned());
                    reports.lock().push(report);
                }
            });
        }
    });
    let mut reports = reports.into_inner();
    reports.sort_by_key(|report| report.seed);
    reports
}
