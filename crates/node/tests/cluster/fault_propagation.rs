//! A fault reaches the dependants that its own search cannot find, and no failure evades a check.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::invalidation::{disable_checks, is_faulted, look_up_again, wait_for_faults};
use hashfold_model::{Evidence, Hash, Object, Outcome, StepRecord, rules};
use hashfold_node::{AnswerStatus, JobError, JobOptions, Node};
use hashfold_replication::Effort;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Returns once the cluster has acknowledged that `key` has two outcomes besides any other.
async fn record_conflict(node: &Node, key: Hash) {
    let create_evidence = |node: u32| Evidence {
        outcome: Outcome::Value(Object::from_blob(format!("wrong {node}")).handle()),
        node,
    };
    let record = StepRecord { evidence: (0..2).map(create_evidence).collect(), ..<_>::default() };
    node.replication().write_step_records(vec![(key, record)]).await.unwrap();
}

/// The modules, and the step `shared` with its computation hash, which is also its resolved key.
async fn create_shared_step(cluster: &mut Cluster) -> (Vec<Value>, Hash) {
    let lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        json!({"name": "text", "text": "same"}),
        create_step("shared", "toolbox", "length", &["text"]),
    ];
    let key = parse_graph(&lines).compute_hashes()[0];
    (lines, key)
}

fn add_salt(mut step: Value, salt: impl ToString) -> Value {
    step["salt"] = salt.to_string().into();
    step
}

fn create_waiter(name: &str, inputs: &[&str]) -> Value {
    let inputs = Value::from_iter(inputs.iter().map(|input| ("other", *input)));
    json!({"name": name, "procedure": "recursion", "args": ["try"], "inputs": inputs,
        "thunks": {"0": "shared"}})
}

#[tokio::test(start_paused = true)]
async fn dependant_whose_edge_is_unreachable_is_never_ok() {
    for dependence in ["resolved key", "await"] {
        let mut cluster = Cluster::start_with_options(7, disable_checks).await;
        let (mut lines, key) = create_shared_step(&mut cluster).await;
        lines.push(create_step("unrelated", "toolbox", "sum 7", &[]));
        for index in 0..200 {
            let [source, middle] = ["source", "middle"].map(|name| format!("{name}-{index}"));
            match dependence {
                "await" => lines.push(add_salt(create_waiter(&middle, &[]), index)),
                _ => lines.extend([
                    add_salt(create_step(&source, "toolbox", "echo same", &[]), index),
                    create_step(&middle, "toolbox", "length", &[&source]),
                ]),
            }
            let command = format!("sum {index}");
            lines.push(create_step(&index.to_string(), "toolbox", &command, &[&middle]));
        }
        let mut answers = cluster.run_checked(&lines).await.outputs;
        answers.retain(|answer| answer.computation != key);
        // The three holders of the key's record, unless they also have the job's inputs.
        let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
        let mut stopped_nodes = view.select_holders(key.get_prefix()).to_vec();
        if stopped_nodes.iter().all(|node| *node < 3) {
            stopped_nodes = vec![4, 5, 6];
        }
        stopped_nodes.into_iter().for_each(|node| cluster.crash_node(node));
        sleep(Duration::from_secs(10)).await;
        record_conflict(cluster.get_gateway(), key).await;

        let keys = Vec::from_iter(answers[1..].iter().map(|answer| answer.computation));
        let looking_up = async {
            loop {
                match cluster.get_gateway().jobs.lookup_results(TENANT, &keys).await {
                    Err(JobError::Unavailable(_)) => {}
                    result => return result.unwrap(),
                }
            }
        };
        let lookups = timeout(Duration::from_secs(120), looking_up).await.unwrap();
        let ok_count = lookups.iter().filter(|answer| answer.get_result().is_some()).count();
        assert_eq!(ok_count, 0, "dependence = {dependence}");
        wait_for_faults(&cluster, |faults| {
            faults.is_sweep_over(&faults.get_invalidation_version())
        })
        .await;
        assert_eq!(look_up_again(&cluster, TENANT, &answers[..1]).await, answers[..1]);
    }
}

