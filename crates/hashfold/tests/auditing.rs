//! Receipts, export, offline replay and provenance, with an auditor's token.

mod common;

use common::graph::{GraphText, get_module_path};
use common::{Cluster, CommandOutput, generate_bytes, get_text, hash_blob};
use serde_json::{Value, json};

/// A cluster on which the tenant `alpha` runs graphs over the directory `data` and the file `large`.
struct Audit {
    cluster: Cluster,
    submitter_token: String,
    auditor_token: String,
}

impl Audit {
    fn start() -> Self {
        let cluster = Cluster::start(3);
        let [submitter_token, auditor_token] =
            ["submitter", "auditor"].map(|role| cluster.create_token("alpha", role));
        cluster.workspace.write_file("data/a", "100");
        cluster.workspace.write_file("data/sub/b", "20");
        cluster.workspace.write_file("large", generate_bytes(3 << 20, 1));
        Self { cluster, submitter_token, auditor_token }
    }

    fn run_graph(&self, graph: &GraphText) -> CommandOutput {
        graph.write_file(&self.cluster.workspace, "graph.jsonl");
        self.cluster.run_with_token(&self.submitter_token, &["run", "graph.jsonl"])
    }

    fn get_computation(&self, name: &str) -> String {
        let record = self.cluster.workspace.run_command(&["hash", "graph.jsonl"]).find_record(name);
        get_text(&record, "computation").into()
    }

    fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        self.cluster.run_with_token(&self.auditor_token, arguments)
    }

    /// The given keys of each record that the command prints.
    fn list_fields(&self, arguments: &[&str], keys: &[&str]) -> Value {
        let records = self.run_command(arguments).expect_status(0).parse_records();
        records
            .iter()
            .map(|record| Value::from_iter(keys.iter().map(|key| record[key].clone())))
            .collect()
    }
}

fn create_graph() -> GraphText {
    let mut graph = GraphText::new();
    graph
        .add_line(json!({"name": "data", "file": "data"}))
        .add_line(json!({"name": "large", "file": "large"}))
        .add_line(json!({"name": "three", "text": "3"}))
        .add_line(json!({"name": "a", "select": "data", "path": "a"}))
        .add_step("part", "sum", &["a", "three"])
        .add_step("size", "length", &["large"])
        .add_step("inner", "sum", &["part", "size"])
        .add_step("total", "increment", &["inner"])
        .add_step("whole", "sum", &["data"]);
    graph
}

#[test]
fn exported_step_replays_without_a_cluster() {
    let audit = Audit::start();
    let mut graph = create_graph();
    graph
        .add_line(json!({"name": "branch", "file": get_module_path("branch")}))
        .add_line(json!({"name": "map_reduce", "file": get_module_path("map_reduce")}))
        .add_line(json!({"name": "primes", "procedure": "map_reduce", "args": ["count", "0", "100", "10"]}))
        .add_line(json!({"name": "choice", "procedure": "branch", "inputs": {"condition": "part"},
                         "thunks": {"then": "primes", "else": "whole"}}));
    let price = audit.run_graph(&graph).expect_status(0).get_last_record()["price"].clone();
    let key = audit.run_command(&["receipt-key"]).get_last_record();
    let key = get_text(&key, "public_key");
    let sum = (103 + (3 << 20)).to_string();
    // The name, the options, the result and the number of executions.
    let cases: [(_, &[_], _, _); 4] = [
        ("inner", &[], &*sum, 1),
        ("inner", &["--ancestry"], &sum, 3),
        ("choice", &[], "25", 13),
        ("a", &[], "100", 0),
    ];
    for (index, (name, options, ..)) in cases.iter().enumerate() {
        let (computation, path) = (audit.get_computation(name), format!("{index}.bundle"));
        audit
            .run_command(&[&["export", &computation, "-o", &path], *options].concat())
            .expect_status(0);
    }
    let prices = audit.list_fields(&["usage"], &["price"]);
    assert!(prices.as_array().unwrap().iter().rev().skip(1).all(|price| price[0] == 0), "{prices}");
    assert_eq!(prices.as_array().unwrap().last().unwrap()[0], price);
    audit.cluster.kill_all_nodes();

    let workspace = &audit.cluster.workspace;
    for (index, (name, _, result, execution_count)) in cases.iter().enumerate() {
        let output = workspace
            .run_command(&["replay", &format!("{index}.bundle"), "--public-key", key])
            .expect_status(0);
        let record = output.get_last_record();
        assert_eq!(
            (&record["computation"], &record["result"]),
            (&json!(audit.get_computation(name)), &json!(hash_blob(result)))
        );
        assert!(
            output.stderr.contains(&format!("Executions: {execution_count}.")),
            "{}",
            output.stderr
        );
    }
    assert!(
        workspace.read_file("0.bundle").len() < 1 << 20,
        "one step's bundle omits its ancestors' inputs"
    );
    let other_key = "0".repeat(64);
    workspace
        .run_command(&["replay", "0.bundle", "--public-key", &other_key])
        .expect_invalid_input(&[key]);
    let mut bytes = workspace.read_file("1.bundle");
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    workspace.write_file("1.bundle", bytes);
    workspace
        .run_command(&["replay", "1.bundle"])
        .expect_invalid_input(&[&hash_blob(workspace.read_file("large"))]);
    workspace.run_command(&["replay", "graph.jsonl"]).expect_invalid_input(&["not a bundle"]);
}

