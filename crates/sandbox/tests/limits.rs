//! Limits and cancellation end an execution, and a procedure cannot observe them.

mod common;

use common::{SANDBOX, Step, create_sandbox, expect_value, format_command};
use hashfold_model::{Abort, CodeVariant, Engine, Limit, Limits};
use hashfold_sandbox::{MemoryAllocator, SandboxOptions};

#[track_caller]
fn check_exceeds(step: &mut Step, expected: Limit) {
    assert_eq!(step.execute().result, Err(Abort::Limit(expected)));
}

#[test]
fn recorded_usage_is_exactly_sufficient() {
    let commands =
        ["fill /out/a 300000", "fill /tmp/b 200000", "remove /tmp/b", "fill /tmp/c 200000"];
    let mut step = Step::from_procedure("probe", &commands).with_directory_result();
    let expected = step.execute();
    let hashfold_model::Usage { fuel, output_bytes, memory_bytes, .. } = expected.usage;
    assert_eq!(output_bytes, 300_000, "the result and temporary files count separately");
    let exact = Limits { memory_bytes, fuel, output_bytes };
    step.limits = exact;
    let found = step.execute();
    assert_eq!((expect_value(&found), found.usage), (expect_value(&expected), expected.usage));
    step.limits = Limits { fuel: fuel - 1, ..exact };
    check_exceeds(&mut step, Limit::Fuel(fuel - 1));
    step.limits = Limits { memory_bytes: memory_bytes - 1, ..exact };
    check_exceeds(&mut step, Limit::MemoryBytes(memory_bytes - 1));
    step.limits = Limits { output_bytes: output_bytes - 1, ..exact };
    check_exceeds(&mut step, Limit::OutputBytes(output_bytes - 1));
}

#[test]
fn procedure_that_handles_allocation_failure_is_aborted_under_every_limit() {
    let mut step = Step::from_procedure("probe", &["allocate-all"]);
    for memory_bytes in [0, 1 << 20, 100 << 20, 1 << 30] {
        step.limits.memory_bytes = memory_bytes;
        check_exceeds(&mut step, Limit::MemoryBytes(memory_bytes));
    }
}

#[test]
fn procedure_that_ignores_write_errors_is_aborted() {
    let cases: [&[&str]; 4] = [
        &["fill /out/a 1001"],
        &["fill /tmp/a 1001"],
        &["write /tmp/a x", "edit /tmp/a", "truncate 1000000000000"],
        &["fill /out/a 600", "fill /tmp/b 600", "rename /tmp/b /out/b"],
    ];
    for commands in cases {
        let mut step = Step::from_procedure("probe", commands).with_directory_result();
        step.limits.output_bytes = 1000;
        check_exceeds(&mut step, Limit::OutputBytes(1000));
    }
    let mut step = Step::from_procedure("toolbox", &["generate", "1001", "1"]);
    step.limits.output_bytes = 1000;
    check_exceeds(&mut step, Limit::OutputBytes(1000));
}

#[test]
fn growth_fails_observably_only_beyond_the_modules_own_maximum() {
    let declarations = "(table $bounded 1 2 funcref) (table $unbounded 1 funcref)";
    let grow = |expression: &str| {
        let body = format!("(i32.store (i32.const 16) {expression})");
        let mut step = Step::from_text(&format_command(declarations, &body, 4));
        step.limits.memory_bytes = 100_000;
        step
    };
    for expression in [
        "(memory.grow (i32.const 65536))",
        "(table.grow $bounded (ref.null func) (i32.const 2))",
        "(table.grow $unbounded (ref.null func) (i32.const 1048576))",
    ] {
        assert_eq!(grow(expression).compute_bytes_on(&*SANDBOX), [0xff; 4], "{expression}");
    }
    for expression in [
        "(memory.grow (i32.const 65535))",
        "(table.grow $unbounded (ref.null func) (i32.const 1048575))",
    ] {
        let mut step = grow(expression);
        check_exceeds(&mut step, Limit::MemoryBytes(100_000));
        step.limits.memory_bytes = u64::MAX;
        assert_eq!(step.compute_bytes_on(&*SANDBOX), 1u32.to_le_bytes(), "{expression}");
    }
}

#[test]
fn unbounded_recursion_is_a_limit_on_both_backends_and_on_a_small_thread() {
    let function = "(func $recurse (param i32) (result i32)
        (if (result i32) (local.get 0)
          (then (i32.add (call $recurse (i32.sub (local.get 0) (i32.const 1))) (i32.const 1)))
          (else (i32.const 0))))";
    for code in [CodeVariant::Shared, CodeVariant::Alternate] {
        let create_step = |depth: i32| {
            let body = format!("(i32.store (i32.const 16) (call $recurse (i32.const {depth})))");
            Step { code, ..Step::from_text(&format_command(function, &body, 4)) }
        };
        assert_eq!(create_step(100_000).compute_bytes_on(&*SANDBOX), 100_000u32.to_le_bytes());
        check_exceeds(&mut create_step(-1), Limit::StackBytes(16 << 20));
    }
}

