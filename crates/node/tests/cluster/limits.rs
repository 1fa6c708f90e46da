//! The wall-time timeout, and budgets of jobs whose executions are aborted or created at run time.

mod disk_reserve;
mod full_disks;
mod memory;
mod placement;
mod requests;
mod sizes;

use crate::harness::{Cluster, create_step, get_error, parse_graph};
use hashfold_node::{JobOptions, JobReport};
use serde_json::{Value, json};
use std::time::Duration;

async fn run_with_budget(cluster: &mut Cluster, lines: &[Value], budget: u64) -> JobReport {
    let options = JobOptions { budget: Some(budget), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    cluster.wait_for_report(job).await
}

#[tokio::test(start_paused = true)]
async fn step_that_outlasts_its_timeout_is_retried_until_it_finishes_at_the_same_price() {
    let mut prices = Vec::new();
    let mut strict = Cluster::start_with_options(3, |options| {
        options.execution_timeout = Duration::from_millis(1);
    })
    .await;
    let mut default = Cluster::start(3).await;
    for cluster in [&mut strict, &mut default] {
        let module = cluster.upload_module("toolbox").await;
        let lines = [module, create_step("slow", "toolbox", "spin 3000000 echo done", &[])];
        prices.push(cluster.run_checked(&lines).await.status.totals.price);
    }
    // The step takes between 16 and 64 ms.
    assert_eq!(strict.sum_loads(|load| load.timeout_count), 3);
    assert_eq!((default.sum_loads(|load| load.timeout_count), prices[0]), (0, prices[1]));
}

#[tokio::test(start_paused = true)]
async fn budget_stops_an_endless_execution() {
    let mut cluster = Cluster::start(3).await;
    let module = cluster.upload_module("toolbox").await;
    let lines = [module, create_step("endless", "toolbox", "spin forever", &[])];
    let report = run_with_budget(&mut cluster, &lines, 20).await;
    assert!(get_error(&report, 0).contains("budget of 20"), "{report:?}");
    assert_eq!(report.status.totals.price, 0);
}

#[tokio::test(start_paused = true)]
async fn executions_that_exceed_a_limit_are_free_but_count_toward_the_budget() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..500 {
        let command = format!("spin forever {index}");
        lines.push(create_step(&format!("step-{index}"), "toolbox", &command, &[]));
        lines[index + 1]["limits"] = json!({"fuel": 10_000_000});
    }
    let report = run_with_budget(&mut cluster, &lines, 100).await;
    let stopped_count = (0..500).filter(|i| get_error(&report, *i).contains("budget")).count();
    assert!(stopped_count > 400, "{stopped_count}");
    assert!(cluster.sum_loads(|load| load.execution_count) < 100);
    assert_eq!(report.status.totals.price, 0);
}

#[tokio::test(start_paused = true)]
async fn budget_stops_tail_calls_and_awaits_within_one_step() {
    for command in ["diverge 0", "cycle", "await-each 5000", "await-nested 1000"] {
        let mut cluster = Cluster::start(3).await;
        let module = cluster.upload_module("recursion").await;
        let lines = [module, create_step("step", "recursion", command, &[])];
        let report = run_with_budget(&mut cluster, &lines, 30).await;
        assert!(get_error(&report, 0).contains("budget of 30"), "{command}: {report:?}");
        let expected_price = if command.starts_with("await") { 30 } else { 0 };
        assert_eq!(report.status.totals.price, expected_price, "{command}");
    }
}

#[tokio::test(start_paused = true)]
async fn exact_budget_suffices_and_memoized_tail_calls_do_not_count() {
    for command in ["await-nested 200", "await-all 200", "countdown 200"] {
        let mut cluster = Cluster::start(3).await;
        let module = cluster.upload_module("recursion").await;
        let mut lines = [module, create_step("step", "recursion", command, &[])];
        let price = {
            let mut other = Cluster::start(1).await;
            other.upload_module("recursion").await;
            other.run_lines(&lines).await.status.totals.price
        };
        let report = run_with_budget(&mut cluster, &lines, price).await;
        cluster.assert_answers(&lines, &report);
        assert_eq!(report.status.totals.price, price, "{command}");

        lines[1]["salt"] = json!("another root");
        let report = run_with_budget(&mut cluster, &lines, 10).await;
        cluster.assert_answers(&lines, &report);
    }
}
