//! Runs graphs over unconverted CMIP files from the command line, and compares the results with
//! the values that xarray computed.
//!
//! The programs are those of `procedures/arrays`, with the byte offsets that the Python package
//! would find.

mod common;

use common::Cluster;
use common::graph::{GraphText, get_module_path};
use serde_json::{Value, json};
use std::path::PathBuf;

/// Evaluates `instructions` over `shape`, reduces its last two axes, and returns each of `results`.
struct Reduction {
    file_name: &'static str,
    shape: [usize; 3],
    instructions: Value,
    results: Vec<usize>,
    reducer: &'static str,
}

impl Reduction {
    /// Returns the results and the file's reference values.
    fn run_on_cluster(&self) -> (Vec<Vec<f64>>, Value) {
        let directory = PathBuf::from(
            std::env::var_os("HASHFOLD_CMIP_DIRECTORY").expect("HASHFOLD_CMIP_DIRECTORY is set"),
        );
        let references = std::fs::read(directory.join("reference-values.json")).unwrap();
        let output = json!({"reducer": {self.reducer: {"skips_nan": true}}, "dtype": "float64"});
        let expression = json!({
            "shape": self.shape,
            "reduced_axes": [1, 2],
            "instructions": self.instructions,
            "results": self.results,
        });
        let outputs = vec![output; self.results.len()];
        let program = json!({"version": 2, "task": {"evaluate": expression}, "outputs": outputs, "is_final": true});

        let cluster = Cluster::start(5);
        GraphText::new()
            .add_line(json!({"name": "kernels", "file": get_module_path("arrays")}))
            .add_line(json!({"name": "data", "file": directory.join(self.file_name)}))
            .add_line(json!({"name": "result", "procedure": "kernels", "args": [program.to_string()], "inputs": ["data"]}))
            .write_file(&cluster.workspace, "graph.jsonl");
        let record = cluster.expect_success(&["run", "graph.jsonl"]).find_record("result");
        let bytes = cluster.get_result(&record);
        let values: Vec<f64> =
            bytes.as_chunks().0.iter().map(|word| f64::from_le_bytes(*word)).collect();
        let references: Value = serde_json::from_slice(&references).unwrap();
        (values.chunks(self.shape[0]).map(Vec::from).collect(), references[self.file_name].clone())
    }
}

/// A one-dimensional array in equal chunks, each an offset and a size, that is read at `strides`.
fn read_array(
    dtype: &str,
    codecs: Value,
    chunk_length: usize,
    chunks: &[[usize; 2]],
    strides: [usize; 3],
) -> Value {
    let axis = json!({"chunk_lengths": vec![chunk_length; chunks.len()], "start": 0, "strides": strides, "table": null});
    let chunks: Vec<_> = chunks.iter().map(|[offset, size]| [0, *offset, *size, 0, 0]).collect();
    json!({"read": {
        "dtype": dtype, "is_big_endian": false, "codecs": codecs, "fill_value": "nan", "axes": [axis], "chunks": chunks,
    }})
}

fn assert_close(values: impl IntoIterator<Item = f64>, expected: &Value) {
    let expected: Vec<f64> = serde_json::from_value(expected.clone()).unwrap();
    let values: Vec<f64> = values.into_iter().collect();
    assert_eq!(values.len(), expected.len());
    for (value, expected) in values.into_iter().zip(expected) {
        assert!((value / expected - 1.0).abs() < 1e-9, "{value} is not {expected}");
    }
}

fn check_weighted_means(reduction: Reduction) {
    let (sums, expected) = reduction.run_on_cluster();
    let means = sums[0].iter().zip(&sums[1]).map(|(sum, weight)| sum / weight);
    assert_close(means, &expected["area_weighted_mean_by_time"]);
}

#[test]
#[ignore = "needs HASHFOLD_CMIP_DIRECTORY"]
fn cosine_weighted_means_of_an_uncompressed_netcdf4_file() {
    let instructions = json!([
        read_array("float32", json!([]), 12 * 8192, &[[49064, 12 * 32768]], [8192, 128, 1]),
        read_array("float64", json!([]), 64, &[[30403, 512]], [0, 1, 0]),
        {"scalar": 1f64.to_radians().to_string()},
        {"apply": ["multiply", [1, 2]]},
        {"apply": ["cos", [3]]},
        {"apply": ["multiply", [0, 4]]},
    ]);
    check_weighted_means(Reduction {
        file_name: "tas_Amon_CanESM2_rcp85_r1i1p1_200701-200712.nc",
        shape: [12, 64, 128],
        instructions,
        results: vec![5, 4],
        reducer: "sum",
    });
}

#[test]
#[ignore = "needs HASHFOLD_CMIP_DIRECTORY"]
fn area_weighted_means_of_a_compressed_netcdf4_file_with_missing_values() {
    const CELL_COUNT: usize = 291 * 360;
    let offsets = [
        2487007, 2540824, 2591514, 2646740, 2705148, 2765146, 2824738, 2883227, 2938502, 2994240,
        3050164, 3105965, 3162667,
    ];
    let chunks: Vec<_> = offsets.windows(2).map(|pair| [pair[0], pair[1] - pair[0]]).collect();
    let instructions = json!([
        read_array("float32", json!([{"shuffle": 4}, "zlib"]), CELL_COUNT, &chunks, [CELL_COUNT, 360, 1]),
        read_array("float32", json!([]), CELL_COUNT, &[[3164715, 4 * CELL_COUNT]], [0, 360, 1]),
        {"apply": ["multiply", [0, 1]]},
        // Land is NaN in the concentration, so the sums skip it.
        {"apply": ["isnan", [0]]},
        {"apply": ["where", [3, 0, 1]]},
    ]);
    check_weighted_means(Reduction {
        file_name: "sic_SImon_CCCma-CanESM5_ssp245_r13i1p2f1_2020.nc",
        shape: [12, 291, 360],
        instructions,
        results: vec![2, 4],
        reducer: "sum",
    });
}

#[test]
#[ignore = "needs HASHFOLD_CMIP_DIRECTORY"]
fn monthly_climatology_of_a_netcdf3_file() {
    // Each of the 300 records has 10 words, of which the fourth is the reference point.
    let mut point = read_array("float32", json!([]), 2991, &[[9368 + 12, 4 * 2991]], [10, 120, 0]);
    point["read"]["is_big_endian"] = true.into();
    let reduction = Reduction {
        file_name: "tas_Amon_HadGEM2-ES_rcp85_r1i1p1_200512-203011.nc",
        shape: [12, 25, 1],
        instructions: json!([point]),
        results: vec![0],
        reducer: "mean",
    };
    let (mut means, expected) = reduction.run_on_cluster();
    // The series starts in December.
    means[0].rotate_left(1);
    assert_close(means.remove(0), &expected["point_monthly_climatology"]);
}
