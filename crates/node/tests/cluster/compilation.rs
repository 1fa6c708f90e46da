//! One node compiles a large module, and the others fetch its code.

use crate::harness::{Cluster, create_reduction};
use hashfold_model::{Abort, CodeCache, Engine, Execution, Handle, Hash, Host, Request};
use hashfold_sandbox::{NanCanonicalization, Sandbox, SandboxOptions};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tempfile::TempDir;

/// A sandbox with its own cache directory, which records how it prepared a module.
struct RecordingEngine {
    sandbox: Sandbox,
    has_compiled: AtomicBool,
    has_executed: AtomicBool,
    _directory: TempDir,
}

impl RecordingEngine {
    fn new(nan_canonicalization: NanCanonicalization) -> Arc<Self> {
        let directory = tempfile::tempdir().unwrap();
        let cache_directory = Some(directory.path().into());
        let options =
            SandboxOptions { cache_directory, nan_canonicalization, ..Default::default() };
        let (sandbox, (has_compiled, has_executed)) =
            (Sandbox::new(options).unwrap(), Default::default());
        Arc::new(Self { sandbox, has_compiled, has_executed, _directory: directory })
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
        assert!(self.is_prepared(&request.arguments[0].to_argument().get_target()));
        self.has_executed.store(true, Relaxed);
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

/// Runs a job on every node, and returns which nodes compiled its module.
async fn find_compiling_nodes(configurations: &[NanCanonicalization]) -> Vec<bool> {
    let engines: Vec<_> = configurations.iter().copied().map(RecordingEngine::new).collect();
    let mut cluster =
        Cluster::start_with_engines(engines.iter().map(|engine| engine.clone() as _).collect())
            .await;
    let mut module = include_bytes!("../../../../procedures/modules/toolbox.wasm").to_vec();
    // A custom section of 1 MiB with an empty name.
    module.extend([0, 0x80, 0x80, 0x40]);
    module.resize(module.len() + (1 << 20), 0);
    let mut lines = create_reduction(4000, |index| format!("sum {index}"));
    lines.push(cluster.upload_blob("toolbox", module, 0).await);
    cluster.run_checked(&lines).await;
    assert!(engines.iter().all(|engine| engine.has_executed.load(Relaxed)));
    engines.iter().map(|engine| engine.has_compiled.load(Relaxed)).collect()
}

#[tokio::test(start_paused = true)]
async fn equal_nodes_compile_once() {
    let has_compiled = find_compiling_nodes(&[NanCanonicalization::Deferred; 5]).await;
    assert_eq!(has_compiled.iter().filter(|has_compiled| **has_compiled).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn node_with_another_configuration_compiles_for_itself() {
    use NanCanonicalization::{BuiltIn, Deferred};
    let has_compiled = find_compiling_nodes(&[BuiltIn, Deferred, Deferred]).await;
    assert!(has_compiled[0] && has_compiled[1] != has_compiled[2], "{has_compiled:?}");
}
