//! Reused linear memories start zeroed, keep their bytes when they grow, and have exact bounds.

mod common;

use common::{Step, create_sandbox, format_command};
use hashfold_model::{Completion, Failure, Limits, Outcome, TrapKind};
use hashfold_sandbox::{Backend, MemoryAllocator, Sandbox, SandboxOptions};

const PAGE_BYTES: u32 = 1 << 16;

fn check_every_configuration(check: impl Fn(&Sandbox)) {
    for memory_allocator in [MemoryAllocator::Aliased, MemoryAllocator::Pooled] {
        for backend in [Backend::Cranelift, Backend::Winch] {
            println!("{memory_allocator:?}, {backend:?}");
            check(&create_sandbox(SandboxOptions {
                instance_count: 1,
                backend,
                memory_allocator,
                ..Default::default()
            }));
        }
    }
}

/// A command that grows its memory page by page to `argc` pages. It traps with `unreachable` unless
/// each new page is zero, and each page later holds what it wrote at `offset`, then every `stride`
/// bytes. Finally it runs `ending`.
fn create_growing_step(memory_limits: &str, offset: u32, stride: u32, ending: &str) -> Step {
    Step::from_text(&format!(
        r#"(module
          (import "wasi_snapshot_preview1" "args_sizes_get" (func $get_sizes (param i32 i32) (result i32)))
          (memory (export "memory") {memory_limits})
          (func $get_end (result i32) (i32.mul (memory.size) (i32.const {PAGE_BYTES})))
          (func (export "_start") (local $page_count i32) (local $address i32)
            (drop (call $get_sizes (i32.const 0) (i32.const 4)))
            (local.set $page_count (i32.load (i32.const 0)))
            (local.set $address (i32.const {offset}))
            (loop $write
              (if (i32.ge_u (local.get $address) (call $get_end))
                (then (drop (memory.grow (i32.const 1)))))
              (if (i32.load (local.get $address)) (then unreachable))
              (i32.store (local.get $address) (local.get $address))
              (local.set $address (i32.add (local.get $address) (i32.const {stride})))
              (br_if $write (i32.lt_u (local.get $address) (i32.mul (local.get $page_count) (i32.const {PAGE_BYTES})))))
            (loop $read
              (local.set $address (i32.sub (local.get $address) (i32.const {stride})))
              (if (i32.ne (i32.load (local.get $address)) (local.get $address)) (then unreachable))
              (br_if $read (i32.gt_u (local.get $address) (i32.const {offset}))))
            (drop (i32.load8_u (i32.sub (call $get_end) (i32.const 1))))
            {ending}))"#
    ))
}

#[track_caller]
fn execute_with_page_count(
    step: &mut Step,
    sandbox: &Sandbox,
    page_count: usize,
) -> Option<Failure> {
    step.application.args = vec![String::new(); page_count - 1];
    let execution = step.execute_on(sandbox);
    assert_eq!(execution.usage.memory_bytes, page_count as u64 * u64::from(PAGE_BYTES));
    match execution.result.unwrap() {
        Completion::Outcome(Outcome::Failure(failure)) => Some(failure),
        _ => None,
    }
}

#[test]
fn access_beyond_the_size_traps_after_any_earlier_size() {
    check_every_configuration(|sandbox| {
        // A declared maximum below 4 GiB makes compiled code assume a fixed base address.
        for memory_limits in ["1", "1 300", "1 65535", "1 65536"] {
            let mut step =
                create_growing_step(memory_limits, 8, 4096, "(drop (i32.load8_u (call $get_end)))");
            for page_count in [3, 1, 300, 2, 129, 128, 127, 60, 1, 200, 40] {
                let failure = execute_with_page_count(&mut step, sandbox, page_count);
                assert_eq!(
                    failure,
                    Some(Failure::Trap(TrapKind::MemoryOutOfBounds)),
                    "{page_count}"
                );
            }
        }
    });
}

#[test]
fn sparse_writes_are_zeroed_over_many_executions() {
    check_every_configuration(|sandbox| {
        // Each module allocates host pages that the earlier ones did not touch.
        let mut steps: Vec<_> = (0..16)
            .map(|index| create_growing_step("1", 8 + 4096 * index, PAGE_BYTES, ""))
            .collect();
        for index in 0..5000 {
            let step = &mut steps[index / 100 % 16];
            assert_eq!(execute_with_page_count(step, sandbox, 1 + index * 7 % 11), None, "{index}");
        }
    });
}

#[test]
fn large_memories_are_zeroed_whether_their_pages_are_kept_or_freed() {
    // A write at offset 8 of each page makes a block count as used, and one at 2048 does not.
    let mut steps = [8, 2048].map(|offset| create_growing_step("1", offset, 4096, ""));
    for resident_memory_bytes in [0, 6 << 20, 64 << 20] {
        let sandbox =
            create_sandbox(SandboxOptions { resident_memory_bytes, ..Default::default() });
        for (index, page_count) in [200, 200, 161, 400, 129, 400, 400, 200].into_iter().enumerate()
        {
            for step_index in [0, 0, 1, 1, index % 2] {
                let failure = execute_with_page_count(&mut steps[step_index], &sandbox, page_count);
                assert_eq!(failure, None, "{page_count} pages, budget {resident_memory_bytes}");
            }
        }
    }
}

