//! From a graph to its first plan: what is known already, what must be authorized, and what must run.

use super::Jobs;
use super::bases::Base;
use crate::coordinator::{RunDriver, RunGoal, Takeover};
use crate::storage::{InputConfirmation, check_input_statuses};
use crate::types::{JobError, list_needed_objects, list_outputs, list_stored_objects};
use futures::future::{BoxFuture, FutureExt};
use hashfold_control::Lookup;
use hashfold_model::{Graph, Hash, Kind, Location, StepIndex, StepOrigins};
use hashfold_replication::LocateError;
use hashfold_scheduler::{Inheritance, Progress, RunContext, Topology};
use std::sync::Arc;

/// Each field has an entry for each step.
struct Pruning {
    /// The step is looked up, and its objects are located.
    is_needed: Vec<bool>,
    /// A published output names the step, directly or not.
    is_covered: Vec<bool>,
}

impl Pruning {
    /// An earlier job has recorded the steps that only published outputs use, and those of
    /// `inheritance`. It may have had their objects as literals, so that authorizes nothing.
    fn new<'a>(
        graph: &Graph,
        publications: impl Iterator<Item = (&'a StepIndex, &'a Lookup)>,
        inheritance: Option<&Inheritance>,
        executes_twice: bool,
    ) -> Self {
        let mut is_needed = vec![executes_twice; graph.step_count()];
        let mut is_covered = vec![false; graph.step_count()];
        for (step, publication) in publications {
            match publication {
                Lookup::Found(outcome) if outcome.get_value().is_some() => {
                    is_covered[*step as usize] = true
                }
                _ => is_needed[*step as usize] = true,
            }
        }
        for step in (0..graph.step_count()).rev() {
            if inheritance.is_some_and(|inheritance| inheritance.has_value(step as StepIndex)) {
                is_needed[step] = false;
                continue;
            }
            let (needed, covered) = (is_needed[step] || !is_covered[step], is_covered[step]);
            is_needed[step] = needed;
            for edge in graph.get_edges(step as StepIndex).iter().filter(|edge| edge.is_thunk()) {
                is_needed[edge.get_target() as usize] |= needed;
                is_covered[edge.get_target() as usize] |= covered;
            }
        }
        Self { is_needed, is_covered }
    }
}

/// Which of a graph's stored objects must be the tenant's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Authorization {
    /// Those of the steps that may execute. The run is no root, or derives from an authorized job.
    NeededObjects,
    /// Every one, whatever is memoized, since the job becomes their root.
    AllObjects,
}

/// The stored objects that the preparation of a job has located.
pub(super) struct LocatedInputs {
    pub trees: Vec<Hash>,
    /// A resumed job has none.
    pub confirmation: Option<InputConfirmation>,
}

