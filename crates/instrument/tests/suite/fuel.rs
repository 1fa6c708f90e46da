//! The fuel rule of `docs/determinism.md`, the limit, and cancellation.

use crate::engines::{Backend, Control, UNLIMITED};
use hashfold_instrument::CANCELLED_LIMIT;

fn parse_module(items: &str, body: &str) -> (Vec<u8>, Vec<Backend>) {
    let text = format!(
        r#"(module {items} (memory (export "memory") 1) (func (export "run") (local i32) {body}))"#
    );
    let backends = Backend::list_supporting(text.contains("return_call"), text.contains("(tag"));
    (wat::parse_str(text).unwrap(), backends)
}

#[track_caller]
fn check_fuel(items: &str, body: &str, expected_fuel: i64, expected_trap: bool) {
    let (wasm, backends) = parse_module(items, body);
    for backend in backends {
        let observation = backend.run_module(&wasm, UNLIMITED);
        let actual = (observation.fuel, observation.has_trapped);
        assert_eq!(actual, (expected_fuel, expected_trap), "{backend:?}");
        assert_eq!(backend.run_module(&wasm, expected_fuel), observation, "{backend:?}");
        if expected_fuel > 0 {
            let fuel = backend.run_module(&wasm, expected_fuel - 1).fuel;
            assert_eq!(fuel, expected_fuel, "{backend:?}");
        }
    }
}

#[test]
fn structure_is_free() {
    check_fuel("", "nop block loop end end", 0, false);
}

#[test]
fn only_the_taken_branch_is_charged() {
    check_fuel("", "i32.const 0 if i32.const 1 drop i32.const 1 drop else return end", 3, false);
    check_fuel("", "block block i32.const 1 br_table 0 1 end unreachable end", 2, false);
}

#[test]
fn each_iteration_is_charged() {
    let body = "loop local.get 0 i32.const 1 i32.add local.tee 0 i32.const 10 i32.lt_u br_if 0 end";
    check_fuel("", body, 70, false);
}

#[test]
fn canonicalization_is_free() {
    check_fuel("", "i32.const 0 f32.const 0 f32.const 0 f32.div f32.store", 5, false);
}

#[test]
fn calls_include_the_callee() {
    let items = "(func $leaf i32.const 1 drop) (table funcref (elem $leaf))";
    check_fuel(items, "call $leaf i32.const 0 call_indirect i32.const 0 drop", 9, false);
}

#[test]
fn tail_calls_include_the_callee() {
    let items = "(func $count (param i32)
        local.get 0 if local.get 0 i32.const 1 i32.sub return_call $count end)";
    check_fuel(items, "i32.const 100000 call $count", 2 + 6 * 100_000 + 2, false);
}

#[test]
fn a_trap_pays_for_its_whole_segment() {
    let body = "block i32.const 1 drop end i32.const -1 i32.load drop i32.const 1 if return end";
    check_fuel("", body, 7, true);
}

#[test]
fn instructions_after_an_exit_are_not_charged() {
    let items = r#"(import "host" "exit" (func $exit))"#;
    check_fuel(items, "i32.const 1 drop call $exit i32.const 1 drop", 3, true);
}

#[test]
fn the_start_function_is_charged_even_if_it_traps() {
    check_fuel("(func $start i32.const 1 drop) (start $start)", "return", 3, false);
    check_fuel("(func $start i32.const 1 drop unreachable) (start $start)", "return", 3, true);
}

#[test]
fn bulk_instructions_are_charged_by_length() {
    let operands = "i32.const 0 i32.const 0";
    check_fuel("", &format!("{operands} i32.const 807 memory.fill"), 104, false);
    check_fuel("", &format!("{operands} i32.const 800 memory.copy"), 104, false);
    let data = r#"(data $data "0123456789abcdef")"#;
    check_fuel(data, &format!("{operands} i32.const 16 memory.init $data"), 6, false);
    let table = "(table 50 funcref) (elem $items func 0 0 0)";
    check_fuel(table, &format!("{operands} i32.const 50 table.copy"), 54, false);
    check_fuel(table, &format!("{operands} i32.const 3 table.init $items"), 7, false);
    check_fuel(table, "i32.const 0 ref.null func i32.const 20 table.fill", 24, false);
    check_fuel("", &format!("{operands} i32.const -1 memory.fill"), 4 + (1 << 29) - 1, true);
}

#[test]
fn exceptions_keep_the_charges_of_unwound_frames() {
    let items = "(tag $tag) (func $throw i32.const 1 drop throw $tag)
        (func $outer call $throw i32.const 1 drop)";
    let catch_at_block = "block try_table (catch $tag 0) call $outer unreachable end end return";
    check_fuel(items, catch_at_block, 6, false);
    let catch_at_loop = "loop local.get 0 br_if 1 i32.const 1 local.set 0
        try_table (catch_all 0) call $outer end end";
    check_fuel(items, catch_at_loop, 4 + 5 + 2, false);
    let rethrow = "block (result exnref) try_table (catch_all_ref 0) call $outer end return end
        throw_ref";
    check_fuel(items, rethrow, 6, true);
}

/// Each runs forever after it evaluates `{prefix}`.
fn list_infinite_programs(imports: &str, prefix: &str) -> Vec<(Vec<u8>, Vec<Backend>)> {
    let recursion = "(func $fork (param i32) local.get 0 if
        (call $fork (i32.sub (local.get 0) (i32.const 1)))
        (call $fork (i32.sub (local.get 0) (i32.const 1))) end)";
    [
        ("", "loop br 0 end"),
        (recursion, "i32.const 100 call $fork"),
        ("(func $again return_call $again)", "call $again"),
        ("(tag $tag)", "loop try_table (catch_all 0) throw $tag end end"),
        ("(tag $tag)", "loop try_table (catch_all 0) loop br 0 end end end"),
    ]
    .map(|(items, body)| parse_module(&format!("{imports} {items}"), &format!("{prefix} {body}")))
    .into()
}

#[test]
fn the_limit_stops_infinite_programs() {
    for (wasm, backends) in list_infinite_programs("", "") {
        for backend in backends {
            let observation = backend.run_module(&wasm, 10_000);
            assert!(observation.has_trapped, "{backend:?}");
            assert!((10_001..10_300).contains(&observation.fuel), "{backend:?}: {observation:?}");
        }
    }
}

#[test]
fn another_thread_cancels_infinite_programs() {
    let imports = r#"(import "host" "notify" (func $notify))"#;
    for (wasm, backends) in list_infinite_programs(imports, "call $notify") {
        for backend in backends.into_iter().filter(|&backend| backend != Backend::Wasmi) {
            let control = Control::new(backend, UNLIMITED);
            let (sender, receiver) = std::sync::mpsc::channel();
            let notify = move || sender.send(()).unwrap();
            std::thread::scope(|scope| {
                let execution = scope.spawn(|| backend.run_with_control(&wasm, &control, notify));
                receiver.recv().unwrap();
                // Lets the guest enter its loop, so that a load hoisted out of it would hang.
                std::thread::sleep(std::time::Duration::from_millis(5));
                control.set_limit(CANCELLED_LIMIT);
                assert!(execution.join().unwrap().has_trapped, "{backend:?}");
            });
        }
    }
}
