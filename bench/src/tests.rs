//! Tests of the workloads and the native checker. `tests/` runs them on a real cluster.

use crate::checker::{Checker, Evaluation};
use crate::graph::{Graph, Night, Operand};
use crate::manifest::{Manifest, NightManifest, Shard, collect_manifests, read_manifests};
use crate::options::{Command, Options};
use crate::source::Source;
use crate::upload::select_evaluated_partitions;
use benchmark_kernels::statistics::{BAND_COUNT, MAX_BAND_LENGTH, Summary};
use benchmark_kernels::{Environment, run_kernel};
use clap::Parser;
use std::collections::HashSet;
use std::io::{self, Cursor};
use std::net::TcpListener;

const SHAPES: [&str; 6] =
    ["pipeline", "wide-reductions", "stencil", "two-pass", "shuffle", "long-steps"];

fn build_nights(arguments: &str) -> Vec<Night> {
    let options = Options::parse_from(std::iter::once("bench").chain(arguments.split(' ')));
    let Command::Workload(workload) = options.command else { panic!("{arguments} is no workload") };
    workload.build_nights(options.seed).unwrap()
}

fn evaluate_night(night: &Night) -> Evaluation {
    let checker = Checker::new(night, 1.0).unwrap();
    let partitions = checker.evaluate_partitions(&night.graph.partitions).unwrap();
    checker.evaluate_final_steps(partitions).unwrap()
}

struct MemoryEnvironment {
    inputs: Vec<Vec<u8>>,
    output: Vec<u8>,
}

impl Environment for MemoryEnvironment {
    type Input = Cursor<Vec<u8>>;

    fn open_input(&mut self, index: usize) -> io::Result<Self::Input> {
        Ok(Cursor::new(self.inputs[index].clone()))
    }

    fn write_output(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.extend(bytes);
        Ok(())
    }

    fn write_entry(&mut self, _: usize, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Returns the bytes of each output, keeping every intermediate.
fn compute_outputs(night: &Night, inputs: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut results: Vec<Vec<u8>> = Vec::new();
    for step in &night.graph.steps {
        let crate::graph::Action::Kernel(arguments) = &step.action else { panic!("{step:?}") };
        let get_bytes = |operand: &Operand| match *operand {
            Operand::Input(index) => inputs[index].clone(),
            Operand::Step(index) => results[index].clone(),
        };
        let inputs = step.operands.iter().map(get_bytes).collect();
        let mut environment = MemoryEnvironment { inputs, output: Vec::new() };
        run_kernel(arguments.split(' '), &mut environment).unwrap();
        results.push(environment.output);
    }
    let pairs = night.graph.steps.iter().zip(results);
    pairs.filter(|(step, _)| step.is_output).map(|(_, bytes)| bytes).collect()
}

fn generate_inputs(night: &Night) -> Vec<Vec<u8>> {
    night.graph.inputs.iter().map(|source| source.generate_bytes().to_vec()).collect()
}

fn decode_floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&word| f32::from_le_bytes(word)).collect()
}

#[test]
fn statistics_agree_with_a_two_pass_computation() {
    let night = &build_nights("statistics --steps 48")[0];
    let inputs = generate_inputs(night);
    let summary: Summary = bytemuck::pod_read_unaligned(&compute_outputs(night, &inputs)[0]);

    let reference = decode_floats(&inputs[1]);
    let mut bands = vec![Vec::new(); BAND_COUNT];
    let slices = reference.chunks(BAND_COUNT * MAX_BAND_LENGTH).cycle();
    for (chunk, slice) in inputs[2..].iter().zip(slices) {
        for (index, value) in decode_floats(chunk).into_iter().enumerate() {
            let weight = (3.0 * (index % MAX_BAND_LENGTH) as f64 / 511.0 - 1.5).cos();
            if !value.is_nan() {
                bands[index / MAX_BAND_LENGTH].push((weight, f64::from(value - slice[index])));
            }
        }
    }
    for (band, samples) in bands.iter().enumerate() {
        let weight: f64 = samples.iter().map(|(weight, _)| weight).sum();
        let mean = samples.iter().map(|(weight, value)| weight * value).sum::<f64>() / weight;
        let squares = samples.iter().map(|(weight, value)| weight * (value - mean).powi(2));
        let expected = [samples.len() as f64, weight, mean, squares.sum::<f64>() / weight];
        for (row, expected) in summary.iter().zip(expected) {
            assert!((row[band] / expected - 1.0).abs() < 1e-9, "{} != {expected}", row[band]);
        }
    }
}

