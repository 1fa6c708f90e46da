//! Prepares modules. A large one is compiled on one node, from which the others fetch its code.
//!
//! The compiling node is the first reachable one in the module's preference order whose engine and
//! CPU match. Its code spreads like any object that many nodes need. After any failure a node
//! compiles the module itself, so this only saves work.
//!
//! A check uses a separate compilation of its own node, so that wrong code cannot confirm itself.

use super::Task;
use super::host::LocalHost;
use crate::Node;
use crate::rpc::Compile;
use hashfold_model::{
    Abort, CodeOrigin, CodeVariant, Handle, Hash, Location, Map, NodeIndex, Object, TenantId,
};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::ExecutionMode;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// A smaller module compiles in under a second.
const MIN_MODULE_BYTES: u64 = 512 << 10;
const CANDIDATE_COUNT: usize = 4;
/// The transport fails a call to a stopped or paused peer much sooner.
const COMPILE_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_SERVED_COUNT: usize = 256;

/// The blob of a module's code. Its lock is held while the module is queued and compiled.
type CodeBlob = Arc<tokio::sync::Mutex<Option<Handle>>>;

/// The code that peers requested, by tenant and code key, so that no tenant waits in another's queue.
#[derive(Default)]
pub(super) struct ServedCode(Mutex<Map<(TenantId, Hash), CodeBlob>>);

/// What the engine's code cache has for a module.
enum Code {
    Cached,
    /// With the code's key.
    Missing(Hash),
    NotExchanged,
}

impl Node {
    /// `module` must be in the local store.
    pub(super) async fn prepare_module(
        &self,
        tenant: TenantId,
        module: Handle,
    ) -> Result<(), Abort> {
        let has_code = self.engine.is_prepared(&module.hash)
            || matches!(self.find_code(module).await, Code::Cached);
        let _permit = match has_code {
            true => None,
            false => Some(self.worker.compilations.acquire_permit(tenant, module.hash).await),
        };
        let node = self.clone();
        self.tasks.run_blocking(move || node.engine.prepare(&module, &mut LocalHost(&node))).await
    }

    /// The code with which `task` executes `module`. It is never a suspect's.
    pub(super) fn select_code(&self, task: &Task, module: Option<Handle>) -> CodeVariant {
        let find_compiler = || self.find_code_origin(module?)?.compiler;
        let mut suspects = task.run.context.suspects.iter();
        match task.mode {
            ExecutionMode::Check { code, .. } if code != CodeVariant::Shared => code,
            _ if suspects.any(|(node, _)| find_compiler() == Some(*node)) => CodeVariant::Private,
            _ => CodeVariant::Shared,
        }
    }

    pub(super) fn find_code_origin(&self, module: Handle) -> Option<CodeOrigin> {
        self.engine.get_code_cache()?.find_code_origin(&module)
    }

    /// Whether an execution with `code` would first compile `module`, outside the queue's limits.
    pub(super) fn needs_private_compilation(&self, module: &Handle, code: CodeVariant) -> bool {
        let cache = self.engine.get_code_cache().filter(|_| code != CodeVariant::Shared);
        cache.is_some_and(|cache| !cache.is_variant_prepared(&module.hash, code))
    }

    /// After an error, the execution prepares the module again and reports it.
    pub(super) async fn compile_privately(&self, task: &Task, module: Location, code: CodeVariant) {
        let (node, handle) = (self.clone(), module.handle);
        self.fetch_unmetered(module).await;
        let tenant = task.run.context.tenant;
        let _permit = self.worker.compilations.acquire_permit(tenant, handle.hash).await;
        let compile = move || {
            let cache = node.engine.get_code_cache()?;
            cache.prepare_variant(&handle, code, &mut LocalHost(&node)).ok()
        };
        self.tasks.run_blocking(compile).await;
    }

    async fn find_code(&self, module: Handle) -> Code {
        let engine = self.engine.clone();
        let search_cache = move || {
            let cache = engine.get_code_cache()?;
            let key = cache.compute_code_key(&module)?;
            Some(if cache.contains_code(&key) { Code::Cached } else { Code::Missing(key) })
        };
        self.tasks.run_blocking(search_cache).await.unwrap_or(Code::NotExchanged)
    }

    /// Adds the code of `module` to the engine's cache, unless this node should compile it.
    pub(super) async fn fetch_code(&self, tenant: TenantId, module: &Location) {
        let handle = module.handle;
        if handle.size < MIN_MODULE_BYTES || self.engine.is_prepared(&handle.hash) {
            return;
        }
        let Code::Missing(code_key) = self.find_code(handle).await else { return };
        let (view, faults) = (self.get_view(), self.get_faults());
        let candidates = view.select_nodes(handle.hash.get_prefix(), CANDIDATE_COUNT, |member| {
            member.can_execute()
                && self.is_reachable(&view, member.index)
                && faults.suspects().iter().all(|(node, _)| *node != member.index)
        });
        for peer in candidates.into_iter().take_while(|peer| *peer != self.index) {
            let request = Compile { tenant, module: module.clone(), code_key };
            if self.fetch_code_from_peer(peer, request).await.is_some() {
                return;
            }
        }
    }

    async fn fetch_code_from_peer(&self, peer: NodeIndex, request: Compile) -> Option<()> {
        let (node, code_key) = (self.clone(), request.code_key);
        let handle = self.transport.call(peer, request, COMPILE_TIMEOUT).await.ok()??;
        self.fetch_unmetered(Location { handle, holders: [peer][..].into() }).await?;
        let store_code = move || {
            let code = node.store.read_object(&handle.hash).ok()??;
            // SAFETY: an authenticated node named this hash as its code for `code_key`, and the
            // store verified the bytes.
            unsafe { node.engine.get_code_cache()?.store_code(&code_key, code.bytes(), peer) };
            Some(())
        };
        self.tasks.run_blocking(store_code).await
    }

    pub(super) async fn serve_code(self, request: Compile) -> Option<Handle> {
        let Compile { tenant, module, code_key } = request;
        let (node, handle) = (self.clone(), module.handle);
        if self.engine.get_code_cache()?.compute_code_key(&handle)? != code_key {
            return None;
        }
        let entry = {
            let mut entries = self.worker.served_code.0.lock();
            if entries.len() >= MAX_SERVED_COUNT {
                entries.clear();
            }
            entries.entry((tenant, code_key)).or_default().clone()
        };
        let mut code = entry.lock().await;
        if code.is_none_or(|code| self.store.find_handle(&code.hash).is_none()) {
            self.fetch_unmetered(module).await?;
            self.prepare_module(tenant, handle).await.ok()?;
            let cache_code = move || {
                let object = Object::from_blob(node.engine.get_code_cache()?.load_code(&code_key)?);
                let handle = object.handle();
                node.store.insert_cached(object);
                Some(handle)
            };
            *code = self.tasks.run_blocking(cache_code).await;
        }
        *code
    }

    /// Code serves every later job too, so no job's transfers include it.
    async fn fetch_unmetered(&self, location: Location) -> Option<()> {
        let meter = TransferMeter::default();
        self.replication.fetch_objects(vec![location], &meter).await.pop()?.ok()
    }
}
