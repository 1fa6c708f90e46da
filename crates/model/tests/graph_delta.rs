//! A delta reproduces its graph, and no delta makes its receiver use a wrong computation hash.

use hashfold_model::{
    Application, Argument, Edge, Graph, GraphBuilder, GraphDelta, Hash, Label, Limits, Operation,
    StepIndex,
};
use proptest::{collection::vec, prelude::*};

/// A step's salt, fuel limit and module, and the distances to the steps that it demands.
type StepSpecification = (u8, u64, u32, Vec<u8>);

fn build_graph(steps: &[StepSpecification]) -> Graph {
    let (mut builder, mut indexes) = (GraphBuilder::default(), Vec::<StepIndex>::new());
    for (salt, fuel, module, distances) in steps {
        let bytes = module.to_le_bytes().to_vec();
        let module = match module % 5 {
            0 => builder.add_literal(bytes.into()),
            _ => builder.add_object(blake3::hash(&bytes).into()),
        };
        let demands = distances.iter().filter_map(|d| indexes.iter().rev().nth(usize::from(*d)));
        let demands = demands.copied().map(Argument::Strict);
        let edges: Vec<Edge> = [Argument::Object(module)].into_iter().chain(demands).collect();
        let paths = (1..edges.len()).map(|index| format!("/in/{index}")).collect();
        let application = Application { paths, salt: salt.to_string(), ..Application::default() };
        let limits = Limits { fuel: *fuel, ..Limits::default() };
        let step = builder.add_step(&Operation::Apply(application), &edges, limits).unwrap();
        builder.add_label(Label { name: format!("{salt}-{module}"), step, is_output: *salt == 0 });
        indexes.push(step);
    }
    builder.finish().0
}

/// Every domain is small, so that the graphs have much in common.
fn generate_steps() -> impl Strategy<Value = Vec<StepSpecification>> {
    vec((0..3u8, 1..3u64, 0..8u32, vec(0..4u8, 0..3)), 0..12)
}

/// Returns the new graph, with the number of its steps that had to be hashed.
fn apply_delta(base: &Graph, bytes: &[u8]) -> Option<(Graph, usize)> {
    let (graph, origins) = GraphDelta::decode(bytes).ok()?.apply(base).ok()?;
    assert_eq!(origins.derive_hashes(&graph, &base.compute_hashes()), graph.compute_hashes());
    let steps = 0..graph.step_count() as StepIndex;
    let new_count = steps.filter(|step| origins.find_origin(*step).is_none()).count();
    Some((graph, new_count))
}

proptest! {
    #[test]
    fn delta_reproduces_the_graph(parts in [generate_steps(), generate_steps(), generate_steps()]) {
        let [first, second, third] = &parts.each_ref().map(Vec::as_slice);
        let base = build_graph(&[*first, second].concat());
        for steps in [[*first, second].concat(), [*first, third, second].concat(), third.to_vec()] {
            let graph = build_graph(&steps);
            let bytes = GraphDelta::compare_graphs(&base, &graph).encode();
            prop_assert_eq!(apply_delta(&base, &bytes).unwrap().0.encode(), graph.encode());
        }
    }

    #[test]
    fn damaged_delta_is_refused_or_gives_right_hashes(
        parts in [generate_steps(), generate_steps()],
        byte in 0..8u8,
    ) {
        let base = build_graph(&parts[0]);
        let bytes = GraphDelta::compare_graphs(&base, &build_graph(&parts.concat())).encode();
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] = byte;
            apply_delta(&base, &damaged);
        }
    }
}

#[test]
fn delta_grows_only_with_the_change() {
    let create_pairs = |modules: std::ops::Range<u32>| -> Vec<StepSpecification> {
        modules.flat_map(|index| [(1, 1, 5 * index + 1, vec![]), (2, 1, 1, vec![0])]).collect()
    };
    let base = build_graph(&create_pairs(0..5000));
    let appended = build_graph(&create_pairs(0..5010));
    let (graph, new_count) =
        apply_delta(&base, &GraphDelta::compare_graphs(&base, &appended).encode()).unwrap();
    assert_eq!((graph == appended, new_count), (true, 20));
    assert!(GraphDelta::compare_graphs(&base, &appended).encode().len() < 1000);

    let rebinding = GraphDelta::from_bindings([(7, Hash([1; 32]))]).encode();
    let (graph, new_count) = apply_delta(&base, &rebinding).unwrap();
    assert_eq!((graph.shares_template(&base), new_count), (true, 2));
    assert_eq!(GraphDelta::compare_graphs(&base, &graph).encode(), rebinding);
}