#[test]
fn default_graphs_have_the_documented_shapes() {
    let statistics = &build_nights("statistics")[0].graph;
    assert_eq!((statistics.inputs.len(), statistics.steps.len()), (150_002, 200_003));

    let nights = build_nights("audit");
    let audit = &nights[0].graph;
    assert_eq!(audit.steps.len(), 199_997);
    assert_eq!(audit.steps.iter().filter(|step| step.is_output).count(), 2001);
    assert_eq!(audit.steps.last().unwrap().operands.len(), 2000);
    assert!((nights[0].sum_changed_input_sizes() as f64 / 5e9 - 1.0).abs() < 0.02);
    let changed_count = nights[1].is_input_changed.iter().filter(|is_changed| **is_changed).count();
    assert_eq!(changed_count, (audit.inputs.len() as f64 * 0.02).round() as usize);
}

#[test]
fn every_part_of_a_snapshot_affects_an_audit_output() {
    let night = &build_nights("audit --steps 40 --input-size 20KiB --reference-size 1KiB")[0];
    let mut inputs = generate_inputs(night);
    let expected = compute_outputs(night, &inputs);
    for input in night.graph.shared_input_count..inputs.len() {
        for offset in (6..inputs[input].len()).step_by(997) {
            inputs[input][offset] ^= 1;
            assert_ne!(compute_outputs(night, &inputs), expected, "input {input}, byte {offset}");
            inputs[input][offset] ^= 1;
        }
    }
}

#[test]
fn collected_shards_give_the_same_answers_as_one_host() {
    let night = &build_nights("audit --steps 700 --data-size 1MB --reference-size 4KiB")[0];
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::scope(|scope| {
        scope.spawn(|| collect_manifests(&listener, 3, directory.path()).unwrap());
        for index in [2, 0, 2, 1] {
            let shard = Shard { index, count: 3 };
            let partitions = &select_evaluated_partitions(&night.graph, shard);
            let evaluation =
                Checker::new(night, 1.0).unwrap().evaluate_partitions(partitions).unwrap();
            let nights = vec![NightManifest { evaluation, ..NightManifest::default() }];
            let manifest = Manifest { description: "audit".into(), shard, nights };
            manifest.send_to_collector(&address).unwrap();
        }
    });

    let partitions = read_manifests(directory.path(), "audit").unwrap().remove(0).evaluation;
    let evaluation = Checker::new(night, 1.0).unwrap().evaluate_final_steps(partitions).unwrap();
    assert_eq!(evaluation.output_hashes, evaluate_night(night).output_hashes);
    assert!(evaluation.values.is_empty());
    let error = read_manifests(directory.path(), "statistics").unwrap_err();
    assert!(error.to_string().contains("not one of 3 of statistics"), "{error}");
}

#[test]
fn a_tree_reduction_has_the_requested_fan_in() {
    let night = &build_nights("reduce --inputs 20 --input-size 1KiB --fan-in 4")[0];
    let widths: Vec<usize> = night.graph.steps.iter().map(|step| step.operands.len()).collect();
    assert_eq!(widths, [4, 4, 4, 4, 4, 4, 1, 2, 1]);
    let total = compute_outputs(night, &generate_inputs(night)).remove(0);
    assert_eq!(evaluate_night(night).output_hashes[&8], blake3::hash(&total));
    assert!((bytemuck::pod_read_unaligned::<f64>(&total) - 10.0).abs() < 0.5);
}

