//! Lower bounds on a night's makespan.

use crate::calibration::Hardware;
use crate::checker::Evaluation;
use crate::graph::{Graph, Night};
use crate::options::ClusterOptions;
use serde::Serialize;
use std::collections::HashMap;
use std::time::Duration;

/// Each bound assumes that everything else is free. A bound is 0 if its bandwidth is unknown.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Roofline {
    /// The kernels, and hashing each input and result once, spread evenly over the cores.
    pub cpu_seconds: f64,
    /// The longest chain of kernels, with one latency for each edge.
    pub critical_path_seconds: f64,
    /// Reading each changed input once, spread evenly over the disks.
    pub disk_seconds: f64,
    /// The node that runs the widest step receiving those operands that it holds no replica of.
    pub link_seconds: f64,
    /// The CPU time of the sampled steps as WebAssembly, divided by that as native code.
    pub wasm_time_ratio: Option<f64>,
    pub core_count: f64,
    pub latency_seconds: f64,
}

impl Roofline {
    pub fn new(
        options: &ClusterOptions,
        hardware: &Hardware,
        night: &Night,
        evaluation: &Evaluation,
        hashing_time: Duration,
    ) -> Self {
        let (step_seconds, wasm_time_ratio) = compute_step_times(&night.graph, evaluation);
        let cpu_seconds = step_seconds.iter().sum::<f64>() + hashing_time.as_secs_f64();
        let node_count = f64::from(options.nodes);
        let operand_sizes = evaluation.costs.values().map(|cost| cost.operand_bytes);
        let remote_bytes =
            operand_sizes.max().unwrap_or(0) as f64 * (1.0 - 3.0 / node_count).max(0.0);
        let compute_seconds = |byte_count: f64, bandwidth: Option<bytesize::ByteSize>| {
            bandwidth.map_or(0.0, |bandwidth| byte_count / bandwidth.as_u64() as f64)
        };
        let bytes_per_disk = night.sum_changed_input_sizes() as f64 / node_count;
        let latency_seconds = hardware.latency.as_secs_f64();
        Self {
            cpu_seconds: cpu_seconds / hardware.core_count,
            critical_path_seconds: compute_critical_path(night, &step_seconds, latency_seconds),
            disk_seconds: compute_seconds(bytes_per_disk, options.disk_bandwidth),
            link_seconds: compute_seconds(remote_bytes, options.link_bandwidth),
            wasm_time_ratio,
            core_count: hardware.core_count,
            latency_seconds,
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

/// Returns each step's seconds in whichever of native and WebAssembly code is faster for its
/// kernel, and the ratio of the two over all samples.
fn compute_step_times(graph: &Graph, evaluation: &Evaluation) -> (Vec<f64>, Option<f64>) {
    let mut sample_times: HashMap<_, (Duration, Duration)> = HashMap::new();
    for (&index, cost) in &evaluation.costs {
        if let Some(wasm_time) = cost.wasm_time {
            let times = sample_times.entry(graph.steps[index].get_kernel()).or_default();
            *times = (times.0 + wasm_time, times.1 + cost.native_time);
        }
    }
    let compute_ratio = |&(wasm, native): &(Duration, Duration)| wasm.div_duration_f64(native);
    let mut step_seconds = vec![0.0; graph.steps.len()];
    for (&index, cost) in &evaluation.costs {
        let ratio = sample_times.get(&graph.steps[index].get_kernel()).map_or(1.0, compute_ratio);
        step_seconds[index] = cost.native_time.as_secs_f64() * ratio.min(1.0);
    }
    let totals = sample_times.into_values().reduce(|sum, times| (sum.0 + times.0, sum.1 + times.1));
    (step_seconds, totals.as_ref().map(compute_ratio))
}

/// A selection is part of the edge between two kernels, so it adds no latency of its own.
fn compute_critical_path(night: &Night, step_seconds: &[f64], latency_seconds: f64) -> f64 {
    let mut finish_seconds: Vec<f64> = Vec::with_capacity(step_seconds.len());
    for (step, seconds) in night.graph.steps.iter().zip(step_seconds) {
        let edge_seconds = if step.get_kernel().is_some() { latency_seconds } else { 0.0 };
        let start_seconds = (step.iterate_dependencies())
            .filter(|&used| night.is_step_changed[used])
            .map(|used| finish_seconds[used] + edge_seconds)
            .fold(0.0, f64::max);
        finish_seconds.push(start_seconds + seconds);
    }
    finish_seconds.into_iter().fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checker::StepCost;
    use crate::graph::{Action, Operand};

    #[test]
    fn bounds_use_the_faster_code_and_one_latency_for_each_edge() {
        let mut graph = Graph::default();
        let first = graph.add_kernel("faster", &[Operand::Input(0)]);
        let range = graph.add_step(Action::SelectRange { offset: 0, length: 1 }, vec![first]);
        let second = graph.add_kernel("faster", &[range]);
        graph.add_kernel("slower", &[second]);
        graph.add_kernel("unsampled", &[first]);
        let costs = [(0, 4, Some(2)), (2, 8, None), (3, 1, Some(8)), (4, 3, None)].map(
            |(index, native_seconds, wasm_seconds)| {
                let native_time = Duration::from_secs(native_seconds);
                let wasm_time = wasm_seconds.map(Duration::from_secs);
                (index, StepCost { native_time, wasm_time, ..StepCost::default() })
            },
        );
        let evaluation = Evaluation { costs: costs.into(), ..Evaluation::default() };
        let (step_seconds, ratio) = compute_step_times(&graph, &evaluation);
        assert_eq!((&step_seconds[..], ratio), (&[2.0, 0.0, 4.0, 1.0, 3.0][..], Some(2.0)));
        assert_eq!(compute_critical_path(&Night::new(graph, None), &step_seconds, 0.25), 7.5);
    }
}