#[test]
fn replay_writes_the_reproduced_blob_or_tree() {
    let audit = Audit::start();
    let mut graph = create_graph();
    graph.add_step("parts", "split 3", &["part"]).set_key("result", "directory");
    audit.run_graph(&graph).expect_status(0);
    let workspace = &audit.cluster.workspace;
    let get_mode = |path| std::fs::metadata(workspace.get_path(path)).unwrap().permissions();
    for (name, result_path, expected) in [("part", "part", "103"), ("parts", "parts/2", "3")] {
        let computation = audit.get_computation(name);
        audit.run_command(&["export", &computation, "-o", "new/bundle"]).expect_status(0);
        assert_eq!(get_mode("new/bundle"), get_mode("large"), "another user can read it");
        workspace.run_command(&["replay", "new/bundle", "-o", name]).expect_status(0);
        assert_eq!(workspace.read_file(result_path), expected.as_bytes());
    }
    let mut export =
        audit.cluster.create_command(&["export", &audit.get_computation("part"), "-o", "-"]);
    let bundle = export.env("HASHFOLD_TOKEN", &audit.auditor_token).output().unwrap().stdout;
    let mut replay = workspace.create_command(&["replay", "-", "-o", "-"]);
    assert_eq!(common::run_command(&mut replay, &bundle).expect_status(0).stdout, b"103");
}

#[test]
fn receipt_shows_only_published_results_and_every_node_has_the_key() {
    let audit = Audit::start();
    let mut graph = create_graph();
    graph.add_step("broken", "exit 5", &[]);
    audit.run_graph(&graph).expect_status(1);
    let [total, inner, broken] =
        ["total", "inner", "broken"].map(|name| audit.get_computation(name));
    assert_eq!(audit.list_fields(&["lookup", &inner], &["status"]), json!([["not_found"]]));
    let envelope = audit.run_command(&["receipt", &total]).expect_status(0).get_last_record();
    let (receipt, key) =
        hashfold_audit::Receipt::from_envelope(&serde_json::from_value(envelope).unwrap()).unwrap();
    let expected = json!([[receipt.result.hash], [receipt.arguments[1].hash]]);
    assert_eq!(audit.list_fields(&["lookup", &total, &inner], &["result"]), expected);
    for index in 0..3 {
        let record = audit.cluster.run_on_node(index, &["receipt-key"]).get_last_record();
        assert_eq!(record["public_key"], key.to_string());
    }
    audit.run_command(&["receipt", &broken]).expect_status(1);
    audit.run_command(&["export", &broken, "-o", "bundle"]).expect_status(1);
    audit.cluster.run_command(&["export", &total, "-o", "bundle"]).expect_status(2);
    assert!(!audit.cluster.workspace.get_path("bundle").exists());
}

