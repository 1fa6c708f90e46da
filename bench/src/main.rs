//! The benchmark. It reaches a cluster only through the command line and HTTP API, so one build of
//! this program measures any build of the product. See `docs/benchmark.md`.

mod calibration;
mod checker;
mod cluster;
mod driver;
mod graph;
mod graph_file;
mod hosts;
mod job;
mod latency;
mod manifest;
mod options;
mod report;
mod roofline;
mod sandboxed;
mod soak;
mod source;
#[cfg(test)]
mod tests;
mod timed_run;
mod upload;
mod usage;
mod workloads;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use options::{Command, Options};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use workloads::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Turns a signal into an error, so that destructors stop the nodes and remove their data.
fn check_interruption() -> Result<()> {
    ensure!(!IS_INTERRUPTED.load(Ordering::Relaxed), "interrupted by a signal");
    Ok(())
}

/// Calls `poll` until it returns a value. Its errors count only after `timeout`.
fn wait_until<T>(
    description: &str,
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        let error = match poll() {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => anyhow!("not ready"),
            Err(error) => error,
        };
        if start_time.elapsed() > timeout {
            return Err(error.context(format!("waited {timeout:?} for {description}")));
        }
        check_interruption()?;
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The checker's threads also execute WebAssembly.
fn configure_thread_pool() -> rayon::ThreadPoolBuilder {
    rayon::ThreadPoolBuilder::new().stack_size(hashfold_sandbox::EXECUTION_STACK_BYTES)
}

fn register_signal_handlers() -> Result<()> {
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, IS_INTERRUPTED.clone())?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse().resolve_settings()?;
    configure_thread_pool().build_global()?;
    match &options.command {
        Command::Workload(workload) => {
            register_signal_handlers()?;
            driver::run_workloads(&options, std::slice::from_ref(workload))
        }
        Command::Shapes { only, parameters } => {
            register_signal_handlers()?;
            let create_workload = |&shape| Workload::from_shape(shape, parameters.clone());
            driver::run_workloads(&options, &only.iter().map(create_workload).collect::<Vec<_>>())
        }
        Command::Soak(soak) => {
            register_signal_handlers()?;
            soak::run_soak(&options.cluster, soak, options.seed)
        }
        Command::Latency { samples } => {
            register_signal_handlers()?;
            latency::measure_latency(&options, *samples)
        }
        Command::Collect { listen, shard_count } => {
            let directory =
                options.upload.manifests.as_ref().context("collect needs --manifests")?;
            let listener =
                TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            manifest::collect_manifests(&listener, *shard_count, directory)
        }
    }
}
