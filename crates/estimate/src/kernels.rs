//! Prices a step of the array kernels from its program (`procedures/arrays/src/program.rs`).
//!
//! A step's fuel is a sum of *terms*, each of which counts one kind of work.
//! `bench/estimates/calibrate.py` fits the fuel for one unit of each.

use crate::StepCost;
use hashfold_model::{FUEL_PER_CREDIT, Map, Operation, Set};
use serde_json::Value;
use std::sync::LazyLock;

const PROGRAM_PREFIX: &str = r#"{"version":2,"task":"#;
/// As in the kernels' evaluator.
const MAX_ROW_LENGTH: f64 = 512.0;
const MIN_ROW_LENGTH: f64 = 16.0;
/// The size of a value in a partial reduction.
const PARTIAL_VALUE_BYTES: f64 = 8.0;
/// A longer program is not priced, because parsed JSON takes up to 100 times its length in memory.
const MAX_PROGRAM_BYTES: usize = 4 << 20;
/// A program with more axes is not priced, because the time is quadratic. NumPy allows 64.
const MAX_AXIS_COUNT: usize = 256;

static FUEL_PER_UNIT: LazyLock<Map<String, f64>> = LazyLock::new(|| {
    serde_json::from_str(include_str!("kernel_fuel.json")).expect("the file maps names to numbers")
});

#[derive(Default)]
pub struct Terms {
    pub counts: Map<String, f64>,
    pub result_bytes: f64,
    /// The input, offset and size of each.
    loaded_chunks: Set<[usize; 3]>,
    /// That of each chunk whose size is given as 0, because it is a whole input.
    whole_input_bytes: f64,
}

fn get_items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(0.0)
}

fn get_index(value: &Value) -> usize {
    get_number(value) as usize
}

/// The name and the fields of an enumeration's variant.
fn get_variant(value: &Value) -> (&str, &Value) {
    match value.as_object().and_then(|entries| entries.iter().next()) {
        Some((name, fields)) => (name, fields),
        // Each of these pairs has one implementation.
        None => match value.as_str().unwrap_or("") {
            "gzip" => ("zlib", &Value::Null),
            "maximum" => ("minimum", &Value::Null),
            "argmax" => ("argmin", &Value::Null),
            name => (name, &Value::Null),
        },
    }
}

fn get_element_bytes(dtype: &Value) -> f64 {
    let bits = dtype.as_str().unwrap_or("").trim_start_matches(char::is_alphabetic);
    bits.parse().unwrap_or(8.0) / 8.0
}

fn sum_chunk_lengths(axis: &Value) -> f64 {
    get_items(&axis["chunk_lengths"]).iter().map(get_number).sum()
}

fn count_stored_elements(array: &Value) -> f64 {
    get_items(&array["axes"]).iter().map(sum_chunk_lengths).product()
}

/// The input, offset and size.
fn get_chunk_range(chunk: &Value) -> [usize; 3] {
    [0, 1, 2].map(|index| get_index(&chunk[index]))
}

/// Divides the part of `input_bytes` that no chunk's size explains among the chunks of size 0.
fn estimate_whole_input_bytes(expression: &Value, input_bytes: f64) -> f64 {
    let instructions = get_items(&expression["instructions"]).iter();
    let chunks = instructions.flat_map(|item| get_items(&item["read"]["chunks"]));
    let ranges: Set<_> = chunks.filter(|chunk| !chunk.is_null()).map(get_chunk_range).collect();
    let known_bytes = ranges.iter().fold(0usize, |total, [.., size]| total.saturating_add(*size));
    let whole_count = ranges.iter().filter(|[.., size]| *size == 0).count();
    (input_bytes - known_bytes as f64).max(0.0) / whole_count.max(1) as f64
}

/// The index of the last stored axis that varies along `axis` of the iteration space.
fn find_stored_axis(array: &Value, axis: usize) -> Option<usize> {
    get_items(&array["axes"]).iter().rposition(|item| get_number(&item["strides"][axis]) != 0.0)
}

fn has_too_many_axes(expression: &Value) -> bool {
    let arrays = get_items(&expression["instructions"]).iter().map(|item| &item["read"]["axes"]);
    let mut axis_lists = arrays.chain([&expression["shape"], &expression["reduced_axes"]]);
    axis_lists.any(|axes| get_items(axes).len() > MAX_AXIS_COUNT)
}

/// The loops of a step.
struct Iteration {
    element_count: f64,
    row_axis: usize,
    row_count: f64,
    /// The number of rows that cover the row axis.
    rows_per_line: f64,
}

