//! A binary graph is refused before it expands to many times its size.

use hashfold_model::{
    Application, Edge, Graph, GraphError, GraphSize, GraphTables, Label, Limits, Operation,
    Selector, Step, wire,
};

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
    let create_label = |is_output| Label { name: "name".into(), step: 0, is_output };
    let tables = GraphTables {
        objects: vec![Default::default(); 3],
        operations: vec![Operation::SelectRange { offset: 0, length: 0 }],
        limits: vec![Limits::default(); 1000],
        steps: vec![Step { operation: 0, limits: 0, edge_end: 1 }],
        edges: vec![Edge::Reference(0)],
        labels: [true, false, true].map(create_label).into(),
        ..Default::default()
    };
    let decoded_bytes = size_of_val(&tables.objects[..])
        + size_of_val(&tables.operations[..])
        + size_of_val(&tables.limits[..])
        + size_of_val(&tables.steps[..])
        + size_of_val(&tables.edges[..])
        + size_of_val(&tables.labels[..])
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