#[test]
fn exported_failure_replays_without_a_cluster() {
    let audit = Audit::start();
    let mut graph = create_graph();
    graph.add_step("broken", "exit 7 diagnostic", &["part"]).add_step("last", "sum", &["broken"]);
    audit.run_graph(&graph).expect_status(1);
    let key = audit.run_command(&["receipt-key"]).get_last_record();
    let [broken, last] = ["broken", "last"].map(|name| audit.get_computation(name));
    audit.run_command(&["export", &last, "--ancestry", "-o", "bundle"]).expect_status(1);
    audit.cluster.kill_all_nodes();

    let workspace = &audit.cluster.workspace;
    let stderr = workspace.run_command(&["replay", "bundle"]).expect_status(1).stderr;
    assert!(stderr.contains(&broken) && stderr.contains("diagnostic"), "{stderr}");
    let arguments = ["replay", "bundle", "--public-key", get_text(&key, "public_key")];
    workspace.run_command(&arguments).expect_status(2);
}

#[test]
fn receipt_states_the_fuel_of_an_execution_that_its_job_took_from_another() {
    const ITERATION_COUNT: u64 = 10_000_000;
    let audit = Audit::start();
    let create_graph = |limits: Value| {
        let mut graph = GraphText::new();
        graph.add_step("text", "echo 42", &[]).set_key("limits", limits.clone());
        graph
            .add_step("slow", &format!("spin {ITERATION_COUNT} sum"), &["text"])
            .set_key("limits", limits.clone());
        graph.add_step("total", "increment", &["slow"]).set_key("limits", limits);
        graph
    };
    let first = audit.run_graph(&create_graph(json!({}))).expect_status(0).get_last_record();
    audit.run_graph(&create_graph(json!({"fuel": ITERATION_COUNT / 10}))).expect_status(0);
    let arguments = ["release", get_text(&first, "job")];
    audit.cluster.run_with_token(&audit.submitter_token, &arguments).expect_status(0);
    for name in ["slow", "total"] {
        let output = audit.run_command(&["receipt", &audit.get_computation(name)]);
        let envelope = serde_json::from_value(output.expect_status(0).get_last_record()).unwrap();
        let (receipt, _) = hashfold_audit::Receipt::from_envelope(&envelope).unwrap();
        assert!(receipt.limits.fuel > ITERATION_COUNT, "{name}: {:?}", receipt.limits);
    }
}

#[test]
fn uses_lists_the_selections_through_a_directory() {
    let audit = Audit::start();
    let workspace = &audit.cluster.workspace;
    for path in ["archive/model/days/first", "archive/sibling/first"] {
        workspace.write_file(path, path);
    }
    let mut graph = GraphText::new();
    graph
        .add_line(json!({"name": "archive", "file": "archive"}))
        .add_line(json!({"name": "days", "select": "archive", "path": "model/days"}))
        .add_line(json!({"name": "first", "select": "days", "path": "first"}))
        .add_step("result", "length", &["first"]);
    audit.run_graph(&graph).expect_status(0);
    let list_uses = |path| {
        let record = audit.cluster.run_with_token(&audit.submitter_token, &["put", path]);
        let record = record.expect_status(0).get_last_record();
        audit.list_fields(&["uses", record["hash"].as_str().unwrap()], &["name"])
    };
    for path in ["archive", "archive/model", "archive/model/days", "archive/model/days/first"] {
        assert_eq!(list_uses(path), json!([["result"]]), "{path}");
    }
    assert_eq!(list_uses("archive/sibling"), json!([]));
}

