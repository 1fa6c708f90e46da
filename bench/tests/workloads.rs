//! Runs every workload at a small size on real nodes. The driver itself checks each result.

use serde_json::Value;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

const BENCH: &str = env!("CARGO_BIN_EXE_hashfold-bench");
const SMALL_SHAPE: &str = "--steps 120 --data-size 2MB --work 20";
const SMALL_AUDIT: &str = "audit --steps 1000 --data-size 4MB --reference-size 64KiB";

fn find_hashfold() -> PathBuf {
    let path = Path::new(BENCH).with_file_name("hashfold");
    assert!(path.exists(), "{} is missing; run `cargo test --workspace`", path.display());
    path
}

/// Returns the printed records.
fn run_bench(arguments: &str) -> Vec<Value> {
    run_on_any_nodes(&format!("{arguments} --nodes 5"))
}

fn run_on_any_nodes(arguments: &str) -> Vec<Value> {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(BENCH);
    command.args(arguments.split(' ')).args(["--json", "--slots", "1"]);
    command.arg("--hashfold").arg(find_hashfold()).arg("--work-directory").arg(directory.path());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0, "{arguments} left files");
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

fn get_count(records: &[Value], name: &str, key: &str) -> u64 {
    let record = records.iter().find(|record| record["name"] == name);
    record.and_then(|record| record[key].as_u64()).unwrap_or_else(|| panic!("{records:?}"))
}

/// A cluster that outlives single runs of the benchmark.
struct ExistingCluster(tempfile::TempDir);

impl ExistingCluster {
    fn start() -> Self {
        let cluster = Self(tempfile::tempdir().unwrap());
        assert!(cluster.run_command(&["up", "--nodes", "5", "--slots", "1"]));
        cluster
    }

    fn run_command(&self, arguments: &[&str]) -> bool {
        let mut command = Command::new(find_hashfold());
        command.arg("cluster").args(arguments).arg("--cluster").arg(self.0.path().join("cluster"));
        command.output().is_ok_and(|output| output.status.success())
    }

    fn run_bench(&self, arguments: &str) -> Vec<Value> {
        run_bench(&format!("{arguments} --cluster {}/cluster", self.0.path().display()))
    }
}

impl Drop for ExistingCluster {
    fn drop(&mut self) {
        self.run_command(&["down"]);
    }
}

#[test]
fn every_shape_matches_the_native_evaluation() {
    let cluster = ExistingCluster::start();
    for (arguments, execution_count) in [
        ("statistics --steps 400", 402),
        ("statistics --steps 400 --input-size 1KiB --batch-size 100KiB", 402),
        ("chain --steps 50", 50),
        ("reduce --inputs 40", 1),
        ("reduce --inputs 40 --fan-in 8", 7),
        ("reduce --inputs 40 --input-size 8KiB --fan-in 8 --without-graph", 7),
        ("reduce --inputs 120 --input-size 200KiB", 1),
        ("broadcast --steps 20 --input-size 3MiB", 20),
        ("broadcast --steps 200 --input-size 20MiB", 200),
        ("broadcast --steps 20 --input-size 3MiB --work 10", 20),
        ("broadcast --steps 20 --input-size 3MiB --read-all", 20),
        ("all-to-all --splits 12 --merges 4 --concatenate", 16),
        ("all-to-all --splits 10 --merges 5", 15),
    ] {
        let records = cluster.run_bench(arguments);
        assert_eq!(get_count(&records, "cold", "execution_count"), execution_count, "{arguments}");
    }
    assert_eq!(cluster.run_bench("latency --samples 5")[0]["sample_count"], 5);
}

#[test]
fn the_audit_survives_a_restart_and_faults() {
    let records = run_bench(&format!("{SMALL_AUDIT} --work 3 --restart --kill 1 --pause 1"));
    assert_eq!(get_count(&records, "cold", "execution_count"), 999);
    // Five changed snapshots in five series: 4 steps each, 2 for each series, and the sum.
    assert_eq!(get_count(&records, "next night", "execution_count"), 31);
    assert_eq!(get_count(&records, "with faults", "checked_output_count"), 11);
}

