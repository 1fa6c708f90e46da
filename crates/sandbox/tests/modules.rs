//! Validation of modules, the classification of traps, and the caches of compiled code.

mod common;

use common::{SANDBOX, Step, create_sandbox, expect_value, format_command};
use hashfold_model::{Abort, CodeVariant, Completion, Engine, Failure, Outcome, TrapKind};
use hashfold_sandbox::{Backend, NanCanonicalization, SandboxOptions};
use std::path::{Path, PathBuf};

#[track_caller]
fn check_invalid(mut step: Step, expected_text: &str) {
    let (failure, diagnostic) = step.expect_failure();
    assert_eq!(failure, Failure::InvalidModule);
    assert!(diagnostic.contains(expected_text), "{expected_text:?} is not in {diagnostic:?}");
}

fn create_command(declarations: &str, body: &str) -> Step {
    Step::from_text(&format!(r#"(module {declarations} (func (export "_start") {body}))"#))
}

#[test]
fn rust_command_runs_on_every_backend_with_equal_usage() {
    let step = Step::from_procedure("toolbox", &["concatenate", "c"]);
    let mut step = step.with_blob("/in/0", "a").with_blob("/in/1", "b");
    assert_eq!(step.compute_text(), "abc");
    let expected = step.execute();
    for backend in [Backend::CraneliftBaseline, Backend::Winch] {
        let found =
            step.execute_on(&create_sandbox(SandboxOptions { backend, ..Default::default() }));
        assert_eq!((&found.result, found.usage), (&expected.result, expected.usage), "{backend:?}");
    }
}

#[test]
fn failed_command_reports_exit_status_and_standard_error() {
    let (failure, diagnostic) =
        Step::from_procedure("toolbox", &["exit", "7", "no data"]).expect_failure();
    assert_eq!((failure, diagnostic.trim()), (Failure::Exit(7), "no data"));
}

#[test]
fn invalid_module_has_a_diagnostic_that_names_the_cause() {
    check_invalid(Step::from_module("#!/bin/sh\n"), "");
    check_invalid(Step::from_module(b"\0asm\x0d\0\x01\0"), "component");
    check_invalid(Step::from_text(r#"(module (func (export "_initialize")))"#), "_start");
    check_invalid(
        Step::from_text(r#"(module (func (export "_start") (param i32)))"#),
        "no parameters",
    );
    check_invalid(create_command(r#"(import "env" "log" (func))"#, ""), r#""log" from "env""#);
    check_invalid(create_command(r#"(import "hashfold" "open" (func))"#, ""), "hashfold::open");
    let wrong_type = r#"(import "wasi_snapshot_preview1" "fd_close" (func))"#;
    check_invalid(create_command(wrong_type, ""), "fd_close");
    check_invalid(create_command("(table 2000000 funcref)", ""), "2000000 elements");
    check_invalid(create_command(&"(table 1 funcref)".repeat(9), ""), "9 tables");
    let mut step = create_command("", "");
    step.module = step.host.add_tree([("module", step.module)]);
    check_invalid(step, "is a tree");
}

/// The deferred canonicalization takes the function's last local, and the built-in one takes none.
#[test]
fn validity_does_not_depend_on_the_compiler_options() {
    let locals = format!("(local {})", "f32 ".repeat(49_999));
    let body = locals + "(f32.store (i32.const 0) (f32.sqrt (f32.load (i32.const 0))))";
    for nan_canonicalization in [NanCanonicalization::Deferred, NanCanonicalization::BuiltIn] {
        let sandbox = create_sandbox(SandboxOptions { nan_canonicalization, ..Default::default() });
        let result = create_command("(memory 1)", &body).execute_on(&sandbox).result;
        assert_eq!(result, Ok(Completion::Outcome(Outcome::Failure(Failure::InvalidModule))));
    }
}

#[test]
fn feature_outside_the_allowlist_is_rejected() {
    let vector = "(v128.const i64x2 0 0)";
    let relaxed_simd = format!("(drop (f32x4.relaxed_madd {vector} {vector} {vector}))");
    check_invalid(create_command("", &relaxed_simd), "relaxed SIMD");
    check_invalid(create_command("(memory 1 1 shared)", ""), "thread");
    check_invalid(create_command("(memory 1)", "(drop (i32.atomic.load (i32.const 0)))"), "thread");
    check_invalid(create_command("(memory i64 1)", ""), "memory64");
    check_invalid(create_command("(memory 1) (memory 1)", ""), "multiple memories");
    check_invalid(create_command("(type (struct))", ""), "gc");
}

#[test]
fn trap_kind_is_equal_on_both_backends() {
    let declarations = "(memory 1) (table 2 funcref) (type $t (func)) (func $f (param i32)) (elem (i32.const 1) $f)";
    let cases = [
        ("", "unreachable", TrapKind::Unreachable),
        ("", "(drop (i32.load (i32.const 65533)))", TrapKind::MemoryOutOfBounds),
        (r#"(data (i32.const 65536) "x")"#, "", TrapKind::MemoryOutOfBounds),
        ("", "(call_indirect (type $t) (i32.const 2))", TrapKind::TableOutOfBounds),
        ("", "(call_indirect (type $t) (i32.const 0))", TrapKind::IndirectCall),
        ("", "(call_indirect (type $t) (i32.const 1))", TrapKind::IndirectCall),
        ("", "(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", TrapKind::IntegerOverflow),
        ("", "(drop (i32.trunc_f32_s (f32.const 1e20)))", TrapKind::IntegerOverflow),
        ("", "(drop (i32.rem_u (i32.const 1) (i32.const 0)))", TrapKind::IntegerDivisionByZero),
        ("", "(drop (i32.trunc_f32_s (f32.const nan)))", TrapKind::InvalidConversion),
        ("", "(throw_ref (ref.null exn))", TrapKind::NullReference),
        ("(tag $e)", "(throw $e)", TrapKind::UncaughtException),
        ("(func $s unreachable) (start $s)", "", TrapKind::Unreachable),
    ];
    for (more_declarations, body, expected) in cases {
        let mut step = create_command(&format!("{declarations} {more_declarations}"), body);
        for code in [CodeVariant::Shared, CodeVariant::Alternate] {
            step.code = code;
            assert_eq!(
                step.expect_failure().0,
                Failure::Trap(expected),
                "{more_declarations}{body}"
            );
        }
    }
}

#[test]
fn caught_exceptions_do_not_accumulate_in_memory() {
    let body = "(local $count i32)
        (loop $repeat
          (local.set $count
            (block $caught (result i32)
              (try_table (catch $e $caught) (throw $e (i32.add (local.get $count) (i32.const 1))))
              unreachable))
          (br_if $repeat (i32.lt_u (local.get $count) (i32.const 200000))))
        (i32.store (i32.const 16) (local.get $count))";
    let mut step = Step::from_text(&format_command("(tag $e (param i32))", body, 4));
    step.limits.memory_bytes = 1 << 20;
    assert_eq!(step.compute_bytes_on(&*SANDBOX), 200_000u32.to_le_bytes());
    assert_eq!(step.execute().usage.memory_bytes, 1 << 16);
}

fn create_numbered_step(number: u32) -> Step {
    Step::from_text(&format_command(
        "",
        &format!("(i32.store (i32.const 16) (i32.const {number}))"),
        4,
    ))
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn disk_cache_replaces_compilation_only_if_its_checksum_matches() {
    let directory = tempfile::tempdir().unwrap();
    let options =
        SandboxOptions { cache_directory: Some(directory.path().into()), ..Default::default() };
    let mut step = create_numbered_step(1);
    let expected = expect_value(&step.execute_on(&create_sandbox(options.clone())));
    let mut step_without_module = step.clone();
    step_without_module.host.objects.clear();
    let mut execute_from_cache =
        || step_without_module.execute_on(&create_sandbox(options.clone()));
    assert_eq!(expect_value(&execute_from_cache()), expected);

    let [path] = &list_files(directory.path())[..] else { panic!("expected one artifact") };
    let mut bytes = std::fs::read(path).unwrap();
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(execute_from_cache().result, Err(Abort::MissingObject(step.module)));
    assert_eq!(expect_value(&step.execute_on(&create_sandbox(options.clone()))), expected);
    assert_eq!(expect_value(&execute_from_cache()), expected);
}

#[test]
fn caches_stay_within_their_capacities() {
    let directory = tempfile::tempdir().unwrap();
    let capacity_bytes = 64 << 10;
    let sandbox = create_sandbox(SandboxOptions {
        cache_directory: Some(directory.path().into()),
        module_cache_bytes: capacity_bytes,
        disk_cache_bytes: capacity_bytes,
        ..Default::default()
    });
    let mut steps: Vec<_> = (0..20).map(create_numbered_step).collect();
    for index in 0..steps.len() {
        assert_eq!(steps[index].compute_bytes_on(&sandbox), (index as u32).to_le_bytes());
        assert!(sandbox.is_prepared(&steps[0].module.hash), "a module in use is not evicted");
    }
    assert!(sandbox.is_prepared(&steps[19].module.hash));
    assert!(!sandbox.is_prepared(&steps[1].module.hash));
    let disk_bytes: u64 =
        list_files(directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((1..=capacity_bytes).contains(&disk_bytes), "disk_bytes = {disk_bytes}");
}

#[test]
fn concurrent_executions_compile_a_module_once() {
    let sandbox = create_sandbox(SandboxOptions::default());
    let count_module_reads = || {
        let mut step = Step::from_procedure("toolbox", &["echo", "x"]);
        assert_eq!(step.compute_bytes_on(&sandbox), b"x");
        step.host.read_hashes.len()
    };
    let read_count: usize = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|_| scope.spawn(count_module_reads)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert_eq!(read_count, 1);
}

#[test]
fn module_over_100_megabytes_runs() {
    const DATA_BYTES: u32 = 100 << 20;
    // LEB128 in its longest form.
    let encode_length = |value: u32| {
        [0, 7, 14, 21, 28].map(|shift| (value >> shift) as u8 & 0x7f | u8::from(shift < 28) << 7)
    };
    let body = format!("(i32.store8 (i32.const 16) (i32.load8_u (i32.const {})))", DATA_BYTES - 1);
    let text = format_command("", &body, 1).replace(r#""memory") 1"#, r#""memory") 1600"#);
    let mut wasm = wat::parse_str(text).unwrap();
    // A data section with one segment at address 0.
    wasm.extend(
        [
            &[11][..],
            &encode_length(DATA_BYTES + 10),
            &[1, 0, 0x41, 0, 0x0b],
            &encode_length(DATA_BYTES),
        ]
        .concat(),
    );
    wasm.resize(wasm.len() + DATA_BYTES as usize, 7);
    assert_eq!(
        Step::from_module(wasm).compute_bytes_on(&create_sandbox(SandboxOptions::default())),
        [7]
    );
}
