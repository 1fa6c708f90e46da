//! The feature allowlist, and the isolation of the added items from the guest.

use hashfold_instrument::{Error, Options, instrument_module};

fn instrument_text(text: &str) -> Result<Vec<u8>, Error> {
    instrument_module(&wat::parse_str(text).unwrap(), &Options::default())
}

#[track_caller]
fn check_invalid(items: &str, expected_message: &str) {
    match instrument_text(&format!("(module {items})")) {
        Err(Error::Invalid(message)) => assert!(message.contains(expected_message), "{message}"),
        other => panic!("{items}: {other:?}"),
    }
}

#[test]
fn features_outside_the_allowlist_are_rejected() {
    check_invalid("(memory 1 1 shared)", "threads");
    check_invalid("(memory 1) (func i32.const 0 i32.atomic.load drop)", "threads");
    check_invalid("(memory i64 1)", "memory64");
    check_invalid("(table i64 1 funcref)", "memory64");
    check_invalid("(memory 1) (memory 1)", "multiple memories");
    check_invalid("(memory 1 (pagesize 1))", "page size");
    check_invalid("(type (struct))", "gc");
    check_invalid("(type $t (func)) (func (param (ref $t)))", "function references");
    check_invalid("(func try end)", "legacy");
    let relaxed = "(func (param v128) local.get 0 i32x4.relaxed_trunc_f32x4_s drop)";
    check_invalid(relaxed, "relaxed SIMD");
    let wide = "(func i64.const 0 i64.const 0 i64.mul_wide_u drop drop)";
    check_invalid(wide, "wide arithmetic");
}

#[test]
fn the_guest_cannot_refer_to_added_items() {
    check_invalid("(func global.get 0 drop)", "unknown global");
    check_invalid("(func local.get 0 drop)", "unknown local");
    check_invalid("(func i32.const 0 i64.load drop)", "unknown memory");
    for items in [
        r#"(import "hashfold:instrument" "control" (memory 1 1))"#,
        r#"(func (export "hashfold:start"))"#,
        r#"(global (export "hashfold:fuel") i64 (i64.const 0))"#,
    ] {
        let result = instrument_text(&format!("(module {items})"));
        assert!(matches!(result, Err(Error::ReservedName(_))), "{items}: {result:?}");
    }
}

#[test]
fn other_file_types_are_named() {
    let options = Options::default();
    assert_eq!(instrument_module(b"\0asm\x0d\0\x01\0", &options), Err(Error::Component));
    assert_eq!(instrument_module(b"print('hello')", &options), Err(Error::NotWebAssembly));
    assert_eq!(instrument_module(b"", &options), Err(Error::NotWebAssembly));
}

#[test]
fn a_function_without_room_for_the_counter_is_rejected() {
    let error = instrument_text(&format!("(module (func (local {})))", "i32 ".repeat(50_000)));
    let expected = "function 0 has local_count = 50001 after instrumentation; the maximum is 50000";
    assert_eq!(error.unwrap_err().to_string(), expected);
}

/// `invalid module` is memoized, so a new parser must draw each of these lines where it is now.
#[test]
fn size_limits_of_semantics_version_1_are_unchanged() {
    type CreateItems = fn(usize) -> String;
    let cases: [(usize, CreateItems); 8] = [
        (49_999, |count| format!("(func (local {}))", "i32 ".repeat(count))),
        (1000, |count| format!("(type (func (param {})))", "i32 ".repeat(count))),
        (1000, |count| format!("(type (func (result {})))", "i32 ".repeat(count))),
        (100_000, |count| format!("(func (export {:?}))", "a".repeat(count))),
        (100_000, |count| "(data)".repeat(count)),
        (100_000, |count| "(elem func)".repeat(count)),
        (100, |count| "(table 0 funcref)".repeat(count)),
        (10_000, |count| format!("(func (try_table {}))", "(catch_all 0)".repeat(count))),
    ];
    for (index, (max_count, create_items)) in cases.into_iter().enumerate() {
        let is_valid =
            |count| instrument_text(&format!("(module {})", create_items(count))).is_ok();
        assert_eq!([max_count, max_count + 1].map(is_valid), [true, false], "case {index}");
    }
}

/// A rewrite with other sizes must still compute these, to decide which functions are too large.
#[test]
fn instrumented_sizes_of_semantics_version_1_are_unchanged() {
    let sizes = ["stress.wasm", "operators.wat", "exceptions.wat", "tail_calls.wat"].map(|name| {
        let wasm =
            wat::parse_file(format!("{}/../sandbox/golden/{name}", env!("CARGO_MANIFEST_DIR")));
        instrument_module(&wasm.unwrap(), &Options::default()).unwrap().len()
    });
    assert_eq!(sizes, [201_197, 8804, 638, 464]);
}
