//! One node compiles a module, and the others fetch its code.

use crate::harness::{Cluster, TENANT, create_reduction};
use crate::recording_engine::RecordingEngine;
use hashfold_model::{Engine, Object, TenantId};
use hashfold_sandbox::NanCanonicalization;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

async fn start_cluster(
    configurations: &[NanCanonicalization],
) -> (Cluster, Vec<Arc<RecordingEngine>>) {
    let engines: Vec<_> = configurations.iter().copied().map(RecordingEngine::new).collect();
    let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
    (Cluster::start_with_engines(node_engines).await, engines)
}

fn count_compiling_nodes(engines: &[Arc<RecordingEngine>]) -> usize {
    engines.iter().filter(|engine| engine.has_compiled.load(Relaxed)).count()
}

/// Runs a job on every node, and returns which nodes compiled its module.
async fn find_compiling_nodes(configurations: &[NanCanonicalization]) -> Vec<bool> {
    let (mut cluster, engines) = start_cluster(configurations).await;
    let mut lines = create_reduction(4000, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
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

#[tokio::test(start_paused = true)]
async fn upload_compiles_once_and_distribution_prepares_every_worker() {
    let (cluster, engines) = start_cluster(&[NanCanonicalization::Deferred; 5]).await;
    let module =
        Object::from_blob(&include_bytes!("../../../../procedures/modules/toolbox.wasm")[..]);
    let (gateway, hash) = (cluster.get_gateway(), module.handle().hash);
    let count_prepared_nodes = || engines.iter().filter(|engine| engine.is_prepared(&hash)).count();
    gateway.retention.upload_objects(TENANT, vec![(module, 0)]).await.unwrap();
    let compilation = async {
        while count_prepared_nodes() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), compilation).await.unwrap();
    gateway.distribute_modules(TenantId(TENANT.0 + 1), &[hash]).await;
    assert_eq!(count_prepared_nodes(), 1, "another tenant does not have the module");
    gateway.distribute_modules(TENANT, &[hash]).await;
    assert_eq!((count_prepared_nodes(), count_compiling_nodes(&engines)), (5, 1));
}

#[tokio::test(start_paused = true)]
async fn invalid_module_is_stored_and_reaches_only_its_compiler() {
    let (cluster, engines) = start_cluster(&[NanCanonicalization::Deferred; 5]).await;
    let module = Object::from_blob(&b"\0asm\x01\0\0\0truncated"[..]);
    let (gateway, hash) = (cluster.get_gateway(), module.handle().hash);
    gateway.retention.upload_objects(TENANT, vec![(module, 0)]).await.unwrap();
    gateway.distribute_modules(TENANT, &[hash]).await;
    assert_eq!(count_compiling_nodes(&engines), 1);
}
