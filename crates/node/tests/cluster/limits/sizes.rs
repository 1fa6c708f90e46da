//! Bounds on the sizes that a tenant controls: errors, reports, records, graphs and thunks.

use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{Edge, Graph, GraphTables, Hash, JobId, Kind, Label, Limits, Operation, Step};
use hashfold_node::{AnswerStatus, JobError, JobOptions, JobReport};
use hashfold_replication::Effort;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering};

/// Writes 8 KiB to standard error.
const WRITE_LOG: &str = "(memory.fill (i32.const 1024) (i32.const 76) (i32.const 8192))
    (i64.store (i32.const 512) (i64.const 0x2000_0000_0400))
    (drop (call $write (i32.const 2) (i32.const 512) (i32.const 1) (i32.const 520)))";

async fn upload_procedure(cluster: &mut Cluster, body: &str) -> Value {
    let text = format!(
        r#"(module
          (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
          (import "wasi_snapshot_preview1" "args_sizes_get" (func $measure (param i32 i32) (result i32)))
          (import "hashfold" "create_application" (func $apply (param i32) (result i32)))
          (import "hashfold" "await_handles" (func $await (param i32 i32 i32)))
          (import "hashfold" "set_result" (func $set_result (param i32)))
          (memory (export "memory") 64)
          (func (export "_start") {body}))"#
    );
    cluster.upload_blob("module", wat::parse_str(text).unwrap(), 0).await
}

/// An expression for a thunk that applies the procedure to one argument of `length` bytes.
fn format_self_application(length: &str) -> String {
    format!(
        "(block (result i32)
          (memory.fill (i32.const 65536) (i32.const 97) {length})
          (i32.store (i32.const 64) (i32.const 65536))
          (i32.store (i32.const 68) {length})
          (i32.store (i32.const 0) (i32.const 1))
          (i64.store (i32.const 4) (i64.const 0x1_0000_0040))
          (call $apply (i32.const 0)))"
    )
}

fn list_errors(report: &JobReport) -> Vec<&str> {
    (0..report.outputs.len()).map(|index| get_error(report, index)).collect()
}

async fn read_diagnostics(cluster: &Cluster, keys: &[Hash]) -> Vec<String> {
    let records = cluster.get_gateway().replication().read_step_records(keys, Effort::Fast).await;
    records.into_iter().map(|record| record.unwrap().diagnostic).collect()
}

#[tokio::test(start_paused = true)]
async fn report_has_at_most_1000_logs_of_aborted_steps() {
    let mut cluster = Cluster::start(3).await;
    let mut lines =
        vec![upload_procedure(&mut cluster, &format!("{WRITE_LOG} (loop (br 0))")).await];
    lines.extend((0..1500).map(|index| {
        let name = index.to_string();
        json!({"name": name, "procedure": "module", "args": [name], "limits": {"fuel": 20_000}})
    }));
    let report = cluster.run_lines(&lines).await;
    for (index, error) in list_errors(&report).into_iter().enumerate() {
        let log = if index < 1000 { format!(": {}", "L".repeat(8192)) } else { String::new() };
        assert!(error == format!("step \"{index}\" failed: exceeded the limit fuel = 20000{log}"));
    }
}

