//! Checks a cluster's answers against the single-process evaluator.

use super::{CommandOutput, Workspace};
use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_client::{Source, hash_paths, resolve_files};
use hashfold_evaluator::{Evaluator, EvaluatorOptions, Objects};
use hashfold_model::Object;
use hashfold_sandbox::{Sandbox, SandboxOptions};
use serde_json::{Value, json};
use std::sync::{Arc, LazyLock};

static SANDBOX: LazyLock<Arc<Sandbox>> = LazyLock::new(|| {
    let options = SandboxOptions { instance_count: 128, ..SandboxOptions::default() };
    Arc::new(Sandbox::new(options).unwrap())
});

/// The records that a run of the graph file must print, without their `error`.
pub fn compute_expected_records(
    workspace: &Workspace,
    graph_path: &str,
    retention: Retention,
) -> Vec<Value> {
    let bytes = workspace.read_file(graph_path);
    let mut file = GraphFile::parse(&bytes).unwrap();
    let directory = workspace.get_path(graph_path).parent().unwrap().to_owned();
    let paths: Vec<_> = file.list_files().iter().map(|file| directory.join(file.path)).collect();
    let mut objects = Objects::default();
    for object in resolve_files(&mut file, hash_paths(&paths, &|_| {})).unwrap().1 {
        let bytes = match object.source {
            Source::File(path, _) => std::fs::read(path).unwrap().into(),
            Source::Memory(bytes) => bytes,
        };
        objects.insert_object(Object::new(object.handle.kind, bytes).unwrap());
    }
    let graph = file.into_graph(retention).unwrap();
    let mut evaluator = Evaluator::new(SANDBOX.clone(), objects, EvaluatorOptions::default());
    let hashes = graph.compute_hashes();
    let labels = graph.labels().iterate_outputs();
    let records =
        labels.zip(evaluator.evaluate_graph(&graph)).map(|(label, (name, evaluation))| {
            let computation = hashes[label.step as usize];
            match evaluation.result {
                Ok(handle) => json!({
                    "name": name, "computation": computation, "status": "ok",
                    "result": handle.hash, "size": handle.size, "kind": handle.kind,
                }),
                Err(_) => json!({"name": name, "computation": computation, "status": "failed"}),
            }
        });
    records.collect()
}

/// Asserts that `output`, from `run` or `wait`, has the evaluator's answers.
#[track_caller]
pub fn check_outputs(
    output: &CommandOutput,
    workspace: &Workspace,
    graph_path: &str,
    retention: Retention,
) {
    let mut records = output.parse_records();
    assert!(records.pop().is_some_and(|summary| summary["job"].is_string()), "{}", output.stderr);
    let expected_records = compute_expected_records(workspace, graph_path, retention);
    assert_eq!(records.len(), expected_records.len());
    for (mut record, expected) in records.into_iter().zip(expected_records) {
        let error = record.as_object_mut().unwrap().remove("error");
        assert_eq!(record, expected, "error: {error:?}");
        assert_eq!(error.is_some(), expected["status"] != "ok");
    }
}