impl Iteration {
    /// Follows `choose_loop_order` of the kernels.
    fn new(shape: &[f64], instructions: &[Value]) -> Self {
        let largest_array = (instructions.iter().filter_map(|item| item.get("read")))
            .max_by_key(|array| count_stored_elements(array) as u64);
        let row_axis = (0..shape.len()).max_by_key(|&axis| {
            let stored_axis = largest_array.and_then(|array| find_stored_axis(array, axis));
            (shape[axis].min(MIN_ROW_LENGTH) as u64, stored_axis)
        });
        let element_count: f64 = shape.iter().product();
        let line_length = row_axis.map_or(1.0, |axis| shape[axis].max(1.0));
        let rows_per_line = (line_length / MAX_ROW_LENGTH).ceil();
        let row_count = element_count / line_length * rows_per_line;
        Self { element_count, row_axis: row_axis.unwrap_or(0), row_count, rows_per_line }
    }
}

/// The fraction of the rows that need each instruction. A row needs the branches of a `choose`
/// that it crosses.
fn compute_shares(instructions: &[Value], results: &[Value], iteration: &Iteration) -> Vec<f64> {
    let mut shares = vec![0.0; instructions.len()];
    let add_share = |shares: &mut [f64], register: &Value, share: f64| {
        if let Some(total) = shares.get_mut(get_index(register)) {
            *total = (*total + share).min(1.0);
        }
    };
    results.iter().for_each(|register| add_share(&mut shares, register, 1.0));
    for (index, instruction) in instructions.iter().enumerate().rev() {
        let ((name, fields), share) = (get_variant(instruction), shares[index]);
        let operands = get_items(&fields[1]);
        match name {
            "apply" => operands.iter().for_each(|item| add_share(&mut shares, item, share)),
            "cast" => add_share(&mut shares, &fields[1], share),
            "look_up" => add_share(&mut shares, &fields[2], share),
            "choose" => {
                add_share(&mut shares, &fields[0], share);
                let selector = instructions.get(get_index(&fields[0])).unwrap_or(&Value::Null);
                let crossing = find_stored_axis(&selector["read"], iteration.row_axis)
                    .map_or(0.0, |_| 1.0 / iteration.rows_per_line);
                let share = share * (1.0 / operands.len() as f64 + crossing).min(1.0);
                operands.iter().for_each(|item| add_share(&mut shares, item, share));
            }
            _ => {}
        }
    }
    shares
}

impl Terms {
    /// `name` is `KIND` or `KIND.VARIANT`.
    fn add_units(&mut self, name: &str, count: f64) {
        *self.counts.entry(name.to_owned()).or_default() += count;
    }

    fn count_read(&mut self, array: &Value, iteration: &Iteration, share: f64) {
        let (axes, chunks) = (get_items(&array["axes"]), get_items(&array["chunks"]));
        let (element_count, row_count) =
            (iteration.element_count * share, iteration.row_count * share);
        self.add_units("read_rows", row_count);
        match find_stored_axis(array, iteration.row_axis) {
            None => self.add_units("read_broadcast", element_count),
            Some(index) => {
                let is_contiguous = axes[index]["table"].is_null()
                    && axes[index]["strides"][iteration.row_axis] == 1
                    && axes[index + 1..].iter().all(|axis| sum_chunk_lengths(axis) == 1.0);
                let kind = if is_contiguous { "contiguous" } else { "scattered" };
                let dtype = get_variant(&array["dtype"]).0;
                self.add_units(&format!("read_{kind}.{dtype}"), element_count);
                let chunk_count = get_items(&axes[index]["chunk_lengths"]).len() as f64;
                self.add_units("read_runs", row_count * chunk_count / iteration.rows_per_line);
                // The kernels keep the addresses of one row, which later rows may not share.
                if iteration.rows_per_line > 1.0 {
                    self.add_units(&format!("read_addresses.{kind}"), element_count);
                }
            }
        }
        if axes.iter().any(|axis| !axis["table"].is_null()) {
            self.add_units("read_table_rows", row_count);
        }
        // Reads of one chunk share its decoded bytes.
        let new_chunks = chunks
            .iter()
            .filter(|chunk| !chunk.is_null() && self.loaded_chunks.insert(get_chunk_range(chunk)));
        let sizes = new_chunks.map(|chunk| get_number(&chunk[2]));
        let sizes = Vec::from_iter(
            sizes.map(|size| if size == 0.0 { self.whole_input_bytes } else { size }),
        );
        let (present_count, stored_bytes) = (sizes.len() as f64, sizes.iter().sum());
        let decoded_bytes =
            count_stored_elements(array) * get_element_bytes(&array["dtype"]) * present_count
                / chunks.len().max(1) as f64;
        self.add_units("chunks", present_count);
        let is_raw = get_items(&array["codecs"]).is_empty();
        self.add_units(
            if is_raw { "stored_bytes.raw" } else { "stored_bytes.encoded" },
            stored_bytes,
        );
        for (name, _) in get_items(&array["codecs"]).iter().map(get_variant) {
            self.add_units(&format!("codec_chunks.{name}"), present_count);
            self.add_units(&format!("codec_input.{name}"), stored_bytes);
            self.add_units(&format!("codec_output.{name}"), decoded_bytes);
        }
    }

