//! Whatever a procedure passes to an import, its execution reserves the host's memory first.

mod common;

use bytes::Bytes;
use common::{SANDBOX, Step, TestHost, expect_value};
use hashfold_model::{
    Abort, Completion, Engine, Execution, Failure, Handle, Hash, Host, Object, Outcome, Request,
    TrapKind, Tree, UNRESERVED_MEMORY_BYTES, Value,
};
use std::alloc::{GlobalAlloc, Layout, System};
use std::{cell::Cell, sync::Arc};

/// The most that the host lets an execution reserve.
const BUDGET_BYTES: u64 = 128 << 20;
/// The allocator refuses to exceed this on one thread.
const MAX_HEAP_BYTES: i64 = 1 << 30;
const CHUNK_BYTES: usize = 1 << 20;

thread_local! {
    /// The thread's current and highest heap bytes since the start of an execution.
    static HEAP_BYTES: Cell<(i64, i64)> = const { Cell::new((0, 0)) };
    static BLOB_READ_COUNT: Cell<u32> = const { Cell::new(0) };
}

struct CountingAllocator;

/// Returns whether the total is within `MAX_HEAP_BYTES`.
fn count_heap_bytes(added_bytes: i64) -> bool {
    let (current_bytes, peak_bytes) = HEAP_BYTES.get();
    let current_bytes = current_bytes + added_bytes;
    HEAP_BYTES.set((current_bytes, peak_bytes.max(current_bytes)));
    current_bytes <= MAX_HEAP_BYTES
}

// SAFETY: every allocation is the system allocator's.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if !count_heap_bytes(layout.size() as i64) {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_heap_bytes(-(layout.size() as i64));
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Like a node with an empty cache, it allocates each chunk and tree that it returns.
struct BudgetedHost<'a> {
    inner: &'a mut TestHost,
    reserved_bytes: u64,
}

impl Host for BudgetedHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort> {
        BLOB_READ_COUNT.set(BLOB_READ_COUNT.get() + 1);
        let bytes = self.inner.read_blob(blob, offset, length_hint)?;
        Ok(Bytes::copy_from_slice(&bytes[..bytes.len().min(CHUNK_BYTES)]))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        self.inner.read_tree(tree)
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.inner.store_object(object)
    }

    fn reserve_memory(&mut self, size_bytes: u64) -> Result<u64, Abort> {
        if size_bytes > BUDGET_BYTES {
            return Err(create_refusal());
        }
        self.reserved_bytes = size_bytes;
        Ok(size_bytes)
    }

    fn await_thunks(&mut self, thunks: &[Hash], named: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        self.inner.await_thunks(thunks, named)
    }
}

fn create_refusal() -> Abort {
    Abort::Transient("the reservation exceeds the budget".into())
}

