//! The examples of `procedures/dynamic`: references, lazy thunks, tail calls and awaits.

mod common;

use common::{Fixture, read_module};
use hashfold_evaluator::{Cause, EvaluatorOptions, ObjectSource, Objects};
use hashfold_model::Argument::{Lazy, Reference, Shallow};
use hashfold_model::{
    Abort, Application, Argument, Failure, Handle, Hash, Limit, Map, Object, Operation, Outcome,
    Value,
};
use std::sync::{Arc, Mutex};

/// Records the objects whose bytes are loaded.
struct RecordingSource {
    objects: Map<Hash, Object>,
    loaded_objects: Arc<Mutex<Vec<Object>>>,
}

impl ObjectSource for RecordingSource {
    fn load_object(&self, hash: &Hash) -> Option<Object> {
        let object = self.objects.get(hash)?;
        self.loaded_objects.lock().unwrap().push(object.clone());
        Some(object.clone())
    }

    fn find_handle(&self, hash: &Hash) -> Option<Handle> {
        self.objects.get(hash).map(Object::handle)
    }
}

/// A new evaluator whose source is the objects of `fixture`, and the list of those that it loads.
fn record_loads(fixture: &mut Fixture) -> (Fixture, Arc<Mutex<Vec<Object>>>) {
    let objects = fixture.evaluator.objects_mut().iterate_objects();
    let objects = objects.map(|object| (object.handle().hash, object.clone())).collect();
    let loaded_objects = Arc::default();
    let source = RecordingSource { objects, loaded_objects: Arc::clone(&loaded_objects) };
    (Fixture::with_options(Objects::with_source(source), Default::default()), loaded_objects)
}

#[test]
fn btree_lookup_loads_only_the_nodes_on_its_path() {
    let mut builder = Fixture::new();
    let build = builder.add_step("btree", "build 0 4000 16 1000", &[]);
    let root = builder.evaluate(build).result.unwrap();
    assert!(root.size > 4_000_000);
    for command in ["lookup", "await-lookup"] {
        for key in [0, 2468, 2469, 7998, 8000] {
            let (mut fixture, loaded_objects) = record_loads(&mut builder);
            let lookup = fixture.add_step(
                "btree",
                &format!("{command} {key}"),
                &[("node", Reference(root.hash))],
            );
            let is_present = key % 2 == 0 && key < 8000;
            let expected = if is_present { format!("{key:01000}") } else { "not found".into() };
            assert_eq!(fixture.compute_text(lookup), expected);
            // Three levels of a tree and its keys, and the values of one leaf.
            assert_eq!(loaded_objects.lock().unwrap().len(), 6 + usize::from(is_present));
            // A cluster transfers every readable argument, whether or not the procedure reads it.
            let mut next_step = Some(lookup);
            while let Some(evaluation) =
                next_step.and_then(|step| fixture.evaluator.get_evaluation(&step))
            {
                let is_large =
                    |value: &Value| matches!(value, Value::Object(handle) if handle.size > 1000);
                assert!(!evaluation.arguments[1..].iter().any(is_large));
                next_step = evaluation.tail_call;
            }
        }
    }
}

#[test]
fn adaptive_search_reads_only_the_snapshots_that_it_bisects() {
    let mut builder = Fixture::new();
    let create_snapshot =
        |index: u16| (index, builder.add_blob(f32::from(index).to_le_bytes().repeat(100)));
    let snapshots: Vec<_> = (0..1024).map(create_snapshot).collect();
    let inputs = [("snapshots", Reference(builder.add_tree(snapshots).hash))];
    let (mut fixture, loaded_objects) = record_loads(&mut builder);
    let search = fixture.add_step("adaptive_search", "search 1024 700.5", &inputs);
    assert_eq!(fixture.compute_text(search), "701");
    assert_eq!(
        (loaded_objects.lock().unwrap().len(), fixture.get_execution_count()),
        (1 + 10, 1 + 10)
    );
    let nearby_search = fixture.add_step("adaptive_search", "search 1024 700", &inputs);
    assert_eq!(fixture.compute_text(nearby_search), "700");
    assert_eq!(fixture.get_execution_count(), 11 + 3, "only the means of 698 and 699 are new");
}

#[test]
fn map_reduce_grows_from_one_step_and_shares_keys_with_described_steps() {
    let mut fixture = Fixture::new();
    let root = fixture.add_step("map_reduce", "count 0 100000 100", &[]);
    assert_eq!(fixture.compute_text(root), "9592");
    let execution_count = fixture.get_execution_count();
    assert_eq!(execution_count, 1000 + 2 * 111);
    let part = fixture.add_step("map_reduce", "count 0 1000 100", &[]);
    assert_eq!(fixture.compute_text(part), "168");
    assert_eq!(fixture.get_execution_count(), execution_count);
}

#[test]
fn branch_that_is_not_taken_is_not_evaluated() {
    let mut fixture = Fixture::new();
    let taken = fixture.add_step("toolbox", "echo taken", &[]);
    let endless = fixture.add_step("toolbox", "spin forever", &[]);
    for (condition, then_thunk, else_thunk) in [("1", taken, endless), ("0", endless, taken)] {
        let condition = Argument::Object(fixture.add_blob(condition).hash);
        let inputs =
            [("condition", condition), ("else", Lazy(else_thunk)), ("then", Lazy(then_thunk))];
        let branch = fixture.add_step("branch", "", &inputs);
        assert_eq!(fixture.compute_text(branch), "taken");
    }
    assert_eq!(fixture.evaluator.get_evaluation(&endless), None);
    assert_eq!(fixture.get_execution_count(), 3);
}

