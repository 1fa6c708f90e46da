//! Builds graphs of `toolbox` steps, and computes their results natively.

use crate::history::StepDefinition;
use bytes::Bytes;
use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_model::{Hash, Kind, Object, Tree, TreeEntry};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

const TOOLBOX: &[u8] = include_bytes!("../../../procedures/modules/toolbox.wasm");
const BRANCH: &[u8] = include_bytes!("../../../procedures/modules/branch.wasm");
const RECURSION: &[u8] = include_bytes!("../../../procedures/modules/recursion.wasm");
/// An upper bound on the price of a graph with up to 300 outputs, without its spinning step.
pub(crate) const MAX_BASE_PRICE: u64 = 400;
/// About 50 ms, and more than [`MAX_BASE_PRICE`].
pub(crate) const EXPENSIVE_SPIN_COUNT: u64 = 100_000_000;
/// Every graph reads one of this many inputs, so that concurrent jobs share steps.
const SHARED_INPUT_COUNT: u64 = 16;
const PART_COUNT: usize = 3;
/// About 10 ms. Its fuel is far from a multiple of a million, so the rest of a step adds no credit.
const PRICED_SPIN_COUNT: u64 = 20_050_000;
/// The fuel of four iterations of `spin`, which the compiler unrolls.
const FUEL_PER_FOUR_SPINS: u64 = 29;

/// Equal specifications give equal graphs.
#[derive(Clone, Copy, Debug, Default)]
pub struct GraphSpecification {
    pub key: u64,
    /// The loop count of a step that precedes every read of the graph's own inputs.
    pub spin_count: u64,
    pub execute_twice: bool,
    /// Further outputs, each a small blob of its own.
    pub extra_output_count: usize,
    /// Adds an output that awaits a tail call to the only step that reads one more input.
    pub has_dynamic_steps: bool,
}

pub struct Workload {
    pub(crate) text: String,
    pub(crate) execute_twice: bool,
    pub(crate) budget: Option<u64>,
    pub(crate) trees: BTreeMap<Hash, Vec<Hash>>,
    /// Each is one upload: a blob, or the entries of a tree and then the tree.
    pub(crate) uploads: Vec<Vec<Object>>,
    pub(crate) steps: BTreeMap<Hash, StepDefinition>,
    pub(crate) outputs: Vec<Hash>,
    pub(crate) output_names: BTreeMap<String, Hash>,
    pub(crate) expensive_step: Option<Hash>,
    /// The bytes of the main output, which occur in no other object.
    pub main_result: Bytes,
}

pub(crate) fn generate_input(seed: u64, key: u64, index: u64) -> Object {
    let mut hasher = blake3::Hasher::new();
    let mut reader =
        hasher.update([seed, key, index].map(u64::to_le_bytes).as_flattened()).finalize_xof();
    let mut header = [0; 3];
    reader.fill(&mut header);
    // The store keeps small and large objects in different ways, and the largest have several chunks.
    let min_size = match header[0] {
        0 => 1_200_000,
        1..8 => 150_000,
        _ => 200,
    };
    let mut bytes =
        vec![0; min_size + usize::from(u16::from_le_bytes([header[1], header[2]])) / 16];
    reader.fill(&mut bytes);
    Object::from_blob(bytes)
}

/// The entries, named by index, and then their tree.
pub(crate) fn create_tree(mut entries: Vec<Object>) -> Vec<Object> {
    let create_entry = |(index, entry): (usize, &Object)| TreeEntry {
        name: index.to_string(),
        handle: entry.handle(),
    };
    let tree = Tree::new(entries.iter().enumerate().map(create_entry).collect());
    entries.push(Object::from_tree(&tree.expect("the names are distinct")));
    entries
}

/// The entries of each tree among `objects`.
pub(crate) fn list_trees<'a>(
    objects: impl IntoIterator<Item = &'a Object>,
) -> BTreeMap<Hash, Vec<Hash>> {
    let list_entries = |object: &Object| {
        let tree = Tree::decode(object.bytes()).expect("the tree is valid");
        (object.handle().hash, tree.entries().iter().map(|entry| entry.handle.hash).collect())
    };
    objects
        .into_iter()
        .filter(|object| object.handle().kind == Kind::Tree)
        .map(list_entries)
        .collect()
}

fn compute_checksum(bytes: &[u8]) -> Vec<u8> {
    let add_byte =
        |state: u64, byte: &u8| (state ^ u64::from(*byte)).wrapping_mul(0x0100_0000_01b3);
    format!("{:016x}", bytes.iter().fold(0xcbf2_9ce4_8422_2325, add_byte)).into()
}

#[derive(Default)]
struct Builder {
    lines: Vec<Value>,
    uploads: Vec<Vec<Object>>,
    /// By line: a blob, or the entries of a tree and then the tree. Empty for a failed step.
    values: BTreeMap<String, Vec<Object>>,
    salt: String,
    /// By line, if the workload's bills are checked.
    prices: BTreeMap<String, u64>,
}

