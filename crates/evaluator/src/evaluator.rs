//! The evaluation loop: demands, both memo keys, tail calls and awaits.

use crate::{Cause, Evaluation, EvaluationError, Objects, Statistics};
use bytes::Bytes;
use hashfold_model::rules::{Reduction, compute_resolved_key, reduce};
use hashfold_model::{
    Abort, Argument, CodeVariant, Completion, Engine, Execution, Failure, Graph, Handle, Hash,
    Host, Kind, Limit, Limits, Map, Object, Operation, Outcome, Set, Thunk, Tree, Value,
};
use std::sync::Arc;

#[derive(Clone, Copy, Debug)]
pub struct EvaluatorOptions {
    /// The limits of a thunk that no graph describes and no procedure created. A thunk that a
    /// procedure created inherits that procedure's limits.
    pub limits: Limits,
    /// The thunks outside graphs that one call of `evaluate_thunk` may evaluate.
    pub max_thunk_count: u64,
    pub max_await_depth: u64,
    /// The instances that may be blocked in an await. Others are discarded, and replayed later.
    pub kept_instance_count: u32,
    pub code: CodeVariant,
}

impl Default for EvaluatorOptions {
    fn default() -> Self {
        Self {
            limits: Limits::default(),
            max_thunk_count: 1_000_000,
            max_await_depth: 100_000,
            kept_instance_count: 8,
            code: CodeVariant::Shared,
        }
    }
}

/// A thunk on the evaluation stack.
struct Frame {
    computation: Hash,
    limits: Limits,
    await_depth: u64,
    stage: Stage,
}

enum Stage {
    New,
    /// The thunks that it demands or awaited are evaluated when the frame is on top again.
    Demanding(Arc<Thunk>),
    /// The result is that of `Evaluation::tail_call`.
    TailCall(Box<Evaluation>),
}

// A value is matched as soon as it is returned, so its size does not matter.
#[allow(clippy::large_enum_variant)]
enum Progress {
    Finished(Evaluation),
    /// Resume the frame after these thunks.
    Blocked {
        thunks: Vec<Hash>,
        is_await: bool,
    },
}

pub struct Evaluator {
    engine: Arc<dyn Engine>,
    options: EvaluatorOptions,
    objects: Objects,
    described_thunks: Map<Hash, (Arc<Thunk>, Limits)>,
    /// The memo table by computation hash.
    evaluations: Map<Hash, Evaluation>,
    /// The memo table by resolved key. It holds no abort.
    executions: Map<Hash, Execution>,
    /// The keys in `evaluations` whose errors are not deterministic, and last only for one call.
    aborted_thunks: Vec<Hash>,
    /// The thunks whose frames are past `Stage::New`.
    active_thunks: Set<Hash>,
    thunk_count: u64,
    blocked_instance_count: u32,
    statistics: Statistics,
}

impl Evaluator {
    pub fn new(engine: Arc<dyn Engine>, objects: Objects, options: EvaluatorOptions) -> Self {
        Self {
            engine,
            options,
            objects,
            described_thunks: Map::default(),
            evaluations: Map::default(),
            executions: Map::default(),
            aborted_thunks: Vec::new(),
            active_thunks: Set::default(),
            thunk_count: 0,
            blocked_instance_count: 0,
            statistics: Statistics::default(),
        }
    }

    /// Holds the inputs, and the bytes of every result.
    pub fn objects_mut(&mut self) -> &mut Objects {
        &mut self.objects
    }

    /// They apply from the next evaluation, which repeats only the thunks that were aborted.
    pub fn options_mut(&mut self) -> &mut EvaluatorOptions {
        &mut self.options
    }

    pub fn statistics(&self) -> Statistics {
        self.statistics
    }

    /// Returns `None` for a thunk that nothing has demanded.
    pub fn get_evaluation(&self, computation: &Hash) -> Option<&Evaluation> {
        self.evaluations.get(computation)
    }

