//! The handle ABI at the level of its imports. The evaluator's tests cover the SDK.

mod common;

use common::{SANDBOX, Step, expect_value, format_command};
use hashfold_model::{
    Abort, Application, Argument, Completion, Failure, Limit, Operation, Outcome, ResultMode,
    Thunk, TrapKind, Value,
};

const IMPORTS: &str = r#"
    (import "hashfold" "is_readable" (func $is_readable (param i32) (result i32)))
    (import "hashfold" "get_kind" (func $get_kind (param i32) (result i32)))
    (import "hashfold" "get_hash" (func $get_hash (param i32 i32)))
    (import "hashfold" "read_blob" (func $read_blob (param i32 i64 i32 i32) (result i32)))
    (import "hashfold" "get_entry_count" (func $get_entry_count (param i32) (result i32)))
    (import "hashfold" "get_entry_name" (func $get_entry_name (param i32 i32 i32 i32) (result i32)))
    (import "hashfold" "find_entry" (func $find_entry (param i32 i32 i32) (result i32)))
    (import "hashfold" "create_blob" (func $create_blob (param i32 i32) (result i32)))
    (import "hashfold" "create_tree" (func $create_tree (param i32 i32) (result i32)))
    (import "hashfold" "create_application" (func $create_application (param i32) (result i32)))
    (import "hashfold" "create_path_selection" (func $select (param i32 i32 i32) (result i32)))
    (import "hashfold" "await_handles" (func $await (param i32 i32 i32)))
    (import "hashfold" "set_result" (func $set_result (param i32)))"#;

// The addresses of strings in every module.
const TEXT_A: u32 = 100;
const TEXT_B: u32 = 101;
const PATH_A: u32 = 102;
const PATH_B: u32 = 104;
/// The address of the words that a test supplies.
const WORDS: u32 = 200;

// The handles of the arguments. Handle 1 is the procedure.
const BLOB: u32 = 2;
const REFERENCE: u32 = 3;
const THUNK: u32 = 4;
const TREE: u32 = 5;

/// In `body`, a bare number is an `i32` constant. The result is `length` bytes at address 16.
fn create_step(words: &[u32], body: &str, length: u32) -> Step {
    let bytes = words.iter().flat_map(|word| word.to_le_bytes());
    let data: String = bytes.map(|byte| format!("\\{byte:02x}")).collect();
    let declarations = format!(
        r#"{IMPORTS} (data (i32.const {TEXT_A}) "ab/a/b") (data (i32.const {WORDS}) "{data}")"#
    );
    let expand_word = |word: &str| match word.trim_end_matches(')') {
        number if number.parse::<i64>().is_ok() => {
            format!("(i32.const {number}){}", &word[number.len()..])
        }
        _ => word.replace(':', " "),
    };
    let body: Vec<_> = body.split_whitespace().map(expand_word).collect();
    let mut step = Step::from_text(&format_command(&declarations, &body.join(" "), length));
    let blob = step.host.add_blob("hello");
    let tree = step.host.add_tree([("a", blob)]);
    step.with_value("/in/blob", Value::Object(blob))
        .with_value("/in/reference", Value::Reference(tree))
        .with_value("/in/thunk", Value::Thunk(hashfold_model::Hash([9; 32])))
        .with_value("/in/tree", Value::Object(tree))
}

#[test]
fn readable_tree_and_blob_are_inspected() {
    let body = format!(
        "(i32.store8 16 (call $get_entry_count {TREE}))
         (i32.store8 17 (call $get_entry_name {TREE} 0 18 1))
         (i32.store8 19 (call $find_entry {TREE} {TEXT_B} 1))
         (i32.store8 20 (call $read_blob (call $find_entry {TREE} {TEXT_A} 1) (i64.const:2) 21 100))
         (i32.store8 24 (call $get_kind {REFERENCE}))
         (i32.store8 25 (call $get_kind {THUNK}))
         (call $get_hash {THUNK} 26)"
    );
    assert_eq!(
        create_step(&[], &body, 11).compute_bytes_on(&*SANDBOX),
        b"\x01\x01a\x00\x03llo\x01\x02\x09"
    );
}

#[test]
fn created_tree_does_not_make_a_reference_readable() {
    for (entry, expected) in [(BLOB, 1), (REFERENCE, 0)] {
        let body = format!("(i32.store8 16 (call $is_readable (call $create_tree {WORDS} 1)))");
        assert_eq!(
            create_step(&[TEXT_A, 1, entry], &body, 1).compute_bytes_on(&*SANDBOX),
            [expected]
        );
    }
}

