//! `run` sends a large graph as its changes, or after its prefix. Its answers never depend on that.

use crate::common::graph::GraphText;
use crate::common::{Cluster, get_count, get_text, hash_blob, wait_until};
use hashfold_model::{MIN_BASE_STEP_COUNT, Object, Tree, TreeEntry};
use serde_json::json;

/// Sums the lines `stored` and `local`, a copy of `stored`, and `count` constants.
fn write_night(cluster: &Cluster, stored_values: [u64; 2], local_value: u64, count: usize) {
    let mut graph = GraphText::new();
    for (name, value) in ["stored", "other"].into_iter().zip(stored_values) {
        cluster.workspace.write_file("value", value.to_string());
        cluster.expect_success(&["put", "value"]);
        graph.add_line(json!({"name": name, "hash": hash_blob(value.to_string())}));
    }
    cluster.workspace.write_file("local", local_value.to_string());
    graph.add_line(json!({"name": "local", "file": "local"}));
    let mut inputs: Vec<String> = ["stored", "other", "local"].map(String::from).into();
    for index in 0..count {
        inputs.push(format!("constant-{index}"));
        graph.add_step(&format!("constant-{index}"), &format!("sum {index}"), &[]);
    }
    graph.add_reduction("total", "sum", &inputs, 64).write_file(&cluster.workspace, "night.jsonl");
}

fn start_logging_cluster() -> Cluster {
    Cluster::start_with(
        3,
        &[],
        &[("HASHFOLD_LOG", "hashfold_node::jobs=debug,hashfold_node::facade=debug")],
    )
}

fn count_messages(cluster: &Cluster, message: &str) -> usize {
    let directory =
        hashfold_client::ClusterDirectory::open(&cluster.workspace.get_path("cluster")).unwrap();
    let read_log = |node| std::fs::read_to_string(directory.get_log_path(node)).unwrap();
    (0..3).map(|node| read_log(node).matches(message).count()).sum()
}