#[test]
fn provenance_finds_sources_uses_and_first_differences() {
    let audit = Audit::start();
    let first_job =
        audit.run_graph(&create_graph()).expect_status(0).get_last_record()["job"].clone();
    let [module, large] = [get_module_path("toolbox"), audit.cluster.workspace.get_path("large")]
        .map(|path| hash_blob(std::fs::read(path).unwrap()));
    let sources =
        audit.list_fields(&["sources", &audit.get_computation("total")], &["hash", "argument"]);
    let expected = [
        json!([module, "procedure"]),
        json!([hash_blob("100"), "/in/0"]),
        json!([hash_blob("3"), "/in/1"]),
        json!([large, "/in/0"]),
    ];
    let sources = sources.as_array().unwrap();
    assert!(
        sources.len() == 4 && expected.iter().all(|source| sources.contains(source)),
        "{sources:?}"
    );

    let list_uses = |text| audit.list_fields(&["uses", &hash_blob(text)], &["job", "name"]);
    assert_eq!(list_uses("100"), json!([[first_job, "total"], [first_job, "whole"]]));
    assert_eq!(list_uses("20"), json!([[first_job, "whole"]]), "total selects another entry");
    assert_eq!(list_uses("unused"), json!([]));

    audit.cluster.workspace.write_file("large", "changed");
    let mut graph = create_graph();
    graph.set_key("args", ["sum", "1"]).add_step("new", "echo", &[]);
    let second_job = audit.run_graph(&graph).expect_status(0).get_last_record()["job"].clone();
    let jobs = [&first_job, &second_job].map(|job| job.as_str().unwrap());
    let expected = json!([["size", ["/in/0"]], ["whole", ["args"]], ["new", ["added"]]]);
    assert_eq!(audit.list_fields(&["diff", jobs[0], jobs[1]], &["name", "causes"]), expected);
    assert_eq!(audit.list_fields(&["diff", jobs[0], jobs[0]], &["name"]), json!([]));
}

#[test]
fn a_comparison_lists_an_output_that_a_step_reads_beside_a_metadata_file() {
    let audit = Audit::start();
    let jobs = ["1", "2"].map(|text| {
        let mut graph = GraphText::new();
        graph
            .add_line(json!({"name": "metadata", "text": "{}"}))
            .add_step("total", &format!("echo {text}"), &[])
            .set_key("output", true)
            .add_step("report", "echo done", &[])
            .set_key("mounts", json!({"/in/metadata.json": "metadata", "/in/total": "total"}))
            .set_key("output", true);
        get_text(&audit.run_graph(&graph).expect_status(0).get_last_record(), "job").to_owned()
    });
    let changes = audit.list_fields(&["diff", &jobs[0], &jobs[1], "--values"], &["name", "change"]);
    assert_eq!(changes, json!([["total", "changed"], ["report", "equal"]]));
}

/// Runs `command`, which must succeed, and returns the highest resident memory that it reported.
fn measure_peak_memory_bytes(command: &mut std::process::Command) -> u64 {
    // Each thread's huge pages would add a constant that depends on the machine.
    command.env("MIMALLOC_ALLOW_THP", "0");
    let mut child = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    let (status_path, mut peak_kib) = (format!("/proc/{}/status", child.id()), 0);
    let exit_status = common::wait_for("the command to exit", || {
        let status = std::fs::read_to_string(&status_path).unwrap();
        if let Some(value) = status.lines().find_map(|line| line.strip_prefix("VmHWM:")) {
            peak_kib = value.trim_end_matches("kB").trim().parse().unwrap();
        }
        child.try_wait().unwrap()
    });
    assert!(exit_status.success() && peak_kib > 0);
    peak_kib << 10
}

#[test]
fn export_and_replay_hold_neither_the_sources_nor_the_intermediates_in_memory() {
    const DATA_BYTES: usize = 256 << 20;
    const PART_BYTES: usize = 4 << 20;
    let audit = Audit::start();
    let workspace = &audit.cluster.workspace;
    workspace.write_file("large", generate_bytes(DATA_BYTES, 1));
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "large", "file": "large"}));
    let parts: Vec<_> = (0..DATA_BYTES / PART_BYTES).map(|seed| seed.to_string()).collect();
    for seed in &parts {
        graph.add_step(seed, &format!("generate {PART_BYTES} {seed}"), &[]);
    }
    let inputs: Vec<_> = parts.iter().map(String::as_str).chain(["large"]).collect();
    audit.run_graph(graph.add_step("total", "checksum", &inputs)).expect_status(0);

    let computation = audit.get_computation("total");
    let mut export =
        audit.cluster.create_command(&["export", &computation, "--ancestry", "-o", "b"]);
    export.env("HASHFOLD_TOKEN", &audit.auditor_token);
    for mut command in [export, workspace.create_command(&["replay", "b"])] {
        let peak_bytes = measure_peak_memory_bytes(&mut command);
        assert!(peak_bytes < DATA_BYTES as u64, "{peak_bytes} bytes: {:?}", command.get_args());
    }
}
