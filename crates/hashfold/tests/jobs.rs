//! Jobs on a healthy cluster: answers, memoization, failed steps and the job commands.

mod common;
#[path = "jobs/next_night.rs"]
mod next_night;
#[path = "jobs/released_clients.rs"]
mod released_clients;

use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{
    Cluster, Workspace, generate_bytes, get_count, get_text, hash_blob, run_command, wait_until,
};
use hashfold_client::graph_file::Retention;
use serde_json::json;

/// Uses every kind of line.
fn write_mixed_graph(cluster: &Cluster) {
    let workspace = &cluster.workspace;
    workspace.write_file("graphs/large.bin", generate_bytes(3_000_000, 1));
    workspace.write_file("graphs/data/a/one.txt", "1");
    workspace.write_file("graphs/data/two.txt", "2");
    GraphText::new()
        .add_line(json!({"name": "large", "file": "large.bin"}))
        .add_line(json!({"name": "data", "file": "data"}))
        .add_line(json!({"name": "ten", "text": "10"}))
        .add_step("parts", "split 5", &["large"])
        .set_key("result", "directory")
        .add_line(json!({"name": "part", "select": "parts", "path": "3"}))
        .add_line(json!({"name": "range", "select": "large", "offset": 1_048_000, "length": 4096}))
        .add_line(json!({"name": "nested", "select": "data", "path": "a/one.txt"}))
        .add_step("checksum", "checksum", &["part", "range", "nested"])
        .add_step("total", "sum", &["data", "ten"])
        .add_step("module", "concatenate", &["toolbox"])
        .add_step("copy/tree", "copy", &["data"])
        .set_key("procedure", "module")
        .set_key("result", "directory")
        .write_file(workspace, "graphs/mixed.jsonl");
}

#[test]
fn a_graph_matches_the_evaluator_and_is_memoized() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    write_mixed_graph(&cluster);
    let arguments = ["run", "graphs/mixed.jsonl", "--output-directory", "results"];
    let first = cluster.expect_success(&arguments);
    check_outputs(&first, workspace, "graphs/mixed.jsonl", Retention::Outputs);
    let summary = first.get_last_record();
    assert_eq!(summary["state"], "succeeded");
    assert_eq!((get_count(&summary, "step_count"), get_count(&summary, "execution_count")), (8, 5));
    assert!(get_count(&summary, "price") > 0);
    assert_eq!(workspace.read_file("results/total"), b"13");
    assert_eq!(workspace.read_file("results/copy/tree/0/a/one.txt"), b"1");

    let summary = cluster.expect_success(&arguments).get_last_record();
    assert_eq!((get_count(&summary, "execution_count"), get_count(&summary, "price")), (0, 0));
    assert!(get_count(&summary, "memo_hit_count") > 0);

    let all = cluster.expect_success(&["run", "graphs/mixed.jsonl", "--retain", "all"]);
    check_outputs(&all, workspace, "graphs/mixed.jsonl", Retention::All);
    for record in workspace.run_command(&["hash", "graphs/mixed.jsonl"]).parse_records() {
        assert_eq!(
            all.find_record(get_text(&record, "name"))["computation"],
            record["computation"]
        );
    }
}

#[test]
fn a_salt_changes_the_hash_of_a_selection_but_not_its_result() {
    let cluster = Cluster::start(3);
    cluster.workspace.write_file("data/entry", "kelvin");
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "data", "file": "data"}));
    for salt in ["", "1"] {
        let (entry, range) = (format!("entry{salt}"), format!("range{salt}"));
        graph
            .add_line(json!({"name": entry, "select": "data", "path": "entry", "salt": salt}))
            .add_line(
                json!({"name": range, "select": "entry", "offset": 1, "length": 3, "salt": salt}),
            );
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl", "--retain", "all"]);
    for (name, expected) in [("entry", "kelvin"), ("range", "elv")] {
        let (plain, salted) = (output.find_record(name), output.find_record(&format!("{name}1")));
        assert_ne!(salted["computation"], plain["computation"]);
        assert_eq!(get_text(&salted, "result"), hash_blob(expected));
        cluster.expect_success(&["export", get_text(&salted, "computation"), "-o", "bundle"]);
        cluster.workspace.run_command(&["replay", "bundle"]).expect_status(0);
    }
}