/// A procedure with 16 MiB of memory, whose second half is filled with the letter `a`. It runs
/// `repeated` with `$index` from 0 to `count`, and then `last`.
fn create_step(count: u32, repeated: &str, last: &str) -> Step {
    Step::from_text(&format!(
        r#"(module
          (import "wasi_snapshot_preview1" "path_open"
            (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
          (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
          (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
          (import "wasi_snapshot_preview1" "fd_renumber" (func $renumber (param i32 i32) (result i32)))
          (import "hashfold" "create_application" (func $apply (param i32) (result i32)))
          (import "hashfold" "create_tree" (func $create_tree (param i32 i32) (result i32)))
          (import "hashfold" "create_collection" (func $collect (param i32 i32) (result i32)))
          (import "hashfold" "create_path_selection" (func $select (param i32 i32 i32) (result i32)))
          (import "hashfold" "create_range_selection" (func $slice (param i32 i64 i64) (result i32)))
          (import "hashfold" "await_handles" (func $await (param i32 i32 i32)))
          (memory (export "memory") 256)
          (data (i32.const 40) "in/x/00/00")
          (func $open_path (param $length i32) (result i32)
            (if (call $open (i32.const 3) (i32.const 0) (i32.const 40) (local.get $length)
                  (i32.const 0) (i64.const 2) (i64.const 0) (i32.const 0) (i32.const 52))
              (then unreachable))
            (i32.load (i32.const 52)))
          (func $copy_to_output (param $fd i32) (param $length i32)
            (i32.store (i32.const 16) (i32.const 64))
            (i32.store (i32.const 20) (local.get $length))
            (drop (call $read (local.get $fd) (i32.const 16) (i32.const 1) (i32.const 20)))
            (drop (call $write (i32.const 1) (i32.const 16) (i32.const 1) (i32.const 24))))
          (func (export "_start") (local $index i32) (local $handle i32)
            (memory.fill (i32.const 0x800000) (i32.const 97) (i32.const 0x800000))
            (loop $next
              {repeated}
              (local.set $index (i32.add (local.get $index) (i32.const 1)))
              (br_if $next (i32.lt_u (local.get $index) (i32.const {count}))))
            {last}))"#
    ))
}

/// Also checks that the heap stays within the reservation, and that the reservation changes neither
/// the result nor the usage.
#[track_caller]
fn execute_within_budget(step: &mut Step) -> Execution {
    SANDBOX.prepare(&step.module, &mut step.host).unwrap();
    step.application.paths = step.bindings.keys().cloned().collect();
    let module = Value::Object(step.module);
    let arguments: Vec<Value> =
        [module].into_iter().chain(step.bindings.values().copied()).collect();
    let request = Request {
        application: &step.application,
        arguments: &arguments,
        limits: step.limits,
        cancellation_group: 0,
        code: step.code,
    };
    let mut host = BudgetedHost { inner: &mut step.host, reserved_bytes: 0 };
    HEAP_BYTES.set((0, 0));
    let execution = SANDBOX.execute(&request, &mut host);
    let (peak_bytes, reserved_bytes) = (HEAP_BYTES.get().1 as u64, host.reserved_bytes);
    assert!(
        peak_bytes <= reserved_bytes + UNRESERVED_MEMORY_BYTES,
        "peak_bytes = {peak_bytes}, reserved_bytes = {reserved_bytes}"
    );
    if execution.result.is_ok() {
        let expected = step.execute();
        assert_eq!((&execution.result, execution.usage), (&expected.result, expected.usage));
    }
    execution
}

/// Stores a list item of `item_bytes` at address 64 + `$index` * `item_bytes`. It starts with a
/// string of `length` bytes, and the rest of it is the procedure's handle and zeros.
fn format_item_store(item_bytes: u32, length: u32) -> String {
    let address = format!("(i32.mul (local.get $index) (i32.const {item_bytes}))");
    let handle = format!("(i32.store offset=72 {address} (i32.const 1))");
    format!(
        "(i32.store offset=64 {address} (i32.const 0x800000))
         (i32.store offset=68 {address} (i32.const {length})) {}",
        if item_bytes > 8 { &handle } else { "" }
    )
}

#[test]
fn strings_that_all_point_to_one_buffer_are_reserved_before_they_are_copied() {
    let apply = |field_address: u32| {
        format!(
            "(i32.store (i32.const 0) (i32.const 1))
             (i32.store (i32.const {field_address}) (i32.const 64))
             (i32.store offset=4 (i32.const {field_address}) (local.get $index))
             (drop (call $apply (i32.const 0)))"
        )
    };
    for (item_bytes, call) in [
        (8, apply(4)),
        (16, apply(12)),
        (16, apply(20)),
        (12, "(drop (call $create_tree (i32.const 64) (local.get $index)))".into()),
        (12, "(drop (call $collect (i32.const 64) (local.get $index)))".into()),
    ] {
        let mut step = create_step(300, &format_item_store(item_bytes, 1 << 20), &call);
        assert_eq!(execute_within_budget(&mut step).result, Err(create_refusal()), "{call}");
    }
    let mut step = create_step(30, &format_item_store(8, 1 << 20), &apply(4));
    expect_value(&execute_within_budget(&mut step));
}

#[test]
fn long_invalid_name_fails_with_a_short_message() {
    for call in [
        "(call $create_tree (i32.const 64) (i32.const 1))",
        "(call $create_tree (i32.const 64) (i32.const 2))",
        "(call $collect (i32.const 64) (i32.const 1))",
        "(call $select (i32.const 1) (i32.const 0x800000) (i32.const 0x800000))",
    ] {
        let last = format!(
            "(memory.fill (i32.const 0x800000) (i32.const 1) (i32.const 0x800000)) (drop {call})"
        );
        let mut step = create_step(2, &format_item_store(12, 8 << 20), &last);
        let Execution { result, diagnostic, .. } = execute_within_budget(&mut step);
        let expected = Outcome::Failure(Failure::Trap(TrapKind::InvalidHandleUse));
        assert_eq!(result, Ok(Completion::Outcome(expected)), "{call}");
        assert!(diagnostic.len() < 4096 && diagnostic.contains("bytes omitted"), "{call}");
    }
}

#[test]
fn repeated_handle_is_awaited_once_and_yields_a_new_handle_for_each_item() {
    let store_handle = "(if (i32.eqz (local.get $index))
          (then (local.set $handle (call $slice (i32.const 1) (i64.const 0) (i64.const 1)))))
        (i32.store (i32.shl (local.get $index) (i32.const 2)) (local.get $handle))";
    let last = "(call $await (i32.const 0) (local.get $index) (i32.const 0))
        (if (i32.ne (i32.load (i32.const 36)) (i32.const 12)) (then unreachable))";
    for (count, is_refused) in [(10, false), (1 << 22, true)] {
        let mut step = create_step(count, store_handle, last);
        step.host.awaited_outcome = Some(Outcome::Value(step.module));
        let execution = execute_within_budget(&mut step);
        match is_refused {
            true => assert_eq!(execution.result, Err(create_refusal())),
            false => _ = expect_value(&execution),
        }
    }
}

#[test]
fn many_small_objects_are_reserved_with_their_overhead() {
    let select =
        "(drop (call $slice (i32.const 1) (i64.extend_i32_u (local.get $index)) (i64.const 1)))";
    let mut step = create_step(1 << 20, select, "");
    assert_eq!(execute_within_budget(&mut step).result, Err(create_refusal()));
}

#[test]
fn repeated_object_reserves_its_overhead_once() {
    let select = "(drop (call $slice (i32.const 1) (i64.const 0) (i64.const 1)))";
    expect_value(&execute_within_budget(&mut create_step(1 << 18, select, "")));
}

#[test]
fn open_descriptors_keep_a_bounded_part_of_their_chunks() {
    const DESCRIPTOR_COUNT: u32 = 500;
    let blob: Vec<u8> = (0..2 * CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
    let fd = "(i32.add (i32.const 4) (local.get $index))";
    let read_and_renumber = format!(
        "(local.set $handle (call $open_path (i32.const 4)))
         (call $copy_to_output (local.get $handle) (i32.const 1))
         (drop (call $renumber (local.get $handle) {fd}))"
    );
    for read_one_byte in [format!("(call $copy_to_output {fd} (i32.const 1))"), read_and_renumber] {
        let last = format!(
            "(local.set $index (i32.const 0))
             (loop $next {read_one_byte}
               (local.set $index (i32.add (local.get $index) (i32.const 1)))
               (br_if $next (i32.lt_u (local.get $index) (i32.const {DESCRIPTOR_COUNT}))))
             (call $copy_to_output (i32.const 4) (i32.const 0x200000))"
        );
        let step = create_step(DESCRIPTOR_COUNT, "(drop (call $open_path (i32.const 4)))", &last);
        let mut step = step.with_blob("/in/x", &blob);
        let output = expect_value(&execute_within_budget(&mut step));
        let expected = [&[0; DESCRIPTOR_COUNT as usize], &blob[1..]].concat();
        assert!(step.host.objects[&output.hash].bytes() == &expected);
    }
}

#[test]
fn directories_that_show_one_large_tree_share_its_decoded_copy() {
    // The path's third component counts from "00" to "77".
    let open_entry = "(i32.store8 (i32.const 45) (i32.add (i32.const 48) (i32.shr_u (local.get $index) (i32.const 3))))
        (i32.store8 (i32.const 46) (i32.add (i32.const 48) (i32.and (local.get $index) (i32.const 7))))
        (drop (call $open_path (i32.const 10)))";
    let mut step = create_step(64, open_entry, "");
    let blob = step.host.add_blob("");
    let large_tree = step.host.add_tree((0..100_000).map(|index| (format!("{index:02}"), blob)));
    let root = step.host.add_tree((0..64).map(|index| (format!("{index:02o}"), large_tree)));
    expect_value(&execute_within_budget(&mut step.with_value("/in/x", Value::Object(root))));
}

#[test]
fn descriptor_keeps_the_bytes_that_follow_its_last_read() {
    const DESCRIPTOR_COUNT: u32 = 500;
    let fd = "(i32.add (i32.const 4) (local.get $index))";
    // The first read is longer than a descriptor's share.
    let skip_bytes = format!(
        "(i32.store (i32.const 16) (i32.const 64))
         (i32.store (i32.const 20) (i32.const 0x80000))
         (drop (call $read {fd} (i32.const 16) (i32.const 1) (i32.const 20)))"
    );
    let loops = [skip_bytes, format!("(call $copy_to_output {fd} (i32.const 1))")].map(|body| {
        format!(
            "(local.set $index (i32.const 0))
             (loop $next {body}
               (local.set $index (i32.add (local.get $index) (i32.const 1)))
               (br_if $next (i32.lt_u (local.get $index) (i32.const {DESCRIPTOR_COUNT}))))"
        )
    });
    let blob: Vec<u8> = (0..CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
    let open = "(drop (call $open_path (i32.const 4)))";
    let mut step = create_step(DESCRIPTOR_COUNT, open, &loops.concat()).with_blob("/in/x", &blob);
    let output = expect_value(&execute_within_budget(&mut step));
    let expected = [blob[0x80000]; DESCRIPTOR_COUNT as usize];
    assert!(step.host.objects[&output.hash].bytes()[..] == expected);
    assert_eq!(BLOB_READ_COUNT.get(), DESCRIPTOR_COUNT);
}
