//! Tail calls, awaits and the worked examples, through the client on node processes.

mod common;

use common::graph::{GraphText, get_module_path};
use common::oracle::check_outputs;
use common::{Cluster, generate_bytes, get_count, get_text, wait_until};
use hashfold_client::graph_file::Retention;
use serde_json::{Value, json};

/// A graph whose line `name` is the example module of that name.
fn create_graph(name: &str) -> GraphText {
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": name, "file": get_module_path(name)}));
    graph
}

fn create_step(name: &str, procedure: &str, command: &str) -> Value {
    json!({"name": name, "procedure": procedure, "args": command.split(' ').collect::<Vec<_>>()})
}

/// Returns the result of the output `step`, and the job's summary.
fn run_graph(cluster: &Cluster, graph: &GraphText) -> (String, Value) {
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    let result = cluster.get_result(&output.find_record("step"));
    (String::from_utf8(result).unwrap(), output.get_last_record())
}

/// `HASHFOLD_TEST_RECORD_COUNT=1000000` builds a tree of 4 GB.
#[test]
fn a_btree_lookup_moves_only_the_nodes_on_its_path() {
    let record_count = std::env::var("HASHFOLD_TEST_RECORD_COUNT").unwrap_or("65536".into());
    let cluster = Cluster::start(5);
    for (command, key) in [("lookup", 24_690), ("await-lookup", 100_000)] {
        let mut graph = create_graph("btree");
        graph.add_line(create_step("tree", "btree", &format!("build 0 {record_count} 32 4096")));
        graph.add_line(create_step("step", "btree", "lookup 0"));
        graph.set_key("references", json!({"node": "tree"}));
        run_graph(&cluster, &graph);

        graph.set_key("args", json!([command, key.to_string()]));
        let (value, summary) = run_graph(&cluster, &graph);
        assert_eq!(value, format!("{key:04096}"));
        assert!(get_count(&summary, "transferred_bytes") < 2 << 20, "{command}: {summary}");
    }
}

#[test]
fn an_adaptive_search_executes_only_the_snapshots_that_it_bisects() {
    let cluster = Cluster::start(5);
    for index in 0..64u8 {
        let snapshot = f32::from(index).to_le_bytes().repeat(100_000);
        cluster.workspace.write_file(&format!("snapshots/{index}"), snapshot);
    }
    let mut graph = create_graph("adaptive_search");
    graph.add_line(json!({"name": "snapshots", "file": "snapshots"}));
    graph.add_line(create_step("step", "adaptive_search", "search 64 41.5"));
    graph.set_key("references", json!({"snapshots": "snapshots"}));
    let (index, summary) = run_graph(&cluster, &graph);
    assert_eq!((&*index, get_count(&summary, "execution_count")), ("42", 1 + 6));
}

#[test]
fn a_map_reduce_grows_from_one_line_and_an_untaken_branch_costs_nothing() {
    let cluster = Cluster::start(5);
    let mut graph = create_graph("map_reduce");
    graph.add_line(create_step("step", "map_reduce", "count 0 100000 100"));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    assert_eq!(output.get_last_record()["execution_count"], 1222);
    cluster.expect_success(&["verify", get_text(&output.find_record("step"), "computation")]);

    let mut graph = create_graph("branch");
    graph.add_line(json!({"name": "condition", "text": "true"}));
    graph.add_step("taken", "echo taken", &[]).add_step("untaken", "spin forever", &[]);
    graph.add_line(
        json!({"name": "step", "procedure": "branch", "inputs": {"condition": "condition"},
                          "thunks": {"then": "taken", "else": "untaken"}}),
    );
    let (result, summary) = run_graph(&cluster, &graph);
    assert_eq!((&*result, get_count(&summary, "price")), ("taken", 2));
}

