//! Graph files: their meaning, their errors, and agreement with `GraphBuilder`.

use hashfold_client::graph_file::{
    GraphFile, GraphFileError, LineIndex, LineTable, MAX_LINE_BYTES, Retention,
};
use hashfold_model::{
    Application, Argument, Graph, GraphBuilder, Hash, Kind, Limits, Operation, ResultMode, Thunk,
};
use proptest::prelude::*;
use serde_json::json;
use std::collections::BTreeMap;

const PRELUDE: &str = r#"{"name": "p", "text": "module"}
{"name": "a", "text": "first"}
"#;

fn parse_graph(text: impl AsRef<[u8]>) -> Result<Graph, GraphFileError> {
    GraphFile::parse(text.as_ref())?.into_graph(Retention::Outputs)
}

fn compute_hashes(text: &str) -> BTreeMap<String, Hash> {
    let graph = parse_graph(text).unwrap();
    let hashes = graph.compute_hashes();
    graph
        .labels()
        .iter()
        .map(|label| (label.name.to_owned(), hashes[label.step as usize]))
        .collect()
}

fn list_outputs(graph: &Graph) -> Vec<&str> {
    graph.labels().iterate_outputs().map(|label| label.name).collect()
}

fn hash_text(text: &str) -> Hash {
    Kind::Blob.hash_bytes(text.as_bytes())
}

/// Each line has a name, a definition that names its targets by index, and the targets.
struct Table(Vec<(String, String, Vec<LineIndex>)>);

