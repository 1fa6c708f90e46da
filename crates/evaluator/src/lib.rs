//! Evaluates thunks in one process and one thread, by the rules of [`hashfold_model::rules`].
//!
//! It is the reference for the cluster: both must give the same result for every computation. It
//! keeps results in memory or in its source, and uses an explicit stack, so the depth of a graph
//! or of a chain of tail calls is bounded by memory alone.

mod evaluation;
mod evaluator;
mod objects;

pub use evaluation::{Cause, Evaluation, EvaluationError, Statistics};
pub use evaluator::{Evaluator, EvaluatorOptions};
pub use objects::{ObjectSource, Objects};
