//! Prepares modules. Each is compiled on one node, from which the others fetch its code.
//!
//! The compiling node is the first reachable one in the module's preference order whose engine and
//! CPU match. Its code spreads like any object that many nodes need. After any failure a node
//! compiles the module itself, so this only saves work.
//!
//! A check uses a separate compilation of its own node, so that wrong code cannot confirm itself.

use super::host::LocalHost;
use super::{Task, Worker};
use crate::rpc::{Compile, CompileError};
use crate::services::Hold;
use futures::FutureExt;
use hashfold_model::{
    Abort, CodeOrigin, CodeVariant, CompilationPriority, Handle, Hash, Location, Map, NodeIndex,
    NodeList, Object, TenantId,
};
use hashfold_replication::TransferMeter;
use hashfold_scheduler::ExecutionMode;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const CANDIDATE_COUNT: usize = 4;
/// For each started MiB of a module, which compiles in about 3 s of CPU time. It bounds the wait
/// for a peer whose disk hangs. The transport fails a call to a stopped or paused peer much sooner.
const COMPILE_TIMEOUT_PER_MIB: Duration = Duration::from_secs(20);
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

pub(crate) fn compute_compile_timeout(module: &Handle) -> Duration {
    COMPILE_TIMEOUT_PER_MIB * module.size.div_ceil(1 << 20).clamp(1, 30) as u32
}

impl Worker {
    /// Fetches `module` and its code at once, and prepares it. An error names the missing object.
    pub(super) async fn load_module(
        &self,
        tenant: TenantId,
        module: &Location,
        meter: &TransferMeter,
    ) -> Result<Hold, Hash> {
        let fetch_module =
            async { self.fetch_and_hold(vec![module.clone()], meter).await.remove(0) };
        let fetch_code = self.fetch_code(tenant, module).map(Ok);
        let (hold, ()) = futures::future::try_join(fetch_module, fetch_code).await?;
        match self.prepare_module(tenant, module.handle).await {
            Err(Abort::MissingObject(handle)) => Err(handle.hash),
            // After any other error, the execution prepares the module again and reports it.
            _ => Ok(hold),
        }
    }

    /// `module` must be in the local store.
    async fn prepare_module(&self, tenant: TenantId, module: Handle) -> Result<(), Abort> {
        let has_code = self.engine.is_prepared(&module.hash)
            || matches!(self.find_code(tenant, module).await, Code::Cached);
        let permits = match has_code {
            true => vec![self.compilations.loads.acquire_permit(tenant).await],
            false => self.compilations.acquire_permit(tenant, module.hash).await.into(),
        };
        let worker = self.clone();
        let prepare = move || {
            // The compilation continues if the caller is cancelled.
            let _permits = permits;
            worker.engine.prepare(&module, &mut LocalHost(&worker))
        };
        self.tasks.run_blocking(prepare).await
    }

    /// The code with which `task` executes `module`. It is never a suspect's.
    pub(super) fn select_code(&self, task: &Task, module: Option<Handle>) -> CodeVariant {
        let find_compiler = || Some(self.find_code_origin(module?)?.compiler.unwrap_or(self.index));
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
    pub(super) fn needs_compilation(&self, module: &Handle, code: CodeVariant) -> bool {
        let cache = self.engine.get_code_cache();
        cache.is_some_and(|cache| !cache.is_variant_prepared(&module.hash, code))
    }

    /// After an error, the execution prepares the module again and reports it.
    pub(super) async fn prepare_code(&self, task: &Task, module: Location, code: CodeVariant) {
        if code == CodeVariant::Shared {
            _ = self.load_module(task.run.context.tenant, &module, &task.run.meter).await;
        } else {
            self.compile_privately(task, module, code).await;
        }
    }

    async fn compile_privately(&self, task: &Task, module: Location, code: CodeVariant) {
        let (worker, handle) = (self.clone(), module.handle);
        self.fetch_unmetered(module).await;
        let tenant = task.run.context.tenant;
        let queue = &self.compilations;
        let (priority, permits) = match task.mode.is_background() {
            true => (
                CompilationPriority::Background,
                vec![queue.background.acquire_permit(tenant).await],
            ),
            false => (
                CompilationPriority::Foreground,
                queue.acquire_permit(tenant, handle.hash).await.into(),
            ),
        };
        let compile = move || {
            let _permits = permits;
            let cache = worker.engine.get_code_cache()?;
            cache.prepare_variant(&handle, code, priority, &mut LocalHost(&worker)).ok()
        };
        self.tasks.run_blocking(compile).await;
    }

    async fn access_code_cache<T: Send + 'static>(
        &self,
        tenant: TenantId,
        access: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = self.compilations.loads.acquire_permit(tenant).await;
        self.tasks.run_blocking(access).await
    }

