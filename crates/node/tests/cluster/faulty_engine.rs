//! An engine for one node, which gives wrong results on request.

use crate::harness::{Cluster, ENGINE};
use bytes::Bytes;
use hashfold_model::{
    Abort, CodeCache, CodeOrigin, CodeVariant, CompilationPriority, Completion, Engine, Execution,
    Handle, Hash, Host, Kind, NodeIndex, Object, Outcome, Request, Value,
};
use hashfold_node::NodeOptions;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// The node whose shared code every [`FaultyEngine`] claims to use.
pub const COMPILER: NodeIndex = 3;

pub struct FaultyEngine {
    node: NodeIndex,
    /// Selects the executions whose blob is replaced by a number that no test expects, or whose tail
    /// call is replaced by another lazy argument.
    is_corrupted: Mutex<fn(&Request<'_>) -> bool>,
    /// That number.
    pub wrong_bytes: Mutex<&'static str>,
    /// Selects the executions that are aborted, and then retried.
    is_refused: Mutex<fn(&Request<'_>) -> bool>,
    /// The `args` of every check, joined by spaces.
    pub checked_commands: Mutex<Vec<String>>,
    /// The first argument of every execution that gave an outcome.
    completed_commands: Mutex<Vec<String>>,
    /// The module leaves the caches during each execution, and returns before the next.
    pub evicts_code: AtomicBool,
    has_executed: AtomicBool,
}

/// Five nodes, none of which is faulty yet.
pub async fn start_faulty_cluster(
    configure: fn(&mut NodeOptions),
) -> (Cluster, Vec<Arc<FaultyEngine>>) {
    start_faulty_nodes(5, configure).await
}

pub async fn start_faulty_nodes(
    node_count: u32,
    configure: fn(&mut NodeOptions),
) -> (Cluster, Vec<Arc<FaultyEngine>>) {
    let create_engine = |node| {
        Arc::new(FaultyEngine {
            node,
            is_corrupted: Mutex::new(|_| false),
            wrong_bytes: Mutex::new("999999999"),
            is_refused: Mutex::new(|_| false),
            checked_commands: Mutex::default(),
            completed_commands: Mutex::default(),
            evicts_code: AtomicBool::new(false),
            has_executed: AtomicBool::new(false),
        })
    };
    let engines: Vec<_> = (0..node_count).map(create_engine).collect();
    let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
    (Cluster::start_nodes(node_engines, configure).await, engines)
}

pub fn set_corruption(engines: &[Arc<FaultyEngine>], is_corrupted: fn(&Request<'_>) -> bool) {
    engines.iter().for_each(|engine| *engine.is_corrupted.lock().unwrap() = is_corrupted);
}

pub fn set_refusal(engines: &[Arc<FaultyEngine>], is_refused: fn(&Request<'_>) -> bool) {
    engines.iter().for_each(|engine| *engine.is_refused.lock().unwrap() = is_refused);
}

impl FaultyEngine {
    pub fn count_completions(&self, command: &str) -> usize {
        self.completed_commands.lock().unwrap().iter().filter(|name| *name == command).count()
    }
}

impl Engine for FaultyEngine {
    fn is_prepared(&self, module: &Hash) -> bool {
        ENGINE.is_prepared(module)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        ENGINE.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        if self.is_refused.lock().unwrap()(request) {
            let result = Err(Abort::Transient("the test refuses the step".into()));
            return Execution { result, usage: Default::default(), diagnostic: String::new() };
        }
        let mut execution =
            ENGINE.execute(&Request { code: CodeVariant::Shared, ..*request }, host);
        if request.code != CodeVariant::Shared {
            self.checked_commands.lock().unwrap().push(request.application.args.join(" "));
        }
        if let Ok(Completion::Outcome(Outcome::Value(value))) = &mut execution.result
            && value.kind == Kind::Blob
            && self.is_corrupted.lock().unwrap()(request)
        {
            let object = Object::from_blob(*self.wrong_bytes.lock().unwrap());
            *value = object.handle();
            host.store_object(object).unwrap();
        }
        if let Ok(Completion::TailCall { thunk, .. }) = &mut execution.result
            && self.is_corrupted.lock().unwrap()(request)
        {
            let other_thunk = request.arguments.iter().find_map(|value| match value {
                Value::Thunk(hash) if hash != thunk => Some(*hash),
                _ => None,
            });
            *thunk = other_thunk.unwrap_or(*thunk);
        }
        if let Ok(Completion::Outcome(_)) = execution.result {
            let command = request.application.args.first().map(ToString::to_string);
            self.completed_commands.lock().unwrap().extend(command);
        }
        self.has_executed.store(true, Relaxed);
        execution
    }

    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        ENGINE.get_description()
    }

    fn get_code_cache(&self) -> Option<&dyn CodeCache> {
        Some(self)
    }
}

impl CodeCache for FaultyEngine {
    fn compute_code_key(&self, _: &Handle) -> Option<Hash> {
        None
    }

    fn contains_code(&self, _: &Hash) -> bool {
        false
    }

    fn load_code(&self, _: &Hash) -> Option<Bytes> {
        None
    }

    unsafe fn store_code(&self, _: &Hash, _: &[u8], _: NodeIndex) {}

    fn find_code_origin(&self, _: &Handle) -> Option<CodeOrigin> {
        let compiler = (self.node != COMPILER).then_some(COMPILER);
        let is_evicted = self.evicts_code.load(Relaxed) && self.has_executed.load(Relaxed);
        (!is_evicted).then_some(CodeOrigin { compiler, checksum: 1 })
    }

    fn is_variant_prepared(&self, module: &Hash, _: CodeVariant) -> bool {
        self.has_executed.store(false, Relaxed);
        self.is_prepared(module)
    }

    fn prepare_variant(
        &self,
        module: &Handle,
        _: CodeVariant,
        _: CompilationPriority,
        host: &mut dyn Host,
    ) -> Result<(), Abort> {
        self.prepare(module, host)
    }
}
