//! An engine that interprets a few fixed procedures, so that a run compiles no WebAssembly.
//!
//! A procedure's arguments are its name, the size of its output, its fuel and a nesting depth. It
//! hashes every byte of every input, so a wrong input yields a wrong result.

use crate::checker::Checker;
use crate::random::Random;
use hashfold_model::rules::{compute_resolved_key, compute_tail_call_key};
use hashfold_model::{
    Abort, Application, Argument, Completion, Engine, Execution, Failure, Handle, Hash, Host, Kind,
    Limit, Object, Operation, Outcome, Request, Thunk, Tree, TreeEntry, Usage, Value,
};
use hashfold_oracle::Charge;
use parking_lot::Mutex;

/// Returns a blob that depends on its inputs and its salt.
pub const COMBINE: &str = "combine";
/// Returns a blob that depends only on its size, which causes early cutoffs.
pub const CONSTANT: &str = "constant";
/// Returns a tree with the entries `0` and `1`.
pub const SPLIT: &str = "split";
pub const FAIL: &str = "fail";
/// Returns a thunk over its inputs, which may demand another.
pub const TAIL_CALL: &str = "tail_call";
/// Awaits two thunks over its inputs and its lazy arguments, and combines their values.
pub const AWAIT: &str = "await";

pub struct FakeEngine {
    checker: Checker,
    /// The probability that a `COMBINE` returns random bytes, as faulty hardware would.
    corruption_probability: f64,
    random: Mutex<Random>,
    /// The executions that completed, if they are recorded.
    charges: Option<Mutex<Vec<Charge>>>,
}

pub fn generate_blob(seed: &[u8], size_bytes: usize) -> Object {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new().update(seed).finalize_xof().fill(&mut bytes);
    Object::from_blob(bytes)
}

pub fn create_tree(entries: &[Object]) -> Object {
    let create_entry = |(index, object): (usize, &Object)| TreeEntry {
        name: index.to_string(),
        handle: object.handle(),
    };
    let tree = Tree::new(entries.iter().enumerate().map(create_entry).collect());
    Object::from_tree(&tree.expect("the names are distinct"))
}

fn store_object(host: &mut dyn Host, object: Object) -> Result<Handle, Abort> {
    let handle = object.handle();
    host.store_object(object).map(|()| handle)
}

/// Stores a thunk over the same arguments, and `demand` in place of the last one. It is a `COMBINE`
/// unless the nesting depth allows another level of the same procedure.
fn store_child(
    request: &Request,
    suffix: &str,
    demand: Option<Hash>,
    host: &mut dyn Host,
) -> Result<Hash, Abort> {
    let mut application = request.application.clone();
    match parse_argument(&application, 3) {
        0 => application.args[0] = COMBINE.into(),
        depth => application.args[3] = (depth - 1).to_string(),
    }
    application.salt += suffix;
    let mut arguments: Vec<Argument> = request.arguments.iter().map(Value::to_argument).collect();
    if let Some(demand) = demand {
        *arguments.last_mut().expect("a procedure has an input") = Argument::Strict(demand);
    }
    let thunk = Thunk { operation: Operation::Apply(application), arguments };
    Ok(store_object(host, Object::from_thunk(&thunk))?.hash)
}

fn compute_key(request: &Request) -> Hash {
    let operation = Operation::Apply(request.application.clone());
    compute_resolved_key(&operation, request.arguments, &mut Vec::new())
}

/// The key whose record has the execution's claims. Its holders decide whether it may be waived.
fn compute_claim_key(request: &Request, completion: &Completion) -> Hash {
    match completion {
        Completion::Outcome(_) => compute_key(request),
        Completion::TailCall { .. } => compute_tail_call_key(&compute_key(request)),
    }
}

fn parse_argument(application: &Application, index: usize) -> u64 {
    application.args[index].parse().expect("the workload passes integers")
}

impl FakeEngine {
    pub fn new(checker: Checker, corruption_probability: f64, seed: u64) -> Self {
        let random = Mutex::new(Random::new(seed));
        Self { checker, corruption_probability, random, charges: None }
    }

    /// A correct engine that records what each execution must cost.
    pub fn create_reference() -> Self {
        Self { charges: Some(Mutex::default()), ..Self::new(Checker::default(), 0.0, 0) }
    }

    pub fn take_charges(&self) -> Vec<Charge> {
        self.charges.iter().flat_map(|charges| std::mem::take(&mut *charges.lock())).collect()
    }