impl<'a> LineTable<'a> for &'a Table {
    fn count_lines(&self) -> usize {
        self.0.len()
    }

    fn get_name(&self, line: usize) -> &'a str {
        &self.0[line].0
    }

    fn is_step(&self, line: usize) -> bool {
        !self.0[line].2.is_empty()
    }

    fn describe_line(&self, line: usize, key: &mut Vec<u64>, targets: &mut Vec<LineIndex>) {
        key.extend(self.0[line].1.bytes().map(u64::from));
        targets.extend(&self.0[line].2);
    }

    fn write_template(&self, line: usize, text: &mut String) {
        let (name, definition, _) = &self.0[line];
        text.push_str(&format!(r#"{{"name":"{name}",{definition}}}"#));
    }
}

impl Table {
    fn write_text(&self) -> String {
        let write_line = |line: usize| {
            let mut text = String::new();
            (&self).write_template(line, &mut text);
            for (index, target) in self.0[line].2.iter().enumerate() {
                let name = &self.0[*target as usize].0;
                text = text.replace(&format!(r#""{index}""#), &format!(r#""{name}""#));
            }
            text + "\n"
        };
        (0..self.0.len()).map(write_line).collect()
    }
}

#[test]
fn assembled_lines_give_the_graph_and_the_errors_of_their_text() {
    let mut lines = vec![("n0".to_owned(), r#""text":"module""#.to_owned(), vec![])];
    for line in 1..5000 {
        let (definition, targets) = match line % 4 {
            1 => (format!(r#""hash":"{}""#, hash_text(&(line / 8).to_string())), vec![]),
            2 => (format!(r#""select":"0","offset":{},"length":2"#, line % 7), vec![line - 1]),
            3 => (
                r#""procedure":"0","inputs":{"z":"1","a":"2"},"thunks":{"t":"3"},"limits":{"fuel":5}"#.into(),
                vec![0, line / 2, line - 2, line - 1],
            ),
            _ => (format!(r#""procedure":"0","inputs":["1"],"output":{}"#, line % 3 == 0), vec![0, line - 1]),
        };
        lines.push((format!("n{line}"), definition, targets));
    }
    let last_lines = [
        ("last", r#""procedure":"0","thunks":["1"]"#, true),
        ("n7", r#""procedure":"0","thunks":["1"]"#, false),
        ("", r#""procedure":"0","inputs":["1"],"output":false"#, false),
        ("last", r#""procedure":"1","thunks":["0"]"#, false),
        ("last", r#""procedure":"0","inputs":{"a/b":"1"}"#, false),
    ];
    for (name, definition, is_valid) in last_lines {
        let table = Table([&lines[..], &[(name.into(), definition.into(), vec![0, 2])]].concat());
        let graph =
            GraphFile::assemble(&&table).and_then(|file| file.into_graph(Retention::Outputs));
        assert_eq!(graph.is_ok(), is_valid, "{name}: {definition}");
        assert_eq!(graph, parse_graph(table.write_text()));
    }
}

#[test]
fn every_key_maps_to_the_model() {
    let hashes = compute_hashes(&format!(
        r#"{PRELUDE}
        {{"name": "head", "select": "a", "offset": 1.0, "length": 2}}
        {{"name": "entry", "select": "head", "path": "x/y"}}
        {}"#,
        json!({
            "name": "step", "procedure": "p", "args": ["-n", "\u{e9}\n"], "env": {"B": "2", "A": "1"},
            "inputs": {"z": "a", "b": "head"}, "mounts": {"/data/": "a", "/": "entry"},
            "references": {"r": "a", "s": "head"}, "thunks": {"t": "entry"},
            "salt": "7", "result": "directory", "limits": {"fuel": 5},
        })
    ));
    let (first, head, entry) = (hash_text("first"), hashes["head"], hashes["entry"]);
    let hash_thunk =
        |operation, arguments| Thunk::new(operation, arguments).unwrap().compute_hash();
    let range = Operation::SelectRange { offset: 1, length: 2 };
    assert_eq!(head, hash_thunk(range, vec![Argument::Reference(first)]));
    assert_eq!(
        entry,
        hash_thunk(Operation::SelectPath("x/y".into()), vec![Argument::Shallow(head)])
    );
    let application = Application {
        args: vec!["-n".into(), "\u{e9}\n".into()],
        env: vec![("A".into(), "1".into()), ("B".into(), "2".into())],
        paths: ["/", "/data", "/in/b", "/in/r", "/in/s", "/in/t", "/in/z"].map(String::from).into(),
        salt: "7".into(),
        result: ResultMode::Directory,
    };
    let arguments = vec![
        Argument::Object(hash_text("module")),
        Argument::Strict(entry),
        Argument::Object(first),
        Argument::Strict(head),
        Argument::Reference(first),
        Argument::Shallow(head),
        Argument::Lazy(entry),
        Argument::Object(first),
    ];
    assert_eq!(hashes["step"], hash_thunk(Operation::Apply(application), arguments));
}

#[test]
fn equivalent_spellings_are_one_step_with_the_largest_limits() {
    let upper_case_hash = hash_text("first").to_string().to_uppercase();
    let graph = parse_graph(format!(
        r#"{PRELUDE}{{"name": "same", "hash": "{upper_case_hash}"}}
        {{"name": "list", "procedure": "p", "inputs": ["a", "p"], "limits": {{"fuel": 9e0, "memory_bytes": null}}}}
        {{"name": "map", "procedure": "p", "inputs": {{"1": "p", "0": "same"}}, "limits": {{"fuel": 3}}}}
        {{"name": "mounts", "procedure": "p", "mounts": {{"/in/0": "\u0061", "/in/1": "p"}}, "args": [], "salt": "", "env": null, "result": "stdout", "limits": {{"fuel": 1}}}}"#
    ))
    .unwrap();
    assert_eq!((graph.step_count(), graph.objects().len(), graph.literals().len()), (1, 2, 2));
    assert_eq!(list_outputs(&graph), ["list", "map", "mounts"]);
    assert_eq!(graph.get_limits(0), Limits { fuel: 9, ..Limits::default() });
}

#[test]
fn a_selection_is_identified_by_its_normalized_path_and_its_salt() {
    let hashes = compute_hashes(&format!(
        r#"{PRELUDE}{{"name": "plain", "select": "a", "path": "x/y"}}
        {{"name": "redundant", "select": "a", "path": "./x//y/", "salt": ""}}
        {{"name": "first_salt", "select": "a", "path": "x/y", "salt": "1"}}
        {{"name": "second_salt", "select": "a", "path": "x/y", "salt": "2"}}"#
    ));
    assert_eq!(hashes["redundant"], hashes["plain"]);
    assert_ne!(hashes["first_salt"], hashes["plain"]);
    assert_ne!(hashes["first_salt"], hashes["second_salt"]);
}

#[test]
fn line_order_blank_lines_crlf_and_a_byte_order_mark_change_nothing() {
    let text = format!(r#"{PRELUDE}{{"name": "s", "procedure": "p", "inputs": ["a"]}}"#);
    let lines: Vec<_> = text.lines().rev().collect();
    let variant = format!("\u{feff}{} \r\n\r\n", lines.join("\r\n \t\r\n\n  "));
    assert_eq!(compute_hashes(&variant), compute_hashes(&text));
}

#[test]
fn outputs_are_the_marked_steps_or_else_the_unconsumed_ones() {
    let create_text = |is_marked: bool| {
        format!(
            r#"{PRELUDE}{{"name": "x", "procedure": "p", "output": {is_marked}}}
            {{"name": "y", "procedure": "p", "inputs": ["x"]}}
            {{"name": "z", "select": "x", "path": "e"}}"#
        )
    };
    assert_eq!(list_outputs(&parse_graph(create_text(false)).unwrap()), ["y", "z"]);
    let text = create_text(true);
    assert_eq!(list_outputs(&parse_graph(&text).unwrap()), ["x"]);
    let graph = GraphFile::parse(text.as_bytes()).unwrap().into_graph(Retention::All).unwrap();
    assert_eq!(list_outputs(&graph), ["x", "y", "z"]);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let deep_nesting =
        format!(r#"{{"name": "x", "procedure": "p", "args": {}"#, "[".repeat(100_000));
    let cases = [
        (r#"{"name": "x", "text": "1",}"#, "malformed JSON at column 27: trailing comma"),
        (r#"{"name": "x","#, "must end on the line where it starts"),
        (r#"{"name": "x", "text": ""} {}"#, "trailing characters"),
        (r#"["x", "file"]"#, "expected one JSON object"),
        ("[", "`jq -c '.[]'` converts an array"),
        (r#"{"name": "x", "procedure": "p", "input": []}"#, "unknown key `input`"),
        (r#"{"name": "x", "text": "1", "text": "2"}"#, "duplicate key `text`"),
        (r#"{"text": "1"}"#, "missing key `name`"),
        (r#"{"name": "", "text": "1"}"#, r#""name" is empty"#),
        (r#"{"name": "x"}"#, "expected one of the keys"),
        (r#"{"name": "x", "text": "1", "file": "f"}"#, "exclude each other"),
        (r#"{"name": "x", "text": "1", "args": []}"#, r#""args" does not apply to a "text" line"#),
        (r#"{"name": "x", "text": "1", "output": true}"#, r#""output" does not apply"#),
        (r#"{"name": "x", "procedure": "p", "path": "e"}"#, r#""path" does not apply"#),
        (r#"{"name": "x", "hash": "abc"}"#, "key `hash`: expected 64 hexadecimal digits"),
        (r#"{"name": "x", "procedure": "p", "args": [1]}"#, "key `args[0]`: invalid type"),
        (r#"{"name": "x", "procedure": "p", "result": "file"}"#, "key `result`"),
        (r#"{"name": "x", "procedure": "p", "limits": {"memory": 1}}"#, "unknown key `memory`"),
        (r#"{"name": "x", "procedure": "p", "limits": [1, 2, 3]}"#, "expected a map of limits"),
        (r#"{"name": "x", "procedure": "p", "env": ["A=1"]}"#, "must be a map"),
        (r#"{"name": "x", "procedure": "p", "env": {"A": "1", "A": "2"}}"#, r#"duplicate key "A""#),
        (r#"{"name": "x", "procedure": "p", "inputs": {"k": "a", "k": "p"}}"#, "bound twice"),
        (r#"{"name": "x", "procedure": "p", "inputs": {"..": "a"}}"#, r#"invalid name "..""#),
        (r#"{"name": "x", "procedure": "p", "mounts": {"data": "a"}}"#, "not absolute"),
        (r#"{"name": "x", "procedure": "p", "mounts": {"/out": "a"}}"#, "reserved for output"),
        (r#"{"name": "x", "procedure": "p", "thunks": {"t": "a"}}"#, "is not a step"),
        (r#"{"name": "x", "select": "a", "offset": 1}"#, r#""offset" and "length""#),
        (r#"{"name": "x", "select": "a", "offset": -1, "length": 1}"#, "key `offset`"),
        (r#"{"name": "x", "select": "a", "offset": 0, "length": 1.5}"#, "key `length`"),
        (r#"{"name": "x", "select": "a", "path": "b/../c"}"#, r#"path "b/../c": invalid name"#),
        (r#"{"name": "x", "select": "a", "path": "./"}"#, r#"path "./": invalid name"#),
        (r#"{"name": "x", "procedure": "p", "inputs": ["b"]}"#, r#""x": unknown name "b""#),
        (r#"{"name": "a", "text": "2"}"#, r#"duplicate name "a", first defined on line 2"#),
        (r#"{"name": "x", "procedure": "x"}"#, r#"cycle: "x" -> "x""#),
        (r#"{"name": "x", "file": "f"}"#, "must be uploaded first"),
        (&deep_nesting, "key `args[0]`"),
    ];
    for (line, expected) in cases {
        let message = parse_graph(format!("{PRELUDE}\n{line}\n")).unwrap_err().to_string();
        assert!(message.starts_with("line 4: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn every_line_end_gives_the_same_graph_and_line_numbers() {
    let text = format!(" \n{}", create_chain(3, "p"));
    for line_end in ["\r\n", "\r"] {
        let converted = text.replace('\n', line_end);
        assert_eq!(parse_graph(&converted).unwrap(), parse_graph(&text).unwrap());
        let message = parse_graph(converted + "{").unwrap_err().to_string();
        let line_number = text.lines().count() + 1;
        assert!(message.starts_with(&format!("line {line_number}: ")), "{message}");
    }
}

#[test]
fn other_encodings_and_oversized_lines_are_refused() {
    let describe_error = |bytes: &[u8]| parse_graph(bytes).unwrap_err().to_string();
    assert!(describe_error(b"{\0\"\0").contains("UTF-16"));
    assert!(describe_error(b"\xff\xfe{\0").contains("UTF-16"));
    assert!(describe_error(b"{\"name\": \"caf\xe9\", \"text\": \"\"}").contains("not UTF-8"));
    assert!(describe_error(&vec![b'{'; MAX_LINE_BYTES + 1]).contains("exceed the limit"));
}

fn create_chain(step_count: usize, first_input: &str) -> String {
    let lines = (0..step_count).rev().map(|index| {
        let input = index.checked_sub(1).map_or(first_input.into(), |index| format!("s{index}"));
        format!("{{\"name\": \"s{index}\", \"procedure\": \"p\", \"inputs\": [\"{input}\"]}}\n")
    });
    PRELUDE.to_owned() + &lines.collect::<String>()
}

#[test]
fn a_deep_chain_and_a_long_cycle_need_no_stack() {
    let graph = parse_graph(create_chain(200_000, "a")).unwrap();
    assert_eq!((graph.step_count(), graph.operations().len()), (200_000, 1));
    assert_eq!(list_outputs(&graph), ["s199999"]);
    let message = parse_graph(create_chain(200_000, "s199999")).unwrap_err().to_string();
    assert!(message.starts_with("line 3: ") && message.contains("(199992 more)"), "{message}");
}

#[test]
fn files_are_listed_by_first_consumer_and_rewritten_as_hashes() {
    let text = r#"{"name": "unused", "file": "u"}
        {"name": "f2", "file": "2"}
        {"name": "f1", "file": "1"}
        {"name": "p", "file": "p"}
        {"name": "left", "procedure": "p", "inputs": ["f1"]}
        {"name": "right", "procedure": "p", "inputs": ["f2", "f1"]}
        {"name": "root", "procedure": "p", "inputs": ["right", "left"]}"#;
    let mut file = GraphFile::parse(text.as_bytes()).unwrap();
    let files: Vec<_> = file.list_files().iter().map(|file| (file.path, file.consumer)).collect();
    assert_eq!(files, [("p", Some(4)), ("1", Some(4)), ("2", Some(5)), ("u", None)]);
    (0..4).for_each(|line| file.resolve_file(line, hash_text(&line.to_string())));
    let mut rewritten = Vec::new();
    file.write_lines(&mut rewritten).unwrap();
    assert_eq!(parse_graph(rewritten), file.into_graph(Retention::Outputs));
}

/// Each step's argument, and indexes that are reduced modulo the number of earlier lines.
fn generate_steps() -> impl Strategy<Value = Vec<(u8, Vec<usize>)>> {
    let step = (0..3u8, prop::collection::vec(prop_oneof![0..4usize, any::<usize>()], 0..3));
    prop_oneof![9 => prop::collection::vec(step.clone(), 1..40), 1 => prop::collection::vec(step, 5000)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_shuffled_file_agrees_with_the_builder(steps in generate_steps(), seed: u64) {
        let mut builder = GraphBuilder::default();
        let mut lines = vec![json!({"name": "0", "text": "module"}).to_string()];
        let mut edges = vec![Argument::Object(builder.add_literal("module".into()))];
        let mut expected = BTreeMap::new();
        for (argument, inputs) in steps {
            let inputs: Vec<_> = inputs.iter().map(|index| index % edges.len()).collect();
            let (name, args) = (edges.len().to_string(), vec![argument.to_string()]);
            let names: Vec<_> = inputs.iter().map(usize::to_string).collect();
            lines.push(json!({"name": name, "procedure": "0", "args": args, "inputs": names}).to_string());
            let paths = (0..inputs.len()).map(|index| format!("/in/{index}")).collect();
            let operation = Operation::Apply(Application { args, paths, ..Application::default() });
            let arguments: Vec<_> = [0].iter().chain(&inputs).map(|index| edges[*index]).collect();
            let step = builder.add_step(&operation, &arguments, Limits::default()).unwrap();
            expected.insert(name, builder.hashes()[step as usize]);
            edges.push(Argument::Strict(step));
        }
        lines.sort_by_cached_key(|line| hash_text(&format!("{seed}{line}")));
        let text = lines.join("\n");
        prop_assert_eq!(compute_hashes(&text), expected);
        prop_assert_eq!(parse_graph(&text).unwrap().step_count(), builder.hashes().len());
    }
}

/// A line is recognized by an earlier one only if their white space is equal too.
#[test]
fn repeated_shapes_of_line_parse_like_unique_ones() {
    let hash = hash_text("first").to_string();
    let shapes = [
        (r#"{"name": "NAME", "hash": "VALUE"}"#, &*hash),
        (r#"{"text": "VALUE", "name": "NAME"}"#, "a"),
        (r#"{"name": "NAME", "select": "VALUE", "path": "a"}"#, "a"),
        (r#"{"inputs": {"z": "VALUE", "b": "p"}, "procedure": "p", "name": "NAME"}"#, "a"),
        (r#"{"name": "NAME", "procedure": "p", "references": ["VALUE"], "output": true}"#, "a"),
    ];
    let other_hash = hash_text("other").to_string().to_uppercase();
    let values =
        ["p", "a", "", r"\u0061", "a\t", "\u{e9}", r#"a", "salt": "1"#, "a\\", &other_hash];
    for (shape, first_value) in shapes {
        for (name, value) in ["second", "", r"s\n"].iter().flat_map(|n| values.map(|v| (n, v))) {
            let [first, second] = [("first", first_value), (name, value)]
                .map(|(name, value)| shape.replace("NAME", name).replace("VALUE", value));
            let [repeated, unique] = [first.clone(), first.replacen('{', "{ ", 1)].map(|first| {
                let user = r#"{"name": "user", "procedure": "p", "inputs": ["second"]}"#;
                parse_graph(format!("{PRELUDE}{first}\n{second}\n{user}"))
            });
            assert_eq!(repeated, unique, "{second}");
        }
    }
}
