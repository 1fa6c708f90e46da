//! The golden corpus, which defines the semantics version, and the part that a node runs at start.
//!
//! `golden/semantics-1.txt` lists the cases. Every case has the same small tree mounted at `/in`.

#[cfg(test)]
mod specification;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod wasmi_engine;

use bytes::Bytes;
use hashfold_model::{
    Abort, Application, CodeVariant, Completion, Engine, Handle, Hash, Host, Limits, Map, Object,
    Outcome, Request, ResultMode, Thunk, Tree, TreeEntry, Usage, Value, rules,
};
use std::sync::Arc;

const MANIFEST: &str = include_str!("../../golden/semantics-1.txt");
/// The module of the manifest's first case.
const QUICK_MODULE: &[u8] = include_bytes!("../../golden/quick.wasm");
const SEPARATOR: &str = " => ";

#[derive(Debug, thiserror::Error)]
#[error(
    "engine {engine:?} failed the determinism self-test with code = \
     {code:?}: expected {expected:?}, found {actual:?}"
)]
pub struct SelfTestError {
    engine: String,
    code: CodeVariant,
    expected: &'static str,
    actual: String,
}

/// Executes one case of the golden corpus on both of the engine's back ends, in a few milliseconds.
/// After an error, the engine's results must not be recorded.
pub fn run_self_test(engine: &dyn Engine) -> Result<(), SelfTestError> {
    let case = list_cases().next().expect("the manifest has a case");
    for code in [CodeVariant::Shared, CodeVariant::Alternate] {
        let (expected, actual) = (case.expected, case.execute_module(QUICK_MODULE, engine, code));
        if actual != expected {
            let engine = engine.get_description();
            return Err(SelfTestError { engine, code, expected, actual });
        }
    }
    Ok(())
}

struct Case {
    /// The module's file name, the result mode and the arguments, separated by spaces.
    command: &'static str,
    expected: &'static str,
}

fn list_cases() -> impl Iterator<Item = Case> {
    MANIFEST.lines().filter(|line| !line.starts_with('#')).map(|line| {
        let (command, expected) = line.split_once(SEPARATOR).expect("a case has an expectation");
        Case { command, expected }
    })
}

impl Case {
    /// Returns the outcome and the usage in the format of `expected`.
    fn execute_module(&self, wasm: &[u8], engine: &dyn Engine, code: CodeVariant) -> String {
        let mut words = self.command.split(' ').skip(1);
        let is_directory = words.next() == Some("directory");
        let application = Application {
            args: words.map(String::from).collect(),
            env: vec![("CORPUS".into(), "golden".into())],
            paths: vec!["/in".into()],
            salt: String::new(),
            result: if is_directory { ResultMode::Directory } else { ResultMode::default() },
        };
        let mut host = MemoryHost { objects: Map::default(), engine };
        let arguments = [host.add_blob(wasm.to_vec()), host.add_input_tree()].map(Value::Object);
        let request = Request {
            application: &application,
            arguments: &arguments,
            limits: Limits::default(),
            cancellation_group: 0,
            code,
        };
        let execution = engine.execute(&request, &mut host);
        let outcome = match execution.result {
            Ok(Completion::Outcome(Outcome::Value(handle))) => format!("value {}", handle.hash),
            Ok(Completion::Outcome(Outcome::Failure(failure))) => format!("{failure:?}"),
            Ok(Completion::TailCall { thunk, .. }) => format!("tail call {thunk}"),
            Err(abort) => format!("abort: {abort}"),
        };
        let Usage { fuel, input_bytes, output_bytes, .. } = execution.usage;
        format!("{outcome} fuel={fuel} input_bytes={input_bytes} output_bytes={output_bytes}")
    }
}

struct MemoryHost<'a> {
    objects: Map<Hash, Object>,
    engine: &'a dyn Engine,
}

impl MemoryHost<'_> {
    fn add_object(&mut self, object: Object) -> Handle {
        self.objects.entry(object.handle().hash).or_insert(object).handle()
    }

    fn add_blob(&mut self, bytes: Vec<u8>) -> Handle {
        self.add_object(Object::from_blob(bytes))
    }

    fn add_input_tree(&mut self) -> Handle {
        let ramp = (0..1000).map(|index| index as u8).collect();
        let files = [("empty", Vec::new()), ("ramp", ramp), ("text", b"golden\n".to_vec())];
        let entries = files
            .map(|(name, bytes)| TreeEntry { name: name.into(), handle: self.add_blob(bytes) });
        self.add_object(Object::from_tree(&Tree::new(entries.into()).expect("the names are valid")))
    }

    fn get_bytes(&self, handle: &Handle) -> Result<&Bytes, Abort> {
        self.objects.get(&handle.hash).map(Object::bytes).ok_or(Abort::MissingObject(*handle))
    }
}

impl Host for MemoryHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, _: u64) -> Result<Bytes, Abort> {
        Ok(self.get_bytes(blob)?.slice(offset as usize..))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        let decoded = Tree::decode(self.get_bytes(tree)?);
        decoded.map(Arc::new).map_err(|error| Abort::Transient(error.to_string()))
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.add_object(object);
        Ok(())
    }

    /// The corpus awaits only selections from objects.
    fn await_thunks(&mut self, thunks: &[Hash], _: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        let engine = self.engine;
        let evaluate_selection = |hash: &Hash| {
            let thunk = Thunk::decode(self.objects[hash].bytes()).expect("the engine encoded it");
            let source = self.objects[&thunk.arguments[0].get_target()].handle();
            let reduction = rules::Reduction {
                operation: &thunk.operation,
                values: &[Value::Reference(source)],
                limits: Limits::default(),
                cancellation_group: 0,
                code: CodeVariant::Shared,
            };
            match rules::reduce(&reduction, engine, self).result? {
                Completion::Outcome(outcome) => Ok(outcome),
                Completion::TailCall { .. } => Err(Abort::Suspended),
            }
        };
        thunks.iter().map(evaluate_selection).collect()
    }
}