#[test]
fn an_uploaded_graph_runs_without_its_files() {
    let cluster = Cluster::start(3);
    write_mixed_graph(&cluster);
    cluster.expect_success(&["upload", "graphs/mixed.jsonl", "-o", "stored.jsonl"]);
    std::fs::rename(cluster.workspace.get_path("graphs"), cluster.workspace.get_path("moved"))
        .unwrap();
    let output = cluster.expect_success(&["run", "stored.jsonl"]);
    check_outputs(&output, &cluster.workspace, "moved/mixed.jsonl", Retention::Outputs);
}

#[test]
fn identical_undemanded_and_cut_off_steps_do_not_execute() {
    let cluster = Cluster::start(3);
    let count_executions = |text: &str| {
        GraphText::new()
            .add_line(json!({"name": "input", "text": text}))
            .add_step("undemanded", "spin forever", &[])
            .add_step("length", "length", &["input"])
            .add_step("same_length", "length", &["input"])
            .add_step("total", "sum", &["length", "same_length"])
            .set_key("output", true)
            .write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.expect_success(&["run", "graph.jsonl"]);
        assert_eq!(output.find_record("total")["result"], hash_blob("6"));
        get_count(&output.get_last_record(), "execution_count")
    };
    assert_eq!(count_executions("abc"), 2);
    assert_eq!(count_executions("xyz"), 1);
}

#[test]
fn failed_steps_report_their_cause_and_other_outputs_finish() {
    let cluster = Cluster::start(3);
    GraphText::new()
        .add_line(json!({"name": "not_wasm", "text": "not a module"}))
        .add_step("good", "echo fine", &[])
        .add_step("exit", "exit 7 disk-on-fire", &[])
        .add_step("dependent", "length", &["exit"])
        .add_step("trap", "trap", &[])
        .add_step("loop", "spin forever", &[])
        .set_key("limits", json!({"fuel": 50_000_000}))
        .add_step("memory", "allocate 200000000", &[])
        .set_key("limits", json!({"memory_bytes": 16 << 20}))
        .add_line(json!({"name": "invalid", "procedure": "not_wasm"}))
        .add_line(json!({"name": "past_end", "select": "not_wasm", "offset": 10, "length": 10}))
        .write_file(&cluster.workspace, "graph.jsonl");
    let expected_errors = [
        ("exit", "exit status 7"),
        ("exit", "disk-on-fire"),
        ("dependent", "exit status 7"),
        ("trap", "trap"),
        ("loop", "fuel"),
        ("memory", "memory_bytes"),
        ("invalid", "invalid module"),
        ("past_end", "past the end"),
    ];
    // The second run reads the deterministic failures from the memo table.
    for _ in 0..2 {
        let arguments = ["run", "graph.jsonl", "--retain", "all", "--output-directory", "results"];
        let output = cluster.run_command(&arguments).expect_status(1);
        check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::All);
        assert_eq!(output.get_last_record()["state"], "failed");
        assert_eq!(cluster.workspace.read_file("results/good"), b"fine");
        for (name, expected) in expected_errors {
            let record = output.find_record(name);
            assert!(get_text(&record, "error").contains(expected), "{record}");
        }
    }
    // An exceeded limit is not memoized.
    GraphText::new()
        .add_step("memory", "allocate 200000000", &[])
        .write_file(&cluster.workspace, "graph.jsonl");
    cluster.expect_success(&["run", "graph.jsonl"]);
}