impl Builder {
    fn add_input(&mut self, name: &str, objects: Vec<Object>) {
        let hash = objects.last().expect("an input has an object").handle().hash;
        self.lines.push(json!({"name": name, "hash": hash}));
        self.values.insert(name.into(), objects.clone());
        self.uploads.push(objects);
    }

    /// The concatenation of the blobs of the lines `names`.
    fn read_lines(&self, names: &[&str]) -> Vec<u8> {
        let values = names.iter().map(|name| &self.values[*name]);
        let blobs = values.flat_map(|objects| &objects[..(objects.len() - 1).max(1)]);
        blobs.map(|blob| &blob.bytes()[..]).collect::<Vec<_>>().concat()
    }

    /// `compute` is the native equivalent of `command`.
    fn add_step(
        &mut self,
        name: &str,
        command: &str,
        inputs: &[&str],
        compute: impl FnOnce(Vec<u8>) -> Vec<Object>,
    ) {
        let value = compute(self.read_lines(inputs));
        let result = if value.len() > 1 { "directory" } else { "stdout" };
        let args: Vec<_> = command.split(' ').collect();
        self.lines.push(json!({"name": name, "procedure": "toolbox", "args": args,
            "inputs": inputs, "result": result, "salt": self.salt}));
        self.values.insert(name.into(), value);
    }

    fn add_concatenation(&mut self, name: &str, inputs: &[&str]) {
        self.add_step(name, &format!("concatenate {name}"), inputs, |bytes| {
            vec![Object::from_blob([&bytes, name.as_bytes()].concat())]
        });
    }

    fn add_checksum(&mut self, name: &str, inputs: &[&str]) {
        self.add_step(name, "checksum", inputs, |bytes| {
            vec![Object::from_blob(compute_checksum(&bytes))]
        });
    }

    fn add_dynamic_steps(&mut self, input: Object) {
        self.add_input("branch", vec![Object::from_blob(BRANCH)]);
        self.add_input("recursion", vec![Object::from_blob(RECURSION)]);
        self.add_input("lazy", vec![input]);
        self.add_concatenation("lazy-copy", &["gate", "lazy"]);
        let value = self.values["lazy-copy"][0].clone();
        let line = json!({"name": "tail-call", "procedure": "branch", "salt": self.salt,
            "inputs": {"condition": "blob-sum"}, "thunks": {"then": "lazy-copy"}});
        self.add_line(line, value.clone());
        let line = json!({"name": "await", "procedure": "recursion", "salt": self.salt,
            "args": ["try"], "thunks": ["tail-call"]});
        self.add_line(line, value);
    }

    fn add_line(&mut self, line: Value, value: Object) {
        self.values.insert(line["name"].as_str().expect("a line has a name").into(), vec![value]);
        self.lines.push(line);
    }

    fn mark_output(&mut self) {
        self.lines.last_mut().expect("there is a line")["output"] = true.into();
    }
}

impl Workload {
    pub(crate) fn create(seed: u64, specification: GraphSpecification) -> Self {
        let GraphSpecification { key, spin_count, execute_twice, extra_output_count, .. } =
            specification;
        // A step that is executed twice must not be answered by a single execution of another job.
        let mut builder = Builder { salt: format!("{seed}-{execute_twice}"), ..Builder::default() };
        builder.add_input("toolbox", vec![Object::from_blob(TOOLBOX)]);
        builder.add_input("shared", vec![generate_input(seed, key % SHARED_INPUT_COUNT, 0)]);
        builder.add_input("blob", vec![generate_input(seed, key, 1)]);
        let entries = (2..5).map(|index| generate_input(seed, key, index));
        builder.add_input("tree", create_tree(entries.collect()));

        builder.add_step("gate", &format!("spin {spin_count} echo {key}"), &[], |_| {
            vec![Object::from_blob(key.to_string())]
        });
        builder.add_concatenation("shared-copy", &["shared"]);
        builder.add_checksum("shared-sum", &["shared-copy"]);
        builder.mark_output();
        builder.add_concatenation("blob-copy", &["gate", "blob"]);
        builder.add_checksum("blob-sum", &["blob-copy", "shared-copy"]);
        builder.add_checksum("tree-sum", &["gate", "tree"]);
        builder.add_step("parts", &format!("split {PART_COUNT}"), &["blob-copy"], |bytes| {
            let get_offset = |index| bytes.len() * index / PART_COUNT;
            let get_part = |index| bytes[get_offset(index)..get_offset(index + 1)].to_vec();
            create_tree((0..PART_COUNT).map(get_part).map(Object::from_blob).collect())
        });
        builder.mark_output();
        let part = builder.values["parts"][1].clone();
        builder.add_line(json!({"name": "part", "select": "parts", "path": "1"}), part);
        let range = Object::from_blob(builder.read_lines(&["blob-copy"])[50..150].to_vec());
        let line = json!({"name": "range", "select": "blob-copy", "offset": 50, "length": 100});
        builder.add_line(line, range);
        builder.add_checksum("part-sum", &["part"]);
        let terms = ["shared-sum", "blob-sum", "tree-sum", "part-sum", "range"];
        builder.add_concatenation("main", &terms);
        builder.mark_output();
        for index in 0..extra_output_count {
            builder.add_concatenation(&format!("extra-{index}"), &["main"]);
            builder.mark_output();
        }
        if specification.has_dynamic_steps {
            builder.add_dynamic_steps(generate_input(seed, key, 5));
            builder.mark_output();
        }
        if key % 8 == 7 {
            builder.add_step("failure", "exit 7", &["blob-sum"], |_| Vec::new());
            builder.mark_output();
        }
        Self::from_builder(builder, specification)
    }