    async fn find_code(&self, tenant: TenantId, module: Handle) -> Code {
        let engine = self.engine.clone();
        let search_cache = move || {
            let cache = engine.get_code_cache()?;
            let key = cache.compute_code_key(&module)?;
            Some(if cache.contains_code(&key) { Code::Cached } else { Code::Missing(key) })
        };
        self.access_code_cache(tenant, search_cache).await.unwrap_or(Code::NotExchanged)
    }

    /// The nodes that should compile `module`, in order of preference.
    pub(super) fn select_compilers(&self, module: &Handle) -> NodeList {
        let (view, faults) = (self.get_view(), self.get_faults());
        view.select_nodes(module.hash.get_prefix(), CANDIDATE_COUNT, |member| {
            member.can_execute()
                && self.is_reachable(&view, member.index)
                && faults.suspects().iter().all(|(node, _)| *node != member.index)
        })
    }

    /// Adds the code of `module` to the engine's cache, unless this node should compile it.
    async fn fetch_code(&self, tenant: TenantId, module: &Location) {
        let handle = module.handle;
        if self.engine.is_prepared(&handle.hash) {
            return;
        }
        let Code::Missing(code_key) = self.find_code(tenant, handle).await else { return };
        for peer in
            self.select_compilers(&handle).into_iter().take_while(|peer| *peer != self.index)
        {
            let request = Compile { tenant, module: module.clone(), code_key };
            match self.transport.call(peer, request, compute_compile_timeout(&handle)).await {
                Ok(Ok(code)) if self.import_code(tenant, code_key, code, peer).await.is_some() => {
                    return;
                }
                // Another peer would spend the same time to reject it too.
                Ok(Err(CompileError::Rejected)) => return,
                _ => {}
            }
        }
    }

    async fn import_code(
        &self,
        tenant: TenantId,
        code_key: Hash,
        handle: Handle,
        peer: NodeIndex,
    ) -> Option<()> {
        self.fetch_unmetered(Location { handle, holders: [peer][..].into() }).await?;
        let worker = self.clone();
        let store_code = move || {
            let code = worker.store.read_object(&handle.hash).ok()??;
            // SAFETY: an authenticated node named this hash as its code for `code_key`, and the
            // store verified the bytes.
            unsafe { worker.engine.get_code_cache()?.store_code(&code_key, code.bytes(), peer) };
            Some(())
        };
        self.access_code_cache(tenant, store_code).await
    }

    pub(super) fn compute_code_key(&self, module: &Handle) -> Option<Hash> {
        self.engine.get_code_cache()?.compute_code_key(module)
    }

    pub(super) async fn serve_code(self, request: Compile) -> Result<Handle, CompileError> {
        let Compile { tenant, module, code_key } = request;
        let (worker, handle) = (self.clone(), module.handle);
        if self.compute_code_key(&handle) != Some(code_key) {
            return Err(CompileError::Unavailable);
        }
        let entry = {
            let mut entries = self.served_code.0.lock();
            if entries.len() >= MAX_SERVED_COUNT {
                entries.clear();
            }
            entries.entry((tenant, code_key)).or_default().clone()
        };
        let mut code = entry.lock().await;
        if code.is_none_or(|code| self.store.find_handle(&code.hash).is_none()) {
            let _pin = self.store.pin(handle.hash);
            self.fetch_unmetered(module).await.ok_or(CompileError::Unavailable)?;
            self.prepare_module(tenant, handle).await.map_err(|_| CompileError::Unavailable)?;
            let cache_code = move || {
                let object =
                    Object::from_blob(worker.engine.get_code_cache()?.load_code(&code_key)?);
                let handle = object.handle();
                worker.store.insert_cached(object);
                Some(handle)
            };
            *code = self.access_code_cache(tenant, cache_code).await;
        }
        code.ok_or_else(|| match self.find_code_origin(handle) {
            Some(_) => CompileError::Unavailable,
            None => CompileError::Rejected,
        })
    }

    /// Code serves every later job too, so no job's transfers include it.
    async fn fetch_unmetered(&self, location: Location) -> Option<()> {
        let meter = TransferMeter::default();
        self.replication.fetch_objects(vec![location], &meter).await.pop()?.ok()
    }
}
