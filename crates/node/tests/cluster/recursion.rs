//! A recursion with shared thunks stays memoized when its job cannot use earlier records.

use crate::harness::{Cluster, create_step, parse_graph};
use crate::limit_scope::run_as_other_tenant;
use hashfold_node::JobOptions;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

/// A procedure whose argument is the character `'A' + N`. It awaits itself with `N - 1` and then
/// with `N - 2`, and reads both values. For `N < 2` it uses over a million units of fuel instead.
/// With `has_demands`, each thunk with `N > 0` has the one with `N = 0` as a strict argument.
pub async fn upload_fibonacci(cluster: &mut Cluster, has_demands: bool) -> Value {
    let has_demands = u32::from(has_demands);
    let module = format!(
        r#"(module
          (import "wasi_snapshot_preview1" "args_get" (func $get_args (param i32 i32) (result i32)))
          (import "hashfold" "get_procedure" (func $get_procedure (result i32)))
          (import "hashfold" "create_application" (func $apply (param i32) (result i32)))
          (import "hashfold" "await_handles" (func $await (param i32 i32 i32)))
          (import "hashfold" "read_blob" (func $read (param i32 i64 i32 i32) (result i32)))
          (import "hashfold" "create_blob" (func $create_blob (param i32 i32) (result i32)))
          (import "hashfold" "set_result" (func $set_result (param i32)))
          (memory (export "memory") 1)
          ;; The argument's string is at 0, the application at 32, and its binding at 96.
          (data (i32.const 0) "\10\00\00\00\01")
          (data (i32.const 40) "\01")
          (data (i32.const 52) "\60")
          (data (i32.const 96) "\70\00\00\00\05")
          (data (i32.const 112) "/in/0")
          (func $create_thunk (param $argument i32) (result i32) (local $binding_count i32)
            (local.set $binding_count
              (i32.and (i32.const {has_demands}) (i32.ne (local.get $argument) (i32.const 65))))
            (if (local.get $binding_count)
              (then (i32.store (i32.const 104) (call $create_thunk (i32.const 65)))))
            (i32.store8 (i32.const 16) (local.get $argument))
            (i32.store (i32.const 32) (call $get_procedure))
            (i32.store (i32.const 56) (local.get $binding_count))
            (call $apply (i32.const 32)))
          (func $read_thunk (param $argument i32)
            (i32.store (i32.const 20) (call $create_thunk (local.get $argument)))
            (call $await (i32.const 20) (i32.const 1) (i32.const 20))
            (drop (call $read (i32.load (i32.const 20)) (i64.const 0) (i32.const 24) (i32.const 1))))
          (func (export "_start") (local $argument i32) (local $index i32)
            (drop (call $get_args (i32.const 128) (i32.const 256)))
            (local.set $argument (i32.load8_u (i32.load (i32.const 132))))
            (if (i32.lt_u (local.get $argument) (i32.const 67))
              (then (loop $spin
                (local.set $index (i32.add (local.get $index) (i32.const 1)))
                (br_if $spin (i32.lt_u (local.get $index) (i32.const 300000)))))
              (else
                (call $read_thunk (i32.sub (local.get $argument) (i32.const 1)))
                (call $read_thunk (i32.sub (local.get $argument) (i32.const 2)))))
            ;; The value is too large to travel with a report.
            (call $set_result (call $create_blob (i32.load (i32.const 132)) (i32.const 40000)))))"#
    );
    cluster.upload_blob("fibonacci", wat::parse_str(module).unwrap(), 0).await
}

pub fn create_fibonacci_step(index: u8) -> Value {
    json!({"name": "root", "procedure": "fibonacci", "args": [char::from(b'A' + index)]})
}

fn count_executions(cluster: &Cluster) -> u64 {
    cluster.sum_loads(|load| load.execution_count)
}

#[tokio::test(start_paused = true)]
async fn recursion_stays_memoized_when_the_cost_of_a_hit_is_unreachable() {
    for (has_demands, execute_twice) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start(7).await;
        let lines = [
            cluster.upload_module("recursion").await,
            upload_fibonacci(&mut cluster, has_demands).await,
            create_fibonacci_step(20),
            create_step("wide", "recursion", "await-all 400", &[]),
        ];
        let expected = run_as_other_tenant(&cluster, &lines).await.status.totals;
        [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
        sleep(Duration::from_secs(5)).await;
        let earlier_count = count_executions(&cluster);
        let options = JobOptions { execute_twice, ..JobOptions::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        let totals = report.status.totals;
        assert_eq!(
            (totals.price, totals.execution_count),
            (expected.price, expected.execution_count)
        );
        let execution_count = count_executions(&cluster) - earlier_count;
        let max_count = if execute_twice { 4000 } else { 1000 };
        assert!(execution_count < max_count, "{execution_count} executions of 422 thunks");
    }
}

#[tokio::test(start_paused = true)]
async fn recursion_stays_memoized_when_its_values_are_recomputed() {
    for has_demands in [false, true] {
        let mut cluster = Cluster::start(5).await;
        let module = upload_fibonacci(&mut cluster, has_demands).await;
        cluster.run_checked(&[module.clone(), create_fibonacci_step(20)]).await;
        for node in 0..5 {
            cluster.crash_node(node);
            cluster.start_node(node).await;
            cluster.wait_until_ready().await;
        }
        cluster.run_checked(&[module, create_fibonacci_step(21)]).await;
        let execution_count = count_executions(&cluster);
        assert!((20..400).contains(&execution_count), "{execution_count} executions of 22 thunks");
    }
}
