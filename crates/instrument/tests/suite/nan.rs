//! The NaN rewrite against Cranelift's own canonicalization, and where it places its code.

use crate::engines::{Backend, UNLIMITED};
use crate::float_programs::Generator;
use crate::get_seeds;
use rayon::prelude::*;
use wasmparser::{Operator, Parser, Payload};

#[test]
fn generated_programs_match_the_reference() {
    let sensitivities: Vec<bool> = get_seeds(300)
        .map(|seed| {
            let mut generator = Generator::new(seed);
            let wasm = generator.generate_module();
            let expected = Backend::Reference.run_module(&wasm, UNLIMITED);
            assert!(!expected.has_trapped, "seed {seed}");
            for backend in
                Backend::list_supporting(generator.has_tail_calls, generator.has_exceptions)
            {
                let actual = backend.run_module(&wasm, UNLIMITED);
                assert_eq!(actual, expected, "seed {seed}, {backend:?}");
            }
            Backend::Nondeterministic.run_module(&wasm, UNLIMITED) != expected
        })
        .collect();
    let sensitive_count = sensitivities.iter().filter(|&&is_sensitive| is_sensitive).count();
    println!("{sensitive_count} of {} programs need canonicalization", sensitivities.len());
    assert!(sensitive_count * 2 > sensitivities.len(), "the generator produces too few NaNs");
}

fn parse_function(body: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module (memory (export "memory") 1) (data (i32.const 0) "\34\12\80\ff")
            (func (export "run") (local $sum f32) (local $count i32) {body}))"#
    ))
    .unwrap()
}

/// Returns the loop depth of each canonicalization that the rewrite inserts.
fn list_canonicalization_depths(wasm: &[u8]) -> Vec<usize> {
    let mut depths = Vec::new();
    for payload in Parser::new(0).parse_all(&Backend::Cranelift.instrument_module(wasm)) {
        let Payload::CodeSectionEntry(body) = payload.unwrap() else { continue };
        let mut is_loop_stack = Vec::new();
        for operator in body.get_operators_reader().unwrap() {
            match operator.unwrap() {
                Operator::Block { .. } | Operator::If { .. } => is_loop_stack.push(false),
                Operator::Loop { .. } => is_loop_stack.push(true),
                Operator::End => _ = is_loop_stack.pop(),
                Operator::V128Bitselect => {
                    depths.push(is_loop_stack.iter().filter(|&&is_loop| is_loop).count())
                }
                _ => {}
            }
        }
    }
    depths
}

#[track_caller]
fn check_placement(body: &str, expected_depths: &[usize]) {
    let wasm = parse_function(body);
    assert_eq!(list_canonicalization_depths(&wasm), expected_depths);
    let expected = Backend::Reference.run_module(&wasm, UNLIMITED);
    assert_eq!(Backend::Cranelift.run_module(&wasm, UNLIMITED), expected);
}

const ACCUMULATE: &str = "(loop
    (local.set $sum (f32.add (local.get $sum) (f32.load (i32.const 0))))
    (br_if 0 (local.get $count)))";
const STORE_SUM: &str = "(f32.store (i32.const 8) (local.get $sum))";

#[test]
fn an_accumulator_is_canonicalized_after_its_loop() {
    check_placement(&format!("{ACCUMULATE} {STORE_SUM}"), &[0]);
    let negation = "(local.set $sum (f32.neg (local.get $sum)))";
    check_placement(&format!("{ACCUMULATE} {negation} {STORE_SUM}"), &[0]);
}

#[test]
fn a_loaded_accumulator_is_canonicalized_only_if_its_loop_ran() {
    let load = "(local.set $sum (f32.load (i32.const 0)))";
    for condition in [0, 1] {
        let guarded_loop = format!("(if (i32.const {condition}) (then {ACCUMULATE}))");
        check_placement(&format!("{load} {guarded_loop} {STORE_SUM}"), &[0]);
    }
}

#[test]
fn copies_and_comparisons_need_no_canonicalization() {
    check_placement("(f32.store (i32.const 8) (f32.neg (f32.load (i32.const 0))))", &[]);
    let comparison = "(i32.store (i32.const 8) (f32.lt (f32.abs (local.get $sum)) (f32.const 1)))";
    check_placement(&format!("{ACCUMULATE} {comparison}"), &[]);
}

#[test]
fn a_function_over_the_analysis_limit_is_canonicalized_immediately() {
    let locals = "(local f64)".repeat(2000);
    let branches = "(block (br_if 0 (local.get $count)))".repeat(100);
    check_placement(&format!("{locals} {branches} {ACCUMULATE} {STORE_SUM}"), &[1]);
}
