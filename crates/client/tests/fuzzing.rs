//! Mutates valid inputs of the parsers that read a client's bytes. None may panic, and whatever a
//! canonical decoder accepts must encode to the same bytes. `PROPTEST_CASES` sets the effort.

use bytes::Bytes;
use hashfold_client::api::{UploadEntry, binary};
use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_model::{Graph, Kind, Object, Thunk, Tree, TreeEntry};
use proptest::prelude::*;
use proptest::sample::Index;

const SAMPLE: &str = r#"{"name": "p", "text": "module"}
{"name": "h", "hash": "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"}
{"name": "a", "procedure": "p", "args": ["x"], "env": {"A": "1"}, "inputs": ["h", "p"], "salt": "s"}
{"name": "b", "select": "a", "offset": 0, "length": 4, "limits": {"fuel": 1}}
{"name": "c", "select": "b", "path": "d/e", "output": true}
{"name": "d", "procedure": "c", "mounts": {"/m": "a"}, "thunks": {"t": "b"}, "result": "directory"}
"#;

#[derive(Clone, Debug)]
enum Mutation {
    Replace(Index, u8),
    Insert(Index, u8),
    Remove(Index, usize),
    Copy { source: Index, length: usize, target: Index },
}

fn generate_mutations() -> impl Strategy<Value = Vec<Mutation>> {
    let byte = || prop_oneof![any::<u8>(), 0..5u8, prop::sample::select(&b"abcdhp\"\\/\n"[..])];
    let mutation = prop_oneof![
        4 => (any::<Index>(), byte()).prop_map(|(index, byte)| Mutation::Replace(index, byte)),
        1 => (any::<Index>(), byte()).prop_map(|(index, byte)| Mutation::Insert(index, byte)),
        1 => (any::<Index>(), 1..40usize).prop_map(|(index, length)| Mutation::Remove(index, length)),
        1 => (any::<Index>(), 1..100usize, any::<Index>())
            .prop_map(|(source, length, target)| Mutation::Copy { source, length, target }),
    ];
    prop::collection::vec(mutation, 0..4)
}

fn apply_mutations(mut bytes: Vec<u8>, mutations: &[Mutation]) -> Vec<u8> {
    for mutation in mutations {
        let size = bytes.len();
        let get_range =
            |start: &Index, length| start.index(size)..size.min(start.index(size) + length);
        match mutation {
            _ if size == 0 => break,
            Mutation::Replace(index, byte) => bytes[index.index(size)] = *byte,
            Mutation::Insert(index, byte) => bytes.insert(index.index(size), *byte),
            Mutation::Remove(start, length) => drop(bytes.drain(get_range(start, length))),
            Mutation::Copy { source, length, target } => {
                let copy = bytes[get_range(source, length)].to_vec();
                bytes.splice(get_range(target, &0), copy);
            }
        }
    }
    bytes
}

fn parse_graph(bytes: &[u8]) -> Option<Graph> {
    GraphFile::parse(bytes).ok()?.into_graph(Retention::Outputs).ok()
}

/// Every step of a valid graph is a valid thunk with the step's hash.
fn check_graph(graph: &Graph) {
    let hashes = graph.compute_hashes();
    for (step, hash) in (0..).zip(&hashes) {
        let thunk = Thunk::decode(&graph.get_thunk(step, &hashes).encode()).unwrap();
        assert_eq!(thunk.compute_hash(), *hash);
    }
    assert_eq!(&Graph::decode(&graph.encode()).unwrap(), graph);
}

proptest! {
    #[test]
    fn graph_files_yield_a_valid_graph_or_an_error(mutations in generate_mutations()) {
        let graph = parse_graph(&apply_mutations(SAMPLE.into(), &mutations));
        prop_assert!(graph.is_some() || !mutations.is_empty());
        graph.iter().for_each(check_graph);
    }

    #[test]
    fn binary_graphs_yield_a_valid_graph_or_an_error(mutations in generate_mutations()) {
        let bytes = parse_graph(SAMPLE.as_bytes()).unwrap().encode();
        Graph::decode(&apply_mutations(bytes, &mutations)).iter().for_each(check_graph);
    }

    #[test]
    fn a_thunk_has_one_encoding(step in 0..4u32, mutations in generate_mutations()) {
        let graph = parse_graph(SAMPLE.as_bytes()).unwrap();
        let bytes = apply_mutations(graph.get_thunk(step, &graph.compute_hashes()).encode(), &mutations);
        if let Ok(thunk) = Thunk::decode(&bytes) {
            prop_assert_eq!(thunk.encode(), bytes);
        }
    }

    #[test]
    fn a_tree_has_one_encoding_and_only_safe_names(mutations in generate_mutations()) {
        let handle = Object::from_blob("x").handle();
        let entries = [".a", "a.b", "b"].map(|name| TreeEntry { name: name.into(), handle });
        let bytes = apply_mutations(Tree::new(entries.into()).unwrap().encode(), &mutations);
        if let Ok(tree) = Tree::decode(&bytes) {
            let is_safe = |name: &str| !name.contains('/') && !matches!(name, "" | "." | "..");
            prop_assert!(tree.entries().iter().all(|entry| is_safe(&entry.name)));
            prop_assert_eq!(tree.encode(), bytes);
        }
    }

    #[test]
    fn an_upload_frame_never_yields_bytes_beyond_its_end(mutations in generate_mutations()) {
        let hash = Kind::Blob.hash_bytes(b"abc");
        let entry = UploadEntry { kind: Kind::Blob, hash, length: 3, position: 7 };
        let frame = [binary::start_frame(&vec![entry; 2], 6), b"abcabc".into()].concat();
        let frame = Bytes::from(apply_mutations(frame, &mutations));
        if let Ok((entries, mut payload)) = binary::decode_frame::<Vec<UploadEntry>>(frame.clone()) {
            let objects = entries.iter().flat_map(|entry| binary::take_bytes(&mut payload, entry.length));
            prop_assert!(objects.map(|bytes| bytes.len()).sum::<usize>() < frame.len());
        }
    }
}
