//! Each step runs under its own limits, however it is bound and whatever other tenants have run.

use crate::harness::{Cluster, create_step, get_error, parse_graph};
use hashfold_control::Command;
use hashfold_model::{JobId, TenantId};
use hashfold_node::{JobOptions, JobReport};
use serde_json::{Value, json};

const OTHER_TENANT: TenantId = TenantId(1);
/// Enough for every step but one that runs `EXPENSIVE_COMMAND`.
const LOW_FUEL: u64 = 1_000_000;
const EXPENSIVE_COMMAND: &str = "spin 3000000 echo 7";

fn with_fuel(mut line: Value, fuel: u64) -> Value {
    line["limits"] = json!({"fuel": fuel});
    line
}

fn assert_exceeds_fuel(report: &JobReport) {
    assert!(get_error(report, 0).contains("exceeded the limit fuel = 1000000"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn lazy_step_and_its_ancestors_run_under_their_own_limits() {
    for (call, is_ancestor) in [("await", false), ("await", true), ("tail", false), ("tail", true)]
    {
        for (step_fuel, consumer_fuel) in [(1 << 40, LOW_FUEL), (LOW_FUEL, 1 << 40)] {
            let mut cluster = Cluster::start(3).await;
            let mut lines = create_lazy_graph(&mut cluster, call, is_ancestor).await;
            lines[2] = with_fuel(lines[2].take(), step_fuel);
            lines[3] = with_fuel(lines[3].take(), consumer_fuel);
            let report = cluster.run_checked(&lines).await;
            match step_fuel {
                LOW_FUEL => assert_exceeds_fuel(&report),
                _ => assert!(report.outputs[0].get_result().is_some(), "{report:?}"),
            }
        }
    }
}

/// Line 2 is the expensive step, and line 3 is a consumer that awaits or tail-calls it, or calls a
/// step that demands it.
async fn create_lazy_graph(cluster: &mut Cluster, call: &str, is_ancestor: bool) -> Vec<Value> {
    // The lazy argument has handle 2.
    let body = match call {
        "await" => {
            "(i32.store (i32.const 0) (i32.const 2))
            (call $await (i32.const 0) (i32.const 1) (i32.const 0))"
        }
        _ => "(call $set_result (i32.const 2))",
    };
    let module = format!(
        r#"(module
          (import "hashfold" "await_handles" (func $await (param i32 i32 i32)))
          (import "hashfold" "set_result" (func $set_result (param i32)))
          (memory (export "memory") 1)
          (func (export "_start") {body}))"#
    );
    let target = if is_ancestor { "descendant" } else { "expensive" };
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_blob("caller", wat::parse_str(module).unwrap(), 0).await,
        create_step("expensive", "toolbox", EXPENSIVE_COMMAND, &[]),
        json!({"name": "consumer", "procedure": "caller", "thunks": [target]}),
    ];
    lines.extend(is_ancestor.then(|| create_step(target, "toolbox", "increment", &["expensive"])));
    lines
}

async fn run_as_other_tenant(cluster: &Cluster, lines: &[Value]) -> JobReport {
    let (node, job) = (cluster.get_gateway(), JobId([0xff; 16]));
    node.control().propose(Command::CreateTenant { name: "other".into() }).await.unwrap();
    cluster.grant_objects(OTHER_TENANT).await;
    let description = parse_graph(lines).encode().into();
    node.jobs.submit_job(OTHER_TENANT, job, description, JobOptions::default()).await.unwrap();
    node.jobs.wait_for_report(OTHER_TENANT, job).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn paid_hit_under_low_limits_does_not_answer_another_tenant() {
    let mut cluster = Cluster::start(3).await;
    let module = cluster.upload_module("toolbox").await;
    let create_lines = |input_command, fuel| {
        let step = create_step("step", "toolbox", EXPENSIVE_COMMAND, &["input"]);
        [module.clone(), create_step("input", "toolbox", input_command, &[]), with_fuel(step, fuel)]
    };
    cluster.run_checked(&create_lines("echo 5", 1 << 40)).await;
    let lines = create_lines("sum 5", LOW_FUEL);
    assert!(cluster.run_lines(&lines).await.outputs[0].get_result().is_some());
    assert_exceeds_fuel(&run_as_other_tenant(&cluster, &lines).await);
}

#[tokio::test(start_paused = true)]
async fn caller_of_a_paid_or_less_limited_thunk_does_not_answer_another_tenant() {
    for (call, is_paid) in [("await", false), ("await", true), ("tail", false), ("tail", true)] {
        let mut cluster = Cluster::start(3).await;
        let mut lines = create_lazy_graph(&mut cluster, call, false).await;
        if is_paid {
            cluster.run_checked(&[lines[0].clone(), lines[2].clone()]).await;
            lines[2] = with_fuel(lines[2].take(), LOW_FUEL);
        }
        lines[3] = with_fuel(lines[3].take(), LOW_FUEL);
        assert!(cluster.run_lines(&lines).await.outputs[0].get_result().is_some());
        lines[2] = with_fuel(lines[2].take(), LOW_FUEL);
        assert_exceeds_fuel(&run_as_other_tenant(&cluster, &lines).await);
    }
}
