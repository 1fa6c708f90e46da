//! A binary graph keeps its contents, and is refused before it expands to many times its size.

use hashfold_model::{
    Application, Edge, Graph, GraphBuilder, GraphError, GraphSize, GraphTables, Hash, Label,
    Limits, Operation, Selector, Step, wire,
};
use proptest::{collection::vec, prelude::*};

fn decode_operations(operations: Vec<Operation>) -> Result<Graph, GraphError> {
    Graph::decode(&Graph::from_tables(GraphTables { operations, ..Default::default() })?.encode())
}

fn create_application(args: Vec<String>) -> Operation {
    Operation::Apply(Application { args, ..Application::default() })
}

#[test]
fn tables_of_empty_items_are_refused() {
    let literals =
        GraphTables { literals: vec![Default::default(); 1 << 20], ..Default::default() };
    let results = [
        decode_operations(vec![Operation::Collect(Vec::new()); 1 << 20]),
        decode_operations(vec![create_application(vec![String::new(); 1 << 20])]),
        Graph::decode(&Graph::from_tables(literals).unwrap().encode()),
    ];
    for result in results {
        let error = result.map(drop).unwrap_err();
        assert!(matches!(error, GraphError::TooLargeDecoded { .. }), "{error}");
    }
}

#[test]
fn every_kind_of_operation_and_short_arguments_are_accepted() {
    let (env, paths) = (vec![("A".into(), "b".into())], vec!["/in/0".into()]);
    let kinds = [
        Operation::Apply(Application { env, paths, salt: "s".into(), ..Application::default() }),
        create_application(vec!["1".into(); 100]),
        Operation::SelectPath("a/b".into()),
        Operation::SelectRange { offset: 1 << 40, length: 7 },
        Operation::Collect(vec!["a".into(), "b".into()]),
        Operation::from_selector(Selector::Path("a".into()), "s".into()),
        Operation::from_selector(Selector::Range { offset: 1, length: 2 }, "s".into()),
    ];
    let operations: Vec<Operation> = kinds.iter().cycle().take(100_000).cloned().collect();
    assert!(decode_operations(operations.clone()).unwrap().operations() == operations);
}

#[test]
fn measurement_covers_every_table() {
    let create_label = |is_output| Label { name: "name", step: 0, is_output };
    let tables = GraphTables {
        objects: vec![Default::default(); 3],
        operations: vec![Operation::SelectRange { offset: 0, length: 0 }],
        limits: vec![Limits::default(); 1000],
        steps: vec![Step { operation: 0, limits: 0, edge_end: 1 }],
        edges: vec![Edge::Reference(0)],
        labels: [true, false, true].map(create_label).into_iter().collect(),
        ..Default::default()
    };
    let decoded_bytes = size_of_val(&tables.objects[..])
        + size_of_val(&tables.operations[..])
        + size_of_val(&tables.limits[..])
        + size_of_val(&tables.steps[..])
        + size_of_val(&tables.edges[..])
        + 3 * size_of::<Label<u32>>()
        + 3 * "name".len();
    let expected = GraphSize {
        decoded_bytes: decoded_bytes as u64,
        object_count: 3,
        step_count: 1,
        edge_count: 1,
        output_count: 2,
    };
    let encoding = Graph::from_tables(tables).unwrap().encode();
    assert_eq!(Graph::measure_encoding(&encoding).unwrap(), expected);
}

#[test]
fn table_of_limits_that_exceeds_2_gibibytes_is_refused() {
    let entry_count = (2 << 30) / size_of::<Limits>() + 1;
    // The versions, three empty tables, the limits of 3 bytes each, and three more empty tables.
    let header = wire::encode(&([2u8, 1, 0, 0, 0], entry_count));
    let mut encoding = vec![0; header.len() + 3 * entry_count + 3];
    encoding[..header.len()].copy_from_slice(&header);
    let error = Graph::measure_encoding(&encoding).unwrap_err();
    assert!(matches!(error, GraphError::TooLargeDecoded { limit: 0x8000_0000, .. }), "{error}");
}

/// Each step has a kind of operation, targets with their kinds, limits, and a label.
type StepDraw = (u8, Vec<(u8, u16)>, u64, (String, u16, bool));

