//! Reads what some steps of a tenant's recent jobs have cost, for estimates.

use super::Jobs;
use super::estimate::{RECORD_BATCH_SIZE, get_result};
use crate::billing::Payments;
use crate::logging::LogError;
use crate::storage::Description;
use crate::types::JobError;
use hashfold_control::JobEntry;
use hashfold_estimate::{History, Signature, SizedGraph, StepCost, find_module};
use hashfold_model::{
    Edge, Graph, Handle, Hash, Map, Set, StepIndex, TenantId, Usage, Value, rules,
};
use hashfold_replication::Effort;

const RECENT_JOB_COUNT: usize = 20;
const SAMPLED_JOB_COUNT: usize = 4;
/// For each module in each job.
const SAMPLE_COUNT: usize = 128;
/// Of all samples of one job.
const MAX_INPUT_COUNT: usize = 1 << 16;
/// The depth to which the thunks that a step awaited or tail-called are followed.
const MAX_CALL_DEPTH: usize = 64;

/// Applications of `modules`. Hashes choose them, so no period in the graph biases them.
fn select_samples(graph: &Graph, hashes: &[Hash], modules: &Set<Hash>) -> Vec<StepIndex> {
    let mut steps: Vec<StepIndex> = (0..graph.step_count() as StepIndex).collect();
    steps.sort_unstable_by_key(|step| hashes[*step as usize].get_prefix());
    let (mut sample_counts, mut input_count) = (Map::<Hash, usize>::default(), 0);
    steps.retain(|&step| {
        let Some(module) = find_module(graph, step).filter(|module| modules.contains(module))
        else {
            return false;
        };
        let (count, edge_count) =
            (sample_counts.entry(module).or_default(), graph.get_edges(step).len());
        let is_selected = *count < SAMPLE_COUNT && input_count + edge_count <= MAX_INPUT_COUNT;
        if is_selected {
            (*count, input_count) = (*count + 1, input_count + edge_count);
        }
        is_selected
    });
    steps
}

impl Jobs {
    /// An unreachable or released job only makes the history smaller.
    pub(super) async fn load_history(
        &self,
        tenant: TenantId,
        modules: &Set<Hash>,
    ) -> Result<History, JobError> {
        let mut history = History::default();
        if modules.is_empty() {
            return Ok(history);
        }
        let jobs = self.control.list_jobs(tenant, 0, 10 * RECENT_JOB_COUNT)?;
        let paid =
            jobs.iter().filter(|job| job.end.as_ref().is_some_and(|end| end.totals.price > 0));
        let mut job_counts = Map::<Hash, usize>::default();
        for entry in paid.take(RECENT_JOB_COUNT) {
            let items = self.load_job_usage(entry).await.log_error("read the usage of a job");
            let mut sampled_modules = Set::default();
            for item in items.unwrap_or_default() {
                let Some(module) =
                    item.procedure.parse().ok().filter(|hash| modules.contains(hash))
                else {
                    continue;
                };
                let (fuel, input_bytes, output_bytes) =
                    (item.fuel, item.input_bytes, item.output_bytes);
                let usage = Usage { fuel, input_bytes, output_bytes, memory_bytes: 0 };
                history.add_total(module, item.execution_count, &usage);
                if job_counts.get(&module).is_none_or(|count| *count < SAMPLED_JOB_COUNT) {
                    sampled_modules.insert(module);
                }
            }
            if !sampled_modules.is_empty() && !self.control.is_job_released(tenant, entry.id)? {
                sampled_modules.iter().for_each(|m| *job_counts.entry(*m).or_default() += 1);
                let sampling = self.sample_job(entry, &sampled_modules, &mut history);
                sampling.await.log_error("read the costs of a job's steps");
            }
        }
        Ok(history)
    }

