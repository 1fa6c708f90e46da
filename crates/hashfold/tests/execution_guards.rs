//! Timeouts, budgets, limits on compilation and the isolation of tenants, on node processes.

mod common;
#[path = "execution_guards/requests.rs"]
mod requests;
#[path = "execution_guards/tenants.rs"]
mod tenants;

use common::graph::{GraphText, get_module_path};
use common::{Cluster, get_text, wait_until};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;

fn write_step(cluster: &Cluster, command: &str) {
    GraphText::new().add_step("step", command, &[]).write_file(&cluster.workspace, "graph.jsonl");
}

#[test]
fn executions_that_time_out_or_are_paused_finish_with_the_same_result_and_price() {
    const COMMAND: &str = "spin 2000000000 echo done";
    let reference = Cluster::start(1);
    write_step(&reference, COMMAND);
    let expected = reference.expect_success(&["run", "graph.jsonl"]);
    assert_eq!(reference.sum_metric("hashfold_execution_timeouts_total"), 0);

    let cluster = Cluster::start_with(1, &[], &[("HASHFOLD_EXECUTION_TIMEOUT", "0.005")]);
    write_step(&cluster, COMMAND);
    let job = cluster.submit_job("graph.jsonl");
    wait_until("a timeout", || cluster.sum_metric("hashfold_execution_timeouts_total") > 0);
    cluster.pause_node(0);
    std::thread::sleep(Duration::from_secs(2));
    cluster.resume_node(0);
    let output = cluster.expect_success(&["wait", &job]);
    assert_eq!(output.find_record("step"), expected.find_record("step"));
    assert_eq!(output.get_last_record()["price"], expected.get_last_record()["price"]);
}

#[test]
fn a_budget_stops_an_endless_step() {
    let cluster = Cluster::start(1);
    write_step(&cluster, "spin forever");
    let output = cluster.run_command(&["run", "graph.jsonl", "--budget", "100"]).expect_status(1);
    assert!(get_text(&output.find_record("step"), "error").contains("budget of 100 credits"));
}

#[test]
fn a_compilation_beyond_a_limit_fails_its_step_and_is_not_memoized() {
    let cluster = Cluster::start(1);
    write_step(&cluster, "echo done");
    for (variable, limit) in [
        (("HASHFOLD_COMPILATION_TIME", "0.001"), "exceeded the limit compilation_cpu_ms = 1"),
        (("HASHFOLD_COMPILATION_MEMORY", "1MiB"), "exceeded the limit compilation_memory_bytes"),
    ] {
        cluster.kill_all_nodes();
        cluster.start_node(0, &[variable]);
        let output = cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
        let record = output.find_record("step");
        assert!(get_text(&record, "error").contains(limit), "{record}");
    }
    cluster.kill_all_nodes();
    cluster.restart();
    cluster.expect_success(&["run", "graph.jsonl"]);
}

#[test]
fn a_returned_step_is_verified_by_a_compiler_that_exceeds_the_compilation_limit() {
    let cluster = Cluster::start(1);
    write_step(&cluster, "echo done");
    let record = cluster.expect_success(&["run", "graph.jsonl"]).find_record("step");
    cluster.kill_all_nodes();
    let variables = [("HASHFOLD_COMPILER", "reference"), ("HASHFOLD_COMPILATION_MEMORY", "8MiB")];
    cluster.start_node(0, &variables);
    cluster.expect_success(&["verify", get_text(&record, "computation")]);
    write_step(&cluster, "echo new");
    cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
}

/// A lower bound on the children that process `pid` had at one instant.
fn count_child_processes(pid: i32) -> usize {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let lists = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("children")));
    let children: String = lists.collect();
    children.split_whitespace().filter(|child| Path::new("/proc").join(child).exists()).count()
}

