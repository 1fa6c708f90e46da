//! Static graphs: laziness, both memo keys, selections and failures.

mod common;

use common::{Fixture, create_application, read_module};
use hashfold_evaluator::Cause;
use hashfold_model::Argument::{Object, Reference, Shallow, Strict};
use hashfold_model::{
    Abort, Failure, Graph, GraphBuilder, Hash, Label, Limit, Limits, Operation, Outcome,
};

/// `increment` applied `depth` times to the length of `text`, beside a failing step that is no output.
fn build_chain(text: &str, depth: u32, limits: Limits) -> Graph {
    let mut builder = GraphBuilder::default();
    let module = Object(builder.add_literal(read_module("toolbox").bytes().clone()));
    let input = Object(builder.add_literal(text.to_string().into()));
    builder.add_step(&create_application("trap", &[]), &[module], limits).unwrap();
    let mut step =
        builder.add_step(&create_application("length", &["0"]), &[module, input], limits).unwrap();
    let increment = create_application("increment", &["0"]);
    for _ in 0..depth {
        step = builder.add_step(&increment, &[module, Strict(step)], limits).unwrap();
    }
    builder.add_label(Label { name: "total".into(), step, is_output: true });
    builder.finish().0
}

fn compute_total(fixture: &mut Fixture, graph: &Graph) -> String {
    let [(name, evaluation)] = &fixture.evaluator.evaluate_graph(graph)[..] else {
        panic!("expected one output")
    };
    assert_eq!(name, "total");
    fixture.read_text(evaluation.result.as_ref().unwrap())
}

#[test]
fn only_demanded_steps_run_and_a_second_run_executes_nothing() {
    let (mut fixture, graph) = (Fixture::new(), build_chain("abc", 5, Limits::default()));
    for _ in 0..2 {
        assert_eq!(compute_total(&mut fixture, &graph), "8");
        assert_eq!(fixture.get_execution_count(), 6);
    }
    assert_eq!(fixture.evaluator.get_evaluation(&graph.compute_hashes()[0]), None);
}

#[test]
fn unchanged_intermediate_cuts_off_its_consumers() {
    let mut fixture = Fixture::new();
    let graphs = ["abc", "xyz"].map(|text| build_chain(text, 5, Limits::default()));
    assert_eq!(graphs.each_ref().map(|graph| compute_total(&mut fixture, graph)), ["8", "8"]);
    assert_eq!(fixture.get_execution_count(), 6 + 1);
    let [first, second] = graphs.map(|graph| *graph.compute_hashes().last().unwrap());
    assert_ne!(first, second);
    let get_resolved_key =
        |hash| fixture.evaluator.get_evaluation(hash).unwrap().resolved_key.unwrap();
    assert_eq!(get_resolved_key(&first), get_resolved_key(&second));
}

#[test]
fn graph_depth_does_not_use_the_native_stack() {
    let graph = build_chain("", 20_000, Limits::default());
    assert_eq!(compute_total(&mut Fixture::new(), &graph), "20000");
}

#[test]
fn exceeded_limit_is_not_memoized() {
    let mut fixture = Fixture::new();
    let limits = Limits { fuel: 1000, ..Limits::default() };
    let (_, evaluation) =
        fixture.evaluator.evaluate_graph(&build_chain("abc", 1, limits)).remove(0);
    assert_eq!(evaluation.get_outcome(), None);
    assert_eq!(evaluation.result.unwrap_err().cause, Cause::Abort(Abort::Limit(Limit::Fuel(1000))));
    assert_eq!(compute_total(&mut fixture, &build_chain("abc", 1, Limits::default())), "4");
}

#[test]
fn failure_is_an_outcome_of_its_own_step_only() {
    let mut fixture = Fixture::new();
    let failing = fixture.add_step("toolbox", "exit 3 broken", &[]);
    let consumer = fixture.add_step("toolbox", "length", &[("0", Strict(failing))]);
    let evaluation = fixture.evaluate(consumer);
    assert_eq!((evaluation.get_outcome(), evaluation.resolved_key), (None, None));
    let error = evaluation.result.unwrap_err();
    assert_eq!((error.computation, error.diagnostic.trim()), (failing, "broken"));
    assert_eq!(fixture.evaluate(failing).get_outcome(), Some(Outcome::Failure(Failure::Exit(3))));
    assert_eq!(fixture.get_execution_count(), 1);
}

#[test]
fn selections_and_collections_need_no_execution() {
    let mut fixture = Fixture::new();
    let blob = fixture.add_blob("0123456789");
    let inner = fixture.add_tree([("digits", blob)]);
    let outer =
        fixture.add_thunk(Operation::Collect(vec!["inner".into()]), &[Reference(inner.hash)]);
    let mut select = |operation, source| fixture.add_thunk(operation, &[Shallow(source)]);
    let entry = select(Operation::SelectPath("inner/digits".into()), outer);
    let range = select(Operation::SelectRange { offset: 2, length: 3 }, entry);
    let failures = [
        (select(Operation::SelectPath("other".into()), outer), Failure::MissingEntry),
        (select(Operation::SelectPath("x".into()), entry), Failure::WrongKind),
        (select(Operation::SelectRange { offset: 8, length: 3 }, entry), Failure::RangePastEnd),
    ];
    assert_eq!(fixture.compute_text(range), "234");
    for (thunk, expected) in failures {
        assert_eq!(fixture.evaluate(thunk).get_outcome(), Some(Outcome::Failure(expected)));
    }
    assert_eq!(fixture.get_execution_count(), 0);
}

#[test]
fn unknown_hash_or_wrong_kind_is_an_error() {
    let mut fixture = Fixture::new();
    let (unknown, blob) = (Hash([7; 32]), fixture.add_blob("x").hash);
    let step = fixture.add_step("toolbox", "length", &[("0", Object(unknown))]);
    let misuse = fixture.add_step("toolbox", "length", &[("0", Object(step))]);
    let cases = [
        (step, Cause::UnknownObject(unknown)),
        (unknown, Cause::UnknownObject(unknown)),
        (blob, Cause::WrongKind(blob)),
        (misuse, Cause::WrongKind(step)),
    ];
    for (thunk, expected) in cases {
        assert_eq!(fixture.evaluate(thunk).result.unwrap_err().cause, expected);
    }
}
