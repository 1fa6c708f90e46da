//! A step that has an outcome can be executed again, whatever the limits of the job that names it.

use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_model::Hash;
use hashfold_node::JobOptions;
use serde_json::{Value, json};

fn limit_step(mut step: Value, limits: Value) -> Value {
    step["limits"] = limits;
    step
}

async fn assert_verifiable(cluster: &Cluster, computation: Hash) {
    for covers_ancestry in [false, true] {
        let answer =
            cluster.get_gateway().jobs.verify_step(TENANT, computation, covers_ancestry).await;
        assert!(answer.as_ref().is_ok_and(|answer| answer.get_result().is_some()), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn step_that_exceeded_a_limit_in_its_first_job_is_verified() {
    let mut cluster = Cluster::start(3).await;
    let module = cluster.upload_module("toolbox").await;
    for (command, limits) in [
        ("allocate 20000000 echo 41", json!({"memory_bytes": 16 << 20})),
        ("spin 100000 echo 41", json!({"fuel": 1000})),
        ("echo 41", json!({"output_bytes": 1})),
    ] {
        let step = create_step("a", "toolbox", command, &[]);
        let mut lines = [
            module.clone(),
            limit_step(step.clone(), limits),
            create_step("b", "toolbox", "increment", &["a"]),
        ];
        assert!(get_error(&cluster.run_lines(&lines).await, 0).contains("exceeded the limit"));
        lines[1] = step;
        cluster.run_checked(&lines).await;
        for computation in parse_graph(&lines).compute_hashes() {
            assert_verifiable(&cluster, computation).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn inner_step_is_verified_through_a_later_job_after_its_first_is_released() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = [
        cluster.upload_module("toolbox").await,
        create_step("a", "toolbox", "allocate 20000000 echo 41", &[]),
        create_step("b", "toolbox", "increment", &["a"]),
    ];
    let first_job = cluster.run_checked(&lines).await.status.job;
    // The second job has only memo hits, so it writes no record and passes with any limit.
    lines[1]["limits"] = json!({"memory_bytes": 16 << 20});
    assert!(cluster.run_lines(&lines).await.outputs[0].get_result().is_some());
    cluster.get_gateway().retention.release_job(TENANT, first_job).await.unwrap();
    assert_verifiable(&cluster, parse_graph(&lines).compute_hashes()[0]).await;
}

#[tokio::test(start_paused = true)]
async fn step_whose_thunk_was_a_memo_hit_under_larger_limits_is_verified() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        create_step("large", "toolbox", "allocate 20000000 echo 41", &[]),
    ];
    cluster.run_checked(&lines).await;
    lines.push(cluster.upload_module("recursion").await);
    lines.push(json!({"name": "waiter", "procedure": "recursion", "args": ["try"],
                      "thunks": {"0": "large"}, "limits": {"memory_bytes": 16 << 20}}));
    let report = cluster.run_lines(&lines).await;
    assert_verifiable(&cluster, report.outputs[0].computation).await;

    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    lines[3]["salt"] = json!("new");
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let report = cluster.wait_for_report(job).await;
    assert!(report.outputs[0].get_result().is_some(), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn recursion_that_memo_hits_kept_below_the_await_depth_is_verified() {
    let mut cluster = Cluster::start(1).await;
    let module = cluster.upload_module("recursion").await;
    let mut outputs = Vec::new();
    for command in ["await-nested 2100", "await-nested 4200"] {
        let lines = [module.clone(), create_step("step", "recursion", command, &[])];
        outputs = cluster.run_lines(&lines).await.outputs;
    }
    assert_verifiable(&cluster, outputs[0].computation).await;
}

#[tokio::test(start_paused = true)]
async fn largest_limits_of_a_graph_do_not_lift_the_await_depth() {
    let mut cluster = Cluster::start(1).await;
    let limits = json!({"memory_bytes": u64::MAX, "fuel": u64::MAX, "output_bytes": u64::MAX});
    let step = limit_step(create_step("step", "recursion", "await-nested 4200", &[]), limits);
    let lines = [cluster.upload_module("recursion").await, step];
    assert!(get_error(&cluster.run_lines(&lines).await, 0).contains("await_depth"));
}

#[tokio::test(start_paused = true)]
async fn failed_argument_of_a_tail_call_is_an_outcome_that_a_procedure_can_handle() {
    let mut cluster = Cluster::start(3).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        cluster.upload_module("branch").await,
        cluster.upload_module("recursion").await,
        json!({"name": "true", "text": "true"}),
        create_step("failing", "toolbox", "exit 3", &[]),
        create_step("consumer", "toolbox", "increment", &["failing"]),
        json!({"name": "caller", "procedure": "branch", "inputs": {"condition": "true"},
               "thunks": {"then": "consumer", "else": "consumer"}, "output": true}),
        json!({"name": "handler", "procedure": "recursion", "args": ["try"],
               "thunks": {"0": "caller"}, "output": true}),
    ];
    let report = cluster.run_checked(&lines).await;
    let error = get_error(&report, 0);
    assert!(error.contains("an argument of a tail call failed"), "{error}");
    assert!(error.contains("exit status 3"), "{error}");
    assert_verifiable(&cluster, report.outputs[1].computation).await;
}
