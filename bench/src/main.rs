//! The benchmark. It reaches Hashfold only through its command line and HTTP API, so one build of
//! this program measures any build of the product. See `docs/benchmark.md`.

mod checker;
mod cluster;
mod driver;
mod faults;
mod graph;
mod graph_file;
mod latency;
mod manifest;
mod options;
mod report;
mod roofline;
mod soak;
mod source;
#[cfg(test)]
mod tests;
mod upload;
mod workloads;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use options::{Command, Options};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Turns a signal into an error, so that destructors stop the nodes and remove their data.
fn check_interruption() -> Result<()> {
    ensure!(!IS_INTERRUPTED.load(Ordering::Relaxed), "interrupted by a signal");
    Ok(())
}

fn register_signal_handlers() -> Result<()> {
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, IS_INTERRUPTED.clone())?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    match &options.command {
        Command::Workload(workload) => {
            register_signal_handlers()?;
            driver::run_workload(&options, workload)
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
