//! Golden hashes of the canonical encoding, and the rejection of every other encoding.
//!
//! The expected hashes come from a separate implementation of `docs/encoding.md`. A change to one
//! of them invalidates every stored memo entry.

use hashfold_model::Argument::{self, Lazy, Reference, Shallow, Strict};
use hashfold_model::{
    Application, Handle, Hash, Object, Operation, ResultMode, Selector, Thunk, Tree, TreeEntry,
    Value, rules,
};

fn create_blob(text: &'static str) -> Handle {
    Object::from_blob(text).handle()
}

fn create_tree(entries: &[(&str, Handle)]) -> Tree {
    let entries = entries.iter().map(|&(name, handle)| TreeEntry { name: name.into(), handle });
    Tree::new(entries.collect()).unwrap()
}

fn create_outer_tree() -> Tree {
    let inner = create_tree(&[("2", create_blob("module")), ("10", create_blob("data"))]);
    let [inner, empty] = [inner, Tree::default()].map(|tree| Object::from_tree(&tree).handle());
    create_tree(&[("é", inner), ("empty", empty)])
}

fn create_strings(texts: &[&str]) -> Vec<String> {
    texts.iter().map(ToString::to_string).collect()
}

/// A path selection, a range selection, a collection and two applications.
fn create_thunks() -> [Thunk; 5] {
    let create_thunk =
        |operation, arguments: &[_]| Thunk::new(operation, arguments.to_vec()).unwrap();
    let (module, data) = (Argument::Object(create_blob("module").hash), create_blob("data").hash);
    let tree = Object::from_tree(&create_outer_tree()).handle().hash;
    let path = create_thunk(Operation::SelectPath("é/10".into()), &[Reference(tree)]);
    let range = create_thunk(
        Operation::SelectRange { offset: 1, length: 2 },
        &[Shallow(path.compute_hash())],
    );
    let (strict, shallow) = (Strict(path.compute_hash()), Shallow(range.compute_hash()));
    let collection =
        create_thunk(Operation::Collect(create_strings(&["a", "b"])), &[Reference(data), shallow]);
    let example = Application {
        args: create_strings(&["-v"]),
        env: vec![("A".into(), "1".into())],
        paths: create_strings(&["/in/0"]),
        ..Application::default()
    };
    let complete = Application {
        paths: create_strings(&["/", "/in/a", "/in/b", "/in/c", "/usr/lib"]),
        salt: "salt".into(),
        result: ResultMode::Directory,
        ..Application::default()
    };
    let arguments = [
        module,
        Argument::Object(tree),
        Reference(data),
        strict,
        shallow,
        Lazy(collection.compute_hash()),
    ];
    let example = create_thunk(Operation::Apply(example), &[module, strict]);
    [path, range, collection, example, create_thunk(Operation::Apply(complete), &arguments)]
}

#[track_caller]
fn check_hash(hash: Hash, expected: &str) {
    assert_eq!(hash.to_string(), expected);
}

#[test]
fn a_salted_selection_prefixes_the_unsalted_encoding() {
    let [path, range, ..] = create_thunks();
    let selectors = [Selector::Path("é/10".into()), Selector::Range { offset: 1, length: 2 }];
    for (unsalted, selector) in [path, range].into_iter().zip(selectors) {
        let operation = Operation::from_selector(selector, "s".into());
        let salted = Thunk::new(operation, unsalted.arguments.clone()).unwrap();
        let suffix = &unsalted.encode()[1..];
        assert_eq!(salted.encode(), [b"\x01\x04\x01\0\0\0s", suffix].concat());
        assert_eq!(Thunk::decode(&salted.encode()).unwrap(), salted);
        assert!(Thunk::decode(&[b"\x01\x04\0\0\0\0", suffix].concat()).is_err());
    }
}

#[test]
fn object_hashes_are_golden() {
    let [empty, outer] =
        [Tree::default(), create_outer_tree()].map(|tree| Object::from_tree(&tree).handle());
    check_hash(
        create_blob("data").hash,
        "28a249c2e4d3a92bc0a16ed8f1b5cf83ca20415ee12e502b096624902bbc97bd",
    );
    check_hash(empty.hash, "40018e5796c612b1b202f52ea20b1b4b778b1cc615b0251fb68a98e052ebda75");
    check_hash(outer.hash, "469f19df14d55aa6032fbff3fe09b55c915b1d50d8aeac87a2489a832cb97f61");
    assert_eq!(outer.size, 10);
}

#[test]
fn computation_hashes_are_golden() {
    let expected_hashes = [
        "9821cddb0adf1b4c76fce7a237c6eaf5971efd59ca81a53abf53a503e9feb3a4",
        "8754dddc01bd42d84672140c9e3707eeceb269ba9401065f5396a9469aa0bb0d",
        "1dcdd2df0691db8560ccbf48efb730617948f75bf4278b667e19d3c597ce7ec3",
        "4605c78a4226b3e54e7c734a4522903d2ce5d8eb2bb260bee75a0c669129e1f5",
        "dbfdb0fd280283eecea7531172d57024a45175c6c64598cd13c759b782957da6",
    ];
    for (thunk, expected) in create_thunks().iter().zip(expected_hashes) {
        check_hash(thunk.compute_hash(), expected);
        check_hash(
            thunk.operation.compute_hash(thunk.arguments.iter().copied(), &mut vec![1]),
            expected,
        );
    }
}