#[test]
fn a_tenant_with_many_modules_leaves_a_compiler_process_free() {
    let cluster = Cluster::start(1);
    let toolbox = std::fs::read(get_module_path("toolbox")).unwrap();
    let mut graph = GraphText::new();
    for index in 0..12 {
        let module = format!("module-{index}");
        // A custom section with an empty name and one byte.
        cluster.workspace.write_file(&module, [&toolbox[..], &[0, 2, 0, index]].concat());
        graph.add_line(json!({"name": module, "file": module}));
        graph.add_step(&format!("step-{index}"), "echo done", &[]).set_key("procedure", module);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let (pid, mut max_process_count) = (cluster.get_node(0).pid.unwrap(), 0);
    std::thread::scope(|scope| {
        let job = scope.spawn(|| cluster.expect_success(&["run", "graph.jsonl"]));
        while !job.is_finished() {
            max_process_count = max_process_count.max(count_child_processes(pid));
            std::thread::sleep(Duration::from_millis(5));
        }
    });
    assert!(max_process_count <= 3, "{max_process_count} compiler processes ran at once");
}

#[test]
fn an_unusable_module_fails_its_step_with_the_cause() {
    let cluster = Cluster::start(1);
    let cases: [(&[u8], &str); 3] = [
        (b"\0asm\x0d\0\x01\0", "is a WebAssembly component"),
        (b"\0asm\x01\0\0\0", "exports no function \"_start\""),
        // A type section, and an import of the function `env.f`.
        (b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x02\x09\x01\x03env\x01f\0\0", "\"f\" from \"env\""),
    ];
    for (module, expected) in cases {
        cluster.workspace.write_file("module.wasm", module);
        let mut graph = GraphText::new();
        graph.add_line(json!({"name": "module", "file": "module.wasm"}));
        graph.add_line(json!({"name": "step", "procedure": "module"}));
        graph.write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
        let record = output.find_record("step");
        assert!(get_text(&record, "error").contains(expected), "{record}");
    }
}

#[test]
#[ignore = "needs HASHFOLD_PYTHON_DIRECTORY, the output of procedures/cpython/build.sh"]
fn python_with_numpy_compiles_within_the_default_limits() {
    let directory = PathBuf::from(std::env::var_os("HASHFOLD_PYTHON_DIRECTORY").unwrap());
    let cluster = Cluster::start_with(1, &["--slots", "8"], &[]);
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "python", "file": directory.join("python.wasm")}));
    graph.add_line(json!({"name": "library", "file": directory.join("python315.zip")}));
    graph.add_line(
        json!({"name": "script", "text": "import numpy; print(numpy.arange(10).mean())"}),
    );
    graph.add_line(json!({"name": "step", "procedure": "python", "args": ["/in/0"]}));
    graph.set_key("inputs", json!(["script"]));
    graph.set_key("mounts", json!({"/usr/local/lib/python315.zip": "library"}));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    assert_eq!(cluster.get_result(&output.find_record("step")), b"4.5\n");
}

#[test]
fn a_cluster_of_one_node_says_that_it_checks_its_own_executions() {
    for node_count in [1, 2] {
        let cluster = Cluster::start(node_count);
        write_step(&cluster, "echo done");
        let run = cluster.expect_success(&["run", "graph.jsonl", "--execute-twice"]);
        let record = run.find_record("step");
        let computation = get_text(&record, "computation");
        let submission = cluster.expect_success(&["submit", "graph.jsonl", "--execute-twice"]);
        for output in [run, submission, cluster.expect_success(&["verify", computation])] {
            assert_eq!(output.stderr.contains("repeats its own executions"), node_count == 1);
        }
        let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
        let graph = json!({"name": "head", "select": "text", "offset": 0, "length": 1});
        let graph = format!("{}\n{graph}\n", json!({"name": "text", "text": "text"}));
        for (route, body) in [
            (format!("POST /v1/computations/{computation}/verify"), ""),
            ("POST /v1/jobs?execute_twice=true&wait=finished".into(), &graph),
        ] {
            let response = common::send_request(&endpoint, Some(&token), &route, body.as_bytes());
            let headers = response.expect_status(200).headers;
            assert_eq!(headers.contains_key("hashfold-check"), node_count == 1, "{route}");
        }
    }
}
