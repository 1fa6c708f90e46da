//! Each step runs under its own limits, however it is bound and whatever other tenants have run.

use crate::harness::{Cluster, create_step, get_error, parse_graph};
use crate::recursion::{create_fibonacci_step, upload_fibonacci};
use hashfold_control::Command;
use hashfold_model::{JobId, TenantId};
use hashfold_node::{JobOptions, JobReport};
use hashfold_replication::Effort;
use serde_json::{Value, json};
use std::time::Duration;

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
            (call $await (i32.const 0) (i32.const 1) (i32.const 0))
            (call $set_result (i32.load (i32.const 0)))"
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

pub async fn run_as_other_tenant(cluster: &Cluster, lines: &[Value]) -> JobReport {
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

#[tokio::test(start_paused = true)]
async fn consumer_does_not_answer_another_tenant_whose_lazy_step_has_lower_limits() {
    for call in ["await", "tail"] {
        let mut cluster = Cluster::start(3).await;
        let mut lines = create_lazy_graph(&mut cluster, call, false).await;
        assert_succeeded(&cluster.run_checked(&lines).await);
        lines[2] = with_fuel(lines[2].take(), LOW_FUEL);
        assert_exceeds_fuel(&run_as_other_tenant(&cluster, &lines).await);
    }
}

fn assert_succeeded(report: &JobReport) {
    assert!(report.outputs.iter().all(|output| output.get_result().is_some()), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn recursion_on_paid_thunks_beyond_its_limits_finds_its_own_results() {
    for has_demands in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let module = upload_fibonacci(&mut cluster, has_demands).await;
        assert_succeeded(&cluster.run_checked(&[module.clone(), create_fibonacci_step(6)]).await);
        let lines = [module, with_fuel(create_fibonacci_step(22), LOW_FUEL)];
        assert_succeeded(&cluster.run_lines(&lines).await);
        let execution_count = cluster.sum_loads(|load| load.execution_count);
        assert!(execution_count < 200, "{execution_count} executions of 23 thunks");
        assert_exceeds_fuel(&run_as_other_tenant(&cluster, &lines).await);
    }
}

/// Of two costs, a record keeps the one with less memory, even if it has more fuel.
#[tokio::test(start_paused = true)]
async fn recursion_finds_its_own_results_in_records_that_keep_another_tenants_limits() {
    let mut cluster = Cluster::start(3).await;
    let module = upload_fibonacci(&mut cluster, false).await;
    let mut step = create_fibonacci_step(18);
    step["limits"] = json!({"memory_bytes": 1 << 30, "fuel": 1u64 << 50});
    cluster.run_checked(&[module.clone(), step]).await;
    assert_succeeded(&run_as_other_tenant(&cluster, &[module, create_fibonacci_step(18)]).await);
    let execution_count = cluster.sum_loads(|load| load.execution_count);
    assert!(execution_count < 300, "{execution_count} executions of 19 thunks");
}

#[tokio::test(start_paused = true)]
async fn node_loads_the_limits_of_lazy_steps_once_for_a_job() {
    const STEP_COUNT: u64 = 300;
    let mut cluster = Cluster::start(3).await;
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for index in 0..STEP_COUNT {
        let name = format!("lazy-{index}");
        let step = create_step(&name, "toolbox", &format!("sum {index}"), &[]);
        lines.push(with_fuel(step, LOW_FUEL + index));
        lines.push(json!({"name": format!("consumer-{index}"), "procedure": "recursion",
            "args": ["try"], "thunks": [name]}));
    }
    assert_succeeded(&cluster.run_checked(&lines).await);
    assert!((1..=3).contains(&cluster.sum_loads(|load| load.limits_table_load_count)));
}

#[tokio::test(start_paused = true)]
async fn created_thunk_does_not_take_the_limits_of_an_equal_lazy_step() {
    let commands = [("countdown 2", "countdown 1"), ("await-each 2", "square 1")];
    for (command, lazy_command) in commands {
        for is_received in [false, true] {
            let mut cluster = Cluster::start(3).await;
            let mut lines = vec![
                cluster.upload_module("recursion").await,
                with_fuel(create_step("equal", "recursion", lazy_command, &[]), 1),
                create_step("other", "recursion", "square 9", &[]),
                create_step("holder", "recursion", "square 8", &[]),
                create_step("creator", "recursion", command, &[]),
            ];
            lines[3]["thunks"] = json!(["equal", "other"]);
            lines[4]["thunks"] = json!([if is_received { "equal" } else { "other" }]);
            assert_succeeded(&cluster.run_lines(&lines).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn paid_thunk_is_recomputed_without_limits_while_its_executor_is_down() {
    for (call, has_demand) in [("await", false), ("await", true), ("tail", false), ("direct", true)]
    {
        let mut cluster = Cluster::start(5).await;
        let mut lines = create_lazy_graph(&mut cluster, call, false).await;
        // Only a selection of the large value is returned, so the value stays on its executor.
        let inputs: &[&str] = if has_demand { &["input"] } else { &[] };
        lines[2] = create_step("expensive", "toolbox", "spin 3000000 generate 2000000 1", inputs);
        let consumer = lines.pop().unwrap();
        lines.extend(has_demand.then(|| create_step("input", "toolbox", "echo 5", &[])));
        let mut first_lines = lines.clone();
        first_lines.push(json!({"name": "head", "select": "expensive", "offset": 0, "length": 1}));
        assert_succeeded(&cluster.run_lines(&first_lines).await);

        lines[2] = with_fuel(lines[2].take(), LOW_FUEL);
        if has_demand {
            // Another computation hash with the same resolved key.
            lines[3] = create_step("input", "toolbox", "sum 5", &[]);
        }
        let source = if call == "direct" { "expensive" } else { "consumer" };
        lines.extend((call != "direct").then(|| with_fuel(consumer, LOW_FUEL)));
        lines.push(json!({"name": "byte", "select": source, "offset": 1, "length": 1}));
        let graph = parse_graph(&first_lines);
        let head = graph.labels().iter().find(|label| label.is_output).unwrap().step;
        let key = graph.compute_hashes()[graph.iterate_demands(head).next().unwrap() as usize];
        let replication = cluster.get_gateway().replication();
        let record = replication.read_step_records(&[key], Effort::Thorough).await.pop().flatten();
        cluster.crash_node(record.unwrap().find_hit(&[]).unwrap().node);
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_succeeded(&cluster.run_lines(&lines).await);
    }
}