    /// A graph over `input`, a blob or a tree of blobs of under 200 KB in all, whose price follows
    /// from the formula in `docs/billing.md`. No two steps run one procedure on equal values. No output
    /// demands the step `spare`, unless `demands_all` is set.
    pub(crate) fn create_priced(seed: u64, key: u64, input: &[Object], demands_all: bool) -> Self {
        let mut builder = Builder { salt: format!("{seed}-priced"), ..Builder::default() };
        builder.add_input("toolbox", vec![Object::from_blob(TOOLBOX)]);
        builder.add_input("input", input.to_vec());
        let spin_count = if key.is_multiple_of(2) { PRICED_SPIN_COUNT } else { 0 };
        let text = format!(
            "{key}-{}",
            builder.uploads[1].last().expect("an input has an object").handle().hash
        );
        builder.add_step("gate", &format!("spin {spin_count} echo {text}"), &[], |_| {
            vec![Object::from_blob(text.clone())]
        });
        builder.add_concatenation("shared", &["input"]);
        builder.add_concatenation("spare", &["gate", "shared"]);
        if demands_all {
            builder.mark_output();
        }
        builder.add_concatenation("copy", &["gate", "input"]);
        builder.add_concatenation("main", &["copy", "shared"]);
        builder.mark_output();
        builder.prices = builder.values.keys().map(|name| (name.clone(), 1)).collect();
        builder.prices.insert("gate".into(), 1 + spin_count / 4 * FUEL_PER_FOUR_SPINS / 1_000_000);
        Self::from_builder(builder, GraphSpecification::default())
    }

    fn from_builder(builder: Builder, specification: GraphSpecification) -> Self {
        let GraphSpecification { spin_count, execute_twice, .. } = specification;
        let text: String = builder.lines.iter().map(|line| format!("{line}\n")).collect();
        let graph = GraphFile::parse(text.as_bytes())
            .and_then(|file| file.into_graph(Retention::Outputs))
            .expect("the graph is valid");
        let hashes = graph.compute_hashes();
        // For each step: its ancestry, and the objects that the ancestry names.
        let mut closures: Vec<(BTreeSet<Hash>, BTreeSet<Hash>)> = Vec::new();
        for (step, hash) in (0..).zip(&hashes) {
            let (mut ancestry, mut inputs) = (BTreeSet::from([*hash]), BTreeSet::new());
            for edge in graph.get_edges(step) {
                let target = edge.get_target() as usize;
                if edge.is_thunk() {
                    ancestry.extend(&closures[target].0);
                    inputs.extend(&closures[target].1);
                } else {
                    inputs.insert(graph.objects()[target]);
                }
            }
            closures.push((ancestry, inputs));
        }
        let (mut steps, mut outputs, mut expensive_step) = (BTreeMap::new(), Vec::new(), None);
        for label in graph.labels().iter() {
            let computation = hashes[label.step as usize];
            let (ancestry, inputs) = closures[label.step as usize].clone();
            let step = StepDefinition {
                result: builder.values[label.name].last().map(|object| object.handle().hash),
                ancestry: Vec::from_iter(ancestry),
                inputs: Vec::from_iter(inputs),
                price: builder.prices.get(label.name).copied(),
                is_executed_twice: execute_twice,
            };
            steps.insert(computation, step);
            outputs.extend(label.is_output.then_some(computation));
            if label.name == "gate" && spin_count >= EXPENSIVE_SPIN_COUNT {
                expensive_step = Some(computation);
            }
        }
        let labels = graph.labels().iterate_outputs();
        let output_names =
            labels.map(|label| (label.name.into(), hashes[label.step as usize])).collect();
        let main_result = builder.read_lines(&["main"]).into();
        let trees = list_trees(builder.values.values().flatten());
        let uploads = builder.uploads;
        Self {
            text,
            execute_twice,
            budget: None,
            trees,
            uploads,
            steps,
            outputs,
            output_names,
            expensive_step,
            main_result,
        }
    }

    /// Bytes that occur only in a stored report: the first output's name and computation hash.
    pub fn get_report_fragment(&self) -> Vec<u8> {
        hashfold_model::wire::encode(&("shared-sum", self.outputs[0]))
    }

    /// The bytes of an input that no other key reads.
    pub fn get_private_input(&self) -> &Bytes {
        self.uploads[2][0].bytes()
    }
}
