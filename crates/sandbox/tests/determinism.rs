//! Sources of nondeterminism in the host: clocks, randomness and float modes.

mod common;

use common::{SANDBOX, Step, create_sandbox, format_command};
use hashfold_sandbox::SandboxOptions;

fn run_probe(commands: &[&str]) -> Vec<String> {
    Step::from_procedure("probe", commands).compute_text().lines().map(String::from).collect()
}

#[test]
fn process_has_no_ambient_state() {
    assert_eq!(
        run_probe(&["program", "env", "stdin", "terminal"]),
        ["procedure", "[]", "\"\"", "false"]
    );
    let mut step = Step::from_procedure("probe", &["env"]);
    step.application.env = vec![("A".into(), "1=2".into()), ("B".into(), String::new())];
    assert_eq!(step.compute_text().trim(), r#"[("A", "1=2"), ("B", "")]"#);
}

#[test]
fn clock_advances_by_calls_and_sleeps() {
    let expected = ["946684800.000001s", "946684800.000002s", "3600.000001s", "946688400.000005s"];
    assert_eq!(run_probe(&["time", "time", "sleep 3600", "time"]), expected);
}

#[test]
fn random_source_is_one_fixed_stream() {
    let expected = blake3::hash(b"hashfold/random/1").to_hex();
    assert_eq!(run_probe(&["random 32"]).concat(), *expected);
    assert_eq!(run_probe(&["random 5", "random 27"]).concat(), *expected);
    assert_eq!(run_probe(&["hash-order"]), ["{8, 0, 6, 5, 7, 2, 9, 1, 4, 3}"]);
}

#[test]
fn log_is_truncated_unobservably() {
    assert_eq!(run_probe(&["log 100000"]), ["100003"]);
    let (_, diagnostic) = Step::from_procedure("probe", &["log 100000", "exit 1"]).expect_failure();
    assert_eq!(diagnostic, "x".repeat(8192 - 3) + "end");
}

/// Returns the errno of a WASI call whose parameters are all `i32`.
fn call_import(name: &str, arguments: &[i32]) -> u8 {
    let parameters = "i32 ".repeat(arguments.len());
    let import = format!(
        r#"(import "wasi_snapshot_preview1" "{name}" (func $f (param {parameters}) (result i32)))"#
    );
    let operands: String = arguments.iter().map(|value| format!("(i32.const {value})")).collect();
    let body = format!("(i32.store (i32.const 16) (call $f {operands}))");
    Step::from_text(&format_command(&import, &body, 1)).compute_bytes_on(&*SANDBOX)[0]
}

#[test]
fn unsupported_or_invalid_call_has_a_fixed_errno() {
    let (badf, fault, inval, notsock, notsup) = (8, 21, 28, 57, 58);
    assert_eq!(call_import("sched_yield", &[]), 0);
    assert_eq!(call_import("proc_raise", &[9]), notsup);
    assert_eq!(call_import("sock_accept", &[1, 0, 0]), notsock);
    assert_eq!(call_import("sock_shutdown", &[9, 0]), badf);
    assert_eq!(call_import("fd_close", &[-1]), badf);
    assert_eq!(call_import("random_get", &[65_530, 7]), fault);
    assert_eq!(call_import("random_get", &[-1, -1]), fault);
    assert_eq!(call_import("args_get", &[0, -1]), fault);
    assert_eq!(call_import("fd_write", &[1, 0, -1, 0]), inval);
    assert_eq!(call_import("poll_oneoff", &[0, 0, 0, 0]), inval);
    assert_eq!(call_import("clock_res_get", &[4, 0]), inval);
}

#[cfg(target_arch = "x86_64")]
mod float_mode {
    use super::*;
    use std::arch::asm;

    const FLUSH_TO_ZERO: u32 = 0x9fc0;
    const ROUND_TOWARD_ZERO: u32 = 0x7f80;

    /// Sets MXCSR, and returns its previous control bits.
    fn swap_mode(mode: u32) -> u32 {
        let mut previous = 0u32;
        // SAFETY: the operands are valid, and `mode` sets no reserved bit.
        unsafe {
            asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &raw mut previous, in(reg) &raw const mode)
        };
        previous & !0x3f
    }

    /// `1p-126 / 2` and `1 / 3`, with operands that `format_operand` makes constant or not.
    fn check_divisions(format_operand: fn(&str) -> String) {
        let [tiny, one, two, three] = ["0x1p-126", "1", "2", "3"].map(format_operand);
        let body = format!(
            "(f32.store (i32.const 16) (f32.div {tiny} {two})) (f32.store (i32.const 20) (f32.div {one} {three}))"
        );
        let identity = "(func $identity (param f32) (result f32) (local.get 0))";
        for mode in [FLUSH_TO_ZERO, ROUND_TOWARD_ZERO] {
            let mut step = Step::from_text(&format_command(identity, &body, 8));
            let sandbox = create_sandbox(SandboxOptions::default());
            // Compiler threads inherit the mode of the thread that starts them.
            let original_mode = swap_mode(mode);
            let bytes = step.compute_bytes_on(&sandbox);
            assert_eq!(swap_mode(original_mode), mode, "the caller's mode is restored");
            assert_eq!(bytes, [0x0040_0000u32, 0x3eaa_aaab].map(u32::to_le_bytes).concat());
        }
    }

    #[test]
    fn mode_of_the_calling_thread_does_not_affect_execution() {
        check_divisions(|value| format!("(call $identity (f32.const {value}))"));
    }

    #[test]
    fn mode_of_the_calling_thread_does_not_affect_constant_folding() {
        check_divisions(|value| format!("(f32.const {value})"));
    }
}
