//! Lower bounds on a night's makespan.

use crate::checker::Evaluation;
use crate::graph::Night;
use crate::options::ClusterOptions;
use serde::Serialize;
use std::time::Duration;

/// Each bound assumes that everything else is free. A bound is 0 if its bandwidth is unknown.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Roofline {
    /// The native kernels, and hashing each input and result once, spread evenly over the cores.
    pub cpu_seconds: f64,
    pub critical_path_seconds: f64,
    /// Reading each changed input once, spread evenly over the disks.
    pub disk_seconds: f64,
    /// The node that runs the widest step receiving those operands that it holds no replica of.
    pub link_seconds: f64,
}

impl Roofline {
    pub fn new(
        options: &ClusterOptions,
        night: &Night,
        evaluation: &Evaluation,
        hashing_time: Duration,
    ) -> Self {
        let node_count = f64::from(options.nodes);
        let mut core_count = node_count * f64::from(options.slots);
        if options.endpoint.is_none() && options.cluster.is_none() {
            let local_count = std::thread::available_parallelism().map_or(1, usize::from);
            core_count = core_count.min(local_count as f64);
        }
        let remote_bytes = evaluation.max_operand_bytes as f64 * (1.0 - 3.0 / node_count).max(0.0);
        let compute_seconds = |byte_count: f64, bandwidth: Option<bytesize::ByteSize>| {
            bandwidth.map_or(0.0, |bandwidth| byte_count / bandwidth.as_u64() as f64)
        };
        let bytes_per_disk = night.sum_changed_input_sizes() as f64 / node_count;
        Self {
            cpu_seconds: (evaluation.cpu_time + hashing_time).as_secs_f64() / core_count,
            critical_path_seconds: evaluation.critical_path.as_secs_f64(),
            disk_seconds: compute_seconds(bytes_per_disk, options.disk_bandwidth),
            link_seconds: compute_seconds(remote_bytes, options.link_bandwidth),
        }
    }

    /// The name and value of the largest bound.
    pub fn find_limit(&self) -> (&'static str, f64) {
        let bounds = [
            ("critical path", self.critical_path_seconds),
            ("disk", self.disk_seconds),
            ("link", self.link_seconds),
        ];
        let select_larger =
            |left: (_, f64), right: (_, f64)| if right.1 > left.1 { right } else { left };
        bounds.into_iter().fold(("CPU", self.cpu_seconds), select_larger)
    }
}