#[test]
fn data_segments_and_tables_of_another_module_are_not_visible() {
    // The modules sum 12 MiB, which is more than stays resident, and then write all of it.
    let body = "(local $address i32) (local $sum i64)
        (drop (memory.grow (i32.const 191)))
        (loop $sum_words
          (local.set $sum (i64.add (local.get $sum) (i64.load (local.get $address))))
          (local.set $address (i32.add (local.get $address) (i32.const 8)))
          (br_if $sum_words (i32.lt_u (local.get $address) (i32.const 0xc00000))))
        (if (i32.eqz (ref.is_null (table.get (i32.const 0)))) (then unreachable))
        (table.set (i32.const 0) (ref.func $write))
        (memory.fill (i32.const 0) (i32.const 0xa5) (i32.const 0xc00000))
        (i64.store (i32.const 16) (local.get $sum))";
    check_every_configuration(|sandbox| {
        // There are more modules than pooled slots, so that slots change their module.
        for value in (1..=16u8).cycle().take(32) {
            let address = 4096 * u32::from(value - 1);
            let declarations = format!(
                r#"(table 1 funcref) (elem declare func $write) (data (i32.const {address}) "\{value:02x}")"#
            );
            let mut step = Step::from_text(&format_command(&declarations, body, 8));
            assert_eq!(step.compute_bytes_on(sandbox), u64::from(value).to_le_bytes());
        }
    });
}

#[test]
fn whole_address_space_is_usable_and_guarded() {
    let grow = "(drop (memory.grow (i32.const 65535)))";
    let create_step = |body: &str| {
        let mut step = Step::from_text(&format_command("", body, 1));
        step.limits.memory_bytes = 1 << 32;
        step
    };
    check_every_configuration(|sandbox| {
        let body = format!(
            "{grow} (i32.store8 (i32.const -1) (i32.const 7)) (i32.store8 (i32.const 16) (i32.load8_u offset=0xffffffff (i32.const 0)))"
        );
        assert_eq!(create_step(&body).compute_bytes_on(sandbox), [7]);
        for (prefix, offset) in [grow, ""].into_iter().flat_map(|prefix| {
            [1, 1 << 24, 1 << 25, 1 << 26, u32::MAX].map(|offset| (prefix, offset))
        }) {
            let address = "(i32.sub (i32.load (i32.const 0)) (i32.const 1))";
            let execution =
                create_step(&format!("{prefix} (drop (i32.load8_u offset={offset} {address}))"))
                    .execute_on(sandbox);
            let trap = Failure::Trap(TrapKind::MemoryOutOfBounds);
            assert_eq!(
                execution.result,
                Ok(Completion::Outcome(Outcome::Failure(trap))),
                "offset {offset}"
            );
        }
    });
}

#[test]
fn growth_is_visible_after_an_exception_or_a_tail_call() {
    let declarations = "(tag $grown)
        (func $grow (drop (memory.grow (i32.const 1))))
        (func $grow_and_throw (call $grow) (throw $grown))
        (func $grow_in_tail_call (return_call $grow))";
    let body = "(i32.store (i32.const 16) (i32.const 5))
        (block $caught (try_table (catch $grown $caught) (call $grow_and_throw)))
        (i32.store (i32.const 0x10000) (i32.load (i32.const 16)))
        (call $grow_in_tail_call)
        (i32.store (i32.const 0x20000) (i32.load (i32.const 0x10000)))
        (i32.store8 (i32.const 17) (i32.load8_u (i32.const 0x20000)))";
    let step = Step::from_text(&format_command(declarations, body, 2));
    check_every_configuration(|sandbox| assert_eq!(step.clone().compute_bytes_on(sandbox), [5, 5]));
}

