//! Runs the generator threads, the faults and the jobs, and summarizes the latencies.

use crate::LookupOptions;
use crate::cluster::Cluster;
use crate::disturbances::{inject_faults, run_jobs};
use crate::generator::{Measurements, Pacing, Plan, create_histogram, run_generator};
use crate::http::encode_request_head;
use crate::keys::KeyDistribution;
use anyhow::{Context, Result, ensure};
use hashfold_client::create_tls_configuration;
use hdrhistogram::Histogram;
use serde_json::{Value, json};
use std::sync::Arc;
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

fn create_plan(options: &LookupOptions) -> Result<Plan> {
    let client = options.cluster.get_client_options()?;
    let keys_per_round = f64::from(options.batch_size) * f64::from(options.thread_count);
    let pacing = match options.in_flight {
        Some(count) => {
            Pacing::ClosedLoop { request_count: count.div_ceil(options.thread_count as usize) }
        }
        None => Pacing::FixedRate {
            interval: Duration::try_from_secs_f64(keys_per_round / options.rate)
                .context("invalid rate")?,
            hedge_delay: Duration::from_millis(options.hedge_ms),
        },
    };
    Ok(Plan {
        endpoints: client.endpoints.clone(),
        connector: Arc::new(create_tls_configuration(&client)?).into(),
        request_head: encode_request_head(&client.token, options.batch_size),
        keys: KeyDistribution::new(&options.keys)?,
        batch_size: options.batch_size,
        pacing,
        starts_at: Instant::now() + Duration::from_millis(100),
        duration: Duration::from_secs(options.seconds),
    })
}

fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Returns the number of faults, if any were requested.
pub fn inject_requested_faults(
    cluster: &Cluster,
    interval_seconds: Option<u64>,
    starts_at: Instant,
    ends_at: Instant,
) -> Result<Option<u32>> {
    let interval = interval_seconds.map(Duration::from_secs);
    interval.map(|interval| inject_faults(cluster, interval, starts_at, ends_at)).transpose()
}

/// `latencies` has one histogram of microseconds for each second.
pub fn summarize_latencies(latencies: &[Histogram<u64>], batch_size: u32) -> Value {
    let total: Histogram<u64> = latencies.iter().fold(create_histogram(), |sum, next| sum + next);
    let second_p99s = latencies.iter().map(|histogram| histogram.value_at_quantile(0.99));
    let (worst_p99_us, worst_second) = second_p99s.zip(0..).max().unwrap_or_default();
    json!({
        "keys_per_second": total.len() * u64::from(batch_size) / latencies.len().max(1) as u64,
        "p50_us": total.value_at_quantile(0.5),
        "p99_us": total.value_at_quantile(0.99),
        "p999_us": total.value_at_quantile(0.999),
        "max_us": total.max(),
        "worst_second": worst_second,
        "worst_second_p99_us": worst_p99_us,
    })
}

pub fn measure_lookups(options: &LookupOptions) -> Result<Value> {
    let (plan, cluster) = (create_plan(options)?, &options.cluster);
    let (starts_at, ends_at) = (plan.starts_at, plan.starts_at + plan.duration);
    let (threads, fault_count, job_count) = std::thread::scope(|scope| {
        let start_generator = |_| scope.spawn(|| run_generator(plan.clone()));
        let generators: Vec<_> = (0..options.thread_count).map(start_generator).collect();
        let jobs = options
            .job_step_count
            .map(|count| scope.spawn(move || run_jobs(cluster, count, ends_at)));
        let fault_count =
            inject_requested_faults(cluster, options.fault_interval_seconds, starts_at, ends_at);
        let threads: Result<Vec<_>> = generators.into_iter().map(join_thread).collect();
        anyhow::Ok((threads?, fault_count?, jobs.map(join_thread).transpose()?))
    })?;

    let sum = |select: fn(&Measurements) -> u64| threads.iter().map(select).sum::<u64>();
    let wrong_count = sum(|thread| thread.wrong_count);
    let lost_count = sum(|thread| thread.request_count - thread.answered_count);
    let mut latencies = vec![create_histogram(); options.seconds as usize];
    for thread in &threads {
        latencies.iter_mut().zip(&thread.latencies).for_each(|(sum, next)| *sum += next);
    }
    let mut report = summarize_latencies(&latencies, options.batch_size);
    report["hedge_count"] = sum(|thread| thread.hedge_count).into();
    report["error_count"] = sum(|thread| thread.error_count).into();
    report["fault_count"] = fault_count.into();
    report["job_count"] = job_count.into();
    ensure!(
        wrong_count + lost_count == 0,
        "{wrong_count} wrong and {lost_count} lost replies: {report}"
    );
    Ok(report)
}
