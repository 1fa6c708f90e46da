//! The speed of the cluster's cores and network, for the roofline.

use crate::checker::run_natively;
use crate::hosts::Hosts;
use crate::options::ClusterOptions;
use crate::source::Source;
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const CALIBRATION_DURATION: Duration = Duration::from_secs(1);
/// Reads 64 KiB, computes for about 150 µs, and writes and hashes 32 KiB.
const REFERENCE_ARGUMENTS: &str = "mix 150 1 8192";

pub struct Hardware {
    /// The throughput of all slots, in multiples of the fastest host's core.
    pub core_count: f64,
    /// Converts this host's CPU time to that of the fastest host.
    pub time_factor: f64,
    /// One way between two nodes.
    pub latency: Duration,
}

/// One host's speed on the reference step, with all its slots busy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct HostSpeed {
    step_cpu_seconds: f64,
    steps_per_second: f64,
}

impl Hardware {
    /// Every host must call it.
    pub fn calibrate(options: &ClusterOptions, hosts: &Hosts) -> Result<Self> {
        let latency = options.latency_us.map(Duration::from_micros);
        if options.hosts.is_empty() {
            let mut core_count = f64::from(options.nodes) * f64::from(options.slots);
            if !options.is_existing_cluster() {
                core_count = core_count.min(std::thread::available_parallelism()?.get() as f64);
            }
            return Ok(Self { core_count, time_factor: 1.0, latency: latency.unwrap_or_default() });
        }
        let latency = latency.map_or_else(|| hosts.measure_latency(), Ok)?;
        hosts.synchronize()?;
        let speed = measure_speed(options.slots)?;
        let speeds = hosts.exchange_values(speed)?;
        Ok(Self::from_speeds(&speeds[options.get_first_node_host()..], speed, latency))
    }

    fn from_speeds(node_speeds: &[HostSpeed], own_speed: HostSpeed, latency: Duration) -> Self {
        let step_seconds = node_speeds.iter().map(|speed| speed.step_cpu_seconds);
        let min_step_seconds = step_seconds.fold(f64::INFINITY, f64::min);
        let steps_per_second: f64 = node_speeds.iter().map(|speed| speed.steps_per_second).sum();
        Self {
            core_count: steps_per_second * min_step_seconds,
            time_factor: min_step_seconds / own_speed.step_cpu_seconds,
            latency,
        }
    }
}

fn measure_speed(slot_count: u32) -> Result<HostSpeed> {
    let input = Bytes::from(vec![1; 64 << 10]);
    let start_time = Instant::now();
    let run_slot = || {
        let mut cpu_times = Vec::new();
        while cpu_times.is_empty() || start_time.elapsed() < CALIBRATION_DURATION {
            let load_operand = |_| Some(input.clone());
            let cost = run_natively(Source::ShapeModule(0), REFERENCE_ARGUMENTS, &load_operand)?.2;
            cpu_times.push(cost.native_time);
        }
        Ok(cpu_times)
    };
    let cpu_times = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..slot_count).map(|_| scope.spawn(run_slot)).collect();
        let results =
            threads.into_iter().map(|thread| thread.join().expect("a slot does not panic"));
        results.collect::<Result<Vec<_>>>()
    })?
    .concat();
    let step_count = cpu_times.len() as f64;
    Ok(HostSpeed {
        step_cpu_seconds: cpu_times.iter().sum::<Duration>().as_secs_f64() / step_count,
        steps_per_second: step_count / start_time.elapsed().as_secs_f64(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slower_and_shared_cores_count_less() {
        // Two slots each: on fast cores, on cores of half the speed, and on one fast core.
        let speeds =
            [(0.25, 8.0), (0.5, 4.0), (0.25, 4.0)].map(|(step_cpu_seconds, steps_per_second)| {
                HostSpeed { step_cpu_seconds, steps_per_second }
            });
        let hardware = Hardware::from_speeds(&speeds, speeds[1], Duration::ZERO);
        assert_eq!((hardware.core_count, hardware.time_factor), (4.0, 0.5));
    }
}
