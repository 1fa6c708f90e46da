//! An engine for one node, whose work a test can inspect.

use hashfold_model::{
    Abort, CodeCache, CodeVariant, Engine, Execution, Handle, Hash, Host, Request,
};
use hashfold_sandbox::{NanCanonicalization, Sandbox, SandboxOptions};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use tempfile::TempDir;

/// A sandbox with its own cache directory, which records what it compiles and executes.
pub struct RecordingEngine {
    sandbox: Sandbox,
    pub has_compiled: AtomicBool,
    /// Every execution is aborted, and then retried on another node.
    pub is_refusing: AtomicBool,
    pub alternate_backend_count: AtomicUsize,
    /// The `args` of every execution, joined by spaces.
    pub commands: Mutex<Vec<String>>,
    /// An execution of the first command of a pair waits until `commands` has one that starts with
    /// the second.
    pub prerequisites: Mutex<Vec<(&'static str, &'static str)>>,
    command_started: Condvar,
    _directory: TempDir,
}

impl RecordingEngine {
    pub fn new(nan_canonicalization: NanCanonicalization) -> Arc<Self> {
        let directory = tempfile::tempdir().unwrap();
        let cache_directory = Some(directory.path().into());
        let options =
            SandboxOptions { cache_directory, nan_canonicalization, ..Default::default() };
        let (sandbox, (has_compiled, alternate_backend_count, commands)) =
            (Sandbox::new(options).unwrap(), Default::default());
        Arc::new(Self {
            sandbox,
            has_compiled,
            is_refusing: AtomicBool::new(false),
            alternate_backend_count,
            commands,
            prerequisites: Mutex::default(),
            command_started: Condvar::new(),
            _directory: directory,
        })
    }
}

impl Engine for RecordingEngine {
    fn is_prepared(&self, module: &Hash) -> bool {
        self.sandbox.is_prepared(module)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        let key = self.sandbox.compute_code_key(module).unwrap();
        self.has_compiled.fetch_or(!self.sandbox.contains_code(&key), Relaxed);
        self.sandbox.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        if self.is_refusing.load(Relaxed) {
            let result = Err(Abort::Transient("the test refuses the step".into()));
            return Execution { result, usage: Default::default(), diagnostic: String::new() };
        }
        let module = request.arguments[0].to_argument().get_target();
        assert!(self.sandbox.is_variant_prepared(&module, request.code));
        let command = request.application.args.join(" ");
        self.commands.lock().unwrap().push(command.clone());
        self.command_started.notify_all();
        let prerequisites = self.prerequisites.lock().unwrap().clone();
        for (_, prefix) in prerequisites.iter().filter(|(waiting, _)| *waiting == command) {
            let is_missing =
                |commands: &mut Vec<String>| !commands.iter().any(|c| c.starts_with(prefix));
            drop(self.command_started.wait_while(self.commands.lock().unwrap(), is_missing));
        }
        self.alternate_backend_count
            .fetch_add((request.code == CodeVariant::Alternate).into(), Relaxed);
        self.sandbox.execute(request, host)
    }

    fn cancel(&self, cancellation_group: u64) {
        self.sandbox.cancel(cancellation_group);
    }

    fn get_description(&self) -> String {
        self.sandbox.get_description()
    }

    fn get_code_cache(&self) -> Option<&dyn CodeCache> {
        Some(&self.sandbox)
    }
}