#[test]
fn invalid_use_is_a_failure_that_names_the_call() {
    let create_tree = format!("(call $create_tree {WORDS} 2)");
    let create_application = format!("(call $create_application {WORDS})");
    let cases: [(&[u32], &str, &str); 10] = [
        (&[], "(call $get_kind 0)", "get_kind: handle 0 does not exist"),
        (&[], "(call $get_kind 6)", "get_kind: handle 6 does not exist"),
        (
            &[],
            &format!("(call $get_entry_count {REFERENCE})"),
            "is a reference, expected a readable tree",
        ),
        (
            &[],
            &format!("(call $read_blob {TREE} (i64.const:0) 0 1)"),
            "is a tree, expected a readable blob",
        ),
        (&[], &format!("(call $get_entry_name {TREE} 1 0 0)"), "index 1 is out of range"),
        (&[], "(call $create_blob -1 2)", "create_blob: address outside linear memory"),
        (&[], &format!("(call $select {TREE} {PATH_A} 2)"), "invalid name"),
        (&[TEXT_A, 1, BLOB, TEXT_A, 1, BLOB], &create_tree, "\"a\" is repeated"),
        (&[TEXT_A, 1, BLOB, TEXT_B, 1, THUNK], &create_tree, "use create_collection"),
        (&[1, 0, 0, 0, 0, 0, 0, 0, 0, 2], &create_application, "unknown result mode 2"),
    ];
    for (words, call, expected) in cases {
        let (failure, diagnostic) =
            create_step(words, &format!("(drop {call})"), 0).expect_failure();
        assert_eq!(failure, Failure::Trap(TrapKind::InvalidHandleUse));
        assert!(diagnostic.contains(expected), "{expected:?} is not in {diagnostic:?}");
    }
}

#[test]
fn created_application_is_canonical_and_lists_its_references() {
    let description = [1, WORDS + 40, 1, WORDS + 48, 2, WORDS + 80, 2, TEXT_B, 1, 1];
    let (args, env) = ([TEXT_A, 2], [TEXT_B, 1, TEXT_A, 0, TEXT_A, 1, TEXT_B, 1]);
    let bindings = [PATH_B, 2, THUNK, 1, PATH_A, 2, REFERENCE, 0];
    let words = [&description[..], &args, &env, &bindings].concat();
    let mut step =
        create_step(&words, &format!("(call $set_result (call $create_application {WORDS}))"), 0);
    let tree = step.bindings["/in/tree"].get_handle().unwrap();
    let application = Application {
        args: vec!["ab".into()],
        env: vec![("a".into(), "b".into()), ("b".into(), String::new())],
        paths: vec!["/a".into(), "/b".into()],
        salt: "b".into(),
        result: ResultMode::Directory,
    };
    let thunk = step.bindings["/in/thunk"].to_argument().get_target();
    let arguments = vec![
        Argument::Object(step.module.hash),
        Argument::Object(tree.hash),
        Argument::Shallow(thunk),
    ];
    let thunk = Thunk::new(Operation::Apply(application), arguments).unwrap().compute_hash();
    assert_eq!(
        step.execute().result,
        Ok(Completion::TailCall { thunk, references: vec![step.module, tree] })
    );
    assert!(step.host.objects.contains_key(&thunk));
}

#[test]
fn await_suspends_or_yields_a_readable_value() {
    let body = format!(
        "(call $await {WORDS} 2 {WORDS})
         (if (i32.ne (i32.load {WORDS}) {REFERENCE}) (then unreachable))
         (drop (call $read_blob (i32.load {}) (i64.const:0) 16 5))",
        WORDS + 4
    );
    let mut step = create_step(&[REFERENCE, THUNK], &body, 5);
    assert_eq!(step.execute().result, Err(Abort::Suspended));
    step.host.awaited_outcome = Some(Outcome::Value(step.host.add_blob("value")));
    assert_eq!(step.compute_text(), "value");
}

#[test]
fn reference_can_be_the_result() {
    let mut step = create_step(&[], &format!("(call $set_result {REFERENCE})"), 1);
    assert_eq!(Value::Reference(expect_value(&step.execute())), step.bindings["/in/reference"]);
}

#[test]
fn created_objects_and_handles_count_toward_limits() {
    let cases = [(1, Limit::OutputBytes(100)), (0, Limit::MemoryBytes(1 << 20))];
    for (length, expected) in cases {
        let mut step = create_step(
            &[],
            &format!("(loop $repeat (drop (call $create_blob 0 {length})) (br $repeat))"),
            0,
        );
        (step.limits.output_bytes, step.limits.memory_bytes) = (100, 1 << 20);
        assert_eq!(step.execute().result, Err(Abort::Limit(expected)));
    }
}
