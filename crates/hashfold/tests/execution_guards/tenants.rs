//! One tenant's steps stop neither another tenant's steps nor a node.

use crate::common::graph::{GraphText, get_module_path};
use crate::common::{Cluster, CommandOutput, get_text, hash_blob, send_request, wait_until};

const MEMORY: [(&str, &str); 2] = [("HASHFOLD_MEMORY", "1GiB"), ("HASHFOLD_MEMORY_CACHE", "64MiB")];
const PREEMPTIONS: &str = "hashfold_preemptions_total";

fn start_cluster(slot_count: &str, variables: &[(&str, &str)]) -> Cluster {
    let variables = [variables, &[("HASHFOLD_CHECK_RATE", "0")]].concat();
    Cluster::start_with(1, &["--slots", slot_count], &variables)
}

/// Runs `subcommand` on a graph of `step_count` distinct steps, as a tenant of its own.
fn submit_steps(
    cluster: &Cluster,
    (tenant, subcommand): (&str, &str),
    command: &str,
    step_count: usize,
) -> CommandOutput {
    let mut graph = GraphText::new();
    for index in 0..step_count {
        graph.add_step(&index.to_string(), command, &[]);
        graph.set_key("salt", format!("{tenant} {index}"));
        graph.set_key("limits", serde_json::json!({"fuel": 1u64 << 62}));
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    cluster.run_with_token(&cluster.create_token(tenant, "submitter"), &[subcommand, "graph.jsonl"])
}

fn start_endless_steps(cluster: &Cluster, tenant: &str, command: &str, step_count: usize) {
    submit_steps(cluster, (tenant, "submit"), command, step_count).expect_status(0);
    wait_until("a busy slot", || cluster.sum_metric("hashfold_slots_busy") > 0);
}

fn expect_echo(cluster: &Cluster, tenant: &str, prefix: &str, step_count: usize) {
    let command = format!("{prefix} echo done");
    let output = submit_steps(cluster, (tenant, "run"), &command, step_count).expect_status(0);
    for index in 0..step_count {
        assert_eq!(get_text(&output.find_record(&index.to_string()), "result"), hash_blob("done"));
    }
}

#[test]
fn steps_run_beside_the_endless_steps_of_other_tenants_and_no_work_is_lost() {
    let cluster = start_cluster("1", &[]);
    for tenant in ["first", "second", "third"] {
        start_endless_steps(&cluster, tenant, "spin forever", 5);
    }
    expect_echo(&cluster, "short", "spin 1", 50);
    expect_echo(&cluster, "long", "spin 300000000", 2);
    assert_eq!(cluster.sum_metric(PREEMPTIONS), 0);
}

#[test]
fn steps_finish_although_more_tenants_than_threads_have_endless_steps() {
    let cluster = start_cluster("1", &[]);
    for index in 0..17 {
        start_endless_steps(&cluster, &format!("endless-{index}"), "spin forever", 2);
    }
    wait_until("a preemption", || cluster.sum_metric(PREEMPTIONS) > 0);
    expect_echo(&cluster, "short", "spin 1", 3);
    expect_echo(&cluster, "long", "spin 200000000", 1);
}

#[test]
fn steps_that_exceed_the_memory_together_take_turns() {
    let cluster = start_cluster("4", &MEMORY);
    expect_echo(&cluster, "linear", "allocate 400000000 spin 500000000", 6);
    // All four start, and then none has room for its result.
    let command = "allocate 150000000 spin 1000000000 generate 50000000 1";
    submit_steps(&cluster, ("growing", "run"), command, 4).expect_status(0);
    let peak_bytes = cluster.read_peak_memory_bytes(0);
    assert!(peak_bytes < 1 << 30, "{peak_bytes}");
}

#[test]
fn runaway_recursions_are_aborted_within_the_memory() {
    let cluster = start_cluster("2", &MEMORY);
    let mut graph = GraphText::new();
    graph.add_line(serde_json::json!({"name": "recursion", "file": get_module_path("recursion")}));
    for index in 1..=50 {
        graph.add_step(&index.to_string(), &format!("await-nested {index}000000"), &[]);
        graph.set_key("procedure", "recursion");
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let token = cluster.create_token("runaway", "submitter");
    let output = cluster.run_with_token(&token, &["run", "graph.jsonl"]).expect_status(1);
    let peak_bytes = cluster.read_peak_memory_bytes(0);
    assert!(peak_bytes < 1 << 30, "{peak_bytes}");
    let mut records = (1..=50).map(|index| output.find_record(&index.to_string()).to_string());
    assert!(records.any(|record| record.contains("has for all awaits")));
}

#[test]
fn a_step_gets_the_memory_that_endless_steps_of_another_tenant_hold() {
    let cluster = start_cluster("2", &MEMORY);
    start_endless_steps(&cluster, "endless", "allocate 300000000 spin forever", 4);
    wait_until("the allocations", || cluster.read_peak_memory_bytes(0) > 600_000_000);
    expect_echo(&cluster, "small", "allocate 100000000", 1);
    expect_echo(&cluster, "large", "allocate 600000000 spin 1000000000", 1);
    assert!(cluster.sum_metric(PREEMPTIONS) > 0);
}

#[test]
fn repeated_preemptions_earn_an_endless_step_no_protection_from_steps_within_their_share() {
    let cluster = start_cluster("1", &MEMORY);
    start_endless_steps(&cluster, "endless", "allocate 500000000 spin forever", 1);
    // Protection that grew each time would last for days.
    for index in 0.. {
        expect_echo(&cluster, &format!("small-{index}"), "allocate 200000000", 1);
        if cluster.sum_metric(PREEMPTIONS) >= 10 {
            break;
        }
    }
}

#[test]
fn a_large_step_finishes_although_another_tenant_keeps_displacing_it() {
    let cluster = start_cluster("2", &MEMORY);
    let (command, mut round_count) = ("allocate 500000000 spin 3000000000", 0);
    // A large step that ends before it is displaced shows nothing, so another follows it.
    for attempt in 0..10 {
        let tenant = format!("large-{attempt}");
        let status = submit_steps(&cluster, (&tenant, "submit"), command, 1).get_last_record();
        while cluster.get_job_status(get_text(&status, "job"))["state"] != "succeeded" {
            // No small step fits beside the large one.
            expect_echo(&cluster, &format!("small-{round_count}"), "allocate 250000000", 1);
            round_count += 1;
            assert!(round_count < 3000, "the large step is still displaced");
        }
        if cluster.sum_metric(PREEMPTIONS) > 0 {
            return;
        }
    }
    panic!("no large step was displaced");
}

#[test]
fn a_step_that_a_reserved_period_delays_runs_on_another_node() {
    let variables = [&MEMORY[..], &[("HASHFOLD_CHECK_RATE", "0")]].concat();
    let cluster = Cluster::start_with(2, &["--slots", "2"], &variables);
    start_endless_steps(&cluster, "endless", "allocate 500000000 spin forever", 1);
    let count_unpreempted_attempts = || {
        let attempt_count = cluster.sum_metric("hashfold_executions_total");
        attempt_count.saturating_sub(cluster.sum_metric(PREEMPTIONS))
    };
    // The first steps on each node also wait for the module's compilation.
    expect_echo(&cluster, "compiling", "spin 100000000", 8);
    let mut round_count = 0;
    wait_until("an attempt that a node returned", || {
        let earlier_count = count_unpreempted_attempts();
        expect_echo(&cluster, &format!("small-{round_count}"), "allocate 250000000", 2);
        round_count += 1;
        count_unpreempted_attempts() > earlier_count + 2
    });
}

#[test]
fn a_step_that_exceeds_the_memory_of_one_node_runs_on_a_larger_one() {
    let cluster = Cluster::start_with(3, &["--slots", "1"], &MEMORY);
    cluster.kill_nodes(&[2]);
    cluster.start_node(2, &[]);
    expect_echo(&cluster, "large", "allocate 700000000", 6);
}

#[test]
fn a_large_step_waits_for_a_node_that_restarts() {
    let cluster = Cluster::start_with(3, &["--slots", "1"], &MEMORY);
    cluster.kill_nodes(&[2]);
    let status =
        submit_steps(&cluster, ("large", "submit"), "allocate 700000000", 1).get_last_record();
    let has_executed = |index| {
        let (endpoint, token) =
            (cluster.get_node(index).endpoint, cluster.get_client_options().token);
        let body = send_request(&endpoint, Some(&token), "GET /metrics", b"").body;
        !String::from_utf8(body).unwrap().contains("hashfold_executions_total 0\n")
    };
    wait_until("an attempt on a small node", || (0..2).any(has_executed));
    cluster.start_node(2, &[]);
    let job = get_text(&status, "job");
    wait_until("the job to end", || !cluster.get_job_status(job)["finished_at_ms"].is_null());
    assert_eq!(cluster.get_job_status(job)["state"], "succeeded");
}

#[test]
fn a_step_that_can_never_fit_fails_and_is_not_memoized() {
    let cluster = start_cluster("1", &MEMORY);
    let command = "allocate 700000000 echo done";
    let output = submit_steps(&cluster, ("large", "run"), command, 1).expect_status(1);
    let error = get_text(&output.find_record("0"), "error").to_owned();
    assert!(error.contains("needs more than the 671088640 bytes of memory"), "{error}");

    cluster.kill_nodes(&[0]);
    cluster.start_node(0, &[]);
    submit_steps(&cluster, ("large", "run"), command, 1).expect_status(0);
}

#[test]
fn a_result_beyond_the_memory_cache_is_collected_in_a_file() {
    let command = "allocate 500000000 generate 200000000 1";
    let [constrained, ample] = [&MEMORY[..], &[]].map(|variables| {
        let output = submit_steps(&start_cluster("1", variables), ("tenant", "run"), command, 1);
        output.expect_status(0).find_record("0")
    });
    assert_eq!(constrained["result"], ample["result"]);
}

#[test]
fn a_directory_beyond_the_memory_is_stored_and_an_aborted_one_leaves_no_file() {
    let [constrained, ample] = [&MEMORY[..], &[]].map(|variables| {
        let (cluster, mut graph) = (start_cluster("1", variables), GraphText::new());
        graph.add_step("bytes", "generate 200000000 1", &[]);
        for (name, file_count) in [("large", 20), ("small", 400), ("aborted", 21)] {
            let command = format!("allocate 500000000 split {file_count}");
            graph.add_step(name, &command, &["bytes"]).set_key("result", "directory");
        }
        graph.set_key("limits", serde_json::json!({"output_bytes": 150_000_000}));
        graph.write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
        assert!(get_text(&output.find_record("aborted"), "error").contains("output_bytes"));
        wait_until("the store to have no temporary file", || {
            let mut entries = cluster.get_node(0).data_directory.join("store").read_dir().unwrap();
            entries.all(|entry| entry.unwrap().path().extension() != Some("tmp".as_ref()))
        });
        ["large", "small"].map(|name| get_text(&output.find_record(name), "result").to_owned())
    });
    assert_eq!(constrained, ample);
}
