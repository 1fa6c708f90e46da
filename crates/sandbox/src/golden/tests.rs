//! The whole corpus on every engine configuration.

use super::wasmi_engine::WasmiEngine;
use super::{Case, MANIFEST, SEPARATOR, list_cases, run_self_test};
use crate::{Backend, NanCanonicalization, Sandbox, SandboxOptions};
use hashfold_model::{CodeVariant, Engine};
use std::path::{Path, PathBuf};

fn get_path(file_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(file_name)
}

fn load_module(case: &Case) -> Vec<u8> {
    wat::parse_file(get_path(case.command.split(' ').next().unwrap())).unwrap()
}

fn create_sandbox(backend: Backend, nan_canonicalization: NanCanonicalization) -> Sandbox {
    let options =
        SandboxOptions { instance_count: 1, backend, nan_canonicalization, ..Default::default() };
    Sandbox::new(options).unwrap()
}

#[track_caller]
fn check_cases(engine: &dyn Engine, cases: impl Iterator<Item = Case>) {
    let mut differences = String::new();
    for case in cases {
        let actual = case.execute_module(&load_module(&case), engine, CodeVariant::Shared);
        if actual != case.expected {
            differences += &format!("{}{SEPARATOR}{actual}\n", case.command);
        }
    }
    assert!(differences.is_empty(), "these lines differ from the manifest:\n{differences}");
}

#[test]
fn cranelift_matches() {
    check_cases(&create_sandbox(Backend::Cranelift, NanCanonicalization::Deferred), list_cases());
}

#[test]
fn built_in_canonicalization_matches() {
    check_cases(&create_sandbox(Backend::Cranelift, NanCanonicalization::BuiltIn), list_cases());
}

#[test]
fn baseline_cpu_features_match() {
    let sandbox = create_sandbox(Backend::CraneliftBaseline, NanCanonicalization::Deferred);
    check_cases(&sandbox, list_cases());
}

#[test]
fn winch_matches() {
    check_cases(&create_sandbox(Backend::Winch, NanCanonicalization::Deferred), list_cases());
}

/// The sandbox silently falls back to Cranelift, which would make `winch_matches` vacuous.
#[test]
#[cfg(target_arch = "x86_64")]
fn winch_compiles_all_but_exceptions_and_tail_calls() {
    let options = SandboxOptions { instance_count: 1, ..Default::default() };
    let kind =
        crate::runtime::RuntimeKind { uses_winch: true, uses_pool: false, is_fallback: false };
    let runtime = crate::runtime::Runtime::new(kind, &options).unwrap();
    let mut names: Vec<_> =
        list_cases().map(|case| case.command.split(' ').next().unwrap()).collect();
    names.dedup();
    names.retain(|name| {
        let wasm = wat::parse_file(get_path(name)).unwrap();
        let instrumented = crate::compiler::instrument_command(
            &wasm,
            hashfold_instrument::ControlMemory::SharedImport,
            &options,
        )
        .unwrap();
        crate::compiler::compile_artifact(&instrumented, &runtime, &options).is_err()
    });
    assert_eq!(names, ["tail_calls.wat", "exceptions.wat"]);
}

#[test]
fn wasmi_matches() {
    // wasmi does not implement exception handling.
    check_cases(&WasmiEngine, list_cases().filter(|case| !case.command.starts_with("exceptions")));
}

#[test]
fn the_self_test_passes() {
    run_self_test(&create_sandbox(Backend::Cranelift, NanCanonicalization::Deferred)).unwrap();
}

/// wasmi computes in the calling thread's float mode, which the sandbox would reset.
#[test]
#[cfg(target_arch = "x86_64")]
fn the_self_test_detects_a_wrong_float_mode() {
    run_self_test(&WasmiEngine).unwrap();
    let (flush_to_zero, round_toward_zero) = (0x9fc0u32, 0x7f80u32);
    for mode in [flush_to_zero, round_toward_zero] {
        // SAFETY: all exceptions stay masked, and only the engine under test computes with floats.
        unsafe { std::arch::asm!("ldmxcsr [{}]", in(reg) &mode) };
        let result = run_self_test(&WasmiEngine);
        crate::float_mode::reset_float_mode();
        assert!(result.unwrap_err().to_string().contains("failed the determinism self-test"));
    }
}

#[test]
#[ignore = "writes the expectations of new cases, which end in `=> ?`, and golden/quick.wasm"]
fn record_new_cases() {
    let sandbox = create_sandbox(Backend::Cranelift, NanCanonicalization::BuiltIn);
    let mut manifest = MANIFEST.to_owned();
    for case in list_cases().filter(|case| case.expected == "?") {
        let actual = case.execute_module(&load_module(&case), &sandbox, CodeVariant::Shared);
        assert!(!actual.starts_with("abort"), "{}: {actual}", case.command);
        let prefix = format!("\n{}{SEPARATOR}", case.command);
        manifest = manifest.replace(&format!("{prefix}?"), &format!("{prefix}{actual}"));
    }
    std::fs::write(get_path("semantics-1.txt"), manifest).unwrap();
    std::fs::write(get_path("quick.wasm"), load_module(&list_cases().next().unwrap())).unwrap();
}