    /// Makes the steps of `graph` known without evaluating any. Returns their computation hashes.
    pub fn add_graph(&mut self, graph: &Graph) -> Vec<Hash> {
        for literal in graph.literals() {
            self.objects.insert_object(Object::from_blob(literal.clone()));
        }
        let hashes = graph.compute_hashes();
        for (step, hash) in (0..).zip(&hashes) {
            let thunk = Arc::new(graph.get_thunk(step, &hashes));
            self.described_thunks.insert(*hash, (thunk, graph.get_limits(step)));
        }
        hashes
    }

    /// Evaluates the outputs of `graph`, and returns them with their labels' names, in order.
    pub fn evaluate_graph(&mut self, graph: &Graph) -> Vec<(String, Evaluation)> {
        let hashes = self.add_graph(graph);
        self.start_job();
        let outputs = graph.labels().iterate_outputs();
        outputs
            .map(|label| (label.name.to_owned(), self.evaluate_root(hashes[label.step as usize])))
            .collect()
    }

    /// Evaluates a step of an added graph, or a thunk that is an object.
    pub fn evaluate_thunk(&mut self, computation: Hash) -> Evaluation {
        self.start_job();
        self.evaluate_root(computation)
    }

    fn start_job(&mut self) {
        self.thunk_count = 0;
        for computation in self.aborted_thunks.drain(..) {
            self.evaluations.remove(&computation);
        }
    }

    fn evaluate_root(&mut self, computation: Hash) -> Evaluation {
        self.evaluate_all(&[computation], self.options.limits, 0);
        self.evaluations[&computation].clone()
    }

    /// Afterwards `evaluations` holds each of `thunks`, none of which may be active.
    fn evaluate_all(&mut self, thunks: &[Hash], limits: Limits, await_depth: u64) {
        let mut stack = Vec::new();
        push_frames(&mut stack, thunks, limits, await_depth);
        while let Some(mut frame) = stack.pop() {
            if self.evaluations.contains_key(&frame.computation) {
                continue;
            }
            self.active_thunks.insert(frame.computation);
            let progress = self
                .advance_frame(&mut frame)
                .and_then(|progress| {
                    if let Progress::Blocked { thunks, .. } = &progress {
                        self.check_acyclic(thunks)?;
                    }
                    Ok(progress)
                })
                .unwrap_or_else(|cause| {
                    Progress::Finished(EvaluationError::new(frame.computation, cause).into())
                });
            match progress {
                Progress::Blocked { thunks, is_await } => {
                    let (limits, await_depth) =
                        (frame.limits, frame.await_depth + u64::from(is_await));
                    stack.push(frame);
                    push_frames(&mut stack, &thunks, limits, await_depth);
                }
                Progress::Finished(evaluation) => {
                    if evaluation.result.as_ref().is_err_and(|error| error.get_failure().is_none())
                    {
                        self.aborted_thunks.push(frame.computation);
                    }
                    self.active_thunks.remove(&frame.computation);
                    self.evaluations.insert(frame.computation, evaluation);
                }
            }
        }
    }

    /// A procedure can rebuild its own application. That recursion would exceed any limit.
    fn check_acyclic(&self, thunks: &[Hash]) -> Result<(), Abort> {
        if thunks.iter().any(|thunk| self.active_thunks.contains(thunk)) {
            return Err(Abort::Limit(Limit::ThunkCount(self.options.max_thunk_count)));
        }
        Ok(())
    }

    fn advance_frame(&mut self, frame: &mut Frame) -> Result<Progress, Cause> {
        match std::mem::replace(&mut frame.stage, Stage::New) {
            Stage::New => {
                let thunk = self.load_thunk(frame)?;
                let thunks =
                    thunk.arguments.iter().filter_map(|argument| argument.get_demand()).collect();
                frame.stage = Stage::Demanding(thunk);
                Ok(Progress::Blocked { thunks, is_await: false })
            }
            Stage::Demanding(thunk) => self.reduce_thunk(frame, thunk),
            Stage::TailCall(evaluation) => {
                let target = evaluation.tail_call.expect("the stage follows a tail call");
                let result = self.evaluations[&target].result.clone().map_err(|error| {
                    let Some(failure) = error.get_failure().filter(|_| error.is_in_argument) else {
                        return error;
                    };
                    let cause = Cause::Failure(Failure::FailedArgument);
                    let diagnostic = failure.to_string();
                    EvaluationError { diagnostic, ..EvaluationError::new(frame.computation, cause) }
                });
                Ok(Progress::Finished(Evaluation { result, ..*evaluation }))
            }
        }
    }

