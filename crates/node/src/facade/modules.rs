//! Gives every worker the compiled code of a tenant's modules.

use crate::Node;
use crate::rpc::LoadModules;
use crate::storage::ObjectStatus;
use crate::worker::compute_compile_timeout;
use futures::{StreamExt, future::join_all, stream};
use hashfold_model::{Hash, Location, TenantId};

const CONCURRENT_WORKER_COUNT: usize = 256;

impl Node {
    /// Returns once the reachable workers have the code of those of `hashes` that are valid modules
    /// of the tenant, or have failed to get it.
    pub async fn distribute_modules(&self, tenant: TenantId, hashes: &[Hash]) {
        let locations = self
            .storage
            .locate_current_objects(tenant, hashes)
            .await
            .into_iter()
            .filter_map(ObjectStatus::into_readable);
        let compilations =
            locations.map(|module| self.worker.precompile_module(tenant, module, true));
        let modules: Vec<Location> = join_all(compilations).await.into_iter().flatten().collect();
        let timeouts = modules.iter().map(|module| compute_compile_timeout(&module.handle));
        let Some(timeout) = timeouts.max() else { return };
        let view = self.get_view();
        let workers = view.members().iter().filter(|member| member.can_execute());
        let workers: Vec<_> = workers
            .map(|member| member.index)
            .filter(|node| self.is_reachable(&view, *node))
            .collect();
        let load_modules = |worker| {
            let request = LoadModules { tenant, modules: modules.clone() };
            async move { _ = self.transport.call(worker, request, timeout).await }
        };
        stream::iter(workers).for_each_concurrent(CONCURRENT_WORKER_COUNT, load_modules).await;
    }
}
