//! Builds graphs over the committed procedures, and evaluates them on the real sandbox.

// Each test binary uses a part of this module.
#![allow(dead_code)]

use hashfold_evaluator::{Evaluation, Evaluator, EvaluatorOptions, Objects};
use hashfold_model::{
    Application, Argument, Handle, Hash, Object, Operation, Thunk, Tree, TreeEntry,
};
use hashfold_sandbox::{EXECUTION_STACK_BYTES, Sandbox, SandboxOptions};
use std::sync::{Arc, LazyLock};

pub static SANDBOX: LazyLock<Arc<Sandbox>> = LazyLock::new(|| {
    Arc::new(Sandbox::new(SandboxOptions { instance_count: 256, ..Default::default() }).unwrap())
});

pub fn read_module(name: &str) -> Object {
    let path = format!("{}/../../procedures/modules/{name}.wasm", env!("CARGO_MANIFEST_DIR"));
    Object::from_blob(std::fs::read(path).unwrap())
}

/// `command` is the arguments, separated by spaces. Each key is bound at `/in/KEY`.
pub fn create_application(command: &str, keys: &[&str]) -> Operation {
    Operation::Apply(Application {
        args: command.split_whitespace().map(String::from).collect(),
        paths: keys.iter().map(|key| format!("/in/{key}")).collect(),
        ..Application::default()
    })
}

pub struct Fixture {
    pub evaluator: Evaluator,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_options(Objects::default(), EvaluatorOptions::default())
    }

    pub fn with_options(objects: Objects, options: EvaluatorOptions) -> Self {
        Self { evaluator: Evaluator::new(SANDBOX.clone(), objects, options) }
    }

    pub fn add_object(&mut self, object: Object) -> Handle {
        self.evaluator.objects_mut().insert_object(object)
    }

    pub fn add_blob(&mut self, bytes: impl AsRef<[u8]>) -> Handle {
        self.add_object(Object::from_blob(bytes.as_ref().to_vec()))
    }

    pub fn add_tree<N: ToString>(
        &mut self,
        entries: impl IntoIterator<Item = (N, Handle)>,
    ) -> Handle {
        let entries =
            entries.into_iter().map(|(name, handle)| TreeEntry { name: name.to_string(), handle });
        self.add_object(Object::from_tree(&Tree::new(entries.collect()).unwrap()))
    }

    pub fn add_thunk(&mut self, operation: Operation, arguments: &[Argument]) -> Hash {
        self.add_object(Object::from_thunk(&Thunk::new(operation, arguments.to_vec()).unwrap()))
            .hash
    }

    /// `inputs` is sorted by key.
    pub fn add_step(&mut self, module: &str, command: &str, inputs: &[(&str, Argument)]) -> Hash {
        let (keys, mut arguments): (Vec<_>, Vec<_>) = inputs.iter().copied().unzip();
        arguments.insert(0, Argument::Object(self.add_object(read_module(module)).hash));
        self.add_thunk(create_application(command, &keys), &arguments)
    }

    /// Evaluates on a thread whose stack is large enough for the sandbox.
    pub fn evaluate(&mut self, thunk: Hash) -> Evaluation {
        std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().stack_size(EXECUTION_STACK_BYTES);
            let thread = builder.spawn_scoped(scope, || self.evaluator.evaluate_thunk(thunk));
            thread.unwrap().join().unwrap()
        })
    }

    pub fn read_text(&mut self, blob: &Handle) -> String {
        let object = self.evaluator.objects_mut().load_object(&blob.hash).unwrap();
        String::from_utf8(object.bytes().to_vec()).unwrap()
    }

    #[track_caller]
    pub fn compute_text(&mut self, thunk: Hash) -> String {
        let blob = self.evaluate(thunk).result.unwrap();
        self.read_text(&blob)
    }

    pub fn get_execution_count(&self) -> u64 {
        self.evaluator.statistics().execution_count
    }
}