#[tokio::test(start_paused = true)]
async fn parent_that_is_recorded_before_during_or_after_a_fault_is_faulted() {
    let mut cluster = Cluster::start_with_options(5, disable_checks).await;
    let (mut lines, _) = create_shared_step(&mut cluster).await;
    for delay_us in (-20_000i64..40_000).step_by(1500).chain([-60_000_000]) {
        lines.truncate(4);
        lines[3]["salt"] = delay_us.to_string().into();
        let key = parse_graph(&lines).compute_hashes()[0];
        lines.push(create_waiter("earlier", &["text"]));
        cluster.run_checked(&lines).await;
        // One new parent awaits the key. The other resolves to the key of the earlier waiter.
        lines.truncate(4);
        lines.extend([
            add_salt(create_step("source", "toolbox", "echo same", &[]), delay_us),
            create_waiter("resolving", &["source"]),
            create_waiter("awaiting", &[]),
        ]);
        let node = cluster.nodes[&3].clone();
        let wait = |delay_us: i64| sleep(Duration::from_micros(delay_us.max(0) as u64));
        let faulting = async {
            wait(delay_us).await;
            record_conflict(&node, key).await;
        };
        let running = async {
            wait(-delay_us).await;
            cluster.run_lines(&lines).await.outputs
        };
        let ((), answers) = tokio::join!(biased; faulting, running);
        assert_eq!(answers.len(), 2);
        assert!(delay_us > -60_000_000 || answers.iter().all(is_faulted), "{answers:?}");
        let mut faults = node.control().subscribe_faults();
        let waiting = faults.wait_for(|faults| {
            answers.iter().all(|answer| is_faulted(answer) || faults.contains(&answer.computation))
        });
        let result = timeout(Duration::from_secs(120), waiting).await;
        assert!(result.is_ok(), "delay_us = {delay_us}: {answers:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn check_that_outlasts_the_recorded_fuel_is_a_fault() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        (options.check_rate, options.execution_timeout) = (0.0, Duration::from_millis(1));
    })
    .await;
    let module = cluster.upload_module("toolbox").await;
    let [short, long] = ["echo done", "spin 3000000 echo done"]
        .map(|command| [module.clone(), create_step("step", "toolbox", command, &[])]);
    let short_key = cluster.run_checked(&short).await.outputs[0].computation;
    // What a machine leaves that skipped the loop.
    let replication = cluster.get_gateway().replication();
    let record = replication.read_step_records(&[short_key], Effort::Thorough).await.remove(0);
    let record = StepRecord { origins: <_>::default(), ..record.unwrap() };
    let key = parse_graph(&long).compute_hashes()[0];
    replication.write_step_records(vec![(key, record)]).await.unwrap();
    assert!(cluster.run_lines(&long).await.outputs[0].get_result().is_some());
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap();
    assert!(is_faulted(&answer), "{answer:?}");

    let slow = [module, create_step("step", "toolbox", "spin 3000001 echo done", &[])];
    let key = cluster.run_checked(&slow).await.outputs[0].computation;
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap();
    assert!(answer.get_result().is_some(), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn failure_is_withheld_if_a_budget_stops_its_job_before_the_checks() {
    let mut cluster = Cluster::start_with_options(5, disable_checks).await;
    let mut failing = create_step("failing", "toolbox", "exit 3", &[]);
    failing["output"] = true.into();
    let mut dependant = create_step("dependant", "toolbox", "increment", &["failing"]);
    dependant["output"] = true.into();
    let mut last = create_step("last", "toolbox", "spin 900000 sum", &["step-99"]);
    last["output"] = true.into();
    let mut lines = vec![cluster.upload_module("toolbox").await, failing, dependant];
    lines.push(create_step("step-0", "toolbox", "spin 900000 sum 1", &[]));
    for index in 1..100 {
        let [name, input] = [index, index - 1].map(|index| format!("step-{index}"));
        lines.push(create_step(&name, "toolbox", "spin 900000 increment", &[&input]));
    }
    lines.push(last);
    let options = JobOptions { execute_twice: true, budget: Some(100), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let answers = cluster.wait_for_report(job).await.outputs;
    for answer in &answers {
        let is_withheld = matches!(&answer.status, AnswerStatus::Failed(e) if e.contains("budget"));
        assert!(is_withheld, "{answer:?}");
    }
    assert_eq!(look_up_again(&cluster, TENANT, &answers).await[0].status, AnswerStatus::NotFound);
}

#[tokio::test(start_paused = true)]
async fn new_step_that_hits_the_key_of_a_faulted_waiter_is_faulted() {
    let mut cluster = Cluster::start_with_options(7, disable_checks).await;
    let (mut lines, key) = create_shared_step(&mut cluster).await;
    // No node has both inputs, so the worker looks the key up before it executes the step.
    for (name, holder) in [("left", 0), ("right", 3)] {
        lines.push(cluster.upload_blob(name, vec![holder as u8; 4 << 20], holder).await);
    }
    let create_step_with_inputs = |name: &str, source: &str| {
        let mut step = create_waiter(name, &[source]);
        (step["inputs"]["left"], step["inputs"]["right"]) = ("left".into(), "right".into());
        step
    };
    lines.push(create_step_with_inputs("earlier", "text"));
    cluster.run_checked(&lines).await;
    record_conflict(cluster.get_gateway(), key).await;
    sleep(Duration::from_secs(60)).await;
    lines.pop();
    lines.push(create_step("source", "toolbox", "echo same", &[]));
    lines.push(create_step_with_inputs("resolving", "source"));
    let answers = cluster.run_lines(&lines).await.outputs;
    assert!(answers.len() == 1 && is_faulted(&answers[0]), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn check_whose_tail_calls_leave_the_recorded_chain_and_never_end_is_a_fault() {
    // With several nodes, `verify` has another node execute a reduction that has no record.
    for (node_count, recorded_command) in [(1, "square 1"), (3, "square 1"), (3, "countdown 1")] {
        let mut cluster = Cluster::start_with_options(node_count, |options| {
            (options.check_rate, options.thunk_limit) = (0.0, 200);
        })
        .await;
        let module = cluster.upload_module("recursion").await;
        let create_lines = |command| [module.clone(), create_step("s", "recursion", command, &[])];
        let endless = create_lines("diverge 0");
        let report = cluster.run_checked(&create_lines(recorded_command)).await;
        let [finite_keys, keys] =
            [report.outputs[0].computation, parse_graph(&endless).compute_hashes()[0]]
                .map(|key| [key, rules::compute_tail_call_key(&key)]);
        // What a machine leaves that returned a value, or another thunk.
        let replication = cluster.get_gateway().replication();
        let records = replication.read_step_records(&finite_keys, Effort::Thorough).await;
        let records = keys.into_iter().zip(records).filter_map(|(key, record)| {
            let parents = Vec::from_iter((key != keys[0]).then_some(keys[0]));
            Some((key, StepRecord { origins: <_>::default(), parents, ..record? }))
        });
        replication.write_step_records(records.collect()).await.unwrap();
        assert!(cluster.run_lines(&endless).await.outputs[0].get_result().is_some());
        let verifying = cluster.get_gateway().jobs.verify_step(TENANT, keys[0], false);
        let answer = timeout(Duration::from_secs(600), verifying).await.unwrap().unwrap();
        assert!(is_faulted(&answer), "{answer:?}");

        let key = cluster.run_checked(&create_lines("countdown 150")).await.outputs[0].computation;
        let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap();
        assert!(answer.get_result().is_some(), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lookup_shows_the_fault_of_a_dependant_whose_job_follows_the_review() {
    let mut cluster = Cluster::start_with_options(5, disable_checks).await;
    let (mut lines, key) = create_shared_step(&mut cluster).await;
    cluster.run_lines(&lines).await;
    record_conflict(cluster.get_gateway(), key).await;
    sleep(Duration::from_secs(120)).await;
    let fault_count = cluster.get_gateway().control().subscribe_faults().borrow().count();
    lines.push(create_step("dependant", "toolbox", "increment", &["shared"]));
    let answer = cluster.run_lines(&lines).await.outputs.remove(0);
    assert!(matches!(answer.status, AnswerStatus::DeterminismFault(_)), "{answer:?}");
    let (keys, other_tenant) = ([answer.computation], cluster.create_tenant("other").await);
    for node in cluster.nodes.values() {
        let status = node.jobs.lookup_results(TENANT, &keys).await.unwrap().remove(0).status;
        assert!(matches!(status, AnswerStatus::DeterminismFault(_)), "the lookup gives {status:?}");
        let answers = node.jobs.lookup_results(other_tenant, &keys).await.unwrap();
        assert_eq!(answers[0].status, AnswerStatus::NotFound);
        assert_eq!(node.control().subscribe_faults().borrow().count(), fault_count);
    }
}
