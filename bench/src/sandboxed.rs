//! Times single steps as WebAssembly in this process, without a cluster.

use crate::checker::read_thread_cpu_time;
use anyhow::{Result, ensure};
use bytes::Bytes;
use hashfold_model::{
    Abort, Application, Completion, Engine, Handle, Hash, Host, Limits, Object, Outcome, Request,
    ResultMode, Tree, Value,
};
use hashfold_sandbox::{Sandbox, SandboxOptions};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

/// Shorter executions are repeated, because a thread's first one of a module maps its memory.
const MAX_REPEATED_TIME: Duration = Duration::from_millis(20);

static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| {
    let instance_count = SandboxOptions::default().instance_count;
    let instance_count = instance_count.max(rayon::current_num_threads() as u32 + 1);
    Sandbox::new(SandboxOptions { instance_count, ..SandboxOptions::default() })
        .expect("the sandbox supports this machine")
});

#[derive(Default)]
struct MemoryHost(HashMap<Hash, Bytes>);

impl MemoryHost {
    fn add_blob(&mut self, bytes: Bytes) -> Handle {
        let handle = Object::from_blob(bytes.clone()).handle();
        self.0.insert(handle.hash, bytes);
        handle
    }
}

impl Host for MemoryHost {
    fn read_blob(&mut self, blob: &Handle, offset: u64, _: u64) -> Result<Bytes, Abort> {
        Ok(self.0.get(&blob.hash).ok_or(Abort::MissingObject(*blob))?.slice(offset as usize..))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        Err(Abort::MissingObject(*tree))
    }

    fn store_object(&mut self, _: Object) -> Result<(), Abort> {
        Ok(())
    }

    fn await_thunks(&mut self, _: &[Hash], _: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        Err(Abort::Suspended)
    }
}

/// Call it outside Rayon's pool, whose threads take other tasks while they wait for the compiler.
pub fn compile_module(module: Bytes) -> Result<()> {
    let mut host = MemoryHost::default();
    Ok(SANDBOX.prepare(&host.add_blob(module), &mut host)?)
}

/// The CPU time of one execution of the compiled `module`, which includes hashing its result.
pub fn measure_execution(
    module: Bytes,
    arguments: &str,
    inputs: Vec<Bytes>,
    result: ResultMode,
) -> Result<Duration> {
    let mut host = MemoryHost::default();
    let mut values = vec![Value::Object(host.add_blob(module))];
    let bindings: BTreeMap<String, Value> = (inputs.into_iter().enumerate())
        .map(|(index, bytes)| (format!("/in/{index}"), Value::Object(host.add_blob(bytes))))
        .collect();
    values.extend(bindings.values());
    let application = Application {
        args: arguments.split(' ').map(String::from).collect(),
        paths: bindings.into_keys().collect(),
        result,
        ..Application::default()
    };
    let request = Request {
        application: &application,
        arguments: &values,
        limits: Limits::default(),
        cancellation_group: 0,
        code: Default::default(),
    };
    let mut execute_request = || {
        let initial_cpu_time = read_thread_cpu_time();
        let execution = SANDBOX.execute(&request, &mut host);
        let cpu_time = read_thread_cpu_time() - initial_cpu_time;
        ensure!(
            matches!(execution.result, Ok(Completion::Outcome(Outcome::Value(_)))),
            "the WebAssembly execution has no value: {execution:?}"
        );
        Ok(cpu_time)
    };
    let first_time = execute_request()?;
    if first_time > MAX_REPEATED_TIME {
        Ok(first_time)
    } else {
        Ok(first_time.min(execute_request()?))
    }
}
