//! Compiles the procedures of a large graph's first steps while its client is still reading the rest.
//!
//! A *prefix* is no job, and only a job knows which steps are demanded and pays for them. So a prefix
//! executes nothing, and one that is lost, refused or wrong changes no answer or bill.

use crate::Node;
use crate::jobs::Jobs;
use crate::types::JobError;
use hashfold_model::{Edge, Graph, Hash, Operation, Set, StepIndex, TenantId};

/// Bounds the compilations for a job that never starts.
const MAX_PREFIX_MODULE_COUNT: usize = 64;

/// A root touches about 320 bytes for a step, whose lines take about 160.
const HEAP_BYTES_PER_FILE_BYTE: u64 = 2;

/// Keeps a tenant from having two prefixes on one node.
struct PrefixGuard(Jobs, TenantId);

impl Drop for PrefixGuard {
    fn drop(&mut self) {
        self.0.prefix_tenants.lock().remove(&self.1);
    }
}

/// The first distinct procedures of `graph` that are objects.
fn list_modules(graph: &Graph) -> Vec<Hash> {
    let find_module = |step| match (graph.get_operation(step), graph.get_edges(step)) {
        (Operation::Apply(_), [Edge::Object(index), ..]) => Some(graph.objects()[*index as usize]),
        _ => None,
    };
    let (modules, mut known) =
        ((0..graph.step_count() as StepIndex).filter_map(find_module), Set::default());
    modules.filter(|module| known.insert(*module)).take(MAX_PREFIX_MODULE_COUNT).collect()
}

impl Node {
    /// A client has begun to parse a graph file of `file_bytes`. The first touch of a page can cost
    /// more than planning the steps on it, so this node touches them while it waits.
    pub fn expect_graph_file(&self, file_bytes: u64) {
        (self.options.prepare_heap)(file_bytes.saturating_mul(HEAP_BYTES_PER_FILE_BYTE));
    }

    /// Gives the workers the code of the procedures of `description`, in the background.
    pub fn start_prefix(&self, tenant: TenantId, description: &[u8]) -> Result<(), JobError> {
        let (graph, _memory) = self.storage.decode_description(tenant, description)?;
        if self.jobs.prefix_tenants.lock().insert(tenant) {
            let (node, guard) = (self.clone(), PrefixGuard(self.jobs.clone(), tenant));
            let modules = list_modules(&graph);
            self.tasks.spawn(async move {
                node.distribute_modules(tenant, &modules).await;
                drop(guard);
                tracing::debug!(module_count = modules.len(), "ended the prefix");
            });
        }
        Ok(())
    }
}