#[test]
fn the_driver_runs_what_shards_uploaded() {
    let cluster = ExistingCluster::start();
    let workload = format!(
        "{SMALL_AUDIT} --max-size-factor 2 --manifests {}/manifests",
        cluster.0.path().display()
    );
    for index in [2, 1, 0] {
        assert!(cluster.run_bench(&format!("{workload} --shard {index}/3")).is_empty());
    }
    let records = cluster.run_bench(&format!("{workload} --repeats 2"));
    assert_eq!(get_count(&records, "new salt", "execution_count"), 999);
    assert_eq!(get_count(&records, "next night", "checked_output_count"), 11);
    cluster.run_bench(&format!("{workload} --salt other --cold-only"));
    let records = cluster.run_bench(&format!("{workload} --salt other --next-night-only"));
    assert_eq!(get_count(&records, "next night", "execution_count"), 31);
}

fn select_runs(records: Vec<Value>) -> Vec<Value> {
    records.into_iter().filter(|record| record["record"] == "run").collect()
}

#[test]
fn every_seeded_shape_has_a_checked_first_run() {
    let runs = select_runs(run_on_any_nodes(&format!("shapes {SMALL_SHAPE} --nodes 2")));
    assert_eq!(runs.len(), 6);
    for run in runs {
        let get_number = |key: &str| run[key].as_f64().unwrap_or_else(|| panic!("{key}: {run}"));
        assert_eq!(run["is_first_run"], true, "{run}");
        assert_eq!(run["execution_count"], run["distinct_procedure_count"], "{run}");
        assert!(get_number("real_execution_count") >= get_number("execution_count"), "{run}");
        for key in ["checked_output_count", "roofline_ratio", "slot_utilization", "price"] {
            assert!(get_number(key) > 0.0, "{key}: {run}");
        }
    }
}

#[test]
fn binaries_alternate_on_fresh_clusters() {
    let other_binary = find_hashfold().with_file_name("deps/../hashfold");
    let options =
        format!("--nodes 1 --repeats 2 --cache-fraction 8 --hashfold {}", other_binary.display());
    let runs =
        select_runs(run_on_any_nodes(&format!("shuffle {SMALL_SHAPE} --cold-only {options}")));
    let is_other: Vec<bool> =
        runs.iter().map(|run| run["binary"] == other_binary.to_str().unwrap()).collect();
    assert_eq!(is_other, [true, false, true, false]);
    for run in &runs {
        assert_eq!(run["execution_count"], run["distinct_procedure_count"], "{run}");
        assert_eq!(run["roofline"], runs[0]["roofline"]);
        assert_eq!(run["cache_bytes"], 8 * run["intermediate_bytes"].as_u64().unwrap());
    }
}

/// The first of `count` consecutive free ports, below those of local clusters.
fn find_free_ports(count: u16) -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut first_ports = (5000 + std::process::id() as u16 % 4000..10_000).step_by(count.into());
    first_ports.find(|&first| (first..first + count).all(is_free)).unwrap()
}

#[test]
fn hosts_share_the_upload_and_kill_the_coordinator() {
    let first_port = find_free_ports(12);
    let hosts = [0, 3, 6, 9].map(|offset| format!("127.0.0.1:{}", first_port + offset)).join(",");
    let arguments = format!("shapes --only stencil {SMALL_SHAPE} --kill 1 --hosts {hosts}");
    let threads = [0, 1, 2, 3].map(|index| {
        let arguments = format!("{arguments} --dedicated-driver --host-index {index}");
        std::thread::spawn(move || select_runs(run_on_any_nodes(&arguments)))
    });
    let [runs, other_runs @ ..] = threads.map(|thread| thread.join().unwrap());
    assert!(other_runs.iter().all(Vec::is_empty));
    assert!(
        get_count(&runs, "cold", "real_execution_count")
            >= get_count(&runs, "cold", "distinct_procedure_count")
    );
    assert!(runs[0]["roofline"]["latency_seconds"].as_f64().unwrap() > 0.0);
    assert_eq!(get_count(&runs, "with faults", "checked_output_count"), 1);
    assert_eq!(runs[1]["is_first_run"], true);
}
