//! A binary graph is refused before it expands to many times its size.

use hashfold_model::{Application, Graph, GraphError, GraphTables, Operation, Selector};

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