#[test]
fn allocator_changes_no_usage_and_reserves_no_export_name() {
    let declarations = r#"(func (export "hashfold:control:0")) (table 3 funcref)"#;
    for text in [format_command(declarations, "", 4), r#"(module (func (export "_start")))"#.into()]
    {
        let expected = Step::from_text(&text).execute();
        common::expect_value(&expected);
        check_every_configuration(|sandbox| {
            let mut step = Step::from_text(&text);
            step.limits.memory_bytes = expected.usage.memory_bytes;
            let execution = step.execute_on(sandbox);
            assert_eq!((&execution.result, execution.usage), (&expected.result, expected.usage));
        });
    }
}

#[cfg(target_os = "linux")]
#[test]
fn large_data_segment_is_mapped_and_restored_after_writes() {
    const DATA_BYTES: usize = 16 << 20;
    let count_page_faults = || {
        // SAFETY: the structure consists of integers, and `getrusage` fills it.
        unsafe {
            let mut usage = std::mem::zeroed::<libc::rusage>();
            assert_eq!(libc::getrusage(libc::RUSAGE_THREAD, &mut usage), 0);
            usage.ru_minflt as usize
        }
    };
    let mut step = Step::from_text(&format!(
        r#"(module (memory (export "memory") 256) (data (i32.const 0) "{}")
          (func (export "_start")
            (if (i32.ne (i32.load8_u (i32.const 9000000)) (i32.const 97)) (then unreachable))
            (i32.store8 (i32.const 9000000) (i32.const 0))))"#,
        "a".repeat(DATA_BYTES)
    ));
    common::expect_value(&step.execute());
    let start_count = count_page_faults();
    common::expect_value(&step.execute());
    let fault_count = count_page_faults() - start_count;
    assert!(fault_count < DATA_BYTES / 4096 / 4, "fault_count = {fault_count}");
}

/// Each body traps unless it finds the initial state, and then changes that state.
#[test]
fn no_state_of_an_instance_reaches_its_next_execution() {
    let check_global = |value_type: &str, initial: &str, is_changed: &str, changed: &str| {
        let declaration = format!("(global $g (mut {value_type}) ({initial}))");
        (declaration, format!("(if ({is_changed}) (then unreachable)) (global.set $g ({changed}))"))
    };
    let check_table = |change: &str| {
        let declarations = "(table $t 2 funcref) (elem (i32.const 1) $f)".to_owned();
        let is_changed = "(i32.or (i32.ne (table.size $t) (i32.const 2)) \
            (i32.eqz (ref.is_null (table.get $t (i32.const 0)))))";
        (declarations, format!("(if {is_changed} (then unreachable)) {change}"))
    };
    let check_memory =
        "(if (i32.ne (i32.load8_u (i32.const 700)) (i32.const 97)) (then unreachable))
        (if (i32.load8_u (i32.const 701)) (then unreachable))
        (i32.store16 (i32.const 700) (i32.const -1))";
    let with_spoofed_export = |(declarations, body): (String, String)| {
        (declarations + r#"(global (export "hashfold:global:1") (mut i32) (i32.const 0))"#, body)
    };
    let set_element = "(table.set $t (i32.const 0) (ref.func $f))";
    for (declarations, body) in [
        check_global("i32", "i32.const 7", "i32.ne (global.get $g) (i32.const 7)", "i32.const 8"),
        check_global(
            "f64",
            "f64.const -nan:0x1",
            "i64.ne (i64.reinterpret_f64 (global.get $g)) (i64.const 0xfff0000000000001)",
            "f64.const 1",
        ),
        check_global("v128", "v128.const i64x2 0 0", "v128.any_true (global.get $g)", "v128.const i64x2 0 1"),
        check_global("funcref", "ref.null func", "i32.eqz (ref.is_null (global.get $g))", "ref.func $f"),
        check_table(set_element),
        check_table("(drop (table.grow $t (ref.null func) (i32.const 1)))"),
        check_table("(table.fill $t (i32.const 0) (ref.func $f) (i32.const 1))"),
        check_table("(table.copy $t $t (i32.const 0) (i32.const 1) (i32.const 1))"),
        with_spoofed_export(check_table(set_element)),
        (
            "(table 1 funcref) (elem $e func $f)".into(),
            "(table.init $e (i32.const 0) (i32.const 0) (i32.const 1)) (elem.drop $e)".into(),
        ),
        (
            r#"(data $d "a")"#.into(),
            "(memory.init $d (i32.const 0) (i32.const 0) (i32.const 1)) (data.drop $d)".into(),
        ),
        (r#"(data (i32.const 700) "a")"#.into(), check_memory.into()),
        (
            "(start $start) (func $start (i32.store (i32.const 700) (i32.add (i32.load (i32.const 700)) (i32.const 97))))"
                .into(),
            check_memory.into(),
        ),
    ] {
        let mut step = Step::from_text(&format!(
            r#"(module (memory (export "memory") 1) (func $f (export "f")) {declarations}
              (func (export "_start") {body}
                (if (i32.ne (memory.grow (i32.const 2)) (i32.const 1)) (then unreachable))))"#
        ));
        let expected = step.execute();
        common::expect_value(&expected);
        // An execution that stops early leaves its instance in another state.
        for limits in [
            Limits::default(),
            Limits { fuel: expected.usage.fuel - 1, ..Limits::default() },
            Limits { memory_bytes: 100_000, ..Limits::default() },
            Limits { memory_bytes: 1, ..Limits::default() },
        ] {
            step.limits = limits;
            assert_eq!(step.execute().result.is_ok(), limits == Limits::default(), "{body}");
            step.limits = Limits::default();
            let execution = step.execute();
            assert_eq!((&execution.result, execution.usage), (&expected.result, expected.usage), "{body}");
        }
    }
}