#[test]
fn recursion_that_one_backend_finished_finishes_on_the_other_when_unbounded() {
    // Cranelift removes unused locals and Winch does not. With many, even the larger stack is full.
    for local_count in [8, 1000] {
        let function = format!(
            "(func $recurse (param i32) (result i32) (local {})
              (if (result i32) (local.get 0)
                (then (i32.add (call $recurse (i32.sub (local.get 0) (i32.const 1))) (i32.const 1)))
                (else (i32.const 0))))",
            "i64 ".repeat(local_count)
        );
        let body = "(i32.store (i32.const 16) (call $recurse (i32.const 200000)))";
        let mut step = Step::from_text(&format_command(&function, body, 4));
        let expected = step.execute();
        (step.code, step.limits) = (CodeVariant::Alternate, Limits::UNBOUNDED);
        let found = step.execute();
        assert_eq!((expect_value(&found), found.usage), (expect_value(&expected), expected.usage));
    }
}

#[test]
fn infinite_loop_runs_out_of_fuel() {
    let mut step = Step::from_procedure("toolbox", &["spin", "forever"]);
    step.limits.fuel = 10_000_000;
    check_exceeds(&mut step, Limit::Fuel(10_000_000));
}

#[test]
fn host_calls_are_charged_by_their_length() {
    let import = r#"(import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))"#;
    let body = "(loop $repeat (drop (call $random (i32.const 0) (i32.const 65536))) (br $repeat))";
    let mut step = Step::from_text(&format_command(import, body, 0));
    step.limits.fuel = 100_000_000;
    check_exceeds(&mut step, Limit::Fuel(100_000_000));
}

#[test]
fn cancellation_ends_only_its_group() {
    check_cancellation(MemoryAllocator::Aliased);
    check_cancellation(MemoryAllocator::Pooled);
}

fn check_cancellation(memory_allocator: MemoryAllocator) {
    let sandbox = create_sandbox(SandboxOptions {
        instance_count: 2,
        memory_allocator,
        ..Default::default()
    });
    let mut short_step = Step::from_procedure("toolbox", &["echo", "x"]);
    assert_eq!(short_step.compute_bytes_on(&sandbox), b"x");
    std::thread::scope(|scope| {
        let threads = [1, 2].map(|cancellation_group| {
            let mut step = Step {
                cancellation_group,
                ..Step::from_procedure("toolbox", &["spin", "forever"])
            };
            let sandbox = &sandbox;
            scope.spawn(move || {
                loop {
                    match step.execute_on(sandbox).result {
                        Err(Abort::Transient(_)) => continue,
                        result => return result,
                    }
                }
            })
        });
        // Both loops run once a third execution finds no instance.
        while !matches!(short_step.execute_on(&sandbox).result, Err(Abort::Transient(_))) {
            std::thread::yield_now();
        }
        let [first, second] = threads;
        sandbox.cancel(1);
        assert_eq!(first.join().unwrap(), Err(Abort::Cancelled));
        assert_eq!(short_step.compute_bytes_on(&sandbox), b"x");
        assert!(!second.is_finished());
        sandbox.cancel(2);
        assert_eq!(second.join().unwrap(), Err(Abort::Cancelled));
    });
}

#[test]
fn retained_exceptions_exceed_the_memory_limit() {
    let body = "(local $previous exnref)
        (loop $repeat
          (local.set $previous
            (block $caught (result exnref)
              (try_table (catch_all_ref $caught) (throw $link (local.get $previous)))
              (unreachable)))
          (br $repeat))";
    let mut step = Step::from_text(&format_command("(tag $link (param exnref))", body, 0));
    step.limits.memory_bytes = 1 << 20;
    check_exceeds(&mut step, Limit::MemoryBytes(1 << 20));
}

#[test]
fn recorded_memory_covers_retained_exceptions() {
    let body = "(local $count i32) (local $previous exnref)
        (loop $repeat
          (local.set $previous
            (block $caught (result exnref)
              (try_table (catch_all_ref $caught) (throw $link (local.get $previous)))
              (unreachable)))
          (local.set $count (i32.add (local.get $count) (i32.const 1)))
          (br_if $repeat (i32.lt_u (local.get $count) (i32.const 100000))))";
    let mut step = Step::from_text(&format_command("(tag $link (param exnref))", body, 0));
    let expected = step.execute();
    step.limits.memory_bytes = expected.usage.memory_bytes;
    let found = step.execute();
    assert_eq!((expect_value(&found), found.usage), (expect_value(&expected), expected.usage));
    step.limits.memory_bytes -= 1;
    check_exceeds(&mut step, Limit::MemoryBytes(expected.usage.memory_bytes - 1));
}