impl Jobs {
    /// Prunes a job and locates its objects. The future plans it, once its lookups have ended. A resumed
    /// one was authorized before `Start`, and objects that it cannot locate now are restored later.
    pub(super) async fn prepare_job(
        &self,
        graph: Arc<Graph>,
        hashing: impl Future<Output = Arc<Vec<Hash>>>,
        context: RunContext,
        base: Option<(Arc<Base>, StepOrigins)>,
        mut takeover: Option<Takeover>,
        authorization: Authorization,
    ) -> Result<(BoxFuture<'static, RunDriver>, LocatedInputs), JobError> {
        let RunContext { job, tenant, is_resumed, executes_twice, .. } = context;
        let (base, origins) = base.unzip();
        let topology = base.as_ref().filter(|base| base.shares_template(&graph));
        let topology = topology.map(|base| base.get_manifest().topology.clone());
        let start_locating = |is_needed| {
            let (graph, base, context) = (graph.clone(), base.clone(), context.clone());
            let locating =
                self.clone().locate_inputs(graph, is_needed, base, authorization, context);
            self.tasks.spawn_with_result(locating)
        };
        // Pruning cannot spare any object then, so the replicas answer while this node hashes.
        let locates_all = authorization == Authorization::AllObjects && base.is_none();
        let early_locating = locates_all.then(|| start_locating(None));
        // A job with a base executes few steps.
        let speed_survey = base.is_none().then(|| self.coordinator.start_speed_survey(&graph));
        let hashes = hashing.await;
        tracing::debug!(%job, "hashed the steps");
        let outputs = list_outputs(&graph);
        let keys: Vec<Hash> = outputs.iter().map(|step| hashes[*step as usize]).collect();
        let mut publications = self.fault_log.read_trusted_publications(tenant, &keys)?;
        let is_remote = |step| takeover.as_ref().is_some_and(|takeover| takeover.is_remote(step));
        // An owner continues without the publications that have followed its start.
        for (_, publication) in
            outputs.iter().zip(&mut publications).filter(|(step, _)| is_remote(**step))
        {
            *publication = Lookup::NotFound;
        }
        let inheritance = (base.as_ref().zip(origins))
            .and_then(|(base, origins)| self.create_inheritance(base, origins, &context))
.filter(|inheritance| !outputs.iter().zip(&publications).any(|(step, publication)| {
 // Only lost records let this happen without a fault, and the publication is final (I3).
 matches!((publication, inheritance.find_value(*step)), (Lookup::Found(outcome), Some(value)) if outcome.get_value() != Some(value)) }));
        let Pruning { mut is_needed, is_covered } = self.run_in_place(graph.step_count(), || {
            Pruning::new(
                &graph,
                outputs.iter().zip(&publications),
                inheritance.as_ref(),
                executes_twice,
            )
        });
        let is_adopted = takeover.as_ref().map_or_else(Vec::new, |takeover| {
            (0..).zip(&mut is_needed).for_each(|(step, is_needed)| *is_needed &= !is_remote(step));
            takeover.mark_known_steps(graph.step_count())
        });
        let is_adopted = move |step: StepIndex| is_adopted.get(step as usize) == Some(&true);
        tracing::debug!(%job, "pruned the graph");

        let lookups = match is_resumed {
            true => self.coordinator.start_lookups(&context, &hashes, |step| {
                is_needed[step as usize] && !is_adopted(step)
            }),
            false => self.coordinator.start_staged_lookups(&context, &graph, &hashes, &is_needed),
        };
        let locating = early_locating.unwrap_or_else(|| start_locating(Some(is_needed)));
        let mut progress = self.run_in_place(graph.step_count(), || {
            let topology = topology.unwrap_or_else(|| Topology::new(&graph, &outputs).into());
            let (graph, outputs) = (graph.clone(), outputs.clone());
            let mut progress =
                self.coordinator.create_progress_from(graph, hashes, outputs, topology, context);
            inheritance.iter().for_each(|inheritance| progress.apply_inheritance(inheritance));
            progress
        });
        for (step, publication) in outputs.into_iter().zip(publications) {
            if let Lookup::Found(outcome) = publication {
                progress.apply_publication(step, outcome);
            } else if progress.context().is_free {
                progress.apply_payment(step);
            }
        }
        (0..)
            .zip(is_covered)
            .filter(|(_, is_covered)| *is_covered)
            .for_each(|(step, _)| progress.apply_known_origin(step));
        tracing::debug!(%job, "created progress");
        let stopping = || JobError::Unavailable("the node is stopping".into());
        let (indexes, locations, confirmation) = locating.await.ok_or_else(stopping)?;
        let trees = match apply_locations(&mut progress, indexes, locations) {
            Err(_) if is_resumed => Vec::new(),
            result => result?,
        };
        tracing::debug!(%job, "located the inputs");
        let coordinator = self.coordinator.clone();
        let planning = async move {
            coordinator.apply_lookups(&mut progress, lookups, takeover.as_mut()).await;
            tracing::debug!(%job, "looked up the steps");
            let is_resolved =
                |step| is_adopted(step) || inheritance.as_ref().is_some_and(|i| i.has_value(step));
            coordinator.resolve_stored_selections(&mut progress, is_resolved).await;
            progress.set_fast_nodes(speed_survey.unwrap_or_default().list_fast_nodes());
            let mut driver = match takeover {
                Some(takeover) => takeover.into_driver(&coordinator, progress),
                None => {
                    let mut driver = RunDriver::new(&coordinator, progress, RunGoal::Return);
                    driver.allow_split();
                    driver
                }
            };
            if let Some((base, inheritance)) = base.zip(inheritance)
                && base.view_version == driver.get_confirmed_view_version()
            {
                driver.progress.inherit_durability(&inheritance);
            }
            driver.update_plan();
            tracing::debug!(%job, "planned the steps");
            driver
        };
        Ok((planning.boxed(), LocatedInputs { trees, confirmation }))
    }

    /// Locates the objects of the needed steps, and the others that `authorization` covers, apart
    /// from the blobs that `base` has verified. Without `is_needed`, every step is.
    async fn locate_inputs(
        self,
        graph: Arc<Graph>,
        is_needed: Option<Vec<bool>>,
        base: Option<Arc<Base>>,
        authorization: Authorization,
        context: RunContext,
    ) -> (Vec<u32>, Vec<Result<Location, LocateError>>, Option<InputConfirmation>) {
        let (indexes, hashes): (Vec<u32>, Vec<Hash>) =
            self.run_in_place(graph.step_count(), || {
                let Some(is_needed) = is_needed else { return list_stored_objects(&graph).unzip() };
                let mut objects = list_needed_objects(&graph, &is_needed);
                if let Some(base) = base.filter(|_| authorization == Authorization::AllObjects) {
                    objects.extend(base.list_unverified_objects(&graph));
                    objects.sort_by_key(|(index, _)| *index);
                    objects.dedup();
                }
                objects.into_iter().unzip()
            });
        if context.is_resumed {
            return (indexes, self.locate_in_parts(None, &hashes).await, None);
        }
        let (locations, confirmation) =
            self.storage.locate_job_inputs(context.tenant, hashes).await;
        (indexes, locations, Some(confirmation))
    }
}

/// `locations` are those of the graph's objects at `indexes`. Returns the trees among them.
fn apply_locations(
    progress: &mut Progress,
    indexes: Vec<u32>,
    locations: Vec<Result<Location, LocateError>>,
) -> Result<Vec<Hash>, JobError> {
    let (mut trees, graph) = (Vec::new(), progress.graph().clone());
    let apply_location = |(index, result): (u32, Result<Location, LocateError>)| {
        let hash = graph.objects()[index as usize];
        let status = result.map(|location| {
            trees.extend((location.handle.kind == Kind::Tree).then_some(hash));
            progress.set_object(index, location);
        });
        (hash, status)
    };
    check_input_statuses(indexes.into_iter().zip(locations).map(apply_location))?;
    Ok(trees)
}
