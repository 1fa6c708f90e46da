//! Runs seeds, each on its own single-threaded runtime with a paused clock.

use crate::Options;
use crate::checker::{Checker, Promise, Violation};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::scenario::run_scenario;
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Once};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub violations: Vec<Violation>,
    pub virtual_time: Duration,
    pub packet_count: u64,
    /// Equal for equal runs.
    pub trace_digest: u64,
    pub reported_job_count: usize,
    /// The jobs that started from their difference to an earlier one.
    pub incremental_job_count: usize,
    pub returned_result_count: usize,
    pub reported_fault_count: usize,
    /// The reads that had to find their object, or had to miss it.
    pub checked_read_count: usize,
    /// The tenants whose bills were compared with one amount above 0.
    pub exact_bill_count: usize,
    /// This and `timeout_count` cover only the processes that run at the end.
    pub relocation_count: usize,
    pub timeout_count: usize,
    /// The most that the running processes have counted together.
    pub delayed_submission_count: usize,
    /// The most shards that the running nodes have had at once.
    pub max_shard_count: usize,
}

thread_local! {
    /// The panics of the run on this thread. The runtime would hide those of spawned tasks.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| {
                panics.iter_mut().for_each(|list| list.push(panic.to_string()))
            });
            previous_hook(panic);
        }));
    });
}

pub fn run_seed(seed: u64, options: &Options) -> Report {
    install_panic_hook();
    PANICS.set(Some(Vec::new()));
    let checker = Checker::default();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("it needs no resources");
    let run = async {
        let (mut random, started_at) = (Random::new(seed), tokio::time::Instant::now());
        let cluster =
            Arc::new(Cluster::new(options, checker.clone(), Random::new(random.draw_seed())));
        run_scenario(cluster.clone(), random).await;
        let nodes = cluster.list_running_nodes();
        (
            nodes.iter().map(|node| node.worker.get_worker_load()).collect::<Vec<_>>(),
            started_at.elapsed(),
            cluster.network.get_packet_count(),
            cluster.network.get_trace_digest(),
            cluster.max_shard_count.load(Relaxed) as usize,
            cluster.max_delayed_submission_count.load(Relaxed) as usize,
        )
    };
    let (
        loads,
        virtual_time,
        packet_count,
        trace_digest,
        max_shard_count,
        delayed_submission_count,
    ) = catch_unwind(AssertUnwindSafe(|| runtime.block_on(run))).unwrap_or_default();
    drop(runtime);
    let panics = PANICS.take().unwrap_or_default().into_iter();
    let panics = panics.map(|description| Violation { promise: Promise::Invariant, description });
    Report {
        seed,
        violations: panics.chain(checker.list_violations()).collect(),
        virtual_time,
        packet_count,
        trace_digest,
        max_shard_count,
        delayed_submission_count,
        reported_job_count: checker.list_jobs().iter().filter(|job| job.is_reported).count(),
        incremental_job_count: checker.list_jobs().iter().filter(|job| job.has_base).count(),
        returned_result_count: checker.list_returned_results().len(),
        reported_fault_count: checker.count_reported_faults(),
        checked_read_count: checker.count_checked_reads(),
        exact_bill_count: checker.count_exact_bills(),
        relocation_count: loads.iter().map(|load| load.relocation_count as usize).sum(),
        timeout_count: loads.iter().map(|load| load.timeout_count as usize).sum(),
    }
}

/// Calls `visit` with each report, in the order of completion. A seed that takes more than
/// `seed_timeout` of real time is a livelock: it is reported as a violation, and its thread is
/// abandoned.
pub fn run_seeds(
    seeds: Range<u64>,
    options: &Options,
    thread_count: usize,
    seed_timeout: Duration,
    mut visit: impl FnMut(Report),
) {
    let mut remaining_count = seeds.end - seeds.start;
    let (sender, receiver) = mpsc::channel();
    let queue = Arc::new(Mutex::new((seeds, BTreeMap::new())));
    let start_thread = || {
        let (sender, queue, options) = (sender.clone(), queue.clone(), options.clone());
        let take_seed = move |queue: &Mutex<(Range<u64>, BTreeMap<_, _>)>| {
            let (seeds, running) = &mut *queue.lock();
            seeds.next().inspect(|seed| _ = running.insert(*seed, std::time::Instant::now()))
        };
        std::thread::spawn(move || {
            while let Some(seed) = take_seed(&queue) {
                let report = run_seed(seed, &options);
                if queue.lock().1.remove(&seed).is_none() || sender.send(report).is_err() {
                    return;
                }
            }
        });
    };
    (0..thread_count).for_each(|_| start_thread());
    while remaining_count > 0 {
        let mut reports = match receiver.recv_timeout(Duration::from_secs(1)) {
            Ok(report) => vec![report],
            Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => Vec::new(),
        };
        for (seed, _) in queue.lock().1.extract_if(.., |_, start| start.elapsed() > seed_timeout) {
            let description = format!("the run takes more than {seed_timeout:?} of real time");
            let violations = vec![Violation { promise: Promise::Completion, description }];
            reports.push(Report { seed, violations, ..Report::default() });
            start_thread();
        }
        remaining_count -= reports.len() as u64;
        reports.into_iter().for_each(&mut visit);
    }
}