fn count_kernel_levels(graph: &Graph) -> usize {
    let mut depths: Vec<usize> = Vec::new();
    for step in &graph.steps {
        let depth = step.iterate_dependencies().map(|used| depths[used]).max().unwrap_or(0);
        depths.push(depth + usize::from(step.get_kernel().is_some()));
    }
    depths.into_iter().max().unwrap()
}

#[test]
fn seeded_shapes_have_the_requested_size() {
    for shape in SHAPES {
        for (step_count, data_bytes) in [(2_000, 100_000_000), (200_000, 30_000_000_000u64)] {
            let arguments = format!("{shape} --steps {step_count} --data-size {data_bytes}");
            let night = &build_nights(&arguments)[0];
            let step_ratio = night.graph.steps.len() as f64 / f64::from(step_count);
            let size_ratio = night.sum_changed_input_sizes() as f64 / data_bytes as f64;
            assert!((step_ratio - 1.0).abs() < 0.1, "{arguments}: step ratio {step_ratio}");
            assert!((size_ratio - 1.0).abs() < 0.02, "{arguments}: size ratio {size_ratio}");
        }
    }
    // The last level is the output.
    assert_eq!(count_kernel_levels(&build_nights("stencil")[0].graph), 1001);
    let graph = &build_nights("pipeline --steps 20 --data-size 1MB")[0].graph;
    let modules = graph.steps.iter().map(|step| graph.inputs[step.module].generate_bytes());
    assert_eq!(modules.collect::<HashSet<_>>().len(), 10);
}

#[test]
fn seeds_change_the_steps_and_no_step_is_repeated_or_unused() {
    for (shape, step_count) in SHAPES.into_iter().flat_map(|shape| [(shape, 20), (shape, 300)]) {
        let arguments = format!("{shape} --steps {step_count} --data-size 100KB --work 1");
        let build_night = |seed| build_nights(&format!("{arguments} --seed {seed}")).remove(0);
        let mut night = build_night(1);
        assert_eq!(night.graph, build_night(1).graph, "{arguments}");
        assert_ne!(night.graph.steps, build_night(2).graph.steps, "{arguments}");

        let steps = &mut night.graph.steps;
        let used: HashSet<usize> =
            steps.iter().flat_map(|step| step.iterate_dependencies()).collect();
        for (index, step) in steps.iter_mut().enumerate() {
            assert!(step.is_output || used.contains(&index), "{arguments}: step {index} is unused");
            step.is_output = true;
        }
        let hashes: HashSet<_> = evaluate_night(&night).output_hashes.into_values().collect();
        assert_eq!(hashes.len() as u64, night.count_changed_kernels(), "{arguments}");
    }
}

#[test]
fn the_last_input_affects_an_output_of_every_shape() {
    for shape in SHAPES {
        let mut night =
            build_nights(&format!("{shape} --steps 60 --data-size 1MB --work 1")).remove(0);
        let expected = evaluate_night(&night);
        assert!(expected.costs.values().any(|cost| cost.wasm_time.is_some()), "{shape}");
        let Some(Source::Uniform { seed, .. }) = night.graph.inputs.last_mut() else { panic!() };
        *seed ^= 1;
        assert_ne!(evaluate_night(&night).output_hashes, expected.output_hashes, "{shape}");
    }
}

#[test]
fn contradictory_options_are_errors() {
    for (arguments, message) in [
        ("shapes --nodes 4 --kill 2", "not a minority of 4"),
        ("shapes --hosts a,b,c --host-index 0 --dedicated-driver --pause 1", "minority of 2"),
        ("shapes --hosts a,b --host-index 2", "--hosts has 2 entries"),
        ("shapes --cache-fraction 0", "not a positive number"),
        ("shapes --hashfold a --hashfold a", "repeats a"),
        ("shapes --hashfold a --hashfold b --cluster c", "need fresh clusters"),
    ] {
        let options = Options::parse_from(std::iter::once("bench").chain(arguments.split(' ')));
        let error = options.resolve_settings().unwrap_err();
        assert!(error.to_string().contains(message), "{arguments}: {error}");
    }
}
