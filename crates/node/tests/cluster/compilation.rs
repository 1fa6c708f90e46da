//! One node compiles a large module, and the others fetch its code.

use crate::harness::{Cluster, create_reduction};
use crate::recording_engine::RecordingEngine;
use hashfold_sandbox::NanCanonicalization;
use std::sync::atomic::Ordering::Relaxed;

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
    assert!(engines.iter().all(|engine| !engine.commands.lock().unwrap().is_empty()));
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
