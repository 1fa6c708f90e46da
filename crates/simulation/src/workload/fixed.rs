//! Graphs of a fixed shape, for the scripted scenarios.

use super::Workload;
use crate::dataset::Upload;
use crate::engine::COMBINE;
use hashfold_model::{
    Application, Argument, Edge, GraphBuilder, Label, Limits, Operation, StepIndex,
};

/// The duration of the slow step of [`Workload::create_shared_entry`], and about its price.
pub const SLOW_STEP_FUEL_MS: u64 = 2000;

fn add_step(
    builder: &mut GraphBuilder,
    operation: Operation,
    edges: &[Edge],
    is_output: bool,
) -> StepIndex {
    let step = builder.add_step(&operation, edges, Limits::default()).expect("the step is valid");
    builder.add_label(Label { name: format!("step-{step}"), step, is_output });
    step
}

/// A step with one input besides its module.
fn create_combination(fuel_ms: u64) -> Operation {
    let args = [COMBINE.into(), "100".into(), (1_000_000 * fuel_ms).to_string(), "0".into()];
    let (paths, salt) = (vec!["/in/1".into()], fuel_ms.to_string());
    Operation::Apply(Application { args: args.into(), paths, salt, ..Application::default() })
}

impl Workload {
    /// Two steps on the blob `input`. Their hashes do not depend on `is_literal`.
    pub fn create_chain(module: &Upload, input: &Upload, is_literal: bool) -> Self {
        let (mut builder, mut inputs) = (GraphBuilder::default(), vec![module.clone()]);
        let module = Argument::Object(builder.add_object(module.get_handle().hash));
        let object = match is_literal {
            true => builder.add_literal(input.0[0].bytes().clone()),
            false => builder.add_object(input.get_handle().hash),
        };
        inputs.extend((!is_literal).then(|| input.clone()));
        let edges = [module, Argument::Object(object)];
        let first = add_step(&mut builder, create_combination(1), &edges, false);
        add_step(&mut builder, create_combination(1), &[module, Argument::Strict(first)], true);
        Self::evaluate_graph(builder.finish().0, inputs)
    }

    /// `pair_count` slow intermediates, each with an output that takes `consumer_fuel_ms`.
    pub fn create_pairs(module: &Upload, pair_count: u64, consumer_fuel_ms: u64) -> Self {
        let mut builder = GraphBuilder::default();
        let module_edge = Argument::Object(builder.add_object(module.get_handle().hash));
        for index in 0..pair_count {
            let operation = create_combination(SLOW_STEP_FUEL_MS + index);
            let source = add_step(&mut builder, operation, &[module_edge; 2], false);
            let edges = [module_edge, Argument::Strict(source)];
            add_step(&mut builder, create_combination(consumer_fuel_ms), &edges, true);
        }
        Self::evaluate_graph(builder.finish().0, vec![module.clone()])
    }

    /// Its output is one blob. With `has_directory`, its outputs are a directory of that blob, and a
    /// slow step.
    pub fn create_shared_entry(module: &Upload, has_directory: bool) -> Self {
        let mut builder = GraphBuilder::default();
        let edges = [Argument::Object(builder.add_object(module.get_handle().hash)); 2];
        let entry = add_step(&mut builder, create_combination(1), &edges, !has_directory);
        if has_directory {
            let collection = Operation::Collect(vec!["0".into()]);
            add_step(&mut builder, collection, &[Argument::Shallow(entry)], true);
            add_step(&mut builder, create_combination(SLOW_STEP_FUEL_MS), &edges, true);
        }
        Self::evaluate_graph(builder.finish().0, vec![module.clone()])
    }
}
