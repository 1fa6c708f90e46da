//! From a graph to its first plan: what is known already, what must be authorized, and what must run.

use super::Jobs;
use super::bases::Base;
use crate::coordinator::{RunDriver, RunGoal, Takeover};
use crate::storage::{Description, UnconfirmedInputs, check_input_statuses};
use crate::types::{JobError, list_needed_objects, list_outputs, list_stored_objects};
use hashfold_control::Lookup;
use hashfold_model::{Graph, Hash, Kind, Location, Set, StepIndex, StepOrigins};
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
    pub unconfirmed: UnconfirmedInputs,
}

impl Jobs {
    /// Prunes and plans a job, and returns the objects that it located. A resumed
    /// one was authorized before `Start`, and objects that it cannot locate now are restored later.
    pub(super) async fn prepare_job(
        &self,
        description: Description,
        context: RunContext,
        base: Option<(Arc<Base>, StepOrigins)>,
        mut takeover: Option<Takeover>,
        authorization: Authorization,
    ) -> Result<(RunDriver, LocatedInputs), JobError> {
        let RunContext { job, tenant, is_resumed, executes_twice, .. } = context;
        let (base, origins) = base.unzip();
        let topology = base.as_ref().filter(|base| base.shares_template(&description));
        let topology = topology.map(|base| base.get_manifest().topology.clone());
        let Description { graph, hashes } = description;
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
        let is_adopted = |step: StepIndex| is_adopted.get(step as usize) == Some(&true);
        tracing::debug!(%job, "pruned the graph");

        let lookups = match is_resumed {
            true => self.coordinator.start_lookups(&context, &hashes, |step| {
                is_needed[step as usize] && !is_adopted(step)
            }),
            false => self.coordinator.start_staged_lookups(&context, &graph, &hashes, &is_needed),
        };
        let locating = self.clone().locate_inputs(
            graph.clone(),
            is_needed,
            base.clone(),
            authorization,
            context.clone(),
        );
        let locating = self.tasks.spawn_with_result(locating);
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
            }
        }
        (0..)
            .zip(is_covered)
            .filter(|(_, is_covered)| *is_covered)
            .for_each(|(step, _)| progress.apply_known_origin(step));
        tracing::debug!(%job, "created progress");
        self.coordinator.apply_lookups(&mut progress, lookups, takeover.as_mut()).await;
        tracing::debug!(%job, "looked up the steps");
        let stopping = || JobError::Unavailable("the node is stopping".into());
        let (locations, unconfirmed) = locating.await.ok_or_else(stopping)?;
        let trees = match apply_locations(&mut progress, locations) {
            Err(_) if is_resumed => Vec::new(),
            result => result?,
        };
        let is_resolved =
            |step| is_adopted(step) || inheritance.as_ref().is_some_and(|i| i.has_value(step));
        self.coordinator.resolve_stored_selections(&mut progress, is_resolved).await;
        tracing::debug!(%job, "located the inputs");
        let mut driver = match takeover {
            Some(takeover) => takeover.into_driver(&self.coordinator, progress),
            None => {
                let mut driver = RunDriver::new(&self.coordinator, progress, RunGoal::Return);
                driver.may_split = true;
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
        Ok((driver, LocatedInputs { trees, unconfirmed }))
    }

    /// Locates the objects of the needed steps, and the others that `authorization` covers, apart
    /// from the blobs that `base` has verified.
    async fn locate_inputs(
        self,
        graph: Arc<Graph>,
        is_needed: Vec<bool>,
        base: Option<Arc<Base>>,
        authorization: Authorization,
        context: RunContext,
    ) -> (Vec<LocatedObject>, UnconfirmedInputs) {
        let objects = self.run_in_place(graph.step_count(), || {
            let mut objects = list_needed_objects(&graph, &is_needed);
            let needed_count = objects.len();
            if authorization == Authorization::AllObjects {
                let mut known: Set<Hash> =
                    base.map(|base| base.list_verified_blobs()).unwrap_or_default();
                known.extend(objects.iter().map(|(_, hash)| *hash));
                objects
                    .extend(list_stored_objects(&graph).filter(|(_, hash)| !known.contains(hash)));
            }
            let mark_needed =
                |(offset, (index, hash))| ((offset < needed_count).then_some(index), hash);
            Vec::from_iter(objects.into_iter().enumerate().map(mark_needed))
        });
        let hashes: Vec<Hash> = objects.iter().map(|(_, hash)| *hash).collect();
        let (locations, unconfirmed) = match context.is_resumed {
            true => (self.locate_in_parts(None, &hashes).await, UnconfirmedInputs::default()),
            false => self.storage.locate_job_inputs(context.tenant, &hashes).await,
        };
        (objects.into_iter().zip(locations).collect(), unconfirmed)
    }
}

/// The index in the graph's table is `None` for an object that no needed step names.
type LocatedObject = ((Option<u32>, Hash), Result<Location, LocateError>);

/// Returns the trees among `locations`.
fn apply_locations(
    progress: &mut Progress,
    locations: Vec<LocatedObject>,
) -> Result<Vec<Hash>, JobError> {
    let mut trees = Vec::new();
    let apply_location = |((index, hash), result): LocatedObject| {
        let status = result.map(|location| {
            trees.extend((location.handle.kind == Kind::Tree).then_some(hash));
            if let Some(index) = index {
                progress.set_object(index, location);
            }
        });
        (hash, status)
    };
    check_input_statuses(locations.into_iter().map(apply_location))?;
    Ok(trees)
}