#[test]
fn later_nights_are_sent_as_changes_while_their_base_exists() {
    let cluster = start_logging_cluster();
    let count_received_deltas = || count_messages(&cluster, "applied the changes");
    let run_night = |stored_values: [u64; 2], local_value, count: usize| {
        write_night(&cluster, stored_values, local_value, count);
        let initial_count = count_received_deltas();
        let output = cluster.expect_success(&["run", "night.jsonl"]);
        let expected =
            stored_values[0] + stored_values[1] + local_value + (0..count as u64).sum::<u64>();
        assert_eq!(output.find_record("total")["result"], hash_blob(expected.to_string()));
        (count_received_deltas() > initial_count, output.get_last_record())
    };
    let count = MIN_BASE_STEP_COUNT + 10;
    assert!(!run_night([1001, 1002], 1003, count).0);
    // A changed hash, a changed file, appended steps, and lines that become equal and differ again.
    for (stored_values, local_value, count, execution_count) in [
        ([2001, 1002], 1003, count, 2),
        ([2001, 1002], 3003, count, 2),
        ([2001, 1002], 3003, count + 5, 7),
        ([2001, 2001], 3003, count + 5, 2),
        ([2001, 4002], 3003, count + 5, 2),
    ] {
        let (is_delta, summary) = run_night(stored_values, local_value, count);
        assert_eq!((is_delta, get_count(&summary, "execution_count")), (true, execution_count));
    }

    let (_, summary) = run_night([5001, 4002], 3003, count + 5);
    cluster.expect_success(&["release", get_text(&summary, "job")]);
    run_night([6001, 4002], 3003, count + 5);

    for entry in
        std::fs::read_dir(cluster.workspace.get_path("cluster").join("graph-cache")).unwrap()
    {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        let index = bytes.len() - 40;
        bytes[index] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    assert!(!run_night([7001, 4002], 3003, count + 5).0);
}

#[test]
fn first_steps_of_a_large_file_are_sent_before_the_rest_is_parsed() {
    let cluster = start_logging_cluster();
    GraphText::new()
        .add_step("first", "sum 1 2", &[])
        .write_file(&cluster.workspace, "local.jsonl");
    cluster.expect_success(&["upload", "local.jsonl", "-o", "stored.jsonl"]);
    let blank_lines = format!("{}\n", " ".repeat(1023)).repeat(64 << 10);
    let run_with_last_line = |line: &str| {
        let parts =
            [&cluster.workspace.read_file("stored.jsonl"), blank_lines.as_bytes(), line.as_bytes()];
        cluster.workspace.write_file("large.jsonl", parts.concat());
        cluster.run_command(&["run", "large.jsonl"])
    };
    run_with_last_line("invalid").expect_invalid_input(&["expected one JSON object"]);
    wait_until("the prefix has ended", || count_messages(&cluster, "ended the prefix") == 1);
    assert_eq!(count_messages(&cluster, "module_count=1"), 1);
    assert_eq!(cluster.sum_metric("hashfold_executions_total"), 0);
    assert!(cluster.expect_success(&["jobs"]).parse_records().is_empty());

    let line =
        r#"{"name": "last", "procedure": "toolbox", "args": ["increment"], "inputs": ["first"]}"#;
    let output = run_with_last_line(line).expect_status(0);
    assert_eq!(output.find_record("last")["result"], hash_blob("4"));
    assert_eq!(get_count(&output.get_last_record(), "execution_count"), 2);
}

#[test]
fn unchanged_files_are_uploaded_again_after_their_job_is_released() {
    let cluster = start_logging_cluster();
    let run_night = |file_count: usize| {
        let mut graph = GraphText::new();
        for index in 0..file_count {
            let name = format!("day-{index}");
            cluster.workspace.write_file(&name, index.to_string());
            graph.add_line(json!({"name": name, "file": name}));
            graph.add_step(&format!("next-{index}"), "increment", &[&name]);
        }
        let steps: Vec<String> = (0..file_count).map(|index| format!("next-{index}")).collect();
        graph
            .add_reduction("total", "sum", &steps, 64)
            .write_file(&cluster.workspace, "night.jsonl");
        let output = cluster.expect_success(&["run", "night.jsonl"]);
        let expected: usize = (1..=file_count).sum();
        assert_eq!(output.find_record("total")["result"], hash_blob(expected.to_string()));
        get_text(&output.get_last_record(), "job").to_owned()
    };
    let jobs = [run_night(MIN_BASE_STEP_COUNT), run_night(MIN_BASE_STEP_COUNT + 1)];
    assert_eq!(count_messages(&cluster, "applied the changes"), 1);
    jobs.iter().for_each(|job| _ = cluster.expect_success(&["release", job]));
    run_night(MIN_BASE_STEP_COUNT + 2);
    assert_eq!(cluster.expect_success(&["get", &hash_blob("500")]).stdout, b"500");
}

#[test]
fn a_text_line_that_becomes_a_file_line_is_uploaded() {
    let cluster = start_logging_cluster();
    let run_night = |mut setting: serde_json::Value| {
        let mut graph = GraphText::new();
        setting["name"] = "setting".into();
        graph.add_line(setting);
        let mut inputs = vec!["setting".to_owned()];
        for index in 0..MIN_BASE_STEP_COUNT {
            let (day, next) = (format!("day-{index}"), format!("next-{index}"));
            cluster.workspace.write_file(&day, index.to_string());
            graph.add_line(json!({"name": day, "file": day}));
            graph.add_step(&next, "increment", &[&day]);
            inputs.push(next);
        }
        graph
            .add_reduction("total", "sum", &inputs, 64)
            .write_file(&cluster.workspace, "night.jsonl");
        cluster.expect_success(&["run", "night.jsonl"])
    };
    let first = run_night(json!({"text": "777777"}));
    cluster.workspace.write_file("setting", "777777");
    let second = run_night(json!({"file": "setting"}));
    assert_eq!(count_messages(&cluster, "applied the changes"), 1);
    cluster.expect_success(&["release", get_text(&first.get_last_record(), "job")]);
    assert_eq!(cluster.expect_success(&["get", &hash_blob("777777")]).stdout, b"777777");
    cluster.expect_success(&["verify", get_text(&second.find_record("total"), "computation")]);
}

#[test]
fn a_file_that_no_step_names_does_not_outlast_its_job() {
    let cluster = start_logging_cluster();
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "unused", "file": "unused"}));
    for index in 0..MIN_BASE_STEP_COUNT {
        graph.add_step(&format!("constant-{index}"), &format!("sum {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "night.jsonl");
    let run_night = |content: &str| {
        cluster.workspace.write_file("unused", content);
        cluster.expect_success(&["run", "night.jsonl"]).get_last_record()
    };
    let contents = ["first night", "second night"];
    let summaries = contents.map(run_night);
    assert_eq!(count_messages(&cluster, "applied the changes"), 1);
    for (summary, content) in summaries.iter().zip(contents) {
        cluster.expect_success(&["release", get_text(summary, "job")]);
        cluster.run_command(&["get", &hash_blob(content)]).expect_invalid_input(&["not found"]);
    }
}

#[test]
fn a_file_line_provides_what_steps_name_only_by_hash() {
    let cluster = Cluster::start(1);
    for name in ["file", "directory/entry", "directory/inner/nested", "directory/unused"] {
        cluster.workspace.write_file(name, name);
    }
    let handle = Object::from_blob("directory/inner/nested").handle();
    let inner = Tree::new(vec![TreeEntry { name: "nested".into(), handle }]).unwrap();
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "file", "file": "file"}));
    graph.add_line(json!({"name": "directory", "file": "directory"}));
    graph.add_line(json!({"name": "a", "hash": hash_blob("file")}));
    graph.add_line(json!({"name": "b", "hash": hash_blob("directory/entry")}));
    graph.add_line(json!({"name": "inner", "hash": Object::from_tree(&inner).handle().hash}));
    graph.add_line(json!({"name": "c", "select": "inner", "path": "nested"}));
    graph.add_step("out", "checksum", &["a", "b", "c"]).write_file(&cluster.workspace, "g.jsonl");
    cluster.expect_success(&["run", "g.jsonl"]);
    let unused = hash_blob("directory/unused");
    cluster.run_command(&["get", &unused]).expect_invalid_input(&["not found"]);
}