fn build_random_graph(draws: Vec<StepDraw>) -> (Graph, Vec<Hash>) {
    let mut builder = GraphBuilder::default();
    let mut objects = Vec::from_iter((0..50).map(|byte| builder.add_object(Hash([byte; 32]))));
    objects.push(builder.add_literal(vec![1, 2].into()));
    for (salt_length, targets, fuel, (name, label_target, is_output)) in draws {
        let step_count = builder.hashes().len() as u32;
        let create_edge = |(kind, target): &(u8, u16)| {
            let object = objects[usize::from(*target) % objects.len()];
            match (kind, u32::from(*target).checked_rem(step_count)) {
                (0, Some(step)) => Edge::Strict(step),
                (1, Some(step)) => Edge::Shallow(step),
                (2, Some(step)) => Edge::Lazy(step),
                (3, _) => Edge::Reference(object),
                _ => Edge::Object(object),
            }
        };
        let edges = [Edge::Object(0)].into_iter().chain(targets.iter().map(create_edge));
        let operation = Operation::Apply(Application {
            paths: (0..targets.len()).map(|index| format!("/{index:02}")).collect(),
            salt: "s".repeat(salt_length.into()),
            ..Application::default()
        });
        let limits = Limits { fuel, ..Limits::default() };
        let step = builder.add_step(&operation, &Vec::from_iter(edges), limits).unwrap();
        builder.add_label(Label { name, step: u32::from(label_target) % (step + 1), is_output });
    }
    builder.finish()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The names share prefixes that end inside a character, or that exceed 255 bytes.
    #[test]
    fn random_graph_keeps_its_tables_and_hashes(
        draws in vec(
            (any::<u8>(), vec((0..16u8, any::<u16>()), 0..30), 0..3u64,
                ("(é{130})?[éèa]{0,3}", any::<u16>(), any::<bool>())),
            0..200,
        )
    ) {
        let (graph, hashes) = build_random_graph(draws);
        let encoding = graph.encode();
        prop_assert_eq!(&Graph::decode(&encoding).unwrap(), &graph);
        prop_assert_eq!(graph.compute_hashes(), hashes);
        prop_assert!(Graph::decode(&encoding[..encoding.len() - 1]).is_err());
        prop_assert!(Graph::decode(&[&encoding[..], &[0]].concat()).is_err());
    }
}

#[test]
fn hashes_are_correct_across_the_windows_of_a_large_graph() {
    let create_draw = |index: u16| {
        let targets = vec![(index as u8 % 8, index.wrapping_mul(7919)), (9, index)];
        ((index / 50) as u8, targets, 0, (String::new(), 0, false))
    };
    let (graph, hashes) = build_random_graph((0..10_000).map(create_draw).collect());
    assert!(graph.step_count() > 8192);
    assert!(graph.compute_hashes() == hashes);
}

#[test]
fn sizes_that_exceed_the_encoding_are_refused_before_any_allocation() {
    for index in [0, 1, 2, 4] {
        let mut sizes = [0u32; 5];
        sizes[index] = 1 << 24;
        let encoding = wire::encode(&([3u8, 1, 0, 0, 0, 0], sizes));
        for error in [Graph::measure_encoding(&encoding).err(), Graph::decode(&encoding).err()] {
            assert!(error.unwrap().to_string().contains("truncated"), "index = {index}");
        }
    }
}

#[test]
fn description_of_format_2_is_decoded_and_measured() {
    let tables = GraphTables {
        objects: vec![Hash([7; 32])],
        operations: vec![Operation::SelectRange { offset: 1, length: 2 }],
        limits: vec![Limits { memory_bytes: 0, fuel: 0, output_bytes: 0 }],
        steps: vec![Step { operation: 0, limits: 0, edge_end: 1 }],
        edges: vec![Edge::Reference(0)],
        labels: [("ab", true), ("c", false)]
            .map(|(name, is_output)| Label { name, step: 0, is_output })
            .into_iter()
            .collect(),
        ..Default::default()
    };
    let steps = [0, 1, 2, 1, 2, 1, 0, 0, 0, 1, 0, 0, 1, 1, 1, 0];
    let encoding = [&[2, 1, 1, 32][..], &[7; 32], &steps, b"\x02\x02ab\0\x01\x01c\0\0"].concat();
    let graph = Graph::from_tables(tables).unwrap();
    assert_eq!(Graph::decode(&encoding).unwrap(), graph);
    let sizes = [encoding, graph.encode()].map(|bytes| Graph::measure_encoding(&bytes).unwrap());
    assert_eq!(sizes[0], sizes[1]);
}