    fn read_input(
        &self,
        input: &Handle,
        digest: &mut blake3::Hasher,
        host: &mut dyn Host,
    ) -> Result<(), Abort> {
        let mut bytes = Vec::new();
        if input.kind == Kind::Tree {
            let tree = host.read_tree(input)?;
            bytes = tree.encode();
            for entry in tree.entries() {
                self.read_input(&entry.handle, digest, host)?;
            }
        }
        while input.kind == Kind::Blob && (bytes.len() as u64) < input.size {
            bytes.extend_from_slice(&host.read_blob(input, bytes.len() as u64, input.size)?);
        }
        let hash = input.kind.hash_bytes(&bytes);
        self.checker.check_bytes("a procedure", input, hash);
        digest.update(&hash.0);
        Ok(())
    }

    fn run_procedure(&self, request: &Request, host: &mut dyn Host) -> Result<Completion, Abort> {
        let application = request.application;
        let mut digest = blake3::Hasher::new();
        digest.update(application.salt.as_bytes());
        for value in request.arguments {
            if let Value::Object(input) = value {
                self.read_input(input, &mut digest, host)?;
            }
        }
        let references: Vec<_> = request.arguments.iter().filter_map(Value::get_handle).collect();
        let create_output = |digest: &mut blake3::Hasher| {
            let size_bytes = parse_argument(application, 1) as usize;
            generate_blob(digest.update(b"output").finalize().as_bytes(), size_bytes)
        };
        let output = match application.args[0].as_str() {
            FAIL => return Ok(Completion::Outcome(Outcome::Failure(Failure::Exit(7)))),
            TAIL_CALL => {
                let has_demand = parse_argument(application, 1).is_multiple_of(2);
                let demand =
                    has_demand.then(|| store_child(request, "d", None, host)).transpose()?;
                let thunk = store_child(request, "t", demand, host)?;
                return Ok(Completion::TailCall { thunk, references });
            }
            AWAIT => {
                let mut thunks = vec![store_child(request, "a", None, host)?];
                thunks.push(store_child(request, "b", None, host)?);
                thunks.extend(request.arguments.iter().filter_map(|value| match value {
                    Value::Thunk(thunk) => Some(*thunk),
                    _ => None,
                }));
                for batch in thunks.chunks(2) {
                    let outcomes = host.await_thunks(batch, &references)?;
                    for value in outcomes.iter().filter_map(Outcome::get_value) {
                        self.read_input(&value, &mut digest, host)?;
                    }
                }
                create_output(&mut digest)
            }
            CONSTANT => create_output(&mut blake3::Hasher::new()),
            SPLIT => {
                let entries = [create_output(&mut digest), create_output(&mut digest)];
                entries.iter().try_for_each(|entry| host.store_object(entry.clone()))?;
                create_tree(&entries)
            }
            _ if self.random.lock().draw_bool(self.corruption_probability) => {
                let output =
                    create_output(digest.update(&self.random.lock().draw_seed().to_le_bytes()));
                self.checker.record_corruption(compute_key(request), output.handle().hash);
                output
            }
            _ => create_output(&mut digest),
        };
        Ok(Completion::Outcome(Outcome::Value(store_object(host, output)?)))
    }
}

impl Engine for FakeEngine {
    fn is_prepared(&self, _module: &Hash) -> bool {
        true
    }

    fn prepare(&self, _module: &Handle, _host: &mut dyn Host) -> Result<(), Abort> {
        Ok(())
    }

    fn execute(&self, request: &Request, host: &mut dyn Host) -> Execution {
        let (fuel, limit) = (parse_argument(request.application, 2), request.limits.fuel);
        let result = if fuel > limit {
            Err(Abort::Limit(Limit::Fuel(limit)))
        } else {
            self.run_procedure(request, host)
        };
        if let (Some(charges), Ok(completion)) = (&self.charges, &result) {
            let key = compute_claim_key(request, completion);
            // The formula of `docs/billing.md`, for a procedure that reports no bytes.
            charges.lock().push(Charge { key, price: 1 + fuel / 1_000_000 });
        }
        let Application { args, salt, .. } = request.application;
        tracing::debug!(procedure = args[0], salt, ?result, inputs = ?request.arguments, "executed");
        let usage = Usage { fuel: fuel.min(limit), ..Usage::default() };
        Execution { result, usage, diagnostic: String::new() }
    }

    fn cancel(&self, _cancellation_group: u64) {}

    fn get_description(&self) -> String {
        "simulation".into()
    }
}