    /// `sample_count` is the number of values that all of the `result_count` results reduce.
    fn count_output(
        &mut self,
        output: &Value,
        is_final: bool,
        sample_count: f64,
        result_count: f64,
    ) {
        let (reducer, fields) = get_variant(&output["reducer"]);
        let (mut value_count, (function, fields)) = (result_count, get_variant(fields));
        if reducer == "lines" {
            value_count = sample_count;
        }
        if reducer == "lines" && is_final {
            let logarithm = (sample_count / result_count.max(1.0)).max(2.0).log2();
            self.add_units(&format!("lines.{function}"), result_count);
            self.add_units(&format!("line_samples.{function}"), sample_count);
            match function {
                "quantiles" | "weighted_quantiles" => {
                    let count = get_items(&fields["probabilities"]).len() as f64;
                    value_count = result_count * count;
                    let depth =
                        if function == "quantiles" { count.max(1.0).log2() } else { logarithm };
                    self.add_units(&format!("line_passes.{function}"), sample_count * depth);
                }
                "fourier" | "sort" => {
                    self.add_units(&format!("line_passes.{function}"), sample_count * logarithm);
                }
                "factorization" => {
                    let name = format!("matrix_passes.{}", get_variant(&fields["factors"]).0);
                    self.add_units(&name, sample_count * get_number(&fields["column_count"]));
                }
                "window" => {
                    let name = format!("window.{}", get_variant(&fields["statistic"]).0);
                    self.add_units(&name, sample_count);
                }
                _ => {}
            }
        }
        let kind = if is_final { "results" } else { "partials" };
        self.add_units(&format!("{kind}.{reducer}"), value_count);
        self.result_bytes += value_count
            * if is_final { get_element_bytes(&output["dtype"]) } else { PARTIAL_VALUE_BYTES };
    }

    fn count_evaluation(&mut self, program: &Value, expression: &Value, grouping: &Value) {
        let shape: Vec<f64> = get_items(&expression["shape"]).iter().map(get_number).collect();
        let instructions = get_items(&expression["instructions"]);
        let iteration = Iteration::new(&shape, instructions);
        let Iteration { element_count, row_count, .. } = iteration;
        let shares = compute_shares(instructions, get_items(&expression["results"]), &iteration);
        for (instruction, share) in instructions.iter().zip(shares) {
            match get_variant(instruction) {
                ("scalar", _) => {}
                ("read", array) => self.count_read(array, &iteration, share),
                (kind, fields) => {
                    let variant = fields[0].as_str().unwrap_or("any");
                    self.add_units(&format!("{kind}.{variant}"), element_count * share);
                    self.add_units("instruction_rows", row_count * share);
                }
            }
        }
        self.add_units("instructions", instructions.len() as f64);
        let labels = &grouping["labels"];
        if !labels.is_null() {
            self.count_read(labels, &iteration, 1.0);
        }
        let reduced_axes = get_items(&expression["reduced_axes"]);
        let is_reduced = |axis: usize| reduced_axes.iter().any(|item| get_index(item) == axis);
        let are_labels_constant =
            !labels.is_null() && find_stored_axis(labels, iteration.row_axis).is_none();
        let direction = match grouping.is_null() || are_labels_constant {
            false => "scattered",
            true if is_reduced(iteration.row_axis) => "along",
            true => "across",
        };
        let sections = get_items(&grouping["sections"]);
        let group_count: f64 = sections.iter().map(|item| get_number(&item["group_count"])).sum();
        let kept_lengths = (0..shape.len()).filter(|axis| !is_reduced(*axis)).map(|i| shape[i]);
        let result_count = kept_lengths.product::<f64>() * group_count.max(1.0);
        let is_final = sections.first().unwrap_or(program)["is_final"] == true;
        for output in get_items(&program["outputs"]) {
            let reducer = get_variant(&output["reducer"]).0;
            self.add_units(&format!("reduce_{direction}.{reducer}"), element_count);
            self.add_units(&format!("reduce_rows.{direction}"), row_count);
            self.count_output(output, is_final, element_count, result_count);
        }
    }

    fn count_merge(&mut self, program: &Value, merge: &Value, input_bytes: f64) {
        let outputs = get_items(&program["outputs"]);
        let ranges = get_items(&merge["ranges"]).iter();
        let merged_count = ranges.map(|range| get_number(&range[1]) - get_number(&range[0])).sum();
        let sample_count = input_bytes / PARTIAL_VALUE_BYTES / outputs.len() as f64;
        for output in outputs {
            let reducer = get_variant(&output["reducer"]).0;
            let count = if reducer == "lines" { sample_count } else { merged_count };
            self.add_units(&format!("merge.{reducer}"), count);
            let is_final = program["is_final"] == true;
            self.count_output(output, is_final, sample_count, get_number(&merge["length"]));
        }
    }
}