    fn load_thunk(&mut self, frame: &mut Frame) -> Result<Arc<Thunk>, Cause> {
        let EvaluatorOptions { max_thunk_count, max_await_depth, .. } = self.options;
        if frame.await_depth > max_await_depth {
            return Err(Abort::Limit(Limit::AwaitDepth(max_await_depth)).into());
        }
        if let Some((thunk, limits)) = self.described_thunks.get(&frame.computation) {
            frame.limits = *limits;
            return Ok(thunk.clone());
        }
        self.thunk_count += 1;
        if self.thunk_count > max_thunk_count {
            return Err(Abort::Limit(Limit::ThunkCount(max_thunk_count)).into());
        }
        let hash = frame.computation;
        let object = self.objects.load_object(&hash).ok_or(Cause::UnknownObject(hash))?;
        if object.handle().kind != Kind::Thunk {
            return Err(Cause::WrongKind(hash));
        }
        Ok(Arc::new(Thunk::decode(object.bytes()).expect("an object's encoding is valid")))
    }

    /// The first deterministic failure among the demands, or else their first abort.
    fn find_argument_error(&self, thunk: &Thunk) -> Option<EvaluationError> {
        let demands = thunk.arguments.iter().filter_map(|argument| argument.get_demand());
        let errors = demands.filter_map(|demand| self.evaluations[&demand].result.as_ref().err());
        let error = errors.min_by_key(|error| error.get_failure().is_none())?;
        Some(EvaluationError { is_in_argument: true, ..error.clone() })
    }

    fn resolve_argument(&self, argument: Argument) -> Result<Value, Cause> {
        let handle = match argument {
            Argument::Lazy(hash) => return Ok(Value::Thunk(hash)),
            Argument::Strict(hash) | Argument::Shallow(hash) => {
                *self.evaluations[&hash].result.as_ref().expect("no argument has an error")
            }
            Argument::Object(hash) | Argument::Reference(hash) => {
                self.objects.find_handle(&hash).ok_or(Cause::UnknownObject(hash))?
            }
        };
        if handle.kind == Kind::Thunk {
            return Err(Cause::WrongKind(handle.hash));
        }
        Ok(Value::substitute(argument, handle))
    }

    fn reduce_thunk(&mut self, frame: &mut Frame, thunk: Arc<Thunk>) -> Result<Progress, Cause> {
        if let Some(error) = self.find_argument_error(&thunk) {
            return Ok(Progress::Finished(error.into()));
        }
        let arguments = thunk.arguments.iter().map(|argument| self.resolve_argument(*argument));
        let arguments = arguments.collect::<Result<Vec<_>, _>>()?;
        let resolved_key = compute_resolved_key(&thunk.operation, &arguments, &mut Vec::new());
        let mut host = EvaluatorHost {
            evaluator: self,
            frame,
            awaited_thunks: Vec::new(),
            awaited_error: None,
        };
        let Execution { result, usage, diagnostic } =
            host.reduce_memoized(resolved_key, &thunk.operation, &arguments);
        let EvaluatorHost { awaited_thunks, awaited_error, .. } = host;
        let create_error = |cause| EvaluationError {
            diagnostic,
            ..EvaluationError::new(frame.computation, cause)
        };
        let (result, tail_call) = match result {
            Err(Abort::Suspended) if !awaited_thunks.is_empty() => {
                self.statistics.replay_count += 1;
                frame.stage = Stage::Demanding(thunk);
                return Ok(Progress::Blocked { thunks: awaited_thunks, is_await: true });
            }
            Err(abort) => (Err(awaited_error.unwrap_or_else(|| create_error(abort.into()))), None),
            Ok(Completion::Outcome(Outcome::Value(handle))) => (Ok(handle), None),
            Ok(Completion::Outcome(Outcome::Failure(failure))) => {
                (Err(create_error(Cause::Failure(failure))), None)
            }
            Ok(Completion::TailCall { thunk, .. }) => {
                (Ok(Handle { kind: Kind::Thunk, size: 0, hash: thunk }), Some(thunk))
            }
        };
        let evaluation =
            Evaluation { result, resolved_key: Some(resolved_key), arguments, tail_call, usage };
        let Some(target) = tail_call else { return Ok(Progress::Finished(evaluation)) };
        frame.stage = Stage::TailCall(Box::new(evaluation));
        Ok(Progress::Blocked { thunks: vec![target], is_await: false })
    }
}