#[test]
fn long_chain_of_tail_calls_finishes() {
    let mut fixture = Fixture::new();
    let countdown = fixture.add_step("recursion", "countdown 50000", &[]);
    assert_eq!(fixture.compute_text(countdown), "done");
    assert_eq!(fixture.get_execution_count(), 50_001);
}

#[test]
fn collection_demands_thousands_of_thunks() {
    let mut fixture = Fixture::new();
    let squares = fixture.add_step("recursion", "collect 3000", &[]);
    let entry = fixture.add_thunk(Operation::SelectPath("2999".into()), &[Shallow(squares)]);
    assert_eq!(fixture.compute_text(entry), (2999 * 2999).to_string());
    assert_eq!(fixture.get_execution_count(), 3001);
}

#[test]
fn replayed_and_kept_instances_have_equal_results_and_prices() {
    let cases = [
        ("await-all 100", "328350", 1),
        ("await-each 100", "328350", 100),
        ("await-nested 30", "30", 30),
    ];
    for (command, expected, expected_replay_count) in cases {
        let [replayed, kept] = [0, 30].map(|kept_instance_count| {
            let options = EvaluatorOptions { kept_instance_count, ..Default::default() };
            let mut fixture = Fixture::with_options(Objects::default(), options);
            let step = fixture.add_step("recursion", command, &[]);
            assert_eq!(fixture.compute_text(step), expected);
            (fixture.evaluate(step), fixture.evaluator.statistics())
        });
        assert_eq!((&replayed.0, replayed.1.price), (&kept.0, kept.1.price), "{command}");
        assert_eq!((replayed.1.replay_count, kept.1.replay_count), (expected_replay_count, 0));
    }
}

#[test]
fn ten_thousand_suspended_procedures_resume() {
    let mut fixture = Fixture::new();
    let nested = fixture.add_step("recursion", "await-nested 10000", &[]);
    let waiters = fixture.add_step("recursion", "await-waiters 100", &[("gate", Lazy(nested))]);
    assert_eq!(fixture.compute_text(waiters), "100");
    assert_eq!(fixture.compute_text(nested), "10000");
}

#[test]
fn procedure_observes_an_awaited_failure_but_no_limit() {
    let mut options = EvaluatorOptions::default();
    options.limits.fuel = 1_000_000;
    for kept_instance_count in [0, 1] {
        let mut fixture = Fixture::with_options(
            Objects::default(),
            EvaluatorOptions { kept_instance_count, ..options },
        );
        let failing = fixture.add_step("toolbox", "trap", &[]);
        let consumer = fixture.add_step("toolbox", "length", &[("0", Argument::Strict(failing))]);
        let endless = fixture.add_step("toolbox", "spin forever", &[]);
        let [try_failing, try_consumer, try_endless] = [failing, consumer, endless]
            .map(|thunk| fixture.add_step("recursion", "try", &[("0", Lazy(thunk))]));
        assert_eq!(fixture.compute_text(try_failing), "failed");
        assert_eq!(fixture.compute_text(try_consumer), "failed");
        let error = fixture.evaluate(try_endless).result.unwrap_err();
        assert_eq!(
            (error.computation, error.cause),
            (endless, Abort::Limit(Limit::Fuel(1_000_000)).into())
        );
    }
}

#[test]
fn failure_of_a_tail_call_is_the_outcome_of_its_caller() {
    let mut fixture = Fixture::new();
    let failing = fixture.add_step("toolbox", "exit 4", &[]);
    let condition = Argument::Object(fixture.add_blob("1").hash);
    let branch =
        fixture.add_step("branch", "", &[("condition", condition), ("then", Lazy(failing))]);
    assert_eq!(fixture.evaluate(branch).get_outcome(), Some(Outcome::Failure(Failure::Exit(4))));
}

#[test]
fn runaway_recursion_exceeds_a_job_limit() {
    let options =
        EvaluatorOptions { max_thunk_count: 100, max_await_depth: 20, ..Default::default() };
    let mut fixture = Fixture::with_options(Objects::default(), options);
    let cases = [
        ("diverge 0", Limit::ThunkCount(100)),
        ("cycle", Limit::ThunkCount(100)),
        ("await-cycle", Limit::ThunkCount(100)),
        ("await-nested 21", Limit::AwaitDepth(20)),
    ];
    for (command, expected) in cases {
        let step = fixture.add_step("recursion", command, &[]);
        assert_eq!(
            fixture.evaluate(step).result.unwrap_err().cause,
            Cause::Abort(Abort::Limit(expected))
        );
    }
}

#[test]
fn c_procedure_builds_selections_applications_and_a_collection() {
    let mut fixture = Fixture::new();
    let application = Application {
        args: vec!["3".into(), "increment".into()],
        paths: ["/in/long", "/in/short", "/procedure"].map(String::from).into(),
        ..Application::default()
    };
    let arguments = [
        Argument::Object(fixture.add_object(read_module("file_heads")).hash),
        Reference(fixture.add_blob("123456").hash),
        Reference(fixture.add_blob("7").hash),
        Reference(fixture.add_object(read_module("toolbox")).hash),
    ];
    let heads = fixture.add_thunk(Operation::Apply(application), &arguments);
    let entries = [("long", fixture.add_blob("124")), ("short", fixture.add_blob("8"))];
    assert_eq!(fixture.evaluate(heads).result, Ok(fixture.add_tree(entries)));
}