#[tokio::test(start_paused = true)]
async fn report_does_not_repeat_a_long_name_for_each_label_of_its_step() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    let names = ["x".repeat(100_000)].into_iter().chain((0..100).map(|index| index.to_string()));
    lines.extend(names.map(|name| create_step(&name, "toolbox", "exit 1", &[])));
    let report = cluster.run_lines(&lines).await;
    assert_eq!(report.outputs[0].name.as_ref().unwrap().len(), 100_000);
    for error in list_errors(&report) {
        assert!(error.len() < 400 && error.contains("failed: exit status 1"), "{error:.400}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_path_of_a_failed_selection_is_abbreviated_in_the_report_record_and_lookup() {
    let mut cluster = Cluster::start(3).await;
    let path = format!("{}last", "a/".repeat(500_000));
    let lines = [
        json!({"name": "data", "text": "x"}),
        json!({"name": "entry", "select": "data", "path": path}),
    ];
    let report = cluster.run_checked(&lines).await;
    let keys = [report.outputs[0].computation; 3];
    let mut texts = read_diagnostics(&cluster, &keys[..1]).await;
    texts.push(get_error(&report, 0).into());
    for answer in cluster.get_gateway().jobs.lookup_results(TENANT, &keys).await.unwrap() {
        let AnswerStatus::Failed(error) = answer.status else { panic!("{answer:?}") };
        texts.push(error);
    }
    for text in texts {
        assert!(text.len() < 500 && text.contains("a/last\": the parent of"), "{text:.500}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_chain_of_tail_calls_does_not_record_its_log_for_each_call() {
    const CALL_COUNT: usize = 300;
    // Each call's argument is one byte longer. Without it, `argv` has 10 bytes.
    let thunk = format_self_application("(i32.sub (i32.load (i32.const 104)) (i32.const 10))");
    let body = format!(
        "(drop (call $measure (i32.const 100) (i32.const 104)))
         (if (i32.gt_u (i32.load (i32.const 104)) (i32.const {})) (then {WRITE_LOG} unreachable))
         (call $set_result {thunk})",
        CALL_COUNT + 10
    );
    let mut cluster = Cluster::start(3).await;
    let module = upload_procedure(&mut cluster, &body).await;
    let create_lines =
        |length| [module.clone(), create_step("step", "module", &"a".repeat(length), &[])];
    let report = cluster.run_checked(&create_lines(0)).await;
    assert!(get_error(&report, 0).ends_with(&"L".repeat(8192)));
    let keys: Vec<Hash> = (0..CALL_COUNT)
        .map(|length| parse_graph(&create_lines(length)).compute_hashes()[0])
        .collect();
    let diagnostics = read_diagnostics(&cluster, &keys).await;
    assert_eq!(diagnostics.iter().filter(|diagnostic| !diagnostic.is_empty()).count(), 65);
}

#[tokio::test(start_paused = true)]
async fn thunk_that_a_node_cannot_hold_aborts_the_step_that_awaits_or_returns_it() {
    for (length, is_refused) in [(900_000, false), (1_100_000, true)] {
        let thunk = format_self_application(&format!("(i32.const {length})"));
        let awaiting = format!(
            "(i32.store (i32.const 200) {thunk})
             (call $await (i32.const 200) (i32.const 1) (i32.const 200))"
        );
        for call in [awaiting, format!("(call $set_result {thunk})")] {
            let mut cluster =
                Cluster::start_with_options(3, |options| options.graph_memory_bytes = 6_000_000)
                    .await;
            let body = format!(
                "(drop (call $measure (i32.const 100) (i32.const 104)))
                 (if (i32.lt_u (i32.load (i32.const 104)) (i32.const 100)) (then {call}))"
            );
            let module = upload_procedure(&mut cluster, &body).await;
            let lines = [module, create_step("step", "module", "first", &[])];
            let report = cluster.run_lines(&lines).await;
            match is_refused {
                true => assert!(get_error(&report, 0).contains("more than the 1000000 bytes")),
                false => cluster.assert_answers(&lines, &report),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_awaits_that_exceed_the_memory_together_are_evaluated_in_turn() {
    let mut cluster =
        Cluster::start_with_options(1, |options| options.graph_memory_bytes = 6_000_000).await;
    let thunk = format_self_application("(i32.add (i32.load (i32.const 104)) (i32.const 900000))");
    let body = format!(
        "(drop (call $measure (i32.const 100) (i32.const 104)))
         (if (i32.lt_u (i32.load (i32.const 104)) (i32.const 100))
           (then (i32.store (i32.const 200) {thunk})
                 (call $await (i32.const 200) (i32.const 1) (i32.const 200)))
           (else (loop $spin
             (i32.store (i32.const 104) (i32.add (i32.load (i32.const 104)) (i32.const 1)))
             (br_if $spin (i32.lt_u (i32.load (i32.const 104)) (i32.const 100000000))))))"
    );
    let mut lines = vec![upload_procedure(&mut cluster, &body).await];
    lines.extend(["a", "bb", "ccc"].map(|name| create_step(name, "module", name, &[])));
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    // Each awaited thunk runs for about a second of virtual time.
    tokio::time::sleep(std::time::Duration::from_millis(400)).await;
    assert_eq!(cluster.sum_loads(|load| load.busy_slot_count.into()), 1);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn small_awaits_that_exceed_the_memory_together_are_aborted_and_release_it() {
    let mut cluster =
        Cluster::start_with_options(1, |options| options.graph_memory_bytes = 3_000_000).await;
    let module = cluster.upload_module("recursion").await;
    let create_lines = |command| [module.clone(), create_step("step", "recursion", command, &[])];
    for (large_command, small_command) in
        [("await-nested 200", "await-nested 50"), ("await-each 500", "await-each 100")]
    {
        let report = cluster.run_lines(&create_lines(large_command)).await;
        assert!(get_error(&report, 0).contains("the 3000000 bytes of memory"), "{report:?}");
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let report = cluster.run_checked(&create_lines(small_command)).await;
        assert!(report.outputs[0].get_result().is_some(), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn awaits_above_their_estimated_limit_continue_while_the_node_has_memory() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        options.graph_memory_bytes = 1_000_000;
        options.measure_memory_bytes = || Some(0);
    })
    .await;
    let module = cluster.upload_module("recursion").await;
    cluster.run_checked(&[module, create_step("step", "recursion", "await-nested 200", &[])]).await;
}

/// One collection of `literal_count` literals that are all the same, with `output_count` labels.
fn create_collection_tables(literal_count: u32, output_count: usize) -> GraphTables {
    let literal = vec![1; 16 << 10];
    let names = (0..literal_count).map(|index| format!("{index:06}")).collect();
    GraphTables {
        objects: vec![Kind::Blob.hash_bytes(&literal); literal_count as usize],
        literals: vec![literal.into()],
        operations: vec![Operation::Collect(names)],
        limits: vec![Limits::default()],
        steps: vec![Step { operation: 0, limits: 0, edge_end: literal_count }],
        edges: (0..literal_count).map(Edge::Reference).collect(),
        labels: std::iter::repeat_n(Label { name: "", step: 0, is_output: true }, output_count)
            .collect(),
    }
}

#[tokio::test(start_paused = true)]
async fn step_whose_literals_would_exceed_a_message_finishes() {
    let mut cluster = Cluster::start(3).await;
    let graph = Graph::from_tables(create_collection_tables(70_000, 1)).unwrap();
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    let report = cluster.wait_for_report(job).await;
    assert_eq!(report.outputs[0].get_result().unwrap().size, 70_000 * (16 << 10));
}

#[tokio::test(start_paused = true)]
async fn graph_that_would_exhaust_its_node_is_refused_by_every_request() {
    let cluster =
        Cluster::start_with_options(3, |options| options.graph_memory_bytes = 8 << 20).await;
    let limits = vec![Limits { memory_bytes: 0, fuel: 0, output_bytes: 0 }; 400_000];
    for tables in
        [GraphTables { limits, ..Default::default() }, create_collection_tables(1, 20_000)]
    {
        let description = bytes::Bytes::from(Graph::from_tables(tables).unwrap().encode());
        let (jobs, job) = (&cluster.get_gateway().jobs, JobId([1; 16]));
        for result in [
            jobs.submit_job(TENANT, job, description.clone(), JobOptions::default()).await,
            jobs.lookup_outputs(TENANT, description.clone()).await.map(drop),
            jobs.estimate_job(TENANT, description.clone(), &Default::default()).await.map(drop),
            cluster.get_gateway().start_prefix(TENANT, &description),
        ] {
            let Err(JobError::TooLarge(message)) = result else { panic!("{result:?}") };
            assert!(message.contains("has 8388608 for one graph"), "{message}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn admitted_graph_is_still_evaluated_and_verified_under_a_lower_memory_limit() {
    static GRAPH_MEMORY_BYTES: AtomicU64 = AtomicU64::new(1 << 30);
    let mut cluster = Cluster::start_with_options(3, |options| {
        options.graph_memory_bytes = GRAPH_MEMORY_BYTES.load(Ordering::Relaxed);
    })
    .await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("first", "toolbox", "echo 1", &[]),
        create_step("second", "toolbox", "increment", &["first"]),
    ];
    cluster.run_checked(&lines).await;
    GRAPH_MEMORY_BYTES.store(1000, Ordering::Relaxed);
    for node in 0..3 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    for computation in parse_graph(&lines).compute_hashes() {
        let answer = cluster.get_gateway().jobs.verify_step(TENANT, computation, true).await;
        assert!(matches!(answer.unwrap().status, AnswerStatus::Ok(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn step_with_an_outcome_is_verified_beyond_the_limit_on_awaited_thunks() {
    static GRAPH_MEMORY_BYTES: AtomicU64 = AtomicU64::new(1 << 30);
    let mut cluster = Cluster::start_with_options(3, |options| {
        options.graph_memory_bytes = GRAPH_MEMORY_BYTES.load(Ordering::Relaxed);
    })
    .await;
    let module = cluster.upload_module("recursion").await;
    let lines = [module, create_step("sum", "recursion", "await-all 100", &[])];
    let computation = cluster.run_checked(&lines).await.outputs[0].computation;
    GRAPH_MEMORY_BYTES.store(1000, Ordering::Relaxed);
    for node in 0..3 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, computation, false).await.unwrap();
    assert!(answer.get_result().is_some(), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn step_whose_literals_exceed_the_caches_finishes() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        (options.memory_cache_bytes, options.disk_cache_bytes) = (8 << 20, 8 << 20);
    })
    .await;
    // The gateway coordinates the job, and another node must fetch the literals from it.
    let command = Command::Review(ReviewCommand::AddSuspect((0, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
    let names: Vec<String> = (0..12_000).map(|index| index.to_string()).collect();
    let create_literal = |name: &String| json!({"name": name, "text": format!("{name:>8000}")});
    let mut lines: Vec<Value> = names.iter().map(create_literal).collect();
    let inputs: Vec<&str> = names.iter().map(String::as_str).collect();
    lines.push(create_step("checksum", "toolbox", "checksum", &inputs));
    lines.push(cluster.upload_module("toolbox").await);
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn directory_or_thunk_that_fits_in_no_message_fails_its_step() {
    let mut cluster = Cluster::start_with_options(3, |o| o.max_encoding_bytes = 10_000).await;
    let body = format!("(call $set_result {})", format_self_application("(i32.const 20000)"));
    let lines = [
        cluster.upload_module("toolbox").await,
        upload_procedure(&mut cluster, &body).await,
        create_step("blob", "toolbox", "generate 20000 1", &[]),
        json!({"name": "directory", "procedure": "toolbox", "args": ["split", "400"],
            "inputs": ["blob"], "result": "directory"}),
        create_step("caller", "module", "call", &[]),
    ];
    let report = cluster.run_lines(&lines).await;
    for (index, name) in ["directory", "caller"].into_iter().enumerate() {
        let error = get_error(&report, index);
        assert!(error.contains(name) && error.contains("the limit is 10000"), "{error}");
    }
}
