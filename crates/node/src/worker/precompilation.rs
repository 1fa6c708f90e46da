//! Compiles modules when they are uploaded, so that no job waits for the compiler.
//!
//! All of this only saves time: a worker that lacks a module's code requests it when a step needs it.

use super::Worker;
use super::compilation::compute_compile_timeout;
use crate::rpc::{Compile, CompileError, LoadModules, Precompile};
use futures::future::join_all;
use hashfold_model::{Handle, Location, Position, TenantId};
use hashfold_replication::TransferMeter;

impl Worker {
    /// Starts to compile an uploaded module, and returns at once.
    pub(crate) fn start_precompilation(
        &self,
        tenant: TenantId,
        handle: Handle,
        position: Position,
    ) {
        let permit = self.compilations.uploads.try_acquire_permit(tenant);
        let Some((permit, _)) = permit.zip(self.engine.get_code_cache()) else { return };
        let module = Location { handle, holders: self.get_view().select_holders(position) };
        let worker = self.clone();
        self.tasks.spawn(async move {
            worker.precompile_module(tenant, module, false).await;
            drop(permit);
        });
    }

    /// Returns `module` if a node has its code.
    pub(crate) async fn precompile_module(
        &self,
        tenant: TenantId,
        module: Location,
        is_awaited: bool,
    ) -> Option<Location> {
        for node in self.select_compilers(&module.handle) {
            let request = Precompile { tenant, module: module.clone(), is_awaited };
            match self.transport.call(node, request, compute_compile_timeout(&module.handle)).await
            {
                Ok(Ok(())) => return Some(module),
                Ok(Err(CompileError::Unavailable)) => {}
                // After a timeout, the node may still be compiling.
                Ok(Err(CompileError::Rejected)) | Err(_) => break,
            }
        }
        None
    }

    pub(super) async fn serve_precompilation(
        self,
        request: Precompile,
    ) -> Result<(), CompileError> {
        let Precompile { tenant, module, is_awaited } = request;
        let code_key = self.compute_code_key(&module.handle).ok_or(CompileError::Unavailable)?;
        let _permit = match is_awaited {
            true => None,
            false => Some(self.compilations.unawaited.acquire_permit(tenant).await),
        };
        self.serve_code(Compile { tenant, module, code_key }).await.map(drop)
    }

    pub(super) async fn serve_module_loading(self, LoadModules { tenant, modules }: LoadModules) {
        // Code serves every later job too, so no job's transfers include it.
        let meter = TransferMeter::default();
        join_all(modules.iter().map(|module| self.load_module(tenant, module, &meter))).await;
    }
}