#[test]
fn resolved_key_and_tail_call_key_are_golden() {
    let [_, _, collection, _, application] = create_thunks();
    let values = [
        Value::Object(create_blob("module")),
        Value::Object(Object::from_tree(&create_outer_tree()).handle()),
        Value::Reference(create_blob("data")),
        Value::substitute(application.arguments[3], create_blob("data")),
        Value::substitute(application.arguments[4], create_blob("at")),
        Value::Thunk(collection.compute_hash()),
    ];
    let resolved_key =
        rules::compute_resolved_key(&application.operation, &values, &mut Vec::new());
    check_hash(resolved_key, "1fe7749fdbe870095dccb217e3a98aa4c6a90239c26a539bc311a5d0d3d832c0");
    let tail_call_key = rules::compute_tail_call_key(&resolved_key);
    check_hash(tail_call_key, "7b27323ffd34af01c2594571d0c6ebaddec44758dbb2a210aa6751e90415ba99");
}

#[test]
fn documented_example_has_its_bytes() {
    let [path, _, _, example, _] = create_thunks();
    let expected = format!(
        "01 00 01000000 02000000 2d76 01000000 01000000 41 01000000 31 \
         01000000 05000000 2f696e2f30 00000000 00 02000000 00 {} 02 {}",
        create_blob("module").hash,
        path.compute_hash()
    );
    assert_eq!(const_hex::encode(example.encode()), expected.replace(' ', ""));
}

/// `reencode` decodes and encodes again. It must reject or reproduce each mutation of `bytes`.
fn check_canonical(bytes: &[u8], reencode: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    assert_eq!(reencode(bytes).as_deref(), Some(bytes));
    assert_eq!(reencode(&[bytes, &[0]].concat()), None);
    for index in 0..bytes.len() {
        assert_eq!(reencode(&bytes[..index]), None, "truncated at {index}");
        for value in 0..=u8::MAX {
            let mut mutated = bytes.to_vec();
            mutated[index] = value;
            assert!(
                reencode(&mutated).is_none_or(|found| found == mutated),
                "byte {index} = {value}"
            );
        }
    }
}

#[test]
fn decoders_accept_only_canonical_bytes() {
    check_canonical(&create_outer_tree().encode(), |bytes| {
        Some(Tree::decode(bytes).ok()?.encode())
    });
    for thunk in create_thunks() {
        check_canonical(&thunk.encode(), |bytes| Some(Thunk::decode(bytes).ok()?.encode()));
    }
}

#[test]
fn invalid_names_are_rejected() {
    let create_entry = |name: &str| TreeEntry { name: name.into(), handle: create_blob("data") };
    for name in ["", ".", "..", "a/b", "a\0", &"n".repeat(256)] {
        assert!(Tree::new(vec![create_entry(name)]).is_err(), "{name:?}");
    }
    assert!(Tree::new(vec![create_entry("a"), create_entry("a")]).is_err());
}

#[test]
fn invalid_thunks_are_rejected() {
    let (object, reference) = (Argument::Object(Hash::default()), Reference(Hash::default()));
    let bind_paths = |paths| {
        Operation::Apply(Application { paths: create_strings(paths), ..Application::default() })
    };
    let set_variable = |name: &str| {
        Operation::Apply(Application {
            env: vec![(name.into(), String::new())],
            ..Application::default()
        })
    };
    let cases = [
        (bind_paths(&[]), vec![reference]),
        (bind_paths(&[]), vec![object; 2]),
        (bind_paths(&["in"]), vec![object; 2]),
        (bind_paths(&["/in/"]), vec![object; 2]),
        (bind_paths(&["/out/a"]), vec![object; 2]),
        (bind_paths(&["/in/2", "/in/10"]), vec![object; 3]),
        (set_variable("A=B"), vec![object]),
        (Operation::SelectPath("a//b".into()), vec![reference]),
        (Operation::SelectPath("a".into()), vec![object]),
        (Operation::Collect(create_strings(&["a", "a"])), vec![reference; 2]),
    ];
    for (operation, arguments) in cases {
        let thunk = Thunk { operation, arguments };
        assert!(Thunk::decode(&thunk.encode()).is_err(), "{thunk:?}");
    }
}

/// A release with a new semantics version must still hash these descriptions under version 1.
#[test]
fn stored_description_keeps_its_semantics_version() {
    // A selection of 2 bytes at offset 1 from one object, with limits of 0.
    let tables = [&[1, 32][..], &[7; 32], &[0, 1, 2, 1, 2, 1, 0, 0, 0, 1, 0, 0, 1, 1, 1, 0, 0]];
    let decode =
        |header: &[u8]| hashfold_model::Graph::decode(&[header, &tables.concat()].concat());
    let thunk = [&b"\x01\x02\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x01\0\0\0\x01"[..], &[7; 32]];
    for header in [&[1][..], &[2, 1]] {
        let graph = decode(header).unwrap();
        assert_eq!(
            graph.compute_hashes(),
            [Thunk::decode(&thunk.concat()).unwrap().compute_hash()]
        );
        assert_eq!(graph.encode()[..2], [3, 1]);
    }
    assert!(decode(&[2, 9]).unwrap_err().to_string().contains("semantics version 9"));
}