#[test]
fn a_dependent_output_shows_both_ends_of_a_long_log() {
    let cluster = Cluster::start(1);
    let command = format!("exit 1 Traceback {} ValueError", "é".repeat(2000));
    GraphText::new()
        .add_step("script", &command, &[])
        .add_step("total", "sum", &["script"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.run_command(&["run", "graph.jsonl", "--json"]).expect_status(1);
    let record = output.find_record("total");
    let error = get_text(&record, "error");
    for fragment in [r#"step "script" failed"#, "Traceback", "bytes omitted]", "ValueError"] {
        assert!(error.contains(fragment), "{error:?} lacks {fragment:?}");
    }
    assert!(error.len() < 1000, "the error has {} bytes", error.len());
}

#[test]
fn hash_refuses_a_graph_without_steps() {
    let workspace = Workspace::create();
    workspace.write_file("empty.jsonl", "");
    let output = workspace.run_command(&["hash", "empty.jsonl"]);
    output.expect_invalid_input(&["empty.jsonl", r#"no "procedure" or "select" line"#]);
}

#[test]
fn lookup_eval_and_verify_find_steps_by_hash_on_any_node() {
    let cluster = Cluster::start(3);
    GraphText::new()
        .add_step("inner", "echo 41", &[])
        .add_step("outer", "increment", &["inner"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let hashes = cluster.workspace.run_command(&["hash", "graph.jsonl"]);
    let (inner, outer) = (hashes.find_record("inner"), hashes.find_record("outer"));
    let (inner, outer) = (get_text(&inner, "computation"), get_text(&outer, "computation"));
    assert_eq!(cluster.expect_success(&["lookup", outer]).get_last_record()["status"], "not_found");
    cluster.run_command(&["eval", inner]).expect_invalid_input(&[inner, "not found"]);
    cluster.run_on_node(0, &["run", "graph.jsonl"]).expect_status(0);

    let input = format!("\u{feff}{}\r {inner}\r\n\r\n", outer.to_uppercase());
    let records = run_command(&mut cluster.create_command(&["lookup"]), input.as_bytes());
    let records = records.expect_status(0).parse_records();
    let expected = json!({"computation": outer, "status": "ok", "result": hash_blob("42"), "size": 2, "kind": "blob"});
    assert_eq!((&records[0], &records[1]["status"]), (&expected, &json!("not_found")));
    run_command(&mut cluster.create_command(&["lookup"]), b"\nxyz\n")
        .expect_invalid_input(&["line 2", "xyz"]);

    let record = cluster.run_on_node(1, &["eval", inner]).expect_status(0).get_last_record();
    assert_eq!(cluster.get_result(&record), b"41");
    assert_eq!(cluster.run_on_node(2, &["lookup", inner]).get_last_record(), record);
    assert_eq!(
        cluster.run_on_node(2, &["verify", outer]).expect_status(0).get_last_record(),
        expected
    );
    assert_eq!(
        cluster.expect_success(&["verify", outer, "--ancestry"]).get_last_record(),
        expected
    );
    assert!(cluster.expect_success(&["faults"]).stdout.is_empty());
}

#[test]
fn any_node_answers_for_a_job_and_cancels_it() {
    let cluster = Cluster::start(3);
    GraphText::new()
        .add_step("loop", "spin forever", &[])
        .write_file(&cluster.workspace, "loop.jsonl");
    let job = cluster.submit_job("loop.jsonl");
    for index in 0..3 {
        let status =
            cluster.run_on_node(index, &["status", &job]).expect_status(0).get_last_record();
        assert_eq!((get_text(&status, "state"), get_count(&status, "step_count")), ("running", 1));
    }
    cluster.run_on_node(1, &["cancel", &job]).expect_status(0);
    wait_until("the cancellation", || cluster.get_job_status(&job)["state"] == "cancelled");
    let output = cluster.run_on_node(2, &["wait", &job]).expect_status(1);
    assert_eq!(output.get_last_record()["state"], "cancelled");

    GraphText::new().add_step("echo", "echo 1", &[]).write_file(&cluster.workspace, "echo.jsonl");
    let output = cluster.expect_success(&["submit", "echo.jsonl", "--execute-twice"]);
    let second_job = output.get_last_record()["job"].as_str().unwrap().to_owned();
    cluster.expect_success(&["wait", &second_job, "--output-directory", "results"]);
    assert_eq!(cluster.workspace.read_file("results/echo"), b"1");
    assert_eq!(
        cluster.expect_success(&["cancel", &second_job]).get_last_record()["state"],
        "succeeded"
    );
    let jobs = cluster.expect_success(&["jobs"]).parse_records();
    assert_eq!(
        jobs.iter().map(|record| get_text(record, "job")).collect::<Vec<_>>(),
        [&second_job, &job]
    );
    for command in ["status", "wait", "cancel"] {
        cluster.run_command(&[command, &"0".repeat(32)]).expect_invalid_input(&["not found"]);
    }
}

#[test]
fn bad_graphs_are_refused_with_their_line() {
    let cluster = Cluster::start(1);
    let check_refusal = |line: serde_json::Value, fragments: &[&str]| {
        let mut graph = GraphText::new();
        graph.add_line(line).add_step("step", "length", &["input"]);
        graph.write_file(&cluster.workspace, "graph.jsonl");
        for command in [&["run"][..], &["submit"], &["upload", "-o", "new.jsonl"]] {
            let output = cluster.run_command(&[command, &["graph.jsonl"]].concat());
            assert!(output.stdout.is_empty());
            output.expect_invalid_input(fragments);
        }
    };
    let hash = hash_blob("never stored");
    check_refusal(
        json!({"name": "input", "hash": hash}),
        &["graph.jsonl: line 2", "unknown hash", &hash],
    );
    check_refusal(
        json!({"name": "input", "file": "absent.nc"}),
        &["line 2", "absent.nc", "No such file"],
    );
    check_refusal(json!({"name": "input", "txet": ""}), &["line 2", "unknown key `txet`"]);
    check_refusal(json!({"name": "other", "text": ""}), &["line 3", r#"unknown name "input""#]);
    check_refusal(json!({"name": "input", "select": "step", "path": "x"}), &["cycle"]);
    assert!(!cluster.workspace.get_path("new.jsonl").exists());

    cluster.workspace.write_file("empty.jsonl", "\n");
    cluster.run_command(&["run", "empty.jsonl"]).expect_invalid_input(&["no \"procedure\""]);
    cluster.run_command(&["run", "absent.jsonl"]).expect_invalid_input(&["absent.jsonl"]);
    for name in ["../escape", "/tmp/escape", "a/./b"] {
        GraphText::new()
            .add_step(name, "echo 1", &[])
            .write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.run_command(&["run", "graph.jsonl", "--output-directory", "results"]);
        output.expect_invalid_input(&[name, "cannot be written"]);
    }
    assert!(cluster.expect_success(&["jobs"]).stdout.is_empty());
}

#[test]
fn a_deep_chain_and_a_wide_reduction_finish() {
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    graph.add_step("chain-0", "increment", &[]);
    for index in 1..10_000 {
        graph.add_step(&format!("chain-{index}"), "increment", &[&format!("chain-{}", index - 1)]);
    }
    let leaves: Vec<_> = (0..2000).map(|index| format!("leaf-{index}")).collect();
    for (index, leaf) in leaves.iter().enumerate() {
        graph.add_step(leaf, &format!("echo {index}"), &[]);
    }
    graph
        .add_reduction("total", "sum", &leaves, 2000)
        .write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    assert_eq!(cluster.get_result(&output.find_record("chain-9999")), b"10000");
    assert_eq!(cluster.get_result(&output.find_record("total")), b"1999000");
    assert_eq!(output.get_last_record()["execution_count"], 12_001);
}