    async fn sample_job(
        &self,
        entry: &JobEntry,
        modules: &Set<Hash>,
        history: &mut History,
    ) -> Result<(), JobError> {
        let (tenant, encoding) = (entry.spec.tenant, self.storage.load_job_encoding(entry).await?);
        let (graph, _memory) = self.storage.decode_description(tenant, &encoding)?;
        let Description { graph, hashes } = self.storage.hash_description(graph).await;
        let steps = self.run_in_place(hashes.len(), || select_samples(&graph, &hashes, modules));

        let (mut objects, mut computations) = (Set::default(), Set::default());
        for &step in &steps {
            computations
                .extend(graph.iterate_demands(step).chain([step]).map(|s| hashes[s as usize]));
            let edges = graph.get_edges(step).iter().filter(|edge| !edge.is_thunk());
            objects.extend(edges.map(|edge| graph.objects()[edge.get_target() as usize]));
        }
        let objects = self.find_handles(tenant, &graph, &Vec::from_iter(objects)).await;
        let (mut payments, mut results) = (Payments::new(self, tenant), Map::default());
        for keys in Vec::from_iter(computations).chunks(RECORD_BATCH_SIZE) {
            let records = self.replication.read_step_records(keys, Effort::Fast).await;
            for (key, record) in keys.iter().zip(records) {
                let paid_record = record.filter(|record| payments.is_paid(record));
                results.extend(paid_record.and_then(|record| Some((*key, get_result(&record)?))));
            }
        }

        let find_value = |edge: &Edge| {
            let index = edge.get_target() as usize;
            let handle: &Handle = match edge {
                Edge::Lazy(_) => return Some(Value::Thunk(hashes[index])),
                Edge::Strict(_) | Edge::Shallow(_) => results.get(&hashes[index])?,
                Edge::Object(_) | Edge::Reference(_) => objects.get(&graph.objects()[index])?,
            };
            Some(if edge.is_readable() {
                Value::Object(*handle)
            } else {
                Value::Reference(*handle)
            })
        };
        let resolve_step = |step: StepIndex| {
            let result = results.get(&hashes[step as usize])?;
            let values: Option<Vec<Value>> = graph.get_edges(step).iter().map(find_value).collect();
            let key =
                rules::compute_resolved_key(graph.get_operation(step), &values?, &mut Vec::new());
            Some(((step, result.size), key))
        };
        let (samples, keys): (Vec<_>, Vec<_>) = steps.into_iter().filter_map(resolve_step).unzip();
        let costs = self.read_costs(&keys).await;
        let sized = SizedGraph::new(
            &graph,
            graph.objects().iter().map(|hash| Some(objects.get(hash)?.size)),
            hashes.iter().map(|hash| Some(results.get(hash)?.size)),
        );
        for ((step, result_bytes), cost) in samples.into_iter().zip(costs) {
            if let Some(signature) =
                Signature::new(&sized, step).filter(|_| cost.execution_count > 0.0)
            {
                history
                    .add_sample(&signature, StepCost { result_bytes: result_bytes as f64, ..cost });
            }
        }
        Ok(())
    }

    /// The cost of each of the resolved `keys`, with its descendants. A shared one counts once.
    async fn read_costs(&self, keys: &[Hash]) -> Vec<StepCost> {
        let mut costs = vec![StepCost::default(); keys.len()];
        let mut visited = Set::default();
        // Each key has its sample's index, and the number of keys that it stands for.
        let mut level: Vec<(Hash, usize, f64)> =
            keys.iter().enumerate().map(|(index, key)| (*key, index, 1.0)).collect();
        for _ in 0..MAX_CALL_DEPTH {
            level.retain(|(key, ..)| visited.insert(*key));
            if level.is_empty() {
                break;
            }
            let stride = level.len().div_ceil(RECORD_BATCH_SIZE);
            let parents: Vec<_> = level.drain(..).step_by(stride).collect();
            let keys: Vec<Hash> = parents.iter().map(|(key, ..)| *key).collect();
            let records = self.replication.read_step_records(&keys, Effort::Fast).await;
            for ((_, index, weight), record) in parents.into_iter().zip(records) {
                let (cost, weight) =
                    (record.and_then(|r| r.cost).unwrap_or_default(), weight * stride as f64);
                if let Some(execution) = cost.execution {
                    costs[index].add_executions(weight, &execution.usage);
                }
                level.extend(cost.children.into_iter().map(|child| (child, index, weight)));
            }
        }
        costs
    }
}