/// The first of `thunks` ends on top.
fn push_frames(stack: &mut Vec<Frame>, thunks: &[Hash], limits: Limits, await_depth: u64) {
    let create_frame =
        |hash: &Hash| Frame { computation: *hash, limits, await_depth, stage: Stage::New };
    stack.extend(thunks.iter().rev().map(create_frame));
}

/// The host of one reduction.
struct EvaluatorHost<'a> {
    evaluator: &'a mut Evaluator,
    frame: &'a Frame,
    /// The thunks of the await at which the execution was suspended.
    awaited_thunks: Vec<Hash>,
    /// The abort of an awaited thunk, which ends this execution too.
    awaited_error: Option<EvaluationError>,
}

impl EvaluatorHost<'_> {
    fn reduce_memoized(
        &mut self,
        resolved_key: Hash,
        operation: &Operation,
        values: &[Value],
    ) -> Execution {
        if let Some(execution) = self.evaluator.executions.get(&resolved_key) {
            return execution.clone();
        }
        let reduction = Reduction {
            operation,
            values,
            limits: self.frame.limits,
            cancellation_group: 0,
            code: self.evaluator.options.code,
        };
        let execution = reduce(&reduction, &*self.evaluator.engine.clone(), self);
        if execution.result.is_ok() {
            self.evaluator.executions.insert(resolved_key, execution.clone());
            if matches!(operation, Operation::Apply(_)) {
                self.evaluator.statistics.execution_count += 1;
                self.evaluator.statistics.price += execution.usage.compute_price();
            }
        }
        execution
    }
}

impl Host for EvaluatorHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, _: u64) -> Result<Bytes, Abort> {
        self.evaluator.objects.read_blob(blob, offset).ok_or(Abort::MissingObject(*blob))
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        self.evaluator.objects.load_tree(&tree.hash).ok_or(Abort::MissingObject(*tree))
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.evaluator.objects.insert_object(object);
        Ok(())
    }

    fn await_thunks(&mut self, thunks: &[Hash], _: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        let evaluator = &mut *self.evaluator;
        if !thunks.iter().all(|thunk| evaluator.evaluations.contains_key(thunk)) {
            evaluator.check_acyclic(thunks)?;
            if evaluator.blocked_instance_count >= evaluator.options.kept_instance_count {
                self.awaited_thunks = thunks.to_vec();
                return Err(Abort::Suspended);
            }
            evaluator.blocked_instance_count += 1;
            evaluator.evaluate_all(thunks, self.frame.limits, self.frame.await_depth + 1);
            evaluator.blocked_instance_count -= 1;
        }
        let get_outcome = |thunk| match &evaluator.evaluations[thunk].result {
            Ok(handle) => Ok(Outcome::Value(*handle)),
            Err(error) => error.get_failure().map(Outcome::Failure).ok_or_else(|| {
                self.awaited_error = Some(error.clone());
                Abort::Cancelled
            }),
        };
        thunks.iter().map(get_outcome).collect()
    }
}
