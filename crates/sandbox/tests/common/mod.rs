//! Runs single applications on a sandbox, over a host whose chunking and errors a test controls.

// Each test binary uses a part of this module.
#![allow(dead_code)]

use bytes::Bytes;
use hashfold_model::{
    Abort, Application, CodeVariant, Completion, Engine, Execution, Failure, Handle, Hash, Host,
    Kind, Limits, Map, Object, Outcome, Request, ResultMode, Tree, TreeEntry, Value,
};
use hashfold_sandbox::{Sandbox, SandboxOptions};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

/// Shared by the tests of one binary, so that each module is compiled once.
pub static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| create_sandbox(SandboxOptions::default()));

pub fn create_sandbox(options: SandboxOptions) -> Sandbox {
    Sandbox::new(options).unwrap()
}

pub fn read_module(name: &str) -> Vec<u8> {
    let path = format!("{}/../../procedures/modules/{name}.wasm", env!("CARGO_MANIFEST_DIR"));
    std::fs::read(&path).unwrap_or_else(|error| panic!("cannot read {path}: {error}"))
}

#[derive(Clone, Default)]
pub struct TestHost {
    pub objects: Map<Hash, Object>,
    /// The maximum length of the result of `read_blob`.
    pub chunk_bytes: Option<usize>,
    /// The objects whose bytes were read.
    pub read_hashes: Vec<Hash>,
    /// The outcome of every awaited thunk. Without one, an await suspends.
    pub awaited_outcome: Option<Outcome>,
}

impl TestHost {
    pub fn add_object(&mut self, object: Object) -> Handle {
        self.objects.entry(object.handle().hash).or_insert(object).handle()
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

    /// A blob as its text, and a tree as `{name: entry, ..}`.
    pub fn format_object(&self, handle: &Handle) -> String {
        let bytes = self.objects[&handle.hash].bytes();
        if handle.kind == Kind::Blob {
            return String::from_utf8_lossy(bytes).into_owned();
        }
        let format_entry =
            |entry: &TreeEntry| format!("{}: {}", entry.name, self.format_object(&entry.handle));
        let entries: Vec<_> =
            Tree::decode(bytes).unwrap().entries().iter().map(format_entry).collect();
        format!("{{{}}}", entries.join(", "))
    }

    fn load_bytes(&mut self, handle: &Handle) -> Result<&Bytes, Abort> {
        self.read_hashes.push(handle.hash);
        self.objects.get(&handle.hash).map(Object::bytes).ok_or(Abort::MissingObject(*handle))
    }
}

impl Host for TestHost {
    fn read_blob(&mut self, blob: &Handle, offset: u64, _: u64) -> Result<Bytes, Abort> {
        let mut bytes = self.load_bytes(blob)?.slice(offset as usize..);
        bytes.truncate(self.chunk_bytes.unwrap_or(usize::MAX));
        Ok(bytes)
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        Ok(Arc::new(Tree::decode(self.load_bytes(tree)?).unwrap()))
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.add_object(object);
        Ok(())
    }

    fn await_thunks(&mut self, thunks: &[Hash], _: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        Ok(vec![self.awaited_outcome.ok_or(Abort::Suspended)?; thunks.len()])
    }
}

/// An application with its host.
#[derive(Clone)]
pub struct Step {
    pub host: TestHost,
    pub module: Handle,
    pub application: Application,
    pub bindings: BTreeMap<String, Value>,
    pub limits: Limits,
    pub cancellation_group: u64,
    pub code: CodeVariant,
}

impl Step {
    pub fn from_module(wasm: impl AsRef<[u8]>) -> Self {
        let mut host = TestHost::default();
        let module = host.add_blob(wasm);
        let (application, bindings, limits, cancellation_group, code) = Default::default();
        Self { host, module, application, bindings, limits, cancellation_group, code }
    }

    pub fn from_text(text: &str) -> Self {
        Self::from_module(wat::parse_str(text).unwrap())
    }

    /// A module of `procedures/modules`, with arguments.
    pub fn from_procedure(name: &str, args: &[&str]) -> Self {
        let mut step = Self::from_module(read_module(name));
        step.application.args = args.iter().map(ToString::to_string).collect();
        step
    }

    pub fn with_directory_result(mut self) -> Self {
        self.application.result = ResultMode::Directory;
        self
    }

    pub fn with_blob(mut self, path: &str, bytes: impl AsRef<[u8]>) -> Self {
        let blob = self.host.add_blob(bytes);
        self.with_value(path, Value::Object(blob))
    }

    pub fn with_value(mut self, path: &str, value: Value) -> Self {
        self.bindings.insert(path.into(), value);
        self
    }

    pub fn execute_on(&mut self, engine: &dyn Engine) -> Execution {
        let mut host = std::mem::take(&mut self.host);
        let execution = self.execute_with_host(engine, &mut host);
        self.host = host;
        execution
    }

    pub fn execute_with_host(&mut self, engine: &dyn Engine, host: &mut dyn Host) -> Execution {
        self.application.paths = self.bindings.keys().cloned().collect();
        let mut arguments = vec![Value::Object(self.module)];
        arguments.extend(self.bindings.values());
        let request = Request {
            application: &self.application,
            arguments: &arguments,
            limits: self.limits,
            cancellation_group: self.cancellation_group,
            code: self.code,
        };
        engine.execute(&request, host)
    }

    pub fn execute(&mut self) -> Execution {
        self.execute_on(&*SANDBOX)
    }

    #[track_caller]
    pub fn compute_bytes_on(&mut self, engine: &dyn Engine) -> Vec<u8> {
        let handle = expect_value(&self.execute_on(engine));
        self.host.objects[&handle.hash].bytes().to_vec()
    }

    /// The result, as in [`TestHost::format_object`].
    #[track_caller]
    pub fn compute_text(&mut self) -> String {
        let handle = expect_value(&self.execute());
        self.host.format_object(&handle)
    }

    /// Returns the failure and the diagnostic.
    #[track_caller]
    pub fn expect_failure(&mut self) -> (Failure, String) {
        match self.execute() {
            Execution {
                result: Ok(Completion::Outcome(Outcome::Failure(failure))),
                diagnostic,
                ..
            } => (failure, diagnostic),
            execution => panic!("expected a failure, found {execution:?}"),
        }
    }
}

#[track_caller]
pub fn expect_value(execution: &Execution) -> Handle {
    match execution.result {
        Ok(Completion::Outcome(Outcome::Value(handle))) => handle,
        _ => panic!("expected a value, found {execution:?}"),
    }
}

/// A command with `declarations` whose result is the `length` bytes that `body` leaves at address 16.
pub fn format_command(declarations: &str, body: &str, length: u32) -> String {
    format!(
        r#"(module
          (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
          {declarations}
          (memory (export "memory") 1)
          (func (export "_start")
            {body}
            (i32.store (i32.const 0) (i32.const 16))
            (i32.store (i32.const 4) (i32.const {length}))
            (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))))"#
    )
}