/// Whether `operation` has the arguments of the kernels, whose hash differs between releases.
pub fn is_kernel_step(operation: &Operation) -> bool {
    let Operation::Apply(application) = operation else { return false };
    match &application.args[..] {
        [command] if command == "collect" => true,
        [command, _] if command == "check-size" => true,
        args => args.first().is_some_and(|text| text.starts_with(PROGRAM_PREFIX)),
    }
}

/// The total length of the arguments.
pub fn measure_program(operation: &Operation) -> usize {
    let Operation::Apply(application) = operation else { return 0 };
    application.args.iter().map(String::len).sum()
}

pub fn count_terms(operation: &Operation, input_bytes: f64) -> Option<Terms> {
    let (Operation::Apply(application), true) = (operation, is_kernel_step(operation)) else {
        return None;
    };
    let (text, mut terms) = (&application.args[0], Terms::default());
    if !text.starts_with(PROGRAM_PREFIX) {
        return Some(Terms { result_bytes: input_bytes, ..terms });
    }
    if measure_program(operation) > MAX_PROGRAM_BYTES {
        return None;
    }
    let program: Value = serde_json::from_str(text).ok()?;
    let grouping =
        serde_json::from_str(application.args.get(1).map_or("null", |text| text)).ok()?;
    terms.add_units("steps", 1.0);
    terms.add_units("program_bytes", text.len() as f64);
    match get_variant(&program["task"]) {
        ("evaluate", expression) if !has_too_many_axes(expression) => {
            terms.whole_input_bytes = estimate_whole_input_bytes(expression, input_bytes);
            terms.count_evaluation(&program, expression, &grouping);
        }
        ("merge", merge) => terms.count_merge(&program, merge, input_bytes),
        _ => return None,
    }
    Some(terms)
}

/// A variant that was not measured has the default of its kind.
fn find_fuel(name: &str) -> Option<f64> {
    FUEL_PER_UNIT.get(name).or_else(|| FUEL_PER_UNIT.get(name.split_once('.')?.0)).copied()
}

pub fn predict_step(operation: &Operation, input_bytes: f64) -> Option<StepCost> {
    let Terms { counts, result_bytes, .. } = count_terms(operation, input_bytes)?;
    // Integers have one sum in any order.
    let fuel = (counts.iter().filter_map(|(name, count)| Some(find_fuel(name)? * count)))
        .fold(0u64, |total, fuel| total.saturating_add(fuel as u64));
    Some(StepCost {
        execution_count: 1.0,
        work: fuel as f64 / FUEL_PER_CREDIT as f64,
        result_bytes,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::{Application, ResultMode};
    use serde_json::json;

    fn create_operation(expression: &Value) -> Operation {
        Operation::Apply(Application {
            args: vec![format!(r#"{PROGRAM_PREFIX}{{"evaluate":{expression}}}}}"#)],
            env: Vec::new(),
            paths: Vec::new(),
            salt: String::new(),
            result: ResultMode::Stdout,
        })
    }

    fn is_priced(expression: &Value) -> bool {
        predict_step(&create_operation(expression), 0.0).is_some()
    }

    #[test]
    fn chunks_of_size_zero_share_the_unexplained_input_bytes() {
        let chunks = json!([[0, 0, 0, 0, 0], null, [1, 0, 0, 0, 0], [2, 0, 100, 0, 0]]);
        let read = json!({"read": {"codecs": ["zlib"], "chunks": chunks}});
        let operation = create_operation(&json!({"instructions": [read, read]}));
        let terms = count_terms(&operation, 5000.0).unwrap();
        assert_eq!(terms.counts["codec_input.zlib"], 5000.0);
    }

    #[test]
    fn program_above_a_limit_is_not_priced() {
        for (axis_count, expected) in [(MAX_AXIS_COUNT, true), (MAX_AXIS_COUNT + 1, false)] {
            let axes = vec![1; axis_count];
            assert_eq!(is_priced(&json!({"shape": axes})), expected);
            assert_eq!(is_priced(&json!({"reduced_axes": axes})), expected);
            assert_eq!(is_priced(&json!({"instructions": [{"read": {"axes": axes}}]})), expected);
        }
        assert!(is_priced(&json!({"padding": "a".repeat(MAX_PROGRAM_BYTES - 100)})));
        assert!(!is_priced(&json!({"padding": "a".repeat(MAX_PROGRAM_BYTES)})));
    }
}