#[test]
fn ten_thousand_suspended_procedures_resume_on_two_slots() {
    let cluster = Cluster::start(1);
    let mut graph = create_graph("recursion");
    graph.add_step("gate", "spin 1000000000 echo open", &[]);
    graph.add_line(create_step("step", "recursion", "await-waiters 10000"));
    graph.set_key("thunks", json!({"gate": "gate"}));
    let (result, summary) = run_graph(&cluster, &graph);
    assert_eq!((&*result, get_count(&summary, "execution_count")), ("10000", 10_002));
    assert!(cluster.read_peak_memory_bytes(0) < 2 << 30);
}

#[test]
fn chains_finish_and_runaway_recursion_names_its_limit() {
    let cluster = Cluster::start(1);
    for (command, expected) in [("countdown 500", "done"), ("await-nested 500", "500")] {
        let mut graph = create_graph("recursion");
        let (result, summary) =
            run_graph(&cluster, graph.add_line(create_step("step", "recursion", command)));
        assert_eq!((&*result, get_count(&summary, "price")), (expected, 501));
    }
    let mut graph = create_graph("recursion");
    graph.add_line(create_step("step", "recursion", "await-cycle"));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let record = cluster.run_command(&["run", "graph.jsonl"]).expect_status(1).find_record("step");
    assert!(get_text(&record, "error").contains("await_depth = 4096"), "{record}");
}

#[test]
fn steps_resume_at_the_values_that_they_await_with_the_same_results_and_price() {
    const READER_COUNT: u64 = 12;
    const INPUT_BYTES: u64 = 16 << 20;
    let run_readers = |cluster: &Cluster| {
        let mut graph = create_graph("recursion");
        for index in 0..READER_COUNT {
            let [input, value, reader] =
                ["input", "value", "reader"].map(|n| format!("{n}-{index}"));
            cluster.workspace.write_file(&input, generate_bytes(INPUT_BYTES as usize, index));
            graph.add_line(json!({"name": input, "file": input}));
            graph.add_step(&value, "concatenate suffix", &[&input]);
            graph.add_line(create_step(&reader, "recursion", &format!("await-read {}", u64::MAX)));
            graph.set_key("thunks", json!({"0": value}));
        }
        graph.write_file(&cluster.workspace, "graph.jsonl");
        let mut records = cluster.expect_success(&["run", "graph.jsonl"]).parse_records();
        (records.pop().unwrap(), records)
    };
    let (expected_summary, expected_records) = run_readers(&Cluster::start(1));
    let cluster = Cluster::start(10);
    let (summary, records) = run_readers(&cluster);
    assert_eq!((&summary["price"], records), (&expected_summary["price"], expected_records));
    let relocation_count = cluster.sum_metric("hashfold_relocations_total");
    assert!(relocation_count > 0);
    // A reader streams about 1 MiB before it moves.
    let max_bytes = (READER_COUNT.saturating_sub(relocation_count) + 3) * INPUT_BYTES;
    assert!(get_count(&summary, "transferred_bytes") < max_bytes, "{summary}");
}

#[test]
fn a_suspended_step_resumes_after_its_node_is_killed() {
    let cluster = Cluster::start(5);
    let mut graph = create_graph("recursion");
    graph.add_step("gate", "spin 3000000000 echo open", &[]);
    graph.add_line(create_step("step", "recursion", "try")).set_key("thunks", json!({"0": "gate"}));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let job = cluster.submit_job("graph.jsonl");
    wait_until("an execution", || {
        cluster.sum_metric("hashfold_slots_busy") + cluster.sum_metric("hashfold_executions_total")
            > 0
    });
    let token = cluster.get_client_options().token;
    let route = format!("GET /v1/jobs/{job}/timeline");
    let worker = common::wait_for("the step's node", || {
        let timeline =
            common::send_request(&cluster.get_node(0).endpoint, Some(&token), &route, b"");
        timeline.parse_json()["nodes"][0]["node"].as_u64()
    });
    cluster.kill_nodes(&[worker as usize]);
    let output = cluster.expect_success(&["wait", &job]);
    assert_eq!(cluster.get_result(&output.find_record("step")), b"open");
    assert_eq!(output.get_last_record()["execution_count"], 2);
}
